//! Times the orchestrator alone, over TLS and on a real store, with agents that start no processes.
//! Run with `cargo bench -p ebb-orchestrator`.

use std::time::Instant;

use ebb_api::*;
use ebb_orchestrator::Settings;
use ebb_protocol::MemberId;
use futures::future::try_join_all;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    for (clusters, members, hosts) in [(1, 90, 15), (1, 1000, 15), (40, 90, 15), (40, 90, 90)] {
        println!("{clusters} x {members} members on {hosts} hosts");
        measure(clusters, members, hosts).await?;
    }
    Ok(())
}

async fn measure(clusters: u32, members: u32, hosts: u32) -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let home = Home::new(folder.path())?;
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(ebb_orchestrator::start(&home, Settings::default()).await?);
    for index in 0..hosts {
        let (client, host, zone) = (Client::for_home(&home)?, format!("h{index}"), format!("z{}", index % 5));
        client.join(Join::new(&host, &zone)).await?;
        tasks.spawn(agent(client, host));
    }
    let client = Client::for_home(&home)?;
    let manifests =
        (0..clusters).map(|index| Manifest::new(format!("c{index}"), ClusterSpec::new(members))).collect();
    time("admit", client.command(Command::Apply { manifests, if_generation: None }, false)).await?;
    let host_of = |member: MemberId| Some(format!("h{}", member.0 % hosts));
    time("create volumes and pods, until all are reported", start_pods(&client, host_of)).await?;
    let delete = Command::DeletePods { pods: PodSelection::All, new_addresses: true };
    time("delete every pod, until all agents confirm", client.command(delete, false)).await?;
    time("recreate the pods, until all are reported", start_pods(&client, |_| None)).await?;
    time("list pods", client.pods()).await?;
    time("copy every object", client.objects()).await?;
    let mut watch = client.watch(Filter::All);
    watch.refresh().await?;
    let mut wakes = Vec::new();
    for round in 0..101 {
        let (start, pause) =
            (Instant::now(), Command::Pause { cluster: "c0".into(), paused: round % 2 == 0 });
        tokio::try_join!(watch.next(), client.command(pause, false))?;
        wakes.push(start.elapsed());
    }
    wakes.sort();
    println!("  {:>9.1?}  one synced write, until a watch has it (median of 101)", wakes[50]);
    Ok(())
}

async fn time<T>(what: &str, work: impl Future<Output = Result<T>>) -> Result<()> {
    let start = Instant::now();
    work.await?;
    println!("  {:>9.1?}  {what}", start.elapsed());
    Ok(())
}

/// Acts as a new operator. `new_volume` gives the host of a member that has no volume yet.
async fn start_pods(client: &Client, new_volume: impl Fn(MemberId) -> Option<String>) -> Result<()> {
    let lease = client.acquire_lease(None, 0).await?.number;
    let mut watch = client.watch(Filter::All);
    watch.refresh().await?;
    let batch = |cluster: &Cluster| {
        let writes = (1..=cluster.spec.members).map(MemberId).flat_map(|member| {
            let volume = new_volume(member).map(|host| Write::CreateVolume { member, host });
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
    try_join_all(watch.objects().clusters.values().map(batch)).await?;
    watch.refresh().await?;
    while watch.objects().pods.values().any(|pod| pod.status.pid.is_none()) {
        watch.next().await?;
    }
    Ok(())
}

async fn agent(client: Client, host: String) -> anyhow::Result<()> {
    let mut watch = client.watch(Filter::Host(host.clone()));
    loop {
        let _ = tokio::time::timeout(HEARTBEAT, watch.next()).await;
        let started = |pod: &Pod| {
            let address = Some(([127, 0, 0, 1], pod.metadata.uid.0 as u16).into());
            let status = PodStatus { pid: Some(1), address, ..Default::default() };
            PodReport { name: pod.metadata.name.clone(), uid: pod.metadata.uid, status }
        };
        let pods =
            watch.objects().pods.values().filter(|pod| pod.status.pid.is_none()).map(started).collect();
        let saved = highest_serial(watch.objects().records_for(&host));
        client
            .report(Report { host: host.clone(), applied: watch.cursor(), pods, saved, ..Default::default() })
            .await?;
    }
}
