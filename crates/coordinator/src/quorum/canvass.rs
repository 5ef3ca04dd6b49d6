//! Which members a leader compares lineages with.
//!
//! The quorums before and after a forced restart may share no voter, and a member keeps its session for as long as its
//! leader speaks. So every leader calls on the members that have no session with it, in turn. A later quorum takes them
//! from an earlier one that way, and an earlier one learns that its time is over.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_director::{ClusterMap, SessionId};
use ebb_protocol::guard::Guard;
use ebb_protocol::{MemberId, Time};

const ROUND_EVERY: Duration = Duration::from_millis(500);
/// Just after an election nobody has a session, and the leader has enough to do.
const CALLS_IN_A_ROUND: usize = 16;

#[derive(Default)]
pub(super) struct Canvass {
    pub sessions: BTreeMap<SessionId, MemberId>,
    next_round: Time,
    last_called: MemberId,
}

impl Canvass {
    pub fn due(&mut self, now: Time, map: &ClusterMap, leader: MemberId) -> Vec<MemberId> {
        if now < self.next_round || !Guard::LineagesAreCompared.holds() {
            return Vec::new();
        }
        let present = BTreeSet::from_iter(self.sessions.values().copied().chain([leader]));
        let mut absent = Vec::from_iter(map.member_ids().filter(|member| !present.contains(member)));
        absent.sort_by_key(|member| *member <= self.last_called);
        absent.truncate(CALLS_IN_A_ROUND);
        (self.next_round, self.last_called) = (now + ROUND_EVERY, absent.last().copied().unwrap_or_default());
        absent
    }
}
