//! A second copy of each segment's frames, one straight after another, from which a start makes good those that it has lost.
//!
//! A frame is mirrored only once it is durable, and the mirror gets no sync. So each sound frame in it belongs in the
//! segment, but any may be missing, and it never shows where the log ends. A start reads it only if the segment shows
//! damage, or the mirror is longer than the segment's frames.

use std::fs::File;
use std::io::{self, BufWriter, Write};

use ebb_protocol::capacity::LOG_RESERVE_BYTES;

use crate::disk::volume::{Kind, Volume};

/// Most frames then take one call.
const WRITE_BYTES: usize = 64 << 10;

/// The log needs no mirror to go on, so one that can't be written is left as it is.
pub struct Mirror(Option<File>);

impl Mirror {
    /// It leaves a disk's reserve to the log itself.
    pub fn open(volume: &Volume, number: u64) -> Self {
        let open = || File::options().append(true).create(true).open(volume.path(Kind::Mirror, number));
        Self((volume.free_bytes() > LOG_RESERVE_BYTES).then(|| open().inspect_err(warn).ok()).flatten())
    }

    /// The pieces must be durable in the segment.
    pub fn write<'a>(&mut self, pieces: impl IntoIterator<Item = &'a [u8]>) {
        let write = |file: &File| {
            let mut writer = BufWriter::with_capacity(WRITE_BYTES, file);
            pieces.into_iter().try_for_each(|piece| writer.write_all(piece))?;
            writer.flush()
        };
        self.0.take_if(|file| write(file).inspect_err(warn).is_err());
    }
}

fn warn(error: &io::Error) {
    tracing::warn!("the log's mirror can't be written: {error}");
}
