//! Judging a request: it is accepted whole, or refused whole with the nearest one that would work.
//!
//! The check is against the target and the disks alone, never the cluster's health, so a fix is accepted while things are broken.

use std::collections::BTreeSet;

use ebb_api::{
    Admission, Autoscale, Cluster, ClusterSpec, Error, Headroom, Host, Layout, Preview, Result, Revision,
    Scale, Snapshot,
};
use ebb_protocol::MemberId;
use ebb_protocol::admin::Observation;
use ebb_protocol::capacity::{Claim, Claims};
use jiff::Timestamp;

use crate::capacity::Forecast;
use crate::guards::check_min_members;
use crate::membership::{Membership, stayers_by_zone};
use crate::preview::preview;
use crate::target::{ADMISSION, Target, emptiest_first, usable_zones};
use crate::world::{Member, World};
use crate::zones::{self, ZoneCounts};

/// How a suggestion is to be written.
#[derive(Clone, Copy)]
enum Wording {
    SpecKeys,
    /// An `ebb scale` command, as far as it has flags for what was asked.
    ScaleCommand,
    /// A change of size that has to come before the request.
    ScaleFirst,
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
    if spec.host_selector != world.cluster.spec.host_selector {
        return on_other_hosts(&world, spec, true, |there| apply(there.snapshot, seen, spec, now));
    }
    let (old, layout) = (&world.cluster.spec, &world.cluster.layout);
    let zones = match &spec.zones {
        Some(zones) => zones.clone(),
        // Hosts that joined in a new zone are no reason for an edit of other keys to move data.
        None if old.zones.is_none() && layout.zones.values().sum::<u32>() == spec.members => {
            layout.zones.clone()
        }
        None => {
            zones::even(spec.members, emptiest_first(&world, usable_zones(&world)), &stayers_by_zone(&world))
        }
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
    if spec.zones.is_none() && zones == world.cluster.layout.zones {
        spec.zones.clone_from(&world.cluster.spec.zones);
    } else if spec.zones.is_none() && (world.cluster.spec.zones.is_some() || !is_default) {
        spec.zones = Some(zones.clone());
    }
    let is_new = zones != world.cluster.layout.zones || world.cluster.spec.zones.is_none();
    let is_rounded = scale.zones.is_none() && spec.zones.is_some() && is_new;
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
    admit(&world, cluster.spec.clone(), (cluster.layout.zones.clone(), None), replace, Wording::ScaleFirst)
}

/// Replaces members of crowded hosts by ones on emptier hosts, whose places it claims.
pub fn rebalance(snapshot: &Snapshot, seen: Option<&Observation>, now: Timestamp) -> Result<Admission> {
    let world = World::new(snapshot, seen, now);
    let (name, mut after) = (world.cluster.name(), snapshot.clone());
    let requests = &mut after.cluster.requests;
    let is_changing = requests.origin.is_some() || world.running_operation().is_some();
    if is_changing || requests.adopted || !Membership::plan(&world).is_empty() {
        return Err(Error::refused(format!("{name} is still changing; run `ebb wait {name}` first")));
    }
    for (id, (member, host)) in (world.first_unused_id()..).zip(crate::balance::moves(&world)) {
        requests.replace.insert(member.id);
        requests.claims.insert(MemberId(id), Claim { host: host.into(), bytes: 0 });
    }
    let replace = requests.replace.clone();
    if !replace.is_empty() {
        check_room(&after, seen, now)?;
    }
    let (preview, claims) = preview(&world, &after);
    Ok(Admission { spec: after.cluster.spec, layout: after.cluster.layout, replace, claims, preview })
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
    let mut admission = admit_with(
        &world,
        Headroom::None,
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

/// Returns to the spec from before a finished change. Unlike a cancel, it must pass every check.
pub fn undo(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    before: Revision,
    now: Timestamp,
) -> Result<Admission> {
    let world = World::new(snapshot, seen, now);
    let shards = crate::shards::after_cancel(&world, before.spec.shards);
    let spec = crate::history::with_guards_of(&world.cluster.spec, ClusterSpec { shards, ..before.spec });
    check_min_members(world.cluster, &spec)?;
    let zones = (before.layout.zones, before.layout.scaled_from);
    admit(&world, spec, zones, world.cluster.requests.replace.clone(), Wording::ScaleCommand)
}

/// An origin that has taken over later keys may contradict itself. It then takes over as few as it can of the cluster's
/// size, coordinators and autoscale bounds. Returns which, if any. `own_bounds` are those that the origin had at first.
pub fn reconcile_origin(
    origin: &mut Revision,
    cluster: &Cluster,
    own_bounds: Option<Autoscale>,
) -> Option<String> {
    const SETTINGS: [&str; 3] = ["size", "coordinators", "autoscale"];
    let present = &cluster.spec;
    let keeping = |[size, coordinators, bounds]: [bool; 3]| {
        let mut it = origin.clone();
        if size {
            (it.spec.members, it.spec.min_members) = (present.members, present.min_members);
            (it.spec.zones, it.layout) = (present.zones.clone(), cluster.layout.clone());
        }
        if coordinators {
            (it.spec.coordinators, it.spec.coordinator_zones) =
                (present.coordinators, present.coordinator_zones);
        }
        if bounds {
            it.spec.autoscale = present.autoscale;
        }
        it
    };
    let later_min =
        origin.spec.autoscale.map(|it| it.min).filter(|min| Some(*min) > own_bounds.map(|it| it.min));
    let is_sound = |Revision { spec, layout, .. }: &Revision| {
        spec.validate().is_ok()
            && spec.min_members.is_none_or(|least| least <= spec.members)
            && later_min.is_none_or(|min| min.min(present.members) <= spec.members)
            && Target::new(spec, layout.zones.clone(), BTreeSet::new()).spread_problem().is_none()
    };
    let choices = (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0));
    let cost = |kept: &[bool; 3]| (kept.iter().filter(|it| **it).count(), kept[0]);
    let kept = choices.filter(|kept| is_sound(&keeping(*kept))).min_by_key(cost)?;
    *origin = keeping(kept);
    let names =
        Vec::from_iter(SETTINGS.into_iter().zip(kept).filter(|(_, is_kept)| *is_kept).map(|(name, _)| name));
    (!names.is_empty()).then(|| names.join(" and "))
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
    // Forgetting may be all that ends an outage, so a zone may lose its last host that way. `status` then asks for another.
    let mut judged = snapshot.clone();
    if !needs_room {
        let unforgotten =
            |(name, host): (&String, &Host)| (name.clone(), Host { forgotten: false, ..host.clone() });
        judged.hosts = snapshot.hosts.iter().map(unforgotten).collect();
    }
    check_present_target(&World::new(&judged, seen, now), needs_room)?;
    Ok(preview(&World::new(&snapshot, seen, now), &snapshot))
}

/// Judges a snapshot with a new request in it, by the choices that it claims.
pub fn check_room(snapshot: &Snapshot, seen: Option<&Observation>, now: Timestamp) -> Result<()> {
    check_present_target(&World::new(snapshot, seen, now), true)
}

fn check_present_target(world: &World, needs_room: bool) -> Result<()> {
    let target = Target::of(world);
    let lacks_room = || {
        let problem = Forecast::new(world, &Membership::plan(world), ADMISSION).problem(world)?;
        needs_room.then(|| format!("{problem}. Add a host, or free disk space"))
    };
    let lacks_a_host = target
        .host_problem(world)
        .map(|it| format!("{it}. Add a host to that zone, or empty the zone first"));
    match lacks_a_host.or_else(lacks_room).filter(|_| !world.cluster.requests.deleted) {
        Some(problem) => Err(refusal(world, &world.cluster.spec, &target, problem, Wording::ScaleFirst)),
        None => Ok(()),
    }
}

/// Going by what a person last gave keeps one size's rounding from passing for a wish at the next.
fn proportions(world: &World) -> ZoneCounts {
    let (layout, usable) = (&world.cluster.layout, usable_zones(world));
    let mut given = match world.cluster.spec.zones {
        Some(_) => layout.scaled_from.clone().unwrap_or_else(|| layout.zones.clone()),
        None => zones::tally(layout.zones.keys().map(String::as_str)),
    };
    given.retain(|zone, _| layout.zones.contains_key(zone) || usable.contains(zone.as_str()));
    given
}

/// How a cluster's proportions are rounded to a new size, given the members that each zone can keep.
pub(crate) fn rounding<'a>(world: &'a World, size: u32) -> impl Fn(&ZoneCounts) -> ZoneCounts + 'a {
    let cluster = world.cluster;
    let (present, members) = (&cluster.layout.zones, cluster.spec.members);
    let in_use = || present.keys().map(String::as_str).collect();
    let open =
        emptiest_first(world, if present.len() == members as usize { usable_zones(world) } else { in_use() });
    let (proportions, most) = (proportions(world), undisplaced(world).filter(|_| size < members));
    move |stayers| {
        let wished = match cluster.spec.zones {
            Some(_) if size == members => present.clone(),
            Some(_) => zones::proportional(size, &proportions, stayers),
            None => zones::even(size, open.iter().copied(), stayers),
        };
        most.iter().fold(wished, zones::capped)
    }
}

/// The cluster's proportions, evened out as far as the coordinators and the data need.
pub(crate) fn scaled_zones(world: &World, spec: &ClusterSpec) -> ZoneCounts {
    let (cluster, wished) = (world.cluster, rounding(world, spec.members)(&stayers_by_zone(world)));
    let works = |zones: &ZoneCounts| {
        Target::new(spec, zones.clone(), cluster.requests.replace.clone()).problem(world).is_none()
    };
    std::iter::successors(Some(wished.clone()), zones::flatten).find(works).unwrap_or(wished)
}

/// Each zone's count without the members whose replacement a pause is holding back, or whose hosts this very request
/// retires, if there are any. A shrink goes by those members first, but empties no zone for them.
fn undisplaced(world: &World) -> Option<ZoneCounts> {
    let requests = &world.cluster.requests;
    let (displaced, others): (Vec<&Member>, Vec<_>) =
        world.staying().partition(|it| it.host_is_leaving() || requests.replace.contains(&it.id));
    let others = zones::tally(others.into_iter().map(Member::zone));
    // An earlier shrink in this pause has taken its members off the layout already.
    let left =
        |(zone, &count): (&String, &u32)| (zone.clone(), count.min(others.get(zone).copied().unwrap_or(1)));
    let has_no_successor =
        |it: &&Member| requests.paused || world.snapshot.hosts_to_free.contains(&it.volume.host);
    displaced.iter().any(has_no_successor).then(|| world.cluster.layout.zones.iter().map(left).collect())
}

fn admit(
    world: &World,
    spec: ClusterSpec,
    zones: (ZoneCounts, Option<ZoneCounts>),
    replace: BTreeSet<MemberId>,
    wording: Wording,
) -> Result<Admission> {
    admit_with(world, spec.headroom, spec, zones, replace, wording)
}

/// `zones` comes with the sizes that it was rounded from, if it was.
fn admit_with(
    world: &World,
    headroom: Headroom,
    spec: ClusterSpec,
    (zones, scaled_from): (ZoneCounts, Option<ZoneCounts>),
    replace: BTreeSet<MemberId>,
    wording: Wording,
) -> Result<Admission> {
    // Every new spec passes here. One that 0.6.0 stored unchecked is no reason to refuse a request that leaves it alone.
    if spec != world.cluster.spec {
        let invalid = |error| format!("{}: this would leave an invalid spec: {error}", world.cluster.name());
        spec.validate().map_err(|error| Error::refused(invalid(error)))?;
    }
    if spec.host_selector != world.cluster.spec.host_selector {
        let admit =
            |there: &World| admit_with(there, headroom, spec.clone(), (zones, scaled_from), replace, wording);
        return on_other_hosts(world, &spec, headroom == spec.headroom, admit);
    }
    let shards = crate::shards::admit(world, &spec)?;
    let target = Target { headroom, ..Target::new(&spec, zones, replace.clone()) };
    if usable_zones(world).is_empty() && !spec.host_selector.is_empty() {
        let (name, selector) = (world.cluster.name(), ebb_api::words::labels(&spec.host_selector));
        return Err(Error::refused(format!(
            "{name}: no host that can take members matches the hostSelector {selector}; `ebb label` sets hosts' labels"
        )));
    } else if usable_zones(world).is_empty() {
        return Err(Error::refused(
            "no host can take members; start some with `ebb up` or `ebb agent --join`",
        ));
    }
    if let Some(problem) = target.problem(world) {
        return Err(refusal(world, &spec, &target, problem, wording));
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

/// Judges a new `hostSelector` like a retirement of the hosts that it leaves out, together with the rest of its spec.
fn on_other_hosts(
    world: &World,
    spec: &ClusterSpec,
    needs_room: bool,
    admit: impl FnOnce(&World) -> Result<Admission>,
) -> Result<Admission> {
    let (mut after, seen, now) = (world.snapshot.clone(), world.observation, world.now);
    after.cluster.spec.host_selector.clone_from(&spec.host_selector);
    after.cluster.requests.claims.clear();
    let admission = admit(&World::new(&after, seen, now))?;
    (after.cluster.spec, after.cluster.layout) = (admission.spec.clone(), admission.layout.clone());
    after.cluster.requests.replace.clone_from(&admission.replace);
    after.cluster.requests.adopted = false;
    if needs_room && World::new(&after, seen, now).staying().any(|member| member.is_misplaced) {
        check_room(&after, seen, now)?;
    }
    let (preview, claims) = preview(world, &after);
    Ok(Admission { preview, claims, ..admission })
}

fn refusal(world: &World, asked: &ClusterSpec, target: &Target, problem: String, wording: Wording) -> Error {
    let (name, present) = (world.cluster.name(), &world.cluster.spec);
    let Some(near) = target.nearest(world) else {
        return Error::refused(format!(
            "{name}: {problem}. No size works on the present hosts and volumeSize"
        ));
    };
    let (members, layout, spread) = (near.members(), zones::show(&near.zones), near.spread.zones);
    let scale = Scale {
        if_generation: None,
        members: asked.members,
        zones: asked.zones.clone(),
        coordinator_zones: None,
        drain_rate: Some(asked.drain_rate).filter(|rate| *rate != present.drain_rate),
        volume_size: Some(asked.volume_size).filter(|size| *size != present.volume_size),
    };
    let mut command =
        format!("ebb scale {name} --members {members} --zones {layout} --coordinator-zones {spread}");
    command.extend(scale.drain_rate.map(|rate| format!(" --drain-rate {rate}")));
    command.extend(scale.volume_size.map(|size| format!(" --volume-size {size}")));
    let has_flags =
        ClusterSpec { coordinator_zones: asked.coordinator_zones, ..scale.applied_to(present) } == *asked;
    let suggestion = match wording {
        Wording::ScaleCommand if has_flags => format!("`{command}`"),
        Wording::ScaleFirst => format!("`{command}`, and then this one again"),
        _ => {
            let layout = layout.replace('=', ": ").replace(',', ", ");
            format!("`members: {members}, zones: {{{layout}}}, coordinatorZones: {spread}`")
        }
    };
    Error::refused(format!("{name}: {problem}. The nearest request that would work is {suggestion}"))
}
