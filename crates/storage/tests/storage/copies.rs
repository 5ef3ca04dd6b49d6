//! Shards moving between stores.

use std::io::{self, Read, Write};
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use ebb_protocol::copy::{CopyFailure, End, FilesWanted};
use ebb_protocol::slots::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use ebb_protocol::store::Store;
use ebb_storage::{Admission, DiskCopy, DiskStore, Limits, Unlimited};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::device::Device;
use crate::support::{
    Home, Running, SHARD, TINY, all_is_wanted, at, copy, flip_bit, put, socket_pair, transfer,
};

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

    let copy = transfer(export, target.store.import(SHARD), Unlimited).1.unwrap();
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
fn an_export_through_an_uncommitted_entry_has_the_writes_up_to_it_and_commits_none() {
    let home = Home::new();
    let mut source = home.open(TINY);
    source.write(SHARD, 1..=305);
    let new = Some(Bytes::from("new"));
    let writes = [("key 305", None), ("key 305", new.clone()), ("key 1", None), ("later", new.clone())];
    let entries = writes.into_iter().zip(306..).map(|((key, value), index)| put(at(1, index), key, value));
    source.store.append(SHARD, &Vec::from_iter(entries));
    for end in [at(1, 304), at(2, 308), at(1, 310)] {
        assert!(source.store.export_through(SHARD, end).is_err());
    }
    assert_eq!(source.store.export_through(SHARD, at(1, 305)).unwrap().merged().count(), 305);
    let export = source.store.export_through(SHARD, at(1, 308)).unwrap();
    assert_eq!(source.store.state(SHARD).committed, 305);
    source.sync();
    source.store.commit(SHARD, 309);

    let rows = Vec::from_iter(export.merged().map(|row| row.unwrap().1));
    let value = |key: &str| Some(rows.iter().find(|row| row.key == key)?.value.clone()?.bytes);
    assert_eq!(["key 305", "key 1", "later"].map(value), [new, None, None]);
    assert_eq!(rows.iter().filter(|row| row.value.is_some()).count(), 304);
}

#[test]
fn a_shard_without_keys_is_a_position_and_no_files() {
    let (source_home, home) = (Home::new(), Home::new());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    let copy = copy(&mut source, &mut target, SHARD);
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

    let copy = copy(&mut source, &mut target, SHARD);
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
    let (key, value) = (vec![1; MAX_KEY_BYTES], Bytes::from(crate::support::noise(2, MAX_VALUE_BYTES)));
    source.store.hold_log(SHARD, false);
    source.store.append(SHARD, &[put(at(1, 1), key.clone(), Some(value.clone()))]);
    source.store.append(SHARD, &[put(at(1, 2), "in memory", Some(value.clone()))]);
    source.store.commit(SHARD, 1);
    source.until(|store| store.state(SHARD).log.base.index == 1);
    source.store.commit(SHARD, 2);
    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    let mut target = home.open(TINY);
    assert!(target.store.get(SHARD, &key).unwrap() == Some(value.clone()));
    assert!(target.store.get(SHARD, b"in memory").unwrap() == Some(value));
}

/// Lets this many bytes through.
struct CutAfter(usize);

impl Admission for CutAfter {
    fn admit(&mut self, most: usize) -> io::Result<usize> {
        let bytes = most.min(self.0);
        self.0 -= bytes;
        if bytes == 0 { Err(io::Error::other("cut")) } else { Ok(bytes) }
    }
}

const ROOMY: Limits =
    Limits { window_bytes: 1 << 20, segment_bytes: 64 << 10, table_bytes: 100 << 10, ..TINY };
const ENTRIES: u64 = 6000;

/// A source with everything in several tables, which it holds.
fn flushed_source(home: &Home) -> Running {
    let mut source = home.open(ROOMY);
    source.write(SHARD, 1..=ENTRIES);
    source.store.hold_files(SHARD, true);
    flush(&mut source, ENTRIES);
    source
}

pub fn flush(source: &mut Running, min_index: u64) {
    while !source.store.flush_for_copy(FilesWanted {
        shard: SHARD,
        depth: 0,
        min_index,
        most_row_bytes: 0,
        is_paced: true,
    }) {
        source.sync();
    }
    source.sync();
}

/// Also returns the bytes that crossed.
fn attempt(source: &mut Running, target: &mut Running, bytes: usize) -> (Result<DiskCopy, CopyFailure>, u64) {
    let before = target.store.copied_bytes();
    let export = source.store.export(SHARD, 0).unwrap();
    let (_, received) = transfer(export, target.store.import(SHARD), CutAfter(bytes));
    (received, target.store.copied_bytes() - before)
}

#[test]
fn a_copy_that_is_cut_again_and_again_goes_on_through_restarts_of_both_ends() {
    let (source_home, home) = (Home::in_memory(), Home::new());
    let mut source = flushed_source(&source_home);
    let size = source.store.usage(SHARD).bytes;
    // Less than a table, in whole blocks.
    let (step, mut moved) = (40 << 10, 0);
    let (copy, mut target) = loop {
        let mut target = home.open(ROOMY);
        assert!(target.store.copy_progress(SHARD).held_bytes >= moved * 9 / 10);
        let (received, bytes) = attempt(&mut source, &mut target, step);
        moved += bytes;
        assert!(moved <= size * 11 / 10, "{moved} bytes have moved for a shard of {size}");
        if let Ok(copy) = received {
            break (copy, target);
        }
        drop(source);
        source = source_home.open(ROOMY);
        source.store.hold_files(SHARD, true);
    };
    target.store.install(SHARD, copy);
    target.store.drop_partial_copy(SHARD);
    target.eventually(|| home.files("part").is_empty());
    target.sync();
    drop(target);
    home.open(ROOMY).assert_holds(SHARD, 1..=ENTRIES);
}

#[test]
fn a_source_that_is_written_to_keeps_the_files_that_it_offered_until_it_is_released() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let (mut source, mut target) = (flushed_source(&source_home), home.open(ROOMY));
    let (first, size) = attempt(&mut source, &mut target, usize::MAX);
    drop(first.unwrap());
    let offered = source_home.files("table");
    source.store.hold_log(SHARD, false);
    let mut index = ENTRIES;
    let mut delete_a_tenth = |source: &mut Running, tenth: u64| {
        for key in tenth * ENTRIES / 10 + 1..=(tenth + 1) * ENTRIES / 10 {
            index += 1;
            source.store.append(SHARD, &[put(at(1, index), format!("key {key}"), None)]);
        }
        source.sync();
        source.store.commit(SHARD, index);
        flush(source, index);
    };
    source.store.keep_compact([SHARD].into());
    (0..9).for_each(|tenth| delete_a_tenth(&mut source, tenth));

    let (second, bytes) = attempt(&mut source, &mut target, usize::MAX);
    assert!(
        bytes < size / 2 && target.store.copy_progress(SHARD).held_bytes >= size + bytes,
        "{bytes} of {size}"
    );
    target.store.install(SHARD, second.unwrap());
    assert_eq!(target.store.get(SHARD, b"key 1"), Ok(None));
    target.assert_holds(SHARD, ENTRIES * 9 / 10 + 1..=ENTRIES);

    source.store.hold_files(SHARD, false);
    source.eventually(|| offered.iter().all(|table| !table.exists()));
}

struct NoRoom;

impl Admission for NoRoom {
    fn reserve(&mut self, _: u64, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }
}

#[test]
fn a_source_gives_back_the_garbage_in_files_that_its_receiver_has_no_room_for() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let (mut source, mut target) = (flushed_source(&source_home), home.open(ROOMY));
    let (offered, deleted) = (source_home.files("table"), ENTRIES * 9 / 10);
    drop(source.store.export(SHARD, 0).unwrap());
    source.store.hold_log(SHARD, false);
    source.store.keep_compact([SHARD].into());
    for key in 1..=deleted {
        source.store.append(SHARD, &[put(at(1, ENTRIES + key), format!("key {key}"), None)]);
    }
    source.sync();
    source.store.commit(SHARD, ENTRIES + deleted);
    flush(&mut source, ENTRIES + deleted);

    let export = source.store.export(SHARD, 0).unwrap();
    assert!(transfer(export, target.store.import(SHARD), NoRoom).1.is_err());
    source.eventually(|| offered.iter().all(|table| !table.exists()));
    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    target.assert_holds(SHARD, deleted + 1..=ENTRIES);
}

#[test]
fn kept_files_that_the_disk_has_spoilt_are_fetched_again_and_the_source_is_not_blamed() {
    let source_home = Home::in_memory();
    let mut source = flushed_source(&source_home);
    let size = source.store.usage(SHARD).bytes;
    let home = Home::new();
    assert!(attempt(&mut source, &mut home.open(ROOMY), size as usize * 2 / 3).0.is_err());
    let (image, mut parts) = (home.image(), home.files("part"));
    // Only whole blocks of an unfinished file are kept, and the cut may fall within its first.
    parts.retain(|part| part.metadata().unwrap().len() >= 4096);
    assert!(parts.len() > 1);
    for part in parts {
        home.restore(&image);
        home.lose_high_water();
        flip_bit(&part, 10, 0);
        let mut target = home.open(ROOMY);
        let failure = attempt(&mut source, &mut target, usize::MAX).0.err().unwrap();
        assert!(failure.cause.contains("fails its checksum") && failure.end == End::Receiver, "{failure}");
        let copy = attempt(&mut source, &mut target, usize::MAX).0.unwrap();
        assert!(target.store.copied_bytes() < size);
        target.store.install(SHARD, copy);
        target.assert_holds(SHARD, 1..=ENTRIES);
        assert_eq!(source.store.maintain(), []);
    }
}

/// Has a part synced in mid-block, and then may spoil the last byte of that.
struct SyncsMidway<'a> {
    home: &'a Home,
    spoils: bool,
    pieces: u32,
}

impl Admission for SyncsMidway<'_> {
    fn admit(&mut self, most: usize) -> io::Result<usize> {
        let Some(part) = self.home.files("part").pop() else { return Ok(most) };
        self.pieces += 1;
        match self.pieces {
            1 => std::thread::sleep(std::time::Duration::from_millis(600)),
            2 if self.spoils => flip_bit(&part, 9999, 0),
            _ => {}
        }
        Ok(most.min(10_000))
    }
}

#[test]
fn a_part_that_is_read_back_in_stretches_is_read_whole() {
    let source_home = Home::in_memory();
    let mut source = flushed_source(&source_home);
    for spoils in [false, true] {
        let (home, export) = (Home::new(), source.store.export(SHARD, 0).unwrap());
        let mut target = home.open(ROOMY);
        let (_, copy) =
            transfer(export, target.store.import(SHARD), SyncsMidway { home: &home, spoils, pieces: 0 });
        assert_eq!(copy.err().map(|it| it.cause.contains("on being read back")), spoils.then_some(true));
    }
}

#[test]
fn a_loss_of_power_at_any_sync_keeps_the_bytes_that_were_reported_as_held() {
    let (source_home, home, after) = (Home::in_memory(), Home::in_memory(), Home::in_memory());
    let mut source = flushed_source(&source_home);
    let device = Device::under(home.data());
    let mut target = home.open(ROOMY);
    while attempt(&mut source, &mut target, 120 << 10).0.is_err() {
        device.acknowledged.store(target.store.copy_progress(SHARD).held_bytes, SeqCst);
    }
    let (size, power_cuts) = (source.store.usage(SHARD).bytes, device.power_cuts());
    assert!(power_cuts.iter().any(|(_, held)| *held > size / 2));
    for (image, held) in power_cuts.into_iter().filter(|(_, held)| *held > 0) {
        after.restore(&image);
        let mut target = after.open(ROOMY);
        let (copy, bytes) = attempt(&mut source, &mut target, usize::MAX);
        assert!(bytes <= size - held + 4096, "{bytes} bytes crossed, with {held} of {size} held");
        target.store.install(SHARD, copy.unwrap());
        target.assert_holds(SHARD, 1..=ENTRIES);
        after.lose_high_water();
    }
}

#[test]
fn a_file_that_a_loss_of_power_tore_is_fetched_again() {
    let (source_home, home, after) = (Home::in_memory(), Home::in_memory(), Home::in_memory());
    let mut source = flushed_source(&source_home);
    let device = Device::under(home.data());
    let mut target = home.open(ROOMY);
    device.power_cuts();
    device.tears_writes.store(true, SeqCst);
    assert!(attempt(&mut source, &mut target, 120 << 10).0.is_err());
    let mut refusals = 0;
    for (image, _) in device.power_cuts() {
        after.restore(&image);
        let mut target = after.open(ROOMY);
        let copy = attempt(&mut source, &mut target, usize::MAX).0.or_else(|_| {
            refusals += 1;
            attempt(&mut source, &mut target, usize::MAX).0
        });
        target.store.install(SHARD, copy.unwrap());
        target.assert_holds(SHARD, 1..=ENTRIES);
        after.lose_high_water();
    }
    assert!(refusals > 0);
}

#[test]
fn files_whose_sync_failed_are_fetched_again_though_they_read_back_well() {
    let (source_home, home, after) = (Home::in_memory(), Home::in_memory(), Home::in_memory());
    let mut source = flushed_source(&source_home);
    let device = Device::under(home.data());
    let mut target = home.open(ROOMY);
    device.fails_syncs.store(true, SeqCst);
    assert_eq!(attempt(&mut source, &mut target, 300 << 10).0.err().unwrap().end, End::Receiver);
    device.fails_syncs.store(false, SeqCst);
    let copy = attempt(&mut source, &mut target, usize::MAX).0.unwrap();
    target.store.install(SHARD, copy);
    target.sync();
    after.restore(&device.stored());
    after.open(ROOMY).assert_holds(SHARD, 1..=ENTRIES);
}

#[test]
fn a_copy_that_is_given_up_leaves_nothing_and_blames_nobody() {
    let (source_home, home) = (Home::new(), Home::new());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    source.write(SHARD, 1..=400);
    let failure = attempt(&mut source, &mut target, 15_000).0.err().unwrap();
    assert_eq!((failure.end, failure.cause.as_str()), (End::Source, "cut"));
    drop(copy(&mut source, &mut target, SHARD));
    target.store.drop_partial_copy(SHARD);
    target.eventually(|| home.files("part").is_empty() && home.files("table").is_empty());
    assert_eq!((source.store.maintain(), target.store.partial_copies()), (vec![], vec![]));
}

#[test]
fn a_stream_that_is_cut_or_altered_is_refused() {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    source.write(SHARD, 1..=205);
    let (mut sending, mut recording) = socket_pair();
    recording.write_all(&all_is_wanted()).unwrap();
    source.store.export(SHARD, 0).unwrap().send(&mut sending, &mut Unlimited).unwrap();
    sending.shutdown(std::net::Shutdown::Write).unwrap();
    let mut stream = Vec::new();
    recording.read_to_end(&mut stream).unwrap();

    let mut receive = |bytes: &[u8]| {
        let (mut sending, mut receiving) = socket_pair();
        sending.write_all(bytes).unwrap();
        sending.shutdown(std::net::Shutdown::Write).unwrap();
        let is_taken = target.store.import(SHARD).receive(&mut receiving, &mut Unlimited).is_ok();
        // The recording is of a source that was asked for everything.
        target.store.drop_partial_copy(SHARD);
        while !home.files("part").is_empty() {
            std::thread::yield_now();
        }
        is_taken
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
