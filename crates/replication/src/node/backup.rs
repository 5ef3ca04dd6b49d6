//! What backups, exports and restores ask of a node.

use std::collections::BTreeMap;

use ebb_protocol::backup::{Hold, KeptLog, Restored, Row, ShardSnapshot, slots_of};
use ebb_protocol::log::EntryId;
use ebb_protocol::operation::Operation;
use ebb_protocol::store::Store;
use ebb_protocol::{EpochNumber, ShardId};

use super::Node;
use crate::shard::Shard;

impl<S: Store, O: Operation> Node<S, O> {
    pub fn kept_logs(&self) -> Vec<KeptLog> {
        let describe = |shard| {
            let leader = self.shards.all.get(&shard).and_then(|it| it.serving_leader());
            Some(KeptLog {
                shard,
                slots: slots_of(self.local.routing.sharding(), shard)?,
                base: self.local.log(shard).base.index,
                committed: self.local.committed(shard),
                has_sound_files: self.local.is_sound(shard),
                leads: leader.is_some_and(|leader| leader.can_snapshot(&self.local)),
            })
        };
        self.local.store.shards().into_iter().filter_map(describe).collect()
    }

    pub fn has_entry(&mut self, shard: ShardId, id: EntryId) -> bool {
        self.local.has_entry(shard, id)
    }

    /// See [`Store::keep_for_backup`]. A replica that has moved away is kept for a while too.
    pub fn keep_for_backup(&mut self, backed_up: Option<BTreeMap<ShardId, u64>>) {
        self.local.store.keep_for_backup(backed_up);
        for id in self.shards_that(Shard::awaits_backup) {
            self.shards.touch(id).drop_if_unneeded(&mut self.local);
        }
    }

    /// Holds every shard that it leads.
    pub fn hold(&mut self, hold: Hold) -> Vec<ShardSnapshot> {
        let led = self.shards_that(Shard::is_serving);
        led.into_iter().filter_map(|id| self.shards.touch(id).leader()?.hold(&self.local, hold)).collect()
    }

    pub fn release(&mut self, snapshot: u64) {
        for id in self.shards_in(snapshot) {
            self.shards.touch(id).leader().into_iter().for_each(|it| it.release(self.local.now, snapshot));
        }
    }

    /// The shards that have confirmed a consistent snapshot since the last call, and whether more may.
    pub fn take_confirmed(&mut self, snapshot: u64) -> (Vec<ShardSnapshot>, bool) {
        let open = self.shards_in(snapshot);
        let take = |id| self.shards.all.get_mut(id)?.leader()?.take_confirmed(&self.local, snapshot);
        let confirmed = Vec::from_iter(open.iter().filter_map(take));
        let is_open = confirmed.len() < open.len();
        (confirmed, is_open)
    }

    /// How far a shard that this member leads is restored, with the epoch in which [`Self::restore`] may go on from there.
    pub fn restored(&mut self, shard: ShardId) -> Option<(EpochNumber, Restored)> {
        let leader = self.shards.all.get(&shard)?.serving_leader()?;
        Some((leader.term.epoch, leader.restored(&mut self.local)?))
    }

    /// Logs rows, or returns false if they have to wait. `None` once the epoch is over.
    pub fn restore(
        &mut self,
        (shard, epoch): (ShardId, EpochNumber),
        rows: &[Row],
        reached: Restored,
    ) -> Option<bool> {
        let leader = self.shards.touch(shard).leader().filter(|it| it.term.epoch == epoch)?;
        Some(leader.restore(&mut self.local, rows, reached))
    }

    fn shards_in(&self, snapshot: u64) -> Vec<ShardId> {
        self.shards_that(|shard| shard.serving_leader().is_some_and(|it| it.is_in_snapshot(snapshot)))
    }

    fn shards_that(&self, is_wanted: impl Fn(&Shard<O>) -> bool) -> Vec<ShardId> {
        self.shards.all.iter().filter(|(_, shard)| is_wanted(shard)).map(|(id, _)| *id).collect()
    }
}
