//! Who gets a connection, over real sockets.

use std::sync::LazyLock;
use std::time::Duration;

use ebb_net::cuts::{Cuts, Partition};
use ebb_net::{Channel, Endpoint, Handshake, MAGIC, NetError, Stream};
use ebb_protocol::{BootId, ClusterId, MemberId};
use ebb_tls::{Authority, Keyring};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| Authority::new(1, ebb_tls::now()));
const DIALLER: MemberId = MemberId(1);
const ACCEPTOR: MemberId = MemberId(2);

type Outcome = Result<(Handshake, Stream), NetError>;

fn endpoint(cluster: u64, member: MemberId, key: &str) -> Endpoint {
    Endpoint::new(ClusterId(cluster), member, BootId(u64::from(member.0) * 11), key, &AUTHORITY.keyring("a"))
}

async fn connect(dialler: &Endpoint, wanted: MemberId) -> (Outcome, Outcome) {
    connect_to(&endpoint(7, ACCEPTOR, "key"), dialler, wanted).await
}

async fn connect_to(acceptor: &Endpoint, dialler: &Endpoint, wanted: MemberId) -> (Outcome, Outcome) {
    let listener = TcpListener::bind(ebb_loopback::any_port()).await.unwrap();
    let accept = async { acceptor.accept(listener.accept().await?.0).await };
    tokio::join!(dialler.dial(wanted, listener.local_addr().unwrap(), Channel::Raft), accept)
}

#[tokio::test]
async fn each_side_learns_who_the_other_is_and_the_next_byte_stays_unread() {
    let (dialled, accepted) = connect(&endpoint(7, DIALLER, "key"), ACCEPTOR).await;
    let ((acceptor, mut near), (dialler, mut far)) = (dialled.unwrap(), accepted.unwrap());
    assert_eq!(acceptor, Handshake { member: ACCEPTOR, boot: BootId(22), channel: Channel::Raft });
    assert_eq!(dialler, Handshake { member: DIALLER, boot: BootId(11), channel: Channel::Raft });
    near.write_u8(42).await.unwrap();
    assert_eq!(far.read_u8().await.unwrap(), 42);
}

#[tokio::test]
async fn a_wrong_key_cluster_or_member_gets_no_answer_to_its_hello() {
    for (cluster, key, wanted) in [(7, "other key", ACCEPTOR), (8, "key", ACCEPTOR), (7, "key", MemberId(3))]
    {
        let outcomes = connect(&endpoint(cluster, DIALLER, key), wanted).await;
        assert!(matches!(outcomes, (Err(NetError::Declined), Err(NetError::Refused(_)))));
    }
}

#[tokio::test]
async fn stray_bytes_get_no_more_than_an_alert() {
    const ALERT_BYTES: usize = 7;
    for bytes in [&[MAGIC; 4096][..], &[MAGIC]] {
        let listener = TcpListener::bind(ebb_loopback::any_port()).await.unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        stream.shutdown().await.unwrap();
        assert!(endpoint(7, ACCEPTOR, "key").accept(listener.accept().await.unwrap().0).await.is_err());
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).await.ok();
        assert!(answer.len() <= ALERT_BYTES, "{answer:?}");
    }
}

#[tokio::test]
async fn the_clusters_key_opens_nothing_with_another_authoritys_certificate() {
    let keyring = Authority::new(1, ebb_tls::now()).keyring("a");
    let stranger = |member| Endpoint::new(ClusterId(7), member, BootId(1), "key", &keyring);
    assert!(matches!(connect(&stranger(DIALLER), ACCEPTOR).await, (Err(_), Err(_))));
    assert!(matches!(
        connect_to(&stranger(ACCEPTOR), &endpoint(7, DIALLER, "key"), ACCEPTOR).await,
        (Err(_), Err(_))
    ));
}

#[tokio::test]
async fn a_forgotten_host_loses_its_links_and_gets_no_more_in_either_direction() {
    let folder = tempfile::tempdir().unwrap();
    let mut identity = AUTHORITY.keyring("b").last().identity.clone();
    identity.write(folder.path()).unwrap();
    let keyring = Keyring::of_controller(folder.path()).unwrap();
    let (staying, forgotten) =
        (Endpoint::new(ClusterId(7), ACCEPTOR, BootId(1), "key", &keyring), endpoint(7, DIALLER, "key"));
    let (dialled, _accepted) = connect_to(&staying, &forgotten, ACCEPTOR).await;

    identity.trust.generations.insert("a".into(), 1);
    identity.write(folder.path()).unwrap();
    assert!(matches!(
        connect_to(&staying, &forgotten, ACCEPTOR).await,
        (Err(_), Err(NetError::Distrusted(_)))
    ));
    assert!(matches!(connect_to(&forgotten, &staying, DIALLER).await.0, Err(NetError::Distrusted(_))));
    assert!(dialled.unwrap().1.read_u8().await.is_err());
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

    let cuts =
        Cuts { cuts: vec![Partition { from: [DIALLER].into(), to: [ACCEPTOR].into() }], ..Cuts::default() };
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
