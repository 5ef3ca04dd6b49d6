//! A pipeline keeps a key's order, and gets its true replies, while the key's shard moves or is down.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use ebb_check::{Connection, Endpoint, Value};
use ebb_protocol::slots::{shard_of, slot_of};
use rustix::process::Signal;

use super::stock::redis_py;
use crate::support::{self, Ebb, PATIENCE, eventually, items, log_in_as_proxy, number, signal, text};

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

fn pid_of(ebb: &Ebb, member: &serde_json::Value) -> i32 {
    number(&ebb.pod(text(member))["pid"]) as i32
}

/// redis-py sends refused commands again after the whole pipeline, so none may be refused that way if later ones run.
#[test]
fn a_long_pipeline_of_redis_py_keeps_its_order_across_an_outage_of_any_length() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let mut client = redis_py(&url, "3");
    for seconds in [1, 4, 6] {
        let coordinators = ebb.status("db")["coordinators"].clone();
        // After a thaw, the coordinators may lead every shard for a moment.
        let shards = eventually("a primary that is no coordinator", || {
            let shards = ebb.list("shards db");
            shards.iter().any(|it| !items(&coordinators).contains(&it["primary"])).then_some(shards)
        });
        let primary_of = |key: &str| &support::shard_of(&shards, key)["primary"];
        let mut keys = (0..).map(|number| format!("{seconds}:{number}"));
        let key = keys.find(|key| !items(&coordinators).contains(primary_of(key))).unwrap();
        assert_eq!(client(&key), "ok");

        // While the coordinators are frozen, a primary that has restarted refuses every request.
        let frozen = Vec::from_iter(items(&coordinators).iter().map(|member| pid_of(&ebb, member)));
        let primary = pid_of(&ebb, primary_of(&key));
        frozen.iter().for_each(|pid| signal(*pid, Signal::STOP));
        signal(primary, Signal::KILL);
        eventually("a restart", || {
            ebb.pod(text(primary_of(&key)))["pid"].as_i64().filter(|pid| *pid != i64::from(primary))
        });
        thread::sleep(Duration::from_secs(seconds.min(3)));
        let result = thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_secs(seconds));
                frozen.iter().for_each(|pid| signal(*pid, Signal::CONT));
            });
            client(&format!("overwrite {key} 1100"))
        });
        ebb.wait("db");
        let value = log_in_as_proxy(&url).call(&["GET", &key]).unwrap();
        match result.as_str() {
            "ok" => assert_eq!(value.number(), Some(1099), "after {seconds} s"),
            failed => assert!(seconds > 1 && failed.contains("UNCERTAIN"), "after {seconds} s: {failed}"),
        }
    }
}

#[test]
fn writes_whose_primary_dies_before_it_answers_get_their_original_replies() {
    let (ebb, url) = super::small_cluster();
    let (mut connection, large) = (log_in_as_proxy(&url), "v".repeat(40_000));
    connection.call(&["MSET", "{k}taken", &large, "{k}swapped", &large]).unwrap();
    let primary = support::shard_of(&ebb.list("shards db"), "k")["primary"].clone();
    let others = ebb.member_pods().into_iter().filter(|pod| pod["name"] != primary);
    let (followers, primary) =
        (Vec::from_iter(others.map(|pod| number(&pod["pid"]) as i32)), pid_of(&ebb, &primary));

    // The entries reach the followers' sockets, and are kept when those wake.
    followers.iter().for_each(|pid| signal(*pid, Signal::STOP));
    let requests = "GETDEL {k}taken\r\nSET {k}swapped new GET\r\nSET {k}once 1 NX\r\nGET {k}count\r\nINCR {k}count\r\n\
        SET {k}late 1 XX\r\nSETNX {k}late 2\r\nMULTI\r\nINCR {k}count\r\nDEL {k}once\r\nEXEC\r\nGET {k}late\r\n";
    connection.send_bytes(requests.as_bytes()).unwrap();
    thread::sleep(Duration::from_millis(300));
    signal(primary, Signal::KILL);
    followers.iter().for_each(|pid| signal(*pid, Signal::CONT));

    let (bulk, status) = (|text: &str| Value::Bulk(text.into()), |text: &str| Value::Status(text.into()));
    let (ok, queued, one) = (status("OK"), status("QUEUED"), Value::Integer(1));
    let singles =
        [bulk(&large), bulk(&large), ok.clone(), Value::Null, one.clone(), Value::Null, one.clone()];
    let transaction = [ok, queued.clone(), queued, Value::Array(vec![Value::Integer(2), one])];
    for expected in singles.into_iter().chain(transaction).chain([bulk("2")]) {
        assert_eq!(connection.receive().unwrap(), expected);
    }
    assert_eq!(connection.call(&["DBSIZE"]).unwrap(), Value::Integer(3));
}
