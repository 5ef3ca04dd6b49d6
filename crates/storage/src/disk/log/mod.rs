//! The process's one log. The event loop fills batches, and one thread syncs all that are waiting at once.

mod file_id;
pub mod frame;
pub mod manifest_file;
mod mirror;
pub mod reading;
pub mod record;
mod room;
pub mod scrub;
pub mod segments;
mod version_1;

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::hashed::HashedBytes;
use ebb_protocol::store::SyncId;

use self::file_id::FileId;
use self::manifest_file::{Abridged, ManifestFiles};
use self::record::Record;
use self::room::Room;
use self::segments::Segments;
use super::entry::StoredEntry;
use super::governor::GOVERNOR;
use super::volume::{is_full, spawn, stop};

const FULL_DISK_RETRY: Duration = Duration::from_millis(200);
/// An entry of this size is written from where it is, and not copied into its batch.
const SHARED_ENTRY_BYTES: usize = 64 << 10;
/// The next segment is prepared about this many syncs before its turn, but no more bytes. A log that then rests gives it back.
const SYNCS_AHEAD: u64 = 6;
const MOST_BYTES_AHEAD: u64 = 512 << 10;
const REST: Duration = Duration::from_millis(20);

struct Batch {
    sync: SyncId,
    segment: u64,
    records: Records,
    orders: Orders,
    /// Its part of the unwritten bytes.
    bytes: u64,
}

/// What goes into one frame.
#[derive(Default)]
pub struct Records {
    /// These come first, and then `rest`, which becomes a piece within one turn of the event loop.
    pieces: Vec<HashedBytes>,
    rest: Vec<u8>,
    /// The local ones again.
    local: Vec<u8>,
    has_fork: bool,
}

impl Records {
    /// Returns the record's size.
    pub fn push(&mut self, record: &Record) -> u64 {
        let before = self.rest.len();
        record.encode(&mut self.rest);
        if record.is_local() {
            self.local.extend_from_slice(&self.rest[before..]);
            self.has_fork |= matches!(record, Record::Fork { .. });
        }
        (self.rest.len() - before) as u64
    }

    fn end_piece(&mut self) {
        if !self.rest.is_empty() {
            self.pieces.push(HashedBytes::new(std::mem::take(&mut self.rest).into()));
        }
    }

    fn extend(&mut self, later: Self) {
        self.end_piece();
        self.pieces.extend(later.pieces);
        self.rest = later.rest;
        self.local.extend(later.local);
        self.has_fork |= later.has_fork;
    }

    fn bytes(&self) -> u64 {
        (frame::OVERHEAD_BYTES + self.slices().map(<[u8]>::len).sum::<usize>()) as u64
    }

    /// Due just before a frame's checksum takes over.
    fn check(&self) {
        self.pieces.iter().for_each(|piece| _ = piece.checked());
    }

    fn slices(&self) -> impl Iterator<Item = &[u8]> {
        self.pieces.iter().map(|piece| &piece.unchecked()[..]).chain([&self.rest[..]])
    }
}

/// How a process goes on with the log.
pub struct Start {
    pub segment: u64,
    /// What that holds already.
    pub segment_bytes: u64,
    pub abridged: Vec<Abridged>,
    pub first_frame: Records,
    /// If the disk is full, that frame may become the first batch.
    pub may_wait: bool,
}

/// What the sync thread does along with a batch.
#[derive(Clone, Copy, Default)]
pub struct Orders {
    /// Segments before this one aren't needed once the batch is durable.
    pub oldest_segment: u64,
    /// No file of this segment or an earlier one is written again.
    pub newest_unfit: u64,
    /// Old segments' space is given back, and none is kept to be written over.
    pub frees_spares: bool,
    /// Back-pressure: how long to wait before the sync.
    pub delay: Duration,
    /// The least time from this sync's start to the next one's.
    pub cycle: Duration,
    /// About how many more bytes the segment will take.
    pub room: Option<u64>,
    /// How many the store has, for whose epochs [`Room`] is kept.
    pub replicas: Option<usize>,
}

#[derive(Default)]
struct Queue {
    batches: VecDeque<Batch>,
    alarm: Option<Instant>,
    next_sync: Option<Instant>,
    closed: bool,
    current_file: Option<FileId>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
    synced: AtomicU64,
    saved: AtomicU64,
    /// What frames have left unused of their blocks, since the event loop last asked.
    padding: AtomicU64,
    /// Of the batches that have been submitted.
    unwritten: AtomicU64,
    alarm_rang: AtomicBool,
    drag: Mutex<Duration>,
}

pub struct Log {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    unsubmitted: Records,
    submitted: SyncId,
    pub segment: u64,
    segment_bytes: Option<u64>,
}

impl Log {
    /// Syncs the first frame, and then starts the thread.
    pub fn start(
        mut segments: Segments,
        start: Start,
        wake: Arc<dyn Fn() + Send + Sync>,
    ) -> io::Result<Self> {
        let Start { segment, segment_bytes, mut abridged, first_frame, may_wait } = start;
        let (shared, records) = (Arc::new(Shared::default()), Vec::from_iter(first_frame.slices()));
        let mut queue = Queue::default();
        match segments.write(segment, &records) {
            Err(error) if is_full(&error) && may_wait => queue.batches.push_back(Batch {
                sync: 1,
                segment,
                records: first_frame,
                orders: Orders::default(),
                bytes: 0,
            }),
            written => {
                queue.current_file = Some(written.and_then(|_| segments.sync(&records).cloned())?);
                abridged
                    .extend((!first_frame.local.is_empty()).then(|| segments.abridge(&first_frame.local)));
            }
        }
        let submitted = queue.batches.len() as SyncId;
        *shared.queue.lock().unwrap() = queue;
        let manifest_files = ManifestFiles::start(segments.volume.clone(), {
            let (shared, wake) = (shared.clone(), wake.clone());
            move |sync| {
                shared.saved.store(sync, Ordering::Release);
                wake();
            }
        });
        manifest_files.add(segment, abridged, 0);
        // A start goes on to remove the tables that the log no longer names.
        manifest_files.wait();
        let syncer = Syncer {
            shared: shared.clone(),
            room: Room::find(segments.volume.clone()),
            segments,
            manifest_files,
            segment: 0,
            last_local: 0,
            retirement: None,
            wake,
        };
        let thread = Some(spawn("ebb-log", move || syncer.run()));
        Ok(Self {
            shared,
            thread,
            unsubmitted: Records::default(),
            submitted,
            segment,
            segment_bytes: Some(segment_bytes),
        })
    }

    /// Returns the record's size.
    pub fn push(&mut self, record: &Record) -> u64 {
        self.unsubmitted.push(record)
    }

    /// `record` is `Record::Append` or `Record::Repeat`.
    pub fn push_entry<'a>(
        &mut self,
        record: fn(ShardId, &'a [u8]) -> Record<'a>,
        shard: ShardId,
        entry: &'a StoredEntry,
    ) {
        if entry.len() < SHARED_ENTRY_BYTES {
            return record(shard, entry.encoded()).encode(&mut self.unsubmitted.rest);
        }
        Record::encode_head(record, shard, entry.len(), &mut self.unsubmitted.rest);
        self.unsubmitted.end_piece();
        self.unsubmitted.pieces.push(entry.0.clone());
    }

    /// For those that can't be submitted yet.
    pub fn hash_waiting_records(&mut self) {
        self.unsubmitted.end_piece();
    }

    pub fn has_records(&self) -> bool {
        !self.unsubmitted.rest.is_empty() || !self.unsubmitted.pieces.is_empty()
    }

    pub fn has_local_records(&self) -> bool {
        !self.unsubmitted.local.is_empty()
    }

    pub fn unwritten_bytes(&self) -> u64 {
        let unsubmitted = if self.has_records() { self.unsubmitted.bytes() } else { 0 };
        unsubmitted + self.shared.unwritten.load(Ordering::Relaxed)
    }

    pub fn pending(&self) -> SyncId {
        self.submitted + u64::from(self.has_records())
    }

    pub fn synced(&self) -> SyncId {
        self.shared.synced.load(Ordering::Acquire)
    }

    /// The last sync whose local records the manifest file has too.
    pub fn saved(&self) -> SyncId {
        self.shared.saved.load(Ordering::Acquire)
    }

    pub fn next_sync(&self) -> Option<Instant> {
        self.shared.queue.lock().unwrap().next_sync
    }

    /// What the segment holds after its first batch, which may be large because of the checkpoint.
    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes.unwrap_or(0)
    }

    /// Sends the records that haven't been submitted, which end in a checkpoint, to a new segment.
    pub fn roll(&mut self) {
        self.segment += 1;
        self.segment_bytes = None;
    }

    /// Returns the batch's size, and what earlier ones have turned out to leave unused of their blocks.
    pub fn submit(&mut self, orders: Orders) -> (u64, u64) {
        self.submitted += 1;
        let rest = Vec::with_capacity(self.unsubmitted.rest.len().min(64 << 10));
        self.unsubmitted.end_piece();
        let records = std::mem::replace(&mut self.unsubmitted, Records { rest, ..Records::default() });
        let bytes = records.bytes();
        let padding = self.shared.padding.swap(0, Ordering::Relaxed);
        self.segment_bytes = Some(self.segment_bytes.map_or(0, |earlier| earlier + bytes + padding));
        let batch = Batch { sync: self.submitted, segment: self.segment, records, orders, bytes };
        self.shared.unwritten.fetch_add(bytes, Ordering::Relaxed);
        let mut queue = self.shared.queue.lock().unwrap();
        match queue.batches.back_mut() {
            Some(waiting) if waiting.segment == batch.segment => {
                waiting.records.extend(batch.records);
                waiting.bytes += bytes;
                (waiting.sync, waiting.orders) = (batch.sync, orders);
            }
            _ => {
                queue.batches.push_back(batch);
                drop(queue);
                self.shared.changed.notify_one();
            }
        }
        (bytes, padding)
    }

    /// Has the store woken after `wait` at the latest. The sync thread doubles as its only timer.
    pub fn set_alarm(&self, wait: Duration) {
        let time = Instant::now() + wait;
        let mut queue = self.shared.queue.lock().unwrap();
        if queue.alarm.is_none_or(|alarm| time < alarm) {
            queue.alarm = Some(time);
            self.shared.changed.notify_one();
        }
    }

    pub fn set_drag(&self, drag: Duration) {
        *self.shared.drag.lock().unwrap() = drag;
    }

    pub fn alarm_rang(&self) -> bool {
        self.shared.alarm_rang.swap(false, Ordering::AcqRel)
    }

    pub fn is_on_disk(&self) -> bool {
        let file = self.shared.queue.lock().unwrap().current_file.clone();
        file.is_some_and(|file| file.is_still_there())
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.shared.queue.lock().unwrap().closed = true;
        self.shared.changed.notify_one();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Syncer {
    shared: Arc<Shared>,
    segments: Segments,
    room: Room,
    manifest_files: ManifestFiles,
    segment: u64,
    /// The last sync with local records.
    last_local: SyncId,
    /// Segments below this one can go once the manifest file has that sync.
    retirement: Option<(u64, SyncId)>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Syncer {
    fn run(mut self) {
        while let Some(batch) = self.next_batch() {
            std::thread::sleep(batch.orders.delay);
            self.drag();
            let began = Instant::now();
            let records = Vec::from_iter(batch.records.slices());
            if !self.write(&batch, &records) {
                return;
            }
            let file =
                self.segments.sync(&records).unwrap_or_else(|error| stop("the log can't be synced", error));
            GOVERNOR.note_sync(began, Instant::now());
            self.shared.unwritten.fetch_sub(batch.bytes, Ordering::Relaxed);
            if std::mem::replace(&mut self.segment, batch.segment) != batch.segment {
                self.shared.queue.lock().unwrap().current_file = Some(file.clone());
            }
            let next_sync = began + batch.orders.cycle;
            self.shared.queue.lock().unwrap().next_sync = Some(next_sync);
            self.shared.synced.store(batch.sync, Ordering::Release);
            (self.wake)();
            if !batch.records.local.is_empty() {
                self.manifest_files.add(
                    batch.segment,
                    vec![self.segments.abridge(&batch.records.local)],
                    batch.sync,
                );
                self.last_local = batch.sync;
            }
            let is_busy = !self.shared.queue.lock().unwrap().batches.is_empty();
            let ahead = MOST_BYTES_AHEAD.min(SYNCS_AHEAD * batch.records.bytes());
            if is_busy && batch.orders.room.is_some_and(|room| room < ahead) {
                self.segments.prepare_next();
            }
            if batch.records.has_fork {
                self.manifest_files.wait();
            }
            if self.segments.has_any_below(batch.orders.oldest_segment) {
                let earlier = self.retirement.filter(|_| is_busy);
                self.retirement = earlier.or(Some((batch.orders.oldest_segment, self.last_local)));
                self.retire(batch.orders, !is_busy);
            }
            if batch.orders.frees_spares {
                self.segments.remove_spares();
            }
            if let Some(replicas) = batch.orders.replicas {
                self.room.keep_for(replicas);
            }
            std::thread::sleep(next_sync.saturating_duration_since(Instant::now()));
            if self.segments.has_next() && self.rests() {
                self.segments.give_back_next();
            }
        }
    }

    fn rests(&self) -> bool {
        let queue = self.shared.queue.lock().unwrap();
        self.shared.changed.wait_timeout_while(queue, REST, |it| it.batches.is_empty()).unwrap().1.timed_out()
    }

    fn retire(&mut self, latest: Orders, may_wait: bool) {
        if may_wait {
            self.manifest_files.wait();
        }
        let saved = self.shared.saved.load(Ordering::Acquire);
        if let Some((oldest_segment, _)) = self.retirement.take_if(|(_, sync)| *sync <= saved) {
            self.segments.retire_below(oldest_segment, latest.newest_unfit);
        }
    }

    /// In steps, so that lifting a long drag ends the sync that is in it.
    fn drag(&self) {
        let began = Instant::now();
        let left = || self.shared.drag.lock().unwrap().saturating_sub(began.elapsed());
        while !left().is_zero() {
            std::thread::sleep(left().min(Duration::from_millis(500)));
        }
    }

    /// Waits for space if there is none. Returns false if the log was closed meanwhile.
    fn write(&mut self, batch: &Batch, records: &[&[u8]]) -> bool {
        let mut warned = false;
        loop {
            batch.records.check();
            let error = match self.segments.write(batch.segment, records) {
                Ok(padding) => {
                    self.shared.padding.fetch_add(padding, Ordering::Relaxed);
                    return true;
                }
                Err(error) => error,
            };
            if !is_full(&error) {
                stop("the log can't be written", error);
            }
            if self.room.give_some() {
                continue;
            }
            if !std::mem::replace(&mut warned, true) {
                tracing::error!("the disk is full, and writes wait until space is freed");
            }
            if self.shared.queue.lock().unwrap().closed {
                return false;
            }
            self.retire(batch.orders, true);
            self.segments.remove_spares();
            std::thread::sleep(FULL_DISK_RETRY);
            self.ring_alarm_if_due();
        }
    }

    fn ring_alarm_if_due(&self) {
        if self.shared.queue.lock().unwrap().alarm.take_if(|alarm| *alarm <= Instant::now()).is_some() {
            self.shared.alarm_rang.store(true, Ordering::Release);
            (self.wake)();
        }
    }

    fn next_batch(&self) -> Option<Batch> {
        let mut queue = self.shared.queue.lock().unwrap();
        while !queue.closed {
            let until_alarm = queue.alarm.map(|alarm| alarm.saturating_duration_since(Instant::now()));
            if until_alarm == Some(Duration::ZERO) {
                drop(queue);
                self.ring_alarm_if_due();
                queue = self.shared.queue.lock().unwrap();
            } else if let Some(batch) = queue.batches.pop_front() {
                return Some(batch);
            } else if let Some(wait) = until_alarm {
                queue = self.shared.changed.wait_timeout(queue, wait).unwrap().0;
            } else {
                queue = self.shared.changed.wait(queue).unwrap();
            }
        }
        None
    }
}
