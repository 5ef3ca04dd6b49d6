//! The leader hears a member that another member, or a gateway, can't reach.

use ebb_protocol::MemberId;
use ebb_protocol::admin::Hindrance;
use ebb_protocol::control::Report;

use crate::support::{Cluster, MIB, seconds};

fn use_for_a_second(cluster: &mut Cluster) {
    (0..16384).step_by(256).for_each(|slot| cluster.read(slot));
    cluster.run_for(seconds(1));
}

fn leads(cluster: &Cluster, member: MemberId) -> bool {
    cluster.epochs().any(|epoch| epoch.primary == member)
}

#[test]
fn the_third_replica_leads_for_as_long_as_a_link_is_cut() {
    for zones in [&[1; 3][..], &[2; 3], &[1; 5]] {
        let mut cluster = Cluster::new(zones, 32, MIB);
        cluster.reports_measured_waits = true;
        let (near, far) = (cluster.in_zone('a'), cluster.in_zone('b'));
        cluster.cut_links =
            near.iter().flat_map(|&a| far.iter().map(move |&b| [a.min(b), a.max(b)])).collect();
        (0..15).for_each(|_| use_for_a_second(&mut cluster));
        for second in 15..120 {
            assert!(cluster.is_writable(), "{zones:?} after {second} s");
            use_for_a_second(&mut cluster);
        }
        cluster.assert_blocked_by("carries nothing");

        cluster.cut_links.clear();
        cluster.settle();
        cluster.run_until(|cluster| near.iter().chain(&far).all(|member| leads(cluster, *member)));
    }
}

fn report_for_ten_seconds(cluster: &mut Cluster, unreachable: &[MemberId]) {
    for _ in 0..10 {
        cluster.report(MemberId(1), Report::Unreachable(unreachable.iter().copied().collect()));
        cluster.run_for(seconds(1));
    }
}

#[test]
fn a_member_leads_nothing_while_a_gateway_cannot_connect_to_it() {
    let (mut cluster, blocked) = (Cluster::new(&[1; 5], 32, MIB), MemberId(5));
    assert!(leads(&cluster, blocked));
    report_for_ten_seconds(&mut cluster, &[blocked]);
    assert!(!leads(&cluster, blocked) && cluster.is_whole());
    cluster.assert_blocked_by("can't connect to");
    assert!(cluster.run_until(|cluster| leads(cluster, blocked)) <= seconds(5));
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn a_gateway_that_can_connect_to_nobody_is_reported_and_moves_nothing() {
    let mut cluster = Cluster::new(&[2; 5], 32, MIB);
    let (members, changes) = (cluster.ids(), cluster.epoch_changes());
    report_for_ten_seconds(&mut cluster, &members[1..]);
    assert_eq!(cluster.epoch_changes(), changes);
    assert!(cluster.observe().blocked.iter().any(|it| it.kind == Hindrance::Unresponsive));
}

/// They lose their sessions, and others carry the next ones.
fn cut_from_the_leader(cluster: &mut Cluster, members: &[MemberId]) {
    members.iter().for_each(|member| cluster.member(*member).is_relayed = true);
    cluster.change_leader();
    cluster.run_for(seconds(5));
}

fn down(cluster: &mut Cluster) -> Vec<MemberId> {
    cluster.observe().members.iter().filter(|it| !it.up).map(|it| it.spec.id).collect()
}

#[test]
fn a_member_that_is_cut_from_the_leader_is_up_only_while_its_zone_is_needed() {
    let mut cluster = Cluster::new(&[2; 4], 32, MIB);
    let [c, d] = ['c', 'd'].map(|zone| cluster.in_zone(zone));
    cut_from_the_leader(&mut cluster, &c);
    assert_eq!((down(&mut cluster), cluster.is_writable()), (c.clone(), true));
    cluster.settle();

    d.iter().for_each(|member| cluster.kill(*member));
    cluster.run_for(seconds(5));
    assert_eq!((down(&mut cluster), cluster.is_writable()), (d.clone(), true));

    d.iter().for_each(|member| cluster.start(*member));
    cluster.run_for(seconds(3));
    assert_eq!(down(&mut cluster), []);
    cluster.run_for(seconds(5));
    assert_eq!((down(&mut cluster), cluster.is_writable()), (c, true));
}

#[test]
fn a_member_that_is_cut_from_the_leader_is_down_if_another_of_its_zone_is_not() {
    let mut cluster = Cluster::new(&[2; 3], 32, MIB);
    let apart = cluster.in_zone('c')[0];
    cut_from_the_leader(&mut cluster, &[apart]);
    assert_eq!((down(&mut cluster), cluster.is_writable()), (vec![apart], true));
}
