//! A store's replicas, and which of them have changed since housekeeping last looked.

use std::collections::BTreeMap;
use std::ops::Deref;

use ebb_protocol::ShardId;

use super::replica::Replica;

pub struct Replicas {
    all: BTreeMap<ShardId, Replica>,
    changed: Vec<ShardId>,
}

impl Replicas {
    pub fn new(all: BTreeMap<ShardId, Replica>) -> Self {
        let mut replicas = Self { all, changed: Vec::new() };
        replicas.mark_all_changed();
        replicas
    }

    /// The only way to change a replica. One that isn't there is made.
    pub fn change(&mut self, shard: ShardId) -> &mut Replica {
        let replica = self.all.entry(shard).or_default();
        if !std::mem::replace(&mut replica.is_changed, true) {
            self.changed.push(shard);
        }
        replica
    }

    pub fn replace(&mut self, shard: ShardId, replica: Replica) {
        *self.change(shard) = Replica { is_changed: true, ..replica };
    }

    pub fn mark_all_changed(&mut self) {
        self.all.values_mut().for_each(|replica| replica.is_changed = true);
        self.changed = self.all.keys().copied().collect();
    }

    pub fn changed(&self) -> &[ShardId] {
        &self.changed
    }

    /// Takes one off the list of those that have changed.
    pub fn next_changed(&mut self) -> Option<ShardId> {
        let shard = self.changed.pop()?;
        self.all.get_mut(&shard).expect("no replica is removed").is_changed = false;
        Some(shard)
    }
}

impl Deref for Replicas {
    type Target = BTreeMap<ShardId, Replica>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}
