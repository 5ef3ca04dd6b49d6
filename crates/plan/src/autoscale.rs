//! Keeping a cluster at its least safe size.
//!
//! Too many members cost money, and too few an outage. So it grows on what it sees now, and shrinks only on a whole day
//! of evidence.

use std::time::Duration;

use ebb_api::words::time;
use ebb_api::{Autoscale, Hour, Snapshot};
use ebb_protocol::admin::Observation;
use jiff::Timestamp;

use crate::advice::{bound_at, least_size};
use crate::membership::Membership;
use crate::world::World;

/// No token can have this name.
pub const AUTOSCALER: &str = "the autoscaler";
const DAY: Duration = Duration::from_hours(24);
/// An hour that was watched for less may have had the day's peak in its gap.
const LONGEST_GAP_SECONDS: i64 = 360;
/// The present hour is stored this often.
pub const SAVE_INTERVAL: Duration = Duration::from_secs(300);

pub enum Resizing {
    /// The new size, with the reason.
    To(u32, String),
    /// The cluster is too small, and can't be grown.
    Stuck(String),
}

pub fn autoscale(
    snapshot: &Snapshot,
    seen: &Observation,
    hours: &[Hour],
    now: Timestamp,
) -> Option<Resizing> {
    let (Autoscale { min, max }, members) = (snapshot.cluster.spec.autoscale?, snapshot.cluster.spec.members);
    let world = World::new(snapshot, Some(seen), now);
    if seen.is_registering() || seen.shards.total == 0 || held_by(&world).is_some() {
        return None;
    }
    let bound = bound_at(&world, members);
    if bound.is_none() && members >= min && (members == min || shrink_held_by(&world, hours).is_some()) {
        return None;
    }
    let (least, limit) = least_size(&world);
    let wanted = least.unwrap_or(members).clamp(min, max);
    let why = match (least, limit) {
        (Some(least), Some(limit)) => format!("its least safe size is {least} members, limited by {limit}"),
        _ => "no size is enough on the present hosts".into(),
    };
    match bound {
        _ if wanted > members => {
            Some(Resizing::To(wanted, format!("{why}, and autoscale is {min} to {max}")))
        }
        Some(_) if least.is_some() => Some(Resizing::Stuck(format!("{why}, but autoscale.max is {max}"))),
        Some(_) => Some(Resizing::Stuck(why)),
        // It may have been pushed over its max by a person, and needs more than that.
        None => (wanted < members && Some(wanted) >= least)
            .then(|| Resizing::To(wanted, format!("after a day of low use, {why}"))),
    }
}

/// What keeps it from any change of size. Its own shrink gives way to a growth.
fn held_by(world: &World) -> Option<String> {
    let requests = &world.cluster.requests;
    let is_its_shrink = |origin: &&ebb_api::Revision| {
        requests.latest.by == AUTOSCALER && origin.spec.members > world.cluster.spec.members
    };
    if let Some(at) = requests.sized_by_hand.filter(|at| world.since(*at) < DAY) {
        Some(format!("a person chose its size at {}, which stands for a day", time(at)))
    } else if requests.hold_removals() {
        Some("it is paused, or is being rebuilt from its volumes".into())
    } else if world.snapshot.turn.is_some() || requests.origin.as_ref().is_some_and(|it| !is_its_shrink(&it))
    {
        Some("a change is running".into())
    } else {
        None
    }
}

fn shrink_held_by(world: &World, hours: &[Hour]) -> Option<String> {
    let Some(window) = &world.cluster.spec.window else { return Some("its spec has no window".into()) };
    let (requests, now) = (&world.cluster.requests, Hour::number_of(world.now));
    let was_watched = |number: i64| {
        let due = if number < now {
            Hour::SECONDS
        } else {
            world.now.as_second().rem_euclid(Hour::SECONDS) - SAVE_INTERVAL.as_secs() as i64
        };
        let watched = hours.iter().rfind(|it| it.number() == number).map_or(0, |it| it.watched);
        i64::from(watched) + LONGEST_GAP_SECONDS >= due
    };
    if requests.origin.is_some()
        || (requests.latest.by == AUTOSCALER && world.since(requests.latest.at) < DAY)
    {
        Some("it was resized less than a day ago".into())
    } else if !(now - 24..=now).all(was_watched) {
        Some("it hasn't been seen to serve for all of the last day".into())
    } else if let Some(opens) = window.opens_after(world.now) {
        Some(format!("its window opens at {}", time(opens)))
    } else if !world.is_whole() || !crate::waits::unmet(world, &Membership::plan(world)).is_empty() {
        Some("it is degraded".into())
    } else {
        None
    }
}

/// Why a cluster that has `autoscale` isn't at its least safe size.
pub fn note(world: &World, hours: &[Hour], least: Option<u32>) -> Option<String> {
    let (Autoscale { min, max }, members) = (world.cluster.spec.autoscale?, world.cluster.spec.members);
    let wanted = Some(least?.clamp(min, max)).filter(|wanted| *wanted != members)?;
    let why = held_by(world).or_else(|| shrink_held_by(world, hours).filter(|_| wanted < members))?;
    Some(format!("autoscale doesn't take it to {wanted} members now, because {why}"))
}
