//! A blocking connection to one server.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::Context;
use rustix::net::RecvFlags;

use crate::routes::ask_patiently;
use crate::wire::{self, Value};

/// A cluster's lasting address, and its password.
#[derive(Clone)]
pub struct Endpoint {
    pub address: SocketAddr,
    pub password: String,
}

impl Endpoint {
    /// Reads what `ebb endpoint` prints.
    pub fn parse(url: &str) -> anyhow::Result<Self> {
        let (password, host) = (url.trim().strip_prefix("redis://"))
            .and_then(|rest| rest.split_once(':')?.1.rsplit_once('@'))
            .context("an endpoint looks like redis://:PASSWORD@HOST:PORT")?;
        let mut addresses = host.to_socket_addrs().with_context(|| format!("cannot resolve {host}"))?;
        let address = addresses.next().with_context(|| format!("{host} has no address"))?;
        Ok(Self { address, password: password.into() })
    }

    /// The addresses of the hosts' gateways, in order. A new client can start from any of them.
    pub fn gateways(&self) -> anyhow::Result<Vec<SocketAddr>> {
        ask_patiently(self, |timeout| {
            let reply =
                Connection::log_in(self.address, &self.password, timeout)?.call(&["CLUSTER", "GATEWAYS"])?;
            let addresses: Option<_> = match &reply {
                Value::Array(addresses) => addresses.iter().map(|it| it.text()?.parse().ok()).collect(),
                _ => None,
            };
            addresses.ok_or_else(|| io::Error::other(format!("CLUSTER GATEWAYS replied {reply:?}")))
        })
    }
}

pub struct Connection {
    stream: TcpStream,
    input: Vec<u8>,
}

impl Connection {
    /// Connects without logging in. `timeout` applies to each later read and write too.
    pub fn open(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&address, timeout)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        Ok(Self { stream, input: Vec::new() })
    }

    /// A wrong password is [`ErrorKind::PermissionDenied`].
    pub fn log_in(address: SocketAddr, password: &str, timeout: Duration) -> io::Result<Self> {
        let mut connection = Self::open(address, timeout)?;
        connection.send_bytes(&wire::login(password))?;
        match connection.receive()? {
            Value::Status(_) => connection.receive().map(|_| connection),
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
        let peeked = rustix::net::recv(&self.stream, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        peeked.err() != Some(rustix::io::Errno::AGAIN)
    }
}
