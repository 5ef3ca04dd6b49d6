//! The demo's figures. A megabyte is a million bytes.

use ebb_api::{DrainRate, Status};
use ebb_check::{Counts, Interval, ReadBack};
use serde::Serialize;

use super::checks::{self, Check};
use super::costs::Costs;
use super::evidence::{Evidence, Sample};
use super::options::Options;
use super::steps::{self, Step};
use crate::lab::leader;
use crate::view::units::{bytes, seconds};
use crate::view::{self, Facts, indent, table};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    pub format: u32,
    pub passed: bool,
    pub setup: Setup,
    pub checks: Vec<Check>,
    pub create_seconds: f64,
    pub preload_seconds: f64,
    /// This and the other `at` times count from the start of the load.
    pub requested_at_seconds: f64,
    /// From the request until the cluster has converged and the last volume is gone.
    pub shrink_seconds: f64,
    pub bytes_moved: u64,
    /// What the leavers held when the shrink was asked for.
    pub least_bytes: u64,
    pub moved_over_least: f64,
    /// The smaller of `bytes_moved` and `least_bytes`, over the shrink's time: wasted copies earn nothing.
    pub drain_mb_per_second: f64,
    /// The fullest survivor's bytes over the mean of its zone.
    pub balance: f64,
    pub coordinators_moved: usize,
    /// How often a member was seen to take a seat, even if it lost it again.
    pub coordinators_seated: usize,
    /// Those on the retired host, which had to move.
    pub coordinators_retired: usize,
    pub deletion: Option<Deletion>,
    pub zone_lost_at_seconds: Option<f64>,
    pub latency: Latency,
    pub requests: Counts,
    pub read_back: ReadBack,
    pub timeline: Timeline,
    pub costs_before: Costs,
    /// Of the shrink, with the clients' load.
    pub costs: Costs,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Setup {
    pub members: u32,
    pub to: u32,
    pub shards: u32,
    pub data_bytes: u64,
    pub value_bytes: usize,
    pub write_rate: u32,
    pub read_rate: u32,
    pub skew: f64,
    pub drain_rate: DrainRate,
    pub cores: usize,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Deletion {
    pub at_seconds: f64,
    pub bytes_moved: u64,
    pub bytes_left: u64,
    /// From the request to delete until each shard has acknowledged a new write.
    pub writable_seconds: f64,
    /// From the same request.
    pub last_pod_started_seconds: f64,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Latency {
    pub before: Interval,
    /// Five seconds each, from the request on; the last ends with the shrink.
    pub windows: Vec<Interval>,
    pub worst_write_p99_ms: f64,
    pub worst_read_p99_ms: f64,
}

#[derive(Serialize)]
pub struct Timeline {
    pub latency: Vec<Interval>,
    pub drain: Vec<DrainPoint>,
    pub steps: Vec<Step>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct DrainPoint {
    pub at_seconds: f64,
    pub bytes_moved: u64,
    pub bytes_left: u64,
    pub bytes_to_read_back: u64,
    pub pace_percent: Option<u8>,
}

impl Report {
    pub(super) fn new(options: &Options, seen: Evidence) -> Report {
        let (checks, steps) = (checks::all(options, &seen), steps::all(&seen));
        let [costs_before, costs] = seen.costs;
        let (before, after) = (&seen.before.status, &seen.after.status);
        let leavers =
            before.members.iter().filter(|old| after.members.iter().all(|kept| kept.name != old.name));
        let least_bytes: u64 = leavers.map(|leaver| leaver.bytes).sum();
        let bytes_moved = after.drain.bytes_moved;
        let drain = seen.samples.iter().map(|sample| DrainPoint {
            at_seconds: sample.at,
            bytes_moved: sample.bytes_moved,
            bytes_left: sample.bytes_left,
            bytes_to_read_back: sample.bytes_to_read_back,
            pace_percent: sample.pace_percent,
        });
        Report {
            format: 1,
            passed: checks.iter().all(|check| check.held),
            setup: Setup::new(options, before),
            checks,
            create_seconds: seen.create_seconds,
            preload_seconds: seen.preload_seconds,
            requested_at_seconds: seen.requested_at,
            shrink_seconds: seen.shrink_seconds,
            bytes_moved,
            least_bytes,
            moved_over_least: bytes_moved as f64 / least_bytes.max(1) as f64,
            drain_mb_per_second: bytes_moved.min(least_bytes) as f64 / 1e6 / seen.shrink_seconds,
            balance: balance(after),
            coordinators_moved: before
                .coordinators
                .iter()
                .filter(|old| !after.coordinators.contains(old))
                .count(),
            coordinators_seated: seats_taken(&before.coordinators, &seen.samples),
            coordinators_retired: coordinators_beside_leader(before),
            deletion: seen.deletion.map(|deletion| Deletion {
                at_seconds: deletion.at,
                bytes_moved: deletion.sample.bytes_moved,
                bytes_left: deletion.sample.bytes_left,
                writable_seconds: deletion.writable_seconds,
                last_pod_started_seconds: deletion.last_pod_started_seconds,
            }),
            zone_lost_at_seconds: seen.zone_lost_at,
            latency: Latency::new(&seen.load),
            requests: seen.load.counts,
            read_back: seen.load.read_back,
            timeline: Timeline { latency: seen.load.timeline, drain: drain.collect(), steps },
            costs_before,
            costs,
        }
    }

    pub fn failures(&self) -> String {
        let failed = self.checks.iter().filter(|check| !check.held);
        failed.map(|check| format!("{}: {}", check.name, check.detail)).collect::<Vec<_>>().join("\n")
    }
}

fn seats_taken(first: &[String], samples: &[Sample]) -> usize {
    let sets = || samples.iter().map(|sample| &sample.coordinators[..]);
    let changes = std::iter::once(first).chain(sets()).zip(sets());
    changes.map(|(old, new)| new.iter().filter(|member| !old.contains(member)).count()).sum()
}

/// The demo retires the leader's host.
fn coordinators_beside_leader(status: &Status) -> usize {
    let voters = status.members.iter().filter(|member| status.coordinators.contains(&member.name));
    leader(status).map_or(0, |leader| voters.filter(|member| member.host == leader.host).count())
}

impl Setup {
    fn new(options: &Options, status: &Status) -> Setup {
        Setup {
            members: options.members,
            to: options.to(),
            shards: status.shards.total,
            data_bytes: options.data.0,
            value_bytes: options.value_size,
            write_rate: options.rate,
            read_rate: options.read_rate(),
            skew: options.skew,
            drain_rate: options.drain_rate(),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
        }
    }
}

impl Latency {
    fn new(load: &ebb_check::Report) -> Latency {
        let named =
            |name| load.phases.iter().filter(move |phase| phase.name == name).map(|phase| phase.interval);
        let windows: Vec<_> = named("shrink").collect();
        Latency {
            before: named("before").next().expect("the story begins this phase"),
            worst_write_p99_ms: windows.iter().map(|window| window.writes.p99_ms).fold(0.0, f64::max),
            worst_read_p99_ms: windows.iter().map(|window| window.reads.p99_ms).fold(0.0, f64::max),
            windows,
        }
    }
}

fn balance(status: &Status) -> f64 {
    let zones = status.zones.iter().filter(|zone| zone.bytes > 0);
    let ratios = zones.flat_map(|zone| {
        let members = status.members.iter().filter(|member| member.zone == zone.name);
        members.map(|member| member.bytes as f64 * f64::from(zone.members) / zone.bytes as f64)
    });
    ratios.fold(1.0, f64::max)
}

pub fn text(report: &Report) -> String {
    let mut facts = Facts::default();
    let Setup { members, to, drain_rate, .. } = report.setup;
    facts.add("Shrink", format!("{members} to {to} members in {}", seconds(report.shrink_seconds)));
    let cap = drain_rate
        .bytes_per_second()
        .map_or(String::new(), |cap| format!(", capped at {}/s a member", bytes(cap)));
    facts.add("Drain", format!("{:.1} MB/s{cap}", report.drain_mb_per_second));
    let (moved, least) = (bytes(report.bytes_moved), bytes(report.least_bytes));
    facts.add(
        "Moved",
        format!("{moved}, {:.2} times the {least} that the leavers held", report.moved_over_least),
    );
    if let Some(deletion) = &report.deletion {
        let delay = seconds(deletion.writable_seconds);
        facts.add("Recovery", format!("every shard took writes {delay} after every pod was deleted"));
    }
    facts.add("Balance", format!("the fullest survivor holds {:.2} times its zone's mean", report.balance));
    let Counts { retries, failed, uncertain, .. } = report.requests;
    facts.add("Requests", format!("{retries} retries, {failed} given up, {uncertain} of unknown fate"));

    let during = report.latency.windows.iter().map(|window| {
        let span = window.at_seconds..window.at_seconds + window.seconds;
        let deleted = report.deletion.as_ref().is_some_and(|deletion| span.contains(&deletion.at_seconds));
        (if deleted { "pods deleted" } else { "shrinking" }, window)
    });
    let latency = view::load::windows([("before", &report.latency.before)].into_iter().chain(during));
    let checks = report.checks.iter().map(|check| {
        [if check.held { "HELD" } else { "FAILED" }.into(), check.name.into(), check.detail.clone()]
    });
    let checks = indent(&table([""; 3], checks));
    let spent = where_it_went(report).indented();
    format!(
        "\nFigures\n{}\nWhere the time went\n{spent}\nLatency\n{latency}\nPromises\n{checks}",
        facts.indented()
    )
}

fn where_it_went(Report { timeline, costs, costs_before, bytes_moved, .. }: &Report) -> Facts {
    let mut facts = Facts::default();
    let steps = timeline.steps.iter().map(|step| format!("{} {:.1}", step.name, step.seconds));
    facts.add("Seconds", Vec::from_iter(steps).join(", "));
    let paces = Vec::from_iter(timeline.drain.iter().filter_map(|point| point.pace_percent).map(usize::from));
    if let Some(least) = paces.iter().min() {
        let mean = paces.iter().sum::<usize>() / paces.len();
        facts.add("Pace", format!("{mean}% on average and {least}% at least, as clients' latency allowed"));
    }
    let each = |bytes: fn(&Costs) -> u64| {
        let usual = bytes(costs_before) as f64 / costs_before.seconds / 1e6;
        format!(
            "{:.1} bytes for each moved, with the load's ({usual:.0} MB/s before)",
            bytes(costs) as f64 / *bytes_moved.max(&1) as f64
        )
    };
    facts.add("Read", each(|costs| costs.bytes_read));
    facts.add("Written", each(|costs| costs.bytes_written));
    facts.add("Sent", each(|costs| costs.bytes_sent));
    let mut kinds = Vec::from_iter(&costs.processor_seconds);
    kinds.sort_by(|first, second| second.1.total_cmp(first.1));
    let cores = kinds.into_iter().take(6).map(|(kind, seconds)| {
        let before = costs_before.processor_seconds.get(kind).unwrap_or(&0.0) / costs_before.seconds;
        format!("{:.2} ({before:.2} before) {kind}", seconds / costs.seconds)
    });
    facts.add_all("Cores", cores);
    facts
}
