//! Finds the member that holds up writes just now, in a cluster so calm that one wait is evidence enough.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::{HEARTBEAT_INTERVAL, OVERDUE};
use ebb_protocol::waits::{SlowPart, Slowness};
use ebb_protocol::{MemberId, Time};

use super::Health;
use super::thresholds::PATIENCE_FACTOR;
use crate::roster::Roster;

/// A little over the longest gap between a sound member's heartbeats.
const MISSED_HEARTBEAT: Duration = Duration::from_millis(340);

/// Each member's latest report of the waits that are running, and when that came.
pub(super) type Reports = BTreeMap<MemberId, (Time, BTreeMap<MemberId, Duration>)>;

impl Health {
    pub fn note_overdue(&mut self, now: Time, reporter: MemberId, waits: BTreeMap<MemberId, Duration>) {
        self.overdue.insert(reporter, (now, waits));
    }

    /// The members that this one has just kept waiting, or been kept waiting by.
    pub fn late_partners(&self, member: MemberId) -> BTreeSet<MemberId> {
        let overdue = self.overdue.iter().flat_map(|(by, (_, waits))| waits.keys().map(|late| [*by, *late]));
        let links = overdue.chain(self.stalls.reported()).filter(|ends| ends.contains(&member));
        links.flatten().filter(|end| *end != member).collect()
    }

    /// Silence must be seen by a primary and by the leader, so that one lost packet is not enough. A disk's owner speaks
    /// for it. A write waits for three zones, so a trouble that all share shows in several, and then nobody is named.
    pub(super) fn overdue_members(&self, now: Time, roster: &Roster) -> BTreeMap<MemberId, Slowness> {
        let serves = |member: MemberId| roster.is_up(member) && !self.is_sidelined(member);
        let reports =
            self.overdue.iter().filter(|(it, (at, _))| now < *at + HEARTBEAT_INTERVAL && serves(**it));
        let reported =
            reports.flat_map(|(by, (_, waits))| waits.iter().map(|(late, wait)| (*by, *late, *wait)));
        let syncs = self.evidence.long_syncs().map(|(member, wait)| (member, member, wait));
        let waits = Vec::from_iter(reported.chain(syncs).filter(|(_, late, _)| serves(*late)));
        if BTreeSet::from_iter(waits.iter().map(|(_, late, _)| roster.members[late].zone)).len() != 1 {
            return BTreeMap::new();
        }
        let others_take = self.evidence.usual_jitter();
        let judge = |(by, late, takes): (MemberId, MemberId, Duration)| {
            let explained = others_take.max(self.evidence.own_excuse(now, late)?);
            let patience = (explained * PATIENCE_FACTOR).max(self.patience()).max(OVERDUE);
            let silent_for = now.saturating_sub(roster.session(late)?.heard_at);
            let part = if by == late { SlowPart::Disk } else { SlowPart::Answers };
            (takes >= patience && (by == late || silent_for >= patience.max(MISSED_HEARTBEAT)))
                .then_some((late, Slowness { part, takes, others_take }))
        };
        waits.into_iter().filter_map(judge).collect()
    }
}
