//! Stops writes that add data before a member passes its capacity, or fills its disk.
//!
//! A shard's size includes garbage, so its holders are first told to give that back. Nothing here is stored: a
//! new leader works it out again from what members report.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::admin::{Blockage, Hindrance};
use ebb_protocol::control::{Order, Room};
use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::blockages::blockage;
use crate::observe::list_members;
use crate::roster::Presence;
use crate::{Action, ClusterMap, Director, SessionId};

/// Beside room to merge a shard: for the log, for flushes, and for what is written before members hear.
const DISK_RESERVE_BYTES: u64 = 128 << 20;
/// A member's log grows by a segment at a time.
const LAST_DISK_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shortage {
    NearCapacity,
    AtCapacity,
    Disk,
}

#[derive(Default)]
pub(crate) struct Rooms {
    /// The last review found no shortage, and has told everyone.
    is_at_rest: bool,
    short: BTreeMap<MemberId, Shortage>,
    shards: BTreeMap<ShardId, Room>,
    /// Sessions that have been told of any shard.
    told: BTreeMap<SessionId, BTreeMap<ShardId, Room>>,
}

/// One that has run out is taken back only once it could receive a copy.
fn is_out_of_disk(presence: &Presence) -> bool {
    presence.disk_free_bytes.is_some_and(|free| free < LAST_DISK_BYTES)
        || presence.is_out_of_disk && !presence.has_disk_for(0)
}

impl Director {
    pub(crate) fn review_room(&mut self, map: &ClusterMap) {
        let live = || self.roster.members.iter().filter(|(_, presence)| presence.is_up());
        let mut short: BTreeMap<_, _> =
            live().filter_map(|(&id, presence)| Some((id, self.shortage(map, id, presence)?))).collect();
        if short.is_empty() && self.rooms.is_at_rest {
            return;
        }
        self.rooms.is_at_rest = short.is_empty();
        // A disk that fills is failed over like a dead one, which serves clients better while others have room.
        let roomy = live().filter(|(id, it)| !it.is_leaving() && short.get(id) != Some(&Shortage::Disk));
        let can_fail_over = roomy.map(|(_, it)| it.zone).collect::<BTreeSet<_>>().len() >= COPIES;
        for (id, presence) in &mut self.roster.members {
            let is_out = can_fail_over && short.contains_key(id) && is_out_of_disk(presence);
            if std::mem::replace(&mut presence.is_out_of_disk, is_out) != is_out {
                self.dirty.extend(&presence.shards);
            }
        }
        if can_fail_over {
            short.retain(|_, shortage| *shortage != Shortage::Disk);
        }
        let room = |member| match short.get(&member)? {
            Shortage::NearCapacity => Some(Room::Little),
            Shortage::AtCapacity | Shortage::Disk => Some(Room::None),
        };
        let shards = map.records().filter_map(|record| {
            let replicas = &record.active.as_ref()?.epoch.replicas;
            Some((record.id, replicas.iter().filter_map(|replica| room(replica.member)).max()?))
        });
        self.rooms.shards = shards.collect();
        self.rooms.short = short;
        self.tell_of_room();
    }

    pub(crate) fn blocked_writes(&self, map: &ClusterMap) -> Vec<Blockage> {
        let refused = |(shortage, cause): (Shortage, &str)| {
            let short = self.rooms.short.iter().filter(|(_, it)| **it == shortage);
            let members: Vec<MemberId> = short.map(|(member, _)| *member).collect();
            let is_on_one = |shard: &ShardId| {
                members.iter().any(|member| self.situation(map, *shard).replica(*member).is_some())
            };
            let shards: Vec<ShardId> = self.rooms.shards.keys().copied().filter(is_on_one).collect();
            let text = format!("writes that add data are refused: {cause} on {}", list_members(&members));
            let members = members.into_iter().collect();
            (!shards.is_empty()).then_some(Blockage { shards, members, ..blockage(Hindrance::Full, text) })
        };
        let causes =
            [(Shortage::AtCapacity, "volumeSize is reached"), (Shortage::Disk, "the disk is nearly full")];
        let out_of_disk = self.roster.members.iter().filter(|(_, it)| it.is_out_of_disk);
        let members: Vec<MemberId> = out_of_disk.map(|(member, _)| *member).collect();
        let failed_over = (!members.is_empty()).then(|| {
            let text = format!("the disk is full on {}, and others stand in", list_members(&members));
            Blockage { members: members.into_iter().collect(), ..blockage(Hindrance::NoRoom, text) }
        });
        causes.into_iter().filter_map(refused).chain(failed_over).collect()
    }

    fn shortage(&self, map: &ClusterMap, member: MemberId, presence: &Presence) -> Option<Shortage> {
        let sizes = presence.shards.iter().map(|shard| self.known(*shard).bytes);
        let (at_most, largest) = sizes.fold((0, 0), |(sum, most), bytes| (sum + bytes, bytes.max(most)));
        let capacity = map.members.get(&member)?.spec.capacity_bytes;
        let near = capacity - capacity / 10;
        let bytes = if at_most >= near { self.bytes_on(map, member) } else { 0 };
        if bytes >= capacity {
            Some(Shortage::AtCapacity)
        } else if presence.disk_free_bytes.is_some_and(|free| free < largest + DISK_RESERVE_BYTES) {
            Some(Shortage::Disk)
        } else {
            (bytes >= near).then_some(Shortage::NearCapacity)
        }
    }

    fn tell_of_room(&mut self) {
        let mut told = std::mem::take(&mut self.rooms.told);
        for presence in self.roster.members.values() {
            let Some(session) = presence.session.as_ref().map(|session| session.id) else { continue };
            let room = |shard: &ShardId| Some((*shard, *self.rooms.shards.get(shard)?));
            let shards: BTreeMap<_, _> = presence.shards.iter().filter_map(room).collect();
            if told.remove(&session).unwrap_or_default() != shards {
                self.actions.push(Action::Send { session, order: Order::Room(shards.clone()) });
            }
            if !shards.is_empty() {
                self.rooms.told.insert(session, shards);
            }
        }
    }
}
