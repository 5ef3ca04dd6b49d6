//! The disk's part of a shrink. Each member is a thread of this process.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::store::Store;
use rand::Rng;

use crate::measure::{Phase, device_counters, percentiles};
use crate::member::{Member, Place, transfer};

#[derive(clap::Args)]
pub struct Settings {
    #[arg(long, default_value_t = 90)]
    members: usize,
    #[arg(long, default_value_t = 36)]
    leavers: usize,
    /// For each member.
    #[arg(long, default_value_t = 32)]
    shards: usize,
    /// Keys that each member starts with.
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 256)]
    value_bytes: usize,
    /// Writes a second to each member, with a Zipf skew of 1.
    #[arg(long, default_value_t = 5000)]
    rate: u64,
    /// How long the writes run before the drain.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Copies at a time. With several numbers, each drains an equal share of the leavers.
    #[arg(long, value_delimiter = ',', default_value = "8")]
    streams: Vec<usize>,
}

impl Settings {
    fn shard(&self, member: usize, key: u64) -> ShardId {
        ShardId((member * self.shards + key as usize % self.shards) as u16)
    }
}

pub fn run(place: Place, settings: &Settings) {
    let phase = Phase::start();
    let (members, wakes): (Vec<_>, Vec<_>) = for_each(settings.members, |number| {
        let (mut member, wakes) = Member::open(place, number);
        member.write_all(
            &wakes,
            (0..settings.keys).map(|key| (settings.shard(number, key), key, settings.value_bytes)),
        );
        (Mutex::new(member), wakes)
    })
    .into_iter()
    .unzip();
    println!("fill: {}", phase.summary());

    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for (number, (member, wakes)) in members.iter().zip(wakes).enumerate() {
            let done = &done;
            scope.spawn(move || take_writes(member, number, &wakes, settings, done));
        }
        measure_under_load(place, &members, settings);
        done.store(true, Relaxed);
    });

    drop(members);
    let phase = Phase::start();
    let _reopened = for_each(settings.members - settings.leavers, |number| {
        Member::open(place, settings.leavers + number)
    });
    println!("restart of the survivors: {}", phase.summary());
}

fn measure_under_load(place: Place, members: &[Mutex<Member>], settings: &Settings) {
    let latencies = || {
        let taken = members.iter().flat_map(|member| std::mem::take(&mut member.lock().unwrap().latencies));
        percentiles(taken.collect())
    };
    thread::sleep(Duration::from_secs(3));
    latencies();
    let (phase, earlier) = (Phase::start(), device_counters(place.volumes));
    thread::sleep(Duration::from_secs(settings.seconds));
    let now = device_counters(place.volumes);
    let [megabytes, writes, flushes] =
        [0, 1, 2].map(|counter| (now[counter] - earlier[counter]) / phase.seconds());
    println!("device: {megabytes:.0} MB/s in {writes:.0} writes/s, {flushes:.0} flushes/s");
    println!("before: {},  {}", phase.summary(), latencies());

    let share = settings.leavers / settings.streams.len();
    for (round, &streams) in settings.streams.iter().enumerate() {
        let phase = Phase::start();
        let bytes = drain(members, round * share..(round + 1) * share, streams, settings) as f64 / 1e6;
        let rate = bytes / phase.seconds();
        println!(
            "drain, {streams} streams: {bytes:.0} MB at {rate:.0} MB/s, {}, {}",
            phase.summary(),
            latencies()
        );
    }

    let phase = Phase::start();
    for_each(settings.leavers, |leaver| {
        *members[leaver].lock().unwrap() = Member::open(place, settings.members + leaver).0;
    });
    println!("leavers stop: {}", phase.summary());
    latencies();
    let phase = Phase::start();
    for_each(settings.leavers, |leaver| {
        std::fs::remove_dir_all(place.volumes.join(leaver.to_string())).unwrap()
    });
    let summary = phase.summary();
    thread::sleep(Duration::from_millis(500));
    println!("their volumes go: {summary}, {}", latencies());
}

fn take_writes(
    member: &Mutex<Member>,
    number: usize,
    wakes: &mpsc::Receiver<()>,
    settings: &Settings,
    done: &AtomicBool,
) {
    let gap = Duration::from_secs(1) / settings.rate as u32;
    let mut due = Instant::now();
    while !done.load(Relaxed) {
        let mut member = member.lock().unwrap();
        while due <= Instant::now() {
            let key = (settings.keys as f64).powf(rand::rng().random()) as u64;
            member.write(settings.shard(number, key), key, settings.value_bytes, due);
            due += gap;
        }
        member.acknowledge();
        drop(member);
        if wakes.recv_timeout(gap.max(Duration::from_millis(1))) == Err(mpsc::RecvTimeoutError::Disconnected)
        {
            return;
        }
    }
}

/// Returns the bytes moved.
fn drain(
    members: &[Mutex<Member>],
    leavers: std::ops::Range<usize>,
    streams: usize,
    settings: &Settings,
) -> u64 {
    let (next, bytes) = (AtomicUsize::new(0), AtomicU64::new(0));
    for_each(streams, |_| {
        let moves = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for number in moves.take_while(|&number| number < leavers.len() * settings.shards) {
            let leaver = leavers.start + number % leavers.len();
            let shard = settings.shard(leaver, (number / leavers.len()) as u64);
            let survivor = &members[settings.leavers + number % (settings.members - settings.leavers)];
            let export = members[leaver].lock().unwrap().store.export(shard, 0).unwrap();
            let import = survivor.lock().unwrap().store.import(shard);
            let copy = transfer(export, import);
            bytes.fetch_add(copy.bytes(), Relaxed);
            survivor.lock().unwrap().store.install(shard, copy);
        }
    });
    bytes.into_inner()
}

fn for_each<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|number| scope.spawn(move || work(number))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
