//! What a cluster's status says of the gateways that serve it.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::words::list;
use ebb_api::{Host, Stage};
use ebb_protocol::MemberId;

use crate::wait::Wait;
use crate::world::{World, ids};

/// A gateway that began a seal, and has not finished after this long, may have lost its disk or its host.
const LONGEST_SEAL: Duration = Duration::from_secs(8);

/// Retired hosts at which a write can still start. One that is down, or whose disk takes no seal, would hold the cluster
/// up for ever, so it is only warned of.
pub fn unsealed(world: &World) -> Option<Wait> {
    let hosts = hosts_where(world, |host| is_unsealed(host) && may_yet_seal(world, host))?;
    Some(Wait::on(format!("the gateways of {} to hand their clients over", list(hosts))))
}

/// A leaver that is up shows that its retired host is only cut off, and that its gateway may still take writes. Once the
/// leaver had gone, that host would pass for dead.
pub fn held_leavers(world: &World) -> BTreeSet<MemberId> {
    let is_cut_off = |host: &Host| {
        is_unsealed(host) && !host.ready && host.gateway.clients_of(world.cluster.name()).is_some()
    };
    ids(world
        .members()
        .filter(|it| it.stage == Some(Stage::Drained) && it.is_up() && it.host.is_some_and(is_cut_off)))
}

pub fn held_removals(world: &World) -> Option<Wait> {
    Wait::about(world, held_leavers(world), |names| {
        format!(
            "the removal of {names} waits for a seal: its host runs, but is out of touch; reconnect it or switch it off"
        )
    })
}

pub fn warnings(world: &World) -> impl Iterator<Item = String> {
    let name = world.cluster.name();
    let is_used = |host: &Host| world.members().any(|member| member.volume.host == host.metadata.name);
    let has_clients = |host: &Host| host.gateway.clients_of(name) > Some(0);
    let emptied =
        hosts_where(world, |it| it.ready && it.gateway.seal.is_none() && has_clients(it) && !is_used(it));
    let silent = hosts_where(world, |host| is_unsealed(host) && !may_yet_seal(world, host));
    let overdue = hosts_where(world, |host| host.ready && !host.is_leaving() && host.is_overdue(world.now));
    let warnings = [
        emptied.map(|hosts| {
            format!(
                "clients still use hosts that have no member left; run `ebb retire {}` before you switch those off, or \
                 `ebb rebalance {name}` if you keep them",
                hosts.join(" ")
            )
        }),
        silent.map(|hosts| {
            format!("retired hosts are out of touch or can't write, so their gateways are not sealed: {}", list(hosts))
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

/// The hosts for which `holds` is true, of those whose gateways serve the cluster. `None` if there are none.
fn hosts_where<'a>(world: &World<'a>, holds: impl Fn(&Host) -> bool) -> Option<Vec<&'a str>> {
    let serves = |host: &Host| host.gateway.clients_of(world.cluster.name()).is_some();
    let hosts = world.snapshot.hosts.iter().filter(|(_, host)| serves(host) && holds(host));
    Some(Vec::from_iter(hosts.map(|(name, _)| name.as_str()))).filter(|hosts| !hosts.is_empty())
}

fn is_unsealed(host: &Host) -> bool {
    host.retiring && !host.is_gone() && !host.gateway.is_sealed()
}

fn may_yet_seal(world: &World, host: &Host) -> bool {
    let is_recent = host.gateway.seal.is_some_and(|seal| world.since(seal.since) < LONGEST_SEAL);
    host.ready && !host.gateway.has_handed_over() || host.gateway.has_heard_of_seal() && is_recent
}
