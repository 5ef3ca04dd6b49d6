//! What a job reads off the world.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_model::World;
use ebb_protocol::MemberId;
use ebb_protocol::store::Store;

use crate::machines::Machines;

pub fn is_at_rest(world: &mut World<Machines>) -> bool {
    world.map.records().all(|record| record.is_settled() && record.copies.is_empty()) && {
        let seen = world.observe();
        seen.balanced && seen.shards.fully_replicated == seen.shards.total
    }
}

pub fn shards_short_of_copies(world: &World<Machines>) -> usize {
    let epochs = world.map.records().filter_map(|record| record.active.as_ref());
    epochs.filter(|active| active.epoch.full_copies() < ebb_protocol::COPIES).count()
}

/// How many streams there are, how many members receive them, and the mean pace of those.
pub fn streams(world: &World<Machines>) -> (usize, usize, f64) {
    let receivers: BTreeSet<_> = world.streams().iter().map(|stream| stream.to).collect();
    let paces = receivers.iter().map(|id| world.machine(*id).copying.pace_percent);
    (
        world.streams().len(),
        receivers.len(),
        paces.map(f64::from).sum::<f64>() / receivers.len().max(1) as f64,
    )
}

pub fn bytes_on(world: &World<Machines>, members: &BTreeSet<MemberId>) -> u64 {
    let held = |&id: &MemberId| -> u64 {
        let Some(store) = world.members[&id].process.as_ref().map(|it| it.core.store()) else { return 0 };
        world.map.records().filter(|record| record.names(id)).map(|record| store.usage(record.id).bytes).sum()
    };
    members.iter().map(held).sum()
}

/// Each shard's members.
pub fn replica_sets(world: &World<Machines>) -> Vec<BTreeSet<MemberId>> {
    let epochs = world.map.records().flat_map(|record| &record.active).map(|active| &active.epoch);
    epochs.map(|epoch| epoch.replicas.iter().map(|replica| replica.member).collect()).collect()
}

/// What a job has done to the replica sets. It counts replicas, and takes all to be of one size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    pub sets_before: f64,
    pub sets: f64,
    /// The replicas of the shards that moved, which a proof reads, for each one that moved.
    pub read_for_each: f64,
    /// The share of those that moved to a zone which lacked the shard.
    pub crossing: f64,
}

impl Layout {
    pub fn between(world: &World<Machines>, before: &[BTreeSet<MemberId>]) -> Layout {
        let (after, zone) = (replica_sets(world), |id: &MemberId| &world.members[id].spec.zone);
        let (mut moved, mut read, mut crossed) = (0, 0, 0);
        for (old, new) in before.iter().zip(&after).filter(|(old, new)| old != new) {
            moved += new.difference(old).count();
            read += new.len();
            crossed += new.iter().filter(|it| old.iter().all(|was| zone(was) != zone(it))).count();
        }
        Layout {
            sets_before: BTreeSet::from_iter(before).len() as f64,
            sets: BTreeSet::from_iter(&after).len() as f64,
            read_for_each: read as f64 / moved as f64,
            crossing: crossed as f64 / moved as f64,
        }
    }
}

/// With how many others the mean member shares a shard.
pub fn peers(world: &World<Machines>) -> f64 {
    let homes = world.map.records().flat_map(|record| &record.active).map(|active| &active.epoch.replicas);
    let pairs = homes.flat_map(|all| all.iter().flat_map(|a| all.iter().map(|b| (a.member, b.member))));
    let pairs = BTreeSet::from_iter(pairs);
    pairs.len() as f64 / pairs.iter().filter(|(a, b)| a == b).count() as f64 - 1.0
}

/// The mean share of these machines' speed that copies use.
pub fn load(world: &World<Machines>, members: std::ops::RangeInclusive<u32>) -> f64 {
    members.clone().map(|id| world.machine(MemberId(id)).load).sum::<f64>() / members.count() as f64
}

/// Of the writes since the last call.
pub fn take_p99(world: &mut World<Machines>) -> Duration {
    let mut latencies = std::mem::take(&mut world.latencies);
    latencies.sort_unstable();
    latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
}
