//! Gateways' connections and hand-overs, against clients that time out, resend and reload their maps.
//!
//! The connections, the hand-over and the protocol are the code that ships. Behind them is a toy store of counters,
//! which stalls at times. The first gateway hands its clients over, and is switched off as soon as it is sealed.
//! Or it only drops out of the maps, and those clients move that load one.

pub mod chains;
mod client;
#[cfg(test)]
mod doubts;
mod gateway;
pub mod late_resends;
mod latecomer;
mod line;
mod single_move;
#[cfg(test)]
mod slow_moves;
#[cfg(test)]
mod unproved_moves;
mod watcher;
mod wire;

use std::net::SocketAddr;

use ebb_gateway::hand_over::{HandOver, Purpose};
use ebb_gateway::moves::Letter;
use ebb_protocol::Time;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use self::client::{Client, Crowd};
use self::gateway::{Gateway, Store};
use self::latecomer::Latecomer;
use self::watcher::Watcher;
use crate::environment::{HostId, Zone, millis};
use crate::finalize::Finalize;
use crate::verdict::{self, require};
use crate::{Broken, Summary};

/// The gateway that leaves, and its successor.
const OLD: usize = 0;
const NEW: usize = 1;

fn address(gateway: usize) -> SocketAddr {
    ([10, 0, 0, 1], 7000 + gateway as u16).into()
}

pub fn run(seed: u64) -> Result<Summary, Broken> {
    verdict::catch(|| play(seed))
}

fn play(seed: u64) -> Summary {
    let random = &mut Random::seed_from_u64(seed);
    let mut finalize = Finalize::new(seed, seed.is_multiple_of(5).then(|| millis(seed / 5 * 997 % 12_000)));
    let gateway = |number| {
        Gateway::new(number, finalize.features(Some(HostId { zone: Zone(0), number: number as u8 })))
    };
    let (mut gateways, mut store) = ([OLD, NEW].map(gateway), Store::default());
    let is_alike = random.random_bool(0.25);
    let crowd = Crowd { is_alike, may_be_late: is_alike && random.random_bool(0.2), is_fenced: false };
    let mut clients =
        Vec::from_iter((0..random.random_range(1..6)).map(|number| Client::new(number, crowd, random)));
    let purpose = if random.random_bool(0.8) { Purpose::Seal } else { Purpose::Spread };
    let hear_of = match purpose {
        Purpose::Seal => Gateway::hear_of,
        Purpose::Spread => Gateway::hear_of_a_place,
    };
    gateways.iter().for_each(|gateway| hear_of(gateway, OLD, Time::ZERO));
    let hands_over = random.random_bool(0.85);
    // First a stall that may outlast any timeout. Then a short one in the hand-over, as when primaries move.
    let outage = millis(200)..millis(200 + random.random_range(0..2) * random.random_range(0..7000));
    let asked = outage.end + millis(random.random_range(1500..2000));
    let mut during_hand_over = |longest| {
        let start = asked + millis(random.random_range(0..1500));
        start..start + millis(random.random_range(0..longest))
    };
    let (hiccup, pause) = (during_hand_over(500), during_hand_over(250));
    let (last_call, end) = (asked + millis(6000), asked + millis(20_000));

    let (mut now, mut hand_over, mut is_complete) = (Time::ZERO, None, false);
    let hears_at = [OLD, NEW]
        .map(|it| asked + millis(random.random_range(0..if it == OLD && hands_over { 1 } else { 200 })));
    let mut watcher = random.random_bool(0.2).then(Watcher::new);
    let mut post = Vec::<Letter>::new();
    let (mut latecomer, mut standby) = (None, None);
    while now < last_call || clients.iter().any(Client::is_busy) || latecomer.iter().any(Latecomer::is_busy) {
        now += millis(1);
        crate::trace::enter(now, None);
        finalize.advance(now);
        if now == millis(1) {
            standby = Some(Latecomer::open_standby(&mut gateways, now));
        }
        require!(Convergence, now < end, "a client is stuck");
        require!(
            Convergence,
            is_complete || !hands_over || now < asked + millis(5000),
            "the hand-over takes over 5 s"
        );
        if is_alike && clients.iter().any(Client::has_had_a_burst_redirected) {
            clients.iter_mut().for_each(|client| client.crowd.is_fenced = true);
        }
        let mapped = if now < asked { OLD } else { NEW };
        clients
            .iter_mut()
            .for_each(|client| client.step(&mut gateways, mapped, now < last_call, random, now));
        watcher.iter_mut().for_each(|it| it.step(&mut gateways, mapped, random, now));
        latecomer.iter_mut().for_each(|it| it.step(random, now));
        gateways[NEW].step(&mut store, outage.contains(&now), now);
        for (number, gateway) in gateways.iter_mut().enumerate() {
            if now == hears_at[number] {
                hear_of(gateway, NEW, now);
            }
            if number == NEW || !pause.contains(&now) {
                let letters = post.extract_if(.., |letter| letter.to == address(number));
                letters.for_each(|letter| gateway.moves.borrow_mut().receive(letter, now));
                post.extend(gateway.run_errands(now));
            }
        }
        if now == asked && hands_over {
            gateways[OLD].moves.borrow_mut().set_handing_over(true, now);
            hand_over = Some(HandOver::new(purpose, 1, address(OLD), now));
        }
        if pause.contains(&now) {
            continue;
        }
        let has_written = gateways[OLD].step(&mut store, outage.contains(&now) || hiccup.contains(&now), now);
        let is_sealed = is_complete && purpose == Purpose::Seal;
        require!(TrueReports, !(is_sealed && has_written), "a write ran through a sealed gateway");
        let Some(work) = hand_over.as_mut().filter(|_| now.as_millis() % 10 == 0) else { continue };
        work.note_acknowledgements(&mut gateways[OLD].moves.borrow_mut());
        let introductions = work.advance(gateways[OLD].census(&work.plan(), now), now);
        let letters = introductions.into_iter().map(|introduction| introduction.letter);
        post.extend(gateways[OLD].moves.borrow_mut().prepare(letters, now));
        if work.is_complete() && !std::mem::replace(&mut is_complete, true) {
            if purpose == Purpose::Seal {
                clients.iter_mut().for_each(|client| client.lose(OLD));
                watcher.iter_mut().for_each(|it| it.lose(OLD));
                latecomer = Some(Latecomer::new(&mut gateways, standby.take(), random, now));
                // An event loop gives a connection its order as it accepts it.
                gateways[OLD].census(&work.plan(), now);
            } else {
                gateways[OLD].census(&Default::default(), now);
                gateways[OLD].moves.borrow_mut().set_handing_over(false, now);
                hand_over = None;
            }
        }
    }
    let mut expected = Store::default();
    clients.iter().for_each(|client| client.check(&mut expected));
    for (slot, acknowledged) in &expected {
        let count = store.get(slot).unwrap_or(&0);
        require!(
            Linearizable,
            count == acknowledged,
            "{acknowledged} writes of slot {slot} counted {count} times"
        );
    }
    let acknowledged_writes = expected.values().sum();
    Summary { steps: now.as_millis() as u64, length: now, acknowledged_writes, ..Summary::default() }
}
