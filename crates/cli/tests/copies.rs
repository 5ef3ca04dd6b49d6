//! Copies between real processes go on through faults, and end under any load and any cap.

use std::fs;
use std::time::Duration;

use ebb_check::{Bench, Workload};
use serde_json::Value;

use crate::support::{Ebb, eventually, items, number, steady, text};

/// One shard, and a second host in each zone for a replacement.
fn one_shard(mebibytes: u64) -> (Ebb, Bench) {
    let ebb = Ebb::up_with("a=2,b=2,c=2,d=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 1");
    let workload = Workload { value_bytes: 2 << 10, ..steady(20) }.with_data(mebibytes << 20);
    let load = Bench::connect(&ebb.endpoint("db"), workload).unwrap();
    load.preload().unwrap();
    load.start("test");
    (ebb, load)
}

/// The primary comes first.
fn replicas(ebb: &Ebb) -> Vec<String> {
    let shard = ebb.list("shards db").remove(0);
    let mut members: Vec<String> =
        items(&shard["replicas"]).iter().map(|it| text(&it["member"]).into()).collect();
    members.sort_by_key(|member| shard["primary"] != **member);
    members
}

fn drain(ebb: &Ebb, field: &str) -> u64 {
    number(&ebb.status("db")["drain"][field])
}

/// Replaces a follower at a cap that makes its copy take about `seconds`. Returns it, and the least bytes to move.
fn replace_a_follower(ebb: &Ebb, seconds: u64) -> (String, u64) {
    let leaver = replicas(ebb).remove(1);
    // Sizes reach the coordinators with the next heartbeat.
    std::thread::sleep(Duration::from_millis(600));
    let least = number(&ebb.json(&format!("replace db {leaver} --dry-run"))["clusters"][0]["bytesToMove"]);
    ebb.ok(&format!("scale db --members 4 --drain-rate {}B", least / seconds));
    ebb.wait("db");
    ebb.ok(&format!("replace db {leaver}"));
    (leaver, least)
}

#[test]
fn a_copy_stands_still_in_a_pause_and_goes_on_where_it_was() {
    let (ebb, load) = one_shard(16);
    let (leaver, least) = replace_a_follower(&ebb, 6);
    eventually("half the copy", || (drain(&ebb, "bytesMoved") >= least / 2).then_some(()));
    ebb.ok("pause db");
    std::thread::sleep(Duration::from_secs(1));
    let moved = drain(&ebb, "bytesMoved");
    ebb.ok("delete pods --all");
    std::thread::sleep(Duration::from_secs(4));
    eventually("the database", || (ebb.status("db")["databaseUp"] == true).then_some(()));
    assert!(drain(&ebb, "bytesMoved") <= moved && replicas(&ebb).contains(&leaver));
    assert!(ebb.ok("status db").contains("paused"));

    ebb.ok("resume db");
    ebb.wait("db");
    let moved = drain(&ebb, "bytesMoved");
    assert!(moved < least * 5 / 4 && !replicas(&ebb).contains(&leaver), "{moved} bytes for {least}");
    crate::support::check(load);
}

#[test]
fn a_copy_goes_on_through_a_pause_or_restart_of_each_member_and_of_all_of_them() {
    let (ebb, load) = one_shard(16);
    let before = replicas(&ebb);
    let (leaver, least) = replace_a_follower(&ebb, 16);
    let await_tenths = |tenths: u64| {
        eventually("the copy to go on", || (drain(&ebb, "bytesMoved") >= least * tenths / 10).then_some(()));
    };
    await_tenths(3);
    let left = drain(&ebb, "bytesLeft");
    assert!((least / 3..least * 85 / 100).contains(&left), "{left} bytes are left of {least}");
    for (tenths, member) in [(4, &before[2]), (5, &leaver)] {
        ebb.ok(&format!("chaos freeze {member}"));
        std::thread::sleep(Duration::from_secs(2));
        ebb.ok(&format!("chaos thaw {member}"));
        await_tenths(tenths);
    }
    ebb.ok(&format!("delete pods {leaver}"));
    await_tenths(7);
    ebb.ok("delete pods --all --new-addresses");
    ebb.wait("db");
    let moved = drain(&ebb, "bytesMoved");
    assert!(moved < least * 115 / 100, "{moved} bytes moved, where {least} would do");
    assert!(!replicas(&ebb).contains(&leaver));
    crate::support::check(load);
    eventually("the copy's parts to go", || {
        let folders =
            ebb.list("get volumes").into_iter().map(|volume| format!("{}/data", text(&volume["path"])));
        let mut files = folders.flat_map(|folder| fs::read_dir(folder).into_iter().flatten().flatten());
        files.all(|file| file.path().extension().is_none_or(|it| it != "part")).then_some(())
    });
}

#[test]
fn leavers_that_restart_are_replicas_again_and_are_not_called_drained() {
    let ebb = Ebb::up_with("a=2,b=2,c=2,d=2,e=2");
    ebb.create("db", "members: 10, shards: 20, drainRate: 1KiB");
    let load = ebb.load("db", 8);
    ebb.ok("scale db --members 6");
    let leavers = eventually("the exclusion", || {
        let stages = ebb.stages("db");
        let is_excluded = |stages: &Vec<String>| stages.iter().any(|stage| stage == "excluded");
        (stages.len() == 4 && stages.values().all(is_excluded)).then(|| Vec::from_iter(stages.into_keys()))
    });
    let epochs = || ebb.list("shards db").iter().map(|shard| number(&shard["epoch"])).sum::<u64>();
    let before = epochs();
    ebb.ok(&format!("delete pods {}", leavers.join(" ")));
    eventually("every shard to be whole again", || {
        let is_whole =
            |shard: &Value| items(&shard["replicas"]).iter().filter(|it| it["full"] == true).count() == 3;
        let status = ebb.status("db");
        let is_back =
            epochs() > before && items(&status["members"]).iter().all(|member| member["up"] == true);
        (is_back
            && number(&status["shards"]["fullyReplicated"]) == 20
            && ebb.list("shards db").iter().all(is_whole))
        .then_some(())
    });
    assert!(drain(&ebb, "bytesMoved") < 1 << 20);
    assert!(ebb.stages("db").values().flatten().all(|stage| stage != "drained"));
    ebb.ok("scale db --members 6 --drain-rate auto");
    ebb.wait("db");
    crate::support::check(load);
}

#[test]
fn a_shard_whose_keys_are_overwritten_as_fast_as_it_can_take_is_drained() {
    let (ebb, load) = one_shard(16);
    ebb.ok("chaos slow a b c d --link 10ms");
    let hot = Workload { keys: 8, value_bytes: 64 << 10, ..steady(600) };
    let hot = Bench::connect(&ebb.endpoint("db"), hot).unwrap();
    hot.start("hot");
    let (_, least) = replace_a_follower(&ebb, 4);
    ebb.wait("db");
    assert!(drain(&ebb, "bytesMoved") < least * 3 / 2);
    crate::support::check(hot);
    crate::support::check(load);
}

#[test]
fn all_logs_of_an_installation_are_watched_for_readers_through_one_inotify_instance() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 3, coordinators: 3");
    let home = ebb.home().canonicalize().unwrap();
    let all = procfs::process::all_processes().unwrap().flatten();
    let members = Vec::from_iter(all.filter(|it| it.cwd().is_ok_and(|volume| volume.starts_with(&home))));
    assert_eq!(members.len(), 3);
    for member in members {
        let descriptors = std::fs::read_dir(format!("/proc/{}/fdinfo", member.pid)).unwrap().flatten();
        let details = descriptors.filter_map(|it| std::fs::read_to_string(it.path()).ok());
        let watches =
            Vec::from_iter(details.map(|it| it.matches("inotify wd:").count()).filter(|it| *it > 0));
        // A member has only two logs of its own.
        assert!(matches!(watches[..], [count] if count > 2), "{watches:?}");
    }
}
