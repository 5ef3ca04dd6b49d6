//! A blocking connection to one server.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use ebb_tls::rustls::ClientConfig;
use rustix::net::RecvFlags;

use crate::transport::{Transport, connect_from};
use crate::wire::{self, Value};

/// Short, because the member that is asked may be frozen, and another would answer at once.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
pub(crate) const FIRST_FETCH_PATIENCE: Duration = Duration::from_secs(20);

/// A cluster's lasting address, and its password.
#[derive(Clone)]
pub struct Endpoint {
    pub address: SocketAddr,
    pub password: String,
}

impl Endpoint {
    /// Reads what `ebb endpoint` prints.
    pub fn parse(url: &str) -> anyhow::Result<Self> {
        let (password, host) =
            (["redis://", "rediss://"].iter().find_map(|scheme| url.trim().strip_prefix(scheme)))
                .and_then(|rest| rest.split_once(':')?.1.rsplit_once('@'))
                .context("an endpoint looks like redis://:PASSWORD@HOST:PORT")?;
        let mut addresses = host.to_socket_addrs().with_context(|| format!("cannot resolve {host}"))?;
        let address = addresses.next().with_context(|| format!("{host} has no address"))?;
        Ok(Self { address, password: password.into() })
    }
}

/// How to log in anywhere in one cluster.
#[derive(Clone)]
pub struct Dialler {
    pub endpoint: Endpoint,
    pub(crate) tls: Option<Arc<ClientConfig>>,
    pub(crate) source: Option<IpAddr>,
}

impl Dialler {
    pub fn plain(url: &str) -> anyhow::Result<Self> {
        Ok(Self { endpoint: Endpoint::parse(url)?, tls: None, source: None })
    }

    /// `authority` is what `ebb ca` prints.
    pub fn over_tls(url: &str, authority: &str) -> anyhow::Result<Self> {
        Ok(Self { tls: Some(ebb_tls::config_for_api(authority)?.into()), ..Self::plain(url)? })
    }

    /// Connects from this one of the machine's addresses.
    pub fn with_source(self, source: Option<IpAddr>) -> Self {
        Self { source, ..self }
    }

    pub fn open(&self, address: SocketAddr, timeout: Duration) -> io::Result<Connection> {
        let stream = match self.source {
            Some(source) => connect_from(source, address, Some(timeout))?,
            None => TcpStream::connect_timeout(&address, timeout)?,
        };
        Connection::over(stream, timeout, self.tls.as_ref())
    }

    pub fn log_in(&self, address: SocketAddr, timeout: Duration) -> io::Result<Connection> {
        self.open(address, timeout)?.logged_in(&self.endpoint.password)
    }

    /// The addresses of the hosts' gateways, in order. A new client can start from any of them.
    pub fn gateways(&self) -> anyhow::Result<Vec<SocketAddr>> {
        ask_patiently(&self.endpoint, |timeout| {
            let reply = self.log_in(self.endpoint.address, timeout)?.call(&["CLUSTER", "GATEWAYS"])?;
            let addresses: Option<_> = match &reply {
                Value::Array(addresses) => addresses.iter().map(|it| it.text()?.parse().ok()).collect(),
                _ => None,
            };
            addresses.ok_or_else(|| io::Error::other(format!("CLUSTER GATEWAYS replied {reply:?}")))
        })
    }
}

pub struct Connection {
    stream: Transport<TcpStream>,
    input: Vec<u8>,
}

impl Connection {
    /// Connects without logging in. `timeout` applies to each later read and write too.
    pub fn open(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        Self::over(TcpStream::connect_timeout(&address, timeout)?, timeout, None)
    }

    fn over(stream: TcpStream, timeout: Duration, tls: Option<&Arc<ClientConfig>>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        Ok(Self { stream: Transport::new(stream, tls)?, input: Vec::new() })
    }

    /// A wrong password is [`ErrorKind::PermissionDenied`].
    pub fn log_in(address: SocketAddr, password: &str, timeout: Duration) -> io::Result<Self> {
        Self::open(address, timeout)?.logged_in(password)
    }

    fn logged_in(mut self, password: &str) -> io::Result<Self> {
        self.send_bytes(&wire::login(password))?;
        match self.receive()? {
            Value::Status(_) => self.receive().map(|_| self),
            refusal if refusal.setback().is_some() => Err(io::Error::other(format!("{refusal:?}"))),
            refusal => Err(io::Error::new(ErrorKind::PermissionDenied, format!("{refusal:?}"))),
        }
    }

    pub fn call(&mut self, words: &[impl AsRef<[u8]>]) -> io::Result<Value> {
        self.send(words)?;
        self.receive()
    }

    pub fn send(&mut self, words: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let mut request = Vec::new();
        wire::write_command(words, &mut request);
        self.send_bytes(&request)
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes)
    }

    pub fn receive(&mut self) -> io::Result<Value> {
        loop {
            if let Some((value, length)) = Value::parse(&self.input)? {
                self.input.drain(..length);
                return Ok(value);
            }
            let mut chunk = [0; 64 << 10];
            match self.stream.read(&mut chunk) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection closed")),
                Ok(length) => self.input.extend_from_slice(&chunk[..length]),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether the server hung up while no request was open. A write sent then would be uncertain for nothing.
    pub(crate) fn was_closed(&self) -> bool {
        let peeked = rustix::net::recv(&self.stream.socket, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        peeked.err() != Some(rustix::io::Errno::AGAIN)
    }
}

/// Waits a little for a cluster that is still starting. `ask` is given its timeout.
pub(crate) fn ask_patiently<T>(
    endpoint: &Endpoint,
    ask: impl Fn(Duration) -> io::Result<T>,
) -> anyhow::Result<T> {
    let started = Instant::now();
    loop {
        // The longer this takes, the likelier it is that every member is slow.
        match ask(FETCH_TIMEOUT.max(started.elapsed() / 2)) {
            Err(error)
                if error.kind() != ErrorKind::PermissionDenied
                    && started.elapsed() < FIRST_FETCH_PATIENCE =>
            {
                thread::sleep(Duration::from_millis(50));
            }
            result => {
                return result.with_context(|| {
                    format!(
                        "cannot get the shard map from {}; `ebb status` shows whether the cluster is up",
                        endpoint.address
                    )
                });
            }
        }
    }
}
