//! A cluster that has reached its `volumeSize`.

use std::sync::LazyLock;
use std::time::Duration;

use ebb_check::{CallError, Client, Connection, Value};

use crate::support::{Ebb, PATIENCE, eventually, log_in_at, noise, number, text};

const SPEC: &str = "members: 3, coordinators: 3, shards: 1";
static VALUE: LazyLock<Vec<u8>> = LazyLock::new(|| noise(0, 32 << 10).into());

fn set(key: usize) -> [Vec<u8>; 3] {
    ["SET".into(), key.to_string().into(), VALUE.clone()]
}

fn is_refusal(reply: &Value) -> bool {
    matches!(reply, Value::Error(error) if error.starts_with("OOM "))
}

/// Unlike a [`Client`], it retries nothing.
fn connect_to_primary(ebb: &Ebb) -> Connection {
    log_in_at(&ebb.pod(text(&ebb.list("shards db")[0]["primary"])), &ebb.endpoint("db"))
}

/// Writes new keys from `next` on, and returns the first that is refused.
fn fill(primary: &mut Connection, mut next: usize) -> usize {
    eventually("a refusal", || {
        let reply = primary.call(&set(next)).unwrap();
        next += usize::from(reply == Value::Status("OK".into()));
        is_refusal(&reply).then_some(next)
    })
}

#[test]
fn a_full_member_refuses_more_data_until_keys_are_deleted_or_it_is_given_room() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", &format!("{SPEC}, volumeSize: 2MiB"));
    let mut client = Client::connect(&ebb.endpoint("db")).unwrap().with_patience(PATIENCE);
    let mut primary = connect_to_primary(&ebb);

    let refused = fill(&mut primary, 0);
    assert!(refused * VALUE.len() >= 2_000_000, "only {refused} values fitted");
    assert!(ebb.ok("status db").contains("volumeSize is reached"));
    assert_eq!(client.call(&["GET", &refused.to_string()]), Ok(Value::Null));
    assert_eq!(client.call(&["GET", "0"]), Ok(Value::Bulk(VALUE.clone())));

    for key in 0..refused / 2 {
        assert_eq!(client.call(&["DEL", &key.to_string()]), Ok(Value::Integer(1)));
    }
    assert_eq!(client.call(&set(refused)), Ok(Value::Status("OK".into())));

    let refused = fill(&mut primary, refused + 1);
    ebb.apply("db", &format!("{SPEC}, volumeSize: 1GiB"));
    assert_eq!(client.call(&set(refused)), Ok(Value::Status("OK".into())));
    ebb.wait("db");
    assert!(!ebb.ok("status db").contains("refused"));
}

#[test]
fn a_transaction_is_refused_whole_unless_it_only_reads_and_deletes() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", &format!("{SPEC}, volumeSize: 1KiB"));
    let mut primary = connect_to_primary(&ebb);
    fill(&mut primary, 0);
    let mut transaction = |first: [&str; 2], second: [&str; 2]| {
        [&["MULTI"][..], &first, &second].iter().for_each(|words| drop(primary.call(words).unwrap()));
        primary.call(&["EXEC"]).unwrap()
    };

    assert!(is_refusal(&transaction(["DEL", "0"], ["INCR", "{0}count"])));
    let replies = transaction(["EXISTS", "{0}count"], ["DEL", "0"]);
    assert_eq!(replies, Value::Array(vec![Value::Integer(0), Value::Integer(1)]));
}

/// Writes under one hash tag until `count` values are in, or one is refused. Returns whether one was.
fn fill_tag(client: &mut Client, count: usize) -> bool {
    (0..count).any(|key| match client.call(&[b"SET", format!("{{tag}}{key}").as_bytes(), &VALUE]) {
        Err(CallError::Refused(error)) if error.contains("OOM") => true,
        reply => reply.map(|_| false).unwrap(),
    })
}

#[test]
fn one_full_hash_tag_refuses_no_other_key() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 3, coordinators: 3, shards: 8, volumeSize: 8MiB");
    let mut client = Client::connect(&ebb.endpoint("db")).unwrap().with_patience(Duration::from_secs(3));
    assert!(fill_tag(&mut client, 100_000));
    // An eighth of these are in the tag's own shard.
    for key in 0..200 {
        assert_eq!(client.call(&["SET", &format!("other{key}"), "v"]), Ok(Value::Status("OK".into())));
    }
    assert!(fill_tag(&mut client, 1));
}

#[test]
fn a_shard_of_over_half_the_volume_is_rebuilt_on_its_emptied_member() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", &format!("{SPEC}, volumeSize: 8MiB"));
    let mut client = Client::connect(&ebb.endpoint("db")).unwrap().with_patience(PATIENCE);
    assert!(!fill_tag(&mut client, (6 << 20) / VALUE.len()));
    eventually("its size to be known", || {
        (number(&ebb.status("db")["members"][2]["bytes"]) > 5 << 20).then_some(())
    });
    ebb.ok("chaos wipe db-3");
    eventually("a copy", || (number(&ebb.status("db")["drain"]["bytesMoved"]) > 5 << 20).then_some(()));
    ebb.wait("db");
}
