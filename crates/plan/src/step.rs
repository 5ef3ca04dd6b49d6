//! The operator's next step.
//!
//! Whatever must be remembered is written to the orchestrator before the database hears of it. So a step is either
//! one atomic batch of writes or, when nothing is left to write, orders for the coordinators.

pub(crate) mod founding;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Founding, Operation, OperatorState, ProofSummary, Snapshot, Stage, Volume, Write};
use ebb_protocol::admin::{Change, Hindrance, MemberSpec, MemberView, Observation, Policy, Proof, Standing};
use ebb_protocol::guard::Guard;
use ebb_protocol::{COPIES, MemberId};
use jiff::Timestamp;

use crate::draft::{Draft, OPERATOR, Orders, Step};
use crate::membership::{Cause, Membership};
use crate::names::name_members;
use crate::removal::{self, Next, Seen};
use crate::world::{Member, World, ids};
use crate::{coordinators, drain, forgets, gate, limits, quorum, renewal, rests, rollout, waits};

/// How long placement waits for a new member to start before it goes on without it.
const START_LIMIT: Duration = Duration::from_secs(30);

/// `lease` is the operator's lease number.
pub fn next_step(snapshot: &Snapshot, observation: Option<&Observation>, lease: u64, now: Timestamp) -> Step {
    let world = World::new(snapshot, observation, now);
    if world.cluster.requests.deleted {
        return Step::Rest;
    }
    let mut draft = Draft { state: world.state.clone(), writes: Vec::new() };
    rollout::undo_failures(&world, &mut draft);
    forgets::note(&world, &mut draft.state);
    if !draft.writes.is_empty() || draft.state != *world.state {
        return Step::Write(draft.finish(&world));
    }
    let requests = &world.cluster.requests;
    match observation {
        _ if !world.state.initialised => create(&world, draft),
        _ if matches!(world.state.founding, Some(Founding::Again { .. })) => Step::Inspect,
        // It may have been a pause or a cancel, so the change that the store remembers must not go on.
        Some(seen) if seen.request > requests.number() => {
            Step::Write(vec![Write::HoldForLostRequest { number: seen.request }])
        }
        Some(seen) => operate(&world, seen, lease, draft),
        None if founding::is_unseated(world.state) => Step::Inspect,
        None if world.state.presumed => resume_creation(&world, draft),
        None => Step::Wait,
    }
}

/// Records the leavers of a proof as verified.
pub fn record_verified(snapshot: &Snapshot, members: &BTreeSet<MemberId>, proof: &Proof) -> Vec<Write> {
    let proved = proof.leavers.iter().map(|(member, _)| *member);
    let due =
        proved.filter(|member| members.contains(member) && snapshot.stage(*member) == Some(Stage::Drained));
    due.map(|member| record(snapshot, member, Stage::Verified, Some(ProofSummary::of(proof, member))))
        .collect()
}

/// The policy that the coordinators must have before a person is told that a pause, a cap or maintenance is in force,
/// if they lack it. It needs no lease, since it lifts no pause and the operator would send the same.
pub fn urgent_policy(snapshot: &Snapshot, seen: &Observation, now: Timestamp) -> Option<Change> {
    let (wanted, had) = (policy(&World::new(snapshot, Some(seen), now)), &seen.policy);
    let wanted = Policy { paused: wanted.paused || had.paused, ..wanted };
    let is_met = (wanted.paused, wanted.drain_rate) == (had.paused, had.drain_rate)
        && wanted.resting.is_subset(&had.resting);
    (!is_met).then_some(Change::SetPolicy(wanted))
}

/// Tells the coordinators of the newest request, if they haven't heard of it. They are one more witness of an old store.
pub fn request_note(snapshot: &Snapshot, seen: &Observation) -> Option<Change> {
    let request = snapshot.cluster.requests.number();
    (request > seen.request).then_some(Change::NoteRequest(request))
}

/// The seed is recorded before it is bootstrapped, so that no crash can lead to two of them.
fn create(world: &World, mut draft: Draft) -> Step {
    let plan = Membership::plan(world);
    take_up_request(world, &mut draft);
    add_joiners(world, &plan, &mut draft);
    let seed = world.state.seed.and_then(|seed| world.members.get(&seed));
    // One that has never listened can't have been bootstrapped, so another may take over if its host is out.
    let seed = seed.filter(|seed| match seed.volume.address {
        Some(_) => seed.host.is_some_and(|host| !host.is_gone()),
        None => seed.host_is_ready(),
    });
    if seed.is_none() {
        let present = world.members().filter(|member| member.host_is_ready()).map(|member| member.id);
        let joining =
            plan.joiners.iter().filter(|new| new.host.ready && plan.obstacle.is_none()).map(|new| new.id);
        draft.state.seed =
            present.chain(joining).min_by_key(|id| coordinators::rank(*id, world.snapshot.salt));
        draft.state.coordinators = draft.state.seed.into_iter().collect();
    }
    // It may have been bootstrapped, so only a higher lineage can take its place.
    draft.state.initialised =
        founding::is_unseated(world.state) && seed.is_some_and(|it| !it.host_is_ready());
    let writes = draft.finish(world);
    let listens =
        |seed: &&Member| seed.pod.is_some_and(|pod| pod.status.pid.is_some() && pod.status.address.is_some());
    match seed.filter(listens) {
        _ if !writes.is_empty() => Step::Write(writes),
        Some(seed) => {
            let state = OperatorState { initialised: true, ..world.state.clone() };
            Step::Bootstrap {
                seed: seed.spec(),
                if_blank: BTreeSet::new(),
                then: vec![Write::SetState(Box::new(state))],
            }
        }
        None => Step::Wait,
    }
}

/// The store was lost while an earlier release created the cluster, and no label says that the database ever ran. A write
/// needs 3 coordinators, so it has taken none if the whole roster is here and nobody holds a coordinator's log.
fn resume_creation(world: &World, mut draft: Draft) -> Step {
    let members = ids(world.members());
    let whole_roster = members.len() == world.cluster.spec.members as usize
        && members
            .first()
            .zip(members.last())
            .is_some_and(|(first, last)| (last.0 - first.0) as usize + 1 == members.len());
    let Some(seed) =
        world.members().next().filter(|_| whole_roster && world.members().all(Member::is_running))
    else {
        return Step::Wait;
    };
    (draft.state.presumed, draft.state.coordinators) = (false, vec![seed.id]);
    Step::Bootstrap { seed: seed.spec(), if_blank: members, then: draft.finish(world) }
}

fn operate(world: &World, seen: &Observation, lease: u64, mut draft: Draft) -> Step {
    let plan = Membership::plan(world);
    let paused = world.cluster.requests.paused;
    let held = &renewal::kept_leavers(world) | &crate::disks::held_leavers(world, &plan);
    let (needed, deferred) = (crate::recall::needed_leavers(world), limits::deferred_leavers(world));
    let next = |member: &Member| {
        // The proof of one that is needed is void.
        let stage =
            if needed.contains(&member.id) { member.stage?.min(Stage::Drained) } else { member.stage? };
        let next = removal::next(stage, Seen::of(member), plan.recalled.contains(&member.id));
        let next = if deferred.contains(&member.id) { next.deferred(Seen::of(member)) } else { next };
        Some((member.id, next.unless_paused(held.contains(&member.id))))
    };
    let removals: BTreeMap<MemberId, Next> = world.members().filter_map(next).collect();

    take_up_request(world, &mut draft);
    keep_books(world, &mut draft);
    draft.state.founding = founding::advance(world, seen, can_hold_data(world, seen));
    announce_sidelined(world, seen, &mut draft);
    limits::announce(world, &mut draft);
    keep_passed_over(world, seen, &mut draft);
    // Sizes aren't known while members register, so it may only seem that the data fits.
    let awaits_sizes = seen.is_registering() && plan.gives_up_room(world);
    resize_volumes(world, plan.obstacle.is_none() && !awaits_sizes, &mut draft);
    if !paused {
        if !crate::shards::splits_are_due(world, seen) && !awaits_sizes {
            let mut feasible = plan.feasible(world);
            limits::defer_joiners(world, &mut feasible);
            mark_leavers(world, &feasible, &mut draft);
            add_joiners(world, &feasible, &mut draft);
        }
        let accounted_for =
            world.strays.iter().all(|stray| stray.standing == Standing::Retired || world.is_overdue(stray));
        draft
            .writes
            .extend((world.cluster.requests.adopted && accounted_for).then_some(Write::ConfirmAdoption));
    }
    advance_ledger(world, &removals, &needed, &mut draft);
    rollout::roll(world, &mut draft);

    let orders = renewal::review(world, &mut draft, orders(world, seen, lease, &plan, &removals));
    let met = waits::unmet(world, &plan).is_empty();
    let quiet = draft.writes.is_empty() && draft.state == *world.state && orders == Orders::default();
    if met && quiet && !world.is_filling_newcomers() {
        finish_operation(world, &mut draft);
    }
    match draft.finish(world) {
        writes if !writes.is_empty() => Step::Write(writes),
        _ if !quiet => Step::Order(orders),
        _ if met && world.running_operation().is_none() => Step::Rest,
        _ => Step::Wait,
    }
}

fn take_up_request(world: &World, draft: &mut Draft) {
    if world.has_new_request() {
        let asked = &world.cluster.requests.latest;
        match asked.number {
            0 => begin_operation(world, draft, "rebuild from the volumes", OPERATOR),
            _ => begin_operation(world, draft, &asked.what, &asked.by),
        }
    }
}

/// A request in mid-operation gets an id of its own, but the count of bytes and the clock run on.
fn begin_operation(world: &World, draft: &mut Draft, what: &str, by: &str) {
    let fresh = Operation {
        started_at: world.now,
        bytes_moved_before: world.observation.map_or(0, |seen| seen.copied_bytes),
        first_member: world.state.next_member,
        ..Default::default()
    };
    let request = world.cluster.requests.latest.number;
    let id = world.state.operation.as_ref().map_or(1, |last| last.id + 1).max(request);
    let base = world.running_operation().cloned().unwrap_or(fresh);
    let before_the_trial = base.usual_micros.filter(|_| rollout::has_begun_a_trial(world));
    let usual_micros = before_the_trial.or_else(|| gate::usual_micros(world.observation));
    draft.state.operation =
        Some(Operation { id, request, usual_micros, what: what.into(), by: by.into(), ..base });
}

fn finish_operation(world: &World, draft: &mut Draft) {
    if let Some(operation) = world.running_operation() {
        draft.state.operation = Some(Operation { finished_at: Some(world.now), ..operation.clone() });
        let seconds = world.since(operation.started_at).as_secs_f64();
        draft.event("Converged", format!("converged after {seconds:.1} s: {}", operation.what));
    }
    if world.running_operation().is_some() || world.cluster.requests.origin.is_some() {
        draft.writes.push(Write::Finish);
    }
}

fn announce_sidelined(world: &World, seen: &Observation, draft: &mut Draft) {
    draft.state.sidelined.retain(|member| world.members.contains_key(member));
    // The coordinators say nothing of a member that is down or retired, or that a new leader hasn't heard yet.
    for member in world.members().filter(|it| it.is_up() && !it.is_retired() && !seen.is_registering()) {
        match world.reported(Hindrance::Sidelined, member.id) {
            Some(blockage) if draft.state.sidelined.insert(member.id) => {
                let message = name_members(world.cluster.name(), &blockage.text);
                draft.writes.push(Write::Event { warning: true, reason: "Sidelined".into(), message });
            }
            None if draft.state.sidelined.remove(&member.id) => {
                draft.event("Reinstated", format!("{} is no longer sidelined", world.name(member.id)));
            }
            _ => {}
        }
    }
}

fn keep_passed_over(world: &World, seen: &Observation, draft: &mut Draft) {
    draft.writes.extend(crate::witnesses::volumes_to_keep(world, seen));
    draft.state.returned_with_more.retain(|member| seen.passed_over.contains(member));
    for (member, message) in crate::witnesses::alarms(world) {
        if draft.state.returned_with_more.insert(member) {
            draft.writes.push(Write::Event { warning: true, reason: "ReturnedWithMore".into(), message });
        }
    }
}

fn keep_books(world: &World, draft: &mut Draft) {
    let voters: Vec<MemberId> = world.voters().into_iter().collect();
    if voters != world.state.coordinators {
        draft.event("Coordinators", format!("the coordinators are now {}", world.list(voters.clone())));
        draft.state.coordinators = voters;
    }
    if let Some((operation, usual)) = draft.state.operation.as_mut().zip(draft.state.adopted_micros.take()) {
        operation.usual_micros = Some(usual);
    }
    if let Some(seen) = world.observation {
        let before = if seen.all_know_weights { &seen.weighed } else { &draft.state.weighed };
        draft.state.weighed = before & &seen.weighed;
    }
    draft.state.presumed = false;
    draft.state.shards = crate::shards::present(world);
    draft.state.lineage = draft.state.lineage.max(world.observation.map_or(0, |seen| seen.quorum.lineage));
    if let Some((operation, milestone)) = draft.state.operation.as_mut().zip(drain::next_milestone(world)) {
        operation.milestone = Some(milestone);
        draft.state.copy_rate = drain::rate_of_a_receiver(world, milestone).or(draft.state.copy_rate);
    }
    draft.state.configs = world.members().map(|member| (member.id, member.assigned)).collect();
    draft.state.displaced.retain(|&member| world.snapshot.stage(member).is_some());
}

/// A smaller size waits with the rest of its request until the data is known to fit.
fn resize_volumes(world: &World, may_shrink: bool, draft: &mut Draft) {
    let size = world.cluster.spec.volume_size.0;
    let resized = world.staying().filter(|it| it.volume.size < size || (it.volume.size > size && may_shrink));
    draft.writes.extend(resized.map(|member| Write::ResizeVolume { member: member.id, size }));
}

/// All in one batch, so that a request is never half applied.
fn mark_leavers(world: &World, plan: &Membership, draft: &mut Draft) {
    if plan.leavers.is_empty() {
        return;
    }
    if draft.state.operation.as_ref().is_none_or(|operation| operation.finished_at.is_some()) {
        let dead = plan.leavers.values().any(|cause| *cause == Cause::Dead);
        begin_operation(world, draft, if dead { "replace dead members" } else { "remove members" }, OPERATOR);
    }
    let Operation { id: operation, by, .. } = draft.state.operation.clone().unwrap_or_default();
    for (&member, cause) in &plan.leavers {
        let reason = cause.explain(world, &world.members[&member]);
        let by = if *cause == Cause::Dead { OPERATOR.into() } else { by.clone() };
        draft.writes.push(Write::Record { member, stage: Stage::Marked, operation, by, reason, proof: None });
        // Why it was leaving was lost with the store, but the labels say that it is to stay.
        let is_wanted =
            *cause == Cause::AlreadyLeaving && world.cluster.requests.called_back.contains(&member);
        draft.state.displaced.extend((cause.is_displacement() || is_wanted).then_some(member));
        if let Some(operation) = draft.state.operation.as_mut().filter(|_| cause.is_failure()) {
            *operation.failures.entry(world.members[&member].volume.host.clone()).or_default() += 1;
        }
    }
    draft.event("Marked", format!("marked {} for removal", world.list(plan.leavers.keys().copied())));
}

/// New members start on the settled config, and take a newer one with their zone's batch.
fn add_joiners(world: &World, plan: &Membership, draft: &mut Draft) {
    if plan.joiners.is_empty() || plan.obstacle.is_some() {
        return;
    }
    let config = world.state.settled_config.unwrap_or(world.cluster.spec.config);
    for joiner in &plan.joiners {
        let (member, host) = (joiner.id, joiner.host.metadata.name.clone());
        draft.state.configs.insert(member, config);
        draft.writes.extend([Write::CreateVolume { member, host }, Write::CreatePod { member, config }]);
    }
    draft.event("Added", format!("added {}", world.list(plan.joiners.iter().map(|joiner| joiner.id))));
}

fn advance_ledger(
    world: &World,
    removals: &BTreeMap<MemberId, Next>,
    needed: &BTreeSet<MemberId>,
    draft: &mut Draft,
) {
    for (&id, next) in removals {
        if *next == Next::Record(Stage::Cancelled) && needed.contains(&id) {
            draft.writes.push(Write::Recall { member: id });
        } else if let Next::Record(stage) = next {
            draft.writes.push(record(world.snapshot, id, *stage, None));
        }
    }
}

/// A later stage, under the operation that marked the member.
fn record(snapshot: &Snapshot, member: MemberId, stage: Stage, proof: Option<ProofSummary>) -> Write {
    let last = &snapshot.removals[&member];
    let asked = &snapshot.cluster.requests.latest;
    let (by, reason) = match stage {
        Stage::Cancelled => (asked.by.clone(), format!("it is needed again: {}", asked.what)),
        _ => (last.by.clone(), last.reason.clone()),
    };
    Write::Record { member, stage, operation: last.operation, by, reason, proof }
}

fn orders(
    world: &World,
    seen: &Observation,
    lease: u64,
    plan: &Membership,
    removals: &BTreeMap<MemberId, Next>,
) -> Orders {
    let mut changes = Vec::new();
    let policy = policy(world);
    let awaits_nobody = policy.awaited.is_empty();
    changes.extend(rests::renewal(world, seen, &policy.resting));
    let window = world.cluster.spec.once_window().0;
    // Tokens don't age until their shard knows the window, and a restore's must not before clients can come.
    let is_due = seen.once_window != Some(window) && world.cluster.requests.restore.is_none();
    let drops_tokens = seen.shards.total > 0 && seen.once_window.is_none_or(|old| window < old);
    changes.extend((is_due && !drops_tokens).then_some(Change::SetOnceWindow(window)));
    // Any change shuts out older operators, so a new one sends this one even if it says nothing new.
    if policy != seen.policy || seen.fence < lease {
        changes.push(Change::SetPolicy(policy));
    }
    // A cancelled choice must be gone before a forgotten machine leaves it to decide.
    changes.extend(crate::comparisons::ruling(world, seen));
    changes.extend(forgets::change(world, seen));
    changes.extend(request_note(world.snapshot, seen));
    let differs =
        |member: &&Member| !member.is_retired() && member.view.is_none_or(|view| view.spec != member.spec());
    // A pending volume may be lost with the store, and then nothing must wait for it.
    let admit: Vec<MemberSpec> =
        world.members().filter(|it| !it.volume.is_pending).filter(differs).map(Member::spec).collect();
    changes.extend((!admit.is_empty()).then_some(Change::Admit(admit)));
    changes.extend(exclusion(world, seen, removals));
    if let Some(voters) = quorum::wanted_voters(world, plan).filter(|wanted| *wanted != quorum::seated(world))
    {
        changes.push(Change::SetVoters {
            voters,
            zones: world.cluster.spec.required_coordinator_zones() as usize,
        });
    }
    let is_seated = can_hold_data(world, seen) && !founding::is_unseated(world.state);
    if seen.shards.total == 0 && changes.is_empty() && awaits_nobody && is_seated {
        changes.push(Change::CreateShards { count: world.cluster.layout.shards });
    }
    changes.extend(crate::shards::next_split(world, seen));
    changes.extend(crate::comparisons::due(world, seen));
    let strays = |keep: fn(&MemberView) -> bool| -> BTreeSet<MemberId> {
        world.strays.iter().filter(|stray| keep(stray)).map(|stray| stray.spec.id).collect()
    };
    let gone = strays(|stray| stray.standing == Standing::Retired);
    changes.extend((!gone.is_empty()).then_some(Change::Forget(gone)));

    let at = |step| removals.iter().filter(move |(_, next)| **next == step).map(|(member, _)| *member);
    let awaits_others = drain::is_about_to_end(world, seen);
    let requests = &world.cluster.requests;
    let drained_strays = strays(|stray| stray.standing == Standing::Excluded && stray.drained);
    let held_strays =
        limits::held_among(world, drained_strays.iter().copied().filter(|_| Guard::StraysAreHeld.holds()));
    let drained_strays = &drained_strays - &held_strays;
    let is_late = |gone: &&Volume| {
        gone.needs_proof && world.snapshot.hosts.get(&gone.host).is_some_and(|host| host.ready)
    };
    let late = world.snapshot.tombstones.iter().filter(is_late).map(|gone| gone.member);
    Orders {
        changes,
        // A pause may stand for a lost request, which may have been for the longer one.
        shorter_window: (is_due && drops_tokens && !requests.paused).then_some(window),
        verify: at(Next::Verify).filter(|_| !awaits_others).collect(),
        retire: drained_strays.into_iter().filter(|_| !requests.paused).collect(),
        destroy: at(Next::Destroy).chain(late.filter(|_| !requests.hold_removals())).collect(),
        ..Orders::default()
    }
}

/// No write is taken before the coordinators could lose a zone.
fn can_hold_data(world: &World, seen: &Observation) -> bool {
    let zones: BTreeSet<&str> = world.staying().filter(|member| member.is_up()).map(Member::zone).collect();
    zones.len() >= COPIES && seen.quorum.target.is_none() && quorum::voters_meet_the_spec(world)
}

fn policy(world: &World) -> Policy {
    let mut resting = ids(world.members().filter(|it| it.in_maintenance || rests::is_prolonged(world, it)));
    resting.extend(world.state.restart.iter().flat_map(|batch| &batch.members));
    let starting = |member: &&Member| {
        let young = world.since(member.volume.metadata.creation_timestamp) < START_LIMIT;
        let empty = member.view.is_none_or(|view| view.replicas == 0);
        young && empty && !member.is_up() && member.host_is_ready() && !member.rejects_its_config()
    };
    Policy {
        paused: world.cluster.requests.paused || limits::holds_copies(world),
        drain_rate: limits::cap(world),
        resting,
        awaited: ids(world.staying().filter(starting)),
    }
}

/// The whole set at once, so that no shard moves to a member that is about to leave too.
fn exclusion(world: &World, seen: &Observation, removals: &BTreeMap<MemberId, Next>) -> Option<Change> {
    let excluded = seen.members.iter().filter(|view| view.standing == Standing::Excluded);
    let excluded: BTreeSet<MemberId> = excluded.map(|view| view.spec.id).collect();
    let requests = &world.cluster.requests;
    let leaves = |member: &&Member| match removals.get(&member.id) {
        Some(Next::Exclude) => true,
        Some(Next::Include) => false,
        // Without a record it is marked before any order goes out, unless a pause holds that.
        None if !requests.paused => false,
        _ => excluded.contains(&member.id),
    };
    let mut members = ids(world.members().filter(leaves));

    let strays = world
        .strays
        .iter()
        .filter(|stray| excluded.contains(&stray.spec.id) || (world.is_lost(stray) && !requests.paused));
    members.extend(strays.map(|stray| stray.spec.id));
    (members != excluded).then_some(Change::Exclude { if_version: seen.exclusion_version, members })
}
