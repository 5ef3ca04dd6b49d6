//! Hosts' identities, the authority's rotation, and clients over TLS. Each machine is a home of its own.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Stdio;

use ebb_api::{Client, ErrorKind, Login};
use ebb_check::{Connection, Dialler, Endpoint};
use ebb_net::{Channel, OPERATOR};
use ebb_protocol::BootId;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::users::Verifier;
use ebb_tls::rustls::{ClientConnection, StreamOwned};
use ebb_tls::{Authority, Holder, Identity, Keyring};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Ebb, PATIENCE, Tool, check, eventually, log_in, text};

const SPEC: &str = "members: 3, coordinators: 3, shards: 4";

fn url(control: &Ebb) -> String {
    format!("https://{}", fs::read_to_string(control.home().join("orchestrator/address")).unwrap().trim())
}

fn give_token(machine: &Ebb, control: &Ebb, name: &str) {
    fs::write(machine.home().join("token"), control.ok(&format!("token create {name} --role join"))).unwrap();
}

fn join_line(machine: &Ebb, control: &Ebb) -> String {
    format!(
        "agent --join {} --token-file {}/token --name far --zone c",
        url(control),
        machine.home().display()
    )
}

fn agent(machine: &Ebb, control: &Ebb) -> Tool {
    let agent = Tool(machine.command(&join_line(machine, control)).stderr(Stdio::null()).spawn().unwrap());
    let has_joined = |host: &serde_json::Value| host["pid"] == agent.0.id() && host["ready"] == true;
    eventually("the host to join", || control.list("get hosts").into_iter().find(has_joined));
    agent
}

/// As it is now.
fn copy_of_identity(folder: &Path) -> Keyring {
    Keyring::fixed(Identity::read(folder).unwrap()).unwrap()
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

fn call_api(control: &Ebb, keyring: &Keyring) -> Result<(), ErrorKind> {
    let client = Client::for_url_with(&url(control), Login::Identity(keyring.clone()), None).unwrap();
    block_on(client.hosts()).map(drop).map_err(|error| error.kind)
}

/// What it opens on host a-1, with the cluster's key: a member's port, its Unix socket, and the login for gateways.
fn opens(control: &Ebb, keyring: &Keyring) -> [bool; 3] {
    let pod = control.member_pods().into_iter().find(|pod| pod["host"] == "a-1").unwrap();
    let file = control.home().join(format!("hosts/a-1/pods/{}/launch.json", text(&pod["name"])));
    let launch: MemberLaunch = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    let endpoint = ebb_net::Endpoint::new(launch.cluster, OPERATOR, BootId(1), &launch.peer_key, keyring);
    let dials = |channel| block_on(endpoint.dial(launch.member, launch.address, channel)).is_ok();
    let log_in = async {
        let mut stream = endpoint.dial_gateway(launch.address).await.ok()?;
        let password = Verifier::of(format!("login 1 {}", launch.peer_key));
        stream.write_all(format!("AUTH gateway {}\r\n", password.as_str()).as_bytes()).await.ok()?;
        stream.read_u8().await.ok()
    };
    [dials(Channel::Lineage), dials(Channel::Gateway), block_on(log_in) == Some(b'+')]
}

/// The reply to a write, from a client that checks the certificate against its address.
fn write_over_tls(address: SocketAddr, url: &str, authority: &str) -> std::io::Result<String> {
    let config = ebb_tls::config_for_api(authority)?;
    let connection = ClientConnection::new(config.into(), address.ip().into()).unwrap();
    let mut stream = StreamOwned::new(connection, TcpStream::connect(address)?);
    stream.sock.set_read_timeout(Some(PATIENCE))?;
    let password = Endpoint::parse(url).unwrap().password;
    stream.write_all(format!("AUTH proxy {password}\r\nCLIENT NO-TIMEOUT ON\r\nSET k v\r\n").as_bytes())?;
    BufReader::new(stream)
        .lines()
        .take(3)
        .collect::<Result<Vec<_>, _>>()
        .map(|mut lines| lines.pop().unwrap_or_default())
}

/// The endpoint's, the gateways' and the members'.
fn ports_for_clients(ebb: &Ebb, url: &str) -> Vec<SocketAddr> {
    let hosts = eventually("three gateways", || {
        Dialler::over_tls(url, &ebb.ok("ca")).and_then(|it| it.gateways()).ok().filter(|all| all.len() == 3)
    });
    let members = ebb.member_pods().into_iter().map(|pod| text(&pod["address"]).parse().unwrap());
    hosts.into_iter().chain(members).chain([Endpoint::parse(url).unwrap().address]).collect()
}

#[test]
fn a_host_trades_its_token_for_an_identity_which_forget_ends_even_if_the_store_is_put_back() {
    let (control, machine) = (Ebb::up_with("a=1,b=1,c=1"), Ebb::extra());
    control.create("db", SPEC);
    give_token(&machine, &control, "first");
    let first = agent(&machine, &control);
    eventually("the token to be erased", || (!machine.home().join("token").exists()).then_some(()));
    drop(first);
    let _second = agent(&machine, &control);
    control.create("db", "members: 4, coordinators: 3, shards: 4, zones: {a: 1, b: 1, c: 2}");
    let identity = copy_of_identity(&machine.home().join("hosts/far"));
    assert_eq!((call_api(&control, &identity), opens(&control, &identity)), (Ok(()), [true; 3]));

    let namesake = Ebb::extra();
    give_token(&namesake, &control, "namesake");
    assert!(
        namesake.run(&join_line(&namesake, &control)).stderr.contains("another agent is running as host far")
    );
    assert!(!namesake.home().join("hosts/far/identity.json").exists());

    let files = ["orchestrator/store.redb", "identity.json"].map(|file| control.home().join(file));
    control.ok("chaos kill orchestrator");
    let backup = files.each_ref().map(|file| fs::read(file).unwrap());
    control.ok("up");
    machine.ok("down");
    eventually("the host to be forgotten", || (control.run("forget far").code == Some(0)).then_some(()));
    assert_eq!(call_api(&control, &identity), Err(ErrorKind::Unauthorized));
    eventually("members to refuse it", || (opens(&control, &identity) == [false; 3]).then_some(()));

    control.ok("down");
    files.iter().zip(backup).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    control.ok("up");
    control.wait("db");
    assert_eq!(
        (call_api(&control, &identity), opens(&control, &identity)),
        (Err(ErrorKind::Unauthorized), [false; 3])
    );

    give_token(&machine, &control, "again");
    let _third = agent(&machine, &control);
    assert_eq!(opens(&control, &copy_of_identity(&machine.home().join("hosts/far"))), [true; 3]);
    assert_eq!(call_api(&control, &identity), Err(ErrorKind::Unauthorized));
}

#[test]
fn a_host_that_was_away_past_its_certificates_end_renews_it_but_a_copy_of_a_live_hosts_files_cannot() {
    let (control, machine) = (Ebb::up_with("a=1,b=1"), Ebb::extra());
    fs::copy(control.home().join("token"), machine.home().join("token")).unwrap();
    let _first = agent(&machine, &control);
    control.create("db", SPEC);
    let old = copy_of_identity(&machine.home().join("hosts/far"));
    machine.ok("down");
    control.ok("down");
    let mut identity = Identity::read(control.home()).unwrap();
    identity.trust.time = ebb_tls::now() + 30 * 24 * 3600;
    identity.write(control.home()).unwrap();

    control.ok("up");
    machine.ok("up");
    control.wait("db");
    check(control.load("db", 1));
    assert_eq!((call_api(&control, &old), opens(&control, &old)[0]), (Err(ErrorKind::Unauthorized), false));
    let client = Client::for_url_with(&url(&control), Login::Identity(old), None).unwrap();
    for (host, refusal) in [("far", ErrorKind::Conflict), ("another", ErrorKind::Refused)] {
        let application = ebb_tls::Key::generate([127, 0, 0, 1].into()).1;
        assert_eq!(block_on(client.renew(host, application)).unwrap_err().kind, refusal);
    }
}

#[test]
fn a_rotation_waits_for_every_host_fails_no_request_and_then_shuts_the_old_key_out() {
    let (ebb, laptop) = (Ebb::new(), Ebb::extra());
    ebb.ok("up --hosts a=1,b=1,c=1,d=1 --controllers 3");
    ebb.create("db", &format!("{SPEC}, zones: {{a: 1, b: 1, c: 1}}"));
    laptop.ok(&format!("connect {} --token-file {}/token", url(&ebb), ebb.home().display()));
    let (endpoint, load, old_certificate) = (ebb.endpoint("db"), ebb.load("db", 1), ebb.ok("ca"));
    let authority = |home: &str| Authority::read(&ebb.home().join(home).join("recovery")).unwrap();
    let by_old_key = authority("").keyring("d-1");
    let superseded = [authority("").keyring("c-1"), copy_of_identity(ebb.home())];
    assert!(superseded.iter().all(|it| call_api(&ebb, it).is_ok()));

    ebb.ok("chaos down d-1");
    ebb.ok("ca --rotate --dry-run");
    assert_eq!(ebb.ok("ca"), old_certificate);
    ebb.ok("ca --rotate");
    let warnings = || ebb.status("db")["warnings"].to_string();
    eventually("only that host to be awaited", || warnings().contains("heard from d-1;").then_some(()));
    assert!(ebb.fails(3, "ca --rotate").contains("not finished"));
    eventually("the old key to speak for no machine that has renewed", || {
        superseded.iter().all(|it| call_api(&ebb, it).is_err()).then_some(())
    });
    assert_eq!((call_api(&ebb, &by_old_key), opens(&ebb, &by_old_key)[0]), (Ok(()), true));

    ebb.ok("chaos revive d-1");
    let is_finished =
        || ["", "controllers/2", "controllers/3"].into_iter().all(|home| authority(home).steps == 2);
    eventually("the old key to go", || (is_finished() && !opens(&ebb, &by_old_key)[0]).then_some(()));
    assert!(call_api(&ebb, &by_old_key).is_err());
    assert_eq!(check(load).counts.uncertain, 0);

    ebb.ok("delete pods --all");
    laptop.wait("db");
    assert_ne!(laptop.ok("ca"), old_certificate);
    for trusted in [laptop.ok("ca"), old_certificate] {
        for port in ports_for_clients(&ebb, &endpoint) {
            assert_eq!(write_over_tls(port, &endpoint, &trusted).unwrap(), "+OK");
        }
    }
}

#[test]
fn every_port_shows_a_supplied_certificate_for_as_long_as_its_file_is_there() {
    let ebb = Ebb::with_three_members(4);
    let (url, own, company) = (ebb.endpoint("db"), ebb.ok("ca"), Authority::new(1, ebb_tls::now()));
    let ports = ports_for_clients(&ebb, &url);
    let shown =
        |authority: &str| ports.iter().filter(|port| write_over_tls(**port, &url, authority).is_ok()).count();
    let [one, other] = [(); 2].map(|()| {
        let (holder, ip) = (Holder::Host { name: "db".into(), generation: 0 }, ebb_loopback::ip().into());
        serde_json::json!(company.identity(holder, ip, Default::default(), ebb_tls::now()).unwrap())
    });
    let pem = |key_of: &serde_json::Value| {
        format!("{}{}", text(&one["certificates"]["forClients"]), text(&key_of["key"]))
    };
    let file = ebb.home().join("clients.pem");
    // The later two are wrong, and leave the first in use.
    for contents in [pem(&one), pem(&other), String::new()] {
        fs::write(&file, contents).unwrap();
        assert_eq!((shown(&own), shown(&company.certificate)), (0, ports.len()));
    }
    fs::remove_file(file).unwrap();
    assert_eq!((shown(&own), shown(&company.certificate)), (ports.len(), 0));
}

#[test]
fn required_tls_holds_at_every_port_from_a_clusters_start_or_from_a_change_and_without_the_orchestrator() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    let required = format!("{SPEC}, tls: {{clients: required}}");
    ebb.create("db", &required);
    let (url, authority) = (ebb.endpoint("db"), ebb.ok("ca"));
    let (ports, password) = (ports_for_clients(&ebb, &url), Endpoint::parse(&url).unwrap().password);
    let takes_only_tls = || {
        for &port in &ports {
            eventually("a write", || {
                write_over_tls(port, &url, &authority).ok().filter(|reply| reply == "+OK")
            });
            for login in [format!("AUTH {password}"), format!("HELLO 3 AUTH proxy {password}")] {
                let mut plain = Connection::open(port, PATIENCE).unwrap();
                plain.send_bytes(format!("{login}\r\nSET plain 1\r\n").as_bytes()).unwrap();
                assert!(
                    format!("{:?}", plain.receive()).contains("requires TLS") && plain.receive().is_err()
                );
            }
        }
    };
    takes_only_tls();
    assert!(ebb.ok("endpoint db --all").lines().all(|url| url.starts_with("rediss://")));
    ebb.ok("bench db --duration 1s --rate 300 --data 8MiB --value-size 100KiB");

    ebb.create("db", SPEC);
    assert_eq!(
        (ebb.endpoint("db --tls"), ebb.endpoint("db")),
        (url.clone(), url.replacen("rediss", "redis", 1))
    );
    let open = |port| eventually("a plain login", || Connection::log_in(port, &password, PATIENCE).ok());
    let connections = Vec::from_iter(ports.iter().copied().map(open));
    assert_eq!(log_in(ports[0], &url).call(&["EXISTS", "plain"]).unwrap(), ebb_check::Value::Integer(0));

    ebb.create("db", &required);
    for mut connection in connections {
        assert!(format!("{:?}", connection.receive()).contains("requires TLS"));
    }
    ebb.ok("chaos kill orchestrator");
    ebb.ok("chaos kill db-1 db-2 db-3 endpoint");
    takes_only_tls();
}
