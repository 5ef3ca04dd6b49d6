//! Faults on real processes under load. Every answer is checked, and the recorded history must be linearizable.
//!
//! These are the short scenarios. `scripts/test --test long_faults` runs the rest.

mod capacity;
mod secrets;
mod slow;
mod trial;

use crate::support::{Ebb, eventually, items, number, text};
use trial::{TEN_MEMBERS, TEN_SLOW_MEMBERS, Trial};

#[test]
fn an_operator_paused_between_proof_and_delete_destroys_nothing_after_a_zone_drops() {
    // With three zones in all, no shard can be whole while one is down.
    let trial = Trial::start_on(Ebb::up_with("a=2,b=2,c=2"), "members: 6, coordinators: 3, shards: 12");
    trial.ebb.break_at("proved-again");
    trial.ebb.ok("scale db --members 3");
    trial.ebb.await_break();

    let pods = trial.ebb.list("get pods");
    let operator = pods.iter().find(|pod| pod["role"] == "operator").unwrap();
    trial.chaos(if operator["zone"] == "a" { "down b" } else { "down a" });
    trial.await_status("the zone to be missed", |status| {
        status["databaseUp"] == true && number(&status["shards"]["fullyReplicated"]) == 0
    });
    trial.chaos("thaw operator");
    eventually("the deletion to be refused", || {
        let refused = trial.ebb.ok(&format!("logs {}", text(&operator["name"]))).contains("ticket");
        assert_eq!(trial.volumes_on_disk(), 6);
        refused.then_some(())
    });

    trial.chaos("heal");
    trial.finish(3);
}

#[test]
fn two_zones_are_wiped() {
    let trial = Trial::start(TEN_MEMBERS);
    trial.chaos("wipe a b");
    trial.finish(10);
}

#[test]
fn every_pod_is_deleted_while_a_zone_is_down_in_mid_shrink() {
    let trial = Trial::start(TEN_SLOW_MEMBERS);
    trial.begin_shrink(7);
    trial.chaos("down c");
    trial.ebb.ok("delete pods --all --new-addresses");
    trial.serves();
    trial.chaos("heal");
    trial.finish(7);
}

#[test]
fn the_leading_coordinator_returns_on_an_old_disk_that_no_high_water_mark_gives_away() {
    let trial = Trial::start(TEN_MEMBERS);
    let leader = trial.leader();
    trial.chaos(&format!("snapshot {leader}"));
    trial.serves();
    for fault in ["down", "restore", "drop-marks", "revive"] {
        trial.chaos(&format!("{fault} {leader}"));
    }
    trial.finish(10);
}

#[test]
fn a_primary_that_was_frozen_or_cut_off_answers_nothing_stale() {
    let trial = Trial::start(TEN_MEMBERS);
    for fault in ["freeze", "partition"] {
        let primary = trial.a_primary();
        trial.chaos(&format!("{fault} {primary}"));
        trial.await_status("a failover", |status| {
            items(&status["members"]).iter().any(|member| member["name"] == *primary && member["up"] == false)
        });
        trial.serves();
        trial.chaos("heal");
        trial.serves();
    }
    trial.finish(10);
}
