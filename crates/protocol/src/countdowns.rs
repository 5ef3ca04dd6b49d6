//! Ends that were set by the time of day, and that its jumps must not move.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::Time;
use crate::users::{Users, Verifier};

/// Each end becomes a reading of the monotonic clock when this run first sees it.
#[derive(Default)]
pub struct Countdowns<K>(BTreeMap<(K, Duration), Time>);

impl<K: Ord + Clone> Countdowns<K> {
    /// Takes all the ends that there are now, and returns those that have come. They and `wall` count from 1970.
    pub fn due(
        &mut self,
        ends: impl Iterator<Item = (K, Duration)>,
        wall: Duration,
        now: Time,
    ) -> BTreeSet<K> {
        let deadline = |end: (K, Duration)| {
            let left = end.1.saturating_sub(wall);
            let deadline = self.0.get(&end).copied().unwrap_or(now.saturating_add(left));
            (end, deadline)
        };
        self.0 = ends.map(deadline).collect();
        self.0.iter().filter(|(_, at)| **at <= now).map(|((key, _), _)| key.clone()).collect()
    }
}

impl Countdowns<Verifier> {
    /// Those whose overlap is over.
    pub fn passwords_due<'a>(
        &mut self,
        users: impl IntoIterator<Item = &'a Users>,
        wall: Duration,
        now: Time,
    ) -> BTreeSet<Verifier> {
        let at = |second: i64| second.try_into().ok().map(Duration::from_secs);
        let ends = users.into_iter().flat_map(Users::overlaps).filter_map(|(old, end)| Some((old, at(end)?)));
        self.due(ends, wall, now)
    }
}
