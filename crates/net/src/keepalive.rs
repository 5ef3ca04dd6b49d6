//! A machine that loses its power closes nothing, and once it is back, resets only those who send to it.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt;

const PROBE_GAP: Duration = Duration::from_secs(1);

/// Has the kernel probe a silent peer, so that a wait for its answer ends if its machine has gone or rebooted.
pub fn keep_alive(socket: impl AsFd) -> io::Result<()> {
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, PROBE_GAP)?;
    Ok(sockopt::set_tcp_keepintvl(&socket, PROBE_GAP)?)
}
