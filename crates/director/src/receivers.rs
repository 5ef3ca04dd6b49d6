//! Changes the plan, so that the receiver that would finish last passes copies to those that would finish first.
//! `copies::reassign` has the rules, and finds the late copies.
//!
//! A shard goes to a replica set that is in use if any will do. A new set is opened only while the cluster has fewer
//! than is usual for its members, leavers included, or for a repair, or for a receiver that crawls. A small request may also
//! open sets among members that share shards already, or it would wait for the one or two members that take its leaver's place.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::copies::Copies;
use crate::copies::backlog::{Backlog, Backlogs, GAIN_IF_BEGUN, LEAST_GAIN_SECONDS, Pending};
use crate::facts::View;
use crate::placement::{Reassignment, Set, only_in, swapped, usual_sets};
use crate::planning::{Planner, Planning};
use crate::proposer::Proposer;

/// How many times as long a copy must take where it is, to be moved before it has begun.
const GAIN_IF_WAITING: f64 = 1.1;

/// A receiver that never reaches this part of the median one's speed is at fault, and no longer just a slower machine.
const CRAWL: f64 = 0.25;

/// Only so many of the latest receivers are looked at in one round.
const EXTREMES: usize = 32;
/// Each move weighs many sets for each of a receiver's copies. A round ends after this many, or the leader would be
/// silent for long enough to be replaced.
const MOST_WEIGHED: usize = 400_000;

/// One round of changes. Members are known by their sites.
struct Round<'a> {
    view: View<'a>,
    members: &'a [MemberId],
    layout: Reassignment<'a>,
    backlogs: BTreeMap<usize, Backlog>,
    lone_speed: f64,
    /// A receiver crawls if its best speed is under this many bytes a second.
    crawl: f64,
    most_sets: usize,
    is_of_a_small_request: bool,
    weighed: usize,
}

impl Planning {
    pub fn change_receivers(&mut self, planner: Planner, backlogs: Backlogs, proposer: &mut Proposer) {
        let (view, Backlogs { by_receiver, lone_speed, is_of_a_small_request }) = (planner.view, backlogs);
        if view.holds_moves() || self.left_some_unplaced() {
            return;
        }
        let candidates = planner.present_candidates();
        let by_site = |(member, backlog)| Some((*candidates.index.get(&member)?, backlog));
        let mut speeds = Vec::from_iter(by_receiver.values().map(|it| it.best_bytes_per_second));
        speeds.sort_by(f64::total_cmp);
        let mut round = Round {
            crawl: speeds.get(speeds.len() / 2).map_or(0.0, |median| median * CRAWL),
            view,
            members: &candidates.members,
            layout: planner.as_planned(&candidates),
            backlogs: by_receiver.into_iter().filter_map(by_site).collect(),
            lone_speed,
            most_sets: usual_sets(view.map.members.len(), view.settings.scatter_width),
            is_of_a_small_request,
            weighed: 0,
        };
        let (mut settled, mut has_changed) = (BTreeSet::new(), false);
        while settled.len() < EXTREMES && round.weighed < MOST_WEIGHED {
            let unsettled = round.backlogs.iter().filter(|(site, _)| !settled.contains(*site));
            let latest = unsettled.max_by(|first, second| first.1.seconds().total_cmp(&second.1.seconds()));
            let Some((&from, &Backlog { is_far_behind, .. })) = latest else { break };
            if round.relieve(from, false) || is_far_behind && round.relieve(from, true) {
                has_changed = true;
            } else {
                settled.insert(from);
            }
        }
        if has_changed {
            self.propose_homes(planner, &candidates, view.map.plan_basis, round.layout.finish(), proposer);
        }
    }
}

impl Round<'_> {
    /// Returns whether one of the site's copies went elsewhere.
    fn relieve(&mut self, from: usize, is_in_need: bool) -> bool {
        let mut copies = self.backlogs[&from].copies.clone();
        copies.sort_by_key(|it| (it.has_begun, (it.bytes - it.bytes_left) as u64, it.bytes as u64));
        let (mut moves, mut seen) = (Vec::new(), BTreeSet::new());
        for copy in copies {
            let Some(set) = self.layout.set_of(copy.shard.0.into()) else { continue };
            // The shard's other copies go with it, if they haven't begun.
            let stays =
                |site: &usize| *site != from && self.pending(*site, copy.shard).is_none_or(|it| it.has_begun);
            let fixed = Vec::from_iter(set.into_iter().filter(stays));
            if !seen.insert((set, fixed.clone(), copy.has_begun)) {
                continue;
            }
            let situation = self.view.situation(copy.shard);
            let may_open = self.layout.sets_in_use() < self.most_sets
                || is_in_need && self.backlogs[&from].best_bytes_per_second < self.crawl
                || situation.live_copies() < COPIES && situation.owed().count() == 1;
            let is_a_peer = |to: usize| {
                set.into_iter().all(|site| site == from || !self.layout.sets_with(&[site, to]).is_empty())
            };
            let is_open = |to: &&usize| may_open || self.is_of_a_small_request && is_a_peer(**to);
            let others = self.backlogs.keys().filter(|to| !set.contains(to)).filter(is_open);
            let mut targets = self.layout.sets_with(&fixed);
            targets.extend(others.map(|to| swapped(set, from, *to)));
            self.weighed += targets.len();
            for target in targets.into_iter().filter(|target| !target.contains(&from)) {
                let seconds =
                    |to| self.seconds_if_better(copy, from, to, is_in_need).map(|it| (it * 1e3) as u64);
                let Some(millis) = only_in(target, set).try_fold(0, |most, to| Some(seconds(to)?.max(most)))
                else {
                    continue;
                };
                let is_new = !self.layout.is_in_use(target);
                let cost = (
                    copy.has_begun,
                    is_new,
                    is_new && self.layout.joins_cells(target),
                    self.layout.changes_zones(set, target),
                    millis,
                );
                moves.push((cost, copy, set, target));
            }
        }
        moves.sort_by_key(|(cost, ..)| *cost);
        let made = moves
            .into_iter()
            .find(|(_, copy, _, to)| self.layout.try_move(copy.shard.0.into(), *to, is_in_need));
        made.map(|(_, copy, set, target)| self.note_move(copy, set, target)).is_some()
    }

    fn pending(&self, site: usize, shard: ShardId) -> Option<Pending> {
        self.backlogs.get(&site)?.copies.iter().find(|it| it.shard == shard).copied()
    }

    /// When `to` would finish with this copy too, if that is enough sooner than `from` will.
    fn seconds_if_better(&self, copy: Pending, from: usize, to: usize, is_in_need: bool) -> Option<f64> {
        let (late, early) = (&self.backlogs[&from], self.backlogs.get(&to)?);
        let seconds = ((early.bytes + copy.bytes) / early.bytes_per_second).max(copy.bytes / self.lone_speed);
        let gain = if copy.has_begun || is_in_need { GAIN_IF_BEGUN } else { GAIN_IF_WAITING };
        // Members of one machine differ only in their sources, which is no reason to leave them uneven.
        let machine = |site: usize| Copies::machine_of(self.view, self.members[site]);
        let is_better = late.seconds() > seconds * gain + LEAST_GAIN_SECONDS
            && (copy.is_from_leaver || (early.bytes > 0.0 && machine(from) != machine(to)));
        is_better.then_some(seconds)
    }

    fn note_move(&mut self, copy: Pending, from: Set, to: Set) {
        for site in only_in(from, to) {
            let bytes_left = self.pending(site, copy.shard).map_or(0.0, |it| it.bytes_left);
            self.backlogs.entry(site).and_modify(|late| {
                late.bytes -= bytes_left;
                late.copies.retain(|other| other.shard != copy.shard);
            });
        }
        for site in only_in(to, from) {
            self.backlogs.entry(site).and_modify(|early| early.bytes += copy.bytes);
        }
    }
}
