//! Counts each cluster's hold, and lets no leaver be verified before its own has ended.
//!
//! The count is among the cluster's requests, so it outlives a restart and a lost store. Time in which no orchestrator
//! ran isn't counted, since only the time of day could say how long that was.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::words::list;
use ebb_api::{Batch, Cluster, Error, HoldCount, Objects, Period, Result, Stage, Write, member_name};
use ebb_protocol::{ClusterId, MemberId, Time, guard::Guard};

use super::{Observations, Transaction, specs::Asker};

/// A restart loses the time since the count was last stored, but each store goes to every keeper and label.
const STORES_IN_A_HOLD: u32 = 50;
const LEAST_INTERVAL: Duration = Duration::from_secs(1);
const LONGEST_INTERVAL: Duration = Duration::from_mins(1);

/// Each cluster's stored count, and when this run made or first saw it.
pub(super) type Readings = BTreeMap<ClusterId, (HoldCount, Time)>;

pub(super) fn first_readings(objects: &Objects, now: Time) -> Readings {
    objects.clusters.values().filter_map(|it| Some((it.id, (it.requests.hold_count?, now)))).collect()
}

pub(super) fn may_hold(cluster: &Cluster) -> bool {
    cluster.holds().next().is_some() || cluster.limits().hold.is_some()
}

fn verified_in(batch: &Batch) -> BTreeSet<MemberId> {
    let verified = |write: &Write| match write {
        Write::Record { member, stage: Stage::Verified, .. } => Some(*member),
        _ => None,
    };
    batch.writes.iter().filter_map(verified).collect()
}

/// A dead leaver isn't held, and only the coordinators can say that one is dead.
pub(super) fn needs_an_observation(objects: &Objects, batch: &Batch) -> bool {
    objects.clusters.get(&batch.cluster).is_some_and(may_hold) && !verified_in(batch).is_empty()
}

impl Asker<'_> {
    /// Flags that come with a change of several clusters loosen nothing, even in one that it leaves as it is.
    pub(super) fn of_clusters(self, count: usize) -> Self {
        let is_shared = count > 1 && !self.terms.limits.is_empty();
        Asker { intent: self.intent.or(is_shared.then_some(ebb_plan::Intent::Other)), ..self }
    }
}

impl Transaction<'_> {
    pub(super) fn check_holds(&self, batch: &Batch, observed: &Observations) -> Result<()> {
        let name = &batch.cluster;
        let is_due = needs_an_observation(self.objects(), batch);
        let Some(snapshot) = is_due.then(|| self.objects().snapshot(name)).flatten() else { return Ok(()) };
        let held =
            &ebb_plan::held_leavers(&snapshot, observed.get(name), self.now.wall) & &verified_in(batch);
        match held.is_empty() {
            true => Ok(()),
            false => Err(Error::refused(format!(
                "the hold of {} has yet to end",
                list(held.into_iter().map(|it| member_name(name, it)))
            ))),
        }
    }

    pub(super) fn count_holds(&mut self) {
        let clusters = &self.core.objects.clusters;
        let counted = clusters.values().filter(|it| it.requests.hold_count.is_some());
        let counted = BTreeSet::from_iter(counted.map(|it| it.id));
        self.core.hold_readings.retain(|id, _| counted.contains(id));
        let is_changing = |it: &&Cluster| it.has_limits() && it.requests.is_changing();
        for mut cluster in Vec::from_iter(self.objects().clusters.values().filter(is_changing).cloned()) {
            self.follow_leavers(&mut cluster);
            if cluster != self.objects().clusters[cluster.name()] {
                self.put_cluster(cluster);
            }
        }
    }

    /// Brings the leavers' records and their count up to date with the ledger and the clocks.
    pub(super) fn follow_leavers(&mut self, cluster: &mut Cluster) {
        let count = cluster.requests.hold_count.map(|stored| self.count_now(cluster.id, stored));
        // A record that an old store rewrote could outrank a later request.
        let is_current = self.check_no_request_is_missed().is_ok() && self.check_is_judged(cluster).is_ok();
        if !cluster.has_limits() || !is_current {
            return;
        }
        let found = self.record_marked(cluster);
        let Some(shortest) = cluster.holds().min() else { return };
        let (since, counted_at) = (self.note_drained(cluster), self.now.wall);
        let new = match (since, cluster.requests.hold_count.zip(count)) {
            // 0.6.0 began this hold, and went by the time of day alone.
            (Some(since), None) if found => {
                let running_time = Period(counted_at.duration_since(since).try_into().unwrap_or_default());
                HoldCount { since, running_time, counted_at }
            }
            (Some(_), _) => HoldCount { since: counted_at, running_time: Period(Duration::ZERO), counted_at },
            (None, Some((stored, count))) => {
                let interval = (shortest.0 / STORES_IN_A_HOLD).clamp(LEAST_INTERVAL, LONGEST_INTERVAL);
                let is_stale = count.running_time.0 >= stored.running_time.0 + interval;
                let is_due = |hold: Period| !stored.has_ended(hold) && (is_stale || count.has_ended(hold));
                if !cluster.holds().any(is_due) {
                    return;
                }
                count
            }
            (None, None) => return,
        };
        cluster.requests.hold_count = Some(new);
        self.core.hold_readings.insert(cluster.id, (new, self.now.monotonic));
    }

    fn count_now(&mut self, cluster: ClusterId, stored: HoldCount) -> HoldCount {
        let now = self.now.monotonic;
        let reading = self.core.hold_readings.entry(cluster).or_insert((stored, now));
        if reading.0 != stored {
            *reading = (stored, now);
        }
        let running_time = match Guard::HoldsNeedRunningTime.holds() {
            true => stored.running_time.0.saturating_add(now.saturating_sub(reading.1)),
            false => self.now.wall.duration_since(stored.since).unsigned_abs(),
        };
        HoldCount { running_time: Period(running_time), counted_at: self.now.wall, ..stored }
    }

    /// Gives a record to each marked member that lacks one. Returns whether any did.
    fn record_marked(&self, cluster: &mut Cluster) -> bool {
        let is_unrecorded = |member: &MemberId| {
            self.objects().newest_record(cluster.id, *member).is_some_and(|it| it.stage.is_open())
                && !cluster.requests.leavers.contains_key(member)
        };
        let has_any = self.objects().volumes_of(cluster.name()).any(|(member, _)| is_unrecorded(&member));
        if has_any {
            let snapshot = self.objects().snapshot_with(cluster.clone());
            cluster.requests.leavers.extend(ebb_plan::missing_departures(&snapshot, self.now.wall));
        }
        has_any
    }

    /// Returns when the last was drained, of the planned leavers that weren't known to be.
    fn note_drained(&self, cluster: &mut Cluster) -> Option<jiff::Timestamp> {
        let mut last = None;
        for (member, departure) in cluster.requests.leavers.iter_mut().filter(|(_, it)| it.cause.is_planned())
        {
            match self.objects().newest_record(cluster.id, *member) {
                Some(record) if record.stage == Stage::Drained && !departure.is_drained => {
                    (departure.is_drained, last) = (true, last.max(Some(record.at)));
                }
                Some(record) if record.stage == Stage::Cancelled => departure.is_drained = false,
                _ => {}
            }
        }
        last
    }
}
