//! Writes frames to segment files, and keeps the high-water mark and the mirrors in step with them.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};

use ebb_files::Readers;
use ebb_files::log::{HEADER_BYTES, Tail, Writer};
use serde::de::DeserializeOwned;

use super::file_id::FileId;
use super::frame::{OVERHEAD_BYTES, Preface, salt};
use super::manifest_file::Abridged;
use super::mirror::Mirror;
use super::reading::SegmentEnd;
use crate::disk::block;
use crate::disk::volume::{Kind, Volume, in_context, spawn, stop};
use crate::high_water::{HighWaterMark, Reach};

/// Old segments are written over, which costs less than freeing their blocks and taking new ones. This many
/// cover all that one round of flushes frees.
const MAX_SPARES: usize = 8;

pub struct HighWaterFile {
    file: File,
    high_water: HighWaterMark,
    pub syncs: Arc<Syncs>,
}

/// The high-water mark's count, for other threads.
#[derive(Default)]
pub struct Syncs {
    pub count: AtomicU64,
    pub stamper: OnceLock<Box<dyn Stamper>>,
}

/// Keeps the folder's stamp ahead of every copy of the log.
pub trait Stamper: Send + Sync {
    /// The segment's name is durable, and it has no frame yet.
    fn segment_named(&self, readers: &mut Readers, segment: (&File, &Path));
    /// Between each sync and the news of it.
    fn segment_synced(&self, readers: &mut Readers, segment: (&File, &Path));
}

impl HighWaterFile {
    const CURRENT: &str = "storage";
    const FORMER: &str = "storage-former";

    pub fn read(high_water_dir: &Path) -> io::Result<Option<HighWaterMark>> {
        let former: Vec<HighWaterMark> = read_block(&high_water_dir.join(Self::FORMER))?.unwrap_or_default();
        // A start may have failed before it wrote its own high-water mark.
        let mut high_water =
            read_block(&high_water_dir.join(Self::CURRENT))?.or_else(|| former.last().cloned());
        high_water.iter_mut().for_each(|high_water| high_water.former.clone_from(&former));
        Ok(high_water)
    }

    pub fn create(high_water_dir: &Path, high_water: HighWaterMark) -> io::Result<Self> {
        let path = high_water_dir.join(Self::CURRENT);
        let create = || {
            fs::create_dir_all(high_water_dir)?;
            if high_water.former.iter().any(|former| former.disk != high_water.disk) {
                ebb_files::replace_unsynced(
                    &high_water_dir.join(Self::FORMER),
                    &block::encode(&high_water.former),
                )?;
            }
            let file = OpenOptions::new().write(true).create(true).truncate(false).open(&path)?;
            // A new disk's high-water mark waits until its id is durable.
            if high_water.continues_an_earlier_boot() {
                file.write_all_at(&block::encode(&high_water), 0)?;
            }
            Ok(file)
        };
        Ok(Self { file: create().map_err(in_context(&path))?, high_water, syncs: Arc::default() })
    }

    fn advance(&mut self, segment: &mut Open, synced: Reach) -> io::Result<()> {
        self.high_water.synced = synced;
        self.syncs.count.store(synced.syncs, Ordering::Relaxed);
        if let Some(stamper) = self.syncs.stamper.get() {
            stamper.segment_synced(&mut segment.readers, (segment.writer.file(), &segment.id.path));
        }
        self.file.write_all_at(&block::encode(&self.high_water), 0)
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

/// A segment that can take frames.
struct Open {
    number: u64,
    id: FileId,
    writer: Writer,
    mirror: Mirror,
    readers: Readers,
}

impl Open {
    fn existing(volume: &Volume, number: u64, tail: Tail) -> io::Result<Self> {
        let path = volume.path(Kind::Segment, number);
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let id = FileId::of(&file, volume.absolute_path(Kind::Segment, number))?;
        let writer = Writer::new(file, salt(volume.first_disk_id, number), tail)?;
        Ok(Self { number, id, writer, mirror: Mirror::open(volume, number), readers: Readers::default() })
    }

    /// If the disk is full, the call can be repeated.
    fn new(volume: &Volume, number: u64, spare: Option<u64>) -> io::Result<Self> {
        if let Some(spare) = spare {
            fs::rename(volume.path(Kind::Spare, spare), volume.path(Kind::Segment, number))?;
        }
        let segment = Self::existing(volume, number, Tail::default())?;
        volume.sync_folder().map_err(io::Error::other)?;
        Ok(segment)
    }
}

pub struct Segments {
    pub volume: Arc<Volume>,
    current: Option<Open>,
    /// The one after it, which another thread is making, and from which spare. Nothing comes if the disk is full.
    next: Option<(mpsc::Receiver<Open>, Option<u64>)>,
    /// The segment to go on in, while the disk is too full to make its last frame durable.
    unresumed: Option<(u64, SegmentEnd)>,
    /// What comes before the records in the frame that was last written.
    last_head: Vec<u8>,
    /// The number of the last frame with local records.
    last_local: u64,
    live: BTreeSet<u64>,
    spares: BTreeSet<u64>,
    reach: Reach,
    high_water: HighWaterFile,
}

impl Segments {
    pub fn new(
        volume: Arc<Volume>,
        reach: Reach,
        last_local: u64,
        high_water: HighWaterFile,
    ) -> io::Result<Self> {
        let (live, spares) = (volume.list(Kind::Segment)?, volume.list(Kind::Spare)?);
        Ok(Self {
            volume,
            current: None,
            next: None,
            unresumed: None,
            last_head: Vec::new(),
            last_local,
            live,
            spares,
            reach,
            high_water,
        })
    }

    /// Goes on after a segment's last frame, and makes that durable. Returns the bytes that it holds, or `None` if the disk
    /// is full. The next write then does this first.
    pub fn resume(&mut self, number: u64, end: SegmentEnd) -> io::Result<Option<u64>> {
        let current = match Open::existing(&self.volume, number, end.tail.clone()) {
            Err(error) if ebb_files::is_full(&error) => {
                self.unresumed = Some((number, end));
                return Ok(None);
            }
            current => self.current.insert(current?),
        };
        current.mirror.write([&end.unmirrored[..]]);
        Ok(Some(current.writer.used_bytes()))
    }

    /// Gives back the room that the log's files hold and don't use. Nothing else may be writing them yet.
    pub fn give_back_unused(&mut self, current: u64) {
        let ended = self.live.range(..current);
        for path in
            ended.flat_map(|&it| [Kind::Segment, Kind::Manifest].map(|kind| self.volume.path(kind, it)))
        {
            // This frees the blocks that are set aside past a file's end.
            let _ =
                File::options().write(true).open(path).and_then(|file| file.set_len(file.metadata()?.len()));
        }
        if let Some(open) = self.current.as_mut().filter(|open| open.number == current) {
            let _ = open.writer.shorten();
        }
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
        let current = self.current.as_mut().expect("a frame was written");
        current.writer.sync()?;
        if !current.id.is_still_there() {
            return Err(io::Error::other(format!("{} was removed or replaced", current.id.path.display())));
        }
        self.high_water.advance(current, self.reach)?;
        self.volume.last_frames().insert(current.number, self.reach.syncs);
        current.mirror.write([&self.last_head[..]].into_iter().chain(records.iter().copied()));
        Ok(&current.id)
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
        let prepared = self.next.take().and_then(|(next, _)| next.recv().ok());
        let current =
            prepared.map_or_else(|| Open::new(&self.volume, number, self.spares.pop_first()), Ok)?;
        assert_eq!(current.number, number, "a log skips no segment");
        self.live.insert(number);
        self.current = Some(current);
        Ok(())
    }

    /// A new segment takes two syncs of the folder, for which no write need wait.
    pub fn prepare_next(&mut self) {
        let (Some(current), None) = (&self.current, &self.next) else { return };
        let (number, spare) = (current.number + 1, self.spares.pop_first());
        let (volume, syncs, (sender, next)) =
            (self.volume.clone(), self.high_water.syncs.clone(), mpsc::channel());
        self.next = Some((next, spare));
        spawn("ebb-segment", move || match Open::new(&volume, number, spare) {
            Ok(mut segment) => {
                if let Some(stamper) = syncs.stamper.get() {
                    stamper.segment_named(&mut segment.readers, (segment.writer.file(), &segment.id.path));
                }
                let _ = sender.send(segment);
            }
            Err(error) if ebb_files::is_full(&error) => {}
            Err(error) => stop("the log can't be written", error),
        });
    }

    pub fn has_next(&self) -> bool {
        self.next.is_some()
    }

    /// So that a log at rest ends in its newest segment. One that stays only costs the next start a checkpoint.
    pub fn give_back_next(&mut self) {
        let Some((next, spare)) = self.next.take() else { return };
        let Ok(Open { number, .. }) = next.recv() else { return };
        let _ = fs::remove_file(self.volume.path(Kind::Mirror, number));
        let path = self.volume.path(Kind::Segment, number);
        match spare.filter(|&spare| fs::rename(&path, self.volume.path(Kind::Spare, spare)).is_ok()) {
            Some(spare) => _ = self.spares.insert(spare),
            None => _ = fs::remove_file(path),
        }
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
            self.volume.last_frames().remove(&oldest);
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

impl Drop for Segments {
    fn drop(&mut self) {
        self.give_back_next();
    }
}
