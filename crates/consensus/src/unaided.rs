//! Restarts a quorum with no person, when most voters have sound logs and only lack the proof that none is old.
//!
//! That is what a power cut leaves of three voters, if one machine stays dead. A commit may then be on no log at hand,
//! so the best log goes on in a new lineage, to which the absent voter gives way if it returns. Safety rests on the
//! machine, which must bear a lost commit or notice it. The rules here only keep a needless restart from happening.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::{MemberId, Time};

use crate::log::Integrity;
use crate::membership::{Membership, NodeId, member_of};
use crate::message::LogSummary;
use crate::{Machine, Quorum, Respondent};

/// Machines that lost power together don't boot together.
const PATIENCE: Duration = Duration::from_secs(10);
/// The members that don't vote are asked only from then on, since each must start a node to answer.
const ASK_EVERYONE_AFTER: Duration = Duration::from_secs(8);

/// This node has had the best of a leaderless majority of logs for a while.
pub(crate) struct Candidacy<M> {
    since: Time,
    /// What it would go on from, once everyone is being asked.
    machine: Option<M>,
}

impl<M: Machine> Quorum<M> {
    pub(crate) fn consider_unaided_restart(&mut self, now: Time) {
        let Some(rejoin) = self.rejoin.as_ref().filter(|rejoin| rejoin.floor().is_none()) else {
            return self.candidacy = None;
        };
        let own = self.summary();
        let logs = BTreeMap::from_iter(rejoin.recent_replies(now).chain([(self.member, &own)]));
        if !is_best_of_a_majority(&own, rejoin.membership(), &logs) {
            return self.candidacy = None;
        }
        let mut candidacy = self.candidacy.take().unwrap_or(Candidacy { since: now, machine: None });
        if now >= candidacy.since + ASK_EVERYONE_AFTER {
            let machine = candidacy.machine.get_or_insert_with(|| self.last_machine());
            let respondent =
                |it: &LogSummary| Respondent { has_log: !it.is_empty(), disk: it.disk, version: it.version };
            let respondents = logs.iter().map(|(member, log)| (*member, respondent(log))).collect();
            if now >= candidacy.since + PATIENCE && machine.may_restart_unaided(&respondents) {
                tracing::warn!(
                    "too few logs have come back to confirm each other, so the quorum restarts from this one"
                );
                return self.restart_by_force(now, 0, M::restart_unaided);
            }
            self.rejoin.iter_mut().for_each(|rejoin| rejoin.also_ask(machine.homes().into_keys()));
        }
        self.candidacy = Some(candidacy);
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
    // Only a node that rejoins comes here, so it wins a tie.
    let rank = |it: &&&LogSummary| (it.last, it.integrity == Integrity::Unconfirmed, it.node);
    own.integrity == Integrity::Unconfirmed
        && has_majority(&membership.voters)
        && (!membership.is_joint() || has_majority(&membership.outgoing))
        && membership
            .all_voters()
            .filter_map(log_of)
            .max_by_key(rank)
            .is_some_and(|best| best.node == own.node)
        && logs.values().all(|it| !it.has_leader && it.applied <= own.last)
}
