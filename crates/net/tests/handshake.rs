//! Who gets a connection, over real sockets.

use std::time::Duration;

use ebb_net::cuts::{Cut, Cuts};
use ebb_net::{Channel, Endpoint, Handshake, MAGIC, NetError};
use ebb_protocol::{BootId, ClusterId, MemberId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const DIALLER: MemberId = MemberId(1);
const ACCEPTOR: MemberId = MemberId(2);

type Outcome = Result<(Handshake, TcpStream), NetError>;

fn endpoint(cluster: u64, member: MemberId, key: &str) -> Endpoint {
    Endpoint::new(ClusterId(cluster), member, BootId(u64::from(member.0) * 11), key)
}

async fn connect(dialler: &Endpoint, wanted: MemberId) -> (Outcome, Outcome) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let accept = async { endpoint(7, ACCEPTOR, "key").accept(listener.accept().await?.0).await };
    tokio::join!(dialler.dial(wanted, listener.local_addr().unwrap(), Channel::Copy), accept)
}

/// Sends these bytes and no more, and returns what the acceptor said before it refused.
async fn answer_to(bytes: &[u8]) -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    stream.write_all(bytes).await.unwrap();
    stream.shutdown().await.unwrap();
    assert!(endpoint(7, ACCEPTOR, "key").accept(listener.accept().await.unwrap().0).await.is_err());
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).await.ok();
    answer
}

async fn hello_of(dialler: &Endpoint, wanted: MemberId) -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let record = async {
        let mut hello = vec![0; 77];
        listener.accept().await.unwrap().0.read_exact(&mut hello).await.unwrap();
        hello
    };
    tokio::join!(dialler.dial(wanted, listener.local_addr().unwrap(), Channel::Admin), record).1
}

#[tokio::test]
async fn each_side_learns_who_the_other_is_and_the_next_byte_stays_unread() {
    let (dialled, accepted) = connect(&endpoint(7, DIALLER, "key"), ACCEPTOR).await;
    let ((acceptor, mut near), (dialler, mut far)) = (dialled.unwrap(), accepted.unwrap());
    assert_eq!(acceptor, Handshake { member: ACCEPTOR, boot: BootId(22), channel: Channel::Copy });
    assert_eq!(dialler, Handshake { member: DIALLER, boot: BootId(11), channel: Channel::Copy });
    near.write_u8(42).await.unwrap();
    assert_eq!(far.read_u8().await.unwrap(), 42);
}

#[tokio::test]
async fn a_wrong_key_cluster_or_member_gets_not_one_byte() {
    for (cluster, key, wanted) in [(7, "other key", ACCEPTOR), (8, "key", ACCEPTOR), (7, "key", MemberId(3))]
    {
        let dialler = endpoint(cluster, DIALLER, key);
        assert!(matches!(
            connect(&dialler, wanted).await,
            (Err(NetError::Declined), Err(NetError::Refused(_)))
        ));
        assert_eq!(answer_to(&hello_of(&dialler, wanted).await).await, b"");
    }
    assert_eq!(answer_to(&[MAGIC; 4096]).await, b"");
    assert_eq!(answer_to(&[MAGIC]).await, b"");
}

#[tokio::test]
async fn a_repeated_hello_is_challenged_afresh_and_gets_no_connection() {
    let hello = hello_of(&endpoint(7, DIALLER, "key"), ACCEPTOR).await;
    let replay = [&hello[..], &hello[hello.len() - 32..]].concat();
    assert_ne!(answer_to(&replay).await, answer_to(&replay).await);
}

#[tokio::test]
async fn a_cut_holds_one_direction_of_a_connection_until_it_heals() {
    let folder = tempfile::tempdir().unwrap();
    let directory = folder.path().join("directory.json");
    let dialler = endpoint(7, DIALLER, "key").with_cuts_beside(&directory);
    let (dialled, accepted) = connect(&dialler, ACCEPTOR).await;
    let (mut near_reader, mut near_writer) = dialler.framed(ACCEPTOR, dialled.unwrap().1);
    let acceptor = endpoint(7, ACCEPTOR, "key").with_cuts_beside(&directory);
    let (mut far_reader, mut far_writer) = acceptor.framed(DIALLER, accepted.unwrap().1);

    let cuts = Cuts { cuts: vec![Cut { from: [DIALLER].into(), to: [ACCEPTOR].into() }], ..Cuts::default() };
    std::fs::write(Cuts::path_beside(&directory), serde_json::to_vec(&cuts).unwrap()).unwrap();
    while dialler.gate(ACCEPTOR).is_open() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(timeout(Duration::from_millis(300), near_writer.send("held")).await.is_err());
    far_writer.send("passes").await.unwrap();
    assert_eq!(near_reader.next::<String>().await.unwrap(), "passes");

    std::fs::remove_file(Cuts::path_beside(&directory)).unwrap();
    near_writer.flush().await.unwrap();
    assert_eq!(far_reader.next::<String>().await.unwrap(), "held");
}

#[tokio::test]
async fn a_member_on_a_machine_without_its_address_reaches_no_peer() {
    let listening_at = |ip: [u8; 4]| endpoint(7, DIALLER, "key").only_from(ip.into());
    let (dialled, accepted) = connect(&listening_at([127, 0, 0, 2]), ACCEPTOR).await;
    assert!(dialled.is_ok() && accepted.is_ok());
    // Reserved for documentation, so no machine has it. Nothing is sent there.
    let (dialled, accepted) = connect(&listening_at([192, 0, 2, 1]), ACCEPTOR).await;
    assert!(matches!(dialled, Err(NetError::Refused(_))) && accepted.is_err());
}
