//! Writes frames to segment files, and keeps the mark and the mirrors in step with them.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use ebb_files::log::{HEADER_BYTES, Tail, Writer};
use serde::de::DeserializeOwned;

use super::file_id::FileId;
use super::frame::{OVERHEAD_BYTES, Preface, salt};
use super::manifest_file::Abridged;
use super::mirror::Mirror;
use super::reading::SegmentEnd;
use crate::disk::block;
use crate::disk::volume::{Kind, Volume, in_context};
use crate::mark::{Mark, Reach};

/// Old segments are written over, which costs less than freeing their blocks and taking new ones. This many
/// cover all that one round of flushes frees.
const MAX_SPARES: usize = 8;

pub struct MarkFile {
    file: File,
    mark: Mark,
    pub syncs: Arc<Syncs>,
}

/// The mark's count, for other threads.
#[derive(Default)]
pub struct Syncs {
    pub count: AtomicU64,
    pub observer: Mutex<Option<Box<Observer>>>,
}

type Observer = dyn FnMut((&File, &Path)) + Send;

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

    fn advance(&mut self, segment: (&File, &Path), synced: Reach) -> io::Result<()> {
        self.mark.synced = synced;
        self.syncs.count.store(synced.syncs, Ordering::Relaxed);
        self.syncs.observer.lock().unwrap().iter_mut().for_each(|observer| observer(segment));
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

struct Current {
    number: u64,
    id: FileId,
    writer: Writer,
    mirror: Mirror,
}

pub struct Segments {
    pub volume: Arc<Volume>,
    current: Option<Current>,
    /// The segment to go on in, while the disk is too full to make its last frame durable.
    unresumed: Option<(u64, SegmentEnd)>,
    /// What comes before the records in the frame that was last written.
    last_head: Vec<u8>,
    /// The number of the last frame with local records.
    last_local: u64,
    live: BTreeSet<u64>,
    spares: BTreeSet<u64>,
    reach: Reach,
    mark: MarkFile,
}

impl Segments {
    pub fn new(volume: Arc<Volume>, reach: Reach, last_local: u64, mark: MarkFile) -> io::Result<Self> {
        let (live, spares) = (volume.list(Kind::Segment)?, volume.list(Kind::Spare)?);
        Ok(Self {
            volume,
            current: None,
            unresumed: None,
            last_head: Vec::new(),
            last_local,
            live,
            spares,
            reach,
            mark,
        })
    }

    /// Goes on after a segment's last frame, and makes that durable. Returns the bytes that it holds, or `None` if the disk
    /// is full. The next write then does this first.
    pub fn resume(&mut self, number: u64, end: SegmentEnd) -> io::Result<Option<u64>> {
        let current = match self.open(number, end.tail.clone()) {
            Err(error) if ebb_files::is_full(&error) => {
                self.unresumed = Some((number, end));
                return Ok(None);
            }
            current => self.current.insert(current?),
        };
        current.mirror.write([&end.unmirrored[..]]);
        Ok(Some(current.writer.used_bytes()))
    }

    fn open(&self, number: u64, tail: Tail) -> io::Result<Current> {
        let path = self.volume.path(Kind::Segment, number);
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let id = FileId::of(&file, self.volume.absolute_path(Kind::Segment, number))?;
        let writer = Writer::new(file, salt(self.volume.first_disk_id, number), tail)?;
        Ok(Current { number, id, writer, mirror: Mirror::open(&self.volume, number) })
    }

    /// Adds a frame to segment `number`, which is the current one or a new one. Returns how many bytes it left unused
    /// before the frame. If the disk is full, the call can be repeated.
    pub fn write(&mut self, number: u64, records: &[&[u8]]) -> io::Result<u64> {
        if let Some((last, end)) = self.unresumed.take() {
            self.resume(last, end)?.ok_or(io::ErrorKind::StorageFull)?;
        }
        if self.current.as_ref().is_none_or(|current| current.number != number) {
            self.start(number)?;
        }
        let writer = &mut self.current.as_mut().expect("a segment was started").writer;
        let used = writer.used_bytes();
        let builds_on = if used > 0 { (self.reach.syncs + 1 - self.last_local) as u32 } else { 0 };
        let preface = Preface { boot: self.reach.boot, builds_on }.encode();
        let header = writer.append(self.reach.syncs + 1, &[&[&preface[..]], records].concat())?;
        self.last_head = [header, preface].concat();
        self.reach.syncs += 1;
        let frame_bytes = OVERHEAD_BYTES + records.iter().map(|piece| piece.len()).sum::<usize>();
        Ok(writer.used_bytes() - used - frame_bytes as u64)
    }

    /// `records` are those of the frame that was just written.
    pub fn sync(&mut self, records: &[&[u8]]) -> io::Result<&FileId> {
        let Current { id, writer, mirror, .. } = self.current.as_mut().expect("a frame was written");
        writer.sync()?;
        if !id.is_still_there() {
            return Err(io::Error::other(format!("{} was removed or replaced", id.path.display())));
        }
        self.mark.advance((writer.file(), &id.path), self.reach)?;
        mirror.write([&self.last_head[..]].into_iter().chain(records.iter().copied()));
        Ok(id)
    }

    /// The frame that was just written, with only these local records of it.
    pub fn abridge(&mut self, local: &[u8]) -> Abridged {
        self.last_local = self.reach.syncs;
        Abridged { number: self.last_local, payload: [&self.last_head[HEADER_BYTES..], local].concat() }
    }

    fn start(&mut self, number: u64) -> io::Result<()> {
        // Otherwise a new segment could be started in a folder that has taken the place of ours.
        if self.current.as_ref().is_some_and(|current| !current.id.is_still_there()) {
            return Err(io::Error::other("the log was removed or replaced"));
        }
        if let Some(spare) = self.spares.pop_first() {
            fs::rename(self.volume.path(Kind::Spare, spare), self.volume.path(Kind::Segment, number))?;
        }
        let current = self.open(number, Tail::default())?;
        self.volume.sync_folder().map_err(io::Error::other)?;
        self.live.insert(number);
        self.current = Some(current);
        Ok(())
    }

    pub fn has_any_below(&self, number: u64) -> bool {
        self.live.first().is_some_and(|&oldest| oldest < number)
    }

    pub fn retire_below(&mut self, number: u64, newest_unfit: u64) {
        if self.spares.remove(&newest_unfit) {
            self.volume.remove(self.volume.path(Kind::Spare, newest_unfit));
        }
        while self.has_any_below(number) {
            let oldest = self.live.pop_first().expect("there is a first");
            self.volume.remove(self.volume.path(Kind::Mirror, oldest));
            self.volume.remove(self.volume.path(Kind::Manifest, oldest));
            let path = self.volume.path(Kind::Segment, oldest);
            // One that was set aside has a second name, and mustn't be written over.
            if oldest > newest_unfit
                && self.spares.len() < MAX_SPARES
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
