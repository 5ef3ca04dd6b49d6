//! What placement is told about the members and shards, and what it is asked to achieve.

use ebb_protocol::COPIES;
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::cost::Cost;

/// A member, to placement. Sites and zones are known by their index.
#[derive(Clone, Debug)]
pub(crate) struct Site {
    pub zone: usize,
    pub volume_size: u64,
    /// The most shard bytes that repairs may leave it with.
    pub repair_limit: u64,
    /// `None` until it has reported, and then the disk is no limit.
    pub disk: Option<DiskSpace>,
    /// Whether it may be given more than it holds.
    pub takes: bool,
    /// Its part of the work of its host's gateway, counted like [`Item::requests`].
    pub other_requests: u64,
}

/// A shard, to placement.
#[derive(Clone, Debug, Default)]
pub(crate) struct Item {
    pub bytes: u64,
    pub base_weight: u64,
    /// The count of requests, over the same recent time for every item.
    pub requests: u64,
    /// What each request costs.
    pub cost: Cost,
    /// The replicas that may stay, in distinct zones.
    pub slots: Vec<Slot>,
    /// Whether it is short of live copies.
    pub needs_repair: bool,
    /// The zones of its live copies, leavers' too.
    pub live_zones: Vec<usize>,
    /// The primaries that would cost no change, best first.
    pub incumbents: Vec<usize>,
    /// Where the last plan put it, less the members that are no sites.
    pub home: Vec<usize>,
    /// Equal for shards that the last plan put on the same members, leavers too.
    pub origin: u64,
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
    pub rebalance: Rebalance,
}

/// When replicas that are in place move to even out bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rebalance {
    Never,
    /// The members or the shards have changed.
    IfUneven,
    /// Only the shards' sizes have changed, and those rise and fall with every compaction. A layout that was even
    /// enough must stay so.
    IfFarFromEven,
}

impl Item {
    pub(super) fn weight(&self) -> i64 {
        #[cfg(test)]
        super::tests::WEIGHINGS.set(super::tests::WEIGHINGS.get() + 1);
        (self.bytes + self.base_weight) as i64
    }

    pub(super) fn sites(&self) -> impl Iterator<Item = usize> {
        self.slots.iter().map(|slot| slot.site)
    }

    pub(super) fn lacks_a_zone(&self) -> bool {
        self.needs_repair && self.live_zones.len() < COPIES
    }

    /// Whether a replica there would be one more live copy.
    pub(super) fn is_repaired_in(&self, zone: usize) -> bool {
        self.lacks_a_zone() && !self.live_zones.contains(&zone)
    }

    /// Whether it is short of copies, and just one of its replicas is to be chosen.
    pub(super) fn is_lone_repair(&self) -> bool {
        self.needs_repair && self.slots.iter().filter(|slot| slot.tie > Tie::Planned).count() == COPIES - 1
    }

    pub(super) fn has_planned_replica(&self) -> bool {
        self.slots.iter().any(|slot| slot.tie == Tie::Planned)
    }

    /// The sites that it would cost something to give up, in order.
    pub(super) fn fixed_sites(&self) -> Vec<usize> {
        let mut sites =
            Vec::from_iter(self.slots.iter().filter(|it| it.tie > Tie::Planned).map(|it| it.site));
        sites.sort_unstable();
        sites
    }

    pub(super) fn vacancies(&self) -> usize {
        COPIES - self.slots.len()
    }

    pub(super) fn tie_to(&self, site: usize) -> Option<Tie> {
        self.slots.iter().find(|slot| slot.site == site).map(|slot| slot.tie)
    }

    /// Equal for shards that share their replicas.
    pub(super) fn copyset(&self) -> [usize; COPIES] {
        let mut sites =
            std::array::from_fn(|index| self.slots.get(index).map_or(usize::MAX, |slot| slot.site));
        sites.sort_unstable();
        sites
    }
}
