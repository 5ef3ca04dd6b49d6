//! Reads that leave the wait for the disk to other threads.

use bytes::Bytes;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{PendingRead, ReadError, ReadQuota, Store};
use ebb_protocol::{ShardId, Time};
use ebb_storage::{DiskStore, Options};

use crate::support::{Home, Running, SHARD, TINY, at, noise, put};

fn finish_reads(running: &mut Running) -> Vec<PendingRead> {
    let reads = running.store.take_pending_reads();
    reads.iter().for_each(|read| read.clone().start(Time::ZERO));
    running.eventually(|| reads.iter().all(|read| read.is_done()));
    reads
}

fn insist<T>(running: &mut Running, call: impl Fn(&mut DiskStore) -> Result<T, ReadError>) -> T {
    let mut held = Vec::new();
    loop {
        match call(&mut running.store) {
            Err(ReadError::Pending) => held.extend(finish_reads(running)),
            result => return result.unwrap(),
        }
    }
}

fn write(running: &mut Running, key: impl Into<Bytes>, value: Option<Bytes>) -> u64 {
    let index = running.store.state(SHARD).log.last().index + 1;
    running.store.append(SHARD, &[put(at(1, index), key, value)]);
    running.store.commit(SHARD, index);
    index
}

#[test]
fn a_result_that_was_read_before_a_write_or_its_flush_does_not_hide_it() {
    let home = Home::new();
    let mut running =
        Running::open(Options { cache_bytes: 0, ..home.options() }, Default::default()).unwrap();
    let [old, new] = [1, 2].map(|seed| Bytes::from(noise(seed, 300_000)));
    let index = write(&mut running, "key", Some(old.clone()));
    running.flush(SHARD, index);
    running.store.read_in_background();
    assert_eq!(running.store.get(SHARD, b"key"), Err(ReadError::Pending));
    let _held = finish_reads(&mut running);
    assert_eq!(running.store.get(SHARD, b"key"), Ok(Some(old)));

    let index = write(&mut running, "key", Some(new.clone()));
    assert_eq!(running.store.get(SHARD, b"key"), Ok(Some(new.clone())));
    running.flush(SHARD, index);
    assert_eq!(insist(&mut running, |store| store.get(SHARD, b"key")), Some(new));
}

#[test]
fn keys_rows_and_entries_come_out_whole_with_memory_laid_over_the_files() {
    let home = Home::new();
    let mut running = home.open(TINY);
    let key = |number: u64| Bytes::from(format!("key{number}"));
    (0..300).for_each(|number| _ = write(&mut running, key(number), Some(key(number))));
    running.flush(SHARD, 300);
    (0..100).for_each(|number| _ = write(&mut running, key(number), None));
    (300..320).for_each(|number| _ = write(&mut running, key(number), Some(key(number))));
    running.store.read_in_background();

    let (mut keys, mut from) = (Vec::new(), Some(0));
    while let Some(rank) = from {
        let page = insist(&mut running, |store| store.scan(SHARD, rank, 7));
        keys.extend(page.keys);
        from = page.next_rank;
    }
    let (mut values, mut from) = (Vec::new(), Some((0, Bytes::new())));
    while let Some(place) = from {
        let page = insist(&mut running, |store| store.rows(SHARD, &place, 1000));
        values.extend(page.rows.into_iter().map(|(_, value)| value.bytes));
        from = page.next;
    }
    let mut expected = Vec::from_iter((100..320).map(key));
    expected.sort_by_key(|key| rank_of(key));
    assert!(keys == expected && values == expected);
    let first = insist(&mut running, |store| store.entries(SHARD, 1, 1));
    assert_eq!(first, [put(at(1, 1), key(0), Some(key(0)))]);
}

#[test]
fn pages_that_were_read_before_a_split_end_with_their_shard() {
    let (home, shard) = (Home::new(), ShardId(0));
    let mut running = Running::open(home.options(), Default::default()).unwrap();
    let entry = |index| put(at(1, index), format!("key{index}"), Some("value".into()));
    running.store.append(shard, &Vec::from_iter((1..=300).map(entry)));
    running.store.commit(shard, 300);
    running.flush(shard, 300);
    running.store.read_in_background();
    let start = (0, Bytes::new());
    assert!(
        running.store.scan(shard, 0, 250).is_err() && running.store.rows(shard, &start, 1 << 20).is_err()
    );
    let _held = finish_reads(&mut running);

    running.store.split(Sharding::even(1).with_count(2));
    let ranks = running.store.sharding().ranks(shard);
    let keys = insist(&mut running, |store| store.scan(shard, 0, 250));
    let rows = insist(&mut running, |store| store.rows(shard, &start, 1 << 20)).rows;
    assert!(!rows.is_empty() && rows.iter().all(|((rank, _), _)| ranks.contains(rank)));
    assert_eq!((keys.keys.len(), keys.next_rank), (rows.len(), None));
}

#[test]
fn reads_keep_no_more_than_their_quota_and_the_rest_can_be_made_again() {
    let home = Home::new();
    let mut running =
        Running::open(Options { cache_bytes: 0, ..home.options() }, Default::default()).unwrap();
    let value = |key: u8| Bytes::from(noise(key.into(), 300_000));
    (0..40).for_each(|key| _ = write(&mut running, vec![key], Some(value(key))));
    running.flush(SHARD, 40);
    running.store.read_in_background();
    (0..40).for_each(|key| assert_eq!(running.store.get(SHARD, &[key]), Err(ReadError::Pending)));
    let (reads, quota) = (running.store.take_pending_reads(), ReadQuota::default());
    quota.take(ReadQuota::BYTES - 1_000_000);
    reads.iter().for_each(|read| read.clone().start_within(Time::ZERO, &quota));
    running.eventually(|| quota.is_spent());
    assert!(reads.iter().map(|read| read.held_bytes()).sum::<usize>() <= 1_000_000);
    (0..40)
        .for_each(|key| assert!(insist(&mut running, |store| store.get(SHARD, &[key])) == Some(value(key))));
}

#[test]
fn an_offloaded_lookup_searches_no_table_even_if_that_is_cached() {
    let home = Home::new();
    let mut running = home.open(Default::default());
    write(&mut running, "old", Some("value".into()));
    running.flush(SHARD, 1);
    write(&mut running, "new", Some("value".into()));
    let found = Ok(Some("value".into()));
    assert_eq!(running.store.get(SHARD, b"old"), found);
    running.store.read_in_background();
    running.store.set_offloading(true);
    assert_eq!(running.store.get(SHARD, b"new"), found);
    assert_eq!(running.store.get(SHARD, b"old"), Err(ReadError::Pending));
    let _held = finish_reads(&mut running);
    assert_eq!(running.store.get(SHARD, b"old"), found);
}

#[test]
fn a_page_reads_no_large_value_past_its_end_and_every_row_before_it() {
    let bytes_read = || {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
    };
    let mut keys = ["a", "b", "c"];
    keys.sort_by_key(|key| rank_of(key.as_bytes()));
    for large in [noise(1, 8 << 20), vec![0; 8 << 20]].map(Bytes::from) {
        let home = Home::new();
        let mut running = home.open(Default::default());
        for (key, value) in keys.into_iter().zip(["small".into(), large, "small".into()]) {
            write(&mut running, key, Some(value));
        }
        running.flush(SHARD, 3);
        assert_eq!(running.store.get(SHARD, keys[0].as_bytes()), Ok(Some("small".into())));
        let (end, before) = (rank_of(keys[1].as_bytes()), bytes_read());
        let mut count =
            |end| running.store.rows_before(SHARD, &(0, Bytes::new()), end, 99 << 20).unwrap().rows.len();
        assert_eq!(count(end), 1);
        assert!(bytes_read() - before < 16 << 10);
        assert_eq!(count(end + 1), 2);
    }
}

#[test]
fn a_cold_start_loads_the_filters_unasked() {
    const KEYS: u64 = 20_000;
    let home = Home::new();
    let mut running = home.open(Default::default());
    running.write(SHARD, 1..=KEYS);
    running.flush(SHARD, KEYS);
    drop(running);
    let mut running = home.open(Default::default());
    for table in home.files("table") {
        let table = std::fs::File::open(table).unwrap();
        rustix::fs::fadvise(table, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
    running.store.read_in_background();
    // No pending read is ever started. The few keys that pass the filter need a block of rows.
    let mut answered = || {
        std::thread::sleep(std::time::Duration::from_millis(10));
        (0..1000).filter(|key| running.store.get(SHARD, format!("absent {key}").as_bytes()).is_ok()).count()
    };
    assert!((0..6000).any(|_| answered() > 900));
}
