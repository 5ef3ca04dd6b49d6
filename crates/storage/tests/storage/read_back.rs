//! What a replica has read back when it vouches. A bit that flips after a table's pass shows whether that pass still counts.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use ebb_protocol::ShardId;
use ebb_protocol::comparison::{Digest, Marker};
use ebb_protocol::read_back::{Exclusion, ReadBackOrder};
use ebb_protocol::store::Store;
use ebb_storage::Limits;

use crate::support::{
    EXCLUSION, Home, Running, SHARD, TINY, at, copy, flip_two_bits, layout, numbered, put, spoil_table, zero,
};

const OTHER: ShardId = ShardId(1);

fn open(home: &Home) -> Running {
    home.open(Limits { tick: Duration::from_hours(1), ..Limits::default() })
}

/// Returns the table that this makes.
fn write_table(home: &Home, running: &mut Running, shard: ShardId) -> PathBuf {
    let (before, first) = (home.files("table"), running.store.state(shard).committed + 1);
    running.store.hold_log(shard, false);
    running.write(shard, first..=first + 9);
    running.flush(shard, first + 9);
    home.files("table").into_iter().find(|table| !before.contains(table)).unwrap()
}

fn read_ahead(running: &mut Running, exclusion: Exclusion) {
    running.store.order_read_back(ReadBackOrder {
        exclusions: [exclusion].into(),
        shards: [(SHARD, exclusion)].into(),
        defers_compactions: false,
    });
    running.store.pace_read_back(Some(Duration::from_secs(60)), 0.5);
    running.until(|store| store.bytes_to_read_back() == 0);
}

fn spoilt_after_its_pass(home: &Home) -> Running {
    let mut running = open(home);
    let table = write_table(home, &mut running, SHARD);
    read_ahead(&mut running, EXCLUSION);
    spoil_table(&table, 100);
    running
}

#[test]
fn a_table_that_was_read_beside_the_drain_is_not_read_again_even_after_a_restart() {
    let home = Home::new();
    assert!(spoilt_after_its_pass(&home).vouches(SHARD));
    drop(open(&home));
    assert!(open(&home).vouches(SHARD));
}

/// With no time for the drain's end, nothing is read ahead.
fn exclude(running: &mut Running) {
    let (exclusions, shards) = ([EXCLUSION].into(), [(SHARD, EXCLUSION)].into());
    running.store.order_read_back(ReadBackOrder { exclusions, shards, defers_compactions: false });
}

#[test]
fn a_table_that_is_flushed_or_copied_after_the_exclusion_needs_no_second_reading() {
    let (home, target_home) = (Home::new(), Home::new());
    let (mut source, mut target) = (open(&home), open(&target_home));
    [&mut source, &mut target].into_iter().for_each(exclude);
    write_table(&home, &mut source, SHARD);
    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    assert_eq!([source, target].map(|it| it.store.bytes_to_read_back()), [0, 0]);
}

/// Holds a copy at its start.
struct Held(std::sync::mpsc::SyncSender<()>);

impl ebb_storage::Admission for Held {
    fn admit(&mut self, most: usize) -> std::io::Result<usize> {
        (0..2).for_each(|_| _ = self.0.send(()));
        Ok(most)
    }
}

#[test]
fn a_copy_that_began_just_before_the_news_of_the_exclusion_needs_no_second_reading() {
    let (home, target_home) = (Home::new(), Home::new());
    let (mut source, mut target) = (open(&home), open(&target_home));
    write_table(&home, &mut source, SHARD);
    let (export, import) = (source.store.export(SHARD, 0).unwrap(), target.store.import(SHARD));
    let (held, turns) = std::sync::mpsc::sync_channel(0);
    let copy = std::thread::spawn(move || crate::support::transfer(export, import, Held(held)).1.unwrap());
    turns.recv().unwrap();
    exclude(&mut target);
    drop(turns);
    target.store.install(SHARD, copy.join().unwrap());
    assert_eq!(target.store.bytes_to_read_back(), 0);
}

#[test]
fn a_copy_that_was_read_before_the_exclusion_is_read_again() {
    let (home, target_home) = (Home::new(), Home::new());
    let (mut source, mut target) = (open(&home), open(&target_home));
    write_table(&home, &mut source, SHARD);
    let copy = copy(&mut source, &mut target, SHARD);
    spoil_table(&target_home.files("table")[0], 100);
    exclude(&mut target);
    target.store.install(SHARD, copy);
    assert!(!target.vouches(SHARD));
}

fn digest(running: &mut Running) -> Digest {
    let index = running.store.state(SHARD).committed + 1;
    let marker = Marker { index, millis: 0, end_rank: running.store.sharding().ranks(SHARD).end };
    running.store.append(SHARD, &[put(at(1, index), "absent", None)]);
    running.store.digest(SHARD, marker);
    running.store.commit(SHARD, index);
    while running.store.digest(SHARD, marker) == Digest::Pending && !running.store.has_holes(SHARD) {
        running.store.maintain();
        std::thread::sleep(Duration::from_millis(1));
    }
    running.store.digest(SHARD, marker)
}

#[test]
fn a_comparison_in_a_removal_reads_the_whole_of_each_table_back() {
    for is_spoilt in [false, true] {
        let home = Home::new();
        let mut running = open(&home);
        let table = write_table(&home, &mut running, SHARD);
        write_table(&home, &mut running, SHARD);
        let from_the_cache = digest(&mut running);
        exclude(&mut running);
        assert!(running.store.bytes_to_read_back() > 0);
        if is_spoilt {
            // In the parity, which no row needs.
            crate::support::flip_bit(&table, table.metadata().unwrap().len() as usize - 1000, 0);
        }
        assert_eq!(digest(&mut running) == from_the_cache, !is_spoilt);
        running.until(|store| is_spoilt || store.bytes_to_read_back() == 0);
    }
}

#[test]
fn a_pass_for_one_exclusion_does_not_serve_a_later_one() {
    let home = Home::new();
    let mut running = open(&home);
    let table = write_table(&home, &mut running, SHARD);
    read_ahead(&mut running, Exclusion(0));
    spoil_table(&table, 100);
    assert!(!running.vouches(SHARD));
}

#[test]
fn a_reading_of_the_last_segment_reaches_its_last_entry_wherever_that_lies_even_after_a_restart() {
    for (last, is_spoilt) in (1..=80).flat_map(|last| [(last, false), (last, true)]) {
        let home = Home::in_memory();
        let mut running = open(&home);
        for index in 1..=last {
            running.write(SHARD, index..=index);
            if index + 1 == last && last % 3 == 1 {
                assert!(running.vouches(OTHER));
            }
        }
        if last % 3 == 0 {
            drop(running);
            running = open(&home);
        }
        // Pieces of two blocks, so that the open block's two places are often in different ones.
        running.store.pace_read_back(None, 0.005);
        let log = home.files("log").remove(0);
        let bytes = fs::read(&log).unwrap();
        memchr::memmem::find_iter(&bytes, numbered(last).encoded())
            .filter(|_| is_spoilt)
            .for_each(|at| flip_two_bits(&log, at));
        assert!(home.files("table").is_empty());
        running.store.commit(SHARD, u64::MAX);
        assert!(running.vouches(SHARD));
        assert_eq!(!home.files("table").is_empty(), is_spoilt, "whether entry {last} was written again");
    }
}

#[test]
fn a_reboot_voids_every_pass() {
    let home = Home::new();
    drop(spoilt_after_its_pass(&home));
    home.lose_high_water();
    assert!(!open(&home).vouches(SHARD));
}

#[test]
fn an_old_copy_of_the_disk_inherits_no_pass() {
    let home = Home::new();
    drop(spoilt_after_its_pass(&home));
    let old = home.image();
    open(&home).write(OTHER, 1..=10);
    home.restore(&old);
    assert!(!open(&home).vouches(SHARD));
}

#[test]
fn an_io_error_in_another_file_voids_every_pass_for_good() {
    let home = Home::new();
    let other = write_table(&home, &mut spoilt_after_its_pass(&home), OTHER);
    // Every read of a folder fails.
    fs::rename(&other, other.with_extension("away")).unwrap();
    fs::create_dir(&other).unwrap();
    assert!(open(&home).store.get(OTHER, b"key 1").is_err());
    fs::remove_dir(&other).unwrap();
    fs::rename(other.with_extension("away"), &other).unwrap();
    assert!(!open(&home).vouches(SHARD));
}

#[test]
fn a_table_that_is_flushed_or_arrives_between_two_proofs_is_read_too() {
    let (home, target_home) = (Home::new(), Home::new());
    let (mut source, mut target) = (open(&home), open(&target_home));
    write_table(&home, &mut source, SHARD);
    assert!(source.vouches(SHARD) && target.vouches(SHARD));

    let copy = copy(&mut source, &mut target, SHARD);
    spoil_table(&target_home.files("table")[0], 100);
    target.store.install(SHARD, copy);
    spoil_table(&write_table(&home, &mut source, SHARD), 100);
    assert!(!source.vouches(SHARD) && !target.vouches(SHARD));
}

#[test]
fn deferred_compactions_wait_until_a_tree_is_crowded_and_then_leave_nothing_to_read() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { window_bytes: Limits::default().window_bytes, ..TINY });
    running.store.defer_compactions(true);
    let tables = Vec::from_iter((0..23).map(|_| write_table(&home, &mut running, SHARD)));
    read_ahead(&mut running, EXCLUSION);
    assert!(running.vouches(SHARD));
    assert!(tables.iter().all(|table| table.exists()));
    running.store.pace_read_back(None, 1.0);
    write_table(&home, &mut running, SHARD);
    // A file's removal wakes nobody.
    let is_compacted = |_| {
        running.sync();
        running.store.maintain();
        std::thread::sleep(Duration::from_millis(10));
        !tables[22].exists()
    };
    assert!((0..6000).any(is_compacted));
    assert_eq!(running.store.bytes_to_read_back(), 0);
}

#[test]
fn a_log_is_read_again_once_a_leaver_may_have_stood_in() {
    let home = Home::new();
    let mut running = open(&home);
    running.write(SHARD, 1..=10);
    assert!(running.vouches(SHARD));
    for (position, needs_no_reading) in [(at(1, 11), true), (at(3, 12), false)] {
        running.store.append(SHARD, &[put(position, "key", None)]);
        running.sync();
        assert_eq!(running.store.is_on_disk(SHARD, EXCLUSION), needs_no_reading);
    }
    assert!(running.vouches(SHARD));
}

/// A former stand-in with entries 1 to 10 in its tree, 11 to 200 only in the file that is returned, and ten more in its log.
fn filled_under_writes(home: &Home) -> (Running, PathBuf) {
    let source_home = Home::new();
    let (mut source, mut running) = (open(&source_home), open(home));
    write_table(&source_home, &mut source, SHARD);
    running.store.start_log(SHARD, at(1, 10));
    running.write(SHARD, 11..=200);
    // Its log is flushed once the store is short of memory.
    running.write(OTHER, 1..=1);
    drop(running);
    let mut running = home.open(Limits { table_bytes: 1 << 20, ..TINY });
    running.until(|store| !home.files("table").is_empty() && !store.is_flushing(SHARD));
    running.sync();
    drop(running);
    let (mut running, spill) = (open(home), home.files("table").remove(0));
    let copy = copy(&mut source, &mut running, SHARD);
    running.store.install(SHARD, copy);
    running.write(SHARD, 201..=210);
    running.until(|store| !store.state(SHARD).log_only);
    (running, spill)
}

#[test]
fn a_replica_vouches_only_once_a_bad_spill_files_entries_are_written_again() {
    for is_missing in [false, true] {
        let home = Home::new();
        let (mut running, spill) = filled_under_writes(&home);
        if is_missing {
            fs::remove_file(spill).unwrap()
        } else {
            spoil_table(&spill, 10_000)
        }
        assert!(running.vouches(SHARD));
        drop(running);
        open(&home).assert_holds(SHARD, 1..=200);
    }
}

#[test]
fn a_start_keeps_the_tree_and_the_sound_entries_around_a_bad_spill_block() {
    let home = Home::new();
    let (running, spill) = filled_under_writes(&home);
    let disk = running.store.disk_id();
    drop(running);
    spoil_table(&spill, 10_000);
    for _ in 0..2 {
        let mut running = open(&home);
        assert!(!running.store.state(SHARD).log_only);
        assert_ne!(running.store.disk_id(), disk, "it is no longer a witness");
        running.assert_holds(SHARD, 1..=10);
        let [before, after] = &running.store.fragments().logs(SHARD)[..] else { panic!("not two fragments") };
        assert_eq!((before.base, after.last()), (running.store.state(SHARD).log.last(), at(1, 210)));
        assert!(after.base.index - before.last().index < 60, "only one block's entries are missing");
    }
}

#[test]
fn a_replica_vouches_only_once_its_identity_is_sound() {
    let home = Home::new();
    let mut running = open(&home);
    running.write(SHARD, 1..=10);
    ["identity", "identity.spare"].iter().for_each(|name| zero(&home.data().join(name), 0..20));
    assert!(running.vouches(SHARD));
    drop(running);
    open(&home).assert_logs(SHARD, 1..=10);
}

#[test]
fn a_segment_that_has_lost_its_end_fails_the_reading_without_a_mirror() {
    for restarts in [false, true] {
        let (home, limits) = (Home::new(), Limits { window_bytes: 1 << 20, segment_bytes: 16 << 10, ..TINY });
        let mut running = home.open(limits);
        running.write(SHARD, 1..=400);
        if restarts {
            drop(running);
            running = home.open(limits);
            running.store.commit(SHARD, u64::MAX);
        }
        home.lose_mirrors();
        let segment = home.files("log").remove(0);
        let frames = layout(&segment).0;
        let kept = frames[frames.len() / 2].start / 4096 * 4096;
        zero(&segment, kept..segment.metadata().unwrap().len() as usize);
        assert!(running.vouches(SHARD));
        drop(running);
        home.open(limits).assert_holds(SHARD, 1..=400);
    }
}

#[test]
fn a_second_reading_of_the_last_segment_finds_damage_in_what_is_new_or_anywhere_for_a_new_exclusion() {
    for (first_exclusion, spoilt) in [(EXCLUSION, 601), (EXCLUSION, 1200), (Exclusion(0), 5)] {
        let home = Home::in_memory();
        let mut running = open(&home);
        // Small pieces, so that a reading can end too soon.
        running.store.pace_read_back(None, 0.01);
        running.write(SHARD, 1..=600);
        while !running.store.is_on_disk(OTHER, first_exclusion) {
            running.store.maintain();
            std::thread::sleep(Duration::from_millis(1));
        }
        running.write(SHARD, 601..=1200);
        let log = home.files("log").remove(0);
        let copies = memchr::memmem::find_iter(&fs::read(&log).unwrap(), numbered(spoilt).encoded())
            .collect::<Vec<_>>();
        copies.into_iter().for_each(|offset| flip_two_bits(&log, offset));
        assert!(running.vouches(SHARD));
        assert!(!home.files("table").is_empty(), "it vouched with entry {spoilt} damaged");
    }
}
