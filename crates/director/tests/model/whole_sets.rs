//! Shrinks in which whole replica sets leave, and what interrupts them.

use std::collections::BTreeSet;

use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, Policy};

use crate::support::{Cluster, MIB, millis, seconds};

fn sets(cluster: &Cluster) -> BTreeSet<BTreeSet<MemberId>> {
    cluster.epochs().map(|epoch| epoch.replicas.iter().map(|it| it.member).collect()).collect()
}

/// 30 members in 20 sets, this far on their way to 18. Returns the leavers too, and what they held.
fn shrinking(percent: u64) -> (Cluster, BTreeSet<MemberId>, u64) {
    let mut cluster = Cluster::new(&[6; 5], 512, 64 * MIB);
    let leavers = cluster.pick(&[2, 2, 2, 3, 3]);
    assert_eq!(sets(&cluster).len(), 20);
    assert!(sets(&cluster).iter().all(|set| set.is_subset(&leavers) || set.is_disjoint(&leavers)));
    let least = cluster.bytes_on(&leavers);
    cluster.exclude(&leavers);
    cluster.run_until(|cluster| cluster.totals.copied_bytes > least / 100 * percent);
    (cluster, leavers, least)
}

#[track_caller]
pub fn assert_they_may_go(cluster: &mut Cluster, leavers: &BTreeSet<MemberId>) {
    assert!(cluster.is_whole() && cluster.bytes_on(leavers) == 0);
    let (mut left, deadline) = (leavers.clone(), cluster.now + seconds(60));
    while !left.is_empty() {
        cluster.run_for(seconds(1));
        let reply = cluster.prove_and_retire(&left);
        assert!(cluster.now < deadline, "{left:?} are left: {reply:?}");
        if let AdminReply::Proved(proof) = reply {
            left.retain(|member| proof.leavers.iter().all(|(proved, _)| proved != member));
        }
    }
}

#[test]
fn a_restart_of_everything_or_a_pause_adds_no_sets() {
    let (mut cluster, leavers, _) = shrinking(30);
    cluster.restart_all(millis(500));
    cluster.run_for(seconds(2));
    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    cluster.run_for(seconds(2));
    cluster.set_policy(Policy::default());
    cluster.settle();
    assert!(sets(&cluster).len() <= 20, "{} sets", sets(&cluster).len());
    assert_they_may_go(&mut cluster, &leavers);
}

#[test]
fn a_cancel_leaves_few_shards_between_two_cells() {
    for percent in [5, 30, 50, 80] {
        let (mut cluster, leavers, least) = shrinking(percent);
        cluster.exclude(&[].into());
        cluster.settle();
        let (sets, copied) = (sets(&cluster).len(), cluster.totals.copied_bytes * 100 / least);
        println!("a cancel at {percent}% leaves {sets} sets, with {copied}% copied in all");
        assert!(sets <= 28, "{sets} sets after a cancel at {percent}%");
        assert!(
            cluster.is_whole() && cluster.bytes_on(&leavers) >= least / 10 * 6 && cluster.skew().0 <= 1.15
        );
    }
}

#[test]
fn the_shrink_ends_though_any_zone_is_lost_midway() {
    for zone in 'a'..='e' {
        let (mut cluster, leavers, _) = shrinking(40);
        cluster.in_zone(zone).into_iter().for_each(|member| cluster.kill(member));
        cluster.run_for(millis(100));
        assert!(cluster.run_until(Cluster::is_writable) < seconds(1));
        cluster.run_until(|cluster| {
            assert!(cluster.epochs().all(|epoch| epoch.full_copies() >= 2));
            cluster.is_whole()
                && cluster.epochs().flat_map(|it| &it.replicas).all(|it| !leavers.contains(&it.member))
        });
        cluster.settle();
        assert_they_may_go(&mut cluster, &leavers);
    }
}

#[test]
fn a_dead_members_replacement_gathers_the_shards_that_its_repair_scattered() {
    let mut cluster = Cluster::new(&[6; 5], 512, 64 * MIB);
    let dead = cluster.pick(&[1]);
    dead.iter().for_each(|member| cluster.kill(*member));
    cluster.exclude(&dead);
    cluster.grow(&[1]);
    cluster.run_for(millis(300));
    cluster.change_leader();
    cluster.run_until(|cluster| sets(cluster).len() > 30);
    cluster.settle();
    assert!(sets(&cluster).len() == 20 && cluster.skew().0 <= 1.1, "{} sets", sets(&cluster).len());
}

#[test]
fn receivers_of_uneven_speeds_leave_no_more_sets_than_there_were() {
    let mut cluster = Cluster::new(&[6; 5], 512, 128 * MIB);
    for (member, mebibytes) in cluster.ids().into_iter().zip([55, 150, 90, 120, 70].into_iter().cycle()) {
        cluster.member(member).slow_disk = Some(mebibytes * MIB);
    }
    cluster.exclude(&cluster.pick(&[2, 2, 2, 3, 3]));
    cluster.settle();
    assert!(sets(&cluster).len() <= 20, "{} sets", sets(&cluster).len());
}
