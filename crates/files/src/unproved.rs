//! Bytes that read back need not be on the device.
//!
//! When a sync fails, Linux marks the pages clean. It goes on serving them, and a later sync, by any process,
//! succeeds without writing them. So before a process relies on bytes that it found, it either has proof that
//! their sync succeeded, or uses one of these functions.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// Whole blocks are written, so that the kernel needn't read any.
const BLOCK_BYTES: u64 = 4096;

/// Makes a range durable as it reads now, by writing it again. The range may be empty.
///
/// The file's cached pages are dropped either way, since those of a failed sync may also carry a wrong idea of
/// which blocks the file has.
pub fn rewrite(file: &File, range: Range<u64>) -> io::Result<()> {
    if range.is_empty() {
        return drop_clean_pages(file);
    }
    let start = range.start - range.start % BLOCK_BYTES;
    let end = range.end.next_multiple_of(BLOCK_BYTES).min(file.metadata()?.len()).max(range.end);
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start)?;
    drop_clean_pages(file)?;
    file.write_all_at(&bytes, start)?;
    file.sync_data()
}

/// Makes later reads show what the device holds. For a file that recovers from a loss of power by itself.
pub fn read_from_device(file: &File) -> io::Result<()> {
    file.sync_data()?;
    drop_clean_pages(file)
}

fn drop_clean_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}
