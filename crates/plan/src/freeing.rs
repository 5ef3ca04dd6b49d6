//! Which hosts a shrink of several clusters should empty.
//!
//! A host can be emptied if every cluster on it can do without its members there, and needs no new one for that. Finding
//! the most such hosts is a packing problem. Those with the fewest members are taken first, which is exact where hosts
//! are alike. Among equals, [`whole_sets`] chooses for all the clusters together.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Objects, Resize, Snapshot};
use ebb_protocol::admin::Observation;
use jiff::Timestamp;

use crate::admission::rounding;
use crate::membership::{has_clients, stayers, stayers_by_zone};
use crate::whole_sets::{self, Merits, Node};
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
    let mut hosts = candidates(objects, &worlds);
    let first = take_in_order(&worlds, &hosts, joiners);
    let preferred = with_whole_sets(&worlds, &hosts, &first);
    hosts.sort_by_key(|(host, _)| !preferred.contains(host));
    let second = take_in_order(&worlds, &hosts, joiners);
    if second.len() >= first.len() { second } else { first }.into_iter().map(String::from).collect()
}

/// Each host that can be emptied with no need for more `joiners` than there is anyway.
fn take_in_order<'a>(
    worlds: &[World],
    hosts: &[(&'a str, Tenants)],
    joiners: impl Fn(usize, &ZoneCounts) -> u32,
) -> Vec<&'a str> {
    let mut kept = Vec::from_iter(worlds.iter().map(stayers_by_zone));
    let (mut chosen, mut in_zone) = (Vec::new(), BTreeMap::<&str, u32>::new());
    for &(host, ref tenants) in hosts {
        let (zone, mut without) = (tenants[0].1.zone(), BTreeMap::<usize, ZoneCounts>::new());
        for &(cluster, _) in tenants {
            let left = without.entry(cluster).or_insert_with(|| kept[cluster].clone());
            left.entry(zone.into()).and_modify(|count| *count -= 1);
        }
        if without.iter().all(|(&cluster, left)| joiners(cluster, left) <= joiners(cluster, &kept[cluster])) {
            without.into_iter().for_each(|(cluster, left)| kept[cluster] = left);
            chosen.push((*in_zone.entry(zone).and_modify(|count| *count += 1).or_default(), host));
        }
    }
    chosen.sort_by_key(|(turn, _)| *turn);
    chosen.into_iter().map(|(_, host)| host).collect()
}

/// Swaps hosts of `chosen` for their equals in the same zones, so that the fewest replica sets are cut.
fn with_whole_sets<'a>(
    worlds: &[World<'a>],
    hosts: &[(&'a str, Tenants)],
    chosen: &[&str],
) -> BTreeSet<&'a str> {
    let staying = BTreeSet::from_iter(worlds.iter().flat_map(stayers).map(|it| it.volume.host.as_str()));
    let mut nodes = BTreeMap::new();
    for member in worlds.iter().flat_map(World::members) {
        let (name, host) = (member.volume.host.as_str(), nodes.len());
        let leaves = !staying.contains(name) || chosen.contains(&name);
        nodes.entry(name).or_insert(Node {
            zone: 0,
            host,
            leaves,
            is_free: false,
            merits: Merits::default(),
        });
    }
    // Hosts that differ in what it takes to empty them are kept apart, as zones are.
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    hosts.iter().for_each(|it| kinds.entry((it.1[0].1.zone(), cost_to_empty(&it.1))).or_default().push(it));
    let voters = Vec::from_iter(worlds.iter().map(World::voters));
    for (zone, mut alike) in kinds.into_values().enumerate() {
        alike.sort_by_key(|(_, tenants)| tenants.iter().map(|(_, member)| member.id).min());
        let staying = alike.iter().filter(|(host, _)| !chosen.contains(host)).count();
        for (age, (host, tenants)) in alike.into_iter().enumerate() {
            let merits = Merits {
                has_clients: tenants.iter().any(|(cluster, member)| has_clients(&worlds[*cluster], member)),
                is_senior: age < staying,
                votes: tenants.iter().any(|(cluster, member)| voters[*cluster].contains(&member.id)),
                ..Merits::default()
            };
            nodes.entry(host).and_modify(|node| *node = Node { zone, is_free: true, merits, ..*node });
        }
    }
    let (names, nodes): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
    let index =
        |member: &Member| names.binary_search(&member.volume.host.as_str()).expect("every host has a node");
    let shards = worlds
        .iter()
        .flat_map(whole_sets::shards)
        .map(|(set, bytes)| (set.into_iter().map(index).collect(), bytes));
    names
        .iter()
        .zip(whole_sets::choose(&nodes, shards))
        .filter(|(_, leaves)| *leaves)
        .map(|(name, _)| *name)
        .collect()
}

/// Small disks go before large ones, whose room is needed.
fn cost_to_empty(tenants: &Tenants) -> (usize, Option<u32>) {
    let disk = tenants[0].1.host.and_then(|host| host.disk.as_ref());
    // In steps of about 9%, so that disks of one model count as alike.
    (tenants.len(), disk.map(|disk| (8.0 * (disk.space.size as f64).log2()) as u32))
}

/// Members, each with the index of its cluster.
type Tenants<'w, 'a> = Vec<(usize, &'w Member<'a>)>;

/// The hosts that only these clusters use, the cheapest to empty first.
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
        // Clients are sent to the hosts of the oldest members.
        (cost_to_empty(tenants), seats, Reverse(tenants.iter().map(|(_, member)| member.id).min()))
    });
    hosts
}
