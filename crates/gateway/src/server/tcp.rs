//! A client's socket, plain or under TLS, and what only the kernel knows of it.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use ebb_tls::MOST_RECORD_BYTES;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::net::{RecvFlags, getpeername, getsockname, recv, sockopt};

use super::handshakes::Handshake;
use crate::connection::Socket;
use crate::moves::{Poller, SocketState};

/// A client that stops reading may leave this much sealed and unsent, which no budget counts.
const MOST_SEALED_BYTES: usize = 2 * MOST_RECORD_BYTES;
const LINGER: Duration = Duration::from_secs(30);
/// A machine that loses power never closes its connections, so the kernel probes idle ones. It gives up after 16 minutes.
const PROBE_AFTER: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_secs(8);
const PROBES: u32 = 120;
/// By then two probes have gone unanswered.
pub const UNREACHABLE_AFTER: Duration = Duration::from_secs(20);
/// The kernel's `TCP_ESTABLISHED`.
const ESTABLISHED: u8 = 1;
const CLOSED: u8 = 7;

pub struct ClientSocket {
    pub inner: ebb_net::Socket,
    pub stage: Stage,
    /// The session's count of bytes at the last write.
    received_before: u64,
}

pub enum Stage {
    /// Its first byte will say whether it speaks TLS.
    Silent,
    Handshake(#[expect(dead_code, reason = "it ends when it is dropped")] Handshake),
    Open,
    /// The gateway has ended its stream.
    Ended,
}

impl ClientSocket {
    pub fn new(inner: ebb_net::Socket, stage: Stage) -> Self {
        Self { inner, stage, received_before: 0 }
    }

    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        Ok(getpeername(&self.inner)?.ok_or(ErrorKind::NotConnected)?.try_into()?)
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(getsockname(&self.inner)?.try_into()?)
    }

    /// Due before each read.
    pub fn wants_a_handshake(&mut self) -> bool {
        let mut first = [0];
        if matches!(self.stage, Stage::Silent)
            && recv(&self.inner, &mut first, RecvFlags::PEEK) != Err(rustix::io::Errno::AGAIN)
        {
            self.stage = Stage::Open;
        }
        first == [ebb_tls::FIRST_BYTE]
    }

    /// How long ago it last sent anything.
    pub fn last_sent(&self) -> io::Result<Duration> {
        Ok(Duration::from_millis(info(&self.inner)?.tcpi_last_data_sent.into()))
    }

    /// Its machine acknowledges nothing. That of a client which has only stopped does.
    pub fn is_unreachable(&self) -> bool {
        info(&self.inner).is_ok_and(|info| {
            info.tcpi_probes.max(info.tcpi_retransmits) > 1
                && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= UNREACHABLE_AFTER
        })
    }

    pub fn state(&self) -> SocketState {
        state(&self.inner)
    }

    pub fn has_unacknowledged_bytes(&self) -> bool {
        // A reset empties the queue.
        info(&self.inner).is_ok_and(|info| info.tcpi_unacked > 0 || info.tcpi_state == CLOSED)
    }

    /// Ends its stream, and discards what the client still sends. At a closed socket that would cause a reset, which
    /// destroys the replies that the client has yet to read.
    pub fn linger(&self) -> io::Result<impl Future<Output = io::Result<u64>> + use<>> {
        let socket = std::net::TcpStream::from(self.inner.as_fd().try_clone_to_owned()?);
        socket.shutdown(Shutdown::Write)?;
        Ok(async move {
            let mut socket = tokio::net::TcpStream::from_std(socket)?;
            tokio::time::timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await?
        })
    }

    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(
            &mut SourceFd(&self.inner.as_raw_fd()),
            token,
            Interest::READABLE | Interest::WRITABLE,
        )
    }

    pub fn deregister(&self, registry: &Registry) {
        let _ = registry.deregister(&mut SourceFd(&self.inner.as_raw_fd()));
    }
}

impl Read for ClientSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.stage {
            Stage::Open | Stage::Ended => self.inner.read(buffer),
            Stage::Silent | Stage::Handshake(_) => Err(ErrorKind::WouldBlock.into()),
        }
    }
}

impl Write for ClientSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match (&self.stage, &self.inner.session) {
            (Stage::Handshake(_), _) => Err(ErrorKind::WouldBlock.into()),
            (Stage::Ended, _) => Ok(bytes.len()),
            (_, Some(session)) => {
                self.received_before = session.received_bytes();
                self.inner.send(&bytes[..bytes.len().min(MOST_SEALED_BYTES)])
            }
            (_, None) => self.inner.send(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Socket for ClientSocket {
    fn silence(&self) -> io::Result<Duration> {
        Ok(Duration::from_millis(info(&self.inner)?.tcpi_last_data_recv.into()))
    }

    fn has_undelivered_bytes(&self) -> bool {
        queued_bytes(&self.inner).is_ok_and(|bytes| bytes > 0)
    }

    /// Under TLS a send is cut after a full record. Where the network has cut it, no length shows that it has ended.
    fn segment_bytes(&self) -> io::Result<usize> {
        let segment = info(&self.inner)?.tcpi_snd_mss;
        let Some(session) = &self.inner.session else { return Ok(segment as usize) };
        let is_cut = session.has_unread()
            || (session.received_bytes() - self.received_before).is_multiple_of(segment.into());
        Ok(if is_cut { 1 } else { MOST_RECORD_BYTES })
    }

    fn end_stream(&mut self) -> io::Result<()> {
        self.stage = Stage::Ended;
        Ok(rustix::net::shutdown(&self.inner, rustix::net::Shutdown::Write)?)
    }

    fn poller(&self) -> Poller {
        let socket = self.inner.clone();
        Box::new(move || state(&socket))
    }
}

pub fn keep_probing(socket: &impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_keepidle(socket, PROBE_AFTER)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_EVERY)?;
    sockopt::set_tcp_keepcnt(socket, PROBES)?;
    Ok(sockopt::set_socket_keepalive(socket, true)?)
}

/// How long ago a connection was made, if nothing has been sent on it yet.
pub fn age_of_new(socket: &impl AsRawFd) -> io::Result<Duration> {
    Ok(Duration::from_millis(info(socket)?.tcpi_last_data_sent.into()))
}

pub fn has_ended(socket: &impl AsRawFd) -> bool {
    state(socket) != SocketState::Open
}

fn state(socket: &impl AsRawFd) -> SocketState {
    match info(socket).map(|info| info.tcpi_state) {
        Ok(ESTABLISHED) => SocketState::Open,
        Ok(CLOSED) | Err(_) => SocketState::Reset,
        Ok(_) => SocketState::HungUp,
    }
}

/// Those that are unsent or unacknowledged.
#[allow(unsafe_code)]
fn queued_bytes(socket: &impl AsRawFd) -> io::Result<libc::c_int> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `int`.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    if result == 0 { Ok(bytes) } else { Err(io::Error::last_os_error()) }
}

#[allow(unsafe_code)]
fn info(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is all integers, and the kernel writes at most `length` bytes of it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length), info)
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(info)
}
