//! How a member renews its [lease](ebb_protocol::lease). It needs no coordinators.
//!
//! It either *polls* everyone itself, and counts from the poll's start once most have answered, or takes over what is left
//! of another member's lease, counted from when it asked. Usually one member polls, which the map names, and the rest
//! ask that one. So a renewal costs four messages a member.
//!
//! If that brings nothing, a few members poll, spread over the order of ids, and the rest ask those and a few others. A
//! member that hears from nobody before it in that order polls too. Each then stays with the way that worked.
//!
//! A member whose commits go unrecorded renews at once, with a *warning*. It stops serving until a poll has carried that to
//! most of the cluster. Otherwise three replicas that are cut off could serve for the rest of their leases, with nobody
//! else to know how far they got.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::guard::Guard;
use ebb_protocol::lease::{LEASE, Revoked, Weights};
use ebb_protocol::{BootId, MemberId, Time};
use serde::{Deserialize, Serialize};

const RENEW_AT_AGE: Duration = Duration::from_secs(5);
/// An older lease is renewed before it is passed on, so that a chain of members doesn't add up their ages.
const SHARE_UP_TO_AGE: Duration = Duration::from_millis(2500);
const RESEND: Duration = Duration::from_millis(500);
/// The gap between resends until a new process first hears from its source. Clients wait for that, and addresses are
/// changing.
const FIRST_RESEND: Duration = Duration::from_millis(40);
/// How long the usual way is tried alone, and how much longer until a member that hears nobody polls.
const PATIENCE: Duration = Duration::from_millis(1500);
/// How long to wait before a poll if the source answers, but has no lease yet. After a restart of every pod, more polls
/// would only slow it.
const PATIENCE_WITH_A_POLL: Duration = Duration::from_secs(8);
/// How long a member serves before its warning has reached most. With the age of the last record, a slow commit and
/// [`ebb_protocol::control::COMMITS_LAG_AFTER`], this makes 5 s.
const WARN_WITHIN: Duration = Duration::from_millis(650);
const PATIENCE_WITH_A_WARNING: Duration = Duration::from_millis(200);
/// Members lose a leader within about this long of each other, and one poll warns for them all.
const SHARE_WARNING_UP_TO_AGE: Duration = Duration::from_millis(500);
/// These many at the head of the order poll when the usual way fails, and so does each whose place is a power of two.
const FIRST_POLLERS: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaseMessage {
    Ask {
        /// When the question was sent, on the asker's clock.
        at: Time,
        /// The asker wants the receiver's own lease, and waits for a fresh one. Otherwise any answer will do.
        wants_fresh: bool,
        /// Commits go unrecorded, the asker's or those of a member that has asked it.
        warns: bool,
    },
    Grant {
        boot: BootId,
        at: Time,
        /// What is left of the grantor's own lease.
        left: Duration,
        /// The age of the last warning that the grantor knows to have reached most members.
        warning_age: Option<Duration>,
        revoked: Revoked,
    },
}

struct Renewal {
    /// Only grants that were asked for since then count.
    since: Time,
    /// When it first went beyond the usual way, or is to.
    widens_at: Time,
    resend_at: Time,
    grantors: BTreeSet<MemberId>,
    weight: u64,
    warns: bool,
}

pub(crate) struct Lease {
    me: MemberId,
    boot: BootId,
    weights: Weights,
    until: Time,
    pub revoked: Revoked,
    /// Since when its commits have gone unrecorded.
    unrecorded_since: Option<Time>,
    /// When the last poll began that is known to have warned most.
    warned_at: Option<Time>,
    /// Another member wants a warning that is no older than this.
    warning_wanted: Option<Time>,
    /// Whom the map names.
    gatherer: Option<MemberId>,
    /// Whom it asks first. If that is itself, it polls.
    source: MemberId,
    renewal: Option<Renewal>,
    /// The members that wait for this lease to be renewed.
    waiting: BTreeMap<MemberId, (BootId, Time)>,
    pub outbox: Vec<(MemberId, LeaseMessage)>,
}

impl Lease {
    pub fn new(me: MemberId, boot: BootId) -> Self {
        let (weights, until, revoked, gatherer, renewal, waiting, outbox) = Default::default();
        Self {
            me,
            boot,
            weights,
            until,
            revoked,
            unrecorded_since: None,
            warned_at: None,
            warning_wanted: None,
            gatherer,
            source: me,
            renewal,
            waiting,
            outbox,
        }
    }

    /// Where nobody has weight, no recovery can count on a lease either.
    pub fn holds(&self, now: Time) -> bool {
        let is_overdue = self.unwarned_since().is_some_and(|since| now >= since + WARN_WITHIN);
        now < self.until && !(is_overdue && Guard::UnrecordedCommitsAreKnown.holds())
            || self.weights.is_empty()
    }

    fn unwarned_since(&self) -> Option<Time> {
        // An age that another member reports is overstated by the round trip.
        let is_covered = |since| self.warned_at.is_some_and(|at| at + 2 * SHARE_WARNING_UP_TO_AGE >= since);
        self.unrecorded_since.filter(|since| !is_covered(*since))
    }

    fn must_warn(&self) -> bool {
        self.unwarned_since().is_some() || self.warning_wanted > self.warned_at
    }

    pub fn weights(&self) -> &Weights {
        &self.weights
    }

    fn is_older_than(&self, age: Duration, now: Time) -> bool {
        self.until + age <= now + LEASE
    }

    /// Call this after each update of the map, with the weights if they may have changed.
    pub fn follow_map(&mut self, now: Time, weights: Option<Weights>, gatherer: Option<MemberId>) {
        if let Some(weights) = weights {
            self.weights = weights;
            if let Some(renewal) = &mut self.renewal {
                renewal.weight = renewal.grantors.iter().map(|member| self.weights.of(*member)).sum();
            }
        }
        if let Some(gatherer) = gatherer.filter(|_| self.gatherer != gatherer) {
            (self.gatherer, self.source) = (Some(gatherer), gatherer);
            self.renewal.iter_mut().for_each(|renewal| renewal.resend_at = now);
        }
        self.tick(now);
    }

    pub fn tick(&mut self, now: Time) {
        self.renew(now, self.unrecorded_since.is_some());
    }

    /// Due with each heartbeat.
    pub fn renew(&mut self, now: Time, is_unrecorded: bool) {
        self.unrecorded_since = is_unrecorded.then(|| self.unrecorded_since.unwrap_or(now));
        if self.renewal.is_some() || self.is_older_than(RENEW_AT_AGE, now) || self.must_warn() {
            self.ask_around(now);
        }
    }

    fn ask_around(&mut self, now: Time) {
        if self.weights.is_empty() {
            return;
        }
        let (me, weight, warns) = (self.me, self.weights.of(self.me), self.must_warn());
        let start = |widens_at| Renewal {
            since: now,
            widens_at,
            resend_at: now,
            grantors: [me].into(),
            weight,
            warns,
        };
        let patience = if warns { PATIENCE_WITH_A_WARNING } else { PATIENCE };
        let renewal = self.renewal.get_or_insert_with(|| start(now + patience));
        if now >= renewal.since + LEASE / 2 || warns != renewal.warns {
            *renewal = start(renewal.widens_at.min(now + patience));
        }
        if now >= renewal.resend_at {
            let is_first = self.until.is_zero() && !renewal.grantors.contains(&self.source);
            let usual = if is_first { FIRST_RESEND } else { RESEND.min(patience) };
            renewal.resend_at = now + if now < renewal.widens_at { usual } else { RESEND };
            self.whom_to_ask(now).into_iter().for_each(|asked| self.ask(now, asked));
        }
        self.count_poll(now);
    }

    /// The members to ask now, each with whether it is to answer with a fresh lease of its own.
    fn whom_to_ask(&self, now: Time) -> BTreeMap<MemberId, bool> {
        let Some(Renewal { widens_at, grantors, warns, .. }) = &self.renewal else { return BTreeMap::new() };
        let source = Some(self.source).filter(|source| *source != self.me);
        if let Some(source) = source.filter(|_| now < *widens_at) {
            return [(source, true)].into();
        }
        let is_poller = |place: usize| place < FIRST_POLLERS || place.is_power_of_two();
        let own_place = self.weights.members().take_while(|member| *member < self.me).count();
        let is_first = now >= *widens_at + PATIENCE && grantors.first() == Some(&self.me);
        let polls = source.is_none() || is_poller(own_place) || is_first;
        let is_wanted = |(place, member): &(usize, MemberId)| match polls {
            true => !grantors.contains(member) || is_poller(*place),
            false => is_poller(*place) || own_place.saturating_sub(*place).is_power_of_two(),
        };
        // Those that still have a leader carry a warning on only if they are asked to.
        let is_to_warn =
            |place, member| *warns && !polls && (is_poller(place) || grantors.first() == Some(&member));
        let wanted = self.weights.members().enumerate().filter(is_wanted);
        let wanted = wanted.map(|(place, member)| (member, is_to_warn(place, member)));
        source
            .map(|it| (it, false))
            .into_iter()
            .chain(wanted)
            .filter(|(member, _)| *member != self.me)
            .collect()
    }

    fn ask(&mut self, now: Time, (member, wants_fresh): (MemberId, bool)) {
        let warns = self.renewal.as_ref().is_some_and(|renewal| renewal.warns);
        self.outbox.push((member, LeaseMessage::Ask { at: now, wants_fresh, warns }));
    }

    fn is_patient(&self, now: Time) -> bool {
        self.renewal.as_ref().is_some_and(|renewal| now < renewal.widens_at)
    }

    fn grant(&mut self, now: Time, member: MemberId, (boot, at): (BootId, Time)) {
        let (left, revoked) = (self.until.saturating_sub(now), self.revoked.clone());
        let warning_age = self.warned_at.map(|at| now.saturating_sub(at));
        self.outbox.push((member, LeaseMessage::Grant { boot, at, left, warning_age, revoked }));
    }

    /// `boot` is the sender's.
    pub fn receive(&mut self, now: Time, from: MemberId, boot: BootId, message: LeaseMessage) {
        if let LeaseMessage::Ask { wants_fresh: true, warns: true, .. } = message {
            self.warning_wanted = Some(now.saturating_sub(SHARE_WARNING_UP_TO_AGE));
        }
        let is_stale = self.is_older_than(SHARE_UP_TO_AGE, now) || self.must_warn();
        match message {
            LeaseMessage::Ask { at, wants_fresh: true, .. } if is_stale => {
                self.waiting.insert(from, (boot, at));
                // It may have started after this poll did.
                let is_missed = self.renewal.as_ref().is_some_and(|it| !it.grantors.contains(&from));
                if !self.holds(now) {
                    self.grant(now, from, (boot, at));
                    if is_missed && self.source == self.me {
                        self.ask(now, (from, false));
                    }
                }
                self.ask_around(now);
            }
            LeaseMessage::Ask { at, .. } => {
                self.grant(now, from, (boot, at));
                // The source polls, and may have started after it was asked.
                let is_missed = self.renewal.as_ref().is_some_and(|it| !it.grantors.contains(&from));
                if from == self.source && is_missed && !self.holds(now) {
                    self.ask(now, (from, true));
                }
            }
            LeaseMessage::Grant { boot, at, left, warning_age, revoked } if boot == self.boot => {
                self.warned_at = self.warned_at.max(warning_age.and_then(|age| at.checked_sub(age)));
                if Guard::GrantsCarryRevocations.holds() {
                    self.revoked.add(&revoked);
                }
                if let Some(renewal) = self.renewal.as_mut().filter(|renewal| at >= renewal.since)
                    && renewal.grantors.insert(from)
                {
                    renewal.weight += self.weights.of(from);
                }
                self.count_poll(now);
                if !left.is_zero() {
                    self.extend(now, at + left, from);
                } else if from == self.source && self.is_patient(now) {
                    self.renewal.iter_mut().for_each(|it| it.widens_at = it.since + PATIENCE_WITH_A_POLL);
                }
            }
            LeaseMessage::Grant { .. } => {}
        }
    }

    fn count_poll(&mut self, now: Time) {
        if let Some(poll) = self.renewal.take_if(|renewal| self.weights.is_over_half(renewal.weight)) {
            self.warned_at = self.warned_at.max(poll.warns.then_some(poll.since));
            // Where one other member makes it most, that one has been the source all along.
            self.extend(now, poll.since + LEASE, if now < poll.widens_at { self.source } else { self.me });
        }
    }

    fn extend(&mut self, now: Time, until: Time, source: MemberId) {
        if until <= self.until {
            return;
        }
        self.until = until;
        if !self.is_older_than(RENEW_AT_AGE, now) {
            self.renewal = None;
            self.source = if self.gatherer == Some(self.me) { self.me } else { source };
        }
        std::mem::take(&mut self.waiting).into_iter().for_each(|(member, ask)| self.grant(now, member, ask));
    }
}

#[cfg(test)]
mod tests;
