//! No number or behaviour of clients stops a process, or keeps a well-behaved client out.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::thread;

use ebb_check::{Client, Connection, Endpoint, Value};

use crate::support::{BINARY, Ebb, Outcome, PATIENCE, eventually, gateways, log_in, log_in_as_proxy, text};

const OPEN_FILES: usize = 400;
const MEBIBYTE: usize = 1 << 20;

fn is_ok(reply: Value) -> bool {
    reply == Value::Status("OK".into())
}

#[test]
fn more_idle_connections_than_a_process_has_descriptors_keep_nobody_out() {
    let ebb = Ebb::new();
    let script =
        format!("ulimit -n {OPEN_FILES} && exec \"$0\" {}", ebb.with_address("up --hosts a=1,b=1,c=1"));
    let up = Command::new("sh").args(["-c", &script, BINARY]).env("EBB_HOME", ebb.home()).output();
    Outcome::from(up.unwrap()).exited(0, "up");
    ebb.create("db", "members: 3, coordinators: 3, shards: 6");
    let url = ebb.endpoint("db");
    let Endpoint { address: endpoint, password } = Endpoint::parse(&url).unwrap();
    let api = std::fs::read_to_string(ebb.home().join("orchestrator/address")).unwrap();
    let member: SocketAddr = text(&ebb.member_pods()[0]["address"]).parse().unwrap();
    let (gateway, processes) = (gateways(&url)[0], ebb.processes());

    let login = format!("AUTH {password}\r\n");
    let ports =
        [gateway, endpoint, member].into_iter().flat_map(|port| [(port, ""), (port, "P"), (port, &login)]);
    for (address, greeting) in ports.chain([(api.trim().parse().unwrap(), "")]) {
        let join = |_| {
            let mut stream = TcpStream::connect(address).unwrap();
            let _ = stream.write_all(greeting.as_bytes());
            stream
        };
        let _crowd = Vec::from_iter((0..OPEN_FILES + 100).map(join));
        if address.to_string() != api.trim() {
            // A client from the crowd's own address waits until some of them count as idle.
            let mut newcomer =
                eventually("a login", || Connection::log_in(address, &password, PATIENCE).ok());
            assert_eq!(newcomer.call(&["PING"]).unwrap(), Value::Status("PONG".into()));
        }
        assert_eq!(ebb.status("db")["databaseUp"], true);
        for pid in &processes {
            let open = std::fs::read_dir(format!("/proc/{pid}/fd")).expect("no process has died").count();
            assert!(open < OPEN_FILES * 3 / 4, "{open} files are open with a crowd at {address}");
        }
    }
    assert!(is_ok(Client::connect(&url).unwrap().call(&["SET", "k", "v"]).unwrap()));
}

#[test]
fn clients_that_never_read_are_closed_before_they_fill_the_memory() {
    let (ebb, url) = super::small_cluster();
    let mut writer = log_in_as_proxy(&url);
    assert!(is_ok(writer.call(&["SET", "large", &"v".repeat(MEBIBYTE)]).unwrap()));
    let gateway = gateways(&url)[0];
    let mut observer = log_in(gateway, &url);

    // Between them they ask for 50 GiB.
    let ask = |_| {
        let mut connection = log_in(gateway, &url);
        connection.send_bytes("GET large\r\n".repeat(1000).as_bytes()).unwrap();
        connection
    };
    let _crowd = Vec::from_iter((0..50).map(ask));
    eventually("some to be closed", || {
        observer.send_bytes(b"SET k v\r\nINFO stats\r\n").unwrap();
        let [_, stats] = [(); 2].map(|()| observer.receive().unwrap());
        (!stats.text().unwrap().contains("client_output_buffer_limit_disconnections:0")).then_some(())
    });
    assert!(is_ok(writer.call(&["SET", "k", "v"]).unwrap()));
    for pid in ebb.processes() {
        let peak =
            procfs::process::Process::new(pid).unwrap().status().unwrap().vmhwm.unwrap() as usize * 1024;
        assert!(peak < 1024 * MEBIBYTE, "process {pid} took {} MiB", peak / MEBIBYTE);
    }
}

#[test]
fn a_client_may_send_a_long_pipeline_before_it_reads() {
    let (_ebb, url) = super::small_cluster();
    let (mut connection, key) = (log_in_as_proxy(&url), "k".repeat(1000));
    assert!(is_ok(connection.call(&["SET", &key, &"v".repeat(3000)]).unwrap()));
    // Neither these nor their replies fit in the sockets' buffers.
    connection.send_bytes(format!("GET {key}\r\n").repeat(20_000).as_bytes()).unwrap();
    (0..20_000).for_each(|_| assert_eq!(connection.receive().unwrap().text().map(str::len), Some(3000)));
}

#[test]
fn unfinished_requests_that_exceed_the_buffers_together_are_finished_in_turn() {
    let (_ebb, url) = super::small_cluster();
    let (message, everyone) = (vec![b'v'; 8 * MEBIBYTE], std::sync::Barrier::new(40));
    // An error needs the whole request, and nothing of the cluster.
    let send = || {
        let mut connection = log_in_as_proxy(&url);
        everyone.wait();
        let reply = connection.call(&[b"GET".as_slice(), &message, &message, &message]).unwrap();
        assert!(matches!(&reply, Value::Error(error) if error.contains("wrong number")), "{reply:?}");
    };
    thread::scope(|scope| (0..40).for_each(|_| drop(scope.spawn(send))));
}
