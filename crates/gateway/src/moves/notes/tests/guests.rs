//! Local gateways among the others, with two post offices between.

use ebb_protocol::guests::TokenId;

use super::*;
use crate::moves::{ALL_GUESTS, Delivery, Mail, guest_address, token_at};

const GUESTS: [usize; 2] = [10, 11];
const OFFICES: [usize; 2] = [20, 21];

impl Cluster {
    fn with_guests() -> Self {
        let mut cluster = Self::new();
        cluster.running.values_mut().for_each(|it| it.notes.set_has_guests(true));
        for it in OFFICES {
            let mut office = Office::new(address(it), it as u32);
            office.introduce((0..GATEWAYS - 1).map(address), cluster.now);
            cluster.offices.insert(address(it), office);
        }
        GUESTS.into_iter().for_each(|it| cluster.start_guest(it, Some(ranking(0..GATEWAYS))));
        cluster
    }

    /// Each has a token of its own, and an empty home.
    fn start_guest(&mut self, guest: usize, holders: Option<Ranking>) {
        self.processes += 1;
        let mut moves = Moves::local(address(0), TokenId(guest as u64), self.processes, Features::default());
        moves.set_holders(holders, self.now);
        self.running.insert(guest, moves);
    }

    /// What arrives for a letter that is sent.
    pub(super) fn post(&mut self, letter: Letter) -> Vec<Letter> {
        let (from, to, now) = (letter.from, letter.to, self.now);
        let Message::Notes(message) = &letter.message else { return vec![letter] };
        let deliveries: Vec<_> = if from == to {
            return vec![letter];
        } else if token_at(from).is_some() {
            self.offices
                .values_mut()
                .flat_map(|it| it.take_from_guest(from, (to, message.clone()), now))
                .collect()
        } else if Office::is_for_a_guest(&letter) {
            let offices = self.offices.iter_mut().filter(|(at, _)| **at == to || token_at(to).is_some());
            offices.flat_map(|(_, it)| it.take_for_guest(letter.clone(), now)).collect()
        } else {
            return vec![letter];
        };
        let guests = self.running.values().map(|it| it.notes.me.gateway).filter(|it| token_at(*it).is_some());
        let arrivals = |delivery| match delivery {
            Delivery::ToGateway(letter) => vec![letter],
            Delivery::ToGuest(guest, Mail::Letter(from, message)) => {
                let named = guests.clone().filter(|it| [*it, ALL_GUESTS].contains(&guest));
                named.map(|to| Letter { from, to, message: Message::Notes(message.clone()) }).collect()
            }
            Delivery::ToGuest(..) => unreachable!("an office passes on only letters"),
        };
        deliveries.into_iter().flat_map(arrivals).collect()
    }
}

#[test]
fn a_watch_costs_nothing_anywhere_until_its_gateway_dies_and_is_then_known_everywhere() {
    for (own, lost_office) in
        [0, GATEWAYS - 1, GUESTS[0]].into_iter().flat_map(|it| [(it, 0), (it, OFFICES[0])])
    {
        let mut cluster = Cluster::with_guests();
        cluster.offices.remove(&address(lost_office));
        let _watch = cluster.watch(own, 7);
        // The first inquiry tells the offices of the author.
        cluster.refusals(Some(7));
        assert_eq!(cluster.refusals(Some(7)), 0, "{own}");
        cluster.running.remove(&own);
        cluster.start_guest(GUESTS[0], Some(ranking(0..GATEWAYS)));
        assert_eq!([7, 8].map(|slot| cluster.refusals(Some(slot))), [cluster.running.len(), 0], "{own}");
    }
}

#[test]
fn a_watch_that_ends_with_its_connection_at_a_local_gateway_is_known_everywhere() {
    let mut cluster = Cluster::with_guests();
    cluster.close(GUESTS[0], "a");
    for gateway in [0, GUESTS[1]] {
        assert_eq!(cluster.check(gateway, cluster.attempt(), &mut Line::default()), Ok([state("a")].into()));
    }
    cluster.lose(GUESTS[0], CUT);
    assert_eq!(cluster.refusals(Some(7)), cluster.running.len());
}

#[test]
fn a_watch_that_is_cut_spares_the_old_connections_of_local_gateways() {
    let (mut cluster, mut old) = (Cluster::with_guests(), GUESTS.map(|it| (it, Line::default())));
    assert!(old.iter_mut().all(|(guest, line)| !cluster.refuses(*guest, Some(7), line)));
    cluster.lose(GUESTS[0], CUT);
    assert!(old.iter_mut().all(|(guest, line)| !cluster.refuses(*guest, Some(7), line)));
}

#[test]
fn a_local_gateway_needs_its_own_disk_and_takes_no_silence_for_an_earlier_release() {
    let mut cluster = Cluster::with_guests();
    cluster.full_disks.insert(GUESTS[0]);
    assert_eq!(GUESTS.map(|it| cluster.takes_a_watch(it)), [false, true]);
    cluster.offices.clear();
    assert!(!cluster.takes_a_watch(GUESTS[1]) && cluster.refuses(GUESTS[1], Some(8), &mut Line::default()));

    let mut unheard = Moves::local(address(0), TokenId(1), 99, Features::default());
    unheard.notes.note_map();
    cluster.running.insert(GUESTS[1], unheard);
    assert!(!cluster.takes_a_watch(GUESTS[1]) && cluster.refuses(GUESTS[1], Some(8), &mut Line::default()));
}

#[test]
fn a_local_gateway_that_is_told_of_no_holders_is_not_its_own() {
    let (mut cluster, guest) = (Cluster::with_guests(), GUESTS[0]);
    let _watch = cluster.watch(guest, 7);
    cluster.start_guest(guest, Some(Ranking::default()));
    assert!(cluster.refuses(guest, Some(7), &mut Line::default()) && !cluster.takes_a_watch(guest));
}

#[test]
fn after_a_rollback_of_its_members_a_local_gateway_keeps_its_notes_to_itself() {
    let (mut cluster, guest) = (Cluster::with_guests(), GUESTS[0]);
    let _watch = cluster.watch(guest, 9);
    cluster.offices.clear();
    cluster.running.get_mut(&guest).unwrap().set_holders(None, cluster.now);
    cluster.lose(guest, CUT);
    assert_eq!([7, 8].map(|slot| cluster.refuses(guest, Some(slot), &mut Line::default())), [true, false]);
}

#[test]
fn after_a_rollback_a_local_gateway_believes_its_own_files_and_no_old_answer() {
    let (mut cluster, guest) = (Cluster::with_guests(), GUESTS[0]);
    let (_lost, finished) = (cluster.watch(guest, 9), cluster.watch(0, 7));
    let author = cluster.notes(guest).me;
    cluster.start_guest(guest, Some(ranking(0..GATEWAYS)));
    let (saved, now) = (cluster.disks[&author].clone(), cluster.now);
    cluster.notes(guest).load(author, saved, now);
    assert!(!cluster.refuses(guest, Some(7), &mut Line::default()));
    drop(finished);
    cluster.wait(1);
    cluster.offices.clear();
    cluster.running.get_mut(&guest).unwrap().set_holders(None, cluster.now);
    let attempts = [7, 9].map(|slot| Attempt { callers: callers(1), slot: Some(slot), ..cluster.attempt() });
    assert_eq!(attempts.map(|it| cluster.stops(guest, it, &mut Line::default())), [false, true]);
}

#[test]
fn a_watch_whose_letters_were_lost_is_noted_as_soon_as_there_is_another_way() {
    for is_rolled_back in [false, true] {
        let (mut cluster, guest) = (Cluster::with_guests(), GUESTS[0]);
        let offices = std::mem::take(&mut cluster.offices);
        let noted = cluster.notes(guest).add(callers(0), 7, Weak::new(), Time::ZERO);
        (0..10).for_each(|_| cluster.step());
        let moves = cluster.running.get_mut(&guest).unwrap();
        if is_rolled_back {
            moves.set_holders(None, cluster.now);
        } else {
            moves.notes.resend(cluster.now);
            cluster.offices = offices;
        }
        (0..10).for_each(|_| cluster.step());
        assert!(noted.is_spread());
    }
}

#[test]
fn only_its_own_disk_makes_a_local_gateway_give_a_watch_up_early() {
    for is_full in [false, true] {
        let (mut cluster, guest, mut watches) = (Cluster::with_guests(), GUESTS[0], Vec::new());
        cluster.offices.clear();
        cluster.full_disks.extend(is_full.then_some(guest));
        // All but the first come during another's round.
        for _ in 0..400 {
            let now = cluster.now;
            watches.push((cluster.notes(guest).add(callers(0), 7, Weak::new(), now), now));
            cluster.step();
            for (place, (noted, began)) in watches.iter().enumerate() {
                let rounds = if place == 0 { 1 } else { 2 };
                if !is_full || cluster.now > *began + rounds * QUORUM_WITHIN {
                    assert_eq!((noted.has_failed_to_save(), noted.is_spread()), (is_full, false), "{place}");
                }
            }
        }
    }
}

/// A first transaction at a local gateway whose members return after so long. Returns how long its answer takes.
fn through_an_outage(cluster: &mut Cluster, outage: Duration) -> (Duration, Option<Refusal>) {
    let (attempt, began, mut line) = (cluster.attempt(), cluster.now, Line::default());
    let mut offices = Some(std::mem::take(&mut cluster.offices));
    line.1[1].be_patient_until(began + Duration::from_millis(4200));
    loop {
        let (moves, now) = (cluster.running.get_mut(&GUESTS[0]).unwrap(), cluster.now);
        if let Some(offices) = offices.take_if(|_| now >= began + outage) {
            moves.notes.resend(now);
            cluster.offices = offices;
        }
        if moves.has_inquired((attempt.callers, attempt.slot), (&mut line.1, &Weak::new()), now) {
            let verdict = moves.check_for_lost_watches(&attempt, (&mut line.0, &mut line.1), now);
            return (now - began, verdict.err());
        }
        cluster.step();
    }
}

#[test]
fn a_first_transaction_waits_for_members_as_long_as_its_client_does_and_misses_no_loss() {
    for (outage, is_lost) in (0..45).flat_map(|it| [false, true].map(|is_lost| (100 * it, is_lost))) {
        let mut cluster = Cluster::with_guests();
        let _watch = cluster.watch(GUESTS[1], 7);
        if is_lost {
            cluster.running.remove(&GUESTS[1]);
        }
        let (wait, refusal) = through_an_outage(&mut cluster, Duration::from_millis(outage));
        assert_eq!(refusal.is_some(), is_lost || outage >= 4200, "{outage}");
        let life = if let Some(Refusal::MayHaveRun(life)) = refusal { life } else { Duration::ZERO };
        assert!(wait <= Duration::from_millis(4200) && wait + life < Duration::from_secs(5), "{outage}");
    }
}

#[test]
fn an_inquiry_follows_a_watch_to_a_local_gateways_successor() {
    const SUCCESSOR: usize = 12;
    for (is_cut, ends_at_once) in [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, mut line, old) = (Cluster::with_guests(), Line::default(), GUESTS[0]);
        let (watch, now) = (cluster.watch(old, 7), cluster.now);
        cluster.running.get_mut(&old).unwrap().set_divided(true);
        cluster.notes(old).expect_receipts(true);
        let receipt = cluster.notes(old).pass_on(callers(0), [7].into(), now).unwrap();
        drop(watch);
        let attempt = Attempt { callers: callers(1), ..cluster.attempt() };
        line.1[1].be_patient_until(now + Duration::from_millis(1500));
        let mut has_inquired = |cluster: &mut Cluster| {
            cluster.step();
            let (now, saved) = (cluster.now, Vec::from_iter(cluster.disks.clone()));
            if let Some(moves) = cluster.running.get_mut(&old)
                && let Some(reading) = moves.notes.begin_exchange(now).reading
            {
                moves.notes.end_reading(reading, saved, now);
            }
            let moves = cluster.running.get_mut(&0).unwrap();
            moves.has_inquired((attempt.callers, attempt.slot), (&mut line.1, &Weak::new()), now)
        };
        assert!((0..10).all(|_| !has_inquired(&mut cluster)));

        let mut successor = Moves::local(address(0), TokenId(old as u64), 99, Features::default());
        successor.set_holders(Some(ranking(0..GATEWAYS)), cluster.now);
        cluster.running.insert(SUCCESSOR, successor);
        let _watch = cluster.watch(SUCCESSOR, 7);
        let now = cluster.now;
        if is_cut {
            cluster.notes(SUCCESSOR).add_lost(callers(0), 7, CUT, now);
        }
        cluster.notes(old).note_receipts(vec![receipt], now);
        if ends_at_once {
            cluster.step();
            cluster.running.remove(&old);
        }
        while !has_inquired(&mut cluster) {}
        let (now, moves) = (cluster.now, cluster.running.get_mut(&0).unwrap());
        let verdict = moves.check_for_lost_watches(&attempt, (&mut line.0, &mut line.1), now);
        assert_eq!(verdict.is_err(), is_cut, "{ends_at_once}");
    }
}

#[test]
fn a_guest_cannot_explain_another_gateways_loss_away() {
    let (mut cluster, mut line) = (Cluster::with_guests(), Line::default());
    cluster.lose(0, CUT);
    let (loss, now) = (cluster.notes(0).losses(callers(0)[1], None)[0], cluster.now);
    let (from, attempt) =
        (cluster.notes(GUESTS[0]).me.gateway, Attempt { callers: callers(1), ..cluster.attempt() });
    let moves = cluster.running.get_mut(&1).unwrap();
    assert!(!moves.has_inquired((attempt.callers, attempt.slot), (&mut line.1, &Weak::new()), now));
    for number in Vec::from_iter(moves.notes.rounds.keys().copied()) {
        let keys = LeftKeys { losses: [loss.number].into(), ..LeftKeys::default() };
        moves.receive(
            Letter { from, to: address(1), message: Message::Notes(NoteMessage::LeftKeys { number, keys }) },
            now,
        );
    }
    assert!(cluster.stops(1, attempt, &mut line));
}

#[test]
fn local_gateways_hear_that_retired_holders_have_passed_their_notes_on() {
    let mut cluster = Cluster::with_guests();
    cluster.running.remove(&(GATEWAYS - 1));
    cluster.wait(1);
    retire(&mut cluster, &holders_of(callers(0)[1]));
    assert_eq!(cluster.refusals(Some(7)), 0);
}

#[test]
fn a_guest_speaks_only_for_its_token_and_only_to_gateways_that_it_was_told_of() {
    let (mut office, now) = (Office::new(address(OFFICES[0]), 0), Time::ZERO);
    let [guest, fellow, stranger] =
        [(1, 1), (1, 2), (2, 3)].map(|(token, it)| guest_address(TokenId(token), it));
    let note = |gateway, caller| Own::default().note(caller, Author { gateway, process: 1 });
    let keep = |notes| NoteMessage::Keep { number: 1, notes };
    let [of_an_address, caller] = callers(0);
    let answer =
        |number, notes| NoteMessage::Answer { number, process: 1, notes, reports: vec![], losses: vec![] };
    office.introduce([address(0)], now);
    for (to, message, is_carried) in [
        (address(0), keep(vec![note(guest, caller), note(fellow, caller)]), true),
        (address(1), keep(vec![note(guest, caller)]), false),
        (stranger, keep(vec![note(guest, caller)]), false),
        (address(0), keep(vec![note(stranger, caller)]), false),
        (address(0), keep(vec![note(address(1), caller)]), false),
        (address(0), keep(vec![note(guest, of_an_address)]), false),
        (address(0), keep(Vec::new()), false),
        (address(0), NoteMessage::Ask { number: 1, caller: of_an_address, slot: None }, false),
        (ALL_GUESTS, NoteMessage::Ask { number: 1, caller, slot: None }, false),
        (address(0), answer(1, Vec::new()), false),
    ] {
        assert_eq!(
            office.take_from_guest(guest, (to, message.clone()), now).is_some(),
            is_carried,
            "{message:?}"
        );
    }
    let ask = NoteMessage::Ask { number: 5, caller, slot: None };
    office.take_for_guest(Letter { from: address(1), to: guest, message: Message::Notes(ask) }, now).unwrap();
    let forged = answer(5, vec![note(fellow, caller), note(stranger, caller)]);
    let message = Message::Notes(answer(5, vec![note(fellow, caller)]));
    let carried = Delivery::ToGateway(Letter { from: guest, to: address(1), message });
    assert_eq!(office.take_from_guest(guest, (address(1), forged), now), Some(carried));
}
