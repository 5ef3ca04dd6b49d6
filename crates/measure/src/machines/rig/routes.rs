//! A comparison of routes on the rig's machines, with no cap on their links or disks.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ebb::output::note;
use itertools::Itertools;
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::time::{sleep, timeout};

use super::hardware::{self, CONTROL_IP, Hardware, ROOT};
use super::{DRIVER_PORT, ORCHESTRATOR_PORT};
use crate::Figure;
use crate::machines::command::output_of;
use crate::machines::routes::{self, Options, Route};
use crate::machines::workers::Workers;

const SPACE: u64 = 16 << 30;
const PORTS_FOR_A_ROUTE: usize = 2000;
const JOIN_WITHIN: Duration = Duration::from_secs(60);

/// Runs inside the enclosure of that name.
pub async fn run(options: &Options, mut routes: Vec<Route>, enclosure: &str) -> Result<Vec<Figure>> {
    let (of_hosts, of_clients) = share_cores(options)?;
    note(&format!("Making {} machines", options.members));
    let hardware = Hardware::build(enclosure, options.members, SPACE).await?;
    for (number, route) in routes.iter_mut().enumerate() {
        route.home = Some(format!("{ROOT}/control-{number}").into());
        install(&hardware, route, number, &of_hosts).await?;
    }
    let (driver, program) = (SocketAddr::from((CONTROL_IP, DRIVER_PORT)), std::env::current_exe()?);
    let worker = format!("{} worker --driver {driver}", program.display());
    for number in 0..options.clients {
        // Each client machine has a network of its own for its sources, which the others reach through it.
        let (network, own) = (format!("10.{}.0.0/16", 100 + number), format!("10.9.2.{}", number + 1));
        let line = format!("-c {of_clients} {worker} --sources 10.{}.0.1", 100 + number);
        hardware::start_client(number, Path::new("taskset"), &line).await?;
        output_of("ip", &format!("-n client-{} route add local {network} dev lo", number + 1)).await?;
        output_of("ip", &format!("route add {network} via {own}")).await?;
        for host in &hardware.hosts {
            output_of("ip", &format!("-n {} route add {network} via {own}", host.name)).await?;
        }
    }
    for host in &hardware.hosts {
        hardware.start(
            host,
            Path::new("taskset"),
            &format!("-c {of_clients} {worker} --host {}", host.name),
        )?;
    }
    routes::alternate(options, &routes, &mut Workers::gather(driver, options.clients).await?).await
}

/// Each host's, and the clients', as `taskset` takes them.
fn share_cores(options: &Options) -> Result<(Vec<String>, String)> {
    let (allowed, hosts) = (sched_getaffinity(None)?, options.members as usize);
    let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    let list = |cores: &[usize]| cores.iter().join(",");
    let Some(each) = options.cores.map(usize::from) else { return Ok((vec![list(&all); hosts], list(&all))) };
    ensure!(hosts * each < all.len(), "{} cores leave none for the clients", all.len());
    let (own, rest) = all.split_at(hosts * each);
    Ok((own.chunks(each).map(list).collect(), list(rest)))
}

async fn install(hardware: &Hardware, route: &Route, number: usize, cores: &[String]) -> Result<()> {
    let (ebb, first_port) = (route.ebb(), 12000 + number * PORTS_FOR_A_ROUTE);
    let orchestrator = SocketAddr::from((CONTROL_IP, ORCHESTRATOR_PORT + number as u16));
    let ports = format!("--ports {first_port}-{}", first_port + PORTS_FOR_A_ROUTE - 1);
    ebb.run(&format!("up --hosts none --listen {orchestrator} {ports}")).await?;
    let join =
        format!("agent --join https://{orchestrator} --token-file {ROOT}/control-{number}/token {ports}");
    for (host, cores) in hardware.hosts.iter().zip(cores) {
        let (program, home) = (route.program.display(), host.home());
        let line = format!(
            "-c {cores} {program} --home {home}-{number} {join} --name {} --zone {}",
            host.name, host.zone
        );
        hardware.start(host, Path::new("taskset"), &line)?;
    }
    let joined = async {
        while ebb.ready_hosts().await? < hardware.hosts.len() {
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    timeout(JOIN_WITHIN, joined).await.context("the hosts have not all joined")?
}
