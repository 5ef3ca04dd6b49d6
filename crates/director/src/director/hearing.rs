//! A new leader begins by doubting its map, which may have come back on old disks, and hears what members know.
//!
//! | Once it has heard | It lets a shard go on from |
//! | --- | --- |
//! | Most of the weight | A replica whose high-water mark shows that it is current |
//! | [Enough](ClusterMap::is_borne_out_by), and has recorded their commits | Replicas whose hosts have rebooted |

use std::collections::BTreeSet;

use ebb_protocol::MemberId;

use super::Director;
use crate::ClusterMap;

/// How many of the coordinators' disks may be old.
const OLD_VOTERS: usize = 2;

#[derive(Default)]
pub(super) struct Hearing {
    /// The members that have reported their commits to this leader.
    pub heard: BTreeSet<MemberId>,
    /// Some shard has had a proposal, or is about to.
    pub is_needed: bool,
    is_over: bool,
}

impl ClusterMap {
    /// Whether any majority that served under a later map has a member among these, besides the old coordinators.
    pub(crate) fn is_borne_out_by(&self, is_heard: impl Fn(MemberId) -> bool) -> bool {
        let weights = self.weights();
        let unheard: u64 = weights.members().filter(|it| !is_heard(*it)).map(|it| weights.of(it)).sum();
        let mut voters =
            Vec::from_iter(self.voters.iter().filter(|it| is_heard(**it)).map(|it| weights.of(*it)));
        voters.sort_unstable();
        unheard == 0 || !weights.is_over_half(unheard + voters.iter().rev().take(OLD_VOTERS).sum::<u64>())
    }
}

impl Director {
    pub(super) fn review_hearing(&mut self, map: &ClusterMap) {
        let roster = &mut self.facts.roster;
        if !roster.has_met_most && map.unconfirmed.is_none() {
            let weights = map.weights();
            roster.has_met_most = weights.most(|member| self.met.contains(&member)) || weights.is_empty();
            // A shard that is at rest may be due a new primary.
            self.dirty.extend(map.records().map(|it| it.id).take_while(|_| roster.has_met_most));
        }
        if !(roster.has_heard_enough || self.hearing.is_over)
            && self.hearing.is_needed
            && roster.has_met_most
            && roster.registration_deadline().is_none()
            && map.is_borne_out_by(|member| self.hearing.heard.contains(&member))
        {
            self.hearing.is_over = true;
            self.proposer.record_hearing();
        }
    }

    pub(super) fn on_hearing_recorded(&mut self, map: &ClusterMap) {
        self.facts.roster.has_heard_enough = true;
        map.records().filter(|it| it.proposed.is_some()).for_each(|it| self.publisher.note_record(it.id));
    }
}
