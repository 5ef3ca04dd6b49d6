//! What `status` and `wait` say while things go wrong: nothing stale, a time left that is right, and what would help.

use std::time::Duration;

use ebb_check::{Bench, Workload};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Ebb, eventually, items, number, setting, signal, steady, text};

const HOSTS: &str = "a=1,b=1,c=1,d=1,e=1";

fn pid(ebb: &Ebb, pod: &str) -> i32 {
    number(&ebb.pod(pod)["pid"]) as i32
}

fn await_blocker(ebb: &Ebb, words: &str) -> (Value, Value) {
    eventually(words, || {
        let status = ebb.status("db");
        let blocker = items(&status["blockers"]).iter().find(|it| text(&it["cause"]).contains(words))?;
        Some((blocker.clone(), status.clone()))
    })
}

#[test]
fn a_member_that_froze_a_moment_ago_is_not_taken_for_up() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", "members: 6, shards: 16");
    let leader = text(&ebb.status("db")["coordinatorHealth"]["leader"]).to_owned();
    let waits = ["wait db --timeout 0s", "wait db --timeout 800ms"].map(|line| ("db-6", line));
    for (member, line) in [("db-6", "status db")].into_iter().chain(waits).chain([(&*leader, "status db")]) {
        let pid = pid(&ebb, member);
        signal(pid, Signal::STOP);
        let outcome = ebb.run(&format!("{line} -o json"));
        signal(pid, Signal::CONT);
        let status: Value = serde_json::from_str(&outcome.stdout).unwrap();
        let row = items(&status["members"]).iter().find(|row| row["name"] == member).unwrap();
        assert!(status["converged"] == false && row["up"] == false, "{status}");
        ebb.wait("db");
    }
}

#[test]
fn convergence_after_a_thaw_is_not_followed_by_a_failover() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", "members: 10, shards: 64");
    let load = ebb.load("db", 1);
    for round in 0..setting("EBB_THAWS", 2) as usize {
        let zones = ["a b c", "c d e", "b", "d e a"][round % 4];
        ebb.ok(&format!("chaos freeze {zones}"));
        std::thread::sleep(Duration::from_millis(1200 + 130 * (round as u64 % 5)));
        ebb.ok(&format!("chaos thaw {zones}"));
        ebb.wait("db");
        for _ in 0..10 {
            let status = ebb.status("db");
            assert_eq!(status["converged"], true, "round {round}: {}", status["waitingOn"]);
        }
    }
    crate::support::check(load);
}

#[test]
fn a_frozen_operator_and_a_dead_agent_are_named_with_what_helps() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", "members: 6, shards: 16");
    signal(pid(&ebb, "ebb-operator"), Signal::STOP);
    signal(number(&ebb.list("get hosts")[4]["pid"]) as i32, Signal::KILL);
    ebb.ok("scale db --members 5");
    let (blocker, status) = await_blocker(&ebb, "the operator has not been heard");
    assert!(status["drain"]["etaSeconds"].is_null(), "{status}");
    ebb.ok(text(&blocker["help"]).strip_prefix("ebb ").unwrap());
    ebb.wait("db");

    let host = eventually("the agent to be missed", || {
        ebb.list("get hosts").pop().filter(|it| it["ready"] == false)
    });
    assert!(host["pid"].is_null(), "{host}");
    assert!(ebb.ok("status db").contains("no agent reports from e-1"));

    let pid = || ebb.member_pods().into_iter().find(|pod| pod["host"] == "e-1").unwrap()["pid"].as_i64();
    signal(eventually("its member to be heard", pid) as i32, Signal::KILL);
    eventually("the dead member to lose its pid", || pid().is_none().then_some(()));
}

#[test]
fn an_operator_that_hangs_is_restarted_and_an_idle_one_is_not() {
    let ebb = Ebb::new();
    let up = ebb.command(&format!("up --hosts {HOSTS}")).env("EBB_OPERATOR_TIMEOUT", "2s").output();
    assert!(up.unwrap().status.success());
    ebb.create("db", "members: 6, shards: 16");
    let first = pid(&ebb, "ebb-operator");
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(pid(&ebb, "ebb-operator"), first);

    signal(first, Signal::STOP);
    ebb.ok("scale db --members 5");
    ebb.wait("db");
    assert!(!ebb.processes().contains(&first));
    assert!(ebb.ok("events").contains("deleted pod ebb-operator, by the orchestrator"));
}

#[test]
fn a_copy_that_its_shards_writes_outrun_is_let_past_the_cap() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 2, drainRate: 1KiB");
    let workload = Workload { value_bytes: 64 << 10, zipf: 0.0, ..steady(400) };
    let load = Bench::connect(&ebb.endpoint("db"), workload.with_data(8 << 20)).unwrap();
    load.preload().unwrap();
    load.start("test");
    // At the cap, the copy would take an hour.
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    assert!(number(&ebb.status("db")["drain"]["bytesMoved"]) > 2 << 20);
    crate::support::check(load);
}

#[test]
fn a_drain_that_new_keys_outgrow_gives_no_time_left_and_names_what_helps() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 64, drainRate: 8KiB");
    ebb.ok("bench db --data 4MiB --value-size 4KiB --rate 10 --duration 100ms");
    let workload = Workload { keys: 1 << 20, value_bytes: 1 << 10, zipf: 0.0, ..steady(300) };
    let load = Bench::connect(&ebb.endpoint("db"), workload).unwrap();
    load.start("test");
    ebb.ok("scale db --members 3");
    let (blocker, status) = await_blocker(&ebb, "the drain falls behind");
    assert!(status["drain"]["etaSeconds"].is_null(), "{status}");
    ebb.ok(text(&blocker["help"]).strip_prefix("ebb ").unwrap());
    ebb.wait("db");
    crate::support::check(load);
}

#[test]
fn a_drain_that_runs_out_of_volume_size_says_so_and_goes_on_once_there_is_room() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", "members: 10, shards: 32, volumeSize: 4MiB, drainRate: 16KiB");
    let first = ebb.load("db", 2);
    ebb.ok("scale db --members 5");
    eventually("a first copy", || (number(&ebb.status("db")["drain"]["bytesMoved"]) > 0).then_some(()));
    ebb.ok("pause db");
    ebb.ok("bench db --data 7MiB --value-size 4KiB --rate 10 --duration 100ms");
    eventually("the pause to hold shards", || {
        let (pause, status) = await_blocker(&ebb, "paused");
        let lines = items(&status["waitingOn"]).iter().filter(|line| text(line).contains("paused")).count();
        assert!(lines == 1 && status["drain"]["etaSeconds"].is_null(), "{status}");
        (!items(&pause["shards"]).is_empty()).then_some(())
    });

    ebb.ok("scale db --members 5 --drain-rate auto");
    ebb.ok("resume db");
    let (blocker, status) = await_blocker(&ebb, "the drain waits for space");
    assert!(
        !items(&blocker["shards"]).is_empty()
            && blocker["help"] == "ebb scale db --members 5 --volume-size 8MiB",
        "{blocker}"
    );
    assert!(number(&status["drain"]["bytesLeft"]) > 0 && status["drain"]["etaSeconds"].is_null(), "{status}");
    assert!(ebb.fails(4, "wait db --timeout 1s").contains("volumeSize"));

    ebb.ok("scale db --members 5 --volume-size 1GiB");
    ebb.wait("db");
    assert_eq!(ebb.list("get volumes").len(), 5);
    crate::support::check(first);
}

#[cfg(debug_assertions)]
#[test]
fn a_creation_goes_on_if_the_store_is_lost_before_the_bootstrap() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.break_at("before-bootstrap");
    ebb.apply("db", "members: 6, shards: 16");
    ebb.await_break();
    let labelled = |volume: &Value| std::path::Path::new(text(&volume["path"])).join("label.json").exists();
    eventually("every label", || ebb.list("get volumes").iter().all(labelled).then_some(()));
    ebb.kill_everything();
    std::fs::remove_file(ebb_api::Home::new(ebb.home()).unwrap().store_file()).unwrap();
    ebb.ok("up");
    ebb.wait("db");
    crate::support::check(ebb.load("db", 1));
}

#[test]
fn the_count_of_bytes_stands_while_the_database_is_down() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", "members: 7, shards: 64, drainRate: 64KiB");
    ebb.ok("bench db --data 8MiB --value-size 16KiB --rate 10 --duration 1s");
    ebb.ok("scale db --members 5");
    let moved = eventually("a first copy", || {
        Some(number(&ebb.status("db")["drain"]["bytesMoved"])).filter(|&bytes| bytes > 0)
    });

    ebb.ok("chaos down a b c d e");
    let status = ebb.status("db");
    let drain = &status["drain"];
    assert_eq!(status["databaseUp"], false);
    assert!(number(&drain["bytesMoved"]) >= moved && number(&drain["bytesLeft"]) > 0, "{moved}, {drain}");
    assert!(number(&drain["bytesPerSecond"]) == 0 && drain["etaSeconds"].is_null(), "{drain}");

    ebb.ok("chaos kill orchestrator");
    ebb.ok("up");
    assert!(number(&ebb.status("db")["drain"]["bytesMoved"]) >= moved);
}

#[test]
fn a_bench_with_more_keys_than_can_be_checked_is_refused() {
    let ebb = Ebb::with_three_members(4);
    assert!(ebb.fails(2, "bench db --keys 4294967295 --duration 1s").contains("number of keys"));

    let mut limited = std::process::Command::new("prlimit");
    limited.args(["--as=16000000000", env!("CARGO_BIN_EXE_ebb"), "bench", "db", "--keys", "4200000000"]);
    let outcome = crate::support::Outcome::from(limited.env("EBB_HOME", ebb.home()).output().unwrap());
    assert!(outcome.exited(2, "bench").stderr.contains("more memory than there is"));
}

#[test]
fn healing_ends_a_slowdown_of_any_length() {
    let ebb = Ebb::with_three_members(4);
    let load = ebb.load("db", 1);
    for part in ["disk", "link"] {
        ebb.ok(&format!("chaos slow db-2 --{part} 1000h"));
        eventually("writes to stall", || (number(&ebb.status("db")["shards"]["writable"]) < 4).then_some(()));
        ebb.ok("chaos heal");
        ebb.wait("db");
    }
    crate::support::check(load);
}

#[test]
fn a_member_that_keeps_stopping_is_shown_with_its_last_words() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", "members: 6, shards: 16");
    ebb.ok("chaos down db-6");
    let data = std::path::Path::new(text(&ebb.list("get volumes")[5]["path"])).join("data");
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::write(&data, "not a folder")).unwrap();
    ebb.ok("chaos heal");
    let (blocker, _) = await_blocker(&ebb, "it keeps stopping: exited with code");
    assert!(blocker["help"] == "ebb logs db-6" && blocker["members"][0] == "db-6", "{blocker}");
    ebb.ok("replace db db-6");
    ebb.wait("db");
}
