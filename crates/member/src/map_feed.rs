//! Tells gateways the map, and tells the cluster whether this host's gateway is alive.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ebb_gateway::server::view::{
    CHECK_IN_EVERY, KeyCount, LONGEST_POLL, MemberView, News, Presence, Question, ShardCount, View,
    ViewChanges, Welcome,
};
use ebb_net::{Handshake, NetError, Stream};
use ebb_protocol::clients::{ClientNews, ClientTable, TableChanges, Usage};
use ebb_protocol::control::Report;
use ebb_protocol::guests::TokenId;
use ebb_protocol::map::{GatewayAddress, MapUpdate, Peer};
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::old_dedup::is_old_dedup_record;
use ebb_protocol::store::Store;
use ebb_protocol::waits::SlowPart;
use ebb_protocol::{MemberId, ShardId};
use ebb_replication::Routing;
use ebb_storage::Recounted;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::clients::Clients;
use crate::member::Member;

/// Longer than an election, so that a change of leader sends no gateway to another member.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
/// A gateway that misses its beat by this much, twice over, is left out of clients' maps. It is waited out in two
/// parts, so that a member that was itself paused reads what has arrived before it judges.
const LATENESS: Duration = Duration::from_secs(1);
/// Every gateway asks far more often, so this one's machine has gone.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
const LONGEST_QUESTION_OF_A_GUEST: usize = 16;
/// The shards that aren't recounted by then go by their totals.
const RECOUNT_FOR: Duration = Duration::from_millis(200);

/// By a shard's first and last slot, since it may be split meanwhile.
type Recounts = BTreeMap<(u16, u16), Recounted>;

#[derive(Default)]
pub struct MapFeed {
    /// Held by the thread that recounts, so that a hung disk ties up only one.
    recounting: Arc<tokio::sync::Mutex<()>>,
    changed: watch::Sender<()>,
    routing_changes: Cell<u64>,
    version: Cell<u64>,
    gateways: RefCell<BTreeMap<MemberId, Presence>>,
    /// `None` until this host's gateway has come, or has had its time to.
    own_gateway: Cell<Option<Option<(GatewayAddress, GatewayMetrics)>>>,
    is_gateway_leaving: Cell<bool>,
    checked_in: Notify,
    clients: watch::Sender<Arc<ClientTable>>,
    usage: RefCell<Option<Usage>>,
}

impl MapFeed {
    /// Due after each batch.
    pub fn follow(&self, routing: &Routing) {
        if self.routing_changes.replace(routing.changes()) != routing.changes() {
            self.changed.send_replace(());
        }
    }

    pub fn note_update(&self, update: &MapUpdate) {
        self.version.update(|version| version.max(update.version));
        let mut gateways = self.gateways.borrow_mut();
        gateways
            .extend(update.gateways.iter().map(|(id, at)| (*id, at.map_or(Presence::Absent, Presence::At))));
        gateways.retain(|member, _| !update.forgotten.contains(member));
        if !update.gateways.is_empty() {
            self.changed.send_replace(());
        }
    }

    pub fn note_clients(&self, changes: &TableChanges) {
        self.clients.send_modify(|table| Arc::make_mut(table).apply(changes));
    }

    pub fn own_gateway(&self) -> Option<(SocketAddr, GatewayMetrics)> {
        self.own_gateway.get().flatten().map(|(address, metrics)| (address.main, metrics))
    }

    /// For a new session with the coordinators.
    pub fn reports(&self) -> impl Iterator<Item = Report> {
        let usage = self.usage.borrow().clone();
        self.report().into_iter().chain(usage.map(|usage| Report::Clients(ClientNews::Usage(usage))))
    }

    fn report(&self) -> Option<Report> {
        let gateway = self.own_gateway.get()?.filter(|_| !self.is_gateway_leaving.get());
        Some(Report::Gateway(gateway.map(|(address, _)| address)))
    }
}

fn note_gateway(member: &Member, gateway: Option<(GatewayAddress, GatewayMetrics)>, is_leaving: bool) {
    let (feed, before) = (&member.map_feed, member.map_feed.report());
    feed.own_gateway.set(Some(gateway));
    feed.is_gateway_leaving.set(is_leaving);
    if let Some(report) = feed.report().filter(|report| before.as_ref() != Some(report)) {
        member.control.report(report);
    }
}

pub async fn watch_gateway(member: Rc<Member>) {
    let checked_in = || member.map_feed.checked_in.notified();
    loop {
        if timeout(CHECK_IN_EVERY + LATENESS, checked_in()).await.is_err()
            && timeout(LATENESS, checked_in()).await.is_err()
        {
            note_gateway(&member, None, false);
            checked_in().await;
        }
    }
}

pub async fn serve(member: &Member, peer: Handshake, stream: Stream) -> Result<(), NetError> {
    let (mut reader, mut writer) = member.endpoint.framed(peer.member, stream);
    let (mut changed, mut sent) = (member.map_feed.changed.subscribe(), View::default());
    let (mut table, mut sent_table) = (member.map_feed.clients.subscribe(), Arc::<ClientTable>::default());
    changed.mark_changed();
    table.mark_changed();
    loop {
        match timeout(ABANDONED_AFTER, reader.next()).await.map_err(|_| NetError::TimedOut)?? {
            Question::Map => {
                let view = timeout(LONGEST_POLL, changed.changed()).await.ok().and_then(|_| view(member));
                writer.send(&news(member, view.map(|view| sent.advance_to(view)))).await?;
            }
            Question::MapAndClients => {
                let view = tokio::select! {
                    biased;
                    _ = changed.changed() => view(member),
                    _ = table.changed() => None,
                    () = sleep(LONGEST_POLL) => None,
                };
                let old = std::mem::replace(&mut sent_table, table.borrow_and_update().clone());
                let clients = (!Arc::ptr_eq(&old, &sent_table)).then(|| sent_table.changes_since(&old));
                writer.send(&(news(member, view.map(|view| sent.advance_to(view))), clients)).await?;
            }
            Question::Clients(news) => {
                if let ClientNews::Usage(usage) = &news {
                    member.map_feed.usage.replace(Some(usage.clone()));
                }
                member.control.report(Report::Clients(news));
                writer.send(&()).await?;
            }
            Question::CheckIn { address, metrics, is_leaving } => {
                note_gateway(member, Some((address, metrics)), is_leaving);
                member.map_feed.checked_in.notify_one();
                let is_slow =
                    member.node.borrow().sidelined().is_some_and(|it| it.slowness.part == SlowPart::Answers);
                writer
                    .send(&Welcome {
                        keys: led_keys(member, &Recounts::new()).into_iter().map(|shard| shard.count).sum(),
                        is_slow,
                    })
                    .await?;
            }
            Question::Unreachable(members) => {
                member.control.report(Report::Unreachable(members));
                writer.send(&()).await?;
            }
            Question::Keys | Question::Post { .. } => return Ok(()),
            Question::KeysByShard => writer.send(&led_keys(member, &recount(member).await)).await?,
        }
    }
}

fn news(member: &Member, view: Option<ViewChanges>) -> News<ViewChanges> {
    let lineage = member.node.borrow().routing().lineage();
    // A lineage's maps are numbered above it.
    let is_cut_off = member.map_feed.version.get() < lineage
        || (member.now() > CUT_OFF_AFTER && !member.control.has_heard_within(CUT_OFF_AFTER));
    News { lineage, is_cut_off, view }
}

fn view(member: &Member) -> Option<View> {
    let (node, gateways) = (member.node.borrow(), member.map_feed.gateways.borrow());
    let routing = node.routing();
    let primary = |shard| routing.primary(ShardId(shard as u16)).map(|peer| peer.id);
    let describe = |peer: &Peer| MemberView {
        id: peer.id,
        address: peer.address,
        zone: peer.weighs_in,
        is_up: peer.up,
        is_leaving: peer.leaving,
        gateway: gateways.get(&peer.id).copied().unwrap_or(Presence::Unknown),
    };
    (routing.sharding().count() > 0).then(|| View {
        version: member.map_feed.version.get(),
        sharding: routing.sharding(),
        primaries: (0..routing.sharding().count()).map(primary).collect(),
        members: routing.peers().map(describe).collect(),
    })
}

fn led_keys(member: &Member, recounts: &Recounts) -> Vec<ShardCount> {
    let node = member.node.borrow();
    let led = node.store().shards().into_iter().filter(|&shard| node.is_serving(shard));
    let count = |shard| {
        let usage = node.store().usage(shard);
        let (first_slot, last_slot) = node.routing().sharding().slots(shard).into_inner();
        let count = KeyCount {
            keys: match recounts.get(&(first_slot, last_slot)) {
                Some(Recounted::Keys(keys)) => {
                    keys.iter().filter(|key| !is_old_dedup_record(key)).count() as u64
                }
                Some(Recounted::About(keys)) => *keys,
                None => usage.keys,
            },
            expiring: usage.expiring_keys,
            bytes: usage.bytes,
        };
        ShardCount { first_slot, last_slot, count }
    };
    led.map(count).collect()
}

async fn recount(member: &Member) -> Recounts {
    let (deadline, mut recounts) = (Instant::now() + RECOUNT_FOR, Recounts::new());
    let mut shards = member.node.borrow().store().shards();
    shards.retain(|shard| member.node.borrow().is_serving(*shard));
    let prepare = |shard: &ShardId| {
        let node = member.node.borrow();
        Some((node.routing().sharding().slots(*shard).into_inner(), node.store().recount(*shard)?))
    };
    let all = async {
        for some in shards.chunks(32) {
            let turn = member.map_feed.recounting.clone().lock_owned().await;
            let work = Vec::from_iter(some.iter().filter_map(prepare));
            let done = spawn_blocking(move || {
                let _turn = turn;
                Vec::from_iter(work.into_iter().filter_map(|(slots, count)| Some((slots, count(deadline)?))))
            });
            recounts.extend(done.await.into_iter().flatten());
        }
    };
    let _ = timeout(RECOUNT_FOR, all).await;
    recounts
}

/// A guest may only follow the map, count keys and send notes of watches, which the member's own gateway carries. Its map
/// has no gateway, since its clients are to stay with it.
pub async fn serve_guest(
    member: &Member,
    token: TokenId,
    stream: Stream,
    clients: impl Fn() -> std::io::Result<Rc<Clients>>,
) -> Result<(), NetError> {
    let (mut reader, mut writer) = member.endpoint.framed(ebb_net::GATEWAY, stream);
    let (mut changed, mut sent) = (member.map_feed.changed.subscribe(), View::default());
    changed.mark_changed();
    loop {
        let question = async {
            match reader.next_length().await? {
                ..=LONGEST_QUESTION_OF_A_GUEST => reader.next().await,
                _ => Err(NetError::Refused("the question is too long")),
            }
        };
        match timeout(ABANDONED_AFTER, question).await.map_err(|_| NetError::TimedOut)?? {
            Question::Map => {
                let mut view = timeout(LONGEST_POLL, changed.changed()).await.ok().and_then(|_| view(member));
                view.iter_mut().flat_map(|it| &mut it.members).for_each(|it| it.gateway = Presence::Absent);
                writer.send(&news(member, view.map(|view| sent.advance_to(view).offering_post()))).await?;
            }
            Question::Post { process } => {
                return clients()?.service.carry_mail((token, process), (reader, writer)).await;
            }
            Question::KeysByShard => writer.send(&led_keys(member, &recount(member).await)).await?,
            _ => return Err(NetError::Refused("only a host's gateway may say that")),
        }
    }
}
