//! How much a gateway has under way at a member, who waits for room there, and who is refused.
//!
//! A window holds what its member answers in [`TARGET`], whatever limits that member. The rest is *held* at the gateway,
//! where a client that leaves takes its requests along, and where a refusal costs the member nothing and leaves no doubt.
//!
//! A request is refused as it comes, if those ahead of it would take too long at the rate at which the member is
//! answering. A stall lengthens what counts as too long, so its backlog is served. A silence may be a stall or
//! the load's own doing, but a closed link or a shard's refusal is an *outage* for certain.
//!
//! While there is a [crowd](super::crowd), processors are short, and no member reports that as a queue. So any slow answer
//! narrows a window. Requests are then refused only once they have waited, since a pool would send the next at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::{MemberId, Time};
use rustc_hash::FxHashMap;

use super::crowd::Crowd;
use super::ids::RequestId;

/// The time that a request should spend with its member. In an overload it is held for as long again.
const TARGET: Duration = Duration::from_millis(250);
/// A longer wait for room is an overload, which lasts until nothing has been refused for the next.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const OVERLOAD_LASTS: Duration = Duration::from_secs(2);
/// What a request costs beside its bytes.
const REQUEST_COST: usize = 128;
const FIRST_LIMIT: usize = 2 * USUAL_LIMIT;
/// A slow disk or link delays few requests as much as many, so only a queue in the member makes a window smaller.
const USUAL_LIMIT: usize = 64 << 10;
const CROWDS_FIRST_LIMIT: usize = 4 << 10;
/// With a turn of the event loop at each step, these two stay under a client's timeout of a second.
const CROWDS_TARGET: Duration = Duration::from_millis(150);
const CROWDS_LONGEST_WAIT: Duration = Duration::from_millis(400);
const MOST_GROWTH: u32 = 8;
/// How long a slow answer keeps quicker ones from widening the window, unless it was slow for a queue.
const LONGEST_CAUTION: Duration = Duration::from_millis(100);
/// Each windowful of quicker answers takes this much off that time.
const REASSURANCE: Duration = Duration::from_millis(20);
/// A member's rate is known after this long, and is taken over at most the next.
const RATE_SPANS: (Duration, Duration) = (Duration::from_millis(400), Duration::from_secs(2));
/// A backlog has this many times the length of its stall to drain, which takes a ninth of the member's rate.
const DRAIN_PER_STALL: u32 = 8;
/// A silence is put down to load if demand in the first span is this many times that in the second.
const SURGE: f32 = 1.5;
const DEMAND_SPANS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];
const LONGEST_STALL: Duration = Duration::from_secs(30);

/// Reads and writes wait for different things, so each kind has a window.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct WindowId {
    pub member: MemberId,
    pub is_for_writes: bool,
}

/// One request's standing with the windows.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    cost: usize,
    is_bulk: bool,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Outside,
    Held(WindowId),
    /// With the window's load once it was in.
    Inside(WindowId, usize),
}

impl Claim {
    pub fn new(bytes: usize, is_bulk: bool) -> Self {
        Self { cost: REQUEST_COST + bytes, is_bulk, state: State::Outside }
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Held(_))
    }
}

/// Of the copy of a request that its member has served.
pub(super) struct Sample {
    pub took: Duration,
    pub queued: Duration,
    /// An earlier copy failed, so this one may have waited for its shard to come back.
    pub is_retry: bool,
    /// All that the request has waited, if its link closed or its shard was out of service meanwhile.
    pub outage: Duration,
}

#[derive(Default)]
pub(super) struct Windows {
    all: FxHashMap<WindowId, Window>,
    holding: BTreeSet<WindowId>,
    /// Of the last failover's backlog.
    drained_at: Time,
    crowd: Crowd,
}

#[derive(Default)]
struct Window {
    /// A request of any cost may enter while the load is less.
    limit: usize,
    load: usize,
    /// An answer counts for as long as it took. So where only some requests wait, as cold reads do, they set the limit.
    slowest_until: Time,
    /// The costs of held requests. Short pipelines and bulk loads take turns.
    short: BTreeMap<RequestId, usize>,
    bulk: BTreeMap<RequestId, usize>,
    short_cost: usize,
    is_bulks_turn: bool,
    entered_at: Time,
    /// Since when it has been waiting for a request to be served.
    silent_since: Option<Time>,
    mean_silence: Duration,
    /// Over each of [`DEMAND_SPANS`].
    demand: [Demand; 2],
    /// The cost served in a span of time.
    rate: (usize, Duration),
    /// Since when it has been serving the present queue.
    serving_since: Time,
    /// When the backlogs of stalls should have drained.
    drained_at: Time,
    overloaded_until: Time,
    /// About the least time that an answer has lately taken, while there was no crowd.
    quickest: Duration,
}

/// The cost of the requests that have come since some time.
#[derive(Default)]
struct Demand(f32, Time);

impl Demand {
    fn add(&mut self, cost: usize, span: Duration, now: Time) {
        if self.0 == 0.0 {
            self.1 = now;
        } else if now > self.1 + span {
            *self = Self(self.rate(now) * (span / 2).as_secs_f32(), now - span / 2);
        }
        self.0 += cost as f32;
    }

    fn rate(&self, now: Time) -> f32 {
        self.0 / now.saturating_sub(self.1).max(TARGET).as_secs_f32()
    }
}

impl Windows {
    fn window(&mut self, id: WindowId) -> &mut Window {
        self.all.entry(id).or_insert_with(|| Window {
            limit: FIRST_LIMIT,
            drained_at: self.drained_at,
            ..Window::default()
        })
    }

    pub fn holds_any(&self) -> bool {
        !self.holding.is_empty()
    }

    /// Whether a request that has just come is to be refused.
    pub fn refuses(&mut self, id: WindowId, now: Time) -> bool {
        !self.crowd.is_there(now) && self.window(id).refuses(now)
    }

    /// A window that few clients have widened would let a whole crowd in at once.
    pub fn note_login(&mut self, waited: Duration, now: Time) {
        let was_there = self.crowd.is_there(now);
        self.crowd.note_login(waited, now);
        if !was_there && self.crowd.is_there(now) {
            self.all.values_mut().for_each(|it| it.limit = it.limit.min(it.load.max(CROWDS_FIRST_LIMIT)));
        }
    }

    pub fn has_a_crowd(&self, now: Time) -> bool {
        self.crowd.is_there(now)
    }

    /// Returns whether there was room. If not, the request is held.
    pub fn try_enter(&mut self, id: WindowId, request: RequestId, claim: &mut Claim, now: Time) -> bool {
        let window = self.window(id);
        window
            .demand
            .iter_mut()
            .zip(DEMAND_SPANS)
            .for_each(|(demand, span)| demand.add(claim.cost, span, now));
        if window.load < window.limit && !window.holds_any() {
            window.enter(id, claim, now);
            return true;
        }
        window.hold(request, claim, now);
        claim.state = State::Held(id);
        self.holding.insert(id);
        false
    }

    /// For a request whose turn has come, or that is sent again.
    pub fn enter(&mut self, id: WindowId, claim: &mut Claim, now: Time) {
        if !matches!(claim.state, State::Inside(known, _) if known == id) {
            self.leave(0, claim);
            self.window(id).enter(id, claim, now);
        }
    }

    pub fn leave(&mut self, request: RequestId, claim: &mut Claim) {
        match std::mem::replace(&mut claim.state, State::Outside) {
            State::Outside => {}
            State::Inside(id, _) => self.window(id).load -= claim.cost,
            State::Held(id) => {
                let window = self.window(id);
                window.short_cost -= window.short.remove(&request).unwrap_or(0);
                window.bulk.remove(&request);
                if !window.holds_any() {
                    self.holding.remove(&id);
                }
            }
        }
    }

    pub fn leave_served(&mut self, claim: &mut Claim, sample: Sample, now: Time) {
        self.note_outage(sample.outage, now);
        if let State::Inside(id, load) = claim.state {
            let (has_a_crowd, window) = (self.crowd.is_there(now), self.window(id));
            (window.load, claim.state) = (window.load - claim.cost, State::Outside);
            window.note_service(claim.cost, now);
            window.resize((claim.cost, load), sample, has_a_crowd, now);
        }
    }

    /// Its backlog may go to any member, and much of it may still be with the clients.
    fn note_outage(&mut self, lasted: Duration, now: Time) {
        let drained_at = now + lasted.min(LONGEST_STALL) * DRAIN_PER_STALL;
        if drained_at > self.drained_at.max(now) + TARGET {
            self.drained_at = drained_at;
            for window in self.all.values_mut().filter(|window| now >= window.overloaded_until + lasted) {
                window.drained_at = window.drained_at.max(drained_at);
                (window.rate, window.serving_since) = (Default::default(), now);
            }
        }
    }

    /// Whether to refuse a request that its member has given back, after this long, for the length of its queue. A window
    /// that was sized by cheap requests lets in far too many dear ones, which would otherwise go round for long.
    pub fn refuses_given_back(&mut self, claim: &Claim, waited: Duration, now: Time) -> bool {
        let State::Inside(id, _) = claim.state else { return false };
        let window = self.window(id);
        let is_overfull = window.load > 2 * window.limit + claim.cost && now >= window.drained_at;
        let is_refused =
            is_overfull && !claim.is_bulk && (waited > LONGEST_WAIT || now < window.overloaded_until);
        if is_refused {
            window.overloaded_until = now + OVERLOAD_LASTS;
        }
        is_refused
    }

    /// A held request for which there is room. It is to leave, and then to enter.
    pub fn next_due(&mut self, now: Time) -> Option<RequestId> {
        let has_a_crowd = self.crowd.is_there(now);
        let id = *self.holding.iter().find(|id| self.all[id].load < self.all[id].limit)?;
        let Window { short, bulk, is_bulks_turn, .. } = self.window(id);
        *is_bulks_turn = short.is_empty() || !*is_bulks_turn && !bulk.is_empty();
        match (*is_bulks_turn, has_a_crowd) {
            (true, _) => bulk.keys().next(),
            (false, false) => short.keys().next(),
            // The oldest would mostly be answered after its client's timeout.
            (false, true) => short.keys().next_back(),
        }
        .copied()
    }

    /// The newest request of each silent window, ever more seldom. The window may be full of requests for one shard,
    /// and a quick answer for another widens it.
    pub fn probes(&self, now: Time) -> Vec<RequestId> {
        let windows = self.holding.iter().map(|id| &self.all[id]);
        let stuck = windows.filter(|it| it.is_silent(now) && now >= it.entered_at + it.silence(now) / 3);
        stuck.filter_map(|it| it.short.keys().next_back().or(it.bulk.keys().next_back()).copied()).collect()
    }

    /// What piled up before an overload was found, and would now only keep later requests out.
    pub fn overdue(&mut self, arrival: impl Fn(RequestId) -> Time, now: Time) -> Vec<RequestId> {
        if self.crowd.is_there(now) {
            return self.overdue_in_a_crowd(arrival, now);
        }
        let overloaded = self.holding.iter().map(|id| &self.all[id]).filter(|it| now < it.overloaded_until);
        let is_overdue = |id: &RequestId| now > arrival(*id) + 2 * TARGET;
        overloaded.flat_map(|it| it.short.keys().copied().take_while(&is_overdue)).collect()
    }

    /// The backlog of a stall is spared, as when the crowd comes from a machine that has died.
    fn overdue_in_a_crowd(&mut self, arrival: impl Fn(RequestId) -> Time, now: Time) -> Vec<RequestId> {
        let mut overdue = Vec::new();
        for id in &self.holding {
            let (window, before) = (self.all.get_mut(id).expect("it holds requests"), overdue.len());
            if now < window.overloaded_until || now >= window.drained_at && !window.is_silent(now) {
                overdue.extend(window.short.keys().filter(|id| now > arrival(**id) + CROWDS_LONGEST_WAIT));
            }
            if overdue.len() > before {
                window.overloaded_until = now + OVERLOAD_LASTS;
                self.crowd.prolong(now);
            }
        }
        overdue
    }

    /// Returns all held requests, since they may now belong elsewhere. A stalled member's backlog may go to any other.
    pub fn note_new_routes(&mut self, now: Time) -> Vec<RequestId> {
        let stall =
            self.all.values().filter(|it| it.load > 0 && it.is_stalled(now)).map(|it| it.silence(now)).max();
        let drained_at = now + stall.unwrap_or_default().min(LONGEST_STALL) * DRAIN_PER_STALL;
        self.drained_at = self.drained_at.max(drained_at);
        self.all.values_mut().for_each(|window| window.drained_at = window.drained_at.max(drained_at));
        let held =
            self.holding.iter().flat_map(|id| self.all[id].short.keys().chain(self.all[id].bulk.keys()));
        held.copied().collect()
    }

    pub fn is_held_for_another(claim: &Claim, member: Option<MemberId>) -> bool {
        matches!(claim.state, State::Held(id) if Some(id.member) != member)
    }

    /// Those that refuse requests, or that have long held one of a bulk load for no stall.
    pub fn overloaded(
        &self,
        arrival: impl Fn(RequestId) -> Time,
        now: Time,
    ) -> impl Iterator<Item = WindowId> {
        let is_overloaded = move |window: &Window| {
            let is_behind = window.bulk.keys().next().is_some_and(|id| now > arrival(*id) + OVERLOAD_LASTS);
            now < window.overloaded_until || is_behind && !window.is_silent(now) && now >= window.drained_at
        };
        self.all.iter().filter(move |(_, window)| is_overloaded(window)).map(|(id, _)| *id)
    }

    /// Whether the request is held for a member that is answering.
    pub fn is_held_by_load(&self, claim: &Claim, now: Time) -> bool {
        matches!(claim.state, State::Held(id) if self.all[&id].silence(now) < LONGEST_WAIT)
    }
}

impl Window {
    fn holds_any(&self) -> bool {
        !self.short.is_empty() || !self.bulk.is_empty()
    }

    fn silence(&self, now: Time) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    fn is_silent(&self, now: Time) -> bool {
        self.silence(now) > TARGET + 4 * self.mean_silence
    }

    /// Load is not the cause of its silence.
    fn is_stalled(&self, now: Time) -> bool {
        self.is_silent(now) && now - self.silence(now) >= self.overloaded_until && !self.is_surging(now)
    }

    fn enter(&mut self, id: WindowId, claim: &mut Claim, now: Time) {
        let was_idle = self.load == 0 && now > self.entered_at + LONGEST_WAIT;
        self.silent_since = self.silent_since.filter(|_| !was_idle).or(Some(now));
        (self.load, self.entered_at) = (self.load + claim.cost, now);
        claim.state = State::Inside(id, self.load);
    }

    fn hold(&mut self, request: RequestId, claim: &Claim, now: Time) {
        if claim.is_bulk {
            self.bulk.insert(request, claim.cost);
            return;
        }
        if self.short.is_empty() && now >= self.overloaded_until {
            (self.rate, self.serving_since) = (Default::default(), now);
        }
        self.short.insert(request, claim.cost);
        self.short_cost += claim.cost;
    }

    fn note_service(&mut self, cost: usize, now: Time) {
        let (gap, was_stalled) = (self.silence(now), self.is_stalled(now));
        self.mean_silence = (3 * self.mean_silence + gap) / 4;
        self.silent_since = (self.load > 0).then_some(now);
        let (served, span) = self.rate;
        if now - gap < self.overloaded_until && !self.short.is_empty() {
            // An overload outlasts a silence.
            self.overloaded_until = self.overloaded_until.max(now + gap.min(OVERLOAD_LASTS));
        }
        if was_stalled {
            let latest = now + LONGEST_STALL * DRAIN_PER_STALL;
            self.drained_at = latest.min(self.drained_at.max(now) + gap * DRAIN_PER_STALL);
            (self.rate, self.serving_since) = (Default::default(), now);
        } else if span > RATE_SPANS.1 {
            self.rate = (served / 2 + cost, span / 2 + gap);
        } else if !self.short.is_empty() || now < self.overloaded_until {
            self.rate = (served + cost, span + gap);
        }
    }

    /// `load` was under way while the request took its time, so by Little's law the member's rate is their quotient.
    fn resize(&mut self, (cost, load): (usize, usize), sample: Sample, has_a_crowd: bool, now: Time) {
        let Sample { took, queued, is_retry, .. } = sample;
        let counts_until = now + (2 * queued.min(TARGET)).max(took.min(LONGEST_CAUTION));
        let is_slowest = counts_until >= self.slowest_until;
        let reassurance = Duration::from_micros(REASSURANCE.as_micros() as u64 * cost as u64 / load as u64);
        self.slowest_until = self.slowest_until.saturating_sub(reassurance).max(counts_until);
        let scaled = |time: Duration| (load as f32 * TARGET.div_duration_f32(time)) as usize;
        let by_queue = scaled((2 * queued).max(TARGET / 2)).min(self.floor(took, now));
        let fitting = if has_a_crowd {
            let target = CROWDS_TARGET.max(2 * self.quickest);
            (load as f32 * target.div_duration_f32(took.max(target / 2))) as usize
        } else {
            self.quickest = took.min(self.quickest + took / 64);
            scaled(took.max(TARGET / MOST_GROWTH)).max(by_queue)
        };
        let fitting = fitting.max(1);
        if fitting >= load {
            self.limit = self.limit.max(if is_slowest { fitting } else { 0 });
        } else if !is_retry || 2 * queued > TARGET {
            self.limit = self.limit.min(fitting);
        }
    }

    /// How far slow answers may narrow it, if they didn't queue. A steady load did not make them slow, so it keeps its rate.
    fn floor(&self, took: Duration, now: Time) -> usize {
        if took < TARGET / 2 || now < self.overloaded_until || !self.bulk.is_empty() || self.is_surging(now) {
            return USUAL_LIMIT;
        }
        USUAL_LIMIT.max((SURGE * self.demand[1].rate(now) * took.min(LONGEST_WAIT).as_secs_f32()) as usize)
    }

    fn is_surging(&self, now: Time) -> bool {
        let [recent, usual] = &self.demand;
        recent.rate(now) > SURGE * usual.rate(now)
    }

    fn refuses(&mut self, now: Time) -> bool {
        let (silence, (served, span)) = (self.silence(now), self.rate);
        let stall = self.drained_at.saturating_sub(now) / DRAIN_PER_STALL;
        let longest = if now < self.overloaded_until && silence < RATE_SPANS.1 {
            TARGET
        } else if now >= self.serving_since + RATE_SPANS.0 + 2 * stall && !self.is_stalled(now) {
            LONGEST_WAIT + stall.max(silence)
        } else {
            return false;
        };
        let is_refused =
            served > 0 && self.short_cost as f32 * span.div_duration_f32(longest) > served as f32;
        if is_refused {
            (self.overloaded_until, self.drained_at) = (now + OVERLOAD_LASTS, now);
        }
        is_refused
    }
}
