//! Members that hold far more than their memory. Each cluster has three, so that every member holds every key.

use std::collections::BTreeMap;
use std::fs::{self, DirEntry};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ebb_api::{ClusterSpec, Command, Config, Stage};
use ebb_chaos::Fault;
use ebb_check::{Pace, Report, Workload};
use futures::FutureExt;
use procfs::process::Process;
use tokio::time::sleep;

use crate::Figure;
use crate::figure::median;
use crate::memory_cap::Cap;
use crate::run::Run;
use crate::volumes::{self, files};
use ebb::demo::NAME;
use ebb::lab::load::Load;
use ebb::lab::{Lab, PATIENCE, timed};
use ebb::output::note;

const VALUE_BYTES: usize = 128;
/// The load generator's keys have 19 bytes.
const ROW_BYTES: f64 = VALUE_BYTES as f64 + 19.0;
/// A row takes about 164 bytes in a table.
const KEYS_IN_A_GB: u64 = 6_100_000;
const CHURN_PHASES: u32 = 10;
const MEMORY_CAP_BYTES: u64 = 512 << 20;

/// The same steps on members of two depths.
pub async fn depths(run: &Run) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    for keys in run.sized([u64::from(run.depth_gb) * KEYS_IN_A_GB, KEYS_IN_A_GB], [500_000, 50_000]) {
        let cluster = Deep::create(run, workload(keys, "set=5,get=1", Pace::Open { rate: 6000 })).await?;
        // Replies come in order, so the first load's writes also wait for its reads from the disk.
        let writer = cluster.lab.load(NAME, workload(50_000, "set=1", Pace::Open { rate: 1000 })).await?;
        let (steps, peaks) = cluster.watched(cluster.live_through_changes(run, &writer)).await?;
        writer.stop();
        let mixed = cluster.check().await?;
        figures.extend(steps.figures(&mixed, &writer.passed().await?, &peaks));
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
    let written_by_the_fill = cluster.bytes_written().await?;
    cluster.load.start("1");
    for phase in 1..=CHURN_PHASES {
        let hold = sleep(run.seconds(1800, 10) / CHURN_PHASES).map(Ok);
        let ((), peaks) = cluster.watched(hold).await?;
        cluster.load.begin_phase(&(phase + 1).to_string());
        // A key that has been written again is live nine times in ten.
        let writes = cluster.load.progress().counts.writes;
        let live = keys as f64 * ROW_BYTES * (0.9 + 0.1 * (-(writes as f64) / keys as f64).exp());
        let (ratio, memory) = (peaks.disk_bytes as f64 / live, peaks.private_mib);
        note(&format!(
            "{phase} of {CHURN_PHASES}: {writes} writes, {memory:.0} MiB, {ratio:.2} x the live data"
        ));
        (space, most) = (space.max(ratio), most.max(peaks));
    }
    let written = cluster.bytes_written().await?.saturating_sub(written_by_the_fill);
    let report = cluster.check().await?;
    let replicated = 3.0 * report.counts.writes as f64 * ROW_BYTES;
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
        Figure::new("bytes to the disk for each byte written", written as f64 / replicated, "x"),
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
    deletion_seconds: f64,
}

impl Deep {
    async fn create(run: &Run, workload: Workload) -> Result<Deep> {
        let cap = run.cgroup.as_deref().map(|parent| Cap::under(parent, MEMORY_CAP_BYTES)).transpose()?;
        if cap.is_none() {
            note("Without --cgroup, the members may use all of this machine's page cache");
        }
        let lab = run.lab()?;
        lab.create(NAME, ClusterSpec { coordinators: 3, shards: Some(32), ..ClusterSpec::new(3) }).await?;
        Ok(Deep { load: lab.load(NAME, workload).await?, lab, cap })
    }

    /// Fills the members, restarts them all, and replaces one under load.
    async fn live_through_changes(&self, run: &Run, writer: &Load) -> Result<Steps> {
        let Deep { lab, load, .. } = self;
        load.preload(None).await?;
        // Long enough for the compactions that the filling left, and that a death isn't taken for a crash loop.
        sleep(run.seconds(15, 1)).await;
        let (status, shards) = (lab.converge(NAME, |_| ()).await?, lab.client.shards(NAME).await?);
        volumes::uncache(&self.volumes().await?)?;
        let names: Vec<_> = status.members.iter().map(|member| member.name.as_str()).collect();
        lab.inject(Fault::Kill, &names).await?;
        let ((), restart_seconds) = timed(lab.write_to_every_shard(NAME, &shards)).await?;
        lab.converge(NAME, |_| ()).await?;

        let loads = [load, writer];
        loads.iter().for_each(|load| load.start("just after the restart"));
        for next_phase in ["later", "in the drain"] {
            sleep(run.seconds(20, 1)).await;
            loads.iter().for_each(|load| load.begin_phase(next_phase));
        }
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
            proof_seconds: at(Stage::Verified)?.duration_since(at(Stage::Drained)?).as_secs_f64(),
            deletion_seconds: at(Stage::Destroyed)?.duration_since(at(Stage::Verified)?).as_secs_f64(),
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
        let (mut peaks, volumes) = (Peaks::default(), self.lab.client.volumes().await?);
        for pod in self.lab.client.pods().await?.iter().filter(|pod| pod.cluster.is_some()) {
            let Some(pid) = pod.pid else { continue };
            let Ok(status) = Process::new(pid as i32).and_then(|process| process.status()) else { continue };
            peaks.private_mib = peaks.private_mib.max(status.rssanon.unwrap_or(0) as f64 / 1024.0);
            self.cap.iter().try_for_each(|cap| cap.hold(&pod.name, pid))?;
            if let Some(volume) = volumes.iter().find(|volume| volume.member == pod.name) {
                peaks.disk_bytes = peaks.disk_bytes.max(disk_bytes(&volume.path.join("data"), pid));
            }
        }
        Ok(peaks)
    }

    async fn volumes(&self) -> Result<Vec<PathBuf>> {
        Ok(self.lab.client.volumes().await?.into_iter().map(|volume| volume.path).collect())
    }

    async fn bytes_written(&self) -> Result<u64> {
        let pods = self.lab.client.pods().await?;
        let pids = pods.iter().filter(|pod| pod.cluster.is_some()).filter_map(|pod| pod.pid);
        // A kernel that doesn't count them gives 0.
        let counts = pids.filter_map(|pid| Process::new(pid as i32).and_then(|process| process.io()).ok());
        Ok(counts.map(|io| io.write_bytes).sum())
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
        volumes::cache(&self.volumes().await?)?;
        let report = self.load.passed().await?;
        note(&format!("Read back {} keys in {:.0?}", report.read_back.keys, started.elapsed()));
        Ok(report)
    }
}

/// With the files that the process has removed but still holds open.
fn disk_bytes(folder: &Path, pid: u32) -> u64 {
    let metadata = |file: DirEntry| fs::metadata(file.path()).ok();
    let open = files(Path::new(&format!("/proc/{pid}/fd"))).filter_map(metadata);
    let all = files(folder).filter_map(metadata).chain(open.filter(|file| file.nlink() == 0));
    all.map(|file| (file.ino(), file.blocks() * 512)).collect::<BTreeMap<_, _>>().values().sum()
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
    fn figures(&self, mixed: &Report, writes_alone: &Report, peaks: &Peaks) -> Vec<Figure> {
        let name = |what: &str| format!("{:.1} GB: {what}", self.member_bytes as f64 / 1e9);
        let mut figures = vec![
            peaks.memory(&name("most private memory")),
            Figure::new(name("death until every shard takes writes"), self.restart_seconds, "s"),
            Figure::new(name("proof"), self.proof_seconds * 1e3, "ms"),
            Figure::new(name("second proof and deletion"), self.deletion_seconds * 1e3, "ms"),
            Figure::new(name("drain"), self.member_bytes as f64 / 1e6 / self.drain_seconds, "MB/s"),
        ];
        for (mixed, alone) in mixed.phases.iter().zip(&writes_alone.phases) {
            for (what, latency) in [
                ("writes alone", alone.interval.writes),
                ("writes among reads", mixed.interval.writes),
                ("reads", mixed.interval.reads),
            ] {
                let name = |percentile| name(&format!("{what}, {percentile} {}", mixed.name));
                figures.push(Figure::new(name("p50"), latency.p50_ms, "ms"));
                figures.push(Figure::new(name("p99"), latency.p99_ms, "ms"));
            }
        }
        figures
    }
}
