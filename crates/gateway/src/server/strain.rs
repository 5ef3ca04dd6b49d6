//! Measures how well a gateway's event loops keep up, for the coordinators.
//!
//! What arrives during a turn waits for the next. So does what arrives while a loop should be awake, and has no
//! processor. The kernel's count of the run queue misses some of the second kind, as when a hypervisor takes the
//! processor. A busy loop therefore never sleeps for long, and notes how late it wakes.
//! `journal/hosts-that-cannot-keep-up.md` compares the other signals.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::clients::Strain;
use rustix::time::{ClockId, clock_gettime};

use super::loops::LoopId;

const LONGEST_SLEEP: Duration = Duration::from_millis(4);
/// The kernel takes a timeout in whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);
/// A loop is busy for a `WINDOW` after it has given this many replies within one. A quieter one isn't woken just to be timed.
const BUSY_REPLIES: u64 = 100;
const WINDOW: Duration = Duration::from_secs(2);
/// A lag of so many milliseconds is logged, once in this many readings at most.
const LOGGED: (u8, u32) = (5, 10);

/// One loop's sums since its start. A *spell* is a time in which the loop could have taken nothing in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// When the loop last came back from its sockets.
    at: Time,
    on_a_processor: Duration,
    spells: Duration,
    square_seconds: f64,
    busy_turns: u64,
}

/// Belongs to one loop.
#[derive(Default)]
pub struct Meter {
    totals: Totals,
    wakes_by: Option<Time>,
    /// The start of the present window, and its replies.
    window: (Time, u64),
    busy_until: Time,
}

impl Meter {
    /// Due just before the loop waits for its sockets, which it is to do with the timeout that this returns. `pause` is
    /// how long it has slept on purpose in this turn.
    pub fn end_turn(
        &mut self,
        now: Time,
        replies: u64,
        pause: Duration,
        timeout: Option<Duration>,
    ) -> Option<Duration> {
        self.totals.add(now.saturating_sub(self.totals.at + pause));
        if now >= self.window.0 + WINDOW {
            self.window = (now, 0);
        }
        self.window.1 += replies;
        if self.window.1 >= BUSY_REPLIES {
            (self.window, self.busy_until) = ((now, 0), now + WINDOW);
        }
        let is_busy = now < self.busy_until;
        self.totals.busy_turns += u64::from(is_busy);
        let timeout = timeout.into_iter().chain(is_busy.then_some(LONGEST_SLEEP)).min();
        self.wakes_by = timeout.map(|it| now + it + ROUNDING);
        timeout
    }

    pub fn begin_turn(&mut self, now: Time) {
        self.totals.at = now;
        self.totals.add(self.wakes_by.map_or(Duration::ZERO, |due| now.saturating_sub(due)));
    }

    /// Due on the loop's own thread. The present turn is left for the next reading.
    pub fn read(&self) -> Totals {
        let on_a_processor = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Totals { on_a_processor, ..self.totals }
    }
}

impl Totals {
    fn add(&mut self, spell: Duration) {
        self.spells += spell;
        self.square_seconds += spell.as_secs_f64().powi(2);
    }

    /// `None` unless the loop was busy.
    fn since(&self, earlier: &Self) -> Option<Strain> {
        let span = self.at.saturating_sub(earlier.at).as_secs_f64();
        let ran = self.on_a_processor.saturating_sub(earlier.on_a_processor);
        let starved = self.spells.saturating_sub(earlier.spells + ran).as_secs_f64();
        (span > 0.0 && self.busy_turns > earlier.busy_turns).then(|| Strain {
            lag_millis: (1e3 * (self.square_seconds - earlier.square_seconds) / (2.0 * span)).round() as u8,
            starved_percent: (100.0 * starved / span).round().min(100.0) as u8,
        })
    }
}

/// The last totals of the loops that one cluster uses.
#[derive(Default)]
pub struct Readings {
    latest: BTreeMap<LoopId, Totals>,
    until_next_log: u32,
}

impl Readings {
    /// Returns the strain of the worst loop since the last call.
    pub fn advance(&mut self, latest: BTreeMap<LoopId, Totals>) -> Option<Strain> {
        let earlier = std::mem::replace(&mut self.latest, latest);
        let strain = self.latest.iter().filter_map(|(id, totals)| totals.since(earlier.get(id)?)).max();
        self.until_next_log = self.until_next_log.saturating_sub(1);
        if let Some(strain) = strain.filter(|it| it.lag_millis >= LOGGED.0 && self.until_next_log == 0) {
            self.until_next_log = LOGGED.1;
            tracing::info!("the gateway lags: {strain}");
        }
        strain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for 2 s, and returns the second one's lag and starvation. Each turn is given as the milliseconds that it waits
    /// for its sockets, works, and is kept from working.
    fn measure([waits, works, is_kept]: [u64; 3], replies_a_second: u64) -> Option<(u8, u8)> {
        let (mut meter, mut readings, mut strain) = (Meter::default(), Readings::default(), None);
        let (length, millis) = (waits + works + is_kept, Duration::from_millis);
        for turn in 1..=2000 / length {
            meter.begin_turn(millis(turn * length - works - is_kept));
            if turn * length % 1000 == 0 {
                let totals = Totals { on_a_processor: millis((turn - 1) * works), ..meter.read() };
                strain = readings.advance([(0, totals)].into());
            }
            meter.end_turn(millis(turn * length), replies_a_second * length / 1000, Duration::ZERO, None);
        }
        strain.map(|it| (it.lag_millis, it.starved_percent))
    }

    #[test]
    fn a_loop_that_has_its_processor_is_not_starved_however_long_its_turns() {
        assert_eq!([[3, 1, 0], [0, 50, 0]].map(|turn| measure(turn, 5000)), [Some((0, 0)), Some((25, 0))]);
    }

    #[test]
    fn it_counts_time_without_a_processor_in_a_turn_and_before_one() {
        assert_eq!(
            [[0, 20, 30], [40, 10, 0]].map(|turn| measure(turn, 5000)),
            [Some((25, 60)), Some((13, 70))]
        );
    }

    #[test]
    fn a_quiet_loop_reports_nothing_and_sleeps_for_as_long_as_it_likes() {
        assert_eq!(measure([49, 1, 0], 40), None);
        assert_eq!(Meter::default().end_turn(Time::from_secs(1), 1, Duration::ZERO, None), None);
    }
}
