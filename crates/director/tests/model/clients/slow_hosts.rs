//! Clients leave a gateway that can't keep up for lack of processors, and nothing else moves them more than once.

use super::*;

const SOUND: Strain = Strain { lag_millis: 1, starved_percent: 10 };
const STARVED: Strain = Strain { lag_millis: 25, starved_percent: 60 };
const FULL: Strain = Strain { lag_millis: 25, starved_percent: 2 };
/// In milliseconds of each heartbeat, a member's event loop runs and waits for a core.
const ROOMY: [u64; 2] = [60, 5];
const BUSY: [u64; 2] = [60, 100];
const SLOW: [u64; 2] = [50, 190];

/// Thirty hosts, of which eighteen stay.
fn busy(addresses: u32, processors: [u64; 2]) -> Served {
    let mut it = Served::new(&[6; 5]);
    it.running().into_iter().for_each(|member| it.give(member, processors));
    it.connect(0..addresses, 10_000);
    it.strain(12, |_, _| SOUND);
    it
}

fn five_that_stay() -> Served {
    let mut it = Served::new(&[1; 5]);
    it.min_members = Some(5);
    it.run_for(seconds(1));
    it
}

impl Served {
    fn give(&mut self, member: MemberId, processors: [u64; 2]) {
        self.cluster.hardware.timing.get_or_insert_default().processors.insert(member, processors);
    }

    fn gateway(&self, number: u32) -> MemberId {
        self.clients[&address(number)].0
    }

    /// `of` gives the strain of each gateway that has clients, from its member and its first address.
    fn strain(&mut self, length: u64, of: impl Fn(MemberId, IpAddr) -> Strain) {
        for _ in 0..length {
            self.strains = self.clients.iter().rev().map(|(it, (at, _))| (*at, of(*at, *it))).collect();
            self.run_for(seconds(1));
        }
    }

    fn starve(&mut self, length: u64, slow: &[MemberId]) {
        self.strain(length, |at, _| if slow.contains(&at) { STARVED } else { SOUND });
    }
}

#[test]
fn an_address_leaves_a_starved_gateway_within_four_seconds_and_no_client_is_sent_there() {
    for (addresses, processors) in [(1, ROOMY), (2, BUSY), (6, BUSY), (18, BUSY)] {
        let mut it = busy(addresses, processors);
        let slow = it.gateway(0);
        it.starve(4, &[slow]);
        assert!(it.moves == 1 && it.gateway(0) != slow && it.busiest() == 10_000, "{addresses}");
        it.starve(60, &[slow]);
        it.connect(100..140, 10_000);
        it.starve(30, &[slow]);
        it.rebalance();
        assert!(it.table().places.values().all(|it| ![it.gateway, it.standby].contains(&Some(slow))));
    }
}

#[test]
fn gateways_that_fall_behind_one_after_another_wait_for_nothing_and_get_different_successors() {
    let mut it = busy(9, BUSY);
    let slow = [0, 1].map(|number| it.gateway(number));
    let away = it.running().into_iter().rfind(|member| !it.loads().contains_key(member)).unwrap();
    it.cluster.kill(away);
    it.starve(1, &slow[..1]);
    it.starve(5, &slow);
    assert!(it.moves == 2 && it.busiest() == 10_000);
}

#[test]
fn the_lightest_addresses_stay_and_the_others_are_spread() {
    let mut it = five_that_stay();
    it.connect(0..20, 1);
    let slow = it.gateway(0);
    let there = it.clients.values_mut().filter(|(at, _)| *at == slow);
    there.zip([300, 300, 300, 20]).for_each(|(client, rate)| client.1 = rate);
    it.running().into_iter().for_each(|member| it.give(member, ROOMY));
    it.run_for(seconds(12));
    it.starve(4, &[slow]);
    assert!(it.moves == 3 && it.loads()[&slow] == 20 && it.busiest() < 310, "{:?}", it.loads());
}

#[test]
fn an_address_stays_if_every_other_gateway_would_be_worse_off() {
    let mut it = five_that_stay();
    it.connect(0..5, 50_000);
    it.clients.entry(address(0)).and_modify(|client| client.1 = 5000);
    it.starve(60, &[it.gateway(0)]);
    assert_eq!(it.moves, 0);
}

#[test]
fn a_client_that_fills_any_gateway_stays() {
    let mut it = busy(6, ROOMY);
    it.strain(60, |_, first| if first == address(0) { FULL } else { SOUND });
    assert_eq!(it.moves, 0);
}

#[test]
fn a_client_that_starves_any_host_moves_once_for_as_long_as_it_does() {
    let mut it = busy(6, BUSY);
    it.strain(700, |_, first| if first == address(0) { STARVED } else { SOUND });
    assert_eq!(it.moves, 1);
}

#[test]
fn an_address_can_be_evacuated_again_after_ten_minutes() {
    let mut it = busy(6, BUSY);
    it.starve(60, &[it.gateway(0)]);
    it.starve(500, &[it.gateway(0)]);
    assert_eq!(it.moves, 1);
    it.starve(60, &[it.gateway(0)]);
    assert_eq!(it.moves, 2);
}

#[test]
fn nobody_moves_where_every_host_is_short_of_processors() {
    for addresses in [1, 2, 18] {
        let mut it = busy(addresses, SLOW);
        let worst = Strain { lag_millis: 60, starved_percent: 80 };
        it.strain(60, |_, first| if first == address(0) { worst } else { STARVED });
        assert_eq!(it.moves, 0);
    }
}

#[test]
fn on_a_swamped_machine_no_host_is_shunned_for_its_bad_luck() {
    let mut it = busy(6, [5, 120]);
    let before = it.table().places.clone();
    it.give(it.place(address(0)).standby.unwrap(), [5, 240]);
    it.starve(20, &[]);
    assert_eq!(it.table().places, before);
}

#[test]
fn hiccups_move_nobody() {
    let mut it = busy(6, ROOMY);
    for _ in 0..20 {
        it.starve(2, &[it.gateway(0)]);
        it.starve(1, &[]);
    }
    // Each change of the table in a move has every gateway report at once.
    it.strains.insert(it.gateway(0), STARVED);
    (0..5).for_each(|_| it.report());
    it.starve(5, &[]);
    assert_eq!(it.moves, 0);
}

#[test]
fn a_starved_member_moves_nobody_but_its_host_gets_no_clients_and_stands_by_for_none() {
    let mut it = busy(6, BUSY);
    let slow = [it.gateway(1), it.place(address(0)).standby.unwrap()];
    slow.into_iter().for_each(|member| it.give(member, SLOW));
    it.starve(60, &[]);
    assert_eq!(it.moves, 0);
    assert!(it.table().places.values().all(|it| it.standby.is_some_and(|it| !slow.contains(&it))));

    it.cluster.restart_all(millis(500));
    it.starve(6, &[]);
    it.connect(100..140, 10_000);
    assert!((100..140).all(|number| !slow.contains(&it.gateway(number))));
}
