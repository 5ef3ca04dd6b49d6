//! Which members may have their sessions carried by another, because they can't reach the leader themselves.
//!
//! Such a member passes for a sound one, and would be offered seats and copies that can't reach it. So it is let in only
//! while the shards can't have three zones without its own. Otherwise it is down, and is replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::{COPIES, MemberId, Time};

use super::Director;
use crate::roster::{Liveness, Presence};
use crate::{ClusterMap, SessionId};

/// When a cut ends, a zone's members find the direct way one after another.
const TIME_TO_GO_DIRECT: Duration = Duration::from_secs(5);

/// The relayed sessions, each with when it was last needed.
pub(super) type Relays = BTreeMap<SessionId, Time>;

impl Director {
    pub(super) fn is_needlessly_relayed(
        &self,
        map: &ClusterMap,
        session: SessionId,
        member: MemberId,
    ) -> bool {
        self.relays.contains_key(&session) && !self.is_needed(member, &self.zones_in_reach(map, Some(member)))
    }

    pub(super) fn review_relays(&mut self, map: &ClusterMap) {
        if self.relays.is_empty() {
            return;
        }
        let zones = self.zones_in_reach(map, None);
        for (session, needed_at) in self.relays.clone() {
            let Some(&member) = self.sessions.get(&session) else { continue };
            if self.is_needed(member, &zones) {
                self.relays.insert(session, self.facts.now);
            } else if self.facts.now >= needed_at + TIME_TO_GO_DIRECT
                && self.facts.roster.session(member).is_some_and(|it| it.id == session)
            {
                self.end_session(member, "it can't reach the leader, and others can take its place");
            }
        }
    }

    fn is_needed(&self, member: MemberId, zones_in_reach: &BTreeSet<usize>) -> bool {
        zones_in_reach.len() < COPIES && self.facts.roster.is(member, |it| !zones_in_reach.contains(&it.zone))
    }

    /// The zones with a member that could hold replicas, and has a direct session or may be about to.
    fn zones_in_reach(&self, map: &ClusterMap, apart_from: Option<MemberId>) -> BTreeSet<usize> {
        let counts = |(id, it): &(&MemberId, &Presence)| {
            Some(**id) != apart_from
                && it.liveness != Liveness::Down
                && it.standing != Standing::Retired
                && !map.is_proved(**id)
                && it.session.as_ref().is_none_or(|session| !self.relays.contains_key(&session.id))
        };
        self.facts.roster.members.iter().filter(counts).map(|(_, it)| it.zone).collect()
    }
}
