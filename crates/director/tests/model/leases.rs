//! No lease ends while most of the cluster runs, and none holds up a restart.

use std::time::Duration;

use ebb_protocol::admin::{AdminRequest, Change};
use ebb_protocol::lease::LEASE;

use crate::support::{Cluster, MIB, millis, seconds};

fn all_have_leases(cluster: &Cluster) -> bool {
    cluster.members.values().flat_map(|member| &member.process).all(|process| process.core.has_lease())
}

#[track_caller]
fn assert_leases_last(cluster: &mut Cluster, length: Duration) {
    let end = cluster.now + length;
    cluster.run_until(|cluster| cluster.now >= end || !all_have_leases(cluster));
    assert!(all_have_leases(cluster));
}

#[test]
fn after_a_restart_of_every_member_the_leases_come_before_the_last_epoch() {
    for spread in [0, 300, 5000].map(millis) {
        let mut cluster = Cluster::new(&[6; 5], 64, MIB);
        cluster.restart_all(spread);
        while !cluster.is_writable() {
            cluster.run_for(Duration::from_micros(100));
        }
        assert!(all_have_leases(&cluster), "{spread:?}");
    }
}

#[test]
fn leases_outlast_the_coordinators_and_any_two_zones_of_five() {
    for zones in [[3, 3, 0, 0, 0], [0, 0, 3, 3, 0], [3, 0, 0, 0, 3]] {
        let mut cluster = Cluster::new(&[3; 5], 16, MIB);
        cluster.lose_leader(seconds(3600));
        cluster.pick(&zones).into_iter().for_each(|member| cluster.stop(member));
        assert_leases_last(&mut cluster, 5 * LEASE);
    }
}

#[test]
fn neither_leavers_nor_members_that_never_started_have_weight() {
    let mut cluster = Cluster::new(&[5; 3], 16, MIB);
    let leavers = cluster.pick(&[4; 3]);
    cluster.exclude(&leavers);
    cluster.settle();
    cluster.admit(&[4; 3]);
    cluster.run_for(seconds(1));
    cluster.lose_leader(seconds(3600));
    leavers.into_iter().for_each(|member| cluster.stop(member));
    assert_leases_last(&mut cluster, 3 * LEASE);
}

#[test]
fn the_lesser_part_stops_and_says_why_until_a_person_says_that_the_rest_is_off() {
    for is_forgotten in [false, true] {
        let mut cluster = Cluster::new(&[3; 3], 16, MIB);
        let dead = cluster.pick(&[2; 3]);
        dead.iter().for_each(|member| cluster.kill(*member));
        cluster.run_for(LEASE + seconds(1));
        assert!(cluster.members.values().flat_map(|it| &it.process).all(|it| !it.core.has_lease()));
        cluster.assert_blocked_by("half of the cluster or more is down");
        match is_forgotten {
            true => cluster.change(Change::GiveUp(dead)),
            false => drop(cluster.request(AdminRequest::SwitchedOff(dead))),
        }
        cluster.run_for(seconds(1));
        assert_leases_last(&mut cluster, 2 * LEASE);
    }
}

#[test]
fn new_weights_are_not_known_to_all_while_a_member_is_away() {
    let mut cluster = Cluster::new(&[2; 3], 16, MIB);
    let away = cluster.ids()[0];
    cluster.kill(away);
    cluster.grow(&[1; 3]);
    cluster.run_for(seconds(2));
    assert!(!cluster.observe().all_know_weights);
    cluster.start(away);
    cluster.run_for(seconds(2));
    let seen = cluster.observe();
    assert!(seen.all_know_weights && seen.weighed.len() == 9);
}

#[test]
fn a_zone_that_is_being_emptied_keeps_its_weight_unless_it_is_lost() {
    let mut cluster = Cluster::new(&[2; 5], 16, MIB);
    let (dead, leavers) = (cluster.pick(&[0, 0, 0, 2, 2]), cluster.pick(&[0, 0, 2, 0, 0]));
    dead.iter().for_each(|member| cluster.kill(*member));
    cluster.exclude(&leavers);
    assert_leases_last(&mut cluster, 5 * LEASE);
    assert!(cluster.is_writable());
    cluster.exclude(&dead);
    assert_eq!(cluster.observe().weighed.len(), 6);
}
