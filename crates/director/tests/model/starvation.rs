//! Many sound members are short of processor time at once.

use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest};

use crate::support::{Cluster, MIB, Timing, millis, seconds};

fn cluster() -> Cluster {
    Cluster::new(&[6; 5], 128, 8 * MIB)
}

#[test]
fn silence_all_over_the_cluster_is_waited_out() {
    let mut cluster = cluster();
    for member in cluster.pick(&[2; 5]) {
        cluster.pause(member, seconds(4));
    }
    cluster.run_for(seconds(6));
    assert_eq!((cluster.epoch_changes(), cluster.totals.copied_bytes), (0, 0));
}

#[test]
fn silence_all_over_the_cluster_is_not_waited_out_for_ever() {
    let mut cluster = cluster();
    let frozen = cluster.pick(&[2; 5]);
    frozen.iter().for_each(|member| cluster.member(*member).frozen = true);
    cluster.run_for(seconds(10));
    assert!(cluster.observe().members.iter().all(|it| it.up != frozen.contains(&it.spec.id)));
}

#[test]
fn two_silent_zones_and_a_few_others_are_judged_as_soon_as_ever() {
    let mut cluster = cluster();
    let frozen = cluster.pick(&[6, 6, 1, 1, 1]);
    frozen.iter().for_each(|member| cluster.member(*member).frozen = true);
    cluster.run_for(millis(1500));
    assert!(cluster.observe().members.iter().all(|it| it.up != frozen.contains(&it.spec.id)));
}

#[test]
fn a_third_of_every_zone_that_restarts_late_is_waited_for() {
    let mut cluster = cluster();
    let late = cluster.pick(&[2; 5]);
    let all: Vec<MemberId> = cluster.ids().into_iter().collect();
    all.iter().for_each(|member| cluster.stop(*member));
    cluster.change_leader();
    all.iter().filter(|member| !late.contains(member)).for_each(|member| cluster.start(*member));
    cluster.run_for(seconds(7));
    late.iter().for_each(|member| cluster.start(*member));
    cluster.settle();
    assert_eq!((cluster.epoch_changes(), cluster.totals.copied_bytes), (128, 0));
}

#[test]
fn shards_that_move_while_a_ping_waits_for_a_busy_member_are_not_reported_short() {
    let mut cluster = cluster();
    let bystander = cluster.pick(&[0, 0, 0, 0, 1]);
    cluster.exclude(&bystander);
    cluster.settle();
    let disks = cluster.members.keys().map(|member| (*member, millis(800))).collect();
    cluster.timing = Some(Timing { disks, ..Timing::default() });
    cluster.run_for(seconds(5));
    let leavers = &cluster.pick(&[2; 5]) | &bystander;
    cluster.exclude(&leavers);
    bystander.iter().for_each(|member| cluster.pause(*member, seconds(2)));
    let before = cluster.bytes_on(&leavers);
    let reply = cluster.request_and(AdminRequest::Ping, |cluster| {
        cluster.run_for(millis(700));
        // So that no second question is answered in time.
        cluster.ids().into_iter().for_each(|member| cluster.pause(member, seconds(1)));
    });
    let AdminReply::Observation(seen) = reply else { panic!() };
    assert!(cluster.bytes_on(&leavers) < before, "nothing has moved");
    assert_eq!(seen.shards.fully_replicated, 128);
}

#[test]
fn busy_disks_earn_silent_members_patience_unless_they_are_one_whole_zone() {
    for (silent, is_judged) in [([6, 0], true), ([5, 0], false), ([6, 1], false)] {
        let mut cluster = cluster();
        let disks = cluster.members.keys().map(|member| (*member, millis(150))).collect();
        cluster.timing = Some(Timing { disks, ..Timing::default() });
        cluster.run_for(seconds(5));
        let silent = cluster.pick(&silent);
        silent.iter().for_each(|member| cluster.disturb(*member, |it| it.frozen = true));
        cluster.run_for(millis(1500));
        let down = cluster.observe().members.iter().filter(|it| !it.up).count();
        assert_eq!((down, cluster.is_writable()), (if is_judged { silent.len() } else { 0 }, is_judged));
    }
}
