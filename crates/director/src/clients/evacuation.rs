//! Takes clients off the gateways that are [behind](super::coping).
//!
//! An address is evacuated once in ten minutes at most. If its next gateway falls behind at once too, the address is the
//! likely cause, and those minutes begin only when that ends.

use std::collections::BTreeMap;

use ebb_protocol::Time;
use ebb_protocol::clients::Clients;

use super::relief::{Moves, hand_on};
use super::tally::{Among, CONNECTED, Gateway, Served, Tally};
use super::{BETWEEN_MOVES_OF_AN_ADDRESS, NEW_FOR, TO_SETTLE};
use crate::facts::View;

/// The lightest addresses stay, with up to this share of the requests. The gateway can serve those, and a move has a price.
const STAYING_PERCENT: u64 = 10;

#[derive(Default)]
pub(super) struct Evacuations {
    /// When each address was evacuated, or when that last proved vain.
    latest: BTreeMap<Clients, Time>,
    /// The weights that their new hosts don't report yet.
    arrivals: Vec<(Gateway, u64, Time)>,
}

impl Evacuations {
    pub fn count_arrivals(&mut self, tally: &mut Tally, now: Time) {
        self.arrivals.retain(|(.., at)| now < *at + NEW_FOR);
        self.arrivals.iter().for_each(|&(to, weight, _)| tally.add(weight, to));
    }

    pub fn moves(&mut self, view: View, tally: &mut Tally, may_move: impl Fn(Clients) -> bool) -> Moves {
        let (now, mut moves) = (view.now, Moves::new());
        self.latest.retain(|_, at| now < *at + BETWEEN_MOVES_OF_AN_ADDRESS);
        for (from, strain) in tally.behind.clone() {
            let all = tally.served[&from.host].clone();
            let others = view.gateways.of(from.host).map_or(0, |it| it.other_rate);
            let load = all.iter().map(|it| it.weight).sum::<u64>() + u64::from(others);
            // With a whole processor the gateway would have served this much, so another can.
            let most = load * 100 / u64::from(100 - strain.starved_percent.min(90));
            let mut left: u64 = all.iter().map(|it| it.weight - CONNECTED).sum();
            let may_stay = left * STAYING_PERCENT / 100;
            for served @ Served { clients, weight } in all {
                if left <= may_stay {
                    break;
                }
                left -= weight - CONNECTED;
                if let Some(at) = self.latest.get_mut(&clients) {
                    *at = if now < *at + TO_SETTLE { now } else { *at };
                    continue;
                }
                // An idle host has a little load for its coordinator and its unused entries.
                let tries = [(Among::Stayers, load + CONNECTED), (Among::All, most)];
                let to = tries.into_iter().find_map(|(among, most)| {
                    let to = tally.least_loaded(clients, among)?;
                    (!to.is_slow && to.host != from.host && tally.load(to.host) + weight <= most)
                        .then_some(to)
                });
                if let Some(to) = to.filter(|_| may_move(clients)) {
                    self.latest.insert(clients, now);
                    self.arrivals.push((to, weight, now));
                    moves.push(hand_on(tally, served, from, to));
                }
            }
        }
        moves
    }
}
