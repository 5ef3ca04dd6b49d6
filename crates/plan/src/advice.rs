//! The least size at which a cluster is safe, and when its present one will be too small.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::words::time;
use ebb_api::{Advice, Bound, ClusterSpec, Demand, Hour, MOST_MEMBERS, Objects, Snapshot};
use ebb_protocol::COPIES;
use ebb_protocol::admin::Observation;
use ebb_protocol::capacity::Limit;
use jiff::Timestamp;

use crate::capacity::Goal;
use crate::membership::Membership;
use crate::target::Target;
use crate::world::World;
use crate::{headroom, load};

/// The loss of one zone in four or more then leaves the rest enough.
const SAFE_LOAD: f64 = 0.75;
/// No larger size than this many times the present one is tried.
const MOST_GROWTH: u32 = 4;
const DAY: f64 = 86_400.0;
/// A trend is read from no shorter a time than this, and the daily peaks' from no fewer days.
const SHORTEST_TREND: (f64, usize) = (30.0, 3);
const FURTHEST_FORECAST: Duration = Duration::from_hours(10 * 365 * 24);

fn target(world: &World, members: u32) -> Target {
    let spec = ClusterSpec { members, ..world.cluster.spec.clone() };
    match members == world.cluster.spec.members {
        true => Target::of(world),
        false => Target::new(
            &spec,
            crate::admission::scaled_zones(world, &spec),
            world.cluster.requests.replace.clone(),
        ),
    }
}

fn load_at(world: &World, target: &Target, demand: Demand) -> f64 {
    target.as_if_accepted(world, |after| load::share(after, &Membership::plan(after), demand))
}

fn peak_of_the_day(world: &World) -> Demand {
    world.snapshot.demands.day.max(load::present(world).unwrap_or_default())
}

/// Why this many members are too few, if they are. Unlike admission, it lets nothing off for being no worse than now.
pub fn bound_at(world: &World, members: u32) -> Option<Bound> {
    if world.cluster.spec.min_members > Some(members) {
        return Some(Bound::MinMembers);
    }
    let target = target(world, members);
    if target.spread_problem().is_some() {
        Some(Bound::Coordinators)
    } else if target.host_problem(world).is_some() {
        Some(Bound::Hosts)
    } else if target.shortfall(world, Goal::EndsUnder(Limit::Admit)) > 0 {
        Some(Bound::Space)
    } else if headroom::is_required(world) && target.worst_loss(world).is_some_and(|it| it.shortfall > 0) {
        Some(Bound::Headroom)
    } else if load_at(world, &target, peak_of_the_day(world)) > SAFE_LOAD {
        Some(Bound::Load)
    } else {
        // Leavers and survivors may share a disk, which must hold both on the way.
        target.problem(world).map(|_| Bound::Space)
    }
}

/// The least safe size, with what rules out one member fewer, or else every size.
pub fn least_size(world: &World) -> (Option<u32>, Option<Bound>) {
    let present = world.cluster.spec.members;
    let (mut too_few, mut enough) = ((COPIES as u32 - 1, Bound::Coordinators), present);
    while let Some(bound) = bound_at(world, enough) {
        if enough >= (present * MOST_GROWTH).min(MOST_MEMBERS) {
            return (None, bound_at(world, present));
        }
        (too_few, enough) = ((enough, bound), (enough + enough.div_ceil(2)).min(MOST_MEMBERS));
    }
    while too_few.0 + 1 < enough {
        let middle = too_few.0.midpoint(enough);
        match bound_at(world, middle) {
            Some(bound) => too_few = (middle, bound),
            None => enough = middle,
        }
    }
    (Some(enough), Some(too_few.1))
}

/// The slope of the line of least squares.
fn slope(points: &[(f64, f64)]) -> f64 {
    let mean = |of: fn(&(f64, f64)) -> f64| points.iter().map(of).sum::<f64>() / points.len() as f64;
    let (mean_x, mean_y) = (mean(|it| it.0), mean(|it| it.1));
    let covariance: f64 = points.iter().map(|(x, y)| (x - mean_x) * (y - mean_y)).sum();
    covariance / points.iter().map(|(x, _)| (x - mean_x).powi(2)).sum::<f64>()
}

/// The bytes a second by which one copy of the data grows.
fn growth(hours: &[Hour], present: Option<(Timestamp, u64)>) -> Option<f64> {
    let points = hours.iter().map(|it| (it.at, it.bytes)).chain(present);
    let points = Vec::from_iter(points.map(|(at, bytes)| (at.as_second() as f64, bytes as f64)));
    (points.last()?.0 - points[0].0 >= SHORTEST_TREND.0).then(|| slope(&points))
}

fn after_seconds(now: Timestamp, seconds: f64) -> Option<Timestamp> {
    now.checked_add(Duration::try_from_secs_f64(seconds).ok().filter(|it| *it < FURTHEST_FORECAST)?).ok()
}

/// When the first volume or disk fills. Each member is taken to get an equal share of its cluster's growth.
fn full_at(world: &World, objects: &Objects, own_growth: f64) -> Option<Timestamp> {
    let each = |growth: f64, members: u32| growth * COPIES as f64 / f64::from(members.max(1));
    let disk_of =
        |name: &String| objects.hosts.get(name).and_then(|host| Some((host.ip, host.disk.as_ref()?.space)));
    let mut disks = BTreeMap::new();
    for cluster in objects.clusters.values().filter(|it| !it.requests.deleted) {
        let is_own = cluster.id == world.cluster.id;
        let growth =
            if is_own { own_growth } else { growth(objects.hours_of(cluster.name()), None).unwrap_or(0.0) };
        for (ip, space) in objects.eventual_hosts(cluster).filter_map(disk_of) {
            let disk = disks.entry((ip, space.id)).or_insert((
                space.capacity().saturating_sub(space.usage.data),
                0.0,
                false,
            ));
            (disk.1, disk.2) = (disk.1 + each(growth, cluster.spec.members), disk.2 || is_own);
        }
    }
    let disks = disks.into_values().filter(|(.., is_used)| *is_used).map(|(room, growth, _)| (room, growth));
    let volumes = world
        .staying()
        .map(|it| (it.volume.size.saturating_sub(it.bytes()), each(own_growth, world.cluster.spec.members)));
    let growing = disks.chain(volumes).filter(|(_, growth)| *growth > 0.0);
    growing.filter_map(|(room, growth)| after_seconds(world.now, room as f64 / growth)).min()
}

fn overloaded_at(world: &World, hours: &[Hour], peak_load: f64) -> Option<Timestamp> {
    if peak_load >= 1.0 {
        return Some(world.now);
    }
    let mut days = BTreeMap::<i64, Demand>::new();
    for hour in hours {
        let peak = days.entry((Hour::number_of(world.now) - hour.number()) / 24).or_default();
        *peak = peak.max(hour.peak);
    }
    // The first day may lack its peak.
    days.pop_last();
    let plan = Membership::plan(world);
    let points = Vec::from_iter(
        days.into_iter().map(|(ago, peak)| (-ago as f64 * DAY, load::share(world, &plan, peak))),
    );
    let rise = (points.len() >= SHORTEST_TREND.1).then(|| slope(&points))?;
    after_seconds(world.now, (1.0 - peak_load) / rise)
}

fn fullness(world: &World) -> f64 {
    let disks = world.staying().filter_map(|it| it.view?.disk).map(|it| (it.usage.data, it.capacity()));
    let all = world.staying().map(|it| (it.bytes(), it.volume.size)).chain(disks);
    all.map(|(bytes, capacity)| bytes as f64 / capacity.max(1) as f64).fold(0.0, f64::max)
}

pub fn advise(objects: &Objects, snapshot: &Snapshot, seen: Option<&Observation>, now: Timestamp) -> Advice {
    let (name, members) = (snapshot.cluster.name(), snapshot.cluster.spec.members);
    let (world, hours) = (World::new(snapshot, seen, now), objects.hours_of(name));
    let unmeasured = Advice {
        name: name.into(),
        members,
        measured_since: hours.first().map(|it| it.at),
        ..Advice::default()
    };
    let Some((seen, bytes)) = seen.filter(|it| !it.is_registering()).zip(world.data_bytes()) else {
        return Advice {
            notes: vec![format!("its data can't be measured now; see `ebb status {name}`")],
            ..unmeasured
        };
    };
    let (least_safe_members, limited_by) = least_size(&world);
    let load_of = |demand| load_at(&world, &Target::of(&world), demand);
    let (growth, peak_load) = (growth(hours, Some((now, bytes))), load_of(peak_of_the_day(&world)));
    let mut notes = Vec::new();
    match (least_safe_members, limited_by, snapshot.demands.peak) {
        (None, Some(bound), _) => {
            notes.push(format!("no size is enough on the present hosts, for its {bound}; add hosts"))
        }
        (Some(least), _, Some((at, peak))) => {
            let load = load_at(&world, &target(&world, least), peak);
            notes.extend((load > SAFE_LOAD).then(|| {
                format!(
                    "its peak in the hour from {} would be {} of what {least} members can carry",
                    time(at),
                    load::percent(load)
                )
            }));
        }
        _ => {}
    }
    if hours.first().is_none_or(|it| world.since(it.at).as_secs_f64() < DAY) {
        notes.push("it has been measured for under a day, so its peak may be yet to come".into());
    }
    notes.extend(crate::autoscale::note(&world, hours, least_safe_members));
    Advice {
        least_safe_members,
        limited_by,
        data_bytes: Some(bytes),
        fullness: Some(fullness(&world)),
        growth_bytes_per_day: growth.map(|it| (it * DAY) as i64),
        full_at: growth.and_then(|it| full_at(&world, objects, it)),
        requests_per_second: Some(seen.requests_per_second),
        load: (!hours.is_empty()).then(|| load_of(load::present(&world).unwrap_or_default())),
        peak_load: (!hours.is_empty()).then_some(peak_load),
        overloaded_at: overloaded_at(&world, hours, peak_load),
        notes,
        ..unmeasured
    }
}
