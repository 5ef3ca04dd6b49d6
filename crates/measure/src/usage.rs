//! What processes and the machine are using, as Linux reports it.

use std::time::{Duration, Instant};

use anyhow::Result;
use nix::{time::ClockId, unistd::Pid};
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
            cpu_percent: (cpu_seconds(pid)?.0 - used) / since.elapsed().as_secs_f64() * 100.0,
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

/// `/proc` counts a process's in steps of 10 ms, more than an idle member uses, and forgets a thread's when it ends.
pub fn cpu_seconds(pid: u32) -> Result<(f64, Instant)> {
    let used = ClockId::pid_cpu_clock_id(Pid::from_raw(pid as i32))?.now()?;
    Ok((Duration::from(used).as_secs_f64(), Instant::now()))
}

pub fn loopback_bytes() -> Result<u64> {
    Ok(procfs::net::dev_status()?.get("lo").map_or(0, |device| device.sent_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_of_a_thread_that_has_ended_still_counts() {
        let used = || cpu_seconds(std::process::id()).unwrap().0;
        let spin = move || {
            let goal = used() + 0.05;
            while used() < goal {}
            goal
        };
        let goal = std::thread::spawn(spin).join().unwrap();
        assert!(used() >= goal);
    }
}
