//! Each gateway's present load, and each cluster's last hour, from the gateways' reports.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::{GatewayName, GatewayReport};
use ebb_protocol::metrics::{GatewayMetrics, Histogram};
use ebb_protocol::traffic::Traffic;
use jiff::Timestamp;
use serde::Serialize;

const STEP: Duration = Duration::from_secs(10);
const KEPT: Duration = Duration::from_secs(3600);
/// An older report says nothing about now.
const STALE_AFTER: Duration = Duration::from_secs(10);
/// Fewer say nothing about the tail of latency.
const ENOUGH_REQUESTS: u64 = 20;

#[derive(Default)]
pub struct History(Mutex<BTreeMap<String, Cluster>>);

/// Of one cluster at one gateway.
#[derive(Clone)]
pub struct GatewayLoad {
    reported: Instant,
    pub metrics: GatewayMetrics,
    pub traffic: Traffic,
    pub requests_per_second: f64,
    pub refused_per_second: f64,
}

#[derive(Default)]
struct Cluster {
    gateways: BTreeMap<GatewayName, GatewayLoad>,
    points: VecDeque<(Instant, Point)>,
    /// Since the last review.
    unreviewed: Histogram,
    /// Since the last point began.
    times: Histogram,
    requests: u64,
    refused: u64,
}

#[derive(Clone, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Point {
    at: Timestamp,
    requests_per_second: f64,
    refused_per_second: f64,
    p50_micros: Option<u64>,
    p99_micros: Option<u64>,
    bytes_left: Option<u64>,
}

impl Cluster {
    fn point(&self, open: &Point, [requests_per_second, refused_per_second]: [f64; 2]) -> Point {
        let [p50_micros, p99_micros] = [0.5, 0.99].map(|quantile| self.times.quantile_micros(quantile));
        Point { requests_per_second, refused_per_second, p50_micros, p99_micros, ..*open }
    }

    /// Returns whether one was due.
    fn begin_point(&mut self, now: Instant, at: Timestamp) -> bool {
        if let Some((began, open)) = self.points.pop_back_if(|(began, _)| now >= *began + STEP) {
            let rates = [self.requests, self.refused].map(|count| count as f64 / (now - began).as_secs_f64());
            self.points.push_back((began, self.point(&open, rates)));
        } else if !self.points.is_empty() {
            return false;
        }
        (self.times, self.requests, self.refused) = Default::default();
        self.points.retain(|(began, _)| now < *began + KEPT);
        self.gateways.retain(|_, load| now < load.reported + STALE_AFTER);
        self.points.push_back((now, Point { at, ..Point::default() }));
        true
    }

    fn note(&mut self, from: &GatewayName, metrics: GatewayMetrics, traffic: Traffic, now: Instant) {
        let mut rates = [0.0; 2];
        // Without an earlier report of the same process, there is no telling how old its counts are.
        if let Some(before) = self.gateways.get(from).filter(|it| it.metrics.requests <= metrics.requests) {
            let requests = metrics.requests - before.metrics.requests;
            let refused = metrics.overloaded.saturating_sub(before.metrics.overloaded);
            (self.requests, self.refused) = (self.requests + requests, self.refused + refused);
            rates = [requests, refused]
                .map(|count| count as f64 / (now - before.reported).as_secs_f64().max(0.1));
            for (command, times) in &traffic.commands {
                for sum in [&mut self.times, &mut self.unreviewed] {
                    sum.add_growth(
                        before.traffic.commands.get(command).unwrap_or(&Histogram::default()),
                        times,
                    );
                }
            }
        }
        let [requests_per_second, refused_per_second] = rates;
        let load = GatewayLoad { reported: now, metrics, traffic, requests_per_second, refused_per_second };
        self.gateways.insert(from.clone(), load);
    }
}

impl History {
    fn clusters(&self) -> MutexGuard<'_, BTreeMap<String, Cluster>> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Returns the clusters for which a new point has begun.
    pub fn note_report(&self, report: &GatewayReport, now: Instant, at: Timestamp) -> Vec<String> {
        let (clusters, mut begun) = (&mut self.clusters(), Vec::new());
        clusters.retain(|_, cluster| cluster.points.back().is_some_and(|(began, _)| now < *began + KEPT));
        for (name, metrics) in &report.clusters {
            let cluster = clusters.entry(name.clone()).or_default();
            cluster.note(&report.from, *metrics, report.traffic.get(name).cloned().unwrap_or_default(), now);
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

    pub fn loads(&self, cluster: &str) -> Vec<(GatewayName, GatewayLoad)> {
        let gateways = self.clusters().get(cluster).map(|it| it.gateways.clone()).unwrap_or_default();
        gateways.into_iter().filter(|(_, load)| load.reported.elapsed() < STALE_AFTER).collect()
    }

    /// The last is unfinished, and has the present rates.
    pub fn points(&self, cluster: &str) -> Vec<Point> {
        let clusters = self.clusters();
        let Some(cluster) = clusters.get(cluster) else { return Vec::new() };
        let sum = |rate: fn(&GatewayLoad) -> f64| cluster.gateways.values().map(rate).sum();
        let mut points = Vec::from_iter(cluster.points.iter().map(|(_, point)| point.clone()));
        if let Some(open) = points.last_mut() {
            *open = cluster.point(open, [sum(|it| it.requests_per_second), sum(|it| it.refused_per_second)]);
        }
        points
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_an_hour_of_the_gateways_sums_through_their_restarts() {
        let (history, began) = (History::default(), Instant::now());
        for (second, host) in (0..7200).step_by(2).flat_map(|second| [(second, "a-1"), (second, "b-1")]) {
            let metrics = GatewayMetrics { requests: 50 * (second % 5000), ..GatewayMetrics::default() };
            let (from, clusters) = (GatewayName::Host(host.into()), [("db".into(), metrics)].into());
            let report = GatewayReport {
                from,
                clusters,
                traffic: BTreeMap::new(),
                users: BTreeMap::new(),
                closed: [].into(),
                certificate_problem: None,
            };
            history.note_report(&report, began + Duration::from_secs(second), Timestamp::UNIX_EPOCH);
        }
        let rates = Vec::from_iter(history.points("db").iter().map(|point| point.requests_per_second));
        assert_eq!(rates.len(), 360);
        assert!(rates.iter().all(|rate| (80.0..=100.0).contains(rate)), "{rates:?}");
    }
}
