//! An observation that rests on no old heartbeat: every member is asked, and one that is silent counts as down.
//!
//! A session is ordered, so by the time of a member's answer the leader also knows of every stall that it has seen.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::control::Order;
use ebb_protocol::{MemberId, Time};

use crate::facts::View;
use crate::roster::QUIET;
use crate::{Action, RequestId, SessionId};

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

    pub fn begin(&mut self, view: View, request: RequestId, actions: &mut Vec<Action>) {
        self.last_round += 1;
        let round = self.last_round;
        let sessions = view.roster.members.iter().filter_map(|(id, it)| Some((*id, it.session.as_ref()?.id)));
        let unanswered: BTreeMap<MemberId, SessionId> = sessions.collect();
        let ask = |&session| Action::Send { session, order: Order::Muster { round } };
        actions.extend(unanswered.values().map(ask));
        self.rounds.insert(round, Round { request, deadline: view.now + QUIET, unanswered });
    }

    /// The requests that can be answered now, each with the members that count as down.
    pub fn take_finished(&mut self, view: View) -> Vec<(RequestId, BTreeSet<MemberId>)> {
        let mut finished = Vec::new();
        for (number, round) in std::mem::take(&mut self.rounds) {
            let is_heard = |member| view.roster.is(member, |member| member.is_heard(view.now));
            if view.now < round.deadline && round.silent(view).any(is_heard) {
                self.rounds.insert(number, round);
                continue;
            }
            // In a cluster that is slow all over, a late answer is no sign that a member is gone.
            let counts = |_: &MemberId| view.health.patience() <= QUIET;
            finished.push((round.request, round.silent(view).filter(counts).collect()));
        }
        finished
    }
}

impl Round {
    /// A member whose session has ended is down anyway, and one that has opened another has spoken.
    fn silent(&self, view: View) -> impl Iterator<Item = MemberId> {
        let is_open = move |(member, session): &(&MemberId, &SessionId)| {
            view.roster.is(**member, |it| it.session.as_ref().is_some_and(|open| open.id == **session))
        };
        self.unanswered.iter().filter(is_open).map(|(member, _)| *member)
    }
}
