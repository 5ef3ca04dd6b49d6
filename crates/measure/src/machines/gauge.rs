//! The packets and the processor time of each worker's machine.
//!
//! The rig's machines share a kernel, so a machine's own time is that of the processes in its network namespace. That
//! leaves out what the kernel does for arriving packets, which the figure for all processors includes.

use std::collections::BTreeMap;
use std::fs::read_link;
use std::net::IpAddr;

use anyhow::{Context, Result, bail};
use procfs::{Current, CurrentSI, KernelStats, Uptime};
use serde::{Deserialize, Serialize};

use super::worker::{Reply, Request};
use super::workers::Workers;
use crate::usage::cpu_seconds;

/// Counts since the machine started. Times are seconds.
#[derive(Serialize, Deserialize)]
pub struct Reading {
    kernel: String,
    uptime: f64,
    /// Both ways, on the device that reaches the driver. A tunnel's packets also pass the devices beneath it.
    packets: u64,
    by_process: BTreeMap<i32, f64>,
    busy: f64,
    withheld: f64,
}

pub struct Readings {
    hosts: Vec<Reading>,
    clients: Vec<Reading>,
}

pub struct Work {
    pub hosts: Vec<Machine>,
    pub clients: Vec<Machine>,
    pub busy_cores: f64,
    /// The time for which virtual processors were ready, and their hosts ran something else.
    pub withheld_cores: f64,
    /// From one machine. Every reply on a shared connection waits for the slowest member.
    pub most_withheld_cores: f64,
}

pub struct Machine {
    /// In a second.
    pub packets: f64,
    pub cores: f64,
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

pub async fn read_all(workers: &mut Workers) -> Result<Readings> {
    let readings = |replies: Vec<Reply>| {
        let reading = |reply| match reply {
            Reply::Gauged(reading) => Ok(reading),
            _ => bail!("a worker sent no reading"),
        };
        replies.into_iter().map(reading).collect::<Result<_>>()
    };
    let hosts = readings(workers.ask_hosts(&workers.host_names(), |_| Request::Gauge).await?)?;
    Ok(Readings { hosts, clients: readings(workers.ask_clients(|_| Request::Gauge).await?)? })
}

impl Readings {
    pub fn since(&self, earlier: &Readings) -> Work {
        let mut by_kernel = BTreeMap::new();
        let mut machine = |(now, then): (&Reading, &Reading)| {
            let span = now.uptime - then.uptime;
            by_kernel.insert(
                now.kernel.clone(),
                [now.busy - then.busy, now.withheld - then.withheld].map(|it| it / span),
            );
            let used =
                now.by_process.iter().map(|(pid, used)| used - then.by_process.get(pid).unwrap_or(&0.0));
            Machine { packets: (now.packets - then.packets) as f64 / span, cores: used.sum::<f64>() / span }
        };
        let hosts = self.hosts.iter().zip(&earlier.hosts).map(&mut machine).collect();
        let clients = self.clients.iter().zip(&earlier.clients).map(&mut machine).collect();
        let [busy_cores, withheld_cores] = [0, 1].map(|which| by_kernel.values().map(|it| it[which]).sum());
        let most_withheld_cores = by_kernel.values().map(|it| it[1]).fold(0.0, f64::max);
        Work { hosts, clients, busy_cores, withheld_cores, most_withheld_cores }
    }
}
