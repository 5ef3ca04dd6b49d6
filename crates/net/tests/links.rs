//! Which kind of socket a link gets, and that bytes cross either kind whole.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::Duration;

use ebb_net::{Channel, Endpoint, LinkSocket, LocalListener};
use ebb_protocol::{BootId, ClusterId, MemberId};
use rustix::net::{AddressFamily, sockopt};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

const ACCEPTOR: MemberId = MemberId(2);

fn endpoint(member: MemberId, key: &str) -> Endpoint {
    Endpoint::new(ClusterId(7), member, BootId(1), key)
}

async fn port() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

async fn dial(address: SocketAddr) -> OwnedFd {
    endpoint(MemberId(1), "key").dial_link(ACCEPTOR, address, Channel::Shard).await.unwrap().1
}

async fn accept(listener: &TcpListener) -> Option<OwnedFd> {
    let (_, stream) = endpoint(ACCEPTOR, "key").accept(listener.accept().await.unwrap().0).await.ok()?;
    Some(stream.into_std().unwrap().into())
}

async fn accept_locally(listener: &LocalListener, key: &str) -> Option<OwnedFd> {
    Some(endpoint(ACCEPTOR, key).accept_local(listener.accept().await.unwrap()).await.ok()?.1)
}

/// Sends more than the socket's buffers hold, first with a reader and then with none.
async fn exercise(near: OwnedFd, far: OwnedFd, family: AddressFamily) {
    assert_eq!(sockopt::socket_domain(&near), Ok(family));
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
        let (local, member) = (LocalListener::bind(address).unwrap(), endpoint(ACCEPTOR, "key"));
        tokio::join!(member.accept(waiting), accept_locally(&local, "key"))
    };
    let (near, (over_tcp, far)) = tokio::join!(dial(address), start_late);
    assert!(over_tcp.is_err());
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
