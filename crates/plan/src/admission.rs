//! Judging a request: it is accepted whole, or refused whole with the nearest one that would work.
//!
//! The check is against the target and the disks alone, never the cluster's health, so a fix is accepted while things are broken.

use std::collections::BTreeSet;

use ebb_api::{Admission, ClusterSpec, Error, Layout, Preview, Result, Revision, Scale, Snapshot};
use ebb_protocol::MemberId;
use ebb_protocol::admin::Observation;
use ebb_protocol::capacity::Claims;
use jiff::Timestamp;

use crate::capacity::Forecast;
use crate::guards::check_min_members;
use crate::membership::{Membership, keepers_by_zone};
use crate::preview::preview;
use crate::target::{ADMISSION, Target, usable_zones};
use crate::world::World;
use crate::zones::{self, ZoneCounts};

/// How a suggestion is to be written.
#[derive(Clone, Copy)]
enum Wording {
    SpecKeys,
    ScaleCommand,
}

pub fn apply(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    spec: &ClusterSpec,
    now: Timestamp,
) -> Result<Admission> {
    spec.validate()?;
    check_min_members(&snapshot.cluster, spec)?;
    let world = World::new(snapshot, seen, now);
    let (old, layout) = (&world.cluster.spec, &world.cluster.layout);
    let zones = match &spec.zones {
        Some(zones) => zones.clone(),
        // Hosts that joined in a new zone are no reason for an edit of other keys to move data.
        None if old.zones.is_none() && layout.zones.values().sum::<u32>() == spec.members => {
            layout.zones.clone()
        }
        None => zones::even(spec.members, usable_zones(&world), &keepers_by_zone(&world)),
    };
    let zones = (zones, None);
    admit(&world, spec.clone(), zones, world.cluster.requests.replace.clone(), Wording::SpecKeys)
}

pub fn scale(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    scale: &Scale,
    now: Timestamp,
) -> Result<Admission> {
    let world = World::new(snapshot, seen, now);
    let mut spec = scale.applied_to(&world.cluster.spec);
    spec.validate()?;
    check_min_members(world.cluster, &spec)?;
    let tunes = scale.drain_rate.is_some() || scale.volume_size.is_some();
    let zones = match &scale.zones {
        Some(zones) => zones.clone(),
        None if tunes && spec.members == world.cluster.spec.members => world.cluster.layout.zones.clone(),
        None => scaled_zones(&world, &spec),
    };
    let is_default = zones == zones::even(spec.members, usable_zones(&world), &zones);
    if spec.zones.is_none() && (world.cluster.spec.zones.is_some() || !is_default) {
        spec.zones = Some(zones.clone());
    }
    let is_rounded = scale.zones.is_none() && spec.zones.is_some() && zones != world.cluster.layout.zones;
    let zones = (zones, is_rounded.then(|| proportions(&world)));
    let replace = world.cluster.requests.replace.clone();
    let mut admission = admit(&world, spec, zones, replace, Wording::ScaleCommand)?;
    admission.layout.scaled_from.take_if(|_| scale.zones.is_some());
    Ok(admission)
}

pub fn replace(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    members: &BTreeSet<MemberId>,
    now: Timestamp,
) -> Result<Admission> {
    let world = World::new(snapshot, seen, now);
    let cluster = world.cluster;
    let replace = members | &cluster.requests.replace;
    admit(&world, cluster.spec.clone(), (cluster.layout.zones.clone(), None), replace, Wording::ScaleCommand)
}

/// Returns to an earlier spec, with these members still to be replaced.
pub fn go_back(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    origin: Revision,
    replace: BTreeSet<MemberId>,
    now: Timestamp,
) -> Result<Admission> {
    let world = World::new(snapshot, seen, now);
    let mut admission = admit(
        &world,
        ClusterSpec { shards: crate::shards::after_cancel(&world, origin.spec.shards), ..origin.spec },
        (origin.layout.zones, origin.layout.scaled_from),
        replace,
        Wording::ScaleCommand,
    )?;
    let retiring = world.members().filter_map(|member| member.host).filter(|host| host.retiring);
    let retiring: BTreeSet<&str> = retiring.map(|host| host.metadata.name.as_str()).collect();
    if !retiring.is_empty() {
        let hosts = Vec::from_iter(retiring).join(" ");
        admission
            .preview
            .warnings
            .push(format!("a cancel doesn't lift a retirement; `ebb retire --undo {hosts}` does"));
    }
    Ok(admission)
}

/// Judges a snapshot in which hosts have just been retired, forgotten or brought back. Only a retirement
/// `needs_room`, since the members of a host that is gone are lost either way.
pub fn check_hosts(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    needs_room: bool,
    now: Timestamp,
) -> Result<(Preview, Claims)> {
    let mut snapshot = snapshot.clone();
    snapshot.cluster.requests.claims.clear();
    let world = World::new(&snapshot, seen, now);
    let target = Target::of(&world);
    let lacks_room = || {
        let problem = Forecast::new(&world, &Membership::plan(&world), ADMISSION).problem(&world)?;
        needs_room.then(|| format!("{problem}. Add a host, or free disk space"))
    };
    let lacks_a_host = target
        .host_problem(&world)
        .map(|it| format!("{it}. Add a host to that zone, or empty the zone first"));
    match lacks_a_host.or_else(lacks_room).filter(|_| !world.cluster.requests.deleted) {
        Some(problem) => Err(refusal(&world, &target, problem, Wording::ScaleCommand)),
        None => Ok(preview(&world, &snapshot)),
    }
}

/// Going by what a person last gave keeps one size's rounding from passing for a wish at the next.
fn proportions(world: &World) -> ZoneCounts {
    let (layout, usable) = (&world.cluster.layout, usable_zones(world));
    let mut given = layout.scaled_from.clone().unwrap_or_else(|| layout.zones.clone());
    given.retain(|zone, _| layout.zones.contains_key(zone) || usable.contains(zone.as_str()));
    given
}

/// The cluster's proportions, evened out as far as the coordinators and the data need.
fn scaled_zones(world: &World, spec: &ClusterSpec) -> ZoneCounts {
    let cluster = world.cluster;
    let (present, members) = (&cluster.layout.zones, cluster.spec.members);
    let keepers = keepers_by_zone(world);
    let wished = match cluster.spec.zones {
        Some(_) if spec.members == members => present.clone(),
        Some(_) => zones::proportional(spec.members, &proportions(world), &keepers),
        None if present.len() == members as usize => zones::even(spec.members, usable_zones(world), &keepers),
        None => zones::even(spec.members, present.keys().map(String::as_str), &keepers),
    };
    let works = |zones: &ZoneCounts| {
        Target::new(spec, zones.clone(), cluster.requests.replace.clone()).problem(world).is_none()
    };
    std::iter::successors(Some(wished.clone()), zones::flatten).find(works).unwrap_or(wished)
}

/// `zones` comes with the sizes that it was rounded from, if it was.
fn admit(
    world: &World,
    spec: ClusterSpec,
    (zones, scaled_from): (ZoneCounts, Option<ZoneCounts>),
    replace: BTreeSet<MemberId>,
    wording: Wording,
) -> Result<Admission> {
    let shards = crate::shards::admit(world, &spec)?;
    let target = Target::new(&spec, zones, replace.clone());
    if usable_zones(world).is_empty() {
        return Err(Error::refused(
            "no host can take members; start some with `ebb up` or `ebb agent --join`",
        ));
    }
    if let Some(problem) = target.problem(world) {
        return Err(refusal(world, &target, problem, wording));
    }
    let mut after = world.snapshot.clone();
    if !target.moves_nothing(world) {
        after.cluster.requests.claims.clear();
    }
    let present = &world.cluster.layout;
    let scaled_from =
        scaled_from.or_else(|| present.scaled_from.clone().filter(|_| target.zones == present.zones));
    let layout = Layout { zones: target.zones, shards, scaled_from };
    (after.cluster.spec, after.cluster.layout) = (spec.clone(), layout.clone());
    after.cluster.requests.replace.clone_from(&replace);
    after.cluster.requests.adopted = false;
    let (preview, claims) = preview(world, &after);
    Ok(Admission { spec, layout, replace, claims, preview })
}

fn refusal(world: &World, target: &Target, problem: String, wording: Wording) -> Error {
    let name = world.cluster.name();
    let Some(near) = target.nearest(world) else {
        return Error::refused(format!(
            "{name}: {problem}. No size works on the present hosts and volumeSize"
        ));
    };
    let (members, layout, spread) = (near.members(), zones::show(&near.zones), near.spread.zones);
    let suggestion = match wording {
        Wording::ScaleCommand => {
            format!("ebb scale {name} --members {members} --zones {layout} --coordinator-zones {spread}")
        }
        Wording::SpecKeys => {
            let layout = layout.replace('=', ": ").replace(',', ", ");
            format!("members: {members}, zones: {{{layout}}}, coordinatorZones: {spread}")
        }
    };
    Error::refused(format!("{name}: {problem}. The nearest request that would work is `{suggestion}`"))
}
