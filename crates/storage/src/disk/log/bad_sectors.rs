//! Reads a segment at a start, and tells a bad sector from a device that is failing as a whole.
//!
//! A failed read says nothing of what a file holds, so an outage fails the start, which is tried again. A few blocks
//! that stay unreadable while the rest can be read would do that for ever, so they count as damage.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

const BLOCK: usize = 4096;
const MOST_BAD_BLOCKS: usize = 16;
const SECOND_TRY_AFTER: Duration = Duration::from_secs(5);

/// Returns false if bad blocks were left as zeros.
pub fn read(file: &File, buffer: &mut Vec<u8>) -> io::Result<bool> {
    buffer.clear();
    match io::Read::read_to_end(&mut &*file, buffer) {
        Err(error) if is_device_error(&error) => buffer.resize(file.metadata()?.len() as usize, 0),
        outcome => return outcome.map(|_| true),
    }
    read_by_block(
        buffer,
        |block, at| file.read_exact_at(block, at as u64),
        || std::thread::sleep(SECOND_TRY_AFTER),
    )
}

fn is_device_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EIO)
}

fn read_by_block(
    buffer: &mut [u8],
    read_at: impl Fn(&mut [u8], usize) -> io::Result<()>,
    pause: impl FnOnce(),
) -> io::Result<bool> {
    let most_bad = MOST_BAD_BLOCKS.min(buffer.len().div_ceil(BLOCK).saturating_sub(1));
    let mut is_whole = || {
        let mut bad = 0;
        for (number, block) in buffer.chunks_mut(BLOCK).enumerate() {
            match read_at(block, number * BLOCK) {
                Err(error) if is_device_error(&error) && bad < most_bad => {
                    block.fill(0);
                    bad += 1;
                }
                outcome => outcome?,
            }
        }
        Ok(bad == 0)
    };
    if is_whole()? {
        return Ok(true);
    }
    pause();
    is_whole()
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
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => {
                block.fill(1);
                Ok(())
            }
        };
        let is_whole = read_by_block(&mut buffer, read_at, || has_passed.set(passes)).ok()?;
        Some((is_whole, buffer.chunks(BLOCK).filter(|block| block[0] == 1).count()))
    }

    #[test]
    fn only_a_few_blocks_that_stay_unreadable_count_as_damage() {
        assert_eq!(outcome(50..52, false), Some((false, 98)));
        assert_eq!(outcome(50..52, true), Some((true, 100)));
        assert_eq!(outcome(50..100, false), None);
    }
}
