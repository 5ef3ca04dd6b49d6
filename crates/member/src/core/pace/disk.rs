//! Finds the rate at which a disk takes bulk reads, or bulk writes, without making the log's syncs wait.
//!
//! A disk with a cap, as clouds rent them, shows nothing until its cap is reached, and then stalls everything. So the
//! rate climbs in steps, to a *ceiling* just under the first rate at which the disk stalled. Each time
//! that this happens again, the steps get smaller. They grow once the rate has clearly passed that point.
//!
//! Busy machines and shared disks also stall at any rate. A cap differs in that it stalls several times in a heartbeat,
//! and not under the rate at which it last did.

use std::time::Duration;

use ebb_protocol::copy::BulkUse;
use serde::{Deserialize, Serialize};

/// The first ceiling, in bytes a second like the next rate. Nearly any rented disk takes this.
const FIRST_CEILING: f64 = 120e6;
const LOWEST_RATE: f64 = 4e6;
/// A step up, in parts of the rate. A step past a cap stalls the disk for that part of the time.
const STEPS: std::ops::RangeInclusive<f64> = 0.004..=0.15;
/// The step until the disk first stalls. A cap's saved-up bytes hide most of any step, so this one stalls it little more.
const FIRST_STEP: f64 = 0.3;
/// The ceiling's limit, in parts of the highest rate. One that had run further ahead would let a burst stall the disk.
const HEADROOM: f64 = 1.3;
/// The new ceiling, in parts of the rate that stalled the disk.
const MARGIN: f64 = 0.94;
/// What is left of the highest figures so far after each busy heartbeat.
const FADING: f64 = 0.997;
/// A piece may wait behind this much at the disk's own speed, without that being a stall.
const QUEUED_BYTES: f64 = 2e6;
/// A stall must outlast those that the disk has at safe rates by this many times their mean, which moves by this part of each.
const NOISE: (f64, f64) = (6.0, 0.05);
/// What is left of that mean after a heartbeat at another rate.
const NOISE_FADING: f64 = 0.99;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DiskRate {
    ceiling: f64,
    step: f64,
    /// What the disk gave when it last stalled.
    stalled_at: f64,
    last_rate: f64,
    highest: f64,
    /// What it gives while it is at work, at its best.
    speed: f64,
    /// By how many seconds its stalls are too long on average, at rates that it is known to take.
    noise: f64,
    /// How many heartbeats in a row it has stalled in.
    stalls: u32,
}

impl Default for DiskRate {
    fn default() -> Self {
        Self {
            ceiling: FIRST_CEILING,
            step: FIRST_STEP,
            stalled_at: 0.0,
            last_rate: 0.0,
            highest: 0.0,
            speed: 0.0,
            noise: 0.0,
            stalls: 0,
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
        let [worst, excess] =
            used.longest.map(|it| it.saturating_sub(tolerated).as_secs_f64() - QUEUED_BYTES / self.speed);
        // One that the disk made up for had another cause than the rate.
        let has_stalled = excess > NOISE.0 * self.noise && rate < 0.98 * self.ceiling;
        let is_safe = self.ceiling < self.stalled_at;
        if is_safe && present > 0.7 * self.ceiling {
            self.noise += NOISE.1 * (excess.max(0.0) - self.noise);
        } else {
            self.noise *= NOISE_FADING;
        }
        self.stalls = if has_stalled { self.stalls + 1 } else { 0 };
        if self.stalls > u32::from(is_safe) {
            // A first stall may have other causes too, so it takes only a little away.
            let least = if self.stalls < 3 { 0.9 * self.highest.min(self.ceiling) } else { 0.0 };
            self.stalled_at = rate.max(least);
            self.ceiling = (self.stalled_at * MARGIN).max(LOWEST_RATE);
            self.step = (self.step.min(*STEPS.end()) / 4.0).max(*STEPS.start());
        } else if is_held_back && !has_stalled && (is_safe || worst <= NOISE.0 * self.noise) {
            let has_ever_stalled = self.stalled_at > 0.0;
            if has_ever_stalled && self.ceiling > self.stalled_at * 1.05 {
                self.step = (self.step * 2.0).min(*STEPS.end());
            }
            // The mean of two heartbeats lags too far behind the first steps.
            let highest = if has_ever_stalled { self.highest } else { self.highest.max(present) };
            self.ceiling = (self.ceiling * (1.0 + self.step)).min(FIRST_CEILING.max(HEADROOM * highest));
        }
    }

    /// Below the full pace, bulk work keeps the disk busy for that share of the time at most.
    pub fn bytes_per_second(&self, pace: f64) -> f64 {
        let is_shared = pace < 1.0 && self.speed > 0.0;
        self.ceiling.min(if is_shared { pace * self.speed } else { f64::MAX }).max(LOWEST_RATE)
    }
}
