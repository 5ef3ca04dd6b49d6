//! Ends that were set by the time of day, and that its jumps must not move.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::Time;
use jiff::Timestamp;

use super::Now;

/// Each end becomes a reading of the monotonic clock when this run first sees it.
#[derive(Default)]
pub(super) struct Countdowns<K>(BTreeMap<(K, Timestamp), Time>);

impl<K: Ord + Clone> Countdowns<K> {
    /// Takes all the ends that there are now, and returns those that have come.
    pub fn due(&mut self, ends: impl Iterator<Item = (K, Timestamp)>, now: Now) -> BTreeSet<K> {
        let deadline = |end: (K, Timestamp)| {
            let left = end.1.duration_since(now.wall).try_into().unwrap_or_default();
            let deadline = self.0.get(&end).copied().unwrap_or(now.monotonic.saturating_add(left));
            (end, deadline)
        };
        self.0 = ends.map(deadline).collect();
        self.0.iter().filter(|(_, at)| **at <= now.monotonic).map(|((key, _), _)| key.clone()).collect()
    }
}
