//! Decides where every shard should live. A pure function of sizes and of who holds what.
//!
//! Each site gets a quota. Vacant replicas are filled first, since those bytes must move anyway, and
//! a replica that is already in place moves only when a site is far from its quota. Shards that share
//! their replicas are placed together, which keeps each member's set of peers small.

mod fill;
mod hand_over;
mod level;
mod primaries;
mod quota;

use ebb_protocol::COPIES;

pub(crate) use hand_over::hand_over;

/// Added to each shard's size, so that empty shards are spread by count.
const BASE_WEIGHT: u64 = 64 << 10;

/// How far past its quota a site may be filled, to keep a run of shards together.
const SLACK_PERCENT: i64 = 3;

/// A member, to placement. Sites and zones are known by their index.
#[derive(Clone, Debug)]
pub(crate) struct Site {
    pub zone: usize,
    /// The most shard bytes that it may be given.
    pub capacity: u64,
    /// Whether it may be given more than it holds.
    pub takes: bool,
}

/// A shard, to placement.
#[derive(Clone, Debug, Default)]
pub(crate) struct Item {
    pub bytes: u64,
    /// The replicas that may stay, in distinct zones.
    pub slots: Vec<Slot>,
    /// Whether it is short of live copies.
    pub needs_repair: bool,
    /// The zones of its live copies, leavers' too. A repair adds one.
    pub live_zones: Vec<usize>,
    /// The primaries that would cost no change, best first.
    pub incumbents: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot {
    pub site: usize,
    pub tie: Tie,
}

/// What it costs to change one's mind about a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tie {
    /// Nothing: no byte has moved yet.
    Planned,
    /// A copy.
    Held,
    /// A copy is under way, and is left to finish.
    Pinned,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Goals {
    /// With how many others a site should share shards.
    pub scatter_width: usize,
    /// Whether replicas that are in place may move to even out bytes.
    pub rebalance: bool,
}

/// Each shard's sites, the primary first. A shard has fewer than [`COPIES`] if no site has room.
pub(crate) fn place(sites: &[Site], items: Vec<Item>, goals: Goals) -> Vec<Vec<usize>> {
    let mut layout = Layout::new(sites, items);
    layout.fill_vacancies(goals.scatter_width);
    layout.level(Tie::Planned);
    if goals.rebalance {
        layout.level(Tie::Held);
    }
    primaries::choose(sites, &layout.items)
}

struct Layout<'a> {
    sites: &'a [Site],
    items: Vec<Item>,
    /// Each site's items.
    contents: Vec<Vec<usize>>,
    bytes: Vec<u64>,
    quota: Vec<i64>,
    /// Weight above the quota, for each site and for each zone.
    excess: Vec<i64>,
    zone_excess: Vec<i64>,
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

impl Item {
    fn weight(&self) -> i64 {
        (self.bytes + BASE_WEIGHT) as i64
    }

    fn lacks_a_zone(&self) -> bool {
        self.needs_repair && self.live_zones.len() < COPIES
    }

    fn vacancies(&self) -> usize {
        COPIES - self.slots.len()
    }

    /// Equal for shards that share their replicas.
    fn copyset(&self) -> [usize; COPIES] {
        let mut sites =
            std::array::from_fn(|index| self.slots.get(index).map_or(usize::MAX, |slot| slot.site));
        sites.sort_unstable();
        sites
    }
}

impl<'a> Layout<'a> {
    fn new(sites: &'a [Site], items: Vec<Item>) -> Self {
        let (mut contents, mut bytes) = (vec![Vec::new(); sites.len()], vec![0; sites.len()]);
        let mut load = vec![0; sites.len()];
        for (index, item) in items.iter().enumerate() {
            for slot in &item.slots {
                contents[slot.site].push(index);
                bytes[slot.site] += item.bytes;
                load[slot.site] += item.weight();
            }
        }
        let quota = quota::share_out(sites, &load, items.iter().map(Item::weight).sum());
        let excess: Vec<i64> = load.iter().zip(&quota).map(|(load, quota)| load - quota).collect();
        let zone_excess = quota::sum_by_zone(sites, |site| excess[site]);
        Self { sites, items, contents, bytes, quota, excess, zone_excess }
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
        let (item, target) = (&self.items[item], &self.sites[site]);
        let clashes =
            |slot: &Slot| Some(slot.site) != instead_of && self.sites[slot.site].zone == target.zone;
        target.takes && self.bytes[site] + item.bytes <= target.capacity && !item.slots.iter().any(clashes)
    }

    fn add(&mut self, site: usize, item: usize) {
        self.items[item].slots.push(Slot { site, tie: Tie::Planned });
        self.contents[site].push(item);
        self.bytes[site] += self.items[item].bytes;
        self.weigh(site, self.items[item].weight());
    }

    fn remove(&mut self, site: usize, item: usize) {
        self.items[item].slots.retain(|slot| slot.site != site);
        self.contents[site].retain(|other| *other != item);
        self.bytes[site] -= self.items[item].bytes;
        self.weigh(site, -self.items[item].weight());
    }

    fn weigh(&mut self, site: usize, weight: i64) {
        self.excess[site] += weight;
        self.zone_excess[self.sites[site].zone] += weight;
    }
}
