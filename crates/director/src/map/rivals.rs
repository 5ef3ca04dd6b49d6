//! Notices data from a recovery that this map's own recovery knew nothing of.
//!
//! Only clocks order two such recoveries, and both may have taken writes. So when they meet, a person chooses.

use std::collections::BTreeSet;

use ebb_protocol::lineage::{self, Count};
use ebb_protocol::{EpochNumber, Lineage};

use super::{ClusterMap, shards};
use crate::command::Outcome;

impl ClusterMap {
    /// Records the lineages that the map descends from, at a restart of the quorum. Its founder may have heard of a
    /// `parent` that its log doesn't show.
    pub(super) fn note_ancestors(&mut self, parent: Lineage) {
        let own = BTreeSet::from_iter(self.records().map(shards::latest_epoch).map(lineage::count_of));
        self.known_counts.get_or_insert_default().extend(own.into_iter().chain(lineage::counts_in(parent)));
    }

    /// Notes the recoveries that one store made in turn. They count only if no other restart has prevailed since.
    pub fn note_earlier_recoveries(&mut self, parent: Lineage, earlier: &BTreeSet<Lineage>) {
        if earlier.last() == Some(&parent) {
            self.known_counts
                .get_or_insert_default()
                .extend(earlier.iter().copied().flat_map(lineage::counts_in));
        }
    }

    /// Whether the epoch is from an earlier restart by force that this map has never been shown.
    pub(crate) fn is_unheard_of(&self, epoch: EpochNumber) -> bool {
        let count = lineage::count_of(epoch);
        epoch < self.epoch_floor
            && !lineage::counts_in(0).contains(&count)
            && self.known_counts.as_ref().is_some_and(|known| !known.contains(&count))
    }

    /// What is shown before any shard has been decided takes part in the decision, and so is no rival.
    pub(super) fn hear_of(&mut self, count: Count, outcome: &mut Outcome) {
        let is_news = self.known_counts.as_mut().is_some_and(|known| known.insert(count));
        if is_news && self.has_decided_shards() {
            self.forget_shards(outcome);
            self.rival = Some(count);
        }
    }

    pub(crate) fn has_decided_shards(&self) -> bool {
        self.records().any(|record| record.active.is_some() || record.proposed.is_some())
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::MemberId;
    use ebb_protocol::admin::Inventory;
    use ebb_protocol::map::{Epoch, Forced, Proposal};

    use super::*;
    use crate::command::{Command, Step};

    const PARENT: Lineage = 100 << 32;
    const OTHER: EpochNumber = 504 << 32;

    fn restarted() -> ClusterMap {
        let mut map = ClusterMap::default();
        map.restart(PARENT, Inventory { shards: 1, lineage: 900 << 32, ..Inventory::default() });
        map
    }

    fn decide(map: &mut ClusterMap) {
        let epoch = Epoch { number: map.epoch_floor, primary: MemberId(1), replicas: Vec::new() };
        map.shards[0].record.proposed = Some(Proposal { epoch, forced: Forced::No });
    }

    fn show(map: &mut ClusterMap, epoch: EpochNumber) {
        map.apply(Command { id: 0, steps: vec![Step::HeardOf(lineage::count_of(epoch))] });
    }

    #[test]
    fn data_of_an_unknown_recovery_stops_the_shards_once() {
        let mut map = restarted();
        decide(&mut map);
        let own = map.epoch_floor;
        let epochs = [7, PARENT + (4 << 32), own, OTHER];
        assert_eq!(epochs.map(|it| map.is_unheard_of(it)), [false, false, false, true]);

        show(&mut map, OTHER);
        assert!(!map.has_decided_shards() && map.rival.is_some());
        assert_eq!(epochs.map(|it| map.is_unheard_of(it)), [false; 4]);

        decide(&mut map);
        show(&mut map, OTHER);
        assert!(map.has_decided_shards());
    }

    #[test]
    fn a_resumed_quorum_takes_none_of_the_maps_own_eras_for_a_rival() {
        let mut map = restarted();
        decide(&mut map);
        let eras = [0, 1, 2].map(|era| map.epoch_floor + (era << 32));
        map.shards[0].record.proposed.as_mut().unwrap().epoch.number = eras[2];
        map.resume(lineage::after(900 << 32, 0), &[].into());
        assert_eq!(eras.map(|it| map.is_unheard_of(it)), [false; 3]);
        assert!(map.is_unheard_of(OTHER));
    }

    #[test]
    fn a_recovery_takes_no_resumption_in_its_log_for_a_rival() {
        let mut map = ClusterMap::default();
        let epochs = [16, 32].map(|count| {
            map.resume(count << 32, &[].into());
            map.epoch_floor
        });
        map.restart(32 << 32, Inventory { shards: 1, lineage: 900 << 32, ..Inventory::default() });
        assert_eq!(epochs.map(|it| map.is_unheard_of(it)), [false; 2]);
    }

    #[test]
    fn the_stores_own_recoveries_are_no_rivals_unless_another_has_prevailed() {
        let mut map = restarted();
        map.note_earlier_recoveries(PARENT, &[PARENT / 2].into());
        assert!(map.is_unheard_of(PARENT / 2));
        map.note_earlier_recoveries(PARENT, &[PARENT / 2, PARENT].into());
        assert!(!map.is_unheard_of(PARENT / 2) && map.is_unheard_of(PARENT / 4));
    }

    /// An open bug. Only the lost logs and a lost store said that the parent's recovery went on from this one.
    #[test]
    #[should_panic = "an ancestor passes for a rival"]
    fn a_recovery_from_no_log_takes_no_earlier_recovery_for_a_rival() {
        assert!(!restarted().is_unheard_of(PARENT / 2), "an ancestor passes for a rival");
    }

    #[test]
    fn data_that_a_recovery_was_shown_is_no_rival() {
        let mut map = restarted();
        show(&mut map, OTHER);
        decide(&mut map);
        assert!(!map.is_unheard_of(OTHER) && map.rival.is_none());
    }
}
