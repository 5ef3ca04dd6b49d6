//! Old copies of disks, on real processes.

use std::fs;
use std::path::Path;
use std::process::Command;

use ebb_check::{Client, Value};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::support::{Ebb, PATIENCE, eventually, items, shard_of, text};

fn call(ebb: &Ebb, words: &[&str]) -> Value {
    let client = eventually("a connection", || Client::connect(&ebb.endpoint("db")).ok());
    client.with_patience(PATIENCE).call(words).unwrap()
}

#[test]
fn a_copied_home_starts_only_when_asked_and_its_original_is_none_the_worse() {
    let (original, copy) = (Ebb::with_three_members(4), Ebb::extra());
    call(&original, &["SET", "key", "copied"]);
    original.ok("down");
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(original.home().join("."))
            .arg(copy.home())
            .status()
            .unwrap()
            .success()
    );

    assert!(copy.fails(3, "up").contains("ebb up --from-copy"));
    assert_eq!(crate::support::processes_under(&copy.home().join("hosts")).len(), 0);
    copy.ok("up --from-copy");
    assert_eq!(call(&copy, &["GETDEL", "key"]), Value::Bulk("copied".into()));
    assert!(original.fails(3, "up").contains("is running"));
    copy.ok("down");
    copy.ok("up");
    assert_eq!(call(&copy, &["EXISTS", "key"]), Value::Integer(0));
    copy.ok("down");

    original.ok("up");
    assert_eq!(call(&original, &["GET", "key"]), Value::Bulk("copied".into()));
}

#[test]
fn a_volume_that_is_put_back_from_files_refills_though_its_host_has_rebooted() {
    let ebb = Ebb::with_three_members(4);
    ebb.ok("chaos snapshot db-1");
    call(&ebb, &["SET", "key", "new"]);
    for fault in ["down", "restore --files", "drop-marks", "revive"] {
        ebb.ok(&format!("chaos {fault} db-1"));
    }
    ebb.wait("db");
    let log = ebb.ok("logs db-1");
    assert!(log.contains("this disk's files are a copy") && log.contains("this log is a copy"), "{log}");

    // It is now the only witness.
    ebb.ok("chaos down db-2 db-3");
    for volume in ebb.list("get volumes").iter().filter(|volume| volume["name"] != "db-1") {
        fs::remove_dir_all(Path::new(text(&volume["path"])).join("data")).unwrap();
    }
    ebb.ok("chaos revive db-2 db-3");
    assert_eq!(call(&ebb, &["GET", "key"]), Value::Bulk("new".into()));
}

#[test]
fn members_that_write_nothing_move_to_the_volumes_that_turn_up_in_place_of_their_empty_folders() {
    let (ebb, away) = (Ebb::with_three_members(4), Ebb::extra());
    call(&ebb, &["SET", "key", "value"]);
    let volumes = ebb.list("get volumes");
    let places =
        || volumes.iter().map(|it| (Path::new(text(&it["path"])), away.home().join(text(&it["name"]))));
    ebb.ok("down");
    places().for_each(|(place, disk)| fs::rename(place, disk).unwrap());
    ebb.ok("up");
    for (place, disk) in places() {
        eventually("the member to start on nothing", || {
            let log = ebb.ok(&format!("logs {}", disk.file_name()?.display()));
            (log.matches(" started ").count() > 1).then_some(())
        });
        renameat_with(CWD, place, CWD, disk, RenameFlags::EXCHANGE).unwrap();
    }
    ebb.wait("db");
    assert_eq!(call(&ebb, &["GET", "key"]), Value::Bulk("value".into()));
}

#[test]
fn an_old_disk_is_noticed_after_its_home_was_missing_and_then_moved() {
    let (first, second) = (Ebb::with_three_members(4), Ebb::extra());
    first.ok("chaos snapshot db-1");
    first.ok("delete pods db-1");
    first.wait("db");
    first.ok("chaos down db-1");
    first.ok("chaos restore db-1");
    first.ok("down");

    fs::rename(first.home(), second.home()).unwrap();
    first.ok("down");
    second.ok("up");
    eventually("the member to be started", || {
        (second.run("chaos revive db-1").code == Some(0)).then_some(())
    });
    second.wait("db");
    let is_noticed = |pod| second.ok(&format!("logs {pod}")).contains("synced writes are missing");
    assert_eq!(["db-1", "db-2", "db-3"].map(is_noticed), [true, false, false]);
}

#[test]
fn after_a_reboot_two_replicas_wait_for_the_third_until_a_person_forgets_its_host() {
    let ebb = Ebb::up_with("a=2,b=2,c=2,d=2,e=2");
    ebb.create("db", "members: 10, coordinators: 5, shards: 20");
    let client =
        || eventually("a connection", || Client::connect(&ebb.endpoint("db")).ok()).with_patience(PATIENCE);
    let (status, shards) = (ebb.status("db"), ebb.list("shards db"));
    let votes = |member: &&str| items(&status["coordinators"]).iter().any(|voter| voter == member);
    let holders = |key: &str| {
        let mut holders =
            Vec::from_iter(items(&shard_of(&shards, key)["replicas"]).iter().map(|it| text(&it["member"])));
        holders.sort_by_key(votes);
        holders
    };
    let key = (0..1000).map(|number| format!("key{number}")).find(|key| !votes(&holders(key)[1])).unwrap();
    let (old, third) = (holders(&key)[..2].join(" "), holders(&key)[2]);
    let chaos = |verb: &str, members: &str| ebb.ok(&format!("chaos {verb} {members}"));
    chaos("snapshot", &old);
    ebb.wait("db");
    client().call(&["SET", &key, "new"]).unwrap();

    chaos("down", &format!("{old} {third}"));
    ["restore", "drop-marks", "revive"].into_iter().for_each(|verb| drop(chaos(verb, &old)));
    eventually("status to say why it waits", || {
        // Another member may have reported the write.
        let reasons = ["too few replicas can vouch", "are on old disks, and lack acknowledged writes"];
        let status = ebb.ok("status db");
        reasons.iter().any(|reason| status.contains(reason)).then_some(())
    });
    chaos("revive", third);
    ebb.wait("db");
    assert_eq!(client().call(&["GET", &key]), Ok(Value::Bulk("new".into())));

    let host = text(&ebb.pod(third)["host"]).to_owned();
    chaos("down", &format!("{old} {third}"));
    chaos("down", &host);
    ["drop-marks", "revive"].into_iter().for_each(|verb| drop(chaos(verb, &old)));
    eventually("status to name the way out", || {
        ebb.ok("status db").contains(&format!("`ebb forget {host}`")).then_some(())
    });
    eventually("the host to be missed", || {
        (ebb.run(&format!("forget {host}")).code == Some(0)).then_some(())
    });
    ebb.wait("db");
    assert_eq!(client().call(&["GET", &key]), Ok(Value::Bulk("new".into())));

    // It might have had writes that the other two lacked.
    chaos("revive", &host);
    let set_aside = ebb.home().join("hosts").join(&host).join("volumes/set-aside");
    eventually("its volume to be set aside", || fs::read_dir(&set_aside).ok()?.next()?.ok());
}
