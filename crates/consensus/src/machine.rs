//! What a quorum replicates.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{DiskId, ForgetId, Lineage, MemberId};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A member that has just answered a node which has no leader.
pub struct Respondent {
    pub has_log: bool,
    pub disk: Option<DiskId>,
    /// The latest of the machine that its host was sent, for a machine that has versions.
    pub version: u64,
}

/// The default is the state of a node that has had no snapshot yet.
pub trait Machine: Default {
    /// Stored with postcard, so a change to it needs a versioned decode.
    type Command: Serialize + DeserializeOwned;
    type Outcome;

    /// The command that restarts a lost quorum, for the log of a node that waits.
    const LAST_RESORT: &'static str = "ebb recover";

    /// Must give the same result on every node.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// A snapshot, which is never empty.
    fn encode(&self) -> Vec<u8>;

    fn decode(bytes: &[u8]) -> Option<Self>;

    /// The voters that the leader steers toward. With `None` it keeps the present ones.
    fn voter_target(&self) -> Option<&BTreeSet<MemberId>>;

    /// Everyone who could be a voter. A sole voter with no high-water mark asks them all for a later quorum.
    fn members(&self) -> BTreeSet<MemberId>;

    /// Those who may show that this state is old. The quorum resumes from it only once each has answered, or is given up.
    /// `listed` is everyone that the host has heard of.
    fn witnesses(&self, _listed: &BTreeSet<MemberId>) -> BTreeSet<MemberId> {
        BTreeSet::new()
    }

    /// Whether the answers so far allow going on from this state, which may lack the last commits.
    fn may_resume(&self, _respondents: &BTreeMap<MemberId, Respondent>) -> bool {
        false
    }

    /// If so, that command no longer gives the member up.
    fn has_returned_since(&self, _member: MemberId, _forget: ForgetId) -> bool {
        false
    }

    fn resume(&mut self, _lineage: Lineage, _given_up: &BTreeMap<MemberId, ForgetId>) {}

    /// A sole voter doesn't wait for such a member before it seats the others.
    fn is_given_up(&self, _member: MemberId) -> bool {
        false
    }

    /// Called on every node, in the log's order, when the membership changes.
    fn set_quorum(&mut self, _voters: BTreeSet<MemberId>, _learners: BTreeSet<MemberId>) {}

    /// Whether the member is about to be stopped, and so should give up the lead.
    fn rests(&self, _member: MemberId) -> bool {
        false
    }

    /// How many more heartbeats a new leader may miss while it takes up its work.
    fn extra_silent_ticks(&self) -> u32 {
        0
    }
}
