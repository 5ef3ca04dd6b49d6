//! Who can learn a secret, and what a caller without one gets.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use ebb_net::{Channel, Endpoint, OPERATOR};
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::{BootId, ClusterId};
use procfs::net::TcpState;
use procfs::process::{FDTarget, Process};

use crate::support::{Ebb, PATIENCE, check};

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn launches(ebb: &Ebb) -> Vec<MemberLaunch> {
    let files = files_under(ebb.home()).into_iter().filter(|path| path.ends_with("launch.json"));
    files.filter_map(|path| serde_json::from_slice(&fs::read(path).ok()?).ok()).collect()
}

#[test]
fn secrets_are_in_files_for_their_owner_alone_and_in_no_log_command_line_or_listing() {
    let ebb = Ebb::up_with("a=1,b=1,c=2");
    ebb.create("db", "members: 4, coordinators: 3, config: {logLevel: trace}");
    let load = ebb.load("db", 1);
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    check(load);
    let launch = launches(&ebb).remove(0);
    let token = fs::read_to_string(ebb_api::Home::new(ebb.home()).unwrap().token_file()).unwrap();
    let password = ebb_check::Endpoint::parse(&ebb.endpoint("db")).unwrap().password;
    let tells = |bytes: &[u8]| {
        let text = String::from_utf8_lossy(bytes);
        [&*password, &launch.peer_key, token.trim()].iter().any(|secret| text.contains(secret))
    };

    let mut holders = [ebb.home(), &launch.high_water_dir].map(files_under).concat();
    holders.retain(|path| fs::read(path).is_ok_and(|bytes| tells(&bytes)));
    assert!(holders.len() >= 3, "{holders:?}");
    for path in holders {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "others may read {path:?}");
        assert!(!path.file_name().unwrap().to_string_lossy().contains("log"), "{path:?} has a secret");
    }
    for (pid, file) in ebb.processes().into_iter().flat_map(|pid| [(pid, "cmdline"), (pid, "environ")]) {
        assert!(!tells(&fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default()), "{file} of {pid}");
    }
    for listing in [
        "status db",
        "ledger db",
        "audit",
        "get tokens",
        "user list db",
        "events",
        "get pods",
        "get volumes",
        "get clusters",
        "get hosts",
    ] {
        assert!(!tells(ebb.ok(&format!("{listing} -o json")).as_bytes()), "`ebb {listing}` shows a secret");
    }
}

/// Found from the processes' own descriptors, so that a port which nothing lists is tried too.
fn ports(ebb: &Ebb) -> Vec<SocketAddr> {
    let descriptors = ebb.processes().into_iter().flat_map(|pid| Process::new(pid).unwrap().fd().unwrap());
    let inode = |target| if let FDTarget::Socket(inode) = target { Some(inode) } else { None };
    let own: BTreeSet<u64> = descriptors.filter_map(|it| inode(it.ok()?.target)).collect();
    let sockets = procfs::net::tcp().unwrap().into_iter().filter(|it| it.state == TcpState::Listen);
    sockets.filter(|it| own.contains(&it.inode)).map(|it| it.local_address).collect()
}

fn reply_to(request: &str, port: SocketAddr) -> String {
    let (mut stream, mut reply) = (TcpStream::connect(port).unwrap(), Vec::new());
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    // A server may hang up at any point.
    let _ = stream.write_all(request.as_bytes()).and_then(|()| stream.shutdown(Shutdown::Write));
    let _ = stream.read_to_end(&mut reply);
    String::from_utf8_lossy(&reply).into()
}

#[tokio::test]
async fn a_wrong_password_token_key_or_cluster_id_gets_nothing_on_any_port() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("private", "members: 3, coordinators: 3");
    let (launches, ports) = (launches(&ebb), ports(&ebb));
    assert!(ports.len() >= 5, "members, the endpoint and the orchestrator listen, not only {ports:?}");

    for &port in &ports {
        let commands = reply_to("AUTH wrong\r\nGET k\r\nINFO\r\nCLUSTER SLOTS\r\nHELLO 3\r\n", port);
        assert!(commands.lines().all(|line| !line.starts_with(['+', '$', '*', '%', ':'])), "{commands}");
        for path in ["/metrics", "/api/v1/pods", "/apis/ebb/v1/clusters"] {
            let request =
                format!("GET {path} HTTP/1.1\r\nHost: {port}\r\nAuthorization: Bearer wrong\r\n\r\n");
            let page = reply_to(&request, port);
            assert!(!page.contains(" 200 ") && !page.contains("private"), "{page}");
        }
    }
    for MemberLaunch { cluster, member, address, peer_key, host_folder, .. } in &launches {
        assert!(ports.contains(address));
        let keyring = ebb_tls::Keyring::of_host(host_folder).unwrap();
        let dial = async |cluster, key: &str, channel| {
            Endpoint::new(cluster, OPERATOR, BootId(1), key, &keyring).dial(*member, *address, channel).await
        };
        assert!(dial(*cluster, peer_key, Channel::Admin).await.is_ok());
        for channel in [Channel::Shard, Channel::Copy, Channel::Raft, Channel::Admin, Channel::Metrics] {
            assert!(dial(*cluster, "wrong", channel).await.is_err());
            assert!(dial(ClusterId(!cluster.0), peer_key, channel).await.is_err());
        }
    }
}
