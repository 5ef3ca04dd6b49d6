//! Reads a process's use of processors and memory: this one's from the kernel, and a member's from its metrics channel.

use ebb_protocol::metrics::vitals::{LoopUsage, ProcessUsage, Reading};
use procfs::WithCurrentSystemInfo;
use procfs::process::{Process, Schedstat, Task};

use crate::{FrameReader, Stopwatch, Stream};

/// From a connection for [`Channel::Metrics`](crate::Channel::Metrics).
pub async fn receive_reading(stream: Stream) -> Option<Reading> {
    let mut frames = FrameReader::new(stream);
    let (metrics, json) = (frames.next().await.ok()?, frames.next::<String>().await.ok());
    Some(Reading { metrics, vitals: json.and_then(|json| serde_json::from_str(&json).ok()) })
}

/// For a process whose main thread is its only event loop.
pub fn with_one_loop() -> Option<ProcessUsage> {
    let process = Process::myself().ok()?;
    read(&process, process.task_main_thread())
}

/// For a process whose event loops are the threads of this name.
pub fn with_loops_named(name: &str) -> Option<ProcessUsage> {
    let process = Process::myself().ok()?;
    read(&process, process.tasks().ok()?.flatten().filter(|task| task.stat().is_ok_and(|it| it.comm == name)))
}

fn read(process: &Process, loops: impl IntoIterator<Item = Task>) -> Option<ProcessUsage> {
    let stat = process.stat().ok()?;
    let times = |task: Task| {
        let Schedstat { sum_exec_runtime, run_delay, pcount, .. } = task.schedstat().ok()?;
        Some(LoopUsage {
            running_micros: sum_exec_runtime / 1000,
            waiting_micros: run_delay / 1000,
            turns: pcount,
        })
    };
    Some(ProcessUsage {
        pid: std::process::id(),
        at_micros: Stopwatch::start().started_at().as_micros() as u64,
        processor_micros: (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second(),
        resident_bytes: stat.rss_bytes().get(),
        processors: rustix::thread::sched_getaffinity(None).ok()?.count(),
        loops: loops.into_iter().filter_map(times).collect(),
    })
}

#[test]
fn only_the_named_threads_count_as_loops() {
    let read = || with_loops_named("a-loop").unwrap();
    let (inside, outside) =
        (std::thread::Builder::new().name("a-loop".into()).spawn(read).unwrap(), with_loops_named("none"));
    let inside = inside.join().unwrap();
    assert!(inside.loops.len() == 1 && inside.resident_bytes > 0 && inside.processors > 0, "{inside:?}");
    assert_eq!(outside.map(|it| it.loops.len()), Some(0));
}
