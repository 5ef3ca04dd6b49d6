//! HTTPS to one controller.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{ClientBuilder, Method, RequestBuilder};

use crate::{Credentials, Error, ErrorKind, Result, SERVER_NAME};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Ends a long poll soon after the controller's machine has rebooted, which closes no connection.
const KEEPALIVE: Duration = Duration::from_secs(1);
const PING_AFTER: Duration = Duration::from_secs(3);
const PONG_WITHIN: Duration = Duration::from_secs(10);

/// Where a controller listens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Location {
    /// A home's address file, read for each connection in case the port had to change.
    File(PathBuf),
    HostAndPort(String),
}

impl Location {
    pub fn host_and_port(&self) -> std::io::Result<String> {
        match self {
            Location::HostAndPort(address) => Ok(address.clone()),
            Location::File(path) => {
                let text = std::fs::read_to_string(path)?;
                let mut address: SocketAddr = text.trim().parse().map_err(std::io::Error::other)?;
                if address.ip().is_unspecified() {
                    address.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
                }
                Ok(address.to_string())
            }
        }
    }
}

impl From<SocketAddr> for Location {
    fn from(address: SocketAddr) -> Self {
        Location::HostAndPort(address.to_string())
    }
}

/// Every request names [`SERVER_NAME`], which resolves to the location, so one certificate fits every address.
impl Resolve for Location {
    fn resolve(&self, _: Name) -> Resolving {
        let address = self.host_and_port();
        Box::pin(async move { Ok(Box::new(tokio::net::lookup_host(address?).await?) as Addrs) })
    }
}

/// Clones share their connections.
#[derive(Clone)]
pub struct Link {
    http: reqwest::Client,
    pub(super) location: Arc<Location>,
    token: Arc<str>,
}

impl Link {
    /// Each call has a connection to itself, so that a relayed reply that nobody reads can't hold up a vote.
    pub fn to(address: SocketAddr, credentials: &Credentials) -> Result<Self> {
        Link::with(ClientBuilder::new().http1_only(), address.into(), credentials)
    }

    /// All calls share one connection. A call that times out doesn't close it, so pings must find it dead.
    pub(super) fn new(location: Location, credentials: &Credentials) -> Result<Self> {
        let http =
            ClientBuilder::new().http2_keep_alive_interval(PING_AFTER).http2_keep_alive_timeout(PONG_WITHIN);
        Link::with(http, location, credentials)
    }

    fn with(http: ClientBuilder, location: Location, credentials: &Credentials) -> Result<Self> {
        let location = Arc::new(location);
        let build = || {
            http.use_rustls_tls()
                .add_root_certificate(reqwest::Certificate::from_pem(credentials.ca_pem.as_bytes())?)
                .dns_resolver(location.clone())
                .no_proxy()
                .connect_timeout(CONNECT_TIMEOUT)
                .tcp_keepalive(KEEPALIVE)
                .tcp_keepalive_interval(KEEPALIVE)
                .tcp_keepalive_retries(10)
                .build()
        };
        let http = build().map_err(|error| {
            let message =
                format!("the token file's certificate is damaged ({}); copy it again", cause(&error));
            Error::new(ErrorKind::Unauthorized, message)
        })?;
        Ok(Link { http, location, token: credentials.token.as_str().into() })
    }

    /// A request that carries the token.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.request_for_another(method, path).bearer_auth(&self.token)
    }

    /// A request without the token, which has only the authority that its caller gives it.
    pub fn request_for_another(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("https://{SERVER_NAME}{path}"))
    }

    pub fn explain(&self, error: &reqwest::Error) -> Error {
        let address = self.location.host_and_port().unwrap_or_else(|_| "its address".into());
        let cause = cause(error);
        if cause.contains("certificate") {
            let message = format!("the token file is not that of the orchestrator at {address} ({cause})");
            return Error::new(ErrorKind::Unauthorized, message);
        }
        let message = format!("cannot reach the orchestrator at {address}: {cause}; `ebb up` starts it");
        Error::new(ErrorKind::Unreachable, message)
    }
}

fn cause(error: &(dyn std::error::Error + 'static)) -> String {
    std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error).to_string()
}
