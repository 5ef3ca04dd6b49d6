//! Chooses the replica that a copy comes from.
//!
//! Any sound one will do. But a planned move from another than [the replica that it replaces](crate::soundness) has to be
//! compared with that one, which reads the shard twice more. So that replica sends unless it would hold the copy back,
//! or the [leavers](super::leavers) together hold the drain back.

use ebb_protocol::copy::STREAMS_OUT;
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{COPIES, MemberId};

use super::Copies;
use super::queue::Waiting;
use super::schedule::Usage;
use super::speeds::{FAR_QUICKER, USUAL_ROOM};
use crate::situation::Situation;

/// A member that stays has clients, so it sends only when that is this many times as quick.
const COST_OF_STAYING: f64 = 1.5;
/// Clouds charge for the bytes that cross between zones.
const COST_OF_ANOTHER_ZONE: f64 = 1.3;
/// Streams between the same two machines share what one would get, so each counts as this many more at its source.
const COST_OF_SAME_PAIR: f64 = 3.0;
/// A source holds a copy back if it has this many times the streams of the receiver, and of another source.
const CROWDED: f64 = 2.0;
/// A copy that can help the leavers goes ahead of any that can't.
const COST_OF_HELPING: f64 = 0.01;
/// While the leavers need help, a shard's copies should run one after another, so that the first can send the others.
const COST_OF_SAME_SHARD: f64 = 2.0;

impl Copies {
    /// Returns the cost and the source of a copy that is about to start. `None` if it should wait for a source.
    pub(super) fn first_source(
        &self,
        situation: Situation,
        usage: &Usage,
        to: MemberId,
        waiting: &Waiting,
    ) -> Option<(f64, MemberId)> {
        let load =
            |from| (1 + usage.outflow(from).copies) as f64 * USUAL_ROOM / self.speeds.room_to_send(from);
        // The drain waits for these copies, so any gain is worth a comparison.
        let is_behind = self.behind.contains(&to);
        let crowded = if is_behind || waiting.request < COPIES { 1.0 } else { CROWDED };
        let slack = if self.speeds.cap.is_some() { 1.0 } else { crowded };
        let keeps_up_to = if waiting.request < COPIES && self.speeds.cap.is_some() {
            0.0
        } else {
            slack * (1 + usage.inflow(to).copies) as f64
        };
        let alongside = |from| usage.pairs.get(&(from, to)).copied().unwrap_or(0);
        let relieves = |replaced: MemberId, other: MemberId| {
            let is_crowded = load(replaced) > (crowded * load(other)).max(keeps_up_to);
            // Members of one machine share its disk, unless it is the spec's cap that holds each back.
            situation.compares_sources()
                && (self.speeds.cap.is_some() || !share_a_machine(situation, replaced, other))
                && (is_crowded || is_behind && alongside(replaced) > alongside(other))
        };
        // A source that a smaller request can use is left to that, unless this is a repair.
        let is_free = |from| {
            waiting.copies < COPIES || usage.requests.get(&from).is_none_or(|it| *it >= waiting.request)
        };
        let keeps_up = |&from: &MemberId| {
            !self.is_cut(situation, CopyOrder { to, from })
                && situation.senders().all(|other| !self.speeds.is_far_quicker(other, from))
        };
        let replaced = situation.replaced_by(to).filter(keeps_up);
        let may_send = |from| {
            usage.outflow(from).has_room(STREAMS_OUT)
                && is_free(from)
                && replaced.is_none_or(|it| it == from || relieves(it, from))
        };
        let Some(leaver) = replaced.filter(|it| situation.is_leaving(*it) && self.speeds.cap.is_none())
        else {
            return self.best_source(situation, usage, to, may_send);
        };
        let may_help = |from| {
            !situation.is_leaving(from)
                && !situation.is_sidelined(from)
                && !share_a_machine(situation, leaver, from)
                && !self.behind.contains(&from)
                && load(from) <= self.leavers.helping_streams().ceil() + 1.0
                && is_free(from)
                && keeps_up(&from)
        };
        let is_outnumbered = load(leaver) > (1 + usage.inflow(to).copies) as f64;
        if is_outnumbered
            && situation.compares_sources()
            && self.takes_help(usage, to)
            && let Some((cost, from)) = self.best_source(situation, usage, to, may_help)
        {
            return Some((cost * COST_OF_HELPING / self.leavers.weight(leaver), from));
        }
        let (cost, from) = self.best_source(situation, usage, to, may_send)?;
        let is_too_soon = self.leavers.are_the_limit() && self.queue.running.contains_key(&waiting.shard);
        Some((cost * if is_too_soon { COST_OF_SAME_SHARD } else { 1.0 } / self.leavers.weight(leaver), from))
    }

    /// Whether the receiver may have one more stream from a member that stays.
    fn takes_help(&self, usage: &Usage, to: MemberId) -> bool {
        let ((by_receiver, all), most) = (&usage.from_stayers, self.leavers.helping_streams());
        (by_receiver.get(&to).copied().unwrap_or(0) as f64) < most
            && (*all as f64) < most * self.queue.by_target.len() as f64
    }

    /// Returns the cheapest source with its cost, which is about how long the copy would take, in parts of the usual time.
    pub(super) fn best_source(
        &self,
        situation: Situation,
        usage: &Usage,
        to: MemberId,
        may_send: impl Fn(MemberId) -> bool,
    ) -> Option<(f64, MemberId)> {
        let primary = situation.active()?.primary;
        let cost = |from: MemberId| {
            // The cap holds what a member sends by itself, whatever else the member does.
            if self.speeds.cap.is_some() {
                return (1 + usage.outflow(from).copies) as f64 / self.speeds.room_to_send(from);
            }
            let alongside = usage.pairs.get(&(from, to)).copied().unwrap_or(0);
            let streams = 1 + usage.outflow(from).copies + usage.inflow(from).copies;
            let cost =
                (streams as f64 + alongside as f64 * COST_OF_SAME_PAIR) / self.speeds.room_to_send(from);
            if situation.is_leaving(from) { cost } else { cost * COST_OF_STAYING }
        };
        let zone = |member| situation.roster.get(member).map(|it| it.zone);
        let rank = |&(cost, from): &(f64, MemberId)| {
            let cost = if zone(from) == zone(to) || share_a_machine(situation, from, to) {
                cost
            } else {
                cost * COST_OF_ANOTHER_ZONE
            };
            let is_cut = self.is_cut(situation, CopyOrder { to, from });
            (is_cut, situation.is_sidelined(from), (cost * 1e3) as u64, from == primary)
        };
        // The one that is replaced may have the only other opinion, and the comparison is on its way.
        let only = (situation.has_uncompared_twins() && situation.is_fully_replicated())
            .then(|| situation.replaced_by(to))
            .flatten();
        let may_send = |from: &MemberId| may_send(*from) && only.is_none_or(|it| it == *from);
        let costs = situation
            .senders()
            .filter(may_send)
            .map(|from| (if situation.has_twin(from) { cost(from) * FAR_QUICKER } else { cost(from) }, from));
        costs.min_by_key(rank)
    }

    fn is_cut(&self, situation: Situation, order: CopyOrder) -> bool {
        self.transfers.is_dead(order) || situation.health.is_cut(order.from, order.to)
    }
}

fn share_a_machine(situation: Situation, one: MemberId, other: MemberId) -> bool {
    let machine = |member| situation.roster.session(member).map(|it| it.start.address.ip());
    machine(one) == machine(other)
}
