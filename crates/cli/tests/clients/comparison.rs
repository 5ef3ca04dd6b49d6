//! Sends the same generated commands to Ebb and to a real Valkey or Redis server, and compares the replies byte for byte.

mod collections;
mod scripts;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use ebb_check::Endpoint;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::support::{
    PATIENCE, Tool, eventually, gateways, log_in_as_proxy, number, setting, shard_of, text,
};

const COMMANDS_IN_A_SEQUENCE: usize = 200;
const END: &str = "end-of-the-sequence";

/// `K` is a key, `V` a value, `O` an option of `SET`, and the other capitals are in [`WORDS`].
const SHAPES: &str = "GET K; get K; SET K V; SET K V; SET K V O; SET K V O O; SET K V O O O; SETNX K V; GETDEL K; DEL K; \
    DEL K K K; EXISTS K; EXISTS K K K; STRLEN K; INCR K; DECR K; INCRBY K V; DECRBY K V; MGET K; MGET K K K; MSET K V; \
    MSET K V K V; MSETNX K V; MSETNX K V K V; MULTI; EXEC; EXEC; PING; ECHO V; \
    SETEX K L V; PSETEX K L V; GETEX K; GETEX K O; GETEX K O O; EXPIRE K L; PEXPIRE K L NX; EXPIREAT K U C; \
    PEXPIREAT K U; PEXPIREAT K U C C; TTL K; PTTL K; EXPIRETIME K; PEXPIRETIME K; PERSIST K; WATCH K; WATCH K K; \
    UNWATCH; DELIFEQ K V; TYPE K; UNLINK K K; GETSET K V; APPEND K V; GETRANGE K I I; SETRANGE K I V; INCRBYFLOAT K V; \
    INCRBYFLOAT K F; SET K F; MULTI; EXEC; EXEC; EXEC";
/// Lives, Unix times, conditions, indexes and floats. No key expires while the test runs.
const WORDS: [(&str, &str); 5] = [
    ("L", "1000000 30000000 0 -1 x 9223372036854775807 9223372036854775 -9223372036854775808"),
    ("U", "5000000000499 5000000000500 7000000000000 1 0 -5 1.5 9223372036854775807"),
    ("C", "NX XX GT LT gt BOGUS"),
    ("I", "0 1 2 5 -1 -2 -100 30 x 9223372036854775807 -9223372036854775808"),
    (
        "F",
        "0.1 -0.1 .5 5. 1e 1e+2 1E-18 5e-18 1234.5678 1e30 1e4932 1e5000 1e-5000 0x1p3 0x.8 0x inf -Infinity nan . --1",
    ),
];
/// Valkey 9 has changed these, or added them.
const ONLY_AS_IN_VALKEY: [&str; 4] = ["WATCH", "DELIFEQ", "GETEX", "SELECT 1"];
const RARE_SHAPES: &str = "GET; GET K K; SET K; SETNX K; INCRBY K; MSET K V K; MSETNX K V K; MGET; DEL; DISCARD; \
    PING V; PING V V; ECHO; SELECT 0; SELECT 1; MGET K elsewhere; DEL elsewhere K; MSET K V elsewhere V; MULTI V";
const VALUES: &str = "0 1 7 -3 10 007 +1 -0 1.5 1e3 word '' '1 ' \"\\x00\\xff\\r\\n\" 9223372036854775807 \
    -9223372036854775808 9223372036854775808";

struct Redis {
    _process: Tool,
    address: String,
    bus_port: String,
    _folder: TempDir,
}

struct Peer(BufReader<TcpStream>);

#[test]
fn generated_commands_get_the_replies_that_redis_gives() {
    let (ebb, url) = super::small_cluster();
    let redis = Redis::start();
    let mut options = vec!["NX", "XX", "GET", "nx", "KEEPTTL", "BOGUS", "PERSIST", "EX"];
    options.extend([
        "EX 1000000",
        "PX 30000000",
        "EX 0",
        "PX x",
        "EXAT 5000000000",
        "PXAT 5000000000500",
        "PXAT 1",
    ]);
    if Peer::connect(&redis.address).exchange(&["SET probe 1 IFEQ 1".into()]) == ["$-1\r\n"] {
        options.extend(["IFEQ 1", "IFEQ 7", "IFEQ word"]);
    } else {
        eprintln!(
            "this redis-server has no IFEQ (Redis 8.4 or Valkey 8.1 does), so that option is not compared"
        );
    }
    let password = Endpoint::parse(&url).unwrap().password;
    let (shards, pods) = (ebb.list("shards db"), ebb.list("get pods"));

    for seed in 0..setting("EBB_SEEDS", 100) {
        let shard = shard_of(&shards, &seed.to_string());
        let primary = pods.iter().find(|pod| pod["name"] == shard["primary"]).unwrap();
        let (mut ours, mut theirs) =
            (Peer::connect(text(&primary["address"])), Peer::connect(&redis.address));
        let hello = format!("HELLO {}", 2 + seed % 2);
        ours.exchange(&[format!("AUTH {password}"), hello.clone()]);
        theirs.exchange(&[hello]);

        let commands = redis.comparable(generate(seed, &options));
        let (got, expected) = (ours.exchange(&commands), theirs.exchange(&commands));
        let replies = expected.clone();
        for (place, (got, expected)) in got.iter().zip(&expected).enumerate() {
            let queued =
                commands[..place].iter().zip(&replies).rev().take_while(|(_, reply)| *reply != "+OK\r\n");
            let mut run = queued
                .map(|(command, _)| command)
                .filter(|_| commands[place] == "EXEC")
                .chain([&commands[place]]);
            let tells_a_time = run.any(|command| {
                ["TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"].iter().any(|it| command.starts_with(it))
            });
            let [got, expected] =
                [got, expected].map(|it| if tells_a_time { without_the_time(it) } else { it.clone() });
            assert_eq!(
                got,
                expected,
                "seed {seed}, after {:#?}",
                &commands[place.saturating_sub(12)..=place]
            );
        }
        assert_eq!((got.len(), expected.len()), (commands.len(), commands.len()));
    }
}

#[test]
fn a_pipeline_of_transactions_gets_the_replies_that_redis_gives_wherever_its_keys_are() {
    let (ebb, url) = super::small_cluster();
    let (shards, pods) = (ebb.list("shards db"), ebb.list("get pods"));
    let primary = pods.iter().find(|pod| pod["name"] == shards[0]["primary"]).unwrap();
    let mut ours = Peer::connect(text(&primary["address"]));
    ours.exchange(&[format!("AUTH {}", Endpoint::parse(&url).unwrap().password)]);
    let keys = || (0..).map(|number| format!("key{number}"));
    let slot = |key: &String| ebb_protocol::slots::slot_of(key.as_bytes());
    let here = keys().find(|key| u64::from(slot(key)) <= number(&shards[0]["slots"][1])).unwrap();
    let there = keys().find(|key| ours.ask(&format!("GET {key}")).starts_with("-MOVED")).unwrap();
    let (redis, mut ours) = (Redis::start(), Peer::connect(&gateways(&url)[0].to_string()));
    ours.exchange(&[format!("AUTH {}", Endpoint::parse(&url).unwrap().password)]);
    let mut theirs = Peer::connect(&redis.address);

    let random = &mut SmallRng::seed_from_u64(0);
    let shapes = "MULTI; MULTI; EXEC; EXEC; DISCARD; PING; INCR H; GET H; INCR T; GET T; MGET H T; GET";
    let shapes = shapes.replace(" H", &format!(" {here}")).replace(" T", &format!(" {there}"));
    let shapes: Vec<_> = shapes.split("; ").map(String::from).collect();
    let commands = redis.comparable((0..2000).map(|_| shapes.choose(random).unwrap().clone()).collect());
    let [got, expected] =
        [&mut ours, &mut theirs].map(|peer| peer.exchange(&[&commands[..], &["EXEC".into()]].concat()));
    for (place, pair) in got.iter().zip(&expected).enumerate() {
        // Of a transaction with both faults, Redis names the other.
        if pair.0.starts_with("-EXECABORT") && pair.1.starts_with("-CROSSSLOT") && !redis.is_valkey_9() {
            continue;
        }
        assert_eq!(
            pair.0,
            pair.1,
            "after {:#?}",
            &commands[place.saturating_sub(12)..commands.len().min(place + 1)]
        );
    }
    assert!(got.len() == expected.len());
}

#[test]
fn a_transaction_for_another_node_runs_or_is_redirected_as_in_redis() {
    let (ebb, url) = super::small_cluster();
    let Endpoint { address: endpoint, password } = Endpoint::parse(&url).unwrap();
    let log_in = |address: &str| {
        let mut peer = Peer::connect(address);
        peer.exchange(&[format!("AUTH {password}")]);
        peer
    };
    let commands = ["MULTI", "INCR k", "PING", "INCR k", "EXEC", "EXEC"].map(String::from);
    let [first, second] = Redis::start_two();

    // Step by step, it is carried from any port.
    let members = ebb.member_pods().into_iter().map(|pod| text(&pod["address"]).to_owned());
    let others = gateways(&url).into_iter().chain([endpoint]).map(|address| address.to_string());
    let mut theirs = Peer::connect(&first.address);
    for address in members.chain(others) {
        let mut ours = log_in(&address);
        for step in &commands {
            assert_eq!(ours.ask(step), theirs.ask(step), "{step:?} at {address}");
        }
    }

    // Behind a redirected command, it gets what Redis says when the slot moves just before `EXEC`.
    let id = Peer::connect(&second.address).exchange(&["CLUSTER MYID".into()]).concat();
    let slot = ebb_protocol::slots::slot_of(b"k");
    let give_away = ["DEL k".into(), format!("CLUSTER SETSLOT {slot} NODE {}", id.lines().nth(1).unwrap())];
    let mut expected = Vec::from_iter(commands[..4].iter().map(|step| theirs.ask(step)));
    eventually("the slot to move", || {
        (Peer::connect(&first.address).exchange(&give_away)[1] == "+OK\r\n").then_some(())
    });
    expected.extend(theirs.exchange(&commands[4..]));
    let mut ours = log_in(&endpoint.to_string());
    eventually("a redirect", || ours.ask("GET k").starts_with("-MOVED").then_some(()));
    let got = ours.exchange(&commands);
    let [got, expected] =
        [&got, &expected].map(|all| Vec::from_iter(all.iter().map(|it| it.split(" 127.").next())));
    assert_eq!(got, expected);
    assert_eq!(got[4], Some(format!("-MOVED {slot}").as_str()));
    assert_eq!(log_in_as_proxy(&url).call(&["GET", "k"]).unwrap().number(), Some(14));
}

/// Rounds the lives, and the Unix times that came from lives, since the two servers run a command at different instants.
fn without_the_time(reply: &str) -> String {
    let rounded = |line: &str| match line.strip_prefix(':').and_then(|number| number.parse::<i64>().ok()) {
        Some(number @ 900..) if !line.starts_with(":50000000") && !line.starts_with(":70000000") => {
            format!(":about {:.0e}", number as f64)
        }
        _ => line.into(),
    };
    Vec::from_iter(reply.split("\r\n").map(rounded)).join("\r\n")
}

/// Inline commands on a few keys in one slot.
fn generate(seed: u64, options: &[&str]) -> Vec<String> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let values: Vec<_> =
        VALUES.replace("1 '", "1_'").split(' ').map(|value| value.replace('_', " ")).collect();
    let mut commands = Vec::new();
    for _ in 0..COMMANDS_IN_A_SEQUENCE {
        let shapes: Vec<_> =
            if random.random_ratio(1, 10) { RARE_SHAPES } else { SHAPES }.split("; ").collect();
        let words = shapes.choose(random).unwrap().split(' ').map(|word| match word {
            "K" => format!("{{{seed}}}{}", random.random_range(0..4)),
            "V" => values.choose(random).unwrap().clone(),
            "O" => options.choose(random).unwrap().to_string(),
            word => match WORDS.iter().find(|(name, _)| *name == word) {
                Some((_, choices)) => Vec::from_iter(choices.split(' ')).choose(random).unwrap().to_string(),
                None => word.into(),
            },
        });
        let command = words.collect::<Vec<_>>().join(" ");
        // Redis lets a second condition follow IFEQ. Valkey, like Ebb, calls that a syntax error.
        let after_ifeq = command.split_once("IFEQ").map_or("", |(_, after)| after).to_uppercase();
        if !["IFEQ", "NX", "XX"].iter().any(|condition| after_ifeq.contains(condition)) {
            commands.push(command);
        }
    }
    commands.extend(["EXEC".into(), format!("MGET {{{seed}}}0 {{{seed}}}1 {{{seed}}}2 {{{seed}}}3")]);
    commands
}

impl Redis {
    /// A cluster of one, so that it has the rules about slots.
    fn start() -> Self {
        let redis = Self::spawn();
        Peer::connect(&redis.address).exchange(&["CLUSTER ADDSLOTSRANGE 0 16383".into()]);
        redis.await_cluster();
        redis
    }

    /// A cluster whose second server has no slots.
    fn start_two() -> [Self; 2] {
        let [first, second] = [Self::start(), Self::spawn()];
        let meet = format!("CLUSTER MEET {} {}", first.address.replace(':', " "), first.bus_port);
        Peer::connect(&second.address).exchange(&[meet]);
        [first, second]
    }

    fn is_valkey_9(&self) -> bool {
        Peer::connect(&self.address).ask("DELIFEQ probe 1") == ":0\r\n"
    }

    /// All of them for Valkey 9. Other servers also let a transaction go on after a second `MULTI`.
    fn comparable(&self, mut commands: Vec<String>) -> Vec<String> {
        if !self.is_valkey_9() {
            eprintln!("Valkey 9 isn't on PATH, so {ONLY_AS_IN_VALKEY:?} are not compared");
            let mut is_open = false;
            commands.retain(|command| {
                let was_open = is_open;
                is_open = command == "MULTI" || (is_open && command != "EXEC" && command != "DISCARD");
                !(was_open && command == "MULTI"
                    || ONLY_AS_IN_VALKEY.iter().any(|name| command.starts_with(name)))
            });
        }
        commands
    }

    fn await_cluster(&self) {
        let mut peer = Peer::connect(&self.address);
        eventually("Redis to serve", || {
            peer.exchange(&["CLUSTER INFO".into()])[0].contains("state:ok").then_some(())
        });
    }

    fn spawn() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let ip = ebb_loopback::ip().to_string();
        let [port, bus_port] = [(); 2].map(|()| ebb_loopback::address().port().to_string());
        let has_valkey = Command::new("valkey-server").arg("--version").output().is_ok();
        let process = Command::new(if has_valkey { "valkey-server" } else { "redis-server" })
            .args(["--bind", &ip, "--cluster-announce-ip", &ip, "--port", &port, "--cluster-port", &bus_port])
            .args(["--cluster-enabled", "yes", "--save", ""])
            .current_dir(folder.path())
            .stdout(Stdio::null())
            .spawn()
            .expect("redis-server is on PATH; scripts/test installs it");
        Self { _process: Tool(process), address: format!("{ip}:{port}"), bus_port, _folder: folder }
    }
}

impl Peer {
    fn connect(address: &str) -> Self {
        let stream = eventually("a server to listen", || TcpStream::connect(address).ok());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        Self(BufReader::new(stream))
    }

    /// Sends the commands in one pipeline, and returns the text of every reply that they got.
    fn exchange(&mut self, commands: &[String]) -> Vec<String> {
        self.0
            .get_mut()
            .write_all(format!("{}\r\nECHO {END}\r\n", commands.join("\r\n")).as_bytes())
            .unwrap();
        std::iter::repeat_with(|| self.reply()).take_while(|reply| !reply.contains(END)).collect()
    }

    fn ask(&mut self, command: &str) -> String {
        self.0.get_mut().write_all(format!("{command}\r\n").as_bytes()).unwrap();
        self.reply()
    }

    fn reply(&mut self) -> String {
        read_reply(&mut self.0)
    }
}

/// Each of its bytes is one character.
fn read_reply(input: &mut impl BufRead) -> String {
    let mut line = Vec::new();
    assert!(input.read_until(b'\n', &mut line).unwrap() > 0, "the connection closed");
    let mut reply = String::from_iter(line.iter().copied().map(char::from));
    match (line[0], reply[1..].trim().parse::<usize>()) {
        (b'$' | b'=', Ok(length)) => {
            let mut bytes = vec![0; length + 2];
            input.read_exact(&mut bytes).unwrap();
            reply.extend(bytes.into_iter().map(char::from));
        }
        (b'*' | b'~', Ok(length)) => reply.extend((0..length).map(|_| read_reply(input))),
        (b'%', Ok(length)) => reply.extend((0..2 * length).map(|_| read_reply(input))),
        _ => {}
    }
    reply
}
