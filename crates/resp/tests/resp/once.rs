//! `ONCE` as a client sees it.

use crate::support::Connection;

const OTHER_COMMAND: &str = "-ERR this token of ONCE was used with another command";

#[test]
fn a_repeat_gets_the_first_reply_even_after_its_key_is_deleted() {
    let mut client = Connection::logged_in();
    assert_eq!(client.say("ONCE k a INCRBY k 5;ONCE k b INCRBY k 5;once k a incrby k 5"), ":5 :10 :5");
    assert_eq!(client.say("DEL k;ONCE k b INCRBY k 5;GET k"), ":1 :10 $-1");
    assert_eq!(client.say("ONCE k c SET k v NX;ONCE k c SET k v NX"), "+OK +OK");
}

#[test]
fn a_token_belongs_to_its_key_and_to_one_command() {
    let mut client = Connection::logged_in();
    assert_eq!(client.say("ONCE {k}a bc INCR k;ONCE {k}ab c INCR k;ONCE k bc INCR k"), ":1 :2 :3");
    assert_eq!(client.say("ONCE k t MSET {k}a bc"), "+OK");
    for other in ["MSET {k}a bd", "MSET {k}ab c", "SET {k}a bc"] {
        assert_eq!(client.say(&format!("ONCE k t {other}")), OTHER_COMMAND);
    }
    assert_eq!(client.say("MGET {k}a {k}ab"), "*2 $2 bc $-1");
}

#[test]
fn a_refusal_is_not_remembered_but_the_error_of_a_command_that_ran_is() {
    let mut client = Connection::logged_in();
    for wrong in
        ["", "INCR other", "INCRBY k x", "INCR", "PING", "NOSUCH k", "ONCE k u INCR k", "SET k v NX XX"]
    {
        assert!(client.say(&format!("ONCE k t {wrong}")).starts_with('-'), "{wrong}");
    }
    assert_eq!(client.call(&[b"ONCE", b"k", b"", b"INCR", b"k"]), "-ERR the token of ONCE is empty");
    assert!(client.tokens.is_empty() && client.keys.is_empty());
    let error = "-ERR value is not an integer or out of range";
    assert_eq!(
        client.say("SET k x;ONCE k t INCR k;SET k 1;ONCE k t INCR k"),
        format!("+OK {error} +OK {error}")
    );
}

#[test]
fn a_transaction_runs_once_and_its_repeat_may_speak_the_other_version() {
    let mut client = Connection::logged_in();
    client.call(&[b"SET", b"{k}odd", b"\r\n$-1\r\n"]);
    let transaction = "MULTI;ONCE k t;INCR k;MGET {k}none {k}odd;EXEC";
    let replies = |null| format!("+OK +QUEUED +QUEUED +QUEUED *3 +OK :1 *2 {null} $7  $-1");
    assert_eq!(client.say(transaction), replies("$-1"));
    client.say("HELLO 3");
    assert_eq!(client.say(transaction), replies("_"));
    assert!(client.say("MULTI;ONCE k t;INCR k;EXEC").ends_with(OTHER_COMMAND));
    assert!(client.say("MULTI;INCR k;ONCE k u;EXEC").ends_with("previous errors."));
    assert!(client.say("MULTI;ONCE other u;INCR k;EXEC").contains("-CROSSSLOT"));
    assert_eq!(client.say("GET k"), "$1 1");
}

#[test]
fn a_lone_command_and_a_transaction_of_it_are_not_repeats_of_each_other() {
    let mut client = Connection::logged_in();
    assert_eq!(client.say("ONCE k lone INCR k"), ":1");
    assert!(client.say("MULTI;ONCE k lone;INCR k;EXEC").ends_with(OTHER_COMMAND));
    assert!(client.say("MULTI;ONCE k together;INCR k;EXEC").ends_with("*2 +OK :2"));
    assert!(client.say("ONCE k together INCR k").ends_with(OTHER_COMMAND));
}

#[test]
fn commands_in_a_transaction_may_each_have_a_token() {
    let mut client = Connection::logged_in();
    assert_eq!(client.say("ONCE k a INCR k"), ":1");
    let replies = client.say("MULTI;ONCE k a INCR k;ONCE k b INCR k;ONCE k b INCR k;INCR k;EXEC");
    assert!(replies.ends_with("*4 :1 :2 :2 :3"), "{replies}");
}

#[test]
fn a_reply_that_is_too_large_to_remember_changes_nothing() {
    let mut client = Connection::logged_in();
    client.call(&[b"SET", b"k", &vec![b'v'; 8 << 20]]);
    assert!(client.say("MULTI;ONCE k t;GET k;GETDEL k;EXEC").ends_with("it may have 9 MiB"));
    assert!(client.tokens.is_empty() && client.keys.len() == 1);
    let first = client.say("ONCE k t GETDEL k");
    assert!(first.starts_with("$8388608 v") && client.say("ONCE k t GETDEL k") == first);
}
