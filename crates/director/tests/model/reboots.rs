//! A shard's three replicas restart with no marks.

use ebb_protocol::MemberId;
use ebb_protocol::ShardId;
use ebb_protocol::admin::Change;
use ebb_protocol::log::Position;

use crate::support::{Cluster, MIB, millis, seconds};

const SHARD: ShardId = ShardId(0);

/// The replicas, all stopped after a write, and that write. The first `old` of them have disks from before it.
fn power_cut(old: usize) -> (Cluster, [MemberId; 3], Position) {
    let mut cluster = Cluster::new(&[2; 5], 1, MIB);
    let replicas = &cluster.epochs().next().unwrap().replicas;
    let members = [1, 2, 0].map(|place| replicas[place].member);
    let disks = members.map(|member| cluster.store(member).disk().clone());
    cluster.write_after(0, millis(1));
    cluster.run_for(millis(100));
    let written = cluster.members[&members[0]].state(SHARD).log.last();
    assert!(written > disks[0].state(SHARD).log.last());
    members.into_iter().for_each(|member| cluster.kill(member));
    members.into_iter().zip(disks).take(old).for_each(|(member, disk)| cluster.member(member).disk = disk);
    (cluster, members, written)
}

fn primary_has(cluster: &Cluster, entry: Position) -> bool {
    let state = cluster.members[&cluster.epochs().next().unwrap().primary].state(SHARD);
    state.log.last_index_up_to(entry.epoch).is_none_or(|index| index >= entry.index)
}

#[test]
fn two_old_disks_wait_for_the_third_however_long_it_is_away() {
    let (mut cluster, [first, second, third], written) = power_cut(2);
    [first, second].into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(600));
    assert!(!cluster.is_readable());
    let host = cluster.members[&third].spec.host.clone();
    cluster.assert_blocked_by(&format!("`ebb forget {host}`"));
    cluster.start(third);
    cluster.run_until(Cluster::is_readable);
    assert!(primary_has(&cluster, written));
    cluster.settle();
}

#[test]
fn two_disks_go_on_once_a_person_gives_up_the_third() {
    let (mut cluster, [first, second, third], written) = power_cut(1);
    [first, second].into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(60));
    cluster.change(Change::GiveUp([third].into()));
    assert!(cluster.run_until(Cluster::is_writable) < seconds(2));
    assert!(primary_has(&cluster, written));
    cluster.settle();
}

#[test]
fn a_third_that_returns_after_it_was_given_up_sets_its_copy_aside() {
    for is_given_up_first in [false, true] {
        let (mut cluster, [first, second, third], _) = power_cut(2);
        if is_given_up_first {
            cluster.change(Change::GiveUp([third].into()));
        }
        [first, second].into_iter().for_each(|member| cluster.start(member));
        cluster.run_for(seconds(60));
        cluster.change(Change::GiveUp([third].into()));
        cluster.run_until(Cluster::is_whole);
        cluster.start(third);
        cluster.run_for(seconds(10));
        cluster.settle();
        assert_eq!(cluster.store(third).set_aside.len(), 1);
    }
}
