//! What a gateway does for redis-py alone.

use std::thread::sleep;
use std::time::{Duration, Instant};

use ebb_check::{Connection, Endpoint, Value};

use super::gateways::map_at;
use crate::support::{eventually, gateways, log_in, log_in_as_proxy};

const NOTICES: &[u8] = b"CLIENT MAINT_NOTIFICATIONS ON\r\n";
const NAME: &[u8] = b"CLIENT SETINFO LIB-NAME redis-py\r\n";
const UNFINISHED: &[u8] = b"INCR k\r\nINCR k\r\nINCR";

/// Awaits the replies to each part before it sends the next.
fn greeted(mut connection: Connection, parts: &[&[&[u8]]]) -> Connection {
    for part in parts {
        connection.send_bytes(&part.concat()).unwrap();
        part.iter().for_each(|_| drop(connection.receive().unwrap()));
    }
    connection
}

/// The send stalls after these bytes, of which the first two requests are whole.
fn assert_nothing_runs(url: &str, mut connection: Connection, start: &[u8]) {
    connection.send_bytes(start).unwrap();
    for reply in [(); 2].map(|()| connection.receive().unwrap()) {
        assert!(!matches!(reply, Value::Integer(_)), "its start has run");
        assert!(matches!(reply, Value::Error(error) if error.starts_with("UNCERTAIN not run")));
    }
    assert_eq!(log_in_as_proxy(url).call(&["INCR", "k"]).unwrap(), Value::Integer(1));
}

#[test]
fn the_blocking_clients_pipeline_is_answered_as_it_arrives() {
    let (_ebb, url) = super::small_cluster();
    let mut connection = greeted(log_in_as_proxy(&url), &[&[NOTICES, NAME]]);
    connection.send_bytes(b"INCR k\r\nINCR k\r\nINCR").unwrap();
    assert_eq!([(); 2].map(|()| connection.receive().unwrap()), [1, 2].map(Value::Integer));
}

#[test]
fn nothing_runs_of_an_unfinished_pipeline_of_an_old_version_which_may_have_a_timeout() {
    let (_ebb, url) = super::small_cluster();
    let connection = greeted(log_in_as_proxy(&url), &[&[NAME, b"CLIENT SETINFO LIB-VER 7.4.1\r\n"]]);
    assert_nothing_runs(&url, connection, UNFINISHED);
}

#[test]
fn the_asyncio_clients_pipeline_is_refused_whole_if_it_arrives_too_slowly() {
    let (_ebb, url) = super::small_cluster();
    let mut connection =
        greeted(log_in_as_proxy(&url), &[&[NOTICES], &[NAME, b"CLIENT SETINFO LIB-VER 8.0.0\r\n"]]);
    let began = Instant::now();
    connection.send_bytes(b"INCR k\r\nINCR k\r\nINCR").unwrap();
    let first = connection.receive().unwrap();
    assert!(began.elapsed() < Duration::from_secs(5));
    sleep(Duration::from_secs(1));
    connection.send_bytes(b" k\r\n").unwrap();
    for reply in [first, connection.receive().unwrap(), connection.receive().unwrap()] {
        assert!(matches!(reply, Value::Error(error) if error.starts_with("UNCERTAIN not run")));
    }
    assert_eq!(connection.call(&["INCR", "k"]).unwrap(), Value::Integer(1));
}

#[test]
fn nothing_runs_of_an_unfinished_pipeline_of_the_asyncio_client_with_its_name_turned_off() {
    let (_ebb, url) = super::small_cluster();
    let connection = greeted(log_in_as_proxy(&url), &[&[NOTICES]]);
    assert_nothing_runs(&url, connection, UNFINISHED);
}

/// A send that stalls between two requests looks like a whole pipeline, and an unknown library may not resend at all. So
/// the start runs, and then the client's send times out.
#[test]
fn a_stalled_pipeline_that_is_sent_again_counts_once_with_tokens() {
    let (_ebb, url) = super::small_cluster();
    // Only a library that doesn't greet as the asyncio client does has the start of an unfinished pipeline run.
    let unknown: &[&[&[u8]]] = &[&[b"CLIENT SETINFO LIB-NAME shop\r\n"]];
    for (key, greeting, unfinished) in [("b", unknown, "ONCE"), ("a", &[&[NOTICES], &[NAME]], "")] {
        let requests =
            |count| String::from_iter((1..=count).map(|token| format!("ONCE {key} {token} INCR {key}\r\n")));
        for (count, rest) in [(2, unfinished), (3, "")] {
            let mut connection = greeted(log_in_as_proxy(&url), greeting);
            connection.send_bytes((requests(count) + rest).as_bytes()).unwrap();
            (1..=count).for_each(|number| assert_eq!(connection.receive().unwrap(), Value::Integer(number)));
        }
    }
}

#[test]
fn ioredis_with_no_name_is_not_taken_for_the_asyncio_client() {
    let (_ebb, url) = super::small_cluster();
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    let login = format!("auth proxy {password}\r\n");
    let connection = Connection::open(address, Duration::from_secs(30)).unwrap();
    let mut connection = greeted(connection, &[&[login.as_bytes()], &[NOTICES]]);
    connection.send_bytes(b"INCR k\r\nINCR k\r\nINCR").unwrap();
    assert_eq!([(); 2].map(|()| connection.receive().unwrap()), [1, 2].map(Value::Integer));
}

#[test]
fn every_map_of_redis_py_names_the_endpoint_and_no_other_clients_does() {
    let (_ebb, url) = super::small_cluster();
    let endpoint = Endpoint::parse(&url).unwrap().address;
    let all = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    for address in all.into_iter().chain([endpoint]) {
        let mut redis_py = greeted(log_in(address, &url), &[&[NAME]]);
        eventually("the endpoint in the map", || {
            let nodes = super::gateways::first_range(&mut redis_py, &[1, 10]);
            // Its main port, or the first side port of a group.
            let ports = [0, 1, 11, 21].map(|offset| endpoint.port() + offset);
            nodes[1..]
                .iter()
                .any(|node| node.ip() == endpoint.ip() && ports.contains(&node.port()))
                .then_some(())
        });
        assert!(!map_at(&mut log_in(address, &url)).contains(&endpoint));
    }
}
