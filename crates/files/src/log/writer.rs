//! Adds frames to a file, in whole blocks so that the kernel never has to read one first.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::frame::{Header, Salt};
use crate::unproved::drop_clean_pages;
use crate::{BLOCK_BYTES, is_full};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A sync that only overwrites blocks needs no change to the file system's own records, so a new file is filled with
/// zeros a step ahead of its frames.
const MIN_GROWTH: u64 = 32 << 10;
const MAX_GROWTH: u64 = 512 << 10;
/// Set aside past the file's end. A member that restarts on a full disk must log new epochs before it can serve reads.
const RESERVE: u64 = 256 << 10;
/// The kernel caches a file in pieces as large as the writes that made it, and a sync goes through each that it touches.
const PIECE_BYTES: usize = 16 << 10;

/// Where a file's frames end. The default is for a file that has none.
#[derive(Clone, Default)]
pub struct Tail {
    /// The highest number.
    pub(super) last: u64,
    /// The start of the first block after every frame.
    pub(super) end: u64,
    /// The frames of the block before that, unless it ends one that began earlier.
    pub(super) open_block: Vec<u8>,
    /// The open block is in the second of its two places, so the first is free.
    pub(super) is_ahead: bool,
    /// Frames that may not be sound on the device.
    pub(super) unproved: Vec<u8>,
}

pub struct Writer {
    file: File,
    salt: Salt,
    length: u64,
    tail: Tail,
    piece: Vec<u8>,
}

impl Writer {
    /// Makes durable all that the tail's [`Scan`](super::Scan) found.
    pub fn new(file: File, salt: Salt, mut tail: Tail) -> io::Result<Self> {
        let unproved = std::mem::take(&mut tail.unproved);
        let mut writer = Self { length: file.metadata()?.len(), file, salt, tail, piece: Vec::new() };
        if writer.tail.end > 0 {
            // Those of a failed sync may carry a wrong idea of which blocks the file has.
            drop_clean_pages(&writer.file)?;
        }
        // This takes a sync of its own: a new frame that shared it would no longer prove that the one before is durable.
        if !unproved.is_empty() {
            writer.write_fresh(&[&unproved])?;
            writer.sync()?;
        }
        writer.reserve();
        Ok(writer)
    }

    fn reserve(&self) {
        let _ =
            rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::KEEP_SIZE, self.length, RESERVE);
    }

    /// Gives back what a torn frame, or the file's earlier use, has left far beyond its frames.
    pub fn shorten(&mut self) -> io::Result<()> {
        let length = self.length.min(self.tail.end + MAX_GROWTH);
        if length < self.length {
            self.file.set_len(length)?;
            self.length = length;
            self.reserve();
        }
        Ok(())
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// How much of the file its frames take, with the room between them.
    pub fn used_bytes(&self) -> u64 {
        let Tail { end, is_ahead, ref open_block, .. } = self.tail;
        end - u64::from(is_ahead) * BLOCK - (BLOCK - open_block.len() as u64) % BLOCK
    }

    /// The payload isn't empty, and the frame before has been synced. Returns the header. After a failure the call can be repeated.
    pub fn append(&mut self, number: u64, payload: &[&[u8]]) -> io::Result<Vec<u8>> {
        let header = Header::of(number, payload).encode(self.salt);
        self.append_frames(number, &[&[&header[..]], payload].concat())?;
        Ok(header)
    }

    /// Appends frames that already have their headers. If several share a sync, a torn write can pass for damage.
    pub fn append_frames(&mut self, last: u64, parts: &[&[u8]]) -> io::Result<()> {
        let Tail { end, is_ahead, ref open_block, .. } = self.tail;
        // A block that ends up in its second place wastes the first, so it goes there only if it is likely to come back.
        let (place, frames) = if is_ahead { (end - 2 * BLOCK, 1) } else { (end, 2) };
        if !open_block.is_empty() && open_block.len() + frames * length_of(parts) <= BLOCK_BYTES {
            let open_block = [&[&open_block[..]], parts].concat().concat();
            let end = self.write(place, &[&open_block])?;
            (self.tail.end, self.tail.open_block, self.tail.is_ahead) = (end, open_block, !is_ahead);
        } else {
            self.write_fresh(parts)?;
        }
        self.tail.last = self.tail.last.max(last);
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        let Tail { last, end, is_ahead, .. } = self.tail;
        let trailer = Header::of(last, &[]).encode(self.salt);
        // The frame is durable without it.
        let _ = self.write_blocks(if is_ahead { end - 2 * BLOCK } else { end }, &[&trailer]);
        Ok(())
    }

    fn write_fresh(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        self.tail.end = self.write(self.tail.end, parts)?;
        self.tail.open_block = if length_of(parts) < BLOCK_BYTES { parts.concat() } else { Vec::new() };
        self.tail.is_ahead = false;
        Ok(())
    }

    /// The trailer's block is made first. A whole frame that then found no room for it would look to the next start like
    /// one that was synced, and that start would need room to copy it.
    fn write(&mut self, start: u64, parts: &[&[u8]]) -> io::Result<u64> {
        let end = start + length_of(parts).next_multiple_of(BLOCK_BYTES) as u64;
        if end + BLOCK <= self.length {
            return self.write_blocks(start, parts);
        }
        let least_length = self.write_blocks(end, &[&[0; BLOCK_BYTES]])?;
        self.write_blocks(start, parts)?;
        let growth = self.length.clamp(MIN_GROWTH, MAX_GROWTH);
        // After a large frame, more zeros would cost more than they save.
        let zeros = vec![0; if end - start < growth / 4 { growth - BLOCK } else { 0 } as usize];
        self.length = match self.write_blocks(least_length, &[&zeros]) {
            Err(error) if is_full(&error) => least_length,
            grown => grown?,
        };
        self.reserve();
        Ok(end)
    }

    /// Writes the parts, padded to whole blocks. Returns where they end.
    fn write_blocks(&mut self, mut offset: u64, parts: &[&[u8]]) -> io::Result<u64> {
        self.piece.clear();
        for mut part in parts.iter().copied() {
            while let Some(filling) = part.split_off(..PIECE_BYTES - self.piece.len()) {
                self.piece.extend_from_slice(filling);
                self.file.write_all_at(&self.piece, offset)?;
                self.piece.clear();
                offset += PIECE_BYTES as u64;
            }
            self.piece.extend_from_slice(part);
        }
        self.piece.resize(self.piece.len().next_multiple_of(BLOCK_BYTES), 0);
        self.file.write_all_at(&self.piece, offset)?;
        Ok(offset + self.piece.len() as u64)
    }
}

fn length_of(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

/// The blocks of one frame and its trailer, for a file that is synced before it gets its name.
pub fn file_of(salt: Salt, number: u64, payload: &[&[u8]]) -> Vec<u8> {
    let mut file = Vec::new();
    for payload in [payload, &[]] {
        file.extend(Header::of(number, payload).encode(salt));
        payload.iter().for_each(|piece| file.extend_from_slice(piece));
        file.resize(file.len().next_multiple_of(BLOCK_BYTES), 0);
    }
    file
}

#[test]
fn a_log_always_has_room_set_aside_for_its_next_frames() {
    use std::os::unix::fs::MetadataExt;
    let mut writer = Writer::new(tempfile::tempfile().unwrap(), Salt(1), Tail::default()).unwrap();
    for number in 1..200 {
        writer.append(number, &[&[1; 3000]]).unwrap();
        assert!(writer.file.metadata().unwrap().blocks() * 512 >= writer.tail.end + RESERVE);
    }
}
