//! Holding clients to the budget.

use std::time::Duration;

use ebb_protocol::slots::MAX_VALUE_BYTES;

use super::sockets::Sockets;
use super::{EventLoop, URGENT_SWEEP};
use crate::connection::ALLOWANCE;
use crate::connection::replies::NO_ROOM;
use crate::server::budget::{STALL, STRANGERS_ALLOWANCE};
use crate::server::client::Client;
use crate::server::spill::{Progress, Spill};

/// A client whose library would resend a write is never closed for its unread replies. It loses the long ones after this,
/// and the rest go to a file.
const WRITERS_STALL: Duration = Duration::from_secs(30);
const TOO_MUCH: &str = "ERR the gateway's buffers are full, and this connection held too much of them";

impl EventLoop {
    pub(super) fn give_turns(&mut self) {
        let Sockets { clients, budget, now, due_clients, .. } = &mut self.sockets;
        let finisher = |client: &Client| {
            (client.connection.is_admitted && client.connection.is_in_a_request()).then_some(client.service)
        };
        while let Some(key) = budget.next_reader(*now, |key| clients.get(key).and_then(finisher)) {
            if let Some(client) = clients.get_mut(key) {
                client.is_waiting = false;
                due_clients.extend((!std::mem::replace(&mut client.is_due, true)).then_some(key));
            }
        }
    }

    fn largest_holder(&self, is_at_fault: impl Fn(usize, &Client) -> bool) -> Option<usize> {
        let held = |client: &Client| client.charge.total - client.charge.under_way;
        let holders =
            self.sockets.clients.iter().filter(|(key, it)| held(it) > ALLOWANCE && is_at_fault(*key, it));
        holders.max_by_key(|(_, client)| held(client)).map(|(key, _)| key)
    }

    /// Takes memory back from those who hold it without moving.
    pub(super) fn keep_to_budget(&mut self) {
        let now = self.sockets.now;
        if self.sockets.budget.is_exceeded() {
            let is_greedy =
                |client: &Client| !client.connection.is_admitted && client.charge.total > STRANGERS_ALLOWANCE;
            self.close_clients(is_greedy, Some(TOO_MUCH));
        }
        let may_close = |client: &Client| !client.connection.must_be_answered();
        while self.sockets.budget.is_exceeded()
            && let Some(key) = self.largest_holder(|key, client| {
                let is_full = self.sockets.budget.reply_room().free() < MAX_VALUE_BYTES;
                let stall = if is_full { URGENT_SWEEP } else { STALL };
                let is_at_fault = client.connection.is_stalling()
                    && now > client.connection.last_heard() + stall
                    || self.sockets.budget.has_overstayed(key, now);
                is_at_fault && (may_close(client) || !client.connection.is_refusing())
            })
        {
            if may_close(&self.sockets.clients[key]) {
                self.metrics_of(key).over_budget += 1;
                self.close_client(key, Some(TOO_MUCH));
            } else {
                self.sockets.clients[key].connection.refuse(NO_ROOM);
                self.sockets.review(key);
            }
        }
        let has_stalled = |client: &Client| {
            !client.connection.is_writable && now > client.connection.last_heard() + WRITERS_STALL
        };
        let stalled = self.sockets.clients.iter().filter(|(_, client)| has_stalled(client));
        for key in Vec::from_iter(stalled.map(|(key, _)| key)) {
            if self.sockets.budget.is_exceeded() {
                let client = &mut self.sockets.clients[key];
                client.connection.replies.drop_long();
                if client.spill.is_none() && !self.couriers.contains_key(&client.service) {
                    client.spill = Spill::start(key, client, &self.services[&client.service]);
                }
                self.sockets.review(key);
            }
        }
    }

    pub(super) fn note_spill(&mut self, key: usize, number: u64, progress: Progress) {
        let Some(client) = self.sockets.clients.get_mut(key).filter(|it| it.placement.number == number)
        else {
            return;
        };
        match progress {
            Progress::Saved => client.connection.lent_bytes = Some(0),
            Progress::Ended { unsent } => {
                client.spill = None;
                client.connection.take_output_back(unsent);
            }
            Progress::Failed => return self.close_client(key, None),
        }
        self.sockets.review(key);
    }
}
