//! What each receiver of copies has yet to take, and how much a move must gain.

use std::collections::BTreeMap;

use ebb_protocol::{MemberId, ShardId};

pub(crate) const GAIN_IF_BEGUN: f64 = 1.4;

/// Rates aren't known well enough to go after less.
pub(crate) const LEAST_GAIN_SECONDS: f64 = 0.5;

/// Why a copy stays with its receiver, for the log.
pub(crate) type Refusal = &'static str;

pub(crate) struct Backlog {
    pub bytes: f64,
    /// What the receiver could take now, if it had copies enough.
    pub bytes_per_second: f64,
    pub lag: Lag,
    pub copies: Vec<Pending>,
}

/// How a receiver's end compares with the others'. That decides what may be given up to relieve it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lag {
    Slight,
    /// Worth one of the replica sets that are to spare.
    Behind,
    /// Worth the members' balance too.
    FarBehind,
    /// Far behind, on a machine that is far slower than the median one. Worth any number of sets.
    Slow,
}

#[derive(Clone, Copy)]
pub(crate) struct Pending {
    pub shard: ShardId,
    pub bytes: f64,
    pub bytes_left: f64,
    pub has_begun: bool,
    /// How many other receivers have begun the shard in vain.
    pub false_starts: usize,
    /// Any other move is for its receiver's sake, and would do no good to a member that has its share.
    pub is_from_leaver: bool,
    /// Set if the copy can't move now, whoever would take it.
    pub refusal: Option<Refusal>,
}

impl Backlog {
    pub fn seconds(&self) -> f64 {
        self.bytes / self.bytes_per_second
    }
}

/// What each receiver has yet to take.
pub(crate) struct Backlogs {
    pub by_receiver: BTreeMap<MemberId, Backlog>,
    /// The speed of a copy between machines that have little else to do, in bytes a second.
    pub lone_speed: f64,
    /// The backlogs hold only the copies of a small request, which go ahead of the rest.
    pub is_of_a_small_request: bool,
}
