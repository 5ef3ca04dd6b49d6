//! Which replica a copy comes from, and which copies go first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_director::Settings;
use ebb_protocol::MemberId;
use ebb_protocol::admin::Policy;

use crate::support::{Cluster, GIB, MIB, seconds};

fn on_separate_machines(zones: &[usize], shards: u32, shard_bytes: u64) -> Cluster {
    let mut cluster = Cluster::empty(0, Settings::default());
    cluster.on_one_machine = false;
    cluster.create(zones, shards, shard_bytes)
}

fn time_to_drain(cluster: &mut Cluster, leavers: &BTreeSet<MemberId>) -> Duration {
    cluster.run_until(|cluster| cluster.bytes_on(leavers) == 0)
}

#[test]
fn a_lone_leaver_is_not_limited_by_its_own_link() {
    let mut cluster = on_separate_machines(&[3; 5], 256, 32 * MIB);
    let link = cluster.bandwidth;
    cluster.ids().into_iter().for_each(|member| cluster.member(member).slow_to_send = Some(link));
    let leaver = cluster.pick(&[1]);
    let alone = cluster.bytes_on(&leaver) as f64 / link as f64;
    cluster.exclude(&leaver);
    let took = time_to_drain(&mut cluster, &leaver).as_secs_f64();
    assert!(took < 0.5 * alone, "{took} s, where its link needs {alone}");
}

#[test]
fn a_large_copy_leaves_a_slow_source() {
    let mut cluster = on_separate_machines(&[2; 5], 1, 3 * GIB);
    let replicas = Vec::from_iter(cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member));
    cluster.member(replicas[1]).slow_to_send = Some(12 * MIB);
    let leavers = BTreeSet::from([replicas[1], replicas[2]]);
    cluster.exclude(&leavers);
    let took = time_to_drain(&mut cluster, &leavers);
    assert!(took < seconds(30), "{took:?}, where a sound source needs 20 s");
}

#[test]
fn a_dead_link_is_found_once_for_all_shards() {
    let mut cluster = on_separate_machines(&[1; 3], 64, 4 * MIB);
    let leaver = cluster.pick(&[1]);
    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    let successor = cluster.grow(&[1])[0];
    cluster.cut_links.push([*leaver.first().unwrap(), successor]);
    cluster.exclude(&leaver);
    cluster.set_policy(Policy::default());
    let took = time_to_drain(&mut cluster, &leaver);
    assert!(took < seconds(20), "{took:?}");
}

#[test]
fn a_small_request_does_not_wait_for_a_large_one() {
    let mut cluster = on_separate_machines(&[5; 5], 1024, 4 * MIB);
    cluster.bandwidth = 8 * MIB;
    let mut leavers = cluster.pick(&[2; 5]);
    cluster.exclude(&leavers);
    cluster.run_for(seconds(1));
    let late = BTreeSet::from_iter(cluster.pick(&[3]).difference(&leavers).copied());
    leavers.extend(&late);
    let holders = |cluster: &Cluster| {
        Vec::from_iter(cluster.epochs().map(|it| BTreeSet::from_iter(it.replicas.iter().map(|it| it.member))))
    };
    let before = holders(&cluster);
    cluster.exclude(&leavers);
    let took = time_to_drain(&mut cluster, &late).as_secs_f64();
    let mut gained = BTreeMap::new();
    for (before, after) in before.iter().zip(holders(&cluster)).filter(|(it, _)| !it.is_disjoint(&late)) {
        after.difference(before).for_each(|receiver| *gained.entry(*receiver).or_insert(0.0) += 4.0 / 8.0);
    }
    let needed = gained.into_values().fold(0.0, f64::max);
    // The copies that were running end first.
    assert!(took < needed + 8.0, "{took} s, where the busiest receiver of its shards needs {needed}");
}
