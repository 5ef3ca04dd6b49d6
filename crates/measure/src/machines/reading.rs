//! What a machine's counters show at one moment.

use std::collections::BTreeMap;
use std::fs::read_link;
use std::net::IpAddr;

use anyhow::{Context, Result, bail};
use procfs::{Current, CurrentSI, KernelStats, Uptime};
use serde::{Deserialize, Serialize};

use crate::usage::cpu_seconds;

/// Counts since the machine started. Times are seconds.
#[derive(Serialize, Deserialize)]
pub struct Reading {
    pub kernel: String,
    pub uptime: f64,
    /// Both ways, on the device that reaches the driver. A tunnel's packets also pass the devices beneath it.
    pub packets: u64,
    pub by_process: BTreeMap<i32, f64>,
    pub busy: f64,
    pub withheld: f64,
}

impl Reading {
    pub fn take(driver: IpAddr) -> Result<Reading> {
        let (network, time) = (read_link("/proc/self/ns/net")?, KernelStats::current()?.total);
        let is_here = |pid: &i32| read_link(format!("/proc/{pid}/ns/net")).is_ok_and(|it| it == network);
        let processes = procfs::process::all_processes()?.flatten().map(|it| it.pid).filter(is_here);
        let device =
            procfs::net::dev_status()?.remove(&device_towards(driver)?).context("a device has gone")?;
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        Ok(Reading {
            kernel: procfs::sys::kernel::random::boot_id()?,
            uptime: Uptime::current()?.uptime,
            packets: device.recv_packets + device.sent_packets,
            by_process: processes.filter_map(|pid| Some((pid, cpu_seconds(pid as u32).ok()?.0))).collect(),
            busy: seconds(
                time.user + time.nice + time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0),
            ),
            withheld: seconds(time.steal.unwrap_or(0)),
        })
    }
}

fn device_towards(address: IpAddr) -> Result<String> {
    let IpAddr::V4(address) = address else { bail!("only IPv4 can be gauged") };
    let routes = procfs::net::route()?.into_iter().filter(|it| address & it.mask == it.destination);
    Ok(routes.max_by_key(|it| it.mask).with_context(|| format!("there is no route to {address}"))?.iface)
}
