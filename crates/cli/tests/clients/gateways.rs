//! A gateway outlives pods and agents, and the cluster does without one that has died.

use std::net::SocketAddr;

use ebb_check::{Client, Connection, Endpoint, Value};
use rustix::process::Signal;

use crate::counting::REPLIES;
use crate::stock::{ioredis, node_redis};
use crate::support::{Ebb, PATIENCE, eventually, gateways, log_in, log_in_at, number, signal};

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

/// Until each of them shows a map with this many gateways.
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
    // ioredis keeps to the gateway that it starts from.
    let at_each = before.iter().map(|&gateway| ioredis(&url_at(gateway, &url), "default"));
    let mut clients = Vec::from_iter(at_each.chain([node_redis(&url)]));
    let mut count = |when: &str| {
        for (name, round) in clients.iter_mut().enumerate() {
            (0..60).for_each(|key| assert_eq!(round(&format!("count {name}:{when}:{key}")), REPLIES));
        }
    };
    count("before");
    let mut probes = Vec::from_iter(before.iter().map(|&address| log_in(address, &url)));
    // Each has its probe, node-redis and an ioredis.
    let connected = eventually("ioredis to close the connections of its start", || {
        Some(Vec::from_iter(probes.iter_mut().map(connections))).filter(|all| *all == [3; 6])
    });
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    await_maps(&before, &url, 3);
    (0..3).for_each(|round| count(&round.to_string()));
    assert_eq!(Vec::from_iter(probes.iter_mut().map(connections)), connected);
}

fn connections(gateway: &mut ebb_check::Connection) -> u32 {
    let info = gateway.call(&["INFO", "clients"]).unwrap();
    let count = info.text().unwrap().lines().find_map(|line| line.strip_prefix("connected_clients:"));
    count.unwrap().parse().unwrap()
}

#[test]
fn other_gateways_stand_in_for_one_that_is_frozen_while_its_member_lives() {
    let (ebb, url) = crate::small_cluster();
    let all = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    ebb.ok("chaos freeze a-1/gateway");
    eventually("a map without it", || (gateways(&url).len() == 2).then_some(()));
    write_everywhere(&url);

    ebb.ok("chaos heal");
    eventually("its return", || (gateways(&url) == all).then_some(()));
}

#[test]
fn a_gateway_starts_again_at_its_address_and_takes_new_clients_without_the_control_machine() {
    let (ebb, url) = crate::small_cluster();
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
fn a_login_as_proxy_may_arrive_in_pieces() {
    let (_ebb, url) = crate::small_cluster();
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    let mut connection = Connection::open(address, PATIENCE).unwrap();
    connection.send_bytes(b"PING\r\nAUTH pro").unwrap();
    connection.receive().unwrap();
    connection.send_bytes(format!("xy {password}\r\n").as_bytes()).unwrap();
    assert_eq!(connection.receive().unwrap(), Value::Status("OK".into()));
    assert_eq!(connection.call(&["INCR", "k"]).unwrap(), Value::Integer(1));
    assert!(is_moved(&log_in(address, &url).call(&["INCR", "k"]).unwrap()));
}
