//! Windows, objectives, holds and undos, through the death of every process.

use jiff::{SignedDuration, Timestamp};

use super::loaded::{FIVE_ZONES, Loaded};
use crate::support::{eventually, number};

fn await_event(db: &Loaded, reason: &str) {
    eventually(reason, || db.list("events db").iter().any(|it| it["reason"] == reason).then_some(()));
}

fn restart_everything(db: &Loaded) {
    db.kill_everything();
    db.ok("up");
}

#[test]
fn a_shrink_waits_for_its_window_is_held_and_is_undone_with_its_hosts() {
    let db = Loaded::start(FIVE_ZONES, "members: 10");
    let [opens, closes] =
        [2, 3].map(|hours| (Timestamp::now() + SignedDuration::from_hours(hours)).strftime("%H:%M"));
    db.ok(&format!("scale db --members 5 --retire auto --hold 1h --window {opens}-{closes}"));
    db.await_stage("excluded", 5);
    restart_everything(&db);
    db.await_waiting_on("which opens at");
    let drain = eventually("a time left", || {
        Some(db.status("db")["drain"].take()).filter(|it| it["etaSeconds"].is_f64())
    });
    assert!(number(&drain["bytesLeft"]) > 0 && drain["etaSeconds"].as_f64() > Some(6000.0), "{drain}");
    assert!(db.reached("drained").is_empty());

    db.ok("scale db --window any");
    await_event(&db, "LeaversHeld");
    restart_everything(&db);
    db.await_waiting_on("`ebb cancel db` keeps them");
    assert!(db.fails(3, "undo db").contains("still running") && db.reached("verified").is_empty());
    db.ok("scale db --hold 0s");
    db.wait("db");
    restart_everything(&db);

    assert!(db.ok("history db").contains("members: 10 -> 5"));
    let plan = db.ok("undo db --dry-run");
    assert!(plan.contains("This takes back") && plan.contains("db-11 on a-"), "{plan}");
    db.ok("undo db");
    db.wait("db");
    assert!(db.list("get hosts").iter().all(|host| host["retiring"] == false && host["members"] == 1));
    db.finish();
}

#[test]
fn a_drain_whose_objective_cannot_be_met_holds_warns_and_ends() {
    let db = Loaded::start(FIVE_ZONES, "members: 6, drainRate: 2KiB, maxP99: 1us");
    db.ok("scale db --members 5");
    await_event(&db, "DrainHeld");
    restart_everything(&db);
    await_event(&db, "ObjectiveMissed");
    db.ok("scale db --drain-rate auto --max-p99 none");
    db.finish();
}

#[test]
fn a_plan_keeps_its_history_through_restarts_and_autoscale_follows_it() {
    let db = Loaded::start(FIVE_ZONES, "members: 6");
    let plan = || db.list("plan").remove(0);
    let since = eventually("a measurement", || plan()["measuredSince"].as_str().map(String::from));
    restart_everything(&db);
    db.wait("db");
    let plan = eventually("a size", || Some(plan()).filter(|it| it["leastSafeMembers"].is_u64()));
    assert!(
        plan["measuredSince"] == since
            && plan["leastSafeMembers"] == 5
            && plan["limitedBy"] == "coordinators",
        "{plan}"
    );

    let file = "members: 6, shards: 16, autoscale: {min: 8, max: 12}";
    db.apply("db", file);
    await_event(&db, "Autoscaled");
    restart_everything(&db);
    db.apply("db", file);
    db.wait("db");
    assert_eq!(db.members().len(), 8);
    db.finish();
}

#[test]
fn bad_limits_are_named_and_change_nothing() {
    let db = crate::support::Ebb::with_three_members(4);
    for (flag, key, value) in [
        ("window", "window", "01:00-25:00"),
        ("window", "window", "tonight"),
        ("max-p99", "maxP99", "0"),
        ("max-p99", "maxP99", "50"),
        ("hold", "hold", "-1h"),
        ("hold", "hold", "9000h"),
    ] {
        assert!(db.fails(2, &format!("scale db --members 4 --{flag} {value}")).contains(value), "{value}");
        let refusal = db
            .try_apply("db", &format!("members: 4, coordinators: 3, {key}: {value}"))
            .exited(2, value)
            .stderr;
        assert!(refusal.contains(key) && refusal.contains(value), "{refusal}");
    }
    assert_eq!(db.status("db")["generation"], 1);
}
