//! The one judgement of a cluster, from which `status`, `wait`, the web page, the metrics, `kubectl` and rollouts
//! all take their verdict. No view works out a verdict of its own.
//!
//! It starts from a list of [`Wait`]s: what the spec asks for and the cluster lacks, and the faults that count even
//! when the spec is met. Each says what it harms. The cluster has converged if the list is empty, and the state and
//! the safety follow from the worst harm in it. So a new kind of trouble needs only a `Wait`, from one of [`FAULTS`]
//! or from a blockage that the coordinators report, and then shows in every view.
//!
//! What can't be seen is never called well, nor called down. The simulator checks both against the truth.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::words::{bytes, list};
use ebb_api::{Harm, Rollback, Safety, State, StepStage};
use ebb_protocol::admin::Observation;
use ebb_protocol::{COPIES, MemberId};

use crate::hindsight::Hindsight;
use crate::membership::Membership;
use crate::wait::Wait;
use crate::waits;
use crate::world::World;
use crate::{blockers, outage};

/// Troubles that keep a cluster from being called converged, though its spec is met and no operation waits for them.
const FAULTS: &[fn(&World) -> Vec<Wait>] = &[crate::disks::failed, blockers::harmful, blockers::doubts];

pub struct Judgement {
    pub state: State,
    pub safety: Safety,
    /// The most harmful first. Empty once converged.
    pub waits: Vec<Wait>,
    pub survives_zone_losses: u32,
    pub rollback: Option<Rollback>,
    pub is_creating: bool,
}

pub fn judge(world: &World, plan: &Membership, hindsight: Hindsight) -> Judgement {
    let requests = &world.cluster.requests;
    let is_down = world.observation.is_none() && outage::lacks_a_quorum(world, hindsight.leaderless);
    let waits = waits(world, plan, hindsight);
    let is_creating = world.observation.map_or(!world.state.initialised, |seen| seen.shards.total == 0);
    let generation = world.cluster.metadata.generation;
    let rollback = world.state.rollback.clone().filter(|undone| undone.to_generation == generation);

    let blockers = || waits.iter().filter(|wait| wait.help.is_some());
    let is_blocked = blockers().next().is_some();
    let refuses_writes = |seen: &Observation| {
        seen.shards.writable < seen.shards.total && blockers().any(|wait| wait.harm >= Harm::Writes)
    };
    let state = match world.observation {
        _ if requests.deleted => State::Deleted,
        _ if is_creating && !is_blocked => State::Creating,
        None if is_down && !is_creating => State::Down,
        None if !is_creating => State::Unreachable,
        Some(seen) if refuses_writes(seen) => State::RefusingWrites,
        _ if requests.paused => State::Paused,
        _ if rollback.is_some() => State::RolledBack,
        _ if is_blocked => State::Blocked,
        _ if waits.is_empty() => State::Converged,
        _ => State::Converging,
    };
    let is_unreliable = waits.iter().any(|wait| wait.harm == Harm::Data);
    let safety = match world.observation.map(|seen| &seen.shards) {
        _ if is_creating => Safety::Empty,
        None if is_down || requests.deleted => Safety::Unavailable,
        None => Safety::Unknown,
        Some(_) if hindsight.age.is_some() => Safety::Unknown,
        Some(shards) if is_unreliable || shards.by_copies[0] + shards.by_copies[1] > 0 => Safety::AtRisk,
        Some(shards) if shards.fully_replicated < shards.total => Safety::Degraded,
        Some(shards) if shards.writable < shards.total => Safety::Full,
        Some(_) if hindsight.is_unconfirmed => Safety::Unknown,
        Some(_) => Safety::Safe,
    };
    let is_certain = !is_unreliable && !hindsight.is_unconfirmed;
    let survives_zone_losses =
        world.observation.filter(|_| is_certain).map_or(0, |seen| survivable_zone_losses(world, seen));
    Judgement { state, safety, waits, survives_zone_losses, rollback, is_creating }
}

fn waits(world: &World, plan: &Membership, hindsight: Hindsight) -> Vec<Wait> {
    let mut waits = waits::unmet(world, plan);
    if world.cluster.requests.deleted {
        return waits;
    }
    if world.observation.is_none() && world.state.initialised {
        waits.insert(0, outage::explain(world, hindsight.leaderless, hindsight.recovery_loses_nothing));
    }
    for fault in FAULTS.iter().flat_map(|find| find(world)) {
        if waits.iter().all(|wait| wait.text != fault.text) {
            waits.push(fault);
        }
    }
    if !hindsight.overlooks_retiring_hosts {
        waits.extend(retiring_hosts(world));
        waits.extend(crate::gateways::unsealed(world));
    }
    if waits.is_empty() {
        waits.extend(
            (world.cluster.requests.paused && world.is_filling_newcomers()).then(|| blockers::pause(world)),
        );
        waits.extend(open_operation(world));
    }
    if !waits.is_empty() {
        waits.extend(blockers::outgrown_drain(world));
        waits.splice(..0, world.observation.and_then(|_| crate::limits::wait(world)));
        waits.splice(..0, blockers::absent_operator(world, hindsight.operator_away));
    }
    let rejoin = |host| Wait::on(format!("host {host} to rejoin, and show that the store is current"));
    waits.extend(hindsight.awaited_host.map(rejoin));
    waits.splice(..0, hindsight.age.map(old_figures));
    waits.sort_by_key(|wait| Reverse(wait.harm));
    waits
}

/// A cluster has converged only once the operator has closed the operation. Otherwise a request that follows at
/// once would join it, and `cancel` would go back too far.
fn open_operation(world: &World) -> Option<Wait> {
    let open = world.running_operation().is_some() || world.cluster.requests.origin.is_some();
    match world.observation {
        _ if world.has_new_request() => Some(Wait::on("the operator to take up the newest request")),
        Some(seen) if world.is_filling_newcomers() => Some(Wait::on(format!(
            "the new members to get their share of the data ({} left)",
            bytes(seen.bytes_left)
        ))),
        _ => open.then(|| Wait::on("the operator to close the operation")),
    }
}

fn retiring_hosts(world: &World) -> Vec<Wait> {
    let turn = world.snapshot.turn.as_ref().filter(|turn| turn.stage == StepStage::Waiting);
    let hosts = world.members().filter(|it| it.awaits_its_turn).map(|it| it.volume.host.clone());
    let (due, stranded): (BTreeSet<_>, BTreeSet<_>) =
        hosts.partition(|host| turn.is_some_and(|turn| turn.leaves.contains(host)));
    let due = turn
        .filter(|_| !due.is_empty())
        .map(|turn| Wait::on(format!("its turn in {} to leave {}", turn.rollout.name, list(&due))));
    let (stranded, unselected): (BTreeSet<_>, BTreeSet<_>) =
        stranded.into_iter().partition(|host| world.snapshot.hosts[host].retiring);
    let unselected = (!unselected.is_empty()).then(|| {
        let labels = world.cluster.spec.host_selector.iter().map(|(key, value)| format!("{key}={value}"));
        Wait::on(format!(
            "{} to match the hostSelector again, since a cancel has kept members there",
            list(&unselected)
        ))
        .helped_by(format!("ebb label {}", Vec::from_iter(unselected.into_iter().chain(labels)).join(" ")))
    });
    let stranded = (!stranded.is_empty()).then(|| {
        let (hosts, words) = (list(&stranded), Vec::from_iter(stranded).join(" "));
        // Somebody has just kept these members, so the advice doesn't remove them.
        Wait::on(format!(
            "a new request to leave {hosts} with `ebb retire`, or to keep those hosts, since its rollout or change has ended"
        ))
        .helped_by(format!("ebb retire --undo {words}"))
    });
    due.into_iter().chain(stranded).chain(unselected).collect()
}

fn old_figures(age: Duration) -> Wait {
    let seconds = age.as_secs_f64();
    Wait::on(format!("the coordinators, which are slow to answer (these figures are {seconds:.1} s old)"))
}

/// Whichever zones are lost, each shard must keep a copy and the coordinators a majority, or a person is needed.
fn survivable_zone_losses(world: &World, seen: &Observation) -> u32 {
    let fewest_copies = seen.shards.by_copies.iter().position(|&shards| shards > 0).unwrap_or(0);
    let keeps_majorities =
        |losses: &usize| seen.quorum.groups().all(|voters| keeps_a_majority(world, voters, *losses));
    (1..fewest_copies.min(COPIES)).take_while(keeps_majorities).count() as u32
}

fn keeps_a_majority(world: &World, voters: &BTreeSet<MemberId>, lost_zones: usize) -> bool {
    let up = voters.iter().filter_map(|id| world.members.get(id)).filter(|voter| voter.can_vote());
    crate::headroom::keeps_a_majority(&crate::zones::tally(up.map(|it| it.zone())), voters.len(), lost_zones)
}
