//! A home of 0.6.0 whose shrink has drained its leavers and holds them, with collections and scripts' tokens.
//!
//! The hold is for 30 days by the time of day, so each test sets the installation's clock.

use std::process::Command;

use jiff::{SignedDuration, Timestamp};
use serde_json::Value;

use super::collections;
use super::fixture::Fixture;
use crate::support::{eventually, items, log_in_as_proxy, text};

/// Starts it as if that many days had passed since it was packed.
fn start_after(days: i64, ebb: &Fixture) {
    let events: Value = serde_json::from_str(&ebb.saved("events.json")).unwrap();
    let packed: Timestamp = text(&items(&events).last().unwrap()["at"]).parse().unwrap();
    let shift = Timestamp::now().duration_until(packed + SignedDuration::from_hours(24 * days));
    let library = ebb.home().join("shift_clock.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &format!("-DSHIFT={}L", shift.as_secs()), "-o"]).arg(&library);
    compiler.args([concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade/shift_clock.c"), "-ldl"]);
    assert!(compiler.status().unwrap().success());
    let preloaded = format!("{} {}", library.display(), std::env::var("LD_PRELOAD").unwrap_or_default());
    let up = ebb.command("up").env("LD_PRELOAD", preloaded).output().unwrap();
    assert!(up.status.success(), "{up:?}");
}

fn open(harm: fn(&Fixture)) -> Fixture {
    let ebb = Fixture::unpack("724bd113-held");
    harm(&ebb);
    start_after(1, &ebb);
    ebb.check_is_whole(true);
    check_collections(&ebb);
    eventually("the hold", || ebb.ok("status db").contains("`ebb cancel db` keeps them").then_some(()));
    assert_eq!(ebb.list("get volumes").len(), 7);
    ebb
}

fn check_collections(ebb: &Fixture) {
    let mut db = log_in_as_proxy(&ebb.endpoint("db"));
    collections::check_tokens(&mut db);
    collections::check(&mut db);
}

fn end_hold(ebb: &Fixture) {
    ebb.ok("scale db --hold 0s");
    check_end(ebb);
}

fn check_end(ebb: &Fixture) {
    ebb.wait("db");
    assert_eq!(ebb.list("get volumes").len(), 5);
    ebb.check_data();
    check_collections(ebb);
}

#[test]
fn keeps_its_leavers_until_the_hold_is_ended() {
    let ebb = open(|_| {});
    end_hold(&ebb);
    ebb.check_history();
    ebb.check_logs();
}

#[test]
fn finishes_its_shrink_if_the_hold_has_run_out() {
    let ebb = Fixture::unpack("724bd113-held");
    start_after(31, &ebb);
    check_end(&ebb);
    ebb.check_history();
}

#[test]
fn a_cancel_keeps_them_for_good() {
    let ebb = open(|_| {});
    ebb.ok("cancel db");
    ebb.wait("db");
    assert_eq!(ebb.member_pods().len(), 7);
    ebb.check_data();
    check_collections(&ebb);
    ebb.check_logs();
}

#[test]
fn keeps_them_with_a_lost_store() {
    end_hold(&open(Fixture::lose_store));
}

#[test]
fn keeps_them_with_an_old_store() {
    end_hold(&open(Fixture::put_back_old_store));
}
