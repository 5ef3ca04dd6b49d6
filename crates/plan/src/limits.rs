//! What holds a planned change back: its window, its objective for latency, and the hold of its drained leavers.
//!
//! None of them delays a repair. The coordinators rebuild lost replicas even while moves are held, a cap is lifted while
//! they do, and a drain that can't wait lifts the window and the objective for as long as it runs.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::words::time;
use ebb_api::{Host, Limits, Stage, Throttle, ThrottleStage};
use ebb_protocol::admin::Hindrance;
use ebb_protocol::{COPIES, MemberId};
use jiff::Timestamp;

use crate::draft::{Draft, OPERATOR};
use crate::membership::Membership;
use crate::removal::Seen;
use crate::throttle;
use crate::wait::Wait;
use crate::world::{Member, World, ids};

/// A person chose that it leaves. A newcomer that leaves again is part of a cancel.
fn is_planned(world: &World, member: &Member) -> bool {
    member.stage.is_some()
        && world.snapshot.removals[&member.id].by != OPERATOR
        && world.may_serve(member)
        && !member.host.is_some_and(|host| host.forgotten)
        && !world.is_newcomer(member)
}

/// `ebb replace` is how a person says that a disk is suspect.
fn is_suspect(world: &World, member: &Member) -> bool {
    let requests = &world.cluster.requests;
    (requests.replace.contains(&member.id) && requests.spreads_after.is_none())
        || member.host.and_then(Host::fault).is_some()
        || [Hindrance::Damaged, Hindrance::Unreadable]
            .iter()
            .any(|kind| world.reported(*kind, member.id).is_some())
}

/// The window and the objective that copies keep to now. The spec's are for drains, and a growth has only its own.
pub fn on_copies(world: &World) -> Limits {
    let limits = world.cluster.limits();
    if limits.is_empty() {
        return limits;
    }
    let draining = || world.members().filter(|it| it.stage.is_some_and(|stage| stage < Stage::Drained));
    let cannot_wait = |it: &Member| {
        it.view.is_some_and(|view| view.up && view.replicas > 0)
            && (!is_planned(world, it) || is_suspect(world, it))
    };
    let is_empty_newcomer =
        |it: &Member| world.is_newcomer(it) && it.view.is_none_or(|view| view.replicas == 0);
    if draining().any(cannot_wait) || world.blockages().any(|it| it.kind == Hindrance::Full) {
        Limits::default()
    } else if draining().any(|it| is_planned(world, it)) {
        limits
    } else if world.is_filling_newcomers() || world.staying().any(is_empty_newcomer) {
        world.cluster.requests.limits.clone().binding()
    } else {
        Limits::default()
    }
}

/// What a change that has yet to begin will keep to.
pub fn of_plan(world: &World, plan: &Membership) -> Limits {
    let leaves = |it: &&Member| !plan.keeps(it) && !world.is_newcomer(it) && world.may_serve(it);
    let (suspect, sound): (Vec<_>, Vec<_>) =
        world.members().filter(leaves).partition(|it| is_suspect(world, it));
    match (&suspect[..], &sound[..]) {
        ([], []) if plan.joiners.is_empty() => Limits::default(),
        ([], []) => Limits { hold: None, ..world.cluster.requests.limits.clone().binding() },
        (_, []) => Limits { hold: world.cluster.limits().hold, ..Limits::default() },
        _ => world.cluster.limits(),
    }
}

/// When the window opens, if copies wait for that.
pub fn window_opens(world: &World) -> Option<Timestamp> {
    on_copies(world).window?.opens_after(world.now)
}

/// A stored one counts only while its objective does.
pub fn throttle(world: &World) -> Option<Throttle> {
    world.state.throttle.filter(|_| on_copies(world).max_p99.is_some())
}

pub fn holds_copies(world: &World) -> bool {
    window_opens(world).is_some() || throttle(world).is_some_and(|it| it.stage == ThrottleStage::Held)
}

/// The bytes a second that each member may copy.
pub fn cap(world: &World) -> Option<u64> {
    let is_repairing =
        world.observation.is_some_and(|seen| seen.shards.by_copies[COPIES] < seen.shards.total);
    let slowed = throttle(world).filter(|_| !is_repairing).map(|it| it.rate);
    slowed.into_iter().chain(world.cluster.spec.drain_rate.bytes_per_second()).min()
}

/// How much longer than `work` the copies take, for being held.
pub fn delay_of(world: &World, limits: &Limits, work: f64) -> f64 {
    let held = throttle(world).filter(|it| it.stage == ThrottleStage::Held);
    let held = held.map_or(Duration::ZERO, |it| throttle::LONGEST_HOLD.saturating_sub(world.since(it.since)));
    let work = Duration::try_from_secs_f64(work).unwrap_or(Duration::MAX);
    (held + limits.window.as_ref().map_or(Duration::ZERO, |it| it.delay_of(work, world.now))).as_secs_f64()
}

/// Drained leavers that are kept, so that a cancel can still keep them all.
pub struct Hold {
    pub members: BTreeSet<MemberId>,
    /// `None` until the last leaver is drained, from which it counts.
    pub until: Option<Timestamp>,
}

/// Whether a hold awaits the leaver once it is drained.
pub fn will_hold(world: &World, member: &Member) -> bool {
    world.cluster.limits().hold.is_some_and(|length| !length.0.is_zero()) && is_planned(world, member)
}

pub fn hold(world: &World) -> Option<Hold> {
    let length = world.cluster.limits().hold?.0;
    let leavers = || world.members().filter(|it| is_planned(world, it));
    let members =
        ids(leavers().filter(|it| it.stage == Some(Stage::Drained) && Seen::of(it) == Seen::Drained));
    let last_drained = members.iter().map(|member| world.snapshot.removals[member].at).max()?;
    if leavers().any(|it| it.stage < Some(Stage::Drained)) {
        return Some(Hold { members, until: None });
    }
    (world.since(last_drained) < length)
        .then(|| Hold { members, until: last_drained.checked_add(length).ok() })
}

impl Hold {
    pub fn wait(self, world: &World) -> Option<Wait> {
        let (name, until) =
            (world.cluster.name(), self.until.map_or("the others are drained too".into(), time));
        Wait::about(world, self.members, |names| {
            format!(
                "the hold of {names}, until {until}; `ebb cancel {name}` keeps them, and `ebb scale {name} --hold 0s` ends it"
            )
        })
    }
}

/// Why copies are held or slowed.
pub fn wait(world: &World) -> Option<Wait> {
    let Some(opens) = window_opens(world) else { return throttle::wait(world) };
    Some(Wait::on(format!("the window {}, which opens at {}", on_copies(world).window?, time(opens))))
}

pub fn announce(world: &World, draft: &mut Draft) {
    let (opens, hold) = (window_opens(world), hold(world).and_then(|it| it.until));
    if std::mem::replace(&mut draft.state.awaits_window, opens.is_some()) != opens.is_some() {
        match opens {
            Some(opens) => draft.event("DrainHeld", format!("the window is closed until {}", time(opens))),
            None if on_copies(world).window.is_some() => {
                draft.event("DrainResumed", "the window is open".into())
            }
            None => draft.event("DrainResumed", "copies no longer wait for the window".into()),
        }
    }
    if std::mem::replace(&mut draft.state.holds_leavers, hold.is_some()) != hold.is_some() {
        match hold {
            Some(until) => {
                draft.event("LeaversHeld", format!("the leavers are drained, and kept until {}", time(until)))
            }
            None => draft.event("HoldEnded", "the leavers are no longer held".into()),
        }
    }
}
