//! Reads and writes of whole files, which can go to the device past the kernel's cache.

use std::fs::File;
use std::io::{self, Read, Write};

use aligned_vec::{AVec, ConstAlign};
use rustix::fs::OFlags;

use super::governor::GOVERNOR;
use super::volume::{WRITE_BEHIND_BYTES, write_behind};

/// Offsets, lengths and addresses are multiples of this, which suits every device.
pub const BLOCK_BYTES: usize = 4096;
const PIECE_BYTES: usize = WRITE_BEHIND_BYTES as usize;
/// A written file keeps this much of its end in the cache. That is where a table has its index and filter,
/// and all of a small table, whose rows are the newest.
const CACHED_END_BYTES: u64 = 2 << 20;

type Blocks = AVec<u8, ConstAlign<BLOCK_BYTES>>;

fn empty_piece() -> Blocks {
    Blocks::from_iter(BLOCK_BYTES, std::iter::repeat_n(0, PIECE_BYTES))
}

/// A file system that has no such path, as tmpfs on older kernels, goes on using the cache.
pub fn bypass_cache(file: &File) {
    let _ = rustix::fs::fcntl_setfl(file, OFlags::DIRECT);
}

/// Passes all of a file to `take`, or as much as comes before an error.
pub fn read(mut file: File, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut piece = empty_piece();
    let mut left = file.metadata()?.len();
    while left > 0 {
        let read = file.read(&mut piece)?;
        take(&piece[..read]);
        left = if read == 0 { 0 } else { left.saturating_sub(read as u64) };
    }
    Ok(())
}

/// Writes `bytes` that `fill` supplies piece by piece, at the governor's pace, and doesn't sync them.
/// New pages for the cache would cost more processor time than all the rest of a copy.
pub fn write(
    mut file: &File,
    bytes: u64,
    mut fill: impl FnMut(&mut [u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut piece = empty_piece();
    let mut left = bytes;
    bypass_cache(file);
    while left > CACHED_END_BYTES {
        fill(&mut piece)?;
        GOVERNOR.wait_for_turn();
        file.write_all(&piece)?;
        left -= piece.len() as u64;
    }
    rustix::fs::fcntl_setfl(file, OFlags::empty())?;
    while left > 0 {
        let piece = &mut piece[..PIECE_BYTES.min(left as usize)];
        fill(piece)?;
        file.write_all(piece)?;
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
        let end = CACHED_END_BYTES as usize;
        for length in [0, 1, BLOCK_BYTES, end, end + 1, end + PIECE_BYTES, end + 3 * PIECE_BYTES + 17] {
            let path = folder.path().join(length.to_string());
            let bytes: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            let mut source = &bytes[..];
            write(&File::create_new(&path).unwrap(), length as u64, |piece| source.read_exact(piece))
                .unwrap();
            assert!(std::fs::read(&path).unwrap() == bytes, "{length} bytes");
        }
    }
}
