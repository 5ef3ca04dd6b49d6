//! Requests for several clusters at once.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterSpec, DrainRate, Error, Objects, Result, Rollout, RolloutRow, RolloutStep, RolloutSummary, Scale,
    Size, StepRow,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Selection {
    /// In this order. A rollout's name stands for the clusters that it has yet to finish with.
    Named(Vec<String>),
    All,
    /// Terms of `KEY=VALUE`, `KEY!=VALUE`, `KEY` and `!KEY`, with commas between them. All must hold.
    Labelled(String),
}

/// A term that isn't understood is an error, since ignoring it would select too much.
pub fn selects(selector: &str, labels: &BTreeMap<String, String>) -> Result<bool> {
    let holds = |term: &str| {
        let (key, value, wanted) = match (term.split_once("!="), term.split_once('='), term.strip_prefix('!'))
        {
            (Some((key, value)), ..) => (key, Some(value), false),
            (_, Some((key, value)), _) => (key, Some(value.trim_start_matches('=')), true),
            (_, _, Some(key)) => (key, None, false),
            _ => (term, None, true),
        };
        if key.trim().is_empty() || key.trim().contains([' ', '(', ')', '!']) {
            let forms = "KEY=VALUE, KEY!=VALUE, KEY or !KEY";
            return Err(Error::invalid(format!("cannot select by {term:?}; write {forms}")));
        }
        let found = labels.get(key.trim()).is_some_and(|has| value.is_none_or(|value| has == value.trim()));
        Ok(found == wanted)
    };
    selector.split(',').map(str::trim).try_fold(true, |all, term| Ok(holds(term)? && all))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Scale(Resize),
    /// Moves members from crowded hosts to emptier ones, and then spreads the clients.
    Rebalance,
    Cancel,
    Pause,
    Resume,
    /// Reverses a finished rollout, or each cluster's change of this number, or else its latest.
    Undo {
        change: Option<u64>,
    },
}

/// A [`Scale`] that may leave the size as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Resize {
    pub members: Option<u32>,
    pub zones: Option<BTreeMap<String, u32>>,
    pub coordinator_zones: Option<u32>,
    pub drain_rate: Option<DrainRate>,
    pub volume_size: Option<Size>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retire: Option<Retirement>,
    /// See [`crate::Snapshot::hosts_to_free`]. The orchestrator chooses them, for all the clusters together.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts_to_free: Vec<String>,
}

/// The hosts that are retired together with a change of size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Retirement {
    /// The hosts that the shrink empties.
    Auto,
    Hosts(Vec<String>),
}

impl From<Scale> for Resize {
    fn from(Scale { members, zones, coordinator_zones, drain_rate, volume_size, .. }: Scale) -> Self {
        Resize {
            members: Some(members),
            zones,
            coordinator_zones,
            drain_rate,
            volume_size,
            ..Resize::default()
        }
    }
}

impl Resize {
    /// The number of members that it asks for, if it does.
    pub fn size(&self) -> Option<u32> {
        self.members.or_else(|| Some(self.zones.as_ref()?.values().copied().fold(0, u32::saturating_add)))
    }

    pub fn retired_hosts(&self) -> &[String] {
        if let Some(Retirement::Hosts(hosts)) = &self.retire { hosts } else { &[] }
    }

    pub fn of(&self, spec: &ClusterSpec) -> Scale {
        let Resize { zones, coordinator_zones, drain_rate, volume_size, .. } = self.clone();
        Scale {
            members: self.size().unwrap_or(spec.members),
            zones,
            coordinator_zones,
            drain_rate,
            volume_size,
            if_generation: None,
        }
    }
}

impl Objects {
    /// The rollout that has yet to finish with this cluster. There is one at most.
    pub fn step_of(&self, cluster: &str) -> Option<(&Rollout, &RolloutStep)> {
        let mut rollouts = self.rollouts.values();
        rollouts
            .find_map(|rollout| Some((rollout, rollout.open_steps().find(|step| step.cluster == cluster)?)))
    }

    pub fn summary_of(&self, rollout: &Rollout) -> RolloutSummary {
        let is_paused = |name: &&str| self.clusters.get(*name).is_some_and(|cluster| cluster.requests.paused);
        rollout.summary(rollout.open_steps().map(|step| step.cluster.as_str()).find(is_paused))
    }

    /// Oldest first.
    pub fn rollout_rows(&self) -> Vec<RolloutRow> {
        let mut rollouts = Vec::from_iter(self.rollouts.values());
        rollouts.sort_by_key(|rollout| rollout.number);
        let step = |step: &RolloutStep| StepRow { name: step.cluster.clone(), stage: step.stage };
        let row =
            |it| RolloutRow { summary: self.summary_of(it), clusters: it.steps.iter().map(step).collect() };
        rollouts.into_iter().map(row).collect()
    }
}
