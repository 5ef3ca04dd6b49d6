//! Deadlines and `WATCH`, on a clock that the test moves. A comparison with a real server covers the rest.

use crate::support::Connection;

#[test]
fn a_key_lasts_through_its_deadline_and_edits_keep_that() {
    let mut client = Connection::logged_in();
    assert_eq!(
        client.say("SET k 1 PX 1500;INCR k;APPEND k 0;SETRANGE k 0 3;INCRBYFLOAT k .5"),
        "+OK :2 :2 :2 $4 30.5"
    );
    client.now.millis = 1001;
    assert_eq!(client.say("SET k v KEEPTTL;PTTL k;TTL k"), "+OK :499 :0");
    client.now.millis = 1500;
    assert_eq!(client.say("SET k w NX;PTTL k"), "$-1 :0");
    client.now.millis = 1501;
    assert_eq!(client.say("PERSIST k;TTL k;INCR k;TTL k"), ":0 :-2 :1 :-1");
}

#[test]
fn unix_times_go_through_the_shards_offset_and_lives_do_not() {
    let mut client = Connection::logged_in();
    (client.now.millis, client.now.unix_offset_millis) = (5000, 60_000);
    assert_eq!(client.say("SET k v EXAT 70;PTTL k;PEXPIRETIME k"), "+OK :5000 :70000");
    client.now.unix_offset_millis = 90_000;
    assert_eq!(client.say("PTTL k;EXPIRETIME k;EXPIREAT k 95;EXISTS k"), ":5000 :100 :1 :0");
    let latest = i64::MAX;
    assert_eq!(client.say(&format!("SET k v PXAT {latest};PEXPIRETIME k")), format!("+OK :{latest}"));
}

#[test]
fn a_token_outlives_its_key_and_a_repeat_does_not_renew_the_deadline() {
    let mut client = Connection::logged_in();
    for (millis, left) in [(0, 100), (60, 40), (200, -2)] {
        client.now.millis = millis;
        assert_eq!(client.say("ONCE k t SET k v NX PX 100;PTTL k"), format!("+OK :{left}"));
    }
}

#[test]
fn a_watch_notices_a_reversed_change_and_an_expiry_but_no_other_key() {
    let mut client = Connection::logged_in();
    let mut passes = |between: &str, millis| {
        client.say(&format!("SET k v PX 10;WATCH k;{between}"));
        client.now.millis += millis;
        client.say("MULTI;EXEC") == "+OK *0"
    };
    assert!(passes("SET {k}other v;SET k w NX;GET k", 10) && passes("DEL k;UNWATCH", 0));
    assert!(
        !passes("SET k w KEEPTTL;SET k v KEEPTTL", 0)
            && !passes("PING", 11)
            && !passes("PERSIST k;WATCH k", 0)
    );
    client.say("PEXPIRE k 1");
    client.now.millis += 2;
    assert_eq!(client.say("WATCH k;DEL k;MULTI;EXEC"), "+OK :0 +OK *0");
    assert!(client.say("WATCH k;MULTI;SET elsewhere v;EXEC").contains("-CROSSSLOT"));
}

#[test]
fn an_abort_leaves_the_token_unused_and_a_repeat_ignores_the_watch() {
    let mut client = Connection::logged_in();
    let mut run = |between: &str| client.say(&format!("WATCH k;{between};MULTI;ONCE k t;INCR k;EXEC"));
    assert!(run("SET k 5").ends_with("*-1"));
    assert!(run("PING").ends_with("*2 +OK :6") && run("SET k 9").ends_with("*2 +OK :6"));
}

#[test]
fn only_the_proxy_user_names_keys_of_several_slots_and_only_outside_a_transaction() {
    let mut client = Connection::logged_in();
    assert!(client.say("SET a 1;SET b 22;SET {a}2 3;MGET a b").contains("-CROSSSLOT"));
    client.say("AUTH proxy secret");
    assert_eq!(client.say("MGET a b c {a}2 b"), "*5 $1 1 $2 22 $-1 $1 3 $2 22");
    assert!(client.say("HELLO 3;MGET c a").ends_with("*2 _ $1 1"));
    for refused in ["MULTI;DEL a b;EXEC", "ONCE a t DEL a b", "MSET a 1 b 2", "WATCH a b"] {
        assert!(client.say(refused).contains("-CROSSSLOT"), "{refused}");
    }
    assert_eq!(client.say("EXISTS a b c a;UNLINK a c;DEL a b b {a}2"), ":3 :1 :2");
}

#[test]
fn a_short_request_cannot_write_much() {
    let mut client = Connection::logged_in();
    assert!(client.say("SETRANGE k 8388608 x").starts_with("-ERR string exceeds"));
    let five = String::from_iter((0..5).map(|key| format!("SETRANGE {{k}}{key} 8388607 x;")));
    assert!(client.say(&format!("MULTI;{five}EXEC")).contains("-ERR request writes too much"));
    assert!(client.keys.is_empty());
    assert!(client.say(&format!("MULTI;{}EXEC", "SETRANGE k 8388607 x;".repeat(5))).ends_with(":8388608"));
}

#[test]
fn a_refused_watch_aborts_the_next_transaction_alone() {
    let mut client = Connection::logged_in();
    for other in [b"elsewhere".to_vec(), vec![b'k'; 17 << 10], vec![b'k'; 9 << 20]] {
        for (transaction, replies) in [("MULTI;SET k v;EXEC", "+OK +QUEUED *-1"), ("MULTI;EXEC", "+OK *-1")] {
            assert!(client.call(&[b"WATCH", b"k", &other]).starts_with('-'));
            assert_eq!(client.say(transaction), replies);
        }
        assert_eq!(client.say("MULTI;EXISTS k;EXEC"), "+OK +QUEUED *1 :0");
    }
}

#[test]
fn a_repeat_is_never_told_that_it_aborted() {
    for write in ["ONCE k t;INCR k", "ONCE k t INCR k"] {
        for watch in ["WATCH k;SET k 7", "WATCH k elsewhere"] {
            let mut client = Connection::logged_in();
            let watched = format!("{watch};MULTI;{write};EXEC");
            assert!(client.say(&watched).ends_with("*-1"));
            assert!(client.say(&format!("DEL k;MULTI;{write};EXEC")).ends_with(":1"));
            assert!(client.say(&watched).ends_with(":1"));
            assert!(client.say(&format!("{watch};MULTI;ONCE k t INCR k;INCR k;EXEC")).ends_with("*-1"));
        }
    }
}
