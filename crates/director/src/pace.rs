//! How fast copies may run. Under `auto` they take whatever leaves the clients' latency alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::{Answered, HEARTBEAT_INTERVAL, Order};
use ebb_protocol::{MemberId, Time};

use crate::facts::View;
use crate::roster::{Presence, Session};
use crate::{Action, SessionId};

const MIB: f64 = (1 << 20) as f64;
/// What one receiver is taken to manage when nothing caps it.
const USUAL_RATE: f64 = 256.0 * MIB;
/// For members that share one machine, and so perhaps one disk.
const ONE_MACHINE: Bounds = Bounds { first: 1400.0 * MIB, least: 240.0 * MIB, least_copies: 6.0 };
/// For each of many machines, whose disks and links add up.
const EACH_MACHINE: Bounds =
    Bounds { first: 240.0 * MIB, least: 64.0 * MIB, least_copies: COPIES_FROM_OTHER_MACHINES as f64 };
/// Into a fast receiver. More are a little quicker, but a crash wastes half of each.
const COPIES_FROM_OTHER_MACHINES: usize = 4;
/// The budget is spent on as few copies as this rate allows. Each waits for the disk after every piece, and so
/// seldom reaches it on a busy one: their number then bounds what is queued in front of the logs.
const RATE_OF_ONE_COPY: f64 = 96.0 * MIB;
/// More would only queue in front of the receivers' logs.
const COPIES_FOR_EACH_SURVIVOR: f64 = 1.5;
/// Between machines, where a copy also waits for the network, two seldom reach more than this together.
const RATE_OF_TWO_COPIES: u64 = 80 << 20;
const LEAST_RATE: f64 = MIB;
/// The tail of latency may rise by this factor, or to this many microseconds if that is more.
const TOLERATED_FACTOR: f64 = 1.8;
const TOLERATED_MICROS: f64 = 14_000.0;
/// Machines that stay take on the leavers' clients, which raises latency however slow the copies are. What is
/// tolerated grows with their load, up to this factor.
const MOST_CROWDING: f64 = 1.5;
/// The most that one window changes the budget.
const SPEED_UP: f64 = 1.2;
const SLOW_DOWN: f64 = 0.7;
/// Fewer requests in a window say nothing about latency.
const ENOUGH_REQUESTS: u64 = 20;
/// A shorter silence may be a new leader's first window, or a restart that clients are waiting out. Lifting the
/// budget then would start every copy at once, and none can be called back.
const NO_CLIENTS_AFTER: Duration = Duration::from_secs(2);
const WINDOW: Duration = HEARTBEAT_INTERVAL;

#[derive(Clone, Copy)]
struct Bounds {
    /// The budget at which a drain starts.
    first: f64,
    /// Latency that copies didn't cause must not stop them.
    least: f64,
    /// Nor must one slow copy.
    least_copies: f64,
}

impl Bounds {
    fn new(machines: usize) -> Self {
        let scaled = |bound: fn(Bounds) -> f64| bound(ONE_MACHINE).max(bound(EACH_MACHINE) * machines as f64);
        Self {
            first: scaled(|bounds| bounds.first),
            least: scaled(|bounds| bounds.least),
            least_copies: scaled(|bounds| bounds.least_copies),
        }
    }
}

/// What members reported during one window.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub answered: Answered,
    pub copied_bytes: u64,
}

struct Told {
    session: SessionId,
    cap: Option<u64>,
    fixed: bool,
}

pub(crate) struct Pace {
    told: BTreeMap<MemberId, Told>,
    pub sample: Sample,
    window_start: Time,
    clients_seen: Time,
    /// The tail of latency while nothing is being copied. 0 until measured.
    pub calm_micros: f64,
    /// Bytes a second into all receivers together. `None` while no client would notice.
    budget: Option<f64>,
    bounds: Bounds,
    survivors: usize,
    spans_machines: bool,
    /// The machines that are in use over those that stay.
    crowding: f64,
    /// What each receiver was last allowed.
    cap: Option<u64>,
    pub requests_per_second: f64,
    pub mean_request_micros: f64,
    pub copy_bytes_per_second: f64,
}

impl Pace {
    pub fn new(now: Time, calm_micros: u64) -> Self {
        Self {
            told: BTreeMap::new(),
            sample: Sample::default(),
            window_start: now,
            clients_seen: now,
            calm_micros: calm_micros as f64,
            budget: Some(ONE_MACHINE.first),
            bounds: ONE_MACHINE,
            survivors: 0,
            spans_machines: false,
            crowding: 1.0,
            cap: None,
            requests_per_second: 0.0,
            mean_request_micros: 0.0,
            copy_bytes_per_second: 0.0,
        }
    }

    /// The budget keeps its proportion to the one at which a drain starts.
    fn resize(&mut self, bounds: Bounds) {
        self.budget = self.budget.map(|budget| budget * bounds.first / self.bounds.first);
        self.bounds = bounds;
    }

    /// Ends the window if it is over, and adjusts the budget by what it showed.
    pub fn adjust(&mut self, now: Time, copying: bool) {
        if now < self.window_start + WINDOW {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.window_start, now)).as_secs_f64();
        let sample = std::mem::take(&mut self.sample);
        let copy_rate = sample.copied_bytes as f64 / seconds;
        smooth(&mut self.requests_per_second, sample.answered.requests as f64 / seconds, 0.3);
        smooth(&mut self.copy_bytes_per_second, copy_rate, 0.3);
        if sample.answered.requests > 0 {
            smooth(&mut self.mean_request_micros, sample.answered.mean_micros(), 0.3);
        }
        if self.requests_per_second >= ENOUGH_REQUESTS as f64 {
            self.clients_seen = now;
        }
        if sample.answered.requests < ENOUGH_REQUESTS {
            let has_had_clients = self.calm_micros > 0.0;
            let patience = if has_had_clients { NO_CLIENTS_AFTER } else { Duration::ZERO };
            self.budget = (now <= self.clients_seen + patience).then_some(self.budget());
            return;
        }
        let latency = sample.answered.tail_micros();
        if !copying || self.calm_micros == 0.0 {
            // A burst just before the drain mustn't pass for the usual latency.
            let weight = if latency < self.calm_micros { 0.4 } else { 0.1 };
            smooth(&mut self.calm_micros, latency, weight);
            self.budget = Some(self.bounds.first);
            return;
        }
        let tolerated = (self.calm_micros * TOLERATED_FACTOR).max(TOLERATED_MICROS) * self.crowding;
        // A budget far above the real rate would take many windows to bite.
        let ceiling = (3.0 * self.copy_bytes_per_second).max(self.bounds.first);
        let factor = (tolerated / latency).sqrt().clamp(SLOW_DOWN, SPEED_UP);
        self.budget = Some((self.budget() * factor).min(ceiling).max(self.bounds.least));
    }

    /// A few quick copies disturb clients less than many slow ones, hold less log, and lose less in a crash.
    pub fn copies_at_once(&self) -> f64 {
        let most = COPIES_FOR_EACH_SURVIVOR * self.survivors as f64;
        let copies = |budget: f64| (budget / RATE_OF_ONE_COPY).min(most).max(self.bounds.least_copies);
        self.budget.map_or(f64::INFINITY, copies)
    }

    /// Into one receiver. With two, one transfers while the other starts or ends.
    pub fn copies_for_each(&self) -> usize {
        if self.spans_machines && self.expected_rate() > RATE_OF_TWO_COPIES {
            COPIES_FROM_OTHER_MACHINES
        } else {
            2
        }
    }

    fn budget(&self) -> f64 {
        self.budget.unwrap_or(self.bounds.first)
    }

    /// A guess at what one receiver takes in a second.
    pub fn expected_rate(&self) -> u64 {
        self.cap.unwrap_or(u64::MAX).min(USUAL_RATE as u64)
    }

    fn share_out(&mut self, fixed: Option<u64>, receivers: usize) -> Option<u64> {
        let share = |budget: f64| (budget / receivers.max(1) as f64).max(LEAST_RATE) as u64;
        self.cap = fixed.or(self.budget.map(share));
        self.cap
    }

    /// Fits the budget to the machines that can receive.
    pub fn fit(&mut self, view: View) {
        let staying = view.roster.members.values().filter(|member| !member.is_leaving());
        let sessions: Vec<_> = staying.filter_map(Presence::live_session).collect();
        self.survivors = sessions.len();
        let machines = count_machines(sessions.into_iter());
        let in_use = count_machines(view.roster.members.values().filter_map(Presence::live_session));
        self.spans_machines = machines > 1;
        self.crowding = (in_use as f64 / machines.max(1) as f64).clamp(1.0, MOST_CROWDING);
        self.resize(Bounds::new(machines));
    }

    /// Tells each receiver its cap, unless it has nearly that one already.
    pub fn send(&mut self, view: View, receivers: BTreeSet<MemberId>, actions: &mut Vec<Action>) {
        let cap = self.share_out(view.map.policy.drain_rate, receivers.len());
        let fixed = view.map.policy.drain_rate.is_some();
        let is_open =
            |member, told: &Told| view.roster.session(member).is_some_and(|it| it.id == told.session);
        self.told.retain(|member, told| is_open(*member, told));
        for member in receivers {
            let is_near = |told: &Told| match (told.cap, cap) {
                (Some(old), Some(cap)) if !fixed && !told.fixed => old.abs_diff(cap) < cap / 10,
                _ => (told.cap, told.fixed) == (cap, fixed),
            };
            let Some(session) = view.roster.session(member) else { continue };
            if !self.told.get(&member).is_some_and(is_near) {
                self.told.insert(member, Told { session: session.id, cap, fixed });
                let order = Order::Pace { bytes_per_second: cap, fixed };
                actions.push(Action::Send { session: session.id, order });
            }
        }
    }
}

fn smooth(average: &mut f64, value: f64, weight: f64) {
    *average = if *average == 0.0 { value } else { *average + weight * (value - *average) };
}

/// Hosts with one address are taken to be one machine.
fn count_machines<'a>(sessions: impl Iterator<Item = &'a Session>) -> usize {
    sessions.map(|session| session.start.address.ip()).collect::<BTreeSet<_>>().len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_keeps_the_budget_until_it_knows_that_there_are_no_clients() {
        let start = Time::default();
        let mut pace = Pace::new(start, 15_000);
        pace.survivors = 54;
        let first = pace.copies_at_once();
        pace.adjust(start + WINDOW, true);
        assert_eq!(pace.copies_at_once(), first);
        pace.adjust(start + WINDOW + NO_CLIENTS_AFTER, true);
        assert_eq!(pace.copies_at_once(), f64::INFINITY);
    }
}
