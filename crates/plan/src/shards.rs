//! How many shards a cluster should have, and the steps in which it gets them.
//!
//! `layout.shards` is the number that it was created with, and never changes, since it says which slots each shard has.
//! Shards never merge, so the number that it has only rises.

use ebb_api::{ClusterSpec, Error, Result};
use ebb_protocol::admin::{Change, Observation, default_shard_count};
use ebb_protocol::sharding::Sharding;

use crate::waits::Wait;
use crate::world::World;

/// A split holds a shard's requests for one epoch change, so one step splits at most one shard in this many.
const SHARDS_PER_SPLIT: usize = 8;

fn first_sharding(world: &World) -> Sharding {
    Sharding::even(world.cluster.layout.shards as usize)
}

/// As far as is known.
pub fn present(world: &World) -> usize {
    first_sharding(world).with_count(world.observation.map_or(0, |seen| seen.shards.total)).count()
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

/// What the spec asks for.
fn required(world: &World) -> usize {
    first_sharding(world).with_count(world.cluster.spec.shards.unwrap_or(0) as usize).count()
}

/// Splitting is safe at any time. It waits for a sound cluster so as to add nothing to an outage.
pub fn next_split(world: &World, seen: &Observation) -> Option<Change> {
    let (total, wanted) = (seen.shards.total, required(world));
    let is_calm = world.is_whole() && seen.shards.changing == 0 && !seen.is_registering();
    let count = wanted.min(total + total.div_ceil(SHARDS_PER_SPLIT)) as u32;
    (total < wanted && is_calm && !world.cluster.requests.paused).then_some(Change::SplitShards { count })
}

pub fn unmet(world: &World, seen: &Observation) -> Option<Wait> {
    let (total, required) = (seen.shards.total, required(world));
    (1..required).contains(&total).then(|| Wait::on(format!("the {total} shards to split into {required}")))
}
