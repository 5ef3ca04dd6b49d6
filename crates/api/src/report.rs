//! What commands show: status, previews of a change, and lists. Their JSON is what `-o json` prints.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf};

use ebb_protocol::{ClusterId, EpochNumber, log::Position, store::Ranks};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, ClusterSpec, Config, Harm, Operation, Pod, Role, Rollback, Safety, Stage, State, Volume,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Status {
    pub name: String,
    pub generation: u64,
    /// The store's version that this was computed from.
    pub version: u64,
    #[serde(serialize_with = "crate::object::with_milliseconds")]
    pub observed_at: Timestamp,
    pub state: State,
    pub safety: Safety,
    /// The coordinators answered. If not, `up`, `bytes` and `shards` read as nothing, and `drain` as last known.
    pub database_up: bool,
    pub converged: bool,
    /// It has no shards yet, so it has never taken a write.
    pub creating: bool,
    /// How far the time of day has jumped on several hosts, while shards with deadlines doubt that.
    #[serde(default)]
    pub clock_jump_seconds: i64,
    #[serde(default)]
    pub comparison: ComparisonStatus,
    pub paused: bool,
    /// Stopped, with its volumes kept.
    pub deleted: bool,
    /// Empty once converged.
    pub waiting_on: Vec<String>,
    /// More about those of `waiting_on` that time alone may not cure.
    pub blockers: Vec<Blocker>,
    /// Worth knowing, but no obstacle to converging.
    pub warnings: Vec<String>,
    pub operation: Option<Operation>,
    /// Set while the newest generation is one that undid a failed change.
    pub rollback: Option<Rollback>,
    /// The rollout that has yet to finish with it.
    pub rollout: Option<crate::RolloutTurn>,
    pub desired_members: u32,
    /// Every voter, dead ones too.
    pub coordinators: Vec<String>,
    pub coordinator_health: CoordinatorHealth,
    pub members: Vec<MemberStatus>,
    pub zones: Vec<ZoneStatus>,
    pub shards: ShardCounts,
    pub drain: Drain,
    /// How many more whole zones could be lost now with a copy of every shard and a majority of the coordinators left.
    pub survives_zone_losses: u32,
    /// At the size that was last asked for. `None` while a member is down, or with only 3 zones.
    #[serde(default)]
    pub rebuild: Option<Rebuild>,
    pub free_bytes: u64,
    pub load: Load,
    #[serde(default)]
    pub serving: crate::Serving,
    /// Of the spec's backup.
    pub backup: Option<crate::BackupStatus>,
    pub backup_request: Option<crate::BackupRequest>,
    /// Of that request, while it is open.
    pub requested_backup: Option<crate::BackupStatus>,
    pub restore: Option<crate::RestoreStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ComparisonStatus {
    /// When the last finished comparison of all replicas began.
    pub as_of: Option<Timestamp>,
    pub shards_left: u32,
    pub mismatches: Vec<Mismatch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mismatch {
    pub shard: u32,
    /// Those that agree with no other replica.
    pub members: Vec<String>,
}

impl Status {
    /// The newest spec that a person asked for is met, and nothing is wrong. This is what every kind of `wait` waits for.
    pub fn is_settled(&self) -> bool {
        self.converged && self.rollback.is_none() && !self.is_queued()
    }

    /// A rollout has a change for it, which has yet to start.
    pub fn is_queued(&self) -> bool {
        self.rollout.as_ref().is_some_and(|turn| turn.stage == crate::StepStage::Waiting)
    }

    /// What may need a person comes before what passes by itself.
    pub fn foremost_wait(&self) -> Option<&String> {
        self.blockers.first().map(|blocker| &blocker.cause).or(self.waiting_on.first())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blocker {
    pub cause: String,
    pub harm: Harm,
    pub members: Vec<String>,
    pub shards: Vec<u32>,
    /// A command that would help.
    pub help: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct CoordinatorHealth {
    pub leader: Option<String>,
    pub desired: u32,
    pub up: u32,
    /// Distinct zones that the voters span.
    pub zones: u32,
    pub required_zones: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MemberStatus {
    pub name: String,
    pub host: String,
    pub zone: String,
    pub up: bool,
    /// It is slow, so writes no longer wait for it.
    #[serde(default)]
    pub sidelined: bool,
    /// Its shard data, without its log.
    pub bytes: u64,
    pub free_bytes: u64,
    /// `None` for a member that is staying.
    pub stage: Option<Stage>,
    /// What the running process reports.
    pub config: Option<Config>,
    pub coordinator: bool,
    pub replicas: u32,
    pub primaries: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ZoneStatus {
    pub name: String,
    pub desired: u32,
    pub members: u32,
    pub up: u32,
    pub leaving: u32,
    pub bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ShardCounts {
    pub total: u32,
    pub writable: u32,
    pub fully_replicated: u32,
    /// Shards with 0, 1, 2 and 3 full live copies.
    pub by_copies: [u32; 4],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Drain {
    /// Copied between members since the operation began.
    pub bytes_moved: u64,
    pub bytes_left: u64,
    pub bytes_per_second: u64,
    /// The share of their full number of copies that receivers run, while any do. Clients' latency lowers it.
    pub pace_percent: Option<u8>,
    /// What the members that stay have yet to read back for the proof.
    #[serde(default)]
    pub bytes_to_read_back: u64,
    /// Until the copies and that reading are done, with its hold, and the time for which its window or its objective holds them.
    pub eta_seconds: Option<f64>,
    /// When its window opens, or its hold ends, while it waits for that.
    #[serde(default)]
    pub held_until: Option<Timestamp>,
    /// What the running change keeps to.
    #[serde(default, skip_serializing_if = "crate::Limits::is_empty")]
    pub limits: crate::Limits,
}

/// Client traffic as the members see it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Load {
    pub requests_per_second: u64,
    pub mean_request_micros: u64,
}

/// What a request does to one cluster, according to the real planner.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Preview {
    /// The orchestrator fills in this, `generation` and `effect`.
    pub name: String,
    pub generation: u64,
    pub effect: Effect,
    /// One for each key that differs, such as `members: 90 -> 54`.
    pub changes: Vec<String>,
    /// In the spec that it replaces.
    pub members_before: u32,
    pub leaving: Vec<Leaver>,
    pub joining: Vec<Joiner>,
    /// Leavers that would stay after all.
    pub staying: Vec<String>,
    /// Members that would restart with another config.
    pub restarts: u32,
    pub bytes_to_move: u64,
    #[serde(default)]
    pub bytes_to_read_back: u64,
    pub eta_seconds: Option<f64>,
    /// The part of that time in which its window is closed.
    #[serde(default)]
    pub closed_seconds: f64,
    /// What it will keep to.
    #[serde(default, skip_serializing_if = "crate::Limits::is_empty")]
    pub limits: crate::Limits,
    pub zones: Vec<ZonePreview>,
    /// Those that hold members afterwards, the fullest first.
    pub hosts: Vec<HostPreview>,
    pub coordinators_before: Vec<String>,
    pub coordinators_after: Vec<String>,
    /// `None` for a new cluster.
    #[serde(default)]
    pub tolerance_before: Option<Tolerance>,
    #[serde(default)]
    pub tolerance_after: Option<Tolerance>,
    /// `None` if its load is slight, or unknown.
    #[serde(default)]
    pub load: Option<crate::LoadPreview>,
    pub warnings: Vec<String>,
}

/// What the loss of whole zones would do to a healthy cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Tolerance {
    /// With a copy of every shard and a majority of the coordinators left.
    pub data_survives_zone_losses: u32,
    /// With 3 zones left too.
    pub writes_survive_zone_losses: u32,
    /// `None` if the data is unmeasured, or there are only 3 zones.
    pub rebuild: Option<Rebuild>,
}

/// The rebuilding of a lost zone's copies, for the zone that the others could least afford to lose.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rebuild {
    pub zone: String,
    /// Of the fullest volume or disk afterwards. It may be over 1.
    pub fullness: f64,
    pub fits: bool,
    /// By the spec's `headroom`.
    pub required: bool,
}

/// A rollout as it is admitted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RolloutPreview {
    #[serde(flatten)]
    pub summary: crate::RolloutSummary,
    /// Each at its fullest on the way.
    pub fullest_hosts: Vec<HostPreview>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Effect {
    #[default]
    Unchanged,
    Created,
    Changed,
    /// A deleted cluster starts again on its kept volumes.
    Restored,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leaver {
    pub member: String,
    pub host: String,
    pub zone: String,
    pub bytes: u64,
    pub reason: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Joiner {
    pub member: String,
    pub host: String,
    pub zone: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ZonePreview {
    pub name: String,
    pub members_before: u32,
    pub members_after: u32,
    /// Of its fullest volume or disk. Writes are refused at 1.
    pub fullness_after: f64,
}

/// A host's disk, with the data of all clusters on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HostPreview {
    pub name: String,
    pub zone: String,
    /// The data at which writes are refused.
    pub capacity_bytes: u64,
    pub fullness_before: f64,
    /// Once this change and all others that have been accepted are done.
    pub fullness_after: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardRow {
    pub id: u32,
    /// The first and the last.
    pub slots: [u16; 2],
    pub epoch: u64,
    pub primary: Option<String>,
    pub replicas: Vec<ReplicaRow>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaRow {
    pub member: String,
    pub zone: String,
    pub full: bool,
}

/// What `ebb recover` found, and did unless it was a dry run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Recovery {
    pub dry_run: bool,
    pub shards_at_risk: Vec<ShardAtRisk>,
    pub messages: Vec<String>,
    /// Of a dry run that lists shards. The caller hands it back with the command.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shown: Option<Shown>,
    /// It hasn't finished: members that it left out may serve for this much longer. The caller asks again after that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease_seconds_left: Option<u64>,
}

/// What a person asks of `ebb recover`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct RecoveryRequest {
    pub dry_run: bool,
    /// Members to go on without, by name.
    pub give_up: Vec<String>,
    /// Their machines are off.
    pub switched_off: bool,
    /// The command is refused if it would lose more.
    pub shown: Option<Shown>,
}

/// The loss that a dry run of `ebb recover` showed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    pub cluster: ClusterId,
    pub shards: Vec<ShownShard>,
    /// It has only the shards of which `status` said that they lose nothing, and binds no others.
    #[serde(default, rename = "isPartial", skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ShownShard {
    pub slots: [u16; 2],
    /// The epoch that it was stuck in. In a later one it may have taken more writes.
    pub active: Option<EpochNumber>,
    pub position: Position,
    pub has_holes: bool,
    /// Where it gives up the keys that no copy can read.
    #[serde(default)]
    pub lost: Ranks,
    /// The members whose older values stand in for those keys.
    #[serde(default, skip_serializing_if = "std::collections::BTreeSet::is_empty")]
    pub doubtful: std::collections::BTreeSet<ebb_protocol::MemberId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardAtRisk {
    pub id: u32,
    pub slots: [u16; 2],
    /// What is missing, and which copy it goes on from.
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HostRow {
    pub name: String,
    pub zone: String,
    /// The agent's. `None` once it has stopped reporting, since the number may be another process's by then.
    pub pid: Option<u32>,
    pub ready: bool,
    pub retiring: bool,
    pub maintenance_until: Option<Timestamp>,
    pub cordoned: bool,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    pub version: Option<String>,
    /// The host's members of all clusters, leavers too.
    pub members: u32,
    /// The connections at its gateway. Like the disk's figures, it is `None` while the host doesn't report.
    pub clients: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
    /// Cutting its power now loses no copy that is needed, and meets no write.
    pub safe_to_stop: bool,
    /// Why it isn't.
    pub waiting_on: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PodRow {
    pub name: String,
    pub uid: crate::Uid,
    pub cluster: Option<String>,
    /// `member` or `operator`.
    pub role: String,
    pub host: String,
    pub zone: String,
    pub pid: Option<u32>,
    pub address: Option<SocketAddr>,
    pub volume: Option<String>,
    pub restarts: u32,
    pub last_exit: Option<String>,
    pub version: Option<String>,
}

impl From<&Pod> for PodRow {
    fn from(pod: &Pod) -> Self {
        PodRow {
            name: pod.metadata.name.clone(),
            uid: pod.metadata.uid,
            cluster: pod.cluster().map(Into::into),
            role: if pod.role == Role::Operator { "operator" } else { "member" }.into(),
            host: pod.host.clone(),
            zone: pod.zone.clone(),
            pid: pod.status.pid,
            address: pod.status.address,
            volume: pod.cluster().map(|_| pod.metadata.name.clone()),
            restarts: pod.status.restarts,
            last_exit: pod.status.last_exit.as_ref().map(|exit| exit.message.clone()),
            version: pod.status.version.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeRow {
    pub name: String,
    pub cluster: String,
    pub member: String,
    pub host: String,
    pub zone: String,
    pub path: PathBuf,
    pub size: u64,
}

impl From<&Volume> for VolumeRow {
    fn from(volume: &Volume) -> Self {
        let Volume { metadata, cluster, host, zone, path, size, .. } = volume.clone();
        VolumeRow { member: metadata.name.clone(), name: metadata.name, cluster, host, zone, path, size }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterRow {
    pub name: String,
    pub generation: u64,
    pub spec: ClusterSpec,
    /// Members wanted in each zone, also where the spec leaves that open.
    pub zones: BTreeMap<String, u32>,
    pub paused: bool,
    pub labels: BTreeMap<String, String>,
    pub annotations: BTreeMap<String, String>,
}

impl ClusterRow {
    /// The file that would change nothing.
    pub fn manifest(&self) -> crate::Manifest {
        let mut manifest = crate::Manifest::new(&self.name, self.spec.clone());
        (manifest.metadata.labels, manifest.metadata.annotations) =
            (self.labels.clone(), self.annotations.clone());
        manifest
    }
}

impl From<&Cluster> for ClusterRow {
    fn from(cluster: &Cluster) -> Self {
        ClusterRow {
            name: cluster.name().into(),
            generation: cluster.metadata.generation,
            spec: cluster.spec.clone(),
            zones: cluster.layout.zones.clone(),
            paused: cluster.requests.paused,
            labels: cluster.metadata.labels.clone(),
            annotations: cluster.metadata.annotations.clone(),
        }
    }
}
