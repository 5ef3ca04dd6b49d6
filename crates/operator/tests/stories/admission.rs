//! Requests that are refused, and dry runs.

use std::collections::BTreeSet;

use ebb_api::{Command, Scale, Stage, member_name};

use crate::model::*;

pub fn scale_to(members: u32, zones: &str, coordinator_zones: Option<u32>) -> Command {
    let zone =
        |pair: &str| pair.split_once('=').map(|(zone, count)| (zone.into(), count.parse().unwrap())).unwrap();
    let zones = Some(zones.split(',').map(zone).collect());
    Command::Scale {
        cluster: NAME.into(),
        scale: Scale { members, zones, coordinator_zones, ..Scale::default() },
    }
}

/// The `ebb scale` command that a refusal suggests.
pub fn suggestion(reason: &str) -> Command {
    let words: Vec<&str> = reason.rsplit('`').nth(1).unwrap().split(' ').collect();
    let ["ebb", "scale", NAME, "--members", members, "--zones", zones, "--coordinator-zones", spread] =
        words[..]
    else {
        panic!("no command in {reason:?}");
    };
    scale_to(members.parse().unwrap(), zones, spread.parse().ok())
}

#[test]
fn each_refusal_gives_its_reason_and_a_request_that_works() {
    let cases = [
        (scale(0), "needs 3 members"),
        (scale(4), "5 coordinators need as many members"),
        (
            scale_to(8, "a=2,b=2,c=2,d=2", None),
            "must span 5 zones, but the members would be in only 4: a, b, c, d",
        ),
        (scale_to(10, "a=5,b=5", None), "3 copies need 3 zones"),
        (scale_to(10, "a=8,b=1,c=1", Some(3)), "one zone would hold a majority"),
        (scale_to(10, "a=2,b=2,c=2,d=2,x=2", None), "zone x"),
        (scale(6), "the data won't fit"),
        // There is room in all, but zone a can hold only one of the three copies.
        (scale_to(16, "a=12,b=1,c=1,d=1,e=1", None), "the data won't fit"),
        (retire(&["e-1", "e-2", "e-3"].map(String::from), false), "zone e"),
    ];
    for (request, why) in cases {
        let mut model = Model::cluster("members: 15, shards: 64, volumeSize: 30MiB");
        let reason = model.refused(request);
        assert!(reason.contains(why), "{reason}");
        model.ask(suggestion(&reason));
        model.converge();
    }
}

#[test]
fn a_number_of_shards_stays_until_it_is_raised_and_never_falls() {
    let mut model = Model::cluster("members: 5, shards: 12");
    model.ask(scale(15));
    model.converge();
    assert_eq!(model.status().shards.total, 12);
    assert!(model.refused(apply("members: 15, shards: 16384")).contains("12288 at most"));

    model.ask(apply("members: 15, shards: 100"));
    model.assert_waits_on("shards to split into 100");
    model.converge();
    assert_eq!(model.status().shards.total, 100);
    assert!(model.refused(apply("members: 15, shards: 99")).contains("never merge, and there are 100"));
}

#[test]
fn auto_doubles_the_shards_for_members_and_for_data_and_not_while_paused() {
    let mut model = Model::cluster("members: 5, shards: 3, volumeSize: 10TiB");
    model.ask(apply("members: 5, volumeSize: 10TiB"));
    model.converge();
    assert_eq!(model.status().shards.total, 96);
    model.ask(scale(10));
    model.converge();
    assert_eq!(model.status().shards.total, 192);

    model.ask(pause(true));
    model.database.data_bytes = Some(2 << 40);
    model.run_for(5);
    assert_eq!(model.status().shards.total, 192);
    model.ask(pause(false));
    model.run_for(20);
    assert_eq!(model.status().shards.total, 768);
}

#[test]
fn a_shrink_accepted_while_the_database_was_down_waits_if_the_data_turns_out_not_to_fit() {
    let mut model = Model::cluster("members: 15, shards: 64, volumeSize: 30MiB");
    model.frozen = model.voters();
    model.step();
    model.ask(scale(5));
    model.frozen.clear();
    model.run_for(5);
    model.assert_waits_on("the data won't fit");
    assert!(model.ledger().is_empty());
    model.ask(cancel());
    model.converge();
}

#[test]
fn a_dry_run_names_the_leavers_and_coordinators_of_the_real_thing() {
    let mut model = Model::cluster("members: 15");
    let request = scale_to(9, "a=3,b=2,c=2,d=2,e=0", Some(4));
    let preview = model.command(request.clone(), true).unwrap().clusters.remove(0);
    assert!(model.status().converged);

    model.ask(request);
    model.converge();
    let destroyed = model.reached(Stage::Destroyed).into_iter().map(|id| member_name(NAME, id));
    assert_eq!(
        preview.leaving.into_iter().map(|leaver| leaver.member).collect::<BTreeSet<_>>(),
        destroyed.collect()
    );
    assert_eq!(preview.coordinators_after, model.status().coordinators);
    assert_ne!(preview.coordinators_before, preview.coordinators_after);
    assert!(preview.bytes_to_move > 0 && preview.eta_seconds.is_some());
}

#[test]
fn an_outage_does_not_make_the_data_look_smaller() {
    let mut model = Model::cluster("members: 15, shards: 64, volumeSize: 30MiB");
    model.frozen = model.members_where(|volume| volume.zone == "a");
    model.step();
    assert!(model.refused(scale(7)).contains("3 copies of 64.0 MiB"));
}
