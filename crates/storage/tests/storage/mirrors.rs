//! Damage to the log that its mirror makes good, and the fragments that are left where it can't.

use std::fs;

use ebb_protocol::log::{Entry, LogShape};
use ebb_protocol::recovery::next_era;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::Store;
use ebb_protocol::{DiskId, ShardId};
use ebb_storage::Limits;

use crate::support::{Home, SHARD, TINY, at, copy, flip_bit, flip_two_bits, layout, numbered, put, zero};

const SECTOR: usize = 4096;

/// One segment with a frame for each entry.
fn write_log(home: &Home, entries: u64) -> DiskId {
    let mut running = home.open(Limits::default());
    (1..=entries).for_each(|index| running.write(SHARD, index..=index));
    running.store.disk_id()
}

/// The entries that a start finds, and its disk id. No high-water mark helps it.
fn start(home: &Home) -> (u64, DiskId) {
    home.lose_high_water();
    let mut running = home.open(Limits::default());
    let last = running.store.state(SHARD).log.last().index;
    running.assert_logs(SHARD, 1..=last);
    (last, running.store.disk_id())
}

fn offset_of(home: &Home, kind: &str, index: u64) -> usize {
    memchr::memmem::find(&fs::read(&home.files(kind)[0]).unwrap(), numbered(index).encoded()).unwrap()
}

#[test]
fn a_flipped_bit_in_any_frame_costs_nothing_and_is_repaired() {
    let home = Home::new();
    let disk = write_log(&home, 5);
    let image = home.image();
    for offset in layout(&home.files("log")[0]).0.into_iter().flatten().step_by(7) {
        home.restore(&image);
        flip_bit(&home.files("log")[0], offset, offset);
        assert_eq!(start(&home), (5, disk), "flip at {offset}");
        home.lose_mirrors();
        assert_eq!(start(&home), (5, disk), "flip at {offset}");
    }
}

#[test]
fn a_frame_that_is_sound_in_either_file_is_kept() {
    let home = Home::new();
    let disk = write_log(&home, 200);
    [0, 2].into_iter().for_each(|it| zero(&home.files("log")[0], it * SECTOR..(it + 1) * SECTOR));
    zero(&home.files("mirror")[0], 4 * SECTOR..5 * SECTOR);
    assert_eq!(start(&home), (200, disk));
    home.lose_mirrors();
    assert_eq!(start(&home), (200, disk));
}

#[test]
fn a_frame_that_is_bad_in_both_files_still_cuts_the_log() {
    let home = Home::new();
    let disk = write_log(&home, 10);
    flip_bit(&home.files("log")[0], offset_of(&home, "log", 2), 0);
    ["log", "mirror"]
        .into_iter()
        .for_each(|kind| flip_bit(&home.files(kind)[0], offset_of(&home, kind, 6), 0));
    let (kept, new_disk) = start(&home);
    assert!(kept == 5 && new_disk != disk);
}

#[test]
fn a_log_that_lost_its_end_keeps_what_is_mirrored_but_is_no_witness() {
    let home = Home::new();
    let disk = write_log(&home, 10);
    let (image, middle, end) =
        (home.image(), offset_of(&home, "log", 5), fs::read(&home.files("mirror")[0]).unwrap().len());
    let late = offset_of(&home, "mirror", 9);
    for (log_length, (mirror_length, entries)) in
        itertools::iproduct!([None, Some(0), Some(middle)], [(end, 10), (late, 8)])
    {
        home.restore(&image);
        let cut = |kind, length| {
            fs::File::options().write(true).open(&home.files(kind)[0]).unwrap().set_len(length as u64)
        };
        cut("mirror", mirror_length).unwrap();
        log_length.map_or_else(|| fs::remove_file(&home.files("log")[0]), |it| cut("log", it)).unwrap();
        // This start fails after it has read the log, and must leave the damage for the next to see.
        let high_water_dir = home.data().join("identity");
        assert!(
            ebb_storage::DiskStore::open(ebb_storage::Options { high_water_dir, ..home.options() }).is_err()
        );

        let found = start(&home);
        assert!(found.0 == entries && found.1 != disk, "{log_length:?} {mirror_length} {found:?}");
        assert_eq!(start(&home), found);
    }
}

#[test]
fn the_mirror_exposes_damage_to_a_last_frame_that_has_no_trailer() {
    let home = Home::new();
    let disk = write_log(&home, 10);
    let log = &home.files("log")[0];
    let (frames, trailer) = layout(log);
    let end = frames.last().unwrap().end;
    [end - 10..end, trailer].into_iter().for_each(|bytes| zero(log, bytes));
    let (kept, new_disk) = start(&home);
    assert!(kept == 10 && new_disk != disk);
}

#[test]
fn a_start_mirrors_what_a_power_cut_left_without() {
    let home = Home::new();
    let disk = write_log(&home, 10);
    let log = &home.files("log")[0];
    home.lose_mirrors();
    zero(log, layout(log).1);
    assert_eq!(start(&home), (10, disk));
    layout(log).0.into_iter().rev().skip(1).for_each(|frame| zero(log, frame));
    assert_eq!(start(&home), (10, disk));
}

#[test]
fn the_mirror_of_another_history_is_never_mixed_in() {
    let home = Home::new();
    let disk = write_log(&home, 5);
    let fork = home.image();
    home.open(Limits::default()).write(SHARD, 6..=30);
    let other = fs::read(&home.files("mirror")[0]).unwrap();
    home.restore(&fork);
    home.lose_high_water();
    home.open(Limits::default()).write(SHARD, 6..=7);
    fs::write(&home.files("mirror")[0], other).unwrap();
    let (kept, new_disk) = start(&home);
    assert!(kept == 7 && new_disk != disk);
}

#[test]
fn older_segments_are_made_good_too_and_their_mirrors_go_with_them() {
    let home = Home::new();
    let mut running = home.open(Limits { window_bytes: 1 << 20, ..TINY });
    running.write(SHARD, 1..=300);
    let disk = running.store.disk_id();
    drop(running);
    let logs = home.files("log");
    logs.iter().for_each(|log| flip_bit(log, 45, 0));
    fs::remove_file(&logs[1]).unwrap();
    assert_eq!(start(&home), (300, disk));

    let mut running = home.open(TINY);
    running.write(SHARD, 301..=2000);
    running.eventually(|| logs.iter().all(|log| !log.with_extension("mirror").exists()));
}

#[test]
fn a_mirror_that_cannot_be_read_stops_only_a_start_that_may_need_it() {
    let home = Home::new();
    let disk = write_log(&home, 10);
    let mirror = home.files("mirror").remove(0);
    fs::remove_file(&mirror).unwrap();
    fs::create_dir(&mirror).unwrap();
    assert_eq!(start(&home), (10, disk));
    flip_bit(&home.files("log")[0], offset_of(&home, "log", 5), 0);
    assert!(ebb_storage::DiskStore::open(home.options()).is_err());
}

fn spoil_everywhere(home: &Home, entry: &Entry) {
    for file in [home.files("log"), home.files("mirror")].concat() {
        let offset = memchr::memmem::find(&fs::read(&file).unwrap(), entry.encoded());
        offset.into_iter().for_each(|offset| flip_two_bits(&file, offset));
    }
}

#[test]
fn what_follows_a_frame_that_is_bad_in_both_files_is_kept_until_it_is_forgotten() {
    let home = Home::new();
    write_log(&home, 10);
    [3, 7].into_iter().for_each(|index| spoil_everywhere(&home, &numbered(index)));
    let log = |base, last| LogShape { base: at(1, base), ends: vec![at(1, last)] };
    for _ in 0..2 {
        let store = home.open(Limits::default()).store;
        assert_eq!(store.state(SHARD).log.last(), at(1, 2));
        assert_eq!(store.fragments().logs(SHARD), [log(3, 6), log(7, 10)]);
        assert!(store.fragments().entries(SHARD, at(1, 8), at(1, 10)).eq([9, 10].map(numbered)));
    }
    home.open(Limits::default()).store.forget_fragments(SHARD);
    assert!(home.open(Limits::default()).store.fragments().is_empty());
}

#[test]
fn damage_to_an_older_segment_leaves_a_fragment_that_spans_the_later_ones() {
    let (home, limits) = (Home::new(), Limits { window_bytes: 1 << 20, ..TINY });
    home.open(limits).write(SHARD, 1..=300);
    spoil_everywhere(&home, &numbered(15));
    let store = home.open(limits).store;
    assert_eq!(store.state(SHARD).log.last(), at(1, 10));
    assert_eq!(
        Vec::from_iter(store.fragments().entries(SHARD, at(1, 20), at(1, 300))),
        Vec::from_iter((21..=300).map(numbered))
    );
}

#[test]
fn a_fragment_joins_an_epoch_to_the_one_before_only_where_the_log_shows_it() {
    let home = Home::new();
    let mut running = home.open(Limits::default());
    running.write(SHARD, 1..=1);
    let positions = [at(1, 2), at(1, 3), at(1, 4), at(2, 4), at(2, 5), at(3, 5), at(4, 6), at(4, 7)];
    let entries = positions.map(|position| put(position, "key", Some("value".into())));
    for entry in &entries {
        running.store.append(SHARD, std::slice::from_ref(entry));
        running.sync();
    }
    drop(running);
    [0, 5].into_iter().for_each(|lost| spoil_everywhere(&home, &entries[lost]));
    let logs = home.open(Limits::default()).store.fragments().logs(SHARD);
    let ends = Vec::from_iter(logs.iter().map(|log| (log.base, log.last())));
    // The last one follows the lost entry 5 of epoch 3, not that of epoch 2.
    assert_eq!(ends, [(at(1, 2), at(2, 4)), (at(3, 5), at(4, 7))]);
}

#[test]
fn an_epoch_that_opens_after_a_gap_is_joined_to_what_it_followed() {
    for (committed, epoch) in [(3, 5), (2, 5), (3, next_era(1))] {
        let (home, idle, busy) = (Home::new(), ShardId(0), ShardId(1));
        let mut running = home.open(Limits::default());
        running.store.append(idle, &[1, 2, 3].map(numbered));
        running.store.commit(idle, committed);
        running.sync();
        let lost = put(at(1, 1), "lost", Some("value".into()));
        for (shard, entry) in [(busy, lost.clone()), (idle, put(at(epoch, 4), "key", None))] {
            running.store.append(shard, &[entry]);
            running.sync();
        }
        drop(running);
        spoil_everywhere(&home, &lost);
        assert_eq!(home.open(Limits::default()).store.state(idle).log.ends, [at(1, 3), at(epoch, 4)]);
    }
}

#[test]
fn a_replica_is_taken_up_again_at_its_first_manifest_after_the_damage() {
    [true, false].into_iter().for_each(take_up_again);
}

fn take_up_again(has_manifest_files: bool) {
    let (home, source_home) = (Home::new(), Home::new());
    let (mut running, mut source) = (home.open(Limits::default()), source_home.open(TINY));
    source.write(SHARD, 1..=500);
    running.write(SHARD, 1..=20);
    let copy = copy(&mut source, &mut running, SHARD);
    running.store.install(SHARD, copy);
    running.write(SHARD, 501..=520);
    let disk = running.store.disk_id();
    drop(running);
    spoil_everywhere(&home, &numbered(15));
    if !has_manifest_files {
        home.lose_manifest_files();
    }
    for _ in 0..2 {
        let mut running = home.open(Limits::default());
        assert!(running.store.state(SHARD).log.last() == at(1, 520) && running.store.disk_id() != disk);
        running.store.commit(SHARD, 520);
        running.assert_holds(SHARD, 1..=520);
    }
}

#[test]
fn a_removal_after_a_split_whose_frame_is_lost_costs_the_other_half_nothing() {
    let home = Home::new();
    hide_a_split_before_a_removal(&home);
    assert_halves_hold(&home, [0, 20]);
}

#[test]
fn that_removal_costs_the_other_half_nothing_though_no_file_has_the_split() {
    let home = Home::new();
    hide_a_split_before_a_removal(&home);
    home.lose_manifest_files();
    (0..3).for_each(|_| assert_halves_hold(&home, [0, 20]));
}

#[test]
fn a_new_half_takes_its_parents_entries_though_no_file_has_an_older_segments_split() {
    let (home, whole, half) = (Home::new(), ShardId(0), ShardId(1));
    let mut running = home.open(Limits { window_bytes: 1 << 20, ..TINY });
    running.write(whole, 1..=20);
    running.store.append(whole, &[numbered(21)]);
    running.store.split(Sharding::even(1).with_count(2));
    running.sync();
    // The same position, in epochs that the halves don't share.
    let [parents, own] = ["parent's", "own"].map(|key| put(at(2, 21), key, None));
    for (shard, entry) in [(whole, &parents), (half, &own)] {
        running.store.append(shard, std::slice::from_ref(entry));
        running.sync();
    }
    for index in 22..=24 {
        running.store.append(whole, &[put(at(2, index), "large", Some(vec![1; 5000].into()))]);
        running.sync();
    }
    drop(running);
    [numbered(21), own].iter().for_each(|entry| spoil_everywhere(&home, entry));
    home.lose_manifest_files();
    for _ in 0..2 {
        assert_eq!(home.open(Limits::default()).store.state(half).log.last(), at(1, 20));
    }
}

fn hide_a_split_before_a_removal(home: &Home) {
    let (mut running, whole) = (home.open(Limits::default()), ShardId(0));
    running.write(whole, 1..=20);
    running.store.append(whole, &[numbered(21)]);
    running.store.split(Sharding::even(1).with_count(2));
    running.sync();
    running.store.discard(whole);
    running.sync();
    drop(running);
    spoil_everywhere(home, &numbered(21));
}

#[track_caller]
fn assert_halves_hold(home: &Home, entries: [u64; 2]) {
    let (mut running, halves) = (home.open(Limits::default()), Sharding::even(1).with_count(2));
    assert_eq!(running.store.sharding(), halves);
    for (half, last) in [ShardId(0), ShardId(1)].into_iter().zip(entries) {
        assert_eq!(running.store.state(half).log.last().index, last, "half {half}");
        running.store.commit(half, last);
        let is_own = |index: &u64| halves.ranks(half).contains(&rank_of(format!("key {index}").as_bytes()));
        (1..=last).filter(is_own).for_each(|index| running.assert_holds(half, index..=index));
    }
    running.sync();
}

#[test]
fn with_no_manifest_file_halves_still_keep_their_trimmed_tables() {
    for (lost, kept) in [(515, [510, 521]), (521, [520, 520])] {
        let home = Home::new();
        split_and_trim(&home);
        spoil_everywhere(&home, &numbered(lost));
        home.lose_manifest_files();
        (0..2).for_each(|_| assert_halves_hold(&home, kept));
    }
}

#[test]
fn a_start_gives_the_manifest_file_what_it_lacks() {
    let home = Home::new();
    split_and_trim(&home);
    home.lose_manifest_files();
    drop(home.open(Limits::default()));
    spoil_everywhere(&home, &numbered(521));
    assert_halves_hold(&home, [520, 520]);
}

#[test]
fn a_split_past_the_damage_is_kept_for_good() {
    let home = Home::new();
    let mut running = home.open(Limits::default());
    running.write(ShardId(0), 1..=30);
    running.store.split(Sharding::even(1).with_count(2));
    running.sync();
    drop(running);
    spoil_everywhere(&home, &numbered(15));
    (0..2).for_each(|_| assert_halves_hold(&home, [10, 30]));
}

/// Whether the new half of a split has a log that leads from before the damage to an entry of this epoch.
fn new_half_is_joined_up_to(epoch: u64) -> bool {
    [false, true].into_iter().all(|hides_a_removal| {
        let (home, whole, other, half) = (Home::new(), ShardId(0), ShardId(1), ShardId(2));
        let mut running = home.open(Limits::default());
        running.write(whole, 1..=10);
        if hides_a_removal {
            running.write(other, 1..=1);
            running.store.discard(other);
        }
        running.write(whole, 11..=30);
        running.store.append(whole, &[put(at(epoch, 31), "key", None)]);
        running.store.split(Sharding::even(2).with_count(4));
        running.sync();
        drop(running);
        spoil_everywhere(&home, &numbered(15));
        let store = home.open(Limits::default()).store;
        let log = &store.state(half).log;
        log.contains(at(1, 10)) && log.last() == at(epoch, 31) && !store.shards().contains(&other)
    })
}

#[test]
fn the_new_half_of_a_split_after_the_damage_has_its_log() {
    assert!(new_half_is_joined_up_to(1));
}

#[test]
fn that_log_spans_an_epoch_that_began_between_the_damage_and_the_split() {
    assert!(new_half_is_joined_up_to(2));
}

/// Flushes 500 entries, logs 20 more, splits in the frame of the next, and lets both halves trim their tables.
fn split_and_trim(home: &Home) {
    let (mut running, whole) = (home.open(TINY), ShardId(0));
    running.store.hold_log(whole, false);
    running.write(whole, 1..=500);
    running.flush(whole, 500);
    drop(running);
    let mut running = home.open(Limits::default());
    running.write(whole, 501..=520);
    let shared = home.files("table");
    running.store.append(whole, &[numbered(521)]);
    running.store.split(Sharding::even(1).with_count(2));
    running.sync();
    [whole, ShardId(1)].into_iter().for_each(|half| running.flush(half, 0));
    running.eventually(|| shared.iter().any(|table| !table.exists()));
}

#[test]
fn halves_that_have_trimmed_their_tables_keep_them_whether_the_damage_is_before_the_split_or_hides_it() {
    // Each half goes as far as the first entry that no sound frame has. The split's frame repeats the new half's.
    for (lost, kept) in [(515, [510, 521]), (521, [520, 520])] {
        let home = Home::new();
        split_and_trim(&home);
        spoil_everywhere(&home, &numbered(lost));
        (0..3).for_each(|_| assert_halves_hold(&home, kept));
    }
}

#[test]
fn trimmed_halves_keep_their_tables_though_no_file_has_the_split_and_another_shard_left_with_it() {
    let (home, whole, other) = (Home::new(), ShardId(0), ShardId(1));
    let halves = Sharding::even(2).with_count(4);
    let mut running = home.open(TINY);
    running.store.hold_log(whole, false);
    running.write(whole, 1..=500);
    running.flush(whole, 500);
    drop(running);
    let mut running = home.open(Limits::default());
    running.store.append(other, &[put(at(1, 1), "leaves", None)]);
    running.sync();
    let shared = home.files("table");
    running.store.append(whole, &[numbered(501)]);
    running.store.discard(other);
    running.store.split(halves);
    running.sync();
    [whole, ShardId(2)].into_iter().for_each(|half| running.flush(half, 0));
    running.eventually(|| shared.iter().any(|table| !table.exists()));
    drop(running);
    spoil_everywhere(&home, &numbered(501));
    home.lose_manifest_files();

    let mut running = home.open(Limits::default());
    for (half, index) in itertools::iproduct!([whole, ShardId(2)], 1..=500) {
        if halves.ranks(half).contains(&rank_of(format!("key {index}").as_bytes())) {
            running.assert_holds(half, index..=index);
        }
    }
}
