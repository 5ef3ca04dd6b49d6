//! All of a gateway's admitted requests on one slot: their numbers, and where and when they are sent.

use std::collections::{BTreeSet, VecDeque};

use ebb_protocol::operation::{MANY_DEDUP_RECORDS, Session, Stamp, TOO_FEW_ZONES, Turn};
use ebb_protocol::{MemberId, Time};

use super::ids::RequestId;
use super::link::next_try;

/// A shard keeps a deduplication record until its place is needed again. Past this size, or if they are many, it is
/// told to drop them.
const LARGE_REPLY_BYTES: usize = 1 << 10;
/// After this many tries in a row, only the first write and the first read are sent, until one gets through.
const TRIES_OF_ALL: u32 = 3;

/// In the order of their ids. Most slots have one at a time, which then costs no further trip to memory.
#[derive(Default)]
struct Reads {
    first: Option<RequestId>,
    later: BTreeSet<RequestId>,
}

impl Reads {
    fn insert(&mut self, id: RequestId) {
        let first = self.first.get_or_insert(id);
        if *first != id {
            self.later.insert(id.max(*first));
            *first = id.min(*first);
        }
    }

    fn remove(&mut self, id: RequestId) {
        if self.first != Some(id) {
            self.later.remove(&id);
        } else {
            self.first = if self.later.is_empty() { None } else { self.later.pop_first() };
        }
    }

    fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.later.len()
    }

    fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    fn iter(&self) -> impl Iterator<Item = &RequestId> {
        self.first.iter().chain(&self.later)
    }
}

#[derive(Default)]
pub(super) struct Stream {
    /// In the order of their numbers.
    numbered: VecDeque<(u64, RequestId)>,
    reads: Reads,
    last_number: u64,
    pub generation: u64,
    /// By how much the slot has found the session's generation too high.
    pub lag: u64,
    /// Where the copies that are under way went.
    pub member: Option<MemberId>,
    /// The primary according to a member, which may know before the map does.
    pub hint: Option<MemberId>,
    /// Which member said so, and when.
    pub hinted: (MemberId, Time),
    /// Some requests have no copy under way. Numbered ones are held back, so that they go in order.
    pub is_behind: bool,
    pub retry_at: Option<Time>,
    failures: u32,
    /// The last read was served, whatever becomes of writes.
    pub serves_reads: bool,
    /// Why the last copy that failed did.
    pub trouble: Option<String>,
    /// The last write that was given up in doubt, until a later one has run. Until then it may still do so.
    pub stray: Option<u64>,
    pub has_bulky_dedup_records: bool,
}

impl Stream {
    pub fn new(generation: u64) -> Self {
        Self { generation, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.numbered.is_empty() && self.reads.is_empty()
    }

    pub fn is_refused(&self) -> bool {
        self.is_behind && self.trouble.is_some()
    }

    pub fn add_numbered(&mut self, id: RequestId) -> u64 {
        self.last_number += 1;
        self.numbered.push_back((self.last_number, id));
        self.has_bulky_dedup_records |= self.numbered.len() > MANY_DEDUP_RECORDS;
        self.last_number
    }

    pub fn add_read(&mut self, id: RequestId) {
        self.reads.insert(id);
    }

    pub fn remove(&mut self, id: RequestId, number: Option<u64>) {
        match number {
            Some(number) => drop(self.numbered.remove(self.count_below(number))),
            None => self.reads.remove(id),
        }
        if self.is_empty() {
            (self.is_behind, self.retry_at, self.failures, self.trouble) = (false, None, 0, None);
        }
    }

    pub fn note_kept_reply(&mut self, number: u64, bytes: usize) {
        self.stray.take_if(|stray| *stray < number);
        self.has_bulky_dedup_records |= bytes > LARGE_REPLY_BYTES;
        self.failures = 0;
        // A shard that lacks zones still answers from its dedup records.
        self.trouble.take_if(|trouble| trouble != TOO_FEW_ZONES);
    }

    /// The shard takes writes, so the next try needn't wait.
    pub fn note_progress(&mut self) {
        self.failures = 0;
    }

    /// A shard that serves reads may still refuse writes.
    pub fn note_read(&mut self) {
        self.serves_reads = true;
        if self.numbered.is_empty() {
            self.failures = 0;
        }
    }

    /// In the order in which to send them.
    pub fn requests(&self) -> Vec<RequestId> {
        self.numbered.iter().map(|(_, id)| *id).chain(self.reads.iter().copied()).collect()
    }

    /// Those that the next try is for, so that a long outage costs the same however many clients wait.
    pub fn requests_to_try(&self) -> Vec<RequestId> {
        let most = |works: bool| if works || self.failures < TRIES_OF_ALL { usize::MAX } else { 1 };
        let numbered = self.numbered.iter().map(|(_, id)| *id).take(most(false));
        numbered.chain(self.reads.iter().copied().take(most(self.serves_reads))).collect()
    }

    pub fn len(&self) -> usize {
        self.numbered.len() + self.reads.len()
    }

    /// Sets the time for the next try and returns it, if one is needed and none is set.
    pub fn plan_retry(&mut self, now: Time, seed: u64) -> Option<Time> {
        if !self.is_behind || self.retry_at.is_some() {
            return None;
        }
        self.retry_at = Some(next_try(now, self.failures, seed));
        self.failures = self.failures.saturating_add(1);
        self.retry_at
    }

    /// For a read that must see the open requests with numbers up to `follows`.
    pub fn stamp_read(&self, slot: u16, session: Session, follows: u64) -> Stamp {
        Stamp { slot, session, after: self.last_open_below(follows + 1), turn: None }
    }

    pub fn stamp_numbered(&self, slot: u16, session: Session, turn: Turn) -> Stamp {
        let turn = Turn { oldest_open: self.numbered[0].0, ..turn };
        Stamp { slot, session, after: self.last_open_below(turn.number), turn: Some(turn) }
    }

    fn count_below(&self, number: u64) -> usize {
        self.numbered.partition_point(|(open, _)| *open < number)
    }

    fn last_open_below(&self, number: u64) -> u64 {
        self.count_below(number).checked_sub(1).map_or(0, |place| self.numbered[place].0)
    }
}
