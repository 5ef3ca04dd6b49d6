//! Bringing every member to the spec's config, one batch at a time, and going back if members can't start with it.
//!
//! A new config and a member that has drifted are the same case: a process reports something other than the spec.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::RestartPhase::{HandingOff, Lingering, Starting};
use ebb_api::{ClusterSpec, Config, Pod, PodStatus, Restart, Write};
use ebb_protocol::{COPIES, MemberId};

use crate::draft::Draft;
use crate::world::{Member, SHORT_STALL, World, config_at_origin, ids};
use crate::{canary, gate};

/// Lets clients follow the redirects to the new primaries before the old ones hang up.
const LINGER: Duration = Duration::from_millis(250);
/// A larger map is broadcast less often, and takes clients longer to fetch.
const LINGER_PER_MEMBER: Duration = Duration::from_micros(500);
/// A primary with nowhere to go doesn't hold a restart for longer than this.
const HANDOFF_LIMIT: Duration = Duration::from_secs(10);
/// After this a batch is given up and chosen again, so that its members don't stay resting.
const BATCH_LIMIT: Duration = Duration::from_secs(30);
/// This many failed starts in a row on a new config count against it, whatever the exit code.
const FAILED_STARTS: u32 = 3;
/// A batch runs a new config for this long before the next gets it or it is settled, so that its effect can show.
const SOAK: Duration = Duration::from_secs(1);
/// The soak for a member that has ended on the config since, which may be the start of a crash loop.
const SOAK_AFTER_AN_EXIT: Duration = Duration::from_secs(5);
const RETRY_FAILED_POD: Duration = Duration::from_secs(5);

/// Needs nothing from the database, which a bad config may have taken down.
pub fn undo_failures(world: &World, draft: &mut Draft) {
    let spec = &world.cluster.spec;
    let failed: Vec<&Member> = world.members().filter(|member| cannot_start(world, member)).collect();
    let on_the_spec = failed.iter().copied().find(|member| member.assigned == spec.config);
    // Labels from earlier releases lack the settled config, and the database may be too far down to report one.
    let shows_another = |member: &&Member| {
        member.assigned != spec.config && member.is_running() && !cannot_start(world, member)
    };
    let running = || world.members().find(shows_another).map(|member| member.assigned);
    let settled = world.state.settled_config.or_else(running).or_else(|| config_at_origin(world.cluster));
    let victim = on_the_spec.or_else(|| killed_by_the_spec(world));
    if let Some((member, config)) = victim.zip(settled.filter(|settled| *settled != spec.config)) {
        let why = member.pod.and_then(|pod| pod.status.last_exit.as_ref()).map_or("", |exit| &exit.message);
        let reason = format!("{} could not start with the new config: {why}", world.name(member.id));
        return roll_back(world, draft, config, reason);
    }
    match canary::next(world) {
        Some(canary::Next::RollBack(config, reason)) => return roll_back(world, draft, config, reason),
        Some(canary::Next::Note(suspicion)) => draft.state.suspicion = suspicion,
        Some(canary::Next::Try(suspicion, member, config)) => {
            draft.state.suspicion = Some(suspicion);
            draft.event(
                "Canary",
                format!("{} keeps being killed, so it tries the earlier config", world.name(member)),
            );
            return draft.restart_pod(member, config);
        }
        None => {}
    }
    // A pod that was given the right config may have been tampered with, so it too is replaced now and then.
    let old = |pod: &Pod| world.since(pod.metadata.creation_timestamp) > RETRY_FAILED_POD;
    for member in failed.iter().filter(|member| member.assigned != spec.config || member.pod.is_some_and(old))
    {
        draft.restart_pod(member.id, spec.config);
    }
}

fn roll_back(world: &World, draft: &mut Draft, config: Config, reason: String) {
    let state = &mut draft.state;
    state.previous_config.take_if(|previous| *previous == config);
    (state.settled_config, state.suspicion, state.restart) = (Some(config), None, None);
    let (spec, layout) = (ClusterSpec { config, ..world.cluster.spec.clone() }, world.cluster.layout.clone());
    draft.writes.push(Write::RollBack { spec: spec.into(), layout, reason });
}

fn cannot_start(world: &World, member: &Member) -> bool {
    let keeps_failing = member.pod.is_some_and(|pod| pod.status.restarts >= FAILED_STARTS)
        && member.exit().is_some_and(|exit| exit.code.is_some_and(|code| code != 0));
    let wanted = world.cluster.spec.config;
    let was_rolled_back =
        member.assigned != wanted && world.state.settled_config.is_none_or(|it| it == wanted);
    member.rejects_its_config()
        || (was_just_restarted(world, member) && keeps_failing)
        || (was_rolled_back && is_in_a_crash_loop(world, member))
}

/// A config may have a signal end its members, as they start or soon after. Anybody can send one, so the config is
/// blamed only for crash loops, and only while other members are left in peace.
fn killed_by_the_spec<'w, 'a>(world: &'w World<'a>) -> Option<&'w Member<'a>> {
    let has_it = |member: &&Member| member.assigned == world.cluster.spec.config;
    let (victims, others): (Vec<&Member>, Vec<_>) =
        world.staying().partition(|member| has_it(member) && is_in_a_crash_loop(world, member));
    let mut bystanders = others.iter().filter(|member| !was_just_restarted(world, member)).peekable();
    let is_peaceful = bystanders.peek().is_some() && !bystanders.any(|member| has_just_ended(world, member));
    let spares_none = !others.iter().any(has_it);
    // If its agent gave up, no process read the config.
    let mut that_ran = victims.into_iter().filter(|it| it.pod.is_some_and(|pod| pod.status.keeps_dying()));
    that_ran.find(|member| spares_none || is_killed_from_the_start(member)).filter(|_| is_peaceful)
}

/// Its exits began with its pod, and it doesn't end of its own accord, as it would for a failed disk.
fn is_killed_from_the_start(member: &Member) -> bool {
    let began = |pod: &Pod| Some(pod.status.streak?.since.duration_since(pod.metadata.creation_timestamp));
    let last_exit = member.pod.and_then(|pod| pod.status.last_exit.as_ref());
    last_exit.is_some_and(|exit| exit.code.is_none())
        && member.pod.and_then(began).is_some_and(|after| after.unsigned_abs() < PodStatus::STEADY)
}

fn was_just_restarted(world: &World, member: &Member) -> bool {
    let batch = world.state.restart.as_ref();
    batch.is_some_and(|batch| batch.phase == Starting && batch.members.contains(&member.id))
}

/// Goes by the agent's word alone.
fn is_in_a_crash_loop(world: &World, member: &Member) -> bool {
    member.pod.is_some_and(|pod| pod.status.crash_loop().is_some()) && has_just_ended(world, member)
}

fn has_just_ended(world: &World, member: &Member) -> bool {
    let exit = member.pod.and_then(|pod| pod.status.last_exit.as_ref());
    exit.is_some_and(|exit| world.since(exit.at) < PodStatus::STEADY)
}

pub fn roll(world: &World, draft: &mut Draft) {
    settle(world, draft);
    let Some(batch) = &world.state.restart else {
        draft.state.restart =
            next_batch(world).map(|members| Restart { members, phase: HandingOff, since: world.now });
        return;
    };
    let is_due = |member: &&Member| batch.members.contains(&member.id) && !canary::is_held(world, member);
    let members: Vec<&Member> = world.staying().filter(is_due).collect();
    let (ids, waited) = (ids(members.iter().copied()), world.since(batch.since));
    let over = match batch.phase {
        Starting => members.iter().all(|member| member.reported() == Some(member.assigned)),
        _ => world.cluster.requests.paused || !members.iter().any(|member| is_outdated(world, member)),
    };
    let linger = LINGER + LINGER_PER_MEMBER * world.members.len() as u32;
    let next_phase = match batch.phase {
        _ if over || waited > BATCH_LIMIT => None,
        HandingOff if have_handed_off(world, &members) || waited > HANDOFF_LIMIT => Some(Lingering),
        // The fresh check before the batch goes down.
        Lingering if waited > linger && world.is_whole() && quorum_survives(world, &ids) => {
            ids.iter().for_each(|&member| draft.restart_pod(member, world.cluster.spec.config));
            draft.event(
                "Restarting",
                format!("restarting {} with the spec's config", world.list(ids.clone())),
            );
            Some(Starting)
        }
        _ => return,
    };
    draft.state.restart = next_phase.map(|phase| Restart { members: ids, phase, since: world.now });
}

pub fn is_outdated(world: &World, member: &Member) -> bool {
    let wanted = world.cluster.spec.config;
    member.reported().is_some_and(|reported| reported != wanted || member.assigned != wanted)
        && !canary::is_held(world, member)
}

/// Members that were given the new config and are down. Nobody else gets it until they are back.
pub fn halted_by(world: &World) -> BTreeSet<MemberId> {
    let wanted = world.cluster.spec.config;
    let on_trial = |member: &Member| member.assigned == wanted && world.state.settled_config != Some(wanted);
    ids(world.staying().filter(|member| on_trial(member) && !member.is_up() && member.host_is_ready()))
}

/// The members that run a config which has yet to be settled. Going back to the settled one is never held up.
fn on_trial<'w, 'a>(world: &'w World<'a>) -> impl Iterator<Item = &'w Member<'a>> {
    let wanted = world.cluster.spec.config;
    world
        .staying()
        .filter(move |it| world.state.settled_config != Some(wanted) && it.reported() == Some(wanted))
}

/// What keeps a new config from going on to the next batch.
pub fn held_by(world: &World) -> Option<String> {
    on_trial(world).next().filter(|_| world.state.restart.is_none()).and(gate::harm(
        world.observation?,
        world.state.usual_micros(),
        false,
    ))
}

/// Members that have yet to show that they keep running with the new config.
pub fn soaking(world: &World) -> BTreeSet<MemberId> {
    let is_fresh = |member: &&Member| {
        let soak = if has_just_ended(world, member) { SOAK_AFTER_AN_EXIT } else { SOAK };
        member.view.is_some_and(|view| Duration::from_millis(view.steady_millis) < soak)
    };
    ids(on_trial(world).filter(is_fresh))
}

/// A config is settled once every member that is up, and every one that was given it, keeps running with it.
fn settle(world: &World, draft: &mut Draft) {
    let wanted = world.cluster.spec.config;
    let agrees =
        |member: &Member| member.reported().map_or(member.assigned != wanted, |config| config == wanted);
    let running = world.staying().find_map(Member::reported);
    if world.state.settled_config.is_none() {
        // After a lost store the first zone may be trying a config, and only leavers may be left to show one that works.
        let reported = || world.members().filter_map(Member::reported);
        let origin = config_at_origin(world.cluster).filter(|origin| reported().any(|it| it == *origin));
        draft.state.settled_config = origin.or(running).or_else(|| reported().next());
    } else if running.is_some()
        && world.staying().all(agrees)
        && soaking(world).is_empty()
        && running != world.state.settled_config
    {
        (draft.state.previous_config, draft.state.settled_config) = (world.state.settled_config, running);
    }
}

/// The outdated members of one zone. With only 3 zones it takes half, and the rest stand in for them.
fn next_batch(world: &World) -> Option<BTreeSet<MemberId>> {
    let due = |member: &Member| is_outdated(world, member) && member.host_is_ready();
    if world.cluster.requests.paused
        || !world.is_whole()
        || !world.staying().any(due)
        || !halted_by(world).is_empty()
        || held_by(world).is_some()
        || !soaking(world).is_empty()
    {
        return None;
    }
    let mut zones: BTreeMap<&str, Vec<&Member>> = BTreeMap::new();
    for member in world.staying().filter(|member| member.is_up()) {
        zones.entry(member.zone()).or_default().push(member);
    }
    let batch_in = |members: &Vec<&Member>| {
        let most = if zones.len() > COPIES { members.len() } else { (members.len() / 2).max(1) };
        let mut batch = BTreeSet::new();
        for member in members.iter().filter(|member| due(member)) {
            batch.insert(member.id);
            if batch.len() > most || !quorum_survives(world, &batch) {
                batch.remove(&member.id);
            }
        }
        batch
    };
    zones.values().map(batch_in).find(|batch| !batch.is_empty())
}

fn have_handed_off(world: &World, members: &[&Member]) -> bool {
    let rests =
        |member: &Member| world.observation.is_some_and(|seen| seen.policy.resting.contains(&member.id));
    members.iter().all(|member| rests(member) && member.view.is_some_and(|view| view.primaries == 0))
}

fn quorum_survives(world: &World, batch: &BTreeSet<MemberId>) -> bool {
    let Some(seen) = world.observation else { return false };
    let quorum = &seen.quorum;
    // One from the last batch gets no time to catch up, since its restart may not have cured it.
    let is_behind = |id| quorum.stalls.get(id).is_some_and(|stall| *stall > SHORT_STALL);
    let left =
        |id| !batch.contains(id) && !is_behind(id) && world.members.get(id).is_some_and(Member::can_vote);
    match &quorum.target {
        Some(target) => batch.is_disjoint(target) && batch.is_disjoint(&quorum.voters),
        None => 2 * quorum.voters.iter().filter(|id| left(*id)).count() > quorum.voters.len(),
    }
}

/// Some member has been given a config that has yet to be settled, so the present latency may be its doing.
pub fn has_begun_a_trial(world: &World) -> bool {
    world.state.settled_config.is_some_and(|settled| world.staying().any(|member| member.assigned != settled))
}
