//! Watches that are lost between gateways.

use ebb_check::{Connection, Endpoint, Value};

use super::{Machine, call};
use crate::support::{Ebb, PATIENCE, eventually};

fn transaction(connection: &mut Connection, key: &str) -> Value {
    call(connection, "MULTI");
    call(connection, &format!("INCR {key}"));
    call(connection, "EXEC")
}

#[test]
fn a_watch_that_dies_with_one_stops_a_transaction_on_its_slot_at_any_other_gateway() {
    let ebb = Ebb::with_three_members(4);
    let url = ebb.endpoint("db");
    let (mut first, second) =
        (Machine::serving(&ebb, "one", "default"), Machine::serving(&ebb, "two", "default"));
    let mut watcher = first.log_in("default", &url).unwrap();
    eventually("the watch", || {
        (call(&mut watcher, "WATCH watched") == Value::Status("OK".into())).then_some(())
    });
    first.process = None;

    let at_the_second = || second.log_in("default", &url).unwrap();
    let at_a_host = || {
        let endpoint = Endpoint::parse(&url).unwrap();
        let mut connection = Connection::open(crate::support::gateways(&url)[0], PATIENCE).unwrap();
        connection.call(&["AUTH", "default", &endpoint.password]).unwrap();
        connection
    };
    for connect in [&at_the_second as &dyn Fn() -> Connection, &at_a_host] {
        eventually("a transaction on another slot", || {
            matches!(transaction(&mut connect(), "other"), Value::Array(_)).then_some(())
        });
        // Only a gateway's first try is sure to be refused, however late it comes. Slow holders get the same refusal.
        let reply = transaction(&mut connect(), "watched");
        assert!(format!("{reply:?}").contains("may have left a watch"), "{reply:?}");
    }
    assert_eq!(call(&mut at_the_second(), "GET watched"), Value::Null);
}
