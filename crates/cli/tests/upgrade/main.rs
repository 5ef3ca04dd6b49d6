//! A home that a released build wrote opens whole in this one. `make-home` packed it; never pack it again
//! with a later build. Its token, keys and password open nothing else.

#[path = "../support/mod.rs"]
mod support;

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use redis::Commands;
use support::{Ebb, STAGES, eventually, items, number, text};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade");
/// Two copies of the home would take each other's members for their own, so whoever holds this port goes first.
const TURN: &str = "127.93.0.1:9999";

#[test]
fn a_home_killed_in_mid_shrink_by_the_first_release_opens_and_finishes_it() {
    // One leaver was already destroyed, and the other's last shard was being copied.
    open_and_finish("0e30dd1", 6);
}

#[test]
fn a_home_killed_in_mid_shrink_by_the_second_release_opens_and_finishes_it() {
    // Both leavers were still being drained.
    open_and_finish("b02935d", 7);
}

#[test]
fn a_home_killed_in_mid_shrink_by_the_third_release_opens_and_finishes_it() {
    // Both leavers were still being drained.
    open_and_finish("02cd9fd", 7);
}

#[test]
fn a_home_killed_in_mid_shrink_by_the_fourth_release_opens_and_finishes_it() {
    // Both leavers were still being drained.
    open_and_finish("735e710f", 7);
}

#[test]
fn the_labels_of_each_release_are_enough_without_its_store() {
    for release in ["0e30dd1", "b02935d", "02cd9fd", "735e710f"] {
        let _turn = take_turn();
        let ebb = unpack(release);
        fs::remove_file(ebb.home().join("orchestrator/store.redb")).unwrap();
        ebb.ok("up");
        assert_eq!(ebb.status("db")["desiredMembers"], 5);
        let endpoint = fs::read_to_string(ebb.home().join("endpoint.txt")).unwrap();
        assert_eq!(ebb.endpoint("db").split('@').next(), endpoint.split('@').next());
        check_data(&ebb);
    }
}

#[test]
fn the_old_token_gives_the_old_commands_until_it_is_revoked_and_no_host_keeps_the_password() {
    let _turn = take_turn();
    let (ebb, laptop) = (unpack("735e710f"), Ebb::extra());
    let old = laptop.home().join("old");
    fs::copy(ebb.home().join("token"), &old).unwrap();
    ebb.ok("up");
    let address = text(&ebb.list("get controllers")[0]["address"]).to_owned();
    laptop.ok(&format!("connect {address} --token-file {}", old.display()));
    laptop.apply("db", "members: 5, shards: 4");
    laptop.wait("db");
    let password = ebb_check::Endpoint::parse(&laptop.endpoint("db")).unwrap().password;
    let upgrade = format!("upgrade --to {}", support::BINARY);
    for line in
        ["token create x --role join", "user add db x", "user rotate db default", "ca --rotate", &upgrade]
    {
        assert!(laptop.fails(3, line).contains("an admin's token"), "{line}");
    }
    let urges = || ["status", "status db"].map(|line| ebb.ok(line).contains("ebb token revoke shared"));
    assert_eq!(urges(), [true; 2]);
    ebb.ok("token revoke shared");
    assert_eq!(urges(), [false; 2]);

    ebb.ok("down");
    let mut search = Command::new("grep");
    let found =
        search.args(["-rlF", &password, "hosts", "endpoint"]).current_dir(ebb.home()).output().unwrap();
    assert_eq!(found.status.code(), Some(1), "{found:?}");
    fs::remove_file(ebb.home().join("orchestrator/store.redb")).unwrap();
    ebb.ok("up");
    assert!(laptop.fails(3, "status db").contains("was revoked"));
}

fn take_turn() -> TcpListener {
    eventually("another run of this test to end", || TcpListener::bind(TURN).ok())
}

fn unpack(release: &str) -> Ebb {
    let ebb = Ebb::new();
    let mut unpack = Command::new("tar");
    unpack
        .args(["--extract", "--gzip", "--file", &format!("{ARCHIVES}/{release}.tar.gz")])
        .current_dir(ebb.home());
    assert!(unpack.status().unwrap().success());
    ebb
}

fn open_and_finish(release: &str, members: usize) {
    let _turn = take_turn();
    let ebb = unpack(release);
    let saved = |name| fs::read_to_string(ebb.home().join(name)).unwrap();
    let saved_list = |name| items(&serde_json::from_str(&saved(name)).unwrap()).to_vec();

    assert!(!tables_without_parity(&ebb).is_empty());
    ebb.ok("up");
    let status = eventually("every shard to have its 3 copies", || {
        Some(ebb.status("db")).filter(|status| status["shards"]["fullyReplicated"] == 4)
    });
    assert_eq!((number(&status["desiredMembers"]), items(&status["members"]).len()), (5, members));
    assert_eq!(ebb.endpoint("db").split('@').next(), saved("endpoint.txt").split('@').next());
    check_data(&ebb);
    check_logs(&ebb);

    assert!(!ebb.ok("events").contains("Adopted"), "the store passed for an old one");

    ebb.apply("db", "members: 5, shards: 4");
    ebb.wait("db");
    check_data(&ebb);
    assert_begins_with(&ebb.list("ledger db"), &saved_list("ledger.json"), ["member", "stage", "at"]);
    assert_begins_with(&ebb.list("events db"), &saved_list("events.json"), ["reason", "message", "at"]);
    assert_eq!(Vec::from_iter(ebb.stages("db").into_values()), [STAGES; 4]);
    if release == "02cd9fd" {
        // The wait is for a tick of the stores, and every earlier release has the same tables.
        eventually("every table to have parity", || tables_without_parity(&ebb).is_empty().then_some(()));
    }

    ebb.apply("db", "members: 5, shards: auto");
    ebb.wait("db");
    assert_eq!(ebb.list("shards db").len(), 64);
    ebb.ok("delete pods --all");
    check_data(&ebb);
    check_logs(&ebb);
}

fn tables_without_parity(ebb: &Ebb) -> Vec<u8> {
    let mut search = Command::new("grep");
    search.args(["--recursive", "--files-without-match", "--include=*.table", "ebbtbl"]).arg(ebb.home());
    search.output().unwrap().stdout
}

/// Other replicas would make up for a disk or a coordinator's log that didn't open, but not silently.
fn check_logs(ebb: &Ebb) {
    for pod in ebb.list("get pods") {
        let log = ebb.ok(&format!("logs {}", text(&pod["name"])));
        assert!(!log.contains("ERROR") && !log.contains("damaged") && !log.contains("panicked"), "{log}");
    }
}

fn check_data(ebb: &Ebb) {
    let client = redis::cluster::ClusterClient::new([ebb.endpoint("db")]).unwrap();
    let mut connection = eventually("a connection", || client.get_connection().ok());
    let mut get = |key: &str| eventually(key, || connection.get::<_, Option<String>>(key).ok());
    for key in 0..700 {
        let expected = match (key, key % 3) {
            (600.., _) => Some(format!("third-{key}")),
            (_, 0) => Some(format!("second-{key}")),
            (_, 1) => None,
            _ => Some(format!("first-{key}-{}", "0".repeat(2000))),
        };
        assert_eq!(get(&format!("key-{key}")), expected);
    }
    assert_eq!(get("counter").as_deref(), Some("1275"));
}

#[track_caller]
fn assert_begins_with(now: &[serde_json::Value], then: &[serde_json::Value], fields: [&str; 3]) {
    let rows = |list: &[serde_json::Value]| {
        Vec::from_iter(list.iter().map(|row| fields.map(|field| text(&row[field]).to_owned())))
    };
    assert_eq!(rows(&now[..then.len()]), rows(then));
}
