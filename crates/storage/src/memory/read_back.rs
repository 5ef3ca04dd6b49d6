//! Reading back, in a store in memory. A replica is one file, and reading it takes no time.

use std::time::Duration;

use ebb_protocol::read_back::{Exclusion, ReadBackOrder};
use ebb_protocol::store::Store;
use ebb_protocol::{ShardId, Time};

use super::MemoryStore;
use crate::passes::{Pass, Passes};

#[derive(Clone, Debug, Default)]
pub(super) struct ReadBack {
    pub passes: Passes<ShardId>,
    /// It only puts events in order.
    clock: Time,
}

impl ReadBack {
    fn tick(&mut self) -> Time {
        self.clock += Duration::from_nanos(1);
        self.clock
    }

    fn hear_of(&mut self, exclusion: Exclusion) {
        let now = self.tick();
        self.passes.hear_of(exclusion, now);
    }
}

impl MemoryStore {
    pub fn order_read_back(&mut self, order: ReadBackOrder) {
        order.exclusions.into_iter().for_each(|exclusion| self.read_back.hear_of(exclusion));
        for (shard, exclusion) in order.shards {
            if self.state(shard).committed > 0 {
                self.has_read_back(shard, exclusion);
            }
        }
    }

    pub(super) fn has_read_back(&mut self, shard: ShardId, exclusion: Exclusion) -> bool {
        let (epoch, asked) = (self.state(shard).log.last().epoch, self.read_back.tick());
        let exclusion = self.read_back.passes.hear_request(shard, epoch, exclusion, asked);
        let began = self.read_back.tick();
        if self.read_back.passes.counts(&shard, exclusion, began) {
            return true;
        }
        let read = self.read(shard, |replica| replica.holes.is_empty().then_some(()));
        read.map(|()| self.read_back.passes.add(shard, Pass { began, took: Duration::ZERO })).is_ok()
    }
}
