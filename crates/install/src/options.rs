//! What `ebb up` is asked, and what it reports.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;

use anyhow::{Context, Result};
use ebb_host::{Layout, PortRange};
use serde::Serialize;

/// Each is remembered, so a later `ebb up` needs none of them.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
pub struct UpOptions {
    /// Hosts in each zone, or `none`; adds to those the home has [default: a=3,b=3,c=3,d=3,e=3]
    #[arg(long, value_name = "ZONE=COUNT,...")]
    pub hosts: Option<Layout>,
    /// Where the orchestrator listens, for agents on other machines [default: a free port on loopback]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// The address that this machine's members, gateways and endpoints listen on [default: that of --listen]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_ip)]
    pub advertise: Option<IpAddr>,
    /// The ports that members, gateways and endpoints may take, one each [default: 12000-32767]
    #[arg(long, value_name = "FIRST-LAST")]
    pub ports: Option<PortRange>,
    /// Replicate the orchestrator over 3 or 5 processes on this machine; never fewer than it has [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    pub controllers: Option<usize>,
    /// Make this machine one more controller of the installation at https://HOST:PORT
    #[arg(long, value_name = "URL", requires = "token_file", conflicts_with = "controllers")]
    pub join: Option<String>,
    /// With --join, an admin's token file, such as `token` in that installation's home
    #[arg(long, value_name = "FILE", requires = "join")]
    pub token_file: Option<PathBuf>,
    /// When most controllers are lost for good: go on from this one alone. Not remembered
    #[arg(long)]
    pub recover_controllers: bool,
    /// Start a home whose files are a copy or a backup, without what was written since. Not remembered
    #[arg(long)]
    pub from_copy: bool,
    /// Move a stopped home of an earlier release to this one, with no way back. Repeat it if it is interrupted
    #[arg(long)]
    pub convert: bool,
    /// With --convert, accept what it has listed, by the code that it printed
    #[arg(long, value_name = "CODE", requires = "convert")]
    pub confirm: Vec<String>,
    /// With --convert, neither wait for these hosts nor believe their records
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "convert")]
    pub without: Vec<String>,
    /// Stay in the foreground, as a service does, and start again whatever dies. Not remembered
    #[arg(long, conflicts_with_all = ["recover_controllers", "from_copy", "convert"])]
    pub foreground: bool,
}

impl UpOptions {
    pub(crate) fn has_settings(&self) -> bool {
        let (confirm, without) = Default::default();
        UpOptions { from_copy: false, convert: false, confirm, without, ..self.clone() }
            != UpOptions::default()
    }
}

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct UpReport {
    pub url: String,
    /// This machine's hosts that are ready, and their zones.
    pub hosts: usize,
    pub zones: usize,
    /// What was missing: `orchestrator`, and the names of hosts.
    pub started: Vec<String>,
    pub warnings: Vec<String>,
}

pub(super) fn parse_count(text: &str) -> Result<usize, String> {
    let count = text.trim().parse().ok().filter(|count| [1, 3, 5].contains(count));
    count.ok_or_else(|| "write 1, 3 or 5; an even number survives no more failures than one fewer".into())
}

/// An IP address of this machine, or a name for one.
pub(super) fn parse_ip(text: &str) -> Result<IpAddr, String> {
    let ip = resolve((text, 0)).map_err(|error| format!("{error:#}"))?.ip();
    match UdpSocket::bind((ip, 0)) {
        Ok(_) if !ip.is_unspecified() => Ok(ip),
        _ => Err(format!("{ip} is not one of this machine's addresses")),
    }
}

pub(crate) fn resolve(address: impl ToSocketAddrs) -> Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the name has no address")
}
