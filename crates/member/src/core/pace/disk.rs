//! Finds the rate at which a disk takes bulk reads, or bulk writes, without making the log's syncs wait.
//!
//! A disk with a cap, as clouds rent them, shows nothing until its cap is reached, and then stalls everything. So the
//! rate climbs in steps, to a *ceiling* just under the first rate at which the disk stalled. Each time
//! that this happens again, the steps get smaller. They grow once the rate has clearly passed that point.

use std::time::Duration;

use ebb_protocol::copy::BulkUse;

/// In bytes a second, like the next. Nearly any rented disk takes this.
const FIRST_CEILING: f64 = 120e6;
const LOWEST_RATE: f64 = 4e6;
/// A step up, in parts of the rate. A step past a cap stalls the disk for that part of the time.
const STEPS: std::ops::RangeInclusive<f64> = 0.004..=0.15;
/// The new ceiling, in parts of the rate that stalled the disk.
const MARGIN: f64 = 0.94;
/// What is left of the highest figures so far after each busy heartbeat.
const FADING: f64 = 0.997;
/// A piece may wait behind this much at the disk's own speed, without that being a stall.
const QUEUED_BYTES: f64 = 2e6;

pub(super) struct DiskRate {
    ceiling: f64,
    step: f64,
    /// What the disk gave when it last stalled.
    stalled_at: f64,
    last_rate: f64,
    highest: f64,
    /// What it gives while it is at work, at its best.
    speed: f64,
}

impl Default for DiskRate {
    fn default() -> Self {
        Self {
            ceiling: FIRST_CEILING,
            step: *STEPS.end(),
            stalled_at: 0.0,
            last_rate: 0.0,
            highest: 0.0,
            speed: 0.0,
        }
    }
}

impl DiskRate {
    /// `tolerated` is the longest that a sync of the log should take.
    pub fn observe(&mut self, used: BulkUse, window: Duration, tolerated: Duration) {
        let present = used.bytes as f64 / window.as_secs_f64();
        // A cap lets bytes through in bursts, which one heartbeat doesn't even out.
        let rate = present.midpoint(std::mem::replace(&mut self.last_rate, present));
        let is_held_back = present > 0.75 * self.ceiling || used.waited > window / 4;
        if used.busy.is_zero() || !(is_held_back || used.busy > window / 2) {
            return;
        }
        self.highest = rate.max(self.highest * FADING);
        self.speed = (used.bytes as f64 / used.busy.as_secs_f64()).max(self.speed * FADING);
        if used.longest.as_secs_f64() > tolerated.as_secs_f64() + QUEUED_BYTES / self.speed {
            // One that the disk made up for had another cause than the rate.
            if rate < 0.98 * self.ceiling {
                self.stalled_at = rate.max(0.9 * self.highest.min(self.ceiling)).max(0.75 * self.highest);
                self.ceiling = (self.stalled_at * MARGIN).max(LOWEST_RATE);
                self.step = (self.step / 4.0).max(*STEPS.start());
            }
        } else if is_held_back {
            if self.ceiling > self.stalled_at * 1.05 {
                self.step = (self.step * 2.0).min(*STEPS.end());
            }
            self.ceiling = (self.ceiling * (1.0 + self.step)).min(FIRST_CEILING.max(2.0 * self.highest));
        }
    }

    /// Below the full pace, bulk work keeps the disk busy for that share of the time at most.
    pub fn bytes_per_second(&self, pace: f64) -> f64 {
        let is_shared = pace < 1.0 && self.speed > 0.0;
        self.ceiling.min(if is_shared { pace * self.speed } else { f64::MAX }).max(LOWEST_RATE)
    }
}
