//! Lua scripts as commands. The sandbox has tests of its own, and others compare replies with Valkey's.

use ebb_protocol::format::{Feature, Features};

use crate::support::Connection;

fn eval(connection: &mut Connection, source: &str, keys: &[&str]) -> String {
    let count = keys.len().to_string();
    let words = ["EVAL", source, &count].into_iter().chain(keys.iter().copied());
    connection.call(&Vec::from_iter(words.map(str::as_bytes)))
}

/// Loads it, and returns its hash.
fn load(connection: &mut Connection, source: &str) -> String {
    connection.call(&[b"SCRIPT", b"LOAD", source.as_bytes()]).replace("$40 ", "")
}

#[test]
fn writes_stand_after_an_error_but_not_after_a_limit() {
    let mut connection = Connection::logged_in();
    let reply = eval(&mut connection, "redis.call('incr', 'a') error('late')", &["a"]);
    assert_eq!(reply, "-ERR user_script:1: late script: on @user_script:1.");
    let limits = [
        ("while true do end", "ran too long"),
        ("pcall(string.rep, 'a', 1e9)", "too much memory"),
        ("local t = {} t[1] = t return t", "nested too deeply"),
        ("for i = 1, 1001 do redis.pcall('get', '{a}' .. i) end", "too many keys"),
    ];
    for (rest, error) in limits {
        let reply = eval(&mut connection, &format!("redis.call('incr', 'a') {rest}"), &["a"]);
        assert!(reply.contains(error) && reply.contains("had no effect"), "{reply}");
    }
    let hoard = "local v = ('v'):rep(8e6) for i = 1, 5 do redis.pcall('set', '{a}' .. i, v) end";
    assert!(eval(&mut connection, hoard, &["a"]).starts_with("-ERR"));
    let replies = connection.say("MULTI; INCR a; EVAL 'while true do end' 0; EXEC");
    assert!(replies.starts_with("+OK +QUEUED +QUEUED -ERR script ran too long"), "{replies}");
    assert_eq!((connection.say("GET a"), connection.keys.len()), ("$1 1".into(), 1));
}

#[test]
fn a_script_keeps_to_its_slot_and_to_a_gateways_limits() {
    let mut connection = Connection::logged_in();
    assert_eq!(eval(&mut connection, "return redis.call('set', '{a}other', 1)", &["a"]), "+OK");
    assert!(eval(&mut connection, "return 1", &["a", "b"]).starts_with("-CROSSSLOT"));
    let refused = [
        ("redis.call('get', 'b')", "do not hash to the same slot"),
        ("redis.call('sunionstore', 'a', 'b')", "do not hash to the same slot"),
        ("redis.call('set', '{a}' .. ('k'):rep(16384), 1)", "key is too large"),
        ("redis.call('set', 'a', ('v'):rep(8 * 2^20 + 1))", "value is too large"),
        ("redis.call('eval', 'return 1', 0)", "not allowed from script"),
        ("redis.call('once', 'a', 'token', 'incr', 'a')", "not allowed from script"),
        ("redis.call('scan', 0)", "not allowed from script"),
        ("redis.call('publish', 'a', 'b')", "does not support 'publish'"),
    ];
    for (source, error) in refused {
        assert!(eval(&mut connection, source, &["a"]).contains(error), "{source}");
    }
    assert!(eval(&mut connection, "redis.call('set', '', 1)", &[]).contains("names none in KEYS"));
    assert_eq!(connection.keys.len(), 1);
}

#[test]
fn a_read_only_script_is_a_read() {
    let mut connection = Connection::logged_in();
    let write = "\"redis.call('del', 'a')\" 1 a";
    for request in [format!("EVAL_RO {write}"), format!("EVAL \"#!lua flags=no-writes\\n{}", &write[1..])] {
        assert!(connection.say(&request).starts_with("-ERR Write commands are not allowed"), "{request}");
    }
    assert_eq!(connection.say("SET a 1; EVAL_RO \"return redis.call('get', 'a')\" 1 a"), "+OK $1 1");
}

#[test]
fn a_transaction_has_the_script_that_a_hash_named_when_it_was_queued() {
    let mut connection = Connection::logged_in();
    let hash = load(&mut connection, "return redis.call('incrby', KEYS[1], 7)");
    assert_eq!(
        connection.say(&format!("MULTI; INCR a; EVALSHA {hash} 1 a; EXEC")),
        "+OK +QUEUED +QUEUED *2 :1 :8"
    );
    let replies = connection.say(&format!("MULTI; INCR a; EVALSHA {} 1 a; EXEC; GET a", "0".repeat(40)));
    assert!(
        replies.contains("-NOSCRIPT") && replies.contains("-EXECABORT") && replies.ends_with("$1 8"),
        "{replies}"
    );
}

#[test]
fn to_once_a_scripts_hash_and_its_source_are_the_same_command() {
    let (mut connection, source) = (Connection::logged_in(), "return {map = {n = redis.call('incr', 'a')}}");
    let unknown = connection.say(&format!("ONCE a t EVALSHA {} 1 a", "0".repeat(40)));
    assert_eq!(unknown, "-NOSCRIPT No matching script.");
    let hash = load(&mut connection, source);
    let [by_source, by_hash] = [format!("EVAL \"{source}\" 1 a"), format!("EVALSHA {hash} 1 a")];
    assert_eq!(connection.say(&format!("ONCE a t {by_source}; ONCE a t {by_hash}")), "*2 $1 n :1 *2 $1 n :1");
    for script in [&by_hash, &by_source] {
        assert!(connection.say(&format!("MULTI; ONCE a u; {script}; EXEC")).ends_with("*2 $1 n :2"));
    }
    connection.say("HELLO 3");
    assert_eq!(connection.say(&format!("ONCE a t {by_hash}; GET a")), "%1 $1 n :1 $1 2");
}

#[test]
fn none_runs_before_the_finalize() {
    let mut connection = Connection { features: Features::unfinalized(), ..Connection::logged_in() };
    for command in ["EVAL return 0", "EVALSHA_RO 0 0", "SCRIPT LOAD return", "ONCE a token EVAL return 1 a"] {
        assert!(connection.say(command).ends_with("waits for `ebb upgrade --finalize`"), "{command}");
    }
    connection.features.commit(Feature::FORMAT);
    assert_eq!(connection.say("EVAL return 0"), "$-1");
}

#[test]
fn time_is_the_shards() {
    let mut connection = Connection::logged_in();
    (connection.now.millis, connection.now.unix_offset_millis) = (5000, 1_000_250);
    assert_eq!(eval(&mut connection, "return redis.call('time')", &[]), "*2 $4 1005 $6 250000");
}
