//! Finds the members whose hosts are short of processors, from how long their event loops wait for one.
//!
//! The [judge of health](crate::health) excuses such a member's waits, since leaving it out would end them at once. But
//! every connection's replies wait for it. So its host gets no clients, and others lead its shards, which takes away
//! about half of its work and moves no data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::waits::Load;
use ebb_protocol::{MemberId, Time};

use crate::roster::Roster;

/// Each heartbeat moves a member's shares by this part of the way, however late it is.
const SMOOTHING: f64 = 0.125;
/// A member is starved if the rest of its time is down to this share of the median member's. On busy machines even that
/// one waits for a processor 40% of the time.
const STARVED_BELOW: f64 = 0.6;
/// Where the median member waits for this share of its busy time, the differences between hosts are luck.
const SWAMPED: f64 = 0.8;
/// A member that runs for this many times as long as the median one has busy shards, which would starve the next as well.
const HARD_AT_WORK: f64 = 1.5;
const LASTING: Duration = Duration::from_secs(2);
/// A member that leads nothing may look sound, so it stays relieved for this long after it was last starved.
const RELIEVED_FOR: Duration = Duration::from_mins(5);
const RELIEVES_ONE_IN: usize = 5;

#[derive(Default)]
pub(crate) struct Starvation {
    members: BTreeMap<MemberId, Shares>,
    starved_since: BTreeMap<MemberId, Time>,
    relieved_until: BTreeMap<MemberId, Time>,
}

/// Of the last two seconds or so, for a member's event loop.
#[derive(Clone, Copy, Default)]
struct Shares {
    running: f64,
    waiting: f64,
}

impl Starvation {
    pub fn note_load(&mut self, member: MemberId, load: Load) {
        if load.period.is_zero() {
            return;
        }
        let Shares { running, waiting } = self.members.entry(member).or_default();
        for (share, time) in [(running, load.busy.saturating_sub(load.starved)), (waiting, load.starved)] {
            *share += SMOOTHING * (time.div_duration_f64(load.period).min(1.0) - *share);
        }
    }

    /// The share of its busy time for which the median member waits for a processor. It is all of it until one has said.
    pub fn usual(&self) -> f64 {
        let busy = self.members.values().filter(|it| it.running + it.waiting > 0.0);
        median(busy.map(|it| it.waiting / (it.running + it.waiting)).collect()).unwrap_or(1.0)
    }

    pub fn starved(&self) -> impl Iterator<Item = MemberId> {
        self.starved_since.keys().copied()
    }

    pub fn relieved(&self) -> impl Iterator<Item = MemberId> {
        self.relieved_until.keys().copied()
    }

    /// Whether others are to lead the member's shards.
    pub fn is_relieved(&self, member: MemberId) -> bool {
        self.relieved_until.contains_key(&member)
    }

    /// Returns the members that have begun or ceased to be relieved.
    pub fn review(&mut self, now: Time, roster: &Roster) -> Vec<MemberId> {
        self.members.retain(|member, _| roster.is_up(*member));
        let usual = |share: fn(&Shares) -> f64| median(self.members.values().map(share).collect());
        let (Some(running), Some(waiting)) = (usual(|it| it.running), usual(|it| it.waiting)) else {
            return Vec::new();
        };
        let least = if self.usual() < SWAMPED { STARVED_BELOW * (1.0 - waiting) } else { 0.0 };
        let starved = self.members.iter().filter(|(_, it)| 1.0 - it.waiting < least).map(|(it, _)| *it);
        self.starved_since = starved.map(|it| (it, *self.starved_since.get(&it).unwrap_or(&now))).collect();

        let ended =
            self.relieved_until.extract_if(.., |it, until| now >= *until || roster.get(*it).is_none());
        let mut changed = Vec::from_iter(ended.map(|(member, _)| member));
        let most = (self.members.len() / RELIEVES_ONE_IN).max(1);
        for (&member, &since) in &self.starved_since {
            let Shares { running: own, waiting: starved } = self.members[&member];
            if !self.is_relieved(member) {
                let gains = own <= HARD_AT_WORK * running && has_several_machines(roster);
                if now < since + LASTING || !gains || self.relieved_until.len() >= most {
                    continue;
                }
                tracing::info!(%member, "others take the lead, since it waits for a processor {:.0}% of the time, against {:.0}% for others", 100.0 * starved, 100.0 * waiting);
                changed.push(member);
            }
            self.relieved_until.insert(member, now + RELIEVED_FOR);
        }
        changed
    }
}

/// On one machine, moving a primary would relieve nothing.
fn has_several_machines(roster: &Roster) -> bool {
    let sessions = roster.members.values().filter_map(|it| it.session.as_ref());
    BTreeSet::from_iter(sessions.map(|it| it.start.address.ip())).len() > 1
}

/// The higher of the two middle values.
pub(crate) fn median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}
