//! The connections that carry every request: a gateway's to a member, and a member's to its peers.
//!
//! Within one machine they are Unix sockets, on which a small packet costs a fraction of what it does over TCP. A
//! member listens at an abstract name made from its address, which only its own network namespace can reach.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use crate::socket::{Socket, poll_read, watch};

/// About what TCP's buffer grows to. A Unix socket's doesn't grow by itself.
const SEND_BUFFER_BYTES: usize = 2 << 20;

fn local_name(address: SocketAddr) -> String {
    format!("\0ebb/{address}")
}

/// Anybody may take an abstract name, and then stand between the two ends. So both must be the same user.
fn checked(stream: UnixStream) -> io::Result<UnixStream> {
    if stream.peer_cred()?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::new(ErrorKind::PermissionDenied, "the other end is another user's"));
    }
    sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
    Ok(stream)
}

pub(crate) async fn connect_locally(address: SocketAddr) -> io::Result<UnixStream> {
    checked(UnixStream::connect(local_name(address)).await?)
}

pub struct LocalListener(UnixListener);

impl LocalListener {
    /// `address` is that of the member's port.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        UnixListener::bind(local_name(address)).map(Self)
    }

    pub async fn accept(&self) -> io::Result<UnixStream> {
        loop {
            if let Ok(stream) = checked(self.0.accept().await?.0) {
                return Ok(stream);
            }
            tokio::task::yield_now().await;
        }
    }
}

/// A socket of either kind, after its handshake.
///
/// It is watched for room only while it is full. A Unix socket reports room each time that the other end reads, which
/// would wake the sender for nothing.
pub struct LinkSocket(AsyncFd<Socket>);

impl LinkSocket {
    pub fn new(socket: Socket) -> io::Result<Self> {
        watch(socket, Interest::READABLE).map(Self)
    }

    /// Fails if the other end takes nothing for `patience`.
    pub async fn send(&self, mut bytes: &[u8], patience: Duration) -> io::Result<()> {
        self.send_from(&mut bytes, patience).await
    }

    /// If it is cancelled, `bytes` has what is unsent.
    pub async fn send_from(&self, bytes: &mut impl bytes::Buf, patience: Duration) -> io::Result<()> {
        let mut has_timed_out = false;
        while bytes.has_remaining() {
            match self.0.get_ref().send(bytes.chunk()) {
                Ok(count) => {
                    bytes.advance(count);
                    has_timed_out = false;
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if has_timed_out => return Err(ErrorKind::TimedOut.into()),
                Err(_) => {
                    let watched =
                        watch(Socket::plain(self.0.get_ref().descriptor.try_clone()?), Interest::WRITABLE)?;
                    // Room is reported only once there is much of it, so a slow reader gets one more try.
                    has_timed_out = timeout(patience, watched.writable()).await.ok().transpose()?.is_none();
                }
            }
        }
        Ok(())
    }
}

impl AsyncRead for &LinkSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        poll_read(&self.0, context, buffer)
    }
}
