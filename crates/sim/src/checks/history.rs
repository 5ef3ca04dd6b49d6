//! Promise 3: every answer fits one order of each key's writes that respects real time and each pipeline.
//! No write counts twice, and none that was refused counts at all.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ebb_gateway::forward::Reply;
use ebb_replication::Ticket;

use crate::clients::gateways::GatewayId;
use crate::clients::pipelines::PipelineId;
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
    finished: BTreeSet<Ticket>,
    places: BTreeMap<Ticket, Place>,
    /// What is known of the runs of each pipeline's requests on a key, by their places.
    pipelines: BTreeMap<(PipelineId, Bytes), BTreeMap<usize, Run>>,
    pub acknowledged: u64,
    /// Each key's count on the best copies that `ebb recover` had to go on from.
    pub left: BTreeMap<Bytes, u64>,
}

type Place = (PipelineId, usize, GatewayId);

struct Open {
    key: Bytes,
    /// The latest count that had been shown when it was sent. `None` if its answer is from before a loss of data.
    floor: Option<u64>,
    /// A member has answered it, though its client may not know yet.
    is_answered: bool,
    /// It was sent before a recovery, so its receipt may show an older value than was left then.
    predates_recovery: bool,
}

#[derive(Clone, Copy)]
struct Run {
    ticket: Ticket,
    found: u64,
    wrote: bool,
    /// Otherwise its client may have been left in doubt, and then only later writes through its gateway must follow it.
    is_answered: bool,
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
        for open in open.values_mut() {
            (open.floor, open.predates_recovery) = ((!open.is_answered).then_some(0), true);
        }
        let left = std::mem::take(&mut self.left);
        *self = History { open, left, acknowledged: self.acknowledged, ..History::default() };
    }

    pub fn sent(&mut self, access: &Access, place: Place) {
        let (key, floor) = (access.key.clone(), Some(self.latest(&access.key).0));
        self.places.insert(access.ticket, place);
        self.open.insert(access.ticket, Open { key, floor, is_answered: false, predates_recovery: false });
    }

    pub fn note_answer(&mut self, ticket: Ticket) {
        self.open.entry(ticket).and_modify(|open| open.is_answered = true);
    }

    pub fn unanswered(&self) -> Vec<Ticket> {
        self.open.keys().copied().collect()
    }

    pub fn is_finished(&self, ticket: Ticket) -> bool {
        self.finished.contains(&ticket)
    }

    pub fn answered(&mut self, ticket: Ticket, reply: &Reply) {
        let Some(Open { key, floor, predates_recovery, .. }) = self.open.remove(&ticket) else {
            fail(Promise::Invariant, format!("request {ticket} was answered twice"))
        };
        let Some(floor) = floor else { return };
        let seen = if let Reply::Done(reply) = reply { Seen::decode(reply) } else { None };
        if let Some(seen) = seen {
            require!(
                Linearizable,
                seen.ticket == ticket,
                "request {ticket} got the reply to {}",
                seen.ticket
            );
            let best = self.left.get(&key).copied().filter(|_| !predates_recovery);
            self.judge(&key, floor, best.unwrap_or(0), seen);
        }
        if *reply != Reply::Uncertain && !seen.is_some_and(|seen| seen.wrote) {
            require!(Linearizable, !self.counts.contains_key(&ticket), "refused request {ticket} was read");
            self.without_effect.insert(ticket);
        }
    }

    fn judge(&mut self, key: &Bytes, floor: u64, best: u64, Seen { ticket, found, wrote }: Seen) {
        require!(
            Linearizable,
            found.count >= floor,
            "request {ticket} found {key:?} at count {}, but {floor} was shown before it began",
            found.count
        );
        require!(
            Saved,
            found.count >= best,
            "{key:?} is at count {}, but a copy with {best} was left",
            found.count
        );
        self.show(key, found.count, found.writer);
        if wrote {
            self.acknowledged += 1;
            self.show(key, found.count + 1, ticket);
        }
        self.finished.insert(ticket);
        self.check_order(key, Run { ticket, found: found.count, wrote, is_answered: true });
    }

    fn check_order(&mut self, key: &Bytes, run: Run) {
        let Some(&(pipeline, place, _)) = self.places.get(&run.ticket) else { return };
        let runs = self.pipelines.entry((pipeline, key.clone())).or_default();
        if run.is_answered || !runs.contains_key(&place) {
            runs.insert(place, run);
        }
        let earlier = runs.range(..place).map(|(_, earlier)| (*earlier, run));
        for (first, second) in earlier.chain(runs.range(place + 1..).map(|(_, later)| (run, *later))) {
            let is_in_order = first.found + u64::from(first.wrote) <= second.found;
            let share_gateway = self.places[&first.ticket].2 == self.places[&second.ticket].2;
            require!(
                Linearizable,
                is_in_order || !(first.is_answered || (second.wrote && share_gateway)),
                "request {} overtook {} in a pipeline",
                second.ticket,
                first.ticket
            );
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
        self.check_order(key, Run { ticket: writer, found: count - 1, wrote: true, is_answered: false });
    }
}
