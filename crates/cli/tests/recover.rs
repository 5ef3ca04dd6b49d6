//! `ebb recover` when too few disks are left, on real processes.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ebb_check::{Client, Value};
use rustix::process::Signal;

use crate::support::{Ebb, PATIENCE, eventually, items, number, shard_of, signal, text};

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
    eventually("status to name the command", || {
        let said = ebb.ok("status db");
        (said.contains("logs are lost") && said.contains("ebb recover db --dry-run")).then_some(())
    });
    eventually("every member to answer", || {
        let said = ebb.run("recover db --dry-run --give-up unknown").stdout;
        (said.contains("no running member has their log") && !said.contains("no answer")).then_some(())
    });
    assert!(ebb.fails(3, "recover db --accept-data-loss db").contains("`--give-up unknown`"));
    let shown = ebb.json("recover db --dry-run --give-up unknown");
    assert_eq!(items(&shown["shardsAtRisk"]).len(), 16);
    for key in &keys {
        let id = &shard_of(&shards, key)["id"];
        let row = items(&shown["shardsAtRisk"]).iter().find(|row| row["id"] == *id).unwrap();
        assert_eq!(text(&row["detail"]).contains("starts again empty"), !survives(key), "{row}");
    }
    ebb.ok("recover db --accept-data-loss db --give-up unknown");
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
        let said = ebb.run("recover db --dry-run --give-up unknown").stdout;
        (said.contains("have no quorum") && !said.contains("no answer")).then_some(())
    });

    ebb.ok("recover db --accept-data-loss db --give-up unknown");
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
        (said.contains("on old disks, and lack acknowledged writes") && said.contains("ebb recover"))
            .then_some(())
    });
    assert!(connect(&ebb).with_patience(Duration::from_secs(2)).call(&["GET", key]).is_err());
    assert_eq!(ebb.status("db")["converged"], false);

    assert!(ebb.ok("recover db --dry-run").contains(&format!("goes on from the copy on {old}")));
    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    assert_eq!(connect(&ebb).call(&["GET", key]), Ok(Value::Bulk("old".into())));
}

/// Nine members, a key, and the three replicas of its shard, of which none is a coordinator.
fn a_shard_apart_from_the_coordinators() -> (Ebb, String, [String; 3]) {
    let ebb = Ebb::up_with("a=3,b=3,c=3");
    ebb.create("db", "members: 9, coordinators: 3, shards: 32");
    let keys = fill(&ebb, 200, "latest");
    let (status, shards) = (ebb.status("db"), ebb.list("shards db"));
    let holders = |key: &str| items(&shard_of(&shards, key)["replicas"]).iter().map(|it| &it["member"]);
    let is_apart = |key: &&String| holders(key).all(|it| !items(&status["coordinators"]).contains(it));
    let key = keys.iter().find(is_apart).unwrap();
    let trio = Vec::from_iter(holders(key).map(|it| text(it).to_owned()));
    (ebb, key.clone(), trio.try_into().unwrap())
}

fn volume_of(ebb: &Ebb, member: &str) -> PathBuf {
    text(&ebb.list("get volumes").iter().find(|it| it["member"] == member).unwrap()["path"]).into()
}

#[test]
fn recover_waits_for_a_member_that_is_away_and_keeps_the_copies_of_one_that_is_given_up() {
    for returns in [true, false] {
        let (ebb, key, [away, second, third]) = a_shard_apart_from_the_coordinators();
        let volume = volume_of(&ebb, &away);
        ebb.ok(&format!("chaos down {away} {second} {third}"));
        ebb.ok(&format!("chaos wipe {second} {third}"));
        ebb.ok(&format!("chaos revive {second} {third}"));
        eventually("a refusal that names it alone", || {
            ebb.run("recover db --dry-run").stderr.contains(&format!("`--give-up {away}`")).then_some(())
        });
        ebb.fails(3, "recover db --accept-data-loss db");
        ebb.fails(3, "recover db --accept-data-loss db --give-up other-1");

        let said = ebb.ok(&format!("recover db --accept-data-loss db --give-up {away}"));
        assert!(said.contains("starts again empty") && said.contains("set-aside"), "{said}");
        assert_eq!(connect(&ebb).call(&["GET", &key]), Ok(Value::Null));
        if returns {
            // Until it takes writes, the shard would go back to the better copy.
            eventually("a write", || connect(&ebb).call(&["SET", &key, "later"]).ok());
            ebb.ok(&format!("chaos revive {away}"));
            eventually("its copy to be set aside", || volume.join("set-aside").exists().then_some(()));
        }
        ebb.ok(&format!("replace db {away}"));
        ebb.wait("db");
        let kept = volume.with_file_name("set-aside").join(volume.file_name().unwrap());
        eventually("its volume to be kept", || kept.join("data").exists().then_some(()));
        assert!(!volume.exists());
    }
}

#[test]
fn a_disk_that_missed_a_recovery_is_kept_though_it_is_mounted_under_a_running_agent() {
    for is_relabelled in [false, true] {
        let (ebb, _, [away, second, third]) = a_shard_apart_from_the_coordinators();
        let volume = volume_of(&ebb, &away);
        let [disk, hidden] = ["disk", "hidden"].map(|name| ebb.home().join(name));
        ebb.ok(&format!("chaos down {away} {second} {third}"));
        ebb.ok(&format!("chaos wipe {second} {third}"));
        std::fs::write(volume.join("data/proof"), "").unwrap();
        std::fs::rename(&volume, &disk).unwrap();
        ebb.ok(&format!("chaos revive {away} {second} {third}"));
        eventually("every member to answer", || {
            ebb.run("recover db --dry-run").stdout.contains("starts again empty").then_some(())
        });
        ebb.ok("recover db --accept-data-loss db");
        ebb.wait("db");

        // The member never runs on it, so only the agent can tell.
        ebb.ok(&format!("chaos down {away}"));
        let agent =
            ebb.list("get hosts").into_iter().find(|it| it["name"] == ebb.pod(&away)["host"]).unwrap();
        signal(number(&agent["pid"]) as i32, Signal::STOP);
        std::fs::rename(&volume, &hidden).unwrap();
        std::fs::rename(&disk, &volume).unwrap();
        let label = || std::fs::read(volume.join("label.json")).unwrap();
        let old = label();
        signal(number(&agent["pid"]) as i32, Signal::CONT);
        eventually("a new label", || (!is_relabelled || label() != old).then_some(()));
        ebb.ok(&format!("replace db {away}"));
        ebb.wait("db");
        eventually("its volume to go", || (!volume.exists()).then_some(()));
        let kept = volume.with_file_name("set-aside").join(volume.file_name().unwrap());
        eventually("its volume to be kept", || kept.join("data/proof").exists().then_some(()));
    }
}

#[test]
fn recover_loses_no_more_than_its_dry_run_showed() {
    let (ebb, key, [last, second, third]) = a_shard_apart_from_the_coordinators();
    ebb.ok(&format!("chaos down {last} {second} {third}"));
    ebb.ok(&format!("chaos wipe {second} {third}"));
    ebb.ok(&format!("chaos drop-marks {last}"));
    ebb.ok(&format!("chaos revive {last} {second} {third}"));
    eventually("the dry run to name the copy", || {
        ebb.run("recover db --dry-run").stdout.contains(&format!("from the copy on {last}")).then_some(())
    });

    for fault in ["down", "wipe", "revive"] {
        ebb.ok(&format!("chaos {fault} {last}"));
    }
    ebb.ok("chaos kill orchestrator");
    ebb.ok("up");
    eventually("the refusal", || {
        let done = ebb.run("recover db --accept-data-loss db");
        assert!(!done.stdout.contains("recovered"), "{}", done.stdout);
        done.stderr.contains("lose more than the last dry run showed").then_some(())
    });
    ebb.fails(3, "recover db --accept-data-loss db");

    assert!(ebb.ok("recover db --dry-run").contains("starts again empty"));
    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    assert_eq!(connect(&ebb).call(&["GET", &key]), Ok(Value::Null));
    assert!(!ebb.home().join("recover-db.json").exists());
}

#[test]
fn a_retired_member_that_was_stopped_is_started_again_for_its_copy() {
    let (ebb, key, [retired, ..]) = a_shard_apart_from_the_coordinators();
    let host = ebb.pod(&retired)["host"].clone();
    let agent = || ebb.list("get hosts").into_iter().find(|it| it["name"] == host).unwrap();
    let pid = number(&agent()["pid"]) as i32;
    signal(pid, Signal::STOP);
    eventually("its host to be missed", || (agent()["ready"] == false).then_some(()));
    ebb.ok(&format!("replace db {retired}"));
    eventually("its removal", || ebb.stages("db").get(&retired)?.contains(&"destroyed".into()).then_some(()));

    let shards = ebb.list("shards db");
    let lost = items(&shard_of(&shards, &key)["replicas"]).iter().map(|replica| text(&replica["member"]));
    let lost = Vec::from_iter(lost).join(" ");
    for fault in ["down", "wipe", "revive"] {
        ebb.ok(&format!("chaos {fault} {lost}"));
    }
    signal(pid, Signal::CONT);
    eventually("its agent to stop it", || {
        ebb.run("recover db --dry-run")
            .stdout
            .contains(&format!("retired and stopped: {retired}"))
            .then_some(())
    });

    let said = ebb.ok("recover db --accept-data-loss db");
    assert!(said.contains(&format!("goes on from the copy on {retired}")), "{said}");
    ebb.wait("db");
    assert_eq!(connect(&ebb).call(&["GET", &key]), Ok(Value::Bulk("latest".into())));
    assert_eq!(ebb.list("get volumes").len(), 9);
}

#[test]
fn after_a_lost_store_members_that_cannot_be_named_must_be_given_up_too() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 16");
    fill(&ebb, 100, "latest");
    let voters =
        Vec::from_iter(items(&ebb.status("db")["coordinators"]).iter().map(|it| text(it).to_owned()));
    let volumes = Vec::from_iter(voters.iter().map(|voter| volume_of(&ebb, voter)));
    let hosts = Vec::from_iter(voters.iter().map(|voter| text(&ebb.pod(voter)["host"]).to_owned())).join(" ");
    ebb.ok(&format!("chaos down {hosts}"));
    ebb.ok("chaos kill orchestrator");
    std::fs::remove_file(ebb.home().join("orchestrator/store.redb")).unwrap();
    ebb.ok("up");
    eventually("the other volumes to be adopted", || (ebb.list("get volumes").len() == 3).then_some(()));
    assert!(ebb.fails(3, "recover db --accept-data-loss db").contains("`--give-up unknown`"));

    assert!(ebb.fails(3, "recover db --accept-data-loss db --give-up unknown").contains("--switched-off"));
    ebb.ok("recover db --accept-data-loss db --give-up unknown --switched-off");
    ebb.ok(&format!("chaos revive {hosts}"));
    for volume in volumes {
        let kept = volume.with_file_name("set-aside").join(volume.file_name().unwrap());
        eventually("its volume to be kept", || kept.join("data").exists().then_some(()));
    }
}

#[test]
fn status_promises_nothing_of_a_recovery_while_a_member_is_late() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 20");
    fill(&ebb, 200, "latest");
    let status = ebb.status("db");
    let voters = Vec::from_iter(items(&status["coordinators"]).iter().map(text));
    let late = text(&items(&status["members"]).iter().find(|it| it["coordinator"] == false).unwrap()["name"]);
    let all = voters.join(" ");
    for fault in [format!("down {all} {late}"), format!("drop-marks {all}"), format!("wipe {}", voters[0])] {
        ebb.ok(&format!("chaos {fault}"));
    }
    ebb.ok(&format!("chaos revive {all}"));
    eventually("status to name it", || {
        let said = ebb.ok("status db");
        assert!(!said.contains("loses nothing"), "{said}");
        said.contains(&format!("first bring back {late}")).then_some(())
    });

    ebb.ok(&format!("chaos revive {late}"));
    eventually("the assurance", || ebb.ok("status db").contains("loses nothing").then_some(()));
}
