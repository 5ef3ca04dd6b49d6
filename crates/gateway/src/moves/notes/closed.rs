//! The keys that connections were watching when they were closed in good order.
//!
//! That is how a program ends, and also how a proxy drops a client. A transaction that may be such a client's takes these
//! watches over. So it runs if none of their keys has changed, which is right whoever sent it.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::Time;
use ebb_resp::KeyState;
use serde::{Deserialize, Serialize};

use super::{Loss, RETURNED_WITHIN};

/// A loss whose keys are past any of these limits stops a transaction whether or not they have changed.
const MOST_BYTES_OF_ONE: usize = 1 << 10;
const MOST_KEPT: usize = 1 << 15;
const MOST_TAKEN_OVER: usize = 1 << 10;

/// The watches of some losses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftKeys {
    /// By their numbers.
    pub(super) losses: BTreeSet<u64>,
    pub(super) states: BTreeSet<KeyState>,
}

/// By the numbers of their losses, which rise with time. Each is with when it is forgotten.
#[derive(Default)]
pub(super) struct ClosedWatches(BTreeMap<u64, (Vec<KeyState>, Time)>);

impl ClosedWatches {
    pub fn add(&mut self, loss: u64, states: Vec<KeyState>, now: Time) {
        self.prune(now);
        if states.iter().map(KeyState::bytes).sum::<usize>() <= MOST_BYTES_OF_ONE && self.0.len() < MOST_KEPT
        {
            self.0.insert(loss, (states, now + RETURNED_WITHIN));
        }
    }

    pub fn prune(&mut self, now: Time) {
        while let Some(oldest) = self.0.first_entry().filter(|it| it.get().1 <= now) {
            oldest.remove();
        }
    }

    pub fn of(&self, losses: &[Loss]) -> LeftKeys {
        let mut left = LeftKeys::default();
        for (number, (states, _)) in losses.iter().filter_map(|loss| self.0.get_key_value(&loss.number)) {
            if left.states.len() < MOST_TAKEN_OVER {
                left.losses.insert(*number);
                left.states.extend(states.iter().cloned());
            }
        }
        left
    }
}
