//! Reads and writes of whole files, which can go to the device past the kernel's cache.

use std::fs::File;
use std::io::{self, Read, Write};

use aligned_vec::{AVec, ConstAlign};
use rustix::fs::OFlags;

use super::governor::GOVERNOR;
use super::volume::{WRITE_BEHIND_BYTES, write_behind};

/// Offsets, lengths and addresses are multiples of this, which suits every device.
pub const BLOCK_BYTES: usize = 4096;
const READ_BYTES: usize = 256 << 10;
/// A direct write waits for the device, so smaller ones leave it idle between them.
const DIRECT_WRITE_BYTES: usize = 1 << 20;

type Blocks = AVec<u8, ConstAlign<BLOCK_BYTES>>;

fn zeroed(bytes: usize) -> Blocks {
    Blocks::from_iter(BLOCK_BYTES, std::iter::repeat_n(0, bytes))
}

/// A file system that has no such path, as tmpfs on older kernels, goes on using the cache.
pub fn bypass_cache(file: &File) {
    let _ = rustix::fs::fcntl_setfl(file, OFlags::DIRECT);
}

/// Passes all of a file to `take`, or as much as comes before an error.
pub fn read(mut file: File, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut piece = zeroed(READ_BYTES);
    let mut left = file.metadata()?.len();
    while left > 0 {
        let read = file.read(&mut piece)?;
        take(&piece[..read]);
        left = if read == 0 { 0 } else { left.saturating_sub(read as u64) };
    }
    Ok(())
}

/// Writes `bytes` that `fill` supplies piece by piece, at the governor's pace, and doesn't sync them.
/// Only about the last `cached_end` bytes go through the cache.
pub fn write(
    mut file: &File,
    bytes: u64,
    cached_end: u64,
    mut fill: impl FnMut(&mut [u8]) -> io::Result<()>,
) -> io::Result<()> {
    let direct_writes = bytes.saturating_sub(cached_end) / DIRECT_WRITE_BYTES as u64;
    if direct_writes > 0 {
        let mut pieces = zeroed(DIRECT_WRITE_BYTES);
        bypass_cache(file);
        for _ in 0..direct_writes {
            pieces.chunks_mut(WRITE_BEHIND_BYTES as usize).try_for_each(&mut fill)?;
            GOVERNOR.wait_for_turn();
            file.write_all(&pieces)?;
        }
        rustix::fs::fcntl_setfl(file, OFlags::empty())?;
    }
    let mut left = bytes - direct_writes * DIRECT_WRITE_BYTES as u64;
    let mut piece = vec![0; left.min(WRITE_BEHIND_BYTES) as usize];
    while left > 0 {
        piece.truncate(left as usize);
        fill(&mut piece)?;
        file.write_all(&piece)?;
        write_behind(file)?;
        left -= piece.len() as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_length_reads_back_as_written() {
        let folder = tempfile::tempdir().unwrap();
        let direct = DIRECT_WRITE_BYTES;
        for length in [0, 1, BLOCK_BYTES, direct - 1, direct, direct + 1, 3 * direct + 17] {
            let bytes: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            for cached_end in [0, 1, direct as u64, u64::MAX] {
                let path = folder.path().join(format!("{length}-{cached_end}"));
                let (file, mut source) = (File::create_new(&path).unwrap(), &bytes[..]);
                write(&file, length as u64, cached_end, |piece| source.read_exact(piece)).unwrap();
                assert!(std::fs::read(&path).unwrap() == bytes, "{length} bytes, {cached_end} cached");
            }
        }
    }
}
