//! A host's own Prometheus metrics: those of its gateway and its members. They need no orchestrator.
//!
//! The gateway serves them, since it alone has clients' latency, and it already keeps each cluster's addresses and key.

mod gathering;
mod viewers;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ebb_api::{Client, Home};
use ebb_gateway::server::Meter;
use ebb_net::Unauthenticated;
use ebb_tls::Keyring;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tracing::{info, warn};

use self::viewers::Viewers;
use super::folder::{Served, metrics_folder, remembered_metrics_port};
use crate::files;
use crate::ports::{LEAST_PORTS_FOR_BLOCKS, Ports};
use crate::runtime::off_thread;

/// The gateway's descriptors are for its clients.
const MOST_CONNECTIONS: usize = 16;
/// A connection carries one scrape.
const CONNECTION_LASTS: Duration = Duration::from_secs(15);
const LARGEST_HEAD: usize = 8 << 10;
const RETRY: Duration = Duration::from_secs(1);
/// A predecessor has let go of the port by then, so something else has it.
const TRIES_FOR_THE_OLD_PORT: u32 = 120;

pub(super) struct HostMetrics {
    pub host: String,
    pub zone: String,
    /// The gateway's.
    pub folder: PathBuf,
    pub home: Home,
    pub ports: Ports,
    pub keyring: Keyring,
    pub clusters: watch::Receiver<BTreeMap<String, Served>>,
    pub meters: watch::Receiver<BTreeMap<String, Meter>>,
    /// Once it listens.
    pub address: Cell<Option<SocketAddr>>,
}

impl HostMetrics {
    /// It returns at once if the range of ports is narrow, since members need those more.
    pub async fn serve(&self, client: &Client) -> Option<Infallible> {
        if self.ports.range.count() < LEAST_PORTS_FOR_BLOCKS {
            return None;
        }
        let listener = self.listen().await;
        let viewers = Viewers::open(metrics_folder(&self.folder).join("viewers.json")).await;
        let accepting = async {
            let (strangers, mut open) =
                (Unauthenticated::with_capacity(MOST_CONNECTIONS), FuturesUnordered::new());
            loop {
                tokio::select! {
                    biased;
                    Some(_) = open.next() => {}
                    accepted = listener.accept() => match accepted {
                        Ok((stream, peer)) => {
                            let (place, talk) = (strangers.enter(peer.ip()), self.converse(stream, &viewers, client));
                            open.push(async move { drop(place.hold(timeout(CONNECTION_LASTS, talk)).await) });
                        }
                        Err(_) => sleep(RETRY).await,
                    },
                }
            }
        };
        tokio::select! {
            never = accepting => never,
            never = viewers.keep_current(client) => never,
        }
    }

    async fn listen(&self) -> TcpListener {
        for tries in 0.. {
            let (ports, home, folder) = (self.ports.clone(), self.home.clone(), self.folder.clone());
            let bound =
                off_thread(move || bind(&ports, &home, &folder, tries < TRIES_FOR_THE_OLD_PORT)).await;
            match bound.and_then(|it| Ok(it.map(TcpListener::from_std).transpose()?)) {
                Ok(Some(listener)) => {
                    self.address.set(listener.local_addr().ok());
                    self.address
                        .get()
                        .inspect(|address| info!("serving metrics at https://{address}/metrics"));
                    return listener;
                }
                Err(error) if tries == 0 => warn!("cannot serve metrics yet: {error:#}"),
                _ => {}
            }
            sleep(RETRY).await;
        }
        unreachable!("it tries for ever")
    }

    async fn converse(&self, stream: TcpStream, viewers: &Viewers, client: &Client) -> Result<()> {
        let stream =
            TlsAcceptor::from(Arc::new(self.keyring.current().for_api(None)?)).accept(stream).await?;
        let answer = async |request: Request<Incoming>| {
            let token = request
                .headers()
                .get(header::AUTHORIZATION)
                .and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
            let (status, text) = match token {
                _ if request.uri().path() != "/metrics" => {
                    (StatusCode::NOT_FOUND, "there is only /metrics\n".into())
                }
                Some(token) if viewers.admit(token, client).await => (StatusCode::OK, self.gather().await),
                _ => (
                    StatusCode::UNAUTHORIZED,
                    "this needs the viewer key, or a viewer's token for all clusters\n".into(),
                ),
            };
            let response =
                Response::builder().status(status).header(header::CONTENT_TYPE, ebb_monitor::CONTENT_TYPE);
            Ok::<_, Infallible>(response.body(text).expect("its parts are fixed"))
        };
        let mut http = http1::Builder::new();
        http.keep_alive(false).max_buf_size(LARGEST_HEAD);
        Ok(http.serve_connection(TokioIo::new(stream), service_fn(answer)).await?)
    }
}

/// `None` while another process has the port that Prometheus may know.
fn bind(
    ports: &Ports,
    home: &Home,
    gateway_folder: &Path,
    insists: bool,
) -> Result<Option<std::net::TcpListener>> {
    let owner = metrics_folder(gateway_folder);
    files::create_private_dir(&owner)?;
    let may_keep =
        |port: &u16| ports.range.contains(*port) && !ports.memory.is_reserved_for_another(*port, &owner);
    let listener = match remembered_metrics_port(gateway_folder)
        .map(|(port, _)| port)
        .filter(may_keep)
        .map(|it| ports.bind(it, &owner))
        .transpose()?
    {
        Some(Some(kept)) => kept,
        Some(None) if insists => return Ok(None),
        _ => ports.bind_any(home, &owner, |_| false)?,
    };
    listener.set_nonblocking(true)?;
    // Metrics are most wanted when the disk is full.
    let saved = files::update_json(&owner.join("port"), &listener.local_addr()?.port());
    saved.unwrap_or_else(|error| warn!("the metrics' port will change at the next start: {error:#}"));
    Ok(Some(listener))
}
