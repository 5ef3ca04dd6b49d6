//! `ebb upgrade` on real processes, between this build and `examples/next_release.rs`. Run alone, they need
//! `--example next_release` too. `EBB_NEXT` names another build of that, such as the one of `scripts/next-release`.

mod counting;
mod faults;

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use ebb_check::Value;
use ebb_tls::rustls::{ClientConnection, StreamOwned};
use rustix::process::Signal;

use crate::support::{
    BINARY, Ebb, check, eventually, gateways, log_in, log_in_as_proxy, number, signal, text,
};
use counting::Counting;

fn next() -> String {
    let example = Path::new(BINARY).with_file_name("examples/next_release");
    std::env::var("EBB_NEXT").unwrap_or(example.display().to_string())
}

/// A copy of a program with a line added, in the test's home.
fn with_line(ebb: &Ebb, program: &str, line: &str) -> String {
    let copy = ebb.home().join("candidate");
    std::fs::copy(program, &copy).unwrap();
    write!(std::fs::File::options().append(true).open(&copy).unwrap(), "\n{line}").unwrap();
    copy.display().to_string()
}

fn version_of(program: &str) -> String {
    let output = Command::new(program).arg("--version").output().expect("the program has been built");
    String::from_utf8(output.stdout).unwrap().trim().strip_prefix("ebb ").unwrap().into()
}

fn versions(ebb: &Ebb, kinds: &[&str]) -> BTreeSet<String> {
    kinds
        .iter()
        .flat_map(|kind| ebb.list(&format!("get {kind}")))
        .map(|row| text(&row["version"]).into())
        .collect()
}

/// By Ebb's word, and by the kernel's.
#[track_caller]
fn assert_all_run(ebb: &Ebb, program: &str) {
    assert_eq!(versions(ebb, &["hosts", "pods", "controllers"]), [version_of(program)].into());
    let size = |path: &str| std::fs::metadata(path).map(|it| it.len()).ok();
    eventually("no process of another program to be left", || {
        ebb.processes().iter().all(|pid| size(&format!("/proc/{pid}/exe")) == size(program)).then_some(())
    });
}

#[track_caller]
fn upgrade(ebb: &Ebb, arguments: &str) {
    ebb.ok(&format!("upgrade {arguments}"));
    ebb.ok("wait --all --timeout 120s");
}

/// Writes until the members of `db` have a new table. The function that it returns reads all of that back.
fn write_a_table(ebb: &Ebb, prefix: &'static str) -> impl FnOnce() + use<> {
    let volumes = ebb.list("get volumes");
    let data = Path::new(text(&volumes[0]["path"])).join("data");
    let files = || std::fs::read_dir(&data).unwrap().map(|file| file.unwrap().path());
    let newest_table = || files().filter(|file| file.extension() == Some("table".as_ref())).max();
    let (mut connection, before) = (log_in_as_proxy(&ebb.endpoint("db")), newest_table());
    let (key, value) =
        (move |number| format!("{{one shard}}{prefix}{number}"), crate::support::noise(2, 256 << 10));
    let write = |number| connection.call(&["SET", &key(number), &value]).unwrap();
    let count = (0..).take_while(|_| newest_table() == before).map(write).collect::<Vec<_>>().len();
    move || {
        (0..count).for_each(|it| assert!(connection.call(&["GET", &key(it)]).unwrap().text() == Some(&value)))
    }
}

fn go_to(program: &str) -> String {
    format!("--to {program} --soak 1s")
}

#[test]
fn tls_sessions_pass_to_each_successor_with_a_record_half_received_or_half_sent() {
    let ebb = Ebb::with_three_members(4);
    let (url, authority) = (ebb.endpoint("db"), ebb.ok("ca"));
    let dialler = ebb_check::Dialler::over_tls(&url, &authority).unwrap();
    let (mut unread, large) = (crate::support::dial_as_proxy(&dialler), crate::support::noise(1, 1 << 20));
    unread.call(&["SET", "large", &large]).unwrap();
    (0..20).for_each(|_| unread.send_bytes(b"GET large\r\nINCR after\r\n").unwrap());
    let mut silent = dialler.open(dialler.endpoint.address, crate::support::PATIENCE).unwrap();

    let ebb_check::Endpoint { address, password } = &dialler.endpoint;
    let config = ebb_tls::config_for_api(&authority).unwrap();
    let session = ClientConnection::new(config.into(), address.ip().into()).unwrap();
    let (mut sending, mut record) =
        (StreamOwned::new(session, TcpStream::connect(address).unwrap()), Vec::new());
    let mut replies = [0; 5];
    sending.write_all(format!("AUTH proxy {password}\r\n").as_bytes()).unwrap();
    sending.read_exact(&mut replies).unwrap();
    sending
        .conn
        .writer()
        .write_all(b"INCRBY half 17\r\n")
        .and_then(|()| sending.conn.write_tls(&mut record))
        .unwrap();
    sending.sock.write_all(&record[..20]).unwrap();

    upgrade(&ebb, &go_to(&next()));
    assert_eq!(silent.call(&["AUTH", password]).unwrap(), Value::Status("OK".into()));
    upgrade(&ebb, "--rollback");
    assert_all_run(&ebb, BINARY);
    sending.sock.write_all(&record[20..]).and_then(|()| sending.read_exact(&mut replies)).unwrap();
    assert_eq!(&replies, b":17\r\n");
    for count in 1..=20 {
        assert!(unread.receive().unwrap().text() == Some(&large));
        assert_eq!(unread.receive().unwrap(), Value::Integer(count));
    }
}

#[test]
fn a_fleet_goes_forward_back_and_forward_for_good_and_no_connection_notices() {
    let ebb = Ebb::new();
    ebb.ok("up --hosts a=1,b=1,c=1 --controllers 3");
    for name in ["db", "other"] {
        ebb.create(name, "members: 3, coordinators: 3, shards: 4");
    }
    let (url, load) = (ebb.endpoint("db"), ebb.load("other", 4));
    let counting = Counting::start(&url);
    // One is in a transaction, one in a request, and one has left its replies unread.
    let [mut queuing, mut sending, mut unread] = [(); 3].map(|()| log_in_as_proxy(&url));
    let id = queuing.call(&["CLIENT", "ID"]).unwrap();
    for command in
        [&["CLIENT", "SETNAME", "ana"][..], &["MULTI"], &["ONCE", "t", "token"], &["INCRBY", "t", "7"]]
    {
        queuing.call(command).unwrap();
    }
    sending.send_bytes(b"*3\r\n$3\r\nSET\r\n$4\r\nhalf\r\n$6\r\nabc").unwrap();
    let large = crate::support::noise(1, 1 << 20);
    unread.call(&["SET", "large", &large]).unwrap();
    (0..20).for_each(|_| unread.send_bytes(b"GET large\r\nINCR after\r\n").unwrap());

    upgrade(&ebb, &format!("{} db", go_to(&next())));
    assert_eq!(
        [&ebb.pod("db-1")["version"], &ebb.pod("other-1")["version"]],
        [&version_of(&next()), &version_of(BINARY)]
    );
    assert!(ebb.fails(3, "upgrade --finalize").contains("left out other"));
    let read_back = write_a_table(&ebb, "on trial");
    upgrade(&ebb, "--rollback");
    read_back();
    assert_all_run(&ebb, BINARY);

    ebb.ok(&format!("upgrade {} --at-once 2", go_to(&next())));
    eventually("a zone to move", || versions(&ebb, &["hosts"]).contains(&version_of(&next())).then_some(()));
    ebb.ok("delete pods --all --new-addresses");
    ebb.ok("wait --all --timeout 120s");
    upgrade(&ebb, "--finalize");
    assert!(ebb.fails(3, "upgrade --rollback").contains("finalized"));
    assert!(ebb.fails(3, &format!("upgrade --to {BINARY}")).contains("older"));
    let read_back = write_a_table(&ebb, "final");
    ebb.ok("delete pods --all");
    ebb.ok("wait --all --timeout 120s");
    read_back();
    assert_all_run(&ebb, &next());

    let ok = Value::Status("OK".into());
    assert_eq!(queuing.call(&["EXEC"]).unwrap(), Value::Array(vec![ok.clone(), Value::Integer(7)]));
    assert_eq!(queuing.call(&["CLIENT", "GETNAME"]).unwrap().text(), Some("ana"));
    assert_eq!(queuing.call(&["CLIENT", "ID"]).unwrap(), id);
    sending.send_bytes(b"def\r\n").unwrap();
    assert_eq!(sending.receive().unwrap(), ok);
    assert_eq!(sending.call(&["GET", "half"]).unwrap().text(), Some("abcdef"));
    for count in 1..=20 {
        assert!(unread.receive().unwrap().text() == Some(&large));
        assert_eq!(unread.receive().unwrap(), Value::Integer(count));
    }
    counting.finish();
    check(load);
}

#[test]
fn a_file_that_must_not_run_is_refused_and_a_dry_run_changes_nothing() {
    let ebb = Ebb::with_three_members(4);
    let refusal = |file: &str| ebb.fails(3, &format!("upgrade --to {file}"));
    let refusal_of = |bytes: &[u8]| {
        let file = ebb.home().join("candidate");
        std::fs::write(&file, bytes).unwrap();
        refusal(file.to_str().unwrap())
    };
    let mut program = std::fs::read(BINARY).unwrap();
    program.truncate(1 << 20);
    assert!(refusal_of(b"#!/bin/sh\n").contains("not a Linux program"));
    assert!(refusal_of(&program).contains("cut short"));
    program[18] ^= 1;
    assert!(refusal_of(&program).contains("another processor"));
    assert!(refusal("/bin/true").contains("not Ebb"));
    assert!(refusal(&with_line(&ebb, &next(), "fault: skip version")).contains("skips a version"));
    ebb.fails(2, &format!("upgrade --to {}/absent", ebb.home().display()));
    ebb.fails(2, "upgrade --rollback db");
    assert!(ebb.fails(3, "upgrade --rollback").contains("no upgrade"));
    assert!(ebb.fails(3, "upgrade --finalize").contains("no upgrade"));
    assert!(ebb.ok(&format!("upgrade --to {BINARY}")).contains("already"));

    let plan = ebb.json(&format!("upgrade --to {} --dry-run", next()));
    assert_eq!(plan["clusters"][0]["restarts"], 3);
    assert!(ebb.list("get rollouts").is_empty() && !ebb.ok("events").contains("Upgrade"));
    assert_all_run(&ebb, BINARY);
}

#[test]
fn a_rebuild_is_rolled_out_and_is_what_the_old_program_starts_after_a_stop() {
    let ebb = Ebb::with_three_members(4);
    let rebuild = with_line(&ebb, BINARY, "built again");
    upgrade(&ebb, &go_to(&rebuild));
    ebb.create("later", "members: 3, coordinators: 3, shards: 4");
    ebb.ok("down");
    ebb.ok("up");
    ebb.ok("wait --all --timeout 120s");
    assert_all_run(&ebb, &rebuild);
    upgrade(&ebb, "--rollback");
    assert_all_run(&ebb, BINARY);
}

#[test]
fn a_cluster_that_was_left_out_holds_the_next_upgrade_up_only_until_it_is_destroyed() {
    let ebb = Ebb::with_three_members(4);
    ebb.create("other", "members: 3, coordinators: 3, shards: 4");
    upgrade(&ebb, &format!("{} db", go_to(&with_line(&ebb, BINARY, "built again"))));
    let further = format!("upgrade --to {} --dry-run", next());
    assert!(ebb.fails(3, &further).contains("left out other"));
    ebb.ok("delete cluster other --destroy-data other");
    ebb.ok(&further);
}

#[test]
fn a_host_of_a_later_version_is_refused_and_one_that_was_away_catches_up() {
    let (ebb, machine) = (Ebb::up_with("a=1,b=1,c=1"), Ebb::extra());
    let (url, token) = (ebb.json("up")["url"].clone(), ebb.home().join("token"));
    let join = format!("agent --join {} --token-file {} --zone d --name d-1", text(&url), token.display());
    let early = Command::new(next()).args(join.split(' ')).env("EBB_HOME", machine.home()).output().unwrap();
    assert!(
        !early.status.success() && String::from_utf8_lossy(&early.stderr).contains("the installation runs")
    );
    assert_eq!(ebb.list("get hosts").len(), 3);

    let is_ready =
        |ready: bool| ebb.list("get hosts").pop().filter(|it| it["name"] == "d-1" && it["ready"] == ready);
    let agent = crate::support::Tool(machine.command(&join).spawn().unwrap());
    eventually("it to join", || is_ready(true));
    ebb.create("db", "members: 4, coordinators: 3, shards: 4");
    let load = ebb.load("db", 2);
    upgrade(&ebb, &go_to(&next()));
    assert_eq!(number(&is_ready(true).unwrap()["pid"]), u64::from(agent.0.id()), "systemd would lose it");
    upgrade(&ebb, "--rollback");

    machine.ok("down");
    eventually("it to be missed", || is_ready(false));
    ebb.ok(&format!("upgrade {}", go_to(&next())));
    eventually("the upgrade to end without it", || {
        (ebb.run("upgrade --finalize").code == Some(0)).then_some(())
    });
    machine.ok("up");
    ebb.ok("wait --all --timeout 120s");
    assert_all_run(&ebb, &next());
    check(load);

    // After a reboot it needs no orchestrator to choose its program.
    let (url, member) =
        (ebb.endpoint("db"), ebb.member_pods().into_iter().find(|it| it["host"] == "d-1").unwrap());
    eventually("every gateway", || (gateways(&url).len() == 4).then_some(()));
    signal(number(&ebb.list("get controllers")[0]["pid"]) as i32, Signal::KILL);
    machine.ok("down");
    let _agent = crate::support::Tool(machine.command(&join).spawn().unwrap());
    let address = text(&member["address"]).parse().unwrap();
    eventually("its member to listen", || TcpStream::connect(address).ok());
    let info = log_in(address, &url).call(&["INFO"]).unwrap();
    assert!(info.text().unwrap().contains(version_of(&next()).split('+').next().unwrap()));

    // A control machine that has lost the programs gets them back from a host.
    ebb.ok("down");
    std::fs::remove_dir_all(ebb.home().join("releases")).unwrap();
    ebb.ok("up");
    ebb.ok("wait --all --timeout 120s");
    assert_all_run(&ebb, &next());
}
