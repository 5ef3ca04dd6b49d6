//! Hashes, sets, sorted sets and lists on real processes: through all that moves or copies data, and on a full cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use ebb_check::{Connection, Value};

use crate::support::{Ebb, PATIENCE, Tool, eventually, items, log_in_as_proxy, noise, text};

/// Each type, with the commands that make and read a key `K`.
const TYPES: [(&str, &str, &str); 5] = [
    ("string", "SET K V", "GET K"),
    ("hash", "HSET K b V a K", "HMGET K a b"),
    ("set", "SADD K V", "SMEMBERS K"),
    ("zset", "ZADD K -inf a 0.1 V 1e300 b", "ZRANGE K 0 -1 WITHSCORES"),
    ("list", "RPUSH K V a a", "LRANGE K 0 -1"),
];
const KEYS_OF_A_TYPE: usize = 40;
const DEADLINE: i64 = 4_102_444_800_000;

#[track_caller]
fn call(client: &mut Connection, line: &str) -> Value {
    client.call(&Vec::from_iter(line.split(' '))).unwrap()
}

fn strings(reply: &Value) -> Vec<String> {
    let Value::Array(all) = reply else { panic!("{reply:?}") };
    all.iter().map(|it| it.text().unwrap().to_owned()).collect()
}

/// Some have a deadline, and some are large enough to fill tables.
fn fill(client: &mut Connection) {
    for (name, make, _) in TYPES {
        for number in 0..KEYS_OF_A_TYPE {
            let key = format!("{name}{number}");
            let value = noise(number as u64, if number % 8 == 0 { 900_000 } else { 20 });
            let words = make.split(' ').map(|word| {
                [("K", &key), ("V", &value)].iter().find(|it| it.0 == word).map_or(word, |it| it.1)
            });
            assert!(!matches!(client.call(&Vec::from_iter(words)).unwrap(), Value::Error(_)));
            if number % 3 == 0 {
                assert_eq!(call(client, &format!("PEXPIREAT {key} {DEADLINE}")), Value::Integer(1));
            }
        }
    }
}

/// Each key that a scan for its type finds, with its elements and whether it has its deadline.
fn contents(client: &mut Connection) -> BTreeMap<String, (Value, bool)> {
    let mut all = BTreeMap::new();
    for (name, _, read) in TYPES {
        let mut cursor = "0".to_owned();
        loop {
            let page = call(client, &format!("SCAN {cursor} TYPE {name} COUNT 30 MATCH [a-z]*"));
            let Value::Array(page) = page else { panic!("{page:?}") };
            for key in strings(&page[1]) {
                assert!(key.starts_with(name), "{key} is no {name}");
                assert_eq!(call(client, &format!("TYPE {key}")), Value::Status(name.into()));
                let Value::Integer(end) = call(client, &format!("PEXPIRETIME {key}")) else { panic!() };
                let elements = call(client, &read.replace(" K", &format!(" {key}")));
                all.insert(key, (elements, (end - DEADLINE).abs() < 600_000));
            }
            cursor = page[0].text().unwrap().into();
            if cursor == "0" {
                break;
            }
        }
    }
    all
}

fn filled(client: &mut Connection) -> BTreeMap<String, (Value, bool)> {
    fill(client);
    let all = contents(client);
    assert_eq!(
        (all.len(), all.values().filter(|it| it.1).count()),
        (5 * KEYS_OF_A_TYPE, 5 * KEYS_OF_A_TYPE.div_ceil(3))
    );
    all
}

/// Returns whether the server has such deadlines. [`contents`] leaves the key out.
fn give_a_field_a_deadline(client: &mut Connection) -> bool {
    call(client, "HSET Fields lasting v ending w");
    !matches!(call(client, &format!("HPEXPIREAT Fields {DEADLINE} FIELDS 1 ending")), Value::Error(_))
}

fn has_a_fields_deadline(client: &mut Connection) -> bool {
    assert_eq!(call(client, "TTL Fields"), Value::Integer(-1));
    let Value::Array(ends) = call(client, "HPEXPIRETIME Fields FIELDS 2 lasting ending") else { panic!() };
    matches!(ends[..], [Value::Integer(-1), Value::Integer(end)] if (end - DEADLINE).abs() < 600_000)
}

/// Each turn adds a member to a set, pops one at random, and records it in the other three types.
fn write_until(url: &str, tag: &str, turns: &AtomicUsize, stop: &AtomicBool) {
    let (mut client, mut tokens) = (log_in_as_proxy(url), 0..);
    let mut once = |command: String| {
        let line = format!("ONCE {tag} {} {command}", tokens.next().unwrap());
        eventually("a write", || {
            Some(call(&mut client, &line))
                .filter(|it| !matches!(it, Value::Error(error) if error.starts_with("UNCERTAIN")))
        })
    };
    let (mut pool, mut popped) =
        (BTreeSet::from_iter((0..8).map(|number| format!("first{number}"))), Vec::new());
    once(format!("SADD {tag}s {}", Vec::from_iter(pool.clone()).join(" ")));
    while !stop.load(Relaxed) && popped.len() < 20_000 {
        let turn = popped.len() as i64;
        assert_eq!(once(format!("SADD {tag}s {turn}")), Value::Integer(1));
        pool.insert(turn.to_string());
        let member = once(format!("SPOP {tag}s")).text().unwrap().to_owned();
        assert!(pool.remove(&member), "{member} was popped twice");
        assert_eq!(once(format!("RPUSH {tag}l {member}")), Value::Integer(turn + 1));
        assert_eq!(once(format!("ZADD {tag}z {turn} {member}")), Value::Integer(1));
        assert_eq!(once(format!("HINCRBY {tag}h turns 1")), Value::Integer(turn + 1));
        popped.push(member);
        turns.fetch_add(1, Relaxed);
    }
    assert_eq!(BTreeSet::from_iter(strings(&once(format!("SMEMBERS {tag}s")))), pool);
    assert_eq!(strings(&once(format!("LRANGE {tag}l 0 -1"))), popped);
    assert_eq!(strings(&once(format!("ZRANGE {tag}z 0 -1"))), popped);
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn each_type_outlasts_a_split_and_a_shrink_with_every_pod_deleted_and_expires_with_its_key() {
    let ebb = Ebb::up_with("a=3,b=3,c=3");
    ebb.create("db", "members: 9, coordinators: 3, shards: 4");
    let url = &ebb.endpoint("db");
    let expected = filled(&mut log_in_as_proxy(url));
    let (turns, stop) = (&AtomicUsize::new(0), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _stop = SetOnDrop(stop);
        (0..6).for_each(|tag| _ = scope.spawn(move || write_until(url, &format!("{{{tag}}}"), turns, stop)));
        eventually("some writes", || (turns.load(Relaxed) > 20).then_some(()));
        ebb.apply("db", "members: 9, coordinators: 3, shards: 16");
        ebb.wait("db");
        ebb.apply("db", "members: 4, coordinators: 3, shards: 16, drainRate: 10MB");
        eventually("the drain", || ebb.stages("db").values().any(|it| it.len() >= 2).then_some(()));
        ebb.ok("delete pods --all");
        ebb.apply("db", "members: 4, coordinators: 3, shards: 16");
        ebb.wait("db");
    });
    assert_eq!(ebb.member_pods().len(), 4);
    assert!(contents(&mut log_in_as_proxy(url)) == expected);
    assert!(items(&ebb.json("compare db")["mismatches"]).is_empty());

    let mut client = log_in_as_proxy(url);
    let (brief, lasting): (BTreeMap<_, _>, _) = expected.into_iter().partition(|(key, _)| key.ends_with('8'));
    brief
        .keys()
        .for_each(|key| assert_eq!(call(&mut client, &format!("PEXPIRE {key} 500")), Value::Integer(1)));
    let exists = format!("EXISTS {}", Vec::from_iter(brief.into_keys()).join(" "));
    eventually("them to expire", || (call(&mut client, &exists) == Value::Integer(0)).then_some(()));
    give_a_field_a_deadline(&mut client);
    call(&mut client, "HSETEX Fields PX 300 FIELDS 1 brief v");
    eventually("a field to expire", || (call(&mut client, "HGET Fields brief") == Value::Null).then_some(()));
    ebb.kill_everything();
    ebb.ok("up");
    ebb.wait("db");
    let mut client = log_in_as_proxy(&ebb.endpoint("db"));
    assert!(call(&mut client, "HLEN Fields") == Value::Integer(2) && has_a_fields_deadline(&mut client));
    assert!(contents(&mut log_in_as_proxy(&ebb.endpoint("db"))) == lasting);
}

#[test]
fn each_type_comes_back_from_a_backup_an_export_and_a_stopped_volume() {
    let (ebb, folder) = (Ebb::with_three_members(4), tempfile::tempdir().unwrap());
    let (url, file) = (format!("file://{}/backup", folder.path().display()), folder.path().join("export"));
    let mut db = log_in_as_proxy(&ebb.endpoint("db"));
    let expected = filled(&mut db);
    give_a_field_a_deadline(&mut db);
    std::fs::create_dir(folder.path().join("backup")).unwrap();
    ebb.ok(&format!("backup create db --to {url}"));
    ebb.ok(&format!("backup verify {url}"));
    ebb.ok(&format!("restore copy --from {url}"));
    ebb.wait("copy");
    let mut copy = log_in_as_proxy(&ebb.endpoint("copy"));
    assert!(contents(&mut copy) == expected && has_a_fields_deadline(&mut copy));

    let export = |line| {
        assert!(ebb.command(line).stdout(std::fs::File::create(&file).unwrap()).status().unwrap().success())
    };
    let import = format!("import copy -f {}", file.display());
    export("export db");
    for line in ["DEL hash0 set0 zset0 list0 string0 Fields hash1", "RPUSH list1 newer", "SET set1 other"] {
        call(&mut copy, line);
    }
    let report = ebb.json(&format!("{import} --only-missing"));
    assert_eq!([&report["loaded"], &report["alreadyThere"]], [7, expected.len() - 6]);
    assert!(has_a_fields_deadline(&mut copy));
    assert_eq!(call(&mut copy, "LLEN list1"), Value::Integer(4));
    assert!(
        ["hash0", "hash1"].iter().all(|key| call(&mut copy, &format!("HMGET {key} a b")) == expected[*key].0)
    );
    ebb.ok(&import);
    assert!(contents(&mut copy) == expected);
    assert_eq!(ebb.ok("export copy").matches("$4\r\nEXEC\r\n").count(), 4 * KEYS_OF_A_TYPE + 1);

    let volume = ebb.list("get volumes").into_iter().find(|it| it["member"] == "db-1").unwrap();
    expected.keys().for_each(|key| _ = call(&mut copy, &format!("DEL {key}")));
    ebb.ok("down");
    let line = format!("export --from {}", text(&volume["path"]));
    export(&line);
    ebb.ok("up");
    ebb.wait("copy");
    ebb.ok(&import);
    assert!(contents(&mut log_in_as_proxy(&ebb.endpoint("copy"))) == expected);
}

#[test]
fn each_type_outlasts_a_recovery_from_one_disk() {
    let ebb = Ebb::with_three_members(4);
    let expected = filled(&mut log_in_as_proxy(&ebb.endpoint("db")));
    for fault in ["down", "wipe", "revive"] {
        ebb.ok(&format!("chaos {fault} db-1 db-2"));
    }
    eventually("every member to answer", || {
        let said = ebb.run("recover db --dry-run --give-up unknown").stdout;
        (said.contains("db-3") && !said.contains("no answer")).then_some(())
    });
    ebb.ok("recover db --accept-data-loss db --give-up unknown");
    ebb.wait("db");
    assert!(contents(&mut log_in_as_proxy(&ebb.endpoint("db"))) == expected);
}

#[test]
fn each_type_is_imported_from_a_server_and_what_does_not_fit_is_named() {
    let (ebb, folder) = (Ebb::with_three_members(4), tempfile::tempdir().unwrap());
    let address: SocketAddr = ebb_loopback::address();
    let has_valkey = Command::new("valkey-server").arg("--version").output().is_ok();
    let mut server = Command::new(if has_valkey { "valkey-server" } else { "redis-server" });
    server.args(["--bind", &address.ip().to_string(), "--port", &address.port().to_string()]);
    server.args(["--save", "", "--protected-mode", "no"]);
    let _server = Tool(server.current_dir(folder.path()).stdout(Stdio::null()).spawn().unwrap());
    let mut source = eventually("the server", || Connection::open(address, PATIENCE).ok());
    let expected = filled(&mut source);
    let skipped = BTreeSet::from(["Large", "Long", "Stream"]);
    call(&mut source, &format!("HSET Large f {}", "x".repeat(1 << 20)));
    call(&mut source, &format!("RPUSH Long{}", " 1".repeat(600_000)));
    call(&mut source, "XADD Stream * f v");
    let has_field_deadlines = give_a_field_a_deadline(&mut source);
    ["SELECT 3", "SET Elsewhere v"].into_iter().for_each(|line| drop(call(&mut source, line)));

    let import = ebb.run(&format!("import db --from redis://{address} -o json")).exited(1, "the import");
    assert!(import.stderr.contains("keys in database 3") && !import.stderr.contains("database 0"));
    let report: serde_json::Value = serde_json::from_str(&import.stdout).unwrap();
    assert_eq!(BTreeSet::from_iter(items(&report["skippedKeys"]).iter().map(|it| text(&it["key"]))), skipped);
    assert_eq!(has_a_fields_deadline(&mut log_in_as_proxy(&ebb.endpoint("db"))), has_field_deadlines);
    assert!(contents(&mut log_in_as_proxy(&ebb.endpoint("db"))) == expected);
}

#[test]
fn a_full_cluster_takes_every_write_that_shrinks_a_collection() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 3, coordinators: 3, shards: 1, volumeSize: 2MiB");
    let mut client = log_in_as_proxy(&ebb.endpoint("db"));
    // Their replies are too long for a full shard's deduplication records, so each pop is previewed first.
    let mut members = BTreeSet::from_iter((0..100).map(|number| format!("{number:0100}")));
    call(&mut client, &format!("SADD set {}", Vec::from_iter(members.clone()).join(" ")));
    for line in ["HSET hash a long b long", "ZADD zset 1 a 2 b", "RPUSH list a b c"] {
        call(&mut client, line);
    }
    let is_refused = |reply| matches!(reply, Value::Error(error) if error.starts_with("OOM "));
    let mut numbers = 0..;
    eventually("a refusal", || {
        let number = numbers.next().unwrap();
        let words = ["RPUSH".into(), number.to_string(), noise(number, 512 << 10)];
        is_refused(client.call(&words).unwrap()).then_some(())
    });

    assert!(is_refused(call(&mut client, "HSET hash c new")));
    let picks = BTreeSet::from_iter((0..30).map(|_| strings(&call(&mut client, "SRANDMEMBER set 1"))));
    assert!(picks.len() > 1, "each request has a seed of its own");
    for _ in 0..5 {
        strings(&call(&mut client, "SPOP set 3")).iter().for_each(|member| assert!(members.remove(member)));
    }
    assert_eq!(BTreeSet::from_iter(strings(&call(&mut client, "SMEMBERS set"))), members);
    for (line, reply) in [("HSET hash a x", 0), ("HDEL hash b", 1), ("ZREM zset a", 1), ("LREM list 0 b", 1)]
    {
        assert_eq!(call(&mut client, line), Value::Integer(reply), "{line}");
    }
    assert_eq!(strings(&call(&mut client, "HGETALL hash")), ["a", "x"]);
}
