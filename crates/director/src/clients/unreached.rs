//! Finds the addresses that can't reach their gateway, as when a firewall stops only clients.
//!
//! No host sees that. But such a client keeps asking other nodes for maps, and its gateway never reports a connection.
//! A program that only asks looks the same, and loses nothing by a move.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::clients::{Clients, Usage};

use super::relief::{Moves, hand_on};
use super::tally::{Among, Served, Tally};
use crate::facts::View;

/// An address is unreached once it has asked for maps in this many different seconds, with no connection between. A
/// gateway reports a connection within a second or two.
const ASKS: u32 = 5;
/// A library waits up to 10 s for each connection, and may try a few between two maps.
const ASKS_AGAIN_WITHIN: Duration = Duration::from_secs(40);
/// At most this many gateways are tried within `REMEMBERED_FOR`.
const MOST_MOVES: usize = 3;
const REMEMBERED_FOR: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct Unreached {
    asking: BTreeMap<Clients, Asking>,
    /// The hosts that they have been moved from, and when the last move was.
    left: BTreeMap<Clients, (Vec<usize>, Time)>,
}

struct Asking {
    /// The host of these clients' gateway.
    host: usize,
    asks: u32,
    last: Time,
}

impl Unreached {
    pub fn note_ask(&mut self, clients: Clients, host: usize, now: Time) {
        let first = || Asking { host, asks: 1, last: now };
        let it = self.asking.entry(clients).or_insert_with(first);
        if it.host != host || now > it.last + ASKS_AGAIN_WITHIN {
            *it = first();
        } else if now >= it.last + Duration::from_secs(1) {
            (it.asks, it.last) = (it.asks + 1, now);
        }
    }

    pub fn note_usage(&mut self, host: usize, usage: &Usage) {
        self.asking
            .retain(|clients, it| it.host != host || usage.clients.iter().all(|(it, _)| it != clients));
    }

    /// The standby comes first, since their maps name it already.
    pub fn moves(&mut self, view: View, tally: &mut Tally) -> Moves {
        let (now, mut moves) = (view.now, Moves::new());
        self.left.retain(|_, (_, at)| now < *at + REMEMBERED_FOR);
        self.asking.retain(|_, it| now <= it.last + ASKS_AGAIN_WITHIN);
        view.gateways.all().for_each(|(host, usage)| self.note_usage(host, usage));
        for (clients, Asking { host, .. }) in self.asking.extract_if(.., |_, it| it.asks >= ASKS) {
            let gateway_of = |member: Option<_>| tally.on(view.roster.get(member?)?.host);
            let Some(place) = view.map.clients.places.get(&clients) else { continue };
            let Some(from) = gateway_of(place.gateway).filter(|it| it.host == host) else { continue };
            let (left, moved_at) = self.left.entry(clients).or_insert((Vec::new(), now));
            let is_untried = |host: usize| host != from.host && !left.contains(&host);
            let others = tally.among(Among::All).filter(|it| is_untried(it.host));
            let to = gateway_of(place.standby)
                .filter(|it| is_untried(it.host))
                .or_else(|| others.min_by_key(|it| (it.is_slow, !it.stays, tally.load(it.host))));
            if let Some(to) = to.filter(|_| left.len() < MOST_MOVES) {
                left.push(host);
                *moved_at = now;
                moves.push(hand_on(tally, Served { clients, weight: 0 }, from, to));
            }
        }
        moves
    }
}
