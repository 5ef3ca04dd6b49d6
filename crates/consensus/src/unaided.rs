//! Restarts a quorum with no person, when most voters have sound logs and only lack the proof that none is old.
//!
//! That is what a power cut leaves of three voters, if one machine stays dead. A commit may then be on no log at hand,
//! so the best log goes on in a new lineage, to which the absent voter gives way if it returns. Safety rests on the
//! machine, which must bear a lost commit or notice it. The rules here only keep a needless restart from happening.
//!
//! A node may be cut off just as it restarts, and the others then restart too. So it first *claims* its lineage with
//! a majority, and the later restart takes a higher one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::guard::Guard;
use ebb_protocol::{Lineage, MemberId, Time, lineage};
use rand::Rng;

use crate::log::Integrity;
use crate::membership::{Membership, NodeId, member_of, members_of};
use crate::message::{Body, LogSummary, Question};
use crate::rejoin::Rejoin;
use crate::{Machine, Quorum, Respondent};

/// Machines that lost power together don't boot together.
const PATIENCE: Duration = Duration::from_secs(10);
/// The members that don't vote are asked only from then on, since each must start a node to answer.
const ASK_EVERYONE_AFTER: Duration = Duration::from_secs(8);
/// A member that hasn't answered for this long may have gone again.
const REPLY_LASTS: Duration = Duration::from_secs(3);
/// Longer than an election takes.
const ASK_IN_RETURN_AFTER: Duration = Duration::from_secs(2);

/// What a node with no leader has lately heard of the others' logs.
#[derive(Default)]
pub(crate) struct Survey<M> {
    replies: BTreeMap<MemberId, (Time, LogSummary)>,
    /// When each last asked for this node's log. One that boots can be elected before it is next asked for its own.
    callers: BTreeMap<MemberId, Time>,
    candidacy: Option<Candidacy<M>>,
    /// The highest, by any node.
    pub claimed: Lineage,
}

/// This node has had the best of a leaderless majority of logs for a while.
struct Candidacy<M> {
    since: Time,
    /// Those that have answered. One more may be enough for an election, so the wait then begins anew.
    voters: BTreeSet<NodeId>,
    /// Voters that have asked or answered. A question begins the wait anew just once, since its sender may hear nothing.
    heard: BTreeSet<MemberId>,
    /// What it would go on from, once everyone is being asked.
    machine: Option<M>,
    claim: Option<Lineage>,
}

impl<M: Machine> Survey<M> {
    pub fn hear(&mut self, now: Time, summary: LogSummary) {
        self.hear_claim(summary.claimed);
        self.replies.insert(member_of(summary.node), (now, summary));
    }

    pub fn hear_question(&mut self, now: Time, from: MemberId, question: &Question) {
        self.hear_claim(question.claimed);
        self.callers.insert(from, now);
    }

    fn hear_claim(&mut self, claim: Lineage) {
        if Guard::LineagesAreClaimed.holds() {
            self.claimed = self.claimed.max(claim);
        }
    }

    /// Besides the voters.
    fn whom_to_ask(&self) -> impl Iterator<Item = MemberId> {
        self.candidacy.iter().flat_map(|it| &it.machine).flat_map(|machine| machine.residences().into_keys())
    }
}

impl<M: Machine> Quorum<M> {
    /// When a node that rejoins has asked. The best log may be on a host that never rebooted, whose node has no other
    /// reason to ask.
    pub(crate) fn ask_in_return(&mut self, now: Time) {
        let is_stuck =
            self.election.leaderless_since().is_some_and(|since| now >= since + ASK_IN_RETURN_AFTER);
        if is_stuck && self.rejoin.is_none() && self.membership().votes(self.node.id()) {
            let mut asked = members_of(self.membership().all_voters());
            asked.extend(self.survey.whom_to_ask());
            let question =
                Question { nonce: 0, least_term: 0, wants_vouch: false, claimed: self.survey.claimed };
            for member in asked.into_iter().filter(|member| *member != self.member) {
                self.node.tell(member, Body::Ask(question));
            }
        }
    }

    pub(crate) fn consider_unaided_restart(&mut self, now: Time) {
        let earlier = self.survey.candidacy.take();
        self.survey.replies.retain(|_, (at, _)| now < *at + REPLY_LASTS);
        self.survey.callers.retain(|_, at| now < *at + REPLY_LASTS);
        if self.survey.replies.is_empty() || self.rejoin.as_ref().is_some_and(|it| it.floor().is_some()) {
            return;
        }
        let own = self.summary();
        let membership = self.rejoin.as_ref().map_or(&own.membership, Rejoin::membership);
        let others = self.survey.replies.iter().map(|(member, (_, log))| (*member, log));
        let logs = BTreeMap::from_iter(others.chain([(self.member, &own)]));
        if !is_best_of_a_majority(&own, membership, &logs) {
            return;
        }
        let voters = BTreeSet::from_iter(logs.values().map(|it| it.node).filter(|it| membership.votes(*it)));
        let mut heard = members_of(membership.all_voters());
        heard.retain(|it| self.survey.callers.contains_key(it) || logs.contains_key(it));
        // Two that reach a third voter, but not each other, would otherwise outbid each other until both restart.
        let is_outbid = |it: &Candidacy<M>| it.claim.is_some_and(|own| own < self.survey.claimed);
        let earlier = earlier
            .filter(|it| it.voters.is_superset(&voters) && it.heard.is_superset(&heard) && !is_outbid(it));
        let mut candidacy =
            earlier.unwrap_or(Candidacy { since: now, voters, heard, machine: None, claim: None });
        if now >= candidacy.since + ASK_EVERYONE_AFTER {
            let machine = candidacy.machine.get_or_insert_with(|| self.last_machine());
            let respondent =
                |it: &LogSummary| Respondent { has_log: !it.is_empty(), disk: it.disk, version: it.version };
            let respondents = logs.iter().map(|(member, log)| (*member, respondent(log))).collect();
            let highest = self.survey.claimed.max(self.node.lineage);
            let claim = candidacy.claim.filter(|own| *own == highest);
            let claim = claim.unwrap_or_else(|| lineage::after(highest, self.random.random()));
            (candidacy.claim, self.survey.claimed) = (Some(claim), claim);
            let is_known =
                logs.values().all(|it| it.claimed == claim || !candidacy.voters.contains(&it.node))
                    || !Guard::LineagesAreClaimed.holds();
            if now >= candidacy.since + PATIENCE && is_known && machine.may_restart_unaided(&respondents) {
                tracing::warn!(
                    "too few logs have come back to confirm each other, so the quorum restarts from this one"
                );
                return self.restart_in(now, claim, M::restart_unaided);
            }
        }
        self.survey.candidacy = Some(candidacy);
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.also_ask(self.survey.whom_to_ask()));
    }
}

fn is_best_of_a_majority(
    own: &LogSummary,
    membership: &Membership,
    logs: &BTreeMap<MemberId, &LogSummary>,
) -> bool {
    let log_of =
        |voter: &NodeId| logs.get(&member_of(*voter)).filter(|it| it.node == *voter && !it.is_empty());
    let has_majority = |voters: &BTreeSet<NodeId>| {
        2 * voters.iter().filter_map(log_of).filter(|it| it.integrity != Integrity::Lost).count()
            > voters.len()
    };
    // A node that rejoins has been asking for longer, so it wins a tie.
    let rank = |it: &&&LogSummary| (it.last, it.integrity == Integrity::Unconfirmed, it.node);
    own.integrity != Integrity::Lost
        && membership.all_voters().filter_map(log_of).any(|it| it.integrity == Integrity::Unconfirmed)
        && has_majority(&membership.voters)
        && (!membership.is_joint() || has_majority(&membership.outgoing))
        && membership
            .all_voters()
            .filter_map(log_of)
            .max_by_key(rank)
            .is_some_and(|best| best.node == own.node)
        && logs.values().all(|it| !it.has_leader && it.applied <= own.last)
}
