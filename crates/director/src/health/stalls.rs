//! Decides how long silence, a stalled replica and a hung disk are put up with.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::{HUNG_DISK, STALL};
use ebb_protocol::{COPIES, EpochNumber, MemberId, ShardId, Time};

use super::Health;
use super::evidence::Evidence;
use super::thresholds::{
    LONGEST_PATIENCE, LONGEST_SILENCE_FACTOR, MEMORY, PATIENCE_FACTOR, PEAK_MEMORY, faded, fits_budget,
    is_widespread,
};
use crate::roster::{QUIET, Roster};

/// A primary's report that a replica, which may be itself, holds up a shard.
#[derive(Clone, Copy)]
pub(crate) struct Stall {
    pub shard: ShardId,
    pub epoch: EpochNumber,
    pub primary: MemberId,
    pub late: MemberId,
}

#[derive(Default)]
pub(super) struct Stalls {
    /// When each stall was first and last reported, by the primary and the member that holds it up.
    reports: BTreeMap<[MemberId; 2], (Time, Time)>,
    unjudged: Vec<Stall>,
    /// When each member was last found silent.
    silences: BTreeMap<MemberId, Time>,
    /// What the members' own reports have earned.
    patience_for_load: Duration,
    /// The patience for load, or more if heartbeats arrive late, which may be the leader's own fault.
    patience: Duration,
    reviewed_at: Time,
    hung: BTreeSet<MemberId>,
    /// When each member was last replaced for a stall.
    blamed_at: BTreeMap<MemberId, Time>,
}

impl Stalls {
    /// Returns the members whose disks have begun or ceased to hang.
    pub fn review(&mut self, now: Time, roster: &Roster, evidence: &Evidence) -> Vec<MemberId> {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.reviewed_at, now));
        let for_cores = evidence.patience_for_cores();
        let earned = |usual: Duration, before| {
            (usual * PATIENCE_FACTOR).max(for_cores).min(LONGEST_PATIENCE).max(faded(
                before,
                elapsed,
                PEAK_MEMORY,
            ))
        };
        self.patience_for_load = earned(evidence.usual_wait(), self.patience_for_load);
        self.patience = earned(evidence.usual_wait_at_leader(now, roster), self.patience);
        self.blamed_at.retain(|_, at| now < *at + MEMORY);
        self.reports.retain(|_, (_, last)| now < *last + PEAK_MEMORY);
        // Starved members can't say so until they run again, and by then a verdict would have added to the load.
        self.silences.extend(roster.silent(now, QUIET).into_iter().map(|member| (member, now)));
        self.silences.retain(|_, at| now < *at + PEAK_MEMORY);
        if is_widespread(self.silences.keys(), roster) {
            self.patience = LONGEST_PATIENCE;
        }

        let stuck =
            roster.members.keys().copied().filter(|member| evidence.syncing_for(*member) >= HUNG_DISK);
        let (mut hung, new): (BTreeSet<_>, BTreeSet<_>) =
            stuck.partition(|member| self.hung.contains(member));
        for &member in &new {
            self.reports.entry([member; 2]).or_insert((now, now)).1 = now;
        }
        if self.check_budget(now, roster) {
            let is_overdue = |it: &MemberId| evidence.syncing_for(*it) >= self.patience_with([*it], evidence);
            hung.extend(new.into_iter().filter(is_overdue));
        }
        let changed = Vec::from_iter(hung.symmetric_difference(&self.hung).copied());
        hung.difference(&self.hung).for_each(|member| tracing::warn!(%member, "a member's disk hangs"));
        self.hung = hung;
        changed
    }

    pub fn reported(&self) -> impl Iterator<Item = [MemberId; 2]> {
        self.reports.keys().copied()
    }

    pub fn patience_for_load(&self) -> Duration {
        self.patience_for_load
    }

    /// Stalls beyond the budget mean overload. Those of members that the leader doesn't hear are left out, as such
    /// members may really be gone.
    fn check_budget(&mut self, now: Time, roster: &Roster) -> bool {
        let counts = |[primary, late]: &[MemberId; 2]| {
            roster.get(*primary).is_some() && roster.is(*late, |late| late.is_heard(now))
        };
        let fits = fits_budget(&Vec::from_iter(self.reports.keys().copied().filter(counts)), roster, COPIES);
        if !fits {
            if self.patience < LONGEST_PATIENCE / 2 {
                tracing::warn!("members are late all over the cluster, so failover is more patient");
            }
            (self.patience, self.patience_for_load) = (LONGEST_PATIENCE, LONGEST_PATIENCE);
        }
        fits
    }

    fn patience_with(&self, members: impl IntoIterator<Item = MemberId>, evidence: &Evidence) -> Duration {
        // One shard's messages can queue for seconds behind those of the others.
        let queueing = |member| HUNG_DISK * evidence.is_bulk_loaded(member).into();
        let earned = members.into_iter().map(|it| (evidence.load(it) * PATIENCE_FACTOR).max(queueing(it)));
        earned.fold(self.patience, Duration::max).min(LONGEST_PATIENCE)
    }
}

impl Health {
    /// How long anything may take before that says something about a member, and not just about the cluster's load.
    pub fn patience(&self) -> Duration {
        self.stalls.patience
    }

    /// The longest that the member has lately taken over its syncs or a round trip, or been late to send a heartbeat.
    /// Round trips of under a second don't count, since a proof's usual time has room for them.
    pub fn recent_wait(&self, member: MemberId) -> Duration {
        let round_trip = Some(self.evidence.least_round_trip(member)).filter(|it| *it >= STALL);
        self.evidence.peak(member).max(round_trip.unwrap_or_default())
    }

    /// How long any member may be held up for lack of a core. Zero unless several have just been.
    pub fn patience_for_cores(&self) -> Duration {
        self.evidence.patience_for_cores()
    }

    /// The members that have been silent for too long, each with its own limit. `usual` is the limit in a sound cluster.
    pub fn too_silent(&self, now: Time, roster: &Roster, usual: Duration) -> BTreeMap<MemberId, Duration> {
        let past = |patience: Duration| {
            let limit = patience.clamp(usual, usual * LONGEST_SILENCE_FACTOR);
            BTreeMap::from_iter(roster.silent(now, limit).into_iter().map(|member| (member, limit)))
        };
        // Load makes members late in every zone, so it doesn't explain one that falls silent alone.
        let mut in_a_zone = past(self.patience_for_cores());
        let zones =
            BTreeSet::from_iter(self.stalls.silences.keys().filter_map(|it| Some(roster.get(*it)?.zone)));
        let mates = roster.members.iter().filter(|(_, it)| it.session.is_some() && zones.contains(&it.zone));
        let is_a_zone = zones.len() == 1
            && mates.clone().all(|(member, _)| in_a_zone.contains_key(member))
            && BTreeSet::from_iter(mates.map(|(_, it)| it.host)).len() >= COPIES;
        in_a_zone.retain(|_, _| is_a_zone);
        past(self.patience()).into_iter().chain(in_a_zone).collect()
    }

    pub fn note_stall(&mut self, now: Time, stall: Stall) {
        self.stalls.reports.entry([stall.primary, stall.late]).or_insert((now, now)).1 = now;
        self.stalls.unjudged.push(stall);
    }

    /// The stalls noted since the last call that have lasted too long, each with how long. They are judged together,
    /// since one alone can't show overload.
    pub fn overdue_stalls(&mut self, now: Time, roster: &Roster) -> Vec<(Stall, Duration)> {
        let unjudged = std::mem::take(&mut self.stalls.unjudged);
        if !unjudged.is_empty() && self.stalls.patience < LONGEST_PATIENCE {
            self.stalls.check_budget(now, roster);
        }
        for stall in unjudged.iter().filter(|stall| stall.primary != stall.late) {
            self.reach.note_stall(now, roster, [stall.primary, stall.late]);
        }
        let judge = |stall @ Stall { primary, late, .. }: Stall| {
            let (first, _) = self.stalls.reports.get(&[primary, late])?;
            let lasted = (STALL + now - *first).max(self.evidence.syncing_for(late));
            // What a silent member last said of its load is out of date.
            let busy = [primary, late].into_iter().filter(|_| roster.is(late, |late| late.is_heard(now)));
            (lasted >= self.stalls.patience_with(busy, &self.evidence)).then_some((stall, lasted))
        };
        unjudged.into_iter().filter_map(judge).collect()
    }

    /// Notes that the member is replaced in some shard for a stall. Returns until when it stays out of that shard.
    pub fn blame(&mut self, now: Time, member: MemberId) -> Time {
        if self.stalls.blamed_at.insert(member, now).is_none() {
            tracing::warn!(%member, "a replica has stalled");
        }
        now + PEAK_MEMORY
    }

    /// Whether the member syncs nothing, and so is left out of every epoch.
    pub fn is_hung(&self, member: MemberId) -> bool {
        self.stalls.hung.contains(&member)
    }

    /// Whether its own disk explains a stall, which then says nothing about the primary that reports it.
    pub fn waits_for_its_disk(&self, member: MemberId) -> bool {
        self.evidence.syncing_for(member) >= STALL
    }

    /// Whether another member would make a better stand-in.
    pub fn is_suspect(&self, member: MemberId) -> bool {
        self.is_sidelined(member)
            || self.waits_for_its_disk(member)
            || self.stalls.blamed_at.contains_key(&member)
    }
}
