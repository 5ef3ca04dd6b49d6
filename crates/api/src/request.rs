//! Requests that change the orchestrator's state, and their replies. Each is one transaction: it happens whole
//! before its reply, or not at all. All but reports, which an agent can repeat, are on disk by then.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use ebb_protocol::capacity::Claims;
use ebb_protocol::{ClusterId, MemberId, admin::Proof, capacity::DiskReport};
use serde::{Deserialize, Serialize};

use crate::{
    ClusterSpec, Config, Cursor, Layout, Lease, Manifest, OperatorState, Place, Pod, PodStatus, Preview,
    ProofSummary, RequestRecord, Serial, Stage, Ticket, Uid, VolumeLabel,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// From a person. The server sets `by` to their token's name. With `dry_run` the reply is the same, and nothing is stored.
    User {
        by: String,
        dry_run: bool,
        command: Command,
    },
    /// From an agent, when it starts and after [`crate::ErrorKind::NotJoined`].
    Join(Join),
    /// From an agent, on every change and at least every [`HEARTBEAT`].
    Report(Report),
    /// From a host's gateway, whenever its status differs from the stored one.
    GatewayStatus {
        host: String,
        ip: IpAddr,
        status: crate::GatewayStatus,
    },
    /// From an agent that has a tombstone: is the proof for this folder still fresh? If not, the operator is
    /// asked for another.
    MayDelete {
        host: String,
        volume: Uid,
        /// A yes then lets the folder only be moved aside, so no replica is asked.
        #[serde(default)]
        is_reversible: bool,
    },
    /// From the front process, once it listens for a cluster. Each controller's machine has one, and the first wins:
    /// nothing changes unless the endpoint is still `replaces`.
    SetEndpoint {
        replaces: Option<SocketAddr>,
        cluster: String,
        address: SocketAddr,
    },
    /// Takes the lease at once, with a number above the last and above `floor`. If `pod` is given, it must be the
    /// uid of the operator's present pod.
    AcquireLease {
        pod: Option<Uid>,
        floor: u64,
    },
    /// Lifts the holder's number above `floor`, which it learnt from coordinators that have seen a higher one.
    RaiseLease {
        lease: u64,
        floor: u64,
    },
    Operate(Batch),
    /// From the orchestrator itself, again and again while a rollout is open.
    AdvanceRollouts,
    /// The leader's own, to tell the hosts of the authority's id and of what its files say.
    PublishTrust {
        authority: u64,
        trust: ebb_tls::Trust,
    },
    /// Likewise while an upgrade may yet be rolled back, and whenever somebody asks about it.
    AdvanceUpgrade(Vec<crate::ControllerRow>),
    /// From each controller, agent and gateway, once there has been an upgrade.
    Daemon(Box<crate::DaemonReport>),
    /// From the orchestrator itself, when a cluster's state has changed.
    NoteState {
        cluster: String,
        warning: bool,
        message: String,
    },
    /// From the orchestrator itself, before it shows that figure.
    NoteMoved {
        cluster: String,
        moved: crate::Moved,
    },
    /// From the orchestrator itself, for a call that no transaction of its own records.
    Audit {
        who: String,
        need: crate::Need,
        outcome: crate::AuditOutcome,
    },
    /// From the orchestrator itself. Fails while hosts may know of a request that the store lacks.
    CheckRecords,
    TakeTicket {
        lease: u64,
        cluster: String,
        members: BTreeSet<MemberId>,
    },
    /// Deletes the volumes of `members`, which must be `verified`, and records them as `destroyed`. The proof
    /// must have been asked for after the ticket was taken, and cannot be the one recorded with `verified`.
    /// Fails with [`crate::ErrorKind::Refused`] if the ticket has lapsed; take another and prove again.
    /// For a member whose tombstone [needs a proof](crate::Volume::needs_proof), it only renews the proof.
    Destroy {
        cluster: String,
        members: BTreeSet<MemberId>,
        ticket: Ticket,
        proof: Proof,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// For `User`.
    Outcome(Outcome),
    /// For `AcquireLease` and `RaiseLease`.
    Lease(Lease),
    /// For `TakeTicket`.
    Ticket(Ticket),
    /// For `MayDelete`.
    MayDelete(bool),
    /// For a `Join` that is refused. With `must_stop`, another machine has the name, so no pod may run on this one.
    Contested { why: String, must_stop: bool },
    /// For `AdvanceUpgrade`.
    Upgrade(Option<crate::UpgradeRow>),
    /// For the rest: the store's version afterwards.
    Version(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// All of the manifests or none. A generation of 0 means that the cluster must not exist.
    Apply {
        manifests: Vec<Manifest>,
        if_generation: Option<u64>,
    },
    /// An `Apply` whose sender changed only labels or annotations, and said nothing of the spec.
    Relabel {
        manifest: Box<Manifest>,
        if_generation: Option<u64>,
    },
    Scale {
        cluster: String,
        scale: Scale,
    },
    Replace {
        cluster: String,
        members: Vec<String>,
    },
    Cancel {
        cluster: String,
    },
    Pause {
        cluster: String,
        paused: bool,
    },
    Retire {
        hosts: Vec<String>,
        undo: bool,
    },
    /// A duration of zero ends it.
    Maintenance {
        hosts: Vec<String>,
        duration: Duration,
    },
    Forget {
        hosts: Vec<String>,
    },
    /// The host gets no new member, until a `Retire` with `undo`.
    Cordon {
        host: String,
    },
    /// Has each gateway hand over the clients whose map would now name another.
    SpreadClients {
        clusters: crate::Selection,
    },
    /// The reply waits until the agents of all ready hosts have killed the processes.
    DeletePods {
        pods: PodSelection,
        new_addresses: bool,
    },
    /// Adds a warning to a cluster's events.
    Note {
        cluster: String,
        reason: String,
        message: String,
    },
    /// From `ebb recover`, before it goes on without what these members may hold: see [`crate::Volume::is_kept`].
    KeepVolumes {
        cluster: String,
        members: BTreeSet<MemberId>,
        /// And any volume that the store has yet to learn of.
        unknown: bool,
    },
    /// From `ebb recover`: the coordinators have started again in this lineage, so earlier ones count no more.
    RaiseLineage {
        cluster: String,
        lineage: ebb_protocol::Lineage,
    },
    /// From `ebb recover`: these members were proved to be spare, but their copies may be needed after all.
    Recall {
        cluster: String,
        members: BTreeSet<MemberId>,
    },
    /// Keeps the volumes, unless `destroy_data` repeats the cluster's name.
    DeleteCluster {
        cluster: String,
        destroy_data: Option<String>,
    },
    /// By default to where its spec says.
    BackUp {
        cluster: String,
        to: Option<String>,
    },
    /// Creates a cluster, and fills it from a backup.
    Restore {
        manifest: Box<Manifest>,
        restore: crate::Restore,
    },
    /// For all of the clusters or none.
    Each {
        clusters: crate::Selection,
        action: crate::Action,
    },
    /// Carries out an `Apply`, a `Retire` or the scaling or rebalancing of `Each` cluster a few clusters at a time.
    Rollout {
        command: Box<Command>,
        pace: crate::RolloutPace,
    },
    Upgrade(crate::UpgradeCommand),
    Token(crate::TokenCommand),
    User {
        cluster: String,
        user: String,
        change: crate::UserChange,
    },
    /// Without the checks for likely mistakes: undoing a scale, and maintenance in too many zones.
    Forced(Box<Command>),
}

impl Command {
    /// If it is to be rolled out.
    pub fn pace(&self) -> Option<crate::RolloutPace> {
        match self {
            Command::Rollout { pace, .. } => Some(*pace),
            Command::Forced(command) => command.pace(),
            _ => None,
        }
    }

    /// What is asked for, however it is to be carried out.
    pub fn inner(&self) -> &Command {
        match self {
            Command::Rollout { command, .. } | Command::Forced(command) => command.inner(),
            plain => plain,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    pub members: u32,
    pub zones: Option<BTreeMap<String, u32>>,
    pub coordinator_zones: Option<u32>,
    pub drain_rate: Option<crate::DrainRate>,
    pub volume_size: Option<crate::Size>,
    pub if_generation: Option<u64>,
}

impl Scale {
    /// The spec that it asks for, before any choice of zones.
    pub fn applied_to(&self, spec: &ClusterSpec) -> ClusterSpec {
        ClusterSpec {
            members: self.members,
            zones: self.zones.clone(),
            coordinator_zones: self.coordinator_zones.or(spec.coordinator_zones),
            drain_rate: self.drain_rate.unwrap_or(spec.drain_rate),
            volume_size: self.volume_size.unwrap_or(spec.volume_size),
            ..spec.clone()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PodSelection {
    /// The operator's too.
    All,
    Named(Vec<String>),
}

/// What a command did, or with a dry run would do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Outcome {
    pub dry_run: bool,
    /// One for each cluster that the planner judged.
    pub clusters: Vec<Preview>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollout: Option<Box<crate::RolloutPreview>>,
    /// The hosts that a change of size leaves with no volume.
    pub freed_hosts: Vec<String>,
    /// Sentences to print, such as `deleted 16 pods` or `nothing is running on payments`.
    pub messages: Vec<String>,
    /// Sentences for stderr, such as a host that could not be reached.
    pub warnings: Vec<String>,
    /// Why the request may not outlive the store, though it has taken effect. The command then fails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved: Option<String>,
    /// A new token, or a URL with a new password.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<String>,
    /// What the keepers must save before it is acknowledged. `None` if the store may have missed a request.
    #[serde(skip)]
    pub serial: Option<Serial>,
}

/// How often an agent reports when nothing changes.
pub const HEARTBEAT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub host: String,
    pub zone: String,
    pub ip: IpAddr,
    pub pid: u32,
    pub version: String,
    pub volume_root: PathBuf,
    /// See [`Place::fingerprint`].
    pub fingerprint: String,
    /// Where its labels say that the volumes were before, if no process runs from there on this machine.
    pub vacated: BTreeSet<PathBuf>,
    /// A person has said that the machine which had this name is off for good.
    pub takes_over: bool,
    /// Its copy of the record of requests.
    pub records: Vec<RequestRecord>,
    /// They were copied or put back, so they may lack requests that this host has saved.
    #[serde(default)]
    pub records_may_be_old: bool,
    /// Every volume on its disk. Those that the store lacks are adopted.
    pub volumes: Vec<VolumeLabel>,
    /// The clusters whose folders it has deleted because a person destroyed them.
    pub destroyed: BTreeSet<ClusterId>,
    /// The volumes that it has removed because their members left.
    #[serde(default)]
    pub removed: BTreeSet<Uid>,
    /// The pods it is running. Those on adopted volumes are adopted too, so that they keep running.
    pub pods: Vec<Pod>,
    /// Of the certificate that it showed. The server fills this in.
    #[serde(skip)]
    pub generation: Option<u64>,
}

impl Join {
    /// A host on loopback, with nothing on it.
    pub fn new(host: &str, zone: &str) -> Self {
        Join {
            host: host.into(),
            zone: zone.into(),
            ip: std::net::Ipv4Addr::LOCALHOST.into(),
            pid: 1,
            version: ebb_protocol::format::build().version.into(),
            volume_root: format!("/{host}").into(),
            fingerprint: String::new(),
            vacated: BTreeSet::new(),
            takes_over: false,
            generation: None,
            records: Vec::new(),
            records_may_be_old: false,
            volumes: Vec::new(),
            destroyed: BTreeSet::new(),
            removed: BTreeSet::new(),
            pods: Vec::new(),
        }
    }

    pub fn place(&self) -> Place {
        Place { ip: self.ip, volume_root: self.volume_root.clone(), fingerprint: self.fingerprint.clone() }
    }
}

/// Only what changed need be listed; an empty report is a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub host: String,
    /// As in its `Join`.
    pub fingerprint: String,
    /// The agent has killed the process of every pod that was deleted up to this point of its watch.
    pub applied: Cursor,
    /// The highest serial in its copy of the record of requests, which is on disk.
    pub saved: Serial,
    pub pods: Vec<PodReport>,
    pub disk: Option<DiskReport>,
    /// Tombstones whose folders are gone.
    pub removed: Vec<Uid>,
}

/// Ignored if the pod of that name now has another uid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PodReport {
    pub name: String,
    pub uid: Uid,
    pub status: PodStatus,
}

/// The operator's writes to one cluster, applied in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub lease: u64,
    pub cluster: String,
    pub cluster_id: ClusterId,
    /// The cluster's `resource_version` when the writes were planned. It changes with every user request that
    /// concerns the cluster or any host, and with every write but those of pods and events. Only a batch of pod and
    /// event writes may leave it out.
    pub if_version: Option<u64>,
    pub writes: Vec<Write>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Write {
    SetState(Box<OperatorState>),
    /// `member` must be at least `next_member` as it was before the batch.
    CreateVolume {
        member: MemberId,
        host: String,
    },
    ResizeVolume {
        member: MemberId,
        size: u64,
    },
    /// On the member's volume. Does nothing if the pod exists.
    CreatePod {
        member: MemberId,
        config: Config,
    },
    /// Its process is killed. Does nothing if there is no such pod.
    DeletePod {
        member: MemberId,
    },
    /// Appends to the ledger. The stage must follow the member's last ([`Stage::may_follow`]), and cannot be
    /// `destroyed`, which only [`Request::Destroy`] writes.
    Record {
        member: MemberId,
        stage: Stage,
        operation: u64,
        by: String,
        reason: String,
        proof: Option<ProofSummary>,
    },
    /// Makes this the spec, as a new generation, and sets `state.rollback`.
    RollBack {
        spec: ClusterSpec,
        layout: Layout,
        reason: String,
    },
    /// The cluster has converged: clears `requests.origin` and `requests.claims`.
    Finish,
    /// Every member that the coordinators know has its volume again: clears `requests.adopted`.
    ConfirmAdoption,
    FinishBackup {
        number: u64,
        outcome: crate::BackupOutcome,
    },
    FinishRestore,
    /// See [`crate::Volume::is_kept`].
    KeepVolume {
        member: MemberId,
    },
    /// The coordinators have heard of a request that neither the store nor any host has: pauses the cluster.
    HoldForLostRequest {
        number: u64,
    },
    Event {
        warning: bool,
        reason: String,
        message: String,
    },
}

/// What the planner makes of a request that it accepts. The orchestrator stores it, as a new generation if the
/// spec or layout differs.
#[derive(Clone, Debug, PartialEq)]
pub struct Admission {
    pub spec: ClusterSpec,
    pub layout: Layout,
    /// The new value of `requests.replace`.
    pub replace: BTreeSet<MemberId>,
    pub claims: Claims,
    pub preview: Preview,
}
