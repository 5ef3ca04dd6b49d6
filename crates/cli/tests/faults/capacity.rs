//! A cluster that has reached its `volumeSize`.

use std::time::Duration;

use ebb_check::{CallError, Client, Value};

use crate::support::{Ebb, PATIENCE, eventually, items, number};

const SPEC: &str = "members: 3, coordinators: 3, shards: 4";
const VALUE: [u8; 32 << 10] = [b'v'; 32 << 10];

fn set(client: &mut Client, key: usize) -> Result<Value, CallError> {
    client.call(&[b"SET".as_slice(), key.to_string().as_bytes(), &VALUE])
}

/// Writes new keys from `first` on, and returns the one that is refused.
fn fill(client: &mut Client, first: usize) -> usize {
    let mut next = first;
    eventually("a refusal", || match set(client, next) {
        Err(CallError::Refused(error)) if error.contains("OOM") => Some(next),
        reply => {
            next += usize::from(reply.is_ok());
            None
        }
    })
}

#[test]
fn a_full_member_refuses_more_data_until_keys_are_deleted_or_it_is_given_room() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", &format!("{SPEC}, volumeSize: 2MiB"));
    let connect = |patience| Client::connect(&ebb.endpoint("db")).unwrap().with_patience(patience);
    let (mut hasty, mut patient) = (connect(Duration::ZERO), connect(PATIENCE));

    let refused = fill(&mut hasty, 0);
    assert!(refused * VALUE.len() >= 2_000_000, "only {refused} values fitted");
    eventually("status to say so", || ebb.ok("status db").contains("volumeSize is reached").then_some(()));
    assert_eq!(patient.call(&["GET", &refused.to_string()]), Ok(Value::Null));
    assert_eq!(patient.call(&["GET", "0"]), Ok(Value::Bulk(VALUE.into())));

    for key in 0..refused / 2 {
        assert_eq!(patient.call(&["DEL", &key.to_string()]), Ok(Value::Integer(1)));
    }
    assert!(set(&mut patient, refused).is_ok());

    let refused = fill(&mut hasty, refused + 1);
    ebb.apply("db", &format!("{SPEC}, volumeSize: 1GiB"));
    assert!(set(&mut patient, refused).is_ok());
    ebb.wait("db");
    assert!(!ebb.ok("status db").contains("refused"));
}

#[test]
fn a_transaction_is_refused_whole_unless_it_only_reads_and_deletes() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 3, coordinators: 3, shards: 1, volumeSize: 1KiB");
    let mut client = Client::connect(&ebb.endpoint("db")).unwrap().with_patience(Duration::ZERO);
    fill(&mut client, 0);
    eventually("the data to be counted", || {
        items(&ebb.status("db")["members"]).iter().all(|it| number(&it["freeBytes"]) == 0).then_some(())
    });

    let mixed = client.transaction(&[&["DEL", "0"][..], &["INCR", "{0}count"]]);
    assert!(matches!(&mixed, Err(CallError::Refused(error)) if error.contains("OOM")), "{mixed:?}");
    let replies = client.transaction(&[["EXISTS", "{0}count"], ["DEL", "0"]]);
    assert_eq!(replies, Ok(Value::Array(vec![Value::Integer(0), Value::Integer(1)])));
}
