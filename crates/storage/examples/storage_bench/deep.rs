//! Whether anything but disk use grows with a member's data.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::store::Store;
use rand::Rng;

use crate::measure::{Phase, percentiles, private_mib, proc_field};
use crate::member::{Member, Place, key_named, transfer};

#[derive(clap::Args)]
pub struct Settings {
    /// Of values, in millions of bytes.
    #[arg(long, default_value_t = 1000)]
    megabytes: u64,
    #[arg(long, default_value_t = 128)]
    value_bytes: usize,
    #[arg(long, default_value_t = 32)]
    shards: u64,
    /// How long to overwrite and delete random keys.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, hide = true)]
    only_fill: Option<std::path::PathBuf>,
}

impl Settings {
    fn keys(&self) -> u64 {
        self.megabytes * 1_000_000 / self.value_bytes as u64
    }

    fn shard(&self, key: u64) -> ShardId {
        ShardId((key % self.shards) as u16)
    }

    fn any_key(&self) -> u64 {
        rand::rng().random_range(0..self.keys())
    }
}

/// The part that runs in a process of its own, so that the restart is a real one.
fn fill(place: Place, settings: &Settings) {
    let (mut member, wakes) = Member::open(place, 0);
    println!("empty: {} KiB private", proc_field("status", "RssAnon:"));
    let phase = Phase::start();
    for first in (0..settings.keys()).step_by(1 << 20) {
        let keys = first..settings.keys().min(first + (1 << 20));
        member.latencies.clear();
        member.write_all(&wakes, keys.map(|key| (settings.shard(key), key, settings.value_bytes)));
    }
    let rate = settings.keys() as f64 / phase.seconds();
    println!("fill: {rate:.0} writes/s, {}, {:.0} MB on disk", phase.summary(), disk_bytes(place) / 1e6);
}

pub fn run(place: Place, settings: &Settings) {
    if let Some(volumes) = &settings.only_fill {
        return fill(Place { volumes, ..place }, settings);
    }
    let mut filler = std::process::Command::new(std::env::current_exe().unwrap());
    filler.args(std::env::args_os().skip(1)).arg("--only-fill").arg(place.volumes);
    assert!(filler.status().unwrap().success());
    forget_cached_pages(place);
    let phase = Phase::start();
    let (mut member, wakes) = Member::open(place, 0);
    println!("restart with a cold cache: {}", phase.summary());
    // The last commit points had no sync to ride on.
    member.store.shards().into_iter().for_each(|shard| member.store.commit(shard, u64::MAX));
    let start = Instant::now();
    assert!(member.store.shards().into_iter().all(|shard| member.store.is_on_disk(shard)));
    println!("proof of every shard: {:.2?}", start.elapsed());
    read(&mut member, settings);
    write_steadily(&mut member, &wakes, settings);
    copy(&mut member, place, settings);
    churn(&mut member, &wakes, place, settings);
    println!("peak memory: {} MiB", proc_field("status", "VmHWM:") >> 10);
}

fn read(member: &mut Member, settings: &Settings) {
    let times = (0..50_000).map(|_| {
        let (key, start) = (settings.any_key(), Instant::now());
        assert!(member.store.get(settings.shard(key), key_named(key).as_bytes()).unwrap().is_some());
        start.elapsed()
    });
    println!("random reads, starting cold: {}", percentiles(times.collect()));
}

fn write_steadily(member: &mut Member, wakes: &mpsc::Receiver<()>, settings: &Settings) {
    let start = Instant::now();
    for due in (0..50_000).map(|count| start + Duration::from_micros(200) * count) {
        while let Some(wait) = due.checked_duration_since(Instant::now()) {
            let _ = wakes.recv_timeout(wait);
            member.acknowledge();
        }
        let key = settings.any_key();
        member.write(settings.shard(key), key, settings.value_bytes, due);
        member.acknowledge();
    }
    member.write_all(wakes, std::iter::empty());
    println!("5,000 writes/s: {}", percentiles(std::mem::take(&mut member.latencies)));
}

fn copy(member: &mut Member, place: Place, settings: &Settings) {
    forget_cached_pages(place);
    let (target, _) = Member::open(place, 1);
    let phase = Phase::start();
    let shards = (0..settings.shards.min(4)).map(|key| settings.shard(key));
    let copies =
        shards.map(|shard| transfer(member.store.export(shard, 0).unwrap(), target.store.import(shard)));
    let bytes: u64 = copies.map(|copy| copy.bytes()).sum();
    println!("one cold copy at a time: {:.0} MB/s", bytes as f64 / 1e6 / phase.seconds());
}

/// One write in ten is a deletion, so a key that has been written is live nine times in ten.
fn churn(member: &mut Member, wakes: &mpsc::Receiver<()>, place: Place, settings: &Settings) {
    let mut total = 0;
    for _ in 0..6 {
        let (phase, written) = (Phase::start(), proc_field("io", "wchar:"));
        let (mut writes, mut most_disk, mut most_memory) = (0, 0.0f64, 0);
        while phase.seconds() < settings.seconds as f64 / 6.0 {
            let keys = (0..50_000)
                .map(|count| (settings.any_key(), if count % 10 == 0 { 0 } else { settings.value_bytes }));
            let earlier = member.latencies.len();
            member.write_all(wakes, keys.map(|(key, value_bytes)| (settings.shard(key), key, value_bytes)));
            // Sampled, so that the measurement's own memory stays small.
            let sample: Vec<_> = member.latencies.drain(earlier..).step_by(32).collect();
            member.latencies.extend(sample);
            writes += 50_000;
            most_disk = most_disk.max(disk_bytes(place));
            most_memory = most_memory.max(private_mib());
        }
        total += writes;
        let row_bytes = (key_named(0).len() + settings.value_bytes) as f64;
        let live = settings.keys() as f64
            * row_bytes
            * (0.9 + 0.1 * (-(total as f64) / settings.keys() as f64).exp());
        let amplification = (proc_field("io", "wchar:") - written) as f64 / (writes as f64 * row_bytes);
        println!(
            "churn: {:.0} writes/s, {}, {most_memory} MiB, disk {:.2} x live, writes {amplification:.1} x",
            writes as f64 / phase.seconds(),
            percentiles(std::mem::take(&mut member.latencies)),
            most_disk / live,
        );
    }
}

fn files(place: Place) -> impl Iterator<Item = std::fs::DirEntry> {
    std::fs::read_dir(place.volumes.join("0")).unwrap().flatten()
}

fn disk_bytes(place: Place) -> f64 {
    files(place).filter_map(|file| file.metadata().ok()).map(|file| file.len() as f64).sum()
}

fn forget_cached_pages(place: Place) {
    for file in files(place).filter_map(|file| std::fs::File::open(file.path()).ok()) {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}
