//! Removing a member closes no client's connection.

use ebb_check::Value;
use rustix::process::Signal;

use crate::support::{Ebb, log_in_at, number, signal};

#[test]
fn connections_outlive_members_that_outlived_their_agents() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let connections = Vec::from_iter(ebb.member_pods().iter().map(|pod| log_in_at(pod, &url)));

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
