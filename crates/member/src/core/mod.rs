//! What a member decides, free of I/O. The process and the simulator both run it.
//!
//! A [`Core`] is a replication [`Node`] and the rules around it. The node keeps answers right. The rules add that a
//! gateway's request runs once and in its order, and that neither clients nor copies can swamp the member. They say:
//!
//! - when a gateway's request may start (`admission.rs`), and how it runs once (`forwarded.rs`) and in time (`clock.rs`);
//! - what it believes of a gateway that has only a token (`guests.rs`);
//! - what the member tells the coordinators' leader, and how it obeys;
//! - how much copying it takes on (`pace/`), and what its store does about a removal (`removal.rs`);
//! - when its log syncs, and its loop pauses (`sync_cycle.rs`);
//! - when the node gets its next tick (`ticker.rs`).
//!
//! Its caller sets the time, feeds it, and calls [`Core::flush`] after each batch and at [`Core::flush_due`].

mod admission;
mod clock;
mod footprint;
mod forwarded;
mod guests;
mod meter;
mod pace;
mod removal;
mod room;
mod store;
mod sync_cycle;
mod ticker;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use ebb_gateway::wire::{Answer, Forward};
use ebb_protocol::backup::{Hold, ShardSnapshot};
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::control::{Heartbeat, Order, Registration, ReplicaSize, Report, Room};
use ebb_protocol::format::{Feature, Features};
use ebb_protocol::log::{EntryId, Position};
use ebb_protocol::read_back::{ReadBackOrder, ReadBackReport};
use ebb_protocol::waits::Load;
use ebb_protocol::{BootId, MemberConfig, MemberId, ShardId, Time};
use ebb_replication::{Node, Output};
use ebb_storage::{DiskStore, MemoryStore};

use self::admission::Admission;
pub use self::admission::{LARGE_REQUEST_BYTES, LinkId};
pub use self::forwarded::{Command, Forwarded};
pub use self::guests::{Guest, Malformed};
pub use self::meter::RequestMeter;
pub use self::pace::{Allowance, Pace};
use self::removal::Removal;
pub use self::store::MemberStore;
pub use self::sync_cycle::SyncCycle;
use self::ticker::Ticker;

/// A size is reported again once it has changed by one part in this many.
const SIZE_PRECISION: u64 = 64;
const SURVEY_GAP_PER_REPLICA: Duration = Duration::from_micros(250);
/// What a request costs changes slowly, and only its mean is used.
const COSTS_INTERVAL: Duration = Duration::from_secs(3);

impl MemberStore for MemoryStore {
    fn order_read_back(&mut self, order: ReadBackOrder) {
        self.order_read_back(order);
    }
}

impl MemberStore for DiskStore {
    fn keep_compact(&mut self, shards: BTreeSet<ShardId>) {
        self.keep_compact(shards);
    }

    fn note_full(&mut self, shards: BTreeSet<ShardId>) {
        self.note_full(shards);
    }

    fn back_pressure(&self) -> f64 {
        self.back_pressure()
    }

    fn order_read_back(&mut self, order: ReadBackOrder) {
        self.order_read_back(order);
    }

    fn pace_read_back(&mut self, drain_left: Option<Duration>, pace: f64) {
        self.pace_read_back(drain_left, pace);
    }

    fn read_back_report(&self) -> ReadBackReport {
        self.read_back_report()
    }

    fn defer_compactions(&mut self, defers: bool) {
        self.defer_compactions(defers);
    }
}

#[derive(Clone, Copy)]
pub struct Identity {
    pub member: MemberId,
    pub boot: BootId,
    pub address: SocketAddr,
    pub config: MemberConfig,
}

/// What only the process can measure for a heartbeat.
pub struct Measured {
    pub disk: DiskSpace,
    pub load: Load,
    /// One has spoken within [`ebb_protocol::control::COMMITS_LAG_AFTER`].
    pub has_leader: bool,
}

/// What earlier processes have kept.
pub struct Notes {
    pub commits: BTreeMap<ShardId, Position>,
    pub neighbours_commits: BTreeMap<ShardId, Position>,
    pub map_version: u64,
}

/// What a flush asks of the process.
#[derive(Default)]
pub struct Outputs {
    pub answers: Vec<(LinkId, Answer)>,
    /// Never a reply.
    pub others: Vec<Output<ebb_gateway::wire::Verdict>>,
}

pub struct Core<S, C: Command> {
    identity: Identity,
    node: Node<S, Forwarded<C>>,
    admission: Admission<C>,
    ticker: Ticker,
    /// What this session has been told.
    reported_sizes: BTreeMap<ShardId, ReplicaSize>,
    reported_commits: Option<BTreeMap<ShardId, Position>>,
    map_version: u64,
    next_survey: Time,
    costs_due: Time,
    pace: Pace,
    removal: Removal,
    sync_cycle: SyncCycle,
    /// When each consistent snapshot's hold ends at the latest.
    holds: BTreeMap<u64, Time>,
}

impl<S: MemberStore, C: Command> Core<S, C> {
    pub fn new(identity: Identity, mut store: S, features: Features) -> Self {
        let removal = Removal::new(&mut store);
        Self {
            identity,
            node: Node::new(identity.member, identity.boot, store, features, Time::ZERO),
            admission: Admission::default(),
            ticker: Ticker::default(),
            reported_sizes: BTreeMap::new(),
            reported_commits: None,
            map_version: 0,
            next_survey: Time::ZERO,
            costs_due: Time::ZERO,
            pace: Pace::default(),
            removal,
            sync_cycle: SyncCycle::default(),
            holds: BTreeMap::new(),
        }
    }

    pub fn recall(&mut self, Notes { commits, neighbours_commits, map_version }: Notes) {
        commits.into_iter().for_each(|(shard, committed)| self.node.commits().note(shard, committed));
        self.node.neighbours().hear(neighbours_commits);
        self.map_version = map_version;
    }

    /// The highest that this member has been sent.
    pub fn map_version(&self) -> u64 {
        self.map_version
    }

    /// The first report of a new session with the coordinators' leader.
    pub fn register(&mut self) -> Report {
        self.node.commits().slow_since = None;
        self.reported_sizes.clear();
        self.next_survey = Time::ZERO;
        self.reported_commits = None;
        self.note_room(BTreeMap::new());
        self.removal.forget(self.node.store_mut());
        let Identity { member, boot, address, config } = self.identity;
        let (disk, sidelined) = (self.node.store().disk_id(), self.node.sidelined());
        let (holdings, sharding) = (self.node.open_session(), self.node.store().sharding());
        Report::Register(Registration {
            member,
            boot,
            disk,
            address,
            config,
            holdings,
            sharding,
            sidelined,
            map_version: self.map_version,
            commits: Vec::from_iter(self.node.commits().all().clone()),
            commits_lag: false,
        })
    }

    /// Due after each heartbeat.
    pub fn costs(&mut self) -> Option<Report> {
        if self.node.now() < self.costs_due {
            return None;
        }
        self.costs_due = self.node.now() + COSTS_INTERVAL;
        let costs = self.admission.meter.take_costs();
        (!costs.is_empty() && self.node.features().has(Feature::ShardCosts)).then_some(Report::Costs(costs))
    }

    pub fn heartbeat(&mut self, Measured { disk, load, has_leader }: Measured) -> Report {
        self.node.renew_lease(has_leader);
        let now = self.node.now();
        let mut waits = self.node.take_waits(now);
        let throttle = load.throttle + self.sync_cycle.length();
        waits.load = Load { bytes: waits.load.bytes + load.bytes, throttle, ..load };
        let (surveys, answered) = (self.is_survey_due(), self.admission.meter.answered());
        let sizes = if surveys { self.changed_sizes() } else { Vec::new() };
        self.pace.observe(now, answered, waits.disk.mean());
        let read_back = self.removal.beat(self.node.store_mut(), now, self.pace.share(), surveys);
        let (copied_bytes, pace_percent) = (self.node.store().copied_bytes(), self.pace.percent());
        let commits = self.changed_commits();
        let weights = self.node.weights().digest();
        let requests = self.admission.meter.take_recent();
        Report::Heartbeat(Heartbeat {
            sizes,
            requests,
            commits,
            commits_lag: false,
            weights,
            disk,
            copied_bytes,
            pace_percent,
            read_back,
            answered,
            clock_jump: self.node.clock_jump(),
            waits,
        })
    }

    /// The commits to report. While a primary is up, only it reports its shard more than once in a session, since it
    /// knows best.
    fn changed_commits(&mut self) -> Vec<(ShardId, EntryId)> {
        let known = self.node.known_commits(self.reported_commits.is_none());
        let reported = self.reported_commits.replace(known.clone()).unwrap_or_default();
        let is_reporter = |shard| {
            self.node.is_serving(shard) || self.node.routing().primary(shard).is_some_and(|it| !it.up)
        };
        let is_news = |(shard, committed): &(ShardId, Position)| {
            reported.get(shard).is_none_or(|old| old < committed && is_reporter(*shard))
        };
        let store = self.node.store();
        let with_checksum =
            |(shard, position): (ShardId, Position)| match store.state(shard).log.contains(position)
                && position.index <= store.state(shard).committed
            {
                true => (shard, EntryId { position, checksum: store.kept_checksum(shard, position.index) }),
                false => (shard, position.into()),
            };
        known.into_iter().filter(is_news).map(with_checksum).collect()
    }

    /// Whether the next heartbeat measures every replica. With thousands, that would take most of the loop's time.
    pub fn is_survey_due(&self) -> bool {
        self.node.now() >= self.next_survey
    }

    fn changed_sizes(&mut self) -> Vec<ReplicaSize> {
        let store = self.node.store();
        let differs = |old: u64, new: u64| old.abs_diff(new) > old / SIZE_PRECISION;
        let mut sizes = Vec::new();
        for shard in store.shards() {
            let usage = store.usage(shard);
            let depth = store.sharding().depth(shard).unwrap_or(0);
            let is_readable = store.last_unreadable_entry(shard) == 0;
            let backlog_bytes = if is_readable { usage.backlog_bytes } else { u64::MAX };
            let size = ReplicaSize { shard, depth, bytes: usage.bytes, backlog_bytes };
            let is_news = |old: &ReplicaSize| {
                old.depth != depth
                    || differs(old.bytes, size.bytes)
                    || differs(old.backlog_bytes, size.backlog_bytes)
            };
            // The leader answers a spare copy's size with the shard's latest record.
            if self.reported_sizes.get(&shard).is_none_or(is_news) || self.node.has_copy_to_free(shard) {
                self.reported_sizes.insert(shard, size);
                sizes.push(size);
            }
        }
        self.reported_sizes.retain(|&shard, _| store.state(shard).log.last().index > 0);
        let gap = SURVEY_GAP_PER_REPLICA * self.reported_sizes.len() as u32;
        self.next_survey = self.node.now() + gap.saturating_sub(ebb_protocol::control::HEARTBEAT_INTERVAL);
        sizes
    }

    /// The size of the member's shards, as of the last heartbeat.
    pub fn data_bytes(&self) -> u64 {
        self.reported_sizes.values().map(|size| size.bytes).sum()
    }

    pub fn obey(&mut self, order: Order) {
        if let Order::Map(update) = &order {
            self.map_version = self.map_version.max(update.version);
        }
        match order {
            Order::Pace(pace) => {
                self.pace.obey(pace);
                self.node.order(order);
            }
            Order::ReadBack(order) => self.removal.obey(self.node.store_mut(), order),
            Order::DrainLeft(left) => {
                self.removal.note_drain_left(self.node.store_mut(), left, self.pace.share())
            }
            Order::NoteVersion(version) => self.map_version = self.map_version.max(version),
            Order::Room(shards) => self.note_room(shards),
            Order::VolumeSize(bytes) => self.admission.rooms.volume_size = Some(bytes),
            order => self.node.order(order),
        }
        self.admission.take_back(&mut self.node);
    }

    fn note_room(&mut self, shards: BTreeMap<ShardId, Room>) {
        let tight = BTreeSet::from_iter(shards.keys().copied());
        self.admission.rooms.set(shards);
        let full = tight.iter().copied().filter(|shard| self.admission.rooms.is_full(*shard));
        self.node.store_mut().note_full(full.collect());
        self.node.store_mut().keep_compact(tight);
    }

    pub fn room(&self, shard: ShardId) -> Option<Room> {
        self.admission.rooms.of(shard)
    }

    pub fn pace(&mut self) -> &mut Pace {
        &mut self.pace
    }

    pub fn sync_cycle(&mut self) -> &mut SyncCycle {
        &mut self.sync_cycle
    }

    /// Holds every shard that it leads, and keeps out the writes that may be given up before the hold ends.
    pub fn hold(&mut self, hold: Hold) -> Vec<ShardSnapshot> {
        self.holds.insert(hold.snapshot, hold.ends_at(self.node.now()));
        self.note_holds();
        self.node.hold(hold)
    }

    pub fn release(&mut self, snapshot: u64) {
        self.holds.remove(&snapshot);
        self.note_holds();
        self.node.release(snapshot);
    }

    fn note_holds(&mut self) {
        self.holds.retain(|_, end| self.node.now() < *end);
        self.admission.clock.hold_until(self.holds.values().copied().max().unwrap_or_default());
    }

    /// Takes a gateway's request.
    pub fn take(&mut self, link: LinkId, forward: Forward<C>) {
        self.admission.take(&mut self.node, link, forward);
    }

    /// Says for how long, at most, the requests that it takes next have lain in their socket.
    pub fn note_unread_for(&mut self, time: Duration) {
        self.admission.unread_for = time;
    }

    /// Whether to go on reading from a link.
    pub fn has_room_for(&self, link: LinkId) -> bool {
        self.admission.has_room_for(link)
    }

    /// Whether to read a large request, from any link.
    pub fn has_room_for_large(&self, bytes: usize) -> bool {
        self.admission.has_room_for_large(bytes)
    }

    /// Says how many bytes of answers a link has yet to send.
    pub fn note_unsent(&mut self, link: LinkId, bytes: usize) {
        self.admission.note_unsent(link, bytes);
    }

    /// Drops the link's requests that haven't started. The others are still answered.
    pub fn link_closed(&mut self, link: LinkId) {
        self.admission.link_closed(link);
    }

    pub fn meter(&self) -> &RequestMeter {
        &self.admission.meter
    }

    /// Ends a batch of calls. Also due whenever the store asks to be woken.
    pub fn flush(&mut self, outputs: &mut Outputs) {
        self.flush_while(outputs, || true);
    }

    /// Like [`Self::flush`], but with a real clock. Once the time is up, the waiting requests start in a later batch.
    pub fn flush_while(&mut self, outputs: &mut Outputs, has_time: impl Fn() -> bool) {
        let now = self.node.now();
        self.admission.clock.set(now);
        if self.ticker.take_due(now).is_some() {
            self.node.tick();
        }
        self.admission.begin_batch();
        loop {
            let first = outputs.others.len();
            outputs.others.extend(self.node.flush());
            for output in outputs.others.extract_if(first.., |output| matches!(output, Output::Reply(..))) {
                let Output::Reply(cookie, outcome) = output else { unreachable!("only replies are taken") };
                self.admission.answer(&self.node, cookie, outcome);
            }
            self.admission.take_back(&mut self.node);
            if !self.admission.start_waiting(&mut self.node, &has_time) {
                break;
            }
        }
        outputs.answers.append(&mut self.admission.answers);
        let is_syncing = self.node.store().pending_sync() > self.node.store().synced();
        self.sync_cycle.end_batch(now, self.node.arrivals(), is_syncing);
        self.ticker.end_batch(now, || self.node.is_idle());
    }

    /// When to flush again, if nothing happens before.
    pub fn flush_due(&self) -> Option<Time> {
        if self.admission.has_more_to_start() { Some(self.node.now()) } else { self.ticker.due() }
    }
}

impl<S, C: Command> Deref for Core<S, C> {
    type Target = Node<S, Forwarded<C>>;

    fn deref(&self) -> &Self::Target {
        &self.node
    }
}

/// The time, peers' messages and copies pass straight to the node.
impl<S, C: Command> DerefMut for Core<S, C> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.node
    }
}
