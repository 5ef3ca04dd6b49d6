//! Requests on their way from their lanes, through the members' windows, into their slots' streams.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::operation::{MANY_DEDUP_RECORDS, Operation};
use serde::Serialize;

use super::window::{WindowId, Windows};
use super::{Client, ClientId, Forwarder, Reply, RequestId, Sending, Shell, Stage, stream_of};

/// The requests that were read from a connection in one go.
pub(super) struct Burst {
    pub client: ClientId,
    pub requests: RangeInclusive<RequestId>,
    pub sending: Sending,
}

impl<O: Operation + Serialize> Forwarder<O> {
    pub fn overloaded_members(&self, by_writes: bool) -> BTreeSet<MemberId> {
        let overloaded = self.windows.overloaded(|id| self.requests[&id].arrived, self.now);
        overloaded.filter(|id| id.is_for_writes == by_writes).map(|id| id.member).collect()
    }

    /// The clients' open requests that arrived over `wait` ago.
    pub fn count_older_than(&self, wait: Duration) -> u64 {
        self.requests.values().filter(|it| it.work.is_some() && it.arrived + wait < self.now).count() as u64
    }

    /// Due when a client has logged in, with how long ago it connected.
    pub fn note_login(&mut self, client: ClientId, waited: Duration) {
        self.windows.note_login(waited, self.now);
        if self.has_a_crowd() {
            self.clients.entry(client).or_insert_with(Client::new).login = Some((waited, self.now));
        }
    }

    pub fn has_a_crowd(&self) -> bool {
        self.windows.has_a_crowd(self.now)
    }

    /// Returns whether there was anything to look at.
    pub(super) fn admit_due(&mut self, shell: &impl Shell<O>) -> bool {
        if let Some((client, slot)) = self.due_lanes.pop() {
            self.admit(client, slot, None, shell);
        } else if let Some(id) = self.windows.next_due(self.now) {
            self.release(id, true, shell);
        } else if let Some(burst) = self.bursts.pop_front() {
            self.admit_burst(burst, shell);
        } else {
            return false;
        }
        true
    }

    pub(super) fn sweep_windows(&mut self, shell: &impl Shell<O>) {
        let since = |id| self.requests[&id].arrived.saturating_sub(self.requests[&id].connecting);
        let overdue = self.windows.overdue(since, self.now);
        overdue.into_iter().for_each(|id| self.finish(id, Reply::Overloaded));
        self.windows.probes(self.now).into_iter().for_each(|id| self.release(id, true, shell));
    }

    /// Moves held requests to the windows of their new primaries.
    pub(super) fn reroute_held(&mut self, shell: &impl Shell<O>) {
        for id in self.windows.note_new_routes(self.now) {
            let request = &self.requests[&id];
            if Windows::is_held_for_another(&request.claim, shell.primary(request.slot)) {
                self.release(id, false, shell);
            }
        }
    }

    /// A short pipeline that meets an overload is refused whole, since its client has little use for a part.
    fn admit_burst(&mut self, Burst { client: client_id, requests, sending }: Burst, shell: &impl Shell<O>) {
        let Some(client) = self.clients.get_mut(&client_id) else { return };
        let window_of = |id| {
            let request = self.requests.get(&id)?;
            let is_for_writes = request.work.as_ref()?.operation.may_write();
            Some(WindowId { member: shell.primary(request.slot)?, is_for_writes })
        };
        client.is_refused = match sending {
            Sending::Begins if self.windows.holds_any() => {
                requests.clone().filter_map(window_of).any(|window| self.windows.refuses(window, self.now))
            }
            Sending::Continues => client.is_refused,
            Sending::Begins | Sending::Bulk => false,
        };
        let is_refused = client.is_refused;
        for id in requests {
            match self.requests.get(&id) {
                Some(request) if is_refused && request.copies == 0 => self.finish(id, Reply::Overloaded),
                Some(request) => self.admit(client_id, request.slot, None, shell),
                None => {}
            }
        }
    }

    fn release(&mut self, id: RequestId, has_turn: bool, shell: &impl Shell<O>) {
        let request = self.requests.get_mut(&id).expect("a window holds open requests");
        self.windows.leave(id, &mut request.claim);
        let (client, slot) = (request.work.as_ref().expect("only clients' are held").client, request.slot);
        self.admit(client, slot, has_turn.then_some(id), shell);
    }

    /// Moves what may be sent from a lane to its slot's stream. `has_turn` needs no room.
    fn admit(&mut self, client: ClientId, slot: u16, has_turn: Option<RequestId>, shell: &impl Shell<O>) {
        let Some(lane) = self.lanes.get_mut(&(client, slot)) else { return };
        let stream = stream_of(&mut self.streams, slot, self.session);
        // Requests for a shard that can't serve take no room from the others.
        let member = stream.hint.or_else(|| shell.primary(slot)).filter(|_| !stream.is_refused());
        // A write that waited for reads would take two commits, and so would every later reply on its connection.
        // But a numbered read logs its reply.
        let is_cheap = |reads: &VecDeque<RequestId>| {
            reads.len() <= MANY_DEDUP_RECORDS
                && !stream.is_behind
                && reads.iter().all(|id| self.requests[id].is_under_way)
                && self.clients.get(&client).is_some_and(|it| !it.credit.has_had_large_reply)
        };
        for id in lane.requeue_reads(is_cheap) {
            let read = self.requests.get_mut(&id).expect("a lane holds open requests");
            (read.stage, read.is_under_way, read.void_copies) = (Stage::Queued, false, read.copies);
            self.windows.leave(id, &mut read.claim);
            stream.remove(id, None);
        }
        let mut parked = self.clients.get_mut(&client).map(|it| &mut it.credit.parked);
        while let Some((id, needs_number)) = lane.next() {
            let request = self.requests.get_mut(&id).expect("a lane holds open requests");
            let parked = parked.as_mut().filter(|parked| !needs_number && !parked.is_empty());
            if request.claim.is_held() {
                return;
            }
            let mut reserved = None;
            if request.needs_reply_room() {
                // Those that are to be sent again come first. The lane's next reply brings it here again.
                reserved = (!stream.is_behind).then(|| self.reply_room.try_reserve_any_value()).flatten();
                if reserved.is_none() && !lane.may_risk_preview() {
                    return;
                }
            }
            if let Some(member) = member.filter(|_| parked.is_none()) {
                let window = WindowId { member, is_for_writes: needs_number };
                if has_turn == Some(id) {
                    self.windows.enter(window, &mut request.claim, self.now);
                } else if !self.windows.try_enter(window, id, &mut request.claim, self.now) {
                    return;
                }
            }
            lane.admit(needs_number);
            request.stage = if needs_number {
                lane.last_number = stream.add_numbered(id);
                Stage::Numbered(lane.last_number)
            } else if let Some(parked) = parked {
                parked.insert(id);
                Stage::Parked { follows: lane.last_number }
            } else {
                stream.add_read(id);
                Stage::Read { follows: lane.last_number }
            };
            (request.admitted, request.reserved) = (Some(self.now), reserved);
            self.fresh.push(id);
        }
    }
}
