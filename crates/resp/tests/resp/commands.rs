//! What is Ebb's own. The `ebb` crate's tests compare the replies on keys with those of a real Redis server.

use std::collections::BTreeSet;

use bytes::BytesMut;
use ebb_protocol::operation::Outcome;
use ebb_resp::Protocol;

use crate::support::{Connection, readable};

#[test]
fn nothing_is_told_or_changed_without_the_password() {
    let mut connection = Connection::default();
    for command in
        ["GET k", "SET k v", "PING", "INFO", "CLUSTER SLOTS", "COMMAND", "SCAN 0", "MULTI", "HELLO 3"]
    {
        assert!(connection.say(command).starts_with("-NOAUTH"), "{command}");
    }
    for attempt in ["AUTH guess", "AUTH secre", "AUTH ''", "AUTH root secret", "HELLO 3 AUTH default guess"] {
        assert!(connection.say(attempt).starts_with("-WRONGPASS"), "{attempt}");
        assert!(connection.say("GET k").starts_with("-NOAUTH"));
    }
    assert_eq!(connection.say("AUTH default secret; GET k"), "+OK $-1");
    assert_eq!(Connection::default().say("AUTH '' secret; GET k"), "+OK $-1");
    assert!(connection.say("RESET; GET k").starts_with("+RESET -NOAUTH"));
}

#[test]
fn each_reply_uses_the_protocol_version_in_force_for_its_request() {
    let replies =
        Connection::logged_in().say("GET k; HELLO 3; GET k; MGET k; CONFIG GET appendonly; HELLO 2; GET k");
    assert!(replies.starts_with("$-1 %7 $6 server"), "{replies}");
    assert!(replies.contains("modules *0 _ *1 _ %1 $10 appendonly $3 yes *14 "), "{replies}");
    assert!(replies.ends_with("$-1"), "{replies}");
}

#[test]
fn ifeq_sets_only_over_the_expected_value() {
    let mut connection = Connection::logged_in();
    assert_eq!(connection.say("SET k a IFEQ a; SET k a; SET k b IFEQ x; SET k b IFEQ a"), "$-1 +OK $-1 +OK");
    assert_eq!(connection.say("SET k c IFEQ x GET; SET k c IFEQ b GET; GET k"), "$1 b $1 b $1 c");
}

#[test]
fn what_ebb_lacks_is_refused_by_name_and_aborts_a_transaction() {
    for command in [
        "BLPOP k 0",
        "XADD k * f v",
        "SET k v IFNE w",
        "FCALL x 0",
        "PUBLISH k v",
        "CLUSTER FAILOVER",
        "CONFIG SET save x",
    ] {
        let mut connection = Connection::logged_in();
        let reply = connection.say(command);
        assert!(reply.starts_with("-ERR") && reply.contains("Ebb does not support"), "{reply}");
        assert!(connection.say(&format!("MULTI; SET k v; {command}; EXEC")).contains("-EXECABORT"));
        assert!(connection.keys.is_empty());
    }
}

#[test]
fn a_clients_bytes_cannot_add_a_line_to_an_error() {
    let reply = Connection::logged_in().feed(&crate::support::request(&["x\r\n+OK\r\n"]));
    assert_eq!(reply.iter().filter(|&&byte| byte == b'\n').count(), 1);
}

#[test]
fn a_scan_returns_each_matching_key_of_every_shard() {
    let mut connection = Connection::logged_in();
    (0..300).for_each(|number| drop(connection.say(&format!("SET key{number} v; SET other{number} v"))));
    let keys = BTreeSet::from_iter((0..300).map(|number| format!("key{number}")));
    assert_eq!(scan(&mut connection, "MATCH key* COUNT 25"), Vec::from_iter(keys));
    (0..30).for_each(|number| drop(connection.say(&format!("SET {{tag}}{number:02} v"))));
    let tagged = Vec::from_iter((0..30).map(|number| format!("{{tag}}{number:02}")));
    assert_eq!(scan(&mut connection, "MATCH {tag}* COUNT 7"), tagged);
    assert_eq!(connection.say("SCAN 18446744073709551615"), "*2 $1 0 *0");
}

#[test]
fn a_scan_returns_every_key_once_and_hides_an_earlier_releases_dedup_records() {
    let mut connection = Connection::logged_in();
    let keys = (0..1500).map(|number| format!("{{a}}{number}")).chain(["{b}".into(), "{c}".into()]);
    let keys = Vec::from_iter(BTreeSet::from_iter(keys));
    keys.iter().for_each(|key| drop(connection.say(&format!("SET {key} v"))));
    let dedup_record = ebb_protocol::old_dedup::old_dedup_key(ebb_protocol::slots::slot_of(b"a"), 1);
    connection.keys.insert(dedup_record.into(), bytes::Bytes::from("v").into());
    assert_eq!(scan(&mut connection, "COUNT 1"), keys);
}

#[test]
fn a_key_that_would_be_hidden_as_an_old_dedup_record_is_never_written() {
    let (mut connection, key) = (Connection::logged_in(), &ebb_protocol::old_dedup::old_dedup_key(7, 1)[..]);
    for name in ["SET", "SETNX", "GETSET", "MSET", "MSETNX", "APPEND", "INCRBY", "INCRBYFLOAT"] {
        assert!(connection.call(&[name.as_bytes(), key, b"1"]).starts_with("-ERR key is reserved"), "{name}");
    }
    assert_eq!(connection.call(&[b"DEL", key]), ":0");
}

#[test]
fn a_page_ends_early_if_its_keys_could_take_long_to_match() {
    let mut connection = Connection::logged_in();
    let keys = Vec::from_iter((10..40).map(|number| format!("{{k}}{number}{}", "a".repeat(16_000))));
    keys.iter().for_each(|key| drop(connection.say(&format!("SET {key} v"))));
    let options = format!("MATCH {{k}}{}* COUNT 1000", "?".repeat(1000));
    assert!(connection.say(&format!("SCAN 0 {options}")).matches("{k}").count() <= 3);
    assert!(scan(&mut connection, &options) == keys);
}

/// The keys that a whole scan returns, sorted.
pub fn scan(connection: &mut Connection, options: &str) -> Vec<String> {
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    loop {
        let page = connection.say(&format!("SCAN {cursor} {options}"));
        cursor = page.split(' ').nth(2).unwrap().into();
        found.extend(page.split(' ').skip(5).step_by(2).map(String::from));
        if cursor == "0" {
            found.sort();
            return found;
        }
    }
}

#[test]
fn the_map_has_one_primary_which_only_tools_see_under_two_names() {
    let mut connection = Connection::logged_in();
    let nodes = connection.say("CLUSTER NODES");
    let nodes = nodes.split_once(' ').unwrap().1;
    let [one, alias, standby, own] = [0, 1, 2, 3].map(|line| &nodes.lines().nth(line).unwrap()[..40]);
    assert!(one != alias && one.starts_with(&format!("{:024x}", 0xabc)));
    let primary = "127.0.0.1:7002@7002 master - 0 0 9 connected";
    let others = format!(
        "{standby} 127.0.0.1:7003@7003 slave {one} 0 0 9 connected\n\
         {own} 127.0.0.1:7001@7001 myself,slave {one} 0 0 9 connected"
    );
    assert_eq!(nodes, format!("{one} {primary} 0-8191\n{alias} {primary} 8192-16383\n{others}"));
    connection.say("CLIENT SETINFO LIB-NAME any");
    let nodes = connection.say("CLUSTER NODES");
    assert_eq!(nodes.split_once(' ').unwrap().1, format!("{one} {primary} 0-16383\n{others}"));
    assert_eq!(
        connection.say("CLUSTER SLOTS"),
        format!("*1 *4 :0 :16383 *3 $9 127.0.0.1 :7002 $40 {one} *3 $9 127.0.0.1 :7003 $40 {standby}")
    );
    assert!(connection.say("CLUSTER SHARDS").starts_with("*1 *4 $5 slots *2 :0 :16383 $5 nodes *2"));
    assert!(connection.say("CLUSTER INFO").contains("cluster_state:ok"));
    assert_eq!(connection.say("CLUSTER MYID; CLUSTER KEYSLOT foo; DBSIZE"), format!("$40 {own} :12182 :42"));

    let (primary, replica) =
        (format!("*3 $9 127.0.0.1 :7002 $40 {one}"), format!("*3 $9 127.0.0.1 :7003 $40 {standby}"));
    assert_eq!(
        connection.say("CLIENT SETNAME ioredis-cluster(refresher); CLUSTER SLOTS"),
        format!("+OK *3 *4 :0 :0 {primary} {replica} *3 :0 :0 {primary} *3 :1 :16383 {primary}")
    );
}

#[test]
fn outcomes_carry_the_codes_that_clients_act_on() {
    for (outcome, start) in [
        (Outcome::Moved { slot: 7, to: "[::1]:7001".parse().unwrap() }, "-MOVED 7 ::1:7001"),
        (Outcome::TryAgain("busy"), "-TRYAGAIN busy"),
        (Outcome::ClusterDown("two zones are down"), "-CLUSTERDOWN two zones are down"),
        (Outcome::Uncertain, "-UNCERTAIN "),
        (Outcome::NoRoom, "-OOM "),
    ] {
        let mut reply = BytesMut::new();
        ebb_resp::encode(&outcome, Protocol::Resp2, &mut reply);
        assert!(readable(&reply).starts_with(start), "{reply:?}");
    }
}

#[test]
fn only_values_count_towards_the_limit_on_a_reply_across_slots() {
    let mut connection = Connection::default();
    assert_eq!(connection.say("AUTH proxy secret;SET one 1"), "+OK +OK");
    for key in "abcdefgh".bytes() {
        assert_eq!(connection.call(&[b"SET", &[key], &vec![key; 8 << 20]]), "+OK");
    }
    assert!(connection.feed(b"MGET a b c d e f g h none\r\n").starts_with(b"*9\r\n$8388608\r\naaa"));
    assert!(connection.say("MGET a b c d e f g h one").starts_with("-ERR reply is too large"));
}
