//! One member's part in all of its shards.

mod backup;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ebb_protocol::control::{
    COMMITS_LAG_AFTER, HEARTBEAT_INTERVAL, Holding, Order, Pong, Report, SLOW_COMMIT,
};
use ebb_protocol::copy::{CopyFailure, FilesWanted};
use ebb_protocol::format::Features;
use ebb_protocol::guard::Guard;
use ebb_protocol::lease::{Revoked, Weights};
use ebb_protocol::log::Position;
use ebb_protocol::map::{MapUpdate, Peer};
use ebb_protocol::operation::{Operation, Outcome};
use ebb_protocol::recovery::Survey;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::{PendingRead, Store};
use ebb_protocol::waits::{Sidelined, Waits};
use ebb_protocol::{BootId, EpochNumber, Lineage, MemberId, ShardId, Time};

use crate::commits::Commits;
use crate::copying::CopyRequest;
use crate::dedup::Budget;
use crate::expiry::MachineClock;
use crate::lease::Lease;
use crate::local::{Cookie, Local, Output, Term};
use crate::message::{Ask, Body, Message};
use crate::neighbours::Neighbours;
use crate::requests::{Deferred, Request};
use crate::routing::Routing;
use crate::salvage::Salvage;
use crate::sending::Verdict;
use crate::shard::Shard;
use crate::split::{self, SplitFilter};
use crate::timing;

/// The most that the time between two ticks counts against a peer. The rest is this process's own pause or overload.
const LONGEST_TICK: Time = Time::from_millis(400);
/// Room for more, as when thousands of shards have changed epochs at once, is given back.
pub const KEPT_OUTPUTS: usize = 4096;
const NO_MAP: &str = "this member has not heard from the coordinators yet";

/// Nothing leaves a node, and no sync starts, until [`Node::flush`].
pub struct Node<S, O: Operation> {
    local: Local<S, O::Reply>,
    shards: Shards<O>,
    split_filter: SplitFilter,
    /// Requests that came before the first map.
    unrouted: VecDeque<Request<O>>,
    requests: u64,
    appends: u64,
    /// What is left of the last heartbeat's budget.
    rows_to_sweep: usize,
    deferred: Vec<Deferred<O>>,
    ticked: Time,
    /// `None` if the leader was last told that there are none.
    copies_reported_at: Option<Time>,
    sidelined: Option<Sidelined>,
}

struct Shards<O: Operation> {
    all: BTreeMap<ShardId, Box<Shard<O>>>,
    touched: Vec<ShardId>,
    /// The shards that weren't idle, or watched the routing, at their last flush. Ticks and maps pass the others by.
    active: BTreeSet<ShardId>,
}

impl<O: Operation> Shards<O> {
    /// The shard, put on the list to flush.
    fn touch(&mut self, id: ShardId) -> &mut Shard<O> {
        let shard = self.all.entry(id).or_insert_with(|| Box::new(Shard::new(id)));
        if !std::mem::replace(&mut shard.is_touched, true) {
            self.touched.push(id);
        }
        shard
    }

    fn split<S: Store>(&mut self, local: &mut Local<S, O::Reply>, sharding: Sharding) {
        let count_before = local.store.sharding().count();
        local.store.split(sharding);
        for parent in Vec::from_iter(self.all.keys().copied()) {
            let ids = Vec::from_iter(sharding.descendants(parent, count_before));
            if !ids.is_empty() {
                for (child, id) in self.touch(parent).fork(local, &ids).into_iter().zip(ids) {
                    self.all.insert(id, Box::new(child));
                    self.touch(id);
                }
            }
        }
    }

    /// All shards that may be other than idle, some of them twice.
    fn active(&self) -> impl Iterator<Item = (ShardId, &Shard<O>)> {
        self.active.iter().chain(&self.touched).map(|id| (*id, &*self.all[id]))
    }

    fn touch_active(&mut self, is_wanted: impl Fn(&Shard<O>) -> bool, mut visit: impl FnMut(&mut Shard<O>)) {
        let wanted =
            BTreeSet::from_iter(self.active().filter(|(_, shard)| is_wanted(shard)).map(|(id, _)| id));
        wanted.into_iter().for_each(|id| visit(self.touch(id)));
    }
}

impl<S: Store, O: Operation> Node<S, O> {
    pub fn new(me: MemberId, boot: BootId, mut store: S, features: Features, now: Time) -> Self {
        // Until the map says otherwise, any of them may be half way to a receiver.
        store.shards().into_iter().for_each(|shard| store.hold_files(shard, true));
        let shards = Shards { all: BTreeMap::new(), touched: Vec::new(), active: BTreeSet::new() };
        Self {
            local: Local::new(me, boot, store, features, now),
            shards,
            split_filter: SplitFilter::default(),
            unrouted: VecDeque::new(),
            requests: 0,
            appends: 0,
            rows_to_sweep: 0,
            deferred: Vec::new(),
            ticked: now,
            copies_reported_at: None,
            sidelined: None,
        }
    }

    pub fn features(&self) -> &Features {
        &self.local.features
    }

    pub fn store(&self) -> &S {
        &self.local.store
    }

    /// Gives exports and imports the store. A replica's state is changed only by the node.
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.local.store
    }

    pub fn routing(&self) -> &Routing {
        &self.local.routing
    }

    pub fn survey(&self) -> Survey {
        Survey { boot: self.local.boot, ..Survey::of(&self.local.store) }
    }

    pub fn commits(&mut self) -> &mut Commits {
        &mut self.local.commits
    }

    pub fn neighbours(&mut self) -> &mut Neighbours {
        &mut self.local.neighbours
    }

    /// What it knows to be committed. Of what its neighbours have said, either all or what no primary is up to report.
    pub fn known_commits(&self, with_all_heard: bool) -> BTreeMap<ShardId, Position> {
        let Local { commits, neighbours, routing, .. } = &self.local;
        let is_wanted = |(shard, committed): &(&ShardId, &Position)| {
            (with_all_heard || routing.primary(**shard).is_some_and(|primary| !primary.up))
                && **committed > commits.of(**shard)
        };
        let mut known = commits.all().clone();
        known.extend(neighbours.heard().iter().filter(is_wanted));
        known
    }

    pub fn is_serving(&self, shard: ShardId) -> bool {
        self.served_epoch(shard).is_some()
    }

    pub fn served_epoch(&self, shard: ShardId) -> Option<EpochNumber> {
        Some(self.shards.all.get(&shard)?.serving_leader()?.term.epoch)
    }

    /// Whether a request for the shard could run here, now or after a wait.
    pub fn may_serve(&self, shard: ShardId) -> bool {
        self.shards.all.get(&shard).is_some_and(|shard| shard.is_serving() || shard.will_lead(self.local.me))
    }

    /// Sets the time for the calls that follow.
    pub fn set_time(&mut self, now: Time) {
        self.local.now = now;
    }

    /// Says what the machine's clocks show at the time that was last set. Due with each heartbeat.
    pub fn set_machine_clock(&mut self, clock: MachineClock) {
        self.local.readings.set_own(clock, self.local.now);
    }

    /// The Unix time at which the machine booted, by the orchestrator's clock.
    pub fn set_boot_time(&mut self, unix: Time) {
        self.local.readings.booted_at = Some(unix);
    }

    /// The later of the machine's and the orchestrator's, once the clocks have been read.
    pub fn time_of_day(&self) -> Option<Time> {
        self.local.readings.latest_time_of_day(self.local.now)
    }

    /// The largest jump of the time of day that any shard which it leads doubts, in milliseconds.
    pub fn clock_jump(&self) -> Option<i64> {
        let leaders = self.shards.all.values().filter_map(|shard| shard.serving_leader());
        leaders.filter_map(|leader| leader.clock_jump()).max_by_key(|millis| millis.abs())
    }

    /// A small one lets tests cut a follower's stream anywhere.
    pub fn set_window(&mut self, bytes: usize) {
        self.local.window = bytes;
    }

    /// How many requests it has been given, and appends from primaries.
    pub fn arrivals(&self) -> u64 {
        self.requests + self.appends
    }

    pub fn now(&self) -> Time {
        self.local.now
    }

    /// Returns the bytes of values that it read at once, which stay in memory until it is answered.
    pub fn request(&mut self, cookie: Cookie, operation: O) -> usize {
        self.requests += 1;
        self.local.value_bytes_read = 0;
        self.route(Request { cookie, sequence: self.requests, arrived: self.local.now, operation });
        self.local.waits.load.bytes += self.local.value_bytes_read as u64;
        self.local.value_bytes_read
    }

    /// Takes the deferred requests, in the order of their arrival. Call it after each [`Self::request`] and
    /// [`Self::flush`], and before the next request.
    pub fn take_deferred(&mut self) -> Vec<Deferred<O>> {
        std::mem::take(&mut self.deferred)
    }

    /// Starts the reads of a request that has to wait its turn anyway.
    pub fn read_ahead(&mut self, operation: &impl Operation) -> Vec<PendingRead> {
        self.local.await_reads(None);
        let shard = self.local.routing.shard_of(operation.slot()).and_then(|id| self.shards.all.get_mut(&id));
        shard.map_or(Vec::new(), |shard| shard.read_ahead(&mut self.local, operation))
    }

    fn route(&mut self, request: Request<O>) {
        match self.local.routing.shard_of(request.operation.slot()) {
            Some(shard) => {
                let shard = self.shards.touch(shard);
                shard.request(&mut self.local, request);
                self.deferred.append(&mut shard.deferred);
            }
            None => self.unrouted.push_back(request),
        }
    }

    /// `boot` is the sender's.
    pub fn receive(&mut self, from: MemberId, boot: BootId, message: Message) {
        if let Body::Lease(message) = message.body {
            return self.with_lease(|lease, now| lease.receive(now, from, boot, message));
        }
        if let Body::Clocks(message) = message.body {
            let answer = self.local.readings.receive(from, boot, message, self.local.now);
            if answer.is_none() {
                self.shards.touch_active(Shard::watches_routing, |_| {});
            }
            return self.local.outputs.extend(answer.map(|it| Output::Send(from, Message::about_clocks(it))));
        }
        match message.body {
            Body::Ping(ping) => return self.local.echo(from, ping),
            Body::Echo(ping) => return self.local.note_echo(from, ping),
            Body::Commits(commits) => return self.local.neighbours.hear(commits),
            _ => {}
        }
        if message.epoch < ebb_protocol::lineage::least_epoch(self.local.routing.lineage()) {
            return;
        }
        let admitted = self.split_filter.admit(&self.local.store, (from, boot), message);
        let Some(Message { shard, epoch, body, .. }) = admitted else { return };
        let term = Term { shard, epoch };
        self.appends += u64::from(matches!(body, Body::Ask(Ask::Append(_))));
        match body {
            Body::Ask(ask) => self.shards.touch(shard).asked(&mut self.local, from, term, ask),
            Body::Answer(answer) => {
                self.shards.touch(shard).answered(&mut self.local, (from, boot), term, answer)
            }
            Body::Clocks(_) | Body::Lease(_) | Body::Ping(_) | Body::Echo(_) | Body::Commits(_) => {
                unreachable!("it concerns no shard")
            }
        }
    }

    /// Due with each heartbeat. `has_leader` is whether one has spoken within [`COMMITS_LAG_AFTER`].
    pub fn renew_lease(&mut self, has_leader: bool) {
        let is_stuck =
            self.local.commits.slow_since.is_some_and(|it| self.local.since(it) >= COMMITS_LAG_AFTER);
        // A process that has had no map has served nothing.
        let is_unrecorded = (is_stuck || !has_leader) && self.local.routing.sharding().count() > 0;
        self.with_lease(|lease, now| lease.renew(now, is_unrecorded));
        self.local.tell_neighbours();
    }

    /// The member serves none of these epochs from now on, and tells whomever it grants a lease.
    pub fn revoke(&mut self, revoked: &Revoked) {
        self.with_lease(|lease, _| lease.revoked.add(revoked));
    }

    pub fn weights(&self) -> &Weights {
        self.local.lease.weights()
    }

    pub fn has_lease(&self) -> bool {
        self.local.lease.holds(self.local.now)
    }

    /// Whether [`Self::flush`] would do anything that the store doesn't ask for.
    pub fn wants_flush(&self) -> bool {
        !self.local.outputs.is_empty() || !self.shards.touched.is_empty()
    }

    fn with_lease(&mut self, change: impl FnOnce(&mut Lease, Time)) {
        let (had_lease, Local { lease, now, outputs, .. }) = (self.has_lease(), &mut self.local);
        let revoked = lease.revoked.clone();
        change(lease, *now);
        outputs.extend(
            lease.outbox.drain(..).map(|(to, it)| Output::Send(to, Message::about_no_shard(Body::Lease(it)))),
        );
        if lease.revoked != revoked {
            Vec::from_iter(self.shards.all.keys().copied())
                .into_iter()
                .for_each(|id| _ = self.shards.touch(id));
        } else if !had_lease && self.has_lease() {
            self.shards.touch_active(Shard::watches_routing, |_| {});
        }
    }

    /// What to register with a new session, on which all standing reports are made again.
    pub fn open_session(&mut self) -> Vec<Holding> {
        self.shards.touch_active(|shard| !shard.is_idle(), Shard::forget_reports);
        let holding = |shard| Holding {
            shard,
            last: self.local.log(shard).last(),
            full: self.local.is_sound(shard),
            bytes: self.local.store.usage(shard).bytes,
        };
        self.local.store.shards().into_iter().map(holding).collect()
    }

    /// Ends its part in every epoch of earlier lineages, whose shards may have gone on without it.
    pub fn enter_lineage(&mut self, lineage: Lineage) {
        if self.local.routing.enter(lineage) && Guard::EarlierEpochsEnd.holds() {
            for id in Vec::from_iter(self.shards.all.keys().copied()) {
                self.shards.touch(id).forget_record(&mut self.local);
            }
        }
    }

    /// How the member was sidelined, which it repeats in its registration.
    pub fn sidelined(&self) -> Option<Sidelined> {
        self.sidelined
    }

    /// Takes the waits for the next heartbeat.
    pub fn take_waits(&mut self, now: Time) -> Waits {
        self.local.take_waits(now)
    }

    /// [`Order::Room`], and all of [`Order::Pace`] but a pause, are the caller's business, and are ignored here.
    pub fn order(&mut self, order: Order) {
        match order {
            Order::Map(update) => self.learn(update),
            Order::Prove { nonce, shards } => {
                for (shard, epoch, exclusion) in shards {
                    self.shards.touch(shard).prove(&mut self.local, epoch, nonce, exclusion);
                }
            }
            Order::Compare { shard, epoch, round } => {
                self.shards.touch(shard).compare(&mut self.local, epoch, round, None)
            }
            Order::ComparePair { shard, epoch, round, pair } => {
                self.shards.touch(shard).compare(&mut self.local, epoch, round, Some(pair))
            }
            Order::Salvage { shard, decision, lost } => {
                self.shards.touch(shard).permit(Salvage::new(decision, lost))
            }
            Order::Ping { round } => self.local.outputs.push(Output::Report(Report::Pong(self.pong(round)))),
            Order::Pace(pace) if pace.is_paused != self.local.is_paused => {
                self.local.is_paused = pace.is_paused;
                self.shards
                    .touch_active(Shard::watches_routing, |shard| shard.pause_changed(&mut self.local));
            }
            Order::OnceWindow(window) => self.local.once_window = Some(window),
            Order::Sidelined(sidelined) => {
                (self.sidelined, self.local.is_sidelined) = (sidelined, sidelined.is_some())
            }
            Order::SlowCommit(waited) => {
                self.local.commits.slow_since =
                    waited.map(|it| (self.local.now + SLOW_COMMIT).saturating_sub(it))
            }
            _ => {}
        }
    }

    pub fn has_copy_to_free(&self, shard: ShardId) -> bool {
        self.shards.all.get(&shard).is_some_and(|it| it.has_copy_to_free(&self.local))
    }

    fn pong(&self, round: u64) -> Pong {
        let full = self.local.store.shards().into_iter().filter(|shard| self.local.is_sound(*shard));
        let leaders = self.shards.all.values().filter_map(|shard| shard.serving_leader());
        let sound = leaders
            .filter(|leader| leader.may_answer(&self.local) && !leader.is_about_to_stall(self.local.now));
        Pong {
            round,
            full: full.collect(),
            serving: sound.map(|it| (it.term.shard, it.term.epoch)).collect(),
        }
    }

    fn learn(&mut self, update: MapUpdate) {
        let local = &mut self.local;
        let is_leaving =
            |local: &Local<S, O::Reply>| local.routing.peer(local.me).is_some_and(|me| me.leaving);
        let was_leaving = is_leaving(local);
        // The leader takes in a member's splits before it sends it a map, so one that lacks any is out of date.
        let (sharding, own) = (update.sharding, local.store.sharding());
        let weighing = |peer: &Peer| Some((peer.id, peer.weighs_in?, peer.leaving));
        let is_reweighed = |peer: &Peer| local.routing.peer(peer.id).and_then(weighing) != weighing(peer);
        let has_new_weights =
            update.complete || !update.forgotten.is_empty() || update.peers.iter().any(is_reweighed);
        if sharding.count() < own.count() || !local.routing.apply(&update) {
            return;
        }
        let has_split = sharding.has_split() && sharding != own;
        if has_split {
            self.shards.split(local, sharding);
        }
        if update.complete {
            let (me, listed) = (local.me, BTreeSet::from_iter(update.shards.iter().map(|record| record.id)));
            let all = self
                .shards
                .all
                .iter()
                .filter(|(id, shard)| shard.expects_to_lead(me) && !listed.contains(id));
            for id in Vec::from_iter(all.map(|(id, _)| *id)) {
                self.shards.touch(id).forget_record(local);
            }
        }
        update.commits.iter().for_each(|(shard, committed)| local.commits.note(*shard, committed.position));
        local.commits.recorded.extend(update.commits);
        local.commits.replace_caveats(&update.shards, update.caveats);
        for record in update.shards {
            record.active.iter().for_each(|it| local.commits.forget_before(record.id, it.epoch.number));
            self.shards.touch(record.id).learn(local, record);
        }
        for shard in if update.complete { local.store.partial_copies() } else { Vec::new() } {
            if !self.shards.touch(shard).is_receiving() {
                local.store.drop_partial_copy(shard);
            }
        }
        if was_leaving && !is_leaving(local) {
            for shard in Vec::from_iter(self.shards.all.keys().copied()) {
                self.shards.touch(shard).drop_if_unneeded(local);
            }
        }
        self.shards.touch_active(Shard::watches_routing, |shard| shard.routing_changed(local));
        let weights =
            has_new_weights.then(|| Weights::with_leavers(local.routing.peers().filter_map(weighing)));
        self.with_lease(|lease, now| lease.follow_map(now, weights, update.gatherer));
        std::mem::take(&mut self.unrouted).into_iter().for_each(|request| self.route(request));
        if has_split {
            self.split_filter.take_early().for_each(|(from, boot, seal)| self.receive(from, boot, seal));
        }
    }

    pub fn copy_finished(&mut self, request: CopyRequest, result: Result<S::Copy, CopyFailure>) {
        self.shards.touch(request.shard).copy_finished(&mut self.local, request, result);
    }

    /// Whether to export a shard to a member that asked for it `waited` ago.
    pub fn consider_sending(&mut self, to: MemberId, wanted: FilesWanted, waited: Time) -> Verdict {
        if split::depth(&self.local.store, wanted.shard).is_none() {
            return Verdict::Refuse("the source has not heard of this shard yet");
        }
        self.shards.touch(wanted.shard).consider_sending(&mut self.local, to, wanted, waited)
    }

    fn report_copies(&mut self) {
        if self.copies_reported_at.is_some_and(|at| self.local.since(at) < HEARTBEAT_INTERVAL) {
            return;
        }
        let active = BTreeMap::from_iter(self.shards.active());
        let reports = Vec::from_iter(active.values().filter_map(|shard| shard.copy_report(&self.local)));
        let had_any =
            std::mem::replace(&mut self.copies_reported_at, reports.first().map(|_| self.local.now));
        if !reports.is_empty() || had_any.is_some() {
            self.local.outputs.push(Output::Report(Report::Copies(reports)));
        }
    }

    /// Drops some old tokens, and replies that silent gateways have left, and logs the time. Due with each heartbeat. Returns whether to flush.
    pub fn sweep_dedup_records(&mut self, has_time: impl Fn() -> bool) -> bool {
        let (mut budget, mut swept) = (Budget::new(&has_time), Vec::new());
        for (id, shard) in &mut self.shards.all {
            swept.extend(shard.sweep_dedup_records(&mut self.local, &mut budget).then_some(*id));
            self.local.await_reads(*id);
        }
        self.rows_to_sweep = budget.rows;
        self.finish_reads();
        swept.iter().for_each(|id| _ = self.shards.touch(*id));
        !swept.is_empty()
    }

    fn finish_reads(&mut self) {
        for shard in self.local.awaited.take_done(self.local.now) {
            let mut budget = Budget::new(&|| true);
            budget.rows = self.rows_to_sweep;
            self.shards.touch(shard).read_done(&mut self.local, &mut budget);
            self.rows_to_sweep = budget.rows;
        }
    }

    /// An idle node needs no ticks.
    pub fn is_idle(&self) -> bool {
        self.unrouted.is_empty()
            && self.copies_reported_at.is_none()
            && !self.local.neighbours.has_untold()
            && self.shards.active().all(|(_, shard)| shard.is_idle())
    }

    /// Resends, reports and times out. Due every [`timing::TICK`].
    pub fn tick(&mut self) {
        if !self.has_lease() {
            self.with_lease(Lease::tick);
        }
        let local = &mut self.local;
        let gap = local.since(std::mem::replace(&mut self.ticked, local.now));
        let lost = gap.saturating_sub(LONGEST_TICK);
        self.shards.touch_active(|shard| !shard.is_idle(), |shard| shard.tick(local, lost));
        local.report_overdue();
        if self.unrouted.front().is_some_and(|request| local.since(request.arrived) > timing::HOLD) {
            self.unrouted
                .drain(..)
                .for_each(|request| local.reply(request.cookie, Outcome::ClusterDown(NO_MAP)));
        }
        self.report_copies();
    }

    /// Ends a batch of calls. Also due whenever the store asks to be woken.
    pub fn flush(&mut self) -> std::vec::Drain<'_, Output<O::Reply>> {
        self.local.outputs.shrink_to(KEPT_OUTPUTS);
        loop {
            for shard in self.local.store.maintain() {
                self.shards.touch(shard).damage_changed(&self.local);
            }
            self.local.await_reads(None);
            self.finish_reads();
            while let Some(durable) = self.local.take_synced() {
                self.shards.touch(durable.term.shard).synced(durable);
            }
            self.local.shared_windows.take_due().into_iter().for_each(|id| _ = self.shards.touch(id));
            if self.shards.touched.is_empty() {
                self.local.tell_outsiders();
                return self.local.outputs.drain(..);
            }
            for id in self.shards.touched.drain(..) {
                let shard = self.shards.all.get_mut(&id).expect("touched shards exist");
                shard.is_touched = false;
                shard.flush(&mut self.local);
                self.local.await_reads(id);
                self.deferred.append(&mut shard.deferred);
                let state = self.local.store.state(id);
                let committed = state.log.position_at(state.committed).unwrap_or_default();
                if committed > self.local.commits.of(id)
                    && let Some(leader) = shard.serving_leader()
                {
                    self.local.note_own_commit(id, &leader.epoch);
                }
                self.local.commits.note(id, committed);
                if shard.is_idle() && !shard.watches_routing() {
                    self.shards.active.remove(&id);
                } else {
                    self.shards.active.insert(id);
                }
            }
        }
    }
}
