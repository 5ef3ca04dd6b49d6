//! Gathers all threads' measurements into a report.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::slots::SLOTS;
use hdrhistogram::Histogram;

use super::report::{Distribution, Interval, Latency, Phase, Progress, Report, Stage};

const WINDOW: Duration = Duration::from_secs(5);
const TIMELINE_STEP: Duration = Duration::from_millis(250);
const MAX_VIOLATIONS_KEPT: usize = 20;

/// Something that a thread saw.
pub(super) enum Sample {
    Answered { due: Time, slot: u16, write: bool, keys: u8 },
    Failed { due: Time, write: bool },
    Uncertain(Cause),
    Retried,
    Wrong(String),
}

/// Why a request's fate is unknown.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    Reply,
    Closed,
    Timeout,
}

#[derive(Default)]
pub(super) struct Meter {
    stage: Stage,
    keys_done: u64,
    keys_total: u64,
    stage_began: Time,
    run: Option<Run>,
    report: Report,
    distributions: Vec<Distribution>,
}

/// The spans that are open while the load runs.
struct Run {
    began: Time,
    whole: Span,
    window: Span,
    step: Span,
    phase: Span,
    phase_name: String,
    last_write: Time,
    last_write_by_slot: Vec<Time>,
}

struct Span {
    from: Time,
    reads: Histogram<u64>,
    writes: Histogram<u64>,
}

impl Meter {
    pub fn begin_sweep(&mut self, stage: Stage, keys_total: u64, now: Time) {
        (self.stage, self.keys_done, self.keys_total, self.stage_began) = (stage, 0, keys_total, now);
    }

    pub fn begin_run(&mut self, phase: &str, now: Time) {
        (self.stage, self.stage_began) = (Stage::Running, now);
        self.run = Some(Run {
            began: now,
            whole: Span::new(now),
            window: Span::new(now),
            step: Span::new(now),
            phase: Span::new(now),
            phase_name: phase.into(),
            last_write: now,
            last_write_by_slot: vec![now; SLOTS],
        });
    }

    pub fn begin_phase(&mut self, name: &str, now: Time) {
        let Some(run) = &mut self.run else { return };
        let counts = |histogram: &Histogram<u64>| {
            histogram.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
        };
        self.distributions
            .push(Distribution { reads: counts(&run.phase.reads), writes: counts(&run.phase.writes) });
        let name = std::mem::replace(&mut run.phase_name, name.into());
        self.report.phases.push(Phase { name, interval: run.phase.close(now, run.began) });
    }

    /// Returns how many keys a sweep left undone.
    pub fn end_stage(&mut self, now: Time) -> u64 {
        let undone = self.keys_total - self.keys_done;
        match std::mem::take(&mut self.stage) {
            Stage::Running => self.end_run(now),
            Stage::ReadingBack => {
                let read_back = &mut self.report.read_back;
                (read_back.keys, read_back.unreadable) = (self.keys_done, undone);
                read_back.seconds = (now - self.stage_began).as_secs_f64();
            }
            Stage::Idle | Stage::Preloading => {}
        }
        undone
    }

    pub fn record(&mut self, samples: impl Iterator<Item = Sample>, now: Time) {
        self.close_spans_before(now);
        for sample in samples {
            let report = &mut self.report;
            match (sample, &mut self.run) {
                (Sample::Wrong(violation), _) => {
                    let reading_back = self.stage == Stage::ReadingBack;
                    *(if reading_back { &mut report.read_back.wrong } else { &mut report.counts.wrong }) += 1;
                    if report.violations.len() < MAX_VIOLATIONS_KEPT {
                        let after = now.saturating_sub(self.stage_began).as_secs_f64();
                        report.violations.push(format!("{:?}, after {after:.3} s: {violation}", self.stage));
                    }
                }
                (Sample::Answered { keys, .. }, None) => self.keys_done += u64::from(keys),
                (_, None) => {}
                (Sample::Answered { due, slot, write, .. }, Some(run)) => {
                    run.record(write, now.saturating_sub(due));
                    *(if write { &mut report.counts.writes } else { &mut report.counts.reads }) += 1;
                    if write {
                        note_wait(&mut report.longest_write_gap_ms, &mut run.last_write, due, now);
                        let last_in_slot = &mut run.last_write_by_slot[usize::from(slot)];
                        note_wait(&mut report.longest_write_stall_ms, last_in_slot, due, now);
                    }
                }
                (Sample::Failed { due, write }, Some(run)) => {
                    let waited = now.saturating_sub(due);
                    run.record(write, waited);
                    report.counts.failed += 1;
                    if write {
                        report.longest_write_stall_ms =
                            report.longest_write_stall_ms.max(milliseconds(waited));
                    }
                }
                (Sample::Uncertain(cause), Some(_)) => {
                    report.counts.uncertain += 1;
                    let by_cause = &mut report.counts.uncertain_by_cause;
                    *match cause {
                        Cause::Reply => &mut by_cause.reply,
                        Cause::Closed => &mut by_cause.closed,
                        Cause::Timeout => &mut by_cause.timeout,
                    } += 1;
                }
                (Sample::Retried, Some(_)) => report.counts.retries += 1,
            }
        }
    }

    pub fn progress(&self) -> Progress {
        Progress {
            stage: self.stage,
            keys_done: self.keys_done,
            keys_total: self.keys_total,
            counts: self.report.counts,
            recent: self.report.timeline.last().copied(),
        }
    }

    pub fn report(&self) -> Report {
        self.report.clone()
    }

    pub fn distributions(&self) -> Vec<Distribution> {
        self.distributions.clone()
    }

    fn close_spans_before(&mut self, now: Time) {
        let Some(run) = &mut self.run else { return };
        let series = [
            (&mut run.step, TIMELINE_STEP, &mut self.report.timeline),
            (&mut run.window, WINDOW, &mut self.report.windows),
        ];
        for (span, length, intervals) in series {
            while span.from + length <= now {
                intervals.push(span.close(span.from + length, run.began));
            }
        }
    }

    fn end_run(&mut self, now: Time) {
        self.close_spans_before(now);
        self.begin_phase("", now);
        let Some(mut run) = self.run.take() else { return };
        let report = &mut self.report;
        report.timeline.push(run.step.close(now, run.began));
        report.windows.push(run.window.close(now, run.began));
        let whole = run.whole.close(now, run.began);
        (report.seconds, report.reads, report.writes) = (whole.seconds, whole.reads, whole.writes);
        for window in &report.windows {
            report.worst_read_p99_ms = report.worst_read_p99_ms.max(window.reads.p99_ms);
            report.worst_write_p99_ms = report.worst_write_p99_ms.max(window.writes.p99_ms);
        }
    }
}

/// A write was acknowledged. It waited since it was due, or since the last acknowledgement if that is later.
fn note_wait(longest_ms: &mut f64, last_acknowledged: &mut Time, due: Time, now: Time) {
    *longest_ms = longest_ms.max(milliseconds(now.saturating_sub(due.max(*last_acknowledged))));
    *last_acknowledged = now;
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

impl Run {
    fn record(&mut self, write: bool, latency: Duration) {
        for span in [&mut self.whole, &mut self.window, &mut self.step, &mut self.phase] {
            let histogram = if write { &mut span.writes } else { &mut span.reads };
            histogram.saturating_record(latency.as_micros() as u64);
        }
    }
}

impl Span {
    fn new(from: Time) -> Self {
        let histogram = || Histogram::new_with_max(u32::MAX.into(), 2).expect("valid bounds");
        Self { from, reads: histogram(), writes: histogram() }
    }

    /// Sums up the span, and starts the next one at `to`.
    fn close(&mut self, to: Time, origin: Time) -> Interval {
        let seconds = to.saturating_sub(self.from).as_secs_f64();
        let at_seconds = (self.from - origin).as_secs_f64();
        self.from = to;
        let [reads, writes] = [&mut self.reads, &mut self.writes].map(|histogram| {
            let at = |quantile| histogram.value_at_quantile(quantile) as f64 / 1000.0;
            let count = histogram.len();
            let per_second = if seconds > 0.0 { count as f64 / seconds } else { 0.0 };
            let latency = Latency { count, per_second, p50_ms: at(0.5), p99_ms: at(0.99), max_ms: at(1.0) };
            histogram.reset();
            latency
        });
        Interval { at_seconds, seconds, reads, writes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_slot_shows_in_its_window_although_other_slots_go_on() {
        let at = Duration::from_millis;
        let write =
            |due, slot| std::iter::once(Sample::Answered { due: at(due), slot, write: true, keys: 1 });
        let mut meter = Meter::default();
        meter.begin_run("steady", at(0));
        for due in (0..9_000).step_by(100) {
            meter.record(write(due, 1), at(due + 2));
            if due == 7_000 {
                meter.record(write(4_000, 2), at(7_002));
            }
        }
        meter.end_stage(at(9_000));

        let report = meter.report();
        assert_eq!((report.longest_write_stall_ms, report.longest_write_gap_ms), (3_002.0, 2.0));
        let p99s: Vec<_> = report.windows.iter().map(|window| window.writes.p99_ms).collect();
        assert!(p99s.len() == 2 && p99s[0] < 2.1 && p99s[1] >= 3_002.0, "{p99s:?}");
        assert_eq!(report.worst_write_p99_ms, p99s[1]);
    }
}
