//! For those who pass requests and replies on without reading them.

use bytes::{Bytes, BytesMut};

const READ_BYTES: usize = 4096;

/// Finds the ends of RESP values in a stream, in constant memory.
#[derive(Debug, Default)]
pub struct Frames {
    /// Values still to come in the present frame.
    missing: u64,
    /// Bytes still to come in the present string, with its line end.
    skipping: u64,
    line: Vec<u8>,
    lost: bool,
}

impl Frames {
    /// Returns how many bytes finish the present frame, or `None` if it takes them all and goes on.
    pub fn end_in(&mut self, bytes: &[u8]) -> Option<usize> {
        let mut used = 0;
        while used < bytes.len() && !self.lost {
            if self.skipping > 0 {
                let skipped = self.skipping.min((bytes.len() - used) as u64);
                self.skipping -= skipped;
                used += skipped as usize;
            } else {
                let byte = bytes[used];
                used += 1;
                if byte == b'\n' {
                    self.lost = self.end_line().is_none();
                    self.line.clear();
                } else if self.line.len() < 32 {
                    self.line.push(byte);
                }
            }
            if self.is_between_frames() {
                return Some(used);
            }
        }
        None
    }

    fn end_line(&mut self) -> Option<()> {
        let (kind, rest) = self.line.split_first()?;
        let length = || std::str::from_utf8(rest).ok()?.trim_end().parse::<i32>().ok();
        self.missing = self.missing.saturating_sub(1);
        match kind {
            b'$' | b'=' | b'!' => self.skipping = u64::try_from(length()?).map_or(0, |bytes| bytes + 2),
            b'*' | b'~' => self.missing = self.missing.checked_add(length()?.max(0) as u64)?,
            b'%' => self.missing = self.missing.checked_add(2 * length()?.max(0) as u64)?,
            b'+' | b'-' | b':' | b'_' | b',' | b'#' | b'(' => {}
            _ => return None,
        }
        Some(())
    }

    pub fn is_between_frames(&self) -> bool {
        !self.lost && self.missing == 0 && self.skipping == 0 && self.line.is_empty()
    }
}

/// Cuts what a member sends into whole replies.
#[derive(Debug, Default)]
pub struct Replies {
    frames: Frames,
    input: BytesMut,
    seen: usize,
}

impl Replies {
    /// `None` asks for more bytes to be read into [`Replies::room`].
    pub fn take(&mut self) -> Option<Bytes> {
        let start = std::mem::replace(&mut self.seen, self.input.len());
        let end = start + self.frames.end_in(&self.input[start..])?;
        self.seen = 0;
        Some(self.input.split_to(end).freeze())
    }

    pub fn room(&mut self) -> &mut BytesMut {
        self.input.reserve(READ_BYTES);
        &mut self.input
    }
}
