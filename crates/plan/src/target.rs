//! Whether a size and layout can work at all, and if not, the nearest one that can.

use std::collections::BTreeSet;

use ebb_api::words::{labels, list};
use ebb_api::{ClusterSpec, Headroom, MOST_MEMBERS, Size};
use ebb_protocol::capacity::Limit;
use ebb_protocol::{COPIES, MemberId};

use crate::capacity::{Forecast, Goal};
use crate::coordinators::Spread;
use crate::headroom::{self, WorstLoss};
use crate::membership::{Membership, hosts_in};
use crate::world::World;
use crate::zones::{self, ZoneCounts};

pub const ADMISSION: Goal = Goal::NoWorse(Limit::Admit);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub zones: ZoneCounts,
    pub spread: Spread,
    pub volume_size: u64,
    pub replace: BTreeSet<MemberId>,
    /// What it must leave, if it is a shrink.
    pub headroom: Headroom,
}

pub fn spread_of(spec: &ClusterSpec) -> Spread {
    Spread { coordinators: spec.coordinators as usize, zones: spec.required_coordinator_zones() as usize }
}

/// The zones that have a host which is staying. A failed disk doesn't count here, or it would change the layout.
pub fn usable_zones<'a>(world: &World<'a>) -> BTreeSet<&'a str> {
    world.selected_hosts().filter(|host| !host.is_leaving()).map(|host| host.zone.as_str()).collect()
}

/// The zones by how many members of other clusters their hosts have, on average.
pub fn emptiest_first<'z>(world: &World, zones: BTreeSet<&'z str>) -> Vec<&'z str> {
    let mut zones = Vec::from_iter(zones);
    zones.sort_by_cached_key(|zone| {
        let loads = hosts_in(world, zone).map(|host| world.snapshot.host_load.get(&host.metadata.name));
        let (hosts, members) = loads.fold((0, 0), |(hosts, sum), load| (hosts + 1, sum + load.unwrap_or(&0)));
        (1000 * members).checked_div(hosts).unwrap_or(u32::MAX)
    });
    zones
}

impl Target {
    pub fn new(spec: &ClusterSpec, mut zones: ZoneCounts, replace: BTreeSet<MemberId>) -> Self {
        zones.retain(|_, count| *count > 0);
        Target {
            zones,
            spread: spread_of(spec),
            volume_size: spec.volume_size.0,
            replace,
            headroom: spec.headroom,
        }
    }

    pub fn of(world: &World) -> Self {
        Target::new(
            &world.cluster.spec,
            world.cluster.layout.zones.clone(),
            world.cluster.requests.replace.clone(),
        )
    }

    pub fn members(&self) -> u32 {
        self.zones.values().sum()
    }

    pub fn problem(&self, world: &World) -> Option<String> {
        let problem = self.host_problem(world).or_else(|| self.disk_problem(world));
        let problem = problem.or_else(|| self.spread_problem()).or_else(|| self.room_problem(world));
        problem.or_else(|| self.headroom_problem(world))
    }

    /// A zone whose disks have all failed keeps its members, but can't get new ones.
    fn disk_problem(&self, world: &World) -> Option<String> {
        if self.moves_nothing(world) || self.zones.keys().all(|zone| hosts_in(world, zone).next().is_some()) {
            return None;
        }
        let zone = self.as_if_accepted(world, |after| Membership::plan(after).lacks_a_host)?;
        // A cancel may come after some of the zone's members have gone. `status` then asks for a host.
        if self.stays_in(world, &zone) && self.replace.is_subset(&world.cluster.requests.replace) {
            return None;
        }
        Some(format!(
            "zone {zone} would need new members, but has no staying host whose disk can be written to, and that isn't cordoned"
        ))
    }

    /// The cluster isn't yet to leave the zone's retiring hosts, and asks for no more members there than it had.
    fn stays_in(&self, world: &World, zone: &str) -> bool {
        let requests = &world.cluster.requests;
        let mut hosts = requests.stays_on.iter().filter_map(|name| world.snapshot.hosts.get(name));
        let layouts = requests.origin.iter().map(|it| &it.layout).chain([&world.cluster.layout]);
        hosts.any(|host| host.zone == zone && !host.forgotten)
            && self.zones.get(zone) <= layouts.filter_map(|it| it.zones.get(zone)).max()
    }

    pub fn host_problem(&self, world: &World) -> Option<String> {
        let usable = usable_zones(world);
        let has_a_host = |zone: &str| usable.contains(zone) || self.stays_in(world, zone);
        let (zone, count) = self.zones.iter().find(|(zone, _)| !has_a_host(zone))?;
        let others = if usable.is_empty() { "none".into() } else { list(usable) };
        let selector = Some(&world.cluster.spec.host_selector).filter(|it| !it.is_empty());
        let with = selector.map_or(String::new(), |it| format!(" with {}", labels(it)));
        Some(format!(
            "zone {zone} is to have {count} of the members, but would have no host{with} that can take them \
             (zones with such hosts: {others})"
        ))
    }

    pub fn spread_problem(&self) -> Option<String> {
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

    /// Whether it keeps the members that the cluster is to have anyway, on volumes that are no smaller.
    pub fn moves_nothing(&self, world: &World) -> bool {
        let present = Target::of(world);
        (&self.zones, &self.replace) == (&present.zones, &present.replace)
            && self.volume_size >= present.volume_size
    }

    /// A change that lacks no more room than the one under way passes, so a shrink that is stuck can be eased.
    fn room_problem(&self, world: &World) -> Option<String> {
        if self.moves_nothing(world) {
            return None;
        }
        let (shortfall, problem) =
            self.forecast(world, ADMISSION, |after, it| (it.shortfall, it.problem(after)));
        let present = Target::of(world);
        problem.filter(|_| present.members() == 0 || shortfall > present.shortfall(world, ADMISSION))
    }

    /// Why the target lacks headroom. As with room, a shrink passes if it lacks no more than the cluster does anyway.
    fn headroom_problem(&self, world: &World) -> Option<String> {
        let present = Target::of(world);
        if self.headroom == Headroom::None || !headroom::is_a_shrink(world, &present, self) {
            return None;
        }
        let loss = self.worst_loss(world)?;
        let problem = loss.problem()?;
        // The present plan already crowds in the members of any hosts that this very request retires.
        let as_it_stands = WorstLoss::new(world, &Membership::default(), headroom::ADMITTED);
        let anyway = [present.worst_loss(world), as_it_stands].map(|it| it.map_or(0, |it| it.shortfall));
        anyway.iter().any(|lacking| loss.shortfall > *lacking).then(|| {
            let zones = zones::show(&self.zones);
            format!("zones {zones} would leave no headroom: {problem} ({})", headroom::WAIVER)
        })
    }

    pub fn worst_loss(&self, world: &World) -> Option<WorstLoss> {
        self.as_if_accepted(world, |after| {
            WorstLoss::new(after, &Membership::plan(after), headroom::ADMITTED)
        })
    }

    /// Adds to the smallest zones, since the largest is the one that may be lost. Twice the members halve each one's
    /// share, and at the present size only smaller volumes make it a shrink.
    fn grown_for_headroom(self, world: &World) -> Target {
        let grown = |members: &u32| {
            let mut grown = self.clone();
            grown.grow_to(*members, &BTreeSet::new());
            grown
        };
        let most = (2 * self.members()).max(world.cluster.spec.members).min(MOST_MEMBERS);
        let sizes = Vec::from_iter(self.members()..=most);
        let too_small = sizes.partition_point(|size| grown(size).headroom_problem(world).is_some());
        grown(&(self.members() + too_small as u32))
    }

    pub fn shortfall(&self, world: &World, goal: Goal) -> u64 {
        self.forecast(world, goal, |_, forecast| forecast.shortfall)
    }

    fn forecast<T>(&self, world: &World, goal: Goal, read: impl FnOnce(&World, Forecast) -> T) -> T {
        self.as_if_accepted(world, |after| read(after, Forecast::new(after, &Membership::plan(after), goal)))
    }

    pub fn as_if_accepted<T>(&self, world: &World, read: impl FnOnce(&World) -> T) -> T {
        let mut after = world.snapshot.clone();
        let (spec, requests) = (&mut after.cluster.spec, &mut after.cluster.requests);
        (spec.members, spec.volume_size) = (self.members(), Size(self.volume_size));
        (requests.replace, requests.adopted) = (self.replace.clone(), false);
        if !self.moves_nothing(world) {
            requests.claims.clear();
        }
        after.cluster.layout.zones.clone_from(&self.zones);
        read(&World::new(&after, world.observation, world.now))
    }

    /// Adds members where they bring the most room, until the data fits.
    pub fn grown_to_fit(mut self, world: &World, goal: Goal) -> Option<Target> {
        let (mut shortfall, mut step) = (self.shortfall(world, goal), 1);
        while shortfall > 0 {
            let grown = |zone: &String| {
                let mut grown = self.clone();
                grown.zones.insert(zone.clone(), self.zones[zone] + step);
                (grown.shortfall(world, goal), self.zones[zone], grown)
            };
            let (left, _, best) =
                self.zones.keys().map(grown).min_by_key(|(left, size, _)| (*left, *size))?;
            let gain_each = shortfall.saturating_sub(left) / u64::from(step);
            // Members on disks that are full bring nothing but rounding.
            if gain_each <= shortfall / u64::from(MOST_MEMBERS) || best.members() > MOST_MEMBERS {
                return None;
            }
            // Longer steps while far off keep a large cluster's search short.
            step = (left / gain_each / 4).min((best.members() / 20).into()).max(1) as u32;
            (self, shortfall) = (best, left);
        }
        Some(self)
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
        while near.spread_problem().is_some() {
            if near.zones.len() < COPIES || near.members() >= MOST_MEMBERS {
                return None;
            }
            near.grow_to(near.members() + 1, &BTreeSet::new());
        }
        let near = near.grown_to_fit(world, ADMISSION)?.grown_for_headroom(world);
        near.problem(world).is_none().then_some(near)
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
