//! The rule for a node whose disk may be old.
//!
//! It stays out of Raft until it has a *floor*: a log position that covers every committed entry that
//! it may have forgotten. Then it takes entries again, but votes only for logs that reach the floor,
//! and doesn't stand until its own does. The floor comes from a leader that commits a fresh entry
//! without it, or from comparing logs in two rounds:
//!
//! 1. It learns the highest term from enough others to meet every majority. A candidate needs a
//!    majority in the term before its own, so no forgotten vote is more than one term higher.
//! 2. It moves enough others two terms up, which voids those votes and any acknowledgement still in
//!    flight. The best log among them is the floor.
//!
//! Voters that are empty, or know that their logs lost something, prove nothing. Nor does one of the logs that no
//! high-water mark vouches for, since any one of them may be an old copy. If the rest don't meet every majority, a
//! commit may be gone from every log, so there is no floor, and the quorum must be restarted.
//!
//! A disk that shows a sole voter may date from the group's first moments, and nothing that others say can prove that
//! it doesn't. So no comparison gives it a floor. It asks everyone that it has heard of, since a later quorum may take
//! it in. If anyone has a commit that it lacks, the disk is known to be old, and counts as one that has lost something.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Abstention;
use ebb_protocol::guard::Guard;
use ebb_protocol::{MemberId, Time};

use crate::log::{Integrity, LogPosition};
use crate::membership::{Membership, NodeId, member_of, members_of};
use crate::message::{LogSummary, Question};

const QUICKEST_REPEAT: Duration = Duration::from_millis(20);
const SLOWEST_REPEAT: Duration = Duration::from_millis(200);
const FIRST_WARNING: Duration = Duration::from_secs(3);

pub(crate) struct Rejoin {
    node: NodeId,
    nonce: u64,
    /// The newest membership that anyone has shown, and the index as of which they did.
    membership: Membership,
    membership_as_of: u64,
    /// Nodes that the membership may not name yet.
    callers: BTreeSet<MemberId>,
    /// Everyone that its log or its host has named.
    members: BTreeSet<MemberId>,
    replies: BTreeMap<MemberId, LogSummary>,
    highest_term: u64,
    /// Set once the first round is over.
    new_term: Option<u64>,
    floor: Option<LogPosition>,
    since: Time,
    ask_at: Time,
    warn_after: Duration,
    integrity: Integrity,
}

impl Rejoin {
    pub fn new(now: Time, nonce: u64, own: LogSummary) -> Self {
        Self {
            node: own.node,
            nonce,
            membership: own.membership,
            membership_as_of: own.applied.index,
            callers: BTreeSet::new(),
            members: BTreeSet::new(),
            replies: BTreeMap::new(),
            highest_term: own.term,
            new_term: None,
            floor: None,
            since: now,
            ask_at: now,
            warn_after: FIRST_WARNING,
            integrity: own.integrity,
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

    pub fn note_lost_writes(&mut self) {
        self.integrity = Integrity::Lost;
    }

    /// Adds these members to those that the next round asks.
    pub fn also_ask(&mut self, members: impl IntoIterator<Item = MemberId>) {
        self.callers.extend(members.into_iter().filter(|member| *member != member_of(self.node)));
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn note_members(&mut self, members: impl IntoIterator<Item = MemberId>) {
        self.members.extend(members);
        self.conclude();
    }

    fn is_sole_voter(&self) -> bool {
        self.membership.is_sole(self.node)
    }

    /// Whose summaries it needs.
    pub fn whom_to_ask(&self) -> BTreeSet<MemberId> {
        let mut whom_to_ask = members_of(self.membership.all_voters());
        whom_to_ask.extend(self.members.iter().filter(|_| self.is_sole_voter()));
        whom_to_ask.remove(&member_of(self.node));
        whom_to_ask
    }

    /// Asking goes on after there is a floor, as a later reply can lower it: the best log at first
    /// may end in an entry that was never committed, on a node that has died since.
    pub fn questions(&mut self, now: Time, last_resort: &str) -> Vec<(MemberId, Question)> {
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ((now - self.since) / 8).clamp(QUICKEST_REPEAT, SLOWEST_REPEAT);
        self.warn_if_stuck(now, last_resort);
        let least_term = self.new_term.unwrap_or(0);
        let question =
            Question { nonce: self.nonce, least_term, wants_vouch: self.floor.is_none(), claimed: 0 };
        let mut asked = self.whom_to_ask();
        asked.append(&mut self.callers);
        asked.into_iter().map(|member| (member, question)).collect()
    }

    fn warn_if_stuck(&mut self, now: Time, last_resort: &str) {
        if self.floor.is_none() && now - self.since >= self.warn_after {
            self.warn_after *= 4;
            let silent: Vec<u32> = self.silent().iter().map(|member| member.0).collect();
            tracing::warn!(
                ?silent,
                suspects_old_disk = self.suspects_old_disk(),
                "this node can't vote until more members confirm its log; start them, or if they are \
                 gone for good, see `{last_resort}`"
            );
        }
    }

    fn silent(&self) -> BTreeSet<MemberId> {
        self.whom_to_ask().into_iter().filter(|member| !self.replies.contains_key(member)).collect()
    }

    fn has_heard_everyone(&self) -> bool {
        !self.whom_to_ask().is_empty() && self.silent().is_empty()
    }

    /// `None` if the answers so far are enough.
    pub fn abstention(&self) -> Option<Abstention> {
        if self.floor.is_some() || self.is_proved(1, |_| true) {
            return None;
        }
        let silent = self.silent();
        let may_be_proved = match self.is_sole_voter() {
            true => !self.has_heard_everyone(),
            false => self.membership.voters.is_empty() || self.have_enough_logs(1, |_| true, &silent),
        };
        Some(if may_be_proved { Abstention::Awaits(silent) } else { Abstention::Unprovable })
    }

    /// It has waited for a while, though the logs that answered would be enough if none were an old copy.
    pub fn suspects_old_disk(&self) -> bool {
        let is_overdue = self.warn_after > FIRST_WARNING && self.floor.is_none();
        let would_do = match self.is_sole_voter() {
            true => self.integrity != Integrity::Lost && self.has_heard_everyone(),
            false => self.is_proved(0, |_| true),
        };
        is_overdue && would_do && !self.is_proved(1, |_| true)
    }

    pub fn vouched(&mut self, nonce: u64, fresh: LogPosition) {
        if nonce == self.nonce && self.floor.is_none() {
            self.floor = Some(fresh);
            self.new_term = None;
        }
    }

    pub fn hear(&mut self, nonce: u64, summary: LogSummary) {
        let was_vouched_for = self.floor.is_some() && self.new_term.is_none();
        if nonce != self.nonce || was_vouched_for {
            return;
        }
        if summary.applied.index > self.membership_as_of {
            if summary.membership != self.membership {
                if self.floor.is_some() {
                    return;
                }
                self.membership = summary.membership.clone();
                self.new_term = None;
                self.ask_at = self.since;
            }
            self.membership_as_of = summary.applied.index;
        }
        self.highest_term = self.highest_term.max(summary.term);
        self.replies.insert(member_of(summary.node), summary);
        self.conclude();
    }

    fn conclude(&mut self) {
        if self.new_term.is_none() && self.meet_every_majority(|_| true) {
            self.new_term = Some(self.highest_term + 2);
            self.ask_at = self.since;
        }
        let Some(new_term) = self.new_term else { return };
        let positions = self.replies.values().map(|summary| summary.last).chain([LogPosition::default()]);
        let floors = positions.filter(|floor| {
            self.meet_every_majority(|summary| summary.term >= new_term && summary.last <= *floor)
        });
        self.floor = floors.chain(self.floor).min();
    }

    fn meet_every_majority(&self, counts: impl Fn(&LogSummary) -> bool) -> bool {
        self.is_proved(1, counts)
    }

    /// Whether the replies that count cover every commit, even if `old_disks` of the unconfirmed logs are old copies.
    fn is_proved(&self, old_disks: usize, counts: impl Fn(&LogSummary) -> bool) -> bool {
        let must_wait = self.is_sole_voter() && Guard::SoleVoterWaits.holds();
        !must_wait && self.have_enough_logs(old_disks, counts, &BTreeSet::new())
    }

    /// The logs of `presumed` are taken to be whole.
    fn have_enough_logs(
        &self,
        old_disks: usize,
        counts: impl Fn(&LogSummary) -> bool,
        presumed: &BTreeSet<MemberId>,
    ) -> bool {
        let integrity_of = |voter: &NodeId| match self.replies.get(&member_of(*voter)) {
            _ if *voter == self.node => Some(self.integrity),
            _ if presumed.contains(&member_of(*voter)) => Some(Integrity::Whole),
            Some(summary) if summary.node == *voter && !summary.is_empty() && counts(summary) => {
                let is_old = summary.misses_own_commit(self.membership_as_of);
                Some(if is_old { Integrity::Lost } else { summary.integrity })
            }
            _ => None,
        };
        let meets = |voters: &BTreeSet<NodeId>| {
            let count = |wanted| voters.iter().filter(|voter| integrity_of(voter) == Some(wanted)).count();
            // A set of one is the seed's, in a change to a full set. No second log could ever confirm it.
            let may_be_old = voters.len() > 1 && Guard::OldVoterIsDiscounted.holds();
            let unconfirmed =
                count(Integrity::Unconfirmed).saturating_sub(if may_be_old { old_disks } else { 0 });
            let lost = if Guard::DamagedMajorityWaits.holds() { 0 } else { count(Integrity::Lost) };
            count(Integrity::Whole) + unconfirmed + lost >= voters.len().div_ceil(2)
        };
        !self.membership.voters.is_empty()
            && meets(&self.membership.voters)
            && meets(&self.membership.outgoing)
    }
}
