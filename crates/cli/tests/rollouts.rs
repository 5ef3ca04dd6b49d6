//! Changing a fleet a few clusters at a time, and the guards against slips, on real processes.

use std::io::Write;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{BINARY, Ebb, Outcome, eventually, items, number, signal, text};

const SPEC: &str = "members: 6, coordinators: 3, shards: 8";

fn document(name: &str, spec: &str) -> String {
    crate::support::document(name, spec).replace("metadata:", "metadata:\n  labels: {tier: gold}")
}

fn fleet(names: &[&str]) -> Ebb {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    let file = Vec::from_iter(names.iter().map(|name| document(name, SPEC))).join("---\n");
    ebb.run_with_input("apply -f -", file).exited(0, "apply");
    ebb.ok("wait --all --timeout 120s");
    ebb
}

fn rollout(ebb: &Ebb) -> Value {
    ebb.list("get rollouts").pop().expect("there is a rollout")
}

fn sizes(ebb: &Ebb) -> Vec<u64> {
    ebb.list("get clusters").iter().map(|cluster| number(&cluster["spec"]["members"])).collect()
}

/// The most clusters that were ever between a request and their convergence, going by the events since `first`.
fn most_at_once(ebb: &Ebb, first: usize) -> i32 {
    let steps = ebb.list("events").into_iter().skip(first).map(|event| match text(&event["reason"]) {
        "Requested" => 1,
        "Converged" => -1,
        _ => 0,
    });
    steps.fold((0, 0), |(open, most), step| (open + step, most.max(open + step))).1
}

#[test]
fn a_finished_rollouts_name_shows_its_clusters_in_status_plan_and_history() {
    let ebb = fleet(&["c1", "c2"]);
    ebb.ok("scale c1 --members 3 --at-once 1 --soak 0s");
    ebb.ok("wait rollout-1 --timeout 120s");
    for (command, field) in [("status", "name"), ("plan", "name"), ("history", "cluster")] {
        let rows = ebb.list(&format!("{command} rollout-1"));
        assert_eq!(Vec::from_iter(rows.iter().map(|row| text(&row[field]))), ["c1"], "{command}");
    }
}

#[test]
fn a_fleet_shrinks_two_at_a_time_through_crashes_and_halts_at_a_broken_cluster() {
    let ebb = fleet(&["c1", "c2", "c3", "c4", "c5", "c6"]);
    let loads = ["c1", "c3"].map(|name| ebb.load(name, 1));
    // Sizes come with heartbeats, and the data has only just been written.
    let has_sizes = || items(&ebb.status("c1")["members"]).iter().all(|member| number(&member["bytes"]) > 0);
    eventually("sizes to be reported", || has_sizes().then_some(()));
    let plan = ebb.json("scale -l tier=gold --members 3 --at-once 2 --dry-run");
    assert!(
        number(&plan["rollout"]["bytesLeft"]) > 0 && plan["rollout"]["fullestHosts"][0].is_object(),
        "{plan}"
    );
    assert!(ebb.list("get rollouts").is_empty());

    let broken = Vec::from_iter(ebb.member_pods().into_iter().filter(|pod| pod["cluster"] == "c5"));
    let broken = Vec::from_iter(broken.iter().filter(|pod| pod["zone"] == "a").map(|pod| text(&pod["name"])))
        .join(" ");
    let first = ebb.list("events").len();
    ebb.break_at("drained");
    ebb.ok("scale --all --members 3 --at-once 2 --soak 1s");
    ebb.await_break();
    assert_eq!(sizes(&ebb), [3, 3, 6, 6, 6, 6]);
    assert!(ebb.ok("status").contains("its turn in rollout-1") && rollout(&ebb)["etaSeconds"].is_number());
    ebb.ok("delete pods --all --new-addresses");
    ebb.ok("wait c1 c2 --timeout 120s");
    ebb.kill_everything();
    ebb.ok("up");
    ebb.ok(&format!("chaos down {broken}"));

    let said = ebb.fails(1, "wait --all --timeout 120s");
    assert!(
        said.contains("HALTED") && said.contains("c5: ") && said.contains("ebb resume rollout-1"),
        "{said}"
    );
    assert_eq!(sizes(&ebb), [3, 3, 3, 3, 6, 6]);
    ebb.ok("chaos heal");
    ebb.ok("resume rollout-1");
    ebb.ok("wait rollout-1 --timeout 120s");
    assert_eq!((text(&rollout(&ebb)["state"]), ebb.list("get volumes").len()), ("done", 18));
    assert_eq!(most_at_once(&ebb, first), 2);
    loads.into_iter().for_each(|load| drop(crate::support::check(load)));
}

#[test]
fn a_config_that_is_rolled_back_reaches_no_second_cluster() {
    let ebb = fleet(&["c1", "c2"]);
    let bad = ["c1", "c2"].map(|name| document(name, &format!("{SPEC}, config: {{cacheSize: 100TiB}}")));
    ebb.run_with_input("apply -f - --at-once 1", bad.join("---\n")).exited(0, "apply");
    assert!(ebb.fails(1, "wait c2 --timeout 120s").contains("c1: its change was rolled back"));
    ebb.ok("cancel --all");
    assert_eq!(
        (text(&rollout(&ebb)["state"]), &ebb.list("get clusters")[1]["generation"]),
        ("cancelled", &1.into())
    );
}

#[test]
fn hosts_are_left_one_cluster_at_a_time_and_a_pause_holds_the_rest() {
    let ebb = fleet(&["c1", "c2", "c3"]);
    let on_the_host = || ebb.list("get volumes").iter().filter(|volume| volume["host"] == "a-1").count();
    let first = ebb.list("events").len();
    ebb.ok("retire a-1 --at-once 1 --soak 1h");
    eventually("the first to soak", || {
        (items(&rollout(&ebb)["clusters"])[0]["stage"] == "soaking").then_some(())
    });
    assert!(on_the_host() == 2 && ebb.status("c2")["converged"] == false);
    assert!(rollout(&ebb)["etaSeconds"].as_f64().unwrap() > 7000.0);
    assert!(ebb.fails(3, "scale --all --members 5 --at-once 1").contains("part of rollout-1"));
    ebb.ok("cancel rollout-1");

    ebb.ok("pause --all");
    ebb.ok("retire a-1 --at-once 1");
    assert!(ebb.fails(4, "wait --all --timeout 1s").contains("PAUSED"));
    assert_eq!(on_the_host(), 2);
    signal(number(&ebb.pod("ebb-operator")["pid"]) as i32, Signal::KILL);
    ebb.ok("resume --all");
    ebb.ok("wait --all --timeout 120s");
    assert_eq!((on_the_host(), most_at_once(&ebb, first)), (0, 1));
}

#[test]
fn the_printed_specs_change_nothing_and_a_stale_file_is_refused() {
    let ebb = fleet(&["c1", "123"]);
    ebb.ok("scale c1 --zones a=3,b=2,c=2");
    ebb.ok("scale --all --drain-rate 9MiB");
    let stale = document("c1", &format!("{SPEC}, config: {{logLevel: warn}}"));
    assert!(ebb.run_with_input("apply -f -", &stale).exited(3, "apply").stderr.contains("members 7 -> 6"));
    ebb.run_with_input("apply -f - --force --dry-run", &stale).exited(0, "apply");

    let before = ebb.json("get clusters");
    ebb.run_with_input("apply -f -", ebb.ok("get clusters -o yaml")).exited(0, "apply");
    assert_eq!((ebb.json("get clusters"), sizes(&ebb)), (before, vec![6, 7]));
    assert!(ebb.fails(3, "maintenance a-1 b-1 c-1 --for 1m").contains("zones a, b, c"));
    assert!(ebb.fails(1, "pause -l tier=silver").contains("no cluster matches"));
}

#[test]
fn a_stopped_clusters_volumes_on_a_retiring_host_fail_the_wait() {
    let ebb = fleet(&["c1", "archive"]);
    ebb.ok("delete cluster archive");
    ebb.ok("wait --all --timeout 120s");
    ebb.ok("retire a-1 --at-once 1");
    assert!(ebb.fails(1, "wait --all --timeout 120s").contains("archive is stopped"));
}

#[test]
fn at_a_terminal_removing_over_half_of_a_cluster_needs_a_yes() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 9, coordinators: 3, shards: 4");
    let typed = |members: u32, answer: &str| {
        let line = format!("'{BINARY}' scale db --members {members}");
        let mut script = Command::new("script");
        script.args(["-qec", &line, "/dev/null"]).env("EBB_HOME", ebb.home());
        let mut child =
            script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("run util-linux's script");
        let mut keyboard = child.stdin.take().unwrap();
        keyboard.write_all(answer.as_bytes()).unwrap();
        Outcome::from(child.wait_with_output().unwrap())
    };
    let said = typed(3, "\n").exited(3, "scale").stdout;
    assert!(said.contains("members: 9 -> 3") && said.contains("over half"), "{said}");
    assert!(!typed(8, "").exited(0, "scale").stdout.contains("over half"));
    typed(3, "y\n").exited(0, "scale");
    assert_eq!(sizes(&ebb), [3]);
}
