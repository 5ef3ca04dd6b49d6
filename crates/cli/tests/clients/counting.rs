//! With default settings, each write of a stock client takes effect once and in order, and the caller sees no error.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use ebb_check::{Connection, Value};
use redis::cluster::ClusterClient;

use super::stock::{Round, benchmark_command, ioredis, node_redis, redis_py, warnings};
use crate::support::{Ebb, Outcome, Tool, eventually, log_in_as_proxy, text};

/// A round raises a new key alone, twice in a pipeline, twice in a transaction, and then beside a key of another slot.
pub const REPLIES: &str = "1 2 3 4 5 6 1";
const BENCHMARK_REQUESTS: u64 = 2000;

#[test]
fn default_clients_count_exactly_through_a_shrink_a_crash_and_the_deletion_of_every_pod() {
    let ebb = Ebb::up_with("a=3,b=3,c=3");
    ebb.create("db", "members: 9, coordinators: 3, shards: 36");
    let url = ebb.endpoint("db");
    let clients = [
        ("redis-py-2", redis_py(&url, "2")),
        ("redis-py-3", redis_py(&url, "3")),
        ("ioredis", ioredis(&url, "default")),
        ("node-redis", node_redis(&url)),
        ("redis-rs", redis_rs(&url)),
        ("redis-rs-blocking", blocking_redis_rs(&url)),
        ("redis-cli", redis_cli(&url)),
        ("redis-benchmark", redis_benchmark(&url)),
    ];
    let (stopping, rounds) =
        (&AtomicBool::new(false), clients.each_ref().map(|(name, _)| (*name, AtomicU64::new(0))));
    thread::scope(|scope| {
        let count = |((name, mut round), (_, done)): ((&str, Round), &(_, AtomicU64))| {
            while !stopping.load(Relaxed) {
                let key = format!("{name}:{}", done.load(Relaxed));
                assert_eq!(round(&format!("count {key}")), REPLIES, "{key}");
                done.fetch_add(1, Relaxed);
            }
        };
        let counters =
            Vec::from_iter(clients.into_iter().zip(&rounds).map(|it| scope.spawn(move || count(it))));
        let await_progress = || {
            for (name, done) in &rounds {
                let enough = done.load(Relaxed) + if *name == "redis-benchmark" { 1 } else { 30 };
                eventually(name, || {
                    assert!(!counters.iter().any(|counter| counter.is_finished()), "a client has failed");
                    (done.load(Relaxed) >= enough).then_some(())
                });
            }
        };
        let disturbed =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| disturb(&ebb, await_progress)));
        stopping.store(true, Relaxed);
        disturbed.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });

    let mut connection = log_in_as_proxy(&url);
    for (name, done) in rounds {
        let each = if name == "redis-benchmark" { BENCHMARK_REQUESTS } else { 7 };
        assert_eq!(sum(&mut connection, &format!("{name}:*")), each * done.into_inner(), "{name}");
    }
}

/// redis-py is left out, since it times out after 5 s.
#[test]
fn clients_with_no_timeout_see_only_a_delay_when_every_member_stalls_for_seven_seconds() {
    let (ebb, url) = super::small_cluster();
    let mut clients = [
        ("ioredis", ioredis(&url, "default")),
        ("node-redis", node_redis(&url)),
        ("redis-rs", redis_rs(&url)),
        ("redis-rs-blocking", blocking_redis_rs(&url)),
        ("redis-cli", redis_cli(&url)),
        ("redis-benchmark", redis_benchmark(&url)),
    ];
    let count = |(name, round): &mut (&str, Round), when: &str| {
        assert_eq!(round(&format!("count {name}:{when}")), REPLIES, "{name}");
    };
    clients.iter_mut().for_each(|client| count(client, "before"));
    let members = Vec::from_iter(ebb.member_pods().iter().map(|pod| text(&pod["name"]).to_owned()));
    ebb.ok(&format!("chaos freeze {}", members.join(" ")));
    thread::scope(|scope| {
        for client in &mut clients {
            scope.spawn(|| count(client, "during"));
        }
        thread::sleep(Duration::from_secs(7));
        ebb.ok("chaos heal");
    });
    assert_eq!(sum(&mut log_in_as_proxy(&url), "redis-benchmark:*"), 2 * BENCHMARK_REQUESTS);
}

fn disturb(ebb: &Ebb, await_progress: impl Fn()) {
    let crash = || format!("chaos kill {}", text(&ebb.list("shards db")[0]["primary"]));
    await_progress();
    for commands in [
        &[crash().as_str()][..],
        &["scale db --members 6"],
        &["delete pods --all"],
        &["scale db --members 3", "delete pods --all --new-addresses"],
        &["scale db --members 6"],
        &["delete pods --all --new-addresses"],
    ] {
        commands.iter().for_each(|command| drop(ebb.ok(command)));
        ebb.wait("db");
        await_progress();
    }
}

fn sum(connection: &mut Connection, pattern: &str) -> u64 {
    let (mut cursor, mut sum) = ("0".to_owned(), 0);
    loop {
        let reply = connection.call(&["SCAN", &cursor, "MATCH", pattern, "COUNT", "1000"]).unwrap();
        let Value::Array(page) = &reply else { panic!("{reply:?}") };
        let Value::Array(keys) = &page[1] else { panic!("{reply:?}") };
        keys.iter().for_each(|key| connection.send(&["GET", key.text().unwrap()]).unwrap());
        sum += keys.iter().map(|_| connection.receive().unwrap().number().unwrap() as u64).sum::<u64>();
        cursor = page[0].text().unwrap().into();
        if cursor == "0" {
            return sum;
        }
    }
}

fn key_of(line: &str) -> &str {
    line.strip_prefix("count ").unwrap()
}

fn joined(counts: redis::RedisResult<Vec<Vec<i64>>>) -> String {
    let words = |counts: Vec<Vec<i64>>| Vec::from_iter(counts.concat().iter().map(i64::to_string)).join(" ");
    counts.map_or_else(|error| format!("failed: {error}"), words)
}

fn redis_rs(url: &str) -> Round {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut connection = runtime.block_on(ClusterClient::new([url]).unwrap().get_async_connection()).unwrap();
    Box::new(move |line| {
        let (key, mut other) = (key_of(line), connection.clone());
        let incr = |key: &str| redis::cmd("INCR").arg(key).to_owned();
        let (own, others) = (incr(key), incr(&format!("{key}:other")));
        joined(runtime.block_on(async {
            Ok(vec![
                vec![own.query_async(&mut connection).await?],
                redis::pipe().incr(key, 1).incr(key, 1).query_async(&mut connection).await?,
                redis::pipe().atomic().incr(key, 1).incr(key, 1).query_async(&mut connection).await?,
                <[i64; 2]>::from(tokio::try_join!(
                    own.query_async(&mut connection),
                    others.query_async(&mut other)
                )?)
                .into(),
            ])
        }))
    })
}

fn blocking_redis_rs(url: &str) -> Round {
    let mut connection = ClusterClient::new([url]).unwrap().get_connection().unwrap();
    Box::new(move |line| {
        let (key, pipe) = (key_of(line), redis::cluster::cluster_pipe);
        let mut count = || {
            Ok(vec![
                vec![redis::cmd("INCR").arg(key).query(&mut connection)?],
                pipe().incr(key, 1).incr(key, 1).query(&mut connection)?,
                // It has no transactions in a cluster.
                pipe().incr(key, 1).incr(key, 1).query(&mut connection)?,
                pipe().incr(key, 1).incr(format!("{key}:other"), 1).query(&mut connection)?,
            ])
        };
        joined(count())
    })
}

/// One process for all rounds. It has no pipelines.
fn redis_cli(url: &str) -> Round {
    let mut command = Command::new("redis-cli");
    command.args(["-c", "--no-auth-warning", "-u", url]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut tool = Tool(command.spawn().unwrap());
    let lines = BufReader::new(tool.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut counts =
        lines.filter(|line| !(line.starts_with("-> Redirected") || line == "OK" || line == "QUEUED"));
    // The first command takes it to its gateway, on a new connection.
    tool.0.stdin.as_mut().unwrap().write_all(b"EXISTS nothing\nCLIENT NO-TIMEOUT ON\n").unwrap();
    assert_eq!(counts.next().unwrap(), "0");
    Box::new(move |line| {
        let commands = "INCR @\nINCR @\nINCR @\nMULTI\nINCR @\nINCR @\nEXEC\nINCR @\nINCR @:other\n";
        tool.0.stdin.as_mut().unwrap().write_all(commands.replace('@', key_of(line)).as_bytes()).unwrap();
        Vec::from_iter(counts.by_ref().take(7)).join(" ")
    })
}

/// One run for each round. It shows no replies, so only the final sum tells.
fn redis_benchmark(url: &str) -> Round {
    let url = url.to_owned();
    Box::new(move |_| {
        let flags = format!("-n {BENCHMARK_REQUESTS} -P 2 INCR redis-benchmark:{{tag}}");
        let outcome = Outcome::from(benchmark_command(&url, &flags).output().unwrap());
        if outcome.code == Some(0) && warnings(&outcome.stderr).is_empty() {
            REPLIES.into()
        } else {
            format!("{outcome:?}")
        }
    })
}
