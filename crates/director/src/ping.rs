//! An observation that rests on no old heartbeat: every member is asked, and one that is silent counts as down.
//!
//! A session is ordered, so by the time of a member's answer the leader also knows of every stall that it has seen.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::Order;
use ebb_protocol::{MemberId, Time};

use crate::facts::View;
use crate::roster::QUIET;
use crate::{Action, RequestId, SessionId};

/// The orchestrator waits only a little longer than this for the answer.
const LONGEST_WAIT: Duration = Duration::from_millis(1100);

#[derive(Default)]
pub(crate) struct PingRounds {
    last_round: u64,
    rounds: BTreeMap<u64, Round>,
}

struct Round {
    request: RequestId,
    deadline: Time,
    /// How much longer than usual members may be silent, in a cluster that is slow all over.
    extension: Duration,
    unanswered: BTreeMap<MemberId, SessionId>,
}

impl PingRounds {
    pub fn deadline(&self) -> Option<Time> {
        self.rounds.values().map(|round| round.deadline).min()
    }

    pub fn on_pong(&mut self, member: MemberId, round: u64) {
        for (_, round) in self.rounds.range_mut(..=round) {
            round.unanswered.remove(&member);
        }
    }

    pub fn begin(&mut self, view: View, request: RequestId, actions: &mut Vec<Action>) {
        self.last_round += 1;
        let round = self.last_round;
        let sessions = view.roster.members.iter().filter_map(|(id, it)| Some((*id, it.session.as_ref()?.id)));
        let unanswered: BTreeMap<MemberId, SessionId> = sessions.collect();
        let ask = |&session| Action::Send { session, order: Order::Ping { round } };
        actions.extend(unanswered.values().map(ask));
        let extension = view.health.patience().min(LONGEST_WAIT).saturating_sub(QUIET);
        let deadline = view.now + QUIET + extension;
        self.rounds.insert(round, Round { request, deadline, extension, unanswered });
    }

    /// The requests that can be answered now, each with the members that count as down.
    pub fn take_finished(&mut self, view: View) -> Vec<(RequestId, BTreeSet<MemberId>)> {
        let mut finished = Vec::new();
        for (number, round) in std::mem::take(&mut self.rounds) {
            let lately = view.now.saturating_sub(round.extension);
            let is_heard = |member| view.roster.is(member, |member| member.is_heard(lately));
            if view.now < round.deadline && round.silent(view).any(is_heard) {
                self.rounds.insert(number, round);
                continue;
            }
            finished.push((round.request, round.silent(view).collect()));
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
