//! Resumes a quorum in which most voters have sound logs, and only lack the proof that none is old.
//!
//! That is what a power cut leaves of three voters while one machine is away. A commit may be on that machine alone, and
//! no timer tells a dead machine from a late one. So the rest wait until it returns, or a person gives it up. The best
//! log then goes on in a new lineage, with the same seats. The machine must bear a lost commit, or notice it.
//!
//! A node may be cut off just as it resumes. So it first *claims* its lineage with the other voters. A later restart then
//! takes a higher one, and they hold no election with a voter that was given up, should it return meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Abstention;
use ebb_protocol::guard::Guard;
use ebb_protocol::{Lineage, MemberId, Time, lineage};
use rand::Rng;

use crate::log::{Integrity, LogPosition};
use crate::membership::{Membership, NodeId, member_of, members_of};
use crate::message::{Body, LogSummary, Question};
use crate::rejoin::Rejoin;
use crate::{Machine, Quorum, Respondent};

/// A member that hasn't answered for this long may have gone again.
const REPLY_LASTS: Duration = Duration::from_secs(3);
/// Longer than an election takes.
const ASK_IN_RETURN_AFTER: Duration = Duration::from_secs(2);

/// What a node with no leader has lately heard of the others' logs.
#[derive(Default)]
pub(crate) struct Survey<M> {
    replies: BTreeMap<MemberId, (Time, LogSummary)>,
    /// What this node would go on from, while the voters' logs allow that.
    machine: Option<(LogPosition, M)>,
    /// They are asked only then, since each must start a node to answer.
    witnesses: BTreeSet<MemberId>,
    /// What keeps the quorum from resuming, besides voters that may yet return.
    pub obstacle: Option<Abstention>,
    /// The highest, by any node.
    pub claimed: Lineage,
}

impl<M> Survey<M> {
    pub fn hear(&mut self, now: Time, summary: LogSummary) {
        self.replies.insert(member_of(summary.node), (now, summary));
    }
}

impl<M: Machine> Quorum<M> {
    pub(crate) fn hear_claim(&mut self, claim: Lineage) {
        if claim > self.node.lineage && Guard::LineagesAreClaimed.holds() {
            self.survey.claimed = self.survey.claimed.max(claim);
            self.barred.extend(self.given_up.keys());
        }
    }

    /// Once this lineage has a leader again.
    pub(crate) fn drop_claims(&mut self) {
        (self.survey.claimed, self.own_claim, self.barred) = Default::default();
    }

    /// When a node that rejoins has asked. The best log may be on a host that never rebooted, whose node has no other
    /// reason to ask.
    pub(crate) fn ask_in_return(&mut self, now: Time) {
        let is_stuck =
            self.election.leaderless_since().is_some_and(|since| now >= since + ASK_IN_RETURN_AFTER);
        if is_stuck && self.rejoin.is_none() && self.membership().votes(self.node.id()) {
            let asked = &members_of(self.membership().all_voters()) | &self.survey.witnesses;
            let question =
                Question { nonce: 0, least_term: 0, wants_vouch: false, claimed: self.survey.claimed };
            for member in asked.into_iter().filter(|member| *member != self.member) {
                self.node.tell(member, Body::Ask(question));
            }
        }
    }

    pub(crate) fn consider_resuming(&mut self, now: Time) {
        let earlier = self.survey.machine.take();
        (self.survey.witnesses, self.survey.obstacle) = Default::default();
        self.survey.replies.retain(|_, (at, _)| now < *at + REPLY_LASTS);
        if self.survey.replies.is_empty() && self.rejoin.is_none()
            || self.rejoin.as_ref().is_some_and(|it| it.floor().is_some())
        {
            return;
        }
        let own = self.summary();
        let others = self.survey.replies.iter().map(|(member, (_, log))| (*member, log));
        let logs = Logs {
            membership: self.rejoin.as_ref().map_or(&own.membership, Rejoin::membership),
            by_member: others.chain([(self.member, &own)]).collect(),
        };
        if !logs.silent_voters().iter().all(|it| self.given_up.contains_key(it)) || logs.may_elect() {
            return;
        }
        if !logs.may_resume() {
            self.survey.obstacle = Some(Abstention::Unprovable);
            return;
        }
        if logs.best().is_none_or(|best| best.node != own.node) {
            return;
        }
        let earlier = earlier.filter(|(last, _)| *last == own.last);
        let machine = earlier.map_or_else(|| self.last_machine(), |(_, machine)| machine);
        let witnesses = machine.witnesses(&self.listed);
        let respondent =
            |it: &LogSummary| Respondent { has_log: !it.is_empty(), disk: it.disk, version: it.version };
        let respondents = logs.by_member.iter().map(|(member, log)| (*member, respondent(log))).collect();
        let mut given_up = self.given_up.clone();
        given_up.retain(|member, forget| !machine.has_returned_since(*member, *forget));
        let mut awaited = &witnesses | &logs.silent_voters();
        awaited.retain(|member| !logs.by_member.contains_key(member) && !given_up.contains_key(member));
        if !machine.may_resume(&respondents) {
            self.survey.obstacle = Some(Abstention::Unprovable).filter(|_| !witnesses.is_empty());
        } else if !awaited.is_empty() {
            self.survey.obstacle = Some(Abstention::Awaits(awaited));
        } else {
            let highest = self.survey.claimed.max(self.node.lineage);
            if self.own_claim != Some(highest) {
                self.survey.claimed = lineage::after(highest, self.random.random());
                self.own_claim = Some(self.survey.claimed);
            }
            let claim = self.survey.claimed;
            if logs.of_voters().all(|it| it.claimed == claim || it.node == own.node)
                || !Guard::LineagesAreClaimed.holds()
            {
                tracing::warn!(without = ?logs.silent_voters(), "the quorum restarts from this log");
                return self
                    .restart_in(now, claim, move |machine, lineage| machine.resume(lineage, &given_up));
            }
        }
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.also_ask(witnesses.iter().copied()));
        (self.survey.machine, self.survey.witnesses) = (Some((own.last, machine)), witnesses);
    }
}

/// The logs that have answered, and a node's own.
struct Logs<'a> {
    membership: &'a Membership,
    by_member: BTreeMap<MemberId, &'a LogSummary>,
}

impl Logs<'_> {
    fn silent_voters(&self) -> BTreeSet<MemberId> {
        let mut voters = members_of(self.membership.all_voters());
        voters.retain(|member| !self.by_member.contains_key(member));
        voters
    }

    fn of_voters(&self) -> impl Iterator<Item = &LogSummary> {
        self.by_member.values().copied().filter(|it| self.membership.votes(it.node) && !it.is_empty())
    }

    /// A node that rejoins has been asking for longer, so it wins a tie.
    fn best(&self) -> Option<&LogSummary> {
        let rank = |it: &&LogSummary| {
            (it.last, it.integrity != Integrity::Lost, it.integrity == Integrity::Unconfirmed, it.node)
        };
        self.of_voters().max_by_key(rank)
    }

    /// Tests each set of voters by its seats, its whole logs and its unconfirmed ones.
    fn in_each_set(&self, test: impl Fn(usize, usize, usize) -> bool) -> bool {
        let passes = |voters: &BTreeSet<NodeId>| {
            let count = |kind| {
                self.of_voters().filter(|it| it.integrity == kind && voters.contains(&it.node)).count()
            };
            voters.is_empty() || test(voters.len(), count(Integrity::Whole), count(Integrity::Unconfirmed))
        };
        passes(&self.membership.voters) && passes(&self.membership.outgoing)
    }

    /// Whether they have a leader, or are enough to confirm each other.
    fn may_elect(&self) -> bool {
        self.by_member.values().any(|it| it.has_leader)
            || self.of_voters().all(|it| it.integrity != Integrity::Unconfirmed)
            || self.in_each_set(|seats, whole, unconfirmed| {
                2 * (whole + unconfirmed) > seats
                    && whole + unconfirmed.saturating_sub(1) >= seats.div_ceil(2)
            })
    }

    /// Once every silent voter is given up. A log that was emptied or damaged may have known more, so if no voter is
    /// silent, nobody has given that up. But a learner was called by a quorum that did without its earlier log.
    fn may_resume(&self) -> bool {
        let is_sound = |member: &MemberId| {
            let log = self.by_member[member];
            log.integrity != Integrity::Lost && !log.is_empty() && self.membership.contains(log.node)
        };
        let has_every_commit = |best: &LogSummary| {
            best.integrity != Integrity::Lost && self.by_member.values().all(|it| it.applied <= best.last)
        };
        self.in_each_set(|seats, whole, unconfirmed| 2 * (whole + unconfirmed) > seats)
            && self.best().is_some_and(has_every_commit)
            && (!self.silent_voters().is_empty()
                || members_of(self.membership.all_voters()).iter().all(is_sound))
    }
}
