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
    /// The old passwords whose overlap is over.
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

/// The old passwords that a port refuses before it is told to. An orchestrator that answers may still be unable to end them.
#[derive(Default)]
pub struct Overlaps {
    countdowns: Countdowns<Verifier>,
    ended_alone: BTreeSet<Verifier>,
}

impl Overlaps {
    /// `wall` is the orchestrator's time. Without it any overlap may be over, whatever the machine's own clock shows.
    ///
    /// Unless the port `is_alone`, that time must agree, since it may have been ahead when the count began.
    pub fn ended(
        &mut self,
        users: &Users,
        wall: Option<Duration>,
        now: Time,
        is_alone: bool,
    ) -> BTreeSet<Verifier> {
        let Some(wall) = wall else { return users.overlaps().map(|(old, _)| old).collect() };
        let due = self.countdowns.passwords_due([users], wall, now);
        self.ended_alone = if is_alone { due.clone() } else { &self.ended_alone & &due };
        let past = Countdowns::default().passwords_due([users], wall, now);
        &(&due & &past) | &self.ended_alone
    }
}

#[cfg(test)]
fn overlapping_until_1010() -> Users {
    let user = crate::users::User { overlapping: [(Verifier::of("old"), 1010)].into(), ..Default::default() };
    Users { by_name: BTreeMap::from([("app".into(), user)]).into(), ..Default::default() }
}

#[test]
fn an_old_password_is_refused_until_the_orchestrators_time_is_known() {
    let (users, mut overlaps, seconds) = (overlapping_until_1010(), Overlaps::default(), Duration::from_secs);
    let ended = [(None, 0), (Some(1000), 5), (Some(1010), 15)]
        .map(|(wall, now)| overlaps.ended(&users, wall.map(seconds), seconds(now), true).len());
    assert_eq!(ended, [1, 0, 1]);
}

#[test]
fn a_password_that_a_gateway_has_ended_stays_so_and_no_jump_ends_one() {
    let users = overlapping_until_1010();
    let follow = |looks: [(u64, u64, bool); 3]| {
        let (mut overlaps, seconds) = (Overlaps::default(), Duration::from_secs);
        looks.map(|(wall, now, is_alone)| {
            overlaps.ended(&users, Some(seconds(wall)), seconds(now), is_alone).len()
        })
    };
    assert_eq!(follow([(1000, 0, false), (1010, 10, true), (900, 20, false)]), [0, 1, 1]);
    assert_eq!(follow([(1000, 0, false), (9000, 5, false), (1010, 10, false)]), [0, 0, 1]);
    assert_eq!(follow([(9000, 0, false), (1001, 1, false), (1010, 10, false)]), [1, 0, 1]);
}
