//! Reads and writes of whole files, which can go to the device past the kernel's cache.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use aligned_vec::{AVec, ConstAlign};
use rustix::fs::{AtFlags, OFlags, StatFs, StatxFlags};

use super::governor::GOVERNOR;
use super::volume::{WRITE_BEHIND_BYTES, write_behind};

/// Offsets, lengths and addresses are multiples of this, which suits every device.
pub const BLOCK_BYTES: usize = 4096;
pub const READ_BYTES: usize = 256 << 10;
/// Errors that come and go get at least this many chances to come, and as many to go.
const TRIAL_READS: usize = 8;
/// A direct write waits for the device, so smaller ones leave it idle between them.
const DIRECT_WRITE_BYTES: usize = 1 << 20;

pub type Blocks = AVec<u8, ConstAlign<BLOCK_BYTES>>;

pub fn zeroed(bytes: usize) -> Blocks {
    Blocks::from_iter(BLOCK_BYTES, std::iter::repeat_n(0, bytes))
}

/// A file system that has no such path, as tmpfs on older kernels, goes on using the cache.
pub fn bypass_cache(file: &File) {
    let _ = rustix::fs::fcntl_setfl(file, OFlags::DIRECT);
}

/// Opens a synced file so that the device answers its reads, which must be of whole blocks.
pub fn open_past_cache(path: &Path) -> io::Result<File> {
    let file = open_for_small_reads(path)?;
    if rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).is_err() || !reads_directly(&file) {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(file)
}

/// Some file systems take `O_DIRECT` and answer from the cache all the same. Ext4 says when it does, and XFS never does.
/// Btrfs decides for each extent.
fn reads_directly(file: &File) -> bool {
    let says_so = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    let is_known = |found: StatFs| [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&found.f_type);
    says_so.is_ok_and(|found| found.stx_dio_offset_align > 0) && rustix::fs::fstatfs(file).is_ok_and(is_known)
}

/// Zeros stand for what lies past the file's end.
pub fn read_blocks(file: &File, offset: u64, blocks: usize) -> io::Result<Vec<u8>> {
    let mut bytes = zeroed(blocks * BLOCK_BYTES);
    fill(file, offset..file.metadata()?.len(), &mut bytes).map(|_| bytes.to_vec())
}

/// Reads as much of the range as fits. It never asks again at the file's end, where a direct read would be misaligned.
pub fn fill(file: &File, range: Range<u64>, buffer: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    while filled < buffer.len() && range.contains(&(range.start + filled as u64)) {
        match file.read_at(&mut buffer[filled..], range.start + filled as u64)? {
            0 => break,
            read => filled += read,
        }
    }
    Ok(filled)
}

/// Whether the device answers for the block with this byte.
pub fn can_read(file: &File, offset: u64) -> bool {
    bypass_cache(file);
    file.read_at(&mut zeroed(BLOCK_BYTES), offset - offset % BLOCK_BYTES as u64).is_ok()
}

/// The offsets of the blocks for which the device doesn't answer.
pub fn unreadable_blocks(file: &File, length: u64) -> impl Iterator<Item = u64> {
    let mut piece = zeroed(READ_BYTES);
    let failed =
        (0..length).step_by(READ_BYTES).filter(move |&at| fill(file, at..length, &mut piece).is_err());
    let blocks = failed.flat_map(move |at| (at..length.min(at + READ_BYTES as u64)).step_by(BLOCK_BYTES));
    blocks.filter(|&at| !can_read(file, at))
}

/// Whether the device both fails and answers reads of the same part of the file, which a bad sector never does.
pub fn is_erratic(file: &File, length: u64) -> bool {
    let mut piece = zeroed(READ_BYTES);
    let read = |index| {
        GOVERNOR.wait_for_turn();
        fill(file, (index * READ_BYTES) as u64..length, &mut piece).is_ok()
    };
    has_both_outcomes((length as usize).div_ceil(READ_BYTES), read)
}

fn has_both_outcomes(pieces: usize, mut read: impl FnMut(usize) -> bool) -> bool {
    (0..pieces).any(|index| {
        let has_failed = (0..TRIAL_READS.div_ceil(pieces)).any(|_| !read(index));
        has_failed && (0..TRIAL_READS).any(|_| read(index))
    })
}

/// The kernel then reads only what is asked for. Its own read-ahead may be megabytes for each file, even for a lookup
/// beside cached blocks, and a sync waits behind all of that.
pub fn open_for_small_reads(path: &Path) -> io::Result<File> {
    File::open(path).inspect(|file| _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random))
}

/// Passes all of a file to `take`, or as much as comes before an error. Only the last piece may end inside a block.
pub fn read(file: impl Borrow<File>, take: impl FnMut(&[u8])) -> io::Result<()> {
    read_in_pieces(file, READ_BYTES, take)
}

pub fn read_in_pieces(file: impl Borrow<File>, bytes: usize, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    read_until(file.borrow(), 0, bytes, |piece| {
        take(piece);
        false
    })
}

/// Reads pieces of `bytes` from the block at `start` on, until the file ends or one `is_enough`.
pub fn read_until(
    file: &File,
    start: u64,
    bytes: usize,
    mut is_enough: impl FnMut(&[u8]) -> bool,
) -> io::Result<()> {
    let length = file.metadata()?.len();
    let mut piece = zeroed(bytes.min((length as usize).next_multiple_of(BLOCK_BYTES)));
    for offset in (start..length).step_by(bytes) {
        let read = fill(file, offset..length, &mut piece)?;
        if is_enough(&piece[..read]) {
            break;
        }
    }
    Ok(())
}

/// Adds to the end of a file, and doesn't sync it.
pub struct Appender<'a> {
    file: &'a File,
    buffer: Blocks,
    filled: usize,
    /// How much more goes past the cache.
    direct_bytes: u64,
}

impl<'a> Appender<'a> {
    /// Of `bytes`, only about the last `cached_end` go through the cache, or all if the file ends inside a block.
    pub fn new(file: &'a File, bytes: u64, cached_end: u64) -> io::Result<Self> {
        let is_aligned = file.metadata()?.len().is_multiple_of(BLOCK_BYTES as u64);
        let direct_bytes = if is_aligned { bytes.saturating_sub(cached_end) } else { 0 };
        let direct_bytes = direct_bytes - direct_bytes % DIRECT_WRITE_BYTES as u64;
        if direct_bytes > 0 {
            bypass_cache(file);
        }
        let piece = if direct_bytes > 0 { DIRECT_WRITE_BYTES as u64 } else { bytes.min(WRITE_BEHIND_BYTES) };
        Ok(Self { file, buffer: zeroed(piece as usize), filled: 0, direct_bytes })
    }

    /// Where the next bytes are to be put.
    pub fn space(&mut self) -> &mut [u8] {
        let piece = if self.direct_bytes > 0 { self.direct_bytes } else { WRITE_BEHIND_BYTES };
        let end = piece.min(self.buffer.len() as u64) as usize;
        &mut self.buffer[self.filled..end]
    }

    pub fn advance(&mut self, bytes: usize) -> io::Result<()> {
        self.filled += bytes;
        if self.space().is_empty() { self.flush() } else { Ok(()) }
    }

    /// Part of a block may stay behind, though not at the end.
    pub fn flush(&mut self) -> io::Result<()> {
        let is_direct = self.direct_bytes > 0;
        let bytes = if is_direct { self.filled - self.filled % BLOCK_BYTES } else { self.filled };
        if bytes == 0 {
            return Ok(());
        }
        self.file.write_all(&self.buffer[..bytes])?;
        self.buffer.copy_within(bytes..self.filled, 0);
        self.filled -= bytes;
        if !is_direct {
            return write_behind(self.file);
        }
        self.direct_bytes -= bytes as u64;
        if self.direct_bytes == 0 {
            rustix::fs::fcntl_setfl(self.file, OFlags::empty())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn errors_that_come_and_go_are_told_from_bad_sectors() {
        for (pieces, period, fails_mostly) in itertools::iproduct!([1, 2, 3, 16, 100], 2..=8, [false, true]) {
            let mut turns = 1..;
            let read = |_| (turns.next().unwrap() % period == 0) == fails_mostly;
            assert!(has_both_outcomes(pieces, read), "{pieces} {period}");
            assert!(!has_both_outcomes(pieces, |index| (index % period == 0) == fails_mostly));
        }
    }

    #[test]
    fn a_file_of_any_length_reads_back_as_written() {
        let folder = tempfile::tempdir().unwrap();
        let direct = DIRECT_WRITE_BYTES;
        for length in [0, 1, BLOCK_BYTES, direct - 1, direct, direct + 1, 3 * direct + 17] {
            let bytes: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            for cached_end in [0, 1, direct as u64, u64::MAX] {
                let path = folder.path().join(format!("{length}-{cached_end}"));
                let (file, mut source) = (File::create_new(&path).unwrap(), &bytes[..]);
                let mut appender = Appender::new(&file, length as u64, cached_end).unwrap();
                while !source.is_empty() {
                    let space = appender.space();
                    let most = space.len().min(100_003);
                    let read = source.read(&mut space[..most]).unwrap();
                    appender.advance(read).unwrap();
                    if source.len() % 7 == 0 {
                        appender.flush().unwrap();
                    }
                }
                appender.flush().unwrap();
                assert!(std::fs::read(&path).unwrap() == bytes, "{length} bytes, {cached_end} cached");
            }
        }
    }
}
