//! Gives each leaver its own cause and limits, so that nobody else's request changes them.
//!
//! The request that makes a member leave records them. The operator may choose other leavers than the request foresaw, and
//! 0.6.0 recorded none, so those get the limits that the cluster has when the orchestrator first sees them marked.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Cluster, Departure, DepartureCause, Limits, PastChange, Preview, Snapshot};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Observation, Standing};
use ebb_protocol::guard::Guard;
use jiff::Timestamp;

use crate::draft::OPERATOR;
use crate::limits;
use crate::membership::{Cause, Membership};
use crate::world::{Member, World};

type Departures = BTreeMap<MemberId, Departure>;

/// What a request means for the members that were already leaving.
#[derive(Clone, Copy, PartialEq)]
pub enum Intent<'a> {
    /// It changes nothing but limits, so it may loosen theirs.
    Limit,
    Cancel,
    Replace(&'a BTreeSet<MemberId>),
    /// A rollout's flags are meant for a fleet, so they loosen nobody's limits, even those of a growth.
    Rollout,
    Other,
}

/// The leaver's record, or the one that it is due to get.
pub(crate) fn of(world: &World, member: MemberId) -> Departure {
    let recorded = world.cluster.requests.leavers.get(&member).cloned();
    recorded.unwrap_or_else(|| presumed(world, world.cluster, member))
}

/// The records that marked members lack.
pub fn missing_departures(snapshot: &Snapshot, now: Timestamp) -> Departures {
    let world = World::new(snapshot, None, now);
    unrecorded(&world, world.cluster)
}

fn unrecorded(world: &World, cluster: &Cluster) -> Departures {
    let lacking =
        world.members().filter(|it| it.stage.is_some() && !cluster.requests.leavers.contains_key(&it.id));
    lacking.map(|it| (it.id, presumed(world, cluster, it.id))).collect()
}

fn presumed(world: &World, cluster: &Cluster, member: MemberId) -> Departure {
    let is_going_back =
        cluster.requests.latest.what == PastChange::CANCEL || cluster.state.rollback.is_some();
    let cause = match world.members.get(&member) {
        Some(it) if it.stage.is_some() && world.snapshot.removals[&member].by == OPERATOR => {
            DepartureCause::Unasked
        }
        Some(it) if is_going_back && world.is_newcomer(it) => DepartureCause::Undone,
        Some(it) => planned_cause(world, it, cluster.requests.spreads_after.is_some()),
        None => DepartureCause::Surplus,
    };
    Departure::new(cause, cluster.limits())
}

fn planned_cause(world: &World, member: &Member, is_rebalance: bool) -> DepartureCause {
    match world.cluster.requests.replace.contains(&member.id) {
        true if is_rebalance => DepartureCause::Rebalanced,
        true => DepartureCause::Replaced,
        false if member.host_is_leaving() || world.state.displaced.contains(&member.id) => {
            DepartureCause::Vacated
        }
        false => DepartureCause::Surplus,
    }
}

/// Returns the snapshot's cluster with its leavers recorded, and puts their limits in the preview. The snapshot has the
/// request in it, with its `flags`, and `before` doesn't.
pub fn record_departures(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    before: &Cluster,
    (intent, flags): (Intent, &Limits),
    preview: &mut Preview,
    now: Timestamp,
) -> Cluster {
    let snapshot = &with_chosen_hosts(snapshot, before, intent);
    let world = World::new(snapshot, seen, now);
    let plan = Membership::plan(&world);
    let mut leavers = earlier_departures(&world, &plan, before);
    let goes_on = |member: &MemberId| match world.members.get(member) {
        Some(member) => !plan.keeps(member),
        None => !world.snapshot.destroyed.contains(member),
    };
    // A cancel may only have put a rollout's own keys back, so it gives no limits.
    let given =
        if intent == Intent::Cancel { Limits::default() } else { given(before, world.cluster, flags) };
    // Leavers without a window drain in the others', and a further one might share no hour with that.
    let has_a_window = leavers.iter().any(|(member, it)| it.limits.window.is_some() && goes_on(member));
    let stricter = Limits { window: given.window.clone().filter(|_| !has_a_window), ..given.clone() };
    let (mut has_earlier_leavers, mut has_kept_any) = (false, false);
    for (member, departure) in leavers.iter_mut().filter(|(_, it)| it.cause.is_planned()) {
        let asked = given.or(&departure.limits).binding();
        departure.limits = if intent == Intent::Limit || !Guard::LeaversKeepTheirLimits.holds() {
            asked.clone()
        } else {
            departure.limits.tightened(&stricter)
        };
        has_earlier_leavers |= goes_on(member);
        has_kept_any |= goes_on(member) && departure.limits != asked;
    }
    let requests = &world.cluster.requests;
    let is_all_undone = requests.origin.as_ref().is_none_or(|it| it.is_like(&world.cluster.revision()))
        && !has_earlier_leavers
        && !world.members().any(Member::host_is_leaving);
    // Unrecorded leavers go by the change's flags, and so do all after a rollback to 0.6.0.
    let change_limits = match intent {
        Intent::Cancel if is_all_undone => Limits::default(),
        Intent::Rollout if before.requests.origin.is_some() => kept_flags(before, flags),
        Intent::Replace(_) | Intent::Other if has_earlier_leavers => kept_flags(before, flags),
        _ => requests.limits.clone(),
    };
    let inherited = if intent == Intent::Cancel { &change_limits } else { &requests.limits };
    let new_limits = inherited.or(&world.cluster.spec.limits()).binding();
    add_new_leavers(&world, &plan, (intent, flags), &new_limits, &mut leavers);

    let mut cluster = world.cluster.clone();
    (cluster.requests.leavers, cluster.requests.limits) = (leavers, change_limits);
    let world = World { cluster: &cluster, ..world };
    crate::preview::set_limits(preview, limits::of_plan(&world, &plan), now);
    preview.warnings.extend(has_kept_any.then(|| {
        let name = world.cluster.name();
        format!("members that were already leaving keep their own limits; to change those, give `ebb scale {name}` only limits")
    }));
    cluster
}

/// A cancel keeps a cluster on a host that it doesn't select only until somebody gives it another selector.
fn with_chosen_hosts(snapshot: &Snapshot, before: &Cluster, intent: Intent) -> Snapshot {
    let mut after = snapshot.clone();
    if intent != Intent::Cancel && after.cluster.spec.host_selector != before.spec.host_selector {
        after.cluster.requests.stays_on.retain(|host| snapshot.hosts.get(host).is_some_and(|it| it.retiring));
    }
    after
}

/// Those of the members that were leaving, except for any that the request has spared before they were marked.
fn earlier_departures(world: &World, plan: &Membership, before: &Cluster) -> Departures {
    let is_spared = |member: &Member, departure: &Departure| {
        let is_back = member.standing == Some(Standing::Active);
        // With the ledger lost, only the coordinators know who had begun to leave. And while the cluster stays adopted,
        // its plan keeps everyone else, whatever was asked.
        let is_known = !before.requests.adopted || (is_back && !world.cluster.requests.adopted);
        !member.is_leaver() && is_known && if departure.is_drained { is_back } else { plan.keeps(member) }
    };
    let mut leavers = before.requests.leavers.clone();
    leavers.retain(|id, departure| world.members.get(id).is_none_or(|member| !is_spared(member, departure)));
    leavers.extend(unrecorded(world, before));
    leavers
}

/// The limits that a request names, by a flag or by a change of the spec that no flag overrides.
fn given(before: &Cluster, after: &Cluster, flags: &Limits) -> Limits {
    flags.or(&after.limits().changes_from(&before.limits()))
}

/// The flags of a change that a request has joined, without any of them loosened.
fn kept_flags(before: &Cluster, flags: &Limits) -> Limits {
    let tightened = before.limits().tightened(flags);
    let named = Limits {
        hold: flags.hold.and(tightened.hold),
        window: flags.window.as_ref().and(tightened.window),
        max_p99: flags.max_p99.and(tightened.max_p99),
    };
    named.or(flags).or(&before.requests.limits)
}

fn add_new_leavers(
    world: &World,
    plan: &Membership,
    (intent, flags): (Intent, &Limits),
    limits: &Limits,
    leavers: &mut Departures,
) {
    let requests = &world.cluster.requests;
    let is_rebalance = requests.spreads_after == Some(requests.latest.number);
    let is_asked =
        |cause: &Cause| !matches!(cause, Cause::Dead | Cause::HostForgotten | Cause::AlreadyLeaving);
    for (id, _) in plan.leavers.iter().filter(|(_, cause)| is_asked(cause)) {
        let member = &world.members[id];
        let cause = planned_cause(world, member, is_rebalance);
        // `ebb retire --undo` and `ebb label` take a change back too, by recalling the member that this one was made for.
        let gives_way = cause == DepartureCause::Surplus
            && flags.clone().binding().is_empty()
            && plan.recalled.iter().any(|it| world.members[it].zone() == member.zone());
        let is_undone = world.is_newcomer(member) && (intent == Intent::Cancel || gives_way);
        let new = Departure::new(if is_undone { DepartureCause::Undone } else { cause }, limits.clone());
        let departure = leavers.entry(*id).or_insert(new);
        if matches!(departure.cause, DepartureCause::Surplus | DepartureCause::Vacated) && !member.is_leaver()
        {
            departure.cause = cause;
        }
    }
    if let Intent::Replace(members) = intent {
        let named = leavers
            .iter_mut()
            .filter(|(id, it)| members.contains(id) && it.cause == DepartureCause::Rebalanced);
        named.for_each(|(_, departure)| departure.cause = DepartureCause::Replaced);
    }
}
