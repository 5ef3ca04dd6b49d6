//! The member's one port, which peers, gateways and Redis clients share. The first byte tells a client and a guest from the rest.
//!
//! Clients' maps name the hosts' gateways, so few come here. Those that do are served by a gateway inside this
//! process, which starts with the first of them. It and the strangers each get a quarter of the descriptors at most.

use std::cell::OnceCell;
use std::future::pending;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use ebb_net::leader::PULSE_INTERVAL;
use ebb_net::{
    Channel, GUEST_MAGIC, Handshake, LocalListener, MAGIC, NetError, Place, Stream, Unauthenticated, relay,
};
use ebb_protocol::recovery::Survey;
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::clients::Clients;
use crate::guests::Guests;
use crate::member::Member;
use crate::revocations::{self, Revocations};
use crate::{copies, gateways, map_feed, metrics, peers};

const FIRST_BYTE_WITHIN: Duration = Duration::from_secs(60);
/// A machine that loses power never closes its connections.
const PROBE_AFTER: Duration = Duration::from_secs(300);

struct Port {
    member: Rc<Member>,
    clients: OnceCell<Rc<Clients>>,
    guests: Rc<Guests>,
    revocations: Mutex<Revocations>,
}

pub async fn listen(member: Rc<Member>, listener: TcpListener) {
    let revocations = Mutex::new(Revocations::open(&member));
    spawn_local(member.endpoint.keyring().clone().keep_current());
    let guests = Guests::new(&member.launch);
    let (port, unauthenticated) =
        (Rc::new(Port { member, clients: OnceCell::new(), guests, revocations }), Unauthenticated::default());
    // Before the first connection is taken, after which a peer looks for it.
    match LocalListener::bind(port.member.launch.address) {
        Ok(local) => drop(spawn_local(listen_locally(port.clone(), local))),
        Err(error) => warn!("peers on this machine will use TCP, as no Unix socket can be made: {error}"),
    }
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => {
                drop(spawn_local(port.clone().greet(stream, peer, unauthenticated.enter(peer.ip()))))
            }
            Err(error) => back_off(error).await,
        }
        // A displaced connection closes when its task next runs.
        yield_now().await;
    }
}

async fn listen_locally(port: Rc<Port>, listener: LocalListener) {
    let unauthenticated = Unauthenticated::default();
    loop {
        match listener.accept().await {
            Ok(stream) => {
                let (port, place) = (port.clone(), unauthenticated.enter(port.member.launch.address.ip()));
                spawn_local(async move {
                    port.serve_peer(place, port.member.endpoint.accept_local(stream)).await
                });
            }
            Err(error) => back_off(error).await,
        }
        yield_now().await;
    }
}

async fn back_off(error: std::io::Error) {
    warn!("cannot accept a connection: {error}; check the limit on open files (ulimit -n)");
    sleep(Duration::from_millis(100)).await;
}

impl Port {
    async fn greet(self: Rc<Self>, stream: TcpStream, from: SocketAddr, place: Place) {
        let _ =
            sockopt::set_socket_keepalive(&stream, true).and(sockopt::set_tcp_keepidle(&stream, PROBE_AFTER));
        let mut first = [0];
        let Some(Ok(Ok(1))) = place.hold(timeout(FIRST_BYTE_WITHIN, stream.peek(&mut first))).await else {
            return;
        };
        if first[0] == GUEST_MAGIC {
            return self.guests.serve(&self.member, stream, place, || self.clients()).await;
        } else if first[0] != MAGIC {
            if let Err(error) = self.serve_client(stream, from, place).await {
                debug!("cannot serve a client: {error}");
            }
            return;
        }
        self.serve_peer(place, self.member.endpoint.accept(stream)).await;
    }

    async fn serve_peer(
        &self,
        place: Place,
        handshake: impl Future<Output = Result<(Handshake, Stream), NetError>>,
    ) {
        let member = self.member.clone();
        let (peer, stream) = match place.hold(handshake).await {
            Some(Ok(accepted)) => accepted,
            Some(Err(error)) => return debug!("refused a peer: {error}"),
            None => return,
        };
        drop(place);
        match peer.channel {
            Channel::Shard => peers::serve(member, peer, stream.into_socket()).await,
            Channel::Gateway => gateways::serve(member, stream.into_socket(), None, pending()).await,
            Channel::Copy => copies::serve(member, peer, stream).await,
            Channel::HotKeys => crate::hot_keys::serve(&member, peer, stream).await,
            Channel::Backup => drop(Box::pin(crate::backup::serve(member, peer, stream)).await),
            Channel::Relay => {
                let address_of = |target| member.node.borrow().routing().peer(target)?.address;
                let _ = relay::serve(&member.endpoint, stream, address_of).await;
            }
            Channel::Metrics => {
                // `ebb user` takes the answer for proof of this, and so does `ebb token`.
                self.guests.catch_up();
                if let Some(clients) = self.clients.get() {
                    clients.catch_up().await;
                }
                metrics::serve(&member, peer, stream).await
            }
            Channel::Clients => {
                let listed =
                    if let Some(clients) = self.clients.get() { clients.list().await } else { Vec::new() };
                let (_reader, mut writer) = member.endpoint.framed(peer.member, stream);
                let _ = writer.send(&serde_json::json!(listed).to_string()).await;
            }
            Channel::Map => drop(map_feed::serve(&member, peer, stream).await),
            Channel::Survey => {
                let has_leader = member.control.has_heard_within(8 * PULSE_INTERVAL);
                let survey = Survey { has_leader, ..member.node.borrow().survey() };
                let (_reader, mut writer) = member.endpoint.framed(peer.member, stream);
                let _ = (writer.send(&survey).await, writer.send(&survey.undated).await);
            }
            Channel::Revoke => drop(revocations::serve(&member, &self.revocations, peer, stream).await),
            _ => member.control.accept(peer, stream),
        }
    }

    fn clients(&self) -> std::io::Result<Rc<Clients>> {
        if let Some(clients) = self.clients.get() {
            return Ok(clients.clone());
        }
        let started = Clients::start(&self.member.launch, self.member.endpoint.keyring())?;
        Ok(self.clients.get_or_init(|| started).clone())
    }

    async fn serve_client(&self, stream: TcpStream, from: SocketAddr, place: Place) -> std::io::Result<()> {
        place.hold(self.clients()?.adopt(stream, from)).await.unwrap_or(Ok(()))
    }
}
