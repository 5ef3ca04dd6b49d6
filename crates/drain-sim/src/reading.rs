//! The time that members take to compare replicas and to read them back, which a store in memory does at once.
//!
//! The shipped leader orders both. How a store on a disk paces them is restated here, from its `digests` and
//! `read_back`, so a change there needs one here. journal/rig.md checks the two against each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_director::ClusterMap;
use ebb_model::World;
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Report, ShardNews};
use ebb_protocol::map::Epoch;
use ebb_protocol::store::Store;
use ebb_protocol::{EpochNumber, MemberId, ShardId, Time};

use crate::job::MB;
use crate::machines::{Machines, STEP};

/// In a longer drain, reading back waits.
const HORIZON: Duration = Duration::from_mins(20);
/// How often a member looks for replicas that have arrived.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Reading {
    comparisons: BTreeMap<ShardId, Comparison>,
    /// What a member has read outlasts its process.
    read_backs: BTreeMap<MemberId, ReadBack>,
    next_look: Time,
}

/// One whose result is kept from the leader until every replica has been read.
struct Comparison {
    epoch: EpochNumber,
    primary: MemberId,
    result: Report,
    unread_bytes: BTreeMap<MemberId, f64>,
}

#[derive(Default)]
struct ReadBack {
    /// Those that have been read, or are in `unread_bytes`.
    shards: BTreeSet<ShardId>,
    unread_bytes: f64,
}

/// A thread that wants to read in this step.
pub struct Reader {
    pub member: MemberId,
    /// Bytes a second.
    pub most: f64,
    /// Otherwise it reads back.
    compares: Option<ShardId>,
}

impl Reading {
    pub fn is_comparing(&self) -> bool {
        !self.comparisons.is_empty()
    }

    /// A copy is read back while it arrives, and that counts for the proof.
    pub fn note_read_on_arrival(&mut self, member: MemberId, shard: ShardId) {
        self.read_backs.entry(member).or_default().shards.insert(shard);
    }

    pub fn is_reading_back(world: &World<Machines>) -> bool {
        world
            .reading
            .read_backs
            .iter()
            .any(|(id, it)| it.unread_bytes > 0.0 && world.members[id].process.is_some())
    }

    /// The leader repeats its order meanwhile, and the results of that are dropped.
    pub fn delay_report(world: &mut World<Machines>, primary: MemberId, report: Report) -> Option<Report> {
        let (shard, epoch, pair) = match report {
            Report::Shard { shard, epoch, news: ShardNews::Compared { .. } } => (shard, epoch, None),
            Report::Shard { shard, epoch, news: ShardNews::PairAgrees(pair) } => (shard, epoch, Some(pair)),
            _ => return Some(report),
        };
        let active = active_epoch(&world.map, shard).filter(|it| it.number == epoch)?;
        let bytes = world.process(primary).core.store().usage(shard).bytes as f64;
        let members = pair.map_or_else(|| active.replicas.iter().map(|it| it.member).collect(), Vec::from);
        let unread_bytes = members.into_iter().map(|member| (member, bytes)).collect();
        let comparison = Comparison { epoch, primary, result: report, unread_bytes };
        world.reading.comparisons.entry(shard).or_insert(comparison);
        None
    }

    pub fn readers(world: &mut World<Machines>) -> Vec<Reader> {
        if world.now >= world.reading.next_look {
            world.reading.next_look = world.now + LOOK_INTERVAL;
            Self::look_for_arrivals(world);
        }
        // A new epoch ends a comparison, and the leader then orders another.
        let World { map, hardware, .. } = world;
        let epoch_of = |shard: &ShardId| active_epoch(map, *shard).map(|it| it.number);
        hardware.reading.comparisons.retain(|shard, comparison| epoch_of(shard) == Some(comparison.epoch));

        let mut readers = Vec::new();
        for (&shard, comparison) in &world.reading.comparisons {
            let reader = |member: &MemberId| Reader {
                member: *member,
                most: world.job.compare * MB,
                compares: Some(shard),
            };
            readers.extend(comparison.unread_bytes.keys().map(reader));
        }
        for (&member, ReadBack { unread_bytes, .. }) in &world.reading.read_backs {
            let told = world.members[&member].process.as_ref().and_then(|process| process.told.drain_left);
            if let Some(drain_left) = told.filter(|left| *left <= HORIZON && *unread_bytes > 0.0) {
                // In half the time, since more replicas are on their way.
                let time = (drain_left / 2).saturating_sub(2 * HEARTBEAT_INTERVAL);
                let most = (unread_bytes / time.as_secs_f64()).min(world.job.read_back * MB);
                readers.push(Reader { member, most, compares: None });
            }
        }
        readers
    }

    /// By one step, in which each reader had its rate.
    pub fn advance(world: &mut World<Machines>, readers: &[Reader], rates: &[f64]) {
        let Reading { comparisons, read_backs, .. } = &mut world.hardware.reading;
        for (Reader { member, compares, .. }, rate) in readers.iter().zip(rates) {
            let unread = match compares {
                Some(shard) => comparisons.get_mut(shard).and_then(|it| it.unread_bytes.get_mut(member)),
                None => read_backs.get_mut(member).map(|it| &mut it.unread_bytes),
            };
            let unread = unread.expect("each reader has something to read");
            *unread = (*unread - rate * STEP.as_secs_f64()).max(0.0);
        }
        let is_over = |_: &ShardId, comparison: &mut Comparison| {
            comparison.unread_bytes.retain(|_, bytes| *bytes > 0.0);
            comparison.unread_bytes.is_empty()
        };
        for (_, Comparison { primary, result, .. }) in Vec::from_iter(comparisons.extract_if(.., is_over)) {
            if world.members[&primary].runs() {
                world.report(primary, result);
            }
        }
    }

    fn look_for_arrivals(world: &mut World<Machines>) {
        let World { members, hardware, .. } = world;
        for (&id, member) in members {
            let Some(process) = &member.process else { continue };
            let ReadBack { shards, unread_bytes } = hardware.reading.read_backs.entry(id).or_default();
            for &shard in process.told.read_back.shards.keys() {
                if !shards.contains(&shard) && member.is_full(shard) {
                    shards.insert(shard);
                    *unread_bytes += process.core.store().usage(shard).bytes as f64;
                }
            }
        }
    }
}

fn active_epoch(map: &ClusterMap, shard: ShardId) -> Option<&Epoch> {
    Some(&map.records().nth(shard.0.into())?.active.as_ref()?.epoch)
}
