//! Libraries with default settings count exactly and scan completely, through whatever leaves the gateways alive.
//!
//! To the line `scan`, a client answers how many distinct keys match `kept:*`. To `COUNT KEY...`, it sends one pipeline
//! with that many increments of the keys in turn, each followed by a `SET` of 1 kB, and answers with the start of each
//! increment's reply. An answer that begins with `failed` says nothing of what has run.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use ebb_check::Value;
use redis::cluster::{ClusterClient, ClusterConnection, cluster_pipe};
use redis::cluster_routing::{RoutingInfo, SingleNodeRoutingInfo};
use redis::{FromRedisValue, RedisResult};

use super::stock::Round;
use crate::support::{Ebb, Tool, eventually, gateways, log_in_as_proxy};

const KEPT: usize = 1000;
/// The long one is more than a window and the sockets' buffers hold.
const LENGTHS: [usize; 2] = [8, 28_000];
const KEYS: usize = 4;

/// A key, and the least and the most that its client's replies allow it to have counted.
type Counter = (String, i64, i64);

#[test]
fn libraries_count_exactly_and_scan_completely_through_shrinks_stalls_and_the_deletion_of_every_pod() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let mut judge = log_in_as_proxy(&url);
    for key in 0..KEPT {
        assert_eq!(judge.call(&["SET", &format!("kept:{key}"), "v"]).unwrap(), Value::Status("OK".into()));
    }
    let libraries = ["blocking", "asyncio", "ioredis", "node-redis", "redis-rs"];
    let users = Vec::from_iter(libraries.iter().flat_map(|&library| LENGTHS.map(|length| (library, length))));
    let flawless = Vec::from_iter(users.iter().map(|_| AtomicUsize::new(0)));
    let (counters, wrong, stopping) =
        (Mutex::new(Vec::new()), Mutex::new(Vec::new()), AtomicBool::new(false));
    let await_flawless_rounds = || {
        let before = Vec::from_iter(flawless.iter().map(|rounds| rounds.load(Ordering::Relaxed)));
        for ((user, rounds), before) in users.iter().zip(&flawless).zip(before) {
            eventually(&format!("{user:?} to work"), || {
                (rounds.load(Ordering::Relaxed) > before).then_some(())
            });
        }
    };
    let story = || {
        await_flawless_rounds();
        for (members, seconds) in [(5, 2), (4, 8), (3, 40)] {
            ebb.ok(&format!("scale db --members {members} --yes"));
            ebb.wait("db");
            let pods =
                Vec::from_iter(ebb.member_pods().iter().map(|pod| pod["name"].as_str().unwrap().to_owned()));
            ebb.ok(&format!("chaos freeze {}", pods.join(" ")));
            thread::sleep(Duration::from_secs(seconds));
            ebb.ok("chaos heal");
            await_flawless_rounds();
        }
        ebb.ok("delete pods --all");
        ebb.wait("db");
        await_flawless_rounds();
    };

    thread::scope(|scope| {
        for (&(library, length), flawless) in users.iter().zip(&flawless) {
            let (mut client, counters, wrong, stopping) =
                (start(library, &url), &counters, &wrong, &stopping);
            scope.spawn(move || {
                for round in (0..).take_while(|_| !stopping.load(Ordering::Relaxed)) {
                    let keys =
                        Vec::from_iter((0..KEYS).map(|key| format!("{library}:{length}:{round}:{key}")));
                    let (replies, scanned) =
                        (client(&format!("{length} {}", keys.join(" "))), client("scan"));
                    let counted = bounds(keys, length, &replies);
                    let is_whole = scanned == KEPT.to_string();
                    if counted.is_none() || !(is_whole || scanned.starts_with("failed")) {
                        let replies = String::from_iter(replies.chars().take(300));
                        wrong
                            .lock()
                            .unwrap()
                            .push(format!("{library}:{length}:{round}: {scanned}; {replies}"));
                    }
                    let is_exact =
                        counted.iter().flatten().all(|(_, least, _)| *least as usize == length / KEYS);
                    flawless.fetch_add(usize::from(is_whole && is_exact), Ordering::Relaxed);
                    counters.lock().unwrap().extend(counted.into_iter().flatten());
                    thread::sleep(Duration::from_millis(300));
                }
            });
        }
        let outcome = scope.spawn(story).join();
        stopping.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
    assert_eq!(wrong.into_inner().unwrap(), [""; 0], "scans that missed keys, or increments out of order");
    for (key, least, most) in counters.into_inner().unwrap() {
        let count = judge.call(&["GET", &key]).unwrap().number().unwrap_or(0);
        assert!((least..=most).contains(&count), "{key} is {count}, and not from {least} to {most}");
    }
}

/// `None` if a reply is not the next number that the earlier ones allow.
fn bounds(keys: Vec<String>, length: usize, replies: &str) -> Option<Vec<Counter>> {
    let replies = if replies.starts_with("failed") { vec![""; length] } else { replies.split(',').collect() };
    let mut counters = Vec::from_iter(keys.into_iter().map(|key| (key, 0, 0)));
    for (place, reply) in replies.iter().enumerate() {
        let (_, least, most) = &mut counters[place % KEYS];
        match reply.parse() {
            Ok(count) if (*least + 1..=*most + 1).contains(&count) => (*least, *most) = (count, count),
            Ok(_) => return None,
            Err(_) => *most += i64::from(*reply != "UNCERTAIN not run"),
        }
    }
    (replies.len() == length).then_some(counters)
}

fn start(library: &str, url: &str) -> Round {
    match library {
        "blocking" | "asyncio" => return Tool::script("python3", "enduring.py", url, library),
        "ioredis" | "node-redis" => return Tool::script("node", "enduring.js", url, library),
        _ => {}
    }
    let mut connection = ClusterClient::new([url]).unwrap().get_connection().unwrap();
    // The library has no scan of every node, so this goes by the map of its start.
    let nodes = gateways(url);
    Box::new(move |line| {
        let answer = match line.split_once(' ') {
            Some((count, keys)) => increment(&mut connection, count.parse().unwrap(), keys),
            None => scan(&mut connection, &nodes).map(|keys| keys.len().to_string()),
        };
        answer.unwrap_or_else(|error| format!("failed: {error}"))
    })
}

fn increment(connection: &mut ClusterConnection, count: usize, keys: &str) -> RedisResult<String> {
    let mut pipeline = cluster_pipe();
    for key in keys.split(' ').cycle().take(count) {
        pipeline.incr(key, 1).set(format!("{key}:padding"), "x".repeat(1000)).ignore();
    }
    Ok(pipeline.query::<Vec<String>>(connection)?.join(","))
}

fn scan(connection: &mut ClusterConnection, nodes: &[std::net::SocketAddr]) -> RedisResult<BTreeSet<String>> {
    let mut found = BTreeSet::new();
    for node in nodes {
        let mut next = Some(0u64);
        while let Some(cursor) = next {
            let to = SingleNodeRoutingInfo::ByAddress { host: node.ip().to_string(), port: node.port() };
            let command = redis::cmd("SCAN").arg((cursor, "MATCH", "kept:*", "COUNT", 100)).clone();
            let page = connection.route_command(&command, RoutingInfo::SingleNode(to))?;
            let (cursor, keys) = <(u64, Vec<String>)>::from_redis_value(page)?;
            found.extend(keys);
            next = Some(cursor).filter(|cursor| *cursor != 0);
        }
    }
    Ok(found)
}
