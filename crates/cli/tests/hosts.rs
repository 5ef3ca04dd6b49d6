//! Agents, the endpoint, `up` and `down`, on real processes.

use std::path::Path;

use ebb_check::Value::Status;
use ebb_check::{Connection, Endpoint};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Ebb, PATIENCE, eventually, number, signal, text};

const HOSTS: &str = "a=1,b=1,c=1";
const SPEC: &str = "members: 3, coordinators: 3, shards: 4";

fn members(ebb: &Ebb, field: &str) -> Vec<Value> {
    ebb.member_pods().iter().map(|pod| pod[field].clone()).collect()
}

fn kill(pid: &Value) {
    signal(number(pid) as i32, Signal::KILL);
}

/// One connection to the endpoint, which never reconnects.
fn connect(url: &str) -> Connection {
    let Endpoint { address, password } = Endpoint::parse(url).unwrap();
    let mut connection = eventually("the endpoint to listen", || Connection::open(address, PATIENCE).ok());
    assert_eq!(connection.call(&["AUTH", &password]).unwrap(), Status("OK".into()));
    connection
}

#[test]
fn ups_at_the_same_time_start_one_of_everything_and_down_stops_even_frozen_processes() {
    let ebb = Ebb::new();
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| ebb.ok(&format!("up --hosts {HOSTS}")));
        }
    });
    assert_eq!(ebb.processes().len(), 6, "the orchestrator, the endpoint, three agents and the operator");

    ebb.ok("chaos freeze all");
    ebb.ok("down");
    assert_eq!(ebb.processes().len(), 0);
}

#[test]
fn a_new_agent_takes_over_running_members_and_restarts_them_without_the_orchestrator() {
    let ebb = Ebb::with_three_members(4);
    let (pids, addresses) = (members(&ebb, "pid"), members(&ebb, "address"));
    ebb.list("get hosts").iter().for_each(|host| kill(&host["pid"]));
    ebb.ok("up");
    assert_eq!(members(&ebb, "pid"), pids);

    ebb.ok("chaos kill orchestrator");
    let running = ebb.processes().len();
    ebb.ok("chaos kill db-1");
    eventually("the member to run again", || (ebb.processes().len() == running).then_some(()));
    ebb.ok("up");
    ebb.wait("db");
    assert_eq!(members(&ebb, "address"), addresses);
}

#[test]
fn up_in_the_foreground_starts_again_whatever_dies() {
    let ebb = Ebb::new();
    let _service = crate::support::Tool(ebb.command("up --hosts none --foreground").spawn().unwrap());
    let answers = || eventually("the orchestrator", || (ebb.run("get hosts").code == Some(0)).then_some(()));
    answers();
    for _ in 0..2 {
        ebb.ok("chaos kill orchestrator");
        answers();
    }
}

#[test]
fn the_endpoint_keeps_its_address_and_its_connections_whatever_happens_to_pods() {
    let ebb = Ebb::with_three_members(4);
    let (endpoint, addresses) = (ebb.endpoint("db"), members(&ebb, "address"));
    let mut connection = connect(&endpoint);

    ebb.ok("delete pods --all --new-addresses");
    ebb.wait("db");
    assert!(members(&ebb, "address").iter().zip(&addresses).all(|(new, old)| new != old));
    assert_eq!(connection.call(&["PING"]).unwrap(), Status("PONG".into()));

    ebb.ok("chaos kill orchestrator endpoint");
    assert_eq!(connect(&endpoint).call(&["PING"]).unwrap(), Status("PONG".into()));

    ebb.ok("down");
    ebb.ok("up");
    assert_eq!(ebb.endpoint("db"), endpoint);
}

#[test]
fn the_endpoint_leads_old_and_new_connections_away_from_a_member_that_is_cut_off() {
    let ebb = Ebb::with_three_members(4);
    let url = ebb.endpoint("db");
    let version = |connection: &mut Connection| {
        let info = connection.call(&["CLUSTER", "INFO"]).unwrap();
        let info = info.text().filter(|info| info.contains("ebb_cut_off:0"))?;
        info.lines().find_map(|line| line.strip_prefix("cluster_current_epoch:")?.parse::<u64>().ok())
    };
    let mut old = connect(&url);
    // The endpoint follows the map at one of them.
    for name in members(&ebb, "name") {
        ebb.wait("db");
        let before = eventually("a map", || version(&mut old));
        ebb.ok(&format!("chaos partition {}", text(&name)));
        eventually("its shards to move", || {
            ebb.list("shards db").iter().all(|shard| shard["primary"] != name).then_some(())
        });
        for connection in [&mut old, &mut connect(&url)] {
            eventually("the new map", || version(connection).filter(|&now| now > before));
            // A pipeline is not redirected, so the endpoint must find each shard's primary itself.
            let reads = String::from_iter((0..40).map(|key| format!("STRLEN {key}\r\n")));
            eventually("every shard to answer", || {
                connection.send_bytes(reads.as_bytes()).unwrap();
                let lengths =
                    (0..40).filter(|_| connection.receive().unwrap() == ebb_check::Value::Integer(0));
                (lengths.count() == 40).then_some(())
            });
        }
        ebb.ok("chaos heal");
        ebb.wait("db");
    }
}

#[test]
fn a_removed_members_port_goes_to_another_host_that_has_no_other() {
    // One for the endpoint, four for gateways and four for members.
    let (first, last) = ebb_loopback::ports(9).into_inner();
    let ebb = Ebb::up_with(&format!("{HOSTS},d=1 --ports {first}-{last}"));
    ebb.create("db", &format!("{SPEC}, zones: {{a: 1, b: 1, c: 1}}"));
    for zones in [
        "4 --zones a=2,b=1,c=1",
        "3 --zones a=1,b=1,c=1",
        "4 --zones a=1,b=1,c=1,d=1",
        "3 --zones a=1,b=1,c=1",
    ] {
        ebb.ok(&format!("scale db --members {zones}"));
        ebb.wait("db");
    }
}

#[test]
fn volumes_are_registered_again_when_the_orchestrators_store_is_lost() {
    let ebb = Ebb::with_three_members(4);
    let (volumes, endpoint) = (ebb.list("get volumes"), ebb.endpoint("db"));
    ebb.ok("down");
    std::fs::remove_file(ebb.home().join("orchestrator/store.redb")).unwrap();

    ebb.ok("up");
    assert_eq!(ebb.list("get volumes"), volumes);
    assert!(volumes.iter().all(|volume| Path::new(text(&volume["path"])).exists()));
    assert_eq!(ebb.endpoint("db"), endpoint);
}

#[test]
fn a_zone_that_is_held_down_stays_down_until_it_is_healed() {
    let ebb = Ebb::with_three_members(4);
    ebb.ok("chaos down c");
    ebb.ok("up");
    assert!(crate::support::processes_under(&ebb.home().join("hosts/c-1")).is_empty());

    ebb.ok("chaos heal");
    ebb.wait("db");
    assert!(ebb.fails(1, "chaos kill ../elsewhere").contains("no member, host or zone"));
}

#[test]
fn another_home_joins_as_a_host_but_only_with_the_right_token() {
    let (ebb, other) = (Ebb::up_with("a=1,b=1"), Ebb::extra());
    let address = std::fs::read_to_string(ebb.home().join("orchestrator/address")).unwrap();
    let join = |token: &Path| {
        format!(
            "agent --join https://{} --token-file {} --zone c --name far",
            address.trim(),
            token.display()
        )
    };
    let (token, wrong) = (ebb.home().join("token"), other.home().join("wrong"));
    std::fs::write(&wrong, std::fs::read_to_string(&token).unwrap().replacen(' ', " x", 1)).unwrap();
    assert!(other.fails(1, &join(&wrong)).contains("cannot join"));

    let mut agent = other.command(&join(&token)).stderr(std::process::Stdio::null()).spawn().unwrap();
    eventually("the host to join", || (ebb.list("get hosts").len() == 3).then_some(()));
    ebb.create("db", SPEC);
    assert!(members(&ebb, "host").contains(&"far".into()));

    other.ok("down");
    agent.wait().unwrap();
    assert_eq!(other.processes().len(), 0);

    // `status` suggests this. An orchestrator here would adopt the volume.
    assert!(other.fails(3, "up --hosts c=1").contains("`ebb agent`"));
    other.ok("up");
    assert!(!other.home().join("orchestrator").exists());
    assert!(ebb.list("get hosts").iter().all(|host| host["ready"] == true));
    ebb.wait("db");
}

#[test]
fn a_connected_home_drives_another_homes_orchestrator_and_never_mixes_with_its_own() {
    // Only the shared address has a name. This orchestrator never lets go of its port there.
    let control = Ebb::up_with("a=1,b=1,c=1 --advertise 127.0.0.1");
    control.create("db", "members: 3, coordinators: 3, shards: 4");
    let (stranger, laptop) = (Ebb::extra(), Ebb::extra());
    let connect = |to: &Ebb, token_of: &Ebb| {
        let url = text(&to.json("up --hosts none")["url"]).replace("127.0.0.1:", "localhost:");
        format!("connect {url} --token-file {}", token_of.home().join("token").display())
    };
    let (to_stranger, to_control) = (connect(&stranger, &stranger), connect(&control, &control));

    laptop.fails(1, &connect(&control, &stranger));
    assert!(laptop.fails(1, "status").contains("ebb connect"), "a wrong token leaves nothing behind");
    laptop.ok(&to_stranger);
    assert_eq!(laptop.list("get clusters").len(), 0);
    laptop.ok(&to_control);
    assert_eq!(laptop.endpoint("db"), control.endpoint("db"));

    assert!(laptop.fails(3, "up").contains("is connected to"));
    assert!(control.fails(3, &to_stranger).contains("of its own"));
    assert_eq!(control.list("get clusters").len(), 1);
}
