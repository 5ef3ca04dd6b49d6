//! Measures how hard the process works, so that the leader doesn't take load for a fault.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use ebb_protocol::waits::Load;
use tokio::runtime::Handle;

pub struct LoadMeter {
    /// The kernel's count covers every thread: the log, flushes, merges and copies.
    io: Option<File>,
    bytes: u64,
    busy: Duration,
}

impl LoadMeter {
    pub fn new() -> Self {
        Self { io: File::open("/proc/self/io").ok(), bytes: 0, busy: Duration::ZERO }
    }

    /// What the process has done since the last call, which comes from the event loop.
    pub fn take(&mut self, throttle: Duration) -> Load {
        let bytes = self.file_bytes().unwrap_or(self.bytes);
        let busy = Handle::current().metrics().worker_total_busy_duration(0);
        Load {
            throttle,
            bytes: bytes.saturating_sub(std::mem::replace(&mut self.bytes, bytes)),
            busy: busy.saturating_sub(std::mem::replace(&mut self.busy, busy)),
        }
    }

    /// The first two lines count the bytes read and written.
    fn file_bytes(&self) -> Option<u64> {
        let mut text = [0; 128];
        let length = self.io.as_ref()?.read_at(&mut text, 0).ok()?;
        let counts = str::from_utf8(&text[..length]).ok()?.lines().take(2);
        counts.map(|line| line.split_once(": ")?.1.parse::<u64>().ok()).sum()
    }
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
