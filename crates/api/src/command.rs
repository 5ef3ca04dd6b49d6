//! What a person can ask for, and what they are told in reply.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::MemberId;
use serde::{Deserialize, Serialize};

use crate::{ClusterSpec, Manifest, Preview, Serial};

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
        /// See [`crate::Maintenance::run`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        run: Option<String>,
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
        /// It also gives up tokens of `ONCE`. Only release 0.5.0 reads this.
        #[serde(default)]
        loses_tokens: bool,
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
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        take_over: bool,
    },
    /// From a recovery of copied volumes: the cluster's places for backups are its original's.
    DisownBackups {
        cluster: String,
    },
    /// Creates a cluster, and fills it from a backup.
    Restore {
        manifest: Box<Manifest>,
        restore: crate::Restore,
        #[serde(default, skip_serializing_if = "crate::SavedUsers::is_empty")]
        users: crate::SavedUsers,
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
    /// Without the checks for likely mistakes: undoing a scale, a shrink that overloads, and maintenance in too many zones.
    Forced(Box<Command>),
    With {
        command: Box<Command>,
        terms: Terms,
    },
    /// `None` removes a label.
    Label {
        hosts: Vec<String>,
        labels: BTreeMap<String, Option<String>>,
    },
}

/// How a command is meant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Terms {
    /// Its spec is the live one, edited. So it holds no old value by mistake, and brings no file up to date.
    pub is_edit: bool,
    /// Its file has been checked for old values already, as that of a rollout's step was at its admission.
    pub knows_spec: bool,
    /// It is the retirement of a `kubectl drain`. The cordon that came first is part of it, and so ends with it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_drain: bool,
    /// For this change, in place of the spec's.
    pub limits: crate::Limits,
}

impl Command {
    /// If it is to be rolled out.
    pub fn pace(&self) -> Option<crate::RolloutPace> {
        match self {
            Command::Rollout { pace, .. } => Some(*pace),
            Command::Forced(command) | Command::With { command, .. } => command.pace(),
            _ => None,
        }
    }

    /// What is asked for, however it is to be carried out.
    pub fn inner(&self) -> &Command {
        match self {
            Command::Rollout { command, .. } | Command::Forced(command) | Command::With { command, .. } => {
                command.inner()
            }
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
    /// The number of an `ebb backup create`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup: Option<u64>,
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
