//! What is Ebb's own about collections. The `ebb` crate's tests compare their commands' replies with Valkey's.

use std::collections::BTreeSet;

use bytes::Bytes;
use ebb_protocol::format::{Feature, Features};
use ebb_protocol::value::{Header, Value, ValueType};
use ebb_resp::MAX_COLLECTION_BYTES;

use crate::commands::scan;
use crate::support::{Connection, readable, request};

/// Each type's name, a command that makes one at `k`, and one that reads it.
const TYPES: [(&str, &str, &str); 4] = [
    ("hash", "HSET k f v", "HGETALL k"),
    ("set", "SADD k a b", "SMEMBERS k"),
    ("zset", "ZADD k 1.5 a", "ZRANGE k 0 -1 WITHSCORES"),
    ("list", "RPUSH k a b", "LRANGE k 0 -1"),
];

/// Sends a command with one more word for each number.
fn with_numbers(connection: &mut Connection, start: &str, numbers: impl Iterator<Item = usize>) -> String {
    let words = start.split(' ').map(String::from).chain(numbers.map(|number| number.to_string()));
    readable(&connection.feed(&request(&Vec::from_iter(words))))
}

#[test]
fn none_is_sent_to_a_member_before_the_finalize() {
    let mut connection = Connection { features: Features::unfinalized(), ..Connection::logged_in() };
    connection.say("SET k v");
    for command in ["HSET h f v", "HGET h f", "RENAME k {k}2", "ONCE h token LPUSH h v"] {
        assert!(connection.say(command).ends_with("waits for `ebb upgrade --finalize`"), "{command}");
        assert!(connection.say(&format!("MULTI; {command}; EXEC")).contains("-EXECABORT"));
    }
    assert_eq!(scan(&mut connection, "TYPE string"), ["k"]);
    assert!(scan(&mut connection, "TYPE hash").is_empty() && connection.keys.len() == 1);
    connection.features.commit(Feature::FORMAT);
    assert_eq!(connection.say("HSET h f v"), ":1");
}

#[test]
fn no_command_on_strings_sees_or_changes_a_collection_and_a_deadline_keeps_its_type() {
    let commands = "GET k; GETDEL k; GETEX k; GETEX k PERSIST; GETEX k EX 5; GETSET k v; SET k v GET; SET k v IFEQ v; \
        GETRANGE k 0 -1; SETRANGE k 0 v; SETRANGE k 0 ''; APPEND k v; STRLEN k; INCR k; INCRBYFLOAT k 1; DELIFEQ k v";
    for (name, make, read) in TYPES {
        let mut connection = Connection::logged_in();
        connection.say(make);
        let (stored, elements) = (connection.keys.clone(), connection.say(read));
        for command in commands.split("; ") {
            assert!(connection.say(command).starts_with("-WRONGTYPE"), "{command} on a {name}");
            assert!(connection.say(&format!("MULTI; {read}; {command}; EXEC")).contains("-WRONGTYPE"));
        }
        assert_eq!(connection.say("MGET k; SETNX k v"), "*1 $-1 :0");
        assert_eq!(connection.say("EXPIRE k 5; EXPIRE k 9 GT; TTL k; PERSIST k"), ":1 :1 :9 :1");
        assert_eq!(connection.keys, stored);

        connection.say(&format!("MULTI; {read}; PEXPIRE k 100; RENAME k {{k}}2; COPY {{k}}2 k; EXEC"));
        assert_eq!(connection.say(&format!("TYPE k; PTTL k; {read}")), format!("+{name} :100 {elements}"));
        connection.now.millis += 101;
        assert_eq!(connection.say(&format!("EXISTS k {{k}}2; {read}")), ":0 *0");
        connection.say(make);
        assert_eq!(connection.say("TTL k"), ":-1");
    }
}

#[test]
fn a_scan_by_type_returns_only_that_type() {
    let mut connection = Connection::logged_in();
    let all = TYPES.map(|(name, make, _)| (name, make)).into_iter().chain([("string", "SET k v")]);
    let keys = |name| (10..40).map(move |number| format!("{name}{number}"));
    for (name, make) in all.clone() {
        keys(name).for_each(|key| drop(connection.say(&make.replace(" k ", &format!(" {key} ")))));
    }
    for (name, _) in all {
        assert_eq!(scan(&mut connection, &format!("TYPE {name} COUNT 7")), Vec::from_iter(keys(name)));
    }
    assert!(scan(&mut connection, "TYPE stream").is_empty());
}

#[test]
fn a_collection_takes_a_mebibyte_and_a_request_that_would_pass_that_has_no_effect() {
    let too_large = "-ERR collection is too large: a hash, set, sorted set or list may take 1 MiB";
    let cases: [(&[&[u8]], usize, &str, &str); 4] = [
        (&[b"HSET", b"k", b"f"], 9, "HSET k g ''", "HSET k f short"),
        (&[b"SADD", b"k"], 6, "SADD k ''", "SPOP k"),
        (&[b"ZADD", b"k", b"1"], 14, "ZADD k 1 ''", "ZPOPMIN k"),
        (&[b"RPUSH", b"k"], 6, "LPUSH k ''", "LSET k 0 short"),
    ];
    for (make, overhead, grow, shrink) in cases {
        let (mut connection, word) =
            (Connection::logged_in(), vec![b'x'; MAX_COLLECTION_BYTES - overhead + 1]);
        assert_eq!(connection.call(&[make, &[&word]].concat()), too_large);
        assert_eq!(connection.call(&[make, &[&word[1..]]].concat()), ":1");
        let full = connection.keys.clone();
        assert_eq!(connection.say(grow), too_large);
        assert!(connection.say(&format!("MULTI; SET {{k}}2 v; {grow}; EXEC")).ends_with(too_large));
        assert!(connection.say(&format!("MULTI; {grow}; RENAME k {{k}}2; EXEC")).ends_with(too_large));
        assert_eq!(connection.say(&format!("ONCE k token {grow}")), too_large);
        assert!(connection.keys == full && connection.tokens.is_empty());
        assert!(!connection.say(shrink).starts_with('-'));
        assert!(!connection.say(&format!("ONCE k token {grow}")).starts_with('-'));
    }
}

#[test]
fn the_longest_list_is_capped_moved_and_emptied_at_its_limit() {
    let mut connection = Connection::logged_in();
    let push = |key: &'static str| [vec!["RPUSH", key], vec![""; MAX_COLLECTION_BYTES / 2]].concat();
    assert_eq!(
        readable(&connection.feed(&[request(&push("k")), request(&push("{k}2"))].concat())),
        ":524288 :524288"
    );
    assert!(connection.say("MULTI; LPUSH k ''; LTRIM k 0 -2; EXEC").ends_with("*2 :524289 +OK"));
    assert!(connection.say("LMOVE k {k}2 LEFT LEFT").starts_with("-ERR collection is too large"));
    assert_eq!(connection.say("LLEN k; LREM {k}2 0 ''"), ":524288 :524288");
    assert!(
        connection.say("LPOP k 9223372036854775807").starts_with("*524288 ") && connection.keys.is_empty()
    );
}

#[test]
fn the_writes_that_shrink_leave_no_value_larger() {
    let mut connection = Connection::logged_in();
    connection.say("HSET h a long b long c long; SADD s a b c; ZADD z 1 a 2 b 3 c 4 d; RPUSH l long b c d e");
    // A full shard refuses a request by this.
    let mut grows = |command| {
        let before = connection.keys.clone();
        assert!(!connection.say(command).starts_with('-'), "{command}");
        let has_grown = connection
            .keys
            .iter()
            .any(|(key, new)| before.get(key).is_none_or(|old| old.size() < new.size()));
        if has_grown {
            connection.keys = before;
        }
        has_grown
    };
    for command in ["HSET h a longer", "HSET new a b", "SADD s d", "ZADD z 1 e", "LPUSH l a", "COPY h {h}2"] {
        assert!(grows(command), "{command}");
    }
    let shrinking = "HSET h a x; HDEL h b; HGETDEL h FIELDS 1 c; SREM s a; SPOP s; ZREM z a; ZPOPMIN z; \
        ZREMRANGEBYRANK z 0 0; LSET l 0 x; LPOP l; LREM l 0 b; LTRIM l 0 -1; LTRIM l 1 -1; LMPOP 1 l LEFT";
    for command in shrinking.split("; ") {
        assert!(!grows(command), "{command}");
    }
    assert_eq!(connection.say("HGETALL h; SCARD s; ZCARD z; LLEN l"), "*2 $1 a $1 x :1 :1 :1");
}

#[test]
fn huge_counts_and_repeated_names_get_an_error() {
    let mut connection = Connection::logged_in();
    connection.say("HSET h f v; ZADD z 1 a");
    with_numbers(&mut connection, "SADD s", 0..100_000);
    connection.call(&[b"HSET", b"large", b"f", &vec![b'a'; 1_000_000]]);
    connection.call(&[b"SADD", b"long", &vec![b'a'; 1_000_000]]);
    for command in [
        "HRANDFIELD h -4611686018427387903 WITHVALUES",
        "SRANDMEMBER s -9223372036854775807",
        "ZRANDMEMBER z -2000000",
        "HRANDFIELD large -100 WITHVALUES",
        &format!("HMGET large{}", " f".repeat(100)),
    ] {
        assert!(connection.say(command).starts_with("-ERR reply is too large"), "{command}");
    }
    assert!(connection.say("SRANDMEMBER s 9223372036854775807").starts_with("*100000 "));
    assert!(
        connection.say(&format!("SUNION{}", " s".repeat(10_000))).starts_with("-ERR request reads too much")
    );
    assert!(
        connection
            .say(&format!("SSCAN long 0 MATCH *{}b", "a".repeat(1000)))
            .starts_with("-ERR pattern takes")
    );
    let stores = String::from_iter((0..100).map(|number| format!("SUNIONSTORE {{s}}{number} s; ")));
    assert!(
        connection.say(&format!("MULTI; {stores}EXEC")).contains("-ERR request uses too many collections")
    );
}

#[test]
fn a_member_is_told_of_much_work_or_a_long_reply_from_a_small_collection() {
    let mut connection = Connection::logged_in();
    with_numbers(&mut connection, "SADD s", 0..100);
    for command in ["SRANDMEMBER s -100000".into(), format!("SINTERCARD 1000{}", " s".repeat(1000))] {
        connection.say(&command);
        assert!(connection.bytes_given > 1 << 20, "{}", connection.bytes_given);
    }
}

#[test]
fn a_long_transaction_on_one_collection_unpacks_and_writes_it_once() {
    for (write, read) in [
        ("HSET k N v", "HLEN k"),
        ("SADD k N", "SCARD k"),
        ("ZADD k N N", "ZCARD k"),
        ("LPUSH k N", "LLEN k"),
    ] {
        let mut connection = Connection::logged_in();
        let writes =
            String::from_iter((0..30_000).map(|number| write.replace('N', &number.to_string()) + ";"));
        assert!(connection.say(&format!("MULTI; {writes} {read}; EXEC")).ends_with(" :30000"), "{write}");
        assert_eq!(connection.written.len(), 1);
    }
}

#[test]
fn random_commands_follow_their_requests_seed_and_reach_every_member() {
    for command in
        ["SPOP s", "SPOP s 3", "SRANDMEMBER s", "SRANDMEMBER s -2", "HRANDFIELD h", "ZRANDMEMBER z 2"]
    {
        let reply = |seed| {
            let mut connection = Connection { seed, ..Connection::logged_in() };
            connection.say("SADD s a b c d e; HSET h a 1 b 1 c 1 d 1 e 1; ZADD z 1 a 1 b 1 c 1 d 1 e");
            connection.say(command)
        };
        let replies = Vec::from_iter((0..100).map(reply));
        assert!(replies.iter().cloned().eq((0..100).map(reply)), "{command}");
        assert_eq!(
            BTreeSet::from_iter(replies.iter().map(|reply| reply.chars().last())).len(),
            5,
            "{command}"
        );
    }
}

#[test]
fn a_repeat_under_once_gets_the_shape_of_its_own_protocol() {
    let setup = "HSET k f v; SADD {k}s a; ZADD {k}z 1.5 a 2 b";
    let commands = "HGETALL k; SPOP {k}s 5; ZPOPMIN {k}z 2; ZINCRBY {k}z 1 a; LPOP {k}l 1; HMGET k f none; ZMPOP 1 {k}z MIN";
    for command in commands.split("; ") {
        let plain = ["HELLO 2", "HELLO 3"].map(|hello| {
            let mut connection = Connection::logged_in();
            connection.say(&format!("{setup}; {hello}"));
            (hello, connection.say(command))
        });
        let mut connections = [(); 2].map(|()| Connection::logged_in());
        connections.iter_mut().for_each(|connection| drop(connection.say(setup)));
        for (hello, expected) in plain.iter().chain(&plain) {
            connections.iter_mut().for_each(|connection| drop(connection.say(hello)));
            assert_eq!(connections[0].say(&format!("ONCE k token {command}")), *expected);
            let nested = connections[1].say(&format!("MULTI; ONCE k outer; ONCE k inner {command}; EXEC"));
            assert!(nested.ends_with(&format!("*2 +OK {expected}")), "{nested}");
        }
    }
}

#[test]
fn a_value_in_an_unknown_layout_is_refused_and_can_be_deleted() {
    for bytes in [&b"\x01\x01\0\0\0\x01\0a"[..], b"\0\x02\0\0\0\x01\0a", b"\0\x01\0\0\0\x01\0ab", b""] {
        let mut connection = Connection::logged_in();
        let header = Header { value_type: ValueType::List, deadline: None };
        connection.keys.insert("k".into(), Value { header, bytes: Bytes::from(bytes) });
        assert!(connection.say("RPUSH k b").starts_with("-ERR this key's value is in no layout"));
        assert_eq!(connection.say("DEL k"), ":1");
    }
}

#[test]
fn clients_are_told_where_counted_keys_are() {
    let mut connection = Connection::logged_in();
    assert_eq!(connection.say("COMMAND GETKEYS ZUNIONSTORE d 2 a b WEIGHTS 1 2"), "*3 $1 d $1 a $1 b");
    assert!(connection.say("COMMAND INFO lmpop").contains("+movablekeys :0 :0 :0"));
    assert!(connection.say("ZUNIONSTORE d 1 elsewhere").starts_with("-CROSSSLOT"));
    for wrong in [
        "ZUNIONSTORE d 2 d",
        "ZUNION 0 a",
        "LMPOP -1 a LEFT",
        "SINTERCARD x a",
        "ZMPOP 9223372036854775807 a MIN",
    ] {
        assert!(connection.say(wrong).starts_with("-ERR"), "{wrong}");
    }
}

#[test]
fn a_field_goes_at_its_deadline_and_a_hash_with_its_last_field() {
    let mut connection = Connection::logged_in();
    connection.say("HSET k a 1 b 2 c 3; HPEXPIRE k 100 FIELDS 1 a; HPEXPIRE k 200 FIELDS 1 b");
    assert_eq!(
        connection.say("PTTL k; PERSIST k; HINCRBY k a 1; HPTTL k FIELDS 3 a c d"),
        ":-1 :0 :2 *3 :100 :-1 :-2"
    );
    connection.now.millis += 101;
    let written = connection.written.len();
    assert_eq!(connection.say("HLEN k; HGET k a; HKEYS k"), ":2 $-1 *2 $1 b $1 c");
    assert_eq!(connection.written.len(), written);

    assert_eq!(connection.say("PEXPIRE k 500; HDEL k c; RENAME k {k}2; PTTL {k}2"), ":1 :1 +OK :500");
    assert!(connection.keys[&b"{k}2"[..]].has_expired(201), "its store can free it");
    connection.now.millis += 100;
    assert_eq!(connection.say("EXISTS {k}2; TYPE {k}2; HSET {k}2 b 1; PTTL {k}2"), ":0 +none :1 :-1");

    connection.say("HSETEX k PX 900 FIELDS 1 a 1; PEXPIRE k 50; COPY k {k}2 REPLACE; PERSIST {k}2");
    connection.now.millis += 51;
    assert_eq!(
        connection.say("EXISTS k; HPTTL {k}2 FIELDS 1 a; SET {k}2 v KEEPTTL; PTTL {k}2"),
        ":0 *1 :849 +OK :-1"
    );
}

#[test]
fn a_field_that_expires_aborts_a_watcher() {
    for (passed, reply) in [(100, "*1 :2"), (101, "*-1")] {
        let mut connection = Connection::logged_in();
        connection.say("HSET k a 1 b 2; HPEXPIRE k 100 FIELDS 1 a; WATCH k");
        connection.now.millis += passed;
        assert_eq!(connection.say("MULTI; HLEN k; EXEC"), format!("+OK +QUEUED {reply}"));
    }
}

#[test]
fn the_deadlines_of_fields_move_with_that_of_the_header() {
    for (key_life, left) in [("PERSIST k", -1), ("PEXPIRE k 50", 50), ("PEXPIRE k 900", 900)] {
        let mut connection = Connection::logged_in();
        connection.say(&format!("HSET k a 1 b 2; HPEXPIRE k 100 FIELDS 1 a; {key_life}"));
        // As when a backup turns them into Unix time.
        let header = &mut connection.keys.get_mut(&b"k"[..]).unwrap().header;
        header.deadline = header.deadline.unwrap().checked_add(7000);
        connection.now.millis += 7000;
        assert_eq!(connection.say("HPTTL k FIELDS 2 a b; PTTL k"), format!("*2 :100 :-1 :{left}"));
    }
}
