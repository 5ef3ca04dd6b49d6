//! A primary's view of its shard's deduplication records, by which a request that a gateway sends many times runs once.
//!
//! A dedup record holds a request's number and reply. It is a row of the shard's tree that no key can name, and is
//! written in the request's own entry. So it is wherever the write is: in the log, the files and every copy. Rows
//! belong to slots, and go with them when a shard is split.
//!
//! Each slot lists its sessions, each in a *seat*. A seat's dedup records are in *cells*, and a new one overwrites a cell
//! whose answer the gateway has, so there are as many as it ever had requests open on that slot at once.
//!
//! A gateway keeps raising its generation, so a seat whose generation is far behind a newcomer's, and several others', has been
//! unused for long. The newcomer takes it if the list is long, and otherwise gets a new one. The slot's *floor* then rises above
//! the generation that left, so none of that session's requests is ever taken for a new one. Beyond a list's first page, a
//! raised generation goes in a small *renewal* row, which is read with the seat's cells. With thousands of gateways, most
//! writes would otherwise carry a page.
//!
//! A guest's generation is held to the time of day, or to the floor if that is higher. So it takes no seat that is in use
//! until the list is full. One that is too high is refused and not lowered, since all copies of a request must have the same.
//!
//! A gateway has its bulky dedup records dropped. If it falls silent, the primary drops them. It keeps the last number,
//! since the gateway may only be frozen. While nothing commits, the primary turns requests away unheard, so that time is no silence.
//!
//! If `ebb recover` gives up rows of a slot, its list is *restarted*: emptied, and marked so for good. Any session may have
//! had a seat there, so a new one goes only to a request of which no other copy can have run.
//!
//! Such a request also does without a list, or its seat's cells, that lie in a lasting hole. They would be in memory if they had
//! been used in this epoch, and the fence stops any first copy from before it.
//!
//! A reply from a dedup record acknowledges a write, so it waits for the commit like the first reply.

mod rows;

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::format::{Feature, Features};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::{Effect, dedup_rank};
use ebb_protocol::operation::{
    DedupRecord, MANY_DEDUP_RECORDS, RENEWAL_SECONDS, Recall, Session, Stamp, Turn,
};
use ebb_protocol::store::{ReadError, Store};
use ebb_protocol::{ShardId, Time};
use rustc_hash::FxHashMap;

use self::rows::{
    OK, PAGE_SEATS, Page, cell_key, decode_cell, decode_renewal, encode_cell, page_key, renewal, renewal_key,
};
use crate::uncommitted::Uncommitted;

/// A slot with fewer seats gives none of them away.
pub const SESSIONS: usize = PAGE_SEATS;
/// A gateway on each of 2,000 machines, all restarted at once.
const MOST_SESSIONS: usize = 4096;
/// How far a generation is behind when its seat counts as unused.
const UNUSED_SECONDS: u64 = 3 * RENEWAL_SECONDS;
/// So many seats must be that far ahead of it too, since a few gateways' clocks may be wrong.
const WITNESSES: usize = 8;
/// How long a silent session keeps bulky dedup records. A gateway that waits for an answer asks again much sooner.
const SILENCE: Duration = Duration::from_secs(20);
/// The most of the time between two sweeps that counts as silence. The rest may be this member's own pause.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// About how many rows one sweep reads, in all shards together.
const SWEPT_ROWS: usize = 256;
/// This much of a page costs a sweep's budget as much as a small row that is read by itself.
pub(crate) const BYTES_PER_READ: usize = 8 << 10;
/// What a sweep pays for a seat's dedup records, which may be large, in reads of small rows.
const SWEPT_SEAT_COST: usize = 8;

/// Includes uncommitted entries, so it must not outlive the primary's log.
#[derive(Default)]
pub(crate) struct DedupRecords {
    slots: FxHashMap<u16, List>,
    /// The rows of the uncommitted entries that an epoch which takes no writes began with.
    inherited: Uncommitted,
    /// Each slot with bulky dedup records, after a time at or before which all their sessions were last heard.
    bulky: BTreeSet<(Time, u16)>,
    /// How many of the shard's slots have been searched for the bulky dedup records of earlier epochs.
    searched: usize,
    /// How long this primary has listened. Sessions are heard on this clock.
    listened: Time,
    swept_at: Time,
    /// The log's last entry then. That clock stands still until this is committed.
    swept_index: u64,
}

/// What is left of one sweep, in all shards together. Rows may be large, so a count of them is not enough.
pub(crate) struct Budget<'a> {
    pub rows: usize,
    has_time: &'a dyn Fn() -> bool,
}

impl<'a> Budget<'a> {
    pub fn new(has_time: &'a dyn Fn() -> bool) -> Self {
        Self { rows: SWEPT_ROWS, has_time }
    }

    pub fn is_left(&self) -> bool {
        self.rows > 0 && (self.has_time)()
    }

    /// Pays for a page that nothing waits for. Such pages leave half of a sweep for the rest. Returns whether it allows
    /// this one.
    pub fn spend_spare(&mut self, page_bytes: usize) -> bool {
        self.rows > SWEPT_ROWS / 2 && self.spend(page_bytes.div_ceil(BYTES_PER_READ).max(1))
    }

    /// Returns whether it allows the reads.
    pub fn spend(&mut self, rows: usize) -> bool {
        let is_left = self.is_left();
        self.rows = self.rows.saturating_sub(rows);
        is_left
    }
}

/// One slot's rows, as this primary found them.
struct Stored<'a, S> {
    store: &'a mut S,
    inherited: &'a Uncommitted,
    shard: ShardId,
    slot: u16,
    /// The rows are read for a request of which no other copy can have run.
    may_give_up: bool,
    /// That request has met a lasting hole.
    has_given_up: bool,
}

#[derive(Default)]
struct List {
    floor: u64,
    seats: Vec<Seat>,
    is_restarted: bool,
}

struct Seat {
    /// The seat's session, with the highest generation that has run here. Until the cells are read, it may lack a renewal.
    session: Session,
    is_bulky: bool,
    heard: Time,
    /// The seat's cells, by rising number. `None` until they are needed.
    cells: Option<VecDeque<Cell>>,
}

#[derive(Clone, Copy)]
struct Cell {
    place: u32,
    number: u64,
    /// The entry that wrote it, or 0 if it was read from the tree.
    index: u64,
}

/// The row that restarts a slot's list.
pub(crate) fn restart(slot: u16) -> Effect {
    List { is_restarted: true, ..List::default() }.page_row(slot, 0)
}

impl DedupRecords {
    pub fn inherit(&mut self, rows: impl Iterator<Item = Effect>) {
        self.inherited.add(0, rows);
    }

    pub fn recall<S: Store>(
        &mut self,
        store: &mut S,
        shard: ShardId,
        stamp: &Stamp,
    ) -> Result<Recall, ReadError> {
        let now = self.listened;
        let (list, mut stored) = self.open(store, (shard, stamp.slot), stamp.turn)?;
        let (known, mut last) = (list.seat_of(stamp.session), 0);
        if let Some(seat) = known {
            list.seats[seat].heard = now;
            let cells = list.cells(&mut stored, seat)?;
            last = cells.back().map_or(0, |cell| cell.number);
            if let Some(Turn { number, .. }) = stamp.turn
                && number <= last
                && Guard::Receipts.holds()
            {
                // No copy will run or get a reply, so the gateway needn't keep its client waiting.
                let forgotten = Recall::Forgotten { newest: stamp.session.generation.saturating_sub(1) };
                let Ok(found) = cells.binary_search_by_key(&number, |cell| cell.number) else {
                    return Ok(if Guard::LateCopies.holds() { forgotten } else { Recall::Due });
                };
                return Ok(stored.dedup_record(seat, cells[found])?.map_or(forgotten, Recall::Ran));
            }
        }
        if list.is_restarted && last == 0 && stamp.turn.is_some_and(|turn| turn.is_repeat) {
            return Ok(Recall::Unknown);
        }
        // A seat with a later generation may be a new one, which knows nothing of what ran in the last.
        let has_kept_seat = known.is_some_and(|seat| list.seats[seat].session <= stamp.session);
        if let Some(turn) = stamp.turn {
            let own = known.map_or(0, |seat| list.seats[seat].session.generation);
            let highest = turn.highest_generation.map_or(u64::MAX, |it| it.get().max(list.floor).max(own));
            if stamp.session.generation > highest || stamp.session.generation < list.floor && !has_kept_seat {
                let generations = list.seats.iter().map(|seat| seat.session.generation);
                let is_too_high = stamp.session.generation > highest;
                let newest = if is_too_high { highest } else { generations.fold(list.floor, u64::max) };
                return Ok(Recall::Forgotten { newest: newest.min(highest - 1) });
            }
        }
        Ok(if stamp.after > last && Guard::Predecessors.holds() { Recall::Early } else { Recall::Due })
    }

    /// The rows that record a request which is due, and which must go into the log as entry `index`. With no dedup record,
    /// it drops all the others if it can.
    pub fn keep<S: Store>(
        &mut self,
        store: &mut S,
        (shard, index): (ShardId, u64),
        (Stamp { slot, session, .. }, turn): (Stamp, Turn),
        dedup_record: Option<&DedupRecord>,
        features: &Features,
    ) -> Result<Vec<Effect>, ReadError> {
        let (mut rows, now) = (Vec::with_capacity(1), self.listened);
        let (list, mut stored) = self.open(store, (shard, slot), Some(turn))?;
        let known = list.seat_of(session);
        let seat = known.map_or_else(|| list.seat_for(&mut stored, session), Ok)?;
        let cells = list.cells(&mut stored, seat)?;
        let is_new = known.is_none() || cells.is_empty();
        let is_answered = |cell: &Cell| cell.number < turn.oldest_open;
        if known.is_none() || (dedup_record.is_none() && cells.back().is_some_and(is_answered)) {
            rows.extend(clear(cells, slot, seat));
        }
        let count = cells.len();
        let place =
            cells.pop_front_if(|cell| is_answered(cell)).map_or(cells.len() as u32, |cell| cell.place);
        // Most seats never have a second.
        cells.reserve_exact(usize::from(cells.capacity() == 0));
        cells.push_back(Cell { place, number: turn.number, index });
        let ok = DedupRecord::Reply(Bytes::from_static(OK));
        let dedup_record = dedup_record.unwrap_or(&ok);
        rows.push(Effect {
            key: cell_key(slot, seat, place),
            value: Some(encode_cell(turn.number, Some(dedup_record)).into()),
        });

        let is_bulky = cells.len() > MANY_DEDUP_RECORDS || dedup_record.is_bulky();
        // Cells and pages are read up to the first that is missing, and rows from before a restart may lie beyond.
        if list.is_restarted && place as usize == count {
            let is_last_seat = known.is_none() && seat + 1 == list.seats.len();
            let page = is_last_seat.then(|| page_key(slot, seat / PAGE_SEATS + 1));
            for key in page.into_iter().chain([cell_key(slot, seat, place + 1)]) {
                if rows.iter().all(|row| row.key != key) {
                    rows.push(Effect { key, value: None });
                }
            }
        }
        let had_bulk = is_bulky && list.first_heard().is_some();
        let taken = &mut list.seats[seat];
        if taken.session.id != session.id {
            list.floor = list.floor.max(taken.session.generation.saturating_add(1));
        }
        let must_list = is_new || (is_bulky && !taken.is_bulky);
        if !must_list && taken.session < session && seat >= PAGE_SEATS && features.has(Feature::RenewalRows) {
            taken.session = session;
            rows.push(renewal(slot, seat, session));
        } else if must_list || taken.session < session {
            taken.session = if known.is_some() { taken.session.max(session) } else { session };
            (taken.is_bulky, taken.heard) = (taken.is_bulky || is_bulky, now);
            rows.push(list.page_row(slot, seat / PAGE_SEATS));
        }
        self.bulky.extend((is_bulky && !had_bulk).then_some((now, slot)));
        Ok(rows)
    }

    /// The rows, if any, that drop some bulky dedup records of silent sessions. They must go into the log as entry `index`.
    /// It spends `budget` on the rows that it reads.
    pub fn sweep<S: Store>(
        &mut self,
        store: &mut S,
        (shard, index): (ShardId, u64),
        slots: RangeInclusive<u16>,
        now: Time,
        budget: &mut Budget,
    ) -> Vec<Effect> {
        if store.state(shard).committed >= self.swept_index {
            self.listened += now.saturating_sub(self.swept_at).min(LONGEST_GAP);
            (self.swept_at, self.swept_index) = (now, index - 1);
        }
        let (mut rows, now) = (Vec::new(), self.listened);
        let is_silent = |heard: Time| now.saturating_sub(heard) > SILENCE;
        while is_silent(Time::ZERO) {
            if let Some(&(_, slot)) = self.bulky.first().filter(|(heard, _)| is_silent(*heard)) {
                if !budget.spend(1) {
                    break;
                }
                // Its list is in memory, since only an open one is found to be bulky.
                self.bulky.pop_first();
                let Ok((list, mut stored)) = self.open(store, (shard, slot), None) else { continue };
                let (mut pages, mut is_pending) = (BTreeSet::new(), false);
                for seat in 0..list.seats.len() {
                    let is_due = list.seats[seat].is_bulky && is_silent(list.seats[seat].heard);
                    if !is_due || !budget.spend(SWEPT_SEAT_COST) {
                        continue;
                    }
                    if matches!(list.cells(&mut stored, seat), Err(ReadError::Pending)) {
                        is_pending = true;
                        continue;
                    }
                    // The store reports damage. The seat is tried again after another silence.
                    list.seats[seat].heard = now;
                    let Ok(cells) = list.cells(&mut stored, seat) else { continue };
                    let Some(&Cell { number, .. }) = cells.back() else { continue };
                    rows.extend(clear(cells, slot, seat));
                    cells.push_back(Cell { place: 0, number, index });
                    rows.push(Effect {
                        key: cell_key(slot, seat, 0),
                        value: Some(encode_cell(number, None).into()),
                    });
                    list.seats[seat].is_bulky = false;
                    pages.insert(seat / PAGE_SEATS);
                }
                rows.extend(pages.into_iter().map(|page| list.page_row(slot, page)));
                let next = list.first_heard();
                self.bulky.extend(next.map(|heard| (heard, slot)));
                if is_pending {
                    break;
                }
            } else if let Some(slot) = slots.clone().nth(self.searched).filter(|_| budget.spend(1)) {
                if !self.slots.contains_key(&slot) {
                    match self.open(store, (shard, slot), None).map(|(list, _)| list.first_heard()) {
                        Err(ReadError::Pending) => break,
                        Ok(None) => _ = self.slots.remove(&slot),
                        _ => {}
                    }
                }
                self.searched += 1;
            } else {
                break;
            }
        }
        rows
    }

    fn open<'a, S: Store>(
        &'a mut self,
        store: &'a mut S,
        (shard, slot): (ShardId, u16),
        turn: Option<Turn>,
    ) -> Result<(&'a mut List, Stored<'a, S>), ReadError> {
        let (inherited, may_give_up) = (&self.inherited, turn.is_some_and(|turn| !turn.is_repeat));
        let mut stored = Stored { store, inherited, shard, slot, may_give_up, has_given_up: false };
        let list = match self.slots.entry(slot) {
            Entry::Occupied(list) => list.into_mut(),
            Entry::Vacant(unread) => {
                let list = unread.insert(stored.unless_lost(Stored::list)?);
                list.is_restarted |= stored.has_given_up;
                self.bulky.extend(list.first_heard().map(|heard| (heard, slot)));
                list
            }
        };
        Ok((list, stored))
    }
}

impl List {
    fn seat_of(&self, session: Session) -> Option<usize> {
        self.seats.iter().position(|seat| seat.session.id == session.id)
    }

    /// A new seat, or one whose session is to leave.
    fn seat_for<S: Store>(&mut self, stored: &mut Stored<S>, newcomer: Session) -> Result<usize, ReadError> {
        let count = self.seats.len();
        let mut generations = Vec::from_iter(self.seats.iter().map(|seat| seat.session.generation));
        let witnessed = (count >= SESSIONS).then(|| *generations.select_nth_unstable(count - WITNESSES).1);
        let present = witnessed.unwrap_or(0).min(newcomer.generation);
        let lowest = loop {
            let Some(seat) = (0..count).min_by_key(|&seat| self.seats[seat].session) else { break None };
            let is_unused = |seat: &Seat| present.saturating_sub(seat.session.generation) > UNUSED_SECONDS;
            let listed = self.seats[seat].session;
            if count < MOST_SESSIONS && !is_unused(&self.seats[seat]) {
                break None;
            }
            self.cells(stored, seat)?;
            if self.seats[seat].session == listed || is_unused(&self.seats[seat]) {
                break Some(seat);
            } else if count < MOST_SESSIONS {
                // Any number of others may have been renewed too, and each costs a read.
                break None;
            }
        };
        if lowest.is_none() {
            // A list that `ebb recover` has given up leaves its cells behind, which must not pass for the newcomer's.
            let cells = Some(self.read_cells(stored, count)?);
            self.seats.push(Seat { session: newcomer, is_bulky: false, heard: Time::ZERO, cells });
        }
        Ok(lowest.unwrap_or(count))
    }

    /// When the most silent session with bulky dedup records was heard.
    fn first_heard(&self) -> Option<Time> {
        self.seats.iter().filter(|seat| seat.is_bulky).map(|seat| seat.heard).min()
    }

    fn cells<S: Store>(
        &mut self,
        stored: &mut Stored<S>,
        seat: usize,
    ) -> Result<&mut VecDeque<Cell>, ReadError> {
        if self.seats[seat].cells.is_none() {
            let renewed = stored.unless_lost(|stored| stored.renewal(seat))?;
            // Without it the seat could leave too low a floor, so its cells go with it.
            let is_lost = stored.has_given_up;
            let cells = if is_lost { VecDeque::new() } else { self.read_cells(stored, seat)? };
            self.is_restarted |= is_lost;
            let Seat { session, cells: known, .. } = &mut self.seats[seat];
            *session = renewed.filter(|it| it.id == session.id).map_or(*session, |it| it.max(*session));
            *known = Some(cells);
        }
        Ok(self.seats[seat].cells.get_or_insert_default())
    }

    fn read_cells<S: Store>(
        &mut self,
        stored: &mut Stored<S>,
        seat: usize,
    ) -> Result<VecDeque<Cell>, ReadError> {
        let cells = stored.unless_lost(|stored| stored.cells(seat))?;
        self.is_restarted |= stored.has_given_up;
        Ok(cells)
    }

    fn page_row(&self, slot: u16, page: usize) -> Effect {
        let seats = self.seats.iter().skip(page * PAGE_SEATS).take(PAGE_SEATS);
        let seats = seats.map(|seat| (seat.session, seat.is_bulky)).collect();
        let stored = Page { floor: self.floor, seats, is_restarted: self.is_restarted };
        Effect { key: page_key(slot, page), value: Some(stored.encode().into()) }
    }
}

/// Empties a seat, but for its first cell, which the caller overwrites. That may have been large, and only a deletion
/// makes a store look for space to give back, so a second cell is deleted even where there is none.
fn clear(cells: &mut VecDeque<Cell>, slot: u16, seat: usize) -> impl Iterator<Item = Effect> {
    let count = std::mem::take(cells).len() as u32;
    let places = 1..count + u32::from(count == 1);
    places.map(move |place| Effect { key: cell_key(slot, seat, place), value: None })
}

impl<S: Store> Stored<'_, S> {
    /// If one of the rows is given up, so are all, since the rest would pass for the whole.
    fn unless_lost<T: Default>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        self.has_given_up = false;
        let found = read(self);
        if self.has_given_up { Ok(T::default()) } else { found }
    }

    fn list(&mut self) -> Result<List, ReadError> {
        let (mut list, mut pages) = (List::default(), 0);
        while list.seats.len() == pages * PAGE_SEATS
            && let Some(row) = self.row(&page_key(self.slot, pages))?
        {
            let Page { floor, seats, is_restarted } = Page::decode(&row).ok_or_else(|| self.malformed())?;
            let seat = |(session, is_bulky)| Seat { session, is_bulky, heard: Time::ZERO, cells: None };
            list.seats.extend(seats.into_iter().map(seat));
            list.is_restarted |= is_restarted;
            (list.floor, pages) = (list.floor.max(floor), pages + 1);
        }
        Ok(list)
    }

    /// Reads the seat's renewal, which may be that of an earlier session in the seat.
    fn renewal(&mut self, seat: usize) -> Result<Option<Session>, ReadError> {
        if seat < PAGE_SEATS {
            return Ok(None);
        }
        let row = self.row(&renewal_key(self.slot, seat));
        if row == Err(ReadError::Pending) {
            let _ = self.cell(seat, 0);
        }
        row?.map(|row| decode_renewal(&row).ok_or_else(|| self.malformed())).transpose()
    }

    fn cells(&mut self, seat: usize) -> Result<VecDeque<Cell>, ReadError> {
        let mut cells = Vec::new();
        while let Some(row) = self.cell(seat, cells.len() as u32)? {
            let (number, _) = decode_cell(&row).ok_or_else(|| self.malformed())?;
            cells.push(Cell { place: cells.len() as u32, number, index: 0 });
        }
        cells.sort_unstable_by_key(|cell| cell.number);
        Ok(cells.into())
    }

    /// If it is pending, as many again as have been found are read beside it.
    fn cell(&mut self, seat: usize, place: u32) -> Result<Option<Bytes>, ReadError> {
        let row = self.row(&cell_key(self.slot, seat, place));
        if row == Err(ReadError::Pending) {
            (place + 1..=2 * place + 1).for_each(|later| _ = self.row(&cell_key(self.slot, seat, later)));
        }
        row
    }

    /// `None` if it was dropped.
    fn dedup_record(
        &mut self,
        seat: usize,
        Cell { place, index, number }: Cell,
    ) -> Result<Option<DedupRecord>, ReadError> {
        let key = cell_key(self.slot, seat, place);
        let row = if index > self.store.state(self.shard).committed {
            let entries = self.store.entries(self.shard, index, 0)?;
            entries
                .first()
                .and_then(|entry| entry.dedup_records().find(|row| row.key == key)?.value)
                .map(|it| it.bytes)
        } else {
            self.row(&key)?
        };
        // Cells are used again, and another request's reply may be another client's value.
        let cell = row.as_ref().and_then(decode_cell).filter(|(stored, _)| *stored == number);
        Ok(cell.ok_or_else(|| self.malformed())?.1)
    }

    fn row(&mut self, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let Self { store, shard, .. } = self;
        let row = match self.inherited.get(key) {
            Some((_, value)) => Ok(value.map(|value| value.bytes.clone())),
            None => store.dedup_record(*shard, key),
        };
        self.has_given_up |= self.may_give_up
            && matches!(row, Err(ReadError::Damaged { .. }))
            && !store.is_unreadable(*shard)
            && dedup_rank(key).is_some_and(|rank| store.holes(*shard).iter().any(|it| it.contains(&rank)));
        row
    }

    fn malformed(&self) -> ReadError {
        ReadError::Damaged { shard: self.shard, cause: "a receipt is missing or malformed".into() }
    }
}

#[cfg(test)]
mod tests;
