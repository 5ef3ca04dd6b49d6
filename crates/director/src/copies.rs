//! Decides which copies a shard needs, and starts each as soon as its members have room for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::control::Answered;
use ebb_protocol::copy::{CopyReport, CopyStage};
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{COPIES, MemberId, ShardId, Time};

use crate::Action;
use crate::command::ShardStep;
use crate::facts::View;
use crate::laggards::Laggards;
use crate::pace::Pace;
use crate::restart::Restart;
use crate::room::{Holdings, Rooms};
use crate::situation::Situation;
use crate::transfers::{Transfers, WAIT_WITH_ONE_COPY};

/// Past this, a log held for an absent replica costs more than a new copy.
const LARGE_BACKLOG_BYTES: u64 = 128 << 20;
/// Into one member, while they are short. Of long ones, `Pace::copies_for_each` says how many.
const MOST_COPIES_PER_TARGET: usize = 8;
/// More than the least number of copies run only while they hold less than this much work.
const PIPELINE_DEPTH: Duration = Duration::from_millis(100);
/// A smaller copy spends its time on round trips rather than on the disk, so more may run at once.
const FULL_COPY_BYTES: f64 = (4 << 20) as f64;
const LIGHTEST_COPY: f64 = 1.0 / 64.0;
const COPIES_PER_SOURCE: usize = 8;
/// A survivor is busy receiving and serving clients, so a leaver sends this many copies for each of its one.
const COST_OF_A_SURVIVOR: usize = 4;
const COPIES_PER_HOST: usize = 24;
/// Copies capped below this hardly load a host, so its limit leaves no receiver idle.
const TRICKLE_RATE: u64 = 1 << 20;
/// No copy starts while a new plan is being committed, so hand-overs are gathered.
const HAND_OVER_INTERVAL: Duration = Duration::from_millis(200);

/// A copy that waits to start. Those that sort first start first: repairs, then the largest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Waiting {
    /// The live copies that the shard will have without this one.
    copies: usize,
    bytes: Reverse<u64>,
    shard: ShardId,
}

/// Owns all that concerns copies: the queue, how each is getting on, and their pace.
pub(crate) struct Copies {
    queue: CopyQueue,
    transfers: Transfers,
    laggards: Laggards,
    pace: Pace,
    restart: Restart,
}

pub(crate) struct Review {
    /// Former replicas that turn out to need all of a shard's files, though they aren't to keep them.
    pub futile: Vec<(ShardId, MemberId)>,
    pub barred_have_changed: bool,
}

pub(crate) struct Started {
    /// To be added to each shard's.
    pub orders: BTreeMap<ShardId, Vec<CopyOrder>>,
    /// Kept if it is time to look for idle members.
    usage: Option<Usage>,
}

pub(crate) struct Imbalance {
    /// Copies that wait for their target alone.
    pub queued: Vec<(MemberId, ShardId)>,
    /// Members that have room for a copy, each with how many it runs.
    pub idle: Vec<(MemberId, usize)>,
}

#[derive(Default)]
struct CopyQueue {
    by_target: BTreeMap<MemberId, BTreeSet<Waiting>>,
    by_shard: BTreeMap<ShardId, Vec<(MemberId, Waiting)>>,
    /// Orders, committed or proposed, that are at work.
    running: BTreeMap<ShardId, Vec<CopyOrder>>,
    /// When each of those shards was first seen there.
    running_since: BTreeMap<ShardId, Time>,

    short_of_space: BTreeSet<MemberId>,
    /// Whether anything happened that may let a copy start.
    changed: bool,
    handed_over_at: Time,
}

/// What the running copies take up.
#[derive(Default)]
struct Usage {
    /// In all, with small ones counting as a fraction.
    copies: f64,
    targets: BTreeMap<MemberId, Inflow>,
    hosts: BTreeMap<usize, Inflow>,
    sources: BTreeMap<MemberId, Outflow>,
}

#[derive(Clone, Copy, Default)]
struct Outflow {
    copies: usize,
    /// The same, but a copy that has run for some multiple of the mean time counts that many times. Its
    /// source may be slow, and would hold up each receiver that it is given.
    load: usize,
}

#[derive(Clone, Copy, Default)]
struct Inflow {
    copies: usize,
    bytes: u64,
}

impl Usage {
    fn count(&mut self, view: View, shard: ShardId, order: &CopyOrder, load: usize) {
        let host = view.roster.members[&order.to].host;
        for inflow in [self.targets.entry(order.to).or_default(), self.hosts.entry(host).or_default()] {
            inflow.copies += 1;
            inflow.bytes += view.known(shard).bytes;
        }
        self.copies += (view.known(shard).bytes as f64 / FULL_COPY_BYTES).clamp(LIGHTEST_COPY, 1.0);
        let outflow = self.sources.entry(order.from).or_default();
        outflow.copies += 1;
        outflow.load += load;
    }

    fn inflows(&self, view: View, target: MemberId) -> (Inflow, Inflow) {
        let host = view.roster.get(target).and_then(|target| self.hosts.get(&target.host));
        (self.targets.get(&target).copied().unwrap_or_default(), host.copied().unwrap_or_default())
    }
}

impl CopyQueue {
    fn set_running(&mut self, shard: ShardId, orders: Vec<CopyOrder>) {
        if self.running.get(&shard).map_or(&[][..], Vec::as_slice) != orders {
            self.changed = true;
            self.running.remove(&shard);
            self.running.extend((!orders.is_empty()).then_some((shard, orders)));
        }
    }

    /// Notes which copies have begun and ended, and returns how long the rest have run on average.
    fn review_ages(&mut self, now: Time) -> Duration {
        let since = |shard: &ShardId| self.running_since.get(shard).copied().unwrap_or(now);
        self.running_since = self.running.keys().map(|shard| (*shard, since(shard))).collect();
        let total: Duration = self.running_since.values().map(|since| now - *since).sum();
        (total / self.running.len().max(1) as u32).max(PIPELINE_DEPTH)
    }

    fn set_waiting(&mut self, shard: ShardId, copies: Vec<(MemberId, Waiting)>) {
        if self.by_shard.get(&shard).map_or(&[][..], Vec::as_slice) == copies {
            return;
        }
        self.withdraw(shard);
        for (target, waiting) in &copies {
            self.by_target.entry(*target).or_default().insert(*waiting);
        }
        self.by_shard.extend((!copies.is_empty()).then_some((shard, copies)));
        self.changed = true;
    }

    fn withdraw(&mut self, shard: ShardId) {
        for (target, waiting) in self.by_shard.remove(&shard).unwrap_or_default() {
            let queue = self.by_target.entry(target).or_default();
            queue.remove(&waiting);
            if queue.is_empty() {
                self.by_target.remove(&target);
            }
        }
    }
}

impl Situation<'_> {
    /// Members that should be made full, whether or not they are up.
    fn copy_targets(&self) -> Vec<MemberId> {
        let mut targets: Vec<MemberId> = self.owed().collect();
        targets.retain(|member| {
            !self.is_leaving(*member) || self.is_returning(*member) || self.is_ordered(*member)
        });
        let unplanned = self.record.former.iter().filter(|member| !targets.contains(member));
        targets.extend(unplanned.copied().filter(|member| self.can_repair(*member)).collect::<Vec<_>>());
        let home_can_help =
            targets.iter().any(|member| self.roster.is_up(*member) && !self.has_stalled(*member));
        for replica in self.replicas().iter().filter(|replica| !replica.full) {
            let keep_going = self.is_ordered(replica.member) && self.live_copies() <= 1;
            if !targets.contains(&replica.member) && (keep_going || (!home_can_help && self.is_urgent())) {
                targets.push(replica.member);
            }
        }
        targets
    }

    /// Whether a former replica would restore a zone by taking the log that it missed, though it may not stay.
    fn can_repair(&self, member: MemberId) -> bool {
        let zone = |member: MemberId| self.roster.get(member).map(|member| member.zone);
        self.is_returning(member)
            && self.live_copies() < COPIES
            && self.map.standing(member) != Some(Standing::Retired)
            && self.sources().all(|source| zone(source) != zone(member))
    }

    pub fn is_ordered(&self, member: MemberId) -> bool {
        self.record.copies.iter().any(|copy| copy.to == member)
    }

    /// Whether stand-ins should be filled without waiting for absent members.
    fn is_urgent(&self) -> bool {
        let may_return = |&member: &MemberId| {
            self.roster.may_be_restarting(self.now, member)
                || self.roster.is(member, |member| self.now < member.since + WAIT_WITH_ONE_COPY)
        };
        let mut absent = self.record.former.iter().filter(|member| !self.roster.is_up(**member));
        (self.live_copies() <= 1 && !absent.any(may_return))
            || self.known.backlog_bytes() >= LARGE_BACKLOG_BYTES
    }

    /// Leavers and followers have the fewest clients to disturb.
    fn best_source(
        &self,
        busy: &BTreeMap<MemberId, Outflow>,
        may_send: impl Fn(MemberId) -> bool,
    ) -> Option<MemberId> {
        let primary = self.active()?.primary;
        let sending = |member: &MemberId| busy.get(member).copied().unwrap_or_default();
        let free =
            self.sources().filter(|member| may_send(*member) && sending(member).copies < COPIES_PER_SOURCE);
        free.min_by_key(|&it| {
            let cost = (sending(&it).load + 1) * if self.is_leaving(it) { 1 } else { COST_OF_A_SURVIVOR };
            (self.is_sidelined(it), cost, !self.is_leaving(it), it == primary)
        })
    }

    /// The orders that need no place in the queue: those still wanted, and returning members'.
    fn standing_orders(&self, targets: &[MemberId], transfers: &Transfers) -> Vec<CopyOrder> {
        let order = |&to: &MemberId| {
            let old = self.record.copies.iter().find(|copy| copy.to == to).copied();
            let may_send = |from| !transfers.has_failed(self.record.id, CopyOrder { to, from });
            if old.is_some_and(|copy| may_send(copy.from)) {
                return old;
            }
            let from = self
                .best_source(&BTreeMap::new(), may_send)
                .filter(|_| old.is_some() || self.is_returning(to));
            from.map(|from| CopyOrder { to, from }).or(old)
        };
        targets.iter().filter_map(order).collect()
    }

    /// A copy counts as a repair only if it adds a zone that the shard still lacks.
    fn rank(&self, targets: Vec<MemberId>, running: &[CopyOrder]) -> Vec<(MemberId, Waiting)> {
        let zone = |member: MemberId| self.roster.members[&member].zone;
        let covered = self.sources().chain(running.iter().map(|copy| copy.to));
        let zones: BTreeSet<usize> = covered.map(zone).collect();
        let rank = |target| {
            let copies = if zones.contains(&zone(target)) { COPIES } else { COPIES.min(zones.len()) };
            (target, Waiting { copies, bytes: Reverse(self.known.bytes), shard: self.record.id })
        };
        targets.into_iter().map(rank).collect()
    }

    pub fn is_running(&self, copy: &CopyOrder) -> bool {
        self.roster.is_up(copy.to) && !self.known.filled.contains(&copy.to)
    }
}

impl Copies {
    pub fn new(now: Time, calm_micros: u64) -> Self {
        let (queue, transfers, laggards) = Default::default();
        Self { queue, transfers, laggards, pace: Pace::new(now, calm_micros), restart: Restart::new(now) }
    }

    pub fn transfers(&self) -> &Transfers {
        &self.transfers
    }

    pub fn laggards(&self) -> &Laggards {
        &self.laggards
    }

    pub fn pace(&self) -> &Pace {
        &self.pace
    }

    pub fn receivers(&self) -> BTreeSet<MemberId> {
        self.queue.running.values().flatten().map(|copy| copy.to).collect()
    }

    pub fn is_queued(&self, shard: ShardId) -> bool {
        self.queue.by_shard.contains_key(&shard)
    }

    /// Targets whose next copy doesn't fit.
    pub fn short_of_space(&self) -> &BTreeSet<MemberId> {
        &self.queue.short_of_space
    }

    /// Something happened that may let a copy start.
    pub fn look_again(&mut self) {
        self.queue.changed = true;
    }

    /// Takes the shard's waiting copies off the queue, until it is next steered.
    pub fn withdraw(&mut self, shard: ShardId) {
        self.queue.withdraw(shard);
    }

    pub fn note_session(&mut self, member: MemberId, has_restarted: bool) {
        self.transfers.note_reports(member, Vec::new());
        if has_restarted {
            self.transfers.note_restart(member);
        }
    }

    pub fn note_reports(&mut self, member: MemberId, reports: Vec<CopyReport>) {
        self.transfers.note_reports(member, reports);
    }

    /// `answered` is the member's count at its last heartbeat and at this one, unless this is its first.
    pub fn note_heartbeat(
        &mut self,
        member: MemberId,
        copied_bytes: u64,
        answered: Option<(Answered, Answered)>,
    ) {
        if let Some((earlier, later)) = answered {
            self.pace.sample.answered.add_between(earlier, later);
            self.pace.sample.copied_bytes += copied_bytes;
        }
        self.laggards.note_progress(member, copied_bytes);
    }

    /// Brings the shard's copy orders in line with what it needs, and queues the rest.
    pub fn step(&mut self, view: View, shard: ShardId) -> Option<ShardStep> {
        let situation = view.situation(shard);
        let copies = &situation.record.copies;
        if !situation.is_serving() || situation.record.proposed.is_some() {
            if !situation.is_serving() {
                self.queue.set_running(shard, Vec::new());
            }
            self.queue.withdraw(shard);
            return None;
        }
        let mut targets = situation.copy_targets();
        let orders = situation.standing_orders(&targets, &self.transfers);
        let unchanged = orders.len() == copies.len() && orders.iter().all(|order| copies.contains(order));
        let running: Vec<CopyOrder> =
            orders.iter().copied().filter(|copy| situation.is_running(copy)).collect();
        targets.retain(|target| unchanged && !situation.is_ordered(*target) && view.roster.is_up(*target));
        let waiting = situation.rank(targets, &running);
        self.queue.set_running(shard, running);
        self.queue.set_waiting(shard, waiting);
        (!unchanged).then_some(ShardStep::SetCopies(orders))
    }

    /// Sets the pace, and looks for copies that get no further and for those that aren't worth their bytes.
    pub fn review(&mut self, view: View, actions: &mut Vec<Action>) -> Review {
        let running = self.queue.running.iter().flat_map(|(shard, orders)| {
            let situation = view.situation(*shard);
            orders.iter().map(move |order| (situation, *order))
        });
        let is_futile = |(situation, order): &(Situation, CopyOrder)| {
            let is_passing = !situation.home.contains(&order.to) && situation.is_returning(order.to);
            is_passing && self.transfers.stage(*situation, *order) == CopyStage::Shipping
        };
        let futile = running.clone().filter(is_futile).map(|(it, order)| (it.record.id, order.to)).collect();
        let barred_have_changed = self.transfers.review(view.now, running);
        let receivers = self.receivers();
        self.laggards.review(view.now, &receivers);
        self.pace.adjust(view.now, !receivers.is_empty());
        self.pace.send(view, receivers, actions);
        self.restart.review(view);
        self.look_again();
        Review { futile, barred_have_changed }
    }

    /// Starts every waiting copy that has room.
    pub fn start(&mut self, view: View, rooms: &Rooms, actions: &mut Vec<Action>) -> Option<Started> {
        if !std::mem::take(&mut self.queue.changed) {
            return None;
        }
        if !self.queue.by_target.is_empty() {
            self.pace.fit(view);
        }
        let mut usage = Usage::default();
        let mean_age = self.queue.review_ages(view.now);
        for (shard, orders) in &self.queue.running {
            let load =
                (view.now - self.queue.running_since[shard]).div_duration_f64(mean_age).max(1.0) as usize;
            let situation = view.situation(*shard);
            let moves_files =
                |order: &&CopyOrder| situation.is_running(order) && !situation.is_returning(order.to);
            orders.iter().filter(moves_files).for_each(|order| usage.count(view, *shard, order, load));
        }
        // Whoever has most left to receive decides when the drain ends, so it goes first.
        let mut targets: Vec<_> = self.queue.by_target.iter().collect();
        targets.sort_by_key(|(_, queue)| (queue.first().map(|next| next.copies), Reverse(queue.len())));
        let mut started: BTreeMap<ShardId, Vec<CopyOrder>> = BTreeMap::new();
        let (mut short_of_space, mut holdings) = (BTreeSet::new(), Holdings::default());
        let most_copies = view.map.policy.drain_rate.map_or(self.pace.copies_at_once(), |_| f64::INFINITY);
        for (&to, queue) in targets {
            for &Waiting { shard, copies, .. } in queue {
                let is_held = copies >= COPIES && self.restart.holds_drains(view.now);
                if is_held || usage.copies >= most_copies || !self.has_slot(view, &usage, to) {
                    break;
                }
                // One repair may be all that the shard needs. It is ranked again once that has started.
                if copies < COPIES && started.contains_key(&shard) {
                    continue;
                }
                let situation = view.situation(shard);
                let (own, host) = usage.inflows(view, to);
                if !rooms.has_room_for_copy(view, &mut holdings, (to, shard), (own.bytes, host.bytes)) {
                    short_of_space.insert(to);
                } else if let Some(from) = situation.best_source(&usage.sources, |_| true) {
                    usage.count(view, shard, &CopyOrder { to, from }, 1);
                    started.entry(shard).or_default().push(CopyOrder { to, from });
                }
            }
        }
        self.queue.short_of_space = short_of_space;
        for (shard, new) in &started {
            self.queue.running.entry(*shard).or_default().extend(new);
        }
        self.pace.send(view, self.receivers(), actions);
        let is_due = usage.copies < most_copies && view.now >= self.queue.handed_over_at + HAND_OVER_INTERVAL;
        Some(Started { orders: started, usage: is_due.then_some(usage) })
    }

    /// Called once the copies that were started have been proposed. `None` unless some still wait for a busy target.
    pub fn imbalance(&mut self, view: View, started: Started) -> Option<Imbalance> {
        let usage = &started.usage?;
        self.queue.handed_over_at = view.now;
        let busy = self.queue.by_target.iter().filter(|(to, _)| !self.has_slot(view, usage, **to));
        let queued: Vec<_> =
            busy.flat_map(|(to, queue)| queue.iter().map(|next| (*to, next.shard))).collect();
        if queued.is_empty() {
            return None;
        }
        let members =
            view.roster.members.keys().map(|member| (*member, usage.inflows(view, *member).0.copies));
        let idle = members.filter(|(member, running)| {
            !self.queue.by_target.contains_key(member)
                && *running < self.pace.copies_for_each()
                && self.has_slot(view, usage, *member)
        });
        Some(Imbalance { queued, idle: idle.collect() })
    }

    /// A copy that a crash cuts starts again, so no more run at once than it takes to stay busy.
    fn has_slot(&self, view: View, usage: &Usage, target: MemberId) -> bool {
        let (own, host) = usage.inflows(view, target);
        let depth = self.pace.expected_rate() as f64 * PIPELINE_DEPTH.as_secs_f64();
        let wanted =
            if (own.bytes as f64) < depth { MOST_COPIES_PER_TARGET } else { self.pace.copies_for_each() };
        let is_trickle = own.copies == 0 && self.pace.expected_rate() < TRICKLE_RATE;
        let filled = || {
            let shards = view.roster.members[&target].shards.iter();
            shards.filter(|shard| view.known(**shard).filled.contains(&target)).count()
        };
        view.roster.is_up(target)
            && own.copies < wanted
            && view.health.allows_copy(target, || own.copies + filled())
            && (host.copies < COPIES_PER_HOST || is_trickle)
    }
}
