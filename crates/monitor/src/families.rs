//! The metrics that the operator, members and gateways count themselves.

use std::time::Duration;

use ebb_api::{OperatorMetrics, Passes, member_name};
use ebb_protocol::metrics::{GatewayMetrics, Histogram, MemberMetrics, Requests};

use ebb_protocol::metrics::vitals::{ProcessUsage, Reading, Vitals};

use crate::{Buckets, Sheet};

pub fn operator(sheet: &mut Sheet, report_age: Duration, metrics: &OperatorMetrics) {
    let help = "Time since the operator last reported its metrics";
    sheet.gauge("operator_report_age_seconds", help, report_age.as_secs_f64());
    let help = "Times that the operator's watch of the orchestrator broke";
    sheet.counter("operator_watch_errors", help, metrics.watch_errors);
    for (cluster, passes) in &metrics.clusters {
        sheet.labelled(&[("cluster", cluster)], |sheet| self::passes(sheet, passes));
    }
}

fn passes(sheet: &mut Sheet, passes: &Passes) {
    let Passes { acted, waited, converged, orchestrator_errors, database_errors, refusals, .. } = *passes;
    let errors =
        [("orchestrator", orchestrator_errors), ("database", database_errors), ("refused", refusals)];
    let failed = errors.iter().map(|(_, count)| count).sum();
    let results = [("acted", acted), ("waiting", waited), ("converged", converged), ("failed", failed)];
    counters(sheet, "operator_passes", "Passes over the cluster, by what they came to", "result", &results);
    counters(sheet, "operator_errors", "Passes that failed, by cause", "cause", &errors);
    sheet.histogram(
        "operator_pass_duration_seconds",
        "Time to observe, plan and act",
        Buckets::Fine,
        &passes.durations,
    );
}

/// A host serves these by peer, since it doesn't know the zones of other hosts' members.
pub fn links(sheet: &mut Sheet, cluster: &str, reading: &Reading) {
    for (peer, micros) in reading.vitals.iter().flat_map(|it| &it.round_trip_micros) {
        sheet.labelled(&[("peer", &member_name(cluster, *peer))], |sheet| {
            sheet.gauge(
                "member_round_trip_seconds",
                "The quickest of the last pings to another member",
                *micros as f64 / 1e6,
            )
        });
    }
}

pub fn member(sheet: &mut Sheet, reading: Option<&Reading>) {
    sheet.gauge("member_scraped", "Whether the member itself answered this scrape", reading.is_some());
    let Some(Reading { metrics, vitals }) = reading else { return };
    vitals.iter().for_each(|it| self::vitals(sheet, it));
    let MemberMetrics { requests, syncs, copies, backlog_bytes, keys, gateway: _ } = metrics;
    self::requests(sheet, requests);
    sheet.histogram(
        "member_sync_duration_seconds",
        "Time from a change until the log has synced it",
        Buckets::Coarse,
        syncs,
    );
    let ended = [("finished", copies.finished), ("abandoned", copies.abandoned)];
    counters(sheet, "member_copies", "Shard copies into the member that have ended", "result", &ended);
    let running = copies.started.saturating_sub(copies.finished + copies.abandoned);
    sheet.gauge("member_copies_running", "Shard copies that it is receiving", running as f64);
    sheet.counter("member_copy_received_bytes", "Received in shard copies", copies.received_bytes);
    sheet.gauge(
        "member_backlog_bytes",
        "Log kept as a stand-in or for an absent replica",
        *backlog_bytes as f64,
    );
    sheet.gauge("member_keys", "An estimate of the keys in its replicas", *keys as f64);
}

fn vitals(sheet: &mut Sheet, Vitals { process, store, .. }: &Vitals) {
    let lookups = [("hit", store.cache_hits), ("miss", store.cache_misses)];
    counters(
        sheet,
        "member_cache_lookups",
        "Lookups of keys, of which a miss reads the disk",
        "result",
        &lookups,
    );
    sheet.gauge(
        "member_compactions_owed",
        "Compactions that are due, and have yet to start",
        store.compactions_owed as f64,
    );
    let help = "Overwritten and deleted values that compactions have yet to free";
    sheet.gauge("member_garbage_bytes", help, store.garbage_bytes as f64);
    let help = "Added to each sync because flushes and compactions are behind";
    sheet.gauge("member_throttle_seconds", help, store.throttle_micros as f64 / 1e6);
    let names = ["member_cpu_seconds", "member_cpu_wait_seconds", "member_resident_memory_bytes"];
    process.iter().for_each(|usage| self::process(sheet, names, usage));
}

/// A gateway is one process for all of its clusters.
pub fn gateway_process(sheet: &mut Sheet, usage: &ProcessUsage) {
    process(
        sheet,
        ["gateway_cpu_seconds", "gateway_cpu_wait_seconds", "gateway_resident_memory_bytes"],
        usage,
    );
}

fn process(sheet: &mut Sheet, [time, wait, memory]: [&'static str; 3], usage: &ProcessUsage) {
    sheet.seconds(time, "Processor time of all its threads", usage.processor_micros);
    let waited = usage.loops.iter().map(|it| it.waiting_micros).sum();
    sheet.seconds(wait, "Time in which its event loops were ready to run, but had no processor", waited);
    sheet.gauge(memory, "The memory that it occupies, without the page cache", usage.resident_bytes as f64);
}

/// `times` are those of all its commands.
pub fn gateway(sheet: &mut Sheet, metrics: &GatewayMetrics, times: Option<&Histogram>) {
    if let Some(times) = times.filter(|it| it.count() > 0) {
        let help = "Time from a request's arrival at this gateway until its reply, for all commands";
        sheet.histogram("gateway_latency_seconds", help, Buckets::Coarse, times);
    }
    sheet.gauge(
        "gateway_connections",
        "Open connections of this cluster's clients",
        metrics.connections as f64,
    );
    let help = "How many clients may be logged in, of all clusters together";
    sheet.gauge("gateway_connections_limit", help, metrics.most_connections as f64);
    let help = "Requests and replies in its memory, of all clusters together";
    sheet.gauge("gateway_buffered_bytes", help, metrics.buffered_bytes as f64);
    let closed =
        [("refused", metrics.refused), ("displaced", metrics.displaced), ("memory", metrics.over_budget)];
    counters(sheet, "gateway_closed_connections", "Connections that it closed at a limit", "reason", &closed);
    sheet.counter("gateway_requests", "Commands and transactions on keys", metrics.requests);
    sheet.counter("gateway_remote_requests", "Those sent to a member on another host", metrics.sent_away);
    let errors = [
        ("moved", metrics.moved),
        ("oom", metrics.no_room),
        ("clusterdown", metrics.cluster_down),
        ("uncertain", metrics.uncertain),
        ("overloaded", metrics.overloaded),
    ];
    counters(sheet, "gateway_errors", "Requests that clients were told had not been done", "error", &errors);
}

fn requests(sheet: &mut Sheet, requests: &Requests) {
    let outcomes = [
        ("done", requests.reads.count() + requests.writes.count()),
        ("moved", requests.moved),
        ("oom", requests.no_room),
        ("tryagain", requests.try_again),
        ("clusterdown", requests.cluster_down),
        ("uncertain", requests.uncertain),
    ];
    counters(sheet, "member_requests", "Commands on keys, by their outcome", "outcome", &outcomes);
    for (kind, durations) in [("read", &requests.reads), ("write", &requests.writes)] {
        let help = "Time inside the member of the commands that were done";
        sheet.labelled(&[("kind", kind)], |sheet| {
            sheet.histogram("member_request_duration_seconds", help, Buckets::Coarse, durations)
        });
    }
    sheet.counter("member_client_received_bytes", "Read from clients", requests.received_bytes);
    sheet.counter("member_client_sent_bytes", "Written to clients", requests.sent_bytes);
}

fn counters(
    sheet: &mut Sheet,
    name: &'static str,
    help: &'static str,
    label: &'static str,
    counts: &[(&str, u64)],
) {
    for &(value, count) in counts {
        sheet.labelled(&[(label, value)], |sheet| sheet.counter(name, help, count));
    }
}
