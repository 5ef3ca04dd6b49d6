//! Which writes are refused for lack of room.

use std::collections::BTreeMap;

use ebb_protocol::ShardId;
use ebb_protocol::control::Room;

/// In an outsized shard, each slot may still add one part in this many of the volume. The hash tag that filled the
/// shard uses that up at once, and the shard's other keys hardly ever do.
const SLOT_ALLOWANCE_PARTS: u64 = 1024;
const LEAST_SLOT_ALLOWANCE: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct Rooms {
    pub volume_size: Option<u64>,
    shards: BTreeMap<ShardId, Room>,
    added: BTreeMap<(ShardId, u16), u64>,
}

impl Rooms {
    pub fn set(&mut self, shards: BTreeMap<ShardId, Room>) {
        self.added.retain(|(shard, _), _| shards.get(shard) >= Some(&Room::Outsized));
        self.shards = shards;
    }

    pub fn of(&self, shard: ShardId) -> Option<Room> {
        self.shards.get(&shard).copied()
    }

    pub fn is_full(&self, shard: ShardId) -> bool {
        self.shards.get(&shard) >= Some(&Room::Outsized)
    }

    /// Whether a write that may add `bytes` is refused. The bytes are counted if it passes.
    pub fn refuses(&mut self, shard: ShardId, slot: u16, bytes: usize) -> bool {
        match self.shards.get(&shard) {
            None | Some(Room::Little) => false,
            Some(Room::None) => true,
            Some(Room::Outsized) => {
                let added = self.added.entry((shard, slot)).or_default();
                let allowance =
                    (self.volume_size.unwrap_or(0) / SLOT_ALLOWANCE_PARTS).max(LEAST_SLOT_ALLOWANCE);
                let is_used_up = *added + bytes as u64 > allowance;
                *added += if is_used_up { 0 } else { bytes as u64 };
                is_used_up
            }
        }
    }
}
