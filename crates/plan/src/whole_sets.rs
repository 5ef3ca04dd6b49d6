//! Chooses leavers that share few shards with those who stay.
//!
//! The proof reads every replica of a shard that a leaver held. So a replica set that leaves whole costs no more reading
//! than copying, and one that is cut costs its survivors' replicas too. Finding the least cut is NP-hard. This improves
//! a few likely choices by swapping, which is exact for the cells that placement makes.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{COPIES, MemberId};

use crate::world::{Member, World};

/// Costs are in thousandths of what the mean member holds. Cutting a cell costs 1,000 or more.
const MEAN_LOAD: i64 = 1000;
/// Choices that are grown from nothing, each from other first leavers.
const GROWN_STARTS: u64 = 16;
const MOST_SWAPS: usize = 60;

/// What speaks for a member staying, or for a host, apart from its replica sets.
#[derive(Clone, Copy, Default)]
pub struct Merits {
    pub has_clients: bool,
    pub is_senior: bool,
    pub votes: bool,
    /// By how many steps its disk would be less full than the fullest of its zone, and how far past the limit.
    pub emptier_by: u32,
    pub over_limit_by: u32,
    /// By how many members of other clusters its host has fewer than the busiest.
    pub quieter_by: u32,
}

impl Merits {
    /// A whole set is outweighed only by a far fuller disk, one that has no room, and a senior's clients, who were placed
    /// there so that they need not move. Other clients outweigh the rest.
    fn cost_of_leaving(self) -> i64 {
        let [clients, senior, votes] = [self.has_clients, self.is_senior, self.votes].map(i64::from);
        // Equal disks can differ by two steps through noise, so only further ones weigh much.
        let room = self.emptier_by.min(2) + 3 * self.emptier_by.saturating_sub(2);
        let spare = i64::from(room + self.quieter_by.min(2));
        (600 + 3 * MEAN_LOAD * senior) * clients + 100 * spare + 70 * senior + 50 * votes
            - 10 * MEAN_LOAD * i64::from(self.over_limit_by)
    }
}

/// Each shard's members and bytes. Empty if the orchestrator didn't get them, and in the operator, which goes by the claims.
pub fn shards<'w>(world: &'w World) -> impl Iterator<Item = (Vec<&'w Member<'w>>, u64)> {
    let members = |ids: &Vec<MemberId>| ids.iter().filter_map(|id| world.members.get(id)).collect();
    world
        .observation
        .iter()
        .flat_map(move |seen| seen.shard_members.iter().map(members).zip(seen.shard_bytes.iter().copied()))
}

/// A member, or a host of a fleet. Zones and hosts are known by their index.
#[derive(Clone, Copy)]
pub struct Node {
    pub zone: usize,
    pub host: usize,
    /// The member leaves in the choice that is to be improved.
    pub leaves: bool,
    /// Whether it may change places with another such node of its zone.
    pub is_free: bool,
    pub merits: Merits,
}

/// Whether each node leaves. Each zone loses as many as before, and with no shards the same ones.
/// Each shard comes with its nodes and its bytes.
pub fn choose(nodes: &[Node], shards: impl IntoIterator<Item = (Vec<usize>, u64)>) -> Vec<bool> {
    let given = Choice::new(nodes, shards);
    if given.leavers_in_set.is_empty() {
        return given.leaves;
    }
    let mut best = given.clone();
    let by_merit = given.regrown(|choice, node| choice.change(node) - choice.change_of_cut(node));
    let least_cost = by_merit.cost - by_merit.cut;
    let near_clients = given.near(given.near(nodes.iter().map(|node| node.merits.has_clients).collect()));
    // A cell that is begun will be finished, so it had better have no clients.
    let bias = |seed, node: usize| jitter(seed, node) + 300 * i64::from(near_clients[node]);
    let grown =
        (1..=GROWN_STARTS).map(|seed| given.regrown(|choice, node| choice.change(node) + bias(seed, node)));
    for start in [by_merit].into_iter().chain(grown).chain([given.clone()]) {
        if best.cost <= least_cost {
            break;
        }
        let improved = if start.cost <= least_cost { start } else { start.improved() };
        best = std::cmp::min_by_key(best, improved, |choice| choice.cost);
    }
    best.leaves
}

/// Enough to vary where a choice begins, and too little to keep it from finishing a cell.
fn jitter(seed: u64, node: usize) -> i64 {
    let draw = crate::coordinators::rank(MemberId(node as u32), seed);
    ((draw ^ draw >> 29).wrapping_mul(draw | 1) >> 32) as i64 % (seed as i64 * 15 - 14)
}

#[derive(Clone)]
struct Choice<'a> {
    nodes: &'a [Node],
    /// Each node's sets, by index, with their weights.
    sets_of: std::rc::Rc<[Vec<(usize, i64)>]>,
    leaves: Vec<bool>,
    leavers_in_set: Vec<i64>,
    stayers_on_host: Vec<i64>,
    /// The weight of the replicas that stay in sets that lose one.
    cut: i64,
    cost: i64,
}

impl<'a> Choice<'a> {
    fn new(nodes: &'a [Node], shards: impl IntoIterator<Item = (Vec<usize>, u64)>) -> Self {
        let mut sets = BTreeMap::<_, u64>::new();
        for (mut set, bytes) in shards {
            set.sort_unstable();
            // An empty cluster goes by the number of its shards.
            *sets.entry(set).or_default() += bytes + (1 << 20);
        }
        let mean = (sets.values().sum::<u64>() * COPIES as u64) as f64 / nodes.len() as f64;
        let mut sets_of = vec![Vec::new(); nodes.len()];
        for (index, (set, bytes)) in sets.iter().enumerate() {
            set.iter().for_each(|node| {
                sets_of[*node].push((index, (*bytes as f64 / mean * MEAN_LOAD as f64) as i64))
            });
        }
        let mut stayers_on_host = vec![0; nodes.iter().map(|node| node.host + 1).max().unwrap_or(0)];
        nodes.iter().for_each(|node| stayers_on_host[node.host] += 1);
        let (leaves, leavers_in_set) = (vec![false; nodes.len()], vec![0; sets.len()]);
        let mut choice = Choice {
            nodes,
            sets_of: sets_of.into(),
            leaves,
            leavers_in_set,
            stayers_on_host,
            cut: 0,
            cost: 0,
        };
        (0..nodes.len()).filter(|node| nodes[*node].leaves).for_each(|node| choice.toggle(node));
        choice
    }

    /// These nodes, and those that share a set with one.
    fn near(&self, nodes: Vec<bool>) -> Vec<bool> {
        let theirs = self.sets_of.iter().zip(&nodes).filter(|(_, is_among)| **is_among);
        let sets = BTreeSet::from_iter(theirs.flat_map(|(sets, _)| sets).map(|(set, _)| *set));
        self.sets_of.iter().map(|own| own.iter().any(|(set, _)| sets.contains(set))).collect()
    }

    fn step(&self, node: usize) -> i64 {
        if self.leaves[node] { -1 } else { 1 }
    }

    fn change_of_cut(&self, node: usize) -> i64 {
        let reread = |leavers: i64| if leavers > 0 { COPIES as i64 - leavers } else { 0 };
        let change = |&(set, weight): &(usize, i64)| {
            weight * (reread(self.leavers_in_set[set] + self.step(node)) - reread(self.leavers_in_set[set]))
        };
        self.sets_of[node].iter().map(change).sum()
    }

    /// The change in a cost that keeps a cluster spread evenly over its hosts, whatever that does to the sets.
    fn bunching(&self, node: usize) -> i64 {
        let pairs = |members: i64| members * (members - 1) / 2;
        let stayers = self.stayers_on_host[self.nodes[node].host];
        5 * MEAN_LOAD * (pairs(stayers - self.step(node)) - pairs(stayers))
    }

    /// How the cost would change if the node changed sides.
    fn change(&self, node: usize) -> i64 {
        self.change_of_cut(node)
            + self.bunching(node)
            + self.step(node) * self.nodes[node].merits.cost_of_leaving()
    }

    fn toggle(&mut self, node: usize) {
        let step = self.step(node);
        (self.cut, self.cost) = (self.cut + self.change_of_cut(node), self.cost + self.change(node));
        self.sets_of[node].iter().for_each(|(set, _)| self.leavers_in_set[*set] += step);
        self.stayers_on_host[self.nodes[node].host] -= step;
        self.leaves[node] = !self.leaves[node];
    }

    fn free(&self, leaves: bool) -> impl Iterator<Item = usize> + '_ {
        (0..self.nodes.len()).filter(move |node| self.nodes[*node].is_free && self.leaves[*node] == leaves)
    }

    /// Calls the free leavers back, and takes as many from each zone again, the cheapest first.
    fn regrown(&self, cost: impl Fn(&Self, usize) -> i64) -> Self {
        let (mut choice, mut owed) = (self.clone(), vec![0; self.nodes.len()]);
        for node in self.free(true) {
            choice.toggle(node);
            owed[self.nodes[node].zone] += 1;
        }
        loop {
            let open = choice.free(false).filter(|node| owed[self.nodes[*node].zone] > 0);
            let Some(node) = open.min_by_key(|node| (cost(&choice, *node), std::cmp::Reverse(*node))) else {
                return choice;
            };
            choice.toggle(node);
            owed[self.nodes[node].zone] -= 1;
        }
    }

    /// Makes the best swap again and again, even at a loss, and keeps the best choice on the way. A node that has just
    /// changed sides rests, so that a swap isn't undone at once.
    fn improved(mut self) -> Self {
        const REST: usize = 4;
        let (mut best, mut rests_until) = (self.clone(), vec![0; self.nodes.len()]);
        for swap in 1..=MOST_SWAPS.min(2 * self.free(true).count()) {
            let may_move = |node: &usize| rests_until[*node] < swap;
            let mut cheapest = BTreeMap::new();
            for node in self.free(false).filter(may_move) {
                let entry = cheapest.entry(self.nodes[node].zone).or_insert((i64::MAX, node));
                *entry = (self.change(node), node).min(*entry);
            }
            let with_return = |(zone, (cost, leaver)): (usize, (i64, usize))| {
                self.toggle(leaver);
                let others = self.free(true).filter(|node| *node != leaver && self.nodes[*node].zone == zone);
                let swap = others.filter(may_move).map(|node| (cost + self.change(node), leaver, node)).min();
                self.toggle(leaver);
                swap
            };
            let Some((_, leaver, returner)) = cheapest.into_iter().filter_map(with_return).min() else {
                break;
            };
            for node in [leaver, returner] {
                self.toggle(node);
                rests_until[node] = swap + REST;
            }
            if self.cost < best.cost {
                best = self.clone();
            }
        }
        best
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of three zones has a senior and a junior. The first senior shares its shards with the other zones' juniors.
    #[test]
    fn seniors_with_clients_stay_even_if_that_cuts_a_set() {
        let leavers = |have_clients: bool| {
            let node = |host: usize| {
                let is_senior = host < 3;
                let merits =
                    Merits { is_senior, has_clients: is_senior && have_clients, ..Merits::default() };
                Node { zone: host % 3, host, leaves: !is_senior, is_free: true, merits }
            };
            let leaves = choose(&[0, 1, 2, 3, 4, 5].map(node), [(vec![0, 4, 5], 0), (vec![3, 1, 2], 0)]);
            Vec::from_iter((0..6).filter(|node| leaves[*node]))
        };
        assert_eq!([false, true].map(leavers), [[0, 4, 5], [3, 4, 5]]);
    }
}
