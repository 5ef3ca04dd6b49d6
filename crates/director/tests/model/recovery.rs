//! `ebb recover`: too few disks are left, or the coordinators start again from an old log or from none.

use std::collections::{BTreeMap, BTreeSet};

use ebb_director::ClusterMap;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, Inventory, Policy, Refusal};
use ebb_protocol::control::{Obstacle, Report, ShardNews};
use ebb_protocol::log::Position;
use ebb_protocol::map::{Epoch, Proposal};
use ebb_protocol::recovery::{Impasse, Impasses, Ruling, Survey, best_copy};
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, GIB, MIB, millis, seconds};

const SHARDS: u32 = 16;

fn restart_quorum(cluster: &mut Cluster, mut map: ClusterMap) {
    let members = cluster.members.values().map(|member| member.spec.clone()).collect();
    map.restart(0, Inventory { members, shards: SHARDS, ..Inventory::default() });
    cluster.change_leader();
    cluster.map = map;
    cluster.change_leader();
}

#[test]
fn a_side_that_was_given_up_stops_serving_once_it_meets_the_other() {
    let mut cluster = Cluster::new(&[2; 3], SHARDS, MIB);
    let (map, first) = (cluster.map.clone(), cluster.pick(&[1; 3]));
    let second = &BTreeSet::from_iter(cluster.ids()) - &first;
    let serving = |cluster: &Cluster, side: &BTreeSet<MemberId>| {
        let serves = |shard| side.iter().any(|it| cluster.process(*it).core.is_serving(ShardId(shard)));
        (0..SHARDS as u16).filter(|shard| serves(*shard)).count()
    };
    for (lineage, far) in [(100 << 32, &second), (200 << 32, &first)] {
        for id in cluster.ids() {
            cluster.member(id).frozen = far.contains(&id);
        }
        let members = cluster.members.values().map(|member| member.spec.clone()).collect();
        cluster.change_leader();
        cluster.map = map.clone();
        cluster.map.restart(0, Inventory { members, shards: SHARDS, lineage, ..Inventory::default() });
        cluster.change_leader();
        cluster.run_for(seconds(30));
        cluster.request(AdminRequest::SwitchedOff(far.clone()));
        let rulings = plan(&mut cluster);
        assert_eq!(cluster.request(AdminRequest::Recover { rulings, needed: Vec::new() }), AdminReply::Done);
        cluster.run_for(seconds(10));
    }
    assert!(serving(&cluster, &first) > 0 && serving(&cluster, &second) > 0);
    first.iter().for_each(|id| cluster.member(*id).frozen = false);
    cluster.run_for(seconds(10));
    cluster.assert_blocked_by("two recoveries");
    assert_eq!([&first, &second].map(|side| serving(&cluster, side)), [0; 2]);
}

/// What each shard that is at an impasse would go on from, if the members that are down are given up.
#[track_caller]
fn plan(cluster: &mut Cluster) -> Vec<Ruling> {
    let AdminReply::Impasses(Impasses { sharding, shards, .. }) = cluster.request(AdminRequest::Impasses)
    else {
        panic!("the leader is not ready")
    };
    let running = cluster.members.iter().filter(|(_, member)| member.runs());
    let running = running.filter_map(|(id, member)| Some((*id, member.process.as_ref()?)));
    let surveys = Vec::from_iter(running.map(|(id, process)| (id, Survey::of(process.core.store()))));
    let ruling = |Impasse { record, .. }| {
        let copies =
            surveys.iter().filter_map(|(id, survey)| Some((*id, survey.copy_of(record.id, sharding)?)));
        let copies = Vec::from_iter(copies);
        let best = best_copy(&Vec::from_iter(copies.iter().map(|(id, copy)| (*id, copy))));
        let active = record.active.map(|active| active.epoch.number);
        Ruling {
            shard: record.id,
            active,
            decision: best.decision(),
            via: best.via,
            lost: Default::default(),
        }
    };
    shards.into_iter().map(ruling).collect()
}

fn submit(cluster: &mut Cluster, rulings: Vec<Ruling>) -> AdminReply {
    let sources = rulings.iter().filter_map(|ruling| ruling.decision.source);
    let needed = sources.map(|source| cluster.members[&source].spec.clone()).collect();
    cluster.request(AdminRequest::Recover { rulings, needed })
}

#[track_caller]
pub fn recover(cluster: &mut Cluster, dry_run: bool) -> Vec<Ruling> {
    let rulings = plan(cluster);
    if !dry_run {
        assert_eq!(submit(cluster, rulings.clone()), AdminReply::Done);
    }
    rulings
}

fn holdings(cluster: &Cluster) -> BTreeMap<MemberId, Vec<ShardId>> {
    cluster.ids().into_iter().map(|id| (id, cluster.process(id).core.store().shards())).collect()
}

/// Three members hand everything over to three new ones, and keep their old files. Also returns the earlier map.
fn moved_cluster() -> (Cluster, ClusterMap) {
    let mut cluster = Cluster::new(&[1; 3], SHARDS, MIB);
    let (old_map, leavers) = (cluster.map.clone(), cluster.pick(&[1; 3]));
    cluster.grow(&[1; 3]);
    cluster.exclude(&leavers);
    cluster.settle();
    (cluster, old_map)
}

#[test]
fn without_witnesses_only_recover_goes_on() {
    let mut cluster = Cluster::new(&[1; 3], 16, MIB);
    cluster.ids().into_iter().for_each(|member| cluster.kill(member));
    cluster.start(MemberId(1));
    cluster.grow(&[0, 1, 1]);
    cluster.run_for(seconds(30));
    cluster.assert_blocked_by(
        "too few replicas can vouch for the latest writes after a reboot; waiting for {member:",
    );

    let at_risk = recover(&mut cluster, true);
    assert_eq!(at_risk.iter().filter(|shard| shard.decision.source == Some(MemberId(1))).count(), 16);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.observe().shards.writable, 0);
    recover(&mut cluster, false);
    cluster.settle();
}

#[test]
fn a_recovered_shard_takes_no_writes_until_three_zones_have_its_tree() {
    for wiped_return in [false, true] {
        let mut cluster = Cluster::new(&[1; 6], 1, GIB);
        let replicas = Vec::from_iter(cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member));
        cluster.kill(replicas[0]);
        replicas[1..].iter().for_each(|member| cluster.wipe(*member));
        replicas.iter().take(if wiped_return { 3 } else { 1 }).for_each(|member| cluster.start(*member));
        cluster.run_for(seconds(5));
        assert_eq!(recover(&mut cluster, false).len(), 1);
        cluster.run_until(Cluster::is_readable);
        assert!(!cluster.is_writable());
        cluster.run_until(Cluster::is_writable);
        assert_eq!(cluster.epochs().next().unwrap().full_copies(), 3);

        // From then on, stand-ins serve as ever.
        let follower = cluster.epochs().flat_map(|it| &it.replicas).last().unwrap().member;
        cluster.kill(follower);
        assert!(cluster.run_until(Cluster::is_writable) < seconds(2));
        assert_eq!(cluster.epochs().next().unwrap().full_copies(), 2);
    }
}

#[test]
fn a_recovered_shard_does_not_count_trees_that_were_dropped_unreported() {
    let mut cluster = Cluster::new(&[1; 3], 1, GIB);
    let map = cluster.map.clone();
    restart_quorum(&mut cluster, map);
    cluster.run_for(seconds(5));
    [2, 3].into_iter().for_each(|id| cluster.store(MemberId(id)).discard(ShardId(0)));
    assert_eq!(recover(&mut cluster, false).len(), 1);
    cluster.run_until(Cluster::is_writable);
    assert_eq!(cluster.epochs().next().unwrap().full_copies(), 3);
}

#[test]
fn no_copy_goes_on_from_a_member_whose_history_a_recovery_gave_up() {
    let mut cluster = Cluster::new(&[1; 3], 1, 100 * GIB);
    let leavers = cluster.pick(&[0, 0, 1]);
    cluster.grow(&[0, 0, 1]);
    cluster.exclude(&leavers);
    let orders = |cluster: &Cluster| cluster.map.records().next().unwrap().copies.clone();
    cluster.run_until(|cluster| !orders(cluster).is_empty());
    let source = orders(&cluster)[0].from;
    let others = Vec::from_iter([1, 2, 3].map(MemberId).into_iter().filter(|it| *it != source));
    [source, others[0]].into_iter().for_each(|member| cluster.kill(member));
    cluster.wipe(others[1]);
    others.iter().for_each(|member| cluster.start(*member));
    cluster.run_for(seconds(5));
    assert!(orders(&cluster).iter().any(|order| order.from == source));
    assert_eq!(recover(&mut cluster, false).len(), 1);
    cluster.run_until(Cluster::is_readable);
    assert!(orders(&cluster).iter().all(|order| order.from != source));
    cluster.start(source);
    cluster.run_until(Cluster::is_writable);
}

#[test]
fn the_drain_rate_yields_until_a_recovered_shard_takes_writes() {
    let mut cluster = Cluster::new(&[1; 3], 1, GIB);
    cluster.set_policy(Policy { drain_rate: Some(MIB), ..Policy::default() });
    cluster.kill(MemberId(1));
    [2, 3].into_iter().for_each(|id| cluster.wipe(MemberId(id)));
    cluster.ids().into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(5));
    assert_eq!(recover(&mut cluster, false).len(), 1);
    let cap = |cluster: &Cluster| cluster.process(MemberId(2)).told.pace;
    cluster.run_until(|cluster| cap(cluster).is_none());
    assert!(cluster.run_until(Cluster::is_writable) < seconds(60));
    cluster.run_for(seconds(1));
    assert_eq!(cap(&cluster), Some(MIB));
}

#[test]
fn a_restarted_quorum_lets_shards_serve_reads_but_no_writes_until_it_has_more_voters() {
    let mut cluster = Cluster::new(&[1; 5], SHARDS, MIB);
    let mut map = cluster.map.clone();
    map.set_quorum([MemberId(1)].into(), [].into());
    restart_quorum(&mut cluster, map);
    cluster.run_for(seconds(5));
    recover(&mut cluster, false);
    cluster.run_for(seconds(30));
    let changes = cluster.epoch_changes();
    cluster.run_for(seconds(30));
    assert!(cluster.is_readable() && cluster.epoch_changes() == changes);
    assert_eq!(cluster.observe().shards.writable, 0);
    cluster.assert_blocked_by("until the other coordinators are seated");

    cluster.map.set_quorum([1, 2, 3].map(MemberId).into(), [].into());
    assert!(cluster.run_until(Cluster::is_writable) < seconds(3));
    cluster.settle();
}

#[test]
fn two_holders_that_both_have_a_fault_do_not_take_turns_to_lead() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let (lost, holders) = (cluster.epochs().next().unwrap().primary, cluster.ids());
    holders.iter().for_each(|member| cluster.kill(*member));
    let holders = Vec::from_iter(holders.into_iter().filter(|member| *member != lost));
    holders.iter().for_each(|member| cluster.start(*member));
    let proposed = |cluster: &Cluster| cluster.map.records().next().unwrap().proposed.clone().unwrap().epoch;
    cluster.run_for(seconds(10));
    let first = proposed(&cluster);
    for holder in holders {
        let news = ShardNews::Stuck(Obstacle::Unconnected(holder));
        let epoch = proposed(&cluster);
        cluster.report(epoch.primary, Report::Shard { shard: ShardId(0), epoch: epoch.number, news });
        cluster.run_for(seconds(1));
    }
    cluster.run_for(seconds(5));
    assert!(proposed(&cluster).number <= first.number + 3, "{:?}", proposed(&cluster));
    cluster.assert_blocked_by("too few replicas can vouch");
}

#[test]
fn a_copy_that_came_in_just_as_its_primary_was_lost_needs_no_recovery() {
    let (mut cluster, shard) = (Cluster::new(&[1; 5], 1, GIB), ShardId(0));
    let followers = |cluster: &Cluster| {
        let epoch = cluster.epochs().next().unwrap();
        Vec::from_iter(epoch.replicas.iter().map(|it| it.member).filter(|member| *member != epoch.primary))
    };
    followers(&cluster).into_iter().for_each(|member| cluster.wipe(member));
    cluster.run_for(seconds(2));
    let (primary, stand_in) = (cluster.epochs().next().unwrap().primary, followers(&cluster)[0]);

    assert!(!cluster.members[&stand_in].is_full(shard));
    let copy = cluster.store(primary).export(shard, 0).unwrap();
    cluster.store(stand_in).install(shard, copy);
    let last = cluster.members[&stand_in].state(shard).log.last();
    let (epoch, news) = (last.epoch, ShardNews::Installed { last });
    cluster.report(stand_in, Report::Shard { shard, epoch, news });
    cluster.wipe(primary);
    cluster.run_until(|cluster| cluster.epochs().all(|epoch| epoch.primary == stand_in));
}

#[test]
fn with_no_copy_left_recover_starts_a_shard_again() {
    let mut cluster = Cluster::new(&[1; 3], 16, MIB);
    cluster.ids().into_iter().for_each(|member| cluster.wipe(member));
    cluster.ids().into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.observe().shards.writable, 0, "empty disks never pass for a new cluster");
    recover(&mut cluster, false);
    cluster.settle();
}

#[test]
fn a_shard_that_recover_gives_to_a_member_once_damaged_gets_its_copies_back() {
    let (mut cluster, shard) = (Cluster::new(&[1; 3], 1, MIB), ShardId(0));
    for member in cluster.ids() {
        // As earlier releases left a damaged replica: with its log, and no tree.
        let store = cluster.store(member);
        let last = store.state(shard).log.last();
        store.discard(shard);
        store.start_log(shard, last);
        cluster.report(member, Report::Shard { shard, epoch: 1, news: ShardNews::Damaged });
    }
    cluster.run_for(seconds(30));
    assert_eq!(recover(&mut cluster, false).len(), 1);
    cluster.settle();
    assert_eq!(cluster.observe().shards.fully_replicated, 1);
}

#[test]
fn from_an_old_log_or_none_shards_go_on_from_the_newest_copies() {
    for has_log in [true, false] {
        let (mut cluster, old_map) = moved_cluster();
        // The leavers escorted the move, so their logs reach its epoch. A restart makes their copies the older ones.
        cluster.restart_all(millis(0));
        cluster.settle();
        let before = holdings(&cluster);
        restart_quorum(&mut cluster, if has_log { old_map } else { ClusterMap::default() });
        cluster.run_for(seconds(30));
        cluster.assert_blocked_by("restarted by force, and can't prove the latest state");
        assert_eq!(holdings(&cluster), before, "nothing is dropped or begun until a person asks");

        assert_eq!(recover(&mut cluster, false).len(), SHARDS as usize);
        let proposals =
            Vec::from_iter(cluster.map.records().map(|record| record.proposed.clone().unwrap().epoch));
        assert_eq!(proposals.len(), SHARDS as usize);
        for epoch in proposals {
            assert!(epoch.number > 1 << 32);
            assert_eq!(epoch.replicas.iter().filter(|it| it.full && it.member > MemberId(3)).count(), 3);
        }
        cluster.change_leader();
        cluster.settle();
    }
}

#[test]
fn a_restarted_quorum_waits_for_members_that_its_log_never_knew() {
    let (mut cluster, old_map) = moved_cluster();
    (4..=6).for_each(|member| cluster.kill(MemberId(member)));
    restart_quorum(&mut cluster, old_map);
    cluster.run_for(seconds(5));
    assert!(matches!(cluster.request(AdminRequest::Impasses), AdminReply::Refused(_)));
    cluster.start(MemberId(5));
    cluster.run_for(seconds(6));
    let at_risk = recover(&mut cluster, true);
    assert_eq!(
        at_risk.iter().filter(|shard| shard.decision.source == Some(MemberId(5))).count(),
        SHARDS as usize
    );
}

#[test]
fn a_restarted_quorum_uses_no_id_or_epoch_that_it_has_forgotten() {
    let (mut cluster, old_map) = moved_cluster();
    (4..=6).for_each(|member| cluster.kill(MemberId(member)));
    cluster.members.retain(|id, _| id.0 <= 3);
    let mut newest_epoch = 0;
    for _ in 0..3 {
        restart_quorum(&mut cluster, old_map.clone());
        cluster.run_for(seconds(2));
        assert!(cluster.observe().last_member > MemberId(6));
        recover(&mut cluster, false);
        cluster.settle();
        assert!(cluster.epochs().all(|epoch| epoch.number > newest_epoch));
        newest_epoch = cluster.epochs().map(|epoch| epoch.number).max().unwrap();
    }
}

#[test]
fn no_leaver_passes_a_proof_on_what_a_restarted_quorum_remembers_of_it() {
    let (mut cluster, _) = moved_cluster();
    let leavers = BTreeSet::from([MemberId(1)]);
    restart_quorum(&mut cluster, ClusterMap::default());
    cluster.exclude(&leavers);
    cluster.run_for(millis(2000));
    let prove = |cluster: &mut Cluster| cluster.try_change(Change::ProveAndRetire(leavers.clone()));
    assert!(matches!(prove(&mut cluster), AdminReply::Refused(_)));

    cluster.kill(MemberId(1));
    cluster.change_leader();
    cluster.run_for(seconds(11));
    recover(&mut cluster, false);
    cluster.settle();
    let all = [(MemberId(1), SHARDS as usize)];
    assert!(matches!(prove(&mut cluster), AdminReply::Proved(proof) if proof.leavers == all));
}

/// After a move, each shard takes a write that the leavers lack. Then `lost` members die, and the quorum restarts.
fn restarted_in_the_epoch_of_a_move(has_log: bool, lost: &[u32]) -> Cluster {
    let (mut cluster, old_map) = moved_cluster();
    for shard in 0..SHARDS as u16 {
        let slot = *cluster.map.sharding().slots(ShardId(shard)).start();
        cluster.write_after(slot, millis(0));
    }
    cluster.step();
    lost.iter().for_each(|member| cluster.kill(MemberId(*member)));
    restart_quorum(&mut cluster, if has_log { old_map } else { ClusterMap::default() });
    cluster.run_for(seconds(30));
    cluster
}

fn keys_on_primaries(cluster: &Cluster) -> u64 {
    let primaries = (0..).zip(cluster.epochs().map(|epoch| epoch.primary));
    primaries.map(|(shard, id)| cluster.process(id).core.store().usage(ShardId(shard)).keys).sum()
}

#[test]
fn one_replica_is_enough_for_recover_to_keep_the_writes_that_a_moves_escorts_lack() {
    for has_log in [true, false] {
        for lost in [&[][..], &[4], &[4, 5], &[4, 6], &[5, 6]] {
            let mut cluster = restarted_in_the_epoch_of_a_move(has_log, lost);
            recover(&mut cluster, false);
            cluster.run_for(seconds(30));
            assert_eq!(keys_on_primaries(&cluster), u64::from(SHARDS), "without {lost:?}");
        }
    }
}

#[test]
fn recover_warns_of_every_shard_that_has_one_replica_left_besides_a_moves_escorts() {
    let mut cluster = restarted_in_the_epoch_of_a_move(true, &[4, 6]);
    assert_eq!(recover(&mut cluster, true).len(), SHARDS as usize);
}

#[test]
fn recover_warns_of_every_shard_whose_replicas_are_all_lost_though_its_old_copies_agree() {
    for has_log in [true, false] {
        for fate in ["dead", "wiped", "forgotten"] {
            let mut cluster = restarted_in_the_epoch_of_a_move(has_log, &[4, 5, 6]);
            if fate == "wiped" {
                for member in (4..=6).map(MemberId) {
                    cluster.wipe(member);
                    cluster.start(member);
                }
            } else if fate == "forgotten" {
                cluster.members.retain(|id, _| id.0 <= 3);
                restart_quorum(&mut cluster, ClusterMap::default());
            }
            cluster.run_for(seconds(30));
            assert_eq!(recover(&mut cluster, true).len(), SHARDS as usize, "{fate}");
            recover(&mut cluster, false);
            cluster.run_for(seconds(30));
            assert_eq!(keys_on_primaries(&cluster), 0, "every shard did lose its write");
        }
    }
}

/// Each shard has a key, and only member 1 is left of its replicas.
fn down_to_one_holder() -> Cluster {
    let mut cluster = Cluster::new(&[1; 3], SHARDS, MIB);
    for shard in 0..SHARDS as u16 {
        let slot = *cluster.map.sharding().slots(ShardId(shard)).start();
        cluster.write_after(slot, millis(0));
    }
    cluster.run_for(seconds(1));
    cluster.ids().into_iter().for_each(|member| cluster.kill(member));
    cluster.start(MemberId(1));
    cluster.grow(&[1; 3]);
    cluster.run_for(seconds(30));
    cluster
}

#[test]
fn a_shard_waits_for_the_source_that_was_decided_on_and_never_starts_empty() {
    let mut cluster = down_to_one_holder();
    let rulings = plan(&mut cluster);
    // It stops before it hears of the decision.
    cluster.disturb(MemberId(1), |member| member.frozen = true);
    assert_eq!(submit(&mut cluster, rulings), AdminReply::Done);
    cluster.kill(MemberId(1));
    cluster.change_leader();
    cluster.run_for(seconds(30));
    assert_eq!(cluster.observe().shards.writable, 0);
    cluster.assert_blocked_by("`ebb recover` chose the copy on {member:1}, which is down");

    cluster.disturb(MemberId(1), |member| member.frozen = false);
    cluster.start(MemberId(1));
    cluster.run_until(Cluster::is_whole);
    // A primary applies what it has inherited only once it hears of the activation.
    cluster.run_for(millis(5));
    assert_eq!(keys_on_primaries(&cluster), u64::from(SHARDS));
}

#[test]
fn a_shard_that_falls_short_of_the_decided_position_waits_for_a_new_decision() {
    let mut cluster = down_to_one_holder();
    let mut rulings = plan(&mut cluster);
    rulings.iter_mut().for_each(|ruling| ruling.decision.position.index += 1);
    assert_eq!(submit(&mut cluster, rulings), AdminReply::Done);
    cluster.run_for(seconds(60));
    assert_eq!(cluster.observe().shards.writable, 0);
    assert_eq!(recover(&mut cluster, false).len(), SHARDS as usize);
    cluster.run_until(Cluster::is_whole);
}

#[test]
fn a_decision_is_void_once_the_shard_has_gone_on_by_itself() {
    let mut cluster = down_to_one_holder();
    let rulings = plan(&mut cluster);
    [2, 3].into_iter().for_each(|member| cluster.start(MemberId(member)));
    cluster.run_until(Cluster::is_whole);
    assert_eq!(submit(&mut cluster, rulings), AdminReply::Refused(Refusal::Conflict));
}

#[test]
fn a_retired_or_forgotten_members_copy_is_used_and_then_needs_a_new_proof() {
    for is_forgotten in [false, true] {
        let (mut cluster, _) = moved_cluster();
        let leavers = BTreeSet::from([MemberId(1)]);
        let prove = |cluster: &mut Cluster| cluster.prove_and_retire(&leavers);
        assert!(matches!(prove(&mut cluster), AdminReply::Proved(_)));
        if is_forgotten {
            assert_eq!(cluster.try_change(Change::Forget(leavers.clone())), AdminReply::Done);
        }
        (2..=6).for_each(|member| cluster.wipe(MemberId(member)));
        (2..=6).for_each(|member| cluster.start(MemberId(member)));
        cluster.run_for(seconds(30));
        let rulings = plan(&mut cluster);
        assert!(rulings.iter().all(|ruling| ruling.decision.source == Some(MemberId(1))));
        assert!(matches!(submit(&mut cluster, rulings.clone()), AdminReply::Refused(Refusal::Waiting(_))));
        cluster.run_for(seconds(5));
        assert!(matches!(prove(&mut cluster), AdminReply::Refused(_)));
        assert_eq!(submit(&mut cluster, rulings), AdminReply::Done);
        cluster.settle();
        assert!(matches!(prove(&mut cluster), AdminReply::Proved(_)));
    }
}

#[test]
fn going_on_from_a_last_copy_is_not_called_harmless_if_it_is_damaged() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    for _ in 0..3 {
        cluster.write_after(0, millis(0));
        cluster.run_for(seconds(1));
    }
    cluster.ids().into_iter().for_each(|member| cluster.kill(member));
    (2..=3).for_each(|member| cluster.wipe(MemberId(member)));
    cluster.ids().into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(30));
    cluster.assert_blocked_by("loses nothing");

    cluster.damage(MemberId(1), ShardId(0));
    assert!(cluster.store(MemberId(1)).has_holes(ShardId(0)));
    cluster.run_for(seconds(30));
    cluster.assert_blocked_by("too few replicas can vouch");
}

/// Everything is stopped, and the map and two of the first shard's replicas are from before a write. Returns its
/// replicas of that time, and the write.
fn put_back_the_map(seed: u64, shards: u32) -> (Cluster, Vec<MemberId>, Position) {
    let mut cluster = Cluster::empty(seed, Default::default()).create(&[2; 5], shards, MIB);
    let replicas = Vec::from_iter(cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member));
    let old_map = cluster.map.clone();
    let old_disks = [replicas[0], replicas[1]].map(|member| (member, cluster.store(member).disk().clone()));
    let old_versions =
        [replicas[0], replicas[1]].map(|member| (member, cluster.process(member).core.map_version()));
    // Only a stand-in will have the write.
    cluster.kill(replicas[2]);
    cluster.run_until(Cluster::is_writable);
    cluster.write_after(0, millis(0));
    cluster.run_for(millis(100));
    let written = cluster.members[&replicas[0]].state(ShardId(0)).log.last();

    cluster.ids().into_iter().for_each(|member| cluster.stop(member));
    old_disks.into_iter().for_each(|(member, disk)| cluster.member(member).disk = disk);
    old_versions.into_iter().for_each(|(member, version)| cluster.member(member).map_version = version);
    cluster.change_leader();
    cluster.map = old_map;
    cluster.change_leader();
    (cluster, replicas, written)
}

#[test]
fn one_high_water_mark_of_a_later_epoch_exposes_a_whole_cluster_of_old_disks() {
    for forced_restarts in [0, 3] {
        let mut cluster = Cluster::new(&[1; 5], SHARDS, MIB);
        let old = |id| (id, cluster.store(id).disk().clone(), cluster.process(id).core.map_version());
        let old_disks = [1, 2, 3, 4, 5].map(MemberId).map(old);
        let old_map = cluster.map.clone();
        for _ in 0..forced_restarts {
            let map = cluster.map.clone();
            restart_quorum(&mut cluster, map);
            cluster.run_for(seconds(5));
            recover(&mut cluster, false);
            cluster.settle();
        }
        cluster.restart_all(millis(0));
        cluster.run_for(seconds(10));
        assert!(!cluster.member(MemberId(5)).process.as_mut().unwrap().core.commits().all().is_empty());
        cluster.ids().into_iter().for_each(|member| cluster.stop(member));
        for (id, disk, map_version) in old_disks {
            let member = cluster.member(id);
            (member.disk, member.map_version, member.high_water) = (disk, map_version, None);
            member.commits.retain(|_, _| id == MemberId(5));
        }
        cluster.change_leader();
        cluster.map = old_map;
        cluster.change_leader();
        // With its high-water marks.
        cluster.ids().into_iter().for_each(|member| (*cluster).start(member));
        cluster.run_for(seconds(30));
        cluster.assert_blocked_by("came back on old disks");

        recover(&mut cluster, false);
        cluster.settle();
        cluster.ids().into_iter().for_each(|member| cluster.kill(member));
        cluster.ids().into_iter().for_each(|member| (*cluster).start(member));
        cluster.run_for(seconds(10));
        assert!(cluster.is_writable());
    }
}

#[test]
fn with_its_stand_ins_away_an_old_map_waits() {
    let (mut cluster, replicas, _) = put_back_the_map(0, 1);
    replicas.into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(30));
    assert!(!cluster.is_readable(), "it goes on without the write");
}

#[test]
fn a_map_that_came_back_on_old_disks_is_found_out_before_any_shard_goes_on_from_it() {
    for seed in 0..20 {
        let (mut cluster, replicas, written) = put_back_the_map(seed, SHARDS);
        for member in replicas.iter().copied().chain(cluster.ids()) {
            if cluster.members[&member].process.is_none() {
                cluster.start(member);
                cluster.run_for(millis(100));
                assert_eq!(cluster.observe().shards.writable, 0, "seed {seed}");
            }
        }
        cluster.run_for(seconds(30));
        cluster.assert_blocked_by("came back on old disks");
        assert_eq!(recover(&mut cluster, false)[0].decision.position, written, "seed {seed}");
        cluster.settle();
        cluster.run_for(seconds(1));
        let primaries = Vec::from_iter(cluster.epochs().map(|epoch| epoch.primary));
        for member in cluster.ids() {
            assert!(cluster.process(member).told.routes.values().eq(&primaries), "seed {seed}");
        }
    }
}

#[test]
fn a_recovery_that_has_taken_no_write_gives_way_to_members_that_have() {
    let mut cluster = Cluster::new(&[2; 5], SHARDS, MIB);
    let (near, far) = (cluster.pick(&[2, 2]), cluster.pick(&[0, 0, 2, 2, 2]));
    near.iter().for_each(|member| cluster.kill(*member));
    cluster.run_until(Cluster::is_whole);
    let shards = Vec::from_iter(cluster.map.records().map(|record| record.id));
    for shard in &shards {
        let slot = *cluster.map.sharding().slots(*shard).start();
        cluster.write_after(slot, millis(1));
    }
    cluster.run_for(seconds(1));
    let end = |(shard, epoch): (ShardId, &Epoch)| cluster.members[&epoch.primary].state(shard).log.last();
    let written = Vec::from_iter(shards.into_iter().zip(cluster.epochs()).map(end));

    far.iter().for_each(|member| cluster.kill(*member));
    near.iter().for_each(|member| cluster.start(*member));
    restart_quorum(&mut cluster, ClusterMap::default());
    cluster.run_for(seconds(11));
    cluster.request(AdminRequest::SwitchedOff(far.clone()));
    let mut origins = Vec::from_iter(recover(&mut cluster, false).iter().map(|it| it.decision.position));
    cluster.run_for(seconds(30));
    assert!(cluster.is_readable() && origins.iter().zip(&written).all(|(origin, end)| origin < end));

    for member in far {
        cluster.start(member);
        for _ in 0..3000 {
            cluster.run_for(millis(1));
            for (origin, record) in origins.iter_mut().zip(cluster.map.records()) {
                *origin =
                    record.proposed.as_ref().and_then(Proposal::decision).map_or(*origin, |it| it.position);
            }
        }
    }
    cluster.settle();
    assert_eq!(origins, written);
}
