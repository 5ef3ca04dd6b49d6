//! Which hosts a shrink of several clusters should empty.
//!
//! A host can be emptied if every cluster on it can do without its members there, and needs no new one for that. Finding
//! the most such hosts is a packing problem. Those with the fewest members are taken first, which is exact where hosts
//! are alike.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ebb_api::{Objects, Resize, Snapshot};
use ebb_protocol::admin::Observation;
use jiff::Timestamp;

use crate::admission::rounding;
use crate::membership::{stayers, stayers_by_zone};
use crate::world::{Member, World};
use crate::zones::ZoneCounts;

/// The zones take turns in the result, so that any first part of it is even. Room is left for admission to judge.
pub fn hosts_to_free(
    objects: &Objects,
    clusters: &[(Snapshot, Option<&Observation>)],
    resize: &Resize,
    now: Timestamp,
) -> Vec<String> {
    let worlds = Vec::from_iter(clusters.iter().map(|(snapshot, seen)| World::new(snapshot, *seen, now)));
    let size = |world: &World| resize.size().unwrap_or(world.cluster.spec.members);
    let roundings = Vec::from_iter(worlds.iter().map(|world| rounding(world, size(world))));
    let joiners = |cluster: usize, kept: &ZoneCounts| -> u32 {
        let wanted = resize.zones.clone().unwrap_or_else(|| roundings[cluster](kept));
        wanted.iter().map(|(zone, count)| count.saturating_sub(*kept.get(zone).unwrap_or(&0))).sum()
    };
    let mut kept = Vec::from_iter(worlds.iter().map(stayers_by_zone));
    let (mut chosen, mut in_zone) = (Vec::new(), BTreeMap::<&str, u32>::new());
    for (host, tenants) in candidates(objects, &worlds) {
        let (zone, mut without) = (tenants[0].1.zone(), BTreeMap::<usize, ZoneCounts>::new());
        for (cluster, _) in tenants {
            let left = without.entry(cluster).or_insert_with(|| kept[cluster].clone());
            left.entry(zone.into()).and_modify(|count| *count -= 1);
        }
        if without.iter().all(|(&cluster, left)| joiners(cluster, left) <= joiners(cluster, &kept[cluster])) {
            without.into_iter().for_each(|(cluster, left)| kept[cluster] = left);
            chosen.push((*in_zone.entry(zone).and_modify(|count| *count += 1).or_default(), host));
        }
    }
    chosen.sort_by_key(|(turn, _)| *turn);
    chosen.into_iter().map(|(_, host)| host.into()).collect()
}

/// Members, each with the index of its cluster.
type Tenants<'w, 'a> = Vec<(usize, &'w Member<'a>)>;

/// The hosts that only these clusters use, the cheapest to empty first. Small disks go before large ones, whose room is needed.
fn candidates<'w, 'a>(objects: &Objects, worlds: &'w [World<'a>]) -> Vec<(&'a str, Tenants<'w, 'a>)> {
    let mut hosts = BTreeMap::<&str, Tenants>::new();
    for (cluster, world) in worlds.iter().enumerate() {
        stayers(world)
            .for_each(|member| hosts.entry(&member.volume.host).or_default().push((cluster, member)));
    }
    for other in objects.clusters.keys().filter(|name| worlds.iter().all(|it| it.cluster.name() != *name)) {
        objects.volumes_of(other).for_each(|(_, volume)| drop(hosts.remove(volume.host.as_str())));
    }
    let (voters, mut hosts) = (Vec::from_iter(worlds.iter().map(World::voters)), Vec::from_iter(hosts));
    hosts.sort_by_cached_key(|(_, tenants)| {
        let seats = tenants.iter().filter(|(cluster, member)| voters[*cluster].contains(&member.id)).count();
        let disk = tenants[0].1.host.and_then(|host| host.disk.as_ref());
        // In steps of about 9%, so that disks of one model count as alike.
        let disk = disk.map(|disk| (8.0 * (disk.space.size as f64).log2()) as u32);
        // Clients are sent to the hosts of the oldest members.
        (tenants.len(), disk, seats, Reverse(tenants.iter().map(|(_, member)| member.id).min()))
    });
    hosts
}
