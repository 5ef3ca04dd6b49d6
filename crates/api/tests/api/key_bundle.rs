use std::os::unix::fs::FileExt;

use ebb_tls::Authority;

#[test]
fn no_flipped_bit_gives_another_authority() {
    let folder = tempfile::tempdir().unwrap();
    let (authority, path) = (Authority::new(1, 1_800_000_000), folder.path().join("recovery"));
    authority.write(&path).unwrap();
    assert!(Authority::read(&path).unwrap() == authority);

    let (sound, file) = (std::fs::read(&path).unwrap(), std::fs::File::create(&path).unwrap());
    for bit in 0..8 * sound.len() {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        file.write_all_at(&bytes, 0).unwrap();
        assert!(!Authority::read(&path).is_ok_and(|read| read != authority), "bit {bit}");
    }
}
