//! Ports that stay the same across restarts, and the connections that arrive on them.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{Extension, Router, middleware::map_response};
use ebb_api::CHOSEN_PORTS;
use ebb_identity::Issuer;
use ebb_net::{Place, Unauthenticated, open_file_limit};
use hyper::server::conn::{http1, http2};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tower_layer::Layer;

use super::{certified::Shown, unsent::Unsent};

/// Its name in a TLS handshake.
const HTTP2: &[u8] = b"h2";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a client keeps an idle connection, so that no request is sent into a closing one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const LARGEST_HEAD: usize = 64 << 10;
const MOST_UNSENT_BYTES: usize = 256 << 20;

/// Listens on the address in the file, or on a free port of loopback, and records where.
pub fn bind_remembered(file: &Path, is_pinned: bool) -> Result<TcpListener> {
    let remembered = std::fs::read_to_string(file).ok().and_then(|text| text.trim().parse().ok());
    let wanted: SocketAddr = remembered.unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
    // A port that we chose ourselves may move, because its clients are on this machine and read the file.
    let is_own_choice = wanted.ip().is_loopback() && CHOSEN_PORTS.contains(&wanted.port());
    let may_move = wanted.port() == 0 || (is_own_choice && !is_pinned);
    // They follow the clock, so that a new home doesn't take the port of a recent one that is restarting.
    let turn = jiff::Timestamp::now().as_millisecond().unsigned_abs() as usize / 250 % CHOSEN_PORTS.len();
    let spares = CHOSEN_PORTS.cycle().skip(turn).take(if may_move { 200 } else { 0 });
    let mut attempts = [wanted.port()]
        .into_iter()
        .filter(|&port| port != 0)
        .chain(spares)
        .map(|port| bind((wanted.ip(), port).into()));
    let first = attempts.next().context("there is no port to try")?;
    let listener = first.or_else(|error| attempts.find_map(Result::ok).ok_or(error));
    let advice = match is_pinned {
        true => "the other controllers know this one by that address, so stop whatever has it",
        false => "choose another with `ebb up --listen`",
    };
    let listener = listener.with_context(|| format!("cannot listen on {wanted}; {advice}"))?;
    let address = listener.local_addr()?;
    if Some(address) != remembered {
        ebb_files::replace(file, format!("{address}\n").as_bytes())?;
    }
    Ok(listener)
}

fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

/// Until it shows that it is a machine's or an operator's, newer connections may displace it.
pub struct Connection {
    place: Place,
    seats: Arc<Semaphore>,
    seat: OnceLock<OwnedSemaphorePermit>,
}

impl Connection {
    /// Those get half of the process's descriptors. Any more of them stay among the strangers, where they
    /// are served until they are displaced.
    pub fn take_a_seat(&self) {
        if self.seat.get().is_none()
            && let Ok(seat) = self.seats.clone().try_acquire_owned()
        {
            self.seat.get_or_init(|| seat);
            self.place.leave();
        }
    }
}

/// Serves `secure` over TLS. Browsers don't know our CA, so this machine alone may also have `plain`, without TLS.
pub async fn serve(listener: TcpListener, issuer: Arc<Issuer>, secure: Router, plain: Router) {
    let (unauthenticated, unsent) = (Unauthenticated::default(), Unsent::new(MOST_UNSENT_BYTES));
    let seats = Arc::new(Semaphore::new((open_file_limit() / 2).min(Semaphore::MAX_PERMITS)));
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(
                    "cannot accept a connection: {error}; is the limit on open files (ulimit -n) too low?"
                );
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let _ = stream.set_nodelay(true);
        let (issuer, secure, plain, unsent) = (issuer.clone(), secure.clone(), plain.clone(), unsent.clone());
        let connection = Arc::new(Connection {
            place: unauthenticated.enter(peer.ip()),
            seats: seats.clone(),
            seat: OnceLock::new(),
        });
        tokio::spawn(async move {
            let serve = async {
                if is_plain_and_local(&stream).await {
                    converse(stream, false, Shown::new(peer.ip(), &[]), plain, &connection, unsent).await;
                } else if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, accept(&issuer, stream)).await {
                    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(HTTP2);
                    let shown =
                        Shown::new(peer.ip(), stream.get_ref().1.peer_certificates().unwrap_or_default());
                    converse(stream, is_http2, shown, secure, &connection, unsent).await;
                }
            };
            connection.place.hold(serve).await;
        });
        // A displaced connection closes when its task next runs.
        tokio::task::yield_now().await;
    }
}

async fn accept(issuer: &Issuer, stream: TcpStream) -> std::io::Result<TlsStream<TcpStream>> {
    let mut config = issuer.keyring.last().for_api(issuer.shared().old.as_ref().map(|old| &*old.tls_pem))?;
    config.alpn_protocols = vec![HTTP2.into(), b"http/1.1".into()];
    TlsAcceptor::from(Arc::new(config))
        .accept(stream)
        .await
        .inspect(|it| ebb_net::acknowledge_now(it.get_ref().0))
}

async fn is_plain_and_local(stream: &TcpStream) -> bool {
    let (Ok(peer), Ok(own)) = (stream.peer_addr(), stream.local_addr()) else { return false };
    let mut first = [0];
    (peer.ip().is_loopback() || peer.ip() == own.ip())
        && matches!(timeout(HANDSHAKE_TIMEOUT, stream.peek(&mut first)).await, Ok(Ok(1)))
        && first[0].is_ascii_uppercase()
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    is_http2: bool,
    shown: Shown,
    router: Router,
    connection: &Arc<Connection>,
    unsent: Arc<Unsent>,
) {
    let close = Arc::new(Notify::new());
    let count = {
        let close = close.clone();
        map_response(move |response| std::future::ready(unsent.clone().count(response, close.clone())))
    };
    let router = Extension(Arc::new(shown)).layer(router);
    let service = TowerToHyperService::new(count.layer(Extension(connection.clone()).layer(router)));
    let serve = async {
        if is_http2 {
            let mut http = http2::Builder::new(TokioExecutor::new());
            http.timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT);
            http.serve_connection(TokioIo::new(stream), service).await
        } else {
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(LARGEST_HEAD);
            http.serve_connection(TokioIo::new(stream), service).await
        }
    };
    tokio::select! {
        // A connection that breaks is its client's business.
        _ = serve => {}
        () = close.notified() => {}
    }
}
