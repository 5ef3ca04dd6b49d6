//! Limits and passwords, on the real sockets of a member and of the endpoint.

use std::net::SocketAddr;

use ebb_check::{Client, Connection, Endpoint, Value};

use crate::support::{PATIENCE, log_in_at, number, text};

#[test]
fn bad_input_gets_an_error_in_bounded_memory_and_harms_nobody_else() {
    let (ebb, url) = super::small_cluster();
    let Endpoint { address: endpoint, password } = Endpoint::parse(&url).unwrap();
    let members = ebb.member_pods();

    for address in [endpoint, text(&members[0]["address"]).parse().unwrap()] {
        nothing_is_answered_without_the_password(address);
        an_oversized_value_leaves_the_connection_usable(address, &password);
        an_endless_request_is_cut_off(address, &password);
    }
    members.iter().for_each(|pod| ask_for_gigabytes_and_read_none(pod, &url));
    for member in &members {
        let peak = peak_memory(number(&member["pid"]));
        assert!(peak < 400 << 20, "{} took {peak} bytes", member["name"]);
    }

    let mut client = Client::connect(&url).unwrap();
    let (key, value) = (vec![b'k'; 16 << 10], vec![b'v'; 8 << 20]);
    assert_eq!(client.call(&[b"SET".as_slice(), &key, &value]), Ok(Value::Status("OK".into())));
    assert_eq!(client.call(&[b"GET".as_slice(), &key]), Ok(Value::Bulk(value)));
}

fn nothing_is_answered_without_the_password(address: SocketAddr) {
    let mut connection = Connection::open(address, PATIENCE).unwrap();
    assert_error(connection.call(&["AUTH", "guess"]).unwrap(), "WRONGPASS");
    for command in [["GET", "k"], ["CLUSTER", "SLOTS"], ["INFO", "all"]] {
        assert_error(connection.call(&command).unwrap(), "NOAUTH");
    }
}

fn an_oversized_value_leaves_the_connection_usable(address: SocketAddr, password: &str) {
    let mut connection = Connection::log_in(address, password, PATIENCE).unwrap();
    assert_error(connection.call(&[b"SET".as_slice(), b"k", &vec![0; (8 << 20) + 1]]).unwrap(), "too large");
    assert_error(connection.call(&[b"GET".as_slice(), &vec![0; (16 << 10) + 1]]).unwrap(), "too large");
    assert_eq!(connection.call(&["PING"]).unwrap(), Value::Status("PONG".into()));
}

fn an_endless_request_is_cut_off(address: SocketAddr, password: &str) {
    let mut connection = Connection::log_in(address, password, PATIENCE).unwrap();
    let argument = [b"$1048576\r\n".as_slice(), &vec![0; 1 << 20], b"\r\n"].concat();
    connection.send_bytes(b"*100000\r\n$4\r\nMSET\r\n").unwrap();
    (0..40).for_each(|_| connection.send_bytes(&argument).unwrap());
    assert_error(connection.receive().unwrap(), "too large");
    assert!((0..2_000).any(|_| connection.send_bytes(&argument).is_err()), "2 GB were accepted");
}

/// One of the members leads the key, and is asked for it 500 times.
fn ask_for_gigabytes_and_read_none(pod: &serde_json::Value, url: &str) {
    let mut client = Client::connect(url).unwrap();
    client.call(&[b"SET".as_slice(), b"large", &vec![1; 4 << 20]]).unwrap();
    let mut connection = log_in_at(pod, url);
    connection.send_bytes(&b"GET large\r\n".repeat(500)).unwrap();
    connection.receive().unwrap();
    assert_eq!(client.call(&["STRLEN", "large"]), Ok(Value::Integer(4 << 20)));
}

#[track_caller]
fn assert_error(reply: Value, part: &str) {
    assert!(matches!(&reply, Value::Error(message) if message.contains(part)), "{reply:?}");
}

fn peak_memory(pid: u64) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).expect("the member is still running");
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}
