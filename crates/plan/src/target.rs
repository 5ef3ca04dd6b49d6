//! Whether a size and layout can work at all, and if not, the nearest one that can.

use std::collections::BTreeSet;

use ebb_api::words::{bytes, list};
use ebb_api::{ClusterSpec, MOST_MEMBERS, Size};
use ebb_protocol::COPIES;

use crate::coordinators::Spread;
use crate::world::World;
use crate::zones::{self, ZoneCounts};

/// The rest of a volume is left for the log, compaction and uneven shards.
const USABLE_PERCENT: u64 = 85;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub zones: ZoneCounts,
    pub spread: Spread,
    pub volume_size: u64,
}

pub fn spread_of(spec: &ClusterSpec) -> Spread {
    Spread { coordinators: spec.coordinators as usize, zones: spec.required_coordinator_zones() as usize }
}

/// The zones that have a host which may take members.
pub fn usable_zones<'a>(world: &World<'a>) -> BTreeSet<&'a str> {
    world.snapshot.hosts.values().filter(|host| !host.is_leaving()).map(|host| host.zone.as_str()).collect()
}

impl Target {
    pub fn new(spec: &ClusterSpec, mut zones: ZoneCounts) -> Self {
        zones.retain(|_, count| *count > 0);
        Target { zones, spread: spread_of(spec), volume_size: spec.volume_size.0 }
    }

    pub fn of(world: &World) -> Self {
        Target::new(&world.cluster.spec, world.cluster.layout.zones.clone())
    }

    pub fn members(&self) -> u32 {
        self.zones.values().sum()
    }

    pub fn problem(&self, world: &World) -> Option<String> {
        let room = || self.room_problem(world, &world.cluster.layout.zones);
        self.host_problem(world).or_else(|| self.spread_problem()).or_else(room)
    }

    pub fn host_problem(&self, world: &World) -> Option<String> {
        let usable = usable_zones(world);
        let (zone, count) = self.zones.iter().find(|(zone, _)| !usable.contains(zone.as_str()))?;
        let others = if usable.is_empty() { "none".into() } else { list(usable) };
        Some(format!(
            "zone {zone} is to have {count} of the members, but would have no host that can take them \
             (zones with such hosts: {others})"
        ))
    }

    fn spread_problem(&self) -> Option<String> {
        let (members, Spread { coordinators, zones: required }) = (self.members() as usize, self.spread);
        let (spanned, names) = (self.zones.len(), list(self.zones.keys()));
        let only = format!("the members would be in only {spanned}: {names}");
        Some(if members < COPIES {
            format!("a cluster needs {COPIES} members or more, to keep {COPIES} copies in {COPIES} zones")
        } else if spanned < COPIES {
            format!("{COPIES} copies need {COPIES} zones, but {only}")
        } else if members < coordinators {
            format!(
                "{coordinators} coordinators need as many members, but there would be {members}, in zones {names}"
            )
        } else if spanned < required {
            format!("{coordinators} coordinators must span {required} zones, but {only}")
        } else if !self.spread.fits(self.zones.values().map(|&count| count as usize)) {
            let layout = zones::show(&self.zones);
            format!("with zones {layout}, one zone would hold a majority of the {coordinators} coordinators")
        } else {
            return None;
        })
    }

    /// A change that leaves members no fuller than with `present` passes, so a full cluster can still be grown.
    pub fn room_problem(&self, world: &World, present: &ZoneCounts) -> Option<String> {
        let data = world.data_bytes()?;
        let (fullest, limit) =
            (zones::fullest_member(&self.zones, data), self.volume_size / 100 * USABLE_PERCENT);
        let shrinks_volumes = self.volume_size < world.cluster.spec.volume_size.0;
        if fullest <= limit || (fullest <= zones::fullest_member(present, data) && !shrinks_volumes) {
            return None;
        }
        let (smallest, _) = self.zones.iter().min_by_key(|(_, count)| **count)?;
        Some(format!(
            "the data won't fit: with zones {}, {COPIES} copies of {} put {} on each member of zone {smallest}, \
             over {USABLE_PERCENT}% of the volumeSize of {}",
            zones::show(&self.zones),
            bytes(data),
            bytes(fullest),
            Size(self.volume_size)
        ))
    }

    /// Keeps the size if fewer coordinator zones are enough, and otherwise adds the fewest members.
    pub fn nearest(&self, world: &World) -> Option<Target> {
        let usable = usable_zones(world);
        let mut near = self.clone();
        near.zones.retain(|zone, _| usable.contains(zone.as_str()));
        near.grow_to(self.members().max(self.spread.coordinators as u32), &usable);
        while near.zones.len() < COPIES.min(usable.len()) {
            near.grow_to(near.members() + 1, &usable);
        }
        near.spread.zones = near.spread.zones.min(near.zones.len()).max(COPIES);
        while near.zones.len() >= COPIES && near.members() <= MOST_MEMBERS {
            if near.problem(world).is_none() {
                return Some(near);
            }
            near.grow_to(near.members() + 1, &BTreeSet::new());
        }
        None
    }

    /// Adds to the smallest zones. Those of `spare` are opened only as far as the coordinators need.
    fn grow_to(&mut self, members: u32, spare: &BTreeSet<&str>) {
        for _ in self.members()..members {
            let unused = spare.iter().find(|zone| !self.zones.contains_key(**zone));
            if let Some(zone) = unused.filter(|_| self.zones.len() < self.spread.zones) {
                self.zones.insert((*zone).into(), 1);
            } else if let Some(smallest) = self.zones.values_mut().min() {
                *smallest += 1;
            }
        }
    }
}
