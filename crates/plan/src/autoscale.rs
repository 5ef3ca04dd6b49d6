//! Keeping a cluster at its least safe size.
//!
//! Too many members cost money, and too few an outage. So it grows on what it sees now, and shrinks only on a whole day
//! of evidence.

use std::time::Duration;

use ebb_api::words::time;
use ebb_api::{Autoscale, Bound, Hour, Snapshot};
use ebb_protocol::admin::{Hindrance, Observation};
use jiff::Timestamp;

use crate::advice::{bound_at, least_size};
use crate::guards::stored_spec_problem;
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
    /// The cluster is too small, and is to be grown as soon as what holds it has ended.
    Held(String),
}

/// `unsaved` is the time for which the cluster has been watched since `hours` were stored.
pub fn autoscale(
    snapshot: &Snapshot,
    seen: &Observation,
    (hours, unsaved): (&[Hour], Duration),
    now: Timestamp,
) -> Option<Resizing> {
    let (Autoscale { min, max }, members) = (snapshot.cluster.spec.autoscale?, snapshot.cluster.spec.members);
    if let Some(problem) = stored_spec_problem(&snapshot.cluster) {
        return Some(Resizing::Stuck(problem));
    }
    let world = World::new(snapshot, Some(seen), now);
    if seen.is_registering() || seen.shards.total == 0 {
        return None;
    }
    let bound = bound_at(&world, members);
    if let Some(why) = held_by(&world, bound) {
        return bound.map(|bound| {
            Resizing::Held(format!("{members} members are too few for its {bound}, but {why}"))
        });
    }
    if bound.is_none()
        && members >= min
        && (members == min || shrink_held_by(&world, hours, unsaved).is_some())
    {
        return None;
    }
    let (least, limit) = least_size(&world);
    let wanted = least.unwrap_or(members).max(min).min(max);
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

/// What keeps the cluster from any change of size. `bound` says why it is too small, if it is.
///
/// Only a pause or a person's size holds a cluster that refuses writes, since no change could end meanwhile. A growth takes
/// the place of a rollout's waiting step, so it waits for that long. A running resize holds nothing: it is the autoscaler's
/// own, or a person's of over a day ago.
fn held_by(world: &World, bound: Option<Bound>) -> Option<String> {
    let (requests, members) = (&world.cluster.requests, world.cluster.spec.members);
    let runs_another_change = requests.origin.as_ref().is_some_and(|it| it.spec.members == members);
    if let Some(at) = requests.sized_by_hand.filter(|at| world.since(*at) < DAY) {
        Some(format!("a person chose its size at {}, which stands for a day", time(at)))
    } else if requests.hold_removals() {
        Some("it is paused, or is being rebuilt from its volumes".into())
    } else if world.blockages().any(|it| it.kind == Hindrance::Full) {
        None
    } else if world.snapshot.turn.is_some() || (runs_another_change && bound != Some(Bound::Space)) {
        Some("a change is running".into())
    } else {
        None
    }
}

fn shrink_held_by(world: &World, hours: &[Hour], unsaved: Duration) -> Option<String> {
    let Some(window) = &world.cluster.spec.window else { return Some("its spec has no window".into()) };
    let (requests, now) = (&world.cluster.requests, Hour::number_of(world.now));
    let was_watched = |number: i64| {
        let due = if number < now {
            Hour::SECONDS
        } else {
            world.now.as_second().rem_euclid(Hour::SECONDS) - unsaved.as_secs() as i64
        };
        let watched = hours.iter().rfind(|it| it.number() == number).map_or(0, |it| it.watched);
        i64::from(watched) + LONGEST_GAP_SECONDS >= due
    };
    // 0.6.0 kept only the latest request.
    let autoscaled_at =
        requests.autoscaled_at.or((requests.latest.by == AUTOSCALER).then_some(requests.latest.at));
    if requests.origin.is_some() {
        Some("a change is running".into())
    } else if autoscaled_at.is_some_and(|at| world.since(at) < DAY) {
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
    if let Some(problem) = stored_spec_problem(world.cluster) {
        return Some(problem);
    }
    let wanted = Some(least?.max(min).min(max)).filter(|wanted| *wanted != members)?;
    let why = held_by(world, bound_at(world, members));
    // Only the orchestrator's core knows how much is unsaved, so this allows for the most.
    let why = why.or_else(|| shrink_held_by(world, hours, SAVE_INTERVAL).filter(|_| wanted < members))?;
    Some(format!("autoscale doesn't take it to {wanted} members now, because {why}"))
}
