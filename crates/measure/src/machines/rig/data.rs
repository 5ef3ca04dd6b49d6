//! What the rig's cluster holds: a little in every shard, and much in the first few.
//!
//! All of it goes in through clients, so that any release can take it and every key can be checked.

use ebb_check::Workload;

use super::options::Shape;
use crate::machines::clients;
use crate::machines::command::{Shard, Status};

/// What a table takes for one of the load generator's keys, beside its value.
const KEY_BYTES: u64 = 38;
/// The share of the spread data that the load works on.
const HOT_PART: u64 = 20;

/// One client's share of the bulk data, and of the load.
pub fn workloads(shape: &Shape, shards: &[Shard], clients: u32) -> (Vec<Workload>, Workload) {
    let holding = |bytes: u64, workload: Workload| Workload {
        keys: (bytes / (KEY_BYTES + workload.value_bytes as u64) / u64::from(clients)).max(1),
        ..workload
    };
    let bulk = Workload { value_bytes: shape.value_bytes as usize, threads: Some(2), ..Workload::default() };
    let large =
        shards.iter().take(shape.large_shards as usize).map(|Shard { slots: [first, last], .. }| {
            holding(shape.large_bytes, Workload { slots: Some(*first..=*last), ..bulk.clone() })
        });
    let hot_bytes = shape.data_bytes / HOT_PART;
    let spread = holding(shape.data_bytes - hot_bytes, bulk.clone());
    (
        large.chain([spread]).collect(),
        holding(hot_bytes, clients::share_of_load(shape.writes_per_second, clients)),
    )
}

/// About the size of the largest replica that a leaver held. `shards` and `before` are from before the shrink.
pub fn largest_moved(shape: &Shape, shards: &[Shard], before: &Status, after: &Status) -> u64 {
    let moves = |shard: &Shard| shard.replicas.iter().any(|it| after.host_of(&it.member).is_err());
    let large =
        if shards.iter().take(shape.large_shards as usize).any(moves) { shape.large_bytes } else { 0 };
    // Nothing reports one shard's size, so its share of what was written is taken of what the members hold.
    let written = shape.data_bytes + u64::from(shape.large_shards) * shape.large_bytes;
    let share = (large + shape.data_bytes / u64::from(shape.shards)) as f64 / written as f64;
    (share * before.members.iter().map(|member| member.bytes).sum::<u64>() as f64 / 3.0) as u64
}
