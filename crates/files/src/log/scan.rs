//! Finds a file's frames, and where the next one may go.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;

use super::frame::{Frame, Header, MAGIC, Salt, undo_flip};
use super::writer::Tail;
use crate::{BLOCK_BYTES, read_past_bad_sectors};

#[derive(Default)]
pub struct Scan {
    /// Each sound frame once, by number. Those beyond damage are here too.
    pub frames: Vec<Frame>,
    /// The file shows that the frames up to this one were synced.
    pub synced: u64,
    /// A block can't be read, or a bit had flipped, so the file had better not be used again.
    pub is_worn: bool,
    /// A block that can't be read may have a later frame than any of these.
    pub may_hide_frames: bool,
    /// A later frame has only its header sound. It was torn, or damaged before its trailer was durable.
    pub has_broken_end: bool,
    pub tail: Tail,
}

impl Scan {
    pub fn read(file: &File, salt: Salt, buffer: &mut Vec<u8>) -> io::Result<Self> {
        let bad_blocks = read_past_bad_sectors(file, buffer)?;
        Ok(Self::mending(salt, buffer, &bad_blocks))
    }

    /// Takes the bytes as they are.
    pub fn of(salt: Salt, file: &[u8]) -> Self {
        Found::among(salt, file).into_scan(file, &[], None)
    }

    /// Elsewhere a flipped bit leaves a gap. At the end, with no trailer on the disk, it would pass for a torn write.
    pub(super) fn mending(salt: Salt, file: &mut [u8], bad_blocks: &[usize]) -> Self {
        let mut found = Found::among(salt, file);
        let sound = BTreeSet::from_iter(found.frames.iter().map(|frame| frame.number));
        while found.next_places().any(|place| file.get_mut(place..).is_some_and(|it| undo_flip(salt, it))) {
            found = Found::among(salt, file);
        }
        let first_mended =
            found.frames.iter().map(|frame| frame.number).filter(|it| !sound.contains(it)).min();
        found.into_scan(file, bad_blocks, first_mended)
    }

    /// The frames from `first` on, up to a gap, and whether any that was synced is missing.
    pub fn unbroken_from(&self, first: u64) -> (&[Frame], bool) {
        let count = self.frames.iter().zip(first..).take_while(|(frame, due)| frame.number == *due).count();
        (&self.frames[..count], self.synced >= first + count as u64)
    }
}

/// The frames that were found, in the file's order.
#[derive(Default)]
struct Found {
    frames: Vec<Frame>,
    trailers: Vec<Frame>,
    /// The frames of which only the header is sound.
    broken: Vec<Frame>,
    synced: u64,
}

impl Found {
    fn among(salt: Salt, file: &[u8]) -> Self {
        let (mut found, mut from, magic) = (Self::default(), 0, memchr::memmem::Finder::new(&MAGIC));
        while let Some(start) = magic.find(&file[from..]).map(|offset| from + offset) {
            from = start + 1;
            let Some(header) = Header::decode(salt, &file[start..]) else { continue };
            // A frame is written only once the one before is durable.
            found.synced = found.synced.max(header.number.saturating_sub(1));
            let frame = header.frame_at(start);
            if !header.matches(file, &frame) {
                found.broken.push(frame);
                continue;
            }
            from = frame.bytes.end;
            if frame.payload().is_empty() {
                found.synced = found.synced.max(frame.number);
                found.trailers.push(frame);
            } else {
                found.frames.push(frame);
            }
        }
        found
    }

    fn last_number(&self) -> u64 {
        self.frames.iter().map(|frame| frame.number).max().unwrap_or(0)
    }

    fn fresh_block(&self) -> usize {
        self.frames.last().map_or(0, |last| last.bytes.end.div_ceil(BLOCK_BYTES))
    }

    /// Where a frame after the last would begin. The open block's other place may have a damaged copy of the last.
    fn next_places(&self) -> impl Iterator<Item = usize> {
        let (last, fresh) = (self.last_number(), self.fresh_block() * BLOCK_BYTES);
        let copies = self.frames.iter().filter(move |frame| frame.number == last);
        let in_either_place =
            |end: usize| [end, end + BLOCK_BYTES, end.checked_sub(BLOCK_BYTES).unwrap_or(end)];
        copies.map(|frame| frame.bytes.end).flat_map(in_either_place).chain([fresh, fresh + BLOCK_BYTES])
    }

    /// The frames that end in the block before this one.
    fn ending_before(&self, block: usize) -> impl Iterator<Item = &Frame> {
        self.frames.iter().filter(move |frame| frame.bytes.end.div_ceil(BLOCK_BYTES) == block)
    }

    fn into_scan(self, file: &[u8], bad_blocks: &[usize], first_mended: Option<u64>) -> Scan {
        let (last, fresh) = (self.last_number(), self.fresh_block());
        let has_trailer = |block: usize| {
            self.trailers.iter().any(|it| (it.number, it.bytes.start) == (last, block * BLOCK_BYTES))
        };
        let bytes_of = |frame: &Frame| file[frame.bytes.clone()].iter().copied();
        let is_open = self.ending_before(fresh).all(|frame| frame.bytes.start / BLOCK_BYTES + 1 == fresh);
        let open_block = Vec::from_iter(self.ending_before(fresh).filter(|_| is_open).flat_map(bytes_of));
        let is_ahead = is_open && fresh >= 2 && has_trailer(fresh - 2);

        // What a failed sync wrote goes on reading back, and that was the last frame's whole block.
        let newest = self.frames.iter().rfind(|frame| frame.number == last && self.synced < last);
        let its_block = newest.iter().flat_map(|it| self.ending_before(it.bytes.end.div_ceil(BLOCK_BYTES)));
        let first_unproved = its_block.map(|it| it.number).chain(first_mended).min();

        let next_ends =
            self.broken.iter().filter(|it| it.number > last).map(|it| it.bytes.end.div_ceil(BLOCK_BYTES));
        let next_blocks = fresh.saturating_sub(2)..next_ends.fold(fresh + 2, usize::max);
        let may_hide_frames = bad_blocks.iter().any(|bad| next_blocks.contains(bad)) && !has_trailer(fresh);
        let mut frames = self.frames;
        frames.sort_by_key(|frame| frame.number);
        frames.dedup_by_key(|frame| frame.number);
        let unproved =
            frames.iter().filter(|frame| first_unproved.is_some_and(|first| frame.number >= first));
        let unproved = unproved.flat_map(bytes_of).collect();
        Scan {
            frames,
            synced: self.synced,
            is_worn: first_mended.is_some() || !bad_blocks.is_empty(),
            may_hide_frames,
            has_broken_end: self.broken.iter().any(|it| it.number > last),
            tail: Tail { last, end: (fresh * BLOCK_BYTES) as u64, open_block, is_ahead, unproved },
        }
    }
}
