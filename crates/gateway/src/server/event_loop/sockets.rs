//! An event loop's sockets, and the lists of those that have something to do.

use std::collections::BTreeSet;

use bytes::Bytes;
use ebb_protocol::Time;
use slab::Slab;

use crate::connection::{ALLOWANCE, Charge};
use crate::forward::{ClientId, Tag};
use crate::server::budget::Budget;
use crate::server::client::Client;
use crate::server::link::Link;

/// A key on a list may have passed to another socket, for which the extra look does no harm.
pub struct Sockets {
    pub now: Time,
    /// When clients' waits may be over.
    pub alarms: BTreeSet<(Time, usize)>,
    pub budget: Budget,
    /// In this turn.
    pub replies: u64,
    pub clients: Slab<Client>,
    pub links: Slab<Link>,
    pub due_clients: Vec<usize>,
    pub unsent_clients: Vec<usize>,
    pub due_links: Vec<usize>,
    pub unsent_links: Vec<usize>,
}

impl Sockets {
    /// Due after anything has happened to a client. Charges it, and lists it for what it can do next.
    pub fn review(&mut self, key: usize) {
        let client = &mut self.clients[key];
        let charge = client.connection.current_charge();
        self.budget.recharge(client.service, std::mem::replace(&mut client.charge, charge), charge);
        client.connection.replies.share = self.budget.window_share(client.service);
        let has_budget = !client.is_waiting
            || self.budget.readable(key, charge, client.connection.claim_to_reserve(self.now)) > 0;
        if let Some(at) = client.connection.review_waits(has_budget, self.now)
            && client.alarm.is_none_or(|alarm| at < alarm)
        {
            client.alarm = Some(at);
            self.alarms.insert((at, key));
        }
        let may_read = has_budget || client.connection.is_refusing();
        if !client.is_due
            && (client.connection.has_requests_to_start()
                || client.connection.has_bytes_to_read() && may_read)
        {
            client.is_due = true;
            self.due_clients.push(key);
        }
        if !client.is_unsent && (client.connection.has_bytes_to_write() || client.connection.is_finished()) {
            client.is_unsent = true;
            self.unsent_clients.push(key);
        }
    }

    pub fn ring_alarms(&mut self) {
        while let Some(&(at, key)) = self.alarms.first().filter(|(at, _)| *at <= self.now) {
            self.alarms.pop_first();
            if self.clients.get_mut(key).and_then(|client| client.alarm.take_if(|due| *due == at)).is_some() {
                self.review(key);
            }
        }
    }

    pub fn reply(&mut self, client: ClientId, tag: Tag, reply: Bytes) {
        let asker = &mut self.clients[client as usize];
        let (is_short, was_open) = (reply.len() <= ALLOWANCE, asker.connection.replies.is_window_open());
        asker.connection.replies.fill(tag, reply);
        self.replies += 1;
        // Its write will review it, once for all of a pipeline's replies.
        if is_short && was_open {
            return self
                .unsent_clients
                .extend((!std::mem::replace(&mut asker.is_unsent, true)).then_some(client as usize));
        }
        self.review(client as usize);
        // The forwarder counts a reply as unread until the next write, and a join may leave nothing to write.
        let (key, client) = (client as usize, &mut self.clients[client as usize]);
        if client.connection.replies.is_joining() && !std::mem::replace(&mut client.is_unsent, true) {
            self.unsent_clients.push(key);
        }
    }

    pub fn remove_link(&mut self, key: usize) -> Link {
        let link = self.links.remove(key);
        self.budget.recharge(link.service, link.charge, Charge::default());
        link
    }
}
