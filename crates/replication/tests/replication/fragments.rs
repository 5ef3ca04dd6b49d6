//! Holes that only a tree with a damaged log can fill.

use ebb_protocol::MemberId;
use ebb_protocol::operation::Outcome::Done;
use ebb_protocol::recovery::{Survey, best_copy};
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::Store;
use ebb_replication::TICK;

use crate::support::Op::{Bulk, Increment, Read};
use crate::support::{Cluster, SHARD};

fn damage(cluster: &mut Cluster, member: u32, key: &[u8]) {
    cluster.store(member).damage_ranks(SHARD, rank_of(key)..rank_of(key) + 1);
    cluster.store(member).scrub();
}

/// The counter comes to 9. Members 2 and 3 lose the write after the one given, and member 1 has trimmed its log.
fn cut_after(writes: [u8; 2]) -> Cluster {
    let (mut cluster, mut disks) = (Cluster::new(), Vec::new());
    cluster.ask(1, Bulk(1));
    for count in 1..=9 {
        assert_eq!(cluster.ask(1, Increment), Some(Done(count)));
        let cut = (2..).zip(writes).filter(|(_, last)| *last == count);
        disks.extend(cut.map(|(member, _)| (member, cluster.store(member).disk().clone())));
    }
    for (member, mut disk) in disks {
        disk.keep_fragments_of(cluster.store(member).disk());
        disk.damage_log();
        cluster.restart_on(member, disk);
    }
    cluster.store(1).overflow_log(SHARD);
    assert!([2, 3].iter().all(|&member| cluster.state(member).log.last() < cluster.state(1).log.base));
    cluster
}

/// Its hole is found only afterwards.
fn recovered_from_member_1(writes: [u8; 2], others: &[u32]) -> Cluster {
    let mut cluster = cut_after(writes);
    cluster.salvage(&[&[1], others].concat(), Default::default());
    damage(&mut cluster, 1, b"counter");
    cluster
}

#[test]
fn a_holder_with_a_damaged_log_catches_up_through_fragments_and_mends() {
    for writes in [[2, 5], [5, 2], [3, 4]] {
        let mut cluster = recovered_from_member_1(writes, &[]);
        cluster.wait_seconds(4);
        assert_eq!(cluster.ask(1, Read), Some(Done(9)), "{writes:?}");
    }
}

#[test]
fn a_holder_catches_up_through_fragments_while_the_shard_takes_writes() {
    let mut cluster = recovered_from_member_1([2, 5], &[4, 5]);
    for _ in 0..100 {
        assert!(matches!(cluster.ask(1, Bulk(1)), Some(Done(_))));
        cluster.wait(TICK, TICK);
    }
    assert!(!cluster.store(1).has_holes(SHARD));
    assert_eq!(cluster.ask(1, Read), Some(Done(9)));
}

#[test]
fn a_holder_takes_another_holders_fragments() {
    let mut cluster = recovered_from_member_1([5, 2], &[]);
    cluster.store(2).forget_fragments(SHARD);
    damage(&mut cluster, 3, b"counter");
    cluster.wait_seconds(4);
    assert_eq!(cluster.ask(1, Read), Some(Done(9)));
}

#[test]
fn a_holder_takes_nothing_that_does_not_lead_to_the_primarys_log() {
    let mut cluster = recovered_from_member_1([3, 3], &[]);
    let before = cluster.state(2).log;
    cluster.wait_seconds(4);
    assert!(cluster.store(1).has_holes(SHARD));
    assert_eq!(cluster.state(2).log, before);
}

#[test]
fn a_copy_with_holes_replaces_no_tree_that_fragments_may_carry_on() {
    let mut cluster = recovered_from_member_1([2, 5], &[4, 5]);
    [2, 3].into_iter().for_each(|member| cluster.order_copy(member, 1));
    cluster.wait_seconds(4);
    assert_eq!(cluster.ask(1, Read), Some(Done(9)));
}

#[test]
fn a_recovery_gives_up_no_key_that_fragments_lead_to() {
    let mut cluster = cut_after([2, 5]);
    damage(&mut cluster, 1, b"counter");
    [2, 3].into_iter().for_each(|member| damage(&mut cluster, member, b"bulk"));
    let copies = [1, 2, 3].map(|it| (MemberId(it), Survey::of(cluster.store(it)).copies[&SHARD].clone()));
    let copies = Vec::from_iter(copies.iter().map(|(member, copy)| (*member, copy)));
    assert!(best_copy(&copies).unreadable(&copies, 0..u64::MAX).is_empty());
}

/// The counter's last write is in both fragments, but nothing says that the bad block has no key of the lost entry.
#[test]
fn a_recovery_keeps_a_key_from_fragments_though_no_log_has_an_earlier_entry() {
    let mut cluster = cut_after([3, 3]);
    damage(&mut cluster, 1, b"counter");
    cluster.salvage(&[1, 4, 5], FromIterator::from_iter(Some(0..u64::MAX)));
    assert_eq!(cluster.ask(1, Read), Some(Done(9)));

    let mut cluster = recovered_from_member_1([3, 3], &[]);
    cluster.wait_seconds(4);
    cluster.salvage(&[1, 4, 5], FromIterator::from_iter(Some(0..u64::MAX)));
    assert_eq!(cluster.ask(1, Read), Some(Done(9)));
}
