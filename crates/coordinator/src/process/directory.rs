//! The host's file of addresses, read again only when it has been replaced.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use ebb_protocol::launch::{Directory, MemberLaunch};

pub struct DirectoryFile {
    /// The first that exists is the newest.
    paths: [PathBuf; 2],
    seen: Option<(u64, i64, i64)>,
}

impl DirectoryFile {
    pub fn new(launch: &MemberLaunch) -> Self {
        let memory = launch.high_water_dir.parent().unwrap_or(&launch.high_water_dir);
        Self { paths: [Directory::copy_in(memory, &launch.directory), launch.directory.clone()], seen: None }
    }

    pub fn read_if_changed(&mut self) -> Option<Directory> {
        let (path, file) = self.paths.iter().find_map(|path| Some((path, std::fs::metadata(path).ok()?)))?;
        let stamp = Some((file.ino(), file.mtime(), file.mtime_nsec()));
        if stamp == self.seen {
            return None;
        }
        let json = std::fs::read(path).ok()?;
        self.seen = stamp;
        // Its lineage is believed, and one that no quorum had would end the real one.
        if ebb_files::checked::is_damaged(&json) {
            tracing::warn!(?path, "the directory is damaged");
            return None;
        }
        let parsed = serde_json::from_slice(&json);
        parsed.inspect_err(|error| tracing::warn!(%error, ?path, "can't read the directory")).ok()
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::{ClusterId, MemberId};

    use super::*;

    fn launch_in(disk: &tempfile::TempDir, memory: &tempfile::TempDir) -> MemberLaunch {
        MemberLaunch {
            format: 1,
            cluster: ClusterId(1),
            member: MemberId(1),
            address: ([127, 0, 0, 1], 0).into(),
            volume: disk.path().join("volume"),
            high_water_dir: memory.path().join("member"),
            directory: disk.path().join("cluster.json"),
            config: Default::default(),
            host_folder: Default::default(),
            peer_key: String::new(),
        }
    }

    #[test]
    fn no_flipped_bit_gives_a_member_another_directory() {
        let (disk, memory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let launch = launch_in(&disk, &memory);
        let directory = Directory { coordinators: vec![MemberId(1)], ..Directory::default() };
        let sound = ebb_files::checked::with_checksum(&serde_json::to_vec_pretty(&directory).unwrap());
        let file = std::fs::File::create(&launch.directory).unwrap();
        let read = |bytes: &[u8]| {
            std::os::unix::fs::FileExt::write_all_at(&file, bytes, 0).unwrap();
            DirectoryFile::new(&launch).read_if_changed()
        };
        assert_eq!(read(&sound).as_ref(), Some(&directory));
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&bytes).filter(|it| *it != directory), None);
        }
    }

    #[test]
    fn the_copy_in_memory_is_preferred_until_a_reboot_takes_it() {
        let (disk, memory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let launch = launch_in(&disk, &memory);
        let led_by = |member| Directory { coordinators: vec![MemberId(member)], ..Directory::default() };
        let copy = Directory::copy_in(memory.path(), &launch.directory);
        std::fs::write(&launch.directory, serde_json::to_vec(&led_by(1)).unwrap()).unwrap();
        std::fs::write(&copy, serde_json::to_vec(&led_by(2)).unwrap()).unwrap();

        let mut file = DirectoryFile::new(&launch);
        assert_eq!([file.read_if_changed(), file.read_if_changed()], [Some(led_by(2)), None]);
        std::fs::remove_file(copy).unwrap();
        assert_eq!(DirectoryFile::new(&launch).read_if_changed(), Some(led_by(1)));
    }
}
