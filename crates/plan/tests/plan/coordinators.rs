//! Coordinator selection, compared with trying every subset.

use std::collections::BTreeSet;

use ebb_plan::coordinators::{Candidate, Merit, Spread, choose};
use ebb_protocol::MemberId;
use proptest::prelude::*;

const ZONES: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const MERITS: [Merit; 4] = [Merit::Incumbent, Merit::Ready, Merit::Dead, Merit::Leaving];

/// The rules written out again, without the code under test.
fn is_valid(set: &[Candidate], spread: Spread) -> bool {
    let seats = ZONES.map(|zone| set.iter().filter(|each| each.zone == zone).count());
    set.len() == spread.coordinators
        && seats.iter().filter(|&&seats| seats > 0).count() >= spread.zones
        && seats.iter().all(|&seats| 2 * seats < set.len())
}

fn merits(set: &[Candidate]) -> Vec<Merit> {
    let mut merits: Vec<Merit> = set.iter().map(|each| each.merit).collect();
    merits.sort();
    merits
}

fn best_by_brute_force(all: &[Candidate], spread: Spread) -> Option<Vec<Merit>> {
    let subset = |bits: u32| -> Vec<Candidate> {
        all.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1).map(|(_, each)| *each).collect()
    };
    let sized = (0..1u32 << all.len()).filter(|bits| bits.count_ones() as usize == spread.coordinators);
    sized.map(subset).filter(|set| is_valid(set, spread)).map(|set| merits(&set)).min()
}

fn layouts() -> impl Strategy<Value = (Vec<Candidate<'static>>, Spread)> {
    let members =
        (3..=ZONES.len()).prop_flat_map(|zones| prop::collection::vec((0..zones, 0..4usize), 3..14));
    let spread = (1..=4usize).prop_flat_map(|half| (Just(2 * half + 1), 3..=2 * half + 1));
    (members, spread).prop_map(|(members, (coordinators, zones))| {
        let candidate = |(id, (zone, merit)): (u32, (usize, usize))| Candidate {
            id: MemberId(id),
            zone: ZONES[zone],
            merit: MERITS[merit],
        };
        ((1..).zip(members).map(candidate).collect(), Spread { coordinators, zones })
    })
}

fn seat(all: &mut [Candidate], chosen: &BTreeSet<MemberId>) {
    for each in all {
        each.merit = if chosen.contains(&each.id) { Merit::Incumbent } else { Merit::Ready };
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn the_best_valid_set_is_found_whenever_there_is_one((all, spread) in layouts()) {
        let best = best_by_brute_force(&all, spread);
        let sizes = ZONES.map(|zone| all.iter().filter(|each| each.zone == zone).count());
        prop_assert_eq!(spread.fits(sizes), best.is_some());

        let chosen: Option<Vec<Candidate>> =
            choose(&all, spread, 0).map(|ids| all.iter().filter(|each| ids.contains(&each.id)).copied().collect());
        prop_assert!(chosen.iter().all(|set| is_valid(set, spread)));
        prop_assert_eq!(chosen.map(|set| merits(&set)), best);
    }

    #[test]
    fn planning_again_changes_nothing((mut all, spread) in layouts()) {
        if let Some(chosen) = choose(&all, spread, 0) {
            seat(&mut all, &chosen);
            prop_assert_eq!(choose(&all, spread, 0), Some(chosen));
        }
    }
}

#[test]
fn a_shrink_of_1000_members_changes_only_the_coordinators_that_leave() {
    let zones = [400, 250, 200, 100, 50].into_iter().zip(ZONES).flat_map(|(size, zone)| vec![zone; size]);
    let mut all: Vec<Candidate> = (1..)
        .zip(zones)
        .map(|(id, zone)| Candidate { id: MemberId(id), zone, merit: Merit::Ready })
        .collect();
    let spread = Spread { coordinators: 5, zones: 5 };
    let before = choose(&all, spread, 0).unwrap();
    seat(&mut all, &before);
    let leaving: BTreeSet<MemberId> = before.iter().copied().take(2).collect();
    all.retain(|each| each.merit == Merit::Incumbent || each.id.0 % 5 > 1);
    all.iter_mut().filter(|each| leaving.contains(&each.id)).for_each(|each| each.merit = Merit::Leaving);

    let started = std::time::Instant::now();
    let after = choose(&all, spread, 0).unwrap();
    println!("chose among {} members in {:?}", all.len(), started.elapsed());
    assert_eq!(&before - &after, leaving);
}

#[test]
fn forty_clusters_on_the_same_hosts_seat_their_coordinators_on_different_ones() {
    let candidate =
        |id: u32| Candidate { id: MemberId(id + 1), zone: ZONES[id as usize / 18], merit: Merit::Ready };
    let (all, spread) = (Vec::from_iter((0..90).map(candidate)), Spread { coordinators: 5, zones: 5 });
    let seats = Vec::from_iter((1..=40).flat_map(|salt| choose(&all, spread, salt).unwrap()));
    let most = all.iter().map(|host| seats.iter().filter(|seat| **seat == host.id).count()).max();
    assert!(most <= Some(10), "one host has {most:?} seats");
}
