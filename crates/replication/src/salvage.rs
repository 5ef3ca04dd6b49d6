//! Gives up the keys that no holder can read, when `ebb recover` has shown a person where they are.
//!
//! It happens before the recovery's epoch opens, while nothing is written. The primary mends its whole tree. Where nobody
//! has the rows, it keeps what [`remains`] of them in any holder's tree, log or fragments.
//!
//! A hole elsewhere may be readable again tomorrow, and its keys must not come back. So the result is installed at a
//! position that no other log has. Every other holder then needs a copy, and sets its own aside. The coordinators give
//! the shard no stand-ins meanwhile, so it takes no writes until two of those copies are in.
//!
//! Deduplication records may be among the rows that go. So an entry that shares a sync with the new tree starts the
//! dedup records of those slots again, and notes which slots may have lost tokens. It is committed at once, so that
//! every copy has it.
//!
//! A member keeps the permission only in memory. If it is lost, or more is unreadable than was shown, the epoch opens with
//! the holes as they are, and the person decides again.

mod remains;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ebb_protocol::log::{Entry, Position};
use ebb_protocol::map::ShardRecord;
use ebb_protocol::recovery::Decision;
use ebb_protocol::slots::slot_of_rank;
use ebb_protocol::store::{self, Layer, Place, Ranks, ReadError, RowPage, Store, end_rank};
use ebb_protocol::{MemberId, Time};

use self::remains::Remains;
use crate::candidate::Candidate;
use crate::dedup;
use crate::local::{Local, Term};
use crate::mending::{Asking, LogLayers};
use crate::message::BATCH_BYTES;
use crate::tokens::Tokens;

/// How long to wait for the other holders' answers about one place. The shard serves nothing meanwhile.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Salvage {
    decision: Decision,
    permitted: Ranks,
    /// The epoch for which it is at work.
    pub term: Option<Term>,
    /// The members that were up at any time from the permission until the work began. The person counted on what they hold.
    were_up: BTreeSet<MemberId>,
    logged: Option<Box<LogLayers>>,
    asking: Asking,
    hole: Option<(Place, Time)>,
    remains: Remains,
}

impl Salvage {
    pub fn new(decision: Decision, permitted: Ranks) -> Self {
        Self {
            decision,
            permitted,
            term: None,
            were_up: BTreeSet::new(),
            logged: None,
            asking: Asking::default(),
            hole: None,
            remains: Remains::default(),
        }
    }

    pub fn note_who_is_up<S, R>(&mut self, local: &Local<S, R>) {
        if self.term.is_none() {
            self.were_up.extend(local.routing.peers().filter(|it| it.up).map(|it| it.id));
        }
    }

    pub fn take_rest(&mut self, member: MemberId, from: &Place, page: Option<RowPage>) {
        if self.hole.as_ref().is_some_and(|(place, _)| place == from) {
            self.remains.rests.insert(member, page);
        }
    }

    pub fn take_layer(&mut self, member: MemberId, layer: &Layer) {
        if self.hole.as_ref().is_some_and(|(place, _)| *place == layer.page.from) {
            self.remains.add_layer(member, layer.clone());
        }
    }

    fn note_the_loss<S: Store, R>(&self, local: &mut Local<S, R>, Term { shard, epoch }: Term) {
        let tokens = Tokens::new(shard, local.routing.sharding(), local.now);
        let mut rows = tokens.rows_for_a_loss(&mut local.store, &self.permitted, local.now);
        rows.extend(self.slots().into_iter().map(dedup::restart));
        let index = local.log(shard).last().index + 1;
        let entry =
            Entry::after(local.checksum(shard, index - 1), Position { epoch, index }, &[], None, &rows);
        local.store.append(shard, &[entry]);
        local.store.commit(shard, index);
    }

    /// Takes the salvage further, on a candidate that has the best log. Returns whether it has ended, one way or the other.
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
                        self.note_the_loss(local, term);
                    }
                    return true;
                }
            };
            if self.hole.as_ref().is_none_or(|(place, _)| *place != from) {
                (self.hole, self.remains) = (Some((from.clone(), local.now)), Remains::default());
            }
            // The record forgets a former replica long before that frees its files.
            let holders = self.were_up.iter().chain(candidate.testimonies.keys());
            // Each is asked, whatever the map now says of it.
            self.asking.givers.extend(holders.filter(|member| **member != local.me));
            if self.asking.givers.iter().any(|member| !self.remains.rests.contains_key(member)) {
                self.asking.ask(local, term, record, &from, true);
                return self.hole.as_ref().is_some_and(|(_, since)| local.since(*since) > PATIENCE);
            }
            let page = local.store.rows_in_hole(shard, &from, BATCH_BYTES).and_then(|own| match own {
                Some(own) => self.what_is_left(local, term, &own),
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
        &mut self,
        local: &mut Local<S, R>,
        term @ Term { shard, .. }: Term,
        own: &RowPage,
    ) -> Result<Option<RowPage>, ReadError> {
        let (layers, log) = (local.store.layers(shard, &own.from, BATCH_BYTES)?, local.log(shard).clone());
        for layer in
            layers.into_iter().chain(LogLayers::read(&mut self.logged, local, (term, &log), &own.from)?)
        {
            self.remains.add_layer(local.me, layer);
        }
        let mut is_pending = false;
        let page = self.remains.page(local.me, own, |key| {
            let found = local.store.value(shard, key);
            is_pending |= found == Err(ReadError::Pending);
            found == Ok(None)
        });
        if is_pending {
            return Err(ReadError::Pending);
        }
        // A store that has never split takes every shard to have all ranks.
        let shard = local.routing.sharding().ranks(shard);
        let ranks =
            page.from.0.max(shard.start)..page.next.as_ref().map_or(u64::MAX, end_rank).min(shard.end);
        Ok((ranks.is_empty() || self.permitted.cover(&ranks)).then_some(page))
    }
}
