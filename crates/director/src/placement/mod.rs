//! Decides where every shard should live. A pure function of sizes and of who holds what.
//!
//! Each site gets a quota. Vacant replicas are filled first, since those bytes must move anyway, and
//! a replica that is already in place moves only when a site is far from its quota. Shards that share
//! their replicas are placed together, which keeps each member's set of peers small.

mod fill;
mod input;
mod level;
mod make_way;
mod primaries;
mod quota;
mod reassign;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::ShardId;
use ebb_protocol::capacity::{DiskSpace, Limit};
use ebb_protocol::sharding::Sharding;

pub(crate) use input::{Goals, Item, Rebalance, Site, Slot, Tie};
pub(crate) use primaries::is_idle;
pub(crate) use reassign::Reassignment;

/// Shared out among the shards, on top of their sizes. So a cluster with little data is spread by its slots, whatever
/// sizes it reports.
const EMPTY_CLUSTER_WEIGHT: u64 = 64 << 20;

/// How far past its quota a site may be filled, to keep a run of shards together.
const SLACK_PERCENT: i64 = 3;

/// What the shard weighs when empty. Its halves weigh the same together, so a split changes no site's load.
pub(crate) fn base_weight(sharding: Sharding, shard: ShardId) -> u64 {
    (EMPTY_CLUSTER_WEIGHT / sharding.first() as u64) >> sharding.depth(shard).expect("the shard exists")
}

/// Each shard's sites, the primary first. A shard has fewer than [`COPIES`] if no site has room.
pub(crate) fn place(sites: &[Site], items: Vec<Item>, goals: Goals) -> Vec<Vec<usize>> {
    let mut layout = Layout::new(sites, items);
    // Receivers go by their own sizes, which differ a little from these. So no site is filled to the brim while
    // there is room elsewhere.
    for limit in [Limit::Admit, Limit::Move] {
        layout.limit = limit;
        layout.fill_vacancies(goals.scatter_width);
        if goals.rebalance != Rebalance::Never {
            layout.make_way();
        }
    }
    layout.level_planned();
    layout.level_held(goals.rebalance);
    primaries::choose(sites, &layout.items)
}

#[derive(Clone)]
struct Layout<'a> {
    sites: &'a [Site],
    items: Vec<Item>,
    /// How full a site may get, except by repairs.
    limit: Limit,
    /// Each site's items with their weights, the lightest first.
    contents: Vec<BTreeSet<(i64, usize)>>,
    bytes: Vec<u64>,
    /// As they will be after the moves so far, and each site's index among them.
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
        for (index, item) in items.iter().enumerate() {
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
        let mut layout = Self {
            sites,
            items,
            limit,
            contents,
            bytes,
            disks,
            disk_of,
            quota,
            excess,
            zone_excess,
            repairs,
            repair_batch,
        };
        layout.quota = layout.share_out(&load, layout.items.iter().map(Item::weight).sum());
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
        self.contents[site].insert((self.items[item].weight(), item));
        self.weigh(site, item, 1);
    }

    fn remove(&mut self, site: usize, item: usize) {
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
