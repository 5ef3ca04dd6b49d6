//! Telling which of two copies of an object is the later one, without a clock.

use std::{cmp::Ordering, collections::BTreeMap};

use serde::{Deserialize, Serialize};

use super::Uid;

/// A version vector: how many edits each run of the orchestrator has made.
///
/// A plain counter would not do, because a store that was put back uses the same numbers again. Two histories
/// are unordered if each has an edit that the other lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct History(BTreeMap<Uid, u64>);

impl History {
    pub fn note_edit(&mut self, run: Uid) {
        *self.0.entry(run).or_default() += 1;
    }

    /// For a request that changes nothing. It must still outrank the edits that an old store has missed.
    pub fn reaffirm(&mut self, run: Uid) {
        self.0.entry(run).or_insert(1);
    }

    pub fn merge(&mut self, other: &History) {
        for (&run, &edits) in &other.0 {
            let own = self.0.entry(run).or_default();
            *own = edits.max(*own);
        }
    }

    fn includes(&self, other: &History) -> bool {
        other.0.iter().all(|(run, edits)| self.0.get(run).is_some_and(|own| own >= edits))
    }
}

impl PartialOrd for History {
    fn partial_cmp(&self, other: &History) -> Option<Ordering> {
        match (self.includes(other), other.includes(self)) {
            (true, true) => Some(Ordering::Equal),
            (true, false) => Some(Ordering::Greater),
            (false, true) => Some(Ordering::Less),
            (false, false) => None,
        }
    }
}
