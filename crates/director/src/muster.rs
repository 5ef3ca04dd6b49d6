//! An observation that rests on no old heartbeat: every member is asked, and one that is silent counts as down.
//!
//! A session is ordered, so by the time of a member's answer the leader also knows of every stall that it has seen.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::admin::AdminReply;
use ebb_protocol::control::Order;
use ebb_protocol::{MemberId, Time};

use crate::roster::QUIET;
use crate::{Action, ClusterMap, Director, RequestId, SessionId};

#[derive(Default)]
pub(crate) struct Musters {
    last_round: u64,
    rounds: BTreeMap<u64, Round>,
}

struct Round {
    request: RequestId,
    deadline: Time,
    unanswered: BTreeMap<MemberId, SessionId>,
}

impl Musters {
    pub fn deadline(&self) -> Option<Time> {
        self.rounds.values().next().map(|round| round.deadline)
    }

    pub fn on_present(&mut self, member: MemberId, round: u64) {
        for (_, round) in self.rounds.range_mut(..=round) {
            round.unanswered.remove(&member);
        }
    }
}

impl Director {
    pub(crate) fn begin_muster(&mut self, request: RequestId) {
        self.musters.last_round += 1;
        let round = self.musters.last_round;
        let sessions = self.roster.members.iter().filter_map(|(id, it)| Some((*id, it.session.as_ref()?.id)));
        let unanswered: BTreeMap<MemberId, SessionId> = sessions.collect();
        let ask = |&session| Action::Send { session, order: Order::Muster { round } };
        self.actions.extend(unanswered.values().map(ask));
        self.musters.rounds.insert(round, Round { request, deadline: self.now + QUIET, unanswered });
    }

    pub(crate) fn advance_musters(&mut self, map: &ClusterMap) {
        for (number, round) in std::mem::take(&mut self.musters.rounds) {
            let is_heard = |member| self.roster.is(member, |member| member.is_heard(self.now));
            if self.now < round.deadline && self.silent_in(&round).any(is_heard) {
                self.musters.rounds.insert(number, round);
                continue;
            }
            // In a cluster that is slow all over, a late answer is no sign that a member is gone.
            let counts = |_: &MemberId| self.health.patience() <= QUIET;
            let silent: BTreeSet<MemberId> = self.silent_in(&round).filter(counts).collect();
            let reply = AdminReply::Observation(Box::new(self.observe(map, &silent)));
            self.actions.push(Action::Reply { id: round.request, reply });
        }
    }

    /// A member whose session has ended is down anyway, and one that has opened another has spoken.
    fn silent_in(&self, round: &Round) -> impl Iterator<Item = MemberId> {
        let is_open = |session| self.sessions.contains_key(session);
        round.unanswered.iter().filter(move |(_, session)| is_open(*session)).map(|(member, _)| *member)
    }
}
