//! Finds members whose copies are stuck or slow, so that one bad disk or link doesn't hold a drain up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::{MemberId, Time};

/// A receiver that gets nothing for this long is stuck. Under a low cap it has, besides, the time that
/// the cap allows for `LARGEST_READ_BYTES`.
const STUCK_AFTER: Duration = Duration::from_secs(30);
const LARGEST_READ_BYTES: u64 = 8 << 20;
/// Receivers that were busy throughout a window are compared with each other.
const WINDOW: Duration = Duration::from_secs(5);
/// One is slow if the median receiver took in this many times as much, and enough to judge by.
const SLOW_BY: u64 = 4;
const ENOUGH_BYTES: u64 = 32 << 20;
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lag {
    /// It finishes the copies that it has begun, and is given no more.
    Slow,
    /// Its copies are given to others.
    Stuck,
}

#[derive(Default)]
pub(crate) struct Laggards {
    /// When each receiver last made progress.
    progress_at: BTreeMap<MemberId, Time>,
    window_start: Time,
    /// Bytes received in this window, by those that have been busy since it began.
    received: BTreeMap<MemberId, u64>,
    /// Each with when the verdict lapses.
    verdicts: BTreeMap<MemberId, (Lag, Time)>,
}

impl Laggards {
    pub fn lag(&self, member: MemberId) -> Option<Lag> {
        self.verdicts.get(&member).map(|(lag, _)| *lag)
    }

    pub fn members(&self) -> Vec<MemberId> {
        self.verdicts.keys().copied().collect()
    }

    pub fn note_progress(&mut self, now: Time, member: MemberId, bytes: u64) {
        self.progress_at.entry(member).and_modify(|at| *at = now);
        self.received.entry(member).and_modify(|received| *received += bytes);
    }

    /// A restart may have cured it.
    pub fn pardon(&mut self, member: MemberId) {
        self.verdicts.remove(&member);
    }

    /// `receivers` have a copy running, at up to `rate` bytes a second each.
    pub fn review(&mut self, now: Time, receivers: &BTreeSet<MemberId>, rate: u64) {
        self.verdicts.retain(|_, (_, until)| now < *until);
        let since = |member: &MemberId| self.progress_at.get(member).copied().unwrap_or(now);
        self.progress_at = receivers.iter().map(|member| (*member, since(member))).collect();
        self.received.retain(|member, _| receivers.contains(member));
        let mut found = Vec::new();
        if now >= self.window_start + WINDOW || self.received.is_empty() {
            found.extend(self.slow_receivers().map(|member| (member, Lag::Slow)));
            self.window_start = now;
            self.received = receivers.iter().map(|member| (*member, 0)).collect();
        }
        let patience = STUCK_AFTER + Duration::from_secs(LARGEST_READ_BYTES / rate.max(1));
        let stuck = self.progress_at.extract_if(.., |_, at| now >= *at + patience);
        found.extend(stuck.map(|(member, _)| (member, Lag::Stuck)));
        for (member, lag) in found {
            tracing::warn!(%member, ?lag, "a member's copies lag");
            self.verdicts.insert(member, (lag, now + PASSED_OVER_FOR));
        }
    }

    fn slow_receivers(&self) -> impl Iterator<Item = MemberId> {
        let mut amounts: Vec<u64> = self.received.values().copied().collect();
        amounts.sort_unstable();
        let median = amounts.get(amounts.len() / 2).copied().filter(|median| *median >= ENOUGH_BYTES);
        let slow = self.received.iter().filter(move |(_, bytes)| median > Some(**bytes * SLOW_BY));
        slow.map(|(member, _)| *member).filter(|member| self.lag(*member) != Some(Lag::Stuck))
    }
}
