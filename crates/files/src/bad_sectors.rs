//! Reads a file at a start, and tells a bad sector from a device that is failing as a whole.
//!
//! A failed read says nothing of what a file holds, so an outage fails the start, which is tried again. A few blocks
//! that stay unreadable while the rest can be read would do that for ever, so they count as damage.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use crate::BLOCK_BYTES as BLOCK;
use crate::unproved::drop_clean_pages;

const MOST_BAD_BLOCKS: usize = 16;
const SECOND_TRY_AFTER: Duration = Duration::from_secs(5);

/// Returns the numbers of the bad blocks, which are left as zeros.
pub fn read_past_bad_sectors(file: &File, buffer: &mut Vec<u8>) -> io::Result<Vec<usize>> {
    buffer.clear();
    match io::Read::read_to_end(&mut &*file, buffer) {
        Err(error) if is_device_error(&error) => buffer.resize(file.metadata()?.len() as usize, 0),
        outcome => return outcome.map(|_| Vec::new()),
    }
    // Reading ahead caches a file in pieces of up to megabytes, and one bad sector fails its whole piece.
    fadvise(file, 0, None, Advice::Random)?;
    drop_clean_pages(file)?;
    read_by_block(
        buffer,
        |block, at| file.read_exact_at(block, at as u64),
        || std::thread::sleep(SECOND_TRY_AFTER),
    )
}

fn is_device_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

fn read_by_block(
    buffer: &mut [u8],
    read_at: impl Fn(&mut [u8], usize) -> io::Result<()>,
    pause: impl FnOnce(),
) -> io::Result<Vec<usize>> {
    let most_bad = MOST_BAD_BLOCKS.min(buffer.len().div_ceil(BLOCK).saturating_sub(1));
    let mut bad_blocks = || {
        let mut bad = Vec::new();
        for (number, block) in buffer.chunks_mut(BLOCK).enumerate() {
            match read_at(block, number * BLOCK) {
                Err(error) if is_device_error(&error) && bad.len() < most_bad => {
                    block.fill(0);
                    bad.push(number);
                }
                outcome => outcome?,
            }
        }
        io::Result::Ok(bad)
    };
    if bad_blocks()?.is_empty() {
        return Ok(Vec::new());
    }
    pause();
    bad_blocks()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ops::Range;

    use super::*;

    /// Whether a file of 100 blocks is whole, and how many were read.
    fn outcome(bad: Range<usize>, passes: bool) -> Option<(bool, usize)> {
        let (mut buffer, has_passed) = (vec![0; 100 * BLOCK], Cell::new(false));
        let read_at = |block: &mut [u8], at| match bad.contains(&(at / BLOCK)) && !has_passed.get() {
            true => Err(Errno::IO.into()),
            false => {
                block.fill(1);
                Ok(())
            }
        };
        let is_whole = read_by_block(&mut buffer, read_at, || has_passed.set(passes)).ok()?.is_empty();
        Some((is_whole, buffer.chunks(BLOCK).filter(|block| block[0] == 1).count()))
    }

    #[test]
    fn only_a_few_blocks_that_stay_unreadable_count_as_damage() {
        assert_eq!(outcome(50..52, false), Some((false, 98)));
        assert_eq!(outcome(50..52, true), Some((true, 100)));
        assert_eq!(outcome(50..100, false), None);
    }
}
