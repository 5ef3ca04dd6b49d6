//! Going back from a config that gets members killed only after a while, as a cache that outgrows its machine does.
//!
//! No trial is long enough to rule that out, and anybody can send a signal. So the config is blamed by experiment. One
//! of the members that keep being killed, the *canary*, gets the earlier config. The config is rolled back if the
//! canary then outlives its predecessors, and its kills begin again once it has the config back. What happens to
//! other members proves nothing, since they are on other machines.

use std::collections::BTreeSet;

use ebb_api::{Canary, Config, Kills, Suspicion};
use ebb_protocol::MemberId;

use crate::wait::Wait;
use crate::world::{Member, World, ids};

const SUSPICIOUS: u32 = Kills::SUSPICIOUS;
/// One canary may die of a fault of its own. If this many do, the config is cleared.
const MOST_CANARIES: usize = 2;

pub enum Next {
    /// Gives the canary this config.
    Try(Suspicion, MemberId, Config),
    Note(Option<Suspicion>),
    RollBack(Config, String),
}

/// `None` while there is only to wait.
pub fn next(world: &World) -> Option<Next> {
    let (mut suspicion, victims) = (suspicion(world), victims(world));
    let Some(earlier) = earlier_config(world) else {
        return world.state.suspicion.is_some().then_some(Next::Note(None));
    };
    let Some(canary) = suspicion.canary else {
        let member = candidate(world).filter(|_| !world.cluster.requests.paused)?;
        let longest_life = victims.iter().map(|(_, kills)| kills.longest_life).max()?;
        let kills = Kills {
            count: victims.iter().map(|(_, kills)| kills.count).max()?,
            shortest_life: longest_life - victims.iter().map(|(_, kills)| kills.spread()).max()?,
            longest_life,
        };
        suspicion.canary = Some(Canary { member, kills, is_cured: false });
        return Some(Next::Try(suspicion, member, earlier));
    };
    let Some(member) = world.staying().find(|it| it.id == canary.member && it.host_is_ready()) else {
        return Some(Next::Note(Some(Suspicion { canary: None, ..suspicion })));
    };
    let has_relapsed = victims.iter().any(|(victim, _)| victim.id == canary.member);
    if canary.is_cured && has_relapsed && spares_the_rest(world) {
        let names = world.list(victims.iter().map(|(victim, _)| victim.id));
        let canary = world.name(canary.member);
        let reason =
            format!("{names} kept being killed with the new config, and {canary} wasn't with the old one");
        return Some(Next::RollBack(earlier, reason));
    }
    let status = &member.pod?.status;
    let age = status.started_at.filter(|_| member.is_running()).map(|start| world.since(start));
    let has_lasted = |time| age >= Some(time);
    suspicion.canary = match member.assigned == earlier {
        true if status.restarts > 0 => {
            suspicion.uncured.insert(member.id);
            None
        }
        true if has_lasted(canary.kills.cure()) && !canary.is_cured => {
            Some(Canary { is_cured: true, ..canary })
        }
        false if has_lasted(canary.kills.reprieve()) || !canary.is_cured => None,
        _ => return None,
    };
    Some(Next::Note(Some(suspicion)))
}

/// Whether the member is to keep the earlier config for now.
pub fn is_held(world: &World, member: &Member) -> bool {
    let canary = suspicion(world).canary.filter(|canary| canary.member == member.id);
    canary.is_some_and(|it| !it.is_cured)
}

pub fn unmet(world: &World) -> Option<Wait> {
    let canary = suspicion(world).canary.map(|it| it.member).or_else(|| candidate(world))?;
    let members = ids(victims(world).into_iter().map(|(victim, _)| victim));
    let (name, members) = (world.name(canary), &members | &BTreeSet::from([canary]));
    Wait::about(world, members, |names| {
        format!("{names} kept being killed: {name} is to show whether the earlier config cures that")
    })
}

/// The warning for members whose kills no config explains.
pub fn warning(world: &World) -> Option<String> {
    let members = ids(world.members().filter(|it| kills(world, it).is_some_and(|it| it.count >= SUSPICIOUS)));
    let text = |names| format!("signals keep ending {names}; check the hosts' memory, and their kernel logs");
    Some(Wait::about(world, members, text)?.text)
}

/// The warning for the first kills. Until a config is suspected, nothing can tell its kills from anybody else's.
pub fn early_warning(world: &World) -> Option<String> {
    earlier_config(world)?;
    let members = ids(world.members().filter(|it| kills(world, it).is_some_and(|it| it.count < SUSPICIOUS)));
    let text = |names| {
        format!("a signal has ended {names}; after {SUSPICIOUS} in a row, the earlier config is tried")
    };
    Some(Wait::about(world, members, text)?.text)
}

fn suspicion(world: &World) -> Suspicion {
    let config = world.cluster.spec.config;
    let noted = world.state.suspicion.clone().filter(|it| it.config == config);
    noted.unwrap_or(Suspicion { config, canary: None, uncured: BTreeSet::new() })
}

/// The config to go back to, once the spec's is settled. Until then, its trial judges it.
fn earlier_config(world: &World) -> Option<Config> {
    world.state.previous_config.filter(|_| world.state.settled_config == Some(world.cluster.spec.config))
}

fn candidate(world: &World) -> Option<MemberId> {
    let Suspicion { uncured, .. } = suspicion(world);
    earlier_config(world).filter(|_| uncured.len() < MOST_CANARIES)?;
    victims(world).into_iter().map(|(victim, _)| victim.id).find(|id| !uncured.contains(id))
}

/// The member's recent kills, unless its present process has outlived them.
fn kills(world: &World, member: &Member) -> Option<Kills> {
    let status = &member.pod?.status;
    let since = world.since(status.last_exit.as_ref()?.at);
    status.kills.filter(|kills| since < kills.reprieve() && member.host_is_ready())
}

fn victims<'w, 'a>(world: &'w World<'a>) -> Vec<(&'w Member<'a>, Kills)> {
    let with_it = world.staying().filter(|member| member.assigned == world.cluster.spec.config);
    with_it.filter_map(|it| Some((it, kills(world, it).filter(|kills| kills.count >= SUSPICIOUS)?))).collect()
}

/// Kills that meet members with another config too, or meet some only now and then, have another cause.
fn spares_the_rest(world: &World) -> bool {
    let victims = ids(victims(world).into_iter().map(|(victim, _)| victim));
    world.staying().all(|member| victims.contains(&member.id) || kills(world, member).is_none())
}
