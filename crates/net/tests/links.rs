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
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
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
