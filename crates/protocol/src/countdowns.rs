//! When tokens and old passwords end. One machine's clock never ends or lengthens such a credential:
//!
//! - An end is stored as a time of day. That is the orchestrator's, unless a [`Majority`] of the keepers' clocks overrules it.
//!   Once they have been heard, running time is a third voice, so that neither side's jump counts without the other's.
//! - Whoever enforces an end turns it into one of its [`Countdowns`], which goes by running time from then on.
//! - After a start, no countdown begins until the keepers have been heard, and one that is silent can't break a tie. A port refuses whatever has an end meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::guests::TokenId;
use crate::launch::Directory;
use crate::users::{Users, Verifier};

/// Two clocks agree if they are this close.
const AGREEMENT: Duration = Duration::from_secs(2);
/// Ordinary drift makes no tie, which would keep credentials from working.
const TIE: Duration = Duration::from_secs(60);
/// A reading that was held up looks like one of a clock that was set back, until later ones come.
const SET_BACK_AFTER: Duration = Duration::from_secs(5);

/// The hosts' clocks, as the orchestrator has heard them.
#[derive(Default)]
pub struct Witnesses(BTreeMap<String, Witness>);

struct Witness {
    /// What it read, from 1970, when the orchestrator's monotonic clock read zero.
    origin: Duration,
    behind_since: Option<Time>,
}

impl Witnesses {
    pub fn note(&mut self, host: &str, wall: Duration, now: Time) {
        let origin = wall.saturating_sub(now);
        if let Some(known) = self.0.get_mut(host).filter(|it| origin + AGREEMENT / 2 < it.origin)
            && now < *known.behind_since.get_or_insert(now) + SET_BACK_AFTER
        {
            return;
        }
        self.0.insert(host.into(), Witness { origin, behind_since: None });
    }

    /// Whether the keepers are evenly split between two times, and one has yet to be heard. The orchestrator's own clock
    /// can't decide, since it may be on either side's machine.
    pub fn are_tied(&self, keepers: &BTreeSet<&str>) -> bool {
        self.majority(keepers).0.is_some_and(|(earlier, later)| later - earlier > TIE)
            && keepers.iter().any(|it| !self.0.contains_key(*it))
    }

    pub fn majority(&self, keepers: &BTreeSet<&str>) -> Majority {
        let mut origins = Vec::from_iter(keepers.iter().filter_map(|it| Some(self.0.get(*it)?.origin)));
        origins.sort();
        // One keeper's word is no better than the orchestrator's.
        Majority((origins.len() > 1).then(|| (origins[(origins.len() - 1) / 2], origins[origins.len() / 2])))
    }
}

/// The origins of the middle two of the keepers' clocks, or twice that of the middle one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Majority(Option<(Duration, Duration)>);

impl Majority {
    /// The time to go by, if most keepers are ahead of the orchestrator's `own` clock, or most are behind it.
    pub fn overrule(self, own: Duration, now: Time) -> Option<Duration> {
        let (earlier, later) = self.0?;
        Some(own.clamp(earlier + now, later + now)).filter(|time| time.abs_diff(own) > AGREEMENT)
    }

    /// Adds running time to the keepers' voices. `origin` is what the agreed time was when the monotonic clock read zero.
    pub fn with_running_time(self, origin: Option<Duration>) -> Self {
        let widened = self.0.zip(origin).map(|((earlier, later), it)| (earlier.min(it), later.max(it)));
        Self(widened.or(self.0))
    }

    pub fn confirms(self, own: Duration, now: Time) -> bool {
        self.0.is_some_and(|(earlier, later)| {
            [earlier, later].iter().all(|it| own.abs_diff(*it + now) <= AGREEMENT)
        })
    }
}

/// Each end becomes a reading of the monotonic clock when this run first sees it.
pub struct Countdowns<K>(BTreeMap<(K, Duration), Time>);

impl<K> Default for Countdowns<K> {
    fn default() -> Self {
        Countdowns(BTreeMap::new())
    }
}

impl<K: Ord + Clone> Countdowns<K> {
    /// For an end that has just been chosen.
    pub fn start(&mut self, end: (K, Duration), deadline: Time) {
        self.0.insert(end, deadline);
    }

    /// Takes all the ends that there are now, and returns those that have come. They and `wall` count from 1970. Without
    /// `wall`, no new countdown begins.
    pub fn due(
        &mut self,
        ends: impl Iterator<Item = (K, Duration)>,
        wall: Option<Duration>,
        now: Time,
    ) -> BTreeSet<K> {
        let deadline = |end: (K, Duration)| {
            let new = wall.map(|wall| now.saturating_add(end.1.saturating_sub(wall)));
            self.0.get(&end).copied().or(new).map(|deadline| (end, deadline))
        };
        self.0 = ends.filter_map(deadline).collect();
        self.0.iter().filter(|(_, at)| **at <= now).map(|((key, _), _)| key.clone()).collect()
    }
}

/// One that has an end, among a cluster's users.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Credential {
    OldPassword(Verifier),
    Token(TokenId),
}

/// An agent counts for its members, by the machine's uptime. So a count outlasts their restarts, and its own.
impl Directory {
    fn ends(&self) -> impl Iterator<Item = (Credential, Duration)> {
        let passwords =
            self.users.overlaps().map(|(old, end)| (Credential::OldPassword(old), end.max(0) as u64));
        let tokens =
            self.users.gateway_tokens.values().filter_map(|it| Some((Credential::Token(it.id), it.expires?)));
        passwords.chain(tokens).map(|(credential, end)| (credential, Duration::from_secs(end)))
    }

    /// `None` unless they began in this boot. An earlier release's agent notes only when that was.
    fn countdowns(&self, boot: &str) -> Option<Countdowns<Credential>> {
        let (_, booted) = self.booted.as_ref().filter(|(noted, _)| noted == boot)?;
        let mut countdowns = Countdowns(self.deadlines.iter().cloned().collect());
        countdowns.due(self.ends(), Some(*booted), Time::ZERO);
        Some(countdowns)
    }

    /// Goes on with the counts in the `last` directory, and begins the others. `booted` is when this `boot` was, from 1970.
    /// Returns false if some count can't begin without that.
    pub fn count_down(&mut self, last: Option<&Directory>, boot: &str, booted: Option<Duration>) -> bool {
        let noted = last.and_then(|it| it.booted.as_ref()).filter(|(noted, _)| noted == boot);
        let (booted, has_ends) = (booted.or(noted.map(|(_, booted)| *booted)), self.ends().next().is_some());
        let mut countdowns = last.and_then(|it| it.countdowns(boot)).unwrap_or_default();
        countdowns.due(self.ends(), booted, Time::ZERO);
        self.booted = booted.filter(|_| has_ends).map(|booted| (boot.into(), booted));
        self.deadlines = countdowns.0.into_iter().collect();
        booted.is_some() || !has_ends
    }

    /// The credentials that have ended, or may have.
    pub fn ended(&self, boot: &str, uptime: Time) -> BTreeSet<Credential> {
        match self.countdowns(boot) {
            Some(mut countdowns) => countdowns.due(self.ends(), None, uptime),
            None => self.ends().map(|(credential, _)| credential).collect(),
        }
    }
}

impl Countdowns<Verifier> {
    /// The old passwords whose overlap is over.
    pub fn passwords_due<'a>(
        &mut self,
        users: impl IntoIterator<Item = &'a Users>,
        wall: Option<Duration>,
        now: Time,
    ) -> BTreeSet<Verifier> {
        let at = |second: i64| second.try_into().ok().map(Duration::from_secs);
        let ends = users.into_iter().flat_map(Users::overlaps).filter_map(|(old, end)| Some((old, at(end)?)));
        self.due(ends, wall, now)
    }
}

/// The old passwords that a gateway refuses before it is told to. An orchestrator that answers may still be unable to end them.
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
        if wall.is_none() {
            return users.overlaps().map(|(old, _)| old).collect();
        }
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

#[test]
fn only_most_keepers_together_overrule_the_orchestrators_clock() {
    let time = |own: u64, clocks: &[u64]| {
        let (mut witnesses, keepers) = (Witnesses::default(), ["a", "b", "c"]);
        for (keeper, clock) in keepers.iter().zip(clocks) {
            witnesses.note(keeper, Duration::from_secs(*clock), Time::ZERO);
        }
        let overruled = witnesses.majority(&keepers.into()).overrule(Duration::from_secs(own), Time::ZERO);
        overruled.map_or(own, |it| it.as_secs())
    };
    assert_eq!([0, 5000].map(|own| time(own, &[1000, 1000])), [1000, 1000]);
    assert_eq!(time(5000, &[5000, 1000, 1000]), 1000);
    assert_eq!([&[][..], &[0], &[9000], &[0, 1000], &[1000, 9000, 1001]].map(|it| time(1000, it)), [1000; 5]);
}

#[test]
fn neither_the_keepers_nor_the_orchestrator_alone_move_a_time_that_was_agreed() {
    let seconds = Duration::from_secs;
    let time = |own, keepers| {
        let majority =
            Majority(Some((seconds(keepers), seconds(keepers)))).with_running_time(Some(seconds(1000)));
        majority.overrule(seconds(own), Time::ZERO).map_or(own, |it| it.as_secs())
    };
    assert_eq!([time(1000, 9000), time(1000, 0), time(9000, 1000), time(0, 9000)], [1000; 4]);
    assert_eq!([time(9000, 9000), time(0, 0)], [9000, 0]);
}

#[test]
fn a_reading_that_was_held_up_sets_no_clock_back() {
    let (mut witnesses, seconds) = (Witnesses::default(), Duration::from_secs);
    let mut hear = |wall, now| {
        ["a", "b"].iter().for_each(|host| witnesses.note(host, seconds(wall), seconds(now)));
        witnesses.majority(&["a", "b"].into()).overrule(Duration::ZERO, seconds(now)).unwrap().as_secs()
    };
    assert_eq!([hear(1000, 0), hear(1001, 60), hear(1061, 61)], [1000, 1060, 1061]);
    assert_eq!([hear(500, 70), hear(505, 75)], [1070, 505]);
}

#[test]
fn an_agents_count_outlasts_a_jump_and_not_a_boot() {
    let token = crate::guests::GatewayToken { id: TokenId(1), users: BTreeSet::new(), expires: Some(1010) };
    let users =
        Users { gateway_tokens: BTreeMap::from([("app".into(), token)]).into(), ..overlapping_until_1010() };
    let publish = |last: Option<&Directory>, boot, booted: Option<u64>| {
        let mut directory = Directory { users: users.clone(), ..Directory::default() };
        let is_dated = directory.count_down(last, boot, booted.map(Duration::from_secs));
        assert_eq!(is_dated, directory.booted.is_some());
        directory
    };
    let ended =
        |it: &Directory, boot| [9, 10].map(|uptime| it.ended(boot, Duration::from_secs(uptime)).len());
    let first = publish(None, "first", Some(1000));
    for booted in [None, Some(0), Some(9000)] {
        assert_eq!(ended(&publish(Some(&first), "first", booted), "first"), [0, 2]);
    }
    assert_eq!(ended(&Directory { deadlines: Vec::new(), ..first.clone() }, "first"), [0, 2]);
    assert_eq!(ended(&first, "second"), [2, 2]);
    assert_eq!(ended(&publish(Some(&first), "second", None), "second"), [2, 2]);
    assert_eq!(ended(&publish(Some(&first), "second", Some(900)), "second"), [0, 0]);
}
