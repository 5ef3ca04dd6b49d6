//! Reaches a cluster's members, off the event loops' threads.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use ebb_net::{
    Channel, Endpoint, FrameReader, FrameWriter, GATEWAY, Handshake, NetError, Socket, Stream, relay,
};
use ebb_protocol::format::Features;
use ebb_protocol::{BootId, MemberId};
use futures::{FutureExt, TryFutureExt};
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::detours::{self, DETOUR_LASTS, LateAnswers};
use super::handshakes::Handshakes;
use super::loops::{LoopId, Loops};
use super::post::Post;
use super::probe::Sightings;
use super::spill::Spills;
use super::statistics::Statistics;
use super::usage::{ClusterRates, Counter, Rates, Unplaced};
use super::view::{KeyCount, News, Outlook, Question, ViewChanges};
use super::{Access, Event, Gateway, Limits, Members, Role};
use crate::connection::KeptReplies;
use crate::hand_over::{Census, Plan};
use crate::moves::Moves;

/// After a failure, since the next try follows at once.
const REDIAL_PAUSE: Duration = Duration::from_millis(250);
/// A member that has been silent, or has refused every dial, for this long is also tried through others.
const RELAY_AFTER: Duration = Duration::from_secs(1);
const RELAYS_AT_ONCE: usize = 2;
/// For an answer that the member has at hand. The handshake's several round trips have taken no longer.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// What all of a gateway's clusters share.
pub struct Dials {
    under_way: Semaphore,
    pub links: Arc<Semaphore>,
    pub rates: ClusterRates,
}

impl Dials {
    pub fn new(limits: Limits) -> Self {
        Self {
            under_way: Semaphore::new(limits.dials),
            links: Arc::new(Semaphore::new(limits.links)),
            rates: ClusterRates::default(),
        }
    }
}

pub struct Contacts {
    pub role: Role,
    pub access: Access,
    pub address: SocketAddr,
    pub has_side_ports: bool,
    pub clock_error: i64,
    pub members: watch::Receiver<Members>,
    pub is_leaving: watch::Sender<bool>,
    pub asked: watch::Sender<Asked>,
    pub post: Post,
    pub sightings: Sightings,
    pub rates: Rates,
    pub unplaced: Unplaced,
    /// The coordinators are waiting for its next report of its clients.
    pub report_is_due: Notify,
    pub dials: Arc<Dials>,
    pub spills: Arc<Spills>,
    pub handshakes: Arc<Handshakes>,
    pub loops: Arc<Loops>,
    pub outlook: watch::Sender<Outlook>,
    /// It has a whole view, by which no client would be sent here.
    is_in_no_map: AtomicBool,
    pub kept_replies: KeptReplies,
    pub scripts: ebb_resp::Scripts,
    pub script_was_loaded: Notify,
    pub statistics: Statistics,
    /// The latest whole one, with when the next may begin.
    pub key_count: watch::Sender<Option<(KeyCount, Instant)>>,
    pub endpoint: Endpoint,
    pub runtime: Handle,
    pub count_turn: Mutex<()>,
    /// The members that are up, and that no dial reaches by any way.
    pub unreachable: watch::Sender<BTreeSet<MemberId>>,
    /// Since when each of these members has refused dials, and not been tried through others.
    refusing: Mutex<BTreeMap<MemberId, Instant>>,
    late_answers: std::sync::Mutex<LateAnswers>,
    detours: watch::Sender<BTreeSet<MemberId>>,
}

/// What a service has been asked about its clients. Each count rises with a request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Asked {
    pub is_to_seal: bool,
    /// It reaches no member on another host.
    pub is_isolated: bool,
    /// Its host's members are sidelined for their slow answers.
    pub is_slow: bool,
    pub is_closed: bool,
    pub seals: u64,
    pub spreads: u64,
    /// Those of `spreads` that a person has asked for.
    pub rebalances: u64,
    /// The latest of `seals` that is complete.
    pub sealed: Option<u64>,
    /// How many of `spreads` have ended.
    pub spread: u64,
}

impl Asked {
    pub fn must_lose_its_clients(&self) -> bool {
        self.is_to_seal || self.is_isolated || self.is_slow
    }

    fn is_sealing(&self) -> bool {
        self.is_to_seal && self.sealed != Some(self.seals)
    }

    pub fn is_only_slow(&self) -> bool {
        self.is_slow && !(self.is_to_seal || self.is_isolated)
    }
}

/// What becomes a link.
pub struct Connection {
    pub socket: Socket,
    pub address: SocketAddr,
    pub permit: OwnedSemaphorePermit,
}

/// A connection on which a member answers [`Question`]s.
pub struct Line {
    pub reader: FrameReader<Stream>,
    pub writer: FrameWriter<Stream>,
}

impl Line {
    pub async fn ask<T: DeserializeOwned>(&mut self, question: &Question) -> Result<T, NetError> {
        self.writer.send(question).await?;
        self.reader.next().await
    }
}

impl Contacts {
    pub fn new(
        gateway: &Gateway,
        access: Access,
        &super::Entrance { address, ref listeners, .. }: &super::Entrance,
        members: watch::Receiver<Members>,
    ) -> Self {
        let Members { endpoint, users, .. } = members.borrow().clone();
        let outlook = Outlook { endpoint, users, ..Outlook::default() };
        let (number, features) = (rand::random(), Features::of_process().clone());
        let moves = match gateway.role {
            Role::Local(token) => Moves::local(address, token, number, features),
            role => Moves::new(address, role == Role::Host, number, features),
        };
        Self {
            role: gateway.role,
            endpoint: Endpoint::new(
                access.cluster,
                GATEWAY,
                BootId(rand::random()),
                &access.peer_key,
                &gateway.handshakes.keyring,
            )
            .as_guest(gateway.role.token()),
            post: Post::new(moves, &access.peer_key),
            access,
            address,
            has_side_ports: listeners.len() > 1,
            clock_error: gateway.clock_error,
            members,
            is_leaving: watch::Sender::new(false),
            asked: watch::Sender::default(),
            sightings: Sightings::default(),
            rates: Rates::default(),
            unplaced: Unplaced::default(),
            report_is_due: Notify::new(),
            dials: gateway.dials.clone(),
            spills: gateway.spills.clone(),
            handshakes: gateway.handshakes.clone(),
            loops: Arc::new(Loops::new(gateway.threads.clone(), gateway.last_service)),
            outlook: watch::Sender::new(outlook),
            is_in_no_map: false.into(),
            kept_replies: KeptReplies::default(),
            scripts: Default::default(),
            script_was_loaded: Notify::new(),
            statistics: Statistics::default(),
            key_count: watch::Sender::default(),
            runtime: Handle::current(),
            count_turn: Mutex::new(()),
            unreachable: watch::Sender::default(),
            refusing: Mutex::default(),
            late_answers: Default::default(),
            detours: watch::Sender::default(),
        }
    }

    /// Changes the outlook. A loop that isn't told takes it in with its next connection.
    pub fn revise(&self, change: impl FnOnce(&mut Outlook)) {
        self.outlook.send_modify(|outlook| {
            change(outlook);
            let (homes, alive) = (outlook.homes(self.address), outlook.gateways(self.address));
            self.is_in_no_map
                .store(outlook.is_ready && !outlook.sends_clients_to(&homes, self.address), Relaxed);
            if self.role.token().is_none() {
                let holders = outlook.holders(self.address);
                self.post.moves(|moves, now| {
                    moves.notes.set_has_guests(!outlook.users.gateway_tokens.is_empty());
                    moves.set_map(holders, homes, alive, now)
                });
            }
        });
        self.loops.in_use().for_each(|id| self.loops.tell(id, Event::News));
    }

    /// Waits for `pause`. Most gateways of a large cluster have never had a client, and are in no client's map. Those wait
    /// for `if_unknown` in all, or until something is asked of them.
    pub async fn rest(&self, pause: Duration, if_unknown: Duration) {
        let (arrival, mut asked) = (self.loops.arrivals.notified(), self.asked.subscribe());
        sleep(pause).await;
        let used = self.loops.metrics();
        let is_unknown = self.is_in_no_map.load(Relaxed) && used.requests + used.connections == 0;
        if is_unknown && self.role == Role::Host && !asked.borrow().is_sealing() {
            tokio::select! {
                () = sleep(if_unknown.saturating_sub(pause)) => {}
                () = arrival => {}
                _ = asked.changed() => {}
            }
        }
    }

    /// Only a host's gateway measures its clients. `None` stands for those that follow no map.
    pub fn count_requests(&self, source: Option<crate::ranking::Source>) -> Counter {
        if self.role != Role::Host {
            return Counter::default();
        }
        let (is_first, counter) = (self.rates.is_empty(), self.rates.counter(source));
        // With no member and no client, it has stopped measuring.
        if is_first && self.members.borrow().local.is_empty() {
            self.report_is_due.notify_one();
        }
        counter
    }

    pub fn place(&self) -> super::loops::Placement {
        let most_links = super::budget::MOST_LOOPS * self.members.borrow().addresses.len();
        self.loops.place(self.dials.links.available_permits() >= 2 * most_links)
    }

    /// Takes this gateway out of every map, or puts it back.
    pub fn set_leaving(&self, is_leaving: bool) {
        if self.is_leaving.send_if_modified(|was| std::mem::replace(was, is_leaving) != is_leaving) {
            self.revise(|outlook| outlook.is_leaving = is_leaving);
        }
    }

    /// `None` once the service is closed.
    pub async fn census(&self, plan: Plan) -> Option<Census> {
        let (parts, mut census) = (
            self.loops.ask(self.loops.all(), |asker| Event::Census(plan.clone(), asker)).await?,
            Census::default(),
        );
        parts.into_iter().for_each(|part| census.add(part));
        Some(census)
    }

    /// The map and the orchestrator may each be the first to know a member's new address, so both are tried.
    async fn dial<T, F: Future<Output = Result<(Handshake, T), NetError>>>(
        &self,
        member: MemberId,
        mapped: Option<SocketAddr>,
        dial: impl Fn(SocketAddr) -> F,
    ) -> Option<T> {
        let listed = self.members.borrow().addresses.get(&member).copied();
        let mut addresses = Vec::from_iter(mapped.into_iter().chain(listed));
        addresses.dedup();
        let dials = Vec::from_iter(addresses.into_iter().map(|address| Box::pin(dial(address))));
        let ((_, socket), _) =
            futures::future::select_ok((!dials.is_empty()).then_some(dials)?).await.ok()?;
        Some(socket)
    }

    /// For dials that clients cause.
    pub async fn in_turn<T>(&self, dial: impl Future<Output = T>) -> T {
        let _turn = self.dials.under_way.acquire().await;
        dial.await
    }

    pub async fn open_line(&self, member: MemberId, mapped: Option<SocketAddr>) -> Option<Line> {
        let stream =
            self.dial(member, mapped, |address| self.endpoint.dial(member, address, Channel::Map)).await?;
        let (reader, writer) = self.endpoint.framed(member, stream);
        Some(Line { reader, writer })
    }

    /// Ends in [`Event::Dialled`].
    pub fn open_link(self: &Arc<Self>, asker: LoopId, member: MemberId, mapped: Option<SocketAddr>) {
        let contacts = self.clone();
        self.runtime.spawn(async move {
            let link = async {
                let permit = contacts.dials.links.clone().acquire_owned().await.ok()?;
                let Some((socket, address)) = contacts.in_turn(contacts.either_way(member, mapped)).await
                else {
                    contacts.runtime.spawn(contacts.clone().report_until_reached(member));
                    return None;
                };
                Some(Connection { socket, address, permit })
            };
            contacts.loops.tell(asker, Event::Dialled(member, link.await));
        });
    }

    /// `None` also once the service is closed.
    fn address_if_up(&self, member: MemberId) -> Option<SocketAddr> {
        self.members.has_changed().ok()?;
        self.outlook.borrow().view.members.iter().find(|it| it.id == member && it.is_up)?.address
    }

    /// It goes on dialling, since a member that has lost its shards for this gets no more requests.
    async fn report_until_reached(self: Arc<Self>, member: MemberId) {
        if !self.unreachable.send_if_modified(|members| members.insert(member)) {
            return;
        }
        while let Some(address) = self.address_if_up(member) {
            sleep(RELAY_AFTER).await;
            if self.either_way(member, Some(address)).await.is_some() {
                break;
            }
        }
        self.unreachable.send_if_modified(|members| members.remove(&member));
    }

    /// Due when a link is given up. If the direct way passes a handshake and nothing more, no dial would fail. So a
    /// detour starts, and lasts until that way has carried an answer.
    pub fn note_silence(self: &Arc<Self>, member: MemberId) {
        let contacts = self.clone();
        self.runtime.spawn(async move {
            let is_mute = contacts.answers_directly(member).await == Some(false);
            if is_mute && contacts.start_detour(member, "carries only handshakes") {
                while contacts.address_if_up(member).is_some()
                    && contacts.answers_directly(member).await != Some(true)
                {
                    sleep(RELAY_AFTER).await;
                }
                contacts.detours.send_if_modified(|detours| detours.remove(&member));
            }
        });
    }

    /// `None` if it can't be dialled.
    async fn answers_directly(&self, member: MemberId) -> Option<bool> {
        let mut line = self.open_line(member, Some(self.address_if_up(member)?)).await?;
        Some(matches!(timeout(ANSWER_WITHIN, line.ask::<News<ViewChanges>>(&Question::Map)).await, Ok(Ok(_))))
    }

    /// Returns false if there is one already.
    fn start_detour(&self, member: MemberId, fault: &str) -> bool {
        let is_new = self.detours.send_if_modified(|detours| detours.insert(member));
        if is_new {
            tracing::warn!(%member, "the link to a member {fault}, so its requests go through another");
            self.loops.in_use().for_each(|id| self.loops.tell(id, Event::Detour(member)));
        }
        is_new
    }

    /// It may start a detour, which lasts for as long as trials show it to be the quicker way.
    pub fn note_late_answer(self: &Arc<Self>, member: MemberId, mapped: Option<SocketAddr>) {
        let is_due =
            self.late_answers.lock().unwrap_or_else(PoisonError::into_inner).note(Instant::now(), member);
        if !is_due || self.detours.borrow().contains(&member) {
            return;
        }
        let contacts = self.clone();
        self.runtime.spawn(async move {
            let dial = |address| contacts.endpoint.dial_link(member, address, Channel::Gateway);
            let direct = || contacts.dial(member, mapped, dial).map(|link| link.is_some());
            let relayed = || contacts.dial_through_others(member).map(|link| link.is_some());
            while contacts.members.has_changed().is_ok() && detours::is_quicker(relayed, direct).await {
                contacts.start_detour(member, "is slow");
                sleep(DETOUR_LASTS).await;
            }
            contacts.detours.send_if_modified(|detours| detours.remove(&member));
        });
    }

    async fn either_way(&self, member: MemberId, mapped: Option<SocketAddr>) -> Option<(Socket, SocketAddr)> {
        let direct = self.dial(member, mapped, |address| {
            let dial = self.endpoint.dial_link(member, address, Channel::Gateway);
            dial.map_ok(move |(peer, socket)| (peer, (socket, address)))
        });
        if self.detours.borrow().contains(&member)
            && let Ok(Some(relayed)) = timeout(RELAY_AFTER, self.dial_through_others(member)).await
        {
            return Some(relayed);
        }
        let relay_at = Instant::now() + RELAY_AFTER;
        let mut link = tokio::select! {
            biased;
            direct = direct => direct,
            Some(relayed) = sleep_until(relay_at).then(|()| self.dial_through_others(member)) => Some(relayed),
        };
        let was_refused = link.is_none() && Instant::now() < relay_at;
        if was_refused && self.has_kept_refusing(member).await {
            // Briefly, since the next direct dial waits for this one.
            link = timeout(RELAY_AFTER, self.dial_through_others(member)).await.ok().flatten();
        } else if was_refused {
            return None;
        }
        self.refusing.lock().await.remove(&member);
        link
    }

    async fn has_kept_refusing(&self, member: MemberId) -> bool {
        self.refusing.lock().await.entry(member).or_insert_with(Instant::now).elapsed() >= RELAY_AFTER
    }

    /// For a member that is out of reach, perhaps only from this host. The link has the relay's address, and so gives
    /// way to a direct one as soon as there can be one.
    async fn dial_through_others(&self, member: MemberId) -> Option<(Socket, SocketAddr)> {
        // A relay would lend a guest its own trust.
        if self.role.token().is_some() {
            return None;
        }
        let Members { addresses, local, .. } = self.members.borrow().clone();
        let mut relays =
            Vec::from_iter(addresses.into_iter().filter(|(id, _)| *id != member && !local.contains(id)));
        relays.shuffle(&mut rand::rng());
        let dial = |via: (MemberId, SocketAddr)| {
            Box::pin(relay::dial(&self.endpoint, via, member).map_ok(move |socket| (socket, via.1)))
        };
        let dials = Vec::from_iter(relays.into_iter().take(RELAYS_AT_ONCE).map(dial));
        Some(futures::future::select_ok((!dials.is_empty()).then_some(dials)?).await.ok()?.0)
    }

    /// Tries this address alone. Ends in [`Event::Redialled`].
    pub fn reopen_link(self: &Arc<Self>, asker: LoopId, member: MemberId, address: SocketAddr) {
        let contacts = self.clone();
        self.runtime.spawn(async move {
            let _ = contacts.detours.subscribe().wait_for(|detours| !detours.contains(&member)).await;
            let link = async {
                let permit = contacts.dials.links.clone().acquire_owned().await.ok()?;
                let (_, socket) =
                    contacts.endpoint.dial_link(member, address, Channel::Gateway).await.ok()?;
                Some(Connection { socket, address, permit })
            };
            let link = link.await;
            if link.is_none() {
                sleep(REDIAL_PAUSE).await;
            }
            contacts.loops.tell(asker, Event::Redialled(member, link));
        });
    }
}

/// Opens a connection for letters.
pub async fn log_in(contacts: &Contacts, to: SocketAddr) -> Result<Stream, NetError> {
    let socket = contacts.endpoint.dial_gateway(to).await;
    if matches!(&socket, Err(NetError::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused) {
        contacts.post.moves(|moves, now| moves.note_death(to, now));
    }
    let login = ebb_resp::command(&["AUTH", ebb_protocol::users::GATEWAY_USER, &contacts.post.password]);
    let mut socket = socket?;
    socket.write_all(&login).await?;
    Ok(socket)
}
