//! A store in a temporary folder, with limits so small that a few writes reach every path.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use ebb_protocol::copy::{CopyFailure, FilesWanted};
use ebb_protocol::log::{Effect, Entry, Position};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, ClusterId, MemberId, ShardId};
use ebb_storage::{Admission, DiskCopy, DiskStore, Export, Import, Limits, Options, Unlimited};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

pub const SHARD: ShardId = ShardId(7);
pub const EXCLUSION: Exclusion = Exclusion(1);
pub const TINY: Limits = Limits {
    segment_bytes: 4 << 10,
    roll_room_bytes: 0,
    reserve_bytes: 128 << 10,
    window_bytes: 48 << 10,
    table_bytes: 8 << 10,
    held_log_bytes: 1 << 20,
    tick: Duration::from_secs(3600),
    longest_delay: Duration::from_millis(1),
};

/// A volume and the folder for its high-water mark.
pub struct Home(TempDir);

impl Home {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// For tests that open a store thousands of times.
    pub fn in_memory() -> Self {
        tempfile::tempdir_in("/dev/shm").map_or_else(|_| Self::new(), Self)
    }

    pub fn data(&self) -> PathBuf {
        self.0.path().join("data")
    }

    pub fn open(&self, limits: Limits) -> Running {
        Running::open(options(self.0.path()), limits).unwrap()
    }

    pub fn options(&self) -> Options {
        options(self.0.path())
    }

    /// Sorted by name.
    pub fn files(&self, extension: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.data()).unwrap().map(|file| file.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect();
        paths.sort();
        paths
    }

    pub fn lose_high_water(&self) {
        fs::remove_dir_all(self.options().high_water_dir).unwrap();
    }

    /// As a power cut may, since they are never synced.
    pub fn lose_mirrors(&self) {
        self.files("mirror").iter().for_each(|file| fs::remove_file(file).unwrap());
    }

    /// A start does that in the background, and a drop waits for it.
    pub fn remove_unclaimed_tables(&self) {
        drop(self.open(Limits::default()));
    }

    pub fn lose_manifest_files(&self) {
        self.files("manifest").iter().for_each(|file| fs::remove_file(file).unwrap());
    }

    /// The volume of a store that is closed, or has nothing to do.
    pub fn image(&self) -> Image {
        let paths = fs::read_dir(self.data()).unwrap().map(|file| file.unwrap().path());
        Image(paths.filter_map(|path| Some((path.file_name()?.into(), fs::read(&path).ok()?))).collect())
    }

    pub fn restore(&self, image: &Image) {
        let _ = fs::remove_dir_all(self.data());
        fs::create_dir(self.data()).unwrap();
        image.0.iter().for_each(|(name, bytes)| fs::write(self.data().join(name), bytes).unwrap());
    }
}

#[derive(Clone)]
pub struct Image(pub Vec<(PathBuf, Vec<u8>)>);

pub fn options(home: &Path) -> Options {
    Options {
        dir: home.join("data"),
        origin: Default::default(),
        high_water_dir: home.join("marks"),
        cluster: ClusterId(1),
        member: MemberId(2),
        boot: BootId(rand::random()),
        features: Default::default(),
        cache_bytes: 1 << 20,
        wake: Arc::new(|| {}),
    }
}

pub struct Running {
    pub store: DiskStore,
    pub boot: BootId,
    pub damaged: Vec<ShardId>,
    wakes: mpsc::Receiver<()>,
}

impl Running {
    pub fn open(options: Options, limits: Limits) -> io::Result<Self> {
        let (sender, wakes) = mpsc::channel();
        let boot = options.boot;
        let wake = Arc::new(move || sender.send(()).unwrap_or_default());
        Ok(Self {
            store: DiskStore::open_with(Options { wake, ..options }, limits)?,
            boot,
            damaged: Vec::new(),
            wakes,
        })
    }

    /// Calls `maintain` only when the store asks, so a missing wake-up fails the test.
    #[track_caller]
    pub fn until(&mut self, done: impl Fn(&DiskStore) -> bool) {
        loop {
            self.damaged.extend(self.store.maintain());
            if done(&self.store) {
                return;
            }
            self.wakes.recv_timeout(Duration::from_secs(60)).expect("the store went quiet");
        }
    }

    #[track_caller]
    pub fn sync(&mut self) {
        self.until(|store| store.synced() == store.pending_sync());
    }

    /// For what happens without a wake-up, such as the removal of a file.
    #[track_caller]
    pub fn eventually(&mut self, done: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !done() {
            assert!(Instant::now() < deadline, "it never happened");
            self.damaged.extend(self.store.maintain());
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Until the shard's own tables hold every entry up to `min_index`, and the log says so.
    #[track_caller]
    pub fn flush(&mut self, shard: ShardId, min_index: u64) {
        let deadline = Instant::now() + Duration::from_secs(60);
        let wanted = || FilesWanted { shard, depth: 0, min_index, most_row_bytes: 0, is_paced: true };
        while !self.store.flush_for_copy(wanted()) {
            assert!(Instant::now() < deadline, "it is never flushed");
            self.damaged.extend(self.store.maintain());
            std::thread::yield_now();
        }
        self.sync();
    }

    /// Asks as a proof does, until the replica vouches for its files or has found a hole in them.
    #[track_caller]
    pub fn vouches(&mut self, shard: ShardId) -> bool {
        while !self.store.is_on_disk(shard, EXCLUSION) && !self.store.has_holes(shard) {
            self.damaged.extend(self.store.maintain());
            if !self.store.is_on_disk(shard, EXCLUSION) && !self.store.has_holes(shard) {
                self.wakes.recv_timeout(Duration::from_secs(60)).expect("the store went quiet");
            }
        }
        !self.store.has_holes(shard)
    }

    /// Appends, syncs and commits the entries that `numbered` makes, ten at a time.
    pub fn write(&mut self, shard: ShardId, indexes: std::ops::RangeInclusive<u64>) {
        for entries in indexes.map(numbered).collect::<Vec<_>>().chunks(10) {
            self.store.append(shard, entries);
            self.sync();
            self.store.commit(shard, u64::MAX);
        }
    }

    #[track_caller]
    pub fn assert_logs(&mut self, shard: ShardId, indexes: std::ops::RangeInclusive<u64>) {
        let mut next = *indexes.start();
        while next <= *indexes.end() {
            let entries = self.store.entries(shard, next, 4096).unwrap();
            assert!(!entries.is_empty(), "entry {next} is missing");
            for entry in entries {
                assert_eq!(entry, numbered(next));
                next += 1;
            }
        }
    }

    #[track_caller]
    pub fn assert_holds(&mut self, shard: ShardId, indexes: std::ops::RangeInclusive<u64>) {
        for Effect { key, value } in indexes.flat_map(|index| numbered(index).effects().next()) {
            assert_eq!(self.store.value(shard, &key).unwrap(), value, "{key:?}");
        }
    }
}

pub fn at(epoch: u64, index: u64) -> Position {
    Position { epoch, index }
}

pub fn put(position: Position, key: impl Into<Bytes>, value: Option<Bytes>) -> Entry {
    Entry::new(position, &[Effect { key: key.into(), value: value.map(Into::into) }], None)
}

/// An entry of epoch 1 that sets a key of its own.
pub fn numbered(index: u64) -> Entry {
    put(at(1, index), format!("key {index}"), Some(noise(index, 66).into()))
}

pub fn socket_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0)
}

/// All that a receiver which has nothing says to a source of up to 64 tables.
pub fn all_is_wanted() -> Vec<u8> {
    [ebb_files::BlockFormat { tag: 1u32.to_le_bytes(), seed: 1 }.encode(&vec![0u64; 64]), vec![1; 64]]
        .concat()
}

pub fn transfer(
    export: Export,
    import: Import,
    mut admission: impl Admission,
) -> (io::Result<()>, Result<DiskCopy, CopyFailure>) {
    let (mut sending, mut receiving) = socket_pair();
    let sender = std::thread::spawn(move || export.send(&mut sending, &mut Unlimited));
    let received = import.receive(&mut receiving, &mut admission);
    drop(receiving);
    (sender.join().unwrap(), received)
}

pub fn copy(source: &mut Running, target: &mut Running, shard: ShardId) -> DiskCopy {
    let (sent, received) =
        transfer(source.store.export(shard, 0).unwrap(), target.store.import(shard), Unlimited);
    sent.unwrap();
    received.unwrap()
}

/// Where a table's first block that holds no rows begins.
pub fn end_of_rows(table: &Path) -> usize {
    let (bytes, mut end) = (fs::read(table).unwrap(), 0);
    while bytes[end + 4] == 0 {
        end += 33 + u32::from_le_bytes(bytes[end + 21..][..4].try_into().unwrap()) as usize;
    }
    end
}

/// Flips a bit of a table, and the one other that keeps its parity from repairing that.
pub fn spoil_table(table: &Path, offset: usize) {
    let (size, stripes) = (table.metadata().unwrap().len() as usize, |pages: usize| (pages / 64).max(1));
    let pages = (1..size).find(|&pages| (pages + stripes(pages)) * 4096 + pages * 8 + 62 == size).unwrap();
    // What follows the body is computed from it again, unless the body's own end is bad too.
    let in_body = offset.min(pages * 4096 - 1);
    let in_parity = (pages + in_body / 4096 % stripes(pages)) * 4096 + in_body % 4096;
    BTreeSet::from([offset, in_body, in_parity]).into_iter().for_each(|offset| flip_bit(table, offset, 0));
}

/// Bytes that don't compress.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn flip_bit(path: &Path, offset: usize, bit: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1 << (bit % 8);
    fs::write(path, bytes).unwrap();
}

/// Where a log's frames and trailers are, if their payloads are sound.
pub fn frames_in(bytes: &[u8]) -> Vec<Range<usize>> {
    let frame = |start: usize| {
        let (header, rest) = bytes[start..].split_at_checked(ebb_files::log::HEADER_BYTES)?;
        let payload = rest.get(..u32::from_le_bytes(header[4..8].try_into().unwrap()) as usize)?;
        let is_sound = header[16..24] == xxhash_rust::xxh3::xxh3_64(payload).to_le_bytes();
        is_sound.then_some(start..start + header.len() + payload.len())
    };
    memchr::memmem::find_iter(bytes, b"\xebBL").filter_map(frame).collect()
}

pub fn is_trailer(frame: &Range<usize>) -> bool {
    frame.len() == ebb_files::log::HEADER_BYTES
}

/// Where a segment's frames are, by their numbers, and then its last trailer.
pub fn layout(segment: &Path) -> (Vec<Range<usize>>, Range<usize>) {
    let bytes = fs::read(segment).unwrap();
    let mut all = frames_in(&bytes);
    all.sort_by_key(|frame| u64::from_le_bytes(bytes[frame.start + 8..][..8].try_into().unwrap()));
    let (mut trailers, frames): (Vec<_>, _) = all.into_iter().partition(is_trailer);
    (frames, trailers.pop().unwrap())
}

pub fn zero(path: &Path, range: Range<usize>) {
    let mut bytes = fs::read(path).unwrap();
    bytes[range].fill(0);
    fs::write(path, bytes).unwrap();
}

/// More than a log's last frame puts right by itself.
pub fn flip_two_bits(path: &Path, offset: usize) {
    (0..2).for_each(|bit| flip_bit(path, offset, bit));
}
