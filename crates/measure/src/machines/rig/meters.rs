//! What the kernel counts of the rig's machines, read a few times a second.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::process::{Process, all_processes};
use procfs::{Current, CurrentSI, KernelStats, LoadAverage};
use serde::Serialize;

use super::hardware::{Host, ROOT};

const READING_GAP: Duration = Duration::from_millis(250);
const SECTOR_BYTES: u64 = 512;
/// `status` doesn't tell when replicas are being compared. A member has a thread of this name while they are.
const COMPARING_THREAD: &str = "ebb-digest";

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Reading {
    #[serde(skip)]
    pub taken: Instant,
    /// Seconds since the request to shrink, once that is known.
    pub at: f64,
    pub hosts: Vec<Counters>,
    pub is_comparing: bool,
    /// What the disks' images take.
    pub space_bytes: u64,
    /// These three are of the real machine, with whatever else runs on it.
    pub idle_ticks: u64,
    pub all_ticks: u64,
    pub load_average: f32,
}

/// Since the machine was made. All but the last are bytes.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Counters {
    pub received: u64,
    pub sent: u64,
    pub read: u64,
    pub written: u64,
    pub processor_nanos: u64,
}

pub struct Meters {
    stop: Sender<()>,
    thread: JoinHandle<Result<Vec<Reading>>>,
}

impl Meters {
    pub fn start(hosts: Vec<Host>) -> Meters {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut readings = vec![Reading::take(&hosts)?];
            while stopped.recv_timeout(READING_GAP) == Err(RecvTimeoutError::Timeout) {
                readings.push(Reading::take(&hosts)?);
            }
            readings.push(Reading::take(&hosts)?);
            Ok(readings)
        });
        Meters { stop, thread }
    }

    /// Times count from `origin`, and earlier ones are negative.
    pub fn stop(self, origin: Instant) -> Result<Vec<Reading>> {
        drop(self.stop);
        let mut readings = self.thread.join().expect("reading doesn't panic")?;
        for Reading { taken, at, .. } in &mut readings {
            *at = (*taken - origin).as_secs_f64() - (origin - *taken).as_secs_f64();
        }
        Ok(readings)
    }
}

impl Reading {
    pub fn take(hosts: &[Host]) -> Result<Reading> {
        let (taken, ports, disks) = (Instant::now(), procfs::net::dev_status()?, procfs::diskstats()?);
        let counters = |host: &Host| {
            let port = ports.get(&host.name)?;
            let disk = disks.iter().find(|disk| format!("{}:{}", disk.major, disk.minor) == host.device)?;
            // The bridge's port sends what the host receives.
            Some(Counters {
                received: port.sent_bytes,
                sent: port.recv_bytes,
                read: disk.sectors_read * SECTOR_BYTES,
                written: disk.sectors_written * SECTOR_BYTES,
                processor_nanos: host.processors.used_nanos().ok()?,
            })
        };
        let (space, ticks) = (rustix::fs::statvfs(ROOT)?, KernelStats::current()?.total);
        let idle_ticks = ticks.idle + ticks.iowait.unwrap_or(0);
        let others = [ticks.irq, ticks.softirq, ticks.steal].into_iter().flatten().sum::<u64>();
        Ok(Reading {
            taken,
            at: 0.0,
            hosts: hosts.iter().map(counters).collect::<Option<_>>().context("a link or a disk has gone")?,
            is_comparing: all_processes()?.flatten().any(|process| is_comparing(&process)),
            space_bytes: (space.f_blocks - space.f_bfree) * space.f_frsize,
            idle_ticks,
            all_ticks: idle_ticks + ticks.user + ticks.nice + ticks.system + others,
            load_average: LoadAverage::current()?.one,
        })
    }

    /// In a second, on the host with this number.
    pub fn rate_since(&self, earlier: &Reading, host: usize, pick: fn(&Counters) -> u64) -> f64 {
        (pick(&self.hosts[host]) - pick(&earlier.hosts[host])) as f64
            / (self.taken - earlier.taken).as_secs_f64()
    }

    /// Over all hosts.
    pub fn total(&self, pick: fn(&Counters) -> u64) -> u64 {
        self.hosts.iter().map(pick).sum()
    }
}

fn is_comparing(process: &Process) -> bool {
    let mut threads = process.tasks().into_iter().flatten().flatten();
    threads.any(|thread| thread.stat().is_ok_and(|stat| stat.comm == COMPARING_THREAD))
}
