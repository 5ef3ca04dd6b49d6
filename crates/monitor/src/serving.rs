//! When a cluster counts as slow, failing, unreachable or nearly full. `status`, the page and the alerts all go by this.

use std::collections::BTreeMap;

use ebb_api::{Flag, MemberStatus, Serving, Status};
use ebb_protocol::capacity::Limit;
use ebb_protocol::metrics::Histogram;
use ebb_protocol::traffic::{LONG_WAIT, Traffic};

/// Fewer say nothing about the tail of latency.
pub const ENOUGH_REQUESTS: u64 = 20;
/// With fewer than that, the median of this many still shows a crawl.
const FEWEST_REQUESTS: u64 = 3;
/// A p99 is slow from here, whatever is usual.
const SLOW_MICROS: u64 = 250_000;
/// From here, it is slow if it is also this many times the usual one.
const NOTICED_MICROS: u64 = 50_000;
const TIMES_THE_USUAL: u64 = 3;
const FAILING_SHARE: f64 = 0.01;

/// `objective_micros` is the spec's `maxP99`.
pub fn is_slow(times: &Histogram, usual_micros: Option<u64>, objective_micros: Option<u64>) -> bool {
    let unusual = usual_micros.map(|usual| NOTICED_MICROS.max(TIMES_THE_USUAL * usual));
    let limit = [Some(SLOW_MICROS), unusual, objective_micros].into_iter().flatten().min();
    crawl_micros(times).is_some() || (times.count() >= ENOUGH_REQUESTS && times.quantile_micros(0.99) > limit)
}

/// The median, if even that is slow.
fn crawl_micros(times: &Histogram) -> Option<u64> {
    let limit = if times.count() < FEWEST_REQUESTS { LONG_WAIT.as_micros() as u64 } else { SLOW_MICROS };
    times.quantile_micros(0.5).filter(|median| *median > limit)
}

/// Of its volume or its disk, whichever has less room. `None` if it has reported neither.
pub fn fullness(member: &MemberStatus) -> Option<f64> {
    let capacity = member.bytes + member.free_bytes;
    (member.up && capacity > 0).then(|| member.bytes as f64 / capacity as f64)
}

/// From here drains wait, and the alerts fire.
pub fn is_nearly_full(fullness: f64) -> bool {
    fullness * 100.0 >= f64::from(Limit::Move as u8)
}

/// Completes what has been measured at the gateways, and of the hosts' disks. `recent` has the last seconds' requests,
/// and `gateways` is how many hosts should have one that reports.
pub fn judge(
    measured: Serving,
    recent: &Traffic,
    gateways: usize,
    status: &Status,
    objective_micros: Option<u64>,
) -> Serving {
    let staying = status.members.iter().filter(|member| member.stage.is_none());
    let fullness =
        staying.filter_map(fullness).chain(measured.fullness).reduce(f64::max).map(|it| it.min(1.0));
    let (errors, silent) = (measured.all_errors_per_second(), measured.silent_gateways.len());
    let crawl = |(command, times): (&String, &Histogram)| Some((command.clone(), crawl_micros(times)?));
    let slow_commands_micros = BTreeMap::from_iter(recent.commands.iter().filter_map(crawl));
    let (times, waiting_requests) = (&recent.times(), recent.waiting);
    let holds = |flag: &Flag| match flag {
        Flag::Unreachable => silent > 0 && silent == gateways,
        Flag::Failing => {
            errors > 0.0 && errors >= FAILING_SHARE * measured.requests_per_second.unwrap_or(0.0)
        }
        Flag::Slow => {
            waiting_requests > 0
                || !slow_commands_micros.is_empty()
                || is_slow(times, measured.usual_p99_micros, objective_micros)
        }
        Flag::GatewaySilent => silent > 0 && silent < gateways,
        Flag::NearlyFull => fullness.is_some_and(is_nearly_full),
    };
    let [p50_micros, p99_micros] = [0.5, 0.99].map(|quantile| times.quantile_micros(quantile));
    let flags = Flag::ALL.into_iter().filter(holds).collect();
    Serving { flags, p50_micros, p99_micros, slow_commands_micros, waiting_requests, fullness, ..measured }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn times(count: usize, millis: u64) -> Histogram {
        let mut times = Histogram::default();
        (0..count).for_each(|_| times.record(Duration::from_millis(millis)));
        times
    }

    #[test]
    fn slow_is_slow_outright_or_far_above_the_usual_or_above_the_objective() {
        assert!(is_slow(&times(100, 300), None, None) && is_slow(&times(100, 300), Some(200_000), None));
        assert!(is_slow(&times(100, 96), Some(22_000), None) && !is_slow(&times(100, 96), None, None));
        assert!(!is_slow(&times(100, 15), Some(1_000), None), "nobody notices that");
        assert!(is_slow(&times(100, 15), None, Some(10_000)));
    }

    #[test]
    fn a_few_requests_show_only_a_crawl() {
        assert!(is_slow(&times(4, 600), None, None) && is_slow(&times(1, 11_000), None, None));
        assert!(!is_slow(&times(2, 600), None, None) && !is_slow(&times(10, 96), Some(1_000), None));
    }

    fn quick_reads() -> Traffic {
        Traffic { commands: [("get".into(), times(10_000, 2))].into(), ..Traffic::default() }
    }

    #[test]
    fn quick_reads_hide_neither_slow_writes_nor_requests_that_hang() {
        let judged = |recent| judge(Serving::default(), &recent, 1, &Status::default(), None);
        assert_eq!(judged(quick_reads()).flags, []);
        for (count, millis) in [(50, 700), (1, 3_000)] {
            let mut recent = quick_reads();
            recent.commands.insert("set".into(), times(count, millis));
            let serving = judged(recent);
            assert!(
                serving.has(Flag::Slow) && serving.slow_commands_micros.keys().eq(["set"]),
                "{serving:?}"
            );
        }
        for answered in [quick_reads(), Traffic::default()] {
            let serving = judged(Traffic { waiting: 5, ..answered });
            assert_eq!((serving.flags, serving.waiting_requests), (vec![Flag::Slow], 5));
        }
    }

    #[test]
    fn each_flag_has_its_own_reason() {
        let flags = |measured: Serving, free_bytes| {
            let member = MemberStatus { up: true, bytes: 90, free_bytes, ..Default::default() };
            let status = Status { members: vec![member], ..Default::default() };
            judge(Serving { requests_per_second: Some(1000.0), ..measured }, &quick_reads(), 2, &status, None)
                .flags
        };
        let errors =
            |rate| Serving { errors_per_second: [("OOM".into(), rate)].into(), ..Default::default() };
        let silent = |count| Serving { silent_gateways: vec![String::new(); count], ..Default::default() };
        assert_eq!(flags(errors(1.0), 100), []);
        assert_eq!(flags(errors(50.0), 10), [Flag::Failing, Flag::NearlyFull]);
        assert_eq!(flags(silent(1), 100), [Flag::GatewaySilent]);
        assert_eq!(flags(silent(2), 100), [Flag::Unreachable]);
    }
}
