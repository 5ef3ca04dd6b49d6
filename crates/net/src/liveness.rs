//! Gives up connections that have stopped carrying their traffic.
//!
//! A machine that loses its power closes nothing, and nor does a firewall that forgets a connection. So the kernel ends
//! every peer's connection on which nothing is acknowledged, and probes those that are idle.
//!
//! A dial proves little, since a path with a wrong MTU passes handshakes and loses full packets. So a connection that
//! ended in silence is followed by ones with small packets, as in RFC 2923.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::Instant;

use crate::Channel;

/// For replication and Raft, which send again what is lost. TCP's own back-off would take minutes.
pub const UNACKNOWLEDGED: Duration = Duration::from_secs(3);
/// For the rest. The kernel also counts the time for which a busy peer reads nothing.
const LONGEST_UNACKNOWLEDGED: Duration = Duration::from_secs(60);
const PROBE_GAP: Duration = Duration::from_secs(1);
/// A large cluster has many idle connections.
const PEER_PROBE_GAP: Duration = Duration::from_secs(15);

/// No caller gives up on a peer sooner.
const SILENCE: Duration = Duration::from_millis(500);
/// Linux's own choice for a path that loses large packets.
const SMALL_SEGMENT_BYTES: u32 = 1024;
const SMALL_SEGMENTS_FOR: Duration = Duration::from_secs(600);

/// Has the kernel probe a silent peer, so that a wait for its answer ends if its machine has gone or rebooted.
pub fn keep_alive(socket: impl AsFd) -> io::Result<()> {
    probe_every(socket, PROBE_GAP)
}

fn probe_every(socket: impl AsFd, gap: Duration) -> io::Result<()> {
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, gap)?;
    Ok(sockopt::set_tcp_keepintvl(&socket, gap)?)
}

/// Due at both ends of each TCP connection between peers.
pub(crate) fn limit_silence(socket: impl AsFd, channel: Channel) -> io::Result<()> {
    let limit = match channel {
        Channel::Shard | Channel::Raft | Channel::AcknowledgedRaft => UNACKNOWLEDGED,
        _ => LONGEST_UNACKNOWLEDGED,
    };
    sockopt::set_tcp_user_timeout(&socket, limit.as_millis() as u32)?;
    probe_every(socket, PEER_PROBE_GAP)
}

/// When a connection to each of these addresses last ended in silence.
#[derive(Default)]
pub(crate) struct Paths(Mutex<BTreeMap<SocketAddr, Instant>>);

impl Paths {
    pub async fn connect(self: &Arc<Self>, address: SocketAddr) -> io::Result<(TcpStream, Monitor)> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if lock(&self.0).get(&address).is_some_and(|at| at.elapsed() < SMALL_SEGMENTS_FOR) {
            // The other end hears of it with the first packet, and keeps to it too.
            socket2::SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
        }
        let stream = socket.connect(address).await?;
        Ok((stream, Monitor { paths: self.clone(), address, heard_at: Mutex::new(Some(Instant::now())) }))
    }
}

/// Lives as long as a dialled connection, and tells [`Paths`] if that ended in silence.
pub(crate) struct Monitor {
    paths: Arc<Paths>,
    address: SocketAddr,
    /// `None` once the peer has closed it.
    heard_at: Mutex<Option<Instant>>,
}

impl Monitor {
    pub fn note_read(&self, read: &io::Result<usize>) {
        match read.as_ref().map_err(io::Error::kind) {
            Ok(0) | Err(ErrorKind::ConnectionReset | ErrorKind::UnexpectedEof) => {
                *lock(&self.heard_at) = None
            }
            Ok(_) => *lock(&self.heard_at) = Some(Instant::now()),
            Err(_) => {}
        }
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        if lock(&self.heard_at).is_some_and(|at| at.elapsed() >= SILENCE) {
            let mut paths = lock(&self.paths.0);
            paths.retain(|_, at| at.elapsed() < SMALL_SEGMENTS_FOR);
            paths.insert(self.address, Instant::now());
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
