//! Each gateway's present load, and each cluster's last seconds and last hour, from the gateways' reports.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::{GatewayLoad, GatewayName, GatewayReport, Serving};
use ebb_monitor::rates::{self, median};
use ebb_monitor::serving::{ENOUGH_REQUESTS, is_slow};
use ebb_protocol::MemberId;
use ebb_protocol::metrics::vitals::ProcessUsage;
use ebb_protocol::metrics::{GatewayMetrics, Histogram};
use ebb_protocol::traffic::Traffic;
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;

const STEP: Duration = Duration::from_secs(10);
const KEPT: Duration = Duration::from_secs(3600);
/// An older report says nothing about now.
const STALE_AFTER: Duration = Duration::from_secs(10);
/// The last seconds are kept in parts of this length.
const SLICE: Duration = Duration::from_secs(2);
const BEFORE_A_CHANGE: SignedDuration = SignedDuration::from_secs(60);

#[derive(Default)]
pub struct History(Mutex<BTreeMap<String, Cluster>>);

/// Of one cluster at one gateway.
struct Gateway {
    reported: Instant,
    metrics: GatewayMetrics,
    traffic: Traffic,
    process: Option<ProcessUsage>,
    /// Between its last two reports.
    load: GatewayLoad,
    refused_per_second: f64,
}

#[derive(Default)]
struct Cluster {
    gateways: BTreeMap<GatewayName, Gateway>,
    /// The last is unfinished.
    points: VecDeque<(Instant, Point)>,
    /// Since the last point began.
    open: Tally,
    /// Each after its start.
    slices: VecDeque<(Instant, Tally)>,
    /// Since the last review.
    unreviewed: Histogram,
    /// Since this process started. Unlike the sum of the gateways' own counts, they never fall.
    commands: BTreeMap<String, Histogram>,
}

#[derive(Default)]
struct Tally {
    times: Histogram,
    by_command: BTreeMap<String, Histogram>,
    requests: u64,
    errors: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Point {
    at: Timestamp,
    requests_per_second: f64,
    errors_per_second: f64,
    p50_micros: Option<u64>,
    p99_micros: Option<u64>,
    bytes_left: Option<u64>,
    /// It is finished, had enough requests, and wasn't slow.
    #[serde(skip)]
    is_usual: bool,
}

/// What gateways hold back or refuse now.
#[derive(Default)]
pub struct Overload {
    pub by_reads: BTreeSet<MemberId>,
    pub by_writes: BTreeSet<MemberId>,
    pub refused_per_second: f64,
}

impl Tally {
    fn add(&mut self, more: &Tally) {
        self.times.add_growth(&Histogram::default(), &more.times);
        for (command, times) in &more.by_command {
            self.by_command.entry(command.clone()).or_default().add_growth(&Histogram::default(), times);
        }
        self.requests += more.requests;
        more.errors.iter().for_each(|(code, count)| *self.errors.entry(code).or_default() += count);
    }

    fn all_errors(&self) -> u64 {
        self.errors.values().sum()
    }
}

/// By the codes that clients get. `not run` is mostly `UNCERTAIN not run`. So is a refusal for overload, but that has another cure.
fn errors(metrics: &GatewayMetrics) -> [(&'static str, u64); 4] {
    let GatewayMetrics { no_room, cluster_down, uncertain, overloaded, .. } = *metrics;
    [("OOM", no_room), ("not run", cluster_down), ("UNCERTAIN", uncertain), ("overloaded", overloaded)]
}

impl Cluster {
    fn reporting(&self, now: Instant) -> impl Iterator<Item = (&GatewayName, &Gateway)> {
        self.gateways.iter().filter(move |(_, gateway)| now < gateway.reported + STALE_AFTER)
    }

    fn point(&self, open: &Point, [requests_per_second, errors_per_second]: [f64; 2]) -> Point {
        let [p50_micros, p99_micros] = [0.5, 0.99].map(|quantile| self.open.times.quantile_micros(quantile));
        Point { requests_per_second, errors_per_second, p50_micros, p99_micros, ..*open }
    }

    /// Slow points are left out, so that a fault doesn't become usual by lasting.
    fn usual_p99_micros(&self) -> Option<u64> {
        median(
            self.points.iter().filter(|(_, point)| point.is_usual).filter_map(|(_, point)| point.p99_micros),
        )
    }

    /// Returns whether one was due.
    fn begin_point(&mut self, now: Instant, at: Timestamp) -> bool {
        if let Some((began, open)) = self.points.pop_back_if(|(began, _)| now >= *began + STEP) {
            let rates = [self.open.requests, self.open.all_errors()]
                .map(|it| it as f64 / (now - began).as_secs_f64());
            let (times, usual) = (&self.open.times, self.usual_p99_micros());
            let is_usual = times.count() >= ENOUGH_REQUESTS && !is_slow(times, usual, None);
            self.points.push_back((began, Point { is_usual, ..self.point(&open, rates) }));
        } else if !self.points.is_empty() {
            return false;
        }
        self.open = Tally::default();
        self.points.retain(|(began, _)| now < *began + KEPT);
        self.gateways.retain(|_, gateway| now < gateway.reported + STALE_AFTER);
        self.points.push_back((now, Point { at, ..Point::default() }));
        true
    }

    fn note(&mut self, report: &GatewayReport, cluster: &str, now: Instant) {
        let (metrics, traffic) =
            (report.clusters[cluster], report.traffic.get(cluster).cloned().unwrap_or_default());
        let mut load =
            GatewayLoad { host: report.from.to_string(), clients: metrics.connections, ..Default::default() };
        let (mut new, mut refused_per_second, none) = (Tally::default(), 0.0, Histogram::default());
        // Without an earlier report of the same process, there is no telling how old its counts are.
        if let Some(before) =
            self.gateways.get(&report.from).filter(|it| it.metrics.requests <= metrics.requests)
        {
            new.requests = metrics.requests - before.metrics.requests;
            let both = errors(&metrics).into_iter().zip(errors(&before.metrics));
            new.errors
                .extend(both.filter(|(now, then)| now.1 > then.1).map(|(now, then)| (now.0, now.1 - then.1)));
            for (command, times) in &traffic.commands {
                let [lately, ever] = [&mut new.by_command, &mut self.commands]
                    .map(|it| it.entry(command.clone()).or_default());
                for sum in [&mut new.times, lately, ever] {
                    sum.add_growth(before.traffic.commands.get(command).unwrap_or(&none), times);
                }
            }
            let rate = |count: u64| count as f64 / (now - before.reported).as_secs_f64().max(0.1);
            (load.requests_per_second, load.errors_per_second) = (rate(new.requests), rate(new.all_errors()));
            refused_per_second = rate(metrics.overloaded.saturating_sub(before.metrics.overloaded));
            load.p99_micros = new.times.quantile_micros(0.99);
            let usages = before.process.as_ref().zip(report.process.as_ref());
            load.process = usages.and_then(|(earlier, later)| rates::of_process(earlier, later));
        }
        self.slices.retain(|(began, _)| now < *began + STALE_AFTER);
        if self.slices.back().is_none_or(|(began, _)| now >= *began + SLICE) {
            self.slices.push_back((now, Tally::default()));
        }
        self.slices.back_mut().expect("one was begun").1.add(&new);
        self.open.add(&new);
        self.unreviewed.add_growth(&none, &new.times);
        let process = report.process.clone();
        let gateway = Gateway { reported: now, metrics, traffic, process, load, refused_per_second };
        self.gateways.insert(report.from.clone(), gateway);
    }
}

impl History {
    fn clusters(&self) -> MutexGuard<'_, BTreeMap<String, Cluster>> {
        self.0.lock().expect("a panic ends the process")
    }

    fn of<T: Default>(&self, cluster: &str, read: impl FnOnce(&Cluster) -> T) -> T {
        self.clusters().get(cluster).map(read).unwrap_or_default()
    }

    /// Returns the clusters for which a new point has begun.
    pub fn note_report(&self, report: &GatewayReport, now: Instant, at: Timestamp) -> Vec<String> {
        let (clusters, mut begun) = (&mut self.clusters(), Vec::new());
        clusters.retain(|_, cluster| cluster.points.back().is_some_and(|(began, _)| now < *began + KEPT));
        for name in report.clusters.keys() {
            let cluster = clusters.entry(name.clone()).or_default();
            cluster.note(report, name, now);
            begun.extend(cluster.begin_point(now, at).then(|| name.clone()));
        }
        begun
    }

    pub fn note_bytes_left(&self, cluster: &str, bytes: u64) {
        if let Some((_, point)) = self.clusters().get_mut(cluster).and_then(|it| it.points.back_mut()) {
            point.bytes_left = Some(bytes);
        }
    }

    /// Of the requests that were reported since the last call.
    pub fn take_p99_micros(&self, cluster: &str) -> Option<u64> {
        let times = std::mem::take(&mut self.clusters().get_mut(cluster)?.unreviewed);
        times.quantile_micros(0.99).filter(|_| times.count() >= ENOUGH_REQUESTS)
    }

    /// The rates of the last seconds, with their requests' times and those that still wait. `change` is when the running one began.
    pub fn recent(&self, cluster: &str, change: Option<Timestamp>, now: Instant) -> (Serving, Traffic) {
        self.of(cluster, |cluster| {
            let mut sum = Tally::default();
            cluster
                .slices
                .iter()
                .filter(|(began, _)| now < *began + STALE_AFTER)
                .for_each(|(_, it)| sum.add(it));
            let requests_per_second = cluster
                .reporting(now)
                .map(|(_, it)| it.load.requests_per_second)
                .reduce(|sum, rate| sum + rate);
            let is_just_before = |point: &&Point| {
                change.is_some_and(|change| point.at + STEP <= change && point.at + BEFORE_A_CHANGE >= change)
            };
            let before = cluster.points.iter().map(|(_, point)| point).filter(is_just_before);
            let rate = |(code, count): (&str, u64)| {
                (code.into(), count as f64 / (STALE_AFTER - SLICE / 2).as_secs_f64())
            };
            let serving = Serving {
                requests_per_second,
                usual_p99_micros: cluster.usual_p99_micros(),
                p99_before_change_micros: median(before.filter_map(|point| point.p99_micros)),
                errors_per_second: sum.errors.into_iter().map(rate).collect(),
                ..Serving::default()
            };
            let waiting = cluster.reporting(now).map(|(_, it)| it.traffic.waiting).sum();
            (serving, Traffic { commands: sum.by_command, waiting, ..Traffic::default() })
        })
    }

    pub fn loads(&self, cluster: &str) -> Vec<GatewayLoad> {
        self.of(cluster, |it| it.reporting(Instant::now()).map(|(_, gateway)| gateway.load.clone()).collect())
    }

    pub fn overload(&self, cluster: &str) -> Overload {
        self.of(cluster, |cluster| {
            let mut overload = Overload::default();
            for (_, gateway) in cluster.reporting(Instant::now()) {
                overload.by_reads.extend(&gateway.traffic.overloaded_by_reads);
                overload.by_writes.extend(&gateway.traffic.overloaded_by_writes);
                overload.refused_per_second += gateway.refused_per_second;
            }
            overload
        })
    }

    pub fn times_by_command(&self, cluster: &str) -> BTreeMap<String, Histogram> {
        self.of(cluster, |cluster| cluster.commands.clone())
    }

    /// Since each gateway started.
    pub fn times_by_gateway(&self, cluster: &str) -> BTreeMap<GatewayName, Histogram> {
        self.of(cluster, |it| {
            it.reporting(Instant::now()).map(|(name, it)| (name.clone(), it.traffic.times())).collect()
        })
    }

    /// The last is unfinished, and has the present rates. It is left out while no gateway reports.
    pub fn points(&self, cluster: &str, now: Instant) -> Vec<Point> {
        self.of(cluster, |cluster| {
            let mut points = Vec::from_iter(cluster.points.iter().map(|(_, point)| point.clone()));
            let sum =
                |rate: fn(&GatewayLoad) -> f64| cluster.reporting(now).map(|(_, it)| rate(&it.load)).sum();
            let open = points.pop().filter(|_| cluster.reporting(now).next().is_some());
            let rates = [sum(|it| it.requests_per_second), sum(|it| it.errors_per_second)];
            points.extend(open.map(|open| cluster.point(&open, rates)));
            points
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(host: &str, metrics: GatewayMetrics, times: &Histogram) -> GatewayReport {
        let traffic = Traffic { commands: [("set".into(), times.clone())].into(), ..Traffic::default() };
        GatewayReport {
            from: GatewayName::Host(host.into()),
            clusters: [("db".into(), metrics)].into(),
            traffic: [("db".into(), traffic)].into(),
            users: BTreeMap::new(),
            closed: [].into(),
            certificate_problem: None,
            process: None,
            metrics_address: None,
        }
    }

    #[test]
    fn it_keeps_an_hour_of_the_gateways_sums_through_their_restarts() {
        let (history, began) = (History::default(), Instant::now());
        for (second, host) in (0..7200).step_by(2).flat_map(|second| [(second, "a-1"), (second, "b-1")]) {
            let metrics = GatewayMetrics { requests: 50 * (second % 5000), ..GatewayMetrics::default() };
            let report = report(host, metrics, &Histogram::default());
            history.note_report(&report, began + Duration::from_secs(second), Timestamp::UNIX_EPOCH);
        }
        let points = history.points("db", began + Duration::from_secs(7200));
        let rates = Vec::from_iter(points.iter().map(|point| point.requests_per_second));
        assert_eq!(rates.len(), 360);
        assert!(rates.iter().all(|rate| (80.0..=100.0).contains(rate)), "{rates:?}");
    }

    #[test]
    fn a_lasting_fault_never_becomes_usual_and_old_traffic_never_passes_for_the_present() {
        let (history, began, mut times) = (History::default(), Instant::now(), Histogram::default());
        let at = |second| {
            (began + Duration::from_secs(second), Timestamp::UNIX_EPOCH + Duration::from_secs(second))
        };
        for second in (0..1200).step_by(2) {
            (0..100)
                .for_each(|_| times.record(Duration::from_micros(if second < 60 { 8_000 } else { 96_000 })));
            let metrics =
                GatewayMetrics { requests: times.count(), no_room: 5 * second, ..Default::default() };
            history.note_report(&report("a-1", metrics, &times), at(second).0, at(second).1);
        }
        let (serving, recent) = history.recent("db", Some(at(60).1), at(1199).0);
        assert!(is_slow(&recent.times(), serving.usual_p99_micros, None), "{serving:?}");
        assert!(serving.p99_before_change_micros.is_some_and(|micros| micros <= 8_192), "{serving:?}");
        assert!((4.0..6.0).contains(&serving.errors_per_second["OOM"]), "{serving:?}");

        let (serving, recent) = history.recent("db", None, at(1210).0);
        assert_eq!(
            (serving.requests_per_second, serving.errors_per_second.len(), recent.times().count()),
            (None, 0, 0)
        );
        assert_eq!(history.points("db", at(1210).0).len() + 1, history.points("db", at(1199).0).len());
    }
}
