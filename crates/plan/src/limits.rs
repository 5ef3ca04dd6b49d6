//! What holds a planned change back: its window, its objective for latency, and the hold of its drained leavers.
//!
//! None of them delays a repair. The coordinators rebuild lost replicas even while moves are held, a cap is lifted while
//! they do, and a drain that can't wait lifts the window and the objective for as long as it runs.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::words::{list, time};
use ebb_api::{DepartureCause, HoldCount, Limits, Period, Snapshot, Stage, Throttle, ThrottleStage, Window};
use ebb_protocol::admin::{Hindrance, MemberView, Observation, Standing};
use ebb_protocol::guard::Guard;
use ebb_protocol::{COPIES, MemberId};
use jiff::Timestamp;

use crate::draft::Draft;
use crate::membership::Membership;
use crate::removal::Seen;
use crate::wait::Wait;
use crate::world::{Member, World, ids};
use crate::{departures, throttle};

/// What a leaver or an excluded stray keeps to. `None` if nobody planned that it leaves, or it has died since.
fn of_leaver(world: &World, id: MemberId) -> Option<Limits> {
    let is_lost = match world.members.get(&id) {
        Some(member) => !world.may_serve(member) || member.host.is_some_and(|host| host.forgotten),
        None => world.strays.iter().any(|stray| stray.spec.id == id && is_lost_stray(world, stray)),
    };
    let departure = departures::of(world, id);
    (departure.cause.is_planned() && !is_lost).then_some(departure.limits)
}

fn is_lost_stray(world: &World, stray: &MemberView) -> bool {
    let host = world.snapshot.hosts.get(&stray.spec.host);
    world.snapshot.destroyed.contains(&stray.spec.id)
        || host.is_some_and(|it| it.forgotten)
        || (world.is_overdue(stray) && !host.is_some_and(|it| it.in_maintenance(world.now)))
}

/// `ebb replace` is how a person says that a disk is suspect.
fn is_suspect(world: &World, id: MemberId) -> bool {
    let is_replaced = world.cluster.requests.replace.contains(&id)
        && departures::of(world, id).cause != DepartureCause::Rebalanced;
    is_replaced
        || world.members.get(&id).and_then(|it| it.host?.fault()).is_some()
        || [Hindrance::Damaged, Hindrance::Unreadable].iter().any(|kind| world.reported(*kind, id).is_some())
}

/// The operator gave the member up, but it is sound again. Its drain has no limits, but is no reason to lift others'.
fn has_come_back(world: &World, id: MemberId) -> bool {
    let is_sound = |it: &Member| world.may_serve(it) && !it.host.is_some_and(|host| host.forgotten);
    departures::of(world, id).cause == DepartureCause::Unasked
        && world.members.get(&id).is_some_and(is_sound)
        && !is_suspect(world, id)
}

/// The leavers that have yet to be drained, in the order in which their windows count. Those that have data and can't
/// easily be deferred come first.
fn draining<'w>(world: &'w World) -> Vec<(MemberId, Option<&'w MemberView>)> {
    let has_data = |view: &MemberView| view.standing == Standing::Excluded && view.replicas > 0;
    let members = world
        .members()
        .filter(|it| it.stage.is_some_and(|at| at < Stage::Drained) || it.view.is_some_and(has_data));
    let strays = world.strays.iter().filter(|it| has_data(it)).map(|it| (it.spec.id, Some(*it)));
    let mut draining = Vec::from_iter(members.map(|it| (it.id, it.view)).chain(strays));
    let is_marked = |id: &MemberId| world.snapshot.stage(*id).is_some();
    draining.sort_by_key(|(id, view)| {
        (
            view.is_none_or(|it| it.replicas == 0),
            view.is_none_or(|it| it.standing == Standing::Active),
            is_marked(id),
        )
    });
    draining
}

/// What the copies keep to now. The coordinators have one pause and one cap, so it is the strictest of the leavers' limits.
#[derive(Default)]
struct CopyLimits {
    limits: Limits,
    windows: Vec<Window>,
    /// Leavers whose windows share no hour with those. They take their turn afterwards.
    deferred: BTreeSet<MemberId>,
}

impl CopyLimits {
    /// The spec's limits are for drains, and a growth has only the change's own.
    fn new(world: &World) -> CopyLimits {
        let (requests, mut all) = (&world.cluster.requests, CopyLimits::default());
        if !world.cluster.has_limits() || world.blockages().any(|it| it.kind == Hindrance::Full) {
            return all;
        }
        let (mut has_planned_drains, mut cannot_wait) = (false, false);
        for (id, view) in draining(world) {
            let Some(limits) = of_leaver(world, id).filter(|_| !is_suspect(world, id)) else {
                cannot_wait |= view.is_some_and(|it| it.up && it.replicas > 0) && !has_come_back(world, id);
                continue;
            };
            has_planned_drains = true;
            if !all.add(&limits, world.now)
                && Guard::WindowsTakeTurns.holds()
                && view.is_some_and(|it| it.replicas > 0)
                && world.snapshot.stage(id).is_some_and(|it| it < Stage::Drained)
            {
                all.deferred.insert(id);
            }
        }
        if cannot_wait {
            return CopyLimits { deferred: all.deferred, ..CopyLimits::default() };
        }
        let is_empty_newcomer =
            |it: &Member| world.is_newcomer(it) && it.view.is_none_or(|view| view.replicas == 0);
        if !has_planned_drains && (world.is_filling_newcomers() || world.staying().any(is_empty_newcomer)) {
            all.add(&requests.limits.clone().binding(), world.now);
        }
        all
    }

    /// Returns false, and adds nothing, if no copy could then ever run.
    fn add(&mut self, limits: &Limits, now: Timestamp) -> bool {
        if let Some(window) = limits.window.clone().filter(|it| !self.windows.contains(it)) {
            let windows = [&self.windows[..], &[window]].concat();
            if Window::first_shared(&windows, now).is_none() {
                return false;
            }
            self.windows = windows;
        }
        let window = self.windows.iter().max_by_key(|it| it.opens_after(now)).cloned();
        self.limits = Limits { window, ..self.limits.tightened(limits) };
        true
    }
}

/// The objective that copies keep to now, and the window that opens last.
pub fn on_copies(world: &World) -> Limits {
    CopyLimits::new(world).limits
}

/// Marked leavers that may not be excluded yet, since they would be drained in another leaver's window and outside their own.
pub fn deferred_leavers(world: &World) -> BTreeSet<MemberId> {
    CopyLimits::new(world).deferred
}

/// Takes the successors of deferred leavers out of the plan, since the coordinators would begin to fill them at once.
pub fn defer_joiners(world: &World, plan: &mut Membership) {
    let mut all = CopyLimits::new(world);
    for &id in plan.leavers.keys().filter(|id| !is_suspect(world, **id)) {
        if of_leaver(world, id).is_some_and(|limits| !all.add(&limits, world.now)) {
            all.deferred.insert(id);
        }
    }
    for id in all.deferred.into_iter().filter(|id| departures::of(world, *id).cause.is_displacement()) {
        let successor = plan.joiners.iter().rposition(|new| new.host.zone == world.members[&id].zone());
        successor.map(|index| plan.joiners.remove(index));
    }
}

/// The strictest of what a change's leavers keep to, whether or not they are marked yet.
pub fn of_plan(world: &World, plan: &Membership) -> Limits {
    let leavers = world.members().filter(|it| !plan.keeps(it));
    let mut planned = Vec::from_iter(leavers.filter_map(|it| Some((it, of_leaver(world, it.id)?))));
    if planned.is_empty() && !plan.joiners.is_empty() {
        return Limits { hold: None, ..world.cluster.requests.limits.clone().binding() };
    }
    planned.sort_by_key(|(member, _)| member.stage);
    planned.into_iter().fold(Limits::default(), |all, (member, limits)| match is_suspect(world, member.id) {
        true => all.tightened(&Limits { hold: limits.hold, ..Limits::default() }),
        false => all.tightened(&limits),
    })
}

/// When the window opens, if copies wait for that.
pub fn window_opens(world: &World) -> Option<Timestamp> {
    Window::first_shared(&CopyLimits::new(world).windows, world.now).filter(|opens| *opens > world.now)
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
    /// When the last of them may go. `None` until the last leaver is drained, from which it counts.
    pub until: Option<Timestamp>,
}

/// Whether a hold awaits the leaver once it is drained.
pub fn will_hold(world: &World, member: &Member) -> bool {
    member.stage.is_some() && length_of_hold(world, member.id).is_some()
}

fn length_of_hold(world: &World, leaver: MemberId) -> Option<Period> {
    of_leaver(world, leaver)?.hold
}

/// The stored count, unless a leaver has yet to be drained and start it again.
fn count(world: &World) -> Option<HoldCount> {
    let is_awaited = |id: MemberId| of_leaver(world, id).is_some() && !departures::of(world, id).is_drained;
    let members =
        world.members().filter(|it| it.is_leaver() && it.stage <= Some(Stage::Drained)).map(|it| it.id);
    let strays = world.strays.iter().filter(|it| it.standing == Standing::Excluded).map(|it| it.spec.id);
    world.cluster.requests.hold_count.filter(|_| !members.chain(strays).any(is_awaited))
}

/// Those of the leavers or excluded strays whose holds have yet to end. No clock is read.
pub fn held_among(world: &World, leavers: impl IntoIterator<Item = MemberId>) -> BTreeSet<MemberId> {
    let count = count(world);
    let is_held = |id: &MemberId| {
        length_of_hold(world, *id).is_some_and(|hold| count.is_none_or(|it| !it.has_ended(hold)))
    };
    leavers.into_iter().filter(is_held).collect()
}

/// The members that may not become `verified`. Without an observation, none counts as dead.
pub fn held_leavers(snapshot: &Snapshot, seen: Option<&Observation>, now: Timestamp) -> BTreeSet<MemberId> {
    let world = World::new(snapshot, seen, now);
    held_among(&world, ids(world.members().filter(|it| it.stage == Some(Stage::Drained) && !it.is_retired())))
}

pub fn hold(world: &World) -> Option<Hold> {
    let drained =
        world.members().filter(|it| it.stage == Some(Stage::Drained) && Seen::of(it) == Seen::Drained);
    let members = held_among(world, ids(drained));
    let longest = members.iter().filter_map(|it| length_of_hold(world, *it)).max()?;
    Some(Hold { members, until: count(world).map(|it| it.end_of(longest)) })
}

/// How long the plan's leavers are still to be held once they are all drained.
pub fn hold_left(world: &World, plan: &Membership) -> Duration {
    let leavers = world.members().filter(|it| !plan.keeps(it) && it.stage < Some(Stage::Verified));
    let Some(longest) = leavers.filter_map(|it| length_of_hold(world, it.id)).max() else {
        return Duration::ZERO;
    };
    let left =
        |count: HoldCount| count.end_of(longest).duration_since(world.now).try_into().unwrap_or_default();
    count(world).filter(|_| plan.leavers.is_empty()).map_or(longest.0, left)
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
    let CopyLimits { windows, deferred, .. } = CopyLimits::new(world);
    let mut text = match &windows[..] {
        [window] => format!("the window {window}, which opens at {}", time(opens)),
        all => format!(
            "the windows {}, which are next open together at {}",
            list(all.iter().map(Window::to_string)),
            time(opens)
        ),
    };
    if !deferred.is_empty() {
        text += &format!("; the drain of {} follows, in a window of its own", world.list(deferred));
    }
    Some(Wait::on(text))
}

pub fn announce(world: &World, draft: &mut Draft) {
    let (opens, hold) = (window_opens(world), hold(world).map(|it| it.until));
    if std::mem::replace(&mut draft.state.awaits_window, opens.is_some()) != opens.is_some() {
        match opens {
            Some(opens) => draft.event("DrainHeld", format!("the window is closed until {}", time(opens))),
            None if on_copies(world).window.is_some() => {
                draft.event("DrainResumed", "the window is open".into())
            }
            None => draft.event("DrainResumed", "copies no longer wait for the window".into()),
        }
    }
    let has_an_end = hold.flatten().is_some();
    if std::mem::replace(&mut draft.state.holds_leavers, has_an_end) != has_an_end {
        match hold {
            // The hold goes on, and gets a new end once a further leaver is drained.
            Some(None) => {}
            Some(Some(until)) => {
                draft.event("LeaversHeld", format!("the leavers are drained, and kept until {}", time(until)))
            }
            None => draft.event("HoldEnded", "the leavers are no longer held".into()),
        }
    }
}
