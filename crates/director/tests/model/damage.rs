//! Shards that have no sound copy left, for a while or for good.

use ebb_protocol::admin::{AdminReply, AdminRequest, Change};
use ebb_protocol::control::{Report, ShardNews};
use ebb_protocol::slots::{first_rank, rank_of};
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, MIB, seconds};

const SHARD: ShardId = ShardId(0);

fn replicas(cluster: &Cluster) -> Vec<MemberId> {
    cluster.epochs().next().unwrap().replicas.iter().map(|replica| replica.member).collect()
}

/// Makes a hole of one slot.
fn damage_slot(cluster: &mut Cluster, member: MemberId, slot: u16) {
    cluster.store(member).damage_ranks(SHARD, first_rank(slot)..first_rank(slot + 1));
    cluster.store(member).scrub();
}

fn assert_heals(cluster: &mut Cluster) {
    cluster.run_for(seconds(1));
    cluster.settle();
    assert_eq!(cluster.observe().shards.fully_replicated, 1);
    assert!(replicas(cluster).into_iter().all(|member| !cluster.store(member).has_holes(SHARD)));
}

#[test]
fn read_errors_on_every_replica_leave_no_harm_once_they_pass() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    for member in cluster.ids() {
        cluster.store(member).fail_reads(true);
        cluster.store(member).scrub();
    }
    cluster.run_for(seconds(10));
    assert_eq!(cluster.observe().shards.fully_replicated, 0);
    cluster.ids().into_iter().for_each(|member| cluster.store(member).fail_reads(false));
    assert_heals(&mut cluster);
}

#[test]
fn damage_that_has_gone_by_the_time_a_restarted_member_gets_its_map_is_not_held_against_it() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    for member in cluster.ids() {
        cluster.store(member).fail_reads(true);
        cluster.store(member).scrub();
    }
    cluster.run_for(seconds(1));
    cluster.restart_all(seconds(0));
    assert_heals(&mut cluster);
}

#[test]
fn a_shard_heals_when_each_replica_has_another_hole() {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(&[2; 3], 1, MIB);
        let members = replicas(&cluster);
        // Each slot is sound on one replica only.
        for (member, slots) in members.into_iter().zip([[0, 1], [1, 2], [2, 0]]) {
            slots.into_iter().for_each(|slot| damage_slot(&mut cluster, member, slot));
        }
        if restarts {
            cluster.run_for(seconds(1) / 2);
            cluster.restart_all(seconds(20));
        }
        assert_heals(&mut cluster);
    }
}

#[test]
fn a_replica_that_was_away_brings_back_what_the_others_have_lost() {
    for has_a_hole_too in [false, true] {
        let mut cluster = Cluster::new(&[2; 3], 1, MIB);
        let members = replicas(&cluster);
        if has_a_hole_too {
            damage_slot(&mut cluster, members[2], 5);
        }
        members[..2].iter().for_each(|&member| damage_slot(&mut cluster, member, 0));
        cluster.run_for(seconds(1) / 2 * u32::from(has_a_hole_too));
        cluster.kill(members[2]);
        cluster.run_for(seconds(60));
        cluster.assert_blocked_by("damaged");
        assert_eq!(cluster.observe().shards.fully_replicated, 0);
        cluster.start(members[2]);
        assert_heals(&mut cluster);
    }
}

#[test]
fn a_proved_or_retired_leaver_that_restarts_mends_what_all_replicas_have_lost() {
    for retires in [false, true] {
        let mut cluster = Cluster::new(&[2; 3], 1, MIB);
        let leaver = replicas(&cluster)[2];
        cluster.exclude(&[leaver].into());
        cluster.settle();
        cluster.run_for(seconds(5));
        let (fence, leavers) = (cluster.observe().fence, [leaver].into());
        let reply = cluster.request(match retires {
            true => AdminRequest::Change { fence, change: Change::ProveAndRetire(leavers) },
            false => AdminRequest::Prove { fence, leavers },
        });
        assert!(matches!(reply, AdminReply::Proved(_)), "{reply:?}");
        cluster.kill(leaver);
        replicas(&cluster).into_iter().for_each(|member| damage_slot(&mut cluster, member, 0));
        cluster.run_for(seconds(30));
        cluster.assert_blocked_by("damaged");
        cluster.start(leaver);
        assert_heals(&mut cluster);
    }
}

#[test]
fn the_last_copy_serves_around_its_hole_and_is_copied_with_it() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let (members, rank) = (replicas(&cluster), rank_of(b"lost"));
    cluster.store(members[0]).damage_ranks(SHARD, rank..rank + 1);
    members[1..].iter().for_each(|&member| cluster.wipe(member));
    members[1..].iter().for_each(|&member| cluster.start(member));
    cluster.run_for(seconds(60));
    let epoch_changes = cluster.epoch_changes();
    cluster.run_for(seconds(120));
    assert!(cluster.is_writable() && cluster.epoch_changes() == epoch_changes);
    cluster.assert_blocked_by("damaged");
    assert_eq!(cluster.observe().shards.fully_replicated, 0);
    for member in members {
        let store = cluster.store(member);
        assert!(store.get(SHARD, b"lost").is_err() && store.get(SHARD, b"other").is_ok());
    }
}

#[test]
fn a_last_copy_that_knows_of_its_hole_is_copied_too() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let members = replicas(&cluster);
    members[1..].iter().for_each(|&member| cluster.wipe(member));
    damage_slot(&mut cluster, members[0], 0);
    cluster.run_for(seconds(10));
    members[1..].iter().for_each(|&member| cluster.start(member));
    cluster.run_for(seconds(60));
    assert!(members.into_iter().all(|member| cluster.store(member).get(SHARD, b"other").is_ok()));
}

#[test]
fn copies_that_arrive_after_their_source_has_found_damage_take_over() {
    let mut cluster = Cluster::new(&[1; 3], 1, 512 * MIB);
    let members = replicas(&cluster);
    members[1..].iter().for_each(|&member| cluster.wipe(member));
    members[1..].iter().for_each(|&member| cluster.start(member));
    cluster.run_until(|cluster| cluster.totals.copied_bytes > 0);
    cluster.damage(members[0], SHARD);
    assert_heals(&mut cluster);
}

#[test]
fn a_primary_without_a_tree_hands_over_and_is_refilled() {
    let mut cluster = Cluster::new(&[2; 3], 1, MIB);
    let primary = cluster.epochs().next().unwrap().primary;
    // As earlier releases left a damaged replica: with its log, and no tree.
    let store = cluster.store(primary);
    let last = store.state(SHARD).log.last();
    store.discard(SHARD);
    store.start_log(SHARD, last);
    cluster.report(primary, Report::Shard { shard: SHARD, epoch: 1, news: ShardNews::Damaged });
    cluster.run_until(|cluster| cluster.epochs().next().unwrap().primary != primary);
    cluster.settle();
    assert_eq!(cluster.totals.copied_bytes, cluster.sizes[0]);
}
