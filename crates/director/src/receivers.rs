//! Changes the plan, so that the receiver that would finish last passes copies to those that would finish first.
//! `copies::reassign` has the rules, and finds the late copies.

use std::collections::BTreeSet;

use ebb_protocol::MemberId;

use crate::copies::Copies;
use crate::copies::backlog::{Backlogs, GAIN_IF_BEGUN, LEAST_GAIN_SECONDS, Pending};
use crate::planning::{Planner, Planning};
use crate::proposer::Proposer;

/// How many times as long a copy must take where it is, to be moved before it has begun, and after.
const GAIN_IF_WAITING: f64 = 1.1;

/// Only so many of the latest receivers, and of the earliest, are looked at in one round.
const EXTREMES: usize = 32;
/// Each move weighs all of a receiver's copies. With thousands of them, a round ends after this many, or the leader
/// would be silent for long enough to be replaced.
const MOST_WEIGHED: usize = 50_000;

impl Planning {
    pub fn change_receivers(&mut self, planner: Planner, backlogs: Backlogs, proposer: &mut Proposer) {
        let (view, Backlogs { by_receiver: mut backlogs, lone_speed }) = (planner.view, backlogs);
        if view.holds_moves() || self.left_some_unplaced() {
            return;
        }
        let candidates = planner.present_candidates();
        backlogs.retain(|member, _| candidates.index.contains_key(member));
        let mut layout = planner.as_planned(&candidates);
        let (mut settled, mut has_changed, mut weighed) = (BTreeSet::new(), false, 0);
        while settled.len() < EXTREMES && weighed < MOST_WEIGHED {
            let mut members: Vec<MemberId> = backlogs.keys().copied().collect();
            members.sort_by(|first, second| backlogs[first].seconds().total_cmp(&backlogs[second].seconds()));
            let Some(&from) = members.iter().rfind(|member| !settled.contains(*member)) else { break };
            let tries = |is_in_need| members.iter().take(EXTREMES).map(move |to| (*to, is_in_need));
            let mut tries = tries(false).chain(tries(true).filter(|_| backlogs[&from].is_far_behind));
            let moved = tries.find_map(|(to, is_in_need)| {
                let (late, early) = (&backlogs[&from], &backlogs[&to]);
                // Members of one machine differ only in their sources, which is no reason to leave them uneven.
                let shares_machine = Copies::machine_of(view, from) == Copies::machine_of(view, to);
                let is_gain = |copy: &&Pending| {
                    let seconds =
                        ((early.bytes + copy.bytes) / early.bytes_per_second).max(copy.bytes / lone_speed);
                    let gain = if copy.has_begun || is_in_need { GAIN_IF_BEGUN } else { GAIN_IF_WAITING };
                    late.seconds() > seconds * gain + LEAST_GAIN_SECONDS
                        && (copy.is_from_leaver || (early.bytes > 0.0 && !shares_machine))
                };
                let mut copies: Vec<Pending> = late.copies.iter().filter(is_gain).copied().collect();
                let (from_site, to_site) = (candidates.index[&from], candidates.index[&to]);
                if !copies.is_empty() {
                    weighed += copies.len();
                    let new_peers = layout.new_peers(from_site, to_site);
                    let cost = |it: &Pending| {
                        (it.has_begun, (it.bytes - it.bytes_left) as u64, new_peers(it.shard.0.into()))
                    };
                    copies.sort_by_cached_key(cost);
                }
                let copy = copies
                    .into_iter()
                    .find(|it| layout.try_move(it.shard.0.into(), from_site, to_site, is_in_need))?;
                Some((to, copy))
            });
            let Some((to, copy)) = moved else {
                settled.insert(from);
                continue;
            };
            has_changed = true;
            backlogs.entry(to).and_modify(|early| early.bytes += copy.bytes);
            backlogs.entry(from).and_modify(|late| {
                late.bytes -= copy.bytes_left;
                late.copies.retain(|other| other.shard != copy.shard);
            });
        }
        if has_changed {
            self.propose_homes(planner, &candidates, view.map.plan_basis, layout.finish(), proposer);
        }
    }
}
