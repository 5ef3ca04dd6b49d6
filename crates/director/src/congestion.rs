//! Tells an overloaded cluster from a faulty member.
//!
//! When a whole cluster is short of processor or disk time, everyone is late for everyone. Replacing the late
//! ones adds epoch changes and copies to the load, which makes more of them late, and it never ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::{MemberId, Time};

use crate::Director;
use crate::roster::Roster;

/// A complaint that isn't repeated for this long is over.
const LAPSE: Duration = Duration::from_secs(2);
/// It takes this many complaints with no member in common, and no zone in common, to rule out a local fault.
const UNRELATED_COMPLAINTS: usize = 4;
const LASTS: Duration = Duration::from_secs(10);
/// During congestion, a complaint is believed only once it has been kept up for this long.
const CONFIRMED_AFTER: Duration = Duration::from_secs(8);
/// During congestion, a member may be silent for this many times as long.
const SILENCE_FACTOR: u32 = 4;
/// Members that all come, but take this long to, are on hosts where other clusters may still be starting.
const SLOW_ROLL_CALL: Duration = Duration::from_secs(3);
/// A roll call looks longer than it was if the clock jumped during it.
const LONGEST_HOLD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Congestion {
    elected_at: Time,
    copies_resume_at: Time,
    /// For each primary and the member that it finds late, when it first and last did.
    complaints: BTreeMap<(MemberId, MemberId), (Time, Time)>,
    until: Time,
}

impl Congestion {
    pub fn new(now: Time) -> Self {
        Self { elected_at: now, ..Self::default() }
    }

    /// After a slow roll call, new copies wait as long again. Nobody is missing, so none is an urgent repair.
    pub fn note_full_roll_call(&mut self, now: Time) {
        let took = now.saturating_sub(self.elected_at);
        if took >= SLOW_ROLL_CALL {
            self.copies_resume_at = now + took.min(LONGEST_HOLD);
        }
    }

    pub fn release_copies(&mut self) {
        self.copies_resume_at = Time::ZERO;
    }

    pub fn holds_copies(&self, now: Time) -> bool {
        now < self.copies_resume_at
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn tolerated_silence(&self, now: Time, usual: Duration) -> Duration {
        if self.is_on(now) { usual * SILENCE_FACTOR } else { usual }
    }

    pub fn review(&mut self, now: Time, roster: &Roster) {
        self.complaints.retain(|_, (_, last)| now < *last + LAPSE);
        if self.is_widespread(now, roster) {
            if !self.is_on(now) {
                tracing::warn!("members are late all over the cluster, so failover is more patient");
            }
            self.until = now + LASTS;
        }
    }

    /// Only complaints about members that the leader hears count: the others may really be gone.
    fn is_widespread(&self, now: Time, roster: &Roster) -> bool {
        let (mut involved, mut unrelated) = (BTreeSet::new(), 0);
        let mut common_zones: Option<BTreeSet<usize>> = None;
        for &(primary, late) in self.complaints.keys() {
            if !roster.is(late, |member| member.is_heard(now)) {
                continue;
            }
            let zones = [primary, late].into_iter().filter_map(|id| Some(roster.get(id)?.zone));
            let zones: BTreeSet<usize> = zones.collect();
            common_zones.get_or_insert_with(|| zones.clone()).retain(|zone| zones.contains(zone));
            if !involved.contains(&primary) && !involved.contains(&late) {
                involved.extend([primary, late]);
                unrelated += 1;
            }
        }
        unrelated >= UNRELATED_COMPLAINTS && common_zones.is_some_and(|zones| zones.is_empty())
    }
}

impl Director {
    /// Notes that `late` holds up a shard that `primary` leads, and says whether to let that pass for now.
    pub(crate) fn excuses(&mut self, primary: MemberId, late: MemberId) -> bool {
        let (now, congestion) = (self.now, &mut self.congestion);
        let (first, last) = congestion.complaints.entry((primary, late)).or_insert((now, now));
        let (is_new, is_confirmed) = (*first == now, now >= *first + CONFIRMED_AFTER);
        *last = now;
        if is_new && !congestion.is_on(now) {
            congestion.review(now, &self.roster);
        }
        congestion.is_on(now) && !is_confirmed
    }
}
