//! Whether a cluster could rebuild its third copies after it has lost a zone, and what such losses would stop.
//!
//! Only a shrink is ever refused or held for this. Every other request may be the way out of an emergency.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::words::bytes;
use ebb_api::{Headroom, Host, Rebuild, Tolerance};
use ebb_protocol::capacity::Limit;
use ebb_protocol::{COPIES, ClusterId, MemberId};

use crate::capacity::{Forecast, Goal};
use crate::membership::{Membership, is_out};
use crate::target::Target;
use crate::world::World;
use crate::zones::{self, ZoneCounts};

/// Rebuilds stop at [`Limit::Repair`]. The gap is for growth, and for the logs of a zone's stand-ins.
pub const ADMITTED: Limit = Limit::Compact;

/// The loss of the zone that the others could least afford.
pub struct WorstLoss {
    zone: String,
    /// The bytes that could not be rebuilt within the limit.
    pub shortfall: u64,
    fullness: f64,
    limit: Limit,
}

impl WorstLoss {
    /// The worst loss of a zone once the plan is carried out. `None` if the data is unmeasured, or too few zones would
    /// be left to rebuild in.
    pub fn new(world: &World, plan: &Membership, limit: Limit) -> Option<WorstLoss> {
        let forecast = world.observation.map(|_| Forecast::new(world, plan, Goal::EndsUnder(limit)))?;
        let zones = BTreeSet::from_iter(forecast.shares.iter().map(|share| share.zone));
        let neighbours = Neighbour::all(world);
        let loss = |zone: &&str| {
            let of_others = neighbours.iter().flat_map(|it| it.rebuilds(zone));
            let (shortfall, fullness) = forecast.without_zone(zone, of_others);
            WorstLoss { zone: (*zone).into(), shortfall, fullness, limit }
        };
        let losses = zones.iter().rev().filter(|_| zones.len() > COPIES).map(loss);
        losses.max_by(|a, b| a.shortfall.cmp(&b.shortfall).then(a.fullness.total_cmp(&b.fullness)))
    }

    /// The worst loss for the cluster as it is now to be.
    pub fn of(world: &World, plan: &Membership) -> Option<WorstLoss> {
        WorstLoss::new(world, plan, Limit::Repair)
    }

    pub fn problem(&self) -> Option<String> {
        (self.shortfall > 0).then(|| {
            format!(
                "if zone {} were lost, the other zones would lack {} of room to rebuild its copies within {}% of \
                 their capacity",
                self.zone,
                bytes(self.shortfall),
                self.limit as u8,
            )
        })
    }

    pub fn rebuild(&self, world: &World) -> Rebuild {
        Rebuild {
            zone: self.zone.clone(),
            fullness: self.fullness,
            fits: self.shortfall == 0,
            required: is_required(world),
        }
    }
}

/// Another cluster, which loses the zone at the same moment, and may rebuild on the same disks.
#[derive(Default)]
struct Neighbour<'a> {
    /// Its members' hosts and bytes, once its accepted change is done.
    members: Vec<(&'a Host, u64)>,
    by_zone: BTreeMap<&'a str, u64>,
}

impl<'a> Neighbour<'a> {
    fn all(world: &World<'a>) -> Vec<Neighbour<'a>> {
        let (hosts, mut all) = (&world.snapshot.hosts, BTreeMap::<ClusterId, Neighbour>::new());
        for host in hosts.values() {
            for &(cluster, _, bytes) in host.disk.iter().flat_map(|disk| &disk.held) {
                all.entry(cluster).or_default().members.push((host, bytes));
            }
        }
        all.remove(&world.cluster.id);
        for (cluster, claims) in &world.snapshot.claims_of_others {
            let claimed = claims.values().filter_map(|claim| Some((hosts.get(&claim.host)?, claim.bytes)));
            all.entry(*cluster).or_default().members = claimed.collect();
        }
        for Neighbour { members, by_zone } in all.values_mut() {
            members.iter().for_each(|(host, bytes)| *by_zone.entry(&host.zone).or_default() += bytes);
        }
        all.into_values().filter(|it| it.by_zone.len() > COPIES).collect()
    }

    /// Its other members are taken to share the zone's bytes in proportion to their own.
    fn rebuilds(&self, zone: &str) -> impl Iterator<Item = (&'a str, u64)> {
        let lost = self.by_zone.get(zone).copied().unwrap_or(0);
        let growth = lost as f64 / (self.by_zone.values().sum::<u64>() - lost).max(1) as f64;
        let left = self.members.iter().filter(move |(host, _)| host.zone != zone);
        left.map(move |(host, bytes)| (host.metadata.name.as_str(), (*bytes as f64 * growth) as u64))
    }
}

pub fn is_required(world: &World) -> bool {
    world.cluster.spec.headroom == Headroom::Zone
}

/// Whether `to` has fewer members than `from`, or smaller volumes. To empty a zone that is lost is no shrink.
pub fn is_a_shrink(world: &World, from: &Target, to: &Target) -> bool {
    let is_lost = |zone: &str| world.members().filter(|it| it.zone() == zone).all(is_out);
    let counted = from.zones.iter().filter(|(zone, _)| to.zones.contains_key(*zone) || !is_lost(zone));
    to.members() < counted.map(|(_, count)| count).sum() || to.volume_size < from.volume_size
}

/// Holds a shrink whose leavers aren't marked yet, whatever other removals are open. It was accepted while the data was
/// unmeasured, or smaller.
pub fn obstacle(world: &World, plan: &Membership) -> Option<String> {
    let origin = world.cluster.requests.origin.as_ref().filter(|_| is_required(world))?;
    let from = Target::new(&origin.spec, origin.layout.zones.clone(), BTreeSet::new());
    if !is_a_shrink(world, &from, &Target::of(world)) {
        return None;
    }
    let loss = WorstLoss::of(world, plan)?;
    let as_it_is = WorstLoss::of(world, &Membership::default()).map_or(0, |it| it.shortfall);
    let problem = loss.problem().filter(|_| loss.shortfall > as_it_is)?;
    Some(format!("the shrink would leave no headroom: {problem}; {WAIVER}"))
}

pub const WAIVER: &str = "`headroom: none` in the spec accepts that risk";

pub fn warning(world: &World, loss: Option<&WorstLoss>) -> Option<String> {
    let problem = loss.filter(|_| is_required(world))?.problem()?;
    Some(format!("the data has outgrown its headroom: {problem}; add members or disk space"))
}

/// The losses that the cluster survives as the plan leaves it, with these voters, and with every member up.
pub fn tolerance(world: &World, plan: &Membership, voters: &BTreeSet<MemberId>) -> Tolerance {
    let joiners = plan.joiners.iter().map(|new| (new.id, new.host.zone.as_str()));
    let members = world.members().map(|it| (it.id, it.zone())).chain(joiners);
    let seats = zones::tally(members.filter(|(id, _)| voters.contains(id)).map(|(_, zone)| zone));
    let data = (1..COPIES).take_while(|lost| keeps_a_majority(&seats, voters.len(), *lost)).count();
    let spare_zones = world.cluster.layout.zones.len().saturating_sub(COPIES);
    Tolerance {
        data_survives_zone_losses: data as u32,
        writes_survive_zone_losses: data.min(spare_zones) as u32,
        rebuild: WorstLoss::of(world, plan).map(|loss| loss.rebuild(world)),
    }
}

/// Whether over half of `voters` are left of those in `seats`, whichever zones are lost.
pub fn keeps_a_majority(seats: &ZoneCounts, voters: usize, lost_zones: usize) -> bool {
    let mut counts = Vec::from_iter(seats.values().map(|&count| count as usize));
    counts.sort_unstable();
    2 * counts.iter().rev().skip(lost_zones).sum::<usize>() > voters
}
