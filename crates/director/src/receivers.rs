//! Changes the plan, so that the receiver that would finish last passes copies to those that would finish first.
//! `copies::reassign` has the rules, and finds the late copies.
//!
//! A shard goes to a replica set that is in use if any will do. A new set is opened for a receiver that is behind while
//! the cluster has well fewer than is usual for its members, leavers included, and at any time for a repair or a slow
//! receiver. A small request may also open sets among members that share shards already, or it would wait for the one or
//! two members that take its leaver's place.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::copies::Copies;
use crate::copies::backlog::{Backlog, Backlogs, GAIN_IF_BEGUN, LEAST_GAIN_SECONDS, Lag, Pending, Refusal};
use crate::facts::View;
use crate::placement::{Leeway, Reassignment, Set, only_in, swapped, usual_sets};
use crate::planning::{Planner, Planning};
use crate::proposer::Proposer;

/// How many times as long a copy must take where it is, to be moved before it has begun.
const GAIN_IF_WAITING: f64 = 1.1;

/// This part of the usual number of sets is kept for receivers that turn slow later.
const RESERVED_SETS: f64 = 0.15;

/// Only so many of the latest receivers are looked at in one round.
const EXTREMES: usize = 32;
/// Each move weighs many sets for each of a receiver's copies. A round ends after this many, or the leader would be
/// silent for long enough to be replaced.
const MOST_WEIGHED: usize = 400_000;
/// Speeds are known only roughly, so the next round may undo a move, and each one has its shard steered again.
const MOST_MOVES: usize = 256;

/// One round of changes. Members are known by their sites.
struct Round<'a> {
    view: View<'a>,
    members: &'a [MemberId],
    layout: Reassignment<'a>,
    backlogs: BTreeMap<usize, Backlog>,
    /// Each site's copies that haven't moved, with their places in its backlog. The cheapest to move has the first.
    pending: BTreeMap<(usize, ShardId), (usize, Pending)>,
    /// Those that may move, by site and kind. A receiver may have thousands, and only the first of each kind is weighed.
    kinds: BTreeMap<usize, BTreeMap<Kind, BTreeSet<(usize, ShardId)>>>,
    lone_speed: f64,
    most_sets: usize,
    is_of_a_small_request: bool,
    weighed: usize,
}

/// Copies of one kind can go to the same sets, for the same gain.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    from: Set,
    /// The sites that the shard keeps.
    fixed: Vec<usize>,
    has_begun: bool,
    false_starts: usize,
}

/// A way to relieve a receiver of one copy.
struct Move {
    copy: Pending,
    from: Set,
    to: Set,
    /// When the last of its new receivers would finish.
    seconds: f64,
}

impl Planning {
    pub fn change_receivers(&mut self, planner: Planner, backlogs: Backlogs, proposer: &mut Proposer) {
        let (view, Backlogs { by_receiver, lone_speed, is_of_a_small_request }) = (planner.view, backlogs);
        if view.holds_moves() || self.left_some_unplaced() {
            return;
        }
        let candidates = planner.present_candidates();
        let by_site = |(member, backlog)| Some((*candidates.index.get(&member)?, backlog));
        let mut round = Round {
            view,
            members: &candidates.members,
            layout: planner.as_planned(&candidates),
            backlogs: by_receiver.into_iter().filter_map(by_site).collect(),
            pending: BTreeMap::new(),
            kinds: BTreeMap::new(),
            lone_speed,
            most_sets: usual_sets(view.map.members.len(), view.settings.scatter_width),
            is_of_a_small_request,
            weighed: 0,
        };
        round.index_copies();
        let (mut settled, mut moves) = (BTreeSet::new(), 0);
        while settled.len() < EXTREMES && round.weighed < MOST_WEIGHED && moves < MOST_MOVES {
            let unsettled = round.backlogs.iter().filter(|(site, _)| !settled.contains(*site));
            let latest = unsettled.max_by(|first, second| first.1.seconds().total_cmp(&second.1.seconds()));
            let Some((&from, _)) = latest.filter(|(_, it)| it.bytes > 0.0) else { break };
            if round.relieve(from) {
                moves += 1;
            } else {
                settled.insert(from);
            }
        }
        if moves > 0 {
            self.note_reassignment();
            self.propose_homes(planner, &candidates, view.map.plan_basis, round.layout.finish(), proposer);
        }
    }
}

impl Round<'_> {
    fn index_copies(&mut self) {
        for (&site, backlog) in &mut self.backlogs {
            backlog
                .copies
                .sort_by_key(|it| (it.has_begun, (it.bytes - it.bytes_left) as u64, it.bytes as u64));
            self.pending
                .extend(backlog.copies.iter().enumerate().map(|it| ((site, it.1.shard), (it.0, *it.1))));
        }
        for (site, shard) in Vec::from_iter(self.pending.keys().copied()) {
            if let Some(set) = self.layout.set_of(shard.0.into()) {
                self.file(site, shard, set, true);
            }
        }
    }

    /// Lists the site's copy of a shard that is in this set under its kind, or takes it off that list.
    fn file(&mut self, site: usize, shard: ShardId, from: Set, is_listed: bool) {
        let Some(&(place, copy)) = self.pending.get(&(site, shard)).filter(|it| it.1.refusal.is_none())
        else {
            return;
        };
        // The shard's other copies go with it, if they haven't begun.
        let stays = |it: &usize| *it != site && self.pending(*it, shard).is_none_or(|it| it.has_begun);
        let fixed = Vec::from_iter(from.into_iter().filter(stays));
        let kind = Kind { from, fixed, has_begun: copy.has_begun, false_starts: copy.false_starts };
        let copies = self.kinds.entry(site).or_default().entry(kind).or_default();
        _ = if is_listed { copies.insert((place, shard)) } else { copies.remove(&(place, shard)) };
    }

    /// Returns whether one of the site's copies went elsewhere.
    fn relieve(&mut self, site: usize) -> bool {
        let mut refusals = BTreeSet::new();
        let (moves, lag) = (self.moves(site, &mut refusals), self.backlogs[&site].lag);
        for is_in_need in [false, true].into_iter().filter(|it| !it || lag >= Lag::FarBehind) {
            for &Move { copy, from, to, .. } in &moves {
                let leeway = match is_in_need {
                    false => Leeway::Even,
                    true if lag == Lag::Slow && copy.is_from_leaver => Leeway::NoFloor,
                    true => Leeway::Tolerable,
                };
                match self.layout.try_move(copy.shard.0.into(), to, leeway) {
                    Err(refusal) => _ = refusals.insert((copy.shard, refusal)),
                    Ok(()) => {
                        tracing::debug!(member = %self.members[site], shard = %copy.shard, copy.has_begun, ?lag, "a copy moves");
                        self.note_move(copy, from, to);
                        return true;
                    }
                }
            }
        }
        let (member, seconds) = (self.members[site], self.backlogs[&site].seconds());
        refusals.extend(self.backlogs[&site].copies.iter().filter_map(|it| Some((it.shard, it.refusal?))));
        for (shard, why) in refusals.into_iter().filter(|_| lag > Lag::Slight) {
            tracing::debug!(%member, %shard, ?lag, seconds = format!("{seconds:.1}"), why, "a late copy stays");
        }
        false
    }

    /// The moves that would end the site's copies sooner, the cheapest first.
    fn moves(&mut self, site: usize, refusals: &mut BTreeSet<(ShardId, Refusal)>) -> Vec<Move> {
        let kinds = self.kinds.get(&site).into_iter().flatten();
        let mut firsts = Vec::from_iter(kinds.filter_map(|(kind, copies)| Some((*copies.first()?, kind))));
        firsts.sort_unstable();
        let mut moves = Vec::new();
        for ((_, shard), &Kind { from, ref fixed, .. }) in firsts {
            let (_, copy) = self.pending[&(site, shard)];
            let mut targets = self.layout.sets_with(fixed);
            targets.extend(self.new_sets(site, copy.shard, from));
            targets.retain(|to| !to.contains(&site));
            self.weighed += targets.len();
            if !self.may_open_a_set(site, copy.shard) {
                refusals.insert((copy.shard, "no replica set may be opened"));
            }
            let mut whys = BTreeSet::new();
            for to in targets {
                let latest = |most: f64, other| Ok(self.seconds_if_better(copy, site, other)?.max(most));
                match only_in(to, from).try_fold(0.0, latest) {
                    Ok(seconds) => moves.push(Move { copy, from, to, seconds }),
                    Err(why) => _ = whys.insert(why),
                }
            }
            refusals.extend(whys.into_iter().map(|why| (copy.shard, why)));
        }
        moves.sort_by_cached_key(|&Move { copy, from, to, seconds }| {
            let is_new = !self.layout.is_in_use(to);
            let scatters = (is_new, is_new && self.layout.joins_cells(to));
            (copy.has_begun, scatters, self.layout.changes_zones(from, to), (seconds * 1e3) as u64)
        });
        moves
    }

    fn may_open_a_set(&self, site: usize, shard: ShardId) -> bool {
        let (lag, situation) = (self.backlogs[&site].lag, self.view.situation(shard));
        lag >= Lag::Behind
            && (self.layout.sets_in_use() as f64) < self.most_sets as f64 * (1.0 - RESERVED_SETS)
            || lag == Lag::Slow
            || situation.live_copies() < COPIES && situation.owed().count() == 1
    }

    /// The sets that the shard may open, with another receiver in the site's place.
    fn new_sets(&self, site: usize, shard: ShardId, set: Set) -> impl Iterator<Item = Set> {
        let may_open = self.may_open_a_set(site, shard);
        let is_a_peer =
            move |to| set.into_iter().all(|it| it == site || !self.layout.sets_with(&[it, to]).is_empty());
        let others = self.backlogs.keys().copied().filter(move |to| !set.contains(to));
        others
            .filter(move |to| may_open || self.is_of_a_small_request && is_a_peer(*to))
            .map(move |to| swapped(set, site, to))
    }

    fn pending(&self, site: usize, shard: ShardId) -> Option<Pending> {
        self.pending.get(&(site, shard)).map(|(_, copy)| *copy)
    }

    /// When `to` would finish with this copy too, if that is enough sooner than `from` will.
    fn seconds_if_better(&self, copy: Pending, from: usize, to: usize) -> Result<f64, Refusal> {
        let late = &self.backlogs[&from];
        let early = self.backlogs.get(&to).ok_or("another receiver's speed isn't known")?;
        let seconds = ((early.bytes + copy.bytes) / early.bytes_per_second).max(copy.bytes / self.lone_speed);
        let gain =
            if copy.has_begun { GAIN_IF_BEGUN.powi(1 + copy.false_starts as i32) } else { GAIN_IF_WAITING };
        if late.seconds() <= seconds * gain + LEAST_GAIN_SECONDS {
            return Err("another receiver would gain too little");
        }
        // Members of one machine differ only in their sources, which is no reason to leave them uneven.
        let machine = |site: usize| Copies::machine_of(self.view, self.members[site]);
        let is_of_use = copy.is_from_leaver || (early.bytes > 0.0 && machine(from) != machine(to));
        is_of_use.then_some(seconds).ok_or("another receiver has its share")
    }

    fn note_move(&mut self, copy: Pending, from: Set, to: Set) {
        from.into_iter().for_each(|site| self.file(site, copy.shard, from, false));
        for site in only_in(from, to) {
            let bytes_left = self.pending.remove(&(site, copy.shard)).map_or(0.0, |(_, it)| it.bytes_left);
            self.backlogs.entry(site).and_modify(|late| late.bytes -= bytes_left);
        }
        to.into_iter().for_each(|site| self.file(site, copy.shard, to, true));
        for site in only_in(to, from) {
            self.backlogs.entry(site).and_modify(|early| early.bytes += copy.bytes);
        }
    }
}
