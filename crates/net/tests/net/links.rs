//! Which kind of socket a link gets, and that bytes cross either kind whole.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use ebb_net::{Channel, Endpoint, LinkSocket, LocalListener, MAGIC, Socket};
use ebb_protocol::{BootId, ClusterId, MemberId};
use ebb_tls::{Authority, Keyring};
use rustix::net::{AddressFamily, sockopt};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

static KEYRING: LazyLock<Keyring> = LazyLock::new(|| Authority::new(1, ebb_tls::now()).keyring("a"));
const ACCEPTOR: MemberId = MemberId(2);

fn endpoint(member: MemberId, key: &str) -> Endpoint {
    Endpoint::new(ClusterId(7), member, BootId(1), key, &KEYRING)
}

async fn port() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind(ebb_loopback::any_port()).await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

async fn dial(address: SocketAddr) -> Socket {
    endpoint(MemberId(1), "key").dial_link(ACCEPTOR, address, Channel::Shard).await.unwrap().1
}

async fn accept(listener: &TcpListener) -> Option<Socket> {
    loop {
        let (stream, mut first) = (listener.accept().await.unwrap().0, [0]);
        if stream.peek(&mut first).await.is_ok() && first == [MAGIC] {
            return Some(endpoint(ACCEPTOR, "key").accept(stream).await.ok()?.1.into_socket());
        }
    }
}

async fn accept_locally(listener: &LocalListener, key: &str) -> Option<Socket> {
    Some(endpoint(ACCEPTOR, key).accept_local(listener.accept().await.unwrap()).await.ok()?.1.into_socket())
}

/// Sends more than the socket's buffers hold, first with a reader and then with none.
async fn exercise(near: Socket, far: Socket, family: AddressFamily) {
    assert_eq!(sockopt::socket_domain(&near), Ok(family));
    assert_eq!(near.session.is_some(), family == AddressFamily::INET);
    let [near, far] = [near, far].map(|socket| LinkSocket::new(socket).unwrap());
    let sent = Vec::from_iter((0..32 << 20).map(|place: u32| (place % 251) as u8));
    let (mut received, mut reader) = (vec![0; sent.len()], &far);
    tokio::try_join!(near.send(&sent, Duration::MAX), reader.read_exact(&mut received)).unwrap();
    assert!(received == sent);

    let stalled = near.send(&sent.repeat(4), Duration::from_millis(50)).await;
    assert_eq!(stalled.unwrap_err().kind(), ErrorKind::TimedOut);
    drop(near);
    assert!(reader.read_to_end(&mut received).await.unwrap() > 0);
}

#[tokio::test]
async fn a_member_on_this_machine_is_reached_by_a_unix_socket() {
    let (_port, address) = port().await;
    let local = LocalListener::bind(address).unwrap();
    let (near, far) = tokio::join!(dial(address), accept_locally(&local, "key"));
    exercise(near, far.unwrap(), AddressFamily::UNIX).await;
}

#[tokio::test]
async fn so_is_one_that_starts_while_the_dial_waits_at_its_port() {
    let (port, address) = port().await;
    let start_late = async {
        let waiting = port.accept().await.unwrap().0;
        let local = LocalListener::bind(address).unwrap();
        assert_eq!(waiting.peek(&mut [0]).await.unwrap(), 0, "no handshake is spent on it");
        drop(waiting);
        accept_locally(&local, "key").await
    };
    let (near, far) = tokio::join!(dial(address), start_late);
    exercise(near, far.unwrap(), AddressFamily::UNIX).await;
}

#[tokio::test]
async fn a_member_whose_name_is_missing_or_anothers_is_reached_over_tcp() {
    let (port, address) = port().await;
    let (near, far) = tokio::join!(dial(address), accept(&port));
    exercise(near, far.unwrap(), AddressFamily::INET).await;

    let other = LocalListener::bind(address).unwrap();
    let decline = async { (accept_locally(&other, "other").await, accept_locally(&other, "other").await) };
    let (near, far, _) = tokio::join!(dial(address), accept(&port), decline);
    exercise(near, far.unwrap(), AddressFamily::INET).await;
}

async fn raft_link(dialler: &Endpoint, (port, address): &(TcpListener, SocketAddr)) -> [Socket; 2] {
    let (near, far) = tokio::join!(dialler.dial_link(ACCEPTOR, *address, Channel::Raft), accept(port));
    [near.unwrap().1, far.unwrap()]
}

/// Has the kernel drop what comes for this socket in packets of over so many bytes.
fn lose_packets_over(socket: &Socket, bytes: u32) {
    let [load_length, jump_if_greater, keep] = [0x80, 0x25, 0x06];
    let program = [(load_length, 0, 0), (jump_if_greater, 1, bytes), (keep, 0, u32::MAX), (keep, 0, 0)];
    let program = program.map(|(code, skip, operand)| socket2::SockFilter::new(code, skip, 0, operand));
    socket2::SockRef::from(socket).attach_filter(&program).unwrap();
}

#[tokio::test]
async fn either_end_gives_up_a_connection_that_the_network_has_forgotten() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: some kernels let only root filter a TCP socket");
    }
    let give_up = async |socket: Socket| {
        let socket = LinkSocket::new(socket).unwrap();
        socket.send(b"vote", Duration::MAX).await.unwrap();
        let read = tokio::time::timeout(Duration::from_secs(20), (&socket).read_u8()).await;
        assert_eq!(read.expect("it is still open").unwrap_err().kind(), ErrorKind::TimedOut);
    };
    let [near, far] = raft_link(&endpoint(MemberId(1), "key"), &port().await).await;
    [&near, &far].into_iter().for_each(|end| lose_packets_over(end, 0));
    tokio::join!(give_up(near), give_up(far));
}

#[tokio::test]
async fn a_path_that_loses_large_packets_carries_the_next_connection_both_ways() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: some kernels let only root filter a TCP socket");
    }
    let (dialler, port) = (endpoint(MemberId(1), "key"), port().await);
    let carries_within = async |seconds| {
        let ends = raft_link(&dialler, &port).await;
        ends.iter().for_each(|end| lose_packets_over(end, 1200));
        let [near, far] = ends.map(|socket| LinkSocket::new(socket).unwrap());
        let exchange = async {
            for (from, mut to) in [(&near, &far), (&far, &near)] {
                from.send(&[7; 1400], Duration::MAX).await?;
                to.read_exact(&mut [0; 1400]).await?;
            }
            std::io::Result::Ok(())
        };
        matches!(tokio::time::timeout(Duration::from_secs(seconds), exchange).await, Ok(Ok(())))
    };
    assert!(!carries_within(1).await);
    assert!(carries_within(20).await);
}

#[tokio::test]
async fn packets_stay_large_after_a_connection_that_the_peer_closed() {
    let (dialler, port) = (endpoint(MemberId(1), "key"), port().await);
    let [near, far] = raft_link(&dialler, &port).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(far);
    (&LinkSocket::new(near).unwrap()).read_u8().await.unwrap_err();
    let [near, _far] = raft_link(&dialler, &port).await;
    assert!(socket2::SockRef::from(&near).tcp_mss().unwrap() > 1400);
}

#[tokio::test]
async fn packets_stay_large_after_a_healthy_connection_that_was_quiet_at_its_end() {
    // A copy's receiver answers last, and syncs while its source closes. An idle link has had all its answers.
    for (channel, is_closed_by_peer) in [(Channel::Copy, true), (Channel::Raft, true), (Channel::Raft, false)]
    {
        let (dialler, port) = (endpoint(MemberId(1), "key"), port().await);
        let (near, far) = tokio::join!(dialler.dial_link(ACCEPTOR, port.1, channel), accept(&port.0));
        let near = near.unwrap().1;
        let [own, far] = [near.clone(), far.unwrap()].map(|socket| LinkSocket::new(socket).unwrap());
        let turns = [(&own, &far), (&far, &own), (&own, &far)];
        for (from, mut to) in turns.into_iter().take(2 + usize::from(is_closed_by_peer)) {
            from.send(b"?", Duration::MAX).await.unwrap();
            to.read_u8().await.unwrap();
        }
        let _far = (!is_closed_by_peer).then_some(far);
        tokio::time::sleep(Duration::from_millis(700)).await;
        near.hang_up();
        drop((near, own));
        let [near, _far] = raft_link(&dialler, &port).await;
        assert!(socket2::SockRef::from(&near).tcp_mss().unwrap() > 1400, "{channel:?} {is_closed_by_peer}");
    }
}

#[tokio::test]
async fn an_idle_link_outlives_a_lost_probe() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: some kernels let only root filter a TCP socket");
    }
    let ends = raft_link(&endpoint(MemberId(1), "key"), &port().await).await;
    let [near, far] = ends.clone().map(|socket| LinkSocket::new(socket).unwrap());
    let exchange = async || {
        for (from, mut to) in [(&near, &far), (&far, &near)] {
            from.send(b"?", Duration::MAX).await.unwrap();
            to.read_u8().await.unwrap();
        }
    };
    exchange().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    for end in &ends {
        sockopt::set_tcp_keepidle(end, Duration::from_secs(9)).unwrap();
        sockopt::set_tcp_keepintvl(end, Duration::from_secs(4)).unwrap();
        lose_packets_over(end, 0);
    }
    tokio::time::sleep(Duration::from_secs(12)).await;
    ends.iter().for_each(|end| socket2::SockRef::from(end).detach_filter().unwrap());
    exchange().await;
}
