//! What a recovery can make of logs that are each damaged in both files.

use std::fs;
use std::path::PathBuf;

use ebb_protocol::log::Entry;
use ebb_protocol::recovery::{Survey, best_copy};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};
use ebb_storage::Limits;

use crate::support::{Home, at, flip_two_bits, numbered, put};

fn spoil(home: &Home, index: u64) {
    spoil_frame_with(home, numbered(index).encoded());
}

fn spoil_frame_with(home: &Home, bytes: &[u8]) {
    spoil_in(&[home.files("log"), home.files("mirror")].concat(), bytes);
}

fn spoil_in(files: &[PathBuf], bytes: &[u8]) {
    for file in files {
        let offset = memchr::memmem::find(&fs::read(file).unwrap(), bytes);
        flip_two_bits(file, offset.unwrap());
    }
}

#[test]
fn a_split_past_the_damage_outlasts_starts_that_crash_before_their_first_sync() {
    let (home, halves) = (Home::new(), Sharding::even(1).with_count(2));
    let mut running = home.open(Limits::default());
    running.write(ShardId(0), 1..=30);
    running.store.append(ShardId(0), &[numbered(31)]);
    running.store.split(halves);
    running.sync();
    // Only one half has a manifest past the damage, so neither is taken up there.
    running.store.discard(ShardId(0));
    running.write(ShardId(1), 32..=40);
    drop(running);
    spoil(&home, 31);
    for start in 0..3 {
        let store = home.open(Limits::default()).store;
        assert_eq!(store.sharding(), halves, "start {start}");
        assert_eq!(store.state(ShardId(1)).log.last(), at(1, 30));
    }
}

/// What a half has at an index, if 30 entries come before the split. Then both go on to an epoch of the same number.
fn entry_of(half: ShardId, index: u64) -> Entry {
    let ranks = Sharding::even(2).with_count(3).ranks(half);
    match index {
        ..=30 if half == HALVES[0] => numbered(index),
        ..=30 => numbered(index).within(&ranks),
        _ => {
            let mut keys = (0..).map(|n| format!("late {index} {n}"));
            put(at(2, index), keys.find(|key| ranks.contains(&rank_of(key.as_bytes()))).unwrap(), None)
        }
    }
}

const HALVES: [ShardId; 2] = [ShardId(0), ShardId(2)];

/// A member, and another shard's entry in the split's frame. That has no new entry of either half. They each log ten more.
fn member_with_a_split() -> (Home, Entry) {
    let (home, other) = (Home::new(), put(at(1, 1), "beside the split", None));
    let mut running = home.open(Limits::default());
    (1..=30).for_each(|index| running.write(HALVES[0], index..=index));
    running.store.append(ShardId(1), std::slice::from_ref(&other));
    running.store.split(Sharding::even(2).with_count(3));
    running.sync();
    for (index, half) in itertools::iproduct!(31..=40, HALVES) {
        running.store.append(half, &[entry_of(half, index)]);
        running.sync();
    }
    drop(running);
    (home, other)
}

/// Its log has lost the split's frame, and those of the entries in `also_lost`.
fn member_with_a_hidden_split(also_lost: &[Entry]) -> Home {
    let (home, other) = member_with_a_split();
    also_lost.iter().chain([&other]).for_each(|entry| spoil_frame_with(&home, entry.encoded()));
    home
}

/// How far a recovery brings each half, after a second start. All that the members offer must be that half's.
fn halves_are_recovered_to(homes: &[Home]) -> [u64; 2] {
    homes.iter().for_each(|home| drop(home.open(Limits::default())));
    let mut stores = Vec::from_iter(homes.iter().map(|home| home.open(Limits::default()).store));
    HALVES.map(|half| {
        for store in &mut stores {
            let first = store.state(half).log.base.index + 1;
            let logged = (first..=store.state(half).log.last().index).map(|it| store.entries(half, it, 1));
            let mut offered = Vec::from_iter(logged.flat_map(Result::unwrap));
            offered.extend(store.fragments().all().filter(|it| it.0 == half).map(|it| it.2));
            offered.iter().for_each(|entry| assert_eq!(*entry, entry_of(half, entry.position.index)));
        }
        let copies = Vec::from_iter(stores.iter().map(|store| Survey::of(store).copies[&half].clone()));
        best_copy(&Vec::from_iter((1..).map(MemberId).zip(&copies))).log.last().index
    })
}

#[test]
fn a_split_whose_frame_is_lost_costs_no_entry() {
    assert_eq!(halves_are_recovered_to(&[member_with_a_hidden_split(&[])]), [40, 40]);
}

#[test]
fn the_new_half_of_a_hidden_split_is_joined_across_other_gaps() {
    let homes = [10, 20].map(|index| member_with_a_hidden_split(&[numbered(index)]));
    assert_eq!(halves_are_recovered_to(&homes), [40, 40]);
}

#[test]
fn the_new_half_of_a_hidden_split_never_takes_the_other_halfs_entry_for_one_that_it_lost() {
    let home = member_with_a_hidden_split(&[entry_of(HALVES[1], 35)]);
    assert_eq!(halves_are_recovered_to(&[home]), [40, 34]);
}

/// The same member, but its log has gone on to a sound segment before the frames are lost.
fn member_with_a_split_hidden_in_an_older_segment(also_lost: &[Entry]) -> Home {
    let (home, other) = member_with_a_split();
    let mut running = home.open(Limits { segment_bytes: 1, ..Limits::default() });
    running.store.append(ShardId(1), &[put(at(1, 2), "in the next segment", None)]);
    running.sync();
    drop(running);
    let [older, _] = &home.files("log")[..] else { panic!("there are two segments") };
    for entry in also_lost.iter().chain([&other]) {
        spoil_in(&[older.clone(), older.with_extension("mirror")], entry.encoded());
    }
    home
}

#[test]
fn a_split_whose_frame_is_lost_in_an_older_segment_costs_no_entry() {
    assert_eq!(halves_are_recovered_to(&[member_with_a_split_hidden_in_an_older_segment(&[])]), [40, 40]);
}

#[test]
fn the_new_half_of_a_split_hidden_in_an_older_segment_is_joined_across_other_gaps() {
    let homes = [10, 20].map(|index| member_with_a_split_hidden_in_an_older_segment(&[numbered(index)]));
    assert_eq!(halves_are_recovered_to(&homes), [40, 40]);
}

#[test]
fn the_new_half_of_a_split_hidden_in_an_older_segment_never_takes_the_other_halfs_entry() {
    for lost in [31, 35] {
        let home = member_with_a_split_hidden_in_an_older_segment(&[entry_of(HALVES[1], lost)]);
        assert_eq!(halves_are_recovered_to(&[home]), [40, lost - 1]);
    }
}

#[test]
fn a_quarter_takes_its_entries_from_before_two_hidden_splits() {
    let (home, quarters) = (Home::new(), Sharding::even(1).with_count(4));
    let mut running = home.open(Limits::default());
    running.write(ShardId(0), 1..=30);
    let mut lost = Vec::new();
    for (count, epoch, index) in [(2, 2, 31), (4, 4, 32)] {
        // It marks the split's frame, and the next epoch replaces it.
        lost.push(put(at(epoch, index), "beside the split", None));
        running.store.split(quarters.with_count(count.into()));
        running.store.append(ShardId(0), &lost[lost.len() - 1..]);
        running.sync();
        for shard in (0..count).map(ShardId) {
            running.store.append(shard, &[put(at(epoch + 1, index), "key", None)]);
        }
        running.sync();
    }
    drop(running);
    lost.iter().for_each(|entry| spoil_frame_with(&home, entry.encoded()));
    for _ in 0..2 {
        let mut store = home.open(Limits::default()).store;
        assert_eq!(store.state(ShardId(3)).log.last(), at(5, 32));
        let parts = (1..=30).map(|index| numbered(index).within(&quarters.ranks(ShardId(3))));
        assert_eq!(store.entries(ShardId(3), 1, usize::MAX).unwrap()[..30], Vec::from_iter(parts));
    }
}

/// The entry to which three members bring an idle shard, whose entry 4 opens an epoch. Each has lost another frame
/// before that, with only a busy shard's entry.
fn idle_shard_is_recovered_to(committed: u64) -> u64 {
    let (idle, busy) = (ShardId(0), ShardId(1));
    let copies = [1, 2, 3].map(|member| {
        let home = Home::new();
        let mut running = home.open(Limits::default());
        running.store.append(idle, &[1, 2, 3].map(|index| put(at(1, index), "key", None)));
        running.store.commit(idle, committed);
        running.sync();
        (1..=3).for_each(|index| running.write(busy, index..=index));
        running.store.append(idle, &[4, 5].map(|index| put(at(2, index), "key", None)));
        running.sync();
        drop(running);
        spoil(&home, member.into());
        (MemberId(member), Survey::of(&home.open(Limits::default()).store).copies[&idle].clone())
    });
    best_copy(&Vec::from_iter(copies.iter().map(|(member, copy)| (*member, copy)))).log.last().index
}

#[test]
fn an_idle_shard_is_recovered_past_gaps_that_follow_its_last_commit() {
    assert_eq!(idle_shard_is_recovered_to(3), 5);
}

#[test]
fn an_idle_shard_is_recovered_past_gaps_though_no_log_has_its_last_commit() {
    assert_eq!(idle_shard_is_recovered_to(2), 5);
}

#[test]
fn a_member_that_has_lost_every_manifest_gives_the_new_half_its_parents_entries() {
    let (home, other) = (Home::new(), put(at(1, 2), "beside the split", None));
    let mut running = home.open(Limits::default());
    running.write(HALVES[0], 1..=1);
    // It opens an epoch, so its frame shows the sharding.
    running.store.append(ShardId(1), &[put(at(1, 1), "key", None)]);
    (2..=30).for_each(|index| running.write(HALVES[0], index..=index));
    running.store.append(ShardId(1), std::slice::from_ref(&other));
    running.store.split(Sharding::even(2).with_count(3));
    running.sync();
    running.store.append(HALVES[0], &[entry_of(HALVES[0], 31)]);
    running.sync();
    drop(running);
    [numbered(1), other].iter().for_each(|entry| spoil_frame_with(&home, entry.encoded()));
    home.lose_manifest_files();
    assert_eq!(halves_are_recovered_to(&[member_with_a_hidden_split(&[numbered(10)]), home]), [40, 40]);
}

#[test]
fn a_split_that_no_file_has_costs_no_entry() {
    let home = member_with_a_hidden_split(&[]);
    home.lose_manifest_files();
    assert_eq!(halves_are_recovered_to(&[home]), [40, 40]);
}
