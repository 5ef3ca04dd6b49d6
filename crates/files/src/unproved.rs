//! Bytes that read back need not be on the device.
//!
//! When a sync fails, Linux marks the pages clean. It goes on serving them, and a later sync, by any process,
//! succeeds without writing them. So before a process relies on bytes that it found, it either has proof that
//! their sync succeeded, or writes them again, or reads them from the device.

use std::fs::File;
use std::io;

/// Makes later reads show what the device holds. For a file that recovers from a loss of power by itself.
pub fn read_from_device(file: &File) -> io::Result<()> {
    file.sync_data()?;
    drop_clean_pages(file)
}

pub(crate) fn drop_clean_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}
