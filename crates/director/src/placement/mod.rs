//! Decides where every shard should live. A pure function of sizes and of who holds what.
//!
//! Each site gets a quota. Vacant replicas are filled first, since those bytes must move anyway, and
//! a replica that is already in place moves only when a site is far from its quota. Shards are kept on
//! few replica sets, and those in small cells, so that a shrink can take whole sets away.

mod catalog;
mod cells;
mod fill;
mod input;
mod level;
mod make_way;
mod pour;
mod primaries;
mod quota;
mod reassign;
mod regroup;
mod relief;
mod scale;
mod settle;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::capacity::{DiskSpace, Limit};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{COPIES, ShardId};

use catalog::Catalog;
pub(crate) use catalog::{Set, only_in, swapped};
pub(crate) use cells::usual_sets;
pub(crate) use input::{Goals, Item, Rebalance, Site, Slot, Tie};
pub(crate) use reassign::{Leeway, Reassignment};
pub(crate) use scale::{busy_sites, is_idle};

/// Shared out among the shards, on top of their sizes. So a cluster with little data is spread by its slots, whatever
/// sizes it reports.
const EMPTY_CLUSTER_WEIGHT: u64 = 64 << 20;

/// How far past its quota a site may be filled, to keep shards in one set.
const SLACK_PERCENT: i64 = 3;

/// What the shard weighs when empty. Its halves weigh the same together, so a split changes no site's load.
pub(crate) fn base_weight(sharding: Sharding, shard: ShardId) -> u64 {
    (EMPTY_CLUSTER_WEIGHT / sharding.first() as u64) >> sharding.depth(shard).expect("the shard exists")
}

pub(crate) struct Placed {
    /// Each shard's sites, the primary first. A shard has fewer than [`COPIES`] if no site has room.
    pub homes: Vec<Vec<usize>>,
    /// Some site is to be filled once the repairs are over, with the shards that those scatter.
    pub awaits_repairs: bool,
}

pub(crate) fn place(sites: &[Site], items: Vec<Item>, goals: Goals) -> Placed {
    let mut layout = Layout::new(sites, items);
    layout.limit = Limit::Admit;
    layout.resume(goals.rebalance);
    // Receivers go by their own sizes, which differ a little from these. So no site is filled to the brim while
    // there is room elsewhere.
    for limit in [Limit::Admit, Limit::Move] {
        layout.limit = limit;
        layout.fill(Item::is_lone_repair);
        if limit == Limit::Admit {
            layout.pour(goals.scatter_width);
        }
        layout.fill(|_| true);
        if goals.rebalance != Rebalance::Never {
            layout.make_way();
        }
    }
    layout.level_planned();
    let awaits_repairs = layout.level_held(goals.rebalance);
    Placed { homes: primaries::choose(sites, &layout.items), awaits_repairs }
}

#[derive(Clone)]
struct Layout<'a> {
    sites: &'a [Site],
    items: Vec<Item>,
    /// How full a site may get, except by repairs.
    limit: Limit,
    /// Each site's items with their weights, the lightest first.
    contents: Vec<BTreeSet<(i64, usize)>>,
    mean_weight: i64,
    catalog: Catalog,
    /// Sites that have given up a replica that was in place. A copy to one would only make up for that.
    givers: BTreeSet<usize>,
    bytes: Vec<u64>,
    /// The disks as they will be after the moves so far, and each site's index among them.
    disks: Vec<Option<DiskSpace>>,
    disk_of: Vec<usize>,
    quota: Vec<i64>,
    /// Weight above the quota, for each site and for each zone.
    excess: Vec<i64>,
    zone_excess: Vec<i64>,
    /// The repairs that each site is to receive.
    repairs: Vec<usize>,
    /// A little over an even share of those. No site gets a second such batch while another could take its first.
    repair_batch: usize,
}

/// A site's load, in percent.
struct Load {
    of_quota: i64,
    /// Against the mean of its zone.
    of_zone: i64,
}

fn percent(excess: i64, quota: i64) -> i64 {
    100 + (100.0 * excess as f64 / quota.max(1) as f64) as i64
}

impl<'a> Layout<'a> {
    fn new(sites: &'a [Site], items: Vec<Item>) -> Self {
        let (mut contents, mut bytes) = (vec![BTreeSet::new(); sites.len()], vec![0; sites.len()]);
        let (mut load, mut repairs) = (vec![0; sites.len()], vec![0; sites.len()]);
        let mut catalog = Catalog::new(sites.len());
        for (index, item) in items.iter().enumerate() {
            if item.vacancies() == 0 {
                catalog.add_shard(item.copyset());
            }
            for slot in &item.slots {
                contents[slot.site].insert((item.weight(), index));
                bytes[slot.site] += item.bytes;
                load[slot.site] += item.weight();
                repairs[slot.site] += usize::from(item.is_repaired_in(sites[slot.site].zone));
            }
        }
        // A disk is known by the first site on it.
        let mut first = BTreeMap::new();
        let disk_of = (0..sites.len())
            .map(|site| sites[site].disk.map_or(site, |it| *first.entry(it.id).or_insert(site)));
        let (disk_of, disks) = (disk_of.collect(), sites.iter().map(|site| site.disk).collect());
        let (quota, excess, zone_excess) = Default::default();
        let limit = Limit::Move;
        let short = items.iter().filter(|item| item.lacks_a_zone()).count();
        let repair_batch = 1 + short * 5 / 4 / sites.iter().filter(|site| site.takes).count().max(1);
        let one_copy: i64 = items.iter().map(Item::weight).sum();
        let mut layout = Self {
            mean_weight: (one_copy / items.len().max(1) as i64).max(1),
            givers: BTreeSet::new(),
            sites,
            items,
            limit,
            contents,
            catalog,
            bytes,
            disks,
            disk_of,
            quota,
            excess,
            zone_excess,
            repairs,
            repair_batch,
        };
        layout.quota = layout.share_out(&load, one_copy);
        layout.excess = load.iter().zip(&layout.quota).map(|(load, quota)| load - quota).collect();
        layout.zone_excess = quota::sum_by_zone(sites, |site| layout.excess[site]);
        layout
    }

    fn loads(&self) -> impl Iterator<Item = Load> {
        let zone_quota = quota::sum_by_zone(self.sites, |site| self.quota[site]);
        self.sites.iter().enumerate().map(move |(site, &Site { zone, .. })| {
            let of_quota = percent(self.excess[site], self.quota[site]);
            Load {
                of_quota,
                of_zone: 100 * of_quota / percent(self.zone_excess[zone], zone_quota[zone]).max(1),
            }
        })
    }

    fn load(&self, site: usize) -> i64 {
        self.quota[site] + self.excess[site]
    }

    /// How far over its quota the site is, halfway through taking this weight.
    fn price(&self, site: usize, weight: i64) -> f64 {
        (self.excess[site] + weight / 2) as f64 / self.quota[site].max(1) as f64
    }

    /// How much more even the sites get, for each unit of the weight that moves.
    fn gain(&self, from: Set, to: Set, weight: i64) -> f64 {
        // The margin keeps rounding in the quotas from passing for an improvement.
        let weight = weight + weight / 10 + 2;
        only_in(from, to).map(|site| self.price(site, -weight)).sum::<f64>()
            - only_in(to, from).map(|site| self.price(site, weight)).sum::<f64>()
    }

    /// The sites of the set whose copies would have to come from other zones. Repairs are quicker if they go anywhere.
    fn crossings(&self, item: &Item, set: Set) -> usize {
        let crosses =
            |site: &&usize| !item.lacks_a_zone() && !item.live_zones.contains(&self.sites[**site].zone);
        set.iter().filter(crosses).count()
    }

    /// Moves the item to the set, if that has room. Returns whether it did.
    fn try_put(&mut self, item: usize, set: Set) -> bool {
        let before = self.items[item].slots.clone();
        let given_up = || before.iter().map(|slot| slot.site).filter(|site| !set.contains(site));
        let added = || set.into_iter().filter(|site| before.iter().all(|slot| slot.site != *site));
        given_up().for_each(|site| self.remove(site, item));
        // One by one, since they may share a disk.
        let taken = added()
            .take_while(|site| self.accepts(*site, item, None).then(|| self.add(*site, item)).is_some())
            .count();
        if self.items[item].vacancies() == 0 {
            return true;
        }
        added().take(taken).for_each(|site| self.remove(site, item));
        given_up().for_each(|site| self.add(site, item));
        self.items[item].slots = before;
        false
    }

    fn can_take(&self, site: usize, item: usize) -> bool {
        self.sites[site].takes && self.has_room(site, item) && !self.givers.contains(&site)
    }

    /// Whether the site can take the item, once the replica on `instead_of` is gone.
    fn accepts(&self, site: usize, item: usize, instead_of: Option<usize>) -> bool {
        self.is_open_to(site, item, instead_of) && self.has_room(site, item)
    }

    fn is_open_to(&self, site: usize, item: usize, instead_of: Option<usize>) -> bool {
        let target = &self.sites[site];
        let clashes =
            |slot: &Slot| Some(slot.site) != instead_of && self.sites[slot.site].zone == target.zone;
        target.takes && !self.items[item].slots.iter().any(clashes)
    }

    fn has_room(&self, site: usize, item: usize) -> bool {
        let (item, target) = (&self.items[item], &self.sites[site]);
        let (of_disk, limit) = match item.needs_repair {
            true => (Limit::Repair, target.repair_limit),
            false => (self.limit, self.limit.of(target.volume_size)),
        };
        let fits = |disk: DiskSpace| item.bytes.max(1) <= disk.with_shard(item.bytes).room(of_disk);
        self.bytes[site] + item.bytes <= limit && self.disks[self.disk_of[site]].is_none_or(fits)
    }

    /// Past the limit for moves.
    fn is_tight(&self, site: usize) -> bool {
        self.bytes[site] > Limit::Move.of(self.sites[site].volume_size)
            || self.disks[self.disk_of[site]].is_some_and(|disk| disk.has_reached(Limit::Move))
    }

    fn add(&mut self, site: usize, item: usize) {
        self.items[item].slots.push(Slot { site, tie: Tie::Planned });
        if self.items[item].slots.len() == COPIES {
            self.catalog.add_shard(self.items[item].copyset());
        }
        self.contents[site].insert((self.items[item].weight(), item));
        self.weigh(site, item, 1);
    }

    fn remove(&mut self, site: usize, item: usize) {
        if self.items[item].slots.len() == COPIES {
            self.catalog.remove_shard(self.items[item].copyset());
        }
        self.items[item].slots.retain(|slot| slot.site != site);
        self.contents[site].remove(&(self.items[item].weight(), item));
        self.weigh(site, item, -1);
    }

    fn weigh(&mut self, site: usize, item: usize, sign: i64) {
        let (bytes, weight) = (sign * self.items[item].bytes as i64, sign * self.items[item].weight());
        self.bytes[site] = self.bytes[site].saturating_add_signed(bytes);
        self.disks[self.disk_of[site]].iter_mut().for_each(|disk| disk.add_shard(bytes));
        if self.items[item].is_repaired_in(self.sites[site].zone) {
            self.repairs[site] = self.repairs[site].saturating_add_signed(sign as isize);
        }
        self.excess[site] += weight;
        self.zone_excess[self.sites[site].zone] += weight;
    }
}
