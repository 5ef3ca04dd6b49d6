//! What only the kernel knows of a connection.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::net::TcpStream;

/// How long ago its latest bytes arrived, whether or not they have been read.
pub fn silence(socket: &TcpStream) -> io::Result<Duration> {
    Ok(Duration::from_millis(info(socket)?.tcpi_last_data_recv.into()))
}

/// The size of a full segment on its path.
pub fn segment_bytes(socket: &TcpStream) -> io::Result<usize> {
    Ok(info(socket)?.tcpi_snd_mss as usize)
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
