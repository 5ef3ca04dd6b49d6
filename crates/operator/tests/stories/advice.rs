//! The runbook's recipes and Ebb's suggestions do what they say, and its verdicts hold.

use ebb_api::{Command, Scale, Stage};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Blockage, Hindrance};

use crate::model::*;

#[test]
fn a_shrink_in_the_pause_that_retired_a_host_goes_by_that_hosts_members() {
    for keys in ["members: 45", "members: 45, zones: {a: 12, b: 9, c: 9, d: 9, e: 6}"] {
        let mut model = Model::cluster(keys);
        let given = model.snapshot().cluster.layout.zones;
        for host in ["c-1", "d-2"] {
            let (before, retiring) = (model.members(), model.members_where(|volume| volume.host == host));
            assert_eq!(retiring.len(), 3);
            model.ask(pause(true));
            model.ask(retire(&[host.into()], false));
            model.run_for(1);
            model.ask(scale((before.len() - retiring.len()) as u32));
            model.ask(pause(false));
            model.converge();
            assert_eq!(model.members(), &before - &retiring, "{keys}");
        }
        model.ask(scale(45));
        assert_eq!(model.snapshot().cluster.layout.zones, given);
    }
}

#[test]
fn two_shrinks_in_one_pause_each_go_by_a_retired_hosts_members() {
    for hosts in [["a-1", "b-1"], ["c-1", "c-2"]] {
        let mut model = Model::cluster("members: 45");
        let mut left = model.members();
        model.ask(pause(true));
        for host in hosts {
            left = &left - &model.members_where(|volume| volume.host == host);
            model.ask(retire(&[host.into()], false));
            model.ask(scale(left.len() as u32));
        }
        model.ask(pause(false));
        model.converge();
        assert_eq!(model.members(), left, "{hosts:?}");
    }
}

#[test]
fn a_shrink_by_replaced_members_empties_no_zone() {
    let mut model = Model::cluster("members: 15");
    let zone_c = model.members_where(|volume| volume.zone == "c");
    model.ask(pause(true));
    model.ask(replace(zone_c.clone()));
    model.ask(scale(12));
    model.ask(pause(false));
    model.converge();
    assert_eq!(model.snapshot().cluster.layout.zones["c"], 1);
    assert!(model.reached(Stage::Destroyed).is_superset(&zone_c));
}

#[test]
fn a_host_in_an_unused_zone_leaves_an_even_cluster_even() {
    let tune = Scale { members: 6, drain_rate: "20MiB".parse().ok(), ..Scale::default() };
    for first in [scale(10), Command::Scale { cluster: NAME.into(), scale: tune }] {
        let mut model = Model::with_zones("abcdef");
        let zone_f = ["f-1", "f-2", "f-3"].map(String::from);
        model.ask(retire(&zone_f, false));
        model.ask(apply("members: 6"));
        model.converge();
        model.ask(retire(&zone_f, true));
        model.ask(first);
        model.converge();
        model.ask(scale(30));
        assert_eq!(Vec::from_iter(model.snapshot().cluster.layout.zones.into_values()), [6; 5]);
    }
}

#[test]
fn a_suggestion_keeps_the_cap_and_the_volume_size_that_were_asked_for() {
    let mut model = Model::cluster("members: 15, shards: 64, volumeSize: 30MiB");
    let (drain_rate, volume_size) = ("20MiB".parse().ok(), "25MiB".parse().ok());
    let scale = Scale { members: 4, drain_rate, volume_size, ..Scale::default() };
    let reason = model.refused(Command::Scale { cluster: NAME.into(), scale });
    assert!(reason.ends_with(" --drain-rate 20MiB --volume-size 25MiB`"), "{reason}");
}

#[test]
fn nothing_converges_or_restarts_on_the_copies_of_a_member_that_is_only_recalled() {
    let mut model = Model::cluster("members: 15");
    let (text, members) = ("it has been slow".into(), [MemberId(15)].into());
    model.database.seen.blocked = vec![Blockage { kind: Hindrance::InDoubt, text, shards: vec![], members }];
    assert!(!model.status().converged);
    model.assert_waits_on("has been slow");

    let pods = model.snapshot().pods;
    model.ask(apply("members: 15, config: {logLevel: debug}"));
    model.run_for(5);
    assert_eq!(model.snapshot().pods, pods);

    model.database.seen.blocked.clear();
    model.converge();
}
