//! Reads a table's rows and the whole of its file in one go, so that a comparison also serves as a reading back.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Read};
use std::time::Duration;

use xxhash_rust::xxh3::Xxh3Default;

use super::{BadTable, Table};
use crate::disk::direct::{self, Blocks};
use crate::disk::read_back::{Pacer, now};
use crate::passes::Pass;
use crate::row::Row;

/// A file as the device has it.
struct Reading<'a, P> {
    file: File,
    length: u64,
    offset: u64,
    piece: Blocks,
    unread: std::ops::Range<usize>,
    hasher: Xxh3Default,
    pass: Pass,
    pacer: &'a RefCell<P>,
}

impl<P: Pacer> Read for Reading<'_, P> {
    fn read(&mut self, space: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() && self.offset < self.length {
            let (began, mut pacer) = (now(), self.pacer.borrow_mut());
            pacer.wait_for_disk(self.length - self.offset);
            let bytes = direct::fill(&self.file, self.offset..self.length, &mut self.piece)?;
            pacer.leave_disk();
            self.hasher.update(&self.piece[..bytes]);
            (self.offset, self.unread) = (self.offset + bytes as u64, 0..bytes);
            let took = now() - began;
            self.pass.took += took;
            pacer.pause_after(bytes, took);
        }
        let bytes = (&self.piece[self.unread.clone()]).read(space)?;
        self.unread.start += bytes;
        Ok(bytes)
    }
}

impl Table {
    /// As [`Self::all_rows`], from the device. After the last row it checks the whole file, and notes the pass.
    pub fn rows_read_back<'a>(
        &'a self,
        pacer: &'a RefCell<impl Pacer>,
    ) -> impl Iterator<Item = Result<Row, BadTable>> {
        let open = move || {
            let pass = Pass { began: now(), took: Duration::ZERO };
            let file = direct::open_past_cache(&self.path())?;
            let length = file.metadata()?.len();
            let piece_bytes =
                pacer.borrow().piece_bytes().min((length as usize).next_multiple_of(direct::BLOCK_BYTES));
            let (piece, hasher) = (direct::zeroed(piece_bytes), Xxh3Default::new());
            Ok(Reading { file, length, offset: 0, piece, unread: 0..0, hasher, pass, pacer })
        };
        self.scan(open, move |reading| {
            io::copy(reading, &mut io::sink())?;
            if reading.hasher.digest128() != self.meta.checksum {
                return Err(io::Error::other("it fails its checksum"));
            }
            self.note_pass(reading.pass);
            Ok(())
        })
    }
}
