//! The flags of a comparison of routes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use ebb_api::Period;

use crate::machines::command::Ebb;

#[derive(Args)]
pub struct Options {
    /// A release to measure, and on separate machines its installation's home. The others are compared with the first
    /// [default: --ebb]
    #[arg(long = "route", value_name = "NAME=EBB[,HOME]")]
    routes: Vec<Route>,
    /// Also measure the last route through `ebb gateway` on each worker's machine, which needs its program at the same path
    #[arg(long)]
    pub(super) local: bool,
    /// Where the workers of separate machines connect. Without it, machines are made on this one, which needs root
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// How many workers send load
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = value_parser!(u32).range(1..=100))]
    pub(in crate::machines) clients: u32,
    #[arg(long, default_value_t = 15, value_name = "N", value_parser = value_parser!(u32).range(5..=200))]
    pub(in crate::machines) members: u32,
    /// Requests a second for each member, five writes to a read
    #[arg(long, default_value_t = 2000, value_name = "N", value_parser = value_parser!(u64).range(1..=100_000))]
    pub(super) rate: u64,
    /// How many addresses the load comes from. With more than --clients, each worker needs --sources
    #[arg(long, default_value = "18", value_name = "N,...", value_delimiter = ',', value_parser = value_parser!(u32).range(1..=10_000))]
    pub(super) addresses: Vec<u32>,
    /// The most connections that an address has to each node of its map. One is shared by all requests. More are a pool, in
    /// which each carries one request at a time
    #[arg(long, default_value = "1", value_name = "N,...", value_delimiter = ',', value_parser = value_parser!(u32).range(1..=1000))]
    pub(super) connections: Vec<u32>,
    /// How many turns each route gets
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub(super) rounds: u32,
    #[arg(long, default_value = "3s", value_name = "TIME")]
    pub(super) warm_up: Period,
    /// How long a turn is measured
    #[arg(long, default_value = "10s", value_name = "TIME")]
    pub(super) length: Period,
    /// More keys for the spec, such as 'shards: 2048'
    #[arg(long, default_value = "", value_name = "YAML")]
    pub(super) spec: String,
    /// Give each machine that is made here so many cores of its own, and the clients the rest [default: all share all]
    #[arg(long, value_name = "N", conflicts_with = "listen", value_parser = value_parser!(u16).range(1..))]
    pub(in crate::machines) cores: Option<u16>,
    /// The name of the enclosure that this process is in
    #[arg(long, hide = true)]
    pub inside: Option<String>,
}

#[derive(Clone)]
pub struct Route {
    pub(in crate::machines) name: String,
    pub(in crate::machines) program: PathBuf,
    pub(in crate::machines) home: Option<PathBuf>,
}

impl Options {
    pub fn routes(&self, executable: impl FnOnce() -> Result<PathBuf>) -> Result<Vec<Route>> {
        Ok(match self.routes.is_empty() {
            true => vec![Route { name: "default".into(), program: executable()?, home: None }],
            false => self.routes.clone(),
        })
    }
}

impl Route {
    pub(in crate::machines) fn ebb(&self) -> Ebb {
        Ebb { program: self.program.clone(), home: self.home.clone() }
    }
}

impl FromStr for Route {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Route> {
        let (name, rest) = text.split_once('=').context("a route looks like old=/opt/old/ebb")?;
        let (program, home) = rest.split_once(',').map_or((rest, None), |(it, home)| (it, Some(home.into())));
        let program = Path::new(program).canonicalize().with_context(|| format!("cannot find {program}"))?;
        Ok(Route { name: name.into(), program, home })
    }
}
