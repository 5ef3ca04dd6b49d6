//! Shards that are short of copies. The world itself checks that each has a repair under way, or a true cause.

use ebb_director::Settings;
use ebb_protocol::admin::{Change, Hindrance, Policy};
use ebb_protocol::control::{Report, ShardNews};
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::support::{Cluster, MIB, millis, seconds};

fn replace_disk(cluster: &mut Cluster, member: MemberId) {
    cluster.wipe(member);
    cluster.start(member);
}

#[test]
fn what_a_leaver_loses_is_rebuilt_while_moves_are_held() {
    for (is_paused, is_wiped) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cluster = Cluster::new(&[2; 5], 32, 8 * MIB);
        let awaited = cluster.admit(&[usize::from(!is_paused)]).into_iter().collect();
        cluster.set_policy(Policy { paused: is_paused, awaited, ..Policy::default() });
        let leaver = cluster.in_zone('b')[0];
        cluster.exclude(&[leaver].into());
        cluster.run_for(seconds(1));
        if is_wiped {
            replace_disk(&mut cluster, leaver);
        } else {
            let shard = cluster.map.records().find(|record| record.names(leaver)).unwrap().id;
            cluster.damage(leaver, shard);
        }
        cluster.run_for(seconds(8));
        assert_eq!(cluster.observe().shards.fully_replicated, 32);
    }
}

#[test]
fn a_leaver_that_only_restarts_in_a_pause_keeps_its_replicas() {
    let mut cluster = Cluster::new(&[2; 5], 32, 8 * MIB);
    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    let leavers = cluster.pick(&[1]);
    cluster.exclude(&leavers);
    let held = cluster.bytes_on(&leavers);
    leavers.iter().for_each(|leaver| cluster.kill(*leaver));
    cluster.run_for(seconds(8));
    leavers.iter().for_each(|leaver| cluster.start(*leaver));
    cluster.run_for(seconds(8));
    assert_eq!((cluster.bytes_on(&leavers), cluster.totals.copied_bytes), (held, 0));
}

#[test]
fn a_repair_that_the_coordinators_cannot_commit_says_so() {
    let mut cluster = Cluster::new(&[2; 3], 1, MIB);
    let epoch = cluster.epochs().next().unwrap().clone();
    let follower = epoch.replicas.iter().map(|it| it.member).find(|it| *it != epoch.primary).unwrap();
    let is_reported = |cluster: &mut Cluster| {
        let mut blocked = cluster.observe().blocked.into_iter();
        blocked.any(|it| it.kind == Hindrance::Unresponsive && it.shards == [ShardId(0)])
    };
    cluster.commit_delay = seconds(20);
    replace_disk(&mut cluster, follower);
    cluster.run_for(seconds(2));
    assert!(!is_reported(&mut cluster));
    cluster.run_for(seconds(15));
    assert!(is_reported(&mut cluster));
    cluster.commit_delay = seconds(0);
    cluster.run_for(seconds(30));
    assert!(cluster.is_whole() && !is_reported(&mut cluster));
}

#[test]
fn a_shard_with_no_source_keeps_saying_so_and_blames_no_receiver() {
    let mut cluster = Cluster::new(&[2; 5], 1, 4096 * MIB);
    let members = Vec::from_iter(cluster.epochs().flat_map(|it| &it.replicas).map(|it| it.member));
    members[1..].iter().for_each(|member| replace_disk(&mut cluster, *member));
    cluster.run_until(|cluster| cluster.totals.copied_bytes > 0);
    let (shard, epoch) = (ShardId(0), cluster.epochs().next().unwrap().number);
    let store = cluster.store(members[0]);
    let last = store.state(shard).log.last();
    store.discard(shard);
    store.start_log(shard, last);
    cluster.disturb(members[0], |source| source.slow_to_send = Some(0));
    cluster.report(members[0], Report::Shard { shard, epoch, news: ShardNews::Damaged });
    for _ in 0..12 {
        cluster.run_for(seconds(10));
        let causes = Vec::from_iter(cluster.observe().blocked.iter().map(|blockage| blockage.kind));
        assert_eq!(causes, [Hindrance::Impasse]);
    }
}

#[test]
fn a_rest_ends_on_time_with_no_operator_though_leaders_change() {
    let mut cluster = Cluster::new(&[2; 5], 32, MIB);
    let resting = cluster.in_zone('b')[0];
    cluster.change(Change::LimitRests([(resting, seconds(60))].into()));
    cluster.set_policy(Policy { resting: [resting].into(), ..Policy::default() });
    cluster.kill(resting);
    // Each term is long enough to give the member up, were it not resting.
    for _ in 0..2 {
        cluster.run_for(seconds(27));
        cluster.change_leader();
    }
    assert_eq!(cluster.totals.copied_bytes, 0);
    assert!(cluster.settle() < seconds(15));
}

/// Unlike in `random`, faults last, and shards may lose every copy. `SEEDS=FIRST..END` picks the runs.
#[test]
fn no_run_of_lasting_faults_leaves_a_shard_neglected() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let zones = [&[2; 3][..], &[4, 2, 1, 1], &[2; 5]][seed as usize % 3];
        let mut cluster = Cluster::empty(seed, Settings::default()).create(zones, 8, 64 * MIB);
        for _ in 0..5 {
            for _ in 0..3 {
                disturb(&mut cluster);
                let pause = millis(cluster.random.random_range(0..600));
                cluster.run_for(pause);
            }
            cluster.run_for(seconds(30));
        }
    }
}

fn disturb(cluster: &mut Cluster) {
    let members = cluster.ids();
    let member = *members.choose(&mut cluster.random).unwrap();
    match cluster.random.random_range(0..10) {
        0 => cluster.kill(member),
        1 => members.into_iter().for_each(|member| cluster.start(member)),
        2 | 3 => replace_disk(cluster, member),
        4 => {
            let held = Vec::from_iter(cluster.map.records().filter(|it| it.names(member)).map(|it| it.id));
            if let Some(&shard) = held.choose(&mut cluster.random)
                && cluster.members[&member].runs()
            {
                cluster.damage(member, shard);
            }
        }
        5 => cluster.change_leader(),
        6 | 7 => {
            let members = members.choose_multiple(&mut cluster.random, members.len() / 3).copied().collect();
            let if_version = cluster.observe().exclusion_version;
            cluster.try_change(Change::Exclude { if_version, members });
        }
        _ => {
            let paused = cluster.random.random_bool(0.75);
            let resting = cluster.random.random_bool(0.3).then_some(member).into_iter().collect();
            cluster.set_policy(Policy { paused, resting, ..Policy::default() });
        }
    }
}

#[test]
fn a_repair_takes_little_longer_in_a_shrink_under_a_cap() {
    for (shards, victim) in [(64, 0), (64, 3), (256, 0), (256, 3)] {
        let [alone, in_a_shrink] = [false, true].map(|shrinks| {
            let mut cluster = Cluster::new(&[3; 5], shards, 120 * MIB / shards as u64);
            cluster.set_policy(Policy { drain_rate: Some(192 << 10), ..Policy::default() });
            let leavers = cluster.pick(&[2, 1, 1, 1, 1]);
            if shrinks {
                cluster.exclude(&leavers);
            }
            cluster.run_for(seconds(4));
            let dead = cluster.ids().into_iter().filter(|it| !leavers.contains(it)).nth(victim).unwrap();
            cluster.kill(dead);
            cluster.run_until(|it| {
                it.epochs().all(|epoch| epoch.replica(dead).is_none() && epoch.full_copies() >= 3)
            })
        });
        assert!(in_a_shrink < alone.mul_f64(1.4), "{in_a_shrink:?} against {alone:?}, with {shards} shards");
    }
}
