//! Promise 3: every answer fits one order of each key's writes that respects real time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ebb_protocol::MemberId;
use ebb_protocol::operation::Outcome;
use ebb_replication::Ticket;

use crate::clients::{Access, Seen};
use crate::verdict::{Promise, fail, require};

#[derive(Default)]
pub struct History {
    /// For each key, the writer of each count that any answer has shown.
    writers: BTreeMap<Bytes, BTreeMap<u64, Ticket>>,
    counts: BTreeMap<Ticket, u64>,
    /// Requests that were told that they had no effect.
    without_effect: BTreeSet<Ticket>,
    open: BTreeMap<Ticket, Open>,
    /// The count that each finished request found, and the one it left.
    finished: BTreeMap<Ticket, (u64, u64)>,
    /// The request that follows each in its pipeline.
    next: BTreeMap<Ticket, Ticket>,
    pub acknowledged: u64,
    /// Each key's count on the best copies that `ebb recover` had to go on from.
    pub left: BTreeMap<Bytes, u64>,
}

struct Open {
    key: Bytes,
    /// The latest count that had been shown when it was sent.
    floor: u64,
    after: Option<Ticket>,
    member: Option<MemberId>,
}

impl History {
    /// The count and its writer.
    pub fn latest(&self, key: &Bytes) -> (u64, Ticket) {
        let last = self.writers.get(key).and_then(BTreeMap::last_key_value);
        last.map_or((0, 0), |(&count, &writer)| (count, writer))
    }

    /// Forgets every answer so far.
    pub fn start_over(&mut self) {
        let mut open = std::mem::take(&mut self.open);
        open.values_mut().for_each(|open| open.floor = 0);
        let left = std::mem::take(&mut self.left);
        *self = History { open, left, acknowledged: self.acknowledged, ..History::default() };
    }

    pub fn sent(&mut self, access: &Access, after: Option<Ticket>) {
        let (key, floor) = (access.key.clone(), self.latest(&access.key).0);
        self.next.extend(after.map(|earlier| (earlier, access.ticket)));
        self.open.insert(access.ticket, Open { key, floor, after, member: None });
    }

    pub fn arrived(&mut self, ticket: Ticket, member: MemberId) {
        self.open.entry(ticket).and_modify(|open| open.member = Some(member));
    }

    pub fn forget(&mut self, ticket: Ticket) {
        self.open.remove(&ticket);
    }

    pub fn forget_requests_to(&mut self, member: MemberId) {
        self.open.retain(|_, open| open.member != Some(member));
    }

    /// Requests that a running process has taken in and not answered.
    pub fn unanswered(&self) -> Vec<(Ticket, MemberId)> {
        self.open.iter().filter_map(|(ticket, open)| Some((*ticket, open.member?))).collect()
    }

    pub fn is_finished(&self, ticket: Ticket) -> bool {
        self.finished.contains_key(&ticket)
    }

    /// Returns who answered.
    pub fn answered(&mut self, ticket: Ticket, outcome: &Outcome<Seen>) -> MemberId {
        let Some(open) = self.open.remove(&ticket) else {
            fail(Promise::Invariant, format!("request {ticket} was answered twice"))
        };
        if let Outcome::Done(seen) = outcome {
            self.judge(ticket, &open, *seen);
        }
        if !matches!(outcome, Outcome::Uncertain | Outcome::Done(Seen { wrote: true, .. })) {
            require!(Linearizable, !self.counts.contains_key(&ticket), "refused request {ticket} was read");
            self.without_effect.insert(ticket);
        }
        open.member.expect("it arrived")
    }

    fn judge(&mut self, ticket: Ticket, Open { key, floor, after, .. }: &Open, Seen { found, wrote }: Seen) {
        require!(
            Linearizable,
            found.count >= *floor,
            "request {ticket} found {key:?} at count {}, but {floor} was shown before it began",
            found.count
        );
        let best = self.left.get(key).copied().unwrap_or(0);
        require!(
            Saved,
            found.count >= best,
            "{key:?} is at count {}, but a copy with {best} was left",
            found.count
        );
        self.show(key, found.count, found.writer);
        let left = found.count + u64::from(wrote);
        if wrote {
            self.acknowledged += 1;
            self.show(key, left, ticket);
        }
        self.finished.insert(ticket, (found.count, left));
        let pairs = after.map(|earlier| (earlier, ticket)).into_iter();
        for (earlier, later) in pairs.chain(self.next.get(&ticket).map(|later| (ticket, *later))) {
            if let (Some(first), Some(second)) = (self.finished.get(&earlier), self.finished.get(&later)) {
                require!(
                    Linearizable,
                    first.1 <= second.0,
                    "request {later} overtook {earlier} in a pipeline"
                );
            }
        }
    }

    fn show(&mut self, key: &Bytes, count: u64, writer: Ticket) {
        if count == 0 {
            return;
        }
        let known = *self.writers.entry(key.clone()).or_default().entry(count).or_insert(writer);
        require!(
            Linearizable,
            known == writer,
            "{key:?} had count {count} from request {known} and from {writer}"
        );
        let first = *self.counts.entry(writer).or_insert(count);
        require!(Linearizable, first == count, "request {writer} took effect twice");
        require!(
            Linearizable,
            !self.without_effect.contains(&writer),
            "refused request {writer} took effect"
        );
    }
}
