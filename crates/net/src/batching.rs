//! How long an event loop lets work gather before its next turn. Gateways and members follow the same rule.
//!
//! A loop that wakes for each packet spends most of its time on wake-ups, tiny sends and tiny syncs. A pause shares
//! those among several requests, and delays each. So a loop pauses only while its machine's processors are short, and
//! only for as long as it takes to gather a few. `journal/batching-by-load.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use ebb_protocol::Time;
use rustix::thread::CpuSet;

/// Over these shares of the processors in use, a turn grows from nothing to its whole length. Two processors
/// usually share a core, so at a half every core is busy.
const SHORT: Range<f64> = 0.4..0.6;
/// A turn with more arrivals saves little more.
const ENOUGH_ARRIVALS: f64 = 12.0;
/// With this many arrivals a second, a loop gathers enough while it works. A pause would only lower its rate.
const BUSY_RATE: f64 = 16_000.0;
/// A loop with few arrivals has little to save. So a turn is at most this long for each thousand a second.
const TURN_PER_THOUSAND: Duration = Duration::from_micros(250);
/// Clients that wait for each reply send no more in a longer turn. So it is at most this long for each arrival beyond
/// the first that turns have had, which for a lone client is none.
const TURN_PER_COMPANION: Duration = Duration::from_millis(1);
/// A shorter pause would cost as much as the wake-up that it saves.
pub const SHORTEST_TURN: Duration = Duration::from_micros(200);
/// The kernel counts processor time in hundredths of a second.
const WINDOW: Duration = Duration::from_millis(200);
/// Each window moves the shortage by this part of the way, since a pause changes what is measured.
const SMOOTHING: f64 = 0.3;
/// An older window says nothing of the present.
const STALE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Batching {
    began: Time,
    arrivals: u64,
    /// Those that had arrivals.
    turns: u64,
    /// From 0 to 1.
    shortage: f64,
    turn: Duration,
}

impl Batching {
    /// The least time from the start of one turn to that of the next.
    pub fn turn(&self) -> Duration {
        self.turn
    }

    /// `arrivals` are the requests that a turn has handled, in whatever role.
    pub fn note_turn(&mut self, arrivals: u64) {
        self.arrivals += arrivals;
        self.turns += u64::from(arrivals > 0);
    }

    /// Due at least twice a second under load. `used` gives the share of the processors that was in use since its last call.
    pub fn steer(&mut self, now: Time, used: impl FnOnce() -> f64) {
        let window = now.saturating_sub(self.began);
        if window < WINDOW {
            return;
        }
        let Self { arrivals, turns, shortage, .. } =
            std::mem::replace(self, Self { began: now, ..Self::default() });
        if arrivals == turns || window > STALE {
            return;
        }
        let latest = ((used() - SHORT.start) / (SHORT.end - SHORT.start)).clamp(0.0, 1.0);
        self.shortage = shortage + SMOOTHING * (latest - shortage);
        let (rate, companions) =
            (arrivals as f64 / window.as_secs_f64(), (arrivals - turns) as f64 / turns as f64);
        let wanted = self.shortage * ENOUGH_ARRIVALS * (1.0 - rate / BUSY_RATE).max(0.0);
        self.turn = Duration::from_secs_f64(wanted / rate)
            .min(TURN_PER_THOUSAND.mul_f64(rate / 1000.0))
            .min(TURN_PER_COMPANION.mul_f64(companions));
    }
}

/// The processors that the calling thread may run on.
#[derive(Default)]
pub struct Processors {
    before: Ticks,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    used: u64,
    all: u64,
}

impl Processors {
    /// The share of their time since the last call that any process has used, or that a hypervisor has withheld.
    pub fn take_used(&mut self) -> f64 {
        let allowed = rustix::thread::sched_getaffinity(None).unwrap_or_default();
        let ticks = Ticks::of(&std::fs::read_to_string("/proc/stat").unwrap_or_default(), &allowed);
        let before = std::mem::replace(&mut self.before, ticks);
        ticks.used.saturating_sub(before.used) as f64 / ticks.all.saturating_sub(before.all).max(1) as f64
    }
}

impl Ticks {
    /// Work at a low priority gives way to a request, and so counts as idle time.
    fn of(stat: &str, allowed: &CpuSet) -> Self {
        let of_line = |line: &str| {
            let mut numbers = line.split(' ').map(|word| word.parse::<u64>().ok());
            let [processor, user, nice, system, idle, disk, interrupts, soft_interrupts, stolen] =
                std::array::from_fn(|_| numbers.next().flatten());
            processor.filter(|it| *it < CpuSet::MAX_CPU as u64 && allowed.is_set(*it as usize))?;
            let used = user? + system? + interrupts? + soft_interrupts? + stolen?;
            Some(Self { used, all: used + nice? + idle? + disk? })
        };
        let each = stat.lines().map_while(|line| line.strip_prefix("cpu")).filter_map(of_line);
        each.fold(Self::default(), |sum, one| Self { used: sum.used + one.used, all: sum.all + one.all })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for 10 s, and returns the last turn in microseconds.
    fn run(batching: &mut Batching, used: f64, turns_a_second: u32, arrivals_a_turn: u64) -> u128 {
        let began = batching.began;
        for turn in 1..=10 * turns_a_second {
            batching.note_turn(arrivals_a_turn);
            batching.steer(began + Duration::from_secs(turn.into()) / turns_a_second, || used);
        }
        (batching.turn().as_nanos() + 500) / 1000
    }

    fn settled(used: f64, turns_a_second: u32, arrivals_a_turn: u64) -> u128 {
        run(&mut Batching::default(), used, turns_a_second, arrivals_a_turn)
    }

    #[test]
    fn a_turn_follows_the_shortage_of_processors_up_and_down() {
        let mut batching = Batching::default();
        let turns = [0.3, 0.5, 0.9, 0.3].map(|used| run(&mut batching, used, 1000, 8));
        assert_eq!(turns, [0, 375, 750, 0]);
    }

    #[test]
    fn a_lone_client_gets_no_pause_however_busy_the_machine() {
        assert_eq!(settled(1.0, 5000, 1), 0);
    }

    #[test]
    fn neither_a_trickle_nor_large_batches_get_much_of_a_pause() {
        assert_eq!([settled(1.0, 100, 2), settled(1.0, 1000, 20)], [50, 0]);
    }

    #[test]
    fn a_burst_leaves_no_pause_for_a_request_that_comes_much_later() {
        let mut batching = Batching::default();
        run(&mut batching, 1.0, 1000, 8);
        (0..100).for_each(|_| batching.note_turn(8));
        batching.steer(batching.began + 2 * STALE, || 1.0);
        assert_eq!(batching.turn(), Duration::ZERO);
    }

    #[test]
    fn only_the_allowed_processors_count_and_stolen_time_is_used() {
        let stat =
            "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 5 5 5 5 5 5 5 5 0 0\ncpu3 1 2 4 8 16 32 64 128 1 0\nintr 3 1\n";
        let mut allowed = CpuSet::new();
        allowed.set(3);
        assert_eq!(Ticks::of(stat, &allowed), Ticks { used: 229, all: 255 });
    }
}
