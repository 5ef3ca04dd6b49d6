//! A shrink must leave the room to rebuild a lost zone. Three copies of the data take 768 MiB, so 8 members hold them
//! at 80%, and 7 at 91%.

use ebb_api::{Command, Tolerance};

use crate::admission::{scale_to, suggestion};
use crate::model::*;

const KEYS: &str = "shards: 256, volumeSize: 120MiB";

fn cluster(keys: &str) -> Model {
    Model::cluster(&format!("{keys}, {KEYS}"))
}

fn applying(keys: &str) -> Command {
    apply(&format!("{keys}, {KEYS}"))
}

/// Five zones of 2 members, whose data has grown until 8 members can't hold it.
fn outgrown() -> Model {
    let mut model = cluster("members: 10");
    model.database.data_bytes = Some(312 << 20);
    model.run_for(5);
    model
}

#[test]
fn a_shrink_that_fits_only_while_every_zone_is_up_is_refused_for_one_that_can_rebuild() {
    for request in [scale(9), scale(5), applying("members: 9"), scale_to(11, "a=4,b=2,c=2,d=2,e=1", None)] {
        let mut model = cluster("members: 15");
        let reason = model.refused(request);
        assert!(reason.contains("if zone a were lost") || reason.contains("won't fit"), "{reason}");
        model.ask(if reason.contains("`members: 10,") { scale(10) } else { suggestion(&reason) });
        model.converge();
        let status = model.status();
        assert!(status.desired_members <= 12, "{reason}");
        assert!(status.rebuild.is_some_and(|it| it.fits && it.fullness < 0.9), "{reason}");
    }
}

#[test]
fn smaller_volumes_are_a_shrink_too() {
    let reason = cluster("members: 10").refused(apply("members: 10, shards: 256, volumeSize: 100MiB"));
    assert!(reason.contains("no headroom"), "{reason}");
}

#[test]
fn smaller_volumes_are_a_shrink_even_with_more_members() {
    for members in [10, 11] {
        let mut model = cluster("members: 10");
        let smaller = |members| apply(&format!("members: {members}, shards: 256, volumeSize: 90MiB"));
        let reason = model.refused(smaller(members));
        assert!(reason.contains("`members: 13,"), "{reason}");
        assert!(model.ask(smaller(13)).clusters[0].tolerance_after.clone().unwrap().rebuild.unwrap().fits);
    }
}

#[test]
fn the_spec_can_waive_it_and_then_nothing_warns() {
    let mut model = cluster("members: 15");
    let preview = model.ask(applying("members: 8, headroom: none")).clusters.remove(0);
    assert!(preview.changes.contains(&"headroom: zone -> none".into()), "{preview:?}");
    model.converge();
    let status = model.status();
    assert!(status.rebuild.is_some_and(|it| !it.fits && !it.required));
    assert_eq!((preview.warnings, status.warnings), (vec![], vec![]));
}

#[test]
fn status_says_when_the_data_has_outgrown_it() {
    assert_eq!(cluster("members: 10").status().warnings, [""; 0]);
    let status = outgrown().status();
    assert!(status.converged && status.warnings.iter().any(|it| it.contains("outgrown its headroom")));
    let rebuild = status.rebuild.unwrap();
    assert!(rebuild.required && !rebuild.fits && (rebuild.fullness - 0.975).abs() < 0.01, "{rebuild:?}");
}

#[test]
fn a_growth_a_replacement_and_a_new_config_go_ahead_without_it() {
    let first = *outgrown().members().first().unwrap();
    for request in [scale(11), replace([first]), applying("members: 10, config: {logLevel: debug}")] {
        let mut model = outgrown();
        let warnings = model.ask(request).clusters.remove(0).warnings;
        assert!(warnings.iter().any(|it| it.contains("lack the room to rebuild")), "{warnings:?}");
        model.converge();
    }
}

#[test]
fn a_growth_can_be_cancelled_without_it() {
    let mut model = outgrown();
    model.ask(scale(15));
    model.run_until("new members", |model| model.members().len() == 15);
    model.ask(cancel());
    model.converge();
    assert_eq!(model.members().len(), 10);
}

#[test]
fn a_lost_zone_can_be_given_up_without_it_but_no_more_than_that() {
    let mut model = cluster("members: 12, zones: {a: 3, b: 2, c: 2, d: 2, e: 3}");
    let without_e = || scale_to(9, "a=3,b=2,c=2,d=2,e=0", Some(4));
    assert!(model.refused(without_e()).contains("no headroom"));
    model.frozen = model.members_where(|volume| volume.zone == "e");
    model.run_for(10);
    assert!(model.refused(scale_to(8, "a=2,b=2,c=2,d=2,e=0", Some(4))).contains("no headroom"));
    model.ask(without_e());
    model.converge();
}

#[test]
fn a_shrink_that_was_accepted_unmeasured_waits_if_it_would_leave_none() {
    let mut model = cluster("members: 15");
    model.frozen = model.voters();
    model.step();
    model.ask(scale(8));
    model.frozen.clear();
    model.run_for(5);
    model.assert_waits_on("no headroom");
    assert!(model.ledger().is_empty());
    model.ask(applying("members: 8, headroom: none"));
    model.converge();
}

#[test]
fn a_dry_run_shows_what_the_loss_of_zones_does_before_and_afterwards() {
    let figures = |it: Option<Tolerance>| {
        let it = it.unwrap();
        let percent = it.rebuild.map(|it| (it.fullness * 100.0).round() as u32);
        (it.data_survives_zone_losses, it.writes_survive_zone_losses, percent)
    };
    for (request, afterwards, stops_writes) in [
        (scale(10), (2, 2, Some(80)), false),
        (scale_to(12, "a=3,b=3,c=3,d=3,e=0", Some(4)), (1, 1, Some(71)), false),
        (scale_to(9, "a=3,b=3,c=3,d=0,e=0", Some(3)), (1, 0, None), true),
    ] {
        let preview = cluster("members: 15").command(request, true).unwrap().clusters.remove(0);
        assert_eq!(figures(preview.tolerance_before), (2, 2, Some(53)));
        assert_eq!(figures(preview.tolerance_after), afterwards);
        assert_eq!(preview.warnings.iter().any(|it| it.contains("will stop writes")), stops_writes);
    }
}

#[test]
fn an_open_removal_lets_no_later_shrink_off() {
    let mut model = cluster("members: 15, hold: 1h");
    model.ask(scale(14));
    model.run_until_stage(ebb_api::Stage::Drained);
    model.frozen = model.voters();
    model.step();
    model.ask(scale(8));
    model.frozen.clear();
    model.run_for(5);
    model.assert_waits_on("no headroom");
    assert_eq!(model.reached(ebb_api::Stage::Marked).len(), 1);
}
