//! A client's socket, plain or under TLS. It uses `rustls`'s own records, so that checked load checks Ebb's too.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use ebb_tls::rustls::{ClientConfig, ClientConnection};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType};

/// With no timeout, the socket doesn't block, and may still be connecting.
pub(crate) fn connect_from(
    source: IpAddr,
    to: SocketAddr,
    timeout: Option<Duration>,
) -> io::Result<TcpStream> {
    let family = if to.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let stream =
        TcpStream::from(rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?);
    stream.set_nonblocking(timeout.is_none())?;
    stream.set_write_timeout(timeout)?;
    rustix::net::bind(&stream, &SocketAddr::new(source, 0))?;
    match rustix::net::connect(&stream, &to) {
        Err(Errno::INPROGRESS) if timeout.is_some() => Err(ErrorKind::TimedOut.into()),
        Ok(()) | Err(Errno::INPROGRESS) => Ok(stream),
        Err(error) => Err(error.into()),
    }
}

pub(crate) struct Transport<S> {
    pub socket: S,
    tls: Option<Box<ClientConnection>>,
}

impl<S: Read + Write> Transport<S> {
    /// It asks for the certificate that Ebb made, whichever one other clients are shown.
    pub fn new(socket: S, config: Option<&Arc<ClientConfig>>) -> io::Result<Self> {
        let name = || ebb_tls::PEER_NAME.try_into().expect("it is a name");
        let tls = config.map(|config| ClientConnection::new(config.clone(), name()).map(Box::new));
        Ok(Self { socket, tls: tls.transpose().map_err(io::Error::other)? })
    }

    pub fn is_plain(&self) -> bool {
        self.tls.is_none()
    }

    /// Sends as much of what is sealed as the socket takes.
    pub fn send_sealed(&mut self) -> io::Result<()> {
        self.flush().or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) })
    }
}

impl<S: Read + Write> Read for Transport<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => tls.read_tls(&mut self.socket)?,
                outcome => return outcome,
            };
            tls.process_new_packets().map_err(io::Error::other)?;
            self.send_sealed()?;
        }
    }
}

impl<S: Read + Write> Write for Transport<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        let count = tls.writer().write(bytes)?;
        self.send_sealed().map(|()| count)
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}
