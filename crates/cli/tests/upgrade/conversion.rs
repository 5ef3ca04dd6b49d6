//! `ebb up --convert` itself: what it refuses, and what it survives.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use super::fixture::Fixture;
use crate::support::{Tool, eventually, signal};

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            files.extend(files_in(&entry.path()));
        }
        files.insert(entry.path(), fs::read(entry.path()).ok());
    }
    files
}

#[test]
fn an_old_home_is_refused_without_the_flag_and_left_as_it_is() {
    let archives = [
        "0e30dd1",
        "b02935d",
        "02cd9fd",
        "735e710f",
        "200e88c9",
        "7852ecfe-rolled-back",
        "7852ecfe-unfinalized",
    ];
    for archive in archives {
        let ebb = Fixture::unpack(archive);
        let before = files_in(ebb.home());
        for line in ["up", "up --from-copy", "up --recover-controllers"] {
            let refusal = ebb.fails(3, line);
            assert!(refusal.contains("an old backup") && refusal.contains("ebb up --convert"), "{refusal}");
        }
        assert!(files_in(ebb.home()) == before && ebb.processes().is_empty(), "{archive}");
    }
}

#[test]
fn a_storage_machine_without_stamps_is_refused_without_the_flag() {
    let ebb = Fixture::unpack("735e710f");
    let token = ebb.home().join("token");
    let agent =
        format!("agent --join https://127.93.0.4:10000 --token-file {} --zone c --name c-1", token.display());
    let before = files_in(ebb.home());
    assert!(ebb.fails(3, &agent).contains("ebb up --convert"));
    assert!(files_in(ebb.home()) == before);
}

/// Kills the command at that step, and everything that it has started.
fn interrupt(ebb: &Fixture, line: &str, step: &str) {
    ebb.break_at(step);
    let command = Tool(ebb.command(line).stdout(Stdio::null()).spawn().unwrap());
    eventually(step, || (!ebb.home().join("breakpoints").join(step).exists()).then_some(()));
    signal(command.0.id() as i32, Signal::KILL);
    ebb.kill_everything();
}

#[test]
fn a_conversion_that_is_killed_at_each_step_goes_on_when_it_is_repeated() {
    let ebb = Fixture::unpack("7852ecfe-rolled-back");
    ebb.put_back_old_store();
    for step in ["convert-dropped", "convert-begun"] {
        interrupt(&ebb, "up --convert", step);
        assert!(ebb.fails(3, "up").contains("ebb up --convert"), "{step}");
    }
    let (_, confirm) = ebb.listed_by("up --convert");
    ebb.kill_everything();
    assert!(ebb.fails(3, "up").contains("is unfinished"));
    interrupt(&ebb, &format!("up --convert {confirm}"), "convert-signed");
    interrupt(&ebb, "up --convert", "convert-finalized");
    ebb.ok("up --convert");
    ebb.check_is_whole(true);
    ebb.ok("down");
    ebb.ok("up");
    ebb.finish_shrink(true);
}

#[test]
fn a_store_that_is_lost_in_mid_conversion_loses_no_request() {
    let ebb = Fixture::unpack("200e88c9");
    interrupt(&ebb, "up --convert", "convert-signed");
    ebb.lose_store();
    // The keepers may have saved signed records by then, which need no confirming.
    if ebb.run("up --convert").code != Some(0) {
        ebb.ok(&format!("up --convert {}", ebb.listed_by("up --convert").1));
    }
    ebb.check_is_whole(true);
}

#[test]
fn a_copy_of_an_old_home_needs_both_flags() {
    let ebb = Fixture::unpack_as_copy("200e88c9");
    assert!(ebb.fails(3, "up --convert").contains("--from-copy"));
    ebb.ok("up --convert --from-copy");
    ebb.check_is_whole(true);
}

/// Has a keeper claim that the protection was lifted.
fn forge(ebb: &Fixture, host: &str) {
    let mut file: Value = serde_json::from_str(&ebb.saved(&format!("hosts/{host}/records.json"))).unwrap();
    let records = file["records"].as_array_mut().unwrap();
    let record = records.iter_mut().find(|it| it["subject"]["cluster"].is_object()).expect("it is a keeper");
    record["serial"]["term"] = (1u64 << 60).into();
    record["subject"]["cluster"]["spec"]["deletionProtection"] = false.into();
    record["signed"].take();
    file["checksum"].take();
    fs::write(ebb.home().join(format!("hosts/{host}/records.json")), file.to_string()).unwrap();
}

#[test]
fn a_forged_record_is_listed_and_can_be_left_out_and_never_counts_later() {
    let ebb = Fixture::unpack("200e88c9");
    forge(&ebb, "c-1");
    let (list, _) = ebb.listed_by("up --convert");
    assert!(list.contains("cluster db, on c-1: spec.deletionProtection is unset"), "{list}");
    ebb.listed_by("up --convert --confirm 0123456789ab");
    ebb.ok("up --convert --without c-1");
    ebb.check_is_whole(true);

    for line in ["up", "up --convert"] {
        ebb.ok("down");
        ["c-1", "d-1"].into_iter().for_each(|host| forge(&ebb, host));
        ebb.lose_store();
        ebb.ok(line);
        ebb.check_is_whole(true);
    }
}

#[test]
fn a_damaged_root_key_is_noticed_and_the_sound_one_gets_a_checksum() {
    let ebb = Fixture::unpack("200e88c9");
    let (path, sound) = (ebb.home().join("recovery"), ebb.saved("recovery"));
    let mut damaged: Value = serde_json::from_str(&sound).unwrap();
    damaged["rootKey"][5] = (damaged["rootKey"][5].as_u64().unwrap() ^ 1).into();
    fs::write(&path, damaged.to_string()).unwrap();
    assert!(ebb.fails(3, "up --convert").contains("opens no cluster's password"));
    ebb.ok("down");
    fs::write(&path, sound).unwrap();
    ebb.ok("up --convert");
    assert!(ebb_files::checked::has_checksum(&fs::read(&path).unwrap()));
    ebb.check_is_whole(true);
}

#[test]
fn several_controllers_convert_together() {
    let ebb = Fixture::unpack("7852ecfe-rolled-back");
    ebb.put_back_old_store();
    let (_, confirm) = ebb.listed_by("up --convert --controllers 3");
    ebb.kill_everything();
    ebb.ok(&format!("up --convert {confirm}"));
    ebb.ok("down");
    ebb.ok("up");
    assert_eq!(ebb.list("get controllers").len(), 3);
    ebb.check_is_whole(true);
}
