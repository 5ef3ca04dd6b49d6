//! The leader's part in copies. The plan says where each shard is to be, and this brings the data there.
//!
//! `queue` works out the copies that a shard needs. `schedule` starts them as far as each machine's own pace allows, and
//! `sources` chooses where they come from. Receivers report on them, from which `transfers` finds those that have stopped, `speeds`
//! how fast each end is, and `leavers` whether those need help.
//! `reassign` then moves the copies that would end last. None of it is committed but the orders.

pub(crate) mod backlog;
mod intake;
mod leavers;
mod queue;
mod reassign;
mod schedule;
mod sources;
mod speeds;
mod traffic;
mod transfers;

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::admin::Policy;
use ebb_protocol::control::Answered;
use ebb_protocol::copy::{CopyReport, CopyStage};
use ebb_protocol::copy::{InFlight, PaceOrder};
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{COPIES, MemberId, ShardId, Time};

use self::leavers::Leavers;
use self::queue::{CopyQueue, Requests};
use self::reassign::Lateness;
use self::schedule::Usage;
use self::speeds::Speeds;
use self::traffic::Traffic;
pub(crate) use self::transfers::Transfers;
use crate::Action;
use crate::command::ShardStep;
use crate::facts::View;
use crate::situation::Situation;

const LOG_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Copies {
    queue: CopyQueue,
    requests: Requests,
    transfers: Transfers,
    speeds: Speeds,
    leavers: Leavers,
    traffic: Traffic,
    reassigned_at: Time,
    logged_at: Time,
    lateness: Lateness,
    /// The receivers that will end well after the rest.
    behind: BTreeSet<MemberId>,
}

pub(crate) struct Review {
    /// Former replicas that turn out to need all of a shard's files, though they aren't to keep them.
    pub futile: Vec<(ShardId, MemberId)>,
    pub barred_have_changed: bool,
}

impl Copies {
    pub fn new(now: Time, calm_micros: u64) -> Self {
        let (queue, requests, transfers, speeds, lateness) = Default::default();
        Self {
            queue,
            requests,
            transfers,
            speeds,
            lateness,
            leavers: Leavers::default(),
            behind: BTreeSet::new(),
            traffic: Traffic::new(now, calm_micros),
            reassigned_at: now,
            logged_at: now,
        }
    }

    pub fn transfers(&self) -> &Transfers {
        &self.transfers
    }

    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    pub fn receivers(&self) -> BTreeSet<MemberId> {
        self.queue.running.values().flatten().map(|copy| copy.to).collect()
    }

    pub fn makes_headway(&self, receiver: MemberId) -> bool {
        self.speeds.makes_headway(receiver)
    }

    pub fn pace_percent(&self) -> Option<u8> {
        let paces = Vec::from_iter(self.receivers().into_iter().filter_map(|it| self.traffic.pace_of(it)));
        (!paces.is_empty()).then(|| (100.0 * paces.iter().sum::<f64>() / paces.len() as f64) as u8)
    }

    pub fn in_flight(&self) -> Option<InFlight> {
        self.speeds.in_flight()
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

    /// Returns what the member must be told at once.
    pub fn note_session(
        &mut self,
        member: MemberId,
        has_restarted: bool,
        policy: &Policy,
    ) -> Option<PaceOrder> {
        self.transfers.note_reports(member, Vec::new());
        if has_restarted {
            self.transfers.note_restart(member);
        }
        self.traffic.note_session(member, has_restarted, policy)
    }

    pub fn note_reports(&mut self, member: MemberId, reports: Vec<CopyReport>) {
        self.transfers.note_reports(member, reports);
    }

    /// `answered` is the member's count at its last heartbeat and at this one, unless this is its first.
    pub fn note_heartbeat(
        &mut self,
        member: MemberId,
        pace_percent: u8,
        copied_bytes: u64,
        answered: Option<(Answered, Answered)>,
    ) {
        self.traffic.note(member, pace_percent, copied_bytes, answered);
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
        let orders = self.standing_orders(view, situation, &targets);
        let unchanged = orders.len() == copies.len() && orders.iter().all(|order| copies.contains(order));
        let running: Vec<CopyOrder> =
            orders.iter().copied().filter(|copy| situation.is_running(copy)).collect();
        let can_start = unchanged && situation.senders().next().is_some();
        targets.retain(|target| can_start && !situation.is_ordered(*target) && view.roster.is_up(*target));
        self.requests.follow(view.map);
        let waiting = situation.rank(targets, &running, &self.requests);
        self.queue.set_running(shard, running);
        self.queue.set_waiting(shard, waiting);
        (!unchanged).then_some(ShardStep::SetCopies(orders))
    }

    /// The orders that need no place in the queue: those still wanted, and returning members'.
    fn standing_orders(&self, view: View, situation: Situation, targets: &[MemberId]) -> Vec<CopyOrder> {
        let order = |&to: &MemberId| {
            let old = situation.record.copies.iter().find(|copy| copy.to == to).copied();
            let may_send = |from| !self.transfers.has_failed(situation.record.id, CopyOrder { to, from });
            let usage = match old {
                Some(copy) if may_send(copy.from) => return old,
                _ if situation.is_returning(to) => Usage::default(),
                Some(_) if situation.senders().any(may_send) => self.usage(view),
                _ => return old,
            };
            self.best_source(situation, &usage, to, may_send).map(|(_, from)| CopyOrder { to, from }).or(old)
        };
        targets.iter().filter_map(order).collect()
    }

    /// The spec's `drainRate`, except while a recovered shard is being copied so that it can take writes.
    fn cap(&self, view: View) -> Option<u64> {
        let is_copied = |shard: &ShardId| {
            let mut waiting = self.queue.by_shard.get(shard).into_iter().flatten();
            self.queue.running.contains_key(shard)
                || waiting.any(|(to, _)| !self.queue.short_of_space.contains(to))
        };
        let holds_writes =
            |shard: &ShardId| is_copied(shard) && view.situation(*shard).usable_zones() == COPIES;
        view.map.policy.drain_rate.filter(|_| !view.map.recovering.iter().any(holds_writes))
    }

    fn log_progress(&mut self, view: View) {
        if view.now < self.logged_at + LOG_INTERVAL || self.queue.running.is_empty() || view.map.policy.paused
        {
            return;
        }
        self.logged_at = view.now;
        tracing::info!(
            copies = self.queue.running().count(),
            waiting = self.queue.by_shard.len(),
            receivers = self.receivers().len(),
            pace_percent = self.pace_percent(),
            mb_per_second = self.traffic.copy_bytes_per_second as u64 / 1_000_000,
            calm_micros = self.traffic.calm_micros(),
            leavers_are_the_limit = self.leavers.are_the_limit(),
            "copying"
        );
    }

    /// Measures the copies, and looks for those that get no further or aren't worth their bytes.
    pub fn review(&mut self, view: View, actions: &mut Vec<Action>) -> Review {
        let running = self.queue.running().map(|(shard, order)| (view.situation(shard), order));
        let running = running.filter(|(situation, _)| !situation.is_paused());
        let transfers = &self.transfers;
        let shipping = running
            .clone()
            .filter(|(situation, order)| transfers.stage(*situation, *order) == CopyStage::Shipping);
        let is_futile = |(situation, order): &(Situation, CopyOrder)| {
            !situation.home.contains(&order.to) && situation.is_returning(order.to)
        };
        let futile = shipping.clone().filter(is_futile).map(|(it, order)| (it.record.id, order.to)).collect();
        let has_arrived = |shard, to| {
            let situation = view.situation(shard);
            let is_in = |order: &CopyOrder| order.to == to && transfers.bytes_left(situation, *order) == 0;
            situation.is_full_replica(to) || situation.record.copies.iter().any(is_in)
        };
        let cap = self.cap(view);
        if view.unfinished.is_empty() || view.map.policy.paused || self.speeds.cap != cap {
            self.speeds = Speeds::under(cap);
            self.leavers = Leavers::default();
            self.behind.clear();
        }
        let shipping = shipping.filter(|(it, order)| !transfers.has_crossed(it.record.id, *order));
        let progress = shipping.map(|(it, order)| (it.record.id, order, transfers.bytes_left(it, order)));
        let (moved, seconds) = self
            .speeds
            .sample(view.now, progress, has_arrived, |shard, order| transfers.awaits_offer(shard, order));
        self.leavers.compare(view, &moved, seconds);
        let barred_have_changed = self.transfers.review(view.now, running);
        self.traffic.review(view, self.queue.has_work(), cap, actions);
        self.count_backlogs_of_leavers(view);
        self.log_progress(view);
        self.look_again();
        Review { futile, barred_have_changed }
    }
}
