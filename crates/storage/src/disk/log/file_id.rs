//! Tells whether an open file still has its name.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};

/// Which file a path led to when it was opened.
#[derive(Clone, PartialEq, Eq)]
pub struct FileId {
    pub path: PathBuf,
    device_and_inode: (u64, u64),
}

impl FileId {
    pub fn of(file: &File, path: PathBuf) -> io::Result<Self> {
        file.metadata().map(|found| Self { path, device_and_inode: (found.dev(), found.ino()) })
    }

    /// Asks for no times. Linux would then give the next write a time of its own, and on a file system with no journal
    /// each sync would wait for the inode too.
    pub fn is_still_there(&self) -> bool {
        statx(CWD, &self.path, AtFlags::empty(), StatxFlags::INO).is_ok_and(|file| {
            (makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino) == self.device_and_inode
        })
    }
}
