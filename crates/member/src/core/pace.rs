//! How much copying this machine takes on. It is the only control on copies that follows latency.
//!
//! The *pace* is a share of the streams that a machine may run. It rises while the member's requests and syncs take
//! about what they took before the drain, and falls while they take longer. The leader starts no more copies than the
//! pace allows. Those that run already take turns, since a copy loses nothing by waiting. A number of streams suits any
//! disk and any network, which a rate doesn't, and the least pace still ends a drain whatever causes the latency.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::control::{Answered, HEARTBEAT_INTERVAL};
use ebb_protocol::copy::{Calm, LEAST_PACE, PaceOrder, STREAMS_IN, STREAMS_OUT};
use ebb_replication::CopyStream;

const FIRST: f64 = 0.5;
const STEP_UP: f64 = 0.05;
/// The most that one window takes away.
const STEP_DOWN: f64 = 0.75;
/// Latency may rise by this factor, or to `HARMLESS` if that is more.
const TOLERATED_FACTOR: f64 = 1.5;
const HARMLESS: Duration = Duration::from_millis(14);
/// Fewer requests say nothing about latency, so a window waits for more, up to `LONGEST_WINDOW`.
const ENOUGH_REQUESTS: u64 = 10;
const LONGEST_WINDOW: Duration = Duration::from_secs(1);

pub struct Pace {
    order: PaceOrder,
    share: f64,
    calm: Calm,
    window_start: (Time, Answered),
    /// Counts heartbeats, which carries fractions of a stream from one to the next.
    turn: usize,
    /// The turn in which each stream last ran.
    last_ran: BTreeMap<CopyStream, usize>,
}

impl Default for Pace {
    fn default() -> Self {
        let (order, calm, window_start) = Default::default();
        Self { order, share: FIRST, calm, window_start, turn: 0, last_ran: BTreeMap::new() }
    }
}

impl Pace {
    pub(super) fn obey(&mut self, order: PaceOrder) {
        self.order = order;
    }

    /// The spec's cap on the bytes that this member receives each second.
    pub fn bytes_per_second(&self) -> Option<u64> {
        self.order.bytes_per_second
    }

    /// A person who sets a cap has chosen the pace.
    pub(super) fn share(&self) -> f64 {
        if self.order.bytes_per_second.is_some() { 1.0 } else { self.share }
    }

    pub(super) fn percent(&self) -> u8 {
        (100.0 * self.share()) as u8
    }

    /// Due at each heartbeat. `sync` is what a sync took since the last, if there was one.
    pub(super) fn observe(&mut self, now: Time, answered: Answered, sync: Option<Duration>) {
        let (since, before) = self.window_start;
        let mut window = Answered::default();
        window.add_between(before, answered);
        let has_enough = window.requests >= ENOUGH_REQUESTS;
        if now < since + if has_enough { HEARTBEAT_INTERVAL / 2 } else { LONGEST_WINDOW } {
            return;
        }
        self.window_start = (now, answered);
        let requests = has_enough.then(|| Duration::from_micros(window.tail_micros() as u64));
        let Some(calm_elsewhere) = self.order.calm else {
            requests.into_iter().for_each(|latency| self.calm.note(latency));
            self.share = if requests.is_some() { FIRST } else { 1.0 };
            return;
        };
        // Syncs stand for the clients of other primaries, if the cluster has any.
        let latency = requests.max(sync.filter(|_| !calm_elsewhere.is_zero()));
        // A member that has restarted has no figure of its own.
        let tolerated = self.calm.latency().max(calm_elsewhere).mul_f64(TOLERATED_FACTOR).max(HARMLESS);
        self.share = match latency {
            Some(latency) if latency > tolerated => {
                self.share * tolerated.div_duration_f64(latency).sqrt().max(STEP_DOWN)
            }
            _ => self.share + STEP_UP * (now - since).div_duration_f64(HEARTBEAT_INTERVAL),
        }
        .clamp(LEAST_PACE, 1.0);
    }

    /// Which of the paced streams are to wait until the next heartbeat.
    pub fn take_turn(&mut self, streams: impl Iterator<Item = CopyStream>) -> BTreeSet<CopyStream> {
        self.turn += 1;
        let mut streams: Vec<_> =
            streams.map(|it| (self.last_ran.get(&it).copied().unwrap_or(0), it)).collect();
        streams.sort_unstable();
        let turns_by = |turn: usize, most: usize| (turn as f64 * self.share() * most as f64) as usize;
        let mut places = [STREAMS_IN, STREAMS_OUT].map(|most| match self.share() {
            1.0 => usize::MAX,
            _ => turns_by(self.turn + 1, most) - turns_by(self.turn, most),
        });
        for (last_ran, stream) in &mut streams {
            let places = &mut places[usize::from(matches!(stream, CopyStream::Outgoing(..)))];
            if *places > 0 {
                (*places, *last_ran) = (*places - 1, self.turn);
            }
        }
        self.last_ran = streams.into_iter().map(|(turn, stream)| (stream, turn)).collect();
        self.last_ran.iter().filter(|(_, turn)| **turn < self.turn).map(|(stream, _)| *stream).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine that receives in all its streams, whose latency depends on how many of them run.
    struct Machine {
        pace: Pace,
        now: Time,
        answered: Answered,
    }

    impl Machine {
        fn calm_at(millis: u64) -> Self {
            let mut machine = Self { pace: Pace::default(), now: Time::ZERO, answered: Answered::default() };
            machine.run(|_| millis);
            machine.pace.obey(PaceOrder {
                bytes_per_second: None,
                is_paused: false,
                calm: Some(Duration::ZERO),
            });
            machine
        }

        /// Returns the share of the time for which each stream ran, once the pace has settled.
        fn run(&mut self, millis: impl Fn(usize) -> u64) -> [f64; STREAMS_IN] {
            let mut turns = [0.0; STREAMS_IN];
            for heartbeat in 0..700 {
                let waiting = self.pace.take_turn((0..STREAMS_IN as u64).map(CopyStream::Incoming));
                let took = Duration::from_millis(millis(STREAMS_IN - waiting.len()));
                let more = Answered::new(100, 100 * took.as_micros() as u64, 100 * Answered::square_of(took));
                self.answered.add_between(Answered::default(), more);
                self.now += HEARTBEAT_INTERVAL;
                self.pace.observe(self.now, self.answered, None);
                let runs =
                    |id: &usize| heartbeat >= 100 && !waiting.contains(&CopyStream::Incoming(*id as u64));
                (0..STREAMS_IN).filter(runs).for_each(|id| turns[id] += 1.0 / 600.0);
            }
            turns
        }
    }

    #[test]
    fn it_settles_where_latency_starts_to_suffer_and_every_stream_has_turns() {
        for knee in [4, 6] {
            let turns = Machine::calm_at(20).run(|running| if running > knee { 60 } else { 22 });
            let streams: f64 = turns.iter().sum();
            assert!(
                (0.7..1.1).contains(&(streams / knee as f64)),
                "{streams} streams, with a knee at {knee}"
            );
            assert!(turns.iter().all(|share| *share > streams / 16.0), "{turns:?}");
        }
    }

    #[test]
    fn latency_that_copies_do_not_cause_slows_them_but_never_stops_them() {
        let turns = Machine::calm_at(20).run(|_| 500);
        assert!(turns.iter().all(|share| *share > 0.3) && turns.iter().sum::<f64>() < 3.2, "{turns:?}");
    }

    #[test]
    fn a_member_that_has_restarted_goes_by_the_clusters_calm_latency() {
        let mut machine = Machine { pace: Pace::default(), now: Time::ZERO, answered: Answered::default() };
        machine.pace.obey(PaceOrder {
            bytes_per_second: None,
            is_paused: false,
            calm: Some(Duration::from_millis(40)),
        });
        assert!(machine.run(|_| 50).iter().all(|share| *share > 0.99));
    }

    #[test]
    fn a_fixed_rate_is_not_reduced() {
        let mut machine = Machine::calm_at(20);
        machine.pace.obey(PaceOrder {
            bytes_per_second: Some(1 << 20),
            is_paused: false,
            calm: Some(Duration::ZERO),
        });
        assert!(machine.run(|_| 500).iter().all(|share| *share > 0.99));
    }
}
