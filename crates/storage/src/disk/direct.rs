//! Reads of whole files, which can go to the device past the kernel's cache.

use std::fs::File;
use std::io::{self, Read};

use aligned_vec::{AVec, ConstAlign};
use rustix::fs::OFlags;

/// Offsets, lengths and addresses are multiples of this, which suits every device.
pub const BLOCK_BYTES: usize = 4096;
const PIECE_BYTES: usize = 256 << 10;

type Blocks = AVec<u8, ConstAlign<BLOCK_BYTES>>;

/// A file system that has no such path, as tmpfs on older kernels, goes on using the cache.
pub fn bypass_cache(file: &File) {
    let _ = rustix::fs::fcntl_setfl(file, OFlags::DIRECT);
}

/// Passes all of a file to `take`, or as much as comes before an error.
pub fn read(mut file: File, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut piece = Blocks::from_iter(BLOCK_BYTES, std::iter::repeat_n(0, PIECE_BYTES));
    let mut left = file.metadata()?.len();
    while left > 0 {
        let read = file.read(&mut piece)?;
        take(&piece[..read]);
        left = if read == 0 { 0 } else { left.saturating_sub(read as u64) };
    }
    Ok(())
}
