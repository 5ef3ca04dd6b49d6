//! Which keys can be read nowhere, going by the disks themselves and never by what `ebb recover` says of them.
//!
//! A run that has such keys is played twice. The first time their bits flip back, and nothing may be lost. The second time
//! a person gives them up, and no other key may go with them.

use std::ops::Range;

use bytes::Bytes;
use ebb_protocol::log::{LogShape, Position};
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{Place, Ranks, ReplicaState, Store, end_rank};
use ebb_protocol::{MemberId, ShardId};
use ebb_recovery::Plan;
use ebb_storage::MemoryDisk;
use tracing::info;

use crate::clients::twin_of;
use crate::scenario::Scenario;
use crate::verdict::{catch, require};
use crate::world::World;
use crate::{Broken, Summary};

/// The summary is of the first time.
pub fn play(scenario: Scenario) -> Result<Summary, Broken> {
    play_with(scenario, |_| {})
}

pub fn play_with(scenario: Scenario, before_step: impl FnMut(&mut World) + Clone) -> Result<Summary, Broken> {
    let summary = catch(|| World::new(scenario.clone()).run_with(before_step.clone()))?;
    if summary.flipped_back {
        catch(|| World::new(Scenario { keeps_damage: true, ..scenario }).run_with(before_step))?;
    }
    Ok(summary)
}

impl World {
    /// Each of these disks, with its replica that has the shard's slots.
    fn copies_of(&self, shard: ShardId, counts: impl Fn(MemberId) -> bool) -> Vec<(&MemoryDisk, ShardId)> {
        let members =
            self.members.iter().filter(|(id, it)| counts(**id) && !self.hosts[&it.host].is_destroyed);
        let disks = members.map(|(_, member)| {
            member.process.as_ref().map_or(&member.disk.data, |process| process.node.store().visible())
        });
        disks.map(|disk| (disk, self.checks.replica_with(shard, disk.sharding()))).collect()
    }

    /// In a tree of any age. Only a loss while the cluster wasn't whole can leave any.
    pub fn bad_on_every_disk(&self, counts: impl Fn(MemberId) -> bool) -> Vec<Range<Place>> {
        let records = self.checks.records.iter().filter(|_| self.nemesis.losses.may_be_stuck);
        let bad = |shard| {
            MemoryDisk::bad_on_all(
                self.copies_of(shard, &counts).into_iter(),
                self.checks.sharding.ranks(shard),
            )
        };
        records.flat_map(|record| bad(record.id)).collect()
    }

    /// Whether some keys are to be given up, or are sound only on a retired member, which only `ebb recover` starts again.
    /// `status` must name that command.
    pub fn needs_salvage(&self) -> bool {
        let is_in_service = |id| self.members[&id].process.is_some() || !self.checks.retired.contains(&id);
        let needs_retired = self.serves_every_shard()
            && self.bad_on_every_disk(is_in_service) != self.bad_on_every_disk(|_| true);
        (needs_retired || self.scenario.keeps_damage && !self.unreadable().is_empty())
            && self.advice().contains("ebb recover")
    }

    /// In every tree that the logs carry furthest, on the members that are awake or awaited. An older tree may have an older
    /// value, which is no substitute.
    pub fn unreadable(&self) -> Vec<Range<Place>> {
        self.unreadable_from(1)
    }

    /// A copy with no commit counts only if `least_committed` allows it, and no other has one.
    fn unreadable_from(&self, least_committed: u64) -> Vec<Range<Place>> {
        let counts = |id| self.members[&id].awake().is_some() || !self.story.person.has_given_up(id);
        let bad = |shard| {
            let mut copies = self.copies_of(shard, counts);
            let logs = Vec::from_iter(copies.iter().map(|&(disk, own)| &disk.state(own).log));
            copies.retain(|&(disk, own)| !disk.state(own).log_only && disk.state(own).log.last().index > 0);
            let has_commits = copies.iter().any(|&(disk, own)| disk.state(own).committed > 0);
            copies
                .retain(|&(disk, own)| disk.state(own).committed >= least_committed.max(has_commits.into()));
            let reach = |&(disk, own): &(&MemoryDisk, ShardId)| reach_of(disk.state(own), logs.clone());
            let Some(furthest) = copies.iter().map(reach).max() else { return Vec::new() };
            copies.retain(|copy| reach(copy) == furthest);
            MemoryDisk::bad_on_all(copies.into_iter(), self.checks.sharding.ranks(shard))
        };
        let records = self.checks.records.iter().filter(|_| self.nemesis.losses.may_be_stuck);
        records.flat_map(|record| bad(record.id)).collect()
    }

    /// For the trace.
    pub fn describe_damage(&self) {
        for (id, process) in self.members.iter().filter_map(|(id, it)| Some((id, it.process.as_ref()?))) {
            let store = process.node.store();
            for shard in store.shards() {
                info!(
                    "member {id} has shard {shard} as {:?}, with holes {:?}",
                    store.state(shard),
                    store.holes(shard)
                );
            }
        }
        info!("no current copy can read {:?}", self.unreadable());
    }

    pub fn flip_back(&mut self, lost: &[Range<Place>]) {
        self.nemesis.losses.flipped_back |= !lost.is_empty();
        for process in self.members.values_mut().filter_map(|member| member.process.as_mut()) {
            lost.iter().for_each(|places| process.node.store_mut().undo_damage(places));
        }
    }

    /// Its decision is about to be sent.
    pub fn check_salvage(&mut self, plan: &Plan) {
        let unreadable = self.unreadable_from(0);
        let lost = Ranks::from_iter(unreadable.iter().map(|it| it.start.0..end_rank(&it.end)));
        let shown = Ranks::from_iter(plan.shards.iter().flat_map(|it| it.lost.ranges()).cloned());
        let doubtful = plan.shards.iter().filter(|it| !it.doubtful.is_empty());
        let doubtful = Ranks::from_iter(doubtful.flat_map(|it| it.lost.ranges()).cloned());
        if !shown.is_empty() {
            self.describe_damage();
        }
        for ranks in shown.ranges() {
            require!(
                Saved,
                lost.cover(ranks),
                "`ebb recover` gives up {ranks:?}, but only {lost:?} is unreadable"
            );
        }
        let has = |ranks: &Ranks, key: &Bytes| ranks.cover(&(rank_of(key)..rank_of(key) + 1));
        // Mending goes page by page, so it may have stopped between a key and its twin.
        let is_unreadable =
            |row: &Bytes| unreadable.iter().any(|it| it.contains(&(rank_of(row), row.clone())));
        for (_, key) in &self.clients.keys {
            for (row, other) in [(key.clone(), twin_of(key)), (twin_of(key), key.clone())] {
                if has(&shown, &row) && is_unreadable(&row) && !is_unreadable(&other) {
                    info!("{row:?} is given up without {other:?}");
                    self.checks.history.parted.give_up(row, self.checks.history.first_new_writer());
                }
            }
        }
        for (_, key) in self.clients.keys.iter().filter(|(_, key)| has(&shown, key)) {
            info!("{key:?} is given up");
            self.checks.history.give_up(key);
            // A log may have the key's value as of an entry that the person accepts as the last, though it wasn't.
            let decided = self.checks.logs.last_decided(ebb_protocol::slots::slot_of(key));
            let goes_back =
                plan.shards.iter().any(|it| has(&it.lost, key) && it.best.log.last().index < decided);
            if has(&doubtful, key) || goes_back {
                self.checks.history.allow_older_value(key);
            }
        }
    }
}

/// The last entry that a tree can come to, through its own log and any that meet it.
fn reach_of(tree: &ReplicaState, mut others: Vec<&LogShape>) -> Position {
    let mut joined = vec![&tree.log];
    let meets = |one: &LogShape, other| one.meeting_point(other).is_some_and(|it| it.index >= tree.committed);
    while let Some(next) = others.iter().position(|other| joined.iter().any(|log| meets(log, other))) {
        joined.push(others.swap_remove(next));
    }
    joined.into_iter().map(LogShape::last).max().unwrap_or_default()
}
