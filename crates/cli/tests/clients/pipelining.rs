//! A pipeline keeps a key's order, also while the key's shard moves.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use ebb_check::{Connection, Endpoint, Value};
use ebb_protocol::slots::{shard_of, slot_of};

use crate::support::{Ebb, PATIENCE};

const DEPTH: i64 = 50;

#[test]
fn each_pipelined_write_replaces_the_one_before_it_while_the_cluster_shrinks() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let (endpoint, stopping) = (&Endpoint::parse(&ebb.endpoint("db")).unwrap(), &AtomicBool::new(false));
    let primaries =
        || Vec::from_iter(ebb.list("shards db").into_iter().map(|shard| shard["primary"].clone()));
    let before = primaries();

    thread::scope(|scope| {
        let writers = Vec::from_iter((0..12).map(|key| scope.spawn(move || write(endpoint, key, stopping))));
        let shrink = scope.spawn(|| {
            ebb.ok("scale db --members 3");
            ebb.wait("db");
        });
        let shrunk = shrink.join();
        stopping.store(true, Ordering::Relaxed);
        shrunk.unwrap();
        writers.into_iter().for_each(|writer| writer.join().unwrap());
    });
    let (after, count) = (primaries(), before.len());
    let shards = (0..12).map(|key| usize::from(shard_of(slot_of(format!("key{key}").as_bytes()), count).0));
    assert!(shards.into_iter().any(|shard| before[shard] != after[shard]), "no key changed its primary");
}

fn write(endpoint: &Endpoint, key: u32, stopping: &AtomicBool) {
    let connect = |address| Connection::log_in(address, &endpoint.password, PATIENCE).unwrap();
    let (mut connection, mut last_applied) = (connect(endpoint.address), None);
    for first in (0..).step_by(DEPTH as usize).take_while(|_| !stopping.load(Ordering::Relaxed)) {
        let numbers = first..first + DEPTH;
        let pipeline: String =
            numbers.clone().map(|number| format!("SET key{key} {number} GET\r\n")).collect();
        connection.send_bytes(pipeline.as_bytes()).unwrap();
        let (mut moved_to, mut refused) = (None, false);
        for number in numbers {
            match connection.receive().unwrap() {
                Value::Error(error) => {
                    assert!(error.starts_with("MOVED") || error.starts_with("TRYAGAIN"), "{error}");
                    moved_to = error.rsplit(' ').next().and_then(|address| address.parse().ok()).or(moved_to);
                    refused = true;
                }
                replaced => {
                    assert!(!refused, "write {number} overtook one that the client has yet to resend");
                    assert_eq!(replaced.number(), last_applied.replace(number));
                }
            }
        }
        if let Some(address) = moved_to {
            connection = connect(address);
        }
    }
}
