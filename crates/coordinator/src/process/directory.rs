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
        let memory = launch.marks.parent().unwrap_or(&launch.marks);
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
        let parsed = serde_json::from_slice(&json);
        parsed.inspect_err(|error| tracing::warn!(%error, ?path, "can't read the directory")).ok()
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::{ClusterId, MemberId};

    use super::*;

    #[test]
    fn the_copy_in_memory_is_preferred_until_a_reboot_takes_it() {
        let (disk, memory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let launch = MemberLaunch {
            format: 1,
            cluster: ClusterId(1),
            member: MemberId(1),
            address: ([127, 0, 0, 1], 0).into(),
            volume: disk.path().join("volume"),
            marks: memory.path().join("member"),
            directory: disk.path().join("cluster.json"),
            config: Default::default(),
            host_folder: Default::default(),
            peer_key: String::new(),
        };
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
