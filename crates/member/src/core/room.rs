//! Which writes are refused for lack of room.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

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
    slots: BTreeMap<(ShardId, u16), SlotRoom>,
}

/// What a slot of a full shard may still add. A clone is the same room, since a request may run long after it has started.
#[derive(Clone, Default)]
pub(super) struct SlotRoom(Rc<Cell<usize>>);

impl SlotRoom {
    pub fn new(bytes: usize) -> Self {
        Self(Rc::new(bytes.into()))
    }

    pub fn holds(&self, bytes: usize) -> bool {
        bytes <= self.0.get()
    }

    pub fn take(&self, bytes: usize) {
        self.0.update(|left| left.saturating_sub(bytes));
    }
}

impl Rooms {
    pub fn set(&mut self, shards: BTreeMap<ShardId, Room>) {
        self.slots.retain(|(shard, _), _| shards.get(shard) >= Some(&Room::Outsized));
        self.shards = shards;
    }

    pub fn of(&self, shard: ShardId) -> Option<Room> {
        self.shards.get(&shard).copied()
    }

    pub fn is_full(&self, shard: ShardId) -> bool {
        self.shards.get(&shard) >= Some(&Room::Outsized)
    }

    /// `None` unless the shard is full.
    pub fn of_slot(&mut self, shard: ShardId, slot: u16) -> Option<SlotRoom> {
        match self.shards.get(&shard)? {
            Room::Little => None,
            Room::None => Some(SlotRoom::default()),
            Room::Outsized => {
                let allowance =
                    (self.volume_size.unwrap_or(0) / SLOT_ALLOWANCE_PARTS).max(LEAST_SLOT_ALLOWANCE);
                Some(
                    self.slots
                        .entry((shard, slot))
                        .or_insert_with(|| SlotRoom::new(allowance as usize))
                        .clone(),
                )
            }
        }
    }
}
