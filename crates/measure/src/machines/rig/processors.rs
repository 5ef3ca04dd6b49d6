//! Each host's share of the real processors: a cgroup that counts what the host uses, and can limit that.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::enclosure;

/// What Linux gives one session on a busy machine, and the most that it gives a cgroup.
const USUAL_SHARES: u32 = 1 << 10;
const MOST_SHARES: u32 = 1 << 18;
/// A limited host runs and stands still in turns of about this length, as one whose processors are withheld does.
const PERIOD_MICROS: f64 = 10_000.0;
/// The kernel takes no smaller quota, so a small share gets a longer period.
const LEAST_QUOTA_MICROS: f64 = 1000.0;

#[derive(Clone)]
pub struct Processors {
    limits: PathBuf,
    counts: PathBuf,
}

impl Processors {
    /// The whole rig's. Whatever is not on a host counts as one more.
    pub fn of_rig(enclosure: &str, hosts: u32) -> Result<Processors> {
        let (limits, counts) =
            (enclosure::cgroup("cpu", enclosure)?, enclosure::cgroup("cpuacct", enclosure)?);
        let all = Processors { limits, counts };
        all.take_turns(hosts)?;
        all.of_host("control")?.hold(std::process::id())?;
        Ok(all)
    }

    /// Real machines have processors of their own, so other work on this one waits while a shrink is timed.
    pub fn come_first(&self) -> Result<()> {
        self.set("cpu.shares", MOST_SHARES.into())
    }

    /// Shares a busy machine as so many sessions would.
    pub fn take_turns(&self, sessions: u32) -> Result<()> {
        self.set("cpu.shares", (sessions * USUAL_SHARES).min(MOST_SHARES).into())
    }

    pub fn of_host(&self, host: &str) -> Result<Processors> {
        let own = Processors { limits: self.limits.join(host), counts: self.counts.join(host) };
        [&own.limits, &own.counts].into_iter().try_for_each(fs::create_dir_all)?;
        Ok(own)
    }

    pub fn hold(&self, pid: u32) -> Result<()> {
        let join = |group: &PathBuf| fs::write(group.join("cgroup.procs"), pid.to_string());
        Ok([&self.limits, &self.counts].into_iter().try_for_each(join)?)
    }

    pub fn used_nanos(&self) -> Result<u64> {
        Ok(fs::read_to_string(self.counts.join("cpuacct.usage"))?.trim().parse()?)
    }

    pub fn limit(&self, cores: f64) -> Result<()> {
        let quota = (cores * PERIOD_MICROS).max(LEAST_QUOTA_MICROS);
        self.set("cpu.cfs_period_us", quota / cores)?;
        self.set("cpu.cfs_quota_us", quota)
    }

    pub fn lift(&self) -> Result<()> {
        self.set("cpu.cfs_quota_us", -1.0)
    }

    fn set(&self, file: &str, value: f64) -> Result<()> {
        fs::write(self.limits.join(file), format!("{value:.0}")).with_context(|| format!("cannot set {file}"))
    }
}
