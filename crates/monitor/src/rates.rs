//! Loads, from two readings of a process's counts.

use ebb_api::{MemberLoad, ProcessLoad};
use ebb_protocol::MemberId;
use ebb_protocol::metrics::Histogram;
use ebb_protocol::metrics::vitals::{LoopUsage, ProcessUsage, Reading};

/// `None` unless both are of one process.
pub fn of_process(earlier: &ProcessUsage, later: &ProcessUsage) -> Option<ProcessLoad> {
    let passed =
        later.at_micros.checked_sub(earlier.at_micros).filter(|it| *it > 0 && earlier.pid == later.pid)?
            as f64;
    let growth = |(then, now): (&LoopUsage, &LoopUsage)| {
        [
            now.running_micros.saturating_sub(then.running_micros),
            now.waiting_micros.saturating_sub(then.waiting_micros),
            now.turns.saturating_sub(then.turns),
        ]
    };
    let loops = earlier.loops.iter().zip(&later.loops).map(growth);
    let [running, waiting, turns] =
        loops.max_by_key(|[running, waiting, _]| running + waiting).unwrap_or_default();
    Some(ProcessLoad {
        pid: later.pid,
        processors_used: later.processor_micros.saturating_sub(earlier.processor_micros) as f64 / passed,
        processors_allowed: later.processors,
        running: running as f64 / passed,
        waiting: waiting as f64 / passed,
        mean_wait_micros: waiting / turns.max(1),
        resident_bytes: later.resident_bytes,
    })
}

/// It leaves out who the member is, and whether it is overloaded.
pub fn of_member(
    [earlier, later]: [&Reading; 2],
    seconds: f64,
    name: impl Fn(MemberId) -> String,
) -> MemberLoad {
    let (mut requests, mut syncs) = (Histogram::default(), Histogram::default());
    requests.add_growth(&earlier.metrics.requests.reads, &later.metrics.requests.reads);
    requests.add_growth(&earlier.metrics.requests.writes, &later.metrics.requests.writes);
    syncs.add_growth(&earlier.metrics.syncs, &later.metrics.syncs);
    let [before, now] = [earlier, later].map(|it| it.vitals.clone().unwrap_or_default());
    let rate = |later: u64, earlier: u64| later.saturating_sub(earlier) as f64 / seconds;
    // A sync that hangs is in no histogram yet.
    let hung = Some(now.syncing_micros).filter(|micros| *micros as f64 > seconds * 1e6 / 2.0);
    MemberLoad {
        requests_per_second: rate(requests.count(), 0),
        p99_micros: requests.quantile_micros(0.99),
        sync_micros: syncs.quantile_micros(0.5).max(hung),
        sync_p99_micros: syncs.quantile_micros(0.99).max(hung),
        throttle_micros: now.store.throttle_micros,
        compactions_owed: now.store.compactions_owed,
        cache_hits_per_second: rate(now.store.cache_hits, before.store.cache_hits),
        cache_misses_per_second: rate(now.store.cache_misses, before.store.cache_misses),
        round_trip_micros: now
            .round_trip_micros
            .iter()
            .map(|(peer, micros)| (name(*peer), *micros))
            .collect(),
        process: before.process.zip(now.process).and_then(|(before, now)| of_process(&before, &now)),
        sidelined: now.sidelined,
        hears_gateway: later.metrics.gateway.is_some(),
        ..MemberLoad::default()
    }
}

/// The lower of the two middle values.
pub fn median(values: impl IntoIterator<Item = u64>) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ebb_protocol::metrics::vitals::Vitals;

    use super::*;

    #[test]
    fn a_process_is_measured_by_its_busiest_loop_and_not_across_a_restart() {
        let earlier = ProcessUsage {
            pid: 7,
            at_micros: 1_000_000,
            loops: vec![LoopUsage::default(); 2],
            ..Default::default()
        };
        let later = ProcessUsage {
            at_micros: 3_000_000,
            processor_micros: 3_000_000,
            loops: vec![
                LoopUsage::default(),
                LoopUsage { running_micros: 1_000_000, waiting_micros: 500_000, turns: 250 },
            ],
            ..earlier.clone()
        };
        let load = of_process(&earlier, &later).unwrap();
        assert_eq!((load.processors_used, load.running, load.waiting), (1.5, 0.5, 0.25));
        assert_eq!(load.mean_wait_micros, 2000);
        assert_eq!(of_process(&earlier, &ProcessUsage { pid: 8, ..later }), None);
    }

    #[test]
    fn a_sync_that_hangs_counts_though_the_finished_ones_were_quick() {
        let mut later = Reading::default();
        later.metrics.syncs.record(Duration::from_micros(512));
        let mut sync = |syncing_micros| {
            later.vitals = Some(Vitals { syncing_micros, ..Vitals::default() });
            of_member([&Reading::default(), &later], 4.0, |_| String::new()).sync_micros.unwrap()
        };
        assert!(sync(90_000) <= 512);
        assert_eq!(sync(3_000_000), 3_000_000);
    }
}
