//! A store that is lost or put back, on real processes.

use std::fs;

use serde_json::Value;

use crate::support::{Ebb, check, eventually, items, text};

const THREE: &str = "members: 3, coordinators: 3, shards: 4";
const SIX: &str = "members: 6, coordinators: 3, shards: 8";
const STORE: &str = "orchestrator/store.redb";

fn back_up_store(ebb: &Ebb) {
    ebb.ok("chaos kill orchestrator");
    fs::copy(ebb.home().join(STORE), ebb.home().join("old-store")).unwrap();
    ebb.ok("up");
}

fn put_store_back(ebb: &Ebb) {
    ebb.ok("chaos kill orchestrator");
    fs::copy(ebb.home().join("old-store"), ebb.home().join(STORE)).unwrap();
    ebb.ok("up");
}

fn lose_store(ebb: &Ebb) {
    ebb.ok("chaos kill orchestrator");
    fs::remove_file(ebb.home().join(STORE)).unwrap();
    ebb.ok("up");
}

fn field(rows: Vec<Value>, field: &str) -> Vec<Value> {
    rows.iter().map(|row| row[field].clone()).collect()
}

fn folders(ebb: &Ebb) -> usize {
    let hosts = fs::read_dir(ebb.home().join("hosts")).unwrap().flatten();
    hosts.map(|host| fs::read_dir(host.path().join("volumes")).unwrap().count()).sum()
}

#[test]
fn every_request_stands_though_the_store_is_lost_or_put_back_as_soon_as_it_returns() {
    let ebb = Ebb::up_with("a=4,b=1,c=1");
    let asked = || {
        let (clusters, hosts) = (ebb.list("get clusters"), ebb.list("get hosts"));
        let paused = clusters.iter().map(|cluster| ebb.status(text(&cluster["name"]))["paused"].clone());
        let rollouts = field(ebb.list("get rollouts"), "name");
        (Vec::from_iter(paused), field(clusters, "spec"), field(hosts, "retiring"), rollouts)
    };
    let requests: [&dyn Fn(); 8] = [
        &|| drop(ebb.ok("retire a-4")),
        &|| ebb.apply("db", THREE),
        &|| drop(ebb.ok("scale db --members 6")),
        &|| drop((ebb.wait("db"), ebb.ok("pause db"))),
        &|| drop(ebb.ok("scale db --members 4 --at-once 1")),
        &|| drop(ebb.ok("cancel rollout-1")),
        &|| drop(ebb.ok("resume db")),
        &|| drop(ebb.ok("delete cluster db --destroy-data db")),
    ];
    for (index, request) in requests.into_iter().enumerate() {
        back_up_store(&ebb);
        request();
        let before = asked();
        [lose_store, put_store_back][index % 2](&ebb);
        eventually(&format!("request {index} to stand"), || (asked() == before).then_some(()));
    }
}

#[test]
fn an_old_store_with_a_destroyed_namesake_leaves_the_live_cluster_running() {
    let ebb = Ebb::with_three_members(4);
    back_up_store(&ebb);
    ebb.ok("delete cluster db --destroy-data db");
    ebb.create("db", THREE);
    let (load, pids) = (ebb.load("db", 1), field(ebb.member_pods(), "pid"));

    put_store_back(&ebb);
    ebb.wait("db");
    assert_eq!(field(ebb.member_pods(), "pid"), pids);
    check(load);
}

#[test]
fn a_host_that_slept_through_a_destruction_does_not_decide_what_a_lost_store_adopts() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 4");
    ebb.ok("chaos down d-1");
    ebb.ok("delete cluster db --destroy-data db");
    ebb.create("db", &format!("{THREE}, zones: {{a: 1, b: 1, c: 1}}"));
    let (load, pods) = (ebb.load("db", 1), ebb.member_pods());

    let agents = field(ebb.list("get hosts"), "pid");
    let signal_agents = |signal| {
        agents[..3].iter().for_each(|pid| crate::support::signal(crate::support::number(pid) as i32, signal))
    };
    signal_agents(rustix::process::Signal::STOP);
    ebb.ok("chaos kill orchestrator");
    fs::remove_file(ebb.home().join(STORE)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| ebb.ok("chaos revive d-1"));
        eventually("the sleeper's volume to be adopted", || {
            ebb.run("get volumes").stdout.contains("db-4").then_some(())
        });
        signal_agents(rustix::process::Signal::CONT);
    });
    let kept = ebb.home().join("hosts/d-1/volumes/set-aside");
    eventually("the earlier cluster's folder to be set aside", || {
        (fs::read_dir(&kept).ok()?.count() == 1 && folders(&ebb) == 3 + 1).then_some(())
    });
    ebb.wait("db");
    assert_eq!(field(ebb.member_pods(), "pid"), field(pods, "pid"));
    check(load);
}

#[test]
fn a_request_that_no_host_can_save_fails_and_gives_way_to_one_that_was_saved() {
    let ebb = Ebb::with_three_members(4);
    back_up_store(&ebb);
    ebb.ok("scale db --members 4");
    ebb.ok("scale db --members 6");
    ebb.wait("db");

    ebb.ok("chaos down a b c");
    put_store_back(&ebb);
    assert!(ebb.fails(1, "scale db --members 5").contains("not saved"));
    assert_eq!(ebb.status("db")["desiredMembers"], 5);
    ebb.ok("chaos heal");
    ebb.wait("db");
    assert_eq!(ebb.list("get volumes").len(), 6);
    ebb.ok("scale db --members 5");
    put_store_back(&ebb);
    ebb.wait("db");
    assert_eq!(ebb.list("get volumes").len(), 5);
}

#[test]
fn an_old_store_restarts_no_member_and_is_not_called_converged_before_the_hosts_rejoin() {
    let ebb = Ebb::with_three_members(4);
    back_up_store(&ebb);
    ebb.create("db", &format!("{THREE}, config: {{cacheSize: 8MiB}}"));
    let pids = field(ebb.member_pods(), "pid");
    put_store_back(&ebb);
    ebb.wait("db");
    assert_eq!(field(ebb.member_pods(), "pid"), pids);

    let agent = crate::support::number(&ebb.list("get hosts")[2]["pid"]) as i32;
    ebb.ok("chaos kill orchestrator");
    crate::support::signal(agent, rustix::process::Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| ebb.ok("up"));
        let status = eventually("an answer", || Some(ebb.run("status db")).filter(|it| it.code == Some(0)));
        crate::support::signal(agent, rustix::process::Signal::CONT);
        assert!(status.stdout.contains("to rejoin"), "{}", status.stdout);
    });
}

#[test]
fn an_old_store_restarts_no_cluster_that_was_deleted_or_destroyed() {
    let ebb = Ebb::with_three_members(4);
    ebb.create("gone", THREE);
    back_up_store(&ebb);
    ebb.ok("delete cluster db");
    ebb.ok("delete cluster gone --destroy-data gone");
    eventually("the destroyed folders to go", || (folders(&ebb) == 3).then_some(()));

    put_store_back(&ebb);
    assert!(ebb.member_pods().is_empty() && folders(&ebb) == 3);
    ebb.fails(1, "status gone");
    assert!(ebb.ok("events gone").contains("has seen gone destroyed"));
    ebb.create("db", THREE);
}

#[test]
fn a_lost_store_keeps_a_pause_a_retirement_the_labels_and_the_way_back() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    let document = format!(
        "apiVersion: ebb/v1\nkind: Cluster\nmetadata: {{name: db, labels: {{tier: gold}}}}\nspec: {{{SIX}}}"
    );
    ebb.run_with_input("apply -f -", document).exited(0, "apply");
    ebb.wait("db");
    ebb.ok("pause db");
    ebb.ok("retire a-2");
    ebb.ok("scale db --members 3");
    eventually("the retirement to be in a label", || {
        let mut volumes = fs::read_dir(ebb.home().join("hosts/a-2/volumes")).unwrap().flatten();
        let label = fs::read_to_string(volumes.next()?.path().join("label.json")).ok()?;
        label.contains("\"retiring\": true").then_some(())
    });

    lose_store(&ebb);
    ebb.fails(4, "wait db --timeout 3s");
    assert_eq!((&ebb.status("db")["paused"], folders(&ebb)), (&true.into(), 6));
    assert_eq!(field(ebb.list("get hosts"), "retiring"), [false, true, false, false]);
    ebb.ok("cancel db");
    ebb.ok("resume db");
    ebb.wait("db");
    let volumes = ebb.list("get volumes");
    let newest = volumes.iter().find(|volume| text(&volume["name"]).len() > "db-1000".len()).unwrap();
    let label = fs::read_to_string(format!("{}/label.json", text(&newest["path"]))).unwrap();
    assert_eq!((volumes.len(), label.contains("gold")), (6, true));
}

#[test]
fn a_label_with_a_flipped_bit_is_not_believed_and_is_written_again() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    ebb.create("db", SIX);
    let volume = ebb.list("get volumes").into_iter().find(|volume| volume["name"] == "db-1").unwrap();
    let path = format!("{}/label.json", text(&volume["path"]));
    ebb.ok("down");
    let sound = fs::read_to_string(&path).unwrap();
    fs::write(&path, sound.replacen("\"member\": 1", "\"member\": 3", 1)).unwrap();
    fs::remove_file(ebb.home().join(STORE)).unwrap();
    ebb.ok("up");
    ebb.wait("db");
    assert!(field(ebb.list("get volumes"), "path").contains(&volume["path"]));
    let log = fs::read_to_string(ebb.home().join(format!("hosts/{}/log", text(&volume["host"])))).unwrap();
    assert!(log.contains("label.json: it fails its checksum"), "{log}");
    assert!(!ebb.ok("events").contains("StrayVolume"));
    assert!(!fs::read_to_string(&path).unwrap().contains("\"member\": 3"));
}

#[test]
fn a_folder_on_a_host_that_was_away_goes_only_on_a_new_proof() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    ebb.create("db", SIX);
    let volume = ebb.list("get volumes").into_iter().find(|volume| volume["host"] == "a-2").unwrap();
    let (load, path) = (ebb.load("db", 1), std::path::Path::new(text(&volume["path"])));
    let remains_on = || ebb.ok("ledger db").contains("its folder is still on a-2");

    ebb.ok("chaos down a-2");
    ebb.ok("retire a-2");
    ebb.wait("db");
    assert!(remains_on());
    let records = ebb.list("ledger db");
    eventually("status to name the host", || ebb.ok("status db").contains("still on host a-2").then_some(()));

    ebb.ok("chaos down c");
    ebb.ok("chaos revive a-2");
    let waits_for_proof = |wait: &Value| text(wait).contains("a new proof");
    eventually("the deletion to wait", || {
        items(&ebb.status("db")["waitingOn"]).iter().any(waits_for_proof).then_some(())
    });
    ebb.fails(4, "wait db --timeout 2s");
    assert!(path.exists());

    ebb.ok("chaos heal");
    ebb.wait("db");
    assert_eq!((path.exists(), remains_on()), (false, false));
    assert_eq!(ebb.list("ledger db"), records);
    check(load);
}

#[test]
fn a_pause_holds_without_the_operator_and_says_how_far_it_was_saved() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", &format!("{SIX}, drainRate: 8KiB"));
    check(ebb.load("db", 1));
    ebb.ok("scale db --members 3");
    let moved = || crate::support::number(&ebb.status("db")["drain"]["bytesMoved"]);
    eventually("some data to move", || (moved() > 0).then_some(()));
    ebb.ok("chaos freeze operator");
    let pods = field(ebb.list("get pods"), "pid");
    let hosts = ebb.list("get hosts");
    let signal_agents = |signal| {
        let others = hosts.iter().filter(|host| host["zone"] != "a");
        others.for_each(|host| crate::support::signal(crate::support::number(&host["pid"]) as i32, signal));
    };
    signal_agents(rustix::process::Signal::STOP);
    let warnings = ebb.fails(1, "pause db");
    signal_agents(rustix::process::Signal::CONT);
    assert!(warnings.contains("saved this"), "{warnings}");
    eventually("the moves to stop", || {
        let before = moved();
        std::thread::sleep(std::time::Duration::from_secs(3));
        (moved() == before).then_some(())
    });
    assert!(crate::support::number(&ebb.status("db")["drain"]["bytesLeft"]) > 0);
    assert_eq!(field(ebb.list("get pods"), "pid"), pods, "it took a new operator");
    ebb.ok("chaos heal");
}

#[test]
fn an_installation_that_has_lost_its_store_and_every_host_starts_afresh_only_without_its_keys() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.ok("down");
    fs::remove_file(ebb.home().join("orchestrator/store.redb")).unwrap();
    fs::remove_dir_all(ebb.home().join("hosts")).unwrap();
    ebb.ok("up --hosts a=2,b=1,c=1");
    assert!(ebb.fails(1, "retire a-2").contains("not saved"));

    ebb.ok("down");
    ["token", "recovery"].into_iter().for_each(|file| fs::remove_file(ebb.home().join(file)).unwrap());
    ebb.ok("up");
    ebb.create("db", THREE);
}

#[test]
fn a_destruction_that_a_host_has_half_done_stands_though_the_store_is_put_back() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 6, coordinators: 3, shards: 4");
    back_up_store(&ebb);
    let folders = fs::read_dir(ebb.home().join("hosts/a-1/volumes")).unwrap().map(|it| it.unwrap().path());
    let folders = Vec::from_iter(folders.filter(|it| it.join("label.json").exists()));
    // The first can't be moved aside.
    fs::create_dir_all(folders[0].with_added_extension("aside").join("taken")).unwrap();
    ebb.ok("delete cluster db --destroy-data db");
    eventually("the second to go", || {
        fs::read_to_string(ebb.home().join("hosts/a-1/log")).unwrap().contains("removed volume").then_some(())
    });
    put_store_back(&ebb);
    // It waits for every host to rejoin.
    ebb.ok("token create lee --role viewer");
    assert!(ebb.list("get clusters").is_empty());
}
