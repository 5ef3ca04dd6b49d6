//! A run's keys and values. Both are computed from numbers, so none is ever kept in memory.

use std::sync::Arc;

use ebb_protocol::slots::{SLOTS, slot_of};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::workload::{NEW_KEYS, Workload};
use crate::oracle::{ABSENT, Version};

const MAX_GROUP_BYTES: usize = 1 << 20;
/// Inserts go round this many groups at a time, so that they spread over the slots and still fill their groups.
const OPEN_GROUPS: u64 = 1 << 12;

/// Keys come in groups that share a hash tag, so that one request can load or read a whole group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Key {
    pub group: u32,
    pub index: u8,
}

#[derive(Clone)]
pub(super) struct Keyspace {
    /// Random, so that every key starts absent whatever earlier runs left.
    run: u32,
    /// Each group's hash tag, if only some slots may be used. Otherwise a group's tag is its number.
    tags: Option<Arc<[u32]>>,
    pub groups: u32,
    /// Further groups, which only inserts write.
    pub new_groups: u32,
    pub group_size: u8,
    pub counters: u32,
    pub value_bytes: usize,
}

impl Keyspace {
    pub fn new(workload: &Workload) -> Self {
        let most = (MAX_GROUP_BYTES / workload.value_bytes).max(1) as u64;
        let group_size = (workload.keys / SLOTS as u64).clamp(4, 16).min(workload.keys).min(most);
        let anywhere = Self {
            run: rand::random(),
            tags: None,
            groups: workload.keys.div_ceil(group_size) as u32,
            new_groups: if workload.mix.inserts > 0 { (NEW_KEYS / group_size) as u32 } else { 0 },
            group_size: group_size as u8,
            counters: workload.counters as u32,
            value_bytes: workload.value_bytes,
        };
        let tags = workload.slots.as_ref().map(|slots| {
            let fitting = (0..=u32::MAX).filter(|tag| slots.contains(&anywhere.slot_of_group(*tag)));
            fitting.take(anywhere.all_groups() as usize).collect()
        });
        Self { tags, ..anywhere }
    }

    pub fn keys(&self) -> u64 {
        u64::from(self.groups) * u64::from(self.group_size)
    }

    /// The most popular keys fall in different groups.
    pub fn key_at(&self, popularity: u64) -> Key {
        let groups = u64::from(self.groups);
        Key { group: (popularity % groups) as u32, index: (popularity / groups) as u8 }
    }

    pub fn new_key(&self, number: u64) -> Key {
        let (round, size) = (number / OPEN_GROUPS, u64::from(self.group_size));
        let group = (round / size * OPEN_GROUPS + number % OPEN_GROUPS) % u64::from(self.new_groups);
        Key { group: self.groups + group as u32, index: (round % size) as u8 }
    }

    pub fn all_groups(&self) -> u32 {
        self.groups + self.new_groups
    }

    pub fn key_name(&self, key: Key) -> [u8; 19] {
        let mut name = *b"{run.....group...}i";
        let tag = self.tags.as_ref().map_or(key.group, |tags| tags[key.group as usize]);
        write_hex(u64::from(self.run) << 32 | u64::from(tag), &mut name[1..17]);
        write_hex(key.index.into(), &mut name[18..]);
        name
    }

    pub fn counter_name(&self, counter: u32) -> [u8; 18] {
        let mut name = *b"n:run.....counter.";
        write_hex(u64::from(self.run) << 32 | u64::from(counter), &mut name[2..]);
        name
    }

    pub fn slot_of_group(&self, group: u32) -> u16 {
        slot_of(&self.key_name(Key { group, index: 0 }))
    }

    /// Versions wrap around sooner when values have under 4 bytes.
    pub fn version_after(&self, version: Version) -> Version {
        version % (Version::MAX >> (32 - 8 * self.version_bytes())) + 1
    }

    /// Random bytes that depend on the key and the version, and begin with the version in disguise.
    pub fn write_value(&self, key: Key, version: Version, value: &mut Vec<u8>) {
        value.resize(self.value_bytes, 0);
        let (head, body) = value.split_at_mut(self.version_bytes());
        head.copy_from_slice(&(version ^ self.salt(key) as Version).to_le_bytes()[..head.len()]);
        SmallRng::seed_from_u64(self.salt(key) ^ u64::from(version)).fill_bytes(body);
    }

    /// `None` if this run can never have written these bytes to this key.
    pub fn version_of(&self, key: Key, value: &[u8], scratch: &mut Vec<u8>) -> Option<Version> {
        let mut disguised = (self.salt(key) as Version).to_le_bytes();
        disguised[..self.version_bytes()].copy_from_slice(value.get(..self.version_bytes())?);
        let version = Version::from_le_bytes(disguised) ^ self.salt(key) as Version;
        self.write_value(key, version, scratch);
        (version != ABSENT && scratch == value).then_some(version)
    }

    fn version_bytes(&self) -> usize {
        self.value_bytes.min(size_of::<Version>())
    }

    fn salt(&self, key: Key) -> u64 {
        let number = u64::from(self.run) << 32 ^ u64::from(key.group) << 4 ^ u64::from(key.index);
        SmallRng::seed_from_u64(number).next_u64()
    }
}

fn write_hex(number: u64, digits: &mut [u8]) {
    for (place, digit) in digits.iter_mut().rev().enumerate() {
        *digit = b"0123456789abcdef"[(number >> (4 * place) & 15) as usize];
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn keys_that_are_kept_in_some_slots_use_them_all_and_still_differ() {
        let keyspace =
            Keyspace::new(&Workload { keys: 4_000, slots: Some(512..=527), ..Workload::default() });
        let keys = (0..keyspace.keys()).map(|popularity| keyspace.key_name(keyspace.key_at(popularity)));
        let names = BTreeSet::from_iter(keys);
        assert_eq!(names.len(), 4_000);
        assert_eq!(BTreeSet::from_iter(names.iter().map(|name| slot_of(name))), (512..=527).collect());
    }
}
