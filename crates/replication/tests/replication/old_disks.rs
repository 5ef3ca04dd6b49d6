//! Replicas that return on old disks, with no high-water marks to show it.

use ebb_protocol::MemberId;
use ebb_protocol::control::{Obstacle, ShardNews};
use ebb_protocol::guard::Guard;
use ebb_protocol::map::{Caveat, PassedOver};
use ebb_protocol::operation::Outcome::Done;

use crate::support::Cluster;
use crate::support::Op::{Increment, Read};

#[test]
fn two_witnesses_with_no_high_water_marks_wait_for_the_third() {
    let mut cluster = Cluster::new();
    let old_disks = [2, 3].map(|member| (member, cluster.store(member).disk().clone()));
    cluster.ask(1, Increment);
    old_disks.into_iter().for_each(|(member, disk)| cluster.restart_on(member, disk));
    (cluster.cut_off, cluster.awaited) = ([1].into(), [1].into());
    assert!(!cluster.change_epoch(&[2, 3, 4]));
    cluster.wait_seconds(60);
    assert!(cluster.news.contains(&ShardNews::Stuck(Obstacle::NoWitness { silent: vec![MemberId(1)] })));
    cluster.cut_off.clear();
    cluster.wait_seconds(1);
    assert!(cluster.activate());
    assert_eq!(cluster.ask(2, Read), Some(Done(1)));
}

/// Release 0.4.0 passed a replica over without beginning an era, and its maps are still read.
#[test]
fn a_third_that_was_passed_over_within_an_era_sets_aside_whatever_more_it_has() {
    for guard in [None, Some(Guard::ThirdKeepsItsEntries)] {
        Guard::switch_off(guard);
        let mut cluster = Cluster::new();
        let old_disks = [2, 3].map(|member| (member, cluster.store(member).disk().clone()));
        let reached = cluster.state(2).log.last();
        cluster.ask(1, Increment);
        old_disks.into_iter().for_each(|(member, disk)| cluster.restart_on(member, disk));
        cluster.cut_off = [1].into();
        assert!(cluster.change_epoch(&[2, 3, 4]));
        let epoch = cluster.state(2).log.last().epoch;
        cluster.caveats.push(Caveat::PassedOver(PassedOver { member: MemberId(1), reached, epoch }));
        cluster.cut_off.clear();
        cluster.restart(1);
        cluster.order_copy(1, 2);
        cluster.wait_seconds(5);
        assert_eq!(cluster.store(1).set_aside.len(), usize::from(guard.is_none()));
    }
}

#[test]
fn a_third_that_the_other_two_cannot_reach_is_heard_through_a_stand_in() {
    for are_old in [false, true] {
        let mut cluster = Cluster::new();
        let old_disks = [2, 3].map(|member| (member, cluster.store(member).disk().clone()));
        cluster.ask(1, Increment);
        (1..=3).for_each(|member| cluster.restart(member));
        old_disks.into_iter().filter(|_| are_old).for_each(|(member, disk)| cluster.restart_on(member, disk));
        cluster.cut_links = [(1, 2), (1, 3)].into();
        cluster.propose(&[2, 3, 4]);
        cluster.wait_seconds(2);
        assert!(cluster.activate());
        assert_eq!(cluster.ask(2, Read), Some(Done(1)));
    }
}

#[test]
fn a_third_that_opened_a_superseded_epoch_supplies_that_entry_since_it_may_be_committed() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    (1..=3).for_each(|member| cluster.restart(member));
    cluster.propose(&[1, 5, 6]);
    (cluster.cut_links, cluster.known_down) = ([(1, 2), (1, 3)].into(), [1].into());
    let opening = cluster.state(1).log.last();
    assert!(opening > cluster.state(2).log.last());
    cluster.propose(&[2, 3, 4]);
    cluster.wait_seconds(2);
    assert!(cluster.state(2).log.contains(opening));
    assert!(cluster.activate());
    assert_eq!(cluster.ask(2, Read), Some(Done(1)));
}

#[test]
fn a_superseded_proposals_log_does_not_outrank_a_witness_that_is_heard_through_a_stand_in() {
    let mut cluster = Cluster::new();
    cluster.order_copy(4, 3);
    cluster.cut_off.extend([3, 4]);
    let write = cluster.send(1, Increment);
    cluster.cut_off = [1, 2].into();
    cluster.propose(&[4, 3, 5]);
    cluster.cut_off = [4, 5].into();
    cluster.propose(&[1, 2, 3]);
    cluster.wait_seconds(1);
    assert_eq!(cluster.reply(write), Some(Done(1)));

    (cluster.cut_off, cluster.cut_links) = ([].into(), [(1, 4), (2, 4), (3, 4)].into());
    cluster.propose(&[4, 5, 6]);
    cluster.wait_seconds(2);
    assert!(cluster.activate());
    assert_eq!(cluster.ask(4, Read), Some(Done(1)));
}
