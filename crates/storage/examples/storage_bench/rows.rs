//! One store takes each step of a row's life by itself, so that the processor time of all its threads is that step's.

use std::hint::black_box;
use std::sync::mpsc;
use std::time::Duration;

use ebb_protocol::ShardId;
use ebb_protocol::copy::FilesWanted;
use ebb_protocol::store::Store;
use rustix::time::{ClockId, clock_gettime};

use crate::member::{Member, Place, key_named};

const SHARD: ShardId = ShardId(0);

#[derive(clap::Args)]
pub struct Settings {
    /// Few enough that nothing is flushed unasked.
    #[arg(long, default_value_t = 50_000)]
    keys: u64,
    #[arg(long, default_value_t = 100)]
    value_bytes: usize,
}

pub fn run(place: Place, &Settings { keys, value_bytes }: &Settings) {
    let (mut member, wakes) = Member::open(place, 0);
    let names = Vec::from_iter((0..keys).map(key_named));
    let read = |member: &mut Member| {
        names
            .iter()
            .for_each(|key| _ = black_box(member.store.value(SHARD, key.as_bytes()).unwrap().unwrap()))
    };
    let write =
        |member: &mut Member| member.write_all(&wakes, (0..keys).map(|key| (SHARD, key, value_bytes)));
    time("write", keys, || write(&mut member));
    time("read from a memtable", keys, || read(&mut member));
    time("flush", keys, || flush(&mut member, &wakes));
    time("read from the kernel's cache", keys, || read(&mut member));
    time("read from the block cache", keys, || read(&mut member));
    let missing = Vec::from_iter((keys..2 * keys).map(key_named));
    time("look up a missing key", keys, || {
        missing.iter().for_each(|key| assert!(member.store.value(SHARD, key.as_bytes()).unwrap().is_none()))
    });
    time("scan", keys, || {
        let mut next = Some(0);
        while let Some(rank) = next {
            next = member.store.scan(SHARD, rank, 100).unwrap().next_rank;
        }
    });
    // The second run hides the first, so the two are compacted as soon as it is flushed.
    write(&mut member);
    flush(&mut member, &wakes);
    let uncompacted = member.store.usage(SHARD).bytes;
    time("merge, for each row read", 2 * keys, || {
        member.store.keep_compact([SHARD].into());
        while member.store.usage(SHARD).bytes >= uncompacted {
            _ = wakes.recv_timeout(Duration::from_millis(50));
            member.acknowledge();
        }
    });
}

fn flush(member: &mut Member, wakes: &mpsc::Receiver<()>) {
    let min_index = member.store.state(SHARD).committed;
    let wanted = || FilesWanted { shard: SHARD, depth: 0, min_index, most_row_bytes: 0, is_paced: true };
    while !member.store.flush_for_copy(wanted()) {
        _ = wakes.recv_timeout(Duration::from_millis(50));
        member.acknowledge();
    }
}

fn time(step: &str, rows: u64, work: impl FnOnce()) {
    let now = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let start = now();
    work();
    println!("{step}: {} ns", (now() - start).as_nanos() / u128::from(rows));
}
