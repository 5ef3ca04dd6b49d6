//! Reads a file at a start, and tells a bad sector from a device that is failing as a whole.
//!
//! A failed read says nothing of what a file holds, so an outage fails the start, which is tried again. Blocks
//! that stay unreadable while others can be read would do that for ever, so they count as damage, however many they are.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use crate::BLOCK_BYTES as BLOCK;
use crate::unproved::drop_clean_pages;

/// A start takes no read error for damage until it has lasted this long.
pub const SECOND_TRY_AFTER: Duration = Duration::from_secs(5);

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
    let read_from_device = |block: &mut [u8], at: usize| {
        fadvise(file, at as u64, NonZeroU64::new(BLOCK as u64), Advice::DontNeed)?;
        file.read_exact_at(block, at as u64)
    };
    read_by_block(buffer, read_from_device, || std::thread::sleep(SECOND_TRY_AFTER))
}

pub fn is_device_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

fn read_by_block(
    buffer: &mut [u8],
    read_at: impl Fn(&mut [u8], usize) -> io::Result<()>,
    pause: impl Fn(),
) -> io::Result<Vec<usize>> {
    let blocks = buffer.len().div_ceil(BLOCK);
    // A read that fails leaves what an earlier one gave.
    let mut failing = |numbers: &[usize]| {
        let mut bad = Vec::new();
        for &number in numbers {
            let (kept, mut block) =
                (buffer.chunks_mut(BLOCK).nth(number).expect("it is in the file"), [0; BLOCK]);
            let block = &mut block[..kept.len()];
            match read_at(block, number * BLOCK) {
                Err(error) if is_device_error(&error) => bad.push(number),
                outcome => outcome.map(|()| kept.copy_from_slice(block))?,
            }
        }
        io::Result::Ok(bad)
    };
    let mut bad = failing(&Vec::from_iter(0..blocks))?;
    while !bad.is_empty() {
        pause();
        // A sound block is read before and after each bad one, to show that the device was answering.
        let sound = (0..blocks).find(|number| bad.binary_search(number).is_err());
        let tries = bad.iter().flat_map(|&number| [Some(number), sound]);
        let again = failing(&Vec::from_iter([sound].into_iter().chain(tries).flatten()))?;
        if sound.map_or(again == bad, |sound| again.contains(&sound)) {
            return Err(Errno::IO.into());
        }
        if std::mem::replace(&mut bad, again) == bad {
            break;
        }
    }
    Ok(bad)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many blocks of 100 are read, given which fail after so many pauses. `None` for an outage.
    fn outcome(fails: impl Fn(usize, u32) -> bool) -> Option<usize> {
        let (mut buffer, pauses) = (vec![0; 100 * BLOCK], Cell::new(0));
        let read_at = |block: &mut [u8], at| match fails(at / BLOCK, pauses.get()) {
            true => Err(Errno::IO.into()),
            false => {
                block.fill(1);
                Ok(())
            }
        };
        let bad = read_by_block(&mut buffer, read_at, || pauses.set(pauses.get() + 1)).ok()?;
        let read = buffer.chunks(BLOCK).filter(|block| block[0] == 1).count();
        assert_eq!(read + bad.len(), 100);
        Some(read)
    }

    #[test]
    fn any_number_of_blocks_that_stay_unreadable_beside_a_sound_one_count_as_damage() {
        for bad in [50..52, 50..67, 0..32, 1..100] {
            assert_eq!(outcome(|block, _| bad.contains(&block)), Some(100 - bad.len()));
        }
    }

    #[test]
    fn errors_that_pass_cost_no_block() {
        assert_eq!(outcome(|_, pauses| pauses == 0), Some(100));
        assert_eq!(outcome(|block, pauses| (50 + pauses as usize..53).contains(&block)), Some(100));
    }

    #[test]
    fn a_device_that_stops_answering_or_answers_now_and_then_shows_no_damage() {
        assert_eq!(outcome(|_, _| true), None);
        assert_eq!(outcome(|block, pauses| block >= 98 || pauses > 0), None);
        let reads = Cell::new(0);
        assert_eq!(outcome(|_, _| reads.replace(reads.get() + 1) % 3 == 0), None);
    }
}
