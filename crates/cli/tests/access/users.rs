use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::process::Command;

use ebb_check::{Connection, Endpoint, Value};

use super::{copy_of_store, store};
use crate::support::{Ebb, PATIENCE, Tool, check, eventually, gateways, items, text};

/// The endpoint, the hosts' gateways and the members' own ports.
fn ports(ebb: &Ebb) -> Vec<SocketAddr> {
    let url = ebb.endpoint("db");
    let members = ebb.member_pods().into_iter().map(|pod| text(&pod["address"]).parse().unwrap());
    let gateways = eventually("every gateway", || Some(gateways(&url)).filter(|it| it.len() == 3));
    [Endpoint::parse(&url).unwrap().address].into_iter().chain(gateways).chain(members).collect()
}

fn password(url: &str) -> String {
    Endpoint::parse(url).unwrap().password
}

fn log_in(port: SocketAddr, user: &str, url: &str) -> Option<Connection> {
    let mut connection = eventually("the port to open", || Connection::open(port, PATIENCE).ok());
    match connection.call(&["AUTH", user, &password(url)]).unwrap() {
        Value::Status(_) => Some(connection),
        Value::Error(error) if error.starts_with("WRONGPASS") => None,
        other => panic!("{other:?}"),
    }
}

fn log_in_everywhere(ports: &[SocketAddr], user: &str, url: &str) -> Vec<Connection> {
    ports.iter().map(|port| log_in(*port, user, url).expect("the password works at once")).collect()
}

fn assert_ended(connections: Vec<Connection>, ports: &[SocketAddr], user: &str, url: &str) {
    assert!(ports.iter().all(|port| log_in(*port, user, url).is_none()));
    for mut idle in connections {
        assert_eq!(idle.receive().unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}

#[test]
fn a_read_only_user_changes_nothing_and_its_removal_closes_its_connections_at_every_port() {
    let ebb = Ebb::with_three_members(4);
    let (ports, writer) = (ports(&ebb), ebb.ok("user add db app"));
    let mut writer = log_in(ports[0], "proxy", &writer).unwrap();
    writer.call(&["SET", "k", "1"]).unwrap();
    let url = ebb.ok("user add db reports --read-only");
    assert!(url.starts_with("redis://reports:") && log_in(ports[0], "app", &url).is_none());
    let connections = log_in_everywhere(&ports, "reports", &url);

    let mut reader = log_in(ports[0], "proxy", &url).unwrap();
    let mut call = |line: &str| format!("{:?}", reader.call(&Vec::from_iter(line.split(' '))).unwrap());
    let writes = ["SET k 2", "DEL k", "GETDEL k", "GETEX k EX 1", "EXPIRE k 0", "ONCE k t INCR k"];
    for line in writes.into_iter().chain(["CLIENT KILL USER app", "SLOWLOG RESET"]) {
        assert!(call(line).contains("NOPERM"), "{line}");
    }
    assert!(["MULTI", "INCR k", "EXEC"].map(&mut call)[2].contains("EXECABORT"));
    assert_eq!(reader.call(&["GET", "k"]).unwrap(), Value::Bulk("1".into()));

    ["reports", "proxy", "gateway"]
        .iter()
        .for_each(|name| drop(ebb.fails(3, &format!("user add db {name}"))));
    assert_eq!(ebb.run("user remove db reports").exited(0, "remove").stderr, "");
    assert_ended(connections, &ports, "reports", &url);
    assert_eq!(writer.call(&["INCR", "k"]).unwrap(), Value::Integer(2));
}

#[test]
fn a_rotation_fails_no_request_and_shows_who_has_the_old_password() {
    let ebb = Ebb::with_three_members(4);
    let (ports, first, load) = (ports(&ebb), ebb.endpoint("db"), ebb.load("db", 1));
    let oldest = log_in_everywhere(&ports, "default", &first);
    let second = ebb.ok("user rotate db default");
    assert_eq!(second.trim(), ebb.endpoint("db"));
    let mut newer = log_in_everywhere(&ports, "default", &second);
    drop(log_in_everywhere(&ports, "default", &first));
    check(load);
    eventually("the list", || {
        (items(&ebb.list("user list db")[0]["oldPasswordClients"]).len() == ports.len()).then_some(())
    });

    ebb.ok("user rotate db default --finish");
    assert_ended(oldest, &ports, "default", &first);
    newer.iter_mut().for_each(|it| assert_eq!(it.call(&["PING"]).unwrap(), Value::Status("PONG".into())));

    let third = ebb.ok("user rotate db default --overlap 1s");
    eventually("the overlap to end", || {
        ports.iter().all(|it| log_in(*it, "default", &second).is_none()).then_some(())
    });
    assert_ended(newer, &ports, "default", &second);
    log_in_everywhere(&ports, "default", &third);
}

#[test]
fn an_overlap_ends_at_every_port_without_the_orchestrator() {
    let ebb = Ebb::with_three_members(4);
    let (ports, old) = (ports(&ebb), ebb.endpoint("db"));
    let connections = log_in_everywhere(&ports, "default", &old);
    let new = ebb.ok("user rotate db default --overlap 8s");
    ebb.ok("chaos kill orchestrator");
    eventually("the overlap to end", || {
        ports.iter().all(|it| log_in(*it, "default", &old).is_none()).then_some(())
    });
    assert_ended(connections, &ports, "default", &old);
    log_in_everywhere(&ports, "default", &new);
}

#[test]
fn a_restarted_endpoint_takes_an_old_password_only_while_it_knows_the_orchestrators_time() {
    let ebb = Ebb::with_three_members(4);
    let (port, old) = (ports(&ebb)[0], ebb.endpoint("db"));
    let (new, note) = (ebb.ok("user rotate db default"), ebb.home().join("endpoint/booted.json"));
    eventually("the endpoint's note", || note.exists().then_some(()));
    ebb.ok("chaos kill orchestrator");
    ebb.ok("chaos kill endpoint");
    assert!(log_in(port, "default", &old).is_some());

    // A reboot voids it.
    fs::remove_file(note).unwrap();
    ebb.ok("chaos kill endpoint");
    assert!(log_in(port, "default", &old).is_none() && log_in(port, "default", &new).is_some());
    ebb.ok("up");
    eventually("the old password to work again", || log_in(port, "default", &old));
}

#[test]
fn users_outlast_an_old_or_lost_store_though_no_file_has_a_password() {
    let ebb = Ebb::with_three_members(4);
    let (first, leaver) = (ebb.endpoint("db"), ebb.ok("user add db leaver"));
    let old = copy_of_store(&ebb);
    ebb.ok("user remove db leaver");
    let (second, app) = (ebb.ok("user rotate db default --overlap 0"), ebb.ok("user add db app"));
    let is_right_at = |port| {
        let logins = [("default", &first), ("leaver", &leaver), ("default", &second), ("app", &app)];
        assert_eq!(logins.map(|(user, url)| log_in(port, user, url).is_some()), [false, false, true, true]);
    };
    let is_right_after_up = || {
        ebb.ok("up");
        ebb.wait("db");
        assert_eq!(ebb.endpoint("db"), second.trim());
        ports(&ebb).into_iter().for_each(is_right_at);
        ebb.ok("down");
    };
    ebb.ok("down");
    for url in [&first, &leaver, &second, &app] {
        let found = Command::new("grep").args(["-rlF", &password(url)]).arg(ebb.home()).output().unwrap();
        assert_eq!(found.status.code(), Some(1), "{found:?}");
    }

    // The endpoint follows the old store, with no host there to correct that.
    fs::write(store(&ebb), old).unwrap();
    let start =
        |role| Tool(ebb.command(&format!("internal {role} {}", ebb.home().display())).spawn().unwrap());
    let alone = ["orchestrator", "endpoint"].map(start);
    let endpoint = Endpoint::parse(&first).unwrap().address;
    let _open = log_in(endpoint, "app", &app).unwrap();
    eventually("the endpoint to report", || ebb.run("clients db").stdout.contains("app").then_some(()));
    is_right_at(endpoint);
    drop(alone);
    is_right_after_up();

    fs::remove_file(store(&ebb)).unwrap();
    is_right_after_up();
}
