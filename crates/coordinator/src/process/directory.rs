//! The host's file of addresses, read again only when it has been replaced.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ebb_protocol::launch::Directory;

pub(super) struct DirectoryFile {
    path: PathBuf,
    seen: Option<(u64, i64, i64)>,
}

impl DirectoryFile {
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), seen: None }
    }

    pub fn read_if_changed(&mut self) -> Option<Directory> {
        let file = std::fs::metadata(&self.path).ok()?;
        let stamp = Some((file.ino(), file.mtime(), file.mtime_nsec()));
        if stamp == self.seen {
            return None;
        }
        let json = std::fs::read(&self.path).ok()?;
        self.seen = stamp;
        let parsed = serde_json::from_slice(&json);
        parsed.inspect_err(|error| tracing::warn!(%error, path = ?self.path, "can't read the directory")).ok()
    }
}
