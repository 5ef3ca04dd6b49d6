//! Random reads at a fixed rate, from a start with cold caches. Run it in a cgroup that caps the disk's reads a second.

use std::fs::File;
use std::time::{Duration, Instant};

use ebb_protocol::store::{ReadError, Store};
use ebb_protocol::{ShardId, Time};
use rustix::fs::{Advice, fadvise};

use crate::member::{Member, Place, key_named};

const WINDOW: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Settings {
    #[arg(long, default_value_t = 20_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 16)]
    shards: u64,
    #[arg(long, default_value_t = 64)]
    value_bytes: usize,
    /// Reads a second.
    #[arg(long, default_value_t = 100)]
    rate: u32,
    #[arg(long, default_value_t = 8)]
    windows: u32,
}

pub fn run(place: Place, &Settings { keys, shards, value_bytes, rate, windows }: &Settings) {
    let shard_of = |key: u64| ShardId((key % shards) as u16);
    let (mut member, wakes) = Member::open(place, 0);
    member.write_all(&wakes, (0..keys).map(|key| (shard_of(key), key, value_bytes)));
    drop(member);
    let (mut member, wakes) = Member::open(place, 0);
    member.store.defer_compactions(true);
    // The log learns of the last commits only with a later sync.
    (0..shards).for_each(|shard| member.store.commit(shard_of(shard), u64::MAX));
    let files = place.volumes.join("0").read_dir().unwrap().map(|file| file.unwrap().path());
    let tables = Vec::from_iter(files.filter(|path| path.extension() == Some("table".as_ref())));
    tables.iter().flat_map(File::open).for_each(|file| fadvise(file, 0, None, Advice::DontNeed).unwrap());
    println!("{} tables; the mean and the longest wait in each {WINDOW:?}:", tables.len());

    let (began, all) = (Instant::now(), rate * windows * WINDOW.as_secs() as u32);
    member.store.read_in_background();
    let mut due = (0..all).map(|number| Duration::from_secs(number.into()) / rate).peekable();
    let (mut waiting, mut waits) = (Vec::new(), vec![Vec::new(); windows as usize]);
    while due.peek().is_some() || !waiting.is_empty() {
        while let Some(time) = due.next_if(|time| *time <= began.elapsed()) {
            waiting.push((time, rand::random_range(0..keys), Vec::new()));
        }
        waiting.retain_mut(|(time, key, reads): &mut (Duration, u64, Vec<_>)| {
            match member.store.value(shard_of(*key), key_named(*key).as_bytes()) {
                Err(ReadError::Pending) => {
                    *reads = member.store.take_pending_reads();
                    reads.iter().for_each(|read| read.clone().start(Time::ZERO + *time));
                    true
                }
                value => {
                    assert!(value.unwrap().is_some(), "key {key} is missing");
                    waits[time.div_duration_f64(WINDOW) as usize].push(began.elapsed() - *time);
                    false
                }
            }
        });
        _ = wakes.recv_timeout(Duration::from_millis(1));
    }
    for waits in waits {
        println!(
            "{:.0?} {:.0?}",
            waits.iter().sum::<Duration>() / waits.len() as u32,
            waits.iter().max().unwrap()
        );
    }
}
