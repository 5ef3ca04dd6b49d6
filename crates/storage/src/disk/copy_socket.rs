//! What a copy's stream runs over.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::net::{getpeername, getsockname};

use super::import::Admission;

/// It stays in the processor's cache between the read and the cipher.
const BUFFER_BYTES: usize = 128 << 10;
/// What a socket holds beyond the bytes in the network. More would leave in a burst, whatever the sender's pace.
const UNSENT_BYTES: usize = 512 << 10;
/// A smaller window would wait for delayed acknowledgements.
const FEWEST_SEGMENTS: usize = 4;
const LARGEST_WINDOW_BYTES: usize = 1 << 29;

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

/// A receiver's end, which can limit what the source has in the network.
pub(super) struct Incoming<'a> {
    pub socket: &'a mut dyn CopySocket,
    window: Option<usize>,
}

impl<'a> Incoming<'a> {
    pub fn new(socket: &'a mut dyn CopySocket) -> Self {
        Self { socket, window: None }
    }

    /// The kernel still sizes the buffer, which a program can't make as large.
    pub fn limit_window(&mut self, admission: &dyn Admission) -> io::Result<()> {
        let info = tcp_info(self.socket)?;
        let limit =
            |bytes: usize| bytes.clamp(FEWEST_SEGMENTS * info.tcpi_advmss as usize, LARGEST_WINDOW_BYTES);
        self.window = admission.window(Duration::from_micros(info.tcpi_min_rtt.into())).map(limit);
        set_tcp_option(self.socket, libc::TCP_WINDOW_CLAMP, self.window.unwrap_or(LARGEST_WINDOW_BYTES))
    }
}

impl Read for Incoming<'_> {
    /// The kernel lifts the limit in any read that makes it enlarge the buffer.
    fn read(&mut self, space: &mut [u8]) -> io::Result<usize> {
        let bytes = self.socket.read(space)?;
        if let Some(window) = self.window {
            set_tcp_option(self.socket, libc::TCP_WINDOW_CLAMP, window)?;
        }
        Ok(bytes)
    }
}

#[allow(unsafe_code)]
fn tcp_info(socket: &dyn CopySocket) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it holds only integers, and the kernel writes no more than `length` bytes of it.
    unsafe {
        let (mut info, socket) = (std::mem::zeroed::<libc::tcp_info>(), socket.as_fd().as_raw_fd());
        match libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
        {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[allow(unsafe_code)]
fn set_tcp_option(socket: &dyn CopySocket, option: libc::c_int, value: usize) -> io::Result<()> {
    let (socket, value) = (socket.as_fd().as_raw_fd(), value as libc::c_int);
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel only reads the value.
    match unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, option, (&raw const value).cast(), length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(super) struct FileSender<'a> {
    socket: &'a mut dyn CopySocket,
    buffer: Vec<u8>,
    pub is_remote: bool,
}

impl<'a> FileSender<'a> {
    pub fn new(socket: &'a mut dyn CopySocket) -> io::Result<Self> {
        let buffer = vec![0; if socket.is_encrypted() { BUFFER_BYTES } else { 0 }];
        let is_remote = joins_two_machines(socket)?;
        if is_remote {
            set_tcp_option(socket, libc::TCP_NOTSENT_LOWAT, UNSENT_BYTES)?;
        }
        Ok(Self { buffer, is_remote, socket })
    }

    /// As `sendfile` does. Also returns the time for which it waited for the file.
    pub fn send(&mut self, file: &File, offset: &mut u64, bytes: usize) -> io::Result<(usize, Duration)> {
        let mut reading = Duration::ZERO;
        if !self.socket.is_encrypted() {
            let send = || rustix::fs::sendfile(&*self.socket, file, Some(offset), bytes);
            return Ok((rustix::io::retry_on_intr(send)?, reading));
        }
        for start in (0..bytes).step_by(BUFFER_BYTES) {
            let (part, began) = (&mut self.buffer[..BUFFER_BYTES.min(bytes - start)], Instant::now());
            file.read_exact_at(part, *offset)?;
            reading += began.elapsed();
            self.socket.write_all(part)?;
            *offset += part.len() as u64;
        }
        Ok((bytes, reading))
    }
}
