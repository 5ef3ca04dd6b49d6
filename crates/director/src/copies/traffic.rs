//! The cluster's totals of requests and copied bytes, and what members need of them to set their own pace.

mod throttle;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Policy;
use ebb_protocol::control::{Answered, HEARTBEAT_INTERVAL, Order};
use ebb_protocol::copy::{Calm, LEAST_PACE, PaceOrder};
use ebb_protocol::{MemberId, Time};

use self::throttle::Throttle;
use crate::Action;
use crate::facts::View;

/// Fewer requests in a window say nothing about the tail of latency.
const ENOUGH_REQUESTS: u64 = 20;
/// A shorter gap between copies is part of one drain.
const CALM_AFTER: Duration = Duration::from_secs(2);
/// A shorter silence may be a new leader's first window, or a restart that clients are waiting out.
const CLIENTS_GONE_AFTER: Duration = Duration::from_secs(2);

/// Machines that stay take on the leavers' clients, which raises their latency however slow the copies are. What counts
/// as calm grows with that, up to this factor.
const MOST_CROWDING: f64 = 1.5;

pub(crate) struct Traffic {
    /// What members have reported in this window.
    answered: Answered,
    copied_bytes: u64,
    window_start: Time,
    calm: Calm,
    calm_from: Time,
    /// The most since it was last calm, so that it lasts while leavers are removed.
    crowding: f64,
    clients_until: Time,
    /// The last order that each member was sent in its present session.
    told: BTreeMap<MemberId, PaceOrder>,
    paces: BTreeMap<MemberId, u8>,
    throttle: Throttle,
    pub requests_per_second: f64,
    pub mean_request_micros: f64,
    pub copy_bytes_per_second: f64,
}

impl Traffic {
    /// A leader that is elected in mid-drain has no calm period to measure, so each plan commits the figure.
    pub fn new(now: Time, calm_micros: u64) -> Self {
        Self {
            answered: Answered::default(),
            copied_bytes: 0,
            window_start: now,
            calm: Calm::new(Duration::from_micros(calm_micros)),
            calm_from: now,
            crowding: 1.0,
            clients_until: if calm_micros > 0 { now + CLIENTS_GONE_AFTER } else { now },
            told: BTreeMap::new(),
            paces: BTreeMap::new(),
            throttle: Throttle::default(),
            requests_per_second: 0.0,
            mean_request_micros: 0.0,
            copy_bytes_per_second: 0.0,
        }
    }

    pub fn calm_micros(&self) -> u64 {
        self.calm.latency().as_micros() as u64
    }

    pub(super) fn may_have_clients(&self, now: Time) -> bool {
        now < self.clients_until
    }

    /// The pace that the member last reported, from 0 to 1. A throttled member has the least.
    pub fn pace_of(&self, member: MemberId) -> Option<f64> {
        let reported = self.paces.get(&member).map(|percent| f64::from(*percent) / 100.0);
        self.throttle.cap(member).map(|_| LEAST_PACE).or(reported)
    }

    pub(super) fn note_session(
        &mut self,
        member: MemberId,
        has_restarted: bool,
        policy: &Policy,
    ) -> Option<PaceOrder> {
        let bytes_per_second = PaceOrder::cap(policy.drain_rate, None);
        let order = PaceOrder { bytes_per_second, is_paused: policy.paused, calm: None };
        let is_limit = order != PaceOrder::default();
        self.told.remove(&member);
        self.told.extend((has_restarted || is_limit).then_some((member, order)));
        is_limit.then_some(order)
    }

    pub(super) fn note(
        &mut self,
        member: MemberId,
        pace_percent: u8,
        copied_bytes: u64,
        answered: Option<(Answered, Answered)>,
    ) {
        self.paces.insert(member, pace_percent);
        if let Some((earlier, later)) = answered {
            self.answered.add_between(earlier, later);
            self.copied_bytes += copied_bytes;
        }
    }

    /// Due before any copy is ordered too, so that its receiver knows of a cap.
    pub(super) fn review(&mut self, view: View, has_work: bool, cap: Option<u64>, actions: &mut Vec<Action>) {
        if has_work || view.unfinished.iter().any(|shard| !view.map.shard(*shard).record.copies.is_empty()) {
            let so_far = if view.now < self.calm_from { self.crowding } else { 1.0 };
            self.crowding = so_far.max(crowding(view));
            self.calm_from = view.now + CALM_AFTER;
        }
        self.end_window_if_due(view.now);
        let calm = (view.now < self.calm_from).then(|| self.calm.latency().mul_f64(self.crowding));
        // A person who sets a cap has chosen the pace.
        if calm.is_some() && self.may_have_clients(view.now) && view.map.policy.drain_rate.is_none() {
            self.throttle.review(view, self.calm.latency(), self.copy_bytes_per_second);
        } else {
            self.throttle = Throttle::default();
        }
        self.told.retain(|member, _| view.roster.get(*member).is_some());
        self.paces.retain(|member, _| view.roster.get(*member).is_some());
        for (member, presence) in &view.roster.members {
            let bytes_per_second = PaceOrder::cap(cap, self.throttle.cap(*member));
            let order = PaceOrder { bytes_per_second, is_paused: view.map.policy.paused, calm };
            if let Some(session) = presence.live_session()
                && self.told.insert(*member, order) != Some(order)
            {
                actions.push(Action::Send { session: session.id, order: Order::Pace(order) });
            }
        }
    }

    fn end_window_if_due(&mut self, now: Time) {
        if now < self.window_start + HEARTBEAT_INTERVAL {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.window_start, now)).as_secs_f64();
        let answered = std::mem::take(&mut self.answered);
        smooth(&mut self.requests_per_second, answered.requests as f64 / seconds);
        smooth(&mut self.copy_bytes_per_second, std::mem::take(&mut self.copied_bytes) as f64 / seconds);
        // However few, or a spike would stay in it for as long as the load is light, and hold a rollout.
        if answered.requests > 0 {
            smooth(&mut self.mean_request_micros, answered.mean_micros());
        }
        if answered.requests >= ENOUGH_REQUESTS {
            self.clients_until = now + CLIENTS_GONE_AFTER;
            if now >= self.calm_from || self.calm.latency().is_zero() {
                self.calm.note(answered.tail());
            }
        }
    }
}

/// The machines that are in use over those that stay.
fn crowding(view: View) -> f64 {
    let machines = |with_leavers: bool| {
        let members = view.roster.members.values().filter(|member| with_leavers || !member.is_leaving());
        BTreeSet::from_iter(members.flat_map(|it| it.live_session()).map(|it| it.start.address.ip())).len()
    };
    (machines(true) as f64 / machines(false).max(1) as f64).clamp(1.0, MOST_CROWDING)
}

fn smooth(average: &mut f64, value: f64) {
    *average = if *average == 0.0 { value } else { *average + 0.3 * (value - *average) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mean_latency_forgets_an_outage_under_a_light_load() {
        let mut traffic = Traffic::new(Time::ZERO, 0);
        let windows =
            [Answered::new(500, 500 * 2_000_000, 0)].into_iter().chain([Answered::new(2, 2_000, 0); 40]);
        for (number, window) in (1..).zip(windows) {
            traffic.note(MemberId(1), 100, 0, Some((Answered::default(), window)));
            traffic.end_window_if_due(HEARTBEAT_INTERVAL * number);
        }
        assert!(traffic.mean_request_micros < 1_100.0, "{}", traffic.mean_request_micros);
    }
}
