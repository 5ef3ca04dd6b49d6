//! Gives up the keys that no holder can read, when `ebb recover` has shown a person where they are.
//!
//! It happens before the recovery's epoch opens, while nothing is written. The primary mends its whole tree. Where nobody
//! has the rows, it keeps each key that a lookup finds on any holder, and so never an older value in place of a lost one.
//!
//! A hole elsewhere may be readable again tomorrow, and its keys must not come back. So the result is installed at a
//! position that no other log has. Every other holder then needs a copy, and sets its own aside. The coordinators give
//! the shard no stand-ins meanwhile, so it takes no writes until two of those copies are in.
//!
//! Receipts may be among the rows that go. So the epoch's first entry, which shares a sync with the new tree, starts the
//! receipts of those slots again.
//!
//! A member keeps the permission only in memory. If it is lost, or more is unreadable than was shown, the epoch opens with
//! the holes as they are, and the person decides again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ebb_protocol::log::{Effect, Position};
use ebb_protocol::map::ShardRecord;
use ebb_protocol::recovery::Decision;
use ebb_protocol::slots::slot_of_rank;
use ebb_protocol::store::{self, Place, Ranks, ReadError, RowPage, Store, end_rank};
use ebb_protocol::{MemberId, Time};

use crate::candidate::Candidate;
use crate::local::{Local, Term};
use crate::mending::Asking;
use crate::message::BATCH_BYTES;
use crate::receipts;

/// For the other holders' answers about one place. The shard serves nothing meanwhile.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Salvage {
    decision: Decision,
    permitted: Ranks,
    /// The epoch for which it is at work.
    pub term: Option<Term>,
    asking: Asking,
    hole: Option<(Place, Time)>,
    /// Of those who have given all that they can there.
    rests: BTreeMap<MemberId, Option<RowPage>>,
    /// For the epoch's first entry, once rows have been given up.
    pub receipts: Vec<Effect>,
}

impl Salvage {
    pub fn new(decision: Decision, permitted: Ranks) -> Self {
        Self {
            decision,
            permitted,
            term: None,
            asking: Asking::default(),
            hole: None,
            rests: BTreeMap::new(),
            receipts: Vec::new(),
        }
    }

    pub fn take_rest(&mut self, member: MemberId, from: &Place, page: Option<RowPage>) {
        if self.hole.as_ref().is_some_and(|(place, _)| place == from) {
            self.rests.insert(member, page);
        }
    }

    /// For a candidate that has the best log. Returns whether it has ended, one way or the other.
    pub fn advance<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        candidate: &Candidate,
        record: &ShardRecord,
    ) -> bool {
        let (term @ Term { shard, epoch }, last) = (candidate.term, local.log(candidate.term.shard).last());
        if candidate.proposal.decision() != Some(self.decision) || !local.store.has_holes(shard) {
            return true;
        }
        if self.term.replace(term) != Some(term) || local.committed(shard) < last.index {
            self.hole = None;
            local.store.commit(shard, last.index);
        }
        loop {
            let from = match local.store.salvage(shard, Position { epoch, index: last.index + 1 }) {
                store::SalvageProgress::Writing => return false,
                store::SalvageProgress::Needs(from) => from,
                store::SalvageProgress::Impossible => return true,
                store::SalvageProgress::Ready(copy) => {
                    if local.store.set_aside(shard) {
                        local.store.install(shard, copy);
                        self.receipts = self.slots().into_iter().map(receipts::restart).collect();
                    }
                    return true;
                }
            };
            if self.hole.as_ref().is_none_or(|(place, _)| *place != from) {
                (self.hole, self.rests) = (Some((from.clone(), local.now)), BTreeMap::new());
            }
            let is_awaited = |member: &MemberId| {
                let is_up = local.routing.peer(*member).is_some_and(|peer| peer.up);
                is_up && *member != local.me && !self.rests.contains_key(member)
            };
            if candidate.testimonies.keys().any(is_awaited) {
                self.asking.ask(local, term, record, &from, true);
                return self.hole.as_ref().is_some_and(|(_, since)| local.since(*since) > PATIENCE);
            }
            let page = local.store.rows_in_hole(shard, &from, BATCH_BYTES).and_then(|own| match own {
                Some(own) => Ok(self.what_is_left(local, term, &from, own)),
                None => local.store.rows(shard, &from, BATCH_BYTES).map(Some),
            });
            let Ok(Some(page)) = page else { return !matches!(page, Err(ReadError::Pending)) };
            local.store.fill_hole(shard, page);
        }
    }

    fn slots(&self) -> BTreeSet<u16> {
        let slots = |ranks: &Range<u64>| Some(slot_of_rank(ranks.start)?..=slot_of_rank(ranks.end - 1)?);
        self.permitted.ranges().iter().filter_map(slots).flatten().collect()
    }

    /// `None` if that would lose more than was permitted.
    fn what_is_left<S: Store, R>(
        &self,
        local: &mut Local<S, R>,
        term: Term,
        from: &Place,
        own: RowPage,
    ) -> Option<RowPage> {
        let pages = || self.rests.values().flatten().filter(|page| page.index == own.index).chain([&own]);
        let next = pages().filter_map(|page| page.next.clone()).min();
        let mut rows = BTreeMap::from_iter(pages().flat_map(|page| page.rows.iter().cloned()));
        rows.retain(|place, _| next.as_ref().is_none_or(|next| place < next));
        // A store that has never split takes every shard to have all ranks.
        let shard = local.routing.sharding().ranks(term.shard);
        let ranks = from.0.max(shard.start)..next.as_ref().map_or(u64::MAX, end_rank).min(shard.end);
        let page = RowPage { index: own.index, from: from.clone(), rows: rows.into_iter().collect(), next };
        (ranks.is_empty() || self.permitted.cover(&ranks)).then_some(page)
    }
}
