//! What each key opens, by every method and path, at a controller that leads and at one that relays.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use ebb_api::{
    Client, Command, ControllerCall, Credentials, IdentityCall, Login, Query, Request, SERVER_NAME,
};
use ebb_tls::{Identity, Key, Keyring};
use serde_json::json;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto};

use crate::support::{Ebb, eventually, text};

const METHODS: [&str; 7] = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS"];
const FOR_VIEWERS: [&str; 4] = ["/", "/ui/v1/fleet", "/ui/v1/clusters/db", "/metrics"];
/// Each with a method that the token may use there. Whatever has a body refuses the test's, so nothing changes.
const FOR_THE_TOKEN: [(&str, &str); 17] = [
    ("POST", "/rpc/v1/request"),
    ("POST", "/rpc/v1/query"),
    ("POST", "/rpc/v1/controller"),
    ("POST", "/rpc/v1/peer"),
    ("GET", "/version"),
    ("GET", "/openapi/v2"),
    ("GET", "/api/v1/pods"),
    ("GET", "/api/v1/nodes"),
    ("GET", "/api/v1/nodes/a-1"),
    ("GET", "/api/v1/namespaces/default/pods"),
    ("GET", "/api/v1/namespaces/default/pods/db-1"),
    ("GET", "/api/v1/namespaces/default/pods/db-1/log"),
    ("GET", "/apis/ebb/v1/volumes"),
    ("GET", "/apis/ebb/v1/volumes/db-1"),
    ("GET", "/apis/ebb/v1/clusters"),
    ("GET", "/apis/ebb/v1/clusters/db"),
    ("GET", "/apis/ebb/v1/clusters/db/scale"),
];
/// The rest, each with the first of [`ROLES`] that may use it. They name nothing that exists.
const FOR_SOME_ROLES: [(&str, &str, &str); 18] = [
    ("DELETE", "/api/v1/namespaces/default/pods/no-1", "operator"),
    ("POST", "/api/v1/namespaces/default/pods/no-1/eviction", "operator"),
    ("DELETE", "/apis/ebb/v1/volumes/no-1", "operator"),
    ("PUT", "/api/v1/nodes/no", "operator"),
    ("PATCH", "/api/v1/nodes/no", "operator"),
    ("DELETE", "/api/v1/nodes/no", "operator"),
    ("POST", "/apis/ebb/v1/clusters", "operator"),
    ("PUT", "/apis/ebb/v1/clusters/no", "operator"),
    ("PATCH", "/apis/ebb/v1/clusters/no", "operator"),
    ("PUT", "/apis/ebb/v1/clusters/no/scale", "operator"),
    ("PATCH", "/apis/ebb/v1/clusters/no/scale", "operator"),
    ("DELETE", "/apis/ebb/v1/clusters/no", "admin"),
    ("POST", "/rpc/v1/programs", "admin"),
    ("PUT", "/rpc/v1/programs", "admin"),
    ("GET", "/rpc/v1/programs/0", "none"),
    ("PUT", "/rpc/v1/programs/0", "none"),
    ("POST", "/rpc/v1/peer", "none"),
    ("POST", "/rpc/v1/salvage", "none"),
];
const BY_BODY: [&str; 4] = ["/rpc/v1/request", "/rpc/v1/query", "/rpc/v1/controller", "/rpc/v1/identity"];
const ROLES: [&str; 4] = ["join", "viewer", "operator", "admin"];
const REFUSALS: [u16; 3] = [401, 404, 405];

/// Sends the path byte for byte, which an HTTP library would not.
struct Door {
    address: String,
    tls: Option<Arc<ClientConfig>>,
}

impl Door {
    fn status(&self, method: &str, path: &str, key: &str, in_query: bool) -> u16 {
        let (query, header) = match in_query {
            true => (format!("?key={key}"), String::new()),
            false => (String::new(), format!("Authorization: Bearer {key}\r\n")),
        };
        exchange(self.open(), &head(method, &format!("{path}{query}"), &header))
    }

    fn open(&self) -> Box<dyn Stream> {
        let stream = TcpStream::connect(&self.address).unwrap();
        stream.set_nodelay(true).unwrap();
        let Some(tls) = self.tls.clone() else { return Box::new(stream) };
        let connection = ClientConnection::new(tls, SERVER_NAME.try_into().unwrap()).unwrap();
        Box::new(StreamOwned::new(connection, stream))
    }
}

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

fn head(method: &str, path: &str, headers: &str) -> String {
    format!("{method} {path} HTTP/1.1\r\nHost: ebb\r\nContent-Type: application/json\r\n{headers}\r\n")
}

/// Each with the first of [`ROLES`] that may use it.
fn routes() -> Vec<(&'static str, &'static str, &'static str)> {
    let reads = FOR_THE_TOKEN.iter().filter(|(method, _)| *method == "GET").map(|(_, path)| path);
    let reads = reads.chain(&FOR_VIEWERS).flat_map(|path| ["GET", "HEAD"].map(|it| (it, *path, "viewer")));
    reads.chain(FOR_SOME_ROLES).chain(BY_BODY.map(|path| ("POST", path, "join"))).collect()
}

fn create_token(ebb: &Ebb, words: &str) -> Credentials {
    fs::write(ebb.home().join("new"), ebb.ok(&format!("token create {words}"))).unwrap();
    Credentials::read(&ebb.home().join("new")).unwrap()
}

fn exchange(mut stream: impl Read + Write, request: &str) -> u16 {
    stream.write_all(request.as_bytes()).unwrap();
    let mut start = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut start).unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

#[allow(deprecated, reason = "the other provider needs cmake to build")]
fn trusting(ca_pem: &str) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca_pem.as_bytes()).unwrap()).unwrap();
    let versions = ClientConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()));
    Arc::new(
        versions
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth(),
    )
}

#[test]
fn each_role_opens_its_own_routes_and_a_revoked_or_expired_token_none() {
    let ebb = Ebb::up_with("a=1,b=1,c=1 --controllers 3");
    ebb.create("db", "members: 3, coordinators: 3, shards: 4");
    let controllers = eventually("the controllers to be ready", || {
        Some(ebb.list("get controllers")).filter(|rows| rows.iter().all(|row| row["ready"] == true))
    });
    let create = |name: &str, role: &str| create_token(&ebb, &format!("a-{name} --role {role}"));
    let expired = create("guest", "admin --ttl 1s");
    eventually("the token to expire", || (!ebb.ok("get tokens").contains("a-guest")).then_some(()));
    let (tokens, revoked) = (ROLES.map(|role| create(role, role)), create("leaver", "admin"));
    ebb.ok("token revoke a-leaver");
    let gateways = create("gateway", "gateway --cluster db --user default");
    let routes = routes();
    // A handler may answer 403 too, so the audit tells who turned a request away.
    let denials = || ebb.list("audit").iter().filter(|row| row["outcome"] == "denied").count();

    for row in &controllers {
        let door = Door { address: text(&row["address"]).into(), tls: Some(trusting(&revoked.ca_pem)) };
        let mut expected = denials();
        for &(method, path, least) in &routes {
            let first = ROLES.iter().position(|role| *role == least).unwrap_or(ROLES.len());
            let lowest = (least != "join").then_some(&gateways);
            for token in tokens[..first].iter().chain([&revoked, &expired]).chain(lowest) {
                assert_eq!(door.status(method, path, &token.token, false), 403, "{method} {path} at {row}");
                expected += 1;
            }
            for token in &tokens[first..] {
                let status = door.status(method, path, &token.token, false);
                assert!(
                    status == 200 || least != "viewer" && status != 401,
                    "{method} {path}: {status} at {row}"
                );
            }
        }
        assert_eq!(denials(), expected, "at {row}");
        for (_, path, _) in routes.iter().filter(|(_, path, _)| !BY_BODY.contains(path)) {
            for method in &METHODS[2..] {
                let status = door.status(method, path, &tokens[1].token, false);
                assert!([403, 405].contains(&status), "a viewer's {method} {path} got {status} at {row}");
            }
        }
    }
}

#[test]
fn a_hosts_certificate_changes_nothing_by_any_route_and_opens_none_once_it_has_ended() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1 --controllers 3");
    ebb.create("db", "members: 3, coordinators: 3, shards: 4, zones: {a: 1, b: 1, c: 1}");
    let controllers = eventually("the controllers to be ready", || {
        Some(ebb.list("get controllers")).filter(|rows| rows.iter().all(|row| row["ready"] == true))
    });
    let showing = |identity| Some(Arc::new(Keyring::fixed(identity).unwrap().last().to_api()));
    let [live, forgotten] =
        ["a-1", "d-1"].map(|it| showing(Identity::read(&ebb.home().join("hosts").join(it)).unwrap()));
    ebb.ok("chaos down d-1");
    eventually("the host to be forgotten", || (ebb.run("forget d-1").code == Some(0)).then_some(()));
    // Neither has joined.
    let [applicant, refused] = ["applicant", "refused"].map(|name| {
        let login = Login::Token(create_token(&ebb, &format!("{name} --role join")));
        let (key, application) = Key::generate([127, 0, 0, 1].into());
        let enrol = async {
            let client = Client::for_url_with(text(&controllers[0]["address"]), login, None).unwrap();
            client.enrol(name, application).await.unwrap()
        };
        let issued =
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(enrol);
        showing(Identity::new(key, issued.certificates, issued.trust))
    });
    ebb.ok("token revoke refused");

    for row in &controllers {
        let [live, forgotten, applicant, refused] = [&live, &forgotten, &applicant, &refused]
            .map(|tls| Door { address: text(&row["address"]).into(), tls: tls.clone() });
        eventually("the controller to hear", || {
            (forgotten.status("POST", BY_BODY[2], "", false) == 401).then_some(())
        });
        for (method, path, least) in routes() {
            let status = |door: &Door| door.status(method, path, "", false);
            assert_eq!([&forgotten, &refused].map(status), [401; 2], "{method} {path} at {row}");
            if least != "join" {
                // A machine with an earlier release can join only once it has fetched the program, and none has this hash.
                let refusal = if (method, path) == ("GET", "/rpc/v1/programs/0") { 404 } else { 409 };
                assert_eq!(status(&applicant), refusal, "{method} {path} at {row}");
            }
            // A host may give back a program that an upgrade names, so the answer depends on who leads.
            if (method, path) == ("PUT", "/rpc/v1/programs/0") {
                continue;
            }
            if least != "join" && !["GET", "HEAD"].contains(&method) || FOR_VIEWERS.contains(&path) {
                assert_eq!(status(&live), 403, "{method} {path} at {row}");
            }
        }
    }
}

#[test]
fn a_right_that_ends_between_a_requests_head_and_its_body_is_not_used() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    let cluster = |tier: &str, members: u32| {
        let (metadata, spec) = (
            json!({"name": "db", "labels": {"tier": tier}}),
            json!({"members": members, "coordinators": 3, "shards": 4}),
        );
        json!({"apiVersion": "ebb/v1", "kind": "Cluster", "metadata": metadata, "spec": spec})
    };
    let label = |tier| ebb.run_with_input("apply -f -", cluster(tier, 3).to_string()).exited(0, "apply");
    let command = Command::Pause { cluster: "db".into(), paused: true };
    let requests = [
        ("POST", "/rpc/v1/request", json!(Request::User { by: String::new(), dry_run: false, command })),
        ("POST", "/rpc/v1/query", json!(Query::Endpoint { cluster: "db".into() })),
        ("PUT", "/apis/ebb/v1/clusters/db", cluster("silver", 4)),
        ("PATCH", "/apis/ebb/v1/clusters/db", cluster("silver", 4)),
        ("PUT", "/apis/ebb/v1/clusters/db/scale", json!({"spec": {"replicas": 4}})),
        ("DELETE", "/apis/ebb/v1/clusters/db", json!({})),
        ("DELETE", "/api/v1/namespaces/default/pods/db-1", json!({})),
        ("POST", "/rpc/v1/identity", json!(IdentityCall::Rotate { dry_run: false })),
        ("POST", "/rpc/v1/controller", json!(ControllerCall::Identity)),
    ];
    let revoke = || drop(ebb.ok("token revoke leaver"));
    let changes: [(&str, &dyn Fn()); 2] =
        [("leaver --role admin", &revoke), ("junior --role admin -l tier=silver", &|| drop(label("gold")))];
    for (token, end_the_right) in changes {
        label("silver");
        ebb.wait("db");
        let Credentials { token, ca_pem } = create_token(&ebb, token);
        let door = Door {
            address: text(&ebb.list("get controllers")[0]["address"]).into(),
            tls: Some(trusting(&ca_pem)),
        };
        // The server asks for a body only once it has let the head in.
        let begun = requests.each_ref().map(|(method, path, body)| {
            let (mut stream, length) = (door.open(), body.to_string().len());
            let headers = format!(
                "Authorization: Bearer {token}\r\nExpect: 100-continue\r\nContent-Length: {length}\r\n"
            );
            assert_eq!(exchange(&mut stream, &head(method, path, &headers)), 100, "{method} {path}");
            stream.read_exact(&mut [0; " Continue\r\n\r\n".len()]).unwrap();
            stream
        });
        end_the_right();
        for (stream, (method, path, body)) in begun.into_iter().zip(&requests) {
            assert_eq!(exchange(stream, &body.to_string()), 403, "{method} {path}");
        }
    }
}

#[test]
fn no_controller_gives_a_caller_more_than_its_key_opens() {
    let ebb = Ebb::up_with("a=1,b=1,c=1 --controllers 3");
    ebb.create("db", "members: 3, coordinators: 3, shards: 4");
    let controllers = eventually("the controllers to be ready", || {
        Some(ebb.list("get controllers")).filter(|rows| rows.iter().all(|row| row["ready"] == true))
    });
    assert_eq!(controllers.len(), 3);
    let Credentials { token, ca_pem } = Credentials::read(&ebb.home().join("token")).unwrap();
    let viewer = fs::read_to_string(ebb.home().join("viewer-key")).unwrap();
    let doors = controllers.iter().flat_map(|row| {
        [None, Some(trusting(&ca_pem))].map(|tls| Door { address: text(&row["address"]).into(), tls })
    });

    for door in doors {
        let place = format!("{}, with TLS: {}", door.address, door.tls.is_some());
        let refuses = |method, path: &str, key| {
            for in_query in [false, true] {
                let status = door.status(method, path, key, in_query);
                assert!(REFUSALS.contains(&status), "{method} {path} got {status} at {place}");
            }
        };
        for path in FOR_VIEWERS {
            for (key, in_query) in [(&token, false), (&token, true), (&viewer, false), (&viewer, true)] {
                assert_eq!(door.status("GET", path, key, in_query), 200, "{path} at {place}");
            }
            METHODS
                .into_iter()
                .for_each(|method| ["", "wrong"].into_iter().for_each(|key| refuses(method, path, key)));
            METHODS[2..].iter().for_each(|method| refuses(method, path, &viewer));
        }
        for (allowed, path) in FOR_THE_TOKEN {
            let is_open = !REFUSALS.contains(&door.status(allowed, path, &token, false));
            assert_eq!(is_open, door.tls.is_some(), "{path} at {place}");
            let disguised = format!("/ui/v1/clusters/..\\..\\..{}", path.replace('/', "\\"));
            for method in METHODS {
                ["", "wrong", &viewer].into_iter().for_each(|key| refuses(method, path, key));
                refuses(method, &disguised, &viewer);
            }
        }
    }
}
