//! One file of the log, written in whole blocks so that the kernel never has to read one first.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};

use crate::disk::direct::BLOCK_BYTES;
use crate::disk::volume::is_full;

/// A sync that only overwrites blocks needs no change to the file system's own records, so a new segment
/// is filled with zeros a step ahead of its frames.
const MIN_GROWTH: usize = 32 << 10;
const MAX_GROWTH: usize = 512 << 10;
/// The kernel caches a file in pieces as large as the writes that made it, and a sync goes through each that it touches.
const PIECE_BYTES: usize = 16 << 10;
const KEPT_BUFFER_BYTES: usize = 1 << 20;
const PART_BYTES: usize = KEPT_BUFFER_BYTES / 2;

/// Which file a path led to when it was opened.
#[derive(Clone, PartialEq, Eq)]
pub struct FileId {
    pub path: PathBuf,
    device_and_inode: (u64, u64),
}

impl FileId {
    /// Asks for no times. Linux would then give the next write a time of its own, and on a file system with no journal
    /// each sync would wait for the inode too.
    pub fn is_still_there(&self) -> bool {
        statx(CWD, &self.path, AtFlags::empty(), StatxFlags::INO).is_ok_and(|file| {
            (makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino) == self.device_and_inode
        })
    }
}

pub struct Segment {
    pub number: u64,
    pub id: FileId,
    file: File,
    length: u64,
    /// The log's last bytes, from the start of a block. They are written again with the next frame.
    tail: Vec<u8>,
    tail_offset: u64,
}

impl Segment {
    /// The next frame goes at `end`. All before it must be durable.
    pub fn open(path: PathBuf, number: u64, end: u64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        let found = file.metadata()?;
        let id = FileId { path, device_and_inode: (found.dev(), found.ino()) };
        let tail_offset = end - end % BLOCK_BYTES as u64;
        let tail_bytes = (end - tail_offset) as usize;
        let mut tail = vec![0; tail_bytes];
        file.read_exact_at(&mut tail, tail_offset)?;
        Ok(Self { number, id, file, length: found.len(), tail, tail_offset })
    }

    /// Where the next frame goes.
    pub fn offset(&self) -> u64 {
        self.tail_offset + self.tail.len() as u64
    }

    /// After a failure the call can be repeated.
    pub fn append(&mut self, header: &[u8], records: &[&[u8]]) -> io::Result<()> {
        let before = (self.tail.clone(), self.tail_offset);
        let frame_bytes = records.iter().map(|piece| piece.len()).sum();
        self.tail.extend_from_slice(header);
        // A large frame isn't copied whole.
        let written = records.iter().flat_map(|piece| piece.chunks(PART_BYTES)).try_for_each(|part| {
            self.tail.extend_from_slice(part);
            if self.tail.len() < PART_BYTES { Ok(()) } else { self.write_part(frame_bytes) }
        });
        let written = written.and_then(|()| self.write_part(frame_bytes));
        written.inspect_err(|_| (self.tail, self.tail_offset) = before)
    }

    fn write_part(&mut self, frame_bytes: usize) -> io::Result<()> {
        let used = self.tail.len();
        let growth = (self.length as usize).clamp(MIN_GROWTH, MAX_GROWTH);
        // After a large frame, zeros would cost more than they save.
        let zeros = if self.offset() > self.length && frame_bytes < growth / 4 { growth } else { 0 };
        match self.write_tail(used + zeros) {
            Err(error) if is_full(&error) && zeros > 0 => self.write_tail(used),
            written => written,
        }?;
        let whole_blocks = used - used % BLOCK_BYTES;
        self.tail.copy_within(whole_blocks..used, 0);
        self.tail.truncate(used - whole_blocks);
        self.tail.shrink_to(KEPT_BUFFER_BYTES);
        self.tail_offset += whole_blocks as u64;
        Ok(())
    }

    /// Puts bytes where the next frame will go. The frame before is durable without them, so this may fail.
    pub fn write_trailer(&mut self, trailer: &[u8]) {
        let kept = self.tail.len();
        self.tail.extend_from_slice(trailer);
        let _ = self.write_tail(self.tail.len());
        self.tail.truncate(kept);
    }

    fn write_tail(&mut self, bytes: usize) -> io::Result<()> {
        self.tail.resize(bytes.next_multiple_of(BLOCK_BYTES), 0);
        for (piece, offset) in self.tail.chunks(PIECE_BYTES).zip((self.tail_offset..).step_by(PIECE_BYTES)) {
            self.file.write_all_at(piece, offset)?;
        }
        self.length = self.length.max(self.offset());
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
