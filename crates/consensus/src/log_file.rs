//! The file that holds a node's [log](crate::log): a block that earlier releases refuse, and then a
//! [frame](ebb_files::log) with the records of each sync. Those releases wrote the log's bytes as they are.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use ebb_files::log::{Salt, Scan, Tail, Writer, file_of};
use ebb_files::{BLOCK_BYTES, open_private, sync_folder_of};

use crate::log::{BLOCK, trailer};

/// No file is used twice.
const SALT: Salt = Salt(0);
/// It stands where a record has its version.
const FRAMED_VERSION: u8 = 4;
/// A new file has this many zeros to be written over, which a full disk doesn't hold up.
const SPARE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Contents {
    /// The whole file, with zeros for what can't be read.
    pub file: Vec<u8>,
    pub log: Vec<u8>,
    /// With the last frame's number. `None` if the file is to be replaced.
    pub tail: Option<(Tail, u64)>,
    pub is_framed: bool,
    /// The first frame's, which has the checkpoint.
    pub first_bytes: usize,
}

impl Contents {
    pub fn read(path: &Path) -> io::Result<Self> {
        let mut file = Vec::new();
        let scan = Scan::read(&File::open(path)?, SALT, &mut file)?;
        let (frames, lacks_frames) = scan.unbroken_from(1);
        let is_framed = !frames.is_empty() || lacks_frames || file.starts_with(&first_block());
        let payloads = Vec::from_iter(frames.iter().map(|frame| &file[frame.payload()]));
        let mut log = if is_framed { payloads.concat() } else { file.clone() };
        let may_lack_records = match is_framed {
            true => lacks_frames || frames.is_empty() || scan.may_hide_frames,
            false => scan.is_worn,
        };
        if may_lack_records {
            // A gap before a trailer is how a log shows that.
            log.extend([0].into_iter().chain(trailer()));
        }
        let (last, first_bytes) = (frames.len() as u64, payloads.first().map_or(0, |it| it.len()));
        let tail = (is_framed && !scan.is_worn).then_some((scan.tail, last));
        Ok(Self { tail, file, log, is_framed, first_bytes })
    }
}

fn first_block() -> Vec<u8> {
    let mut block = BLOCK.encode(&FRAMED_VERSION);
    block.resize(BLOCK_BYTES, 0);
    block
}

pub struct LogFile {
    writer: Writer,
    frames: u64,
}

impl LogFile {
    /// Makes durable all that was read.
    pub fn reopen(path: &Path, (tail, frames): (Tail, u64)) -> io::Result<Self> {
        Ok(Self { writer: Writer::new(open_private(path)?, SALT, tail)?, frames })
    }

    pub fn replace(path: &Path, records: &[u8]) -> io::Result<Self> {
        let folder = path.parent().expect("the log is in a folder");
        // Only a log in it shows that the folder's own sync succeeded.
        if !path.exists() {
            fs::create_dir(folder).or_else(|error| if folder.is_dir() { Ok(()) } else { Err(error) })?;
            sync_folder_of(folder)?;
        }
        let file = [first_block(), file_of(SALT, 1, &[records]), vec![0; SPARE_BYTES]].concat();
        ebb_files::replace_using_room(path, &file)?;
        Self::reopen(path, (Scan::of(SALT, &file).tail, 1))
    }

    /// Enough to reach the next checkpoint, and the one after. A record may be as large as a checkpoint, and frames may
    /// leave half of the file unused.
    pub fn set_room_aside(
        &self,
        path: &Path,
        checkpoint_bytes: usize,
        compact_after_bytes: usize,
    ) -> io::Result<()> {
        let records = compact_after_bytes.max(2 * checkpoint_bytes) + checkpoint_bytes;
        ebb_files::set_room_aside(self.file(), path, (checkpoint_bytes + 2 * records + SPARE_BYTES) as u64)
    }

    pub fn append(&mut self, records: &[u8]) -> io::Result<()> {
        self.writer.append(self.frames + 1, &[records])?;
        self.frames += 1;
        Ok(())
    }

    pub fn file(&self) -> &fs::File {
        self.writer.file()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.writer.sync()
    }
}
