//! `ebb recover` when too few disks are left, on real processes.

mod support;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use ebb_check::{Client, Value};
use support::{Ebb, PATIENCE, eventually, items, number, shard_of, text};

#[test]
fn with_every_coordinators_log_lost_the_map_is_rebuilt_from_what_members_hold() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 9, coordinators: 3, shards: 16");
    let (mut client, keys) = (connect(&ebb), Vec::from_iter((0..200).map(|number| format!("key{number}"))));
    keys.iter().for_each(|key| drop(client.call(&["SET", key, key]).unwrap()));
    let (status, shards) = (ebb.status("db"), ebb.list("shards db"));
    let lost = BTreeSet::from_iter(items(&status["coordinators"]).iter().map(text));
    let survives = |key: &str| {
        let shard = shard_of(&shards, key);
        items(&shard["replicas"]).iter().any(|replica| !lost.contains(text(&replica["member"])))
    };
    assert!(keys.iter().filter(|key| survives(key)).count() > 100);
    let targets = Vec::from_iter(lost.iter().copied()).join(" ");

    ebb.ok(&format!("chaos down {targets}"));
    let refusal = ebb.fails(3, "recover db --accept-data-loss db");
    assert!(lost.iter().all(|member| refusal.contains(member)), "{refusal}");

    ebb.ok(&format!("chaos wipe {targets}"));
    ebb.ok(&format!("chaos revive {targets}"));
    eventually("every member to answer", || {
        let said = ebb.run("recover db --dry-run").stdout;
        (said.contains("no running member has their log") && !said.contains("no answer")).then_some(())
    });
    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    let mut client = connect(&ebb);
    for key in &keys {
        let expected = if survives(key) { Value::Bulk(key.clone().into()) } else { Value::Null };
        assert_eq!(client.call(&["GET", key]), Ok(expected));
    }

    ebb.ok("replace db db-9");
    ebb.wait("db");
    assert!(
        ebb.ok("get volumes").contains("db-10010"),
        "numbers that the lost logs may have used are skipped"
    );
}

/// Sets each key to `value`, and returns the keys.
fn fill(ebb: &Ebb, count: usize, value: &str) -> Vec<String> {
    let mut client = connect(ebb);
    let keys = Vec::from_iter((0..count).map(|number| format!("key{number}")));
    keys.iter().for_each(|key| drop(client.call(&["SET", key, value]).unwrap()));
    keys
}

fn connect(ebb: &Ebb) -> Client {
    eventually("a connection", || Client::connect(&ebb.endpoint("db")).ok()).with_patience(PATIENCE)
}

#[test]
fn coordinators_whose_logs_are_all_damaged_wait_and_recover_brings_back_every_shard() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 1024");
    let coordinators = ebb.status("db")["coordinators"].clone();
    let volumes =
        ebb.list("get volumes").into_iter().filter(|it| items(&coordinators).contains(&it["member"]));
    let logs = Vec::from_iter(volumes.map(|volume| Path::new(text(&volume["path"])).join("coordinator/log")));
    let old_logs = Vec::from_iter(logs.iter().map(|log| std::fs::read(log).unwrap()));
    ebb.ok("scale db --members 9");
    ebb.wait("db");
    let keys = fill(&ebb, 3000, "latest");

    let names = Vec::from_iter(items(&coordinators).iter().map(text)).join(" ");
    ebb.ok(&format!("chaos down {names}"));
    logs.iter().zip(old_logs).for_each(|(log, old)| std::fs::write(log, old).unwrap());
    ebb.ok(&format!("chaos revive {names}"));
    for name in names.split(' ') {
        eventually("it to wait", || ebb.ok(&format!("logs {name}")).contains("ebb recover").then_some(()));
    }
    ebb.ok("delete pods --all");
    eventually("every member to answer, and no leader", || {
        let said = ebb.run("recover db --dry-run").stdout;
        (said.contains("have no quorum") && !said.contains("no answer")).then_some(())
    });

    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    let slots = Vec::from_iter(ebb.list("shards db").iter().map(|shard| number(&shard["slots"][0]) as u16));
    assert_eq!(slots.len(), 1024);
    ebb_check::probe(&ebb.endpoint("db"), &slots, PATIENCE).unwrap();
    let mut client = connect(&ebb);
    keys.iter().for_each(|key| assert_eq!(client.call(&["GET", key]), Ok(Value::Bulk("latest".into()))));
}

#[test]
fn a_reboot_that_wipes_one_of_three_coordinators_waits_and_recover_loses_nothing() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 20");
    let keys = fill(&ebb, 200, "latest");
    let coordinators = ebb.status("db")["coordinators"].clone();
    let names = Vec::from_iter(items(&coordinators).iter().map(text));
    let all = names.join(" ");
    for fault in [format!("down {all}"), format!("drop-marks {all}"), format!("wipe {}", names[0])] {
        ebb.ok(&format!("chaos {fault}"));
    }
    ebb.ok(&format!("chaos revive {all}"));
    eventually("status to say why it waits", || {
        ebb.ok("status db").contains("loses nothing unless one of those disks is an old copy").then_some(())
    });

    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    let mut client = connect(&ebb);
    keys.iter().for_each(|key| assert_eq!(client.call(&["GET", key]), Ok(Value::Bulk("latest".into()))));
}

#[test]
fn an_old_disk_beside_two_empty_ones_answers_nothing_until_a_person_accepts_it() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    ebb.create("db", "members: 10, coordinators: 5, shards: 20");
    let keys = fill(&ebb, 200, "old");
    let (status, shards) = (ebb.status("db"), ebb.list("shards db"));
    let holders =
        |key: &str| items(&shard_of(&shards, key)["replicas"]).iter().map(|replica| &replica["member"]);
    let spares_the_quorum =
        |key: &&String| holders(key).any(|it| !items(&status["coordinators"]).contains(it));
    let key = keys.iter().find(spares_the_quorum).unwrap();
    let [old, second, third] = Vec::from_iter(holders(key).map(text))[..] else { panic!("three replicas") };
    ebb.ok(&format!("chaos snapshot {old}"));
    ebb.wait("db");
    fill(&ebb, 200, "new");

    ebb.ok(&format!("chaos down {old} {second} {third}"));
    for fault in [format!("restore {old}"), format!("drop-marks {old}"), format!("wipe {second} {third}")] {
        ebb.ok(&format!("chaos {fault}"));
    }
    ebb.ok(&format!("chaos revive {old} {second} {third}"));
    eventually("status to say why it waits", || {
        let said = ebb.ok("status db");
        (said.contains("loses nothing unless that disk is an old copy") && said.contains("ebb recover"))
            .then_some(())
    });
    assert!(connect(&ebb).with_patience(Duration::from_secs(2)).call(&["GET", key]).is_err());
    assert_eq!(ebb.status("db")["converged"], false);

    assert!(ebb.ok("recover db --dry-run").contains(&format!("goes on from the copy on {old}")));
    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    assert_eq!(connect(&ebb).call(&["GET", key]), Ok(Value::Bulk("old".into())));
}
