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
//! mark vouches for, since any one of them may be an old copy. If the rest don't meet every majority, a commit may
//! be gone from every log, so there is no floor, and the quorum must be restarted.
//!
//! A disk that shows a sole voter may date from the cluster's first moments. It names no one to ask, so
//! every member must answer, as must the voters of a larger quorum that any of their hosts names.
//! The floor is the latest entry that any of them knows to be committed. There is
//! none if its own log or any member's host names another voter, and that voter's log is gone, or if
//! any member holds something that only a larger quorum could have brought about. If anyone has a commit that such
//! a disk lacks, the disk is known to be old, and counts as one that has lost something.
//!
//! One zone may stay silent, if every member of the others answers with no log, on the disk that it registered with.
//! A larger quorum had a voter in a third zone, whose disk would have to be a second old copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Abstention;
use ebb_protocol::guard::Guard;
use ebb_protocol::{MemberId, Time};

use crate::log::{Integrity, LogPosition};
use crate::membership::{Membership, NodeId, member_of, members_of};
use crate::message::{LogSummary, Question};
use crate::{Machine, Residence};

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
    /// All of the cluster's members, once the host has said who they are.
    members: Option<BTreeSet<MemberId>>,
    replies: BTreeMap<MemberId, LogSummary>,
    highest_term: u64,
    /// Set once the first round is over.
    new_term: Option<u64>,
    floor: Option<LogPosition>,
    since: Time,
    ask_at: Time,
    warn_after: Duration,
    integrity: Integrity,
    /// Every voter that its own log proposes, or that any member's host has heard of.
    named_voters: BTreeSet<MemberId>,
    /// Those that a list names beside other voters. One that is named alone may be a seed that never ran.
    later_voters: BTreeSet<MemberId>,
    /// Some member has shown that the quorum once had more than one voter.
    has_grown: bool,
    /// As a sole voter's own log has them.
    residences: BTreeMap<MemberId, Residence>,
}

impl Rejoin {
    pub fn new(now: Time, nonce: u64, own: LogSummary, proposed_voters: &[NodeId]) -> Self {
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
            integrity: own.integrity,
            named_voters: members_of(proposed_voters),
            later_voters: BTreeSet::new(),
            has_grown: false,
            residences: BTreeMap::new(),
        }
    }

    pub fn with_residences(self, residences: BTreeMap<MemberId, Residence>) -> Self {
        Self { residences, ..self }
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

    /// Learns whom a sole voter must hear from. An orchestrator that has lost its store lists only the members on
    /// hosts that are up, and names no coordinator until it has rebuilt the store. A new cluster's first list may have
    /// only the seed.
    pub fn read_directory<M: Machine>(
        &mut self,
        listed: BTreeSet<MemberId>,
        voters: &BTreeSet<MemberId>,
        has_grown: bool,
        machine: &M,
    ) {
        self.note_voters(voters);
        self.has_grown |= has_grown;
        let known = BTreeSet::from_iter(listed.iter().copied().chain(machine.members()));
        let may_be_complete =
            !voters.is_empty() && listed.contains(&member_of(self.node)) && known.len() >= M::FEWEST_MEMBERS;
        if !may_be_complete && Guard::SettledDirectory.holds() {
            return;
        }
        // Even then a list may be partial, so no member that was ever known is taken off.
        let members = self.members.get_or_insert_default();
        members.extend(machine.members());
        if !Guard::EveryKnownMember.holds() {
            members.clear();
        }
        members.extend(listed);
        self.conclude();
    }

    fn note_voters(&mut self, voters: &BTreeSet<MemberId>) {
        self.named_voters.extend(voters);
        if voters.len() > 1 {
            self.later_voters.extend(voters);
        }
    }

    fn is_sole_voter(&self) -> bool {
        self.membership.is_sole(self.node)
    }

    /// Whose summaries it needs.
    pub fn whom_to_ask(&self) -> BTreeSet<MemberId> {
        let mut whom_to_ask = members_of(self.membership.all_voters());
        whom_to_ask.extend(self.members.iter().flatten().filter(|_| self.is_sole_voter()));
        // Its own host's list may lack them. Once the quorum is known to have grown, no answers confirm it anyway.
        whom_to_ask.extend(self.later_voters.iter().filter(|_| self.is_sole_voter() && !self.has_grown));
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

    /// `None` if the answers so far are enough.
    pub fn abstention(&self) -> Option<Abstention> {
        if self.floor.is_some() || self.is_proved(1, |_| true) {
            return None;
        }
        let silent = self.silent();
        let may_be_proved = match self.is_sole_voter() {
            true => !silent.is_empty() || self.members.is_none(),
            false => self.membership.voters.is_empty() || self.have_enough_logs(1, |_| true, &silent),
        };
        Some(if may_be_proved { Abstention::Awaits(silent) } else { Abstention::Unprovable })
    }

    /// It has waited for a while, though the logs that answered would be enough if none were an old copy.
    pub fn suspects_old_disk(&self) -> bool {
        let is_overdue = self.warn_after > FIRST_WARNING && self.floor.is_none();
        is_overdue && self.is_proved(0, |_| true) && !self.is_proved(1, |_| true)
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
        self.note_voters(&summary.named_voters);
        self.has_grown |= summary.has_grown;
        self.replies.insert(member_of(summary.node), summary);
        self.conclude();
    }

    fn conclude(&mut self) {
        if self.new_term.is_none() && self.meet_every_majority(|_| true) {
            self.new_term = Some(self.highest_term + 2);
            self.ask_at = self.since;
        }
        let Some(new_term) = self.new_term else { return };
        let is_alone = self.is_sole_voter();
        let vouches_for = |summary: &LogSummary| if is_alone { summary.applied } else { summary.last };
        let positions = self.replies.values().map(vouches_for).chain([LogPosition::default()]);
        let floors = positions.filter(|floor| {
            self.meet_every_majority(|summary| summary.term >= new_term && vouches_for(summary) <= *floor)
        });
        self.floor = floors.chain(self.floor).min();
    }

    fn meet_every_majority(&self, counts: impl Fn(&LogSummary) -> bool) -> bool {
        self.is_proved(1, counts)
    }

    /// Whether the replies that count cover every commit, even if `old_disks` of the unconfirmed logs are old copies.
    fn is_proved(&self, old_disks: usize, counts: impl Fn(&LogSummary) -> bool) -> bool {
        if self.is_sole_voter() {
            self.is_still_sole_voter(old_disks, counts)
        } else {
            self.have_enough_logs(old_disks, counts, &BTreeSet::new())
        }
    }

    fn is_still_sole_voter(&self, old_disks: usize, counts: impl Fn(&LogSummary) -> bool) -> bool {
        let has_answered =
            |member| self.replies.get(member).is_some_and(|summary| summary.is_empty() || counts(summary));
        let may_have_known_more = |(member, summary): (&MemberId, &LogSummary)| {
            summary.integrity == Integrity::Lost || (summary.is_empty() && self.named_voters.contains(member))
        };
        let has_lost_writes = self.integrity == Integrity::Lost && Guard::DamagedMajorityWaits.holds();
        let is_evidence_gone = old_disks > 0
            && (self.has_grown || self.replies.iter().any(may_have_known_more))
            && Guard::LostVotersStopSeed.holds();
        !has_lost_writes
            && !is_evidence_gone
            && self.members.is_some()
            && (self.whom_to_ask().iter().all(has_answered) || self.has_called_no_one())
    }

    /// Whether nothing speaks of another voter, and only one zone has members that may have been one.
    fn has_called_no_one(&self) -> bool {
        let is_untouched = |member: &MemberId| {
            let registered = self.residences.get(member).and_then(|it| it.disk);
            self.replies
                .get(member)
                .is_some_and(|summary| summary.disk.is_some() && summary.disk == registered)
        };
        let others = self.whom_to_ask().into_iter().filter(|member| !is_untouched(member));
        let zones: Option<BTreeSet<_>> =
            others.map(|member| Some(&self.residences.get(&member)?.zone)).collect();
        zones.is_some_and(|zones| zones.len() <= 1)
            && self.replies.values().all(LogSummary::is_empty)
            && self.named_voters.iter().all(|voter| *voter == member_of(self.node))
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
