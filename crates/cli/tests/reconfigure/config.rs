//! Rolling a config out, and back.

use super::loaded::{FIVE_ZONES, Loaded};
use crate::support::{eventually, items};

#[test]
fn a_change_rolls_with_no_failed_request() {
    let db = Loaded::start(FIVE_ZONES, "members: 10");
    let before = db.counts();
    db.create("db", "members: 10, config: {logLevel: warn, cacheSize: 16MiB}");
    assert_eq!(db.status("db")["drain"]["bytesMoved"], 0, "a restart copies no shard");
    let after = db.finish();
    assert_eq!((after.failed, after.uncertain), (before.failed, before.uncertain));
}

#[test]
fn a_change_overlaps_a_shrink_and_drift_is_corrected() {
    let db = Loaded::start("a=1,b=1,c=1", "members: 9, coordinators: 3");
    db.create("db", "members: 6, coordinators: 3, config: {logLevel: warn}");

    let member = db.members().pop_last().unwrap();
    db.ok("pause db");
    db.ok(&format!("chaos drift {member}"));
    db.await_waiting_on(&format!("{member} to run the spec's config"));
    db.ok("resume db");
    db.wait("db");

    db.ok(&format!("chaos drift {member} --cache-size 900TiB"));
    db.await_waiting_on("can't start with its config");
    db.finish();
}

#[test]
fn a_config_that_cannot_start_rolls_back_though_every_pod_is_deleted_midway() {
    let db = Loaded::start(FIVE_ZONES, "members: 10, config: {logLevel: warn}");
    let before = db.spec();
    db.apply("db", "members: 10, shards: 16, config: {cacheSize: 900TiB}");
    let events =
        |reason: &str| db.list("events db").into_iter().filter(|event| event["reason"] == reason).count();
    eventually("the first batch", || (events("Restarting") > 0).then_some(()));
    db.ok("delete pods --all");

    assert!(db.fails(1, "wait db --timeout 2m").contains("could not start"));
    eventually("convergence", || (db.status("db")["converged"] == true).then_some(()));
    assert_eq!((db.spec(), events("Restarting"), events("RolledBack")), (before, 1, 1));
    assert_eq!(items(&db.json("get clusters"))[0]["generation"], 3);
    db.finish();
}
