//! Keeps the map's record of commits about a second old, and makes it known when the record is older.
//!
//! Shards serve without the coordinators, and nothing is recorded then. After a power cut the record would pass for
//! recent, and let two old disks through. So members note on their own disks that it may lag, and tell every leader. A
//! leader that has met most of them has therefore heard. It releases them once every shard's commits are recorded again.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::control::{Obstacle, Order, SLOW_COMMIT};
use ebb_protocol::map::{Replica, ShardRecord};
use ebb_protocol::{EpochNumber, MemberId, ShardId, Time};

use crate::command::Step;
use crate::facts::View;
use crate::proposer::Proposer;
use crate::{Action, SessionId};

const RECORD_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Recorder {
    recorded_at: Time,
    /// That record had the word of every shard's primary.
    was_complete: bool,
    /// The members that have noted a lag, each with when this leader learned of it.
    doubters: BTreeMap<MemberId, Time>,
    /// The members that know of a slow commit: in which session they heard, and when it was proposed.
    told: BTreeMap<MemberId, (SessionId, Time)>,
}

impl Recorder {
    pub fn new(now: Time) -> Self {
        Self { recorded_at: now, was_complete: false, doubters: BTreeMap::new(), told: BTreeMap::new() }
    }

    pub fn note_doubter(&mut self, now: Time, member: MemberId) {
        self.doubters.entry(member).or_insert(now);
    }

    pub fn may_lag(&self) -> bool {
        !self.doubters.is_empty()
    }

    /// Due with each sweep.
    pub fn review(&mut self, view: View, proposer: &mut Proposer, actions: &mut Vec<Action>) {
        self.report_slow_commit(view, proposer, actions);
        if view.now < self.recorded_at + RECORD_EVERY || !proposer.has_room() {
            return;
        }
        let earlier = std::mem::replace(&mut self.recorded_at, view.now);
        let is_complete = self.may_lag() && hears_every_primary(view);
        if std::mem::replace(&mut self.was_complete, is_complete)
            && is_complete
            && proposer.waiting_since().is_none_or(|since| since > earlier)
        {
            let released = self.doubters.extract_if(.., |_, since| *since < earlier);
            let sessions = released.filter_map(|(member, _)| view.roster.session(member));
            actions.extend(sessions.map(|it| Action::Send { session: it.id, order: Order::CommitsRecorded }));
        }
        proposer.record_commits();
        if view.roster.has_met_most && !self.may_lag() {
            let ended = Vec::from_iter(view.map.records().filter_map(|record| stuck_epoch(view, record)));
            if !ended.is_empty() {
                proposer.push(Step::Recorded(ended));
            }
        }
        let third = |&shard: &ShardId| Some((shard, view.situation(shard).third_to_pass_over()?));
        let thirds = Vec::from_iter(view.unfinished.iter().filter_map(third));
        if !thirds.is_empty() {
            tracing::warn!(shards = thirds.len(), "shards go on without a replica that hasn't come back");
            proposer.push(Step::PassOver(thirds));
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

/// An epoch that a restart has ended, and whose shard awaits a witness. It may wait for long, and through other outages.
fn stuck_epoch(view: View, record: &ShardRecord) -> Option<(ShardId, EpochNumber)> {
    let epoch = &record.proposed.as_ref().and(record.active.as_ref())?.epoch;
    let has_restarted = |it: &Replica| view.roster.is_up(it.member) && !view.roster.has_stayed(it);
    let is_stuck =
        matches!(view.situation(record.id).known.attempt.obstacle, Some(Obstacle::NoWitness { .. }));
    (is_stuck && epoch.replicas.iter().any(has_restarted) && !view.map.is_recorded(record.id))
        .then_some((record.id, epoch.number))
}

fn hears_every_primary(view: View) -> bool {
    let open = view.map.records().filter(|record| !view.map.is_recorded(record.id));
    let mut epochs = open.flat_map(|record| &record.active).map(|active| &active.epoch);
    epochs.all(|epoch| epoch.replica(epoch.primary).is_some_and(|primary| view.roster.has_stayed(primary)))
}
