//! Finds a lossy link. TCP hides most losses, and the rest are rare stalls on one connection or another, which
//! a single window can neither tell from bad luck nor pin on either end.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::waits::{RETRANSMISSION, STALLS_REMEMBERED};

use crate::roster::Roster;
use crate::slowness::{Delays, Links, WINDOW};

/// Somewhat less than [`RETRANSMISSION`].
pub(crate) const STALL: Duration = Duration::from_millis(150);
/// A lossy member stalls in this many times as many windows as the others, and this many more: fewer on trial.
const OFTEN_BY: u32 = 3;
const LEAST_EXCESS: [u32; 2] = [4, 1];

pub(crate) fn is_far_more_often(stalled_in: Duration, others: Duration, is_on_trial: bool) -> bool {
    stalled_in >= others * OFTEN_BY + WINDOW * LEAST_EXCESS[usize::from(is_on_trial)]
}

#[derive(Default)]
pub(crate) struct Stalls {
    /// The longest wait on each link that stalled, newest window first.
    windows: VecDeque<Links>,
    held_up: Delays,
}

/// For each member, the windows in which it stalled, added up.
#[derive(Default)]
pub(crate) struct Tally {
    pub all: Delays,
    /// Without its worst partner, since a single bad link is neither end's fault. On trial there is no such excuse.
    pub charges: Delays,
}

impl Tally {
    /// What the member's stalls add to a mean window's typical wait.
    pub fn mean_delay(&self, member: MemberId) -> Duration {
        let share = self.all[&member].div_duration_f64(STALLS_REMEMBERED);
        RETRANSMISSION.mul_f64(RETRANSMISSION.div_duration_f64(WINDOW) * share)
    }
}

impl Stalls {
    /// `held_up` is how long members waited for themselves. That explains a stall in the window before or after
    /// too, as the two ends of a link report at different moments.
    pub fn push(&mut self, mut stalled: Links, held_up: Delays) {
        drop_explained(&mut stalled, &self.held_up);
        self.windows.push_front(stalled);
        self.windows.truncate(STALLS_REMEMBERED.div_duration_f64(WINDOW) as usize);
        self.windows.iter_mut().take(2).for_each(|stalled| drop_explained(stalled, &held_up));
        self.held_up = held_up;
    }

    pub fn has_just_stalled(&self, member: MemberId) -> bool {
        self.windows.front().is_some_and(|links| links.keys().any(|it| it.0 == member || it.1 == member))
    }

    /// A stall is laid at the end that stalls more, or else a few lossy members would make everyone look lossy.
    pub fn tally(&self, members: impl Iterator<Item = MemberId>, roster: &Roster) -> Tally {
        let mut counts: BTreeMap<MemberId, usize> = BTreeMap::new();
        for end in self.windows.iter().flat_map(Links::keys).flat_map(|link| [link.0, link.1]) {
            *counts.entry(end).or_default() += 1;
        }
        let mut ages: BTreeMap<MemberId, BTreeMap<MemberId, BTreeSet<usize>>> = BTreeMap::new();
        for (age, links) in self.windows.iter().enumerate() {
            for mut ends in links.keys().map(|link| [link.0, link.1]) {
                ends.sort_by_key(|end| (roster.is_sidelined(*end), counts[end]));
                let [partner, suspect] = ends;
                ages.entry(suspect).or_default().entry(partner).or_default().insert(age);
            }
        }
        let total = |by_partner: &[BTreeSet<usize>]| {
            WINDOW * BTreeSet::from_iter(by_partner.iter().flatten()).len() as u32
        };
        let mut tally = Tally::default();
        for member in members {
            let mut by_partner = Vec::from_iter(ages.remove(&member).unwrap_or_default().into_values());
            tally.all.insert(member, total(&by_partner));
            by_partner.sort_by_key(BTreeSet::len);
            by_partner.pop_if(|_| !roster.is_sidelined(member));
            tally.charges.insert(member, total(&by_partner));
        }
        tally
    }
}

fn drop_explained(stalled: &mut Links, held_up: &Delays) {
    stalled.retain(|(primary, follower), stall| {
        [primary, follower].into_iter().filter_map(|end| held_up.get(end)).all(|held| *held < *stall / 2)
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_sync_at_either_end_explains_a_stall_in_its_own_window_and_the_two_beside_it() {
        let link = (MemberId(1), MemberId(2));
        for end in [link.0, link.1] {
            let mut stalls = Stalls::default();
            for window in 0..5 {
                let sync = if window == 2 { STALL } else { STALL / 10 };
                stalls.push([(link, STALL)].into(), [(end, sync)].into());
            }
            assert_eq!(Vec::from_iter(stalls.windows.iter().map(Links::len)), [1, 0, 0, 0, 1]);
        }
    }
}
