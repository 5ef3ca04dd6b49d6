//! A shard's three replicas restart with no high-water marks.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_director::{ClusterMap, Command};
use ebb_protocol::admin::{AdminReply, AdminRequest, Change};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::{ForgetId, MemberId, ShardId};

use crate::support::{Cluster, MIB, millis, seconds};

const SHARD: ShardId = ShardId(0);

/// The replicas, all stopped after a write, and that write. The first `old` of them have disks from before it.
fn power_cut(old: usize) -> (Cluster, [MemberId; 3], Position) {
    power_cut_after(millis(100), old, [1, 2, 0])
}

/// `places` orders the replicas, of which the primary is 0. The primary's first word of the write reaches no outsider.
fn power_cut_after(pause: Duration, old: usize, places: [usize; 3]) -> (Cluster, [MemberId; 3], Position) {
    power_cut_with(pause, old, places, true)
}

fn power_cut_with(
    pause: Duration,
    old: usize,
    places: [usize; 3],
    loses_first_word: bool,
) -> (Cluster, [MemberId; 3], Position) {
    let mut cluster = Cluster::new(&[2; 5], 1, MIB);
    let replicas = &cluster.epochs().next().unwrap().replicas;
    let members = places.map(|place| replicas[place].member);
    cluster.run_for(seconds(1));
    let disks = members.map(|member| cluster.store(member).disk().clone());
    let outsiders = cluster.ids().into_iter().filter(|it| loses_first_word && !members.contains(it));
    cluster.cut_links = outsiders.flat_map(|outsider| members.map(|it| [it, outsider])).collect();
    cluster.write_after(0, millis(1));
    cluster.run_for(millis(30));
    cluster.cut_links.clear();
    cluster.run_for(pause - millis(30));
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
fn two_disks_that_lack_a_recorded_commit_wait_for_a_dead_third_however_long() {
    let (mut cluster, [first, second, third], written) = power_cut_after(seconds(2), 2, ORDERS[0]);
    [first, second].into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(600));
    assert!(!cluster.is_readable());
    cluster.start(third);
    cluster.run_until(Cluster::is_readable);
    assert!(primary_has(&cluster, written));
}

/// The third is given up, and away until its shard is whole without it. Gives whether the shard has the last write, whether the
/// third kept its copy, and whether that is reported.
fn after_a_late_third(old: usize, places: [usize; 3]) -> (bool, bool, bool) {
    let (mut cluster, [first, second, third], written) = power_cut_after(millis(30), old, places);
    [first, second].into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(600));
    assert!(!cluster.is_readable());
    cluster.assert_blocked_by("`ebb forget ");
    cluster.change(Change::GiveUp([third].into()));
    assert!(cluster.run_until(Cluster::is_writable) < seconds(10));
    let has_it = primary_has(&cluster, written);
    cluster.run_until(Cluster::is_whole);
    cluster.change_leader();
    cluster.start(third);
    cluster.run_for(seconds(10));
    (has_it, !cluster.store(third).set_aside.is_empty(), cluster.observe().passed_over.contains(&third))
}

#[test]
fn two_disks_lose_nothing_once_the_third_is_given_up_though_one_is_old() {
    for (old, places) in [0, 1].into_iter().flat_map(|old| ORDERS.map(|places| (old, places))) {
        assert_eq!(after_a_late_third(old, places), (true, true, false));
    }
}

#[test]
fn a_third_that_was_passed_over_keeps_whatever_more_it_has_and_is_reported() {
    assert_eq!(after_a_late_third(2, ORDERS[0]), (false, true, true));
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
fn three_disks_that_lack_the_last_moments_write_are_noticed_by_a_member_that_stays_up() {
    let (mut cluster, members, _) = power_cut_with(millis(30), 3, ORDERS[0], false);
    // Their machines boot.
    cluster.run_for(seconds(1));
    members.into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(60));
    assert!(!cluster.is_readable());
    cluster.assert_blocked_by("old disks");
}

/// See journal/bugs/three-snapshots-of-the-last-moment.md.
#[test]
#[should_panic(expected = "old disks serve")]
fn three_old_disks_are_noticed_though_their_machines_are_back_at_once() {
    let (mut cluster, members, _) = power_cut_with(millis(30), 3, ORDERS[0], false);
    members.into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(60));
    assert!(!cluster.is_readable(), "old disks serve");
}

/// See journal/bugs/three-snapshots-of-the-last-moment.md.
#[test]
#[should_panic(expected = "old disks serve")]
fn three_old_disks_are_noticed_though_their_primary_had_just_told_of_another_write() {
    let mut cluster = Cluster::new(&[2; 5], 1, MIB);
    let members = Vec::from_iter(cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member));
    let write = |cluster: &mut Cluster| {
        let committed = |cluster: &Cluster| cluster.members[&members[0]].state(SHARD).committed;
        let before = committed(cluster);
        cluster.write_after(0, millis(1));
        while committed(cluster) == before {
            cluster.run_for(millis(1));
        }
        cluster.run_for(millis(3));
    };
    cluster.run_for(seconds(1));
    write(&mut cluster);
    let disks = Vec::from_iter(members.iter().map(|member| cluster.store(*member).disk().clone()));
    write(&mut cluster);
    members.iter().for_each(|member| cluster.kill(*member));
    members.iter().zip(disks).for_each(|(member, disk)| cluster.member(*member).disk = disk);
    cluster.run_for(seconds(1));
    members.iter().for_each(|member| cluster.start(*member));
    cluster.run_for(seconds(60));
    assert!(!cluster.is_readable(), "old disks serve");
}

/// Every disk has the bytes that a power cut just before the write would have left, and the shard goes on as it must then.
/// See journal/bugs/three-snapshots-of-the-last-moment.md.
#[test]
fn three_disks_that_lack_only_the_last_moments_write_keep_all_before_it() {
    let (mut cluster, members, written) = power_cut_after(millis(30), 3, ORDERS[0]);
    let kept = cluster.member(members[0]).disk.state(SHARD).log.last();
    assert_eq!(kept.index + 1, written.index);
    members.into_iter().for_each(|member| cluster.start(member));
    cluster.run_until(Cluster::is_writable);
    assert!(primary_has(&cluster, kept));
    cluster.settle();
}

#[test]
fn commits_of_an_epoch_that_was_never_activated_expose_old_disks() {
    let mut cluster = Cluster::new(&[2; 5], 1, MIB);
    let members = Vec::from_iter(cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member));
    cluster.commit_delay = millis(200);
    cluster.set_policy(ebb_protocol::admin::Policy { resting: [members[0]].into(), ..Default::default() });
    cluster.run_until(|cluster| cluster.map.records().any(|it| it.proposed.is_some()));
    let proposed = cluster.map.clone();
    cluster.run_for(millis(50));
    cluster.lose_leader(seconds(8));
    // The activation is lost with the leader.
    cluster.map = proposed;
    let disks = Vec::from_iter(members.iter().map(|member| cluster.store(*member).disk().clone()));
    let proposal = cluster.map.records().next().unwrap().proposed.clone().unwrap().epoch;
    cluster.write_at(proposal.primary, 0);
    cluster.run_for(seconds(4));
    let state = cluster.members[&proposal.primary].state(SHARD);
    assert!(
        state.log.last().epoch == proposal.number && state.committed > disks[0].state(SHARD).log.last().index
    );
    members.iter().for_each(|member| cluster.kill(*member));
    members.iter().zip(disks).for_each(|(member, disk)| cluster.member(*member).disk = disk);
    members.iter().for_each(|member| cluster.start(*member));
    cluster.run_for(seconds(60));
    assert!(!cluster.is_readable());
    cluster.assert_blocked_by("old disks");
}

#[test]
fn a_replica_that_has_been_back_must_be_given_up_again() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let all @ [first, second, third] = [1, 2, 3].map(MemberId);
    let forget = |id| Change::GiveUpUntilBack([(third, ForgetId(id))].into());
    cluster.kill(third);
    cluster.run_for(seconds(10));
    cluster.change(forget(1));
    cluster.start(third);
    cluster.settle();

    all.into_iter().for_each(|member| cluster.kill(member));
    [first, second].into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(10));
    // As an operator does that never saw it return.
    cluster.change(forget(1));
    cluster.run_for(seconds(600));
    assert!(!cluster.is_readable());
    cluster.change(forget(2));
    assert!(cluster.run_until(Cluster::is_readable) < seconds(10));
}

#[test]
fn one_disk_goes_on_only_once_a_person_gives_up_both_others() {
    let (mut cluster, [first, second, third], written) = power_cut(0);
    cluster.start(first);
    cluster.change(Change::GiveUp([third].into()));
    cluster.run_for(seconds(600));
    assert!(!cluster.is_readable());
    cluster.change(Change::GiveUp([second, third].into()));
    assert!(cluster.run_until(Cluster::is_writable) < seconds(2));
    assert!(primary_has(&cluster, written));
}

#[test]
fn an_outage_of_the_coordinators_during_the_wait_for_a_third_casts_no_doubt() {
    let (mut cluster, [first, second, third], written) = power_cut(1);
    [first, second].into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(30));
    cluster.lose_leader(seconds(10));
    cluster.run_for(seconds(11));
    cluster.change(Change::GiveUp([third].into()));
    assert!(cluster.run_until(Cluster::is_writable) < seconds(15));
    assert!(primary_has(&cluster, written));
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

/// The third replica comes back on an empty disk. With `keeps_high_water`, its host has stayed up.
fn beside_an_empty_disk(pause: Duration, old: usize, places: [usize; 3], keeps_high_water: bool) -> Cluster {
    let (mut cluster, [first, second, third], _) = power_cut_after(pause, old, places);
    cluster.wipe(third);
    [first, second].into_iter().for_each(|member| cluster.start(member));
    if keeps_high_water {
        (*cluster).start(third)
    } else {
        cluster.start(third)
    }
    cluster.run_for(seconds(60));
    cluster
}

const ORDERS: [[usize; 3]; 2] = [[1, 2, 0], [0, 1, 2]];

#[test]
fn the_high_water_mark_of_an_emptied_third_exposes_two_old_disks() {
    for places in ORDERS {
        let mut cluster = beside_an_empty_disk(millis(30), 2, places, true);
        assert!(!cluster.is_readable());
        cluster.assert_blocked_by("on old disks");
        // The coordinators have recorded it, so it outlasts the high-water mark.
        cluster.ids().into_iter().for_each(|member| cluster.kill(member));
        cluster.ids().into_iter().for_each(|member| cluster.start(member));
        cluster.run_for(seconds(60));
        assert!(!cluster.is_readable());
    }
}

#[test]
fn with_no_high_water_mark_left_the_coordinators_expose_two_old_disks() {
    for places in ORDERS {
        let mut cluster = beside_an_empty_disk(seconds(6), 2, places, false);
        assert!(!cluster.is_readable());
        cluster.assert_blocked_by("on old disks");
    }
}

#[test]
fn two_sound_disks_wait_beside_an_empty_one_since_nothing_tells_them_from_old_ones() {
    for (old, places) in [0, 1].into_iter().flat_map(|old| ORDERS.map(|places| (old, places))) {
        for (pause, keeps_high_water) in [(millis(100), true), (seconds(6), false)] {
            let mut cluster = beside_an_empty_disk(pause, old, places, keeps_high_water);
            assert!(!cluster.is_readable());
            cluster.assert_blocked_by("loses nothing unless both are old copies");
            let written = cluster.members.values().map(|it| it.state(SHARD).log.last()).max().unwrap();
            crate::recovery::recover(&mut cluster, false);
            cluster.run_until(Cluster::is_writable);
            assert!(primary_has(&cluster, written));
        }
    }
}

#[test]
fn commits_are_recorded_within_two_seconds() {
    beside_an_empty_disk(seconds(2), 2, ORDERS[1], false).assert_blocked_by("on old disks");
}

#[test]
fn two_disks_that_lack_only_the_last_moments_writes_wait_beside_an_empty_one_under_any_leader() {
    let mut cluster = beside_an_empty_disk(millis(30), 2, ORDERS[1], false);
    assert!(!cluster.is_readable());
    cluster.change_leader();
    cluster.run_for(seconds(60));
    assert!(!cluster.is_readable());
}

/// A write is taken while there is no leader, and the power fails 3 s later. The replicas boot long before the rest.
fn serves_after_an_outage(old: usize, gives_up_third: bool) -> bool {
    let mut cluster = Cluster::new(&[2; 5], 1, MIB);
    let replicas = Vec::from_iter(cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member));
    cluster.run_for(seconds(2));
    let disks = Vec::from_iter(replicas.iter().map(|member| cluster.store(*member).disk().clone()));
    cluster.lose_leader(seconds(10));
    cluster.write_after(0, millis(1));
    cluster.run_for(seconds(3));
    cluster.ids().into_iter().for_each(|member| cluster.stop(member));
    for (member, disk) in replicas.iter().zip(disks).take(old) {
        cluster.member(*member).disk = disk;
        cluster.member(*member).neighbours_commits.clear();
    }
    let dead = BTreeSet::from_iter(gives_up_third.then_some(replicas[2]));
    for members in [replicas, cluster.ids()] {
        members.into_iter().filter(|it| !dead.contains(it)).for_each(|member| cluster.start(member));
        cluster.run_for(seconds(30));
    }
    cluster.change(Change::GiveUp(dead));
    cluster.change_leader();
    cluster.run_for(seconds(30));
    cluster.is_readable()
}

#[test]
fn old_disks_cannot_hide_behind_a_record_that_the_coordinators_were_not_there_to_keep() {
    assert!(serves_after_an_outage(0, false) && serves_after_an_outage(0, true));
    assert!(!serves_after_an_outage(3, false) && !serves_after_an_outage(2, true));
    Guard::switch_off(Some(Guard::NeighboursKeepCommits));
    assert!(serves_after_an_outage(3, false) && serves_after_an_outage(2, true));
}

#[test]
fn a_commit_that_was_recorded_before_a_split_exposes_old_disks_in_both_halves() {
    let (mut cluster, replicas, _) = power_cut_after(seconds(3), 3, ORDERS[0]);
    cluster.change(Change::SplitShards { count: 2 });
    replicas.into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(60));
    assert_eq!(cluster.map.records().filter(|record| record.proposed.is_some()).count(), 2);
    cluster.assert_blocked_by("on old disks");
}

#[test]
fn a_member_that_took_no_part_in_the_lost_epoch_exposes_an_old_map() {
    assert!(!serves_from_an_old_map(millis(0)));
}

#[test]
fn an_old_map_serves_nothing_while_most_members_are_late() {
    assert!(!serves_from_an_old_map(seconds(60)));
    Guard::switch_off(Some(Guard::MostMembersAreHeard));
    assert!(serves_from_an_old_map(seconds(60)));
}

/// Until the first member that knows better starts, which it does this much later than the rest.
fn serves_from_an_old_map(lateness: Duration) -> bool {
    let mut cluster = Cluster::new(&[2; 5], 1, MIB);
    let members = |cluster: &Cluster| {
        let epoch = cluster.epochs().next().unwrap();
        (epoch.primary, Vec::from_iter(epoch.replicas.iter().map(|replica| replica.member)))
    };
    let (old_map, (primary, before)) = (cluster.map.clone(), members(&cluster));
    let old = |member: &MemberId| {
        (*member, cluster.store(*member).disk().clone(), cluster.process(*member).core.map_version())
    };
    let old_disks = Vec::from_iter(before.iter().map(old));
    cluster.kill(primary);
    cluster.run_until(Cluster::is_writable);
    cluster.write_after(0, millis(0));
    cluster.run_for(seconds(1));
    let (_, after) = members(&cluster);

    cluster.ids().into_iter().for_each(|member| cluster.stop(member));
    for (member, disk, map_version) in old_disks {
        (cluster.member(member).disk, cluster.member(member).map_version) = (disk, map_version);
    }
    cluster.change_leader();
    cluster.map = old_map;
    cluster.change_leader();
    let bystander = cluster.ids().into_iter().find(|it| !before.contains(it) && !after.contains(it));
    for member in before {
        cluster.start(member);
        cluster.run_for(millis(100));
    }
    cluster.run_for(lateness);
    let has_served = cluster.is_readable();
    cluster.start(bystander.unwrap());
    cluster.run_for(seconds(30));
    assert!(!cluster.is_readable());
    cluster.assert_blocked_by("came back on old disks");
    has_served
}

/// A stand-in's epoch takes a write. The coordinators restart from a log that has only its proposal, on the machine of one
/// replica, which is rolled back too. Another replica is dead.
fn keeps_a_write_whose_epoch_is_only_proposed() -> bool {
    let mut cluster = Cluster::new(&[2; 5], 1, MIB);
    let replicas = &cluster.epochs().next().unwrap().replicas;
    let [dead, old, left_out] = [0, 1, 2].map(|place| replicas[place].member);
    let snapshot = cluster.store(old).disk().clone();
    cluster.kill(left_out);
    while cluster.map.records().all(|record| record.proposed.is_none()) {
        cluster.run_for(Duration::from_micros(100));
    }
    let mut old_map = cluster.map.clone();
    cluster.run_for(millis(300));
    for _ in 0..20 {
        cluster.write_after(0, millis(0));
        cluster.run_for(millis(20));
    }
    let written = cluster.members[&dead].state(SHARD).log.last();

    for member in cluster.ids() {
        cluster.stop(member);
        cluster.member(member).map_version = 0;
    }
    cluster.member(old).disk = snapshot;
    old_map.resume(ebb_protocol::lineage::after(0, 0), &[(dead, ForgetId(1))].into());
    cluster.change_leader();
    cluster.map = old_map;
    cluster.change_leader();
    cluster.ids().into_iter().filter(|member| *member != dead).for_each(|member| cluster.start(member));
    cluster.run_for(seconds(30));
    let primary = cluster.epochs().next().unwrap().primary;
    cluster.is_writable() && cluster.members[&primary].state(SHARD).log.last().index > written.index
}

#[test]
fn in_a_resumed_quorum_a_proposal_counts_as_if_it_had_served() {
    assert!(keeps_a_write_whose_epoch_is_only_proposed());
    Guard::switch_off(Some(Guard::ProposalsMayHaveServed));
    assert!(!keeps_a_write_whose_epoch_is_only_proposed());
}

fn zone_mates(cluster: &Cluster, member: MemberId) -> Vec<MemberId> {
    let zone = |id: &MemberId| &cluster.members[id].spec.zone;
    cluster.ids().into_iter().filter(|id| zone(id) == zone(&member)).collect()
}

/// Three zones, and the shard's replicas.
fn in_three_zones() -> (Cluster, [MemberId; 3]) {
    let mut cluster = Cluster::new(&[3; 3], 1, MIB);
    cluster.run_for(seconds(3));
    let replicas = [0, 1, 2].map(|place| cluster.epochs().next().unwrap().replicas[place].member);
    (cluster, replicas)
}

fn is_read_only(cluster: &Cluster) -> bool {
    cluster.epochs().all(|epoch| !epoch.takes_writes())
}

/// Stops as soon as it has.
fn answers_a_read_within(cluster: &mut Cluster, time: Duration) -> bool {
    cluster.latencies.clear();
    cluster.read_after(0, millis(0));
    (0..time.as_micros() / 100).any(|_| {
        cluster.run_for(Duration::from_micros(100));
        !cluster.latencies.is_empty()
    })
}

/// After a power cut that leaves only the notes which were synced.
fn may_restart(cluster: &Cluster, map: &ClusterMap, dead: &[MemberId]) -> bool {
    let alive = map.disks().filter(|(spec, _)| !dead.contains(&spec.id));
    map.may_resume(
        &alive.map(|(spec, disk)| (spec.id, (disk, cluster.members[&spec.id].synced_map_version))).collect(),
    )
}

/// A zone goes down, and the other two replicas serve reads. After a power cut one is dead, and the other's zone is rolled
/// back. Gives whether the quorum would restart from a map without that epoch, and from one that only proposes it.
fn forgets_a_read_only_epoch() -> [bool; 2] {
    let (mut cluster, [dead, old, left_out]) = in_three_zones();
    let before = cluster.map.clone();
    assert!(may_restart(&cluster, &before, &[dead]));
    zone_mates(&cluster, left_out).into_iter().for_each(|member| cluster.kill(member));
    let mut proposing = before.clone();
    while !is_read_only(&cluster) {
        proposing = cluster.map.clone();
        cluster.run_for(Duration::from_micros(100));
    }
    assert!(answers_a_read_within(&mut cluster, millis(50)));
    zone_mates(&cluster, old).into_iter().for_each(|member| cluster.member(member).synced_map_version = 0);
    [before, proposing].map(|map| may_restart(&cluster, &map, &[dead]))
}

#[test]
fn no_resumed_quorum_forgets_an_epoch_that_served_reads() {
    assert_eq!(forgets_a_read_only_epoch(), [false, false]);
    Guard::switch_off(Some(Guard::ShortEpochsAreNoted));
    assert_eq!(forgets_a_read_only_epoch(), [true, true]);
}

/// All are down but two replicas, whose machines have the coordinators' majority, and newcomers take their places. Gives
/// whether a write is taken, though the map from before would restart with one of the two dead and the other rolled back.
fn forgets_a_write_on_a_newcomer() -> bool {
    let mut cluster = Cluster::new(&[1; 5], 1, MIB);
    cluster.run_for(seconds(3));
    let (before, replicas) = (cluster.map.clone(), &cluster.epochs().next().unwrap().replicas);
    let [dead, old] = [0, 1].map(|place| replicas[place].member);
    let others = Vec::from_iter(cluster.ids().into_iter().filter(|it| ![dead, old].contains(it)));
    others.iter().for_each(|member| cluster.kill(*member));
    cluster.grow(&[1; 5]);
    cluster.run_for(seconds(10));
    let is_written = cluster.is_writable();
    cluster.member(old).synced_map_version = 0;
    assert!(may_restart(&cluster, &before, &[dead]));
    if !is_written {
        cluster.assert_blocked_by("`ebb forget`");
        cluster.change(Change::GiveUp(others.into_iter().collect()));
        assert!(cluster.run_until(Cluster::is_writable) < seconds(2));
    }
    is_written
}

#[test]
fn no_resumed_quorum_forgets_a_member_that_took_writes() {
    assert!(!forgets_a_write_on_a_newcomer());
    Guard::switch_off(Some(Guard::NewMembersAreNoted));
    assert!(forgets_a_write_on_a_newcomer());
}

#[test]
fn three_zones_are_enough_to_let_newcomers_in_though_most_members_are_down() {
    let mut cluster = Cluster::new(&[3; 5], 1, MIB);
    cluster.run_for(seconds(3));
    let epoch = cluster.epochs().next().unwrap().clone();
    cluster.ids().into_iter().filter(|it| epoch.replica(*it).is_none()).for_each(|it| cluster.kill(it));
    cluster.grow(&[3; 5]);
    cluster.run_for(seconds(1));
    cluster.kill(epoch.replicas[2].member);
    assert!(cluster.run_until(Cluster::is_writable) < seconds(1));
}

#[test]
fn no_leaver_passes_a_proof_until_the_rest_can_let_a_newcomer_in() {
    let mut cluster = Cluster::new(&[2, 2, 1], 1, MIB);
    cluster.run_for(seconds(3));
    let epoch = cluster.epochs().next().unwrap().clone();
    let leavers = BTreeSet::from_iter(cluster.ids().into_iter().filter(|it| epoch.replica(*it).is_none()));
    cluster.exclude(&leavers);
    cluster.kill(cluster.in_zone('c')[0]);
    let prove = AdminRequest::Prove { fence: cluster.observe().fence, leavers: leavers.clone() };
    assert!(matches!(cluster.request(prove), AdminReply::Proved(_)));
    leavers.into_iter().for_each(|member| cluster.kill(member));
    cluster.grow(&[0, 0, 1]);
    assert!(
        cluster.run_until(|it| it.epochs().all(|it| it.takes_writes() && it.number > epoch.number))
            < seconds(5)
    );
}

/// As `forgets_a_read_only_epoch`, but the dead one's zone mates are down, and lost commits take their weight away.
fn forgets_a_read_only_epoch_among_fewer_members() -> bool {
    let (mut cluster, [dead, old, left_out]) = in_three_zones();
    let before = cluster.map.clone();
    let leavers = BTreeSet::from_iter(zone_mates(&cluster, dead).into_iter().filter(|it| *it != dead));
    zone_mates(&cluster, left_out).iter().chain(&leavers).for_each(|member| cluster.kill(*member));
    cluster.exclude(&leavers);
    cluster.run_for(seconds(60));
    let has_answered = answers_a_read_within(&mut cluster, millis(50));
    zone_mates(&cluster, old).into_iter().for_each(|member| cluster.member(member).synced_map_version = 0);
    has_answered && may_restart(&cluster, &before, &[dead])
}

#[test]
fn no_resumed_quorum_forgets_an_epoch_that_a_later_majority_noted() {
    assert!(!forgets_a_read_only_epoch_among_fewer_members());
    Guard::switch_off(Some(Guard::NewMembersAreNoted));
    assert!(forgets_a_read_only_epoch_among_fewer_members());
}

/// The log that is left is a deposed leader's, and ends in as many commands as one can have on their way.
fn forgets_a_read_only_epoch_beside_uncommitted_commands() -> bool {
    let (mut cluster, [dead, old, left_out]) = in_three_zones();
    let mut deposed = cluster.map.clone();
    for _ in 0..3 {
        deposed.apply(Command::bootstrap(cluster.members[&dead].spec.clone(), u64::MAX));
    }
    zone_mates(&cluster, left_out).into_iter().for_each(|member| cluster.stop(member));
    cluster.change_leader();
    cluster.run_until(is_read_only);
    assert!(answers_a_read_within(&mut cluster, millis(50)));
    zone_mates(&cluster, old).into_iter().for_each(|member| cluster.member(member).synced_map_version = 0);
    may_restart(&cluster, &deposed, &[dead])
}

#[test]
fn commands_that_were_never_committed_dont_pass_for_those_that_were_noted() {
    assert!(!forgets_a_read_only_epoch_beside_uncommitted_commands());
    Guard::switch_off(Some(Guard::NotesPassUncommittedVersions));
    assert!(forgets_a_read_only_epoch_beside_uncommitted_commands());
}

#[test]
fn a_read_only_epoch_waits_for_most_notes_and_gives_way_to_one_that_needs_none() {
    for (hung, answers) in [(1, true), (2, false)] {
        let (mut cluster, [primary, _, left_out]) = in_three_zones();
        for member in zone_mates(&cluster, primary).into_iter().take(hung) {
            cluster.member(member).notes_hang = true;
        }
        let zone = zone_mates(&cluster, left_out);
        zone.iter().for_each(|member| cluster.kill(*member));
        cluster.run_for(seconds(10));
        assert!(is_read_only(&cluster));
        assert_eq!(answers_a_read_within(&mut cluster, millis(50)), answers);
        cluster.change_leader();
        cluster.run_for(seconds(5));
        assert_eq!(answers_a_read_within(&mut cluster, millis(50)), answers);
        zone.iter().for_each(|member| cluster.start(*member));
        assert!(cluster.run_until(Cluster::is_writable) < seconds(2));
    }
}

#[test]
fn a_resumed_map_waits_for_every_member_that_is_not_given_up() {
    let (mut cluster, [dead, ..]) = in_three_zones();
    let late = zone_mates(&cluster, dead);
    cluster.ids().into_iter().for_each(|member| cluster.stop(member));
    cluster.change_leader();
    cluster.map.resume(ebb_protocol::lineage::after(0, 0), &[(dead, ForgetId(1))].into());
    cluster.change_leader();
    cluster.ids().into_iter().filter(|it| !late.contains(it)).for_each(|member| cluster.start(member));
    for member in late.into_iter().filter(|it| *it != dead) {
        cluster.run_for(seconds(60));
        assert!(!cluster.is_readable());
        cluster.start(member);
    }
    cluster.run_until(Cluster::is_writable);
}

#[test]
fn a_machine_that_the_quorum_resumed_without_sets_its_copy_aside() {
    let (mut cluster, [.., late], _) = power_cut(0);
    let others = Vec::from_iter(cluster.ids().into_iter().filter(|member| *member != late));
    others.iter().for_each(|member| cluster.stop(*member));
    cluster.change_leader();
    cluster.map.resume(ebb_protocol::lineage::after(0, 0), &[(late, ForgetId(1))].into());
    cluster.change_leader();
    others.iter().for_each(|member| cluster.start(*member));
    cluster.run_until(Cluster::is_whole);
    cluster.start(late);
    cluster.run_for(seconds(10));
    cluster.settle();
    assert_eq!(cluster.store(late).set_aside.len(), 1);
}
