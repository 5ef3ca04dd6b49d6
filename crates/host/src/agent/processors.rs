//! Measures the processor time of the host's pods, from which the planner judges their load.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ebb_api::{PodUsage, ProcessorReport};
use procfs::process::Process;

pub(super) const INTERVAL: Duration = Duration::from_secs(4);

/// In clock ticks: those of the main thread, which runs the event loop, and those of all.
type Ticks = [u64; 2];

#[derive(Default)]
pub(super) struct ProcessorMeter(BTreeMap<u32, (Instant, Ticks)>);

impl ProcessorMeter {
    /// Since the last call. `pods` are their names and process ids.
    pub fn measure(&mut self, pods: Vec<(String, u32)>) -> ProcessorReport {
        let earlier = std::mem::take(&mut self.0);
        let usage = |(name, pid): (String, u32)| {
            let (now, (ticks, allowed)) = (Instant::now(), read(pid as i32)?);
            self.0.insert(pid, (now, ticks));
            let (then, before) = earlier.get(&pid)?;
            let passed = (now - *then).as_secs_f64() * procfs::ticks_per_second() as f64;
            let [event_loop, processors] =
                [0, 1].map(|it| ticks[it].saturating_sub(before[it]) as f64 / passed.max(1.0));
            Some(PodUsage { name, busy: event_loop.max(processors / f64::from(allowed.max(1))), processors })
        };
        let count = std::thread::available_parallelism().map_or(1, |it| it.get() as u32);
        ProcessorReport { count, pods: pods.into_iter().filter_map(usage).collect() }
    }
}

/// With the number of processors that it may run on.
fn read(pid: i32) -> Option<(Ticks, u32)> {
    let process = Process::new(pid).ok()?;
    let stats = [process.task_main_thread().ok()?.stat().ok()?, process.stat().ok()?];
    let allowed = rustix::thread::sched_getaffinity(rustix::process::Pid::from_raw(pid)).ok()?.count();
    Some((stats.map(|it| it.utime + it.stime), allowed))
}

#[test]
fn a_process_is_reported_from_its_second_measurement_on() {
    let (mut meter, pods) = (ProcessorMeter::default(), || vec![("db-1".to_owned(), std::process::id())]);
    assert_eq!(meter.measure(pods()).pods, []);
    let ticks = || read(std::process::id() as i32).unwrap().0[1];
    let before = ticks();
    while ticks() == before {}
    assert!(meter.measure(pods()).pods[0].processors > 0.0);
}
