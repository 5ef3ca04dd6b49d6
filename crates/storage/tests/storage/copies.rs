//! Shards moving between stores.

use std::io::{self, Read, Write};

use bytes::Bytes;
use ebb_protocol::slots::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use ebb_protocol::store::Store;
use ebb_storage::{DiskStore, Limits};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Home, SHARD, TINY, at, copy, put, socket_pair, transfer};

#[test]
fn a_copy_is_the_shard_at_its_export_whatever_the_source_does_next() {
    let (source_home, home) = (Home::new(), Home::new());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    source.write(SHARD, 1..=305);
    assert!(source.store.export(SHARD, 306).is_err());
    let export = source.store.export(SHARD, 305).unwrap();
    source.write(SHARD, 306..=600);
    source.store.discard(SHARD);
    source.sync();

    let copy = transfer(export, target.store.import(SHARD), |_| Ok(())).1.unwrap();
    assert_eq!(DiskStore::copy_position(&copy), at(1, 305));
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    let mut target = home.open(TINY);
    target.assert_holds(SHARD, 1..=305);
    assert_eq!(target.store.get(SHARD, b"key 306"), Ok(None));
    source.eventually(|| source_home.files("table").is_empty());
}

#[test]
fn a_shard_without_keys_is_a_position_and_no_files() {
    let (source_home, home) = (Home::new(), Home::new());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    let copy = copy(&mut source, &target, SHARD);
    target.store.start_log(SHARD, at(0, 0));
    target.store.install(SHARD, copy);
    assert!(!target.store.state(SHARD).log_only && home.files("table").is_empty());
}

#[test]
fn a_stand_in_becomes_full_once_it_has_applied_a_long_backlog() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let limits = Limits { window_bytes: 1 << 20, segment_bytes: 64 << 10, table_bytes: 1 << 20, ..TINY };
    let (mut source, mut target) = (source_home.open(limits), home.open(limits));
    source.write(SHARD, 1..=200);
    target.store.start_log(SHARD, at(1, 100));
    target.write(SHARD, 101..=20_000);
    assert!(target.store.export(SHARD, 0).is_err());

    let copy = copy(&mut source, &target, SHARD);
    target.store.install(SHARD, copy);
    assert!(target.store.state(SHARD).log_only);
    target.write(SHARD, 20_001..=20_010);
    drop(target);
    let mut target = home.open(limits);
    target.store.commit(SHARD, 20_010);
    target.until(|store| !store.state(SHARD).log_only);
    target.assert_holds(SHARD, 1..=20_010);
}

#[test]
fn the_largest_key_and_value_survive_a_flush_a_copy_and_a_restart() {
    let (source_home, home) = (Home::new(), Home::new());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    let (key, value) = (vec![1; MAX_KEY_BYTES], Bytes::from(vec![2; MAX_VALUE_BYTES]));
    source.store.hold_log(SHARD, false);
    source.store.append(SHARD, &[put(at(1, 1), key.clone(), Some(value.clone()))]);
    source.store.append(SHARD, &[put(at(1, 2), "in memory", Some(value.clone()))]);
    source.store.commit(SHARD, 1);
    source.until(|store| store.state(SHARD).log.base.index == 1);
    source.store.commit(SHARD, 2);
    let copy = copy(&mut source, &target, SHARD);
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    let mut target = home.open(TINY);
    assert!(target.store.get(SHARD, &key).unwrap() == Some(value.clone()));
    assert!(target.store.get(SHARD, b"in memory").unwrap() == Some(value));
}

#[test]
fn a_cancelled_or_dropped_copy_leaves_nothing_and_blames_nobody() {
    let (source_home, home) = (Home::new(), Home::new());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    source.write(SHARD, 1..=400);
    let mut received = 0;
    let cancel = |bytes| {
        received += bytes;
        if received > 15_000 { Err(io::Error::other("cancelled")) } else { Ok(()) }
    };
    let (_, cancelled) = transfer(source.store.export(SHARD, 0).unwrap(), target.store.import(SHARD), cancel);
    assert_eq!(cancelled.err().unwrap().to_string(), "cancelled");
    drop(copy(&mut source, &target, SHARD));
    target.eventually(|| home.files("table").is_empty());
    assert_eq!(source.store.maintain(), []);
}

#[test]
fn a_stream_that_is_cut_or_altered_is_refused() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    source.write(SHARD, 1..=205);
    let (mut sending, mut recording) = socket_pair();
    recording.write_all(&[1; 64]).unwrap();
    source.store.export(SHARD, 0).unwrap().send(&mut sending).unwrap();
    sending.shutdown(std::net::Shutdown::Write).unwrap();
    let mut stream = Vec::new();
    recording.read_to_end(&mut stream).unwrap();

    let receive = |bytes: &[u8]| {
        let (mut sending, mut receiving) = socket_pair();
        sending.write_all(bytes).unwrap();
        sending.shutdown(std::net::Shutdown::Write).unwrap();
        target.store.import(SHARD).receive(&mut receiving, |_| Ok(())).is_ok()
    };
    assert!(receive(&stream));
    let mut rng = StdRng::seed_from_u64(1);
    for offset in (0..stream.len()).filter(|offset| *offset < 200 || offset % 101 == 0) {
        assert!(!receive(&stream[..offset]), "cut at {offset}");
        let mut altered = stream.clone();
        altered[offset] ^= rng.random_range(1..=255);
        assert!(!receive(&altered), "altered at {offset}");
    }
    target.eventually(|| home.files("table").is_empty());
}
