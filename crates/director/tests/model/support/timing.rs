//! The waits that members report, in place of those that they measure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_model::World;
use ebb_protocol::control::{HEARTBEAT_INTERVAL, OVERDUE};
use ebb_protocol::store::Store;
use ebb_protocol::waits::{Load, Samples, Waits};
use ebb_protocol::{MemberId, ShardId, Time};
use rand::Rng;

use super::{Plain, millis};

#[derive(Default)]
pub struct Timing {
    /// Added to the millisecond that a sync takes.
    pub disks: BTreeMap<MemberId, Duration>,
    /// Whether those syncs hold up replication, and are not only reported.
    pub syncs_take_time: bool,
    /// Since when the sync of each of these members has been running. It never ends.
    pub hung: BTreeMap<MemberId, Time>,
    /// Added to every round trip with the member.
    pub links: BTreeMap<MemberId, Duration>,
    /// Added to the round trips between two members, the lower id first.
    pub pairs: BTreeMap<[MemberId; 2], Duration>,
    /// Whether one round trip in each heartbeat is spared that.
    pub jitter: bool,
    /// Added to round trips with a member while it receives a copy, as where copies fill its network.
    pub queueing_behind_copies: Duration,
    /// Added to a member's syncs while it receives a copy.
    pub receiving: Duration,
    /// Added to the syncs of a member with a `slow_disk`, while it receives copies and no lower cap holds them back.
    pub full_disk: Duration,
    /// The chance that each of the member's links stalls for 200 ms during a heartbeat.
    pub stalls: BTreeMap<MemberId, f64>,
    /// It takes 20 MiB a second, and the others next to nothing.
    pub hot_shard: Option<ShardId>,
    /// Every shard takes that much.
    pub bulk_load: bool,
    /// Members whose stores hold each sync back for this long.
    pub throttles: BTreeMap<MemberId, Duration>,
    /// Members whose event loops never rest, and are this late with everything.
    pub flooded: BTreeMap<MemberId, Duration>,
    /// The chance that a member's syncs take 400 ms longer during a heartbeat.
    pub hiccups: f64,
    /// Members whose next heartbeat says that they have waited this long for a core.
    pub starved: BTreeMap<MemberId, Duration>,
    /// The milliseconds of each heartbeat for which these members' event loops run, and wait for a core.
    pub processors: BTreeMap<MemberId, [u64; 2]>,
    /// Kept by the model.
    pub copied_at_heartbeat: BTreeMap<MemberId, u64>,
}

fn samples(each: Duration, bytes: u64) -> Samples {
    let mut samples = Samples::default();
    let count = HEARTBEAT_INTERVAL.div_duration_f64(each).clamp(1.0, 10.0) as u64;
    (0..count).for_each(|_| samples.record(each, bytes / count));
    samples
}

pub(super) fn waits(world: &mut World<Plain>, me: MemberId) -> Waits {
    let copied = world.process(me).core.store().copied_bytes();
    let earlier =
        world.hardware.timing.as_mut().and_then(|timing| timing.copied_at_heartbeat.insert(me, copied));
    let copied = copied.saturating_sub(earlier.unwrap_or(copied));
    let starved =
        world.hardware.timing.as_mut().and_then(|timing| timing.starved.remove(&me)).unwrap_or_default();
    let (mut waits, Some(timing)) = (Waits::default(), &world.hardware.timing) else {
        return Waits::default();
    };
    let receivers = BTreeSet::from_iter(world.streams().iter().map(|stream| stream.to));
    let receives = |member| receivers.contains(&member);
    let fills_its_disk = |member: &&MemberId| {
        let is_uncapped = |disk| world.process(**member).told.pace.is_none_or(|cap| cap >= disk);
        world.members[member].slow_disk.is_some_and(is_uncapped)
    };
    let filled = BTreeSet::from_iter(receivers.iter().filter(fills_its_disk).copied());
    let sync = |member| {
        millis(1)
            + timing.disks.get(&member).copied().unwrap_or_default()
            + timing.receiving * receives(member).into()
            + timing.full_disk * filled.contains(&member).into()
            + timing.throttles.get(&member).copied().unwrap_or_default()
            + timing.flooded.get(&member).copied().unwrap_or_default()
    };
    let link = |member| {
        timing.links.get(&member).copied().unwrap_or_default()
            + timing.queueing_behind_copies * receives(member).into()
    };
    waits.syncing_for = timing.hung.get(&me).map_or(Duration::ZERO, |since| world.now - *since);
    waits.load = Load {
        period: HEARTBEAT_INTERVAL + starved,
        starved,
        throttle: timing.throttles.get(&me).copied().unwrap_or_default(),
        bytes: copied,
        busy: HEARTBEAT_INTERVAL * timing.flooded.contains_key(&me).into(),
    };
    if let Some(&[runs, waits_for_a_core]) = timing.processors.get(&me) {
        (waits.load.busy, waits.load.starved) = (millis(runs + waits_for_a_core), millis(waits_for_a_core));
    }
    for record in world.map.records().filter(|record| record.names(me)) {
        let bytes = if timing.bulk_load || timing.hot_shard == Some(record.id) { 5 << 20 } else { 100 };
        // What is logged is also written to a table.
        waits.load.bytes += 2 * bytes;
        waits.disk = samples(sync(me), 0);
        let Some(active) = record.active.as_ref().filter(|it| it.epoch.primary == me) else { continue };
        let replicas = active.epoch.replicas.iter().map(|replica| replica.member);
        for other in replicas.chain(record.copies.iter().map(|copy| copy.to)) {
            if other != me && world.members[&other].runs() && world.members[&other].holds(record.id) {
                let pair = timing.pairs.get(&[me.min(other), me.max(other)]).copied().unwrap_or_default();
                let took = sync(other) + link(other) + link(me) + pair;
                let waited = waits.followers.entry(other).or_default();
                waited.add(samples(took, bytes));
                if timing.jitter {
                    waited.record(sync(other), 0);
                }
            }
        }
    }
    // As a member does whose partners are all slow, it pings another.
    if !waits.followers.is_empty() && waits.followers.keys().all(|other| link(*other) + link(me) >= OVERDUE) {
        let others = world.members.keys().filter(|it| **it != me && !waits.followers.contains_key(it));
        if let Some(&other) = others.min_by_key(|it| it.0.wrapping_sub(me.0)) {
            waits.followers.entry(other).or_default().record(link(other) + link(me), 0);
        }
    }
    if timing.hiccups > 0.0 && world.random.random_bool(timing.hiccups) {
        waits.disk = samples(sync(me) + millis(400), 0);
    }
    for (other, waited) in &mut waits.followers {
        let chance: f64 = [me, *other].iter().filter_map(|end| timing.stalls.get(end)).sum();
        if chance > 0.0 && world.random.random_bool(chance) {
            waited.record(millis(204), 0);
        }
    }
    waits
}
