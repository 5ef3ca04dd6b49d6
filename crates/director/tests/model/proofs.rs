//! The rules that a proof rests on, each with its guard on and off.

use std::collections::BTreeSet;
use std::ops::Deref;

use ebb_protocol::admin::{AdminReply, AdminRequest, Change};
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

#[test]
fn damage_from_before_a_renewed_exclusion_is_found_before_the_proof() {
    let stays_damaged = |renews: bool| {
        let mut cluster = Cluster::new(&[2, 2, 1], 16, MIB);
        let (leavers, member) = (cluster.pick(&[1]), cluster.in_zone('c')[0]);
        let shard = held_by(&cluster, *leavers.first().unwrap())[0];
        drain(&mut cluster, &leavers);
        cluster.store(member).damage(shard);
        if renews {
            cluster.change(Change::RenewExclusions(leavers.clone()));
        }
        cluster.run_for(seconds(10));
        assert!(passes(&mut cluster, &leavers, |_| {}));
        cluster.store(member).scrub();
        cluster.store(member).has_holes(shard)
    };
    assert_eq!([false, true].map(stays_damaged), [true, false]);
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
