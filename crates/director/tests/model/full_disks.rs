//! Another program has taken most of one member's disk.

use ebb_protocol::store::Taker;

use crate::support::{Cluster, MIB, seconds};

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
