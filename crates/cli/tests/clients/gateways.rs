//! A gateway outlives pods and agents, and the cluster does without one that has died.

use std::net::SocketAddr;

use ebb_check::{Client, Connection, Endpoint, Value};
use rustix::process::Signal;

use super::counting::REPLIES;
use super::stock::{ioredis, node_redis};
use crate::support::{Ebb, PATIENCE, eventually, gateways, items, log_in, log_in_at, number, signal, text};

fn kill_agents(ebb: &Ebb) {
    ebb.list("get hosts").iter().for_each(|host| signal(number(&host["pid"]) as i32, Signal::KILL));
}

fn write_everywhere(url: &str) {
    let mut client = Client::connect(url).unwrap();
    for key in (0..100).map(|number| format!("key:{number}")) {
        assert_eq!(client.call(&["SET", &key, "v"]).unwrap(), Value::Status("OK".into()));
    }
}

fn is_moved(reply: &Value) -> bool {
    matches!(reply, Value::Error(error) if error.starts_with("MOVED "))
}

pub fn url_at(gateway: SocketAddr, url: &str) -> String {
    format!("redis://:{}@{gateway}", Endpoint::parse(url).unwrap().password)
}

/// The gateway that this connection's client is shown, and then its standbys.
pub fn map_at(connection: &mut Connection) -> Vec<SocketAddr> {
    first_range(connection, &[1])
}

/// The same for a map with one of these numbers of ranges.
pub fn first_range(connection: &mut Connection, counts: &[usize]) -> Vec<SocketAddr> {
    let parts =
        |value: &Value| if let Value::Array(parts) = value { parts.clone() } else { panic!("{value:?}") };
    let ranges = parts(&connection.call(&["CLUSTER", "SLOTS"]).unwrap());
    let (range, last) = (&ranges[0], &ranges[ranges.len() - 1]);
    let address = |node: Vec<Value>| {
        let Value::Integer(port) = node[1] else { panic!("{node:?}") };
        format!("{}:{port}", node[0].text().unwrap()).parse().unwrap()
    };
    assert!(counts.contains(&ranges.len()));
    assert_eq!([parts(range)[0].clone(), parts(last)[1].clone()], [0, 16383].map(Value::Integer));
    parts(range)[2..].iter().map(parts).map(address).collect()
}

/// The same for a new client.
pub fn map_of(url: &str) -> Vec<SocketAddr> {
    map_at(&mut log_in(Endpoint::parse(url).unwrap().address, url))
}

/// Until each of them knows of this many gateways.
pub fn await_maps(all: &[SocketAddr], url: &str, count: usize) {
    let has_heard = |&gateway: &SocketAddr| gateways(&url_at(gateway, url)).len() == count;
    eventually("every gateway to hear of the moves", || all.iter().all(has_heard).then_some(()));
}

#[test]
fn connections_outlive_agents_and_their_hosts_last_members() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let before = eventually("six gateways", || Some(gateways(&url)).filter(|all| all.len() == 6));
    let connections = Vec::from_iter(before.iter().map(|&address| log_in(address, &url)));

    for _ in 0..2 {
        kill_agents(&ebb);
        ebb.ok("up");
    }
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    let after = gateways(&url);
    assert!(after.len() == 3 && after.iter().all(|address| before.contains(address)), "{after:?}");
    await_maps(&before, &url, 3);
    for (mut connection, address) in connections.into_iter().zip(before) {
        // Commands are carried wherever they must go, alone or in a pipeline.
        connection.send_bytes(format!("INCR {address}\r\nINCR {address}\r\n").as_bytes()).unwrap();
        assert_eq!([(); 2].map(|()| connection.receive().unwrap()), [1, 2].map(Value::Integer));
        assert_eq!(connection.call(&["INCR", &address.to_string()]).unwrap(), Value::Integer(3));
    }
}

#[test]
fn a_redis_rs_pipeline_with_one_command_for_a_host_that_has_been_left_succeeds() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let before = eventually("six gateways", || Some(gateways(&url)).filter(|all| all.len() == 6));
    let mut connection =
        redis::cluster::ClusterClient::new([url.as_str()]).unwrap().get_connection().unwrap();
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    await_maps(&before, &url, 3);
    for key in 0..100 {
        assert_eq!(redis::cluster::cluster_pipe().incr(key, 1).query(&mut connection), Ok((1,)));
    }
}

/// Either would drop a connection that has requests under way, if it loaded a map without that node.
#[test]
fn the_node_clients_are_given_no_cause_to_reload_their_maps() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let before = eventually("six gateways", || Some(gateways(&url)).filter(|all| all.len() == 6));
    await_maps(&before, &url, 6);
    let at_each = before.iter().map(|&gateway| ioredis(&url_at(gateway, &url), "default"));
    let mut clients = Vec::from_iter(at_each.chain([ioredis(&url, "default"), node_redis(&url)]));
    let mut count = |when: &str| {
        for (name, round) in clients.iter_mut().enumerate() {
            (0..60).for_each(|key| assert_eq!(round(&format!("count {name}:{when}:{key}")), REPLIES));
        }
    };
    count("before");
    let mut probes = Vec::from_iter(before.iter().map(|&address| log_in(address, &url)));
    // Each has its probe, and one has the clients. ioredis has no standby to stay connected to.
    let connected = eventually("ioredis to close the connections of its start", || {
        Some(Vec::from_iter(probes.iter_mut().map(connections)))
            .filter(|all| all.iter().sum::<u32>() == 14 && all.contains(&9))
    });
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    await_maps(&before, &url, 3);
    (0..3).for_each(|round| count(&round.to_string()));
    assert_eq!(Vec::from_iter(probes.iter_mut().map(connections)), connected);
}

fn connections(gateway: &mut Connection) -> u32 {
    figure(gateway, "connected_clients:")
}

fn figure(gateway: &mut Connection, name: &str) -> u32 {
    let info = gateway.call(&["INFO"]).unwrap();
    let count = info.text().unwrap().lines().find_map(|line| line.strip_prefix(name));
    count.unwrap().parse().unwrap()
}

/// The host of the gateway at this address.
pub fn host_at(ebb: &Ebb, gateway: SocketAddr) -> String {
    let has_it = |host: &String| {
        let served = std::fs::read(ebb.home().join(format!("hosts/{host}/gateway/served.json")));
        let served = serde_json::from_slice::<serde_json::Value>(&served.unwrap_or_default());
        served.is_ok_and(|served| served["clusters"]["db"]["port"] == gateway.port())
    };
    eventually("its file", || {
        ebb.list("get hosts").iter().map(|host| text(&host["name"]).to_owned()).find(has_it)
    })
}

#[test]
fn the_standby_stands_in_for_a_gateway_that_is_frozen_or_whose_machine_is_down() {
    let (ebb, url) = super::small_cluster();
    eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    let map = map_of(&url);
    let host = host_at(&ebb, map[0]);
    for fault in [format!("freeze {host}/gateway"), format!("down {host}")] {
        ebb.ok(&format!("chaos {fault}"));
        let next = eventually("a map without it", || {
            Some(map_at(&mut log_in(map[1], &url))).filter(|next| !next.contains(&map[0]))
        });
        assert!(next.len() == 2 && next[0] == map[1], "{map:?} became {next:?}");
        eventually("the endpoint to agree", || (map_of(&url) == next).then_some(()));
        if fault.starts_with("freeze") {
            write_everywhere(&url);
        }
        ebb.ok("chaos heal");
        eventually("its return", || (map_of(&url) == map).then_some(()));
    }
}

#[test]
fn a_gateway_keeps_its_clients_while_its_member_is_down() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 4");
    let url = ebb.endpoint("db");
    let all = eventually("four gateways", || Some(gateways(&url)).filter(|all| all.len() == 4));
    await_maps(&all, &url, 4);
    let map = map_of(&url);
    let host = host_at(&ebb, map[0]);
    let pod = ebb.member_pods().into_iter().find(|pod| pod["host"] == host).unwrap();
    ebb.ok(&format!("chaos down {}", text(&pod["name"])));
    eventually("it to be missed", || {
        items(&ebb.status("db")["members"]).iter().any(|member| member["up"] == false).then_some(())
    });
    // Long enough for several probes.
    for _ in 0..10 {
        std::thread::sleep(std::time::Duration::from_millis(200));
        all.iter().for_each(|&gateway| assert_eq!(map_at(&mut log_in(gateway, &url)), map));
    }
}

#[test]
fn a_standby_names_another_gateway_even_when_the_coordinators_died_with_the_first() {
    let (ebb, url) = super::small_cluster();
    let all = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    await_maps(&all, &url, 3);
    let standby = map_of(&url)[1];
    let others = Vec::from_iter(all.iter().filter(|&&it| it != standby).map(|&it| host_at(&ebb, it)));
    ebb.ok(&format!("chaos down {}", others.join(" ")));
    eventually("a map without them", || (map_at(&mut log_in(standby, &url)) == [standby]).then_some(()));
}

#[test]
fn a_gateway_starts_again_at_its_address_and_takes_new_clients_without_the_control_machine() {
    let (ebb, url) = super::small_cluster();
    let listed = eventually("three hosts", || {
        Some(ebb.ok("endpoint db --all")).filter(|listed| listed.lines().count() == 4)
    });
    assert_eq!(listed.lines().next(), Some(url.as_str()));
    ebb.ok("chaos freeze orchestrator endpoint");
    ebb.ok("chaos kill a-1/gateway b-1/gateway c-1/gateway");
    listed.lines().skip(1).for_each(write_everywhere);
}

#[test]
fn every_port_lists_itself_once_even_if_it_has_no_slots() {
    let ebb = Ebb::with_three_members(1);
    let url = ebb.endpoint("db");
    let others: Vec<SocketAddr> = [gateways(&url), vec![Endpoint::parse(&url).unwrap().address]].concat();
    let members = Vec::from_iter(ebb.member_pods().iter().map(|pod| log_in_at(pod, &url)));
    for mut connection in others.into_iter().map(|address| log_in(address, &url)).chain(members) {
        let [nodes, id] = ["NODES", "MYID"].map(|part| connection.call(&["CLUSTER", part]).unwrap());
        let own = nodes.text().unwrap().lines().filter(|line| line.contains("myself"));
        assert_eq!(Vec::from_iter(own.map(|line| line.split(' ').next())), [id.text()], "{nodes:?}");
    }
}

#[test]
fn enough_connections_for_several_event_loops_count_exactly_and_are_all_sealed() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 4");
    let url = ebb.endpoint("db");
    eventually("four gateways", || Some(gateways(&url)).filter(|all| all.len() == 4));
    let gateway = map_of(&url)[0];
    let mut crowd = Vec::from_iter((0..300).map(|_| log_in(gateway, &url)));
    let mut counts = Vec::new();
    let integer = |reply| if let Value::Integer(number) = reply { Some(number) } else { None };
    for fault in ["wait db", "delete pods --all --new-addresses"] {
        crowd.iter_mut().for_each(|connection| connection.send_bytes(b"INCR hot\r\nINCR hot\r\n").unwrap());
        ebb.ok(fault);
        for connection in &mut crowd {
            let pair = [(); 2].map(|()| integer(connection.receive().unwrap()).unwrap());
            assert!(pair[0] < pair[1]);
            counts.extend(pair);
        }
    }
    counts.sort_unstable();
    assert!(counts.into_iter().eq(1..=1200));
    ebb.wait("db");
    for connection in crowd.iter_mut().step_by(64) {
        eventually("the probes to end", || (connections(connection) == 300).then_some(()));
        assert!(figure(connection, "total_commands_processed:") >= 1200);
        assert_eq!(connection.call(&["GET", "hot"]).unwrap().number(), Some(1200));
        assert!(integer(connection.call(&["DBSIZE"]).unwrap()) > Some(0));
    }

    ebb.ok(&format!("maintenance {} --for 10m --force", host_at(&ebb, gateway)));
    let runs =
        |connection: &mut Connection| connection.call(&["INCR", "hot"]).is_ok_and(|it| integer(it).is_some());
    eventually("a redirect", || (!runs(&mut crowd[0])).then_some(()));
    assert!(!crowd.iter_mut().any(runs));
}

#[test]
fn a_login_as_proxy_may_arrive_in_pieces() {
    let (_ebb, url) = super::small_cluster();
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    let mut connection = Connection::open(address, PATIENCE).unwrap();
    connection.send_bytes(b"PING\r\nAUTH pro").unwrap();
    connection.receive().unwrap();
    connection.send_bytes(format!("xy {password}\r\n").as_bytes()).unwrap();
    assert_eq!(connection.receive().unwrap(), Value::Status("OK".into()));
    assert_eq!(connection.call(&["INCR", "k"]).unwrap(), Value::Integer(1));
    assert!(is_moved(&log_in(address, &url).call(&["INCR", "k"]).unwrap()));
}
