//! The entries that the table of clients had before, and so the gateways that a client may have come from, or still know.

use std::collections::{BTreeMap, VecDeque};

use ebb_protocol::Time;
use ebb_protocol::clients::{ClientTable, Clients, Place};

use crate::ranking::Source;

const MOST_FOR_AN_ENTRY: usize = 6;

/// Each with when it was replaced, the latest first. `None` is for the time before there was an entry.
#[derive(Default)]
pub(super) struct FormerPlaces(BTreeMap<Clients, VecDeque<(Option<Place>, Time)>>);

impl FormerPlaces {
    pub fn note_changes(&mut self, old: &ClientTable, changes: &[(Clients, Option<Place>)], now: Time) {
        for (clients, place) in changes {
            // An entry is dropped only once its clients have long been gone.
            if place.is_none() {
                self.0.remove(clients);
                continue;
            }
            let former = self.0.entry(*clients).or_default();
            former.push_front((old.places.get(clients).copied(), now));
            former.truncate(MOST_FOR_AN_ENTRY);
        }
    }

    /// When the address got its first entry, as far as this gateway knows.
    pub fn added_at(&self, client: Source) -> Option<Time> {
        self.of(client).filter(|(place, _)| place.is_none()).map(|(_, at)| at).min()
    }

    pub fn of(&self, client: Source) -> impl Iterator<Item = (Option<Place>, Time)> {
        let entries = [Clients::at(client), Clients::group_of(client)];
        entries.into_iter().filter_map(|it| self.0.get(&it)).flatten().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use ebb_protocol::MemberId;

    use super::*;
    use crate::moves::Moves;
    use crate::ranking::{Candidate, Gateways, Homes, Ranking};

    const CLIENT: Source = Source::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));
    const HASHED: u32 = 1;

    fn address(member: u32) -> SocketAddr {
        ([10, 1, 0, 0], member as u16).into()
    }

    fn place(gateway: u32, former: Option<u32>) -> Option<Place> {
        Some(Place {
            gateway: Some(MemberId(gateway)),
            standby: Some(MemberId(4)),
            former: former.map(MemberId),
        })
    }

    fn homes(members: &[u32], place: Option<Place>) -> Homes {
        let candidate =
            |it| Candidate { member: MemberId(it), gateway: address(it), zone: Some(it), is_leaving: false };
        let hashed = Ranking { candidates: vec![candidate(HASHED)], endpoint: None };
        let by_member = members.iter().map(|it| (MemberId(*it), candidate(*it))).collect();
        let places = place.map(|it| (Clients::At(CLIENT), it)).into_iter().collect();
        Homes { gateways: Gateways { hashed, by_member }, table: ClientTable { version: 1, places }.into() }
    }

    fn hear(moves: &mut Moves, place: Option<Place>, second: u64) {
        moves.set_ranking(
            homes(&[1, 2, 3, 4], place),
            (1..5).map(address).collect(),
            Time::from_secs(second),
        );
    }

    fn gateway(member: u32, place: Option<Place>) -> Moves {
        let mut moves = Moves::new(address(member), true, 0, Default::default());
        hear(&mut moves, place, 0);
        moves
    }

    fn sources(moves: &Moves, second: u64) -> Vec<SocketAddr> {
        moves.sources(CLIENT, false, Time::from_secs(second)).into_keys().collect()
    }

    #[test]
    fn a_client_goes_to_its_standby_and_then_by_its_hash() {
        let chosen = |members| homes(members, place(2, None)).choose(CLIENT).gateway.unwrap();
        assert_eq!([&[1, 2, 4][..], &[1, 4], &[1]].map(chosen), [2, 4, HASHED].map(address));
    }

    #[test]
    fn a_new_address_waits_for_the_gateway_of_its_hash_and_is_not_shown_it() {
        let mut moves = gateway(2, None);
        hear(&mut moves, place(2, None), 10);
        assert_eq!(sources(&moves, 11), [address(HASHED)]);
        assert_eq!(moves.spares(CLIENT, true, false, Time::from_secs(11)), []);
        assert_eq!(sources(&moves, 13), []);
    }

    #[test]
    fn a_gateway_that_has_just_started_shows_its_standby_only_to_addresses_that_may_have_been_there() {
        for (first, spares) in [(None, vec![]), (place(2, None), vec![address(4)])] {
            let mut moves = gateway(2, first);
            hear(&mut moves, place(2, None), 1);
            assert_eq!(moves.spares(CLIENT, true, false, Time::from_secs(2)), spares);
            assert!(sources(&moves, 2).contains(&address(4)));
        }
    }

    #[test]
    fn a_client_waits_for_its_former_gateway_for_as_long_as_that_may_have_an_older_table() {
        let mut moves = gateway(3, place(2, None));
        hear(&mut moves, place(3, Some(2)), 10);
        assert_eq!(sources(&moves, 30), [address(2)]);
        hear(&mut moves, place(3, None), 30);
        assert_eq!([32, 33].map(|second| sources(&moves, second).len()), [1, 0]);
    }

    #[test]
    fn a_gateway_hands_a_client_on_once_at_the_second_step_and_after_any_other_hand_over() {
        let must_spread = |moves: &mut Moves, second| moves.step(Time::from_secs(second)).must_spread;
        let mut moves = gateway(2, place(2, None));
        hear(&mut moves, place(3, Some(2)), 10);
        assert!(!must_spread(&mut moves, 10));
        moves.set_handing_over(true, Time::from_secs(11));
        hear(&mut moves, place(3, None), 12);
        assert!(!must_spread(&mut moves, 12));
        moves.set_handing_over(false, Time::from_secs(13));
        assert!(must_spread(&mut moves, 13) && !must_spread(&mut moves, 14));
    }
}
