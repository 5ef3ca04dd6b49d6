//! How many replica sets a change leaves, and what it costs.

use ebb_protocol::seniority;

use super::*;

/// Members are numbered zone by zone, as the operator does it.
#[derive(Clone)]
struct Cluster {
    zones: BTreeMap<usize, usize>,
    homes: Vec<Vec<usize>>,
}

/// Of one change. Bytes are in parts of those that the leavers held, or that the newcomers got.
#[derive(Debug)]
struct Cost {
    sets: (usize, usize),
    moved: f64,
    read_back: f64,
    crossing: f64,
    /// Over its zone's mean.
    fullest: f64,
    emptiest: f64,
}

impl Cluster {
    fn new(counts: &[usize], shards: usize) -> Self {
        let mut cluster = Cluster { zones: BTreeMap::new(), homes: vec![Vec::new(); shards] };
        cluster.change(&[], counts);
        cluster
    }

    fn sets(&self) -> usize {
        BTreeSet::from_iter(self.homes.iter().map(BTreeSet::from_iter)).len()
    }

    fn juniors(&self, stayers: usize) -> Vec<usize> {
        seniority::interleave(self.zones.iter().map(|(member, zone)| (*zone, *member))).split_off(stayers)
    }

    /// As many of each zone as `juniors` has.
    fn any(&self, stayers: usize, seed: u64) -> Vec<usize> {
        let drawn =
            self.zones.iter().map(|(member, zone)| (*zone, (crate::scramble(seed, *member as u64), *member)));
        seniority::interleave(drawn).into_iter().skip(stayers).map(|(_, member)| member).collect()
    }

    fn shrink(&mut self, leavers: &[usize]) -> Cost {
        self.change(leavers, &[])
    }

    fn change(&mut self, leavers: &[usize], joiners: &[usize]) -> Cost {
        self.plan(leavers, joiners, false)
    }

    fn plan(&mut self, leavers: &[usize], joiners: &[usize], are_dead: bool) -> Cost {
        let before = self.clone();
        let first = self.zones.keys().last().map_or(0, |last| last + 1);
        self.zones.extend((first..).zip((0..).zip(joiners).flat_map(|(zone, count)| vec![zone; *count])));
        self.zones.retain(|member, _| !leavers.contains(member));
        let members = Vec::from_iter(self.zones.keys().copied());
        let sites =
            Vec::from_iter(self.zones.iter().map(|(member, zone)| site(*zone, *member as u32, 1 << 30)));
        let items = self.homes.iter().map(|home| {
            let kept = Vec::from_iter(home.iter().filter_map(|member| members.binary_search(member).ok()));
            let live = home.iter().filter(|member| !(are_dead && leavers.contains(member)));
            Item {
                live_zones: live.map(|member| before.zones[member]).collect(),
                needs_repair: are_dead && kept.len() < COPIES,
                origin: home.iter().fold(0, |sum, member| sum ^ crate::scramble(0, *member as u64)),
                home: kept.clone(),
                ..item(100, &kept)
            }
        });
        let homes = place(&sites, items.collect(), GOALS);
        self.homes = homes.iter().map(|home| home.iter().map(|site| members[*site]).collect()).collect();

        let (mut moved, mut touched, mut crossing) = (0.0, 0.0, 0.0);
        for (old, new) in before.homes.iter().zip(&self.homes) {
            assert_eq!(BTreeSet::from_iter(new.iter().map(|it| self.zones[it])).len(), COPIES);
            moved += new.iter().filter(|it| !old.contains(it)).count() as f64;
            touched += f64::from(old.iter().any(|it| leavers.contains(it)));
            crossing +=
                new.iter().filter(|it| old.iter().all(|was| before.zones[was] != self.zones[it])).count()
                    as f64;
        }
        let held = |cluster: &Cluster, member: &usize| {
            cluster.homes.iter().filter(|it| it.contains(member)).count() as f64
        };
        let gained: f64 = members.iter().filter(|it| **it >= first).map(|it| held(self, it)).sum();
        let least = gained.max(leavers.iter().map(|it| held(&before, it)).sum());
        let loads = BTreeMap::from_iter(members.iter().map(|member| (*member, held(self, member))));
        let of_zone = self.zones.iter().map(|(member, zone)| {
            let all =
                Vec::from_iter(loads.iter().filter(|(it, _)| self.zones[it] == *zone).map(|(_, load)| *load));
            loads[member] * all.len() as f64 / all.iter().sum::<f64>()
        });
        let round = |value: f64| (value * 100.0).round() / 100.0;
        Cost {
            sets: (before.sets(), self.sets()),
            moved: round(moved / least),
            read_back: round(3.0 * touched / least),
            crossing: round(crossing / moved),
            fullest: round(of_zone.clone().fold(0.0, f64::max)),
            emptiest: round(of_zone.fold(9.0, f64::min)),
        }
    }
}

impl Cost {
    fn is_even_and_least(&self) -> bool {
        self.moved == 1.0 && self.fullest <= 1.1 && self.emptiest >= 0.9
    }
}

/// Zones, shards and the sizes to shrink to.
const SHRINKS: [(&[usize], usize, &[usize]); 9] = [
    (&[18; 5], 2048, &[20, 45, 54, 60, 72, 77]),
    (&[18; 5], 512, &[54]),
    (&[30, 20, 20, 10, 10], 1024, &[54, 70]),
    (&[40, 20, 10, 10, 10], 1024, &[54]),
    (&[23, 19, 17, 11, 7], 1024, &[50]),
    (&[30, 30, 30], 1024, &[54]),
    (&[10; 4], 512, &[24, 30]),
    (&[6; 5], 256, &[18, 20]),
    (&[3; 5], 128, &[9, 10]),
];

#[test]
fn the_most_junior_members_leave_as_whole_sets_but_for_one_cell() {
    for (zones, shards, sizes) in SHRINKS {
        let cluster = Cluster::new(zones, shards);
        for &size in sizes {
            let cost = cluster.clone().shrink(&cluster.juniors(size));
            println!("{zones:?} to {size}: {cost:?}");
            let is_usual = size == seniority::usual_size(cluster.zones.len());
            assert!(cost.read_back <= if is_usual { 1.0 } else { 1.2 }, "{zones:?} to {size}: {cost:?}");
            assert!(cost.sets.1 <= cost.sets.0 && cost.is_even_and_least(), "{zones:?} to {size}: {cost:?}");
        }
    }
}

#[test]
fn a_shrink_by_any_two_fifths_of_the_members_leaves_no_more_sets() {
    for (zones, shards, _) in SHRINKS {
        let cluster = Cluster::new(zones, shards);
        for seed in 0..5 {
            let cost = cluster.clone().shrink(&cluster.any(seniority::usual_size(cluster.zones.len()), seed));
            println!("{zones:?}: {cost:?}");
            assert!(cost.sets.1 <= cost.sets.0 && cost.is_even_and_least(), "{zones:?}: {cost:?}");
        }
    }
}

#[test]
fn an_even_shrink_keeps_its_copies_in_their_zones() {
    for (each, shards, size) in [(3, 128, 10), (6, 256, 20), (18, 1024, 60), (18, 1024, 55)] {
        let cluster = Cluster::new(&[each; 5], shards);
        for leavers in [cluster.juniors(size), cluster.any(size, 0), cluster.any(size, 1)] {
            let cost = cluster.clone().shrink(&leavers);
            assert!(cost.crossing <= 0.15, "{each} in each zone, to {size}: {cost:?}");
        }
    }
}

#[test]
fn the_members_of_each_season_come_and_go_as_whole_sets() {
    let mut cluster = Cluster::new(&[11, 11, 11, 11, 10], 2048);
    let at_first = cluster.sets();
    for _ in 0..3 {
        let growth = cluster.change(&[], &[7, 7, 7, 7, 8]);
        assert!(growth.sets.1 <= at_first + 26 && growth.is_even_and_least(), "{growth:?}");
        let cost = cluster.shrink(&cluster.juniors(54));
        assert!(cost.read_back == 1.0 && cost.sets.1 <= at_first && cost.is_even_and_least(), "{cost:?}");
    }
}

#[test]
fn a_replacement_takes_its_forerunners_sets_whether_that_retired_or_died() {
    let cluster = Cluster::new(&[18; 5], 2048);
    assert_eq!(cluster.clone().change(&[0, 1], &[2]).sets, (60, 60));

    let mut repaired = cluster.clone();
    assert!(repaired.plan(&[0], &[1], true).sets.1 > 100, "a repair goes to many members");
    assert_eq!(repaired.change(&[], &[]).sets.1, 60);
}

#[test]
fn a_zone_that_comes_back_gathers_most_of_what_its_repair_scattered() {
    let mut cluster = Cluster::new(&[18; 5], 2048);
    cluster.plan(&Vec::from_iter(0..18), &[], true);
    let cost = cluster.change(&[], &[18]);
    assert!(cost.sets.1 <= 120 && cost.is_even_and_least(), "{cost:?}");
}

/// Run with `--ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn small_changes() {
    let cluster = Cluster::new(&[18; 5], 2048);
    for size in [89, 85, 84, 77, 72, 60] {
        println!("to {size}, the most junior: {:?}", cluster.clone().shrink(&cluster.juniors(size)));
        println!("to {size}, any: {:?}", cluster.clone().shrink(&cluster.any(size, 0)));
    }
    println!("one more: {:?}", cluster.clone().change(&[], &[1]));
}
