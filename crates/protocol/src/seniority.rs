//! The order in which a cluster's members are expected to stay through shrinks.
//!
//! Placement forms its cells of neighbours in this order, so a shrink that takes the most junior members takes whole
//! replica sets. It is only an expectation: a person, a failure or a full disk may choose other leavers.

use std::collections::{BTreeMap, BTreeSet};

use crate::MemberId;
use crate::admin::MemberSpec;

/// Takes from each zone's queue in turn, in proportion to its length, so that every first part of the result has the
/// zones' proportions. Every zone has a turn before any has a second, and the zone with the least first item wins ties.
pub fn interleave<T: Copy + Ord, Z: Ord>(items: impl IntoIterator<Item = (Z, T)>) -> Vec<T> {
    let mut zones = BTreeMap::<Z, Vec<T>>::new();
    items.into_iter().for_each(|(zone, item)| zones.entry(zone).or_default().push(item));
    let mut turns = Vec::new();
    for mut queue in zones.into_values() {
        queue.sort_unstable();
        let due =
            |place: usize| if place == 0 { 0 } else { ((2 * place as u64 + 1) << 32) / queue.len() as u64 };
        turns.extend(queue.iter().enumerate().map(|(place, item)| (due(place), queue[0], *item)));
    }
    turns.sort_unstable();
    turns.into_iter().map(|(.., item)| item).collect()
}

/// The most senior first. Within a zone, those are the oldest.
pub fn order<'a>(members: impl IntoIterator<Item = &'a MemberSpec>) -> Vec<MemberId> {
    interleave(members.into_iter().map(|member| (&member.zone, member.id)))
}

/// How many of so many members the usual shrink keeps.
pub fn usual_size(members: usize) -> usize {
    (members * 3).div_ceil(5)
}

/// The members that would stay in a shrink to `size`, or else in the usual one.
pub fn usual_stayers<'a>(
    members: impl IntoIterator<Item = &'a MemberSpec>,
    size: Option<usize>,
) -> BTreeSet<MemberId> {
    let order = order(members);
    let size = size.unwrap_or(usual_size(order.len()));
    order.into_iter().take(size).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds members zone by zone, as the operator does.
    fn grown(mut members: Vec<MemberSpec>, counts: &[usize]) -> Vec<MemberSpec> {
        for zone in ('a'..).zip(counts).flat_map(|(zone, count)| vec![zone.to_string(); *count]) {
            let id = MemberId(members.len() as u32 + 1);
            members.push(MemberSpec { id, zone, host: String::new(), capacity_bytes: 0 });
        }
        members
    }

    #[test]
    fn the_usual_stayers_have_the_zones_proportions() {
        for (counts, kept) in [([18; 5], [11, 11, 11, 11, 10]), ([30, 20, 20, 10, 10], [18, 12, 12, 6, 6])] {
            let members = grown(Vec::new(), &counts);
            let stayers = usual_stayers(&members, None);
            let count =
                |zone| members.iter().filter(|it| it.zone == zone && stayers.contains(&it.id)).count();
            assert_eq!(["a", "b", "c", "d", "e"].map(count), kept);
        }
    }

    #[test]
    fn those_who_joined_for_a_season_are_the_ones_to_leave_after_it() {
        let before = grown(Vec::new(), &[11, 11, 11, 11, 10]);
        let after = grown(before.clone(), &[7, 7, 7, 7, 8]);
        assert_eq!(order(&after)[..54], order(&before));
    }
}
