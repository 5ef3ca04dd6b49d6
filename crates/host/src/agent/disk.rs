//! Measures the file system that holds the host's volumes, and finds out whether it still takes writes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use ebb_api::HEARTBEAT;
use ebb_protocol::capacity::DiskReport;
use ebb_protocol::launch::BROKEN_END;
use ebb_storage::{SpaceMeter, caches_reads};
use rustix::fs::{StatVfsMountFlags, statvfs};
use rustix::io::Errno;
use tokio::time::{Instant, sleep, timeout};

use super::shared::Agent;
use crate::host_dir::children;
use crate::memory::high_water_dir_in;
use crate::runtime::off_thread;

/// A trial write syncs, which a busy disk should be spared at every measurement.
const TRIAL_INTERVAL: Duration = Duration::from_secs(5);
/// Far longer than any sync of a disk that is merely busy.
const HUNG: Duration = Duration::from_secs(30);

/// With the folder in memory that it is for. A new one would read the list of mounts again.
type KeptMeter = Mutex<Option<(PathBuf, SpaceMeter)>>;

/// Keeps the reporter's figures current.
pub(super) async fn watch(agent: Arc<Agent>) {
    let (mut report, mut next_trial) = (DiskReport::default(), Instant::now() + TRIAL_INTERVAL);
    let meter = Arc::new(KeptMeter::default());
    loop {
        let with_trial = Instant::now() >= next_trial || report.fault.is_some();
        if with_trial {
            next_trial = Instant::now() + TRIAL_INTERVAL;
        }
        let (for_thread, meter, last) = (agent.clone(), meter.clone(), report.clone());
        let mut looking = std::pin::pin!(off_thread(move || look(&for_thread, &meter, last, with_trial)));
        let looked = loop {
            if let Ok(looked) = timeout(HUNG, &mut looking).await {
                break looked;
            }
            let fault = Some(format!("it has not answered for {HUNG:?}"));
            agent.reporter.disk(DiskReport { fault, ..report.clone() });
        };
        // Without the machine's memory folder nothing is known, and no pod starts either.
        if let Ok(looked) = looked {
            report = looked;
            agent.reporter.disk(report.clone());
        }
        // Just before a heartbeat is due, so that the figures need no report of their own.
        sleep(HEARTBEAT * 7 / 10).await;
    }
}

fn look(agent: &Agent, meter: &KeptMeter, last: DiskReport, with_trial: bool) -> Result<DiskReport> {
    if let Err(unmounted) = agent.dir.check_mount() {
        return Ok(DiskReport { fault: Some(unmounted.to_string()), ..DiskReport::default() });
    }
    // The next look tries again.
    let _ = agent.dir.note_mount();
    let volumes = agent.dir.volumes();
    // A full disk still works, and the rest are the agent's own troubles.
    let harmless = [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE, Errno::NOMEM];
    let is_fault = |error: &io::Error| Errno::from_io_error(error).is_none_or(|it| !harmless.contains(&it));
    let fault = takes_writes(&volumes, with_trial).err().filter(is_fault).map(|error| error.to_string());
    // The host's own folder may be on the disk that has failed.
    let memory = match agent.ports.memory.of_host(&agent.dir.0) {
        Err(_) if fault.is_some() => return Ok(DiskReport { fault, ..last }),
        memory => memory?,
    };
    let mut meter = meter.lock().expect("a panic ends the process");
    meter.take_if(|(folder, _)| *folder != memory);
    let measured =
        meter.get_or_insert_with(|| (memory.clone(), SpaceMeter::new(&volumes, &memory))).1.measure();
    let (space, members) = if fault.is_some() { measured.unwrap_or_default() } else { measured? };
    let held =
        Vec::from_iter(members.into_iter().map(|((cluster, member), usage)| (cluster, member, usage.data)));
    // A change of the setting leaves in the cache what is there, so it is read only once for each mount.
    let caches_reads = if space.id == last.space.id { last.caches_reads } else { caches_reads(&volumes) };
    let mut broken_ends = last.broken_ends;
    for high_water_dir in
        with_trial.then(|| children(&memory)).into_iter().flatten().filter(|it| it.join(BROKEN_END).exists())
    {
        let owner = held
            .iter()
            .map(|it| (it.0, it.1))
            .find(|it| high_water_dir_in(&memory, it.0, it.1) == high_water_dir);
        broken_ends.extend(owner.filter(|it| !broken_ends.contains(it)));
    }
    Ok(DiskReport { space, held, fault, caches_reads, broken_ends })
}

fn takes_writes(folder: &Path, with_trial: bool) -> io::Result<()> {
    if statvfs(folder)?.f_flag.contains(StatVfsMountFlags::RDONLY) {
        return Err(Errno::ROFS.into());
    }
    if with_trial {
        let path = folder.join(".trial");
        let mut file = File::create(&path)?;
        fs::remove_file(path)?;
        file.write_all(b"trial")?;
        file.sync_data()?;
    }
    Ok(())
}
