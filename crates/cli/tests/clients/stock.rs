//! Unmodified clients keep working while a cluster shrinks and all its pods are deleted.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ebb_check::{Client, Connection, Endpoint, Value};
use redis::RedisResult;
use redis::cluster::ClusterClient;

use super::gateways::await_maps;
use crate::support::{
    Ebb, Outcome, PATIENCE, Tool, eventually, gateways, items, log_in_as_proxy, shard_of, text,
};

/// Sets a key to its own name and reads it back. Returns `ok`, `wrong: ...` or `failed: ...`.
pub type Round = Box<dyn FnMut(&str) -> String + Send>;

/// A client that runs round after round, each on a new key.
pub struct User {
    name: &'static str,
    results: Arc<Mutex<Vec<(String, String)>>>,
    stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

#[test]
fn stock_clients_see_no_error_during_a_shrink_and_go_on_after_every_pod_is_deleted() {
    let ebb = Ebb::up_with("a=2,b=2,c=2,d=2,e=2");
    ebb.create("db", "members: 10, shards: 40");
    let url = ebb.endpoint("db");
    let users = [
        User::start("redis-cli", redis_cli(&url)),
        User::start("redis-py-2", redis_py(&url, "2")),
        User::start("redis-py-3", redis_py(&url, "3")),
        User::start("redis-rs", redis_rs(&url)),
        User::start("redis-rs-blocking", blocking_redis_rs(&url)),
        User::start("ioredis", ioredis(&url, "default")),
    ];
    users.iter().for_each(User::await_success);
    assert_eq!(benchmark(&url), "", "nothing has moved yet");
    let mut idlers = [redis_py(&url, "2"), redis_rs(&url), blocking_redis_rs(&url), ioredis(&url, "default")];
    let mut wake_idlers = || {
        for (round, key) in idlers.iter_mut().zip(0..) {
            (0..30).for_each(|number| assert_eq!(round(&format!("idler{key}:{number}")), "ok"));
        }
    };
    wake_idlers();

    ebb.ok("scale db --members 7");
    ebb.wait("db");
    wake_idlers();
    users.iter().for_each(User::await_success);
    users.iter().for_each(|user| assert_eq!(user.results_like("failed"), [], "{}", user.name));

    ebb.ok("scale db --members 5");
    ebb.ok("delete pods --all");
    ebb.wait("db");
    users.iter().for_each(User::await_success);
    benchmark(&url);

    let written: Vec<_> = users.into_iter().flat_map(|user| user.check(&url)).collect();
    let by_redis_py =
        BTreeSet::from_iter(written.iter().map(String::as_str).filter(|key| key.starts_with("redis-py")));
    let listing = redis_py(&url, "2")("match redis-py*");
    let scanned = BTreeSet::from_iter(listing.split(' '));
    assert_eq!(Vec::from_iter(by_redis_py.difference(&scanned)), [&""; 0], "SCAN missed these");
    assert!(scanned.iter().all(|key| key.starts_with("redis-py")), "{listing}");
}

#[test]
fn redis_benchmark_runs_on_while_the_members_that_it_is_connected_to_are_removed() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let mut command = benchmark_command(&url, "-t set -n 2000000000");
    let mut benchmark = Tool(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    benchmark.await_writes(&url);
    let before = gateways(&url);
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    await_maps(&before, &url, 3);
    benchmark.await_writes(&url);
    benchmark.0.kill().unwrap();
    assert_eq!(
        warnings(&std::io::read_to_string(benchmark.0.stderr.take().unwrap()).unwrap()),
        "",
        "it met no MOVED"
    );
}

#[test]
fn clients_with_default_or_documented_settings_find_members_at_new_addresses() {
    let (ebb, url) = super::small_cluster();
    let users = [
        User::start("redis-cli", redis_cli(&url)),
        User::start("redis-py", redis_py(&url, "safe")),
        User::start("redis-rs", redis_rs_without_retries(&url)),
        User::start("ioredis", ioredis(&url, "safe")),
        User::start("default-redis-py", redis_py(&url, "2")),
        User::start("default-redis-rs", redis_rs(&url)),
        User::start("default-redis-rs-blocking", blocking_redis_rs(&url)),
        User::start("default-ioredis", ioredis(&url, "default")),
    ];
    users.iter().for_each(User::await_success);
    ebb.ok("delete pods --all --new-addresses");
    ebb.wait("db");
    users.iter().for_each(User::await_success);
    users.into_iter().for_each(|user| drop(user.check(&url)));
}

#[test]
fn stock_clients_connect_while_the_coordinators_have_no_quorum() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    let status = ebb.status("db");
    let voters: Vec<_> = items(&status["coordinators"]).iter().map(text).collect();
    let shards = ebb.list("shards db");
    // A shard with two of the coordinators stops, and ioredis waits half a minute for each of its keys.
    let is_healthy = |key: &String| {
        let replicas = items(&shard_of(&shards, key)["replicas"]).iter();
        replicas.filter(|it| voters.contains(&text(&it["member"]))).count() <= 1
    };
    for (index, voter) in voters.iter().enumerate().skip(1) {
        ebb.ok(&format!("chaos partition {voter} --from {}", voters[..index].join(",")));
    }
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    eventually("every member to miss the coordinators", || {
        let mut connection = Connection::log_in(address, &password, PATIENCE).unwrap();
        connection.call(&["CLUSTER", "INFO"]).unwrap().text().unwrap().contains("ebb_cut_off:1").then_some(())
    });

    for mut round in [redis_cli(&url), redis_py(&url, "3"), redis_rs(&url), ioredis(&url, "default")] {
        // Some rounds also write `count:KEY`, which the tag keeps in the same shard.
        let mut keys = (0..1000).map(|number| format!("{{key:{number}}}")).filter(is_healthy).cycle();
        eventually("a healthy shard to serve", || (round(&keys.next()?) == "ok").then_some(()));
    }
}

impl User {
    pub fn start(name: &'static str, mut round: Round) -> Self {
        let (results, stopping) = (Arc::new(Mutex::new(Vec::new())), Arc::new(AtomicBool::new(false)));
        let (kept, stop) = (results.clone(), stopping.clone());
        let thread = thread::spawn(move || {
            for key in
                (0..).map(|number| format!("{name}:{number}")).take_while(|_| !stop.load(Ordering::Relaxed))
            {
                let result = round(&key);
                kept.lock().unwrap().push((key, result));
                thread::sleep(Duration::from_millis(5));
            }
        });
        Self { name, results, stopping, thread: Some(thread) }
    }

    /// Waits for 30 good rounds in a row, which reach most members.
    pub fn await_success(&self) {
        let from = self.results.lock().unwrap().len();
        eventually(&format!("{} to work", self.name), || {
            let results = self.results.lock().unwrap();
            (results[from..].iter().rev().take_while(|(_, result)| result == "ok").count() >= 30)
                .then_some(())
        });
    }

    pub fn results_like(&self, start: &str) -> Vec<(String, String)> {
        self.results.lock().unwrap().iter().filter(|(_, result)| result.starts_with(start)).cloned().collect()
    }

    /// Returns the keys that it wrote, all of which are still there.
    pub fn check(mut self, url: &str) -> Vec<String> {
        self.stopping.store(true, Ordering::Relaxed);
        self.thread.take().unwrap().join().unwrap();
        assert_eq!(self.results_like("wrong"), [], "{}", self.name);
        let mut client = Client::connect(url).unwrap();
        let keys: Vec<_> = self.results_like("ok").into_iter().map(|(key, _)| key).collect();
        keys.iter()
            .for_each(|key| assert_eq!(client.call(&["GET", key]).unwrap().text(), Some(key.as_str())));
        keys
    }
}

impl Drop for User {
    fn drop(&mut self) {
        self.stopping.store(true, Ordering::Relaxed);
        if thread::panicking() {
            eprintln!(
                "--- {} last saw {:?}",
                self.name,
                self.results.lock().map(|results| results.last().cloned())
            );
        }
    }
}

impl Tool {
    /// A client in another language, which runs a round for each line.
    pub fn script(program: &str, file: &str, url: &str, settings: &str) -> Round {
        let mut command = Command::new(program);
        command.arg(format!("{}/tests/clients/{file}", env!("CARGO_MANIFEST_DIR"))).arg(settings);
        command.env("EBB_URL", url).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut script = Self(command.spawn().expect("scripts/test installs the clients"));
        let mut lines = BufReader::new(script.0.stdout.take().unwrap()).lines();
        Box::new(move |key| {
            let sent = writeln!(script.0.stdin.as_mut().unwrap(), "{key}");
            sent.ok().and_then(|()| lines.next()?.ok()).unwrap_or("failed: the script has ended".into())
        })
    }

    /// Waits for 2,000 more keys.
    pub fn await_writes(&mut self, url: &str) {
        let mut connection = log_in_as_proxy(url);
        let mut keys = || match connection.call(&["DBSIZE"]).unwrap() {
            Value::Integer(keys) => keys,
            other => panic!("{other:?}"),
        };
        let before = keys();
        eventually("more keys", || {
            let has_more = keys() >= before + 2000;
            assert_eq!(self.0.try_wait().unwrap(), None, "redis-benchmark has ended");
            has_more.then_some(())
        });
    }
}

pub fn redis_py(url: &str, settings: &str) -> Round {
    Tool::script("python3", "with_redis_py.py", url, settings)
}

pub fn ioredis(url: &str, settings: &str) -> Round {
    Tool::script("node", "with_ioredis.js", url, settings)
}

pub fn node_redis(url: &str) -> Round {
    Tool::script("node", "with_node_redis.js", url, "default")
}

pub fn redis_cli(url: &str) -> Round {
    let url = url.to_owned();
    Box::new(move |key| {
        let run = |words: &[&str]| -> Outcome {
            let mut command = Command::new("redis-cli");
            command.args(["-c", "-e", "--no-auth-warning", "-u", &url]).args(words).output().unwrap().into()
        };
        for (words, expected) in [(["SET", key, key].as_slice(), "OK"), (&["GET", key], key)] {
            match run(words) {
                outcome if outcome.stdout.trim() == expected => {}
                outcome if outcome.code == Some(0) && outcome.stderr.is_empty() => {
                    return format!("wrong: {outcome:?}");
                }
                outcome => return format!("failed: {outcome:?}"),
            }
        }
        "ok".into()
    })
}

pub fn redis_rs(url: &str) -> Round {
    use redis::AsyncTypedCommands;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut connection = runtime.block_on(ClusterClient::new([url]).unwrap().get_async_connection()).unwrap();
    Box::new(move |key| {
        let round = async {
            connection.set(key, key).await?;
            connection.get(key).await
        };
        judge(key, runtime.block_on(round))
    })
}

pub fn blocking_redis_rs(url: &str) -> Round {
    use redis::TypedCommands;
    let mut connection = ClusterClient::new([url]).unwrap().get_connection().unwrap();
    Box::new(move |key| judge(key, connection.set(key, key).and_then(|()| connection.get(key))))
}

fn redis_rs_without_retries(url: &str) -> Round {
    let mut run = without_retries(url);
    Box::new(move |key| judge(key, run(&redis::Cmd::set(key, key)).and_then(|_| run(&redis::Cmd::get(key)))))
}

/// The settings in docs/clients.md: no retries, and a new connection after any error.
pub fn without_retries(url: &str) -> impl FnMut(&redis::Cmd) -> RedisResult<Option<String>> + use<> {
    let client =
        ClusterClient::builder([url]).retries(0).response_timeout(Duration::from_secs(40)).build().unwrap();
    let mut kept = None;
    move |command| {
        let mut connection = kept.take().map_or_else(|| client.get_connection(), Ok)?;
        let reply = command.query(&mut connection)?;
        kept = Some(connection);
        Ok(reply)
    }
}

fn judge(key: &str, read: RedisResult<Option<String>>) -> String {
    match read {
        Ok(Some(value)) if value == key => "ok".into(),
        Ok(value) => format!("wrong: {value:?}"),
        Err(error) => format!("failed: {error}"),
    }
}

/// Returns its warnings, among them one for each time that it met `MOVED`.
fn benchmark(url: &str) -> String {
    let outcome = Outcome::from(benchmark_command(url, "-t set,get,incr,mset -n 2000").output().unwrap());
    assert!(outcome.code == Some(0) && outcome.stdout.contains("\"MSET"), "{outcome:#?}");
    warnings(&outcome.stderr)
}

/// What redis-benchmark says on standard error, but for its note that the endpoint has no slots.
pub fn warnings(stderr: &str) -> String {
    stderr.lines().filter(|line| !line.contains("has no slots")).collect()
}

pub fn benchmark_command(url: &str, flags: &str) -> Command {
    let Endpoint { address, password } = Endpoint::parse(url).unwrap();
    let (ip, port) = (address.ip(), address.port());
    let mut command = Command::new("redis-benchmark");
    command.args(
        format!("--cluster -h {ip} -p {port} -a {password} -c 20 -r 1000000000 --csv {flags}").split(' '),
    );
    command
}
