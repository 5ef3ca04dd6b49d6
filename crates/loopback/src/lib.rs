//! Gives each test a network of loopback addresses, `127.A.B.0/24`, that no other test on the machine uses.
//!
//! So a port that a test's server releases is still free when that server restarts, and a stopped server's address
//! stays silent. Outgoing connections can't take these ports either, since Linux sends them from `127.0.0.1`.
//! Linux routes all of `127.0.0.0/8` to loopback, so none of this needs root.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::{Range, RangeInclusive};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

/// The homes that earlier releases packed listen in `127.93.0.0/16`, and `kubectl` tunnels from `127.128.0.0` up.
const SECOND_OCTETS: Range<u8> = 1..93;
/// Below the ports that Ebb and the kernel choose by themselves.
const PORTS: Range<u16> = 2000..10_000;

thread_local! {
    /// A test runner gives each test a thread or a process.
    static NETWORK: [u8; 2] = loop {
        let [a, b] = [rand::random_range(SECOND_OCTETS), rand::random()];
        if claim(&format!("network-{a}-{b}")) {
            break [a, b];
        }
    };
}

/// The calling test's address. Call this on the test's own thread, since another thread has another network.
pub fn ip() -> Ipv4Addr {
    machine(1)
}

/// An address for each further machine that the test plays. Number 1 is [`ip`].
pub fn machine(number: u8) -> Ipv4Addr {
    NETWORK.with(|&[a, b]| Ipv4Addr::new(127, a, b, number))
}

/// For a listener that the test binds itself, on a port that the kernel chooses.
pub fn any_port() -> SocketAddr {
    (ip(), 0).into()
}

/// For a server that must be told its port before it starts.
pub fn address() -> SocketAddr {
    (ip(), *ports(1).start()).into()
}

/// Consecutive ports that no other test has at any address, as `ebb up --ports` needs: Ebb reserves ports by number.
pub fn ports(count: u16) -> RangeInclusive<u16> {
    // One of the machine's own services may listen on every address.
    let take = |port| claim(&format!("port-{port}")) && TcpListener::bind((ip(), port)).is_ok();
    let firsts = std::iter::repeat_with(|| rand::random_range(PORTS.start..=PORTS.end - count));
    let mut ranges = firsts.take(1000).map(|first| first..=first + count - 1);
    ranges.find(|range| range.clone().all(take)).expect("some ports are free")
}

/// Holds the name until this process ends, however it ends. Every user on the machine sees an abstract socket's name.
fn claim(name: &str) -> bool {
    let address = net::SocketAddr::from_abstract_name(format!("ebb-test-{name}")).expect("the name is short");
    match UnixDatagram::bind_addr(&address).map(std::mem::forget) {
        Ok(()) => true,
        Err(error) if error.kind() == ErrorKind::AddrInUse => false,
        Err(error) => panic!("cannot claim {name}: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn no_two_tests_share_an_address_or_a_port() {
        // Mere random draws would repeat an address about five times, and a port about fifteen.
        let tests = (0..480).map(|_| std::thread::spawn(address).join().unwrap());
        let (ips, ports): (BTreeSet<_>, BTreeSet<_>) = tests.map(|it| (it.ip(), it.port())).unzip();
        assert_eq!((ips.len(), ports.len()), (480, 480));
    }

    #[test]
    fn an_outgoing_connection_takes_no_port_at_the_tests_address() {
        let server = TcpListener::bind(any_port()).unwrap();
        let client = TcpStream::connect(server.local_addr().unwrap()).unwrap();
        assert_eq!(client.local_addr().unwrap().ip(), Ipv4Addr::LOCALHOST);
    }
}
