//! Releases that fail, and crashes in mid-upgrade.

use std::collections::BTreeSet;

use ebb_check::Value;

use super::counting::Counting;
use super::{assert_all_run, go_to, next, upgrade, with_line};
use crate::support::{BINARY, Ebb, check, eventually, log_in_as_proxy, text};

/// Returns why it was rolled back.
fn is_rolled_back(ebb: &Ebb, fault: &str) -> String {
    ebb.ok(&format!("upgrade --to {} --soak 60s", with_line(ebb, &next(), &format!("fault: {fault}"))));
    let failure = ebb.fails(1, "wait --all --timeout 120s");
    assert!(
        failure.contains("was rolled back") && ebb.ok("status db").contains("was rolled back"),
        "{failure}"
    );
    upgrade(ebb, "--rollback");
    assert_all_run(ebb, BINARY);
    failure
}

fn are_rolled_back(faults: &[(&str, &str)]) {
    let ebb = Ebb::with_three_members(4);
    let counting = Counting::start(&ebb.endpoint("db"));
    for (fault, culprit) in faults {
        let failure = is_rolled_back(&ebb, fault);
        assert!(failure.contains(culprit), "{failure}");
    }
    counting.finish();
}

#[test]
fn a_release_that_fails_before_the_clusters_turn_is_rolled_back_by_itself() {
    are_rolled_back(&[
        ("abort inspect", "can't read its volumes"),
        ("abort orchestrator", "the controller at"),
        ("abort agent", "the agent of a-1"),
        ("abort gateway", "the gateway of a-1"),
    ]);
}

#[test]
fn a_watch_outlasts_its_gateway() {
    let ebb = Ebb::with_three_members(3);
    // A new cluster's primaries may still be moving, and a change of primary ends a watch.
    eventually("each member to lead one shard", || {
        let shards = ebb.list("shards db");
        (BTreeSet::from_iter(shards.iter().map(|shard| text(&shard["primary"]))).len() == 3).then_some(())
    });
    let [mut quiet, mut overtaken] = ["quiet", "changed"].map(|key| {
        let mut connection = log_in_as_proxy(&ebb.endpoint("db"));
        assert_eq!(connection.call(&["WATCH", key]).unwrap(), Value::Status("OK".into()));
        connection
    });
    // The endpoint changes its program twice, and no member does.
    is_rolled_back(&ebb, "abort agent");
    quiet.call(&["SET", "changed", "1"]).unwrap();
    let run = |connection: &mut ebb_check::Connection, key| {
        [&["MULTI"][..], &["INCR", key], &["EXEC"]].map(|command| connection.call(command).unwrap())[2]
            .clone()
    };
    assert_eq!(run(&mut quiet, "quiet"), Value::Array(vec![Value::Integer(1)]));
    assert_eq!(run(&mut overtaken, "changed"), Value::Null);
}

#[test]
fn a_release_whose_pods_crash_is_rolled_back_by_itself() {
    are_rolled_back(&[
        ("abort operator", "operator"),
        ("abort member", "db-"),
        ("panic-later member", "db-"),
    ]);
}

#[test]
#[ignore = "it waits out six hangs"]
fn a_release_that_hangs_or_panics_late_is_rolled_back_by_itself() {
    are_rolled_back(&[
        ("hang agent", "didn't work"),
        ("hang gateway", "wasn't ready"),
        ("panic-later orchestrator", "shows late"),
        ("panic-later agent", "shows late"),
    ]);
}

#[test]
#[ignore = "it waits out the gate"]
fn a_release_whose_members_hang_is_rolled_back_by_itself() {
    let ebb = Ebb::with_three_members(4);
    let load = ebb.load("db", 2);
    assert!(is_rolled_back(&ebb, "hang member").contains("db: "));
    check(load);
}

/// Kills every process after each step that the orchestrator logs, until it has logged `end`.
fn crash_at_each_step(ebb: &Ebb, arguments: &str, end: &str) {
    let steps = || {
        let log = std::fs::read_to_string(ebb.home().join("orchestrator/orchestrator.log")).unwrap();
        Vec::from_iter(log.lines().filter(|line| line.contains(" Upgrade")).map(String::from))
    };
    let mut seen = steps();
    ebb.ok(&format!("upgrade {arguments}"));
    loop {
        seen = eventually("the next step", || Some(steps()).filter(|now| now.len() > seen.len()));
        ebb.kill_everything();
        ebb.ok("up");
        if seen.last().is_some_and(|step| step.contains(end)) {
            return;
        }
    }
}

#[test]
fn an_upgrade_in_mid_shrink_goes_either_way_through_a_crash_at_each_step_and_an_old_store() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 6, coordinators: 3, shards: 8");
    let (load, store) = (ebb.load("db", 16), ebb.home().join("orchestrator/store.redb"));
    ebb.ok("scale db --members 3 --drain-rate 16KiB");
    ebb.ok("chaos kill orchestrator");
    let old_store = std::fs::read(&store).unwrap();
    let put_it_back = || {
        ebb.kill_everything();
        std::fs::write(&store, &old_store).unwrap();
        ebb.ok("up");
    };
    ebb.ok("up");

    crash_at_each_step(&ebb, &go_to(&next()), "is done");
    crash_at_each_step(&ebb, "--rollback", "is back on");
    ebb.ok(&format!("upgrade {}", go_to(&next())));
    put_it_back();
    eventually("the upgrade to end", || (ebb.run("upgrade --finalize").code == Some(0)).then_some(()));
    put_it_back();
    assert!(ebb.fails(3, "upgrade --rollback").contains("finalized"));
    assert_eq!(ebb.list("get volumes").len(), 6, "the shrink was to last until now");

    ebb.ok("scale db --drain-rate auto");
    ebb.ok("wait --all --timeout 120s");
    ebb.ok("delete pods --all");
    ebb.ok("wait --all --timeout 120s");
    assert_all_run(&ebb, &next());
    check(load);
}
