//! Tells the coordinators when each rest ends, so that they rebuild replicas again even if the operator is gone by then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::Stage;
use ebb_protocol::admin::{Change, Observation};
use ebb_protocol::{COPIES, MemberId};

use crate::world::{Member, World};

/// A restart has no set end, nor has an overdue maintenance, so they get this long, again and again.
const RESTART: Duration = Duration::from_secs(30);
/// The coordinators' count is coarse. It is given this much extra, so that an operator that runs is the one to end a rest.
const MARGIN: Duration = Duration::from_secs(6);

/// Whether it goes on resting after its maintenance has run out, since its host may yet be stopped. Only a sound member
/// does, so that no repair is held back for longer than was asked.
pub fn is_prolonged(world: &World, member: &Member) -> bool {
    is_overdue(world, member) && member.is_up() && others_can_lead(world)
}

fn is_overdue(world: &World, member: &Member) -> bool {
    member.host.is_some_and(|host| host.is_overdue(world.now) && host.fault().is_none())
}

/// A leaver hands no shard to a member that rests, so its drain would otherwise never end. The rest stays off until the
/// leaver is empty, since resuming it would hand the leaver those shards again.
fn others_can_lead(world: &World) -> bool {
    let out = world.members().filter(|it| it.in_maintenance || is_overdue(world, it));
    let has_shards =
        |it: &Member| it.stage >= Some(Stage::Excluded) && it.view.is_some_and(|view| view.replicas > 0);
    let holds_a_drain =
        world.observation.is_some_and(|it| it.bytes_left == 0) && world.members().any(has_shards);
    BTreeSet::from_iter(out.map(Member::zone)).len() < COPIES && !holds_a_drain
}

/// `None` while the coordinators' count is near enough.
pub fn renewal(world: &World, seen: &Observation, resting: &BTreeSet<MemberId>) -> Option<Change> {
    let limit = |id: &MemberId| {
        let member = world.members.get(id).filter(|member| member.in_maintenance);
        let maintenance = member.and_then(|it| it.host?.maintenance_until).map(|until| world.since(until));
        let has_no_end = world.state.restart.iter().any(|batch| batch.members.contains(id))
            || world.members.get(id).is_some_and(|member| is_prolonged(world, member));
        let restart = has_no_end.then_some(RESTART);
        (*id, maintenance.max(restart).unwrap_or_default() + MARGIN)
    };
    let limits: BTreeMap<MemberId, Duration> = resting.iter().map(limit).collect();
    let is_near = |(id, limit): (&MemberId, &Duration)| {
        seen.rest_limits.get(id).is_some_and(|left| left.abs_diff(*limit) <= MARGIN * 2 / 3)
    };
    (!limits.iter().all(is_near)).then_some(Change::LimitRests(limits))
}
