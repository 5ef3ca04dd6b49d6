//! Lets other threads wait for the disk in a read's place, by bringing its blocks into the caches first.
//!
//! A warming's result is thrown away. The real read follows, and is the one that finds damage.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::value::Value;

use super::table::{BadTable, Table, TableKey};
use super::tree::newest_value;
use super::volume::spawn;
use super::{DiskStore, open_tables};

/// The caches answer in less than this, plus a nanosecond for each byte of the value.
const COLD_READ: Duration = Duration::from_micros(60);
/// The share of reads that were cold is a moving average over about this many.
const RECENT_READS: u32 = 128;
const ALL: u32 = 1 << 20;
/// Handing a read to another thread costs about a sixteenth of a quick disk's wait.
const COLD_FROM: u32 = ALL / 16;
const WARM_FROM: u32 = ALL / 64;
/// Warm reads are so quick that looking at the clock for each would show.
const READS_PER_TIMED_READ: u32 = 4;
/// A store with this many times its cache is unlikely to find its files in memory.
const DEEP_CACHES: u64 = 8;
const OPENERS: usize = 4;

type Read = Result<Option<Value>, BadTable>;

/// How often reads have lately waited for the disk. Threads may lose each other's updates.
#[derive(Default)]
pub struct Temperature {
    reads: AtomicU32,
    cold_share: AtomicU32,
    is_cold: AtomicBool,
}

impl Temperature {
    /// While reads are cold only warmings are timed, since the reads after them are always quick.
    pub fn sample(&self, read: impl FnOnce() -> Read) -> Read {
        let reads = self.reads.load(Relaxed);
        self.reads.store(reads.wrapping_add(1), Relaxed);
        if !reads.is_multiple_of(READS_PER_TIMED_READ) || self.is_cold.load(Relaxed) {
            return read();
        }
        let (value, was_slow) = timed(read);
        self.note(was_slow);
        value
    }

    fn note(&self, was_cold: bool) {
        let share = self.cold_share.load(Relaxed);
        let share = (share * (RECENT_READS - 1) + u32::from(was_cold) * ALL) / RECENT_READS;
        self.cold_share.store(share, Relaxed);
        if !(WARM_FROM..COLD_FROM).contains(&share) {
            self.is_cold.store(share >= COLD_FROM, Relaxed);
        }
    }
}

/// One key's way through a shard's tables.
pub struct Warming {
    key: TableKey,
    /// Newest first.
    tables: Vec<Arc<Table>>,
    temperature: Arc<Temperature>,
}

impl Warming {
    pub fn run(self) {
        let sleeps = sleeps_of_this_thread();
        let (_, was_slow) = timed(|| newest_value(&self.tables, &self.key));
        // Threads that are short of cores are slow too, and would keep each other in work.
        self.temperature.note(was_slow && sleeps_of_this_thread() > sleeps);
    }
}

/// With whether it was slow enough to have waited for the disk.
fn timed(read: impl FnOnce() -> Read) -> (Read, bool) {
    let began = Instant::now();
    let value = read();
    let bytes = value.iter().flatten().map(Value::size).sum::<usize>();
    (value, began.elapsed() >= COLD_READ + Duration::from_nanos(bytes as u64))
}

#[allow(unsafe_code)]
fn sleeps_of_this_thread() -> libc::c_long {
    // SAFETY: the struct holds only integers, and outlives the call that fills it.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_nvcsw
    }
}

impl DiskStore {
    /// Opening a table takes several reads from the disk, and a key's way leads through a dozen tables. So a
    /// deep store opens them ahead of its first reads, and has those warmed.
    pub(super) fn start_cold_if_deep(&self) {
        if !self.is_deep() {
            return;
        }
        self.temperature.cold_share.store(ALL, Relaxed);
        self.temperature.is_cold.store(true, Relaxed);
        let sound = self.replicas.values().filter(|replica| !replica.treeless);
        let tables = sound.flat_map(|replica| replica.tree.tables()).take(open_tables::most());
        let tables: Vec<_> = tables.map(Arc::downgrade).collect();
        for share in tables.chunks(tables.len().div_ceil(OPENERS).max(1)).map(<[_]>::to_vec) {
            spawn("ebb-open", move || share.iter().filter_map(Weak::upgrade).for_each(|it| drop(it.open())));
        }
    }

    /// Whether so many reads wait for the disk that warming them is worth its cost.
    pub fn reads_are_cold(&self) -> bool {
        self.temperature.is_cold.load(Relaxed)
    }

    /// Whether it is so large that any read may wait for the disk, however few have lately.
    pub fn is_deep(&self) -> bool {
        self.summaries.space.live >= DEEP_CACHES * self.table_cache.cache_bytes()
    }

    /// `None` if a read of the key would need no table.
    pub fn warming(&self, shard: ShardId, rank: u64, key: &[u8]) -> Option<Warming> {
        let tree = &self.replicas.get(&shard).filter(|replica| !replica.state.log_only)?.tree;
        let is_in_memory = tree.memtables.iter().any(|memtable| memtable.get(rank, key).is_some());
        (!is_in_memory && !tree.runs.is_empty()).then(|| Warming {
            key: TableKey::new(rank, key),
            tables: tree.tables_for(rank).cloned().collect(),
            temperature: self.temperature.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_count_as_cold_only_while_many_are() {
        let temperature = Temperature::default();
        let is_cold_with_one_in = |gap: u32| {
            (0..2000).for_each(|read| temperature.note(read % gap == 0));
            temperature.is_cold.load(Relaxed)
        };
        assert_eq!([1000, 32, 8, 32, 1000].map(is_cold_with_one_in), [false, false, true, true, false]);
    }
}
