//! Holes that the epoch's own replicas can't fill.

mod support;

use ebb_protocol::operation::Outcome::Done;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{Ranks, Store};
use support::Op::{Bulk, Increment, Read};
use support::{Cluster, SHARD};

fn ranks_of(key: &[u8]) -> std::ops::Range<u64> {
    rank_of(key)..rank_of(key) + 1
}

fn damage(cluster: &mut Cluster, member: u32, key: &[u8]) {
    cluster.store(member).damage_ranks(SHARD, ranks_of(key));
    cluster.store(member).scrub();
}

/// Member 6 has the only current tree, with a hole. Only the logs of 4 and 5 lead to it from the trees of 2 and 3.
fn damaged_past_a_stand_in() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.extend([2, 3]);
    assert!(cluster.change_epoch(&[1, 4, 5]));
    cluster.ask(1, Bulk(1));
    damage(&mut cluster, 1, b"counter");
    cluster.order_copy(6, 1);
    cluster.wait_seconds(1);
    cluster.restart_empty(1);
    assert!(cluster.change_epoch(&[6, 4, 5]));
    assert!(cluster.state(6).log.base > cluster.state(2).log.last());
    cluster
}

#[test]
fn a_former_holder_catches_up_from_a_stand_in_and_mends_a_later_copy() {
    let mut cluster = damaged_past_a_stand_in();
    cluster.reconnect_all();
    cluster.wait_seconds(3);
    assert_eq!(cluster.ask(6, Read), Some(Done(1)));
}

#[test]
fn a_former_holder_catches_up_from_a_stand_in_that_a_recovery_has_left_out() {
    let mut cluster = damaged_past_a_stand_in();
    cluster.known_down.extend([2, 3]);
    cluster.salvage(&[6, 1], Ranks::default());
    cluster.known_down.clear();
    cluster.order_copy(1, 6);
    cluster.reconnect_all();
    cluster.wait_seconds(3);
    assert_eq!(cluster.store(6).get(SHARD, b"counter"), Ok(Some(vec![1].into())));
}

#[test]
fn a_copy_with_holes_replaces_no_sound_tree_that_no_log_reaches() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.wait_seconds(1);
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    cluster.ask(1, Bulk(1));
    assert!(cluster.change_epoch(&[1, 2, 5]));
    cluster.restart_empty(4);
    cluster.wait_seconds(1);
    for member in [1, 2] {
        cluster.store(member).overflow_log(SHARD);
        damage(&mut cluster, member, b"counter");
    }
    cluster.reconnect_all();
    cluster.order_copy(3, 1);
    cluster.wait_seconds(5);
    assert!(cluster.copies_made > 0 && cluster.store(1).has_holes(SHARD));
    assert_eq!(cluster.store(3).get(SHARD, b"counter"), Ok(Some(vec![1].into())));
}

/// The counter is bad on all three, and the other key on all but member 3.
fn bad_everywhere() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.ask(1, Bulk(1));
    cluster.wait_seconds(1);
    (1..=3).for_each(|member| damage(&mut cluster, member, b"counter"));
    (1..=2).for_each(|member| damage(&mut cluster, member, b"bulk"));
    cluster
}

#[test]
fn a_recovery_gives_up_only_what_nobody_can_read_and_no_copy_brings_it_back() {
    let mut cluster = bad_everywhere();
    cluster.salvage(&[1, 4, 5], Ranks::from_iter(Some(ranks_of(b"counter"))));
    assert_eq!(cluster.ask(1, Read), Some(Done(0)));
    assert_eq!(cluster.store(1).get(SHARD, b"bulk"), Ok(Some(vec![0].into())));

    let everywhere = (0, Default::default())..(u64::MAX, Default::default());
    cluster.store(2).undo_damage(&everywhere);
    cluster.wait_seconds(1);
    assert!(!cluster.store(2).has_holes(SHARD));
    cluster.order_copy(2, 1);
    cluster.wait_seconds(1);
    assert!(cluster.change_epoch(&[2, 1, 4]));
    assert_eq!(cluster.ask(2, Read), Some(Done(0)));
    assert!([1, 2].iter().all(|&member| cluster.store(member).set_aside.len() == 1));
}

#[test]
fn a_recovery_gives_up_nothing_if_more_is_unreadable_than_was_shown() {
    let mut cluster = bad_everywhere();
    damage(&mut cluster, 3, b"bulk");
    cluster.salvage(&[1, 2, 3], Ranks::from_iter(Some(ranks_of(b"counter"))));
    assert!([&b"counter"[..], b"bulk"].iter().all(|key| cluster.store(1).get(SHARD, key).is_err()));
}
