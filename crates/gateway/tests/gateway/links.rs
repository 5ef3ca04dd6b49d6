//! Which process a gateway's link goes to, when the map and the orchestrator give a member different addresses.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use ebb_gateway::server::view::{MemberView, News, Presence, Question, View};
use ebb_gateway::server::{Access, Entrance, Gateway, Limits, Members, Role, Service};
use ebb_gateway::wire::{Answer, Forward, Verdict};
use ebb_net::{Channel, Endpoint, NetError};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{BootId, ClusterId, MemberId};
use ebb_resp::Request;
use ebb_tls::{Authority, Keyring};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

static KEYRING: LazyLock<Keyring> = LazyLock::new(|| Authority::new(1, ebb_tls::now()).keyring("a"));
const CLUSTER: ClusterId = ClusterId(1);
const MEMBER: MemberId = MemberId(1);
const KEY: &str = "key";

async fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind(ebb_loopback::any_port()).await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// Runs a process of the member, which answers requests with its port while it is the one `in_charge`.
fn run(listener: TcpListener, mapped: watch::Receiver<SocketAddr>, in_charge: watch::Receiver<SocketAddr>) {
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve(stream, mapped.clone(), in_charge.clone()));
        }
    });
}

async fn serve(
    stream: TcpStream,
    mapped: watch::Receiver<SocketAddr>,
    in_charge: watch::Receiver<SocketAddr>,
) -> Result<(), NetError> {
    let (myself, endpoint) = (stream.local_addr()?, Endpoint::new(CLUSTER, MEMBER, BootId(1), KEY, &KEYRING));
    if *in_charge.borrow() == myself {
        // So that it loses a race between two dials.
        sleep(Duration::from_millis(200)).await;
    }
    answer(&endpoint, endpoint.accept(stream).await?, myself, mapped, in_charge).await
}

async fn answer(
    endpoint: &Endpoint,
    (peer, stream): (ebb_net::Handshake, ebb_net::Stream),
    myself: SocketAddr,
    mapped: watch::Receiver<SocketAddr>,
    in_charge: watch::Receiver<SocketAddr>,
) -> Result<(), NetError> {
    let (mut reader, mut writer) = endpoint.framed(peer.member, stream);
    loop {
        if peer.channel == Channel::Map {
            let question = reader.next::<Question>().await?;
            let address = Some(*mapped.borrow());
            let member = MemberView {
                id: MEMBER,
                address,
                is_up: true,
                zone: None,
                is_leaving: false,
                gateway: Presence::Absent,
            };
            let view = View {
                version: 1,
                sharding: Sharding::even(1),
                primaries: vec![Some(MEMBER)],
                members: vec![member],
            };
            let news = News { lineage: 0, is_cut_off: false, view: Some(View::default().advance_to(view)) };
            match question {
                Question::MapAndClients => writer.send(&(news, None::<()>)).await?,
                _ => writer.send(&news).await?,
            }
        } else {
            let Forward::<Request> { id, .. } = reader.next().await?;
            let verdict = match *in_charge.borrow() == myself {
                true => Verdict::Done(format!(":{}\r\n", myself.port()).into()),
                false => Verdict::Unavailable("another process is running as this member".into()),
            };
            writer
                .send(&Answer {
                    id,
                    verdict,
                    clock: Duration::ZERO,
                    serials: Default::default(),
                    queued: Duration::ZERO,
                })
                .await?;
        }
    }
}

struct Client {
    stream: BufReader<TcpStream>,
    _service: Service,
}

impl Client {
    /// Of a new gateway, to which the orchestrator gives this address.
    async fn start(listed: SocketAddr) -> Self {
        Self::start_among(&[(MEMBER, listed)]).await
    }

    async fn start_among(listed: &[(MemberId, SocketAddr)]) -> Self {
        let (listener, address) = listen().await;
        let access = Access { cluster: CLUSTER, peer_key: KEY.into() };
        let users = ebb_protocol::users::Users::only_default("secret");
        let members = Members { addresses: listed.iter().copied().collect(), users, ..Members::default() };
        let mut gateway =
            Gateway::start(Role::Endpoint, Limits::of_process(), &std::env::temp_dir(), &KEYRING).unwrap();
        let entrance =
            Entrance { listeners: vec![listener.into_std().unwrap()], ..Entrance::adopting(address) };
        let _service = gateway.serve(access, entrance, members);
        let mut client =
            Self { stream: BufReader::new(TcpStream::connect(address).await.unwrap()), _service };
        assert_eq!(client.ask("*3\r\n$4\r\nAUTH\r\n$5\r\nproxy\r\n$6\r\nsecret\r\n").await, "+OK\r\n");
        client
    }

    async fn ask(&mut self, request: &str) -> String {
        self.stream.write_all(request.as_bytes()).await.unwrap();
        let mut reply = String::new();
        self.stream.read_line(&mut reply).await.unwrap();
        reply
    }

    async fn expect_answer_from(&mut self, process: SocketAddr) {
        assert_eq!(self.ask("*2\r\n$6\r\nEXISTS\r\n$1\r\nk\r\n").await, format!(":{}\r\n", process.port()));
    }
}

#[tokio::test]
async fn a_link_follows_the_map_while_two_processes_answer_as_one_member() {
    let ((first, original), (second, successor)) = (listen().await, listen().await);
    let mapped = watch::Sender::new(original);
    for listener in [first, second] {
        run(listener, mapped.subscribe(), mapped.subscribe());
    }
    let mut client = Client::start(successor).await;
    for process in [original, successor, original] {
        mapped.send_replace(process);
        client.expect_answer_from(process).await;
    }
}

#[tokio::test]
async fn the_orchestrators_address_serves_while_the_maps_is_silent() {
    let ((_silent, stale), (listener, listed)) = (listen().await, listen().await);
    run(listener, watch::channel(stale).1, watch::channel(listed).1);
    Client::start(listed).await.expect_answer_from(listed).await;
}

#[tokio::test]
async fn a_path_that_passes_only_handshakes_is_gone_round() {
    const RELAY: MemberId = MemberId(2);
    let ((near, mute), (far, sound), (other, relay)) = (listen().await, listen().await, listen().await);
    let (mapped, in_charge) = (watch::channel(mute).1, watch::channel(sound).1);
    run(far, mapped.clone(), in_charge.clone());
    tokio::spawn(async move {
        let (endpoint, mut held) = (Endpoint::new(CLUSTER, MEMBER, BootId(1), KEY, &KEYRING), Vec::new());
        while let Ok((stream, _)) = near.accept().await {
            held.push(endpoint.accept(stream).await);
        }
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = other.accept().await {
            let (mapped, in_charge) = (mapped.clone(), in_charge.clone());
            tokio::spawn(async move {
                let endpoint = Endpoint::new(CLUSTER, RELAY, BootId(2), KEY, &KEYRING);
                let (peer, stream) = endpoint.accept(stream).await?;
                match peer.channel {
                    Channel::Relay => ebb_net::relay::serve(&endpoint, stream, |_| Some(sound)).await,
                    _ => answer(&endpoint, (peer, stream), relay, mapped, in_charge).await,
                }
            });
        }
    });
    let (mut client, began) = (Client::start_among(&[(MEMBER, mute), (RELAY, relay)]).await, Instant::now());
    while client.ask("*2\r\n$6\r\nEXISTS\r\n$1\r\nk\r\n").await.starts_with('-') {
        assert!(began.elapsed() < Duration::from_secs(40), "the gateway keeps to the dead path");
    }
    client.expect_answer_from(sound).await;
}

#[tokio::test]
async fn dbsize_is_refused_in_time_however_many_members_are_silent() {
    const MEMBERS: u32 = 256;
    let ((_frozen, silent), (listener, listed)) = (listen().await, listen().await);
    let ids = || (1..=MEMBERS).map(MemberId);
    let address = |id| Some(if id == MEMBER { listed } else { silent });
    let member = |id| MemberView {
        id,
        address: address(id),
        is_up: true,
        zone: None,
        is_leaving: false,
        gateway: Presence::Absent,
    };
    let (primaries, members) = (ids().map(Some).collect(), ids().map(member).collect());
    let view = View { version: 1, sharding: Sharding::even(MEMBERS as usize), primaries, members };
    tokio::spawn(async move {
        let endpoint = Endpoint::new(CLUSTER, MEMBER, BootId(1), KEY, &KEYRING);
        // A dial within a machine first makes a connection that says nothing.
        let (peer, stream) = loop {
            if let Ok(link) = endpoint.accept(listener.accept().await?.0).await {
                break link;
            }
        };
        let (mut reader, mut writer) = endpoint.framed(peer.member, stream);
        while reader.next::<Question>().await.is_ok() {
            writer
                .send(&News {
                    lineage: 0,
                    is_cut_off: false,
                    view: Some(View::default().advance_to(view.clone())),
                })
                .await?;
            sleep(Duration::from_millis(100)).await;
        }
        Ok::<_, NetError>(())
    });
    let mut client = Client::start(listed).await;
    let began = Instant::now();
    assert!(client.ask("DBSIZE\r\n").await.starts_with("-UNCERTAIN not run"));
    assert!((1000..5000).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_gateway_with_no_map_does_not_call_the_cluster_empty() {
    let (_frozen, silent) = listen().await;
    assert!(Client::start(silent).await.ask("DBSIZE\r\n").await.starts_with("-UNCERTAIN not run"));
}

/// The member is a mock, and has a new view of 2,000 members whenever it is asked.
#[tokio::test]
async fn a_gateway_that_no_client_knows_follows_the_map_at_leisure_until_one_comes() {
    let ((listener, listed), (asked, mut questions)) = (listen().await, watch::channel(0));
    let member = |id| MemberView {
        id: MemberId(id),
        address: None,
        is_up: true,
        zone: None,
        is_leaving: false,
        gateway: Presence::Absent,
    };
    let (primaries, members) = (vec![Some(MEMBER)], (1..=2000).map(member).collect());
    let view = View { version: 1, sharding: Sharding::even(1), primaries, members };
    tokio::spawn(async move {
        let (endpoint, mut sent) =
            (Endpoint::new(CLUSTER, MEMBER, BootId(1), KEY, &KEYRING), View::default());
        let (peer, stream) = loop {
            if let Ok(line) = endpoint.accept(listener.accept().await.unwrap().0).await {
                break line;
            }
        };
        let (mut reader, mut writer) = endpoint.framed(peer.member, stream);
        while let Ok(Question::MapAndClients) = reader.next().await {
            asked.send_modify(|count| *count += 1);
            let news = News { lineage: 0, is_cut_off: false, view: Some(sent.advance_to(view.clone())) };
            writer.send(&(news, None::<()>)).await.unwrap();
        }
    });
    let (port, address) = listen().await;
    let mut gateway =
        Gateway::start(Role::Host, Limits::of_process(), &std::env::temp_dir(), &KEYRING).unwrap();
    let entrance = Entrance { listeners: vec![port.into_std().unwrap()], ..Entrance::adopting(address) };
    let members = Members { addresses: [(MEMBER, listed)].into(), ..Members::default() };
    let (began, access) = (Instant::now(), Access { cluster: CLUSTER, peer_key: KEY.into() });
    let _service = gateway.serve(access, entrance, members);
    questions.wait_for(|count| *count >= 2).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let most_at_leisure = || 2 + began.elapsed().as_secs() / 6;
    assert!(*questions.borrow() <= most_at_leisure());

    let _client = TcpStream::connect(address).await.unwrap();
    let is_prompt = questions.wait_for(|count| *count > most_at_leisure() + 2);
    assert!(matches!(tokio::time::timeout(Duration::from_secs(60), is_prompt).await, Ok(Ok(_))));
}
