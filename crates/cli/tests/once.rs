//! `ONCE` on real processes: where its tokens go, the room that they take, and when they end.

use ebb_check::{Connection, Value};

use crate::support::{Ebb, eventually, items, log_in_as_proxy, number};

fn count(connection: &mut Connection, key: usize, token: &str) -> Value {
    let key = key.to_string();
    connection.call(&["ONCE", &key, token, "INCR", &key]).unwrap()
}

fn is_oom(reply: &Value) -> bool {
    matches!(reply, Value::Error(error) if error.starts_with("OOM "))
}

#[test]
fn a_token_outlasts_a_split_a_shrink_and_a_restart_of_everything() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 4");
    let mut client = log_in_as_proxy(&ebb.endpoint("db"));
    (0..100).for_each(|key| assert_eq!(count(&mut client, key, "first"), Value::Integer(1)));

    ebb.apply("db", "members: 3, coordinators: 3, shards: 16");
    ebb.ok("delete pods --all");
    (0..100).for_each(|key| assert_eq!(count(&mut client, key, "second"), Value::Integer(2)));
    ebb.wait("db");
    ebb.kill_everything();
    ebb.ok("up");
    ebb.wait("db");

    let mut client = log_in_as_proxy(&ebb.endpoint("db"));
    for key in 0..100 {
        let counts = ["first", "second", "third"].map(|token| count(&mut client, key, token));
        assert_eq!(counts, [1, 2, 3].map(Value::Integer));
    }
}

#[test]
fn tokens_fill_a_cluster_which_still_answers_repeats_and_has_room_again_after_their_window() {
    let spec = |rest| format!("members: 3, coordinators: 3, volumeSize: 2MiB, {rest}");
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", &spec("shards: 1"));
    let mut client = log_in_as_proxy(&ebb.endpoint("db"));
    let value: String = (0..32 << 10).map(|_| rand::random_range('!'..='~')).collect();
    client.call(&["SET", "key", &value]).unwrap();
    assert_eq!(count(&mut client, 0, "early"), Value::Integer(1));
    let mut tokens = (0..).map(|token: u32| token.to_string());
    eventually("a refusal", || {
        let token = tokens.next().unwrap();
        Some(client.call(&["ONCE", "key", &token, "GET", "key"]).unwrap()).filter(is_oom)
    });
    assert_eq!(count(&mut client, 0, "early"), Value::Integer(1));
    assert_eq!(client.call(&["ONCE", "key", "0", "GET", "key"]).unwrap(), Value::Bulk(value.into()));
    assert!(is_oom(&count(&mut client, 0, "refused")));

    // Both keys are in the half that is split off, which has to find its tokens by itself.
    ebb.create("db", &spec("shards: 2, onceWindow: 2s"));
    eventually("their room", || {
        items(&ebb.status("db")["members"]).iter().all(|it| number(&it["bytes"]) < 200_000).then_some(())
    });
    assert_eq!(count(&mut client, 0, "refused"), Value::Integer(2));
    assert_eq!(count(&mut client, 0, "early"), Value::Integer(3));
}
