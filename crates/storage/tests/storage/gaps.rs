//! What a recovery can make of logs that are each damaged in both files.

use std::fs;

use ebb_protocol::recovery::{Survey, best_copy};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};
use ebb_storage::Limits;

use crate::support::{Home, at, flip_bit, numbered, put};

fn spoil(home: &Home, index: u64) {
    for file in [home.files("log"), home.files("mirror")].concat() {
        let offset = memchr::memmem::find(&fs::read(&file).unwrap(), numbered(index).encoded());
        flip_bit(&file, offset.unwrap(), 0);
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

/// No log shows that its gap didn't replace entry 3.
#[test]
#[ignore = "expected to fail"]
fn an_idle_shard_is_recovered_past_gaps_though_no_log_has_its_last_commit() {
    assert_eq!(idle_shard_is_recovered_to(2), 5);
}
