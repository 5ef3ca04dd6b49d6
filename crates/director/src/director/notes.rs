//! Has members sync their notes of the map's version before an epoch of too few replicas answers.
//!
//! Such an epoch shows writes that were in flight, and is on two disks at most. If one of those is dead and the other old,
//! only these notes keep the quorum from [restarting unaided](crate::ClusterMap::may_restart_unaided) without it.

use std::cmp::Reverse;

use ebb_protocol::control::Order;

use super::Director;
use crate::{Action, ClusterMap};

impl Director {
    pub(super) fn gather_notes(&mut self, map: &ClusterMap) {
        let (wanted, roster) = (self.version_to_note, &mut self.facts.roster);
        if roster.noted_by_most >= wanted {
            return;
        }
        let (weights, mut notes) = (map.weights_of_notes(), Vec::new());
        for (member, presence) in &mut roster.members {
            let Some(session) = &mut presence.session else { continue };
            if std::mem::replace(&mut session.asked_to_note, wanted) < wanted {
                self.actions.push(Action::Send { session: session.id, order: Order::NoteVersion(wanted) });
            }
            notes.push((session.noted, weights.of(*member)));
        }
        notes.sort_by_key(|(version, _)| Reverse(*version));
        let mut total = 0;
        let by_most = notes.into_iter().find_map(|(version, weight)| {
            total += weight;
            weights.is_over_half(total).then_some(version)
        });
        if let Some(version) = by_most.filter(|version| *version > roster.noted_by_most) {
            let news = std::mem::replace(&mut roster.noted_by_most, version) + 1..=version;
            let freed = map.records().filter(|it| news.contains(&self.facts.known(it.id).version_to_note));
            freed.for_each(|record| self.publisher.note_record(record.id));
        }
    }
}
