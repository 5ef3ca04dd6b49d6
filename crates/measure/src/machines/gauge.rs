//! The packets and the processor time of each worker's machine.
//!
//! The rig's machines share a kernel, so a machine's own time is that of the processes in its network namespace. That
//! leaves out what the kernel does for arriving packets, which the figure for all processors includes.

use std::collections::BTreeMap;

use anyhow::{Result, bail};

use super::messages::{Reply, Request};
use super::reading::Reading;
use super::workers::Workers;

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
