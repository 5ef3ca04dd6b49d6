//! Holds the cluster to the [`Limit`]s of its volumes and disks: says which copies fit, and which writes are refused.
//!
//! A shard's size includes garbage, so its holders are first told to give that back. Where one shard has outgrown the
//! rest, its writes are refused first, and placement moves the others aside. Nothing here is stored: a new leader
//! works it out again from what members report.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::admin::{Blockage, Hindrance};
use ebb_protocol::capacity::{DiskSpace, LOG_RESERVE_BYTES, Limit, Purpose, Replaced};
use ebb_protocol::control::{Order, Room};
use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::facts::View;
use crate::roster::Presence;
use crate::situation::Situation;
use crate::wording::{blockage, list_members};
use crate::{Action, SessionId};

/// A shard is outsized if it takes a quarter of its volume, and this many times the mean of the cluster's others.
const OUTSIZED_RATIO: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Volume,
    Disk,
}

#[derive(Default)]
pub(crate) struct Rooms {
    shards: BTreeMap<ShardId, Room>,
    refusals: BTreeMap<Cause, (BTreeSet<MemberId>, BTreeSet<ShardId>)>,
    /// Members past the limit for moves, on their volume or their disk.
    tight: BTreeSet<MemberId>,
    /// The bytes on the fullest of them.
    fullest: u64,
    totals: Totals,
    told: BTreeMap<SessionId, Told>,
}

/// The sizes of one copy of the cluster's data.
#[derive(Clone, Copy, Default)]
struct Totals {
    bytes: u64,
    shards: u64,
}

#[derive(Default)]
struct Told {
    once_window: Option<std::time::Duration>,
    volume_size: Option<u64>,
    shards: BTreeMap<ShardId, Room>,
}

/// What each receiver holds, worked out once for a round of [`Rooms::has_room_for_copy`].
#[derive(Default)]
pub(crate) struct Holdings(BTreeMap<MemberId, u64>);

impl Rooms {
    /// Members that should shed data, if others have room.
    pub fn tight(&self) -> impl Iterator<Item = MemberId> {
        self.tight.iter().copied()
    }

    /// A member that takes a full one's place may get as full. Otherwise a full cluster could never be repaired.
    pub fn volume_limit(&self, volume_size: u64, purpose: Purpose) -> u64 {
        purpose.limit().of(volume_size).max(if purpose == Purpose::Repair { self.fullest } else { 0 })
    }

    fn refuse(&mut self, cause: Cause, member: MemberId, (shard, room): (ShardId, Room)) {
        self.shards.entry(shard).and_modify(|worst| *worst = room.max(*worst)).or_insert(room);
        let (members, shards) = self.refusals.entry(cause).or_default();
        members.insert(member);
        shards.insert(shard);
    }

    /// Tells members what has changed. Returns those whose disks have run out, or have room again.
    pub fn review(&mut self, view: View, actions: &mut Vec<Action>) -> Vec<MemberId> {
        let totals =
            Totals { bytes: view.shards.iter().map(|it| it.bytes).sum(), shards: view.shards.len() as u64 };
        let mut rooms = Rooms { totals, ..Rooms::default() };
        let has_full_disk = |it: &Presence| it.disk.is_some_and(|disk| disk.has_reached(Limit::Write));
        // A disk that fills is failed over like a dead one, which serves clients better while others have room.
        let live = || view.roster.members.iter().filter(|(_, presence)| presence.is_up());
        let roomy = live().filter(|(_, it)| !it.is_leaving() && !has_full_disk(it));
        let zones_without = |member: Option<MemberId>| {
            BTreeSet::from_iter(roomy.clone().filter(|(id, _)| Some(**id) != member).map(|(_, it)| it.zone))
                .len()
        };
        let (can_fail_over, mut is_needed) = (zones_without(None) >= COPIES, BTreeMap::new());
        live().for_each(|(&id, _)| rooms.review_member(view, id, can_fail_over));
        for situation in view.unfinished.iter().map(|shard| view.situation(*shard)) {
            for id in situation.replicas().iter().filter(|it| !it.full).map(|it| it.member) {
                if *is_needed.entry(id).or_insert_with(|| zones_without(Some(id)) < COPIES) {
                    rooms.review_stand_in(situation, id);
                }
            }
        }

        let mut changed = Vec::new();
        for (&id, presence) in &view.roster.members {
            // Its store would soon take no more values, since it keeps the rest to free itself.
            let has_run_out = !presence.has_room_for_logs()
                || presence.is_out_of_disk
                    && presence.disk.is_some_and(|disk| disk.free < LOG_RESERVE_BYTES * 3 / 4);
            let is_out = can_fail_over && presence.is_up() && has_run_out;
            changed.extend((presence.is_out_of_disk != is_out).then_some(id));
        }
        let told = std::mem::replace(self, rooms).told;
        self.tell_of_room(view, told, actions);
        changed
    }

    fn review_member(&mut self, view: View, id: MemberId, can_fail_over: bool) {
        let (Some(member), disk) = (view.map.members.get(&id), view.roster.members[&id].disk) else { return };
        let (volume_size, shards) = (member.spec.capacity_bytes, &view.roster.members[&id].shards);
        let reaches = |limit: Limit, bytes| {
            bytes >= limit.of(volume_size) || disk.is_some_and(|disk| disk.has_reached(limit))
        };
        // A bound that is cheap to work out, and enough for most members.
        if !reaches(Limit::Move, shards.iter().map(|shard| view.known(*shard).bytes).sum()) {
            return;
        }
        let sizes = Vec::from_iter(Self::held_by(view, id));
        let bytes = sizes.iter().map(|(_, bytes)| bytes).sum();
        if reaches(Limit::Move, bytes) {
            self.tight.insert(id);
            self.fullest = self.fullest.max(bytes);
        }
        if !reaches(Limit::Compact, bytes) {
            return;
        }
        let takes_writes = |shard: &ShardId| view.situation(*shard).replica(id).is_some();
        for shard in shards.iter().copied().filter(takes_writes) {
            self.shards.entry(shard).or_insert(Room::Little);
            // A stand-in's log needs no compaction. Only a copy frees it, so it leaves room for one that is under way.
            let kept_free = |disk: DiskSpace| match view.situation(shard).has_files(id) {
                true => view.known(shard).bytes,
                false => disk.usage.reserved,
            };
            if !can_fail_over && disk.is_some_and(|disk| disk.refuses_writes_to(kept_free(disk))) {
                self.refuse(Cause::Disk, id, (shard, Room::None));
            }
        }
        for refused in
            refused_by_volume(&sizes, volume_size, self.totals).filter(|(shard, _)| takes_writes(shard))
        {
            self.refuse(Cause::Volume, id, refused);
        }
    }

    /// Only a copy frees a stand-in's log, so the log must leave room for one. Garbage may be half of what that would send.
    fn review_stand_in(&mut self, situation: Situation, id: MemberId) {
        let (shard, bytes) = (situation.record.id, situation.known.bytes);
        let Some(disk) = situation.roster.get(id).filter(|it| it.is_up()).and_then(|it| it.disk) else {
            return;
        };
        // The source may have far more garbage than the primary, whose size this is.
        if 2 * bytes > disk.room_for_copy(2 * bytes, Purpose::Repair) {
            self.shards.entry(shard).or_insert(Room::Little);
        }
        if situation.has_a_long_log(id) && disk.refuses_writes_to(bytes) {
            self.refuse(Cause::Disk, id, (shard, Room::None));
        }
    }

    /// The shards whose files the member has and is to keep, or still serves. A copy under way isn't among them.
    fn held_by(view: View, member: MemberId) -> impl Iterator<Item = (ShardId, u64)> {
        let shards = view.roster.members[&member].shards.iter().map(move |shard| view.situation(*shard));
        let held = shards.filter(move |it| {
            it.is_full_replica(member)
                || (it.has_files(member) && (it.home.contains(&member) || it.is_ordered(member)))
        });
        held.map(|it| (it.record.id, it.known.bytes))
    }

    /// `inflow` is the size of the copies that run into the member, and of those that run into its host. The receiver
    /// has the last word, since it sees fresh sizes and other clusters' copies.
    pub fn has_room_for_copy(
        &self,
        view: View,
        holdings: &mut Holdings,
        (to, shard): (MemberId, ShardId),
        inflow: (u64, u64),
    ) -> bool {
        let Some(mut disk) = view.roster.members[&to].disk else { return false };
        let situation = view.situation(shard);
        let (bytes, purpose) = (situation.known.bytes, Purpose::of(situation.record));
        let held = *holdings.0.entry(to).or_insert_with(|| Self::held_by(view, to).map(|(_, it)| it).sum());
        let added = if situation.has_files(to) { 0 } else { bytes };
        let log = situation.known.holders.get(&to).map_or(0, |it| it.backlog_bytes);
        disk.usage.reserved = disk.usage.reserved.max(inflow.1);
        held + inflow.0 + added <= self.volume_limit(view.map.members[&to].spec.capacity_bytes, purpose)
            && disk.takes_copy(bytes, purpose, Replaced { files: bytes - added, log })
    }

    pub fn blocked_writes(&self, view: View) -> Vec<Blockage> {
        let refused = self.refusals.iter().map(|(cause, (members, shards))| {
            let cause = match cause {
                Cause::Volume => "volumeSize is reached",
                Cause::Disk => "the disk is nearly full",
            };
            let names = list_members(&Vec::from_iter(members.iter().copied()));
            let text = format!("writes that add data are refused: {cause} on {names}");
            let shards = shards.iter().copied().collect();
            Blockage { shards, members: members.clone(), ..blockage(Hindrance::Full, text) }
        });
        let out_of_disk = view.roster.members.iter().filter(|(_, it)| it.is_out_of_disk);
        let members: Vec<MemberId> = out_of_disk.map(|(member, _)| *member).collect();
        let failed_over = (!members.is_empty()).then(|| {
            let text = format!("the disk is full on {}, and others stand in", list_members(&members));
            Blockage { members: members.into_iter().collect(), ..blockage(Hindrance::NoRoom, text) }
        });
        refused.chain(failed_over).collect()
    }

    fn tell_of_room(&mut self, view: View, mut told: BTreeMap<SessionId, Told>, actions: &mut Vec<Action>) {
        for (id, presence) in &view.roster.members {
            let Some(session) = presence.session.as_ref().map(|session| session.id) else { continue };
            let room = |shard: &ShardId| Some((*shard, *self.shards.get(shard)?));
            let short = if self.shards.is_empty() { None } else { Some(&presence.shards) };
            let now = Told {
                once_window: view.map.once_window,
                volume_size: view.map.members.get(id).map(|member| member.spec.capacity_bytes),
                shards: short.into_iter().flatten().filter_map(room).collect(),
            };
            let before = told.remove(&session).unwrap_or_default();
            let orders = [
                now.once_window.filter(|_| now.once_window != before.once_window).map(Order::OnceWindow),
                now.volume_size.filter(|_| now.volume_size != before.volume_size).map(Order::VolumeSize),
                (now.shards != before.shards).then(|| Order::Room(now.shards.clone())),
            ];
            actions.extend(orders.into_iter().flatten().map(|order| Action::Send { session, order }));
            self.told.insert(session, now);
        }
    }
}

/// The shards whose writes a volume refuses. An outsized shard counts by half against the others, so that one full
/// hash tag doesn't stop them.
fn refused_by_volume(
    sizes: &[(ShardId, u64)],
    volume_size: u64,
    cluster: Totals,
) -> impl Iterator<Item = (ShardId, Room)> {
    let total = sizes.iter().map(|(_, bytes)| bytes).sum::<u64>();
    let is_outsized = move |bytes: u64| {
        let mean_of_others =
            cluster.bytes.saturating_sub(bytes).checked_div(cluster.shards.saturating_sub(1));
        bytes > volume_size / 4 && mean_of_others.is_some_and(|mean| bytes > mean * OUTSIZED_RATIO)
    };
    let outsized: u64 = sizes.iter().map(|(_, bytes)| *bytes).filter(|bytes| is_outsized(*bytes)).sum();
    let is_full = move |bytes| bytes >= Limit::Write.of(volume_size);
    sizes.iter().filter_map(move |&(shard, bytes)| {
        match is_full(total - outsized + outsized.min(volume_size) / 2) {
            true => Some((shard, Room::None)),
            false => (is_full(total) && is_outsized(bytes)).then_some((shard, Room::Outsized)),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refused(sizes: &[u64]) -> usize {
        let sizes = Vec::from_iter((0..).map(ShardId).zip(sizes.iter().copied()));
        let cluster =
            Totals { bytes: sizes.iter().map(|(_, bytes)| bytes).sum(), shards: sizes.len() as u64 };
        refused_by_volume(&sizes, 1000, cluster).count()
    }

    #[test]
    fn a_full_volume_refuses_an_outsized_shard_first_and_even_shards_together() {
        assert_eq!([refused(&[333; 3]), refused(&[334; 3]), refused(&[1000])], [0, 3, 1]);
        // A tag's shard is alone on its member once the others have moved aside.
        let alone = |bytes, shards| {
            Vec::from_iter(refused_by_volume(&[(ShardId(0), 1000)], 1000, Totals { bytes, shards }))
        };
        assert_eq!(
            [alone(1000, 1), alone(1600, 64)],
            [[(ShardId(0), Room::None)], [(ShardId(0), Room::Outsized)]]
        );
        let with_tag = |tag, each| refused(&[&[tag][..], &[each; 20]].concat());
        assert_eq!(
            [with_tag(700, 10), with_tag(800, 10), with_tag(5000, 10), with_tag(800, 30)],
            [0, 1, 1, 21]
        );
    }
}
