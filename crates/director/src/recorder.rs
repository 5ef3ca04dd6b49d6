//! Keeps the map's record of commits about a second old, and makes it known when the record is older.
//!
//! Shards serve without the coordinators, and nothing is recorded then. After a power cut the record would pass for
//! recent, and let two old disks through. So members note on their own disks that it may lag, and tell every leader. A
//! leader that has met most of them has therefore heard. It releases them once every shard's commits are recorded again.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::control::{COMMITS_LAG_AFTER, Order};
use ebb_protocol::{MemberId, Time};

use crate::Action;
use crate::facts::View;
use crate::proposer::Proposer;

const RECORD_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Recorder {
    recorded_at: Time,
    /// That record had the word of every shard's primary.
    was_complete: bool,
    /// The members that have noted a lag, each with when this leader learned of it.
    doubters: BTreeMap<MemberId, Time>,
}

impl Recorder {
    pub fn new(now: Time) -> Self {
        Self { recorded_at: now, was_complete: false, doubters: BTreeMap::new() }
    }

    pub fn note_doubter(&mut self, now: Time, member: MemberId) {
        self.doubters.entry(member).or_insert(now);
    }

    pub fn may_lag(&self) -> bool {
        !self.doubters.is_empty()
    }

    /// Due with each sweep.
    pub fn review(&mut self, view: View, proposer: &mut Proposer, actions: &mut Vec<Action>) {
        if proposer.waiting_since().is_some_and(|since| view.now >= since + COMMITS_LAG_AFTER) {
            return self.warn_everyone(view, actions);
        }
        if view.now < self.recorded_at + RECORD_EVERY || !proposer.has_room() {
            return;
        }
        let earlier = std::mem::replace(&mut self.recorded_at, view.now);
        let is_complete = self.may_lag() && hears_every_primary(view);
        if std::mem::replace(&mut self.was_complete, is_complete) && is_complete {
            if proposer.waiting_since().is_none_or(|since| since > earlier) {
                let released = self.doubters.extract_if(.., |_, since| *since < earlier);
                actions.extend(released.filter_map(|(member, _)| tell(view, member, false)));
            }
        } else if self.may_lag() && !is_complete && has_unheard_shard(view) {
            // It may be serving, and only those who grant its lease can tell.
            self.warn_everyone(view, actions);
        }
        proposer.record_commits();
    }

    fn warn_everyone(&mut self, view: View, actions: &mut Vec<Action>) {
        for member in view.roster.up_from(0) {
            if !self.doubters.contains_key(&member) {
                self.note_doubter(view.now, member);
                actions.extend(tell(view, member, true));
            }
        }
    }
}

fn hears_every_primary(view: View) -> bool {
    let mut epochs = view.map.records().flat_map(|record| &record.active).map(|active| &active.epoch);
    epochs.all(|epoch| epoch.replica(epoch.primary).is_some_and(|primary| view.roster.has_stayed(primary)))
}

fn has_unheard_shard(view: View) -> bool {
    let mut epochs = view.map.records().flat_map(|record| &record.active).map(|active| &active.epoch);
    epochs.any(|epoch| !epoch.replicas.iter().any(|replica| view.roster.is_up(replica.member)))
}

fn tell(view: View, member: MemberId, lag: bool) -> Option<Action> {
    Some(Action::Send { session: view.roster.session(member)?.id, order: Order::CommitsLag(lag) })
}
