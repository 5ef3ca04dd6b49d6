//! How much is left to copy, and how long that will take.
//!
//! A new leader has measured no rate and knows no sizes, so the operator notes a [`Milestone`] every few seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{Drain, Milestone, Operation};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Hindrance, Observation, Standing};
use ebb_protocol::copy::USUAL_STREAMS;

use crate::hindsight::Hindsight;
use crate::limits;
use crate::membership::Membership;
use crate::removal::Seen;
use crate::world::{Member, World};

/// What one receiver is taken to copy in a second, until a drain of the cluster has been measured.
const ASSUMED_COPY_RATE: u64 = 210 << 20;
/// A machine takes no more than this many receivers would, however many share it.
const RECEIVERS_ON_A_MACHINE: f64 = 3.0;
/// A newcomer has few clients and many sources, so it takes as much as this many other receivers.
const RECEIVERS_IN_A_NEWCOMER: f64 = 1.5;
const MILESTONE_INTERVAL: Duration = Duration::from_secs(5);
/// The leader's measure of the rate means little this soon after its election, or after a request.
const WARM_UP: Duration = Duration::from_millis(1500);
/// At this many times below the assumed rate, copies count as having stopped.
pub const STANDSTILL: u64 = 1000;
/// At this many times the milestone's rate, the present one is believed instead.
const SPEED_UP: u64 = 3;
/// A drain is ending for its last seconds. Fewer bytes count as so many, since the rate of one that has stopped only fades.
const ENDING: (u64, u64) = (3, 16 << 20);
/// Growth is averaged over this long, since compactions make it uneven.
const GROWTH_WINDOW: Duration = Duration::from_secs(60);
/// Here a drain takes three times as long as without writes, and beyond it soon hundreds of times.
const HOPELESS_HEADWIND: f64 = 2.0;

/// How many members receive, and for how many they count where they share machines. Newcomers take all there is to move.
fn receivers(world: &World, plan: &Membership) -> (u64, f64) {
    let staying = || world.members().filter(|member| plan.keeps(member));
    let is_growing = !plan.joiners.is_empty() || staying().any(|member| world.is_newcomer(member));
    let present = staying().filter(|member| !is_growing || world.is_newcomer(member));
    let mut machines = BTreeMap::new();
    for host in present.map(|member| member.host).chain(plan.joiners.iter().map(|joiner| Some(joiner.host))) {
        *machines.entry(host.map(|host| host.ip)).or_insert(0) += 1;
    }
    let each = if is_growing { RECEIVERS_IN_A_NEWCOMER } else { 1.0 };
    let counted = machines.values().map(|members| RECEIVERS_ON_A_MACHINE.min(*members as f64 * each));
    (machines.values().sum::<u64>().max(1), counted.sum::<f64>().max(1.0))
}

fn cap(world: &World) -> u64 {
    limits::cap(world).unwrap_or(u64::MAX)
}

/// A drain that is only starting, or between two copies, is taken to be no slower than `least`.
pub fn present_rate_of_a_member(world: &World, least: u64) -> u64 {
    let copied = world.observation.map_or(0, |seen| seen.copy_bytes_per_second);
    (copied / receivers(world, &Membership::plan(world)).0).max(least).min(cap(world))
}

pub fn assumed_rate(world: &World, plan: &Membership) -> u64 {
    let (members, counted) = receivers(world, plan);
    ((world.state.copy_rate.unwrap_or(ASSUMED_COPY_RATE) as f64 * counted) as u64)
        .min(cap(world).saturating_mul(members.min(senders(world, plan))))
}

/// Leavers send their own data. A few share that with the other replicas, which the cap holds no more than the receivers.
fn senders(world: &World, plan: &Membership) -> u64 {
    let leavers = world.members().filter(|member| !plan.keeps(member)).count();
    if leavers < ebb_protocol::COPIES { u64::MAX } else { leavers as u64 }
}

/// A drain's last copies run alone, which takes about as long as one copy does among the others.
pub fn assumed_tail_seconds(world: &World) -> f64 {
    let shards = world.observation.map_or(0, |seen| seen.shards.total).max(1);
    let stream = world.state.copy_rate.unwrap_or(ASSUMED_COPY_RATE) / USUAL_STREAMS as u64;
    world.data_bytes().unwrap_or(0) as f64 / shards as f64 / stream.min(cap(world)).max(1) as f64
}

/// The largest shard that a leaver holds goes to one receiver, however many there are.
pub fn seconds_for_the_largest_shard(world: &World, plan: &Membership) -> f64 {
    let Some(seen) = world.observation else { return 0.0 };
    let leaves = |id: &MemberId| world.members.get(id).is_some_and(|member| !plan.keeps(member));
    let moving =
        seen.shard_bytes.iter().zip(&seen.shard_members).filter(|(_, members)| members.iter().any(leaves));
    let rate = world.state.copy_rate.unwrap_or(ASSUMED_COPY_RATE).min(cap(world)).max(1);
    moving.map(|(bytes, _)| *bytes).max().unwrap_or(0) as f64 / rate as f64
}

/// Whether most receivers have copies running and waiting. The rate at any other time says nothing about another drain.
pub fn is_in_full_flow(world: &World, plan: &Membership) -> bool {
    let Some((seen, in_flight)) = world.observation.and_then(|seen| Some((seen, seen.in_flight?))) else {
        return false;
    };
    seen.bytes_left > 2 * in_flight.bytes_left && 2.0 * in_flight.receivers as f64 >= receivers(world, plan).1
}

/// Whether the other leavers will be drained in a moment. A proof that began now would hold theirs up, and have the
/// same logs read twice.
pub fn is_about_to_end(world: &World, seen: &Observation) -> bool {
    world.members().any(|member| Seen::of(member) == Seen::Draining)
        && seen.bytes_left.max(ENDING.1) / ENDING.0 < seen.copy_bytes_per_second
}

/// What the milestone says about later drains.
pub fn rate_of_a_receiver(world: &World, milestone: Milestone) -> Option<u64> {
    let plan = Membership::plan(world);
    let rate = (milestone.bytes_per_second as f64 / receivers(world, &plan).1) as u64;
    (is_in_full_flow(world, &plan) && cap(world) == u64::MAX && rate > 0).then_some(rate)
}

fn tail_seconds(world: &World, seen: &Observation, rate: u64) -> f64 {
    let noted = world.running_operation().and_then(|operation| operation.milestone);
    match (seen.in_flight, noted) {
        (Some(in_flight), _) => in_flight.tail_seconds(seen.bytes_left, rate),
        (None, Some(noted)) => noted.tail_millis as f64 / 1e3,
        (None, None) => assumed_tail_seconds(world),
    }
}

/// The milestone that is due, if any. A drain that stands still writes none.
pub fn next_milestone(world: &World) -> Option<Milestone> {
    let (seen, operation) = (world.observation?, world.running_operation()?);
    let start = Milestone {
        at: operation.started_at,
        bytes_copied: operation.bytes_moved_before,
        ..Default::default()
    };
    let last = operation.milestone.unwrap_or(start);
    let (stretch, copied) = (world.since(last.at), seen.copied_bytes.saturating_sub(last.bytes_copied));
    if stretch < MILESTONE_INTERVAL || copied == 0 || seen.bytes_left == 0 || seen.is_registering() {
        return None;
    }
    let undisturbed = stretch < MILESTONE_INTERVAL * 3 / 2
        && stretch < leader_age(seen)
        && !is_held(world)
        && !seen.policy.paused;
    let measured = (copied as f64 / stretch.as_secs_f64()) as u64;
    // Copies arrive in bursts, so a stretch is believed alone only if the pace has plainly changed.
    let is_steady = measured.max(last.bytes_per_second) < measured.min(last.bytes_per_second) * SPEED_UP;
    let measured = if is_steady { measured.midpoint(last.bytes_per_second) } else { measured };
    let bytes_stored = world.members().map(Member::bytes).sum::<u64>();
    let grown = if last.bytes_stored == 0 { 0.0 } else { bytes_stored as f64 - last.bytes_stored as f64 };
    let window = world.since(operation.started_at).saturating_sub(MILESTONE_INTERVAL).min(GROWTH_WINDOW);
    let surprise = grown - last.growth_per_second as f64 * stretch.as_secs_f64();
    let bytes_per_second = if undisturbed { measured } else { last.bytes_per_second };
    Some(Milestone {
        tail_millis: (1e3
            * tail_seconds(world, seen, if undisturbed { measured } else { seen.copy_bytes_per_second }))
            as u64,
        bytes_stored,
        growth_per_second: last.growth_per_second + (surprise / window.max(stretch).as_secs_f64()) as i64,
        at: world.now,
        bytes_copied: seen.copied_bytes,
        bytes_left: seen.bytes_left,
        bytes_per_second,
    })
}

pub fn drain(world: &World, plan: &Membership, hindsight: Hindsight) -> Drain {
    let not_begun = world.has_new_request() && world.running_operation().is_none();
    let operation = world.state.operation.as_ref().filter(|_| !not_begun);
    let (copied, bytes_left) = match world.observation {
        Some(seen) if !seen.is_registering() => (seen.copied_bytes, bytes_left(world, plan, seen)),
        Some(seen) => {
            let (_, left) = last_known(world, hindsight.last_seen, seen.copied_bytes);
            (seen.copied_bytes, if left == 0 { bytes_left(world, plan, seen) } else { left })
        }
        None => last_known(world, hindsight.last_seen, hindsight.last_copied),
    };
    let eta_seconds = match world.observation {
        None => None,
        Some(seen) if bytes_left == 0 => {
            (plan.joiners.is_empty() && seen.policy.awaited.is_empty()).then_some(0.0)
        }
        Some(_) if is_held(world) || plan.obstacle.is_some() || is_outgrown(world) => None,
        Some(seen) => rate(world, plan, seen)
            .map(|rate| seconds_for(world, bytes_left, rate) + tail_seconds(world, seen, rate)),
    };
    let has_leavers = world.members().any(|member| !plan.keeps(member));
    let read_back = world.observation.filter(|_| has_leavers).map(|seen| seen.read_back).unwrap_or_default();
    let since_it_began = |operation: &Operation| copied.saturating_sub(operation.bytes_moved_before);
    let is_under_way = world.cluster.requests.origin.is_some();
    let limits = if is_under_way { limits::of_plan(world, plan) } else { Default::default() };
    let on_copies = if plan.leavers.is_empty() { limits::on_copies(world) } else { limits.clone() };
    let delay = |copies: f64| if bytes_left > 0 { limits::delay_of(world, &on_copies, copies) } else { 0.0 };
    let hold = limits::hold_left(world, plan).as_secs_f64();
    Drain {
        held_until: limits::window_opens(world).or_else(|| limits::hold(world)?.until),
        limits: on_copies.or(&limits),
        bytes_moved: operation.map_or(0, since_it_began),
        bytes_left,
        bytes_per_second: world.observation.map_or(0, |seen| seen.copy_bytes_per_second),
        pace_percent: world.observation.and_then(|seen| seen.pace_percent),
        bytes_to_read_back: read_back.bytes,
        eta_seconds: eta_seconds.map(|copies| read_back.seconds_with(copies) + delay(copies) + hold),
    }
}

/// Under a fixed `drainRate`, the bytes that clients add to what is left for each byte that is copied.
fn headwind(world: &World) -> Option<f64> {
    world.cluster.spec.drain_rate.bytes_per_second()?;
    let noted = world.running_operation()?.milestone.filter(|noted| noted.bytes_per_second > 0)?;
    let share = (world.observation?.bytes_left as f64 / noted.bytes_stored.max(1) as f64).min(1.0);
    Some(noted.growth_per_second as f64 * share / noted.bytes_per_second as f64).filter(|ratio| *ratio > 0.0)
}

pub fn is_outgrown(world: &World) -> bool {
    !is_held(world) && headwind(world).is_some_and(|ratio| ratio >= HOPELESS_HEADWIND)
}

/// Shards grow while they wait for their turn, so each copy makes the later ones longer, and that compounds.
fn seconds_for(world: &World, bytes_left: u64, rate: u64) -> f64 {
    bytes_left as f64 / rate as f64 * headwind(world).map_or(1.0, |ratio| ratio.exp_m1() / ratio)
}

/// The coordinators count a leaver's data only once it is excluded.
fn bytes_left(world: &World, plan: &Membership, seen: &Observation) -> u64 {
    let uncounted = |member: &&Member| !plan.keeps(member) && member.standing == Some(Standing::Active);
    seen.bytes_left + world.members().filter(uncounted).map(Member::bytes).sum::<u64>()
}

/// The bytes copied and left. Zeros would say that the drain had finished, or begun again.
/// `copied` may be newer than any count of what is left.
fn last_known(world: &World, last_seen: Option<&Observation>, copied: u64) -> (u64, u64) {
    let noted = world.running_operation().and_then(|operation| operation.milestone);
    let noted = noted.map(|milestone| (milestone.bytes_copied, milestone.bytes_left));
    let observed = last_seen.map(|seen| {
        let then = World::new(world.snapshot, Some(seen), world.now);
        (seen.copied_bytes, bytes_left(&then, &Membership::plan(&then), seen))
    });
    let (copied_then, left_then) =
        noted.into_iter().chain(observed).max_by_key(|(copied, _)| *copied).unwrap_or_default();
    let since = copied.saturating_sub(copied_then);
    (copied_then + since, left_then.saturating_sub(since))
}

/// Some of what is left won't move until something else happens, so no time can be given.
fn is_held(world: &World) -> bool {
    let holds = [
        Hindrance::Impasse,
        Hindrance::SoleWitness,
        Hindrance::Damaged,
        Hindrance::Unreadable,
        Hindrance::Disputed,
        Hindrance::TooFewZones,
        Hindrance::NoRoom,
    ];
    let is_changing = world.running_operation().is_some() || world.has_new_request();
    let is_by_a_person = world.cluster.requests.paused || !limits::holds_copies(world);
    (world.cluster.requests.paused && is_changing)
        || world
            .blockages()
            .any(|it| holds.contains(&it.kind) || it.kind == Hindrance::Paused && is_by_a_person)
}

fn rate(world: &World, plan: &Membership, seen: &Observation) -> Option<u64> {
    let operation = world.running_operation();
    let staying = || world.members().filter(|member| plan.keeps(member));
    let (assumed, present) = (assumed_rate(world, plan), seen.copy_bytes_per_second);
    let noted = operation.and_then(|it| it.milestone).map(|it| it.bytes_per_second).filter(|&rate| rate > 0);
    let just_asked =
        world.has_new_request() || operation.is_some_and(|it| world.since(it.started_at) < WARM_UP);
    let rate = match noted {
        _ if just_asked || leader_age(seen) < WARM_UP || seen.policy.paused => noted.unwrap_or(assumed),
        _ if present <= noted.unwrap_or(assumed).min(assumed) / STANDSTILL => return None,
        Some(noted) if present < noted * SPEED_UP => noted,
        Some(_) => present,
        // The present rate swings with each shard, which the average since the request doesn't.
        None => present.max(operation.map_or(0, |operation| {
            let copied = seen.copied_bytes.saturating_sub(operation.bytes_moved_before);
            (copied as f64 / world.since(operation.started_at).as_secs_f64()) as u64
        })),
    };
    Some(rate.min(cap(world).saturating_mul(staying().count().max(1) as u64)).max(1))
}

fn leader_age(seen: &Observation) -> Duration {
    let leader = seen.members.iter().find(|view| view.spec.id == seen.quorum.leader && view.up);
    Duration::from_millis(leader.map_or(0, |view| view.steady_millis))
}
