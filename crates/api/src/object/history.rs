//! The changes that a cluster has been through, which `ebb history` lists and `ebb undo` reverses.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::Revision;
use crate::Objects;

/// One operation, with every request that joined it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PastChange {
    /// Of its first request.
    pub number: u64,
    pub last_request: u64,
    /// What they asked for, in order.
    pub what: Vec<String>,
    pub by: String,
    pub rollout: Option<String>,
    pub started_at: Timestamp,
    pub finished_at: Option<Timestamp>,
    /// `None` for a creation or a restore.
    pub before: Option<Revision>,
    pub after: Revision,
    /// The retiring hosts that it left, unless somebody has taken them back since.
    pub retired: BTreeSet<String>,
}

impl PastChange {
    pub const CANCEL: &str = "cancel";

    pub fn kept_its_spec(&self) -> bool {
        self.before.as_ref().is_some_and(|before| before.is_like(&self.after))
    }

    /// It left nothing behind.
    pub fn was_cancelled(&self) -> bool {
        self.what.last().is_some_and(|it| it == Self::CANCEL)
            && self.kept_its_spec()
            && self.retired.is_empty()
    }
}

impl Objects {
    /// Oldest first.
    pub fn history_of(&self, cluster: &str) -> &[PastChange] {
        self.histories.get(cluster).map_or(&[], Vec::as_slice)
    }

    /// The clusters that an undo of this cluster or rollout concerns, each with its change if the history has that.
    pub fn changes_to_undo<'a>(
        &'a self,
        name: &'a str,
        number: Option<u64>,
    ) -> Vec<(&'a str, Option<&'a PastChange>)> {
        let Some(rollout) = self.rollouts.get(name).filter(|_| !self.clusters.contains_key(name)) else {
            return vec![(
                name,
                self.history_of(name).iter().rfind(|it| number.is_none_or(|number| it.number == number)),
            )];
        };
        let changed =
            rollout.steps.iter().filter(|step| step.stage == super::StepStage::Done && step.made.is_some());
        let change =
            |cluster| self.history_of(cluster).iter().rfind(|it| it.rollout.as_deref() == Some(name));
        changed.map(|step| (step.cluster.as_str(), change(&step.cluster))).collect()
    }
}

/// A line of `ebb history`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ChangeRow {
    pub cluster: String,
    pub number: u64,
    pub what: String,
    pub by: String,
    pub rollout: Option<String>,
    pub started_at: Timestamp,
    pub finished_at: Option<Timestamp>,
    /// One for each key that differs, such as `members: 90 -> 54`.
    pub changes: Vec<String>,
    pub retired_hosts: BTreeSet<String>,
    /// Why `ebb undo` can't reverse it. The undo must still pass the checks of any request.
    pub not_undoable: Option<String>,
}
