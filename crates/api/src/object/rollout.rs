//! A change to many clusters, made a few at a time.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{ClusterId, MemberId};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Metadata, Revision};
use crate::{ClusterSpec, Manifest, Period, Resize, Retirement};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Rollout {
    pub metadata: Metadata,
    /// Rises with each rollout, and is part of its name.
    pub number: u64,
    /// Such as `scale to 54 members`.
    pub what: String,
    pub by: String,
    pub pace: RolloutPace,
    /// In the order in which they start.
    pub steps: Vec<RolloutStep>,
    /// While this is set, no step starts.
    pub halt: Option<Halt>,
    /// A person has paused it, so no step starts or ends.
    #[serde(default)]
    pub paused: bool,
    /// Each step's change gets these.
    #[serde(default, skip_serializing_if = "crate::Limits::is_empty")]
    pub limits: crate::Limits,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RolloutPace {
    /// How many clusters may be changing or soaking.
    pub at_once: u32,
    /// How long a cluster must be well after its change, before another takes its place.
    pub soak: Period,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Halt {
    pub cluster: String,
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RolloutStep {
    pub cluster: String,
    pub change: StepChange,
    /// The cluster as it was when the rollout was admitted. `None` if it wasn't running.
    pub before: Option<Admitted>,
    pub stage: StepStage,
    /// A person has asked for something else while it waited.
    #[serde(default)]
    pub is_overtaken: bool,
    /// The [number](crate::Requests::number) of its cluster's last request that was made where this step was known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_request: Option<u64>,
    /// Members that a person has asked to replace since its change began, which its cancel doesn't call back.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub replaced_since: BTreeSet<MemberId>,
    /// The rollout's pause has paused its cluster, and no person has since.
    #[serde(default)]
    pub holds_cluster: bool,
    /// The generation that its change began from.
    #[serde(default)]
    pub origin: Option<Revision>,
    /// The generation that its change made, which a cancel expects.
    #[serde(default)]
    pub made: Option<Revision>,
    pub started_at: Option<Timestamp>,
    /// The mean time of a request just before the change, if there were any.
    pub usual_micros: Option<u64>,
    /// The cluster was refusing writes for lack of room then.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_full: bool,
    /// What it was expected to move.
    pub bytes: u64,
    pub bytes_left: u64,
    /// How long the change takes: estimated at first, then foreseen from its progress, and at last measured.
    pub seconds: f64,
    /// Of the change or, while it soaks, of the soak.
    pub seconds_left: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Admitted {
    pub id: ClusterId,
    pub generation: u64,
    pub spec: ClusterSpec,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    #[serde(default)]
    pub annotations: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum StepChange {
    Apply(Box<Manifest>),
    Scale(Resize),
    /// Leave these retiring hosts.
    Vacate(Vec<String>),
    Rebalance,
    /// Restart the members with the program that the latest upgrade goes to.
    Upgrade,
    /// Return to this, as it was before a finished change.
    Undo(Box<Revision>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum StepStage {
    Waiting,
    Changing,
    Soaking,
    Done,
    /// Cancelled, but it keeps its place while its change is undone.
    Undoing,
    /// Cancelled.
    Dropped,
    /// It gave way to a later request.
    Skipped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum RolloutState {
    Running,
    Paused,
    Halted,
    Done,
    /// It is over, and some of its steps were cancelled.
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RolloutSummary {
    pub name: String,
    pub what: String,
    pub by: String,
    pub started_at: Timestamp,
    pub state: RolloutState,
    /// Why it is halted or paused, or done without some clusters.
    pub reason: Option<String>,
    #[serde(flatten)]
    pub pace: RolloutPace,
    pub total: u32,
    pub done: u32,
    pub bytes_left: u64,
    /// `None` unless it is running.
    pub eta_seconds: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutRow {
    #[serde(flatten)]
    pub summary: RolloutSummary,
    pub clusters: Vec<StepRow>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepRow {
    pub name: String,
    pub stage: StepStage,
}

/// A cluster's place in a rollout that has yet to finish with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutTurn {
    #[serde(flatten)]
    pub rollout: RolloutSummary,
    pub stage: StepStage,
    /// The retiring hosts that its step is to leave.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaves: Vec<String>,
}

impl StepChange {
    /// The retiring hosts that the cluster leaves in this step.
    pub fn leaves(&self) -> &[String] {
        match self {
            StepChange::Vacate(hosts) => hosts,
            StepChange::Scale(resize) => resize.retired_hosts(),
            _ => &[],
        }
    }

    /// The step has no more say in whether the cluster leaves these.
    pub fn forget_hosts(&mut self, hosts: &[String]) {
        if let StepChange::Vacate(planned)
        | StepChange::Scale(Resize { retire: Some(Retirement::Hosts(planned)), .. }) = self
        {
            planned.retain(|host| !hosts.contains(host));
        }
    }
}

impl StepStage {
    pub fn is_open(self) -> bool {
        !matches!(self, StepStage::Done | StepStage::Dropped | StepStage::Skipped)
    }

    /// It takes up one of the rollout's `at_once` places.
    pub fn is_active(self) -> bool {
        matches!(self, StepStage::Changing | StepStage::Soaking | StepStage::Undoing)
    }
}

impl RolloutStep {
    pub fn turn(&self, rollout: RolloutSummary) -> RolloutTurn {
        RolloutTurn { rollout, stage: self.stage, leaves: self.change.leaves().to_vec() }
    }
}

impl Rollout {
    pub fn name(&self) -> &str {
        &self.metadata.name
    }

    pub fn open_steps(&self) -> impl Iterator<Item = &RolloutStep> {
        self.steps.iter().filter(|step| step.stage.is_open())
    }

    pub fn is_open(&self) -> bool {
        self.open_steps().next().is_some()
    }

    pub fn count(&self, stage: StepStage) -> usize {
        self.steps.iter().filter(|step| step.stage == stage).count()
    }

    /// `paused` is one of its open steps' clusters that is paused, if there is any.
    pub fn summary(&self, paused: Option<&str>) -> RolloutSummary {
        let skipped = self.steps.iter().filter(|step| step.stage == StepStage::Skipped);
        let skipped = Some(crate::words::list(skipped.map(|step| &step.cluster)))
            .filter(|_| self.count(StepStage::Skipped) > 0)
            .map(|names| format!("later requests stand for {names}"));
        let (state, reason) = match (&self.halt, paused) {
            _ if !self.is_open() && self.count(StepStage::Dropped) > 0 => (RolloutState::Cancelled, None),
            _ if !self.is_open() => (RolloutState::Done, skipped),
            (Some(Halt { cluster, reason }), _) => {
                (RolloutState::Halted, Some(format!("{cluster}: {reason}")))
            }
            _ if self.paused => (RolloutState::Paused, Some(format!("until `ebb resume {}`", self.name()))),
            (None, Some(cluster)) => (RolloutState::Paused, Some(format!("{cluster} is paused"))),
            (None, None) => (RolloutState::Running, None),
        };
        RolloutSummary {
            name: self.name().into(),
            what: self.what.clone(),
            by: self.by.clone(),
            started_at: self.metadata.creation_timestamp,
            state,
            reason,
            pace: self.pace,
            total: self.steps.len() as u32,
            done: self.count(StepStage::Done) as u32,
            bytes_left: self.open_steps().map(|step| step.bytes_left).sum(),
            eta_seconds: (state == RolloutState::Running).then(|| self.seconds_left()),
        }
    }

    /// Plays the rest through: each waiting step takes the place that is free first.
    fn seconds_left(&self) -> f64 {
        let soak = self.pace.soak.0.as_secs_f64();
        let (mut free_at, mut end) = (Vec::new(), 0.0f64);
        for step in self.steps.iter().filter(|step| step.stage.is_active()) {
            let is_changing = step.stage == StepStage::Changing;
            free_at.push(step.seconds_left + if is_changing { soak } else { 0.0 });
            end = end.max(if is_changing { step.seconds_left } else { 0.0 });
        }
        free_at.resize((self.pace.at_once as usize).min(self.steps.len()).max(free_at.len()), 0.0);
        for step in self.steps.iter().filter(|step| step.stage == StepStage::Waiting) {
            let first = free_at.iter_mut().min_by(|a, b| a.total_cmp(b)).expect("a rollout has a place");
            *first += self.expected_seconds(step);
            end = end.max(*first);
            *first += soak;
        }
        end
    }

    /// Steps that have started tell more than the estimate at admission did.
    fn expected_seconds(&self, step: &RolloutStep) -> f64 {
        let is_cancelled = |step: &RolloutStep| matches!(step.stage, StepStage::Undoing | StepStage::Dropped);
        let started = || self.steps.iter().filter(|it| it.started_at.is_some() && !is_cancelled(it));
        // A hold is as long for any amount of data.
        let hold = self.limits.hold.map_or(0.0, |hold| hold.0.as_secs_f64());
        let hold_of = |step: &RolloutStep| if step.seconds >= hold { hold } else { 0.0 };
        let seconds: f64 = started().map(|it| it.seconds - hold_of(it)).sum();
        match (started().count(), started().map(|it| it.bytes).sum::<u64>()) {
            (0, _) => step.seconds,
            (count, 0) => (seconds / count as f64).max(step.seconds),
            (_, bytes) => seconds * step.bytes as f64 / bytes as f64 + hold_of(step),
        }
    }
}
