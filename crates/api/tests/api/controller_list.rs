use ebb_api::ControllerList;

#[test]
fn a_lineage_only_rises_and_counts_only_for_the_installation_that_it_is_from() {
    let folder = tempfile::tempdir().unwrap();
    let list = ControllerList::in_folder(folder.path());
    let [one, other] = [1, 2];
    let [first, second] = [1, 2].map(|port| [([127, 0, 0, 1], port).into()]);
    list.write_with(&first, one, 7).unwrap();
    list.write_with(&first, one, 5).unwrap();
    list.write(&second).unwrap();
    assert_eq!((list.read(), list.lineage(one), list.lineage(other)), (second.into(), 7, 0));
    list.write_with(&second, other, 3).unwrap();
    assert_eq!(list.lineage(other), 3);
}

#[test]
fn no_flipped_bit_gives_a_lineage_that_nobody_had() {
    let folder = tempfile::tempdir().unwrap();
    let (list, path) = (ControllerList::in_folder(folder.path()), folder.path().join("controller-addresses"));
    // As release 0.4.0 writes it, and must find it after a rollback.
    let note = ", lineage of 0000000000000001 is 70";
    std::fs::write(&path, format!("127.0.0.1:1{note}")).unwrap();
    list.write(&list.read()).unwrap();
    let sound = std::fs::read(&path).unwrap();
    assert!(sound.ends_with(note.as_bytes()));
    assert_eq!((list.read().len(), list.lineage(1)), (1, 70));

    let file = std::fs::File::create(&path).unwrap();
    for bit in 0..8 * sound.len() {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        std::os::unix::fs::FileExt::write_all_at(&file, &bytes, 0).unwrap();
        assert!([0, 70].contains(&list.lineage(1)), "{}", String::from_utf8_lossy(&bytes));
    }
}
