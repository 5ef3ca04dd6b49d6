//! What a job has measured.

use std::fmt;
use std::time::Duration;

use crate::gauges::Layout;
use crate::job::MB;

#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// Until every replica is in its new place. The figures below `proof` are of this time too.
    pub drain: Duration,
    /// These two go on side by side after the drain.
    pub comparing: Duration,
    pub reading_back: Duration,
    /// From the end of the drain until every leaver is proved.
    pub proof: Duration,
    /// If every receiver, or every machine, were busy from beginning to end.
    pub shortest: Duration,
    /// The same on the machines as they were at each moment: slowed, paused or restarting.
    pub roofline: Duration,
    /// At the rate of the drain's best 2 s.
    pub at_best_rate: Duration,
    /// When half, 90% and all of the receivers had had their last byte.
    pub finishes: [Duration; 3],
    /// At the total rate of a plain copy between the same machines.
    pub plain_copy: Duration,
    pub last_percent: Duration,
    /// From the first byte on, in bytes a second.
    pub into_each: f64,
    pub peers: f64,
    pub layout: Layout,
    /// The share of the bytes that receivers sent.
    pub from_receivers: f64,
    pub moved_bytes: u64,
    /// What the receivers have gained.
    pub least_bytes: u64,
    /// The least and the most time left that was foreseen, in parts of the truth, from a tenth of the way to nine tenths.
    pub foreseen: (f64, f64),
    /// Summed over the shards.
    pub short_of_copies: Duration,
    pub p99_before: Duration,
    pub p99_during: Duration,
    /// The most that a member holds in the end, in parts of the mean.
    pub imbalance: f64,
    /// The least, likewise.
    pub emptiest: f64,
    /// The bytes that moved while the job lingered.
    pub moved_afterwards: u64,
}

impl Outcome {
    pub fn mean(all: &[Outcome]) -> Outcome {
        let time = |of: fn(&Outcome) -> Duration| all.iter().map(of).sum::<Duration>() / all.len() as u32;
        let number = |of: fn(&Outcome) -> f64| all.iter().map(of).sum::<f64>() / all.len() as f64;
        Outcome {
            drain: time(|it| it.drain),
            comparing: time(|it| it.comparing),
            reading_back: time(|it| it.reading_back),
            proof: time(|it| it.proof),
            shortest: time(|it| it.shortest),
            roofline: time(|it| it.roofline),
            at_best_rate: time(|it| it.at_best_rate),
            finishes: [time(|it| it.finishes[0]), time(|it| it.finishes[1]), time(|it| it.finishes[2])],
            plain_copy: time(|it| it.plain_copy),
            last_percent: time(|it| it.last_percent),
            from_receivers: number(|it| it.from_receivers),
            peers: number(|it| it.peers),
            layout: Layout {
                sets_before: number(|it| it.layout.sets_before),
                sets: number(|it| it.layout.sets),
                read_for_each: number(|it| it.layout.read_for_each),
                crossing: number(|it| it.layout.crossing),
            },
            into_each: number(|it| it.into_each),
            moved_bytes: number(|it| it.moved_bytes as f64) as u64,
            least_bytes: number(|it| it.least_bytes as f64) as u64,
            foreseen: (number(|it| it.foreseen.0), number(|it| it.foreseen.1)),
            short_of_copies: time(|it| it.short_of_copies),
            p99_before: time(|it| it.p99_before),
            p99_during: time(|it| it.p99_during),
            imbalance: number(|it| it.imbalance),
            emptiest: number(|it| it.emptiest),
            moved_afterwards: number(|it| it.moved_afterwards as f64) as u64,
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let drain = self.drain.as_secs_f64();
        let [half, most, all] = self.finishes.map(|at| at.as_secs_f64());
        write!(
            f,
            "{:.1} s: drain {drain:.1} ({:.2} of the roofline of {:.1}, {:.2} of the time at its best rate, \
             {:.2} of the shortest, {:.2} of a plain copy), then comparisons {:.1} and reading back {:.1}; \
             half, 90% and all of the receivers done at {half:.1}, {most:.1} and {all:.1}, tail {:.1}; \
             {:.0} MB/s into each ({:.0}% from receivers), {:.0} GB ({:.3} of the least), last 1% {:.1}% of the time, \
             p99 {:.1?} to {:.1?}, {:.0} shard-seconds short, fullest {:.2}, emptiest {:.2}, {:.1} peers, {:.0} sets of {:.0}, \
             {:.2} read for each moved, {:.0}% to other zones, foreseen {:.2} to {:.2}, {:.1} GB afterwards",
            (self.drain + self.proof).as_secs_f64(),
            self.drain.div_duration_f64(self.roofline),
            self.roofline.as_secs_f64(),
            self.drain.div_duration_f64(self.at_best_rate),
            drain / self.shortest.as_secs_f64(),
            self.drain.div_duration_f64(self.plain_copy),
            self.comparing.as_secs_f64(),
            self.reading_back.as_secs_f64(),
            (self.drain + self.proof).as_secs_f64() - most,
            self.into_each / MB,
            100.0 * self.from_receivers,
            self.moved_bytes as f64 / 1e9,
            self.moved_bytes as f64 / self.least_bytes as f64,
            100.0 * self.last_percent.as_secs_f64() / drain,
            self.p99_before,
            self.p99_during,
            self.short_of_copies.as_secs_f64(),
            self.imbalance,
            self.emptiest,
            self.peers,
            self.layout.sets,
            self.layout.sets_before,
            self.layout.read_for_each,
            100.0 * self.layout.crossing,
            self.foreseen.0,
            self.foreseen.1,
            self.moved_afterwards as f64 / 1e9,
        )
    }
}
