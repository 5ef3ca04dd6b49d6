//! What its clients and its operators see.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ebb_check::history::Recorder;
use ebb_check::{Bench, Connection, Value};
use rustix::process::Signal;

use super::{Machine, call};
use crate::support::{BINARY, Ebb, check, eventually, number, signal, steady, text};

/// Sends pipelines of increments for as long as `during` runs. Each must get the next number.
fn count_through(mut connection: Connection, key: &str, during: impl FnOnce()) {
    let is_over = AtomicBool::new(false);
    let count = || {
        let mut total = 0;
        loop {
            let is_last = is_over.load(Relaxed);
            (0..5).for_each(|_| connection.send(&["INCR", key]).unwrap());
            for _ in 0..5 {
                total += 1;
                assert_eq!(connection.receive().unwrap(), Value::Integer(total));
            }
            if is_last {
                return;
            }
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(count);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(during));
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

/// A new cluster's primaries may still be moving, and a change of primary ends a watch.
fn with_settled_primaries() -> Ebb {
    let ebb = Ebb::with_three_members(3);
    eventually("each member to lead one shard", || {
        let shards = ebb.list("shards db");
        (BTreeSet::from_iter(shards.iter().map(|shard| text(&shard["primary"]))).len() == 3).then_some(())
    });
    ebb
}

/// A `WATCH` fails if the holders are slow to save its note, and that would abort the transaction.
fn watch(connection: &mut Connection, key: &str) {
    eventually("the watch", || {
        call(connection, "UNWATCH");
        (call(connection, &format!("WATCH {key}")) == Value::Status("OK".into())).then_some(())
    });
}

/// The reply to a watched transaction that nobody disturbs. A stalled member loses its shard, and only that excuses an abort.
fn in_one_epoch(ebb: &Ebb, mut transaction: impl FnMut(usize) -> Value) -> Value {
    let epochs = || ebb.list("shards db").iter().map(|shard| number(&shard["epoch"])).sum::<u64>();
    for round in 0..5 {
        let (before, executed) = (epochs(), transaction(round));
        if executed != Value::Null {
            return executed;
        }
        eventually("a new epoch that explains the abort", || (epochs() > before).then_some(()));
    }
    panic!("every transaction met a new epoch")
}

#[test]
fn it_serves_every_kind_of_command_and_is_seen_by_the_operators() {
    let ebb = with_settled_primaries();
    let (url, machine) = (ebb.endpoint("db"), Machine::serving(&ebb, "app", "default"));
    let [mut one, mut other] = [(); 2].map(|()| machine.log_in("default", &url).unwrap());
    let mut at_a_host = crate::support::log_in_as_proxy(&url);
    (0..20).for_each(|key| assert_eq!(call(&mut one, &format!("SET k{key} 1")), Value::Status("OK".into())));
    assert_eq!(call(&mut one, "DBSIZE"), Value::Integer(20));
    let (mut cursor, mut scanned) = ("0".to_owned(), 0);
    while scanned == 0 || cursor != "0" {
        let Value::Array(page) = call(&mut one, &format!("SCAN {cursor} COUNT 3")) else { panic!() };
        let [Value::Bulk(next), Value::Array(keys)] = &page[..] else { panic!("{page:?}") };
        (cursor, scanned) = (String::from_utf8_lossy(next).into(), scanned + keys.len());
    }
    assert_eq!(scanned, 20);
    for connection in [&mut one, &mut at_a_host, &mut other] {
        assert_eq!(call(connection, "ONCE k0 token INCR k0"), Value::Integer(2));
    }
    let mut increment = |disturber: Option<&mut Connection>| {
        watch(&mut one, "k1");
        disturber.map(|connection| call(connection, "INCR k1"));
        let [.., executed] = ["MULTI", "INCR k1", "EXEC"].map(|line| call(&mut one, line));
        executed
    };
    for disturber in [&mut other, &mut at_a_host] {
        assert!(!matches!(increment(Some(disturber)), Value::Array(_)));
    }
    assert_eq!(in_one_epoch(&ebb, |_| increment(None)), Value::Array(vec![Value::Integer(4)]));
    let Value::Bulk(nodes) = call(&mut one, "CLUSTER NODES") else { panic!("there is no map") };
    let nodes = String::from_utf8_lossy(&nodes);
    assert!(
        !nodes.is_empty() && nodes.lines().all(|node| node.contains(&machine.address.to_string())),
        "{nodes}"
    );

    call(&mut other, "CLIENT SETNAME unwanted");
    let listed = eventually("the client to be listed", || {
        ebb.list("clients db").into_iter().find(|client| client["name"] == "unwanted")
    });
    assert!(text(&listed["host"]).starts_with("app@"), "{listed}");
    ebb.ok(&format!("clients db --kill {}", text(&listed["id"])));
    assert!(other.call(&["PING"]).is_err());
    let link = ebb.ok("ui --no-open").trim().replace("/?", "/metrics?");
    let (address, path) = link.trim_start_matches("http://").split_once('/').unwrap();
    let mut page = std::net::TcpStream::connect(address).unwrap();
    std::io::Write::write_all(
        &mut page,
        format!("GET /{path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes(),
    )
    .unwrap();
    let metrics = std::io::read_to_string(page).unwrap();
    assert!(
        metrics.lines().any(|it| it.starts_with("ebb_gateway_requests") && it.contains("app@")),
        "{metrics}"
    );
    assert!(ebb.ok("get tokens").contains("db: default"));
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let ebb = Ebb::with_three_members(4);
    let create = |rest: &str| format!("token create app --role gateway {rest}");
    assert!(ebb.fails(1, &create("--cluster db --user nobody")).contains("db has no user nobody"));
    assert!(ebb.fails(1, &create("--cluster other --user default")).contains("other"));
    assert!(ebb.fails(2, &create("--user default")).contains("--cluster"));
    assert!(ebb.fails(2, "token create app --role viewer --cluster db").contains("only with --role gateway"));

    let machine = Machine::with_token(&ebb, "app --role gateway --cluster db --user default");
    let own = machine.address;
    assert!(machine.refuses(3, "other", own).contains("is for the cluster db, and not for other"));
    // It is refused before anything is bound.
    assert!(machine.refuses(3, "db", ([192, 0, 2, 1], 6379).into()).contains("so clients must use TLS"));
    let taken = TcpListener::bind(own).unwrap();
    assert!(machine.refuses(1, "db", own).contains("another program listens"));
    drop(taken);
    ebb.apply("db", "members: 3, coordinators: 3, shards: 4, tls: {clients: required}");
    assert!(machine.refuses(3, "db", own).contains("clients: required"));
    ebb.ok("token revoke app");
    assert!(machine.refuses(3, "db", own).contains("the token app was revoked"));

    let admin = Machine::with_token(&ebb, "boss --role admin");
    assert!(admin.refuses(3, "db", own).contains("--role gateway"));
    let brief = Machine::with_token(&ebb, "brief --role gateway --cluster db --user default --ttl 1s");
    eventually("the token to expire", || (!ebb.ok("get tokens").contains("brief")).then_some(()));
    assert!(brief.refuses(3, "db", own).contains("the token brief has expired"));
}

#[test]
fn it_serves_without_the_orchestrator_after_its_own_restart_and_that_of_every_member() {
    let ebb = Ebb::with_three_members(4);
    let (url, mut machine) = (ebb.endpoint("db"), Machine::serving(&ebb, "app", "default"));
    let pids = Vec::from_iter(ebb.member_pods().iter().map(|pod| number(&pod["pid"]) as i32));
    let is_orchestrator = |pid: &i32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("\0orchestrator\0"))
    };
    let orchestrator = ebb.processes().into_iter().find(is_orchestrator).unwrap();
    signal(orchestrator, Signal::STOP);
    machine.start();
    assert_eq!(call(&mut machine.log_in("default", &url).unwrap(), "INCR first"), Value::Integer(1));
    signal(orchestrator, Signal::KILL);
    machine.start();
    count_through(machine.log_in("default", &url).unwrap(), "count", || {
        pids.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    });
    machine.start();
    assert_eq!(call(&mut machine.log_in("default", &url).unwrap(), "INCR first"), Value::Integer(2));
}

/// Opens a watched transaction at a new gateway, upgrades that, and returns the reply to `EXEC`.
fn execute_after_upgrades(ebb: &Ebb, name: &str) -> Value {
    let (url, mut machine) = (ebb.endpoint("db"), Machine::serving(ebb, name, "default"));
    let (mut watcher, pid) = (machine.log_in("default", &url).unwrap(), machine.process().id() as i32);
    watch(&mut watcher, &format!("{name}-watched"));
    call(&mut watcher, "MULTI");
    assert_eq!(call(&mut watcher, &format!("INCR {name}-watched")), Value::Status("QUEUED".into()));
    let copy = machine.file("copy");
    fs::copy(BINARY, &copy).unwrap();
    count_through(machine.log_in("default", &url).unwrap(), &format!("{name}-count"), || {
        let upgrade_to = |machine: &Machine, program: &std::path::Path| {
            fs::remove_file(machine.file("ebb"))
                .and_then(|()| symlink(program, machine.file("ebb")))
                .unwrap();
            signal(pid, Signal::USR2);
        };
        upgrade_to(&machine, "/bin/false".as_ref());
        machine.await_log("going on with this program", 1);
        for (round, program) in [&copy, &fs::canonicalize(BINARY).unwrap()].into_iter().enumerate() {
            upgrade_to(&machine, program);
            machine.await_log("the upgrade is done", round + 1);
            assert_eq!(
                fs::read_link(format!("/proc/{pid}/exe")).unwrap(),
                fs::canonicalize(program).unwrap()
            );
        }
    });
    let executed = call(&mut watcher, "EXEC");
    signal(pid, Signal::TERM);
    assert!(machine.process().wait().unwrap().success());
    executed
}

#[test]
fn an_upgrade_keeps_its_connections_and_its_process_and_a_broken_program_changes_nothing() {
    let ebb = with_settled_primaries();
    let executed = in_one_epoch(&ebb, |round| execute_after_upgrades(&ebb, &format!("app{round}")));
    assert_eq!(executed, Value::Array(vec![Value::Integer(1)]));
}

#[test]
fn histories_through_it_are_linearizable_across_a_shrink_in_which_every_pod_is_deleted() {
    let ebb = Ebb::up_with("a=2,b=2,c=2,d=2,e=2");
    ebb.create("db", "members: 10, shards: 20, drainRate: 1MiB");
    let url = ebb.endpoint("db");
    let machines = ["one", "other"].map(|token| Machine::serving(&ebb, token, "default"));
    let load = Bench::connect(&machines[0].url(&url), steady(500).with_data(8 << 20)).unwrap();
    load.preload().unwrap();
    load.start("shrink");
    let recorder = Recorder::start_at(&[&machines[0].url(&url), &machines[1].url(&url), &url], 1).unwrap();
    let await_answers = || {
        let before = recorder.answered();
        eventually("more answers", || (recorder.answered() > before + 500).then_some(()));
    };
    count_through(machines[1].log_in("default", &url).unwrap(), "count", || {
        await_answers();
        ebb.ok("scale db --members 6");
        eventually("data to move", || {
            (ebb.status("db")["drain"]["bytesMoved"].as_u64() > Some(0)).then_some(())
        });
        ebb.ok("delete pods --all --new-addresses");
        await_answers();
        ebb.wait("db");
        await_answers();
        ebb.ok("scale db --members 8");
        ebb.wait("db");
        await_answers();
    });
    eprintln!("{:?}\n{:?}", check(load).counts, recorder.finish().unwrap());
}

#[test]
fn an_upgrade_to_a_narrower_token_ends_the_connections_of_its_other_users() {
    let ebb = Ebb::with_three_members(4);
    let shop = text(&ebb.json("user add db shop")["url"]).to_owned();
    let mut machine = Machine::serving(&ebb, "old", "default,shop");
    let mut ended = machine.log_in("shop", &shop).unwrap();
    let mut kept = machine.log_in("default", &ebb.endpoint("db")).unwrap();
    // Another gateway first shows that the members know the new token.
    let other = Machine::serving(&ebb, "new", "default");
    let mut probe = other.log_in("default", &ebb.endpoint("db")).unwrap();
    eventually("the new token to work", || (call(&mut probe, "GET count") == Value::Null).then_some(()));
    fs::copy(other.file("token"), machine.file("token")).unwrap();
    // The users' version is then the same in both programs, so it can't be what ends the connection.
    assert_eq!(call(&mut ended, "INCR count"), Value::Integer(1));
    signal(machine.process().id() as i32, Signal::USR2);
    machine.await_log("the upgrade is done", 1);
    assert!(!matches!(ended.call(&["INCR", "count"]), Ok(Value::Integer(_))));
    assert_eq!(call(&mut kept, "INCR count"), Value::Integer(2));
}

#[test]
fn a_stop_during_an_upgrade_is_obeyed() {
    let ebb = Ebb::with_three_members(4);
    let mut machine = Machine::serving(&ebb, "app", "default");
    // The stand-in sends the stop before it becomes the real program, so the upgrade can't have ended by then.
    let script = format!("#!/bin/sh\nkill -TERM $PPID\nln -sf '{BINARY}' \"$0\"\nexec \"$0\" \"$@\"\n");
    fs::remove_file(machine.file("ebb")).unwrap();
    fs::write(machine.file("ebb"), script).unwrap();
    fs::set_permissions(machine.file("ebb"), fs::Permissions::from_mode(0o755)).unwrap();
    signal(machine.process().id() as i32, Signal::USR2);
    assert!(eventually("it to stop", || machine.process().try_wait().unwrap()).success());
    assert!(machine.log().contains("connections on in"), "the upgrade never passed its clients on");
}

#[test]
fn it_exits_once_its_tokens_name_is_given_to_another() {
    let ebb = Ebb::with_three_members(4);
    let mut machine = Machine::serving(&ebb, "app", "default");
    let pid = machine.process().id() as i32;
    signal(pid, Signal::STOP);
    assert!(!ebb.json("token revoke app")["warnings"].to_string().contains("app@"));
    ebb.ok("token create app --role gateway --cluster db --user default");
    signal(pid, Signal::CONT);
    assert_eq!(eventually("it to exit", || machine.process().try_wait().unwrap()).code(), Some(3));
}
