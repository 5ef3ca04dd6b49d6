//! How `kubectl` finds the leading controller.
//!
//! A kubeconfig names one server, and that machine may die. So with several controllers it names a port on this machine,
//! where a *tunnel* passes each connection on to the leader. TLS runs from end to end, so the tunnel sees no secret.
//! `kubectl` asks `ebb` for its token before it connects, and that starts the tunnel.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::{Engine, prelude::BASE64_STANDARD};
use ebb_api::{Client, Credentials, Error, FIRST_TOKEN, Home};
use ebb_host::files;
use ebb_host::process::{Process, Role};
use ebb_net::{Place, Unauthenticated};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::Installation;

const EXEC_VERSION: &str = "client.authentication.k8s.io/v1";
/// A client that runs for long asks for its token again before the tunnel can have ended.
const TOKEN_LASTS: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_IDLE: Duration = Duration::from_secs(600);

impl Installation {
    /// It holds the token. The contexts that are named after controllers work on any machine.
    pub fn kubeconfig(&self) -> Result<String> {
        let client = Client::for_home(&self.home)?;
        let credentials = Credentials::read(&self.home.token_file())?;
        let (server_name, Credentials { token, ca_pem }) = (credentials.server_name(), credentials);
        let rows = ebb_host::block_on(async {
            let Ok(rows) = client.controllers().await else { return Ok(Vec::new()) };
            // A control machine's commands need no token, so nothing else would show that its own has ended.
            if !self.home.remote_file().exists()
                && client.tokens().await.is_ok_and(|all| all.iter().all(|it| it.grant.name != FIRST_TOKEN))
            {
                bail!(Error::refused(format!(
                    "the token {FIRST_TOKEN} was revoked; run `ebb kubeconfig` in a home that `ebb connect` has given \
                     a token"
                )));
            }
            Ok(rows)
        })?;
        let mut users = format!("- name: ebb\n  user:\n    token: \"{token}\"\n");
        let mut servers = vec![("ebb".to_owned(), client.url()?, "ebb")];
        if client.known_controllers().len() > 1 {
            let exec = json!({
                "apiVersion": EXEC_VERSION,
                "command": self.executable,
                "args": ["--home", self.home.root(), "kubectl-token"],
                "interactiveMode": "Never",
            });
            users += &format!("- name: tunnel\n  user:\n    exec: {exec}\n");
            servers[0].0 = "direct".into();
            servers.insert(0, ("ebb".into(), format!("https://{}", self.tunnel_address()?), "tunnel"));
            servers.extend(rows.into_iter().map(|row| (row.name, format!("https://{}", row.address), "ebb")));
        }
        let (ca, mut clusters, mut contexts) = (BASE64_STANDARD.encode(ca_pem), String::new(), String::new());
        for (name, url, user) in servers {
            clusters += &format!(
                "- name: {name}\n  cluster:\n    server: {url}\n    tls-server-name: {server_name}\n    \
                 certificate-authority-data: {ca}\n"
            );
            contexts += &format!(
                "- name: {name}\n  context: {{cluster: {name}, user: {user}, namespace: default}}\n"
            );
        }
        Ok(format!(
            "apiVersion: v1\nkind: Config\ncurrent-context: ebb\nclusters:\n{clusters}users:\n{users}contexts:\n{contexts}"
        ))
    }

    /// Starts the tunnel unless it runs, and returns the token in the form that `kubectl` takes.
    pub fn kubectl_token(&self) -> Result<Value> {
        let token = Credentials::read(&self.home.token_file())?.token;
        let (address, log) = (self.tunnel_address()?, log_file(&self.home));
        if TcpStream::connect(address).is_err() {
            Process::spawn(Role::Tunnel.daemon(&self.executable, self.home.root(), &log)?)?;
            files::soon(|| Ok(TcpStream::connect(address).ok()))?
                .with_context(|| format!("nothing listens on {address}; see {}", log.display()))?;
        }
        let expiry = jiff::Timestamp::now() + TOKEN_LASTS;
        let status = json!({ "token": token, "expirationTimestamp": format!("{expiry:.0}") });
        Ok(json!({ "apiVersion": EXEC_VERSION, "kind": "ExecCredential", "status": status }))
    }

    /// Chosen once for the home. On a loopback address of its own, the port stays free while no tunnel runs.
    fn tunnel_address(&self) -> Result<SocketAddr> {
        let _turn = files::lock(&self.home.root().join("tunnel.lock"))?;
        let file = address_file(&self.home);
        if !file.exists() {
            let ip =
                Ipv4Addr::new(127, rand::random_range(128..255), rand::random(), rand::random_range(1..255));
            files::save_json(&file, &TcpListener::bind((ip, 0))?.local_addr()?)?;
        }
        files::read_json(&file)
    }
}

fn address_file(home: &Home) -> PathBuf {
    home.root().join("tunnel.json")
}

fn log_file(home: &Home) -> PathBuf {
    home.root().join("tunnel.log")
}

/// `ebb internal tunnel HOME`. It ends when it has been idle for a while.
pub fn run_tunnel(home: &Path) -> ExitCode {
    ebb_host::serve(async {
        let home = Home::new(home)?;
        let address: SocketAddr = files::read_json(&address_file(&home))?;
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        files::keep_log_bounded(log_file(&home))?;
        let (mut connections, silent) = (JoinSet::new(), Unauthenticated::default());
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((caller, peer)) => {
                        connections.spawn(pass_on(home.clone(), caller, silent.enter(peer.ip())));
                        // A displaced connection closes when its task next runs.
                        tokio::task::yield_now().await;
                    }
                    Err(error) => {
                        eprintln!("cannot accept a connection: {error}");
                        tokio::time::sleep(ACCEPT_PAUSE).await;
                    }
                },
                Some(ended) = connections.join_next() => ended?.unwrap_or_else(|error| eprintln!("{error:#}")),
                () = tokio::time::sleep(LONGEST_IDLE), if connections.is_empty() => return Ok(()),
            }
        }
    })
}

async fn pass_on(home: Home, mut caller: tokio::net::TcpStream, place: Place) -> Result<()> {
    // One that sends nothing only wanted to know whether the tunnel runs.
    if place.hold(caller.peek(&mut [0])).await.transpose()?.is_some_and(|bytes| bytes > 0) {
        // From here on the leader judges the caller, and closes the connection of a stranger.
        drop(place);
        Client::for_home(&home)?.splice_to_leader(&mut caller).await?;
    }
    Ok(())
}
