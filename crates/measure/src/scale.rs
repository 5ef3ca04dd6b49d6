//! Many members, and many clusters.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ebb_api::{ClusterSpec, PodRow, Status};
use ebb_chaos::Fault;
use ebb_check::{Counts, Workload};
use futures::future::try_join_all;
use jiff::Timestamp;

use crate::Figure;
use crate::figure::{median, slowest};
use crate::operations::command_times;
use crate::run::Run;
use crate::shrinks::options;
use crate::usage::{self, Usage};
use ebb::demo::{NAME, Options, left_on_proof};
use ebb::lab::load::Load;
use ebb::lab::{Lab, PATIENCE, scale, timed};
use ebb::output::{Progress, note};

pub async fn control_plane(run: &Run) -> Result<Vec<Figure>> {
    let (mut figures, mut costs) = (Vec::new(), Vec::new());
    for members in run.sized([90, 300, 1000], [10, 20, 40]) {
        let (lab, prefix) = (run.lab()?, format!("{members} members: "));
        let (status, creation) = timed(lab.create(NAME, ClusterSpec::new(members))).await?;
        figures.push(Figure::new(format!("{prefix}creation"), creation, "s").at_most(60.0));
        let (at_rest, cost) = idle(run, &lab, &[status], &prefix).await?;
        figures.extend(at_rest);
        figures.extend(command_times(&lab, members, &prefix).await?);
        let (restarting, restart_mb) = restart(&lab, &[NAME.into()], &prefix).await?;
        figures.extend(restarting);
        costs.push((members, cost, restart_mb));
    }
    let ((few, small, small_restart), (many, large, large_restart)) = (costs[0], costs[costs.len() - 1]);
    let growths = [
        ("members", f64::from(many) / f64::from(few)),
        ("the control plane's CPU", large.cpu_percent / small.cpu_percent),
        ("the control plane's memory", large.private_mib / small.private_mib),
        ("idle traffic", large.kb_per_second / small.kb_per_second),
        ("a restart's traffic", large_restart / small_restart),
    ];
    figures.extend(growths.map(|(what, times)| Figure::new(format!("{few} to {many}: {what}"), times, "x")));
    figures.extend(repeated_restarts(run).await?);
    Ok(figures)
}

/// A restart is a race between many processes, and one run doesn't show what it costs to lose it.
async fn repeated_restarts(run: &Run) -> Result<[Figure; 3]> {
    let job =
        options(run.sized("--members 90 --data 16MB --rate 2000", "--members 10 --data 1MB --rate 200"));
    let (lab, rounds) = (run.lab()?, run.sized(40, 2));
    lab.create(NAME, job.spec()).await?;
    let shards = lab.client.shards(NAME).await?;
    let load = lab.load(NAME, job.workload()).await?;
    load.preload(None).await?;
    load.start("load");
    let (mut writable, mut converged) = (Vec::new(), Vec::new());
    for _ in 0..rounds {
        let ((), deletion) = timed(lab.delete_every_pod(true)).await?;
        let (written, waited) = tokio::try_join!(
            timed(lab.write_to_every_shard(NAME, &shards)),
            timed(lab.converge(NAME, |_| ()))
        )?;
        writable.push(deletion + written.1);
        converged.push(deletion + waited.1);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    load.passed().await?;
    let name = |what| format!("{} members, {rounds} deletions under load: {what}", job.members);
    Ok([
        Figure::new(name("until converged, slowest"), slowest(&converged), "s"),
        Figure::new(name("until every shard takes writes, slowest"), slowest(&writable), "s").at_most(2.0),
        Figure::new(name("until every shard takes writes, median"), median(writable), "s"),
    ])
}

/// Deletes every pod, and finds what it takes until every shard has acknowledged a write. Also returns the
/// megabytes sent.
pub async fn restart(lab: &Lab, names: &[String], prefix: &str) -> Result<(Vec<Figure>, f64)> {
    let shards = try_join_all(names.iter().map(|name| lab.client.shards(name))).await?;
    note("Deleting every pod");
    let (sent, deleted) = (usage::loopback_bytes()?, Timestamp::now());
    let recovery = async {
        lab.delete_every_pod(true).await?;
        try_join_all(names.iter().zip(&shards).map(|(name, shards)| lab.write_to_every_shard(name, shards)))
            .await
    };
    let (_, writable) = timed(recovery).await?;
    let traffic = (usage::loopback_bytes()? - sent) as f64 / 1e6;
    note("Every shard takes writes again");

    let pods = lab.client.objects().await?.pods;
    let starts = pods.values().filter_map(|pod| pod.status.started_at);
    let last_start = starts.max().context("no pod has started")?.duration_since(deleted).as_secs_f64();
    // A leaver may have been stopped meanwhile.
    let used = pods.values().filter_map(|pod| usage::cpu_seconds(pod.status.pid?).ok());
    let figures = vec![
        Figure::new(format!("{prefix}deletion until the last pod starts"), last_start, "s"),
        Figure::new(format!("{prefix}deletion until every shard takes writes"), writable, "s"),
        Figure::new(format!("{prefix}the pods' CPU time until then"), used.map(|it| it.0).sum(), "s"),
        Figure::new(format!("{prefix}the machine's loopback traffic until then"), traffic, "MB"),
    ];
    Ok((figures, traffic))
}

/// Of the orchestrator, the operator, the agents and the coordinators together, while nothing happens.
#[derive(Clone, Copy, Default)]
pub struct ControlCost {
    cpu_percent: f64,
    private_mib: f64,
    kb_per_second: f64,
}

/// What each kind of process uses while nothing happens.
pub async fn idle(
    run: &Run,
    lab: &Lab,
    clusters: &[Status],
    prefix: &str,
) -> Result<(Vec<Figure>, ControlCost)> {
    let pods = lab.client.pods().await?;
    let pids = |wanted: &dyn Fn(&PodRow) -> bool| {
        pods.iter().filter(|pod| wanted(pod)).filter_map(|pod| pod.pid).collect()
    };
    let leads = |pod: &PodRow| {
        clusters.iter().any(|status| status.coordinator_health.leader.as_ref() == Some(&pod.name))
    };
    let votes = |pod: &PodRow| clusters.iter().any(|status| status.coordinators.contains(&pod.name));
    const FIRST_MEMBER_KIND: usize = 3;
    const PLAIN_MEMBER_KIND: usize = 5;
    let kinds: [(&str, Vec<u32>); 6] = [
        ("orchestrator", vec![lab.client.ping().await?]),
        ("operator", pids(&|pod| pod.cluster.is_none())),
        ("an agent", lab.client.hosts().await?.iter().filter_map(|host| host.pid).collect()),
        ("a coordinators' leader", pids(&leads)),
        ("another coordinator", pids(&|pod| votes(pod) && !leads(pod))),
        ("an idle member", pids(&|pod| pod.cluster.is_some() && !votes(pod))),
    ];
    tokio::time::sleep(run.seconds(3, 1)).await;
    let all: Vec<_> = kinds.iter().flat_map(|(_, pids)| pids).copied().collect();
    let survey = usage::survey(&all, run.seconds(15, 2)).await?;

    let (mut figures, mut members) = (Vec::new(), Vec::new());
    let mut cost = ControlCost { kb_per_second: survey.loopback_kb_per_second, ..ControlCost::default() };
    let mut rest = &survey.processes[..];
    for (place, (kind, pids)) in kinds.into_iter().enumerate() {
        let each = rest.split_off(..pids.len()).expect("one for each pid");
        let (name, is_member) = (format!("{prefix}{kind}"), place >= FIRST_MEMBER_KIND);
        figures.extend(usage_figures(&name, usage::mean(each), is_member));
        if is_member {
            members.extend(each);
        }
        if place == PLAIN_MEMBER_KIND {
            figures.extend(usage_figures(&format!("{name} at most"), usage::most(each), is_member));
        } else {
            cost.cpu_percent += each.iter().map(|usage| usage.cpu_percent).sum::<f64>();
            cost.private_mib += each.iter().map(|usage| usage.private_mib).sum::<f64>();
        }
    }
    let mean = usage::mean(&members).cpu_percent;
    figures.extend([
        Figure::new(format!("{prefix}mean of all members, CPU"), mean, "% of a core").at_most(0.2),
        Figure::new(format!("{prefix}the control plane in all, CPU"), cost.cpu_percent, "% of a core"),
        Figure::new(format!("{prefix}the control plane in all, private memory"), cost.private_mib, "MiB"),
        Figure::new(format!("{prefix}the machine's loopback traffic"), cost.kb_per_second, "kB/s"),
    ]);
    Ok((figures, cost))
}

fn usage_figures(name: &str, usage: Usage, is_member: bool) -> Vec<Figure> {
    let cpu = Figure::new(format!("{name}, CPU"), usage.cpu_percent, "% of a core");
    let memory = Figure::new(format!("{name}, private memory"), usage.private_mib, "MiB");
    let threads = Figure::new(format!("{name}, threads"), usage.threads, "");
    if is_member {
        vec![cpu.at_most(0.2), memory.at_most(16.0), threads.at_most(6.0)]
    } else {
        vec![cpu, memory]
    }
}

/// Clusters that share their hosts' copy bandwidth together move no more in a second than one does alone.
pub async fn neighbours(run: &Run) -> Result<Vec<Figure>> {
    let data = run.sized("1GB", "16MB");
    let job = options(&format!(
        "--members 15 --to 9 --data {data} --value-size 1KiB --rate 500 --read-rate 0 --no-deletion"
    ));
    let (lab, mut figures) = (&run.lab()?, Vec::new());
    for (label, names) in [("alone", &["alone"][..]), ("three at once", &["first", "second", "third"])] {
        let mut loads = Vec::new();
        for name in names {
            lab.create(name, job.spec()).await?;
            let load = lab.load(name, job.workload()).await?;
            load.preload(None).await?;
            load.start("before");
            loads.push(load);
        }
        tokio::time::sleep(run.seconds(5, 1)).await;
        loads.iter().for_each(|load| load.begin_phase("shrink"));
        let shrink = async |name: &&str| {
            lab.request(scale(name, job.to())).await?;
            lab.converge(name, |_| ()).await
        };
        let shrunk = try_join_all(names.iter().map(|name| timed(shrink(name)))).await?;
        let reports = try_join_all(loads.iter().map(|load| load.passed())).await?;

        let times = || shrunk.iter().map(|(_, seconds)| *seconds);
        let (first, last) = (times().fold(f64::MAX, f64::min), times().fold(0.0, f64::max));
        let moved: u64 = shrunk.iter().map(|(status, _)| status.drain.bytes_moved).sum();
        let p99s = reports.iter().map(|report| report.phases[1].interval.writes.p99_ms);
        figures.extend([
            Figure::new(format!("{label}: first to finish"), first, "s"),
            Figure::new(format!("{label}: last to finish"), last, "s"),
            Figure::new(format!("{label}: drain, in all"), moved as f64 / 1e6 / last, "MB/s"),
            Figure::new(format!("{label}: worst write p99"), p99s.fold(0.0, f64::max), "ms"),
        ]);
    }
    Ok(figures)
}

pub async fn fleet(run: &Run) -> Result<Vec<Figure>> {
    let job = options(run.sized(
        "--members 90 --to 54 --data 16MB --rate 50 --drain-rate 16KiB",
        "--members 10 --to 6 --data 4MB --rate 50 --drain-rate 96KiB",
    ));
    let (lab, names) = (&run.lab()?, &run.cluster_names(3));
    let (created, creation) = create_fleet(lab, names, &job).await?;
    let mut figures = vec![creation];
    figures.extend(idle(run, lab, &created, "").await?.0);
    let loads = load_fleet(lab, names, &job).await?;

    note("Shrinking every cluster, with one of them frozen at first");
    let started = Instant::now();
    let slowest_start = request_shrinks(lab, &created, job.to()).await?;
    await_fleet(lab, is_halfway).await?;

    figures.extend(restart(lab, names, "").await?.0);
    await_fleet(lab, |fleet| fleet.iter().all(|status| status.converged)).await?;
    let shrink = started.elapsed().as_secs_f64();

    figures.extend(check_fleet(lab, &loads, &job).await?);
    figures.extend([
        Figure::new("request until marked, slowest, with one cluster stuck", slowest_start, "s").at_most(2.0),
        Figure::new("all shrunk, with the drains capped", shrink, "s"),
    ]);
    Ok(figures)
}

/// Returns the clusters in the order of `names`, and the time that it took.
pub async fn create_fleet(lab: &Lab, names: &[String], job: &Options) -> Result<(Vec<Status>, Figure)> {
    let creation = async {
        try_join_all(names.iter().map(|name| lab.apply(name, job.spec()))).await?;
        await_fleet(lab, |fleet| fleet.iter().all(|status| status.converged)).await
    };
    let (created, creation) = timed(creation).await?;
    Ok((
        created,
        Figure::new(format!("creation of {} clusters of {}", names.len(), job.members), creation, "s"),
    ))
}

pub async fn load_fleet(lab: &Lab, names: &[String], job: &Options) -> Result<Vec<Load>> {
    note("Writing data, and starting the load");
    let loads = try_join_all(
        names.iter().map(|name| lab.load(name, Workload { threads: Some(1), ..job.workload() })),
    )
    .await?;
    for batch in loads.chunks(4) {
        try_join_all(batch.iter().map(|load| load.preload(None))).await?;
    }
    loads.iter().for_each(|load| load.start("load"));
    Ok(loads)
}

/// Fails unless every cluster has shrunk, each leaver went on a proof, and every answer was right.
pub async fn check_fleet(lab: &Lab, loads: &[Load], job: &Options) -> Result<[Figure; 4]> {
    note("Reading back every acknowledged write");
    let reports = try_join_all(loads.iter().map(|load| load.passed())).await?;
    let fleet = await_fleet(lab, |fleet| fleet.iter().all(|status| status.converged)).await?;
    for Status { name, members, .. } in &fleet {
        ensure!(members.len() == job.to() as usize, "{name} has {} members", members.len());
        let ledger = lab.client.ledger(name).await?;
        let whole = ledger.len() == 5 * (job.members - job.to()) as usize;
        ensure!(
            whole && ledger.iter().all(|record| left_on_proof(&record.member, &ledger)),
            "{name}'s ledger is out of order"
        );
    }
    let total =
        |pick: fn(&Counts) -> u64| reports.iter().map(|report| pick(&report.counts)).sum::<u64>() as f64;
    Ok([
        Figure::new(format!("clusters converged on {}", job.to()), fleet.len() as f64, ""),
        Figure::new("requests checked", total(|counts| counts.reads + counts.writes), ""),
        Figure::new("requests failed", total(|counts| counts.failed), ""),
        Figure::new("writes of unknown fate", total(|counts| counts.uncertain), ""),
    ])
}

/// Returns the longest time that any cluster but the frozen one took to mark its leavers.
async fn request_shrinks(lab: &Lab, clusters: &[Status], members: u32) -> Result<f64> {
    let (stuck, others) = clusters.split_first().context("there are no clusters")?;
    let frozen: Vec<_> = stuck.members.iter().map(|member| member.name.as_str()).collect();
    lab.request(scale(&stuck.name, members)).await?;
    lab.inject(Fault::Freeze, &frozen).await?;
    let delays = try_join_all(others.iter().map(async |Status { name, .. }| {
        let asked = Timestamp::now();
        lab.request(scale(name, members)).await?;
        lab.await_status(name, |status| status.members.iter().any(|member| member.stage.is_some())).await?;
        let ledger = lab.client.ledger(name).await?;
        Ok::<_, anyhow::Error>(
            ledger.first().context("the ledger is empty")?.at.duration_since(asked).as_secs_f64(),
        )
    }));
    let delays = delays.await?;
    lab.inject(Fault::Thaw, &frozen).await?;
    Ok(slowest(&delays))
}

fn is_halfway(fleet: &[Status]) -> bool {
    let moved: u64 = fleet.iter().map(|status| status.drain.bytes_moved).sum();
    moved > 0 && moved >= fleet.iter().map(|status| status.drain.bytes_left).sum()
}

pub async fn await_fleet(lab: &Lab, done: impl Fn(&[Status]) -> bool) -> Result<Vec<Status>> {
    let (started, mut progress) = (Instant::now(), Progress::new());
    loop {
        let fleet = lab.client.fleet().await?;
        if done(&fleet) {
            return Ok(fleet);
        }
        let table = || ebb::view::status::fleet(&fleet, &[]);
        ensure!(started.elapsed() < PATIENCE, "the fleet is stuck:\n{}", table());
        let converged = fleet.iter().filter(|status| status.converged).count();
        progress.show(|| format!("{converged} of {} clusters have converged", fleet.len()), table);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}
