//! What processes and the machine are using, as Linux reports it.

use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::process::Process;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Of one core.
    pub cpu_percent: f64,
    pub private_mib: f64,
    pub threads: f64,
}

pub struct Survey {
    /// In the order of the pids asked about.
    pub processes: Vec<Usage>,
    /// The whole machine's, since Linux doesn't count a process's.
    pub loopback_kb_per_second: f64,
}

pub async fn survey(pids: &[u32], duration: Duration) -> Result<Survey> {
    let before = pids.iter().map(|&pid| cpu_seconds(pid)).collect::<Result<Vec<_>>>()?;
    let (sent, started) = (loopback_bytes()?, Instant::now());
    tokio::time::sleep(duration).await;
    let loopback_kb_per_second = (loopback_bytes()? - sent) as f64 / 1e3 / started.elapsed().as_secs_f64();
    let usage = |(&pid, (used, since)): (&u32, (f64, Instant))| {
        let status = Process::new(pid as i32)?.status()?;
        Ok(Usage {
            cpu_percent: (cpu_seconds(pid)?.0 - used).max(0.0) / since.elapsed().as_secs_f64() * 100.0,
            private_mib: status.rssanon.unwrap_or(0) as f64 / 1024.0,
            threads: status.threads as f64,
        })
    };
    let processes = pids.iter().zip(before).map(usage).collect::<Result<_>>()?;
    Ok(Survey { processes, loopback_kb_per_second })
}

pub fn mean(all: &[Usage]) -> Usage {
    summarise(|pick| all.iter().map(pick).sum::<f64>() / all.len().max(1) as f64)
}

/// Each field may be another process's.
pub fn most(all: &[Usage]) -> Usage {
    summarise(|pick| all.iter().map(pick).fold(0.0, f64::max))
}

fn summarise(fold: impl Fn(fn(&Usage) -> f64) -> f64) -> Usage {
    Usage {
        cpu_percent: fold(|usage| usage.cpu_percent),
        private_mib: fold(|usage| usage.private_mib),
        threads: fold(|usage| usage.threads),
    }
}

/// Of the threads that it has now. A process's own count is in steps of 10 ms, more than an idle member uses.
pub fn cpu_seconds(pid: u32) -> Result<(f64, Instant)> {
    let threads = Process::new(pid as i32)?.tasks()?.flatten();
    let nanos: u64 = threads.filter_map(|thread| thread.schedstat().ok()).map(|it| it.sum_exec_runtime).sum();
    Ok((nanos as f64 / 1e9, Instant::now()))
}

pub fn loopback_bytes() -> Result<u64> {
    Ok(procfs::net::dev_status()?.get("lo").map_or(0, |device| device.sent_bytes))
}
