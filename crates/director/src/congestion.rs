//! Tells an overloaded cluster from a faulty member.
//!
//! When a whole cluster is short of processor or disk time, everyone is late for everyone. Replacing the late
//! ones adds epoch changes and copies to the load, which makes more of them late, and it never ends.
//!
//! Faults in many zones at once bring the same pattern of complaints. But they leave the bystanders prompt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::{COPIES, MemberId, Time};

use crate::Director;
use crate::roster::Roster;

/// A complaint that isn't repeated for this long is over.
const LAPSE: Duration = Duration::from_secs(3);
/// It takes this many complaints with no member in common to rule out a few faulty members.
const UNRELATED_COMPLAINTS: usize = 4;
const MOST_FAULTY_ZONES: usize = 2;
const LASTS: Duration = Duration::from_secs(10);
/// During congestion, a complaint is believed only once it has been kept up for this long.
const CONFIRMED_AFTER: Duration = Duration::from_secs(30);
/// Or for this long, while the complaints are few and nothing else has been late for [`LASTS`].
const CONFIRMED_WITHOUT_STRAIN: Duration = Duration::from_secs(3);
/// Complaints are few while at most one member in this many explains them.
const FEW_IS_ONE_IN: usize = 4;
/// A bystander is late once a wait for it is this long. It takes two, and one in this many, to show strain.
const LATE: Duration = Duration::from_millis(150);
const STRAIN_IS_ONE_IN: usize = 50;
/// During congestion, a member may be silent for this many times as long.
const SILENCE_FACTOR: u32 = 4;

pub(crate) struct Congestion {
    /// For each primary and the member that it finds late, when it first and last did.
    complaints: BTreeMap<(MemberId, MemberId), (Time, Time)>,
    until: Time,
    /// When members were last late with a heartbeat, a sync or an answer.
    late: BTreeMap<MemberId, Time>,
    /// When there was last a sign of overload that a few faults can't explain.
    strained_at: Time,
}

impl Congestion {
    /// Overload may be what ended the last leader's term.
    pub fn new(now: Time) -> Self {
        Self { complaints: BTreeMap::new(), until: Time::ZERO, late: BTreeMap::new(), strained_at: now }
    }

    pub fn note_own_pause(&mut self, now: Time) {
        self.strained_at = now;
    }

    pub fn note_waits(&mut self, now: Time, waits: impl Iterator<Item = (MemberId, Duration)>) {
        self.late.extend(waits.filter(|(_, wait)| *wait >= LATE).map(|(member, _)| (member, now)));
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn tolerated_silence(&self, now: Time, usual: Duration) -> Duration {
        if self.is_on(now) { usual * SILENCE_FACTOR } else { usual }
    }

    pub fn review(&mut self, now: Time, roster: &Roster) {
        self.complaints.retain(|_, (_, last)| now < *last + LAPSE);
        let (unrelated, is_widespread) = self.spread(now, roster);
        let quiet = roster.members.iter().filter(|(_, it)| it.session.is_some() && !it.is_heard(now));
        self.late.extend(quiet.map(|(member, _)| (*member, now)));
        self.late.retain(|_, last| now < *last + LASTS);
        if self.is_on(now) || is_widespread {
            let accused = BTreeSet::from_iter(self.complaints.keys().map(|(_, late)| late));
            let bystanders = self.late.keys().filter(|member| !accused.contains(member)).count();
            let members = roster.members.len();
            if bystanders >= (members / STRAIN_IS_ONE_IN).max(2)
                || unrelated > (members / FEW_IS_ONE_IN).max(UNRELATED_COMPLAINTS)
            {
                self.strained_at = now;
            }
        }
        if is_widespread {
            if !self.is_on(now) {
                tracing::warn!("members are late all over the cluster, so failover is more patient");
            }
            self.until = now + LASTS;
        }
    }

    /// How many complaints have no member in common, and whether they are all over the cluster. Only those about
    /// members that the leader hears count: the others may really be gone.
    fn spread(&self, now: Time, roster: &Roster) -> (usize, bool) {
        let (mut involved, mut unrelated, mut between) = (BTreeSet::new(), 0, BTreeSet::new());
        for &(primary, late) in self.complaints.keys() {
            let (Some(from), Some(about)) = (roster.get(primary), roster.get(late)) else { continue };
            if !about.is_heard(now) {
                continue;
            }
            between.insert([from.zone, about.zone]);
            if !involved.contains(&primary) && !involved.contains(&late) {
                involved.extend([primary, late]);
                unrelated += 1;
            }
        }
        let spare_zones = roster.live_zones().saturating_sub(COPIES).clamp(1, MOST_FAULTY_ZONES);
        (
            unrelated,
            unrelated >= UNRELATED_COMPLAINTS && !zones_explain(&Vec::from_iter(between), spare_zones),
        )
    }
}

/// Whether so many zones can be chosen that each complaint comes from or is about one of them.
fn zones_explain(complaints: &[[usize; 2]], zones: usize) -> bool {
    let Some(first) = complaints.first() else { return true };
    let rest = |zone| Vec::from_iter(complaints.iter().copied().filter(|pair| !pair.contains(zone)));
    zones > 0 && first.iter().any(|zone| zones_explain(&rest(zone), zones - 1))
}

impl Director {
    pub fn is_congested(&self) -> bool {
        self.congestion.is_on(self.now)
    }

    /// Notes that `late` holds up a shard that `primary` leads, and says whether to let that pass for now.
    pub(crate) fn excuses(&mut self, primary: MemberId, late: MemberId) -> bool {
        let (now, congestion) = (self.now, &mut self.congestion);
        let is_strained = now < congestion.strained_at + LASTS;
        let patience = if is_strained { CONFIRMED_AFTER } else { CONFIRMED_WITHOUT_STRAIN };
        let (first, last) = congestion.complaints.entry((primary, late)).or_insert((now, now));
        let (is_new, is_confirmed) = (*first == now, now >= *first + patience);
        *last = now;
        if is_new && !congestion.is_on(now) {
            congestion.review(now, &self.roster);
        }
        congestion.is_on(now) && !is_confirmed
    }
}
