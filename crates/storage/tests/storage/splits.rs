//! Replicas that split: what each side has, what it costs, and what a loss of power leaves.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::copy::FilesWanted;
use ebb_protocol::log::Effect;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::{first_rank, slot_of};
use ebb_protocol::store::Store;
use ebb_storage::{DiskStore, Limits};

use crate::device::Device;
use crate::support::{Home, Running, TINY, at, copy, numbered, put, spoil_table};

const FIRST: ShardId = ShardId(0);
const SECOND: ShardId = ShardId(1);

fn sharding(count: usize) -> Sharding {
    Sharding::even(1).with_count(count)
}

fn sharding_of(store: &DiskStore) -> Sharding {
    sharding(store.sharding().count())
}

fn row(number: u64) -> Effect {
    numbered(number).effects().next().unwrap()
}

/// Writes each numbered key to the shard that has its slot.
fn write(running: &mut Running, numbers: std::ops::RangeInclusive<u64>) {
    for Effect { key, value } in numbers.map(row) {
        let shard = sharding_of(&running.store).shard_of(slot_of(&key)).unwrap();
        let next = running.store.state(shard).log.last().index + 1;
        running.store.append(shard, &[put(at(1, next), key, value.map(|it| it.bytes))]);
    }
    running.sync();
    running.store.shards().into_iter().for_each(|shard| running.store.commit(shard, u64::MAX));
}

/// Each shard must have the first `count` keys that are its own, and no key of another's.
#[track_caller]
fn assert_has(running: &mut Running, shard: ShardId, count: u64) {
    running.store.commit(shard, u64::MAX);
    running.until(|store| !store.state(shard).log_only);
    let slots = sharding_of(&running.store).slots(shard);
    let (mut scanned, mut next) = (BTreeSet::<Bytes>::new(), Some(first_rank(*slots.start())));
    while let Some(rank) = next {
        let page = running.store.scan(shard, rank, 50).unwrap();
        scanned.extend(page.keys);
        next = page.next_rank;
    }
    assert!(scanned.iter().all(|key| slots.contains(&slot_of(key))));
    for Effect { key, value } in (1..=count).map(row).filter(|row| slots.contains(&slot_of(&row.key))) {
        assert!(scanned.contains(&key), "{key:?}");
        assert_eq!(running.store.value(shard, &key).unwrap(), value, "{key:?}");
    }
}

fn is_trimmed(running: &mut Running, shard: ShardId) -> bool {
    running.store.maintain();
    running.store.flush_for_copy(FilesWanted {
        shard,
        depth: 0,
        min_index: 0,
        most_row_bytes: 0,
        is_paced: true,
    })
}

fn trim(running: &mut Running, shard: ShardId) {
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
    while !is_trimmed(running, shard) {
        assert!(std::time::Instant::now() < deadline, "it is never trimmed");
        std::thread::yield_now();
    }
}

fn table_bytes(home: &Home) -> u64 {
    home.files("table").iter().filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

fn loaded(home: &Home, limits: Limits, count: u64) -> Running {
    let mut running = home.open(limits);
    running.store.hold_log(FIRST, false);
    (0..count / 50).for_each(|batch| write(&mut running, batch * 50 + 1..=batch * 50 + 50));
    running
}

#[test]
fn losing_power_at_any_sync_of_a_split_loses_nothing_that_was_acknowledged() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    device.tears_writes.store(true, SeqCst);
    let mut running = home.open(TINY);
    let disk = running.store.disk_id();
    for last in (10..=900).step_by(10) {
        write(&mut running, last - 9..=last);
        device.acknowledged.store(last, SeqCst);
        match last {
            300 => running.store.split(sharding(2)),
            400 => running.store.hold_log(FIRST, false),
            // A member that was away learns of several at once.
            600 => running.store.split(sharding(7)),
            _ => {}
        }
    }
    drop(running);

    let (after, mut counts) = (Home::in_memory(), BTreeSet::new());
    for (image, acknowledged) in device.power_cuts().into_iter().filter(|(_, acknowledged)| *acknowledged > 0)
    {
        after.restore(&image);
        let mut running = after.open(TINY);
        assert_eq!(running.store.disk_id(), disk, "a loss of power is not damage");
        let count = sharding_of(&running.store).count();
        assert_eq!(running.store.shards().len(), count);
        counts.insert(count);
        // As the map would have it do.
        if count < 7 && acknowledged % 20 == 0 {
            running.store.split(sharding(7));
        }
        for shard in running.store.shards() {
            assert_has(&mut running, shard, acknowledged);
        }
        assert_eq!(running.damaged, []);
        after.lose_high_water();
    }
    assert_eq!(counts, [1, 2, 7].into());
}

#[test]
fn a_split_writes_no_table_and_counts_no_byte_twice() {
    let home = Home::in_memory();
    let mut running = loaded(&home, Limits { table_bytes: 1 << 20, ..TINY }, 4000);
    let whole = running.store.usage(FIRST);
    running.store.split(sharding(4));
    let parts = [0, 1, 2, 3].map(|shard| running.store.usage(ShardId(shard)));
    for part in parts {
        assert!(part.bytes.abs_diff(whole.bytes / 4) < whole.bytes / 20, "{part:?} of {whole:?}");
        assert!(part.keys.abs_diff(1000) < 200, "{part:?}");
    }
    assert!(parts.iter().map(|part| part.bytes).sum::<u64>().abs_diff(whole.bytes) < 100);
}

fn counted_keys(running: &Running) -> u64 {
    running.store.shards().into_iter().map(|shard| running.store.usage(shard).keys).sum()
}

#[test]
fn each_key_is_counted_once_after_a_split_and_a_restart_and_in_a_copy() {
    let (home, target_home) = (Home::in_memory(), Home::in_memory());
    let (mut running, mut target) = (home.open(Limits::default()), target_home.open(Limits::default()));
    write(&mut running, 1..=1000);
    [&mut running, &mut target].into_iter().for_each(|it| it.store.split(sharding(4)));
    running.sync();
    drop(running);

    let mut running = home.open(Limits::default());
    assert_eq!(counted_keys(&running), 1000);
    for shard in (0..4).map(ShardId) {
        assert_has(&mut running, shard, 1000);
        let files = copy(&mut running, &mut target, shard);
        target.store.install(shard, files);
        assert_has(&mut target, shard, 1000);
    }
    assert_eq!(counted_keys(&target), 1000);
}

#[test]
fn each_key_is_counted_once_if_its_entry_is_committed_after_a_split() {
    let home = Home::in_memory();
    let mut running = home.open(Limits::default());
    running.store.append(FIRST, &Vec::from_iter((1..=1000).map(numbered)));
    running.store.split(sharding(4));
    running.sync();
    (0..4).for_each(|shard| assert_has(&mut running, ShardId(shard), 1000));
    assert_eq!(counted_keys(&running), 1000);
}

#[test]
fn compacted_tables_end_where_the_shard_will_split_and_need_no_trim() {
    let home = Home::in_memory();
    let limits = Limits { table_bytes: 1 << 20, tick: std::time::Duration::from_millis(10), ..TINY };
    let mut running = home.open(limits);
    running.store.expect_splits_of(sharding(1));
    running.store.hold_log(FIRST, false);
    // Overwrites, and a shard that is kept compact, leave one compacted run.
    running.store.keep_compact([FIRST].into());
    for _ in 0..2 {
        write(&mut running, 1..=2000);
        // One flush of both rounds would leave nothing to compact.
        running.until(|store| store.usage(FIRST).backlog_bytes == 0);
    }
    running.until(|store| store.usage(FIRST).bytes < 250_000);
    running.eventually(|| home.files("table").len() <= 2);

    let tables = home.files("table");
    running.store.split(sharding(2));
    for shard in [FIRST, SECOND] {
        assert!(is_trimmed(&mut running, shard));
        assert_has(&mut running, shard, 2000);
    }
    running.sync();
    assert_eq!((tables.len(), home.files("table")), (2, tables));
}

#[test]
fn a_half_is_copied_without_its_sibling_and_shared_files_go_with_their_last_user() {
    let (home, target_home) = (Home::in_memory(), Home::in_memory());
    let limits = Limits { table_bytes: 1 << 20, ..TINY };
    let (mut running, mut target) = (loaded(&home, limits, 4000), target_home.open(limits));
    let whole = running.store.usage(FIRST).bytes;
    [&mut running, &mut target].into_iter().for_each(|it| it.store.split(sharding(2)));

    // At once, its files have both halves, and the receiver trims them itself.
    let early = copy(&mut running, &mut target, SECOND);
    target.store.install(SECOND, early);
    assert_has(&mut target, SECOND, 4000);
    trim(&mut target, SECOND);
    target.store.drop_partial_copy(SECOND);
    target.eventually(|| table_bytes(&target_home) < whole * 2 / 3);

    running.store.discard(FIRST);
    running.sync();
    drop(running);
    let mut running = home.open(limits);
    assert_has(&mut running, SECOND, 4000);
    trim(&mut running, SECOND);
    let before = target.store.copied_bytes();
    target.store.discard(SECOND);
    let late = copy(&mut running, &mut target, SECOND);
    assert!(target.store.copied_bytes() - before < whole * 2 / 3);
    target.store.install(SECOND, late);
    assert_has(&mut target, SECOND, 4000);

    running.store.discard(SECOND);
    running.eventually(|| home.files("table").is_empty());
}

#[test]
fn a_stand_in_splits_its_log_and_each_half_is_filled_by_itself() {
    let (home, source_home) = (Home::in_memory(), Home::in_memory());
    let (mut running, mut source) = (home.open(TINY), source_home.open(TINY));
    source.write(FIRST, 1..=100);
    running.store.start_log(FIRST, at(1, 100));
    running.write(FIRST, 101..=1000);
    [&mut running, &mut source].into_iter().for_each(|it| it.store.split(sharding(2)));
    running.sync();
    drop(running);

    let mut running = home.open(TINY);
    for shard in [SECOND, FIRST] {
        assert!(running.store.state(shard).log_only);
        let files = copy(&mut source, &mut running, shard);
        running.store.install(shard, files);
        assert_has(&mut running, shard, 1000);
    }
}

#[test]
fn rows_of_a_sibling_that_a_shared_spill_file_brings_are_never_seen() {
    let homes = [(); 3].map(|()| Home::in_memory());
    let (mut source, mut running) = (homes[0].open(TINY), homes[1].open(TINY));
    source.write(FIRST, 1..=100);
    running.store.start_log(FIRST, at(1, 100));
    running.write(FIRST, 101..=1000);
    [&mut running, &mut source].into_iter().for_each(|it| it.store.split(sharding(2)));
    running.sync();
    drop(running);
    assert!(!homes[1].files("table").is_empty(), "some entries were spilled");

    // With this much memory nothing is flushed, so no flush drops the siblings' rows.
    let (mut running, mut third) = (homes[1].open(Limits::default()), homes[2].open(TINY));
    third.store.split(sharding(2));
    for shard in [SECOND, FIRST] {
        let files = copy(&mut source, &mut running, shard);
        running.store.install(shard, files);
        assert_has(&mut running, shard, 1000);
        let files = copy(&mut running, &mut third, shard);
        third.store.install(shard, files);
        assert_has(&mut third, shard, 1000);
    }
    assert!(counted_keys(&running).abs_diff(1000) < 50, "{}", counted_keys(&running));
    for running in [&mut running, &mut third] {
        running.store.split(sharding(4));
        (0..4).for_each(|shard| assert_has(running, ShardId(shard), 1000));
    }
}

#[test]
fn a_table_with_rows_of_other_shards_is_trimmed_though_no_split_has_clipped_it() {
    for shard in [FIRST, SECOND] {
        let homes = [(); 2].map(|()| Home::in_memory());
        // A store that knows of no split takes any key into any shard, as releases before 0.4.0 did after one.
        let [mut source, mut running] = homes.each_ref().map(|home| home.open(Limits::default()));
        source.write(shard, 1..=1000);
        running.store.split(sharding(2));
        let files = copy(&mut source, &mut running, shard);
        running.store.install(shard, files);
        let own = (1..=1000).filter(|&it| sharding(2).shard_of(slot_of(&row(it).key)) == Some(shard)).count();
        running.sync();
        running.flush(shard, 1000);
        assert_eq!(running.store.usage(shard).keys, own as u64);
        assert_has(&mut running, shard, 1000);
    }
}

#[test]
fn damage_to_a_shared_table_leaves_holes_in_both_halves() {
    let home = Home::in_memory();
    let limits = Limits { table_bytes: 1 << 20, ..TINY };
    let mut running = loaded(&home, limits, 2000);
    trim(&mut running, FIRST);
    drop(running);
    for table in home.files("table") {
        spoil_table(&table, table.metadata().unwrap().len() as usize - 1);
    }
    let mut running = home.open(limits);
    // If flushes were behind, the start has a long log to apply first.
    running.until(|store| !store.state(FIRST).log_only);
    running.store.split(sharding(2));
    assert!(running.store.scan(FIRST, 0, 10).is_err());
    assert!([FIRST, SECOND].iter().all(|&shard| running.store.has_holes(shard)));
}

#[test]
fn a_replica_that_splits_many_ways_at_once_does_not_log_its_entries_again_for_each() {
    let home = Home::in_memory();
    let mut running = home.open(Limits::default());
    write(&mut running, 1..=2000);
    running.store.split(sharding(256));
    running.sync();
    let logged: u64 = home.files("log").iter().map(|file| written_bytes(file)).sum();
    assert!(logged < 2 << 20, "{logged} bytes of log");

    drop(running);
    let mut running = home.open(Limits::default());
    for shard in (0..256).map(ShardId) {
        assert_eq!(running.store.entries(shard, 1, 0).unwrap()[0].position, at(1, 1));
        assert_eq!(running.store.state(shard).log.last(), at(1, 2000));
        assert_has(&mut running, shard, 2000);
    }
}

/// A segment is longer than its frames.
fn written_bytes(file: &std::path::Path) -> u64 {
    std::fs::read(file).unwrap().iter().filter(|byte| **byte != 0).count() as u64
}
