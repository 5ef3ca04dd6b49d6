//! What only the kernel knows of a connection.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::net::TcpStream;

use crate::connection::Socket;

impl Socket for TcpStream {
    fn silence(&self) -> io::Result<Duration> {
        Ok(Duration::from_millis(info(self)?.tcpi_last_data_recv.into()))
    }

    fn segment_bytes(&self) -> io::Result<usize> {
        Ok(info(self)?.tcpi_snd_mss as usize)
    }
}

#[allow(unsafe_code)]
fn info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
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
