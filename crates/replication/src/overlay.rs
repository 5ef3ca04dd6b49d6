//! A primary's uncommitted writes, layered over its tree so that a hot key still pipelines.

mod fences;

use std::collections::hash_map::Entry::Occupied;
use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::Bytes;
use ebb_protocol::log::Effect;
use ebb_protocol::operation::{self, Fenced, Keys, Recall, Receipt, Serials, Stamp, Turn};
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{Damage, KeyPage, Store};
use ebb_protocol::token::Token;
use ebb_protocol::{ShardId, Time};

use self::fences::Fences;
use crate::message::BATCH_BYTES;
use crate::receipts::Receipts;
use crate::timing;
use crate::tokens::Tokens;

#[derive(Default)]
pub(crate) struct Overlay {
    /// Each key's latest value, and the index of the entry that wrote it.
    latest: HashMap<Bytes, (u64, Option<Bytes>)>,
    written: VecDeque<(u64, Bytes)>,
    pub receipts: Receipts,
    pub tokens: Tokens,
    fences: Fences,
    /// The index of each uncommitted entry with a receipt, and when it was made.
    made: VecDeque<(u64, Time)>,
}

impl Overlay {
    /// For a primary that begins to serve.
    pub fn of_uncommitted(store: &mut impl Store, shard: ShardId, tokens: Tokens) -> Result<Self, Damage> {
        let mut overlay = Self { tokens, ..Self::default() };
        let mut next = store.state(shard).committed + 1;
        while next <= store.state(shard).log.last().index {
            for entry in store.entries(shard, next, BATCH_BYTES)? {
                overlay.add(next, entry.effects().collect());
                overlay.receipts.inherit(entry.receipts());
                overlay.tokens.add(next, &Vec::from_iter(entry.receipts()));
                next += 1;
            }
        }
        Ok(overlay)
    }

    pub fn add(&mut self, index: u64, effects: Vec<Effect>) {
        for Effect { key, value } in effects {
            self.written.push_back((index, key.clone()));
            self.latest.insert(key, (index, value.map(|value| value.bytes)));
        }
    }

    /// Whether an entry may have outlived its request, so that nothing counts its bytes any more.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.made.front().is_some_and(|(_, made)| now.saturating_sub(*made) > timing::FATE - timing::HOLD)
    }

    /// Forgets what the tree now holds.
    pub fn release(&mut self, committed: u64) {
        self.tokens.release(committed);
        while self.made.pop_front_if(|(index, _)| *index <= committed).is_some() {}
        while let Some((index, key)) = self.written.pop_front_if(|(index, _)| *index <= committed) {
            if let Occupied(latest) = self.latest.entry(key)
                && latest.get().0 == index
            {
                latest.remove();
            }
        }
    }
}

/// One operation's view of a shard. It collects what the operation wrote and what it depends on.
pub(crate) struct View<'a, S> {
    shard: ShardId,
    now: Time,
    store: &'a mut S,
    overlay: &'a mut Overlay,
    writes: BTreeMap<Bytes, Option<Bytes>>,
    receipts: Vec<Effect>,
    token_rows: BTreeMap<Bytes, Effect>,
    observed: u64,
    /// Its reply may hold a copy of each, wherever they came from.
    pub bytes_read: usize,
    pub has_scanned: bool,
}

impl<'a, S: Store> View<'a, S> {
    pub fn new(shard: ShardId, now: Time, store: &'a mut S, overlay: &'a mut Overlay) -> Self {
        Self {
            shard,
            now,
            store,
            overlay,
            writes: BTreeMap::new(),
            receipts: Vec::new(),
            token_rows: BTreeMap::new(),
            observed: 0,
            bytes_read: 0,
            has_scanned: false,
        }
    }

    /// The operation's effects and receipts, and the last uncommitted entry that it saw (0 for none).
    pub fn finish(mut self) -> (Vec<Effect>, Vec<Effect>, u64) {
        let effects = self
            .writes
            .into_iter()
            .map(|(key, value)| Effect { key, value: value.map(Into::into) })
            .collect();
        self.receipts.extend(self.token_rows.into_values());
        (effects, self.receipts, self.observed)
    }

    fn look_up(&mut self, key: &[u8]) -> Result<Option<Bytes>, Damage> {
        if let Some(value) = self.writes.get(key) {
            return Ok(value.clone());
        }
        let Some((index, value)) = self.overlay.latest.get(key) else {
            return self.store.get(self.shard, key);
        };
        self.observed = self.observed.max(*index);
        Ok(value.clone())
    }

    fn last_index(&self) -> u64 {
        self.store.state(self.shard).log.last().index
    }
}

impl<S: Store> operation::Receipts for View<'_, S> {
    fn recall(&mut self, stamp: &Stamp) -> Result<Recall, Damage> {
        // What it learns may rest on any entry so far, and so must not be told until they are all committed.
        self.observed = self.last_index();
        let recall = self.overlay.receipts.recall(self.store, self.shard, stamp)?;
        if let Recall::Ran(Receipt::Reply(reply)) = &recall {
            self.bytes_read += reply.len();
        }
        Ok(recall)
    }

    fn keep(&mut self, stamp: &Stamp, turn: Turn, receipt: Option<&Receipt>) -> Result<(), Damage> {
        let entry = (self.shard, self.last_index() + 1);
        self.receipts = self.overlay.receipts.keep(self.store, entry, (*stamp, turn), receipt)?;
        self.overlay.made.push_back((entry.1, self.now));
        Ok(())
    }

    fn pass_fence(&mut self, stamp: &Stamp, copy: Serials, serial: u64) -> Result<(), Fenced> {
        self.overlay.fences.pass(stamp, copy, serial, self.now)
    }

    fn discard(&mut self) {
        self.writes.clear();
        self.token_rows.clear();
    }
}

impl<S: Store> Keys for View<'_, S> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Damage> {
        let value = self.look_up(key)?;
        self.bytes_read += value.as_ref().map_or(0, Bytes::len);
        Ok(value)
    }

    fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        self.writes.insert(key, value);
    }

    fn token(&mut self, token: &Token) -> Result<Option<Bytes>, Damage> {
        self.observed = self.last_index();
        let reply = self.overlay.tokens.reply(self.store, token)?;
        self.bytes_read += reply.as_ref().map_or(0, Bytes::len);
        Ok(reply)
    }

    fn keep_token(&mut self, token: &Token, reply: Bytes) -> Result<(), Damage> {
        let rows = self.overlay.tokens.rows_for(self.store, token, reply, self.now)?;
        self.token_rows.extend(rows.into_iter().flatten().map(|row| (row.key.clone(), row)));
        Ok(())
    }

    fn scan(&mut self, from_rank: u64, limit: usize) -> Result<KeyPage, Damage> {
        let KeyPage { mut keys, mut next_rank } = self.store.scan(self.shard, from_rank, limit)?;
        self.has_scanned = true;
        // Whoever asks may not know that the shard has split.
        let ranks = from_rank..next_rank.unwrap_or(self.store.sharding().ranks(self.shard).end);
        let pending = self.overlay.written.iter().map(|(_, key)| key).chain(self.writes.keys());
        let mut pending: Vec<Bytes> = pending.filter(|key| ranks.contains(&rank_of(key))).cloned().collect();
        pending.sort();
        pending.dedup();
        keys.retain(|key| pending.binary_search(key).is_err());
        for key in pending {
            if self.look_up(&key)?.is_some() {
                keys.push(key);
            }
        }
        keys.sort_by_cached_key(|key| rank_of(key));
        if let Some(last) = keys.get(limit.max(1) - 1).map(|key| rank_of(key)) {
            let kept = keys.partition_point(|key| rank_of(key) <= last);
            next_rank = keys.get(kept).map(|key| rank_of(key)).or(next_rank);
            keys.truncate(kept);
        }
        Ok(KeyPage { keys, next_rank: next_rank.or(self.store.sharding().has_split().then_some(ranks.end)) })
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::{BootId, DiskId};
    use ebb_storage::{MemoryDisk, MemoryStore};

    use super::*;

    fn with_uncommitted(keys: &[Bytes]) -> (MemoryStore, Overlay) {
        let mut overlay = Overlay::default();
        let effect = |key: &Bytes| Effect { key: key.clone(), value: Some(vec![0; 100].into()) };
        overlay.add(1, keys.iter().map(effect).collect());
        (MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1)), overlay)
    }

    #[test]
    fn uncommitted_keys_keep_to_the_size_of_a_page() {
        let mut keys = Vec::from_iter((0..95).map(|number| Bytes::from(format!("k{number}"))));
        let (mut store, mut overlay) = with_uncommitted(&keys);
        let (mut found, mut from) = (Vec::new(), Some(0));
        while let Some(rank) = from {
            let page = View::new(ShardId(0), Time::ZERO, &mut store, &mut overlay).scan(rank, 10).unwrap();
            assert!(page.keys.len() <= 10, "{}", page.keys.len());
            found.extend(page.keys);
            from = page.next_rank;
        }
        keys.sort_by_key(|key| rank_of(key));
        assert_eq!(found, keys);
    }

    #[test]
    fn an_uncommitted_value_counts_as_read() {
        let (mut store, mut overlay) = with_uncommitted(&["k".into()]);
        let mut view = View::new(ShardId(0), Time::ZERO, &mut store, &mut overlay);
        view.get(b"k").unwrap();
        assert_eq!(view.bytes_read, 100);
    }
}
