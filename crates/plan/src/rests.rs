//! Tells the coordinators when each rest ends, so that they rebuild replicas again even if the operator is gone by then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::admin::{Change, Observation};

use crate::world::World;

/// A restart has no set end, so it gets this long, again and again.
const RESTART: Duration = Duration::from_secs(30);
/// The coordinators' count is coarse. It is given this much extra, so that an operator that runs is the one to end a rest.
const MARGIN: Duration = Duration::from_secs(6);

/// `None` while the coordinators' count is near enough.
pub fn renewal(world: &World, seen: &Observation, resting: &BTreeSet<MemberId>) -> Option<Change> {
    let limit = |id: &MemberId| {
        let member = world.members.get(id).filter(|member| member.in_maintenance);
        let maintenance = member.and_then(|it| it.host?.maintenance_until).map(|until| world.since(until));
        let restart = world.state.restart.iter().any(|batch| batch.members.contains(id)).then_some(RESTART);
        (*id, maintenance.max(restart).unwrap_or_default() + MARGIN)
    };
    let limits: BTreeMap<MemberId, Duration> = resting.iter().map(limit).collect();
    let is_near = |(id, limit): (&MemberId, &Duration)| {
        seen.rest_limits.get(id).is_some_and(|left| left.abs_diff(*limit) <= MARGIN * 2 / 3)
    };
    (!limits.iter().all(is_near)).then_some(Change::LimitRests(limits))
}
