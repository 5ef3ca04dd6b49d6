//! A primary's view of its shard's tokens, by which a write that a client sends many times with `ONCE` runs once.
//!
//! A token is a hidden row, written in its request's own entry, so it is wherever that write is. It holds the reply, and
//! the shard's *serving time*: how long the shard's primaries have been seen to commit. Each primary counts on from the
//! last time that was logged. So that time can fall behind the true one, but never run ahead, and no machine's clock
//! is compared with another's.
//!
//! The primary sweeps the shard's slots a few times in each window, and logs the deletion of the tokens that are older.
//! A shard that is split off starts its time again from 0. The sweep finds its tokens dated in the future, and dates them anew.
//!
//! Once a recovery has given up some of a slot's tokens, an unknown one may be a repeat. So the slot gets a token that no
//! client can name, and takes no new ones until that has lasted its window.

mod clock;
mod rows;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::backup::Row;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::{Effect, dedup_rank};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::{first_rank, slot_of_rank};
use ebb_protocol::store::{Place, Ranks, ReadError, Store};
use ebb_protocol::token::Token;
use ebb_protocol::{ShardId, Time};

use self::clock::ServingClock;
use self::rows::{Kept, Pass, Sweep};
use crate::dedup::{BYTES_PER_READ, Budget};
use crate::uncommitted::Uncommitted;

/// Tokens that wait for the sweep then take an eighth more room, on average.
const PASSES_PER_WINDOW: u32 = 4;
/// The serving time is logged this often in a window, and at least once in the longest step.
const STEPS_PER_WINDOW: u32 = 32;
const LONGEST_STEP: Duration = Duration::from_secs(5);
/// Most slots have few tokens.
const FIRST_PAGE_BYTES: usize = 4 << 10;
const PAGE_BYTES: usize = 64 << 10;
/// Half of a sweep's budget, so that a busy shard leaves some for the others.
const MOST_SWEPT_BYTES: usize = 1 << 20;

/// Includes uncommitted entries, so it must not outlive the primary's log.
#[derive(Default)]
pub(crate) struct Tokens {
    /// No token is forgotten until this is known.
    pub window: Option<Duration>,
    shard: ShardId,
    slots: Range<u16>,
    was_split_off: bool,
    pending: Uncommitted,
    clock: ServingClock,
    /// `None` until it is needed. Its time is the one that this primary counts on from.
    sweep: Option<Sweep>,
    /// The key to go on from, among the rows at the sweep's cursor. Another primary looks at all of those again.
    key_at_cursor: Bytes,
    /// How much of a pass is due, as a time.
    due: Duration,
    since_logged: Duration,
}

impl Tokens {
    pub fn new(shard: ShardId, sharding: Sharding, now: Time) -> Self {
        let (first, last) = sharding.slots(shard).into_inner();
        Self {
            shard,
            slots: first..last + 1,
            was_split_off: usize::from(shard.0) >= sharding.first(),
            clock: ServingClock::new(now),
            ..Self::default()
        }
    }

    /// Takes in the hidden rows of an entry.
    pub fn add(&mut self, index: u64, rows: &[Effect]) {
        for row in rows.iter().filter(|row| Token::from_key(&row.key).is_some()) {
            self.pending.add(index, [row.clone()]);
            if let Some(sweep) = self.sweep.as_mut().filter(|_| row.value.is_some()) {
                sweep.pass = Pass::HasTokens;
            }
        }
    }

    /// Forgets what the tree now holds.
    pub fn release(&mut self, committed: u64) {
        self.pending.release(committed);
    }

    /// See [`ebb_protocol::operation::Keys::token`].
    pub fn reply(&mut self, store: &mut impl Store, token: &Token) -> Result<Option<Bytes>, ReadError> {
        match self.kept_reply(store, token)? {
            None => self.kept_reply(store, &Token::of_a_loss(token.slot)),
            reply => Ok(reply),
        }
    }

    /// The rows that mark each slot whose tokens may have been among the `lost` ranks.
    pub fn rows_for_a_loss(mut self, store: &mut impl Store, lost: &Ranks, now: Time) -> Vec<Effect> {
        let is_lost = |ranks: Range<u64>| !lost.shared_with(&Ranks::from_iter(Some(ranks))).is_empty();
        let blocked = store.set_blocking(true);
        let sweep = self.load(store);
        store.set_blocking(blocked);
        let has_its_sweep = dedup_rank(&Sweep::key(self.slots.start)).is_some_and(|it| !is_lost(it..it + 1));
        if has_its_sweep && sweep.as_ref().is_ok_and(|it| it.pass == Pass::Unneeded) {
            return Vec::new();
        }
        let served = sweep.map_or(Duration::ZERO, |it| it.served);
        let kept = Kept { written: served + self.clock.at_most(now), reply: Bytes::new() };
        let slots = self.slots.clone().filter(|slot| is_lost(Token::ranks(*slot)));
        let mut rows = Vec::from_iter(slots.map(|slot| kept.row(&Token::of_a_loss(slot))));
        let sweep = Sweep { served, cursor: first_rank(self.slots.start), pass: Pass::HasTokens };
        rows.extend((!rows.is_empty()).then(|| self.row_of(sweep)));
        rows
    }

    /// `None` once its window is over.
    fn kept_reply(&mut self, store: &mut impl Store, token: &Token) -> Result<Option<Bytes>, ReadError> {
        let key = token.key();
        let row = match self.pending.get(&key).filter(|_| Guard::UncommittedTokensCount.holds()) {
            Some((_, value)) => value.map(|value| value.bytes.clone()),
            None => store.dedup_record(self.shard, &key)?,
        };
        let Some(row) = row else { return Ok(None) };
        let kept = Kept::decode(&row).ok_or_else(|| self.malformed())?;
        let sweep = self.load(store)?;
        Ok(self.window.is_none_or(|window| self.age(sweep, &kept) < window).then_some(kept.reply))
    }

    /// The rows that keep a token. They count only once they are [added](Self::add).
    pub fn rows_for(
        &mut self,
        store: &mut impl Store,
        token: &Token,
        reply: Bytes,
        now: Time,
    ) -> Result<[Option<Effect>; 2], ReadError> {
        let sweep = self.load(store)?;
        let before = if Guard::TokensAreDatedByTheShard.holds() { sweep.served } else { Duration::ZERO };
        let kept = Kept { written: before + self.clock.at_most(now), reply };
        let noted = Sweep { pass: Pass::HasTokens, ..sweep };
        Ok([Some(kept.row(token)), (noted != sweep).then(|| self.row_of(noted))])
    }

    /// Makes the rows for the tokens among a backup's rows, whose windows begin again.
    pub fn restored_rows(
        &mut self,
        store: &mut impl Store,
        rows: &[Row],
        now: Time,
    ) -> Result<Vec<Effect>, ReadError> {
        let (mut restored, mut sweep) = (Vec::new(), None);
        for Row { key, value, .. } in rows.iter().filter(|row| row.is_token) {
            let mut row = Some(Effect { key: key.clone(), value: None });
            if let Some((token, kept)) =
                Token::from_key(key).zip(value.as_ref().and_then(|it| Kept::decode(&it.bytes)))
            {
                [row, sweep] = self.rows_for(store, &token, kept.reply, now)?;
            }
            restored.extend(row);
        }
        Ok(restored.into_iter().chain(sweep).collect())
    }

    /// The rows, if any, that delete old tokens and record the time. They must go into the log.
    pub fn sweep(&mut self, store: &mut impl Store, now: Time, budget: &mut Budget) -> Vec<Effect> {
        let Some(window) = self.window else { return Vec::new() };
        let step = (window / STEPS_PER_WINDOW).min(LONGEST_STEP);
        let served = self.clock.advance(now, store.state(self.shard), step + Duration::from_secs(1));
        let Some(gap) = served else { return Vec::new() };
        self.since_logged += gap;
        let ends_step = self.since_logged >= step;
        if ends_step {
            self.since_logged = Duration::ZERO;
        }
        // A new primary waits a step before it reads, and so does one that met damage, which the store reports.
        if ends_step {
            let _ = self.load(store);
        }
        self.sweep_due_slots(store, now, budget, gap, ends_step)
    }

    /// Goes on with that, once a page that was pending has been read.
    pub fn resume_sweep(&mut self, store: &mut impl Store, now: Time, budget: &mut Budget) -> Vec<Effect> {
        self.sweep_due_slots(store, now, budget, Duration::ZERO, false)
    }

    fn sweep_due_slots(
        &mut self,
        store: &mut impl Store,
        now: Time,
        budget: &mut Budget,
        gap: Duration,
        ends_step: bool,
    ) -> Vec<Effect> {
        let Some(window) = self.window else { return Vec::new() };
        let Some(before) = self.sweep.filter(|sweep| sweep.pass != Pass::Unneeded) else { return Vec::new() };

        let pass_length = window / PASSES_PER_WINDOW;
        let slot_length = pass_length / self.slots.len() as u32;
        self.due = (self.due + gap).min(pass_length);
        let (mut sweep, mut rows, mut swept_bytes) = (before, Vec::new(), 0);
        while self.due >= slot_length && swept_bytes < MOST_SWEPT_BYTES {
            let Some(slot) = slot_of_rank(sweep.cursor).filter(|slot| self.slots.contains(slot)) else {
                self.end_pass(&mut sweep);
                break;
            };
            let page_bytes = if sweep.cursor == first_rank(slot) { FIRST_PAGE_BYTES } else { PAGE_BYTES };
            if !budget.is_left() {
                break;
            }
            let Ok((next, bytes)) = self.sweep_page(store, &mut sweep, page_bytes, (window, now), &mut rows)
            else {
                break;
            };
            swept_bytes += bytes;
            budget.spend(bytes.div_ceil(BYTES_PER_READ));
            let next = next.filter(|(rank, _)| Token::ranks(slot).contains(rank));
            (sweep.cursor, self.key_at_cursor) = next.unwrap_or_else(|| {
                self.due -= slot_length;
                (first_rank(slot + 1), Bytes::new())
            });
        }
        if sweep.pass != before.pass || (ends_step && sweep.pass != Pass::Searching) {
            rows.push(self.row_of(sweep));
        }
        self.sweep = Some(sweep);
        rows
    }

    /// Returns the place to go on from, if there is one, and the bytes that the page has cost. It fails only if the page is pending.
    fn sweep_page(
        &self,
        store: &mut impl Store,
        sweep: &mut Sweep,
        page_bytes: usize,
        (window, now): (Duration, Time),
        rows: &mut Vec<Effect>,
    ) -> Result<(Option<Place>, usize), ReadError> {
        let Some(slot) = slot_of_rank(sweep.cursor) else { return Ok((None, page_bytes)) };
        let from = (sweep.cursor, self.key_at_cursor.clone());
        let page = match store.rows_before(self.shard, &from, Token::ranks(slot).end, page_bytes) {
            Err(ReadError::Damaged { .. }) => {
                sweep.pass = Pass::HasTokens;
                return Ok((None, page_bytes));
            }
            page => page?,
        };
        let latest = sweep.served + self.clock.at_most(now);
        let bytes = page.rows.iter().map(|(_, value)| value.size()).fold(page_bytes, usize::max);
        for ((rank, key), value) in page.rows {
            let is_next = |token: &Token| (token.slot, token.rank()) == (slot, rank);
            let Some(token) = Token::from_key(&key).filter(is_next) else { continue };
            match Kept::decode(&value.bytes).filter(|_| self.pending.get(&key).is_none()) {
                Some(kept) if self.age(*sweep, &kept) >= window => rows.push(Effect { key, value: None }),
                kept => {
                    let early = kept.filter(|kept| kept.written > latest + window / PASSES_PER_WINDOW);
                    rows.extend(early.map(|kept| Kept { written: latest, ..kept }.row(&token)));
                    sweep.pass = Pass::HasTokens;
                }
            }
        }
        Ok((page.next, bytes))
    }

    fn end_pass(&self, sweep: &mut Sweep) {
        sweep.cursor = first_rank(self.slots.start);
        // The next pass reads only the tree, and may have gone by before these reach it.
        let has_pending = self.pending.rows().any(|row| row.value.is_some());
        sweep.pass = match sweep.pass {
            _ if has_pending => Pass::HasTokens,
            Pass::HasTokens => Pass::EmptySoFar,
            _ => Pass::Unneeded,
        };
    }

    fn age(&self, sweep: Sweep, kept: &Kept) -> Duration {
        (sweep.served + self.clock.at_least()).saturating_sub(kept.written)
    }

    fn row_of(&self, sweep: Sweep) -> Effect {
        Sweep { served: sweep.served + self.clock.at_least(), ..sweep }.row(self.slots.start)
    }

    /// An epoch that takes writes has committed all that it inherited, so the tree has the latest row.
    fn load(&mut self, store: &mut impl Store) -> Result<Sweep, ReadError> {
        if let Some(sweep) = self.sweep {
            return Ok(sweep);
        }
        let first_slot = self.slots.start;
        let sweep = match store.dedup_record(self.shard, &Sweep::key(first_slot))? {
            Some(row) => Sweep::decode(&row).ok_or_else(|| self.malformed())?,
            None => {
                let pass = if self.was_split_off { Pass::Searching } else { Pass::Unneeded };
                Sweep { served: Duration::ZERO, cursor: first_rank(first_slot), pass }
            }
        };
        Ok(*self.sweep.insert(sweep))
    }

    fn malformed(&self) -> ReadError {
        ReadError::Damaged { shard: self.shard, cause: "a row of ONCE is malformed".into() }
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::log::{Entry, Position};
    use ebb_protocol::{BootId, DiskId};
    use ebb_storage::{MemoryDisk, MemoryStore};

    use super::*;

    #[test]
    fn each_read_of_a_sweep_gets_it_past_a_large_token() {
        let (shard, window) = (ShardId(0), Duration::from_secs(60));
        let mut store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1));
        let kept = Kept { written: Duration::ZERO, reply: vec![0; 1 << 20].into() };
        let rows = [1, 2, 3].map(|name| kept.row(&Token { slot: 0, name: [name; 16] }));
        store.append(shard, &[Entry::with_dedup_records(Position { epoch: 1, index: 1 }, &[], None, &rows)]);
        store.commit(shard, 1);
        let sweep = Some(Sweep { served: 2 * window, cursor: 0, pass: Pass::HasTokens });
        let mut tokens =
            Tokens { window: Some(window), sweep, ..Tokens::new(shard, Sharding::even(1), Time::ZERO) };
        for _ in rows {
            store.miss_after(1);
            let swept =
                tokens.sweep_due_slots(&mut store, Time::ZERO, &mut Budget::new(&|| true), window, false);
            assert!(matches!(swept[..], [Effect { value: None, .. }]));
        }
    }
}
