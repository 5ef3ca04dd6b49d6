//! One process's limits, and who may read when its buffers are full.
//!
//! Past the budget, a client that holds little is still served, so a crowd delays only itself. The others stop being
//! read from, except for one at a time, which may finish its request: unfinished ones free nothing by waiting.
//! Those that would otherwise time out, or never free what they hold, may use a reserve.

use std::collections::VecDeque;
use std::time::Duration;

use ebb_net::open_file_limit;
use ebb_protocol::Time;
use rustc_hash::FxHashMap;

use super::ServiceId;
use crate::connection::replies::BACKLOG_BYTES;
use crate::connection::{ALLOWANCE, Charge};

/// Any login fits in this. While the budget is exceeded, a caller that holds more before it has logged in is closed.
pub const STRANGERS_ALLOWANCE: usize = 1 << 10;
/// While the budget is exceeded, a client that holds more and moves no bytes for this long loses what it holds.
pub const STALL: Duration = Duration::from_secs(2);
/// The same for one that takes this long over its turn.
const LONGEST_TURN: Duration = Duration::from_secs(5);

/// A cluster may have this part of the budget under way whatever the others do, since one of them may be down.
const SHARES: usize = 64;
/// The replies that may wait for a client while the budget is exceeded.
const SCARCE_UNREAD_BYTES: usize = 256 << 10;

/// One turn of the event loop may have to start, or give up, this many requests, and must stay well within the margin
/// before a client's timeout. Past it, clients share it equally.
const REQUESTS: usize = 32 << 10;
/// A greeting whose reply is kept back, and the request after it.
const LEAST_SHARE: usize = 2;
/// How many requests a client may start before the others have their turn. The fewest cover any library's greeting.
const STEPS_PER_TURN: (usize, usize) = (16, 256);

const MOST_CONNECTIONS: usize = 65_536;
const BUFFER_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Of clients, logged in or not.
    pub connections: usize,
    /// To members.
    pub links: usize,
    pub dials: usize,
    /// Reading slows down at this many, and large replies are dropped at twice as many.
    pub buffer_bytes: usize,
}

impl Limits {
    /// For a process that is a gateway and nothing else.
    pub fn of_process() -> Self {
        Self::within(open_file_limit(), BUFFER_BYTES)
    }

    /// For a member's own port, which leaves most to storage and peers.
    pub fn inside_member() -> Self {
        Self::within(open_file_limit() / 4, BUFFER_BYTES / 2)
    }

    fn within(descriptors: usize, buffer_bytes: usize) -> Self {
        let connections = (descriptors / 8 * 5).clamp(8, MOST_CONNECTIONS);
        let links = (descriptors / 4).clamp(4, MOST_CONNECTIONS);
        Self { connections, links, dials: (links / 4).min(256), buffer_bytes }
    }

    /// The rest of the connections are kept for clients to log in on.
    pub fn logged_in(self) -> usize {
        self.connections - self.connections / 8
    }
}

pub struct Budget {
    limit: usize,
    used: Charge,
    /// How many clients have open requests.
    busy: usize,
    under_way_of: FxHashMap<ServiceId, usize>,
    waiting: VecDeque<usize>,
    turn: Option<(usize, Time)>,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        let (used, under_way_of, waiting) = Default::default();
        Self { limit, used, busy: 0, under_way_of, waiting, turn: None }
    }

    pub fn used(&self) -> usize {
        self.used.total
    }

    pub fn recharge(&mut self, service: ServiceId, old: Charge, new: Charge) {
        self.used.total = self.used.total - old.total + new.total;
        self.used.under_way = self.used.under_way - old.under_way + new.under_way;
        self.used.requests = self.used.requests - old.requests + new.requests;
        self.busy = self.busy - usize::from(old.requests > 0) + usize::from(new.requests > 0);
        if old.under_way != new.under_way {
            let under_way = self.under_way_of.entry(service).or_default();
            *under_way = *under_way - old.under_way + new.under_way;
        }
    }

    pub fn forget(&mut self, service: ServiceId) {
        self.under_way_of.remove(&service);
    }

    /// How many bytes of replies may wait for each client.
    pub fn unread_limit(&self) -> usize {
        if self.is_exceeded() { SCARCE_UNREAD_BYTES } else { BACKLOG_BYTES }
    }

    /// How many requests each client may have open. One that has none may always start one, so only its own replies
    /// are needed to wake a client that waits.
    pub fn window_share(&self) -> usize {
        if self.used.requests < REQUESTS { usize::MAX } else { (REQUESTS / self.busy).max(LEAST_SHARE) }
    }

    pub fn is_exceeded(&self) -> bool {
        self.used.total > self.limit
    }

    /// Some replies have to be taken as they come, however full the buffers are.
    pub fn is_overrun(&self) -> bool {
        self.used.total > 2 * self.limit
    }

    pub fn room_before_overrun(&self) -> usize {
        (2 * self.limit).saturating_sub(self.used())
    }

    /// How much the client may read now, if it has a claim to this much of the reserve.
    pub fn readable(&self, client: usize, charge: Charge, claim: usize) -> usize {
        let is_full = self.used.total > self.limit + claim.min(self.limit / 4 * 3);
        match is_full && self.turn.is_none_or(|(holder, _)| holder != client) {
            true if charge.total < ALLOWANCE => ALLOWANCE,
            true => 0,
            false => usize::MAX,
        }
    }

    pub fn wait(&mut self, client: usize) {
        self.waiting.push_back(client);
    }

    pub fn end_turn(&mut self, client: usize) {
        self.turn.take_if(|(holder, _)| *holder == client);
    }

    pub fn has_overstayed(&self, client: usize, now: Time) -> bool {
        self.turn.is_some_and(|(holder, since)| holder == client && now > since + LONGEST_TURN)
    }

    /// A waiting client that may read now. `finisher` gives the service of one that only lacks the rest of a request.
    pub fn next_reader(&mut self, now: Time, finisher: impl Fn(usize) -> Option<ServiceId>) -> Option<usize> {
        if !self.is_exceeded() {
            self.turn = None;
            return self.waiting.pop_front();
        }
        if self.turn.is_some() {
            return None;
        }
        let has_room = |service| {
            self.used.under_way <= self.limit / 4
                || self.under_way_of.get(&service).is_none_or(|bytes| *bytes < self.limit / SHARES)
        };
        let place = self.waiting.iter().position(|&client| finisher(client).is_some_and(has_room))?;
        let client = self.waiting.remove(place)?;
        self.turn = Some((client, now));
        Some(client)
    }
}

/// How many requests each of this many clients may start in one turn.
pub fn steps_for_each(clients: usize) -> usize {
    (REQUESTS / clients.max(1)).clamp(STEPS_PER_TURN.0, STEPS_PER_TURN.1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::replies::Replies;

    #[test]
    fn a_crowd_opens_few_requests_and_each_of_it_opens_some() {
        let (mut budget, mut charges) = (Budget::new(BUFFER_BYTES), Vec::new());
        for _ in 0..1000 {
            let mut replies = Replies::default();
            (0..1024).for_each(|_| replies.push("+PONG".into()));
            replies.share = budget.window_share();
            while replies.is_window_open() {
                replies.reserve(1, false, Time::ZERO);
            }
            let charge = Charge { requests: replies.open(), ..Charge::default() };
            budget.recharge(1, Charge::default(), charge);
            charges.push(charge);
        }
        assert_eq!([charges[0].requests, charges[999].requests], [1024, 32]);
        assert!(budget.used.requests < 5 * REQUESTS);
        charges.into_iter().for_each(|charge| budget.recharge(1, charge, Charge::default()));
        assert_eq!((budget.window_share(), budget.busy), (usize::MAX, 0));
        assert_eq!([0, 128, 1000, 60_000].map(steps_for_each), [256, 256, 32, 16]);
    }

    #[test]
    fn a_cluster_that_is_down_takes_no_turn_from_another() {
        let mut budget = Budget::new(BUFFER_BYTES);
        budget.recharge(
            1,
            Charge::default(),
            Charge { total: BUFFER_BYTES + 1, under_way: BUFFER_BYTES, requests: 1 },
        );
        [1, 2].into_iter().for_each(|client| budget.wait(client));
        assert_eq!(budget.next_reader(Time::ZERO, |client| Some(client as ServiceId)), Some(2));
    }
}
