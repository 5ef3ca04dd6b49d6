//! Faults in the middle of one long copy.

use ebb_protocol::admin::Policy;
use ebb_protocol::control::Report;
use ebb_protocol::map::{CopyOrder, ShardRecord};
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, GIB, MIB, millis, seconds};

/// One shard, a follower of which is leaving, with its copy a quarter done.
fn in_mid_copy() -> (Cluster, CopyOrder) {
    let mut cluster = Cluster::new(&[2; 5], 1, 4 * GIB);
    let epoch = cluster.epochs().next().unwrap().clone();
    let leaver = epoch.replicas.iter().map(|it| it.member).find(|it| *it != epoch.primary).unwrap();
    cluster.exclude(&[leaver].into());
    cluster.run_until(|cluster| cluster.totals.copied_bytes > GIB);
    let order = cluster.map.records().next().unwrap().copies[0];
    assert_eq!(order.from, leaver);
    (cluster, order)
}

fn replicas(cluster: &Cluster) -> Vec<MemberId> {
    cluster.epochs().next().unwrap().replicas.iter().map(|replica| replica.member).collect()
}

#[test]
fn a_pause_or_restart_of_any_replica_costs_a_copy_nothing_and_keeps_its_receiver_off_the_writes_path() {
    for (place, restarts) in (0..3).flat_map(|place| [(place, false), (place, true)]) {
        let (mut cluster, order) = in_mid_copy();
        let member = replicas(&cluster)[place];
        if restarts {
            cluster.kill(member);
        } else {
            cluster.disturb(member, |member| member.frozen = true);
        }
        cluster.run_for(seconds(4));
        assert!(!replicas(&cluster).contains(&member) && !replicas(&cluster).contains(&order.to));
        cluster.start(member);
        cluster.disturb(member, |member| member.frozen = false);
        let back_after = cluster.run_until(|cluster| cluster.is_whole());
        assert!(back_after < seconds(3), "replica {place} was back after {back_after:?}");
        cluster.settle();
        assert_eq!(cluster.totals.copied_bytes, cluster.sizes[0], "replica {place}");
    }
}

#[test]
fn a_spare_copy_is_freed_though_its_shard_has_changed_its_epoch_since_it_moved() {
    let (mut cluster, CopyOrder { from: leaver, to }) = in_mid_copy();
    cluster.settle();
    cluster.kill(to);
    cluster.start(to);
    cluster.run_for(seconds(5));
    let has_copy = |cluster: &mut Cluster| cluster.store(leaver).state(ShardId(0)).log.last().index > 0;
    assert!(has_copy(&mut cluster));
    cluster.exclude(&[].into());
    cluster.run_for(seconds(10));
    let with_sizes = cluster.measure(leaver, Default::default());
    cluster.report(leaver, Report::Heartbeat(with_sizes));
    cluster.run_for(seconds(2));
    assert!(!replicas(&cluster).contains(&leaver), "the shard has moved back");
    assert!(!has_copy(&mut cluster));
}

#[test]
fn a_long_pause_of_the_drain_costs_a_copy_nothing() {
    let (mut cluster, order) = in_mid_copy();
    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    cluster.run_for(millis(300));
    let moved = cluster.totals.copied_bytes;
    cluster.run_for(seconds(100));
    cluster.change_leader();
    cluster.run_for(seconds(100));
    cluster.assert_blocked_by("paused");
    assert_eq!(cluster.map.records().next().unwrap().copies, [order]);
    assert!(cluster.totals.copied_bytes < moved + 64 * MIB);
    cluster.set_policy(Policy::default());
    cluster.settle();
    assert_eq!(cluster.totals.copied_bytes, cluster.sizes[0]);
}

#[test]
fn a_source_that_stays_away_is_replaced_and_is_not_called_drained_until_its_data_is_elsewhere() {
    let (mut cluster, order) = in_mid_copy();
    let is_drained = |cluster: &mut Cluster| {
        cluster.observe().members.iter().any(|it| it.spec.id == order.from && it.drained)
    };
    cluster.kill(order.from);
    cluster.run_for(seconds(20));
    assert_ne!(cluster.map.records().next().unwrap().copies[0].from, order.from);
    assert!(!is_drained(&mut cluster));
    cluster.settle();
    assert!(is_drained(&mut cluster) && replicas(&cluster).contains(&order.to));
}

#[test]
fn a_copy_keeps_its_source_while_that_trims_the_shards_files() {
    let mut cluster = Cluster::new(&[3; 5], 64, 256 * MIB);
    let leavers = cluster.pick(&[1; 5]);
    let least = cluster.bytes_on(&leavers);
    let is_moving = |record: &&ShardRecord| leavers.iter().any(|leaver| record.names(*leaver));
    let shard = cluster.map.records().find(is_moving).unwrap().id;
    cluster.ids().into_iter().for_each(|member| cluster.member(member).trimming = vec![shard]);
    cluster.exclude(&leavers);
    let orders = |cluster: &Cluster| cluster.map.records().find(|it| it.id == shard).unwrap().copies.clone();
    cluster.run_until(|cluster| !orders(cluster).is_empty());
    let (first, until) = (orders(&cluster)[0], cluster.now + seconds(30));
    cluster.run_until(|cluster| {
        assert!(orders(cluster).iter().all(|it| it.to != first.to || *it == first), "at {:?}", cluster.now);
        cluster.now >= until
    });
    assert!(cluster.bytes_on(&leavers) > 0);

    cluster.ids().into_iter().for_each(|member| cluster.member(member).trimming.clear());
    cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0);
    assert!(cluster.totals.copied_bytes <= least * 102 / 100, "{:?} for {least}", cluster.totals);
}

#[test]
fn bytes_left_fall_while_a_copy_runs_and_a_new_leader_knows_them() {
    let (mut cluster, _) = in_mid_copy();
    cluster.set_policy(Policy { drain_rate: Some(20 * MIB), ..Policy::default() });
    for _ in 0..3 {
        cluster.run_for(seconds(10));
        cluster.change_leader();
        cluster.run_for(millis(600));
        let (shown, moved) = (cluster.observe().bytes_left, cluster.totals.copied_bytes);
        assert!(shown.abs_diff(cluster.sizes[0] - moved) < 100 * MIB, "{shown} are left");
    }
}

#[test]
fn a_receiver_that_restarts_knows_the_cap_before_it_hears_of_its_copy() {
    for phase in 0..10 {
        let (mut cluster, order) = in_mid_copy();
        cluster.set_policy(Policy { drain_rate: Some(MIB), ..Policy::default() });
        cluster.run_for(millis(1000 + 30 * phase));
        cluster.kill(order.to);
        cluster.start(order.to);
        cluster.run_until(|cluster| !cluster.process(order.to).told.records.is_empty());
        assert_eq!(cluster.process(order.to).told.pace, Some(MIB));
    }
}
