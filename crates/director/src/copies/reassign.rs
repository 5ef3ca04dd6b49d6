//! Shortens a drain by giving the copies that would end last to quicker machines.
//!
//! The plan gives receivers equal shares, but their speeds differ. So the one that would finish last passes copies to
//! those that would finish first, within the balance that placement allows. A copy that hasn't begun moves for a small
//! gain. One that has loses its bytes, so it changes its receiver or its source only for a large one, and only once
//! it has been late for as long as those bytes are worth. So a pause or a restart moves nothing. Each further start of
//! a shard needs a larger gain, since one that is slow wherever it goes would otherwise never end.
//!
//! The further a receiver [lags](Lag), the more is given up for it: replica sets, and the members' balance.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::copy::CopyStage;
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{COPIES, MemberId, ShardId, Time};

use super::Copies;
use super::backlog::{Backlog, Backlogs, GAIN_IF_BEGUN, LEAST_GAIN_SECONDS, Lag, Pending};
use super::speeds::FAR_QUICKER;
use crate::facts::View;

/// No copy starts while a new plan is being committed, so changes are gathered.
const INTERVAL: Duration = Duration::from_millis(500);
/// A round goes through every shard.
const LEAST_INTERVAL_PER_SHARD: Duration = Duration::from_micros(100);
/// A copy at the end of a drain is taken to be this many times as quick as the usual one, which shares its machines.
const SPEED_UP_WHEN_ALONE: f64 = 1.25;
/// A receiver is behind if it needs this many times as long as all do together.
const BEHIND: f64 = 1.2;
/// A receiver is late if it needs this many times as long.
const LATE: f64 = 1.3;
/// A receiver is far behind once it has been late for a second, and by this many.
const FAR_BEHIND_SECONDS: f64 = 2.0;
/// A receiver with under this part of the median one's speed is at fault, and no longer just a slower machine.
const SLOW: f64 = 0.5;
/// A slow receiver has also been late for this many seconds, and needs this many times as long as all do together.
/// Otherwise pauses and passing dips would open replica sets.
const SLOW_SECONDS: f64 = 2.0;
const SLOW_LATENESS: f64 = 1.5;
/// Each of a shard's copies may meet a slow receiver.
const MOST_FALSE_STARTS: usize = COPIES;

/// Since when each receiver, or the one copy into it that is named, has been late without a break.
#[derive(Default)]
pub(super) struct Lateness(BTreeMap<(MemberId, Option<ShardId>), Time>);

impl Lateness {
    fn update(&mut self, now: Time, late: impl Iterator<Item = (MemberId, Option<ShardId>)>) {
        self.0 = late.map(|key| (key, self.0.get(&key).copied().unwrap_or(now))).collect();
    }

    fn has_lasted(&self, now: Time, key: (MemberId, Option<ShardId>), seconds: f64) -> bool {
        self.0.get(&key).is_some_and(|since| (now - *since).as_secs_f64() >= seconds)
    }
}

impl Copies {
    /// If it is time, gives up on the sources of late copies, and returns what is needed to look for better receivers.
    pub fn review_late_copies(&mut self, view: View) -> Option<Backlogs> {
        let interval = INTERVAL.max(LEAST_INTERVAL_PER_SHARD * view.shards.len() as u32);
        if view.now < self.reassigned_at + interval || view.map.policy.paused || !self.queue.has_work() {
            return None;
        }
        self.reassigned_at = view.now;
        let (lone_speed, mut by_receiver) =
            (self.speeds.of_usual_copy()? * SPEED_UP_WHEN_ALONE, self.backlogs(view, None));
        let sum = |of: fn(&Backlog) -> f64| by_receiver.values().map(of).sum::<f64>();
        let seconds_left = sum(|it| it.bytes) / sum(|it| it.bytes_per_second).max(1.0);
        self.speeds.seconds_left = seconds_left;
        self.speeds.note_latest_receiver(by_receiver.values().map(Backlog::seconds).fold(0.0, f64::max));
        let behind = by_receiver.iter().filter(|(_, it)| it.seconds() > seconds_left * BEHIND);
        self.behind = behind.map(|(member, _)| *member).collect();
        let late_copies = self.late_copies(view, &by_receiver, seconds_left, lone_speed);
        let late_receivers = by_receiver.iter().filter(|(_, it)| it.seconds() > seconds_left * LATE);
        let late = late_copies.iter().map(|(shard, order, _)| (order.to, Some(*shard)));
        self.lateness.update(view.now, late.chain(late_receivers.map(|(member, _)| (*member, None))));

        let is_overdue =
            |key, bytes_lost: f64| self.lateness.has_lasted(view.now, key, bytes_lost / lone_speed);
        self.judge_lags(view.now, &mut by_receiver, seconds_left);
        for (&to, backlog) in &mut by_receiver {
            for copy in backlog.copies.iter_mut().filter(|it| it.has_begun) {
                if !is_overdue((to, None), copy.bytes - copy.bytes_left) {
                    copy.refusal.get_or_insert("it hasn't been late for as long as its bytes are worth");
                }
            }
        }
        let mut usage = None;
        for (shard, order, seconds) in late_copies {
            let situation = view.situation(shard);
            let bytes_lost = situation.known.bytes - self.transfers.bytes_left(situation, order);
            if !is_overdue((order.to, Some(shard)), bytes_lost as f64) {
                continue;
            }
            let usage = usage.get_or_insert_with(|| self.usage(view));
            let is_other =
                |from| from != order.from && !self.transfers.has_failed(shard, CopyOrder { from, ..order });
            if let Some((cost, from)) = self.best_source(situation, usage, order.to, is_other)
                && seconds
                    > situation.known.bytes as f64 / lone_speed * cost * SPEED_UP_WHEN_ALONE * GAIN_IF_BEGUN
            {
                Self::count(view, usage, shard, CopyOrder { from, ..order });
                self.transfers.note_slow_source(shard, order);
            }
        }
        let small = self.backlogs_of_a_small_request(view);
        Some(Backlogs {
            is_of_a_small_request: small.is_some(),
            by_receiver: small.unwrap_or(by_receiver),
            lone_speed,
        })
    }

    fn judge_lags(&self, now: Time, backlogs: &mut BTreeMap<MemberId, Backlog>, seconds_left: f64) {
        let mut speeds = Vec::from_iter(backlogs.values().map(|it| it.bytes_per_second));
        speeds.sort_by(f64::total_cmp);
        for (&to, backlog) in backlogs {
            let is_far_behind = self.lateness.has_lasted(now, (to, None), 1.0)
                && backlog.seconds() > seconds_left + FAR_BEHIND_SECONDS;
            let is_slow = backlog.bytes_per_second < speeds[speeds.len() / 2] * SLOW
                && self.lateness.has_lasted(now, (to, None), SLOW_SECONDS)
                && backlog.seconds() > seconds_left * SLOW_LATENESS + FAR_BEHIND_SECONDS;
            backlog.lag = match is_far_behind {
                true if is_slow => Lag::Slow,
                true => Lag::FarBehind,
                false if backlog.seconds() > seconds_left * LATE + 1.0 => Lag::Behind,
                false => Lag::Slight,
            };
        }
    }

    /// The backlogs of a small request's copies that have yet to begin. `None` if there are none.
    fn backlogs_of_a_small_request(&self, view: View) -> Option<BTreeMap<MemberId, Backlog>> {
        let mut backlogs = self.backlogs(view, Some(self.requests.small()?));
        for backlog in backlogs.values_mut() {
            backlog.copies.retain(|it| !it.has_begun && it.refusal.is_none());
            backlog.lag = Lag::Behind;
        }
        backlogs.values().any(|backlog| !backlog.copies.is_empty()).then_some(backlogs)
    }

    /// The backlogs of the members that are up and have a known speed. They cover all requests, or those of one size.
    fn backlogs(&self, view: View, request: Option<usize>) -> BTreeMap<MemberId, Backlog> {
        let backlog = |&member: &MemberId| {
            let bytes_per_second = self.speeds.intake_of(member).filter(|_| view.roster.is_up(member))?;
            Some((member, Backlog { bytes: 0.0, bytes_per_second, lag: Lag::Slight, copies: Vec::new() }))
        };
        let mut backlogs: BTreeMap<_, _> = view.roster.members.keys().filter_map(backlog).collect();
        let unfinished = view.unfinished.iter().map(|shard| view.situation(*shard));
        for situation in unfinished.filter(|it| request.is_none_or(|size| self.requests.of(*it) == size)) {
            let stays = |member: MemberId| situation.home.contains(&member) || situation.is_leaving(member);
            let so_far = self.speeds.receivers_so_far(situation.record.id);
            let false_starts = so_far.filter(|member| !situation.home.contains(member)).count();
            for to in situation.owed().filter(|to| !situation.record.former.contains(to)) {
                let Some(backlog) = backlogs.get_mut(&to) else { continue };
                let (order, bytes) =
                    (situation.record.copies.iter().find(|it| it.to == to), situation.known.bytes);
                let bytes_left =
                    order.map_or(bytes, |order| self.transfers.bytes_left(situation, *order)) as f64;
                backlog.bytes += bytes_left;
                let refusal = match order {
                    _ if situation.known.in_flight || !situation.is_serving() => {
                        Some("the shard is changing")
                    }
                    Some(_) if !situation.is_fully_replicated() => Some("it is a repair that has begun"),
                    Some(_) if false_starts >= MOST_FALSE_STARTS => Some("it has started again too often"),
                    _ => None,
                };
                backlog.copies.extend((bytes_left > 0.0).then(|| Pending {
                    shard: situation.record.id,
                    bytes: bytes as f64,
                    bytes_left,
                    has_begun: order.is_some(),
                    false_starts,
                    is_from_leaver: situation.full_replicas().all(stays),
                    refusal,
                }));
            }
        }
        backlogs
    }

    /// The copies that are far slower than their receiver could be, and would outlast the rest. Each comes with its
    /// seconds left.
    fn late_copies(
        &self,
        view: View,
        backlogs: &BTreeMap<MemberId, Backlog>,
        seconds_left: f64,
        lone_speed: f64,
    ) -> Vec<(ShardId, CopyOrder, f64)> {
        let if_late = |(shard, order): (ShardId, CopyOrder)| {
            let situation = view.situation(shard);
            let (rate, backlog) = (self.speeds.of_copy(shard, order.to)?, backlogs.get(&order.to)?);
            let seconds = self.transfers.bytes_left(situation, order) as f64 / rate;
            let receivers_best = backlog.bytes_per_second;
            let alone = situation.known.bytes as f64 / lone_speed;
            // If neither end has ever been quick, only another source can show which of them is slow.
            let is_unproven = !self.queue.by_target.contains_key(&order.to)
                && self.speeds.has_only_sent_below(order.from, lone_speed / FAR_QUICKER)
                && receivers_best < lone_speed / FAR_QUICKER;
            let anew = if is_unproven {
                alone * FAR_QUICKER
            } else {
                alone.max(backlog.bytes / receivers_best).max(seconds_left)
            };
            let is_late = self.transfers.stage(situation, order) == CopyStage::Shipping
                && situation.is_fully_replicated()
                && seconds > anew * GAIN_IF_BEGUN + LEAST_GAIN_SECONDS;
            is_late.then_some((shard, order, seconds))
        };
        self.queue.running().filter_map(if_late).collect()
    }
}
