//! What a stretch of the demo costs the machine. The disk's and the network's figures include any other work on it.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use procfs::process::{Process, Stat};
use serde::Serialize;

/// A thread's time goes with it, so up to this much of each one's is put down to its process alone, and of each process's, lost.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const SECTOR_BYTES: u64 = 512;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Costs {
    pub seconds: f64,
    /// These two are 0 unless the home is on a block device.
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub bytes_sent: u64,
    /// By role, and for members by thread.
    pub processor_seconds: BTreeMap<String, f64>,
}

pub struct CostMeter {
    running: mpsc::Sender<()>,
    thread: JoinHandle<Costs>,
}

impl CostMeter {
    pub fn start(home: PathBuf) -> Self {
        let (running, stopped) = mpsc::channel();
        let measure = move || {
            let (began, first, mut ticks) = (Instant::now(), traffic(&home), Ticks::default());
            ticks.look(&home);
            ticks.by_kind.clear();
            while stopped.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                ticks.look(&home);
            }
            ticks.look(&home);
            let last = traffic(&home);
            let [bytes_read, bytes_written, bytes_sent] =
                [0, 1, 2].map(|it| last[it].saturating_sub(first[it]));
            let in_seconds =
                |(kind, ticks): (_, i64)| (kind, ticks.max(0) as f64 / procfs::ticks_per_second() as f64);
            let processor_seconds = ticks.by_kind.into_iter().map(in_seconds).collect();
            Costs {
                seconds: began.elapsed().as_secs_f64(),
                bytes_read,
                bytes_written,
                bytes_sent,
                processor_seconds,
            }
        };
        Self { running, thread: std::thread::spawn(measure) }
    }

    pub async fn finish(self) -> Costs {
        drop(self.running);
        let joined = tokio::task::spawn_blocking(move || self.thread.join().ok()).await;
        joined.ok().flatten().expect("measuring doesn't panic")
    }
}

/// The bytes read from the home's device, written to it, and sent over the loopback.
fn traffic(home: &Path) -> [u64; 3] {
    let device = home.metadata().map_or(0, |folder| folder.dev());
    let mut disks = procfs::diskstats().unwrap_or_default().into_iter();
    let disk = disks.find(|disk| rustix::fs::makedev(disk.major as u32, disk.minor as u32) == device);
    let (read, written) = disk.map_or((0, 0), |disk| (disk.sectors_read, disk.sectors_written));
    let sent = procfs::net::dev_status().ok().and_then(|all| Some(all.get("lo")?.sent_bytes));
    [read * SECTOR_BYTES, written * SECTOR_BYTES, sent.unwrap_or(0)]
}

#[derive(Default)]
struct Ticks {
    /// By process, and by thread.
    last_seen: BTreeMap<(i32, Option<i32>), u64>,
    by_kind: BTreeMap<String, i64>,
}

impl Ticks {
    fn look(&mut self, home: &Path) {
        for process in procfs::process::all_processes().into_iter().flatten().flatten() {
            let Some((role, stat)) =
                role_of(&process, home).and_then(|role| Some((role, process.stat().ok()?)))
            else {
                continue;
            };
            let mut rest = self.since_last_look((process.pid, None), &stat);
            if role != "member" {
                *self.by_kind.entry(role).or_default() += rest;
                continue;
            }
            for thread in process.tasks().into_iter().flatten().flatten().flat_map(|task| task.stat()) {
                let ticks = self.since_last_look((process.pid, Some(thread.pid)), &thread);
                let name = if thread.pid == process.pid {
                    "event loop"
                } else {
                    thread.comm.trim_start_matches("ebb-")
                };
                *self.by_kind.entry(format!("member: {name}")).or_default() += ticks;
                rest -= ticks;
            }
            *self.by_kind.entry("member: threads that ended unseen".into()).or_default() += rest;
        }
    }

    fn since_last_look(&mut self, whose: (i32, Option<i32>), stat: &Stat) -> i64 {
        let total = stat.utime + stat.stime;
        total.saturating_sub(self.last_seen.insert(whose, total).unwrap_or(0)) as i64
    }
}

fn role_of(process: &Process, home: &Path) -> Option<String> {
    match &process.cmdline().ok()?[..] {
        _ if process.pid as u32 == std::process::id() => Some("clients".into()),
        [.., role, path] if Path::new(path).starts_with(home) => Some(role.clone()),
        _ => None,
    }
}
