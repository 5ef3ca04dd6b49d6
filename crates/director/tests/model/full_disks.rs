//! Another program has taken most of one member's disk.

use ebb_protocol::admin::Hindrance;
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::control::{Heartbeat, ReplicaSize, Report};
use ebb_protocol::store::{Store, Taker};
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, MIB, millis, seconds};

#[test]
fn a_member_whose_disk_has_room_only_for_its_log_has_its_replicas_rebuilt_elsewhere() {
    for zones in [&[2, 1, 1][..], &[1; 5]] {
        let mut cluster = Cluster::new(zones, 16, MIB);
        let full = cluster.in_zone('a')[0];
        cluster.member(full).disk_free_bytes = 40 * MIB;
        cluster.run_for(seconds(20));
        assert!(cluster.is_whole() && cluster.bytes_on(&[full].into()) == 0, "{zones:?}");
    }
}

#[test]
fn reads_go_on_beside_a_follower_that_has_no_room_for_what_it_missed_and_it_returns_once_it_has() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let full = cluster.epochs().next().unwrap().replicas[2].member;
    cluster.member(full).disk_free_bytes = 3 * MIB;
    cluster.store(full).lacks_room_for = vec![Taker::Follower, Taker::OverdueFollower];
    cluster.write_after(0, seconds(0));
    cluster.run_for(seconds(17));
    for second in 0..60 {
        assert!(cluster.answers_a_read(), "after {second} s");
    }
    cluster.store(full).lacks_room_for.clear();
    cluster.run_for(seconds(5));
    assert!(cluster.is_whole());
}

/// One shard's only possible stand-in, 3 s after it has reported its log. Sizes are in MiB.
fn with_a_stand_in(shard: u64, log: u64, free: u64) -> (Cluster, MemberId) {
    let mut cluster = Cluster::new(&[2, 1, 1], 1, shard * MIB);
    let mut zone = cluster.in_zone('a');
    zone.sort_by_key(|it| cluster.bytes_on(&[*it].into()));
    let (stand_in, free) = (zone[0], free * MIB);
    cluster.member(stand_in).disk_free_bytes = free;
    cluster.kill(zone[1]);
    cluster.run_until(Cluster::is_writable);
    let size = ReplicaSize { shard: ShardId(0), depth: 0, bytes: 0, backlog_bytes: log * MIB };
    let disk = DiskSpace { id: stand_in.0, size: free, free, ..DiskSpace::default() };
    cluster
        .report(stand_in, Report::Heartbeat(Heartbeat { sizes: vec![size], disk, ..Heartbeat::default() }));
    cluster.run_for(seconds(3));
    (cluster, stand_in)
}

#[test]
fn a_stand_in_whose_log_has_filled_its_disk_is_given_the_copy_that_frees_it() {
    for (log, free, is_repaired) in [(20, 120, true), (5, 120, false), (20, 40, false)] {
        let (cluster, stand_in) = with_a_stand_in(10, log, free);
        assert_eq!(cluster.bytes_on(&[stand_in].into()) > 0, is_repaired, "{log} {free}");
    }
}

#[test]
fn a_stand_in_that_is_short_of_room_is_given_no_copy_while_its_log_is_short() {
    for (log, is_filled) in [(10, false), (20, true)] {
        let (cluster, stand_in) = with_a_stand_in(30, log, 185);
        assert_eq!(cluster.bytes_on(&[stand_in].into()) > 0, is_filled, "{log}");
    }
}

#[test]
fn a_stand_ins_long_log_leaves_room_for_the_copy_of_a_large_shard() {
    for (log, free, is_refused) in [(600, 1000, true), (400, 1000, false), (600, 1300, false)] {
        let blocked = with_a_stand_in(1000, log, free).0.observe().blocked;
        assert_eq!(blocked.iter().any(|it| it.kind == Hindrance::Full), is_refused, "{log} {free}");
    }
}

#[test]
fn a_member_that_is_out_of_disk_is_sent_no_log() {
    let mut cluster = Cluster::new(&[2, 1, 1], 1, MIB);
    let full = cluster.in_zone('a').into_iter().find(|it| cluster.bytes_on(&[*it].into()) > 0).unwrap();
    // The repair takes long.
    cluster.bandwidth = 1 << 10;
    cluster.member(full).disk_free_bytes = 40 * MIB;
    cluster.run_for(seconds(3));
    let last = |cluster: &mut Cluster| cluster.store(full).state(ShardId(0)).log.last();
    let before = last(&mut cluster);
    cluster.write_after(0, seconds(0));
    cluster.run_for(seconds(3));
    assert_eq!(last(&mut cluster), before);
    cluster.member(full).disk_free_bytes = 400 * MIB;
    cluster.run_for(seconds(3));
    assert!(cluster.is_whole());
}

/// Members are named by their places in the first epoch. Those that are `behind` have turned a write away.
fn seconds_without_reads(
    behind: &[usize],
    full: &[usize],
    killed: &[usize],
    restarts: bool,
    after: u64,
) -> usize {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let members = Vec::from_iter(cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member));
    let fill = |cluster: &mut Cluster, place: &usize| {
        cluster.member(members[*place]).disk_free_bytes = 3 * MIB;
        cluster.store(members[*place]).lacks_room_for = vec![Taker::Follower, Taker::OverdueFollower];
    };
    behind.iter().for_each(|it| fill(&mut cluster, it));
    cluster.write_after(0, seconds(0));
    cluster.run_for(millis(after));
    if let [one] = killed {
        cluster.kill(members[*one]);
        if restarts {
            cluster.run_for(millis(500));
            cluster.start(members[*one]);
        }
    } else {
        cluster.restart_all(millis(500));
    }
    full.iter().filter(|it| restarts || !killed.contains(it)).for_each(|it| fill(&mut cluster, it));
    (0..45).filter(|_| !cluster.answers_a_read()).count()
}

#[test]
fn an_epoch_change_does_not_wait_for_replicas_that_have_no_room_for_the_log() {
    let mut stalls = Vec::new();
    for behind in [&[1][..], &[2], &[1, 2]] {
        let faults = [&[0][..], &[1], &[2]].into_iter().flat_map(|it| [(it, false), (it, true)]);
        for (killed, restarts) in faults.chain([(&[0, 1, 2][..], true)]) {
            for (full, after) in
                [behind, &[0, 1, 2]].into_iter().flat_map(|it| [(it, 100), (it, 2000), (it, 8000)])
            {
                let stall = seconds_without_reads(behind, full, killed, restarts, after);
                stalls.extend(
                    (stall > 4)
                        .then(|| format!("{stall} s: {behind:?} {full:?} {killed:?} {restarts} {after}")),
                );
            }
        }
    }
    assert!(stalls.is_empty(), "{stalls:#?}");
}
