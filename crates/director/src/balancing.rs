//! Decides when to balance the members by what their requests cost: first by primaries, and then by moving data.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::{COPIES, MemberId, Time};

use crate::facts::View;
use crate::placement::{Item, Reassignment, busy_sites, is_idle};
use crate::planning::{Candidates, Planner};

const REVIEW_INTERVAL: Duration = Duration::from_secs(30);
/// Data moves once a member has been busy at every review for so long.
const LEAST_PATIENCE: Duration = Duration::from_secs(55);
/// The patience is at least a second for each so many bytes of a shard, so that a wandering load keeps copies running
/// for little of the time.
const BYTES_A_SECOND_OF_PATIENCE: u64 = 5 << 20;

#[derive(Default)]
pub(crate) struct Balancing {
    weighed_at: Time,
    /// Whether the primaries were then shared by number, and the cluster has been idle since.
    weighed_idle: bool,
    busy_since: BTreeMap<MemberId, Time>,
}

impl Balancing {
    /// Whether the primaries are yet to be weighed by the requests that have come since a split.
    pub fn awaits_recount(&self, view: View) -> bool {
        view.demand.recounted_at() > self.weighed_at
    }

    /// Each shard's sites, if it is time to choose them again.
    pub fn review(
        &mut self,
        planner: Planner,
        candidates: &Candidates,
        left_some_unplaced: bool,
    ) -> Option<Vec<Vec<usize>>> {
        let (view, was_split) = (planner.view, self.awaits_recount(planner.view));
        let may_choose = !left_some_unplaced && !view.holds_moves();
        let is_at_rest = may_choose && view.unfinished.is_empty();
        // Primaries that suited a load which has ended would leave the next load to a few members.
        let is_idle = view.demand.total(view.now).is_some_and(|it| is_idle(&candidates.sites, it));
        self.weighed_idle &= is_idle;
        let fell_idle = is_idle && !self.weighed_idle && is_at_rest;
        let due = if was_split { view.demand.recounted_at() } else { self.weighed_at + REVIEW_INTERVAL };
        if view.now < due && !fell_idle {
            return None;
        }
        (self.weighed_at, self.weighed_idle) = (view.now, self.weighed_idle || fell_idle);
        let earlier = std::mem::take(&mut self.busy_since);
        if fell_idle || was_split {
            return may_choose.then(|| planner.as_planned(candidates).finish());
        }
        let items = is_at_rest.then(|| planner.planned_items(candidates))?;
        let mut busy = busy_sites(&candidates.sites, &items);
        if busy.is_empty() {
            return None;
        }
        let members = busy.iter().map(|site| candidates.members[*site]);
        self.busy_since.extend(members.map(|it| (it, earlier.get(&it).copied().unwrap_or(view.now))));
        let patience = patience(&items);
        busy.retain(|site| view.now >= self.busy_since[&candidates.members[*site]] + patience);
        let may_move = !busy.is_empty() && may_move_data(view, candidates, &items);
        let mut reassignment = Reassignment::new(&candidates.sites, items);
        if may_move {
            reassignment.relieve(&busy);
        }
        Some(reassignment.finish())
    }
}

fn patience(items: &[Item]) -> Duration {
    let mean_bytes = items.iter().map(|item| item.bytes).sum::<u64>() / items.len().max(1) as u64;
    LEAST_PATIENCE.max(Duration::from_secs(mean_bytes / BYTES_A_SECOND_OF_PATIENCE))
}

/// Whether data may move to balance the load. Only a whole cluster in which nothing else is under way has time for that.
fn may_move_data(view: View, candidates: &Candidates, items: &[Item]) -> bool {
    let is_settled = |id: &MemberId| match view.map.members[id].standing {
        Standing::Active => candidates.index.get(id).is_some_and(|site| candidates.sites[*site].takes),
        Standing::Excluded => false,
        Standing::Retired => true,
    };
    view.map.policy.resting.is_empty()
        && view.map.members.keys().all(is_settled)
        && items.iter().all(|item| item.slots.len() == COPIES)
}
