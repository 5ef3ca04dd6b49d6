//! Passes each `ebb forget` on to the database, for as long as the absence lasts that it was given for.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Host, OperatorState, PodStatus};
use ebb_protocol::admin::{Change, MemberView, Observation};
use ebb_protocol::{COPIES, ForgetId, MemberId};
use jiff::{SignedDuration, Timestamp};

use crate::blockers::forget_command;
use crate::outage::are_most_gone;
use crate::step::request_note;
use crate::world::{Member, World, ids};

/// The coordinators notice a return too, but only if they had heard of the command by then.
pub fn note(world: &World, state: &mut OperatorState) {
    state.held_back.retain(|id, _| world.members.get(id).is_some_and(|it| needs_the_absence(world, it)));
    let members = || world.members().filter_map(|it| Some((it.id, it.host?, it.is_up())));
    for (member, host, is_up) in members().chain(with_hosts(world, world.strays.iter().copied())) {
        if host.forgotten && (is_up || host.ready && !host.unheard) && !state.held_back.contains_key(&member)
        {
            state.returned.insert(member, host.forget_id.unwrap_or_default());
        }
    }
    state.returned.retain(|member, _| !world.snapshot.destroyed.contains(member));
    state.given_up = given_up(state, members());
}

/// Whether the database has yet to go on without the member, and can.
fn needs_the_absence(world: &World, member: &Member) -> bool {
    let is_done_without = world.observation.is_some_and(|seen| !seen.is_registering())
        && member.view.is_none_or(|view| view.replicas == 0);
    let zones = BTreeSet::from_iter(world.members().filter(|it| it.is_given_up).map(Member::zone));
    !is_done_without && member.pod.is_none() && zones.len() < COPIES && !are_most_gone(world)
}

/// The change that tells the coordinators who is given up. It goes by their list, since an old store may lack some of a
/// host's members.
pub fn change(world: &World, seen: &Observation) -> Option<Change> {
    let given_up = given_up(world.state, with_hosts(world, seen.members.iter()));
    // They don't say which commands they have, and a new request may be another for the same members.
    let may_be_new = !given_up.is_empty() && request_note(world.snapshot, seen).is_some();
    (may_be_new || given_up.keys().ne(&seen.given_up)).then_some(Change::GiveUpUntilBack(given_up))
}

/// Pairs each member with its host, and with whether the member is up.
fn with_hosts<'a>(
    world: &'a World,
    views: impl Iterator<Item = &'a MemberView>,
) -> impl Iterator<Item = (MemberId, &'a Host, bool)> {
    views.filter_map(|it| Some((it.spec.id, world.snapshot.hosts.get(&it.spec.host)?, it.up)))
}

fn given_up<'a>(
    state: &OperatorState,
    members: impl Iterator<Item = (MemberId, &'a Host, bool)>,
) -> BTreeMap<MemberId, ForgetId> {
    members.filter_map(|(member, host, _)| Some((member, state.forget_covering(member, host)?))).collect()
}

/// A pod's status keeps its streak of exits after a start has succeeded.
fn is_still_looping(status: &PodStatus, now: Timestamp) -> bool {
    const FAILED_START: SignedDuration = SignedDuration::from_secs(2);
    const BACKOFF: SignedDuration = SignedDuration::from_secs(6);
    let is_recent = match status.pid {
        Some(_) => status.started_at.is_some_and(|start| now.duration_since(start) < FAILED_START),
        None => status.last_exit.as_ref().is_some_and(|exit| now.duration_since(exit.at) < BACKOFF),
    };
    status.crash_loop().is_some() && is_recent
}

/// The one command that gives up those of these members that are away. A host that runs can't be forgotten, so a member
/// that can't start there takes `ebb recover`.
pub fn give_up_command<'a>(world: &World, members: impl Iterator<Item = &'a Member<'a>>) -> Option<String> {
    let members = Vec::from_iter(members);
    let cannot_start = |it: &&Member| {
        !it.is_up()
            && !it.rejects_its_config()
            && it.pod.is_some_and(|pod| is_still_looping(&pod.status, world.now))
    };
    let (name, broken) =
        (world.cluster.name(), world.names(ids(members.iter().copied().filter(cannot_start))));
    let recovery = format!("`ebb recover {name} --accept-data-loss {name} --give-up {}`", broken.join(","));
    // With no leader, that is refused while any host may have newer members.
    let recovery = match world.snapshot.unheard_hosts() {
        unheard if unheard.is_empty() || world.observation.is_some() => recovery,
        unheard => format!("`ebb forget {}` and then {recovery}", unheard.join(" ")),
    };
    forget_command(members.into_iter()).or((!broken.is_empty()).then_some(recovery))
}

#[test]
fn a_member_that_has_started_after_many_exits_is_not_to_be_given_up() {
    let at = |second| Timestamp::from_second(second).unwrap();
    let mut status = PodStatus::default();
    for second in 0..5 {
        status.note_exit(ebb_api::Exit { at: at(second), code: Some(1), message: String::new() });
    }
    assert_eq!([9, 20].map(|now| is_still_looping(&status, at(now))), [true, false]);
    (status.pid, status.started_at) = (Some(1), Some(at(5)));
    assert_eq!([5, 9].map(|now| is_still_looping(&status, at(now))), [true, false]);
}
