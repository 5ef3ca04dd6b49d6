//! Measures how hard the process works, so that the leader doesn't take load for a fault.

use std::fs::File;
use std::mem::replace;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use ebb_net::batching::Processors;
use ebb_protocol::waits::Load;
use tokio::runtime::Handle;

pub struct LoadMeter {
    pub processors: Processors,
    /// The kernel's count of bytes covers every thread: the log, flushes, compactions and copies.
    io: Option<File>,
    scheduling: Option<File>,
    taken_at: Instant,
    bytes: u64,
    at_work: Duration,
    running: Duration,
    starved: Duration,
}

impl LoadMeter {
    /// Called on the event loop's thread.
    pub fn new() -> Self {
        let [io, scheduling] =
            ["/proc/self/io", "/proc/thread-self/schedstat"].map(|path| File::open(path).ok());
        Self {
            processors: Processors::default(),
            io,
            scheduling,
            taken_at: Instant::now(),
            bytes: 0,
            at_work: Duration::ZERO,
            running: Duration::ZERO,
            starved: Duration::ZERO,
        }
    }

    /// What the process has done since the last call.
    pub fn take(&mut self, throttle: Duration) -> Load {
        let bytes = first_two(&self.io).map_or(self.bytes, |[read, written]| read + written);
        // The first count misses the wait for a core after a wake-up, and the second a wait for the disk.
        let at_work = Handle::current().metrics().worker_total_busy_duration(0);
        let [running, starved] = first_two(&self.scheduling)
            .map_or([self.running, self.starved], |it| it.map(Duration::from_nanos));
        let running = running.saturating_sub(replace(&mut self.running, running));
        let starved = starved.saturating_sub(replace(&mut self.starved, starved));
        Load {
            period: replace(&mut self.taken_at, Instant::now()).elapsed(),
            throttle,
            bytes: bytes.saturating_sub(replace(&mut self.bytes, bytes)),
            busy: at_work.saturating_sub(replace(&mut self.at_work, at_work)).max(running + starved),
            starved,
        }
    }
}

/// Reads a file's first two numbers. They are the bytes read and written in one file, and the time on a core and
/// waiting for one in the other.
fn first_two(file: &Option<File>) -> Option<[u64; 2]> {
    let mut text = [0; 128];
    let length = file.as_ref()?.read_at(&mut text, 0).ok()?;
    let words = str::from_utf8(&text[..length]).ok()?.split_whitespace();
    let mut numbers = words.filter_map(|word| word.parse().ok());
    Some([numbers.next()?, numbers.next()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_counts_what_any_thread_writes_and_the_time_that_the_loop_does_not_rest() {
        let mut meter = LoadMeter::new();
        meter.take(Duration::ZERO);
        std::thread::spawn(|| std::fs::write("/dev/null", vec![0; 1 << 20]).unwrap()).join().unwrap();
        std::thread::sleep(Duration::from_millis(20));
        tokio::time::sleep(Duration::from_millis(1)).await;
        let load = meter.take(Duration::ZERO);
        assert!(load.bytes >= 1 << 20 && load.busy >= Duration::from_millis(20), "{load:?}");
    }
}
