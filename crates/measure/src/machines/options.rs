//! The flags of a run on separate machines.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Args;
use ebb_api::{Period, Size};
use ebb_check::Workload;

use super::clients;

const BULK_VALUE_BYTES: usize = 8 << 10;

#[derive(Args)]
pub struct Options {
    /// Where the workers connect. They are sent the cluster's password in the clear
    #[arg(long, value_name = "IP:PORT")]
    pub(super) listen: SocketAddr,
    /// How many workers send load
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) clients: u32,
    #[arg(long, default_value_t = 90, value_name = "N")]
    pub(super) members: u32,
    #[arg(long, default_value_t = 54, value_name = "N")]
    pub(super) to: u32,
    /// Each member's share of the 8 KiB values that are written first
    #[arg(long, default_value = "9GB", value_name = "SIZE")]
    pub(super) data: Size,
    /// Each member's share of the 256 B values that the load works on
    #[arg(long, default_value = "128MB", value_name = "SIZE")]
    hot_data: Size,
    /// Writes a second. A fifth as many reads are added
    #[arg(long, default_value_t = 150_000, value_name = "N")]
    pub(super) rate: u64,
    /// Connections to each node of a map, over all workers, used in turn. 0 dials only as many as the rate needs, one at a time
    #[arg(long, default_value_t = 300, value_name = "N")]
    connections: u32,
    /// Give each worker a pool of up to this many instead, in which each carries one request at a time
    #[arg(long, value_name = "N", conflicts_with = "connections", value_parser = clap::value_parser!(u32).range(2..=10_000))]
    pool: Option<u32>,
    /// Send all requests through an `ebb gateway` on each worker's machine. It needs EBB_HOME, and the program at the same path there
    #[arg(long)]
    pub(super) local: bool,
    /// How long latency is measured before the shrink
    #[arg(long, default_value = "15s", value_name = "TIME")]
    pub(super) before: Period,
    /// More keys for the spec, such as 'shards: 2048'
    #[arg(long, default_value = "", value_name = "YAML")]
    pub(super) spec: String,
    /// Don't delete the pods at half the bytes
    #[arg(long)]
    pub(super) no_deletion: bool,
    /// Then grow back to the first size
    #[arg(long)]
    pub(super) grow: bool,
    /// Then wait for you to take machines away, and time the repair of their copies
    #[arg(long, conflicts_with = "plain_copy")]
    pub(super) repair: bool,
    /// Then copy this much into each survivor's host from the leavers', with no Ebb. Each needs a worker
    #[arg(long, value_name = "SIZE")]
    pub(super) plain_copy: Option<Size>,
    /// Give up on a shrink after this long
    #[arg(long, default_value = "10m", value_name = "TIME")]
    pub(super) timeout: Period,
    /// Keep every sample and window in this JSON file
    #[arg(long, value_name = "FILE")]
    pub(super) record: Option<PathBuf>,
}

impl Options {
    /// One worker's share of the bulk data, and of the load.
    pub(super) fn workloads(&self) -> [Workload; 2] {
        let share = |Size(each)| each * u64::from(self.members) / 3 / u64::from(self.clients);
        let bulk = Workload { value_bytes: BULK_VALUE_BYTES, threads: Some(2), ..Workload::default() };
        let in_turn = (self.connections > 0).then(|| self.connections.div_ceil(self.clients));
        let load = Workload {
            connections: self.pool.or(in_turn).map(|count| count as usize),
            is_pooled: self.pool.is_some(),
            ..clients::share_of_load(self.rate, self.clients)
        };
        [bulk.with_data(share(self.data)), load.with_data(share(self.hot_data))]
    }
}
