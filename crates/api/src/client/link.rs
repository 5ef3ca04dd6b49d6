//! HTTPS to one controller.

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{ClientBuilder, Method, RequestBuilder};

use crate::{Error, ErrorKind, Login, Result};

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
    /// With the edition of the login that it shows.
    http: Arc<Mutex<(u64, reqwest::Client)>>,
    pub(super) location: Arc<Location>,
    login: Arc<Login>,
    server_name: &'static str,
    is_http2: bool,
}

impl Link {
    /// Each call has a connection to itself, so that a relayed reply that nobody reads can't hold up a vote.
    pub fn to(address: SocketAddr, login: &Login) -> Result<Self> {
        Link::with(false, address.into(), login)
    }

    /// All calls share one connection. A call that times out doesn't close it, so pings must find it dead.
    pub(super) fn new(location: Location, login: &Login) -> Result<Self> {
        Link::with(true, location, login)
    }

    fn with(is_http2: bool, location: Location, login: &Login) -> Result<Self> {
        let location = Arc::new(location);
        let http = Arc::new(Mutex::new((login.edition(), connector(is_http2, &location, login)?)));
        Ok(Link { http, location, login: login.clone().into(), server_name: login.server_name(), is_http2 })
    }

    /// A request that carries the token, if there is one.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.request_for_another(method, path);
        if let Login::Token(credentials) = &*self.login {
            request.bearer_auth(&credentials.token)
        } else {
            request
        }
    }

    /// A request without the token. After a renewal it takes a new connection, since the old one's certificate will end.
    pub fn request_for_another(&self, method: Method, path: &str) -> RequestBuilder {
        let (edition, mut http) = (self.login.edition(), self.http.lock().expect("a panic ends the process"));
        if http.0 != edition
            && let Ok(renewed) = connector(self.is_http2, &self.location, &self.login)
        {
            *http = (edition, renewed);
        }
        http.1.request(method, format!("https://{}{path}", self.server_name))
    }

    pub fn explain(&self, error: &reqwest::Error) -> Error {
        let address = self.location.host_and_port().unwrap_or_else(|_| "its address".into());
        let cause = cause(error);
        if cause.contains("certificate") || cause.contains("UnknownCA") {
            let shown =
                if let Login::Token(_) = *self.login { "the token file" } else { "this machine's identity" };
            let message = format!("{shown} is not that of the orchestrator at {address} ({cause})");
            return Error::new(ErrorKind::Unauthorized, message);
        }
        let message = format!("cannot reach the orchestrator at {address}: {cause}; `ebb up` starts it");
        Error::new(ErrorKind::Unreachable, message)
    }
}

fn connector(is_http2: bool, location: &Arc<Location>, login: &Login) -> Result<reqwest::Client> {
    let mut tls = login.config()?;
    tls.alpn_protocols = vec![if is_http2 { b"h2".into() } else { b"http/1.1".into() }];
    ClientBuilder::new()
        .use_preconfigured_tls(tls)
        .http2_keep_alive_interval(PING_AFTER)
        .http2_keep_alive_timeout(PONG_WITHIN)
        .dns_resolver(location.clone())
        .no_proxy()
        .connect_timeout(CONNECT_TIMEOUT)
        .tcp_keepalive(KEEPALIVE)
        .tcp_keepalive_interval(KEEPALIVE)
        .tcp_keepalive_retries(10)
        .build()
        .map_err(|error| Error::failed(format!("cannot set up HTTPS: {}", cause(&error))))
}

fn cause(error: &(dyn std::error::Error + 'static)) -> String {
    std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error).to_string()
}
