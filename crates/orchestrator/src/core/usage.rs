//! Keeps each cluster's present load, and its coarse history.
//!
//! Samples are in memory. A figure is stored when it has moved enough to matter, and the present hour every few minutes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ebb_api::{Change, Demand, Host, Hour, Measured, ProcessorReport};
use ebb_plan::SAVE_INTERVAL;
use ebb_protocol::{COPIES, Time, admin::Observation};

use super::Transaction;

const HOURS_KEPT: i64 = 35 * 24;
/// A load counts only once this many reviews in a row have seen it, so that no restart or burst passes for one.
const SUSTAINED: usize = 3;
/// An older report says nothing about now, and a longer time between two reviews wasn't watched.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// A load is stored once it has moved by this share of itself, and by [`SLIGHT`] of a member or a processor.
const PRECISION: f64 = 0.05;
const SLIGHT: f64 = 0.05;

#[derive(Default)]
pub(super) struct Meters {
    /// By host.
    reports: BTreeMap<String, (Time, ProcessorReport)>,
    clusters: BTreeMap<String, Meter>,
}

#[derive(Default)]
struct Meter {
    samples: VecDeque<Demand>,
    /// How many reviews in a row have seen the cluster serve.
    served: usize,
    reviewed_at: Option<Time>,
    saved_at: Time,
    /// Since then.
    watched: Duration,
}

impl Meters {
    pub(super) fn watched_since_the_save(&self, name: &str) -> Duration {
        self.clusters.get(name).map(|it| it.watched).unwrap_or_default()
    }

    pub fn note(&mut self, host: &str, report: ProcessorReport, now: Time) {
        self.reports.insert(host.into(), (now, report));
    }

    pub fn is_resuming(&self, cluster: &str) -> bool {
        self.clusters.get(cluster).is_none_or(Meter::is_resuming)
    }
}

impl Meter {
    /// Clients take a while to come back after an outage, and the hosts' reports to show it.
    fn is_resuming(&self) -> bool {
        self.served <= SUSTAINED
    }

    /// The least of the latest samples, once there are enough in a row.
    fn sustain(&mut self, sample: Option<Demand>) -> Option<Demand> {
        match sample {
            Some(sample) => self.samples.push_front(sample),
            None => self.samples.clear(),
        }
        self.samples.truncate(SUSTAINED);
        self.samples.iter().copied().reduce(Demand::min).filter(|_| self.samples.len() == SUSTAINED)
    }
}

/// Copies and proofs have threads of their own, whose work would have a resize call for the next one.
fn sample(demand: Demand, seen: &Observation, stored: Demand) -> Demand {
    let is_moving = seen.bytes_left + seen.read_back.bytes > 0 && !seen.policy.paused;
    let processors = if is_moving { demand.processors.min(stored.processors) } else { demand.processors };
    match seen.requests_per_second {
        0 => Demand::default(),
        requests_per_second => Demand { processors, requests_per_second, ..demand },
    }
}

fn differs(old: Demand, new: Demand) -> bool {
    let differs = |old: f64, new: f64| (old - new).abs() > SLIGHT.max(old.max(new) * PRECISION);
    differs(old.members, new.members) || differs(old.processors, new.processors)
}

impl Transaction<'_> {
    /// Each cluster's demand by the hosts' latest reports, and how many of its members those cover.
    pub(super) fn sample_demands(&mut self) -> BTreeMap<String, (Demand, usize)> {
        let (now, Meters { reports, clusters }) = (self.now.monotonic, &mut self.core.meters);
        reports.retain(|_, (at, _)| now < *at + LONGEST_GAP);
        clusters.retain(|name, _| self.core.objects.clusters.contains_key(name));
        let mut demands = BTreeMap::new();
        reports.values().for_each(|(_, report)| ebb_plan::add_demands(report, &mut demands));
        let demands = BTreeMap::from_iter(demands.into_iter().map(|(name, it)| (name.to_owned(), it)));
        // Every change of a host wakes the operator, and an idle installation has no use for the figure.
        let has_load = !self.core.objects.demands.is_empty();
        let changed = reports.iter().filter(|_| has_load).filter_map(|(name, (_, report))| {
            let host =
                self.core.objects.hosts.get(name).filter(|host| host.processors != Some(report.count))?;
            Some(Host { processors: Some(report.count), ..host.clone() })
        });
        Vec::from_iter(changed).into_iter().for_each(|host| self.put_host(host));
        demands
    }

    /// While the load can't be measured, the last figure stands. Just after an outage, it can only rise.
    pub(super) fn note_usage(
        &mut self,
        name: &str,
        measured: &Measured,
        seen: Option<&Observation>,
        (demand, covered): (Demand, usize),
    ) {
        let seen = seen.filter(|it| !it.is_registering() && it.shards.total > 0);
        // Repairs are no clients' doing.
        let whole = seen.filter(|it| it.shards.by_copies[COPIES] == it.shards.total);
        let (members, stored) = (
            self.objects().volumes_of(name).count(),
            self.objects().demands.get(name).copied().unwrap_or_default(),
        );
        let (now, meter) = (self.now.monotonic, self.core.meters.clusters.entry(name.into()).or_default());
        let gap = meter.reviewed_at.replace(now).map(|last| now - last).filter(|gap| *gap <= LONGEST_GAP);
        if measured.is_reachable
            && covered >= members
            && whole.is_some_and(|it| it.shards.writable == it.shards.total)
        {
            meter.watched += gap.unwrap_or_default();
        }
        meter.served = match measured.is_reachable && seen.is_some_and(ebb_plan::is_serving) {
            // With no load on record, an outage has nothing to hide.
            _ if stored == Demand::default() => usize::MAX,
            true => meter.served.saturating_add(1),
            false => 0,
        };
        let least = if meter.is_resuming() { stored } else { Demand::default() };
        let latest =
            whole.filter(|_| 2 * covered > members).map(|seen| sample(demand, seen, stored).max(least));
        // A load that ends during a repair must not be left on record, for the next outage to bring back.
        let ended = seen.filter(|it| it.requests_per_second == 0).map(|_| least);
        let sustained = meter.sustain(latest).or(ended);
        if let Some(sustained) = sustained.filter(|it| differs(stored, *it)) {
            self.change(Change::Demand(
                name.into(),
                differs(Demand::default(), sustained).then_some(sustained),
            ));
        }
        if let Some(seen) = seen {
            self.note_hour(
                name,
                ebb_plan::data_bytes(seen),
                sustained.filter(|it| differs(Demand::default(), *it)).unwrap_or_default(),
            );
        }
    }

    fn note_hour(&mut self, name: &str, bytes: u64, demand: Demand) {
        let (now, meter) = (
            Hour::number_of(self.now.wall),
            self.core.meters.clusters.get_mut(name).expect("it was just reviewed"),
        );
        let stored = self.core.objects.hours_of(name);
        let is_saved = |last: &Hour| last.number() == now && !differs(last.peak, last.peak.max(demand));
        if stored.last().is_some_and(is_saved) && self.now.monotonic < meter.saved_at + SAVE_INTERVAL {
            return;
        }
        let (mut hours, watched) = (stored.to_vec(), meter.watched.as_secs());
        (meter.saved_at, meter.watched) = (self.now.monotonic, meter.watched - Duration::from_secs(watched));
        if let Some(last) = hours.last_mut() {
            last.watched = last.watched.saturating_add(watched as u32);
        }
        let new = Hour { at: self.now.wall, bytes, peak: demand, watched: 0 };
        let hour = hours.pop_if(|last| last.number() == now).unwrap_or(new);
        hours.push(Hour { peak: hour.peak.max(demand), ..hour });
        // By their count, so that a clock which jumps ahead drops none.
        hours.drain(..hours.len().saturating_sub(HOURS_KEPT as usize));
        self.change(Change::Hours(name.into(), Some(hours)));
    }
}
