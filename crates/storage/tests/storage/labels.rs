//! A store loses every manifest, and finds its replicas again by what their tables say of themselves.

use std::fs;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::format::Features;
use ebb_protocol::log::{Checksum, Effect, Entry};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::Store;
use ebb_storage::{Limits, Options};

use crate::support::{Home, Running, SHARD, TINY, at, copy, flip_bit, noise, numbered, put, spoil_table};

/// Nothing is flushed or compacted unasked, and a run of 200 entries has several tables.
fn limits() -> Limits {
    Limits { table_bytes: TINY.table_bytes, ..Limits::default() }
}

fn lose_log(home: &Home) {
    for file in ["log", "mirror", "manifest", "spare"].into_iter().flat_map(|it| home.files(it)) {
        fs::remove_file(file).unwrap();
    }
}

/// With a run for each stretch of numbered entries.
fn flushed(home: &Home, shard: ShardId, ends: &[u64]) -> Running {
    let mut running = home.open(limits());
    running.store.hold_log(shard, false);
    for &end in ends {
        running.write(shard, running.store.state(shard).committed + 1..=end);
        running.flush(shard, end);
    }
    running
}

/// How far a store gets by its tables alone.
fn reach_without_log(home: &Home, shard: ShardId) -> (Running, u64) {
    lose_log(home);
    let mut running = home.open(limits());
    running.until(|store| store.state(shard).committed == 0 || !store.state(shard).log_only);
    let last = running.store.state(shard).log.last().index;
    (running, last)
}

#[test]
fn flushed_runs_come_back_in_order_with_their_deletions_but_make_no_witness() {
    let home = Home::in_memory();
    let mut running = flushed(&home, SHARD, &[200, 400]);
    running
        .store
        .append(SHARD, &[put(at(2, 401), "key 1", None), put(at(2, 402), "key 2", Some("new".into()))]);
    running.store.commit(SHARD, 402);
    running.flush(SHARD, 402);
    let disk = running.store.disk_id();
    drop(running);
    drop(reach_without_log(&home, SHARD));

    let mut running = home.open(limits());
    assert_eq!(running.store.state(SHARD).log.last(), at(2, 402));
    assert_ne!(running.store.disk_id(), disk);
    assert_eq!(
        [b"key 1", b"key 2"].map(|key| running.store.get(SHARD, key).unwrap()),
        [None, Some("new".into())]
    );
    running.assert_holds(SHARD, 3..=400);
    assert!(running.vouches(SHARD));
}

#[test]
fn a_key_that_comes_back_in_several_runs_counts_once() {
    let home = Home::in_memory();
    let mut running = flushed(&home, SHARD, &[200]);
    // Of the first 100 keys, half are written again and half are deleted.
    for number in 1..=100 {
        let value = (number % 2 == 0).then(|| "new".into());
        running.store.append(SHARD, &[put(at(2, 200 + number), format!("key {number}"), value)]);
    }
    running.store.commit(SHARD, 300);
    running.flush(SHARD, 300);
    drop(running);
    let (running, last) = reach_without_log(&home, SHARD);
    assert_eq!((last, running.store.usage(SHARD).keys), (300, 150));
}

#[test]
fn compacted_runs_come_back() {
    let home = Home::in_memory();
    let mut running = flushed(&home, SHARD, &Vec::from_iter((1..=9).map(|run| run * 10)));
    running.eventually(|| home.files("table").len() < 9);
    drop(running);
    let (mut running, last) = reach_without_log(&home, SHARD);
    assert_eq!(last, 90);
    running.assert_holds(SHARD, 1..=90);
}

#[test]
fn a_copy_comes_back_with_the_rows_that_were_in_its_sources_memory() {
    let homes = [(); 2].map(|()| Home::in_memory());
    let (mut source, mut running) = (flushed(&homes[0], SHARD, &[200]), homes[1].open(limits()));
    source.write(SHARD, 201..=210);
    let files = copy(&mut source, &mut running, SHARD);
    running.store.install(SHARD, files);
    running.sync();
    drop(running);
    let (mut running, last) = reach_without_log(&homes[1], SHARD);
    assert_eq!(last, 210);
    running.assert_holds(SHARD, 1..=210);
}

#[test]
fn halves_come_back_though_only_their_tables_tell_of_the_split() {
    let (home, sharding) = (Home::in_memory(), Sharding::even(1).with_count(2));
    let mut running = flushed(&home, ShardId(0), &[400]);
    running.store.split(sharding);
    let key_of = |shard| {
        (0..).map(|it| format!("{it}")).find(|it| sharding.shard_of(slot_of(it.as_bytes())) == Some(shard))
    };
    for shard in [0, 1].map(ShardId) {
        running.store.append(shard, &[put(at(2, 401), key_of(shard).unwrap(), Some("later".into()))]);
        running.store.commit(shard, 401);
        running.flush(shard, 401);
    }
    drop(running);
    let (mut running, _) = reach_without_log(&home, ShardId(0));
    assert_eq!(running.store.sharding(), sharding);
    for shard in [0, 1].map(ShardId) {
        assert_eq!(running.store.get(shard, key_of(shard).unwrap().as_bytes()), Ok(Some("later".into())));
    }
    for Effect { key, value } in (1..=400).flat_map(|index| numbered(index).effects().next()) {
        assert_eq!(running.store.value(sharding.shard_of(slot_of(&key)).unwrap(), &key), Ok(value));
    }
}

/// Flushes runs with 200 keys of each of the named halves, and splits. Each half must come back from its tables alone.
fn assert_halves_come_back_after_their_trims(runs: &[&[u16]]) {
    let (home, sharding) = (Home::in_memory(), Sharding::even(1).with_count(2));
    let half_of = |key: &String| sharding.shard_of(slot_of(key.as_bytes())).unwrap();
    let (mut running, mut unused, mut keys) =
        (home.open(limits()), (0..).map(|it| format!("{it}")), Vec::new());
    let value = Bytes::from(noise(1, 100));
    running.store.hold_log(ShardId(0), false);
    for halves in runs {
        for half in halves.iter().flat_map(|half| [ShardId(*half); 200]) {
            keys.push(unused.find(|key| half_of(key) == half).unwrap());
            let entry = put(at(2, keys.len() as u64), keys.last().unwrap().clone(), Some(value.clone()));
            running.store.append(ShardId(0), &[entry]);
        }
        running.sync();
        running.store.commit(ShardId(0), u64::MAX);
        running.flush(ShardId(0), keys.len() as u64);
    }
    running.store.split(sharding);
    [0, 1].into_iter().for_each(|half| running.flush(ShardId(half), keys.len() as u64));
    drop(running);
    home.remove_unclaimed_tables();
    let (mut running, _) = reach_without_log(&home, ShardId(0));
    let lost =
        keys.iter().filter(|key| running.store.get(half_of(key), key.as_bytes()) != Ok(Some(value.clone())));
    assert_eq!(lost.count(), 0, "of runs with {runs:?}");
}

#[test]
fn a_half_comes_back_though_some_run_had_none_of_its_rows() {
    let (lower, upper, both): (&[u16], &[u16], &[u16]) = (&[0], &[1], &[0, 1]);
    for runs in [
        [lower, both, both],
        [upper, both, both],
        [both, lower, both],
        [both, upper, lower],
        [lower, lower, upper],
    ] {
        assert_halves_come_back_after_their_trims(&runs);
    }
}

#[test]
fn a_half_comes_back_though_a_shared_table_had_none_of_its_rows() {
    let (home, sharding) = (Home::in_memory(), Sharding::even(1).with_count(2));
    let key_in = |slots: std::ops::Range<u16>| {
        (0..).map(|it| format!("{it}")).find(|key| slots.contains(&slot_of(key.as_bytes()))).unwrap()
    };
    // Each value fills a table, so the first table's label reaches into the upper half.
    let (keys, value) =
        ([key_in(0..100), key_in(16_000..16_384)], Bytes::from(noise(1, 2 * TINY.table_bytes as usize)));
    let mut running = home.open(limits());
    running.store.hold_log(ShardId(0), false);
    running.store.append(
        ShardId(0),
        &[1, 2].map(|it| put(at(2, it), keys[it as usize - 1].clone(), Some(value.clone()))),
    );
    running.sync();
    running.store.commit(ShardId(0), 2);
    running.flush(ShardId(0), 2);
    running.store.split(sharding);
    [0, 1].into_iter().for_each(|half| running.flush(ShardId(half), 2));
    drop(running);
    home.remove_unclaimed_tables();
    let (mut running, _) = reach_without_log(&home, ShardId(0));
    assert_eq!(running.store.get(ShardId(1), keys[1].as_bytes()), Ok(Some(value)));
}

#[test]
fn a_stand_ins_spill_files_come_back_as_its_log() {
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    running.store.start_log(SHARD, at(1, 100));
    running.write(SHARD, 101..=1000);
    running.eventually(|| home.files("table").len() > 2);
    drop(running);
    lose_log(&home);
    let mut running = home.open(TINY);
    let state = running.store.state(SHARD).clone();
    assert!(state.log_only && state.log.base == at(1, 100) && state.committed > 200, "{state:?}");
    running.assert_logs(SHARD, 101..=state.committed);
}

#[test]
fn a_chain_ends_before_a_run_that_lacks_a_table_or_has_one_beyond_repair() {
    let faults: [fn(&std::path::Path); 2] =
        [|table| fs::remove_file(table).unwrap(), |table| spoil_table(table, 100)];
    for fault in faults {
        let home = Home::in_memory();
        drop(flushed(&home, SHARD, &[200]));
        let first = home.files("table");
        drop(flushed(&home, SHARD, &[400]));
        let second = home.files("table").into_iter().find(|table| !first.contains(table)).unwrap();
        drop(flushed(&home, SHARD, &[600]));
        fault(&second);
        let (mut running, last) = reach_without_log(&home, SHARD);
        assert_eq!(last, 200);
        assert_eq!(running.store.get(SHARD, b"key 600"), Ok(None));
    }
}

/// See journal/tables-that-name-their-entries.md.
#[test]
#[should_panic(expected = "a sound run is set aside")]
fn a_run_above_a_damaged_table_comes_back() {
    let home = Home::in_memory();
    drop(flushed(&home, SHARD, &[200]));
    let damaged = home.files("table").remove(0);
    drop(flushed(&home, SHARD, &[400]));
    spoil_table(&damaged, 100);
    let (mut running, last) = reach_without_log(&home, SHARD);
    assert_eq!(last, 400, "a sound run is set aside");
    running.assert_holds(SHARD, 201..=400);
    assert!(!running.vouches(SHARD));
}

#[test]
fn a_flipped_bit_anywhere_in_a_table_costs_nothing() {
    let home = Home::in_memory();
    drop(flushed(&home, SHARD, &[20]));
    let (image, table) = (home.image(), home.files("table").remove(0));
    let sound = fs::read(&table).unwrap();
    // The first row, the label, the footer, the parity, a page's sum and the footer's copy.
    for offset in [40, 4000, 4090, 4100, 8192, sound.len() - 1] {
        home.restore(&image);
        flip_bit(&table, offset, 0);
        let (mut running, last) = reach_without_log(&home, SHARD);
        assert_eq!(last, 20, "at {offset}");
        assert!(running.vouches(SHARD) && fs::read(&table).unwrap() == sound, "at {offset}");
    }
}

/// Two copies of a primary's machine have written at the same positions.
#[test]
fn runs_of_two_histories_are_not_joined_at_an_equal_position() {
    let homes = [(); 2].map(|()| Home::in_memory());
    let write = |home: &Home, previous, index, value: &'static str| {
        let effects = [Effect { key: Bytes::from(format!("key {index}")), value: Some(value.into()) }];
        let (entry, mut running) =
            (Entry::after(previous, at(1, index), &effects, None, &[]), home.open(limits()));
        running.store.hold_log(SHARD, false);
        running.store.append(SHARD, std::slice::from_ref(&entry));
        running.store.commit(SHARD, index);
        running.flush(SHARD, index);
        entry.checksum()
    };
    write(&homes[0], Checksum::default(), 1, "one");
    let previous = write(&homes[1], Checksum::default(), 1, "other");
    let older = homes[1].files("table");
    write(&homes[1], previous, 2, "other");
    let newer = homes[1].files("table").into_iter().find(|table| !older.contains(table)).unwrap();
    fs::copy(&newer, homes[0].data().join(newer.file_name().unwrap())).unwrap();
    assert_eq!(homes.each_ref().map(|home| reach_without_log(home, SHARD).1), [1, 2]);
}

#[test]
fn a_discarded_copy_whose_tables_are_still_there_does_not_replace_a_later_one() {
    let homes = [(); 2].map(|()| Home::in_memory());
    drop(flushed(&homes[0], SHARD, &[200]));
    // A recovery went on from an earlier entry, in a later epoch.
    let mut running = flushed(&homes[1], SHARD, &[10]);
    running.store.append(SHARD, &[put(at(2, 11), "key 11", Some("later".into()))]);
    running.store.commit(SHARD, 11);
    running.flush(SHARD, 11);
    drop(running);
    for table in homes[0].files("table") {
        fs::copy(&table, homes[1].data().join(table.file_name().unwrap())).unwrap();
    }
    let (mut running, last) = reach_without_log(&homes[1], SHARD);
    assert_eq!(last, 11);
    assert_eq!(
        [&b"key 11"[..], b"key 12"].map(|key| running.store.get(SHARD, key).unwrap()),
        [Some("later".into()), None]
    );
}

#[test]
fn tables_have_no_label_before_the_finalize() {
    let home = Home::in_memory();
    let mut running =
        Running::open(Options { features: Features::unfinalized(), ..home.options() }, limits()).unwrap();
    running.store.hold_log(SHARD, false);
    running.write(SHARD, 1..=10);
    running.flush(SHARD, 10);
    drop(running);
    assert_eq!(reach_without_log(&home, SHARD).1, 0);
}
