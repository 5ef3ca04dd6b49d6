//! Clients' latency and the busiest host's work, by several routes in turn on the same machines.
//!
//! A route is a release with its own installation. Each has a cluster, which is idle while the others have the load.

mod figures;
mod options;

use std::time::Duration;

use anyhow::Result;
use ebb::output::note;
use ebb_check::{Pace, Workload};
use itertools::iproduct;
use tokio::time::sleep;

use self::figures::Turn;
pub use self::options::{Options, Route};
use super::command::{Ebb, NAME};
use super::crowd::{Crowd, LocalGateway};
use super::messages::Request;
use super::workers::Workers;
use super::{clients, gauge};
use crate::Figure;

/// Over all addresses.
const KEYS: u64 = 200_000;
const COUNTERS: u64 = 2000;
/// Stock clients load maps seldom, and a crowd's logins would be a load of their own.
const RELOAD_MAP_EVERY: Duration = Duration::from_secs(30);
/// How many times the first route's latency the others may have.
const TARGET: f64 = 2.0;
const LOCAL_TARGET: f64 = 1.2;

/// How the load reaches a route's cluster.
struct Way {
    name: String,
    ebb: Ebb,
    gateway: Option<LocalGateway>,
}

/// On machines whose hosts have joined each route's orchestrator.
pub async fn run(options: &Options, routes: &[Route], listen: std::net::SocketAddr) -> Result<Vec<Figure>> {
    let mut workers = Workers::gather(listen, options.clients).await?;
    alternate(options, routes, &mut workers).await
}

pub(super) async fn alternate(
    options: &Options,
    routes: &[Route],
    workers: &mut Workers,
) -> Result<Vec<Figure>> {
    for route in routes {
        note(&format!("Creating a cluster for the route {}", route.name));
        route.ebb().create(&format!("members: {}, {}", options.members, options.spec)).await?;
    }
    let mut ways =
        Vec::from_iter(routes.iter().map(|it| Way { name: it.name.clone(), ebb: it.ebb(), gateway: None }));
    if let Some(route) = routes.last().filter(|_| options.local) {
        let (name, gateway) =
            (format!("{} locally", route.name), Some(LocalGateway::of(&route.ebb()).await?));
        ways.push(Way { name, ebb: route.ebb(), gateway });
    }
    let mut figures = Vec::new();
    for (&addresses, &connections) in iproduct!(&options.addresses, &options.connections) {
        let shape = format!("{addresses} x {connections}");
        let mut turns = Vec::from_iter(ways.iter().map(|_| Vec::new()));
        for round in 0..options.rounds {
            for (way, turns) in ways.iter().zip(&mut turns) {
                let load = options.load(addresses, connections, round);
                let turn = take_turn(way, workers, options, addresses, load).await?;
                note(&format!("{shape}, {}: {turn}", way.name));
                turns.push(turn);
            }
        }
        for (number, (way, own)) in ways.iter().zip(&turns).enumerate() {
            let name = format!("{shape}, {}", way.name);
            figures.extend(figures::of_route(&name, own));
            let target = if way.gateway.is_some() { LOCAL_TARGET } else { TARGET };
            figures.extend(
                (number > 0).then(|| figures::of_ratios(&name, own, &turns[0], target)).into_iter().flatten(),
            );
        }
    }
    for route in routes {
        route.ebb().run(&format!("delete cluster {NAME} --destroy-data {NAME}")).await?;
    }
    Ok(figures)
}

impl Options {
    /// One address's share.
    fn load(&self, addresses: u32, connections: u32, round: u32) -> Workload {
        let share = |all: u64| (all / u64::from(addresses)).max(1);
        Workload {
            keys: share(KEYS),
            counters: share(COUNTERS),
            pace: Pace::Open { rate: share(self.rate * u64::from(self.members)) },
            connections: Some(connections as usize),
            is_pooled: connections > 1,
            threads: Some(1),
            seed: u64::from(round) << 32,
            reload_map_every: RELOAD_MAP_EVERY,
            ..Workload::default()
        }
    }
}

async fn take_turn(
    Way { ebb, gateway, .. }: &Way,
    workers: &mut Workers,
    options: &Options,
    addresses: u32,
    load: Workload,
) -> Result<Turn> {
    let (url, count) = (ebb.endpoint().await?, u64::from(options.clients));
    let crowd = |worker: u64| {
        let addresses = (u64::from(addresses) + count - 1 - worker) / count;
        let load = Workload { seed: load.seed + (worker << 16), ..load.clone() };
        Request::Connect(
            Crowd { url: url.clone(), addresses: addresses as u32, gateway: gateway.clone(), load }.into(),
        )
    };
    workers.ask_clients(crowd).await?;
    workers.tell_clients(Request::Start("warm-up".into())).await?;
    sleep(options.warm_up.0).await;
    workers.tell_clients(Request::Phase("measured".into())).await?;
    let before = gauge::read_all(workers).await?;
    sleep(options.length.0).await;
    let work = gauge::read_all(workers).await?.since(&before);
    workers.tell_clients(Request::Phase("after".into())).await?;
    let sidelined = ebb.status().await?.members.iter().filter(|member| member.sidelined).count();
    let results = clients::finish(workers).await?;
    clients::check(&results)?;
    Ok(Turn::of(&results, &work, sidelined))
}
