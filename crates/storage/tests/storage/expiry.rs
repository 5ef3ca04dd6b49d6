//! A shard's clock goes wherever its rows do, and what has expired by it is compacted away.

use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::{Effect, Entry};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::Store;
use ebb_protocol::value::Value;
use ebb_storage::{Limits, Recounted};

use crate::support::{Home, Running, TINY, at, copy, noise};

const SHARD: ShardId = ShardId(0);

fn append(running: &mut Running, effects: &[Effect], hidden: &[Effect]) {
    let position = at(1, running.store.state(SHARD).log.last().index + 1);
    running.store.append(SHARD, &[Entry::with_dedup_records(position, effects, None, hidden)]);
    running.sync();
}

fn set(running: &mut Running, number: u64, bytes: usize, deadline: u64) {
    let value = Value::new(noise(number, bytes).into(), deadline.try_into().ok());
    append(running, &[Effect { key: format!("key {number}").into(), value: Some(value) }], &[]);
    running.store.commit(SHARD, u64::MAX);
}

fn record(millis: i64) -> ClockRecord {
    ClockRecord { time: 1000 * millis, confirmed: 1000 * millis, ..ClockRecord::default() }
}

#[test]
fn the_clock_outlasts_a_trimmed_log_a_restart_and_a_copy() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let mut source = source_home.open(TINY);
    source.store.hold_log(SHARD, false);
    append(&mut source, &[], &[record(7).row()]);
    assert_eq!(source.store.clock(SHARD), None, "it isn't committed");
    source.store.commit(SHARD, 1);
    assert_eq!(source.store.usage(SHARD).bytes, 0);
    source.write(SHARD, 2..=1000);
    source.until(|store| store.state(SHARD).log.base.index > 1);
    source.sync();
    drop(source);

    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    assert_eq!(home.open(TINY).store.clock(SHARD), Some(&record(7)));
}

#[test]
fn every_part_of_a_split_gets_the_clock_and_its_uncommitted_records() {
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    [7, 8].into_iter().for_each(|millis| append(&mut running, &[], &[record(millis).row()]));
    running.store.commit(SHARD, 1);
    running.store.split(Sharding::even(1).with_count(4));
    running.sync();
    drop(running);
    let mut running = home.open(TINY);
    for part in (0..4).map(ShardId) {
        assert_eq!(running.store.clock(part), Some(&record(7)));
        running.store.commit(part, 2);
        assert_eq!(running.store.clock(part), Some(&record(8)));
    }
}

#[test]
fn expired_keys_give_back_their_room_and_uncover_no_older_value() {
    let home = Home::in_memory();
    let limits = Limits { table_bytes: 32 << 10, tick: Duration::from_millis(20), ..TINY };
    let mut running = home.open(limits);
    (0..600).for_each(|number| set(&mut running, number, 100, 0));
    (0..600).for_each(|number| set(&mut running, number, 1000, [5000, 5000, 5001, 0][number as usize % 4]));
    running.flush(SHARD, 1200);
    drop(running);

    let mut running = home.open(limits);
    running.store.hold_log(SHARD, false);
    assert_eq!(running.store.next_deadline(SHARD), Some(5000));
    let before = running.store.usage(SHARD).bytes;
    append(&mut running, &[], &[record(5001).row()]);
    running.store.commit(SHARD, u64::MAX);
    running.until(|store| store.usage(SHARD).bytes < before * 6 / 10);
    for number in 0..600 {
        let length = running.store.get(SHARD, format!("key {number}").as_bytes()).unwrap().map(|it| it.len());
        assert_eq!(length, (number % 4 >= 2).then_some(1000));
    }
    let usage = running.store.usage(SHARD);
    assert_eq!((usage.keys, usage.expiring_keys), (300, 150));
}

#[test]
fn a_recount_sees_which_rows_in_memory_hide_older_ones() {
    for (keys, tolerance) in [(100, 0), (2000, 50)] {
        let home = Home::in_memory();
        let mut running = home.open(Limits::default());
        (0..keys).for_each(|number| set(&mut running, number, 1, 0));
        running.flush(SHARD, keys);
        // A quarter expire and a quarter are written again. As many are new, and as many come and go.
        (0..keys / 2).for_each(|number| set(&mut running, number, 1, number % 2));
        (keys..keys * 3 / 2).for_each(|number| set(&mut running, number, 1, 0));
        let deletion = |number| Effect { key: format!("key {number}").into(), value: None };
        append(&mut running, &Vec::from_iter((keys..keys * 5 / 4).map(deletion)), &[record(5000).row()]);
        running.store.commit(SHARD, u64::MAX);
        let counted = match running.store.recount(SHARD).unwrap()(Instant::now() + Duration::from_secs(600)) {
            Some(Recounted::Keys(keys)) => keys.len() as u64,
            Some(Recounted::About(keys)) => keys,
            None => panic!("it gave up"),
        };
        assert!(counted.abs_diff(keys) <= tolerance, "{counted} for {keys}");
        assert_eq!(
            running.store.usage(SHARD).keys,
            keys * 3 / 2,
            "the totals count only the rewritten twice"
        );
    }
}

#[test]
fn a_flush_leaves_a_deletion_in_place_of_an_expired_key() {
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    (0..100).for_each(|number| set(&mut running, number, 100, 0));
    running.flush(SHARD, 100);
    append(&mut running, &[], &[record(9).row()]);
    set(&mut running, 0, 100, 8);
    running.flush(SHARD, 102);
    assert_eq!(running.store.get(SHARD, b"key 0").unwrap(), None);
}
