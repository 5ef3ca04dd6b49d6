//! Which of a cluster's members should move, so that the hosts of each zone carry about as many.

use std::cmp::Reverse;

use ebb_api::Host;
use ebb_api::words::{count, list};

use crate::capacity::Disks;
use crate::membership::{Tenancy, hosts_in};
use crate::world::{Member, World};

/// Each member with the host of its successor, zone by zone. Every move brings two hosts closer together, so none is
/// ever undone by the next.
pub fn moves<'w, 'a>(world: &'w World<'a>) -> Vec<(&'w Member<'a>, &'a str)> {
    let (disks, voters, mut moves) = (Disks::new(world), world.voters(), Vec::new());
    for zone in world.cluster.layout.zones.keys() {
        let mut members = Vec::from_iter(world.staying().filter(|member| member.zone() == zone));
        let mut tenancy = Tenancy::new(world, &disks, &members);
        members.retain(|member| member.host_is_ready() && !member.in_maintenance);
        let is_open = |host: &&Host| host.ready && !host.in_maintenance(world.now);
        let mut hosts =
            Vec::from_iter(hosts_in(world, zone).filter(is_open).map(|it| it.metadata.name.as_str()));
        while let Some(&to) = hosts.iter().min_by_key(|host| tenancy.members(host)) {
            let is_crowded =
                |member: &&Member| tenancy.members(&member.volume.host) > tenancy.members(to) + 1;
            let mut crowded = members.iter().copied().filter(is_crowded).peekable();
            if crowded.peek().is_none() {
                break;
            }
            let mover = crowded.filter(|it| tenancy.is_no_worse(&it.volume.host, to)).max_by_key(|it| {
                (tenancy.members(&it.volume.host), !voters.contains(&it.id), Reverse(it.bytes()), it.id)
            });
            let Some(mover) = mover else {
                hosts.retain(|host| *host != to);
                continue;
            };
            members.retain(|member| member.id != mover.id);
            tenancy.change(&mover.volume.host, -1);
            tenancy.change(to, 1);
            moves.push((mover, to));
        }
    }
    moves
}

pub fn warning(world: &World) -> Option<String> {
    let moves = Some(moves(world)).filter(|moves| !moves.is_empty() && world.snapshot.turn.is_none())?;
    let hosts = list(std::collections::BTreeSet::from_iter(moves.iter().map(|(_, host)| host)));
    let (name, members) = (world.cluster.name(), count(moves.len(), "member"));
    Some(format!(
        "its hosts are unevenly used; `ebb rebalance {name}` would move {members} to {hosts}, unless you retire those"
    ))
}
