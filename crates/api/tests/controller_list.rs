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
