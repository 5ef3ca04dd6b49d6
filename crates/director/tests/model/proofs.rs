//! The rules that a proof rests on, each with its guard on and off.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::time::Duration;

use ebb_protocol::admin::{AdminReply, AdminRequest, Change, Policy};
use ebb_protocol::guard::Guard;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, MIB, millis, seconds};

fn passes(
    cluster: &mut Cluster,
    leavers: &BTreeSet<MemberId>,
    meanwhile: impl FnOnce(&mut <Cluster as Deref>::Target),
) -> bool {
    let prove = AdminRequest::Prove { fence: cluster.observe().fence, leavers: leavers.clone() };
    matches!(cluster.request_and(prove, meanwhile), AdminReply::Proved(_))
}

fn drain(cluster: &mut Cluster, leavers: &BTreeSet<MemberId>) {
    cluster.exclude(leavers);
    cluster.settle();
    cluster.run_for(seconds(1));
}

/// A shard of the leaver's, and a follower that stays.
fn a_follower(cluster: &Cluster, held: &[ShardId]) -> (ShardId, MemberId) {
    let member = cluster.in_zone('c')[0];
    let follows = |shard: &&ShardId| cluster.epochs().nth(shard.0.into()).unwrap().primary != member;
    (*held.iter().find(follows).unwrap(), member)
}

fn held_by(cluster: &Cluster, member: MemberId) -> Vec<ShardId> {
    cluster.map.records().filter(|record| record.names(member)).map(|record| record.id).collect()
}

#[track_caller]
fn assert_only_without(guard: Guard, happens: fn() -> bool) {
    assert!(!happens());
    Guard::switch_off(Some(guard));
    assert!(happens());
    Guard::switch_off(None);
}

#[test]
fn damage_from_between_two_removals_is_found_before_the_second() {
    assert_only_without(Guard::PassesFollowTheExclusion, || {
        let mut cluster = Cluster::new(&[2, 2, 1], 16, MIB);
        let (shard, member) = (ShardId(0), cluster.in_zone('c')[0]);
        let holder =
            |zone| cluster.in_zone(zone).into_iter().find(|it| held_by(&cluster, *it).contains(&shard));
        let (first, both) = (BTreeSet::from_iter(holder('a')), "ab".chars().filter_map(holder).collect());
        drain(&mut cluster, &first);
        assert!(passes(&mut cluster, &first, |_| {}));

        cluster.store(member).damage(shard);
        cluster.exclude(&both);
        cluster.settle();
        cluster.run_for(seconds(10));
        assert!(passes(&mut cluster, &both, |_| {}));
        cluster.store(member).scrub();
        cluster.store(member).has_holes(shard)
    });
}

/// Whether damage from after a drained leaver's reading is still unknown when its proof passes.
fn stays_damaged_after(wait: impl FnOnce(&mut Cluster, &BTreeSet<MemberId>)) -> bool {
    let mut cluster = Cluster::new(&[2, 1, 1], 16, MIB);
    let (leavers, member) = (cluster.pick(&[1]), cluster.in_zone('c')[0]);
    let shard = held_by(&cluster, *leavers.first().unwrap())[0];
    drain(&mut cluster, &leavers);
    assert!(passes(&mut cluster, &leavers, |_| {}));
    cluster.store(member).damage(shard);
    wait(&mut cluster, &leavers);
    let has_passed = (0..40).any(|_| {
        cluster.run_for(millis(250));
        passes(&mut cluster, &leavers, |_| {})
    });
    assert!(has_passed);
    cluster.store(member).scrub();
    cluster.store(member).has_holes(shard)
}

fn keep_asking(cluster: &mut Cluster, leavers: &BTreeSet<MemberId>, gap: Duration, times: usize) {
    for _ in 0..times {
        passes(cluster, leavers, |_| {});
        cluster.run_for(gap);
    }
}

#[test]
fn replicas_are_read_once_while_the_proof_is_asked_for() {
    assert!(stays_damaged_after(|cluster, leavers| keep_asking(cluster, leavers, millis(250), 80)));
}

#[test]
fn damage_from_before_a_renewed_exclusion_is_found_before_the_proof() {
    assert!(!stays_damaged_after(|cluster, leavers| {
        cluster.change(Change::RenewExclusions(leavers.clone()));
    }));
}

#[test]
fn damage_from_a_time_when_nobody_asked_is_found_before_the_proof() {
    assert!(!stays_damaged_after(|cluster, _| cluster.run_for(seconds(10))));
}

/// See journal/readings-after-a-wait.md.
#[test]
#[should_panic(expected = "the proof misses it")]
fn damage_from_a_wait_of_three_seconds_is_found_before_the_proof() {
    assert!(!stays_damaged_after(|cluster, _| cluster.run_for(seconds(3))), "the proof misses it");
}

#[test]
fn damage_from_the_wait_for_a_short_shard_is_found_before_the_proof() {
    assert!(!stays_damaged_after(|cluster, leavers| {
        let away = cluster.in_zone('b')[0];
        cluster.kill(away);
        keep_asking(cluster, leavers, millis(250), 40);
        cluster.start(away);
    }));
}

#[test]
fn a_new_leader_trusts_no_reading_for_a_leaver_that_was_drained_before_its_time() {
    assert!(!stays_damaged_after(|cluster, _| cluster.change_leader()));
}

#[test]
fn an_operator_that_is_always_slow_needs_two_more_readings_and_not_one_for_each_request() {
    assert!(stays_damaged_after(|cluster, leavers| {
        let member = cluster.in_zone('c')[0];
        keep_asking(cluster, leavers, seconds(8), 4);
        (0..16).for_each(|shard| cluster.store(member).damage(ShardId(shard)));
        keep_asking(cluster, leavers, seconds(8), 4);
    }));
}

#[test]
fn one_long_wait_excuses_no_second_one() {
    assert!(!stays_damaged_after(|cluster, leavers| {
        let member = cluster.in_zone('c')[0];
        cluster.run_for(seconds(30));
        passes(cluster, leavers, |_| {});
        cluster.run_for(seconds(3));
        (0..8).for_each(|shard| cluster.store(member).damage(ShardId(shard)));
        cluster.run_for(seconds(15));
    }));
}

#[test]
fn a_drain_that_stood_still_is_read_again_though_its_leader_changes_before_it_goes_on() {
    // A pause is known to the next leader. A receiver that is down is not.
    for is_paused in [true, false] {
        let mut cluster = Cluster::new(&[2, 1, 1], 16, 1024 * MIB);
        let (leavers, member) = (cluster.pick(&[1]), cluster.in_zone('c')[0]);
        let shard = held_by(&cluster, *leavers.first().unwrap())[0];
        cluster.exclude(&leavers);
        cluster.run_for(seconds(1));
        let receiver = cluster.in_zone('a').into_iter().find(|it| !leavers.contains(it)).unwrap();
        match is_paused {
            true => cluster.set_policy(Policy { paused: true, ..Policy::default() }),
            false => cluster.kill(receiver),
        }
        cluster.run_for(seconds(10));
        cluster.store(member).damage(shard);
        cluster.run_for(seconds(if is_paused { 5 } else { 100 }));
        cluster.change_leader();
        cluster.run_for(seconds(5));
        match is_paused {
            true => cluster.set_policy(Policy::default()),
            false => cluster.start(receiver),
        }
        cluster.settle();
        assert!(passes(&mut cluster, &leavers, |_| {}));
        cluster.store(member).scrub();
        assert!(!cluster.store(member).has_holes(shard), "paused: {is_paused}");
    }
}

#[test]
fn a_leaver_that_is_called_back_frees_no_copy_before_the_replicas_are_read_back() {
    let mut cluster = Cluster::new(&[2, 1, 1], 16, MIB);
    let (leavers, member) = (cluster.pick(&[1]), cluster.in_zone('c')[0]);
    let leaver = *leavers.first().unwrap();
    let held = held_by(&cluster, leaver);
    drain(&mut cluster, &leavers);
    held.iter().for_each(|shard| cluster.store(member).damage(*shard));
    // The pause keeps the shards from moving back.
    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    cluster.exclude(&BTreeSet::new());
    cluster.run_for(seconds(20));
    let freed = Vec::from_iter(held.into_iter().filter(|shard| !cluster.members[&leaver].holds(*shard)));
    cluster.store(member).scrub();
    assert!(!freed.is_empty() && freed.iter().all(|shard| !cluster.store(member).has_holes(*shard)));
}

#[test]
fn replicas_are_read_back_before_the_drain_ends() {
    let mut cluster = Cluster::new(&[2, 1, 1], 16, 1024 * MIB);
    let leavers = cluster.pick(&[1]);
    let (held, member) = (held_by(&cluster, *leavers.first().unwrap()), cluster.in_zone('c')[0]);
    held.iter().for_each(|shard| cluster.store(member).damage(*shard));
    cluster.exclude(&leavers);
    cluster.run_for(millis(300));
    assert!(
        cluster.observe().bytes_left > 0 && held.iter().all(|shard| cluster.store(member).has_holes(*shard))
    );
}

#[test]
fn a_follower_that_cannot_read_its_files_fails_the_proof() {
    for guard in [Guard::OnlyReplicasOnDiskVouch, Guard::EveryReplicaVouches] {
        assert_only_without(guard, || {
            let mut cluster = Cluster::new(&[2, 1, 1], 16, MIB);
            let leavers = cluster.pick(&[1]);
            let held = held_by(&cluster, *leavers.first().unwrap());
            drain(&mut cluster, &leavers);
            let (shard, follower) = a_follower(&cluster, &held);
            cluster.store(follower).compact(shard);
            cluster.store(follower).fail_reads(true);
            passes(&mut cluster, &leavers, |_| {})
        });
    }
}

#[test]
fn a_replica_that_dies_after_it_has_vouched_fails_the_proof() {
    assert_only_without(Guard::VouchersHaveStayed, || {
        let mut cluster = Cluster::new(&[2, 1, 2], 16, MIB);
        let (leavers, zone) = (cluster.pick(&[1]), cluster.in_zone('c'));
        drain(&mut cluster, &leavers);
        // The two share no shard.
        cluster.pause(zone[0], millis(400));
        passes(&mut cluster, &leavers, |cluster| {
            cluster.run_for(millis(200));
            cluster.kill(zone[1]);
        })
    });
}
