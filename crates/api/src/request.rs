//! Requests that change the orchestrator's state, and their replies. Each is one transaction: it happens whole
//! before its reply, or not at all. All but reports, which an agent can repeat, are on disk by then.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ebb_protocol::admin::Proof;
use ebb_protocol::capacity::Claims;
use ebb_protocol::{ClusterId, MemberId};
use serde::{Deserialize, Serialize};

use crate::agent_report::{Join, Report};
use crate::command::{Command, Outcome};
use crate::{
    ClusterSpec, Config, Layout, OperatorLease, OperatorState, Preview, ProofSummary, Stage, Ticket, Uid,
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
    /// From the orchestrator itself, once every port has saved this version of a cluster's users.
    NoteUsersSaved {
        cluster: String,
        version: u64,
    },
    /// From the orchestrator itself, before it shows what a recovery would lose.
    NoteShown {
        cluster: String,
        shown: Option<crate::Shown>,
    },
    /// From the orchestrator itself, for a call that no transaction of its own records.
    Audit {
        who: String,
        need: crate::Need,
        outcome: crate::AuditOutcome,
    },
    /// From the orchestrator itself. Fails while hosts may know of a request that the store lacks.
    CheckRecords,
    /// From the orchestrator itself, after `ebb up --from-copy`.
    BeginCopy(crate::Copied),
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
    /// From `ebb up --convert`. Answered with an `Outcome`.
    Convert(crate::Conversion),
    /// From the orchestrator itself, every few seconds, by cluster.
    Review(std::collections::BTreeMap<String, crate::Measured>),
    /// From the orchestrator itself, before a join that rests on the shared token and comes from this address, which
    /// the store doesn't know as that host's. Succeeds only if the join may follow.
    #[serde(skip)]
    ShowStranger(Join, std::net::IpAddr),
    /// From the orchestrator itself, for what only a controller's set-aside log has.
    #[serde(skip)]
    KeepSalvage {
        /// All that has ever been salvaged of each, oldest first.
        ledgers: Vec<(ClusterId, Vec<crate::Record>)>,
        audit: Vec<crate::SeriesTail>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// For `User`.
    Outcome(Outcome),
    /// For `AcquireLease` and `RaiseLease`.
    Lease(OperatorLease),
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

/// How often an agent reports when nothing changes.
pub const HEARTBEAT: Duration = Duration::from_secs(1);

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
        spec: Box<ClusterSpec>,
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
    /// See [`crate::BackupPlaces`].
    BeginBackup {
        to: String,
        lineages: std::collections::BTreeSet<ebb_protocol::Lineage>,
    },
    /// Changes nothing, and is refused unless the spec's `keep` can be relied on.
    PruneBackup,
    /// Alone in its batch. Changes nothing, and fails unless the cluster's destruction is saved.
    AbandonRestore,
    FinishRestore,
    /// See [`crate::Volume::is_kept`].
    KeepVolume {
        member: MemberId,
    },
    /// Cancels the removal of a member that the cluster can't serve without, even if it is `verified`. From format 2.
    Recall {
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
    /// Alone in its batch. Changes nothing, and fails unless the keepers have saved the cluster's [`crate::Founding`].
    CheckFounding,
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
