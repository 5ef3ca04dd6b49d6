//! What the demo observed, from which its checks and figures are made.

use anyhow::Result;
use ebb_api::{PodRow, Record, ShardRow, Status, VolumeRow};
use jiff::Timestamp;

use super::costs::Costs;
use crate::lab::Lab;

pub const NAME: &str = "demo";

/// Everything observed, from which the figures and the checks are worked out.
pub struct Evidence {
    pub create_seconds: f64,
    pub preload_seconds: f64,
    pub before: State,
    pub after: State,
    /// The reason given for refusing an impossible request, if it was refused and nothing changed.
    pub refusal: Option<String>,
    /// This and the other times below count from the start of the load.
    pub requested_at: f64,
    pub requested_by_the_clock: Timestamp,
    pub shrink_seconds: f64,
    /// Before the shrink, and during it.
    pub costs: [Costs; 2],
    pub samples: Vec<Sample>,
    pub deletion: Option<Deletion>,
    pub zone_lost_at: Option<f64>,
    pub switch_off: SwitchOff,
    pub ledger: Vec<Record>,
    /// Folders of members that have left, which were still there when the cluster had converged.
    pub folders_left: usize,
    pub load: ebb_check::Report,
}

pub struct State {
    pub status: Status,
    pub pods: Vec<PodRow>,
    pub volumes: Vec<VolumeRow>,
    pub shards: Vec<ShardRow>,
}

/// One look at a database that is up.
#[derive(Clone, Default)]
pub struct Sample {
    pub at: f64,
    pub bytes_moved: u64,
    pub bytes_left: u64,
    pub bytes_to_read_back: u64,
    pub pace_percent: Option<u8>,
    pub coordinators: Vec<String>,
    pub coordinator_zones: usize,
}

pub struct Deletion {
    pub at: f64,
    /// The last look before it.
    pub sample: Sample,
    /// The ledger just after it.
    pub ledger: Vec<Record>,
    pub writable_seconds: f64,
    pub last_pod_started_seconds: f64,
}

/// The hosts that the shrink emptied, and the load's counts before they were retired and after they were off.
pub struct SwitchOff {
    pub hosts: Vec<String>,
    pub before: ebb_check::Counts,
    pub after: ebb_check::Counts,
}

impl State {
    pub(super) async fn of(lab: &Lab) -> Result<State> {
        let client = &lab.client;
        let (status, pods, volumes, shards) =
            tokio::try_join!(client.status(NAME), client.pods(), client.volumes(), client.shards(NAME))?;
        Ok(State { status, pods, volumes, shards })
    }
}
