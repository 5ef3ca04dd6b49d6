//! What a cluster's status says of the gateways that serve it.

use std::time::Duration;

use ebb_api::Host;
use ebb_api::words::list;

use crate::waits::Wait;
use crate::world::World;

/// A gateway whose agent is silent, and which has not finished a hand-over after this long, went down with its host.
const LONGEST_HAND_OVER: Duration = Duration::from_secs(15);

/// Retired hosts at which a write can still start. One that is down would hold the cluster up for ever, so it is only
/// warned of.
pub fn unsealed(world: &World) -> Option<Wait> {
    let hosts = hosts_where(world, |host| is_unsealed(host) && is_up(world, host))?;
    Some(Wait::on(format!("the gateways of {} to hand their clients over", list(hosts))))
}

pub fn warnings(world: &World) -> impl Iterator<Item = String> {
    let name = world.cluster.name();
    let is_used = |host: &Host| world.members().any(|member| member.volume.host == host.metadata.name);
    let has_clients = |host: &Host| host.gateway.clients_of(name) > Some(0);
    let emptied =
        hosts_where(world, |it| it.ready && it.gateway.seal.is_none() && has_clients(it) && !is_used(it));
    let silent = hosts_where(world, |host| is_unsealed(host) && !is_up(world, host));
    let overdue = hosts_where(world, |host| {
        host.ready && host.gateway.seal.is_some() && !host.is_leaving() && !host.in_maintenance(world.now)
    });
    let warnings = [
        emptied.map(|hosts| {
            format!(
                "clients still use hosts that have no member left; move them with `ebb rebalance {name}`, or with \
                 `ebb retire {}` before you switch those off",
                hosts.join(" ")
            )
        }),
        silent.map(|hosts| {
            format!("retired hosts are out of touch, so their gateways can't be sealed: {}", list(hosts))
        }),
        overdue.map(|hosts| {
            format!(
                "a maintenance has run out, and its hosts take no clients until they restart or you run \
                 `ebb maintenance {} --for 0s`",
                hosts.join(" ")
            )
        }),
    ];
    warnings.into_iter().flatten()
}

/// Of those whose gateways serve the cluster. `None` if there are none.
fn hosts_where<'a>(world: &World<'a>, holds: impl Fn(&Host) -> bool) -> Option<Vec<&'a str>> {
    let serves = |host: &Host| host.gateway.clients_of(world.cluster.name()).is_some();
    let hosts = world.snapshot.hosts.iter().filter(|(_, host)| serves(host) && holds(host));
    Some(Vec::from_iter(hosts.map(|(name, _)| name.as_str()))).filter(|hosts| !hosts.is_empty())
}

fn is_unsealed(host: &Host) -> bool {
    host.retiring && !host.is_gone() && !host.gateway.is_sealed()
}

fn is_up(world: &World, host: &Host) -> bool {
    let is_recent = host.gateway.seal.is_some_and(|seal| world.since(seal.since) < LONGEST_HAND_OVER);
    host.ready || host.gateway.has_heard_of_seal() && is_recent
}
