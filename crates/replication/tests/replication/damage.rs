//! Holes that the epoch's own replicas can't fill, and logs that are damaged on all of them.

use ebb_protocol::operation::Outcome::Done;
use ebb_protocol::slots::{first_rank, rank_of};
use ebb_protocol::store::{Ranks, Store};

use crate::support::Op::{Bulk, Increment, IncrementOnce, Read};
use crate::support::{Cluster, SHARD};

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
fn a_former_holder_catches_up_from_a_stand_in_that_missed_its_last_commit() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.extend([2, 3]);
    assert!(cluster.change_epoch(&[1, 4, 5]));
    cluster.ask(1, Bulk(1));
    let disk = cluster.store(4).clone().crash(0);
    damage(&mut cluster, 1, b"counter");
    cluster.order_copy(6, 1);
    cluster.wait_seconds(1);
    [1, 5].into_iter().for_each(|member| cluster.restart_empty(member));
    assert!(cluster.change_epoch(&[6, 1, 5]));
    cluster.restart_on(4, disk.0);
    assert!(cluster.state(4).committed < cluster.state(6).log.base.index);
    cluster.reconnect_all();
    cluster.wait_seconds(3);
    assert_eq!(cluster.ask(6, Read), Some(Done(1)));
}

#[test]
fn a_copy_that_the_record_no_longer_names_helps_to_mend() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.order_copy(6, 1);
    cluster.wait_seconds(1);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    cluster.ask(1, Increment);
    (1..=3).for_each(|member| damage(&mut cluster, member, b"counter"));
    cluster.wait_seconds(3);
    assert_eq!(cluster.ask(1, Read), Some(Done(2)));
}

/// Nothing that can be read says whether the counter has changed since member 3 left.
#[test]
fn a_recovery_keeps_a_key_from_a_sound_tree_that_no_log_reaches() {
    let mut cluster = sound_only_where_no_log_reaches();
    cluster.salvage(&[1, 4, 6], Ranks::from_iter(Some(ranks_of(b"counter"))));
    assert_eq!(cluster.ask(1, Read), Some(Done(1)));
}

fn sound_only_where_no_log_reaches() -> Cluster {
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
    cluster
}

#[test]
fn a_copy_with_holes_replaces_no_sound_tree_that_no_log_reaches() {
    let mut cluster = sound_only_where_no_log_reaches();
    assert!(cluster.copies_made > 0 && cluster.store(1).has_holes(SHARD));
    assert_eq!(cluster.store(3).get(SHARD, b"counter"), Ok(Some(vec![1].into())));
}

/// The counter is bad on all three, and the other key on all but member 3. No log has either.
fn bad_everywhere() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.ask(1, Bulk(1));
    cluster.wait_seconds(1);
    (1..=3).for_each(|member| cluster.store(member).overflow_log(SHARD));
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

#[test]
fn a_recovery_waits_for_a_holder_that_goes_down_after_it_was_permitted() {
    let (mut cluster, lost) = (bad_everywhere(), Ranks::from_iter(Some(0..u64::MAX)));
    let decision = cluster.permit_salvage(1, lost);
    cluster.cut_off.insert(3);
    cluster.known_down.insert(3);
    cluster.decide(&[1, 4, 5], decision);
    cluster.known_down.clear();
    cluster.reconnect_all();
    cluster.wait_seconds(2);
    assert!(cluster.activate());
    assert_eq!(cluster.store(1).get(SHARD, b"bulk"), Ok(Some(vec![0].into())));
}

/// Request 1 has run.
fn with_dedup_records_given_up() -> Cluster {
    let (mut cluster, dedup_records) = (Cluster::new(), first_rank(0)..first_rank(1));
    assert_eq!(cluster.ask(1, IncrementOnce { number: 1, is_repeat: false }), Some(Done(1)));
    cluster.wait_seconds(1);
    for member in 1..=3 {
        cluster.store(member).damage_ranks(SHARD, dedup_records.clone());
        cluster.store(member).scrub();
    }
    cluster.salvage(&[1, 4, 5], Ranks::from_iter(Some(dedup_records)));
    cluster
}

#[test]
fn a_request_whose_dedup_record_is_given_up_does_not_run_again() {
    let mut cluster = with_dedup_records_given_up();
    assert_eq!(cluster.ask(1, IncrementOnce { number: 1, is_repeat: true }), Some(Done(0)));
    assert_eq!(cluster.ask(1, IncrementOnce { number: 2, is_repeat: false }), Some(Done(2)));
}

/// The counter comes to 9. Each replica's log loses the write after the one given, and keeps the rest as a fragment.
fn cut_after(writes: [u8; 3]) -> Cluster {
    let (mut cluster, mut disks) = (Cluster::new(), Vec::new());
    for count in 1..=9 {
        assert_eq!(cluster.ask(1, Increment), Some(Done(count)));
        let cut = (1..).zip(writes).filter(|(_, last)| *last == count);
        disks.extend(cut.map(|(member, _)| (member, cluster.store(member).disk().clone())));
    }
    for (member, mut disk) in disks {
        disk.keep_fragments_of(cluster.store(member).disk());
        disk.damage_log();
        cluster.restart_on(member, disk);
    }
    assert!(!cluster.change_epoch(&[1, 2, 3]), "a fragment is no witness");
    cluster
}

#[test]
fn a_recovery_joins_logs_that_are_damaged_in_different_places() {
    for writes in [[2, 4, 6], [6, 4, 2], [3, 3, 4], [4, 3, 3]] {
        let mut cluster = cut_after(writes);
        let source = cluster.recover(&[1, 2, 3]).source.unwrap().0;
        assert_eq!(cluster.ask(source, Increment), Some(Done(10)), "{writes:?}");
        assert!((1..=3).all(|member| cluster.store(member).fragments().is_empty()));
    }
}

#[test]
fn a_recovery_takes_nothing_past_an_entry_that_no_log_has() {
    let mut cluster = cut_after([3, 3, 3]);
    let source = cluster.recover(&[1, 2, 3]).source.unwrap().0;
    assert_eq!(cluster.ask(source, Read), Some(Done(3)));
}

#[test]
fn a_returning_member_keeps_its_copy_until_all_three_replicas_say_that_theirs_are_sound() {
    for fault in ["dead", "empty", "damaged", "unread"] {
        let mut cluster = Cluster::new();
        cluster.ask(1, Increment);
        cluster.wait_seconds(1);
        cluster.order_copy(4, 1);
        cluster.wait_seconds(1);
        cluster.cut_off.insert(3);
        assert!(cluster.change_epoch(&[1, 2, 4]));
        match fault {
            "dead" => cluster.cut_links.extend([(3, 4)]),
            "empty" => cluster.restart_empty(4),
            "unread" => cluster.store(4).damage_ranks(SHARD, ranks_of(b"counter")),
            _ => damage(&mut cluster, 4, b"counter"),
        }
        cluster.reconnect_all();
        cluster.wait_seconds(5);
        assert!(cluster.state(3).log.last().index > 0, "{fault}");

        cluster.order_copy(5, 1);
        cluster.wait_seconds(1);
        assert!(cluster.change_epoch(&[1, 2, 5]));
        assert_eq!(cluster.state(3), Default::default(), "{fault}");
    }
}
