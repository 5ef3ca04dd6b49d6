//! Measures the orchestrator alone, over TLS and on a real store, with hosts that start no processes.
//!
//! `cargo bench -p ebb-orchestrator --bench fleet`. `SHAPES` lists clusters x members x hosts.

use std::time::{Duration, Instant};

use anyhow::Context;
use ebb_api::*;
use ebb_protocol::MemberId;
use futures::{FutureExt, future::try_join_all};
use tokio::process::{Child, Command as Process};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const HOME_TO_SERVE: &str = "EBB_BENCH_HOME";
const RETRY: Duration = Duration::from_millis(500);

fn main() -> anyhow::Result<()> {
    if let Some(home) = std::env::var_os(HOME_TO_SERVE) {
        ebb_orchestrator::run(home.as_ref());
        anyhow::bail!("the orchestrator has ended");
    }
    for shape in std::env::var("SHAPES").unwrap_or("1x250x250,1x1000x1000,40x90x90".into()).split(',') {
        let sizes: Vec<u32> = shape.split('x').map(str::parse).collect::<Result<_, _>>()?;
        let [clusters, members, hosts] = sizes[..] else { anyhow::bail!("a shape is like 40x90x3600") };
        println!(
            "{clusters} x {members} members on {hosts} hosts, and the orchestrator's work for each member"
        );
        tokio::runtime::Runtime::new()?.block_on(measure(clusters, members, hosts))?;
    }
    Ok(())
}

async fn measure(clusters: u32, members: u32, hosts: u32) -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let home = Home::new(folder.path())?;
    let mut orchestrator = Orchestrator::start(&home, clusters * members).await?;
    let (client, joined) = (Client::for_home(&home)?, watch::Sender::new(0));
    // The orchestrator dials the members for their status, and this port refuses it.
    let closed = tokio::net::TcpSocket::new_v4()?;
    closed.bind(([0; 4], 0).into())?;
    let (port, mut tasks) = (closed.local_addr()?.port(), tokio::task::JoinSet::new());
    let all_joined = async |times| {
        let _ = joined.subscribe().wait_for(|count| *count >= times * hosts).await;
        Ok(())
    };
    let join = async {
        for index in 0..hosts {
            tasks.spawn(agent(Client::for_home(&home)?, index, port, joined.clone()));
            tasks.spawn(gateway(Client::for_home(&home)?, index));
        }
        all_joined(1).await
    };
    orchestrator.time("join", join).await?;
    let manifests =
        (0..clusters).map(|index| Manifest::new(format!("c{index}"), ClusterSpec::new(members))).collect();
    let create = async {
        client.command(Command::Apply { manifests, if_generation: None }, false).await?;
        start_pods(&client, |number| Some(format!("h{}", number % hosts))).await
    };
    orchestrator.time("create", create).await?;
    orchestrator.time("rest", sleep(Duration::from_secs(8)).map(Ok)).await?;
    orchestrator.time("status of the fleet, with no leader", client.fleet().map(|it| it.map(drop))).await?;
    let restart = async {
        client.command(Command::DeletePods { pods: PodSelection::All, new_addresses: true }, false).await?;
        start_pods(&client, |_| None).await
    };
    orchestrator.time("replace every pod", restart).await?;
    orchestrator.process.kill().await?;
    let orchestrator = Orchestrator::start(&home, clusters * members).await?;
    orchestrator.time("join again", all_joined(2)).await
}

struct Orchestrator {
    process: Child,
    members: u32,
}

impl Orchestrator {
    async fn start(home: &Home, members: u32) -> anyhow::Result<Self> {
        let process = Process::new(std::env::current_exe()?)
            .env(HOME_TO_SERVE, home.root())
            .env("EBB_OPERATOR_TIMEOUT", "1h")
            .kill_on_drop(true)
            .spawn()?;
        while async { Client::for_home(home)?.ping().await }.await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
        Ok(Orchestrator { process, members })
    }

    /// Milliseconds of processor time, and kilobytes written.
    fn used(&self) -> anyhow::Result<[f64; 2]> {
        let process = procfs::process::Process::new(self.process.id().context("it has ended")? as i32)?;
        let stat = process.stat()?;
        let millis = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
        Ok([millis as f64, process.io()?.wchar as f64 / 1e3])
    }

    /// Its work is counted for two seconds more, in which the last hosts hear the news.
    async fn time(&self, what: &str, work: impl Future<Output = Result<()>>) -> anyhow::Result<()> {
        let (start, before) = (Instant::now(), self.used()?);
        timeout(Duration::from_secs(60), work).await.with_context(|| format!("cannot {what}"))??;
        let took = start.elapsed();
        sleep(Duration::from_secs(2)).await;
        let after = self.used()?;
        let [millis, written] = [0, 1].map(|it| (after[it] - before[it]) / f64::from(self.members));
        println!("  {took:>9.1?} {millis:6.1} ms {written:6.0} kB  {what}");
        Ok(())
    }
}

/// Acts as a new operator. `new_volume` gives the host of the fleet's nth member, if that has no volume yet.
async fn start_pods(client: &Client, new_volume: impl Fn(u32) -> Option<String>) -> Result<()> {
    let lease = client.acquire_lease(None, 0).await?.number;
    let mut watch = client.watch(Filter::All);
    watch.refresh().await?;
    let batch = |(index, cluster): (u32, &Cluster)| {
        let writes = (1..=cluster.spec.members).map(MemberId).flat_map(|member| {
            let host = new_volume(index * cluster.spec.members + member.0);
            let volume = host.map(|host| Write::CreateVolume { member, host });
            volume.into_iter().chain([Write::CreatePod { member, config: cluster.spec.config }])
        });
        let (cluster_id, if_version) = (cluster.id, Some(cluster.metadata.resource_version));
        client.operate(Batch {
            lease,
            cluster: cluster.name().into(),
            cluster_id,
            if_version,
            writes: writes.collect(),
        })
    };
    try_join_all((0..).zip(watch.objects().clusters.values()).map(batch)).await?;
    watch.refresh().await?;
    while watch.objects().pods.values().any(|pod| pod.status.pid.is_none()) {
        watch.next().await?;
    }
    Ok(())
}

async fn agent(client: Client, index: u32, port: u16, joined: watch::Sender<u32>) {
    let host = format!("h{index}");
    loop {
        if client.join(Join::new(&host, &format!("z{}", index % 5))).await.is_ok() {
            joined.send_modify(|count| *count += 1);
            let _ = run_pods(&client, &host, port).await;
        }
        sleep(RETRY).await;
    }
}

async fn run_pods(client: &Client, host: &str, port: u16) -> Result<()> {
    let mut objects = client.watch(Filter::Host(host.into()));
    let (report, mut news) = watch::channel(Report { host: host.into(), ..Default::default() });
    let started = |pod: &Pod| {
        let [low, high, ..] = pod.metadata.uid.0.to_le_bytes();
        let address = Some(([127, 1, high, low], port).into());
        let status = PodStatus { pid: Some(1), address, ..Default::default() };
        PodReport { name: pod.metadata.name.clone(), uid: pod.metadata.uid, status }
    };
    let follow = async {
        loop {
            objects.next().await?;
            let pods = Vec::from_iter(objects.objects().pods.values().map(started));
            let saved = highest_serial(objects.objects().records_for(host));
            report.send_if_modified(|report| {
                let uid = |it: &PodReport| it.uid;
                let is_news = saved != report.saved || !pods.iter().map(uid).eq(report.pods.iter().map(uid));
                (report.applied, report.pods, report.saved) = (objects.cursor(), pods, saved);
                is_news
            });
        }
    };
    let keep_reporting = async {
        loop {
            let report = news.borrow_and_update().clone();
            client.report(report).await?;
            let _ = timeout(HEARTBEAT / 2, news.changed()).await;
        }
    };
    tokio::select! {
        failed = follow => failed,
        failed = keep_reporting => failed,
    }
}

async fn gateway(client: Client, index: u32) {
    let mut objects = client.watch(Filter::Host(format!("h{index}")));
    loop {
        sleep(if objects.next().await.is_ok() { Duration::from_millis(5) } else { RETRY }).await;
    }
}
