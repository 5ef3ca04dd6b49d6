//! Everything that stands between a cluster and its spec, in words. `converged` means that there is nothing.

use std::collections::BTreeSet;

use ebb_api::Stage;
use ebb_api::words::{bytes, count};
use ebb_protocol::COPIES;
use ebb_protocol::admin::{Observation, Standing};

use crate::membership::Membership;
use crate::wait::Wait;
use crate::world::{Member, World, ids};
use crate::{blockers, disks, quorum, rollout};

/// What the spec asks for and the cluster doesn't have.
pub fn unmet(world: &World, plan: &Membership) -> Vec<Wait> {
    if world.cluster.requests.deleted {
        return vec![
            Wait::on("the cluster is deleted, and its volumes are kept").helped_by("ebb apply -f FILE"),
        ];
    }
    let mut waits = Vec::new();
    match world.observation {
        Some(seen) => {
            waits.extend(crate::comparisons::mismatch(world, seen));
            waits.extend(roster(world, plan));
            waits.extend(removals(world, seen, plan));
            waits.extend(shards(seen));
            waits.extend(crate::shards::unmet(world, seen));
            waits.extend(coordinators(world, seen, plan));
            waits.extend(config(world));
            let restore = world.cluster.requests.restore.as_ref();
            waits.extend(restore.map(|it| Wait::on(format!("the data to be loaded from {}", it.from))));
            let window = world.cluster.spec.once_window();
            if restore.is_none() && seen.once_window != Some(window.0) {
                let is_shorter = seen.once_window > Some(window.0);
                let cost = if is_shorter { ", which is shorter and drops tokens" } else { "" };
                waits.push(Wait::on(format!(
                    "the coordinators to take the spec's onceWindow of {window}{cost}"
                )));
            }
        }
        // Why they are silent is for the judgement to say.
        None if world.state.initialised => {}
        None => waits.push(Wait::on(plan.obstacle.as_deref().unwrap_or("the first members to start"))),
    }
    waits.extend(blockers::down_members(world));
    if waits.is_empty() && world.observation.is_some() {
        return waits;
    }
    waits.extend(blockers::reported(world));
    if world.cluster.requests.paused {
        waits.insert(0, blockers::pause(world));
    }
    waits
}

fn roster(world: &World, plan: &Membership) -> Vec<Wait> {
    let name = world.cluster.name();
    let mut waits = Vec::new();
    if let Some(obstacle) = &plan.obstacle {
        let help =
            plan.lacks_a_host.as_deref().map_or_else(|| format!("ebb cancel {name}"), disks::add_a_host);
        waits.push(Wait::on(format!("the change can't start: {obstacle}")).helped_by(help));
    }
    let leavers = plan.leavers.keys().copied().collect();
    waits.extend(Wait::about(world, leavers, |names| format!("{names} to be marked for removal")));
    waits.extend(Wait::about(world, plan.recalled.clone(), |names| {
        format!("the removal of {names} to be cancelled")
    }));
    if !plan.joiners.is_empty() {
        waits.push(Wait::on(format!("{} to be created", count(plan.joiners.len(), "member"))));
    }
    let strays = world.strays.iter().filter(|stray| stray.standing != Standing::Retired);
    let strays = strays.map(|stray| stray.spec.id).collect();
    waits.extend(Wait::about(world, strays, |names| format!("the hosts of {names} to report their volumes")));

    let as_specified = crate::zones::tally(world.staying().map(Member::zone)) == world.cluster.layout.zones
        && !world
            .staying()
            .any(|member| member.host_is_leaving() || world.cluster.requests.replace.contains(&member.id));
    if plan.is_empty() && !as_specified && world.cluster.requests.adopted {
        let text = "the cluster was rebuilt from its volumes, and gains or loses no member until its spec is applied";
        waits.push(Wait::on(text).helped_by("ebb apply -f FILE"));
    }
    waits
}

fn removals(world: &World, seen: &Observation, plan: &Membership) -> Vec<Wait> {
    let at = |stages: &[Stage]| {
        ids(world
            .members()
            .filter(|member| !plan.keeps(member) && member.stage.is_some_and(|at| stages.contains(&at))))
    };
    let left = bytes(seen.bytes_left);
    let short = seen.shards.total.saturating_sub(seen.shards.fully_replicated);
    let comparing = world.blockages().filter(|it| it.kind == ebb_protocol::admin::Hindrance::Comparing);
    let comparing: usize = comparing.map(|it| it.shards.len()).sum();
    let proof = Wait::about(world, at(&[Stage::Drained, Stage::Verified]), |names| match short {
        0 if comparing > 0 => format!(
            "a fresh proof that the data of {names} is safe elsewhere, once the replicas of {} have been compared",
            count(comparing, "shard")
        ),
        0 if seen.read_back.bytes > 0 => format!(
            "a fresh proof that the data of {names} is safe elsewhere, with {} still to read back",
            bytes(seen.read_back.bytes)
        ),
        0 => format!("a fresh proof that the data of {names} is safe elsewhere"),
        _ => format!(
            "the removal of {names} waits for a proof, which needs {COPIES} full live replicas: {} short of that",
            count(short, "shard")
        ),
    });
    let can_remove = |host: &ebb_api::Host| host.ready && !host.forgotten && host.fault().is_none();
    let on_a_ready_host = |host| world.snapshot.hosts.get(host).is_some_and(can_remove);
    let folders = world.snapshot.tombstones.iter().filter(|gone| on_a_ready_host(&gone.host));
    let (late, folders): (Vec<_>, Vec<_>) = folders.partition(|gone| gone.needs_proof);
    let waits = [
        Wait::about(world, at(&[Stage::Marked]), |names| format!("{names} to be excluded")),
        Wait::about(world, at(&[Stage::Excluded]), |names| format!("{names} to drain ({left} left)")),
        disks::held_removals(world, plan)
            .or_else(|| crate::maintenance::held_removals(world))
            .or_else(|| crate::gateways::held_removals(world))
            .or_else(|| crate::limits::hold(world)?.wait(world))
            .or_else(|| proof.map(|wait| blockers::unprovable(world, wait))),
        Wait::about(world, late.iter().map(|gone| gone.member).collect(), |names| {
            format!("a new proof, without which the folders of {names} stay on their hosts")
        }),
        Wait::about(world, folders.iter().map(|gone| gone.member).collect(), |names| {
            format!("the folders of {names} to be removed")
        }),
    ];
    waits.into_iter().flatten().collect()
}

fn shards(seen: &Observation) -> Vec<Wait> {
    let total = seen.shards.total;
    if total == 0 {
        return vec![Wait::on("the shards to be created")];
    }
    let lacking = |have: usize, what: &str| {
        (have < total).then(|| Wait::on(format!("{} of {total} shards to {what}", total - have)))
    };
    let waits = [
        lacking(seen.shards.writable, "confirm that they take writes"),
        lacking(seen.shards.fully_replicated, "have 3 full live replicas"),
    ];
    waits.into_iter().flatten().collect()
}

fn coordinators(world: &World, seen: &Observation, plan: &Membership) -> Vec<Wait> {
    let (spec, voters) = (&world.cluster.spec, world.voters());
    let wanted = quorum::wanted_voters(world, plan);
    if let Some(wanted) = wanted.filter(|wanted| *wanted != voters).or_else(|| seen.quorum.target.clone()) {
        return Vec::from_iter(Wait::about(world, wanted, |names| {
            format!("the coordinators to change to {names}")
        }));
    }
    let (number, zones) = (spec.coordinators, spec.required_coordinator_zones());
    let mut waits = Vec::new();
    if !quorum::voters_meet_the_spec(world) {
        waits.push(Wait::on(format!("enough members to be up for {number} coordinators in {zones} zones")));
    }
    let voters = || world.members().filter(|member| voters.contains(&member.id));
    let has_no_heir = |member: &Member| {
        let neighbours =
            world.members().filter(|other| other.zone() == member.zone() && other.id != member.id);
        !neighbours.into_iter().any(|other| other.is_up() && plan.keeps(other))
    };
    let seats = quorum::voter_zones(world);
    let spare_zone =
        world.members().any(|other| other.is_up() && plan.keeps(other) && !seats.contains(&other.zone()));
    for member in voters().filter(|member| !member.is_up() || !plan.keeps(member)) {
        let (name, zone) = (world.name(member.id), member.zone());
        let state = if member.is_up() {
            "leaving"
        } else if member.is_running() && member.host_is_ready() {
            "not answering"
        } else {
            "down"
        };
        let wait = if has_no_heir(member) && !spare_zone {
            let has_leavers = world.members().any(|it| it.zone() == zone && it.id != member.id && it.is_up());
            let others = if has_leavers { "member that stays" } else { "other member" };
            let why = format!("no {others} is up in zone {zone}, and there is no spare zone");
            let in_zone =
                world.members().filter(|other| other.zone() == zone && !other.is_up() && plan.keeps(other));
            let away = in_zone.filter(|other| other.down_for() >= blockers::RESTART);
            let help = blockers::revive(world, &Vec::from_iter(away));
            Wait { help, ..Wait::on(format!("coordinator {name} is {state} and keeps its seat: {why}")) }
        } else {
            Wait::on(format!("coordinator {name}, which is {state}, to return or be replaced"))
        };
        waits.push(Wait { members: [member.id].into(), ..wait });
    }
    waits
}

fn config(world: &World) -> Vec<Wait> {
    let outdated = ids(world.staying().filter(|member| rollout::is_outdated(world, member)));
    let halted = if outdated.is_empty() { BTreeSet::new() } else { rollout::halted_by(world) };
    let batch = world.state.restart.as_ref().map(|batch| batch.members.clone()).unwrap_or_default();
    let resized =
        ids(world.staying().filter(|member| member.volume.size != world.cluster.spec.volume_size.0));
    // Missing copies and refused writes have waits of their own.
    let is_serving =
        world.is_whole() && world.observation.is_some_and(|it| it.shards.writable == it.shards.total);
    let held = rollout::held_by(world).filter(|_| is_serving && !outdated.is_empty()).map(|why| {
        let text =
            format!("the new config goes no further, because {why}; apply the old one, or accept that");
        Wait::on(text).helped_by(format!("ebb resume {}", world.cluster.name()))
    });
    let waits = [
        held,
        crate::canary::unmet(world),
        Wait::about(world, outdated, |names| format!("{names} to run the spec's config")),
        Wait::about(world, batch, |names| format!("the restart of {names}")),
        Wait::about(world, rollout::soaking(world), |names| {
            format!("{names} to keep running with the new config")
        }),
        Wait::about(world, halted, |names| {
            format!("{names} to start with the new config, before others get it")
        }),
        Wait::about(world, resized, |names| format!("the volumes of {names} to be resized")),
    ];
    waits.into_iter().flatten().collect()
}
