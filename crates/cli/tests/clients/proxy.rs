//! A client that logs in as `proxy` sees no error and no closed connection, and each of its writes counts once.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::thread;

use ebb_check::{Connection, Endpoint, Value};

use super::stock::{User, benchmark_command, blocking_redis_rs, ioredis, redis_cli, redis_py, redis_rs};
use crate::support::{Ebb, PATIENCE, Tool, eventually, log_in_as_proxy, text};

const WRITERS: usize = 8;
const COUNTERS: usize = 12;

#[test]
fn proxied_clients_notice_neither_a_shrink_nor_the_deletion_of_every_pod() {
    let (ebb, url) = cluster();
    let users = [
        User::start("redis-cli", redis_cli(&url)),
        User::start("redis-py", redis_py(&url, "safe")),
        User::start("redis-rs", redis_rs(&url)),
        User::start("redis-rs-blocking", blocking_redis_rs(&url)),
        User::start("ioredis", ioredis(&url, "safe")),
    ];
    let mut command = benchmark_command(&url, "--user proxy -t set -P 4 -n 2000000000");
    let mut benchmark = Tool(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    disturb(&ebb, || {
        users.iter().for_each(User::await_success);
        benchmark.await_writes(&url);
    });

    benchmark.0.kill().unwrap();
    assert_eq!(std::io::read_to_string(benchmark.0.stderr.take().unwrap()).unwrap(), "", "it met no MOVED");
    for user in users {
        assert_eq!(user.results_like("failed"), []);
        user.check(&url);
    }
}

#[test]
fn an_mget_across_slots_is_answered_up_to_the_limit_on_a_reply_and_refused_past_it() {
    let (_ebb, url) = super::small_cluster();
    let mut client = log_in_as_proxy(&url);
    let mget = Vec::from_iter("MGET a b c d e f g h i j k l m n o p".split(' '));
    for key in &mget[1..] {
        assert_eq!(client.call(&["SETRANGE", key, "7999999", key]).unwrap(), Value::Integer(8_000_000));
    }
    assert!(
        matches!(client.call(&mget).unwrap(), Value::Error(error) if error.starts_with("ERR reply is too large"))
    );
    let Value::Array(values) = client.call(&mget[..9]).unwrap() else { panic!("eight values fit") };
    assert!(values.iter().map(|value| &value.text().unwrap()[7_999_999..]).eq(mget[1..9].iter().copied()));
}

#[test]
fn each_proxied_increment_counts_once_and_in_order_while_pods_are_killed_under_it() {
    let (ebb, url) = cluster();
    let (url, stopping, rounds) = (&url, &AtomicBool::new(false), &AtomicI64::new(0));
    thread::scope(|scope| {
        let writers =
            Vec::from_iter((0..WRITERS).map(|id| scope.spawn(move || count(url, id, stopping, rounds))));
        let disturbing = scope.spawn(move || {
            disturb(&ebb, || {
                let enough = rounds.load(Ordering::Relaxed) + 50;
                let has_failed = || writers.iter().any(|writer| writer.is_finished());
                eventually("more rounds", || {
                    (has_failed() || rounds.load(Ordering::Relaxed) > enough).then_some(())
                });
            });
            stopping.store(true, Ordering::Relaxed);
            writers.into_iter().for_each(|writer| writer.join().unwrap());
            assert_eq!(redis_py(url, "3")("scan 1000000"), (WRITERS * COUNTERS).to_string());
        });
        let disturbed = disturbing.join();
        stopping.store(true, Ordering::Relaxed);
        disturbed.unwrap();
    });
}

#[test]
fn a_write_that_is_cut_off_in_a_full_cluster_is_refused_or_counted() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 1, volumeSize: 1KiB");
    let mut connection = log_in_as_proxy(&ebb.endpoint("db"));
    let mut count = 0;
    let mut is_refused = |reply| match reply {
        Value::Error(error) if error.starts_with("OOM ") => true,
        reply => {
            count += 1;
            assert_eq!(reply, Value::Integer(count));
            false
        }
    };
    connection.call(&["SET", "ballast", &"v".repeat(4096)]).unwrap();
    eventually("a refusal", || is_refused(connection.call(&["INCR", "count"]).unwrap()).then_some(()));

    // By the time that the proxy gives up on this primary, another serves and knows that it is full.
    ebb.ok(&format!("chaos freeze {}", text(&ebb.list("shards db")[0]["primary"])));
    is_refused(connection.call(&["INCR", "count"]).unwrap());
    ebb.ok("chaos heal");
    ebb.ok("scale db --members 4 --volume-size 1GiB");
    ebb.wait("db");
    assert_eq!(connection.call(&["GET", "count"]).unwrap().number().unwrap_or(0), count);
}

#[test]
fn the_proxy_serves_nobody_without_the_password() {
    let (_ebb, url) = super::small_cluster();
    for _before_and_after_a_good_login in 0..2 {
        let mut stranger = Connection::open(Endpoint::parse(&url).unwrap().address, PATIENCE).unwrap();
        for (words, code) in [(&["AUTH", "proxy", "guess"][..], "WRONGPASS"), (&["GET", "k"], "NOAUTH")] {
            assert!(matches!(stranger.call(words).unwrap(), Value::Error(error) if error.starts_with(code)));
        }
        assert_eq!(log_in_as_proxy(&url).call(&["STRLEN", "k"]).unwrap(), Value::Integer(0));
    }
}

fn cluster() -> (Ebb, String) {
    let ebb = Ebb::up_with("a=3,b=3,c=3");
    ebb.create("db", "members: 9, coordinators: 3, shards: 18");
    let url = ebb.endpoint("db").replace("//:", "//proxy:");
    (ebb, url)
}

fn disturb(ebb: &Ebb, mut await_progress: impl FnMut()) {
    await_progress();
    for commands in [
        &["scale db --members 6"][..],
        &["scale db --members 3", "delete pods --all"],
        &["delete pods --all --new-addresses"],
    ] {
        commands.iter().for_each(|command| drop(ebb.ok(command)));
        ebb.wait("db");
        await_progress();
    }
}

/// Each round is one pipeline that raises every counter alone, reads it, and raises it in a transaction.
fn count(url: &str, writer: usize, stopping: &AtomicBool, rounds: &AtomicI64) {
    let mut connection = log_in_as_proxy(url);
    let steps = ["INCR @\r\n", "GET @\r\n", "MULTI\r\nINCR @\r\nEXEC\r\n"];
    let for_each_key = |step: &str| {
        String::from_iter((0..COUNTERS).map(|key| step.replace('@', &format!("{writer}:{key}"))))
    };
    let pipeline = steps.map(for_each_key).concat();
    for before in (0..).step_by(2).take_while(|_| !stopping.load(Ordering::Relaxed)) {
        connection.send_bytes(pipeline.as_bytes()).unwrap();
        let mut receive = || connection.receive().unwrap();
        (0..COUNTERS).for_each(|_| assert_eq!(receive(), Value::Integer(before + 1)));
        (0..COUNTERS).for_each(|_| assert_eq!(receive().number(), Some(before + 1)));
        for _ in 0..COUNTERS {
            assert_eq!([receive(), receive(), receive()][2], Value::Array(vec![Value::Integer(before + 2)]));
        }
        rounds.fetch_add(1, Ordering::Relaxed);
    }
}
