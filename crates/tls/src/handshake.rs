//! Runs `rustls` over a socket until its handshake is done, and takes the traffic's secrets from it.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};

use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use rustls::{ClientConfig, ClientConnection, Connection, KeyLog, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::error::invalid;
use crate::names::PEER_NAME;
use crate::record::{Secret, size_of_first};
use crate::{Configs, Holder, Session};

const READ_BYTES: usize = 2 << 10;
const LABELS: [&str; 2] = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];

pub struct Established {
    pub session: Session,
    /// The same at both ends of this session, and of no other (RFC 9266).
    pub binding: [u8; 32],
}

pub async fn connect(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: &ClientConfig,
) -> io::Result<Established> {
    let (mut config, secrets) = (config.clone(), Arc::<Secrets>::default());
    config.key_log = secrets.clone();
    let name = ServerName::try_from(PEER_NAME).expect("it is a name");
    complete(
        stream,
        ClientConnection::new(config.into(), name).map_err(invalid)?.into(),
        Vec::new(),
        &secrets,
    )
    .await
}

pub async fn accept(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: &ServerConfig,
) -> io::Result<Established> {
    accept_by_name(stream, config, config).await
}

/// At a port for clients, where Ebb's own processes come too. They ask for [`PEER_NAME`].
pub async fn accept_client(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    configs: &Configs,
) -> io::Result<Established> {
    accept_by_name(stream, &configs.for_own_clients, &configs.for_clients).await
}

async fn accept_by_name(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    for_peers: &ServerConfig,
    for_others: &ServerConfig,
) -> io::Result<Established> {
    let (mut acceptor, mut received, secrets) = (Acceptor::default(), Vec::new(), Arc::<Secrets>::default());
    let hello = loop {
        feed_one_record(stream, &mut received, |record| acceptor.read_tls(record)).await?;
        if let Some(hello) = acceptor.accept().map_err(|(error, _)| invalid(error))? {
            break hello;
        }
    };
    let mut config =
        if hello.client_hello().server_name() == Some(PEER_NAME) { for_peers } else { for_others }.clone();
    // With no tickets, `rustls` seals nothing under the traffic's keys, and the session's first record is number 0.
    (config.key_log, config.send_tls13_tickets) = (secrets.clone(), 0);
    match hello.into_connection(config.into()) {
        Ok(connection) => complete(stream, connection.into(), received, &secrets).await,
        Err((error, mut alert)) => {
            let mut reason = Vec::new();
            alert.write_all(&mut reason)?;
            stream.write_all(&reason).await.and(Err(invalid(error)))
        }
    }
}

/// Only one, so that none after the handshake is taken.
async fn feed_one_record(
    stream: &mut (impl AsyncRead + Unpin),
    received: &mut Vec<u8>,
    mut feed: impl FnMut(&mut dyn io::Read) -> io::Result<usize>,
) -> io::Result<()> {
    let size = loop {
        if let Some(size) = size_of_first(received)?.filter(|size| *size <= received.len()) {
            break size;
        }
        received.reserve(READ_BYTES);
        if stream.read_buf(received).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    };
    let mut record = &received[..size];
    while !record.is_empty() {
        if feed(&mut record)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    received.drain(..size);
    Ok(())
}

async fn complete(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut connection: Connection,
    mut received: Vec<u8>,
    secrets: &Secrets,
) -> io::Result<Established> {
    send(stream, &mut connection).await?;
    while connection.is_handshaking() {
        feed_one_record(stream, &mut received, |record| connection.read_tls(record)).await?;
        let outcome = connection.process_new_packets().map_err(invalid);
        outcome.and(send(stream, &mut connection).await)?;
    }
    let peer = connection.peer_certificates().and_then(|chain| Holder::named_in(chain.first()?));
    let [client, server] = secrets.0.each_ref().map(|it| *it.get().expect("only TLS 1.3 is offered"));
    Ok(Established {
        session: match connection {
            Connection::Client(_) => Session::new(server, client, received, peer),
            Connection::Server(_) => Session::new(client, server, received, peer),
        },
        binding: connection
            .export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None)
            .map_err(invalid)?,
    })
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), connection: &mut Connection) -> io::Result<()> {
    let mut flight = Vec::new();
    while connection.wants_write() {
        connection.write_tls(&mut flight)?;
    }
    stream.write_all(&flight).await
}

/// In the order of [`LABELS`].
#[derive(Debug, Default)]
struct Secrets([OnceLock<Secret>; 2]);

impl KeyLog for Secrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        if let Some(place) = LABELS.iter().position(|it| *it == label) {
            self.0[place].get_or_init(|| secret.try_into().expect("the only suite hashes with SHA-256"));
        }
    }

    fn will_log(&self, label: &str) -> bool {
        LABELS.contains(&label)
    }
}
