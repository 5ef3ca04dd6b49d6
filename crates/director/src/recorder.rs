//! Keeps the map's record of commits about a second old, and tells members when it can't.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::control::{Order, SLOW_COMMIT};
use ebb_protocol::{MemberId, Time};

use crate::facts::View;
use crate::proposer::Proposer;
use crate::{Action, SessionId};

const RECORD_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Recorder {
    recorded_at: Time,
    /// The members that know of a slow commit: in which session they heard, and when it was proposed.
    told: BTreeMap<MemberId, (SessionId, Time)>,
}

impl Recorder {
    pub fn new(now: Time) -> Self {
        Self { recorded_at: now, told: BTreeMap::new() }
    }

    /// Due with each sweep.
    pub fn review(&mut self, view: View, proposer: &mut Proposer, actions: &mut Vec<Action>) {
        self.report_slow_commit(view, proposer, actions);
        if view.now >= self.recorded_at + RECORD_EVERY && proposer.has_room() {
            self.recorded_at = view.now;
            proposer.record_commits();
        }
    }

    /// A leader that has lost its quorum, or whose disks hang, goes on sending pulses.
    fn report_slow_commit(&mut self, view: View, proposer: &Proposer, actions: &mut Vec<Action>) {
        let Some(since) = proposer.waiting_since().filter(|since| view.now >= *since + SLOW_COMMIT) else {
            let told = std::mem::take(&mut self.told).into_keys();
            let sessions = told.filter_map(|member| view.roster.session(member));
            return actions
                .extend(sessions.map(|it| Action::Send { session: it.id, order: Order::SlowCommit(None) }));
        };
        for member in view.roster.up_from(0) {
            if let Some(session) = view.roster.session(member).map(|session| session.id)
                && self.told.insert(member, (session, since)) != Some((session, since))
            {
                actions.push(Action::Send { session, order: Order::SlowCommit(Some(view.now - since)) });
            }
        }
    }
}
