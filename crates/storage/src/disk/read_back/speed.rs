//! How fast the device gives tables, from which the time of a proof's reading is foreseen.

use std::sync::Mutex;
use std::time::Duration;

use ebb_protocol::Time;

use super::{Pacer, now};
use crate::disk::table::{BadTable, Table};
use crate::passes::Pass;

/// Earlier pieces fade over this much reading, in time or in bytes, whichever comes first.
const MEMORY: (f64, f64) = (5.0, 1e9);
/// A capped disk saves up for a burst while it is idle. So after a rest of this long, this much doesn't count.
const BURST: (Duration, u64) = (Duration::from_millis(1), 4_000_000);
const ENOUGH_BYTES: f64 = 3e6;

#[derive(Default)]
pub struct ReadSpeed(Mutex<Sums>);

#[derive(Clone, Copy, Default)]
struct Sums {
    seconds: f64,
    bytes: f64,
    until: Time,
    bytes_since_rest: u64,
}

impl ReadSpeed {
    /// Reads a table from the device. A wait for a seat counts as reading, since the disk is then busy with others.
    pub fn pass_over(&self, table: &Table, pacer: &mut impl Pacer) -> Result<Pass, BadTable> {
        let (began, mut resumed) = (now(), now());
        let mut left = table.meta.bytes;
        pacer.wait_for_disk(left);
        table.verify_with_pauses(pacer.piece_bytes(), |bytes| {
            let took = now() - resumed;
            self.note(bytes as u64, Pass { began: resumed, took });
            pacer.pause_after(bytes, took);
            resumed = now();
            left = left.saturating_sub(bytes as u64);
            pacer.wait_for_disk(left);
        })?;
        Ok(Pass { began, took: now() - began })
    }

    /// Time in which several were reading counts once.
    pub fn note(&self, bytes: u64, Pass { began, took }: Pass) {
        let mut sums = self.0.lock().expect("a panic ends the process");
        let before = if began > sums.until + BURST.0 { 0 } else { sums.bytes_since_rest };
        let (bytes_since_rest, bytes, until) = (before + bytes, bytes as f64, sums.until.max(began + took));
        if before < BURST.1 {
            *sums = Sums { until, bytes_since_rest, ..*sums };
            return;
        }
        let seconds = (until - sums.until).min(took).as_secs_f64();
        let kept = (-(seconds / MEMORY.0).max(bytes / MEMORY.1)).exp();
        *sums = Sums {
            seconds: sums.seconds * kept + seconds,
            bytes: sums.bytes * kept + bytes,
            until,
            bytes_since_rest,
        };
    }

    /// 0 if it isn't known.
    pub fn bytes_per_second(&self) -> u64 {
        let Sums { seconds, bytes, .. } = *self.0.lock().expect("a panic ends the process");
        if bytes < ENOUGH_BYTES { 0 } else { (bytes / seconds) as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_speed_needs_some_reading_and_follows_a_disk_that_slows() {
        let (speed, mut began) = (ReadSpeed::default(), Time::ZERO);
        let mut read = |megabytes, rate: f64| {
            for _ in 0..megabytes {
                let took = Duration::from_secs_f64(1.0 / rate);
                // Two readers share the disk.
                (0..2).for_each(|_| speed.note(500_000, Pass { began, took }));
                began += took;
            }
            (speed.bytes_per_second() as f64 / 1e6).round()
        };
        assert_eq!([read(1, 900.0), read(50, 900.0), read(500, 20.0)], [0.0, 900.0, 20.0]);
    }

    #[test]
    fn the_burst_after_each_rest_does_not_count() {
        let speed = ReadSpeed::default();
        for mut began in [15, 30].map(Time::from_secs) {
            for took in (0..16).map(|piece| Duration::from_millis(if piece < 3 { 1 } else { 50 })) {
                speed.note(1_000_000, Pass { began, took });
                began += took;
            }
        }
        assert!(speed.bytes_per_second().abs_diff(20_000_000) < 10);
    }
}
