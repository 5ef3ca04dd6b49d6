//! A cluster that has reached its `volumeSize`.

use ebb_check::{Client, Connection, Value};

use crate::support::{Ebb, PATIENCE, eventually, log_in_at, text};

const SPEC: &str = "members: 3, coordinators: 3, shards: 1";
static VALUE: [u8; 32 << 10] = [b'v'; 32 << 10];

fn set(key: usize) -> [Vec<u8>; 3] {
    ["SET".into(), key.to_string().into(), VALUE.into()]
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
    assert_eq!(client.call(&["GET", "0"]), Ok(Value::Bulk(VALUE.into())));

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
