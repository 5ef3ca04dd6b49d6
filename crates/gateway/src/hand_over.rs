//! How a gateway moves one cluster's clients to other gateways, free of I/O.
//!
//! A client that loses a connection sends its open requests again, and one that changes its map sends new requests ahead
//! of old ones. It also closes its other connections to a node once one is redirected. So all the connections from one
//! address go through the [`Stage`]s together, and none is redirected until all are sealed and have had their replies.
//!
//! This gateway and those of the client's next map are first given an introduction. They then keep the old gateway in that
//! map as a replica, so that a scan can end there, and [let no request overtake](crate::moves) those that are still at the old one.
//!
//! The caller repeats three steps: it has every connection obey the [`Plan`], takes a [`Census`] as it does so, and
//! passes that to [`HandOver::advance`]. Nothing here goes by a library's name.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::Time;

use crate::connection::{Connection, LONGEST_WITHDRAWAL, Order, Outstanding, Socket, Stage, TO_READ_REPLIES};
use crate::moves::{INTRODUCE_EVERY, Letter, Message, Moves, Tie};
use crate::ranking::{Choice, Source};

/// For other gateways' maps to follow this one's, and for those that are leaving with it to drop out of it.
const TO_SPREAD_NEWS: Duration = Duration::from_millis(250);
/// An idle client doesn't read its notice.
const LONGEST_NOTICE: Duration = Duration::from_secs(2);
const CUT_OFF_AFTER: Duration = Duration::from_millis(3250);
/// With the withdrawal, this is well within the five seconds that a seal may take.
pub const GIVE_UP_AFTER: Duration = Duration::from_millis(3700);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Every client leaves, and no request starts afterwards.
    Seal,
    /// Those leave whose map would now name another gateway.
    Spread,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    orders: BTreeMap<Source, Order>,
    /// For an address that has no order yet. Only a seal has one.
    others: Option<Order>,
}

impl Plan {
    pub fn sealed(from: SocketAddr) -> Self {
        HandOver::sealed(0, from, Time::ZERO).plan()
    }

    /// How long requests that are under way may still take, from the first plan that says so.
    pub fn time_for_requests(&self) -> Option<Duration> {
        self.others.map(|_| GIVE_UP_AFTER)
    }

    pub fn has_no_clients(&self) -> bool {
        self.orders.is_empty()
    }

    pub fn order_for(&self, client: Source) -> Option<Order> {
        self.orders.get(&client).copied().or(self.others)
    }
}

#[derive(Debug, Default)]
pub struct Census {
    /// The cluster's map still names this gateway.
    pub is_in_maps: bool,
    /// The cluster serves, and has no other gateway to do it through.
    pub is_needed: bool,
    pub clients: BTreeMap<Source, Tally>,
}

/// Of the connections from one address.
#[derive(Debug, Default)]
pub struct Tally {
    pub next_map: Choice,
    pub outstanding: Outstanding,
}

impl Census {
    /// Has a connection obey the plan, and counts it.
    pub fn count<S: Socket>(
        &mut self,
        plan: &Plan,
        client: Source,
        connection: &mut Connection<S>,
        next_map: impl FnOnce() -> Choice,
        now: Time,
    ) {
        // A proxy's client stays for as long as the gateway does.
        let is_concerned = connection.follows_redirects() || plan.others.is_some();
        connection.obey(plan.order_for(client).filter(|_| is_concerned), now);
        if is_concerned && !connection.is_a_stranger() {
            let tally = self
                .clients
                .entry(client)
                .or_insert_with(|| Tally { next_map: next_map(), ..Tally::default() });
            tally.outstanding.add(connection.outstanding(now));
        }
    }

    /// Adds that of another event loop.
    pub fn add(&mut self, other: Census) {
        self.is_in_maps |= other.is_in_maps;
        self.is_needed |= other.is_needed;
        for (client, tally) in other.clients {
            let outstanding = tally.outstanding;
            self.clients.entry(client).or_insert(tally).outstanding.add(outstanding);
        }
    }
}

/// To be sent before the next [`HandOver::plan`] is obeyed.
pub struct Introduction {
    pub letter: Letter,
    /// The plan depends on it, so it is worth a short wait.
    pub is_first: bool,
}

struct Progress {
    stage: Stage,
    next_map: Choice,
    /// When it was last introduced, and as what.
    introduced: (Time, Tie),
}

pub struct HandOver {
    purpose: Purpose,
    number: u32,
    from: SocketAddr,
    /// Until it has begun, the earliest that it may.
    begins: Time,
    has_begun: bool,
    clients: BTreeMap<Source, Progress>,
    /// The addresses whose introductions these successors have acknowledged.
    expected: BTreeSet<(Source, SocketAddr)>,
    is_complete: bool,
    awaits_a_pool: bool,
    /// When a request could last have ended.
    last_busy: Time,
}

impl HandOver {
    /// `number` must be random.
    pub fn new(purpose: Purpose, number: u32, from: SocketAddr, now: Time) -> Self {
        let begins = if purpose == Purpose::Seal { now + LONGEST_WITHDRAWAL } else { now };
        Self {
            purpose,
            number,
            from,
            begins,
            has_begun: false,
            clients: BTreeMap::new(),
            expected: BTreeSet::new(),
            is_complete: false,
            awaits_a_pool: false,
            last_busy: now,
        }
    }

    /// For a gateway that is sealed from its start.
    pub fn sealed(number: u32, from: SocketAddr, now: Time) -> Self {
        Self {
            begins: now,
            has_begun: true,
            is_complete: true,
            ..Self::new(Purpose::Seal, number, from, now)
        }
    }

    /// No request of the clients concerned is under way here, and none can start. A seal goes on redirecting latecomers.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn is_under_way(&self) -> bool {
        self.has_begun && !self.is_complete
    }

    /// Some clients load a new map only after several redirects, so a spread goes on for a while.
    pub fn may_end(&self, now: Time) -> bool {
        self.is_complete && now >= self.begins + CUT_OFF_AFTER
    }

    /// Until then even a spread that has ended redirects its addresses, or the start of a pipeline could run after its end.
    pub fn awaits_a_pool(&self) -> bool {
        self.awaits_a_pool
    }

    pub fn plan(&self) -> Plan {
        let is_seal = self.purpose == Purpose::Seal;
        let order = |stage, Choice { gateway: to, last: detour, .. }| Order {
            number: self.number,
            stage,
            from: self.from,
            to,
            detour,
            is_seal,
            is_expected: false,
        };
        let of_client = |client, Progress { stage, next_map, .. }: &Progress| Order {
            is_expected: next_map.gateway.is_some_and(|to| self.expected.contains(&(client, to))),
            ..order(*stage, *next_map)
        };
        Plan {
            orders: self
                .clients
                .iter()
                .map(|(client, progress)| (*client, of_client(*client, progress)))
                .collect(),
            others: (is_seal && self.has_begun).then(|| order(Stage::Drain, Choice::default())),
        }
    }

    pub fn note_acknowledgements(&mut self, moves: &mut Moves) {
        self.expected.append(&mut moves.acknowledged);
        self.expected.retain(|(client, _)| self.clients.contains_key(client));
    }

    /// The census must have been taken under the latest plan.
    pub fn advance(&mut self, mut census: Census, now: Time) -> Vec<Introduction> {
        let is_beginning = !self.has_begun;
        if is_beginning && !self.begin(&census, now) {
            return Vec::new();
        }
        if self.purpose == Purpose::Spread {
            census.clients.retain(|client, tally| {
                (is_beginning || self.clients.contains_key(client))
                    && tally.next_map.gateway.is_some_and(|to| to != self.from)
            });
        }
        self.clients.retain(|client, progress| {
            census.clients.contains_key(client) || progress.introduced.1 != Tie::Done
        });
        for (client, progress) in &self.clients {
            // It has closed its connections, and its successor still waits for word of that.
            let gone = || Tally { next_map: progress.next_map, ..Tally::default() };
            census.clients.entry(*client).or_insert_with(gone);
        }
        let (mut letters, mut all) = (Vec::new(), Outstanding::default());
        for (client, tally) in census.clients {
            all.add(tally.outstanding);
            let stage = match self.clients.get(&client) {
                None if is_beginning => Stage::Notify,
                known => self.next_stage(known.map_or(Stage::Drain, |it| it.stage), tally.outstanding, now),
            };
            letters.extend(self.record(client, stage, tally, now));
        }
        self.awaits_a_pool = all.may_be_taken;
        if all.may_write {
            self.last_busy = now;
        }
        let is_overdue = now >= (self.begins + CUT_OFF_AFTER).max(self.last_busy + TO_READ_REPLIES);
        self.is_complete |=
            !is_beginning && !all.may_write && (is_overdue || !all.is_unsettled && !all.is_lingering);
        letters
    }

    fn begin(&mut self, census: &Census, now: Time) -> bool {
        if self.purpose == Purpose::Seal && census.is_needed {
            self.begins = self.begins.max(now + TO_SPREAD_NEWS);
        } else if !census.is_in_maps {
            self.begins = self.begins.min(now + TO_SPREAD_NEWS);
        }
        (self.has_begun, self.begins) = (now >= self.begins, self.begins.max(now));
        self.has_begun
    }

    fn next_stage(&self, stage: Stage, outstanding: Outstanding, now: Time) -> Stage {
        match stage {
            Stage::Notify if !outstanding.is_following || now >= self.begins + LONGEST_NOTICE => Stage::Drain,
            _ if now >= self.begins + CUT_OFF_AFTER => Stage::CutOff,
            Stage::Drain if !outstanding.is_unsettled => Stage::Redirect,
            stage => stage,
        }
    }

    fn record(&mut self, client: Source, stage: Stage, tally: Tally, now: Time) -> Vec<Introduction> {
        let (Tally { mut next_map, outstanding }, from) = (tally, self.from);
        next_map.gateway.take_if(|gateway| *gateway == from);
        // It serves clients itself for as long as there is no gateway.
        next_map.gateway = next_map.gateway.or(next_map.endpoint.filter(|endpoint| *endpoint != from));
        next_map.last = next_map.last.filter(|last| *last != from).or(next_map.gateway);
        let tie = match outstanding {
            _ if stage == Stage::Notify || outstanding.may_be_overtaken => Tie::Notifying,
            Outstanding { may_write: true, .. } => Tie::Redirecting,
            _ => Tie::Done,
        };
        let known =
            self.clients.get(&client).filter(|known| known.next_map == next_map).map(|it| it.introduced);
        let current = known.filter(|&(at, was)| was == tie && now < at + INTRODUCE_EVERY);
        self.clients.insert(client, Progress { stage, next_map, introduced: current.unwrap_or((now, tie)) });
        let nodes = next_map.nodes().into_iter().chain([from]).filter(|_| current.is_none());
        let message =
            Message::Introduction { client, tie, successor: next_map.gateway, makes_no_stopovers: false };
        let letters = nodes.map(|to| Letter { from, to, message: message.clone() });
        letters.map(|letter| Introduction { letter, is_first: known.is_none() }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_takes_under_five_seconds_though_the_map_the_client_and_its_shard_all_stand_still() {
        let from = SocketAddr::from(([10, 0, 0, 1], 1));
        let (mut seal, mut now, mut given_up) =
            (HandOver::new(Purpose::Seal, 1, from, Time::ZERO), Time::ZERO, None);
        while !seal.is_complete() {
            // The rest is for the request to reach the gateway, and for its report to return.
            assert!(now < Duration::from_millis(4600));
            given_up = given_up.or(seal.plan().time_for_requests().map(|time| now + time));
            let outstanding = Outstanding {
                may_write: given_up.is_none_or(|at| now < at),
                is_following: true,
                may_be_overtaken: true,
                is_unsettled: true,
                is_lingering: true,
                may_be_taken: true,
            };
            let clients = [(from.ip(), Tally { outstanding, ..Tally::default() })].into();
            seal.advance(Census { is_in_maps: true, is_needed: false, clients }, now);
            now += Duration::from_millis(10);
        }
        assert!(given_up.is_some_and(|at| at < now), "it was sealed while a write could still run");
    }
}
