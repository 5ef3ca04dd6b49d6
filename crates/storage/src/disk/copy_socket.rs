//! What a copy's stream runs over.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use rustix::net::{getpeername, getsockname};

/// It stays in the processor's cache between the read and the cipher.
const BUFFER_BYTES: usize = 128 << 10;

/// A socket that blocks.
pub trait CopySocket: Read + Write + AsFd {
    /// If it isn't, the kernel sends files straight to its descriptor.
    fn is_encrypted(&self) -> bool;
}

impl CopySocket for TcpStream {
    fn is_encrypted(&self) -> bool {
        false
    }
}

pub(super) fn joins_two_machines(socket: &dyn CopySocket) -> io::Result<bool> {
    let ip = |address| Some(SocketAddr::try_from(address).ok()?.ip());
    let (peer, own) = (getpeername(socket)?.and_then(ip), ip(getsockname(socket)?));
    Ok(peer != own && peer.is_some_and(|peer| !peer.is_loopback()))
}

pub(super) struct FileSender<'a> {
    socket: &'a mut dyn CopySocket,
    buffer: Vec<u8>,
    is_remote: bool,
}

impl<'a> FileSender<'a> {
    pub fn new(socket: &'a mut dyn CopySocket) -> io::Result<Self> {
        let buffer = vec![0; if socket.is_encrypted() { BUFFER_BYTES } else { 0 }];
        Ok(Self { buffer, is_remote: joins_two_machines(socket)?, socket })
    }

    /// Limits the bytes in the network. Returns whether there is one.
    pub fn set_window(&self, bytes: usize) -> io::Result<bool> {
        if self.is_remote {
            // The kernel doubles it.
            rustix::net::sockopt::set_socket_send_buffer_size(&*self.socket, bytes / 2)?;
        }
        Ok(self.is_remote)
    }

    /// As `sendfile` does.
    pub fn send(&mut self, file: &File, offset: &mut u64, bytes: usize) -> io::Result<usize> {
        if !self.socket.is_encrypted() {
            return Ok(rustix::io::retry_on_intr(|| {
                rustix::fs::sendfile(&*self.socket, file, Some(offset), bytes)
            })?);
        }
        for start in (0..bytes).step_by(BUFFER_BYTES) {
            let part = &mut self.buffer[..BUFFER_BYTES.min(bytes - start)];
            file.read_exact_at(part, *offset)?;
            self.socket.write_all(part)?;
            *offset += part.len() as u64;
        }
        Ok(bytes)
    }
}
