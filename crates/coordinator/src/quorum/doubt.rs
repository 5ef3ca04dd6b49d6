//! The rule for a coordinator whose disk may be old.
//!
//! It stays out of Raft until it has a *floor*: a log position that covers every committed entry that
//! it may have forgotten. Then it takes entries again, but votes only for logs that reach the floor,
//! and doesn't stand until its own does. The floor comes from a leader that commits a fresh entry
//! without it, or from comparing notes in two rounds:
//!
//! 1. It learns the highest term from enough others to meet every majority. A candidate needs a
//!    majority in the term before its own, so no forgotten vote is more than one term higher.
//! 2. It moves enough others two terms up, which voids those votes and any acknowledgement still in
//!    flight. The best log among them is the floor.
//!
//! Voters that are empty, or know that their logs lost something, prove nothing. If they are a majority, a
//! commit may be gone from every log, so there is no floor and only `ebb recover` goes on.
//!
//! A disk that shows a sole voter may date from the cluster's first moments. It names no one to ask, so
//! every member must answer, and the floor is the latest entry that any of them knows to be committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::guard::Guard;
use ebb_protocol::{MemberId, Time};

use super::log::LogPosition;
use super::membership::{Membership, NodeId, member_of, members_of};
use super::message::{Notes, Question};

const QUICKEST_REPEAT: Duration = Duration::from_millis(20);
const SLOWEST_REPEAT: Duration = Duration::from_millis(200);
const FIRST_WARNING: Duration = Duration::from_secs(3);

pub(super) struct Doubt {
    node: NodeId,
    nonce: u64,
    /// The newest membership that anyone has shown, and the index as of which they did.
    membership: Membership,
    membership_as_of: u64,
    /// Coordinators that the membership may not name yet.
    callers: BTreeSet<MemberId>,
    /// All of the cluster's members, once the host has said who they are.
    members: Option<BTreeSet<MemberId>>,
    replies: BTreeMap<MemberId, Notes>,
    highest_term: u64,
    /// Set once the first round is over.
    new_term: Option<u64>,
    floor: Option<LogPosition>,
    since: Time,
    ask_at: Time,
    warn_after: Duration,
    forgetful: bool,
}

impl Doubt {
    pub fn new(now: Time, nonce: u64, own: Notes) -> Self {
        Self {
            node: own.node,
            nonce,
            membership: own.membership,
            membership_as_of: own.applied.index,
            callers: BTreeSet::new(),
            members: None,
            replies: BTreeMap::new(),
            highest_term: own.term,
            new_term: None,
            floor: None,
            since: now,
            ask_at: now,
            warn_after: FIRST_WARNING,
            forgetful: own.forgetful,
        }
    }

    pub fn floor(&self) -> Option<LogPosition> {
        self.floor
    }

    /// The term to be in before taking part.
    pub fn least_term(&self) -> u64 {
        self.floor.map_or(0, |floor| self.new_term.unwrap_or(floor.term))
    }

    pub fn deadline(&self) -> Time {
        self.ask_at
    }

    pub fn called_by(&mut self, member: MemberId) {
        self.callers.insert(member);
    }

    /// None is ever taken off: an orchestrator that has lost its store lists only those on the hosts that are up.
    pub fn add_members(&mut self, members: impl Iterator<Item = MemberId>) {
        self.members.get_or_insert_default().extend(members);
        self.conclude();
    }

    fn is_sole_voter(&self) -> bool {
        self.membership.all_voters().eq([&self.node])
    }

    /// Whose notes it needs.
    pub fn audience(&self) -> BTreeSet<MemberId> {
        let mut audience = members_of(self.membership.all_voters());
        audience.extend(self.members.iter().flatten().filter(|_| self.is_sole_voter()));
        audience.remove(&member_of(self.node));
        audience
    }

    /// Asking goes on after there is a floor, as a later reply can lower it: the best log at first
    /// may end in an entry that was never committed, on a coordinator that has died since.
    pub fn questions(&mut self, now: Time) -> Vec<(MemberId, Question)> {
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ((now - self.since) / 8).clamp(QUICKEST_REPEAT, SLOWEST_REPEAT);
        self.warn_if_stuck(now);
        let least_term = self.new_term.unwrap_or(0);
        let question = Question { nonce: self.nonce, least_term, wants_vouch: self.floor.is_none() };
        let mut asked = self.audience();
        asked.append(&mut self.callers);
        asked.into_iter().map(|member| (member, question)).collect()
    }

    fn warn_if_stuck(&mut self, now: Time) {
        if self.floor.is_none() && now - self.since >= self.warn_after {
            self.warn_after *= 4;
            let silent = self.audience().into_iter().filter(|member| !self.replies.contains_key(member));
            let silent: Vec<u32> = silent.map(|member| member.0).collect();
            tracing::warn!(
                ?silent,
                "this coordinator can't vote until more members confirm its log; start them, or if they are \
                 gone for good, see `ebb recover`"
            );
        }
    }

    pub fn vouched(&mut self, nonce: u64, fresh: LogPosition) {
        if nonce == self.nonce && self.floor.is_none() {
            self.floor = Some(fresh);
            self.new_term = None;
        }
    }

    pub fn hear(&mut self, nonce: u64, notes: Notes) {
        let was_vouched_for = self.floor.is_some() && self.new_term.is_none();
        if nonce != self.nonce || was_vouched_for {
            return;
        }
        if notes.applied.index > self.membership_as_of {
            if notes.membership != self.membership {
                if self.floor.is_some() {
                    return;
                }
                self.membership = notes.membership.clone();
                self.new_term = None;
                self.ask_at = self.since;
            }
            self.membership_as_of = notes.applied.index;
        }
        self.highest_term = self.highest_term.max(notes.term);
        self.replies.insert(member_of(notes.node), notes);
        self.conclude();
    }

    fn conclude(&mut self) {
        if self.new_term.is_none() && self.meet_every_majority(|_| true) {
            self.new_term = Some(self.highest_term + 2);
            self.ask_at = self.since;
        }
        let Some(new_term) = self.new_term else { return };
        let is_alone = self.is_sole_voter();
        let vouches_for = |notes: &Notes| if is_alone { notes.applied } else { notes.last };
        let positions = self.replies.values().map(vouches_for).chain([LogPosition::default()]);
        let floors = positions.filter(|floor| {
            self.meet_every_majority(|notes| notes.term >= new_term && vouches_for(notes) <= *floor)
        });
        self.floor = floors.chain(self.floor).min();
    }

    fn meet_every_majority(&self, counts: impl Fn(&Notes) -> bool) -> bool {
        if self.is_sole_voter() {
            let has_answered =
                |member| self.replies.get(member).is_some_and(|notes| notes.is_empty() || counts(notes));
            let may_have_lost_a_commit = self.forgetful && Guard::DamagedMajorityWaits.holds();
            return !may_have_lost_a_commit
                && self.members.is_some()
                && self.audience().iter().all(has_answered);
        }
        let meets = |voters: &BTreeSet<NodeId>| {
            let (mut silent, mut witnesses) = (0, 0);
            let own_log = usize::from(voters.contains(&self.node) && !self.forgetful);
            for &voter in voters.iter().filter(|voter| **voter != self.node) {
                match self.replies.get(&member_of(voter)) {
                    _ if member_of(voter) == member_of(self.node) => {}
                    Some(notes) if notes.node != voter || notes.is_empty() => {}
                    Some(notes) if counts(notes) => witnesses += usize::from(!notes.forgetful),
                    _ => silent += 1,
                }
            }
            // Once all have answered, its own log counts too, unless it is known to have lost something.
            let needed = voters.len().div_ceil(2);
            let are_enough_left = witnesses + own_log >= needed || !Guard::DamagedMajorityWaits.holds();
            witnesses >= needed || (silent == 0 && are_enough_left)
        };
        !self.membership.voters.is_empty()
            && meets(&self.membership.voters)
            && meets(&self.membership.outgoing)
    }
}
