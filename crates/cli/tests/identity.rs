//! One host's name on two machines. Each machine is a home with a loopback address of its own.

use std::fs;
use std::process::{Command, Stdio};

use crate::support::{Ebb, Tool, eventually, text};

const SPEC: &str = "members: 3, coordinators: 3, shards: 4";
/// Twice as long as an agent waits for the orchestrator before it starts pods by itself.
const UNTIL_PODS_RESUME: std::time::Duration = std::time::Duration::from_secs(2);

fn agent(machine: &Ebb, control: &Ebb, flags: &str) -> Tool {
    let address = fs::read_to_string(control.home().join("orchestrator/address")).unwrap();
    let token = control.home().join("token");
    let line = format!(
        "agent --join https://{} --token-file {} --name far {flags}",
        address.trim(),
        token.display()
    );
    Tool(machine.command(&line).stderr(Stdio::null()).spawn().unwrap())
}

/// The address of a second machine.
fn elsewhere() -> String {
    ebb_loopback::machine(2).to_string()
}

/// The cluster `db`, with one member on the host `far`.
fn cluster() -> (Ebb, Ebb, Tool) {
    let (control, machine) = (Ebb::up_with("a=1,b=1"), Ebb::extra());
    let agent = agent(&machine, &control, "--zone c");
    eventually("the host to join", || (control.list("get hosts").len() == 3).then_some(()));
    control.create("db", SPEC);
    (control, machine, agent)
}

/// A real copy of a machine has its home at the same path, so the paths in this one are made to match.
fn copy_of(machine: &Ebb) -> Ebb {
    let copy = Ebb::extra();
    Command::new("cp").arg("-a").arg(machine.home().join(".")).arg(copy.home()).status().unwrap();
    let launch = copy.home().join("hosts/far/pods/db-3/launch.json");
    if let Ok(text) = fs::read_to_string(&launch) {
        let [from, to] = [machine, &copy].map(|ebb| ebb.home().to_str().unwrap());
        fs::write(launch, text.replace(from, to)).unwrap();
    }
    copy
}

fn pods_on(machine: &Ebb) -> usize {
    crate::support::processes_under(&machine.home().join("hosts/far/pods")).len()
}

fn await_warning(control: &Ebb, words: &str) {
    eventually(words, || control.status("db")["warnings"].to_string().contains(words).then_some(()));
}

#[test]
fn a_copy_runs_no_member_whoever_is_away_until_a_person_says_that_the_original_is_off() {
    let (control, original, first) = cluster();
    let copy = copy_of(&original);
    control.ok("chaos kill orchestrator");
    let refused = agent(&copy, &control, &format!("--zone c --advertise {}", elsewhere()));
    std::thread::sleep(UNTIL_PODS_RESUME);
    assert_eq!(pods_on(&copy), 0, "without the orchestrator");

    control.ok("up");
    await_warning(&control, "a live host is already named far");
    assert!(control.ok("events db").contains(&elsewhere()));
    drop(first);
    await_warning(&control, "--take-over");
    assert_eq!(pods_on(&copy), 0, "while the original's agent is silent");

    control.ok("chaos kill orchestrator");
    fs::remove_file(control.home().join("orchestrator/store.redb")).unwrap();
    control.ok("up");
    eventually("the contest to show", || control.ok("events").contains("--take-over").then_some(()));
    assert_eq!(pods_on(&copy), 0, "with the store lost");

    drop(refused);
    original.ok("down");
    let _successor = agent(&copy, &control, &format!("--zone c --advertise {} --take-over", elsewhere()));
    eventually("the member to move", || {
        control.pod("db-3")["address"].as_str()?.starts_with(&elsewhere()).then_some(())
    });
    control.wait("db");

    let _returned = agent(&original, &control, "--zone c");
    await_warning(&control, &format!("the machine at {}", ebb_loopback::ip()));
    std::thread::sleep(UNTIL_PODS_RESUME);
    assert_eq!(pods_on(&original), 0, "once it has been replaced");
}

#[test]
fn a_copy_that_takes_over_from_a_live_original_gets_a_vote_of_its_own() {
    let (control, original, first) = cluster();
    let copy = copy_of(&original);
    drop(first);
    // On one machine the copy would see the original's processes, unless its labels name no other folder.
    let [from, to] = [&original, &copy].map(|ebb| ebb.home().to_str().unwrap());
    let volume = fs::read_dir(copy.home().join("hosts/far/volumes")).unwrap().map(|it| it.unwrap().path());
    let volume = volume.into_iter().find(|folder| folder.join("coordinator").exists()).unwrap();
    let label = volume.join("label.json");
    let edited = fs::read_to_string(&label).unwrap().replace(from, to);
    fs::write(&label, edited.replacen("checksum", "former checksum", 1)).unwrap();
    let _successor = agent(&copy, &control, &format!("--zone c --advertise {} --take-over", elsewhere()));
    let log = copy.home().join("hosts/far/pods/db-3/log");
    eventually("the copy to take a new node id", || {
        fs::read_to_string(&log).ok()?.contains("came from another machine").then_some(())
    });
    await_warning(&control, &format!("db-3 still runs on the machine at {}", ebb_loopback::ip()));

    original.ok("down");
    control.wait("db");
    assert!(!volume.join("taken-over").exists());
}

#[test]
fn a_machine_that_returns_at_another_address_keeps_its_name() {
    let (control, machine, _first) = cluster();
    machine.ok("down");
    let _second = agent(&machine, &control, &format!("--zone c --advertise {}", elsewhere()));
    eventually("the member to move", || {
        control.pod("db-3")["address"].as_str()?.starts_with(&elsewhere()).then_some(())
    });
    control.wait("db");
}

#[test]
fn a_lost_store_takes_no_host_under_another_zone() {
    let (control, machine, first) = cluster();
    drop(first);
    control.ok("chaos kill orchestrator");
    fs::remove_file(control.home().join("orchestrator/store.redb")).unwrap();
    control.ok("up");
    let wrong = agent(&machine, &control, "--zone a");
    eventually("the refusal", || control.ok("events").contains("cannot join zone a").then_some(()));
    assert!(control.list("get volumes").iter().all(|volume| volume["host"] != "far"));

    drop(wrong);
    let _right = agent(&machine, &control, "--zone c");
    control.wait("db");
    assert_eq!(text(&control.pod("db-3")["zone"]), "c");
}

#[test]
fn a_copy_of_a_whole_home_does_not_start_beside_the_original() {
    let original = Ebb::with_three_members(4);
    let copy = copy_of(&original);
    assert!(copy.fails(3, "up --from-copy").contains("is running"));
    fs::remove_file(copy.home().join("orchestrator/address")).unwrap();
    assert!(copy.fails(3, "up").contains("--from-copy"));
    assert!(copy.fails(1, "up --from-copy").contains("whose members are running"));
    assert!(crate::support::processes_under(&copy.home().join("hosts/a-1/pods")).is_empty());
    original.wait("db");
}
