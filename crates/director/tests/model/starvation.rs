//! Many sound members are short of processor time at once.

use ebb_protocol::MemberId;

use crate::support::{Cluster, MIB, millis, seconds};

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
