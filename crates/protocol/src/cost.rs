//! What requests cost the members that hold their shard. Primaries and replicas are placed by it.
//!
//! The unit is what a small read costs its primary. `journal/balance-by-cost.md` says where the weights come from.

use serde::{Deserialize, Serialize};

/// Sums are in these parts of a unit.
const PARTS: u64 = 16;
/// Every replica logs, flushes and compacts a write's bytes. So many cost it one more unit.
const WRITTEN_BYTES_A_UNIT: u64 = 4 << 10;
const READ_BYTES_A_UNIT: u64 = 16 << 10;

/// The summed cost of some requests to one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Costs {
    requests: u64,
    leading: u64,
    holding: u64,
}

/// The mean cost of one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cost {
    /// The cost to the primary alone.
    pub leading: f64,
    /// The cost to each replica, the primary too.
    pub holding: f64,
}

impl Default for Cost {
    fn default() -> Self {
        Self { leading: 1.0, holding: 0.0 }
    }
}

impl Costs {
    /// `bytes` are those of the request and of the values that it read, which a write may have rewritten.
    pub fn of_one(may_write: bool, bytes: usize, reply_bytes: usize) -> Self {
        let (bytes, reply_bytes) = (bytes as u64, reply_bytes as u64);
        let (read, holding) = match may_write {
            true => (reply_bytes, PARTS + PARTS * bytes / WRITTEN_BYTES_A_UNIT),
            false => (reply_bytes.max(bytes), 0),
        };
        Self { requests: 1, leading: PARTS + PARTS * read / READ_BYTES_A_UNIT, holding }
    }

    pub fn add(&mut self, more: Self) {
        self.requests = self.requests.saturating_add(more.requests);
        self.leading = self.leading.saturating_add(more.leading);
        self.holding = self.holding.saturating_add(more.holding);
    }

    /// Makes these requests count for less beside later ones, and keeps their mean.
    pub fn fade(&mut self, halvings: u32) {
        let (mean, requests) = (self.mean(), self.requests >> halvings);
        let sum = |cost: f64| (cost * (requests * PARTS) as f64) as u64;
        *self = Self { requests, leading: sum(mean.leading), holding: sum(mean.holding) };
    }

    pub fn is_empty(&self) -> bool {
        self.requests == 0
    }

    /// The mean cost of a request, or that of a small read if there were no requests.
    pub fn mean(&self) -> Cost {
        let mean = |sum: u64| sum as f64 / self.requests as f64 / PARTS as f64;
        match self.is_empty() {
            true => Cost::default(),
            false => Cost { leading: mean(self.leading), holding: mean(self.holding) },
        }
    }
}
