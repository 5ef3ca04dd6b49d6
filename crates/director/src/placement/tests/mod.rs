//! Placement on disks of finite size.

use ebb_protocol::COPIES;
use ebb_protocol::capacity::{Grain, Holder, LOG_RESERVE_BYTES, Usage, spread};

use super::*;

mod costs;
mod sets;

const MIB: u64 = 1 << 20;
const GOALS: Goals = Goals { scatter_width: 4, rebalance: Rebalance::IfUneven };

thread_local! {
    /// How often a shard has been weighed, which measures a plan's work without a clock.
    pub(super) static WEIGHINGS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn place(sites: &[Site], items: Vec<Item>, goals: Goals) -> Vec<Vec<usize>> {
    super::place(sites, items, goals).homes
}

/// On an empty disk with this capacity.
fn site(zone: usize, disk: u32, mebibytes: u64) -> Site {
    let free = mebibytes * MIB + LOG_RESERVE_BYTES;
    let disk = Some(DiskSpace { id: disk, size: free, free, usage: Usage::default() });
    Site { zone, volume_size: 1 << 50, repair_limit: 1 << 50, disk, takes: true, other_requests: 0 }
}

fn item(mebibytes: u64, sites: &[usize]) -> Item {
    let slots = sites.iter().map(|&site| Slot { site, tie: Tie::Held }).collect();
    Item { bytes: mebibytes * MIB, slots, ..Item::default() }
}

/// The MiB on each site, and the replicas that have none.
fn placed(sites: &[Site], items: Vec<Item>) -> (Vec<u64>, usize) {
    let (mut bytes, mut unplaced) = (vec![0; sites.len()], 0);
    for (item, home) in items.iter().zip(place(sites, items.clone(), GOALS)) {
        home.iter().for_each(|&site| bytes[site] += item.bytes / MIB);
        unplaced += COPIES - home.len();
    }
    (bytes, unplaced)
}

#[test]
fn unequal_disks_fill_evenly_and_large_empty_ones_share_requests_evenly() {
    let with_sizes = |small: u64| {
        Vec::from_iter((0..6).map(|index| site(index / 2, index as u32, small << (index % 2 * 2))))
    };
    let (bytes, _) = placed(&with_sizes(1000), vec![item(10, &[]); 300]);
    assert!(bytes.chunks(2).all(|zone| zone[0].abs_diff(600) <= 40), "{bytes:?}");
    let (bytes, _) = placed(&with_sizes(1_000_000), vec![item(10, &[]); 300]);
    assert!(bytes.iter().all(|bytes| bytes.abs_diff(1500) <= 60), "{bytes:?}");
}

#[test]
fn no_data_moves_to_or_from_a_member_that_has_yet_to_report_its_disk() {
    let sites = Vec::from_iter((0..6).map(|index| site(index / 2, index as u32, 1000 << (index % 2 * 2))));
    let homes = place(&sites, vec![item(10, &[]); 300], GOALS);
    let items = Vec::from_iter(homes.iter().map(|home| item(10, home)));
    for silent in 0..sites.len() {
        let mut others = sites.clone();
        others[silent].disk = None;
        assert_eq!(placed(&others, items.clone()), placed(&sites, items.clone()));
    }
}

#[test]
fn members_on_one_file_system_share_its_room() {
    let sites = [site(0, 0, 1010), site(1, 0, 1010), site(2, 0, 1010)];
    assert_eq!(placed(&sites, vec![item(10, &[]); 50]).1, 150 - 85);
}

#[test]
fn small_shards_move_aside_for_a_large_one() {
    let capped = |index: usize| Site { volume_size: 1000 * MIB, ..site(index.min(2), index as u32, 1 << 20) };
    let mut sites = Vec::from_iter((0..4).map(capped));
    sites[..2].iter_mut().for_each(|site| site.volume_size *= 10);
    let mut items = Vec::from_iter((0..80).map(|index| item(10, &[0, 1, 2 + index % 2])));
    items.push(item(700, &[0, 1]));
    let (bytes, unplaced) = placed(&sites, items);
    assert!(unplaced == 0 && bytes[2..].iter().all(|bytes| *bytes <= 850), "{bytes:?}");
}

#[test]
fn a_member_near_its_limit_sheds_data_though_it_is_within_the_usual_tolerance() {
    let sites = Vec::from_iter(
        (0..4).map(|index| Site { volume_size: 1000 * MIB, ..site(index, index as u32, 1 << 20) }),
    );
    // Each shard leaves one site out, and site 0 has 880 MiB where the mean is 780.
    let absent = [(0, 16), (1, 29), (2, 29), (3, 30)].into_iter().flat_map(|(site, count)| vec![site; count]);
    let items = absent.map(|absent| item(10, &Vec::from_iter((0..4).filter(|site| *site != absent))));
    assert!(placed(&sites, items.collect()).0[0] <= 800);
}

#[test]
fn a_full_member_gives_one_of_its_large_shards_away_though_the_weights_are_even() {
    let capped = |index: usize| Site { volume_size: 60 * MIB, ..site(index.min(2), index as u32, 1 << 20) };
    let mut sites = Vec::from_iter((0..5).map(capped));
    sites[..2].iter_mut().for_each(|site| site.volume_size *= 10);
    let shard = |mebibytes, third| Item { base_weight: MIB, ..item(mebibytes, &[0, 1, third]) };
    let mut items = vec![shard(27, 2), shard(27, 2), shard(27, 3)];
    items.extend((0..61).map(|index| shard(0, if index < 17 { 3 } else { 4 })));
    for _ in 0..3 {
        assert_eq!(placed(&sites, items.clone()).0[2..], [27; 3]);
        for (index, home) in place(&sites, items.clone(), GOALS).into_iter().enumerate() {
            items[index].slots = item(0, &home).slots;
        }
    }
}

/// How often each shard is weighed in a plan that takes it from the first `before` members to those of `after`.
fn weighings_of_a_change(before: usize, after: &[usize], shards: u64, needs_repair: bool) -> u64 {
    let site = |index: usize| site(index % 5, index as u32, 1 << 24);
    let shard = |shard| Item { bytes: 14_000 + crate::scramble(0, shard) % 9000, ..item(0, &[]) };
    let mut items = Vec::from_iter((0..shards).map(shard));
    let homes = place(&Vec::from_iter((0..before).map(site)), items.clone(), GOALS);
    for (item, home) in items.iter_mut().zip(homes) {
        item.home = home.iter().filter_map(|site| after.binary_search(site).ok()).collect();
        item.slots = item.home.iter().map(|&site| Slot { site, tie: Tie::Held }).collect();
        item.needs_repair = needs_repair && item.vacancies() > 0;
        item.live_zones =
            home.iter().filter(|it| !needs_repair || after.contains(it)).map(|it| it % 5).collect();
        item.origin = home.iter().fold(0, |sum, site| sum ^ crate::scramble(0, *site as u64));
    }
    WEIGHINGS.set(0);
    place(&Vec::from_iter(after.iter().copied().map(site)), items, GOALS);
    WEIGHINGS.get() / shards
}

#[test]
fn a_plan_takes_no_more_work_for_each_shard_if_there_are_thousands() {
    let first = |count: usize| Vec::from_iter(0..count);
    let mut changes = vec![(15, first(6)), (15, first(9)), (15, first(14)), (6, first(15)), (15, first(16))];
    changes.push((15, vec![0, 1, 5, 7, 8, 14]));
    changes.push((90, first(54)));
    let mut slow = Vec::new();
    for (before, after) in changes {
        for needs_repair in [false, true] {
            let [few, many] = [1024, 16384].map(|it| weighings_of_a_change(before, &after, it, needs_repair));
            slow.extend(
                (many > 3 * few).then(|| format!("{before} to {after:?}, {needs_repair}: {few}, {many}")),
            );
        }
    }
    assert!(slow.is_empty(), "{slow:#?}");
}

/// By the rule of the operator's forecast.
fn is_admitted(sites: &[Site], items: &[Item]) -> bool {
    let sizes = items.iter().map(|item| item.bytes);
    let data: u64 = sizes.clone().sum();
    let grain = Grain { mean: data / items.len() as u64, largest: sizes.max().unwrap() };
    let holder = |&Site { zone, volume_size, .. }: &Site| {
        let limit = Limit::Admit.of(volume_size).min(grain.fills(Limit::Move.of(volume_size)));
        Holder { zone, disk: 0, weight: 1, limit }
    };
    let holders = Vec::from_iter(sites.iter().map(holder));
    spread(&holders, &[u64::MAX], &[data; 5], 3 * data).iter().sum::<u64>() >= 3 * data - 3 * data / 1000
}

#[test]
fn every_shrink_that_is_admitted_finds_room_for_every_shard() {
    let (mut admitted, mut stuck) = (0, Vec::new());
    for seed in 0..3000 {
        let random = |salt: u64, below: u64| crate::scramble(seed, salt) % below;
        let before = Vec::from_iter((0..5 + 5 * random(0, 5) as usize).map(|it| site(it % 5, 0, 1 << 30)));
        let shards = [before.len() as u64, 64, 128, 256][random(1, 4) as usize];
        let unevenness = [1, 100, 300, 1000][random(2, 4) as usize];
        let sized = |shard| Item { bytes: (1000 + random(100 + shard, unevenness)) << 10, ..item(0, &[]) };
        let mut items = Vec::from_iter((0..shards).map(sized));
        let kept = Vec::from_iter((0..before.len()).filter(|&site| random(1000 + site as u64, 5) < 3));
        for (item, home) in std::iter::zip(0.., place(&before, items.clone(), GOALS)) {
            let staying = home.iter().filter_map(|site| kept.binary_search(site).ok());
            items[item].slots = staying.map(|site| Slot { site, tie: Tie::Held }).collect();
        }
        let after = |volume_size| Vec::from_iter(kept.iter().map(|&it| Site { volume_size, ..before[it] }));
        let mut sizes = std::iter::successors(Some(MIB), |size| Some(size + size / 100)).take(700);
        // The smallest volumes with which it is admitted, and some a little larger.
        let Some(least) = sizes.find(|&size| is_admitted(&after(size), &items)) else { continue };
        let sites = after(least + least * random(3, 4) / 100);
        admitted += 1;
        let homes = place(&sites, items.clone(), GOALS);
        // A receiver's own sizes differ a little, so small shards must leave it a margin.
        let is_at_the_brim = |site: usize| {
            let own = || items.iter().zip(&homes).filter(|(_, home)| home.contains(&site));
            own().count() > 50
                && own().any(|(item, _)| item.tie_to(site).is_none())
                && own().map(|(item, _)| item.bytes).sum::<u64>() > sites[site].volume_size * 84 / 100
        };
        if homes.iter().any(|home| home.len() < COPIES) || (0..sites.len()).any(is_at_the_brim) {
            stuck.push((seed, shards, unevenness, sites.len()));
        }
    }
    assert_eq!(stuck, []);
    assert!(admitted > 2500);
}

/// Run with `--release --ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn time_to_plan() {
    for (before, after) in [(5, 10), (90, 54), (54, 90), (1000, 600), (600, 1000)] {
        for shards in [1024, 4096, 16384] {
            let sites =
                |count: usize| Vec::from_iter((0..count).map(|index| site(index % 5, index as u32, 1 << 24)));
            let size = |shard: u64| 100 + crate::scramble(0, shard) % 20;
            let homes =
                place(&sites(before), (0..shards).map(|shard| item(size(shard), &[])).collect(), GOALS);
            let staying = |home: &[usize]| Vec::from_iter(home.iter().copied().filter(|site| *site < after));
            let items = (0..).zip(homes).map(|(shard, home)| item(size(shard), &staying(&home))).collect();
            let began = std::time::Instant::now();
            place(&sites(after), items, GOALS);
            println!("{before} to {after} members, {shards} shards: {:.1?}", began.elapsed());
        }
    }
}

#[test]
fn a_growth_copies_nothing_to_members_that_give_data_away() {
    let sites = Vec::from_iter((0..10).map(|index| site(index % 5, 0, 60_000)));
    let mut wasted = Vec::new();
    for seed in 0..1000 {
        // Five shards that were each split in eight, with sizes that their members only estimate.
        let items = Vec::from_iter((0..40).map(|shard| Item {
            bytes: (4600 + crate::scramble(seed, shard % 5) % 600 + crate::scramble(seed, 9 + shard) % 400)
                << 10,
            base_weight: EMPTY_CLUSTER_WEIGHT / 40,
            ..item(0, &[0, 1, 2].map(|offset| (shard as usize + offset) % 5))
        }));
        let homes = place(&sites, items.clone(), GOALS);
        let is_new = |(item, home): (&Item, &Vec<usize>)| {
            home.iter().any(|&site| site < 5 && item.tie_to(site).is_none())
        };
        wasted.extend(items.iter().zip(&homes).any(is_new).then_some(seed));
        assert!(
            (0..10).all(|site| (10..=14).contains(&homes.iter().filter(|it| it.contains(&site)).count()))
        );
    }
    assert_eq!(wasted, [0u64; 0]);
}

fn even_cluster(members: usize, zones: usize, shards: usize) -> (Vec<Site>, Vec<Vec<usize>>) {
    let sites = Vec::from_iter((0..members).map(|index| site(index % zones, index as u32, 1 << 30)));
    let goals = Goals { scatter_width: crate::Settings::default().scatter_width, ..GOALS };
    let homes = place(&sites, vec![item(10, &[]); shards], goals);
    (sites, homes)
}

#[test]
fn a_dead_members_repairs_go_to_many_members_though_an_empty_one_has_taken_its_place() {
    for (zones, most) in [(5, 10), (3, 36)] {
        let (sites, homes) = even_cluster(15, zones, 480);
        let without_the_first = |home: &Vec<usize>| {
            let left = Vec::from_iter(home.iter().copied().filter(|site| *site != 0));
            let live_zones = left.iter().map(|site| sites[*site].zone).collect();
            Item { needs_repair: left.len() < COPIES, live_zones, ..item(10, &left) }
        };
        let items = Vec::from_iter(homes.iter().map(without_the_first));
        let mut repairs = vec![0; sites.len()];
        for (item, home) in items.iter().zip(place(&sites, items.clone(), GOALS)) {
            let added = home.into_iter().filter(|site| item.needs_repair && item.tie_to(*site).is_none());
            added.for_each(|site| repairs[site] += 1);
        }
        assert!(repairs.iter().all(|count| *count <= most), "{repairs:?}");
        let repaired = super::place(&sites, items, GOALS);
        assert!(repaired.awaits_repairs);
        let (bytes, _) = placed(&sites, repaired.homes.iter().map(|home| item(10, home)).collect());
        assert!(bytes.iter().all(|bytes| bytes.abs_diff(960) <= 100), "{bytes:?}");
    }
}

#[test]
fn primaries_share_skewed_requests_evenly_and_then_stay() {
    use rand::{Rng, SeedableRng};
    for (members, shards) in [(5, 64), (15, 64), (15, 256), (54, 512), (90, 1024)] {
        let (mut worst_before, mut worst, mut moved) = (0.0f64, 0.0f64, 0);
        for seed in 0..20 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let (sites, by_count) = even_cluster(members, 5, shards);
            // Keys with a Zipf exponent of 1.
            let mut rates = vec![0.0; shards];
            (1..100_000).for_each(|rank| rates[random.random_range(0..shards)] += 1e5 / f64::from(rank));
            let mut weigh = |homes: &[Vec<usize>]| {
                let counted = |(home, rate): (&Vec<usize>, &f64)| {
                    let requests = (rate + random.random_range(-1.7..1.7) * rate.sqrt()) as u64;
                    Item { requests, incumbents: vec![home[0]], ..item(10, home) }
                };
                primaries::choose(&sites, &Vec::from_iter(homes.iter().zip(&rates).map(counted)))
            };
            let least = rates.iter().copied().fold(rates.iter().sum::<f64>() / members as f64, f64::max);
            let busiest = |homes: &[Vec<usize>]| {
                let mut loads = vec![0.0; members];
                homes.iter().zip(&rates).for_each(|(home, rate)| loads[home[0]] += rate);
                loads.into_iter().fold(0.0, f64::max) / least
            };
            let weighed = weigh(&by_count);
            (worst_before, worst) = (worst_before.max(busiest(&by_count)), worst.max(busiest(&weighed)));
            // Later counts may show a few more moves to be worth making, but none to be worth undoing.
            let (mut before, mut now) = (weighed.clone(), weigh(&weighed));
            for _ in 0..5 {
                let next = weigh(&now);
                moved += (0..shards)
                    .filter(|&it| next[it][0] == before[it][0] && next[it][0] != now[it][0])
                    .count();
                (before, now) = (now, next);
            }
        }
        assert!(worst_before > 1.25 && worst < 1.25, "{members} members: {worst_before:.2}, then {worst:.2}");
        assert_eq!(moved, 0, "primaries moved back");
    }
}

#[test]
fn the_noise_in_an_even_load_leaves_the_primaries_even() {
    use rand::{Rng, SeedableRng};
    let (sites, by_count) = even_cluster(20, 5, 256);
    for requests in [600, 2000, 10_000, 100_000] {
        for seed in 0..20 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let mut items = Vec::from_iter(
                by_count.iter().map(|home| Item { incumbents: vec![home[0]], ..item(10, home) }),
            );
            (0..requests).for_each(|_| items[random.random_range(0..256)].requests += 1);
            let mut led = [0; 20];
            primaries::choose(&sites, &items).iter().for_each(|home| led[home[0]] += 1);
            assert!(led.iter().all(|led| (10..=16).contains(led)), "{requests} requests: {led:?}");
        }
    }
}

#[test]
fn a_member_beside_a_busy_gateway_leads_fewer_shards() {
    let (mut sites, by_count) = even_cluster(18, 5, 360);
    sites[0].other_requests = 12_000;
    let busy = |home: &Vec<usize>| Item { requests: 1000, incumbents: vec![home[0]], ..item(10, home) };
    let mut led = [0; 18];
    primaries::choose(&sites, &Vec::from_iter(by_count.iter().map(busy)))
        .iter()
        .for_each(|home| led[home[0]] += 1);
    assert!(led[0] <= 13 && led[1..].iter().all(|led| *led <= 25), "{led:?}");
}
