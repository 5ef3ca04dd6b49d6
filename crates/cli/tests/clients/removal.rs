//! Removing a member closes no client's connection.

use ebb_check::{Connection, Endpoint, Value};
use rustix::process::Signal;

use crate::support::{Ebb, PATIENCE, number, signal, text};

#[test]
fn connections_outlive_members_that_outlived_their_agents() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let password = Endpoint::parse(&ebb.endpoint("db")).unwrap().password;
    let pods = ebb.list("get pods").into_iter().filter(|pod| pod["role"] == "member");
    let log_in = |address: &str| Connection::log_in(address.parse().unwrap(), &password, PATIENCE).unwrap();
    let connections = Vec::from_iter(pods.map(|pod| log_in(text(&pod["address"]))));

    for _ in 0..2 {
        for host in ebb.list("get hosts") {
            signal(number(&host["pid"]) as i32, Signal::KILL);
        }
        ebb.ok("up");
    }
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    for mut connection in connections {
        assert_eq!(connection.call(&["PING"]).unwrap(), Value::Status("PONG".into()));
    }
}
