//! How many shards a cluster should have, and the steps in which it gets them.
//!
//! `layout.shards` is the number that it was created with, and never changes, since it says which slots each shard has.
//! Shards never merge, so the number that it has only rises.

use ebb_api::{ClusterSpec, Error, Result};
use ebb_protocol::COPIES;
use ebb_protocol::admin::{Change, Observation, default_shard_count};
use ebb_protocol::sharding::Sharding;

use crate::wait::Wait;
use crate::world::World;

/// A split holds a shard's requests for one epoch change, so one step splits at most one shard in this many.
const SHARDS_PER_SPLIT: usize = 8;

/// With `auto`, shards split when their mean size passes the first number, for as long as there are fewer than the
/// second for each member. Small shards shorten a drain's tail, but each costs its members memory and flushes.
const GRAINS: [(u64, usize); 2] = [(256 << 20, 10), (4 << 30, usize::MAX)];

fn first_sharding(world: &World) -> Sharding {
    Sharding::even(world.cluster.layout.shards as usize)
}

/// The number of shards, as far as it is known.
pub fn present(world: &World) -> usize {
    let total = world.observation.map_or(world.state.shards, |seen| seen.shards.total);
    first_sharding(world).with_count(total).count()
}

/// The number that the cluster is created with, if the spec's can be met.
pub fn admit(world: &World, spec: &ClusterSpec) -> Result<u32> {
    let (name, first) = (world.cluster.name(), first_sharding(world));
    if first.count() == 0 {
        return Ok(spec.shards.unwrap_or_else(|| default_shard_count(spec.members as usize)));
    }
    let (present, most) = (present(world), first.most());
    match spec.shards.filter(|_| spec.shards != world.cluster.spec.shards).map(|asked| asked as usize) {
        Some(asked) if asked < present => Err(Error::refused(format!(
            "{name}: shards split but never merge, and there are {present}; write `shards: {present}` or more, or `shards: auto`"
        ))),
        Some(asked) if asked > most => Err(Error::refused(format!(
            "{name}: the {} shards that it was created with can split into {most} at most",
            first.count()
        ))),
        _ => Ok(world.cluster.layout.shards),
    }
}

/// An earlier spec's number, as near as the cluster can go back to it.
pub fn after_cancel(world: &World, earlier: Option<u32>) -> Option<u32> {
    earlier.map(|earlier| earlier.max(present(world) as u32))
}

/// The least number that is `count` or more and leaves all shards equally wide, or else the most that there can be.
fn even_count(world: &World, count: usize) -> usize {
    let first = first_sharding(world);
    first.with_count(first.count() * count.div_ceil(first.count().max(1)).next_power_of_two()).count()
}

/// What the spec asks for, whatever the data.
pub fn required(world: &World) -> usize {
    match world.cluster.spec.shards {
        Some(count) => first_sharding(world).with_count(count as usize).count(),
        None => even_count(world, default_shard_count(world.cluster.spec.members as usize) as usize),
    }
}

fn wanted(world: &World, seen: &Observation) -> usize {
    let (total, members) = (seen.shards.total, world.cluster.spec.members as usize);
    if world.cluster.spec.shards.is_some() {
        return required(world);
    }
    let mean_bytes = world.data_bytes().unwrap_or(0) / total.max(1) as u64;
    let is_coarse =
        |&(bytes, each): &(u64, usize)| mean_bytes > bytes && total < each.saturating_mul(members);
    let doubles = GRAINS.iter().any(is_coarse);
    required(world).max(even_count(world, total + usize::from(doubles)))
}

/// Splitting is safe at any time. It waits for a sound cluster so as to add nothing to an outage.
///
/// It also starts a shard's copies again, so splits and moves take turns. Splits take seconds, and go first: no member
/// joins or is marked while this holds. Moves that have begun go on to their end, unless they wait for room, which
/// smaller shards may find.
pub fn splits_are_due(world: &World, seen: &Observation) -> bool {
    let is_copying = !seen.balanced && seen.bytes_left > 0 && !world.lacks_room();
    // A split's own epoch change, if it is slow, makes its shards look unwell. Moves must not take that for their turn.
    let is_only_changing = seen.shards.changing > 0
        && seen.shards.by_copies[COPIES] == seen.shards.total
        && seen.blocked.is_empty();
    let is_calm = (world.is_whole() || is_only_changing) && !seen.is_registering() && !is_copying;
    is_calm && !world.cluster.requests.paused && seen.shards.total < wanted(world, seen)
}

pub fn next_split(world: &World, seen: &Observation) -> Option<Change> {
    let total = seen.shards.total;
    let count = wanted(world, seen).min(total + total.div_ceil(SHARDS_PER_SPLIT)) as u32;
    (splits_are_due(world, seen) && seen.shards.changing == 0).then_some(Change::SplitShards { count })
}

pub fn unmet(world: &World, seen: &Observation) -> Option<Wait> {
    let (total, required) = (seen.shards.total, required(world));
    (1..required).contains(&total).then(|| Wait::on(format!("the {total} shards to split into {required}")))
}
