//! A live gateway gives no client cause to resend a write, and runs nothing that a client has given up on.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use ebb_check::{Connection, Endpoint, Value};

use crate::support::{eventually, gateways, log_in, log_in_as_proxy};

/// That of redis-py, for each send and each reply.
const TIMEOUT: Duration = Duration::from_secs(5);
const MEBIBYTE: usize = 1 << 20;

fn as_redis_py(address: SocketAddr, url: &str, user: &str) -> Connection {
    let mut connection = Connection::open(address, 4 * TIMEOUT).unwrap();
    connection.call(&["AUTH", user, &Endpoint::parse(url).unwrap().password]).unwrap();
    connection.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"]).unwrap();
    connection
}

fn is_error(reply: &Value, start: &str) -> bool {
    matches!(reply, Value::Error(error) if error.starts_with(start))
}

#[test]
fn a_gateway_that_wakes_runs_nothing_from_the_connections_that_were_closed_meanwhile() {
    let (ebb, url) = super::small_cluster();
    let all = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    let mut witnesses = Vec::from_iter(all.iter().map(|&address| log_in(address, &url)));
    let both = |&address: &SocketAddr| [as_redis_py(address, &url, "default"), log_in(address, &url)];
    let mut leavers = Vec::from_iter(all.iter().flat_map(both));
    let mut other = log_in_as_proxy(&url);
    ebb.ok("chaos freeze a-1/gateway b-1/gateway c-1/gateway");
    leavers.iter_mut().for_each(|leaver| leaver.send_bytes(b"SET k old\r\nSET k old\r\n").unwrap());
    thread::sleep(Duration::from_secs(2));
    drop(leavers);
    other.call(&["SET", "k", "new"]).unwrap();

    ebb.ok("chaos heal");
    for witness in &mut witnesses {
        witness.call(&["PING"]).unwrap();
        witness.send_bytes(b"INCR {k}later\r\nGET k\r\n").unwrap();
        assert_eq!([(); 2].map(|()| witness.receive().unwrap())[1].text(), Some("new"));
    }
}

#[test]
fn a_connection_that_is_older_than_a_long_freeze_has_its_next_pipeline_refused_and_then_ends() {
    let (ebb, url) = super::small_cluster();
    let all = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    let [mut early, late] =
        [(); 2].map(|()| Vec::from_iter(all.iter().map(|&address| log_in(address, &url))));
    ebb.ok("chaos freeze a-1/gateway b-1/gateway c-1/gateway");
    // Until every thread has stopped.
    thread::sleep(Duration::from_secs(1));
    let pipeline = b"SET k old\r\nSET k old\r\n";
    early.iter_mut().for_each(|it| it.send_bytes(pipeline).unwrap());
    thread::sleep(Duration::from_secs(6));
    // Several, so that some go to threads that had nothing to do.
    let unaccepted =
        all.iter().cycle().take(12).map(|&address| Connection::open(address, 4 * TIMEOUT).unwrap());
    let mut unaccepted = Vec::from_iter(unaccepted);
    ebb.ok("chaos heal");
    for connection in &mut unaccepted {
        connection.call(&["AUTH", &Endpoint::parse(&url).unwrap().password]).unwrap();
    }
    let mut late = Vec::from_iter(late.into_iter().chain(unaccepted));
    for connection in &mut late {
        assert_eq!(connection.call(&["ECHO", "awake"]).unwrap().text(), Some("awake"));
        connection.send_bytes(pipeline).unwrap();
    }
    for connection in early.iter_mut().chain(&mut late) {
        for reply in [(); 2].map(|()| connection.receive().unwrap()) {
            assert!(is_error(&reply, "UNCERTAIN not run"), "{reply:?}");
        }
        assert!(connection.receive().is_err());
    }
    for &address in &all {
        assert_eq!(as_redis_py(address, &url, "default").call(&["EXISTS", "k"]).unwrap(), Value::Integer(0));
    }
}

#[test]
fn a_client_that_ends_its_stream_with_its_requests_gets_their_replies() {
    let (_ebb, url) = super::small_cluster();
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    let (mut stream, mut replies) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "AUTH {password}\r\nINCR k\r\nINCR k\r\n").unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_string(&mut replies).unwrap();
    assert_eq!(replies, "+OK\r\n:1\r\n:2\r\n");
}

#[test]
fn redis_py_is_answered_in_time_and_read_to_the_end_in_an_outage_even_as_the_user_proxy() {
    let (ebb, url) = super::small_cluster();
    let mut connection = as_redis_py(Endpoint::parse(&url).unwrap().address, &url, "proxy");
    ebb.ok("chaos freeze db-1 db-2 db-3");
    let began = Instant::now();
    assert!(is_error(&connection.call(&["INCR", "k"]).unwrap(), "UNCERTAIN"));
    assert!(began.elapsed() < TIMEOUT);

    // Far more than a window and the sockets' buffers hold, so that the send ends only if the gateway reads ahead.
    let began = Instant::now();
    connection.send_bytes(format!("SET k {}\r\n", "v".repeat(300)).repeat(100_000).as_bytes()).unwrap();
    assert!(began.elapsed() < TIMEOUT);
}

#[test]
fn a_pipeline_that_outgrows_the_backlog_is_refused_from_there_on_and_its_send_ends() {
    let (_ebb, url) = super::small_cluster();
    let (mut connection, value) = (as_redis_py(gateways(&url)[0], &url, "default"), "v".repeat(MEBIBYTE));
    connection.call(&["SET", "{k}in", &value]).unwrap();
    connection.send_bytes(b"INCR k\r\n").unwrap();
    connection.send_bytes("GET {k}in\r\n".repeat(100).as_bytes()).unwrap();
    // A pause between two requests passes for the end, so those start.
    let mut other = log_in_as_proxy(&url);
    eventually("the first to run", || other.call(&["GET", "k"]).unwrap().number());
    thread::sleep(Duration::from_millis(500));
    (0..100).for_each(|_| connection.send(&["SET", "{k}out", &value]).unwrap());
    // The gateway catches up with the sender meanwhile.
    for _ in 0..20 {
        thread::sleep(Duration::from_millis(20));
        connection.send_bytes(b"INCR k\r\n").unwrap();
    }

    let replies = Vec::from_iter((0..221).map(|_| connection.receive().unwrap()));
    assert_eq!(replies[0], Value::Integer(1));
    assert!(replies.iter().any(|reply| is_error(reply, "UNCERTAIN not run")));
    assert!(replies.iter().all(|reply| !is_error(reply, "") || is_error(reply, "UNCERTAIN not run")));
    assert_eq!(connection.call(&["INCR", "k"]).unwrap(), Value::Integer(2));
}

#[test]
fn a_slow_reader_gets_more_replies_than_the_gateway_can_hold() {
    let (_ebb, url) = super::small_cluster();
    let (mut connection, value) = (log_in_as_proxy(&url), "v".repeat(MEBIBYTE));
    connection.call(&["SET", "large", &value]).unwrap();
    // The small replies open the window.
    connection.send_bytes(("PING\r\n".repeat(1100) + &"GET large\r\n".repeat(800)).as_bytes()).unwrap();
    (0..1100).for_each(|_| drop(connection.receive().unwrap()));
    for place in 0..800 {
        assert_eq!(connection.receive().unwrap().text().map(str::len), Some(MEBIBYTE));
        thread::sleep(Duration::from_millis(if place < 50 { 100 } else { 0 }));
    }
}

#[test]
fn no_library_is_redirected_and_no_hosts_gateway_redirects_anyone() {
    let (_ebb, url) = super::small_cluster();
    let all = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    let endpoint = Endpoint::parse(&url).unwrap().address;
    let is_moved = |connection: &mut Connection| is_error(&connection.call(&["GET", "k"]).unwrap(), "MOVED");
    eventually("a redirect", || is_moved(&mut log_in(endpoint, &url)).then_some(()));
    assert!(!is_moved(&mut as_redis_py(endpoint, &url, "default")));
    for address in all {
        assert!(
            !is_moved(&mut log_in(address, &url)) && !is_moved(&mut as_redis_py(address, &url, "default"))
        );
    }
}

#[test]
fn a_library_that_gives_no_name_is_answered_in_time() {
    let (ebb, url) = super::small_cluster();
    let signs = ["CLIENT SETINFO LIB-VER 8", "CLIENT MAINT_NOTIFICATIONS ON"];
    let mut connections = signs.map(|sign| {
        let mut connection = log_in_as_proxy(&url);
        connection.call(&Vec::from_iter(sign.split(' '))).unwrap();
        connection
    });
    ebb.ok("chaos freeze db-1 db-2 db-3");
    let began = Instant::now();
    connections.iter_mut().for_each(|connection| connection.send(&["INCR", "k"]).unwrap());
    assert!(connections.iter_mut().all(|connection| is_error(&connection.receive().unwrap(), "UNCERTAIN")));
    assert!(began.elapsed() < TIMEOUT);
}

#[test]
fn nothing_runs_of_a_pipeline_of_redis_py_whose_send_has_not_ended() {
    let (_ebb, url) = super::small_cluster();
    let (mut connection, mut other) =
        (as_redis_py(gateways(&url)[0], &url, "default"), log_in_as_proxy(&url));
    connection.send_bytes(b"INCR k\r\nINCR k\r\nINCR").unwrap();
    thread::sleep(Duration::from_secs(1));
    assert_eq!(other.call(&["INCR", "k"]).unwrap(), Value::Integer(1));
    connection.send_bytes(b" k\r\n").unwrap();
    assert_eq!([(); 3].map(|()| connection.receive().unwrap()), [2, 3, 4].map(Value::Integer));
}

#[test]
fn asyncio_redis_py_has_its_timeout_renewed_while_it_waits_and_is_still_answered_in_time() {
    let (ebb, url) = super::small_cluster();
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    let mut streams = ["3", "2"].map(|protocol| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(4 * TIMEOUT)).unwrap();
        for (request, last) in [
            (format!("HELLO {protocol} AUTH default {password}").as_str(), "*0"),
            ("CLIENT MAINT_NOTIFICATIONS ON", "+OK"),
            ("CLIENT SETINFO LIB-NAME redis-py", "+OK"),
        ] {
            stream.write_all(format!("{request}\r\n").as_bytes()).unwrap();
            lines_until(&stream, last);
        }
        stream
    });
    ebb.ok("chaos freeze db-1 db-2 db-3");
    let began = Instant::now();
    streams.iter_mut().for_each(|stream| stream.write_all(b"INCR k\r\n").unwrap());
    let [new, old] = streams.each_ref().map(|stream| lines_until(stream, "-UNCERTAIN"));
    assert!(began.elapsed() < TIMEOUT);
    assert!(new.iter().filter(|line| *line == "+FAILED_OVER").count() >= 2, "{new:?}");
    assert_eq!(old, [""; 0], "RESP2 has no pushes");

    thread::sleep(Duration::from_secs(2));
    streams[0].write_all(b"PING\r\n").unwrap();
    assert_eq!(lines_until(&streams[0], "+PONG"), [""; 0], "an idle connection gets no notice");
}

/// Those before the one that starts with `last`.
fn lines_until(stream: &TcpStream, last: &str) -> Vec<String> {
    let lines = BufReader::with_capacity(1, stream).lines().map(Result::unwrap);
    lines.take_while(|line| !line.starts_with(last)).collect()
}
