//! What `write-collections` leaves after both of its rounds.

use ebb_check::{Connection, Value};

pub const KEYS: [&str; 7] = ["{c}hash", "{c}set", "{c}zset", "{c}list", "{c}long", "{c}lasting", "{c}paid"];
const LATER: &str = "4102444800000";

pub fn check(db: &mut Connection) {
    let mut read = |line: &str| words(db.call(&Vec::from_iter(line.split(' '))).unwrap());
    let long = Vec::from_iter((1..=500).map(|it| it.to_string())).join(" ");
    for (line, expected) in [
        ("HLEN {c}hash", "5"),
        ("HMGET {c}hash kept changed removed lasting added", "1 2 nil 1 1"),
        // The last word is the empty field's name.
        ("HGET {c}hash ", r"\x00\xff"),
        ("HPEXPIRETIME {c}hash FIELDS 3 kept lasting added", &format!("-1 {LATER} {LATER}")),
        ("SCARD {c}set", "2"),
        ("SMISMEMBER {c}set kept removed added", "1 0 1"),
        ("ZRANGE {c}zset 0 -1 WITHSCORES", "lowest -inf kept 1.5 changed 2.25"),
        ("LRANGE {c}list 0 -1", "added kept kept"),
        ("LRANGE {c}long 0 -1", &long),
        ("SMEMBERS {c}lasting", "kept"),
        ("PEXPIRETIME {c}lasting", LATER),
        ("PEXPIRETIME {c}hash", "-1"),
        ("EXISTS {c}removed", "0"),
        ("HGETALL {c}paid", "count 4"),
    ] {
        assert_eq!(read(line), expected, "{line}");
    }
}

/// Each repeat gets its first reply. [`check`] then shows that none has run again.
pub fn check_tokens(db: &mut Connection) {
    const SCRIPT: &str = "return {redis.call('HINCRBY', KEYS[1], 'count', 1), 'paid'}";
    let mut call = |command: &[&str]| words(db.call(command).unwrap());
    for (round, of_script, of_transaction) in [("first", "1 paid", "OK 2"), ("second", "3 paid", "OK 4")] {
        let (script, transaction) = (format!("script-{round}"), format!("transaction-{round}"));
        assert_eq!(call(&["ONCE", "{c}paid", &script, "EVAL", SCRIPT, "1", "{c}paid"]), of_script);
        call(&["MULTI"]);
        call(&["ONCE", "{c}paid", &transaction]);
        call(&["HINCRBY", "{c}paid", "count", "1"]);
        assert_eq!(call(&["EXEC"]), of_transaction);
    }
}

fn words(reply: Value) -> String {
    match reply {
        Value::Status(text) | Value::Error(text) => text,
        Value::Integer(number) => number.to_string(),
        Value::Bulk(bytes) => bytes.escape_ascii().to_string(),
        Value::Null => "nil".into(),
        Value::Array(items) => Vec::from_iter(items.into_iter().map(words)).join(" "),
    }
}
