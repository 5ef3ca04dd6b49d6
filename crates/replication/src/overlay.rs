//! A primary's uncommitted writes, layered over its tree so that a hot key still pipelines.

mod fences;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ebb_protocol::expiry::{Deadline, Micros, Now};
use ebb_protocol::guard::Guard;
use ebb_protocol::key_map::KeyMap;
use ebb_protocol::log::Effect;
use ebb_protocol::map::Epoch;
use ebb_protocol::operation::{self, DedupRecord, Fenced, Keys, Recall, Serials, Stamp, TOO_FEW_ZONES, Turn};
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{KeyPage, ReadError, Store, Taker};
use ebb_protocol::token::Token;
use ebb_protocol::value::{Header, Metadata, Part, Span, Value};
use ebb_protocol::{ShardId, Time};

use self::fences::Fences;
use crate::dedup::DedupRecords;
use crate::expiry::{self, RequestTime, ShardClock};
use crate::local::Local;
use crate::message::BATCH_BYTES;
use crate::old_dedup::OldDedupRecords;
use crate::timing;
use crate::tokens::Tokens;
use crate::uncommitted::Uncommitted;

const NO_CLOCKS: &str = "the shard's primary can't read the clocks of its other replicas";
/// Even a cached block takes about 10 µs to search. So a run looks up this many keys itself, and leaves the rest to the
/// store's threads.
const OWN_LOOKUPS: usize = 4096;
/// A rehearsal leaves more to them, since its run may look a key up several times.
const OWN_LOOKUPS_IN_A_REHEARSAL: usize = OWN_LOOKUPS / 4;

#[derive(Default)]
pub(crate) struct Overlay {
    keys: Uncommitted,
    pub dedup_records: DedupRecords,
    pub tokens: Tokens,
    pub old_dedup: OldDedupRecords,
    pub clock: ShardClock,
    /// How many versions of watched keys the member had given out before this primary's first.
    stale_versions: Option<u64>,
    fences: Fences,
    /// The index of each uncommitted entry with a deduplication record, and when it was made.
    made: VecDeque<(u64, Time)>,
}

impl Overlay {
    /// The overlay with which a primary begins to serve.
    pub fn of_uncommitted(store: &mut impl Store, shard: ShardId, tokens: Tokens) -> Result<Self, ReadError> {
        let mut overlay =
            Self { tokens, clock: ShardClock::new(store.clock(shard).cloned()), ..Self::default() };
        let mut next = store.state(shard).committed + 1;
        while next <= store.state(shard).log.last().index {
            for entry in store.entries(shard, next, BATCH_BYTES)? {
                overlay.add(next, entry.effects().collect());
                overlay.dedup_records.inherit(entry.dedup_records());
                let hidden = Vec::from_iter(entry.dedup_records());
                overlay.tokens.add(next, &hidden);
                overlay.clock.inherit(next, &hidden);
                next += 1;
            }
        }
        Ok(overlay)
    }

    pub fn add(&mut self, index: u64, effects: Vec<Effect>) {
        self.keys.add(index, effects);
    }

    /// Whether an entry may have outlived its request, so that nothing counts its bytes any more.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.made.front().is_some_and(|(_, made)| now.saturating_sub(*made) > timing::FATE - timing::HOLD)
    }

    /// Forgets what the tree now holds.
    pub fn release(&mut self, committed: u64) {
        self.tokens.release(committed);
        while self.made.pop_front_if(|(index, _)| *index <= committed).is_some() {}
        self.keys.release(committed);
    }
}

/// About what a key takes in a table. Even an empty one with an empty value takes room.
fn row_bytes(key: &[u8], value_bytes: usize) -> usize {
    16 + key.len() + value_bytes
}

/// One operation's view of a shard. It collects what the operation wrote and what it depends on.
pub(crate) struct View<'a, S, R> {
    shard: ShardId,
    epoch: &'a Epoch,
    local: &'a mut Local<S, R>,
    overlay: &'a mut Overlay,
    writes: KeyMap<Option<Value>>,
    dedup_records: Vec<Effect>,
    token_rows: BTreeMap<Bytes, Effect>,
    observed: u64,
    /// The bytes of all values that the request has read. Its reply may hold a copy of each, wherever they came from.
    bytes_read: usize,
    lookups: usize,
    pub has_scanned: bool,
    /// Each key is looked up, but counts as absent, so that the operation goes on to its others. Nothing of it is kept.
    pub is_rehearsal: bool,
    instant: Option<RequestTime>,
    unique_time: Option<Micros>,
    /// The deadline of the last key that the request found with one. A write that only keeps it gives no new one.
    found_deadline: Option<Deadline>,
    needs_record: bool,
    has_met_fence: bool,
    /// Why the operation failed, if that was for want of the time, and not for damage.
    pub lacks_the_time: Option<&'static str>,
    /// The request's age, if it may wait for another machine to confirm a key's end. Otherwise the key stays.
    pub age_if_patient: Option<Time>,
    pub awaits_clocks: bool,
}

impl<'a, S: Store, R> View<'a, S, R> {
    pub fn new(
        shard: ShardId,
        epoch: &'a Epoch,
        local: &'a mut Local<S, R>,
        overlay: &'a mut Overlay,
    ) -> Self {
        Self {
            shard,
            epoch,
            local,
            overlay,
            writes: KeyMap::default(),
            dedup_records: Vec::new(),
            token_rows: BTreeMap::new(),
            observed: 0,
            bytes_read: 0,
            lookups: 0,
            has_scanned: false,
            is_rehearsal: false,
            instant: None,
            unique_time: None,
            found_deadline: None,
            needs_record: false,
            has_met_fence: false,
            lacks_the_time: None,
            age_if_patient: None,
            awaits_clocks: false,
        }
    }

    /// The operation's effects and dedup records, the last uncommitted entry that it saw (0 for none), and a record of
    /// the clock if one must be logged with it.
    pub fn finish(mut self) -> (Vec<Effect>, Vec<Effect>, u64, Option<Effect>) {
        self.local.value_bytes_read += self.bytes_read;
        self.writes.keys().for_each(|key| self.local.watches.note_write(key));
        let effects = Vec::from_iter(self.writes.into_pairs().map(|(key, value)| Effect { key, value }));
        self.dedup_records.extend(self.token_rows.into_values());
        // A later primary's unique times begin past the last record. A read alone is worth no entry.
        if self.unique_time.is_some() && !(effects.is_empty() && self.dedup_records.is_empty()) {
            self.needs_record |= self.instant.is_some_and(|it| self.overlay.clock.is_record_due(it));
        }
        let record = self.instant.filter(|_| self.needs_record);
        let record =
            record.map(|it| self.overlay.clock.record(self.local, (self.shard, &self.epoch.replicas), it));
        (effects, self.dedup_records, self.observed, record)
    }

    /// The operation is to run again, once it has what it lacks.
    pub fn postpone(self) {
        if self.has_met_fence {
            self.overlay.fences.restore_claim();
        }
    }

    fn look_up(&mut self, key: &[u8]) -> Result<Option<Value>, ReadError> {
        self.look_up_part(key, S::value, Value::clone, |value| value.header)
    }

    fn look_up_part<T>(
        &mut self,
        key: &[u8],
        stored: impl Fn(&mut S, ShardId, &[u8]) -> Result<Option<T>, ReadError>,
        part: impl Fn(&Value) -> T,
        header: impl Fn(&T) -> Header,
    ) -> Result<Option<T>, ReadError> {
        if let Some(value) = self.writes.get(key) {
            return Ok(value.as_ref().map(part));
        }
        if self.is_rehearsal {
            let _ = self.ask_store(key, stored);
            return Ok(None);
        }
        let value = match self.overlay.keys.get(key) {
            Some((index, value)) => {
                self.observed = self.observed.max(index);
                value.map(part)
            }
            None => self.ask_store(key, stored)?,
        };
        let deadline = value.as_ref().and_then(|value| header(value).deadline);
        self.found_deadline = deadline.or(self.found_deadline);
        match deadline {
            Some(deadline) if self.has_passed(deadline)? => Ok(None),
            _ => Ok(value),
        }
    }

    fn ask_store<T>(&mut self, key: &[u8], stored: impl Fn(&mut S, ShardId, &[u8]) -> T) -> T {
        let own = if self.is_rehearsal { OWN_LOOKUPS_IN_A_REHEARSAL } else { OWN_LOOKUPS };
        self.lookups += 1;
        self.local.store.set_offloading(self.lookups > own);
        let found = stored(&mut self.local.store, self.shard, key);
        self.local.store.set_offloading(false);
        found
    }

    fn has_passed(&mut self, deadline: Deadline) -> Result<bool, ReadError> {
        if deadline.get() < self.overlay.clock.logged_millis() {
            self.observed = self.observed.max(self.overlay.clock.index);
            return Ok(true);
        }
        let overdue = Time::from_millis(self.now()?.millis.saturating_sub(deadline.get()));
        if overdue.is_zero() {
            return Ok(false);
        }
        if !self.epoch.takes_writes() {
            return Err(self.fail(TOO_FEW_ZONES));
        }
        let has_passed = self.instant.is_some_and(|instant| deadline.get() < instant.confirmed_millis());
        // Not for a key that outlived the request's arrival, or a scan would meet a new one after each answer.
        if !has_passed && self.age_if_patient.is_some_and(|age| overdue > age) {
            expiry::ask_to_confirm(self.local, &self.epoch.replicas);
            self.awaits_clocks = true;
            return Err(ReadError::Pending);
        }
        self.needs_record |= has_passed && Guard::GoneIsLogged.holds();
        Ok(has_passed)
    }

    fn fail(&mut self, reason: &'static str) -> ReadError {
        self.lacks_the_time = Some(reason);
        ReadError::Damaged { shard: self.shard, cause: reason.into() }
    }

    fn token_bytes(&self) -> usize {
        self.token_rows.values().filter_map(|row| Some(row_bytes(&row.key, row.value.as_ref()?.size()))).sum()
    }

    fn last_index(&self) -> u64 {
        self.local.store.state(self.shard).log.last().index
    }
}

impl<S: Store, R> operation::DedupRecords for View<'_, S, R> {
    fn recall(&mut self, stamp: &Stamp) -> Result<Recall, ReadError> {
        // What it learns may rest on any entry so far, and so must not be told until they are all committed.
        self.observed = self.last_index();
        let recall = self.overlay.dedup_records.recall(&mut self.local.store, self.shard, stamp)?;
        if let Recall::Ran(DedupRecord::Reply(reply)) = &recall {
            self.bytes_read += reply.len();
        }
        Ok(recall)
    }

    fn keep(
        &mut self,
        stamp: &Stamp,
        turn: Turn,
        dedup_record: Option<&DedupRecord>,
    ) -> Result<(), ReadError> {
        let entry = (self.shard, self.last_index() + 1);
        let Local { store, features, .. } = &mut *self.local;
        self.dedup_records =
            self.overlay.dedup_records.keep(store, entry, (*stamp, turn), dedup_record, features)?;
        self.overlay.made.push_back((entry.1, self.local.now));
        Ok(())
    }

    fn pass_fence(&mut self, stamp: &Stamp, copy: Serials, serial: u64) -> Result<(), Fenced> {
        self.has_met_fence = true;
        self.overlay.fences.pass(stamp, copy, serial, self.local.now)
    }

    fn written_bytes(&self) -> usize {
        let values =
            self.writes.pairs().filter_map(|(key, value)| Some(row_bytes(key, value.as_ref()?.size())));
        values.sum::<usize>() + self.token_bytes()
    }

    fn growth(&mut self, deadline_bytes: fn(&Part) -> usize) -> Result<usize, ReadError> {
        let size = |head: Part| head.metadata.size - deadline_bytes(&head);
        let (writes, mut growth) = (std::mem::take(&mut self.writes), Ok(self.token_bytes()));
        for (key, value) in writes.pairs().filter_map(|(key, value)| Some((key, value.as_ref()?))) {
            // The loop goes on after a miss, so that all the old values are read at once.
            let stored = |store: &mut S, shard, key: &[u8]| store.part(shard, key, Span::HEAD);
            let old = self.look_up_part(key, stored, |old| old.part(Span::HEAD), |head| head.metadata.header);
            let before = old.map(|old| old.map_or(0, |old| row_bytes(key, size(old))));
            let more =
                before.map(|before| row_bytes(key, size(value.part(Span::HEAD))).saturating_sub(before));
            growth = growth.and_then(|sum| Ok(sum + more?));
        }
        self.writes = writes;
        growth
    }

    fn has_room(&self, bytes: usize) -> bool {
        self.local.store.has_room(self.shard, bytes, Taker::Primary)
    }

    fn discard(&mut self) {
        self.writes = KeyMap::default();
        self.token_rows.clear();
    }
}

impl<S: Store, R> Keys for View<'_, S, R> {
    fn value(&mut self, key: &[u8]) -> Result<Option<Value>, ReadError> {
        let value = self.look_up(key)?;
        self.bytes_read += value.as_ref().map_or(0, Value::size);
        Ok(value)
    }

    fn metadata(&mut self, key: &[u8]) -> Result<Option<Metadata>, ReadError> {
        let metadata = self.look_up_part(key, S::metadata, Value::metadata, |metadata| metadata.header)?;
        self.bytes_read += metadata.map_or(0, |metadata| metadata.size);
        Ok(metadata)
    }

    fn part(&mut self, key: &[u8], span: Span) -> Result<Option<Part>, ReadError> {
        let stored = |store: &mut S, shard, key: &[u8]| store.part(shard, key, span);
        let part = self.look_up_part(key, stored, |value| value.part(span), |part| part.metadata.header)?;
        self.bytes_read += part.as_ref().map_or(0, |part| part.metadata.size);
        Ok(part)
    }

    fn put(&mut self, key: Bytes, value: Option<Value>) {
        let deadline = value.as_ref().and_then(|value| value.header.deadline);
        if deadline.is_some() && deadline != self.found_deadline {
            self.note_new_deadline();
        }
        self.writes.insert(key, value);
    }

    fn has_passed(&mut self, deadline: Deadline) -> Result<bool, ReadError> {
        View::has_passed(self, deadline)
    }

    fn note_new_deadline(&mut self) {
        self.needs_record |= self.instant.is_some_and(|it| self.overlay.clock.is_record_due(it));
    }

    fn now(&mut self) -> Result<Now, ReadError> {
        self.instant = self.instant.or_else(|| self.overlay.clock.read(self.local, &self.epoch.replicas));
        self.instant.map(RequestTime::now).ok_or_else(|| self.fail(NO_CLOCKS))
    }

    fn start_of_life(&mut self) -> Result<Now, ReadError> {
        self.now()?;
        self.instant.iter_mut().for_each(RequestTime::note_lag);
        self.now()
    }

    fn unique_time(&mut self) -> Result<Micros, ReadError> {
        self.now()?;
        let instant = self.instant.expect("the clock was read");
        Ok(*self.unique_time.get_or_insert_with(|| self.overlay.clock.unique_time(instant)))
    }

    fn is_rehearsal(&self) -> bool {
        self.is_rehearsal
    }

    fn note_made(&mut self, bytes: usize) {
        self.bytes_read += bytes;
    }

    fn watch(&mut self, key: &[u8]) -> u64 {
        let stale = *self.overlay.stale_versions.get_or_insert(self.local.watches.count());
        self.local.watches.version(key, stale)
    }

    fn token(&mut self, token: &Token) -> Result<Option<Bytes>, ReadError> {
        self.observed = self.last_index();
        let reply = self.overlay.tokens.reply(&mut self.local.store, token)?;
        self.bytes_read += reply.as_ref().map_or(0, Bytes::len);
        Ok(reply)
    }

    fn keep_token(&mut self, token: &Token, reply: Bytes) -> Result<(), ReadError> {
        let rows = self.overlay.tokens.rows_for(&mut self.local.store, token, reply, self.local.now)?;
        self.token_rows.extend(rows.into_iter().flatten().map(|row| (row.key.clone(), row)));
        Ok(())
    }

    fn scan(&mut self, from_rank: u64, limit: usize) -> Result<KeyPage, ReadError> {
        let stored = self.local.store.scan(self.shard, from_rank, limit)?;
        let (mut next_rank, mut rows) = (stored.next_rank, Vec::new());
        for (key, header) in stored.into_rows() {
            if !header.deadline.map_or(Ok(false), |deadline| self.has_passed(deadline))? {
                rows.push((key, header));
            }
        }
        self.has_scanned = true;
        // Whoever asks may not know that the shard has split.
        let ranks = from_rank..next_rank.unwrap_or(self.local.store.sharding().ranks(self.shard).end);
        let pending = self.overlay.keys.keys().chain(self.writes.keys());
        let mut pending: Vec<Bytes> = pending.filter(|key| ranks.contains(&rank_of(key))).cloned().collect();
        pending.sort();
        pending.dedup();
        rows.retain(|(key, _)| pending.binary_search(key).is_err());
        for key in pending {
            rows.extend(self.look_up(&key)?.map(|value| (key, value.header)));
        }
        rows.sort_by_cached_key(|(key, _)| rank_of(key));
        if let Some(last) = rows.get(limit.max(1) - 1).map(|(key, _)| rank_of(key)) {
            let kept = rows.partition_point(|(key, _)| rank_of(key) <= last);
            next_rank = rows.get(kept).map(|(key, _)| rank_of(key)).or(next_rank);
            rows.truncate(kept);
        }
        Ok(KeyPage::of(rows, next_rank.or(self.local.store.sharding().has_split().then_some(ranks.end))))
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::expiry::ClockRecord;
    use ebb_protocol::log::{Entry, Position};
    use ebb_protocol::operation::{DedupRecords as _, Session};
    use ebb_protocol::{BootId, DiskId, MemberId};
    use ebb_storage::{MemoryDisk, MemoryStore};

    use super::*;

    fn with_uncommitted(keys: &[Bytes]) -> (Epoch, Local<MemoryStore, ()>, Overlay) {
        let mut overlay = Overlay::default();
        let effect = |key: &Bytes| Effect { key: key.clone(), value: Some(vec![0; 100].into()) };
        overlay.add(1, keys.iter().map(effect).collect());
        let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1));
        let epoch = Epoch { number: 1, primary: MemberId(1), replicas: Vec::new() };
        (epoch, Local::new(MemberId(1), BootId(1), store, Default::default(), Time::ZERO), overlay)
    }

    #[test]
    fn uncommitted_keys_keep_to_the_size_of_a_page() {
        let mut keys = Vec::from_iter((0..95).map(|number| Bytes::from(format!("k{number}"))));
        let (epoch, mut local, mut overlay) = with_uncommitted(&keys);
        let (mut found, mut from) = (Vec::new(), Some(0));
        while let Some(rank) = from {
            let page = View::new(ShardId(0), &epoch, &mut local, &mut overlay).scan(rank, 10).unwrap();
            assert!(page.keys.len() <= 10, "{}", page.keys.len());
            found.extend(page.keys);
            from = page.next_rank;
        }
        keys.sort_by_key(|key| rank_of(key));
        assert_eq!(found, keys);
    }

    #[test]
    fn an_uncommitted_value_counts_as_read() {
        let (epoch, mut local, mut overlay) = with_uncommitted(&["k".into()]);
        let mut view = View::new(ShardId(0), &epoch, &mut local, &mut overlay);
        view.get(b"k").unwrap();
        assert_eq!(view.bytes_read, 100);
    }

    #[test]
    fn a_resend_gets_its_own_reply_before_and_after_the_commit_of_an_entry_with_a_clock_record() {
        let (epoch, mut local, mut overlay) = with_uncommitted(&[]);
        for (number, reply) in [(1, "another client's"), (2, "its own")] {
            let turn = Turn { number, oldest_open: number, ..Turn::default() };
            let stamp =
                Stamp { slot: 0, session: Session { generation: 1, id: 1 }, after: 0, turn: Some(turn) };
            let dedup_record = DedupRecord::Reply(reply.into());
            let mut view = View::new(ShardId(0), &epoch, &mut local, &mut overlay);
            view.needs_record = true;
            view.keep(&stamp, turn, Some(&dedup_record)).unwrap();
            let rows = [view.finish().1, vec![ClockRecord::default().row()]].concat();
            let entry = Entry::with_dedup_records(Position { epoch: 1, index: number }, &[], None, &rows);
            local.store.append(ShardId(0), &[entry]);
            for committed in [number - 1, number] {
                local.store.commit(ShardId(0), committed);
                let recall = View::new(ShardId(0), &epoch, &mut local, &mut overlay).recall(&stamp);
                assert_eq!(recall, Ok(Recall::Ran(dedup_record.clone())));
            }
        }
    }
}
