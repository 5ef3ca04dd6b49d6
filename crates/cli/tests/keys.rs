//! What each key opens, by every method and path, at a controller that leads and at one that relays.

mod support;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use ebb_api::{Credentials, SERVER_NAME};
use support::{Ebb, eventually, text};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto};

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
const FOR_SOME_ROLES: [(&str, &str, &str); 16] = [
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
    ("POST", "/rpc/v1/peer", "none"),
];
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
        let request = format!(
            "{method} {path}{query} HTTP/1.1\r\nHost: ebb\r\nContent-Type: application/json\r\n{header}\r\n"
        );
        let stream = TcpStream::connect(&self.address).unwrap();
        stream.set_nodelay(true).unwrap();
        let Some(tls) = self.tls.clone() else { return exchange(stream, &request) };
        let connection = ClientConnection::new(tls, SERVER_NAME.try_into().unwrap()).unwrap();
        exchange(StreamOwned::new(connection, stream), &request)
    }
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
fn each_role_opens_its_own_routes_and_a_revoked_token_none() {
    let ebb = Ebb::up_with("a=1,b=1,c=1 --controllers 3");
    ebb.create("db", "members: 3, coordinators: 3, shards: 4");
    let controllers = eventually("the controllers to be ready", || {
        Some(ebb.list("get controllers")).filter(|rows| rows.iter().all(|row| row["ready"] == true))
    });
    let create = |name: &str, role: &str| {
        fs::write(ebb.home().join("new"), ebb.ok(&format!("token create a-{name} --role {role}"))).unwrap();
        Credentials::read(&ebb.home().join("new")).unwrap()
    };
    let (tokens, revoked) = (ROLES.map(|role| create(role, role)), create("leaver", "admin"));
    ebb.ok("token revoke a-leaver");
    let reads = FOR_THE_TOKEN.iter().filter(|(method, _)| *method == "GET").map(|(_, path)| path);
    let reads = reads.chain(&FOR_VIEWERS).flat_map(|path| ["GET", "HEAD"].map(|it| (it, *path, "viewer")));
    let routes = Vec::from_iter(reads.chain(FOR_SOME_ROLES));
    // A handler may answer 403 too, so the audit tells who turned a request away.
    let denials = || ebb.list("audit").iter().filter(|row| row["outcome"] == "denied").count();

    for row in &controllers {
        let door = Door { address: text(&row["address"]).into(), tls: Some(trusting(&revoked.ca_pem)) };
        let mut expected = denials();
        for &(method, path, least) in &routes {
            let first = ROLES.iter().position(|role| *role == least).unwrap_or(ROLES.len());
            for token in tokens[..first].iter().chain([&revoked]) {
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
        for (_, path, _) in &routes {
            for method in &METHODS[2..] {
                let status = door.status(method, path, &tokens[1].token, false);
                assert!([403, 405].contains(&status), "a viewer's {method} {path} got {status} at {row}");
            }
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
