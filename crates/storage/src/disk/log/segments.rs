//! Writes frames to segment files, and keeps the mark and the mirrors in step with them.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::de::DeserializeOwned;

use super::frame::{self, Salt};
use super::mirror::Mirror;
use super::segment::{FileId, Segment};
use crate::disk::block;
use crate::disk::volume::{Kind, Volume, in_context};
use crate::mark::{Mark, Reach};

/// Old segments are written over, which costs less than freeing their blocks and taking new ones. This many
/// cover all that one round of flushes frees.
const MAX_SPARES: usize = 8;

pub struct MarkFile {
    file: File,
    mark: Mark,
    /// The mark's count, for other threads.
    pub syncs: Arc<AtomicU64>,
}

impl MarkFile {
    const CURRENT: &str = "storage";
    const FORMER: &str = "storage-former";

    pub fn read(marks_dir: &Path) -> io::Result<Option<Mark>> {
        let former: Vec<Mark> = read_block(&marks_dir.join(Self::FORMER))?.unwrap_or_default();
        // A start may have failed before it wrote its own mark.
        let mut mark = read_block(&marks_dir.join(Self::CURRENT))?.or_else(|| former.last().cloned());
        mark.iter_mut().for_each(|mark| mark.former.clone_from(&former));
        Ok(mark)
    }

    pub fn create(marks_dir: &Path, mark: Mark) -> io::Result<Self> {
        let path = marks_dir.join(Self::CURRENT);
        let create = || {
            fs::create_dir_all(marks_dir)?;
            if mark.former.iter().any(|former| former.disk != mark.disk) {
                ebb_files::replace_unsynced(&marks_dir.join(Self::FORMER), &block::encode(&mark.former))?;
            }
            let file = OpenOptions::new().write(true).create(true).truncate(false).open(&path)?;
            // A new disk's mark waits until its id is durable.
            if mark.continues_an_earlier_boot() {
                file.write_all_at(&block::encode(&mark), 0)?;
            }
            Ok(file)
        };
        Ok(Self { file: create().map_err(in_context(&path))?, mark, syncs: Arc::default() })
    }

    fn advance(&mut self, synced: Reach) -> io::Result<()> {
        self.mark.synced = synced;
        self.syncs.store(synced.syncs, Ordering::Relaxed);
        self.file.write_all_at(&block::encode(&self.mark), 0)
    }
}

/// A read that fails is an error, since going on would write over what the file says.
fn read_block<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Ok(bytes) => Ok(block::read(&mut &bytes[..]).ok()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(in_context(path)(error)),
    }
}

pub struct Segments {
    volume: Arc<Volume>,
    current: Option<(Segment, Mirror)>,
    /// The offset and the header of the frame that was last written.
    last_frame: (u64, Vec<u8>),
    live: BTreeSet<u64>,
    spares: BTreeSet<u64>,
    reach: Reach,
    mark: MarkFile,
}

impl Segments {
    pub fn new(volume: Arc<Volume>, reach: Reach, mark: MarkFile) -> io::Result<Self> {
        let (live, spares) = (volume.list(Kind::Segment)?, volume.list(Kind::Spare)?);
        Ok(Self { volume, current: None, last_frame: Default::default(), live, spares, reach, mark })
    }

    /// Goes on after a segment's last frame.
    pub fn resume(&mut self, number: u64, end: u64) -> io::Result<()> {
        let segment = Segment::open(self.volume.path(Kind::Segment, number), number, end)?;
        self.current = Some((segment, Mirror::open(&self.volume, number)));
        Ok(())
    }

    /// Adds a frame to segment `number`, which is the current one or a new one. If the disk is full,
    /// nothing has changed and the call can be repeated.
    pub fn write(&mut self, number: u64, records: &[&[u8]]) -> io::Result<()> {
        if self.current.as_ref().is_none_or(|(segment, _)| segment.number != number) {
            self.start(number)?;
        }
        let (segment, _) = self.current.as_mut().expect("a segment was started");
        let reach = Reach { syncs: self.reach.syncs + 1, ..self.reach };
        let salt = Salt::new(self.volume.first_disk_id, number);
        self.last_frame = (segment.offset(), frame::header(salt, segment.offset(), reach, records));
        segment.append(&self.last_frame.1, records)?;
        self.reach = reach;
        Ok(())
    }

    /// `records` are those of the frame that was just written.
    pub fn sync(&mut self, records: &[&[u8]]) -> io::Result<&FileId> {
        let (segment, mirror) = self.current.as_mut().expect("a frame was written");
        segment.sync()?;
        if !segment.id.is_still_there() {
            return Err(io::Error::other(format!("{} was removed or replaced", segment.id.path.display())));
        }
        self.mark.advance(self.reach)?;
        let salt = Salt::new(self.volume.first_disk_id, segment.number);
        segment.write_trailer(&frame::header(salt, segment.offset(), self.reach, &[]));
        let (offset, header) = &self.last_frame;
        mirror.write(*offset, [&header[..]].into_iter().chain(records.iter().copied()));
        Ok(&segment.id)
    }

    fn start(&mut self, number: u64) -> io::Result<()> {
        // Otherwise a new segment could be started in a folder that has taken the place of ours.
        if self.current.as_ref().is_some_and(|(segment, _)| !segment.id.is_still_there()) {
            return Err(io::Error::other("the log was removed or replaced"));
        }
        if let Some(spare) = self.spares.pop_first() {
            fs::rename(self.volume.path(Kind::Spare, spare), self.volume.path(Kind::Segment, number))?;
        }
        let segment = Segment::open(self.volume.path(Kind::Segment, number), number, 0)?;
        self.volume.sync_folder().map_err(io::Error::other)?;
        self.live.insert(number);
        self.current = Some((segment, Mirror::open(&self.volume, number)));
        Ok(())
    }

    pub fn retire_below(&mut self, number: u64) {
        while self.live.first().is_some_and(|&oldest| oldest < number) {
            let oldest = self.live.pop_first().expect("there is a first");
            self.volume.remove(self.volume.path(Kind::Mirror, oldest));
            let path = self.volume.path(Kind::Segment, oldest);
            // One that was set aside has a second name, and mustn't be written over.
            if self.spares.len() < MAX_SPARES
                && path.metadata().is_ok_and(|file| file.nlink() == 1)
                && fs::rename(&path, self.volume.path(Kind::Spare, oldest)).is_ok()
            {
                self.spares.insert(oldest);
            } else {
                self.volume.remove(path);
            }
        }
    }

    pub fn remove_spares(&mut self) {
        for spare in std::mem::take(&mut self.spares) {
            self.volume.remove(self.volume.path(Kind::Spare, spare));
        }
    }
}
