//! What a request would do, worked out by the code that will do it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::words::bytes;
use ebb_api::{
    HostPreview, Joiner, Leaver, Preview, Revision, Snapshot, Tolerance, ZonePreview, split_member_name,
};
use ebb_protocol::admin::{self, AdminRequest, MemberSpec, Observation};
use ebb_protocol::capacity::Claims;
use ebb_protocol::{COPIES, MemberId};
use jiff::Timestamp;

use crate::capacity::Forecast;
use crate::membership::Membership;
use crate::target::ADMISSION;
use crate::world::{Member, World};
use crate::{drain, headroom, limits, load, quorum, zones};

/// `after` is the snapshot with the request in it.
pub fn preview(before: &World, after: &Snapshot) -> (Preview, Claims) {
    let world = World::new(after, before.observation, before.now);
    let plan = Membership::plan(&world);
    let forecast = Forecast::new(&world, &plan, ADMISSION);
    let hosts = forecast.hosts();
    let leaver = |member: &Member| Leaver {
        member: world.name(member.id),
        host: member.volume.host.clone(),
        zone: member.zone().into(),
        bytes: member.bytes(),
        reason: match plan.leavers.get(&member.id) {
            Some(cause) => cause.explain(&world, member),
            None => after.removals[&member.id].reason.clone(),
        },
    };
    let joining = plan.joiners.iter().map(|joiner| Joiner {
        member: world.name(joiner.id),
        host: joiner.host.metadata.name.clone(),
        zone: joiner.host.zone.clone(),
    });
    let restarts = |member: &&Member| plan.keeps(member) && member.assigned != after.cluster.spec.config;
    let voters = quorum::eventual_voters(&world, &plan);
    let mut preview = Preview {
        changes: changes(&before.cluster.revision(), &after.cluster.revision()),
        load: load::preview(before, &world, &plan),
        limits: limits::of_plan(&world, &plan),
        members_before: before.cluster.layout.zones.values().sum(),
        leaving: world.members().filter(|member| !plan.keeps(member)).map(leaver).collect(),
        joining: joining.collect(),
        staying: world.names(plan.recalled.iter().copied()),
        restarts: world.members().filter(restarts).count() as u32,
        zones: zone_previews(&world, &forecast, &hosts),
        hosts,
        coordinators_before: world.names(world.voters()),
        tolerance_before: tolerance_now(before),
        tolerance_after: Some(headroom::tolerance(&world, &plan, &voters)),
        coordinators_after: world.names(voters),
        warnings: warnings(&world, &plan),
        ..Default::default()
    };
    preview.warnings.extend(tolerance_warnings(&preview));
    preview.warnings.extend(load::warning(&world, &plan, preview.load));
    let held: u64 = preview.leaving.iter().map(|leaver| leaver.bytes).sum();
    let share =
        world.data_bytes().unwrap_or(0) * COPIES as u64 / u64::from(after.cluster.spec.members.max(1));
    preview.bytes_to_move = held.max(share * preview.joining.len() as u64);
    let tail = if preview.bytes_to_move > 0 { drain::assumed_tail_seconds(&world) } else { 0.0 };
    let seconds = preview.bytes_to_move as f64 / copy_rate(&world, &plan) as f64 + tail;
    preview.eta_seconds =
        world.observation.map(|_| seconds.max(drain::seconds_for_the_largest_shard(&world, &plan)));
    add_closed_hours(&mut preview, world.now);
    (preview, forecast.claims())
}

/// Replaces the preview's limits, and the closed hours in its estimate.
pub(crate) fn set_limits(preview: &mut Preview, limits: ebb_api::Limits, now: Timestamp) {
    let closed_seconds = std::mem::take(&mut preview.closed_seconds);
    (preview.limits, preview.eta_seconds) = (limits, preview.eta_seconds.map(|eta| eta - closed_seconds));
    add_closed_hours(preview, now);
}

fn add_closed_hours(preview: &mut Preview, now: Timestamp) {
    if let Some((window, eta)) = preview.limits.window.as_ref().zip(preview.eta_seconds.as_mut()) {
        let work = Duration::try_from_secs_f64(*eta).unwrap_or(Duration::MAX);
        preview.closed_seconds = window.delay_of(work, now).as_secs_f64();
        *eta += preview.closed_seconds;
    }
}

/// Asks the coordinators how their placement would carry out a previewed change.
pub fn placement_question(snapshot: &Snapshot, preview: &Preview) -> AdminRequest {
    let spec = |joiner: &Joiner| {
        let (zone, host) = (joiner.zone.clone(), joiner.host.clone());
        Some(MemberSpec {
            id: id_of(&joiner.member)?,
            zone,
            host,
            capacity_bytes: snapshot.cluster.spec.volume_size.0,
        })
    };
    AdminRequest::Preview {
        exclude: preview.leaving.iter().filter_map(|leaver| id_of(&leaver.member)).collect(),
        add: preview.joining.iter().filter_map(spec).collect(),
    }
}

/// Replaces the estimates with the answer to [`placement_question`].
pub fn refine_preview(
    preview: &mut Preview,
    snapshot: &Snapshot,
    volume_size: u64,
    placed: &admin::Preview,
    now: Timestamp,
) {
    preview.eta_seconds = preview.eta_seconds.map(|eta| eta - preview.closed_seconds);
    let seconds_a_byte = preview.eta_seconds.map(|eta| eta / preview.bytes_to_move.max(1) as f64);
    preview.eta_seconds =
        seconds_a_byte.map(|seconds| placed.read_back.seconds_with(seconds * placed.bytes_to_move as f64));
    (preview.bytes_to_move, preview.bytes_to_read_back) = (placed.bytes_to_move, placed.read_back.bytes);
    add_closed_hours(preview, now);
    let joiners = preview.joining.iter().filter_map(|new| Some((id_of(&new.member)?, &new.zone)));
    let zones =
        BTreeMap::from_iter(joiners.chain(snapshot.volumes.iter().map(|(id, volume)| (*id, &volume.zone))));
    for zone in &mut preview.zones {
        let in_zone = |id| zones.get(&id) == Some(&&zone.name);
        let fullest = placed.bytes_after.iter().filter(|(id, _)| in_zone(*id)).map(|(_, bytes)| *bytes).max();
        zone.fullness_after = fullness(&zone.name, fullest, volume_size, &preview.hosts);
    }
    if placed.unplaced_bytes > 0 {
        let short = bytes(placed.unplaced_bytes);
        preview
            .warnings
            .push(format!("no member has room for {short} of the shards, so the drain would wait"));
    }
}

fn id_of(name: &str) -> Option<MemberId> {
    Some(split_member_name(name)?.1)
}

pub fn changes(before: &Revision, after: &Revision) -> Vec<String> {
    let keys = |Revision { spec, layout, .. }: &Revision| {
        [
            ("members", spec.members.to_string()),
            ("zones", zones::show(&layout.zones)),
            ("hostSelector", ebb_api::words::labels(&spec.host_selector)),
            ("coordinators", spec.coordinators.to_string()),
            ("coordinatorZones", spec.required_coordinator_zones().to_string()),
            ("shards", spec.shards.map_or("auto".into(), |count| count.to_string())),
            ("minMembers", spec.min_members.map_or("none".into(), |least| least.to_string())),
            ("autoscale", spec.autoscale.map_or("none".into(), |it| format!("{} to {}", it.min, it.max))),
            ("headroom", spec.headroom.to_string()),
            ("volumeSize", spec.volume_size.to_string()),
            ("drainRate", spec.drain_rate.to_string()),
            ("window", spec.window.as_ref().map_or("none".into(), ToString::to_string)),
            ("maxP99", spec.max_p99.map_or("none".into(), |it| it.to_string())),
            ("hold", spec.hold.map_or("none".into(), |it| it.to_string())),
            ("replaceAfter", spec.replace_after.to_string()),
            ("deletionProtection", spec.deletion_protection.to_string()),
            ("tls.clients", if spec.tls.is_required() { "required" } else { "optional" }.into()),
            ("onceWindow", spec.once_window().to_string()),
            ("backup", spec.backup.as_ref().map_or("none".into(), ToString::to_string)),
            ("config.logLevel", format!("{:?}", spec.config.log_level).to_lowercase()),
            ("config.cacheSize", spec.config.cache_size.to_string()),
        ]
    };
    let change = |((key, old), (_, new)): ((&str, String), (&str, String))| match before.generation {
        0 => (new != "none").then(|| format!("{key}: {new}")),
        _ => (old != new).then(|| format!("{key}: {old} -> {new}")),
    };
    keys(before).into_iter().zip(keys(after)).filter_map(change).collect()
}

/// What the cluster survives as the requests so far will leave it. A new cluster has none.
fn tolerance_now(world: &World) -> Option<Tolerance> {
    // With no change under way, a plan would only show the hosts that this very request retires.
    let plan = || world.cluster.requests.origin.as_ref().map(|_| Membership::plan(world)).unwrap_or_default();
    let plan = (world.cluster.metadata.generation > 0).then(plan)?;
    Some(headroom::tolerance(world, &plan, &quorum::eventual_voters(world, &plan)))
}

fn tolerance_warnings(preview: &Preview) -> Vec<String> {
    let (Some(before), Some(after)) = (&preview.tolerance_before, &preview.tolerance_after) else {
        return Vec::new();
    };
    let stops_writes = (before.writes_survive_zone_losses > 0 && after.writes_survive_zone_losses == 0)
        .then(|| format!("with {COPIES} zones, the loss of any one will stop writes"));
    let unrebuilt = after.rebuild.iter().filter(|it| it.required && !it.fits);
    let unrebuilt = unrebuilt
        .map(|it| format!("the others will lack the room to rebuild zone {} if it is lost", it.zone));
    stops_writes.into_iter().chain(unrebuilt).collect()
}

/// The fullness of the zone's fullest volume or disk.
fn fullness(zone: &str, most_bytes: Option<u64>, volume_size: u64, hosts: &[HostPreview]) -> f64 {
    let disks = hosts.iter().filter(|host| host.zone == zone).map(|host| host.fullness_after);
    disks.fold(most_bytes.unwrap_or(0) as f64 / volume_size as f64, f64::max)
}

fn zone_previews(world: &World, forecast: &Forecast, hosts: &[HostPreview]) -> Vec<ZonePreview> {
    let (before, after) = (zones::tally(world.members().map(Member::zone)), &world.cluster.layout.zones);
    let zone_preview = |name: &String| {
        let members_after = after.get(name).copied().unwrap_or(0);
        let most_bytes = forecast.shares.iter().filter(|it| it.zone == name).map(|it| it.bytes).max();
        ZonePreview {
            name: name.clone(),
            members_before: before.get(name).copied().unwrap_or(0),
            members_after,
            fullness_after: fullness(name, most_bytes, world.cluster.spec.volume_size.0, hosts),
        }
    };
    before.keys().chain(after.keys()).collect::<BTreeSet<_>>().into_iter().map(zone_preview).collect()
}

/// The rate of a running drain, or else a guess from the members that take part.
fn copy_rate(world: &World, plan: &Membership) -> u64 {
    let spec = &world.cluster.spec;
    let assumed = drain::assumed_rate(world, plan);
    // The rate is a moving average. In a pause, in a tail or with no operation, it is only a trickle.
    let is_draining =
        world.running_operation().is_some() && !world.cluster.requests.paused && !limits::holds_copies(world);
    let goes_on = |seen: &&Observation| {
        is_draining
            && drain::is_in_full_flow(world, plan)
            && seen.policy.drain_rate == spec.drain_rate.bytes_per_second()
    };
    let running = world.observation.filter(goes_on).map(|seen| seen.copy_bytes_per_second);
    running.filter(|&rate| rate > assumed / drain::STANDSTILL).unwrap_or(assumed).max(1)
}

fn warnings(world: &World, plan: &Membership) -> Vec<String> {
    let mut warnings: Vec<String> = plan.obstacle.iter().cloned().collect();
    let is_unmeasured = world.observation.is_none_or(Observation::is_registering);
    if is_unmeasured && (!plan.leavers.is_empty() || plan.gives_up_room(world)) {
        warnings.push("the database did not answer, so room for the data is checked when it does".into());
    }
    if world.cluster.requests.paused {
        warnings
            .push(format!("the cluster is paused; `ebb resume {}` lets changes go on", world.cluster.name()));
    }
    let unready = plan.joiners.iter().filter(|joiner| !joiner.host.ready).map(|joiner| &joiner.host.zone);
    for zone in unready.collect::<BTreeSet<_>>() {
        warnings.push(format!("no host in zone {zone} is ready, so its new members start when one is"));
    }
    warnings.extend(passed_over_hosts(world, plan));
    warnings
}

/// A growth that only crowds the hosts in use gains no machine.
fn passed_over_hosts(world: &World, plan: &Membership) -> Option<String> {
    let is_used = |name: &String| {
        world.snapshot.host_load.contains_key(name) || world.members().any(|it| it.volume.host == *name)
    };
    let is_crowded = |zone: &String| {
        let hosts = Vec::from_iter(
            plan.joiners.iter().filter(|it| it.host.zone == *zone).map(|it| &it.host.metadata.name),
        );
        hosts.iter().any(|name| is_used(name)) || BTreeSet::from_iter(&hosts).len() < hosts.len()
    };
    let idle = world.selected_hosts().map(|host| (&host.metadata.name, host)).filter(|(name, host)| {
        host.retiring
            && host.ready
            && !host.forgotten
            && host.fault().is_none()
            && is_crowded(&host.zone)
            && !is_used(name)
    });
    let idle = Vec::from_iter(idle.map(|(name, _)| name.as_str())).join(" ");
    (!idle.is_empty()).then(|| {
        format!("new members go to hosts that are in use, though retired ones are idle; `ebb retire --undo {idle}` takes those back")
    })
}
