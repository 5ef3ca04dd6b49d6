//! The rig: a shrink between machines that are made on this one, each with a capped link and a capped disk.
//!
//! The caps are known, so the least time that the shrink could take is too. The run itself is that of real machines,
//! with the same driver and workers. See journal/rig.md.

mod data;
mod enclosure;
mod figures;
mod hardware;
mod meters;
mod options;
mod processors;
pub mod routes;
mod slowdown;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ebb::lab::timed;
use ebb::output::note;
use ebb_api::Size;
use futures::future::try_join_all;
use itertools::Itertools;
use serde_json::json;
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub use self::enclosure::run_enclosed;
use self::hardware::{CONTROL_IP, Hardware, ROOT};
use self::meters::{Meters, Reading};
pub use self::options::Options;
use self::options::Shape;
use self::slowdown::{Slowdown, Slowed};
use super::addresses::Latencies;
use super::clients;
use super::command::{Ebb, NAME};
use super::resize::{Resize, Shrink};
use super::workers::Workers;
use crate::{Figure, volumes};

const ORCHESTRATOR_PORT: u16 = 7400;
const DRIVER_PORT: u16 = 7711;
/// The cluster has settled once each host writes less than this in that time.
const QUIET: (u64, Duration) = (1 << 20, Duration::from_secs(2));

/// Runs inside the enclosure of that name.
pub async fn run(executable: &Path, options: &Options, enclosure: &str, quick: bool) -> Result<Vec<Figure>> {
    let shape = options.shape(quick)?;
    if let Some(out) = &options.out {
        std::fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    }
    note(&format!("Making {} machines", shape.members));
    let hardware = Hardware::build(enclosure, shape.members, options.space.0).await?;
    let figures = Rig { ebb: Ebb::at(executable), hardware, shape, options }.measure().await;
    if let Some(out) = &options.out {
        keep_logs(out).await?;
    }
    figures
}

struct Rig<'a> {
    ebb: Ebb,
    hardware: Hardware,
    shape: Shape,
    options: &'a Options,
}

impl Rig<'_> {
    async fn measure(&self) -> Result<Vec<Figure>> {
        let Rig { ebb, hardware, shape, options } = self;
        let (mut workers, ()) = tokio::try_join!(self.start_workers(), self.create_cluster())?;
        let (bulk, load) = data::workloads(shape, &ebb.shards().await?, shape.clients);
        let ((), load_seconds) = timed(clients::write_data(ebb, &mut workers, None, &bulk, &load)).await?;
        self.settle().await?;
        volumes::uncache(&ebb.volumes().await?)?;

        let (before, shards_before) = (ebb.status().await?, ebb.shards().await?);
        let holders = shards_before[0].replicas.iter().take(shape.retired as usize);
        let retired = holders.map(|replica| before.host_of(&replica.member)).collect::<Result<Vec<_>>>()?;
        hardware.cap(shape.link_rate, shape.disk_rate).await?;
        if let Some(Size(rate)) = options.slow_leaver {
            hardware::cap_link(&retired[0], rate).await?;
        }
        let meters = Meters::start(hardware.hosts.clone());
        let (shrink, slowed) = self.shrink_under_load(&mut workers, &retired).await?;
        let readings = meters.stop(shrink.began.expect("it has ended"))?;
        let (after, shards_after) = (ebb.status().await?, ebb.shards().await?);
        let comparison = if options.compare { Some(self.time_a_comparison().await?) } else { None };

        hardware.lift_caps().await?;
        let results = clients::finish(&mut workers).await?;
        let windows = super::figures::windows(&results);
        let latencies = Latencies::of(&results, &workers.client_addresses()?, &shrink.placements);
        note(&latencies.text());
        if let Some(out) = &options.out {
            let hosts = Vec::from_iter(hardware.hosts.iter().map(|host| &host.name));
            let record = json!({
                "shape": shape, "shrink": shrink, "windows": windows, "hosts": hosts, "readings": readings,
                "shardsBefore": shards_before, "shardsAfter": shards_after, "slowed": slowed, "latencies": latencies,
                "hostsOfMembers": BTreeMap::from_iter(before.members.iter().map(|it| (&it.name, &it.host))),
                "loads": Vec::from_iter(results.iter().map(|it| &it.load)),
            });
            ebb.record(&out.join("record.json"), record).await?;
        }
        clients::check(&results)?;
        if options.deletion && shrink.deleted_at.is_none() {
            note("The drain was too short for the deletion");
        }
        if slowed.is_empty() && !options.slow.is_empty() {
            note("The drain was too short to slow any machine");
        }

        let largest = data::largest_moved(shape, &shards_before, &before, &after);
        let mut figures = Vec::from(figures::of_time(shape, &shrink, largest, &readings, &slowed));
        figures.extend(comparison);
        figures.extend(super::figures::of_progress(&shrink));
        figures.extend(super::figures::of_limit(&shrink, &windows));
        figures.extend(super::figures::of_receivers(&shrink));
        figures.extend(figures::of_windows(&windows));
        figures.extend(latencies.figures());
        figures.extend(super::figures::of_replica_sets(&shards_before, &shards_after));
        figures.extend(super::figures::of_answers(&results));
        figures.extend(figures::of_hardware(shape, &shrink, &readings)?);
        figures.push(Figure::new("writing the data", load_seconds, "s"));
        Ok(figures)
    }

    async fn shrink_under_load(
        &self,
        workers: &mut Workers,
        retired: &[String],
    ) -> Result<(Resize, Vec<Slowed>)> {
        let Rig { ebb, hardware, shape, options } = self;
        clients::start(workers, shape.before).await?;
        let request = self.request(retired);
        let (leavers, addresses) =
            (ebb.leavers(&request.scale).await?, ebb.addresses().await.unwrap_or_default());
        let names = hardware.hosts.iter().map(|host| host.name.clone()).collect();
        let hosts = slowdown::choose(&options.slow, names, &leavers, &addresses)?;
        let slowdown =
            Slowdown { hardware, shape, loss: options.lose.unwrap_or(shape.scarcest()), hosts, leavers };
        let moved = request.moved.subscribe();
        let disturb = async {
            let slowed = slowdown.strike(moved).await?;
            if let Some(line) = &options.meanwhile {
                let mut command = Command::new("sh");
                command.args(["-c", line]).env("EBB", &ebb.program).stdout(std::io::stderr());
                command.env("SLOWED", slowdown.hosts.join(" ")).env("LEAVERS", slowdown.leavers.join(" "));
                ensure!(command.kill_on_drop(true).status().await?.success(), "`{line}` failed");
            }
            Ok(slowed)
        };
        tokio::try_join!(Resize::shrink(ebb, workers, request), disturb)
    }

    async fn start_workers(&self) -> Result<Workers> {
        let (driver, clients) = (SocketAddr::from((CONTROL_IP, DRIVER_PORT)), self.shape.clients);
        let (program, line) = (std::env::current_exe()?, format!("worker --driver {driver}"));
        try_join_all((0..clients).map(|number| hardware::start_client(number, &program, &line))).await?;
        Workers::gather(driver, clients).await
    }

    async fn create_cluster(&self) -> Result<()> {
        let Rig { ebb, hardware, shape, options } = self;
        let orchestrator = SocketAddr::from((CONTROL_IP, ORCHESTRATOR_PORT));
        ebb.run(&format!("up --hosts none --listen {orchestrator}")).await?;
        let join = format!("agent --join https://{orchestrator} --token-file {}/token", enclosure::HOME);
        for host in &hardware.hosts {
            let line = format!("--home {} {join} --name {} --zone {}", host.home(), host.name, host.zone);
            hardware.start(host, &ebb.program, &line)?;
        }
        self.until("the hosts have not all joined", async || {
            Ok(ebb.ready_hosts().await? == hardware.hosts.len())
        })
        .await?;
        ebb.create(&format!("members: {}, shards: {}, {}", shape.members, shape.shards, options.spec)).await
    }

    /// Waits for the compactions and the moves that writing the data has set off.
    async fn settle(&self) -> Result<()> {
        note("Waiting for the disks to fall quiet");
        self.until("the disks are still busy", async || {
            let earlier = Reading::take(&self.hardware.hosts)?;
            sleep(QUIET.1).await;
            let (later, status) = (Reading::take(&self.hardware.hosts)?, self.ebb.status().await?);
            let is_quiet =
                earlier.hosts.iter().zip(later.hosts).all(|(a, b)| b.written < a.written + QUIET.0);
            Ok(is_quiet && status.converged && status.drain.bytes_left == 0)
        })
        .await
    }

    async fn time_a_comparison(&self) -> Result<Figure> {
        note("Comparing every shard");
        let line = format!("compare {NAME}");
        let compared = timeout(self.options.timeout.0, timed(self.ebb.run(&line))).await;
        let (_, seconds) = compared.context("the comparison has not ended")??;
        Ok(Figure::new("comparing every shard afterwards", seconds, "s"))
    }

    fn request(&self, retired: &[String]) -> Shrink {
        let mut scale = format!("scale {NAME} --members {}", self.shape.to);
        if !retired.is_empty() {
            scale += &format!(" --retire {} --zones {}", retired.join(","), self.zones_without(retired));
        }
        let (deletes_pods, limit) = (self.options.deletion, self.options.timeout.0);
        Shrink { commands: vec![scale.clone()], scale, deletes_pods, limit, moved: watch::Sender::default() }
    }

    /// As even as they can be. Ebb's own choice of the zones that shrink takes no account of retired hosts.
    fn zones_without(&self, retired: &[String]) -> String {
        let others = self.hardware.hosts.iter().filter(|host| !retired.contains(&host.name));
        let mut counts = BTreeMap::from_iter(others.counts_by(|host| host.zone));
        for _ in self.shape.to + self.shape.retired..self.shape.members {
            *counts.values_mut().max().expect("some hosts stay") -= 1;
        }
        counts.iter().map(|(zone, count)| format!("{zone}={count}")).join(",")
    }

    async fn until(&self, otherwise: &str, holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
        let began = Instant::now();
        while !holds().await? {
            ensure!(began.elapsed() < self.options.timeout.0, "{otherwise}");
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }
}

/// A log that is removed meanwhile is no failure, so the result of the copying is ignored.
async fn keep_logs(out: &Path) -> Result<()> {
    let mut find = Command::new("find");
    find.args(
        ". -type f ( -name log -o -name *.log ) -not -path */volumes/* -exec cp --parents -t".split(' '),
    );
    find.arg(out.canonicalize()?).args(["{}", "+"]).current_dir(ROOT).status().await?;
    Ok(())
}
