//! Finds receivers that are far slower than the others, so that one bad disk or link doesn't hold a drain up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::{MemberId, Time};

/// Receivers that were busy throughout a window are compared with each other.
const WINDOW: Duration = Duration::from_secs(5);
/// One is slow if the median receiver took in this many times as much, and enough to judge by.
const SLOW_BY: u64 = 4;
const ENOUGH_BYTES: u64 = 32 << 20;
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);

/// A slow receiver finishes the copies that it has begun, and is given no more.
#[derive(Default)]
pub(crate) struct Laggards {
    window_start: Time,
    /// Bytes received in this window, by those that have been busy since it began.
    received: BTreeMap<MemberId, u64>,
    slow_until: BTreeMap<MemberId, Time>,
}

impl Laggards {
    pub fn is_slow(&self, member: MemberId) -> bool {
        self.slow_until.contains_key(&member)
    }

    pub fn members(&self) -> Vec<MemberId> {
        self.slow_until.keys().copied().collect()
    }

    pub fn note_progress(&mut self, member: MemberId, bytes: u64) {
        self.received.entry(member).and_modify(|received| *received += bytes);
    }

    /// `receivers` have a copy running.
    pub fn review(&mut self, now: Time, receivers: &BTreeSet<MemberId>) {
        self.slow_until.retain(|_, until| now < *until);
        self.received.retain(|member, _| receivers.contains(member));
        if now < self.window_start + WINDOW && !self.received.is_empty() {
            return;
        }
        let mut amounts: Vec<u64> = self.received.values().copied().collect();
        amounts.sort_unstable();
        let median = amounts.get(amounts.len() / 2).copied().filter(|median| *median >= ENOUGH_BYTES);
        let slow = self.received.iter().filter(|(_, bytes)| median > Some(**bytes * SLOW_BY));
        self.slow_until.extend(slow.map(|(member, _)| (*member, now + PASSED_OVER_FOR)));
        self.window_start = now;
        self.received = receivers.iter().map(|member| (*member, 0)).collect();
    }
}
