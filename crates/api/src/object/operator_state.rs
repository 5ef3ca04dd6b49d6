//! What the operator has decided about a cluster, and must remember when it dies.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{ForgetId, Lineage, MemberId};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Config, Founding, Host};

/// The part of a cluster that only the operator writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct OperatorState {
    /// No member has had this id or a higher one. The orchestrator raises it as volumes are created or adopted,
    /// and never lets it fall.
    pub next_member: MemberId,
    /// The one member that may start the coordinator group, while `initialised` is false.
    pub seed: Option<MemberId>,
    /// The database has existed. The orchestrator never lets this go back to false.
    pub initialised: bool,
    /// `initialised` is only a precaution: the store was lost, and no volume's label says that the database existed.
    pub presumed: bool,
    /// The voters as last observed: where members, `status` and the next operator look first.
    pub coordinators: Vec<MemberId>,
    /// The highest that the coordinators have had. The orchestrator never lets it fall.
    pub lineage: Lineage,
    /// Those that `ebb recover` began through this store, so that no clock orders them.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub recovered_lineages: BTreeSet<Lineage>,
    /// The members of forgotten hosts. The other hosts pass this on, since the coordinators may have no leader to tell.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub given_up: BTreeMap<MemberId, ForgetId>,
    /// Members that have been back since this command gave them up.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub returned: BTreeMap<MemberId, ForgetId>,
    /// Members that this command gave up, and whose hosts have since joined without their volumes. They get no pods yet,
    /// since an empty disk would end the absence before the shards had gone on.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub held_back: BTreeMap<MemberId, ForgetId>,
    /// The members to which every member gives weight in its lease. `ebb recover` can count only on these.
    pub weighed: BTreeSet<MemberId>,
    /// The number of shards as last observed, for requests that come while the database doesn't answer.
    pub shards: usize,
    /// The config that each member's next pod gets.
    pub configs: BTreeMap<MemberId, Config>,
    pub operation: Option<Operation>,
    pub rollback: Option<Rollback>,
    /// The last config that the members ran with. A failed change goes back to it.
    pub settled_config: Option<Config>,
    /// The one that was settled before, in case this one turns out to get members killed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previous_config: Option<Config>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub suspicion: Option<Suspicion>,
    /// [`Operation::usual_micros`] as the labels had it, until the operator has taken up the adopted request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub adopted_micros: Option<u64>,
    pub restart: Option<Restart>,
    /// Leavers that go because of `ebb retire` or `ebb replace`, and so come back if that is undone.
    pub displaced: BTreeSet<MemberId>,
    /// Slow members that the coordinators keep out of the epochs, as last announced in an event.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub sidelined: BTreeSet<MemberId>,
    /// Members that came back with entries that their shards went on without, as announced in an event.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub returned_with_more: BTreeSet<MemberId>,
    /// The bytes a second that a receiver took in the last drain that kept all of them busy, with no cap.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copy_rate: Option<u64>,
    /// `None` once it has shards, or if an earlier release had a part in its creation. Either counts as seated.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub founding: Option<Founding>,
    /// A drain waits for its window, as last announced in an event.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub awaits_window: bool,
    /// Leavers are kept for their hold, as last announced in an event.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub holds_leavers: bool,
    /// Leavers that have been held back. None is proved until its exclusion has been renewed.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub held_leavers: BTreeSet<MemberId>,
    /// The orchestrator sets this, since it has clients' latency.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub throttle: Option<Throttle>,
    /// The orchestrator sets this at `ebb up --from-copy`. It counts only in that copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub continuity: Option<(crate::CopyId, Continuity)>,
}

/// What speaks for a copied store's cluster being the original.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Continuity {
    /// Any of these, if a host that joins still runs it. Each is a pod, its process's id, and when that started.
    Awaited(BTreeSet<(crate::Uid, u32, Timestamp)>),
    Shown,
}

impl Default for OperatorState {
    fn default() -> Self {
        OperatorState {
            next_member: MemberId(1),
            seed: None,
            initialised: false,
            presumed: false,
            coordinators: Vec::new(),
            lineage: 0,
            recovered_lineages: BTreeSet::new(),
            given_up: BTreeMap::new(),
            returned: BTreeMap::new(),
            held_back: BTreeMap::new(),
            weighed: BTreeSet::new(),
            shards: 0,
            configs: BTreeMap::new(),
            operation: None,
            rollback: None,
            settled_config: None,
            previous_config: None,
            suspicion: None,
            adopted_micros: None,
            restart: None,
            displaced: BTreeSet::new(),
            sidelined: BTreeSet::new(),
            returned_with_more: BTreeSet::new(),
            copy_rate: None,
            founding: None,
            awaits_window: false,
            holds_leavers: false,
            held_leavers: BTreeSet::new(),
            throttle: None,
            continuity: None,
        }
    }
}

impl OperatorState {
    /// The `ebb forget` that was given for the member's present absence, if one was.
    pub fn forget_covering(&self, member: MemberId, host: &Host) -> Option<ForgetId> {
        let id = host.forget_id.unwrap_or_default();
        let is_away = host.is_gone() && self.returned.get(&member) != Some(&id);
        is_away.then_some(id).or(self.held_back.get(&member).copied())
    }

    /// What the latency under a config on trial is compared with.
    pub fn usual_micros(&self) -> Option<u64> {
        let running = self.operation.as_ref().filter(|operation| operation.finished_at.is_none());
        self.adopted_micros.or(running.and_then(|operation| operation.usual_micros))
    }

    /// A person takes the present latency as it is.
    pub fn accept_latency(&mut self) {
        self.adopted_micros = None;
        self.operation.iter_mut().for_each(|operation| operation.usual_micros = None);
    }
}

/// How a drain gives way to its objective for latency. Rates are bytes a second for each member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Throttle {
    pub stage: ThrottleStage,
    /// When that stage began.
    pub since: Timestamp,
    pub rate: u64,
    /// Before it was first slowed.
    pub full_rate: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum ThrottleStage {
    Slowed,
    Held,
    /// Holding didn't help, so it goes on at its lowest rate.
    Floor,
}

/// Members with this config have kept being killed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Suspicion {
    pub config: Config,
    pub canary: Option<Canary>,
    /// Earlier canaries, which were killed with the other config too.
    pub uncured: BTreeSet<MemberId>,
}

/// One of those members, which is given the earlier config to see whether that cures it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Canary {
    pub member: MemberId,
    /// The most that any of them had suffered when it was chosen.
    pub kills: super::Kills,
    /// It has outlived those processes, and gets the suspect config again.
    pub is_cured: bool,
}

/// One batch of a rolling restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restart {
    pub members: BTreeSet<MemberId>,
    pub phase: RestartPhase,
    /// When the phase began.
    pub since: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum RestartPhase {
    HandingOff,
    /// They lead no shard, and clients are finding that out.
    Lingering,
    /// Their pods have been replaced.
    Starting,
}

/// The work between a request and the next convergence.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Operation {
    pub id: u64,
    pub what: String,
    pub by: String,
    pub started_at: Timestamp,
    pub finished_at: Option<Timestamp>,
    /// The coordinators' count of bytes copied when it began.
    pub bytes_moved_before: u64,
    /// The number of the newest request that it covers.
    pub request: u64,
    /// Members from this id on were created for it.
    pub first_member: MemberId,
    pub milestone: Option<Milestone>,
    /// The mean time of a client's request just before the newest request that it covers, if there were any, or
    /// before the config that is on trial.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub usual_micros: Option<u64>,
    /// How many members it has given up on each host, as dead or on request. New ones go elsewhere first.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub failures: BTreeMap<String, u32>,
}

/// The most that `status` has shown as moved by one operation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moved {
    /// [`Operation::started_at`].
    pub since: Timestamp,
    pub bytes: u64,
}

/// How far a long drain had come a few seconds ago, for `status` to go by after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Milestone {
    pub at: Timestamp,
    /// The coordinators' count.
    pub bytes_copied: u64,
    pub bytes_left: u64,
    /// Over the last stretch without a restart or a halt. 0 if there has been none.
    pub bytes_per_second: u64,
    /// All members' data.
    pub bytes_stored: u64,
    /// How fast that has grown, over about a minute.
    pub growth_per_second: i64,
    /// How much longer than at that rate the copies in flight were to take.
    pub tail_millis: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Rollback {
    /// The generation that failed.
    pub from_generation: u64,
    /// The generation that undid it.
    pub to_generation: u64,
    pub reason: String,
    pub at: Timestamp,
}
