//! Random faults and requests, after which the cluster must converge. `SEEDS=FIRST..END` picks the runs.

use std::collections::BTreeSet;

use ebb_director::Settings;
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, Change, Policy, Standing};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::support::{Cluster, MIB, millis, seconds};

#[test]
fn any_run_of_faults_and_requests_converges_and_loses_no_shard() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run(seed);
    }
}

fn run(seed: u64) {
    let zones = [&[1, 1, 1][..], &[2, 2, 2], &[4, 2, 1, 1], &[3; 5]][seed as usize % 4];
    let mut cluster = Cluster::empty(seed, Settings::default()).create(zones, 32, 8 * MIB);
    let mut disks = BTreeSet::new();
    for _ in 0..25 {
        disks.extend(cluster.map.disks().filter_map(|(spec, disk)| Some((spec.id, disk?))));
        disturb(&mut cluster);
        let longest = *[20, 300, 300, 3000, 20_000].choose(&mut cluster.random).unwrap();
        let pause = millis(cluster.random.random_range(0..longest));
        cluster.run_for(pause);
        assert_every_shard_has_a_copy(&cluster);
    }
    for member in serving(&cluster) {
        cluster.disturb(member, |member| (member.frozen, member.cut_off) = (false, false));
        cluster.start(member);
    }
    cluster.set_policy(Policy::default());
    // Reports of the last faults are still on their way.
    cluster.run_for(millis(100));
    // A wipe just before a reboot leaves disks that only a person can vouch for.
    let (healed, until) = (cluster.now, cluster.now + seconds(30));
    cluster.run_until(|cluster| cluster.is_readable() || cluster.now >= until);
    if !cluster.is_readable() {
        cluster.assert_blocked_by("came back without its latest writes");
        for ruling in crate::recovery::recover(&mut cluster, true) {
            let replicas = &cluster.epochs().nth(ruling.shard.0.into()).unwrap().replicas;
            let was_wiped = |&(member, disk): &_| {
                replicas.iter().any(|it| it.member == member)
                    && cluster.process(member).core.store().disk().id() != disk
            };
            assert!(disks.iter().any(was_wiped), "{ruling:?} waits with no cause");
            let committed = cluster.members.values().map(|member| member.state(ruling.shard).committed).max();
            assert!(ruling.decision.source.is_some() && Some(ruling.decision.position.index) >= committed);
        }
        crate::recovery::recover(&mut cluster, false);
    }
    let leavers = with_standing(&cluster, Standing::Excluded);
    cluster.run_until(|cluster| cluster.is_whole() && cluster.bytes_on(&leavers) == 0);
    assert!(cluster.now <= healed + seconds(200));
    cluster.settle();
    let reply = cluster.prove_and_retire(&leavers);
    assert!(matches!(reply, AdminReply::Proved(_)), "{reply:?}, {:?}", cluster.observe().blocked);
    for (record, epoch) in cluster.map.records().zip(cluster.epochs()) {
        assert!(epoch.replicas.iter().all(|replica| cluster.members[&replica.member].is_full(record.id)));
    }
}

fn with_standing(cluster: &Cluster, standing: Standing) -> BTreeSet<MemberId> {
    cluster.ids().into_iter().filter(|member| cluster.map.standing(*member) == Some(standing)).collect()
}

fn serving(cluster: &Cluster) -> Vec<MemberId> {
    cluster.ids().into_iter().filter(|member| cluster.map.may_vote(*member)).collect()
}

fn disturb(cluster: &mut Cluster) {
    let members = serving(cluster);
    let member = *members.choose(&mut cluster.random).unwrap();
    match cluster.random.random_range(0..14) {
        0 | 1 => cluster.kill(member),
        2 => cluster.disturb(member, |member| member.frozen = true),
        3 => cluster.disturb(member, |member| member.cut_off = true),
        4 | 5 => {
            for member in members {
                cluster.disturb(member, |member| (member.frozen, member.cut_off) = (false, false));
                cluster.start(member);
            }
        }
        6 if cluster.is_whole() => {
            cluster.wipe(member);
            cluster.start(member);
        }
        7 => cluster.change_leader(),
        8 => cluster.restart_all(millis(500)),
        9 => drop(cluster.grow(&[0, 1, 0, 1])),
        10 | 11 => {
            let members = members.choose_multiple(&mut cluster.random, members.len() / 3).copied().collect();
            let if_version = cluster.observe().exclusion_version;
            cluster.try_change(Change::Exclude { if_version, members });
        }
        12 => {
            let paused = cluster.random.random();
            cluster.set_policy(Policy { paused, resting: [member].into(), ..Policy::default() });
        }
        _ => {
            let leavers = with_standing(cluster, Standing::Excluded);
            if let AdminReply::Proved(proof) = cluster.try_change(Change::ProveAndRetire(leavers)) {
                let leavers = BTreeSet::from_iter(proof.leavers.into_iter().map(|(leaver, _)| leaver));
                leavers.iter().for_each(|leaver| cluster.wipe(*leaver));
                cluster.change(Change::Forget(leavers));
            }
        }
    }
}

/// At most one disk is wiped at a time, so two full copies must always be somewhere.
fn assert_every_shard_has_a_copy(cluster: &Cluster) {
    for record in cluster.map.records() {
        let copies = cluster.members.values().filter(|member| member.is_full(record.id)).count();
        assert!(copies >= 2, "{record:?}");
    }
}
