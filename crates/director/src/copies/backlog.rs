//! What each receiver of copies has yet to take, and how much a move must gain.

use std::collections::BTreeMap;

use ebb_protocol::{MemberId, ShardId};

pub(crate) const GAIN_IF_BEGUN: f64 = 1.4;

/// Rates aren't known well enough to go after less.
pub(crate) const LEAST_GAIN_SECONDS: f64 = 0.5;

pub(crate) struct Backlog {
    pub bytes: f64,
    pub bytes_per_second: f64,
    pub best_bytes_per_second: f64,
    pub is_far_behind: bool,
    /// The copies that could go to another receiver.
    pub copies: Vec<Pending>,
}

#[derive(Clone, Copy)]
pub(crate) struct Pending {
    pub shard: ShardId,
    pub bytes: f64,
    pub bytes_left: f64,
    pub has_begun: bool,
    /// Any other move is for its receiver's sake, and would do no good to a member that has its share.
    pub is_from_leaver: bool,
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
