//! Gives up connections that have stopped carrying their traffic.
//!
//! A machine that loses its power closes nothing, and nor does a firewall that forgets a connection. So the kernel ends
//! every peer's connection on which nothing is acknowledged, and probes those that are idle.
//!
//! A dial proves little, since a path with a wrong MTU passes handshakes and loses full packets. So a connection that
//! ended in silence is followed by ones with small packets, as in RFC 2923.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use rustix::io::Errno;
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::net::{RecvFlags, sockopt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::Instant;

use crate::Channel;

/// For replication and Raft, which send again what is lost. TCP's own back-off would take minutes.
pub const UNACKNOWLEDGED: Duration = Duration::from_secs(3);
/// For the rest, and for idle connections. The kernel also counts the time for which a busy peer reads nothing.
const LONGEST_UNACKNOWLEDGED: Duration = Duration::from_secs(60);
/// Whatever was sent this long ago has been acknowledged, or has ended its connection.
const IDLE_AFTER: Duration = Duration::from_secs(4);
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
        Ok((stream, Monitor::new(Some((self.clone(), address)))))
    }

    fn note_silence(&self, address: SocketAddr) {
        let mut paths = lock(&self.0);
        paths.retain(|_, at| at.elapsed() < SMALL_SEGMENTS_FOR);
        paths.insert(address, Instant::now());
    }
}

/// Lives as long as one end of a TCP connection between peers.
pub(crate) struct Monitor(Mutex<State>);

struct State {
    /// Who is to know if it ends in silence. Only the end that dialled has one, until the connection has ended.
    path: Option<(Arc<Paths>, SocketAddr)>,
    descriptor: Weak<OwnedFd>,
    /// `None` during the handshake.
    channel: Option<Channel>,
    heard_at: Instant,
    has_sent_since_heard: bool,
    has_timed_out: bool,
    limit: Limit,
}

/// The kernel has one limit for bytes and probes. Under the short one, it would give up at the first probe that is lost.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Limit {
    AlwaysLong,
    LongWhileIdle,
    Short { has_sent_since_check: bool },
}

impl Monitor {
    pub fn accepted() -> Self {
        Self::new(None)
    }

    fn new(path: Option<(Arc<Paths>, SocketAddr)>) -> Self {
        Self(Mutex::new(State {
            path,
            descriptor: Weak::new(),
            channel: None,
            heard_at: Instant::now(),
            has_sent_since_heard: true,
            has_timed_out: false,
            limit: Limit::AlwaysLong,
        }))
    }

    /// Due at both ends, once the handshake is over.
    pub fn limit_silence(self: &Arc<Self>, descriptor: &Arc<OwnedFd>, channel: Channel) -> io::Result<()> {
        give_up_after(descriptor, LONGEST_UNACKNOWLEDGED)?;
        probe_every(descriptor, PEER_PROBE_GAP)?;
        let mut state = lock(&self.0);
        (state.descriptor, state.channel) = (Arc::downgrade(descriptor), Some(channel));
        if matches!(channel, Channel::Shard | Channel::Raft | Channel::AcknowledgedRaft) {
            state.limit = Limit::LongWhileIdle;
            let monitor = Arc::downgrade(self);
            tokio::spawn(async move {
                while monitor.upgrade().map(|it| lock(&it.0).lengthen_limit_if_idle()).is_some() {
                    tokio::time::sleep(IDLE_AFTER).await;
                }
            });
        }
        Ok(())
    }

    pub fn note_sent(&self, sent: &io::Result<usize>) {
        let mut state = lock(&self.0);
        state.has_sent_since_heard = true;
        state.has_timed_out |= sent.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut);
        if state.limit == Limit::LongWhileIdle {
            state.set_limit(UNACKNOWLEDGED);
        }
        if state.limit != Limit::AlwaysLong {
            state.limit = Limit::Short { has_sent_since_check: true };
        }
    }

    pub fn note_read(&self, read: &io::Result<usize>) {
        let mut state = lock(&self.0);
        match read.as_ref().map_err(io::Error::kind) {
            Ok(0) | Err(ErrorKind::ConnectionReset | ErrorKind::UnexpectedEof) => state.path = None,
            Ok(_) => (state.heard_at, state.has_sent_since_heard) = (Instant::now(), false),
            Err(kind) => state.has_timed_out |= kind == ErrorKind::TimedOut,
        }
    }

    /// Due before this end shuts the connection down, after which it looks as if the peer had.
    pub fn note_end(&self) {
        let mut state = lock(&self.0);
        if let Some((paths, address)) = state.path.take().filter(|_| state.is_silent()) {
            paths.note_silence(address);
        }
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.note_end();
    }
}

impl State {
    /// Whether something is overdue from the peer. An answer or a close may have come that nobody has read.
    fn is_silent(&self) -> bool {
        let is_owed = self.has_sent_since_heard || self.channel == Some(Channel::Copy);
        let is_answered = |descriptor: Arc<OwnedFd>| {
            let peeked = rustix::net::recv(&descriptor, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
            matches!(peeked, Ok(_) | Err(Errno::CONNRESET)) && unacknowledged_bytes(&descriptor) == Ok(0)
        };
        self.heard_at.elapsed() >= SILENCE
            && (self.has_timed_out || is_owed && !self.descriptor.upgrade().is_some_and(is_answered))
    }

    fn lengthen_limit_if_idle(&mut self) {
        if let Limit::Short { has_sent_since_check } = &mut self.limit
            && !std::mem::take(has_sent_since_check)
        {
            self.limit = Limit::LongWhileIdle;
            self.set_limit(LONGEST_UNACKNOWLEDGED);
        }
    }

    fn set_limit(&self, limit: Duration) {
        let _ = self.descriptor.upgrade().map(|descriptor| give_up_after(descriptor, limit));
    }
}

#[allow(unsafe_code)]
fn unacknowledged_bytes(socket: impl AsFd) -> rustix::io::Result<c_int> {
    const SIOCOUTQ: Opcode = 0x5411;
    // SAFETY: this request writes one `int`.
    unsafe { ioctl(socket, Getter::<SIOCOUTQ, c_int>::new()) }
}

fn give_up_after(socket: impl AsFd, limit: Duration) -> io::Result<()> {
    Ok(sockopt::set_tcp_user_timeout(socket, limit.as_millis() as u32)?)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
