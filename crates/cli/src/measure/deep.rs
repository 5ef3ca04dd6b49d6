//! Members that hold far more than their memory. Each cluster has three, so that every member holds every key.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ebb_api::{ClusterSpec, Command, Config, Stage};
use ebb_check::{Pace, Report, Workload};
use ebb_host::chaos::Fault;
use futures::FutureExt;
use procfs::process::Process;
use tokio::time::sleep;

use super::figure::median;
use super::{Figure, Run};
use crate::demo::NAME;
use crate::lab::load::Load;
use crate::lab::{Lab, PATIENCE, timed};
use crate::output::note;

const VALUE_BYTES: usize = 128;
/// The load generator's keys have 19 bytes.
const ROW_BYTES: f64 = VALUE_BYTES as f64 + 19.0;
/// Each member's, page cache included.
const MEMORY_CAP_BYTES: u64 = 512 << 20;
const CHURN_PHASES: u32 = 10;

/// The same steps on members of two depths.
pub async fn depths(run: &Run) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    // A row takes about 165 bytes in a table.
    for keys in run.sized([61_000_000, 6_100_000], [500_000, 50_000]) {
        let workload = workload(keys, "set=5,get=1", Pace::Open { rate: 6000 });
        let cluster = Deep::create(run, workload).await?;
        let (steps, peaks) = cluster.watched(cluster.live_through_changes(run)).await?;
        figures.extend(steps.figures(&cluster.check().await?, &peaks)?);
    }
    Ok(figures)
}

/// Overwrites and deletions, sent faster than they can be taken.
pub async fn churn(run: &Run) -> Result<Vec<Figure>> {
    let keys = run.sized(24_000_000, 200_000);
    let workload = workload(keys, "set=9,del=1", Pace::Closed { clients: 64, pipeline: 64 });
    let cluster = Deep::create(run, workload).await?;
    let ((), mut most) = cluster.watched(cluster.load.preload(None)).await?;
    let (mut space, mut figures) = (0f64, Vec::new());
    cluster.load.start("1");
    for phase in 1..=CHURN_PHASES {
        let hold = sleep(run.seconds(1800, 10) / CHURN_PHASES).map(Ok);
        let ((), peaks) = cluster.watched(hold).await?;
        cluster.load.mark(&(phase + 1).to_string());
        // A key that has been written again is live nine times in ten.
        let writes = cluster.load.progress().counts.writes;
        let live = keys as f64 * ROW_BYTES * (0.9 + 0.1 * (-(writes as f64) / keys as f64).exp());
        let (ratio, memory) = (peaks.disk_bytes as f64 / live, peaks.private_mib);
        note(&format!(
            "{phase} of {CHURN_PHASES}: {writes} writes, {memory:.0} MiB, {ratio:.2} x the live data"
        ));
        (space, most) = (space.max(ratio), most.max(peaks));
    }
    let report = cluster.check().await?;
    let rates: Vec<_> = (report.phases.iter().take(CHURN_PHASES as usize))
        .map(|phase| phase.interval.writes.per_second)
        .collect();
    let slowest = rates.iter().copied().fold(f64::MAX, f64::min);
    figures.extend([
        Figure::new("keys and values on each member", keys as f64 * ROW_BYTES / 1e9, "GB"),
        Figure::new("writes", report.writes.per_second, "/s"),
        Figure::new("slowest tenth of the run over the median", slowest / median(rates), "x").at_least(0.5),
        Figure::new("write p50", report.writes.p50_ms, "ms"),
        Figure::new("write p99", report.writes.p99_ms, "ms"),
        Figure::new("longest write stall", report.longest_write_stall_ms, "ms"),
        Figure::new(
            "writes failed or uncertain",
            (report.counts.failed + report.counts.uncertain) as f64,
            "",
        ),
        Figure::new("most disk use over the live data", space, "x").at_most(2.0),
        most.memory("most private memory"),
        Figure::new("restarts", cluster.restarts().await?.into(), "").at_most(0.0),
    ]);
    Ok(figures)
}

fn workload(keys: u64, mix: &str, pace: Pace) -> Workload {
    let mix = mix.parse().expect("the mix is valid");
    Workload {
        keys,
        value_bytes: VALUE_BYTES,
        zipf: 0.0,
        mix,
        pace,
        give_up_after: PATIENCE,
        ..Workload::default()
    }
}

/// The lab comes before the cap, so that the members have ended when their cgroups are removed.
struct Deep {
    load: Load,
    lab: Lab,
    cap: Option<Cap>,
}

/// The most that any one member used.
#[derive(Clone, Copy, Default)]
struct Peaks {
    private_mib: f64,
    disk_bytes: u64,
}

struct Steps {
    member_bytes: u64,
    restart_seconds: f64,
    drain_seconds: f64,
    proof_seconds: f64,
}

impl Deep {
    async fn create(run: &Run, workload: Workload) -> Result<Deep> {
        let cap = run.cgroup.as_deref().map(Cap::under).transpose()?;
        if cap.is_none() {
            note("Without --cgroup, the members may use all of this machine's page cache");
        }
        let lab = run.lab()?;
        lab.create(NAME, ClusterSpec { coordinators: 3, shards: Some(32), ..ClusterSpec::new(3) }).await?;
        Ok(Deep { load: lab.load(NAME, workload).await?, lab, cap })
    }

    /// Fills the members, restarts them all, and replaces one under load.
    async fn live_through_changes(&self, run: &Run) -> Result<Steps> {
        let Deep { lab, load, .. } = self;
        load.preload(None).await?;
        // Long enough for the merges that the filling left, and that a death isn't taken for a crash loop.
        sleep(run.seconds(15, 1)).await;
        let (status, shards) = (lab.converge(NAME, |_| ()).await?, lab.client.shards(NAME).await?);
        for file in self.data_files().await? {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        let names: Vec<_> = status.members.iter().map(|member| member.name.as_str()).collect();
        lab.inject(Fault::Kill, &names).await?;
        let ((), restart_seconds) = timed(lab.write_to_every_shard(NAME, &shards)).await?;
        lab.converge(NAME, |_| ()).await?;

        load.start("cold");
        sleep(run.seconds(20, 1)).await;
        load.mark("steady");
        sleep(run.seconds(20, 1)).await;
        load.mark("drain");
        let leaver = &status.members[0];
        lab.request(Command::Replace { cluster: NAME.into(), members: vec![leaver.name.clone()] }).await?;
        lab.converge(NAME, |_| ()).await?;
        let ledger = lab.client.ledger(NAME).await?;
        let at = |stage| {
            let record = ledger.iter().find(|record| record.stage == stage);
            record.map(|record| record.at).with_context(|| format!("the ledger has no {stage} stage"))
        };
        Ok(Steps {
            member_bytes: leaver.bytes,
            restart_seconds,
            drain_seconds: at(Stage::Drained)?.duration_since(at(Stage::Excluded)?).as_secs_f64(),
            proof_seconds: at(Stage::Destroyed)?.duration_since(at(Stage::Verified)?).as_secs_f64(),
        })
    }

    /// Runs `work`, and meanwhile caps each member that starts, and notes what the members use.
    async fn watched<T>(&self, work: impl Future<Output = Result<T>>) -> Result<(T, Peaks)> {
        let mut peaks = Peaks::default();
        let watch = async {
            loop {
                peaks = peaks.max(self.look().await?);
                sleep(Duration::from_millis(100)).await;
            }
        };
        let result = tokio::select! { biased; failure = watch => failure, result = work => result }?;
        Ok((result, peaks))
    }

    async fn look(&self) -> Result<Peaks> {
        let mut peaks = Peaks::default();
        for pod in self.lab.client.pods().await?.iter().filter(|pod| pod.cluster.is_some()) {
            let Some(pid) = pod.pid else { continue };
            let Ok(status) = Process::new(pid as i32).and_then(|process| process.status()) else { continue };
            peaks.private_mib = peaks.private_mib.max(status.rssanon.unwrap_or(0) as f64 / 1024.0);
            self.cap.iter().try_for_each(|cap| cap.hold(&pod.name, pid))?;
        }
        for folder in self.data_folders().await? {
            let bytes = files(&folder).filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum();
            peaks.disk_bytes = peaks.disk_bytes.max(bytes);
        }
        Ok(peaks)
    }

    async fn data_folders(&self) -> Result<Vec<PathBuf>> {
        Ok(self.lab.client.volumes().await?.iter().map(|volume| volume.path.join("data")).collect())
    }

    async fn data_files(&self) -> Result<impl Iterator<Item = File>> {
        let found = self.data_folders().await?.into_iter().flat_map(|folder| files(&folder));
        Ok(found.filter_map(|file| File::open(file.path()).ok()))
    }

    async fn restarts(&self) -> Result<u32> {
        Ok(self.lab.client.pods().await?.iter().map(|pod| pod.restarts).sum())
    }

    /// Reads back every key. Under the cap each would be a read from the disk, so the cap is lifted,
    /// and the files are read through first.
    async fn check(&self) -> Result<Report> {
        let started = Instant::now();
        self.load.stop();
        self.cap.iter().try_for_each(Cap::lift)?;
        for file in self.data_files().await? {
            std::io::copy(&mut &file, &mut std::io::sink())?;
        }
        let report = self.load.passed().await?;
        note(&format!("Read back {} keys in {:.0?}", report.read_back.keys, started.elapsed()));
        Ok(report)
    }
}

fn files(folder: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

impl Peaks {
    fn max(self, other: Peaks) -> Peaks {
        Peaks {
            private_mib: self.private_mib.max(other.private_mib),
            disk_bytes: self.disk_bytes.max(other.disk_bytes),
        }
    }

    fn memory(&self, name: &str) -> Figure {
        let allowed = (Config::default().cache_size.0 >> 20) + 256;
        Figure::new(name, self.private_mib, "MiB").at_most(allowed as f64)
    }
}

impl Steps {
    fn figures(&self, report: &Report, peaks: &Peaks) -> Result<Vec<Figure>> {
        let [cold, steady, drain] = &report.phases[..] else {
            anyhow::bail!("the load did not have three phases")
        };
        let (cold, steady, drain) = (cold.interval, steady.interval, drain.interval);
        let name = |what: &str| format!("{:.1} GB: {what}", self.member_bytes as f64 / 1e9);
        Ok(vec![
            peaks.memory(&name("most private memory")),
            Figure::new(name("death until every shard takes writes"), self.restart_seconds, "s"),
            Figure::new(name("proof and deletion"), self.proof_seconds * 1e3, "ms"),
            Figure::new(name("drain"), self.member_bytes as f64 / 1e6 / self.drain_seconds, "MB/s"),
            Figure::new(name("write p99 just after the restart"), cold.writes.p99_ms, "ms"),
            Figure::new(name("write p50"), steady.writes.p50_ms, "ms"),
            Figure::new(name("write p99"), steady.writes.p99_ms, "ms"),
            Figure::new(name("write p99 in the drain"), drain.writes.p99_ms, "ms"),
            Figure::new(name("read p50"), steady.reads.p50_ms, "ms"),
            Figure::new(name("read p99"), steady.reads.p99_ms, "ms"),
        ])
    }
}

/// A memory cgroup for each member, of either version, in a folder that the user has handed over.
struct Cap {
    parent: PathBuf,
    /// The file that holds the limit, and what it holds for none.
    limit: (&'static str, &'static str),
    groups: std::cell::RefCell<BTreeSet<PathBuf>>,
}

impl Cap {
    fn under(parent: &Path) -> Result<Cap> {
        ensure!(parent.join("cgroup.procs").exists(), "{} is not a cgroup", parent.display());
        let is_first_version = parent.join("memory.limit_in_bytes").exists();
        let limit = if is_first_version { ("memory.limit_in_bytes", "-1") } else { ("memory.max", "max") };
        Ok(Cap { parent: parent.into(), limit, groups: Default::default() })
    }

    fn hold(&self, member: &str, pid: u32) -> Result<()> {
        let group = self.parent.join(format!("ebb-{}-{member}", std::process::id()));
        let failed = || format!("cannot cap {}; it needs the memory controller", group.display());
        if self.groups.borrow_mut().insert(group.clone()) {
            fs::create_dir(&group).with_context(failed)?;
            fs::write(group.join(self.limit.0), MEMORY_CAP_BYTES.to_string()).with_context(failed)?;
        }
        let (processes, pid) = (group.join("cgroup.procs"), pid.to_string());
        if fs::read_to_string(&processes)?.lines().any(|held| held == pid) {
            return Ok(());
        }
        match fs::write(&processes, pid) {
            Err(error) if error.raw_os_error() == Some(rustix::io::Errno::SRCH.raw_os_error()) => Ok(()),
            result => result.with_context(failed),
        }
    }

    fn lift(&self) -> Result<()> {
        Ok(self
            .groups
            .borrow()
            .iter()
            .try_for_each(|group| fs::write(group.join(self.limit.0), self.limit.1))?)
    }
}

impl Drop for Cap {
    fn drop(&mut self) {
        self.groups.get_mut().iter().for_each(|group| drop(fs::remove_dir(group)));
    }
}
