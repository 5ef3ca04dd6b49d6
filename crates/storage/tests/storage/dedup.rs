//! Deduplication records go wherever a shard's keys do, and are never taken for keys.

use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::log::{Effect, Entry};
use ebb_protocol::store::Store;
use ebb_storage::Limits;

use crate::support::{Home, Running, SHARD, TINY, at, copy, noise, numbered, put};

const SLOTS: u64 = 300;

fn dedup_key(slot: u64) -> Bytes {
    vec![(slot >> 8) as u8, slot as u8, 0].into()
}

fn dedup_record(index: u64) -> Effect {
    Effect { key: dedup_key(index % SLOTS), value: Some(format!("reply {index:0>60}").into()) }
}

fn write(running: &mut Running, entries: impl Iterator<Item = Entry>) {
    for entries in entries.collect::<Vec<_>>().chunks(10) {
        running.store.append(SHARD, entries);
        running.sync();
        running.store.commit(SHARD, u64::MAX);
    }
}

#[track_caller]
fn assert_has(running: &mut Running, last_index: u64, keys: u64) {
    running.store.commit(SHARD, last_index);
    // If flushes were behind, a start leaves part of the log to be applied.
    running.until(|store| !store.state(SHARD).log_only);
    for Effect { key, value } in (last_index + 1 - SLOTS..=last_index).map(dedup_record) {
        assert_eq!(running.store.dedup_record(SHARD, &key).unwrap(), value.map(|it| it.bytes));
        assert_eq!(running.store.get(SHARD, &key).unwrap(), None);
    }
    let page = running.store.scan(SHARD, 0, usize::MAX).unwrap();
    assert_eq!((page.keys.len() as u64, page.next_rank), (keys, None));
    assert_eq!(running.store.usage(SHARD).keys, keys);
}

#[test]
fn dedup_records_outlast_flushes_restarts_and_copies_and_are_neither_scanned_nor_counted() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let mut source = source_home.open(TINY);
    // The later ones change no key, so some tables hold nothing but dedup records.
    let (keys, last) = (1000, 3005);
    let effects = |index| Vec::from_iter(numbered(index).effects().filter(|_| index <= keys));
    let entry =
        |index| Entry::with_dedup_records(at(1, index), &effects(index), None, &[dedup_record(index)]);
    write(&mut source, (1..=last).map(entry));
    assert!(!source_home.files("table").is_empty());
    assert_has(&mut source, last, keys);

    drop(source);
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    assert_has(&mut source, last, keys);

    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    assert_has(&mut home.open(TINY), last, keys);
}

#[test]
fn a_key_with_the_bytes_of_a_dedup_records_is_another_row() {
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    let Effect { key, value } = dedup_record(1);
    let entries = [
        Entry::with_dedup_records(at(1, 1), &[], None, &[dedup_record(1)]),
        put(at(1, 2), key.clone(), Some("mine".into())),
    ];
    write(&mut running, entries.into_iter());
    assert_eq!(running.store.dedup_record(SHARD, &key).unwrap(), value.map(|it| it.bytes));
    assert_eq!(running.store.get(SHARD, &key).unwrap(), Some("mine".into()));
    assert_eq!(running.store.scan(SHARD, 0, 10).unwrap().keys, [key]);
}

#[test]
fn the_largest_dedup_record_goes_in_a_copy() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    let row = Effect { key: dedup_key(1), value: Some(noise(7, 70 << 20).into()) };
    write(
        &mut source,
        [Entry::with_dedup_records(at(1, 1), &[], None, std::slice::from_ref(&row))].into_iter(),
    );
    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    assert!(target.store.dedup_record(SHARD, &row.key).unwrap() == row.value.map(|it| it.bytes));
}

#[test]
fn a_large_dedup_record_among_many_keys_gives_its_space_back_once_it_is_dropped() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { tick: Duration::from_millis(20), ..TINY });
    running.store.hold_log(SHARD, false);
    let row = |slot, value: Option<Vec<u8>>| Effect { key: dedup_key(slot), value: value.map(Into::into) };
    let large = Entry::with_dedup_records(at(1, 1), &[], None, &[row(1, Some(noise(7, 1 << 20)))]);
    write(&mut running, [large].into_iter().chain((2..=2000).map(numbered)));
    running.until(|store| store.state(SHARD).log.base.index > 1000);
    let before = running.store.usage(SHARD).bytes;
    let dropped = Entry::with_dedup_records(at(1, 2001), &[], None, &[row(1, Some(vec![0])), row(2, None)]);
    write(&mut running, [dropped].into_iter());
    running.until(|store| store.usage(SHARD).bytes < before - (1 << 19));
}
