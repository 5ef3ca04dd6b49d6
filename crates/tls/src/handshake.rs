//! Runs `rustls` over a socket until its handshake is done, and takes the traffic's secrets from it.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, Connection, KeyLog, ServerConfig, ServerConnection};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::record::{Secret, size_of_first};
use crate::{Holder, PEER_NAME, Session, invalid};

const READ_BYTES: usize = 2 << 10;
const LABELS: [&str; 2] = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];

pub struct Established {
    pub session: Session,
    /// Whom the peer's certificate names. Whether that identity has ended is for the caller to ask.
    pub peer: Option<Holder>,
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
    complete(stream, ClientConnection::new(config.into(), name).map_err(invalid)?.into(), &secrets).await
}

pub async fn accept(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: &ServerConfig,
) -> io::Result<Established> {
    let (mut config, secrets) = (config.clone(), Arc::<Secrets>::default());
    // With no tickets, `rustls` seals nothing under the traffic's keys, and the session's first record is number 0.
    (config.key_log, config.send_tls13_tickets) = (secrets.clone(), 0);
    complete(stream, ServerConnection::new(config.into()).map_err(invalid)?.into(), &secrets).await
}

async fn complete(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut connection: Connection,
    secrets: &Secrets,
) -> io::Result<Established> {
    let mut received = Vec::new();
    send(stream, &mut connection).await?;
    // One record at a time, so that none after the handshake is taken.
    while connection.is_handshaking() {
        let Some(size) = size_of_first(&received)?.filter(|size| *size <= received.len()) else {
            received.reserve(READ_BYTES);
            match stream.read_buf(&mut received).await? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                _ => continue,
            }
        };
        let mut record = &received[..size];
        while !record.is_empty() {
            if connection.read_tls(&mut record)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        received.drain(..size);
        let outcome = connection.process_new_packets().map_err(invalid);
        outcome.and(send(stream, &mut connection).await)?;
    }
    let [client, server] = secrets.0.each_ref().map(|it| *it.get().expect("only TLS 1.3 is offered"));
    Ok(Established {
        session: match connection {
            Connection::Client(_) => Session::new(server, client, received),
            Connection::Server(_) => Session::new(client, server, received),
        },
        peer: connection.peer_certificates().and_then(|chain| Holder::named_in(chain.first()?)),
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
