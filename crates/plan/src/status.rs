//! What `ebb status` shows.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::words::list;
use ebb_api::{Blocker, CoordinatorHealth, Load, MemberStatus, ShardCounts, Snapshot, Status, ZoneStatus};
use ebb_protocol::admin::{Hindrance, Observation};
use jiff::Timestamp;

use crate::headroom::{self, WorstLoss};
use crate::hindsight::Hindsight;
use crate::judgement::{Judgement, judge};
use crate::membership::Membership;
use crate::outage::lacks_a_quorum;
use crate::wait::Wait;
use crate::world::{Member, World};
use crate::{blockers, disks, drain, quorum};

pub fn status(snapshot: &Snapshot, observation: Option<&Observation>, now: Timestamp) -> Status {
    status_with(snapshot, observation, Hindsight::default(), now)
}

pub fn status_with(
    snapshot: &Snapshot,
    observation: Option<&Observation>,
    hindsight: Hindsight,
    now: Timestamp,
) -> Status {
    let world = World::new(snapshot, observation, now);
    if hindsight.age.is_some() && lacks_a_quorum(&world, hindsight.leaderless) {
        return status_with(snapshot, None, Hindsight { age: None, ..hindsight }, now);
    }
    let cluster = world.cluster;
    let plan = Membership::plan(&world);
    let Judgement { state, safety, waits, survives_zone_losses, rollback, is_creating } =
        judge(&world, &plan, hindsight);
    let mut warnings = warnings(&world, waits.is_empty());
    // Members that are down report no sizes, so their files would pass for other programs'.
    let worst_loss = world.staying().all(Member::is_up).then(|| WorstLoss::of(&world, &plan)).flatten();
    warnings.extend(headroom::warning(&world, worst_loss.as_ref()));
    let mut drain = drain::drain(&world, &plan, hindsight);
    let absent = blockers::absent_operator(&world, hindsight.operator_away);
    // The coordinators go on with a drain that has begun, but only the operator begins one.
    drain.eta_seconds.take_if(|_| absent.is_some() && world.has_new_request());
    warnings.extend(absent.filter(|_| waits.is_empty()).map(|absent| absent.text));
    let blocker = |wait: &Wait| Blocker {
        cause: wait.text.clone(),
        harm: wait.harm,
        members: world.names(wait.members.iter().copied()),
        shards: wait.shards.iter().map(|shard| shard.0.into()).collect(),
        help: wait.help.clone(),
    };
    // Old figures are shown because their leader has not answered, so they can't vouch for it.
    let silent = hindsight.age.and(observation).map(|seen| seen.quorum.leader);
    let is_up = |member: &Member| member.is_up() && Some(member.id) != silent;
    let members = member_rows(&world, is_up);
    let shards =
        observation.map_or(ShardCounts { total: cluster.layout.shards, ..Default::default() }, shard_counts);
    Status {
        name: cluster.name().into(),
        generation: cluster.metadata.generation,
        observed_at: now - hindsight.age.unwrap_or_default(),
        state,
        safety,
        database_up: observation.is_some(),
        converged: waits.is_empty(),
        creating: is_creating,
        clock_jump_seconds: observation.and_then(|seen| seen.clock_jump).unwrap_or(0) / 1000,
        comparison: observation.map(|seen| crate::comparisons::status(&world, seen)).unwrap_or_default(),
        paused: cluster.requests.paused,
        deleted: cluster.requests.deleted,
        blockers: waits.iter().filter(|wait| wait.help.is_some()).map(blocker).collect(),
        warnings,
        waiting_on: waits.into_iter().map(|wait| wait.text).collect(),
        operation: world.state.operation.clone(),
        rollback,
        rollout: snapshot.turn.clone(),
        desired_members: cluster.spec.members,
        coordinators: world.names(world.voters()),
        coordinator_health: coordinator_health(&world, is_up),
        zones: zone_rows(&world, &members),
        free_bytes: disks::room_on(world.staying()),
        members,
        survives_zone_losses,
        rebuild: worst_loss.map(|loss| loss.rebuild(&world)),
        shards,
        drain,
        load: observation.map_or_else(Load::default, |seen| Load {
            requests_per_second: seen.requests_per_second,
            mean_request_micros: seen.mean_request_micros,
        }),
        ..Default::default()
    }
}

fn member_rows(world: &World, is_up: impl Fn(&Member) -> bool) -> Vec<MemberStatus> {
    let voters = world.voters();
    let row = |member: &Member| MemberStatus {
        name: world.name(member.id),
        host: member.volume.host.clone(),
        zone: member.zone().into(),
        up: is_up(member),
        sidelined: world.reported(Hindrance::Sidelined, member.id).is_some(),
        bytes: member.bytes(),
        free_bytes: disks::room_on([member]),
        stage: member.stage,
        config: member.reported(),
        coordinator: voters.contains(&member.id),
        replicas: member.view.map_or(0, |view| view.replicas as u32),
        primaries: member.view.map_or(0, |view| view.primaries as u32),
    };
    world.members().map(row).collect()
}

fn zone_rows(world: &World, members: &[MemberStatus]) -> Vec<ZoneStatus> {
    let mut zones: BTreeMap<&str, ZoneStatus> = BTreeMap::new();
    for (name, &desired) in &world.cluster.layout.zones {
        zones.entry(name).or_default().desired = desired;
    }
    for member in members {
        let zone = zones.entry(&member.zone).or_default();
        zone.members += 1;
        zone.up += u32::from(member.up);
        zone.leaving += u32::from(member.stage.is_some());
        zone.bytes += member.bytes;
    }
    let finish = |(name, zone): (&str, ZoneStatus)| ZoneStatus {
        name: name.into(),
        free_bytes: disks::room_on(world.staying().filter(|member| member.zone() == name)),
        ..zone
    };
    zones.into_iter().map(finish).collect()
}

pub fn shard_counts(seen: &Observation) -> ShardCounts {
    ShardCounts {
        total: seen.shards.total as u32,
        writable: seen.shards.writable as u32,
        fully_replicated: seen.shards.fully_replicated as u32,
        by_copies: seen.shards.by_copies.map(|count| count as u32),
    }
}

fn coordinator_health(world: &World, is_up: impl Fn(&Member) -> bool) -> CoordinatorHealth {
    let counts = |member: &Member| is_up(member) && !member.is_stalled();
    let up = world.voters().into_iter().filter(|id| world.members.get(id).is_some_and(counts));
    CoordinatorHealth {
        leader: world.observation.map(|seen| world.name(seen.quorum.leader)),
        desired: world.cluster.spec.coordinators,
        up: up.count() as u32,
        zones: quorum::voter_zones(world).into_iter().collect::<BTreeSet<_>>().len() as u32,
        required_zones: world.cluster.spec.required_coordinator_zones(),
    }
}

fn warnings(world: &World, converged: bool) -> Vec<String> {
    let mut warnings = Vec::from_iter(crate::guards::stored_spec_problem(world.cluster));
    warnings.extend(blockers::reported(world).filter(|_| converged).map(|wait| wait.text));
    warnings.extend(disks::warnings(world));
    warnings.extend(crate::witnesses::alarms(world).map(|(_, text)| text));
    warnings.extend(crate::gateways::warnings(world));
    warnings.extend(converged.then(|| crate::balance::warning(world)).flatten());
    warnings.extend(crate::canary::warning(world));
    warnings.extend(crate::throttle::warning(world));
    warnings.extend(world.observation.and_then(|seen| seen.clock_jump).map(|millis| {
        format!(
            "the time of day has jumped by {:+} s on several hosts, or another host's clock differs from theirs by that; \
             no key expires early for it, but check the time servers, as EXAT and EXPIREAT go by the earlier time until \
             all clocks agree, and for a day after a jump",
            millis / 1000
        )
    }));
    warnings.extend(crate::canary::early_warning(world));
    let unattended = world.members().filter(|member| member.is_up() && !member.host_is_ready());
    let unattended: BTreeSet<&str> = unattended.map(|member| member.volume.host.as_str()).collect();
    if !unattended.is_empty() {
        let hosts = list(unattended);
        warnings.push(format!(
            "no agent reports from {hosts}, so a member that stops there stays down; try `ebb up` there"
        ));
    }
    for member in world.members().filter(|member| member.is_up()) {
        let (ip, host) = (member.view.and_then(|view| Some(view.address?.ip())), member.host);
        if let Some((ip, host)) = ip.zip(host).filter(|(ip, host)| *ip != host.ip) {
            warnings.push(format!(
                "{} still runs on the machine at {ip}, though host {} is now at {}; stop it there",
                world.name(member.id),
                host.metadata.name,
                host.ip
            ));
        }
    }
    for gone in &world.snapshot.tombstones {
        if world.snapshot.hosts.get(&gone.host).is_some_and(|host| !host.ready) {
            warnings.push(format!(
                "the folder of {} is still on host {}, which is away; it goes on a new proof when that is back",
                gone.metadata.name, gone.host
            ));
        }
    }
    for (name, host) in &world.snapshot.hosts {
        let is_used = world.members().any(|member| member.volume.host == *name);
        let set_aside = host.set_aside.iter().filter(|folder| folder.cluster == world.cluster.name());
        warnings.extend(host.contest.clone().filter(|_| is_used));
        warnings
            .extend(set_aside.map(|it| format!("{} on {name} is left alone: {}", it.path.display(), it.why)));
    }
    let resting: BTreeSet<&str> = world
        .members()
        .filter(|member| member.in_maintenance)
        .map(|member| member.volume.host.as_str())
        .collect();
    warnings.extend(resting.into_iter().map(|host| format!("host {host} is in maintenance")));
    let voters = world.voters();
    let resting_voters =
        world.members().filter(|member| member.in_maintenance && voters.contains(&member.id));
    if 2 * resting_voters.count() > voters.len() {
        warnings
            .push("most coordinators are in maintenance; stopping them all at once stops the cluster".into());
    }
    if world.cluster.requests.adopted {
        warnings.push("the cluster is being rebuilt from its volumes, after a loss of the store".into());
    }
    warnings
}
