//! Requests that have run on a primary, and whose answers wait on the other replicas.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use ebb_protocol::log::Checksum;
use ebb_protocol::map::Activation;
use ebb_protocol::operation::{Operation, Outcome};
use ebb_protocol::store::{PendingRead, Store};
use ebb_protocol::{EpochNumber, ShardId, Time};

use crate::local::{Cookie, Local};
use crate::timing;

pub(crate) const NOT_CONFIRMED: &str = "the shard's replicas did not confirm the read in time";

pub(crate) struct Request<O> {
    pub cookie: Cookie,
    /// Arrival order on this member.
    pub sequence: u64,
    pub arrived: Time,
    pub operation: O,
}

/// A request that is handed back unanswered, because it needs the disk, or follows one on its slot that does. It is to be
/// made again once the reads are done, and they are to be held until then.
pub struct Deferred<O> {
    pub cookie: Cookie,
    pub operation: O,
    pub reads: Vec<PendingRead>,
}

pub(crate) struct Waiter<O: Operation> {
    pub request: Request<O>,
    pub reply: O::Reply,
    /// The entry that it wrote, or the last that it saw.
    pub index: u64,
    /// The log's, once it had run.
    pub checksum: Checksum,
    /// The confirming round that a read needs. 0 for a write, whose own entry confirms the epoch.
    pub round: u64,
    /// The request has read more than its own slot.
    pub has_scanned: bool,
}

impl<O: Operation> Waiter<O> {
    fn is_logged<S: Store>(&self, local: &mut Local<S, O::Reply>, shard: ShardId) -> bool {
        local.log(shard).position_at(self.index).is_some()
            && !local.checksum(shard, self.index).contradicts(self.checksum)
    }

    fn finish<S: Store>(self, local: &mut Local<S, O::Reply>) {
        local.reply(self.request.cookie, Outcome::Done(self.reply));
    }
}

/// The waiting requests outlive the primary's role: a deposed primary learns their fate from the next activation.
pub(crate) struct Waiters<O: Operation> {
    epoch: EpochNumber,
    writes: VecDeque<Waiter<O>>,
    reads: VecDeque<Waiter<O>>,
}

impl<O: Operation> Waiters<O> {
    pub fn new() -> Self {
        Self { epoch: 0, writes: VecDeque::new(), reads: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.reads.is_empty()
    }

    /// Whether requests from before `epoch` are still unanswered.
    pub fn predate(&self, epoch: EpochNumber) -> bool {
        !self.is_empty() && self.epoch < epoch
    }

    /// Keeps the requests waiting when the primary goes on into the next epoch with its whole log.
    pub fn carry_over(&mut self, epoch: EpochNumber) {
        self.epoch = epoch;
    }

    /// Takes out the requests on these slots, for the shard that now has them.
    pub fn split_off(&mut self, slots: &RangeInclusive<u16>) -> Self {
        let goes = |waiter: &Waiter<O>| slots.contains(&waiter.request.operation.slot());
        Self {
            epoch: self.epoch,
            writes: take_from(&mut self.writes, goes),
            reads: take_from(&mut self.reads, goes),
        }
    }

    /// What a scan saw may be kept by one half of a shard and not by the other.
    pub fn give_up_scans<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        for waiters in [&mut self.writes, &mut self.reads] {
            for scan in take_from(waiters, |waiter| waiter.has_scanned) {
                local.reply(scan.request.cookie, Self::unanswerable(&scan));
            }
        }
    }

    pub fn push(&mut self, epoch: EpochNumber, waiter: Waiter<O>) {
        assert!(!self.predate(epoch), "an epoch serves only once the last one's requests are settled");
        self.epoch = epoch;
        if waiter.round == 0 { &mut self.writes } else { &mut self.reads }.push_back(waiter);
    }

    pub fn release<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        committed: u64,
        confirmed_round: u64,
    ) {
        while let Some(write) = self.writes.pop_front_if(|write| write.index <= committed) {
            write.finish(local);
        }
        // Rounds only rise along the queue, but a read that saw no uncommitted write passes one that did.
        let mut uncommitted = Vec::new();
        while let Some(read) = self.reads.pop_front_if(|read| read.round <= confirmed_round) {
            if read.index <= committed { read.finish(local) } else { uncommitted.push(read) }
        }
        uncommitted.into_iter().rev().for_each(|read| self.reads.push_front(read));
    }

    /// Answers the requests that a later epoch kept. Returns the others, which never took effect,
    /// in arrival order.
    pub fn settle<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        shard: ShardId,
        activation: Activation,
        has_all_copies: bool,
    ) -> Vec<Request<O>> {
        let kept = activation.inherited.filter(|kept| {
            // What survived at these positions may be from another copy of this process.
            let last = self.writes.iter().rfind(|write| write.index <= kept.position.index);
            kept.position.epoch == self.epoch
                && last.is_none_or(|write| local.has_entry(shard, *kept) && write.is_logged(local, shard))
        });
        let Some(kept) = kept.map(|kept| kept.position) else {
            self.give_up(local);
            return Vec::new();
        };
        let mut waiters: Vec<Waiter<O>> = self.writes.drain(..).chain(self.reads.drain(..)).collect();
        waiters.sort_by_key(|waiter| waiter.request.sequence);
        // A read that ran before a surviving write is confirmed by it. Run again, it would see that write.
        let survivors = waiters.iter().rposition(|waiter| waiter.round == 0 && waiter.index <= kept.index);
        let discarded = waiters.split_off(survivors.map_or(0, |last| last + 1));
        for waiter in waiters {
            if has_all_copies {
                waiter.finish(local);
            } else {
                local.reply(waiter.request.cookie, Self::unanswerable(&waiter));
            }
        }
        discarded.into_iter().map(|waiter| waiter.request).collect()
    }

    pub fn expire<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        let mut oldest = self.writes.front().into_iter().chain(self.reads.front());
        if oldest.any(|waiter| local.since(waiter.request.arrived) > timing::FATE) {
            self.give_up(local);
        }
    }

    fn give_up<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        for waiter in self.writes.drain(..).chain(self.reads.drain(..)) {
            local.reply(waiter.request.cookie, Self::unanswerable(&waiter));
        }
    }

    fn unanswerable(waiter: &Waiter<O>) -> Outcome<O::Reply> {
        if waiter.round == 0 { Outcome::Uncertain } else { Outcome::TryAgain(NOT_CONFIRMED) }
    }
}

/// Both parts keep their order.
pub(crate) fn take_from<T>(queue: &mut VecDeque<T>, goes: impl Fn(&T) -> bool) -> VecDeque<T> {
    let taken;
    (taken, *queue) = queue.drain(..).partition(goes);
    taken
}
