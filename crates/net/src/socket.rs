//! A connection after its handshake. Between machines it is TCP under TLS, and within one it may be a plain Unix socket.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use ebb_tls::Session;
use rustix::io::retry_on_intr;
use rustix::net::{RecvFlags, SendFlags, Shutdown};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

use crate::liveness::Monitor;

/// Clones share it, and the last one closes it. It never needs flushing.
#[derive(Clone)]
pub struct Socket {
    /// It comes first, since it looks at the descriptor when it is dropped.
    pub(crate) monitor: Option<Arc<Monitor>>,
    pub(crate) descriptor: Arc<OwnedFd>,
    pub session: Option<Arc<Session>>,
}

impl Socket {
    pub fn plain(descriptor: impl Into<OwnedFd>) -> Self {
        Self { descriptor: Arc::new(descriptor.into()), session: None, monitor: None }
    }

    pub fn under(self, session: Session) -> Self {
        Self { session: Some(session.into()), ..self }
    }

    /// `None` while it has a clone.
    pub fn into_parts(self) -> Option<(OwnedFd, Option<Session>)> {
        let session = self.session.map(Arc::try_unwrap).transpose().ok()?;
        Some((Arc::into_inner(self.descriptor)?, session))
    }

    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.descriptor) > 1
    }

    /// A short read shows that nothing more has come.
    pub fn receive(&self, buffer: &mut impl BufMut) -> io::Result<usize> {
        if let Some(session) = &self.session {
            let read = session.read(self, buffer);
            self.monitor.iter().for_each(|monitor| monitor.note_read(&read));
            return read;
        }
        #[allow(unsafe_code)]
        // SAFETY: `recv` only writes to the bytes, and says how many it wrote.
        unsafe {
            let space = buffer.chunk_mut().as_uninit_slice_mut();
            let count = retry_on_intr(|| Ok(rustix::net::recv(self, &mut *space, RecvFlags::empty())?.1))?;
            buffer.advance_mut(count);
            Ok(count)
        }
    }

    /// The next call must begin with the first byte that this one didn't take.
    pub fn send(&self, bytes: &[u8]) -> io::Result<usize> {
        match &self.session {
            Some(session) => {
                let sent = session.write(self, bytes);
                self.monitor.iter().for_each(|monitor| monitor.note_sent(&sent));
                sent
            }
            None => Ok(retry_on_intr(|| rustix::net::send(self, bytes, SendFlags::NOSIGNAL))?),
        }
    }

    /// Ends every clone's reads and writes.
    pub fn hang_up(&self) {
        self.monitor.iter().for_each(|monitor| monitor.note_end());
        let _ = rustix::net::shutdown(self, Shutdown::Both);
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.descriptor.as_raw_fd()
    }
}

impl Read for Socket {
    fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<usize> {
        self.receive(&mut buffer)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.send(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Due after a server's handshake, to whose last message it has no reply. Under Nagle's rule, a client would hold its
/// first request for 40 ms.
pub fn acknowledge_now(socket: impl AsFd) {
    let _ = rustix::net::sockopt::set_tcp_quickack(socket, true);
}

#[allow(unsafe_code)]
pub(crate) fn watch(socket: Socket, interest: Interest) -> io::Result<AsyncFd<Socket>> {
    // SAFETY: its descriptor stays open, and the same, until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

pub(crate) fn poll_read(
    watched: &AsyncFd<Socket>,
    context: &mut Context,
    buffer: &mut ReadBuf,
) -> Poll<io::Result<()>> {
    let (socket, room) = (watched.get_ref(), buffer.remaining());
    loop {
        let is_buffered = socket.session.as_deref().is_some_and(Session::is_readable);
        let readiness = if is_buffered { None } else { Some(ready!(watched.poll_read_ready(context))?) };
        let count = match socket.receive(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => None,
            outcome => Some(outcome?),
        };
        // A short read emptied the socket, so the system call that would say so can be saved.
        if let Some(mut readiness) = readiness.filter(|_| count.is_none_or(|count| 0 < count && count < room))
        {
            readiness.clear_ready();
        }
        if count.is_some() {
            return Poll::Ready(Ok(()));
        }
    }
}

/// A [`Socket`] that the current runtime watches. One clone may read while another writes.
#[derive(Clone)]
pub struct Stream(Arc<AsyncFd<Socket>>);

impl Stream {
    pub(crate) fn socket(&self) -> &Socket {
        self.0.get_ref()
    }

    pub fn new(socket: Socket) -> io::Result<Self> {
        Ok(Self(watch(socket, Interest::READABLE | Interest::WRITABLE)?.into()))
    }

    pub fn into_socket(self) -> Socket {
        self.0.get_ref().clone()
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        poll_read(&self.0, context, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            if let Ok(outcome) =
                ready!(self.0.poll_write_ready(context))?.try_io(|it| it.get_ref().send(bytes))
            {
                return Poll::Ready(outcome);
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.0, Shutdown::Write)?))
    }
}
