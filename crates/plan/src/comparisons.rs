//! When a cluster's replicas are compared, and what a person is told if they differ.

use std::collections::BTreeSet;

use ebb_api::words::{count, list};
use ebb_api::{ComparisonStatus, Harm, Mismatch, Requests};
use ebb_protocol::admin::{Change, Hindrance, Observation, Standing};
use ebb_protocol::comparison::{Choice, Choices};
use ebb_protocol::{COPIES, MemberId, ShardId};
use jiff::Timestamp;

use crate::wait::Wait;
use crate::world::World;

const DAY_MILLIS: u64 = 24 * 3600 * 1000;

/// A round is due after a day, and also after a clock has gone back by a day, which would otherwise put it off.
pub fn due(world: &World, seen: &Observation) -> Option<Change> {
    let last = match seen.comparisons.begun {
        0 => world.cluster.metadata.creation_timestamp.as_millisecond(),
        begun => begun,
    };
    let now = world.now.as_millisecond();
    let is_due = now.abs_diff(last) >= DAY_MILLIS && !seen.comparisons.is_under_way();
    (is_due && awaited_choices(&world.cluster.requests, seen).is_empty()).then_some(Change::Compare(now))
}

/// The members against whom a choice has yet to be taken. No round may begin meanwhile, since its end would void that.
pub fn awaited_choices(requests: &Requests, seen: &Observation) -> BTreeSet<MemberId> {
    // A leader that is new, or is planning, names no disputes. Then the verdict itself must show one.
    let may_be_hidden = |member: MemberId, shard: ShardId| {
        let odd = seen.comparisons.odd_in(shard);
        odd.len() >= COPIES
            && odd.contains(&member)
            && seen.members.iter().any(|it| it.spec.id == member && it.replicas > 0)
            && !seen.blocked.iter().any(|it| it.kind == Hindrance::Disputed && it.shards.contains(&shard))
    };
    let is_awaited = |member: MemberId, choice: &Choice| {
        let hidden = choice.shards.keys().copied().filter(|shard| may_be_hidden(member, *shard));
        disputes_of(member, seen).chain(hidden).any(|shard| choice.is_for(shard, &seen.comparisons))
    };
    requests.choices.iter().filter(|(id, choice)| is_awaited(**id, choice)).map(|(id, _)| *id).collect()
}

/// What a person chooses by replacing these members now. No other way of leaving is such a choice.
pub fn choices_against(members: &BTreeSet<MemberId>, seen: &Observation) -> Choices {
    let state = &seen.comparisons;
    let choice = |member: &MemberId| {
        let odd = state.mismatches.iter().filter(|(_, odd)| odd.contains(member)).map(|(shard, _)| *shard);
        let shards =
            odd.chain(disputes_of(*member, seen)).map(|shard| (shard, state.odd_in(shard))).collect();
        Some((*member, Choice { round: state.finished, shards })).filter(|(_, it)| !it.shards.is_empty())
    };
    members.iter().filter_map(choice).collect()
}

/// The shards that wait for a choice, and may take one against this member.
fn disputes_of(member: MemberId, seen: &Observation) -> impl Iterator<Item = ShardId> {
    let disputes = seen.blocked.iter().filter(|it| it.kind == Hindrance::Disputed);
    disputes.filter(move |it| it.members.contains(&member)).flat_map(|it| it.shards.iter().copied())
}

/// Passes the choices on, if a shard waits for one or the coordinators may have one that was cancelled. They go whole, as
/// they replace those before.
pub fn ruling(world: &World, seen: &Observation) -> Option<Change> {
    let is_excluded =
        |id: MemberId| seen.members.iter().any(|it| it.spec.id == id && it.standing == Standing::Excluded);
    let awaiting = |id: MemberId| disputes_of(id, seen).filter(move |_| is_excluded(id));
    let Requests { choices, overruled, .. } = &world.cluster.requests;
    // The coordinators keep a choice while its member is excluded, and don't say which they have.
    let mut in_doubt = seen.comparisons.mismatches.values().filter(|odd| odd.len() > 1).flatten();
    let may_be_cancelled =
        in_doubt.any(|id| is_excluded(*id) && !choices.contains_key(id) && !overruled.contains(id));
    // A choice of format 2 would count for any dispute, and would take back the later ones.
    if choices.is_empty() {
        let is_awaited = overruled.iter().any(|id| awaiting(*id).next().is_some());
        return (is_awaited || may_be_cancelled).then(|| Change::Overrule(overruled.clone()));
    }
    let is_awaited =
        choices.iter().any(|(id, choice)| awaiting(*id).any(|it| choice.is_for(it, &seen.comparisons)));
    (is_awaited || may_be_cancelled).then(|| Change::OverruleIn(choices.clone()))
}

pub fn status(world: &World, seen: &Observation) -> ComparisonStatus {
    let state = &seen.comparisons;
    let mismatches = state
        .mismatches
        .iter()
        .map(|(shard, odd)| Mismatch { shard: shard.0.into(), members: world.names(odd.iter().copied()) });
    ComparisonStatus {
        as_of: Timestamp::from_millisecond(state.finished).ok().filter(|_| state.finished != 0),
        shards_left: match state.is_under_way() {
            true => seen.shards.total.saturating_sub(state.compared.len()) as u32,
            false => 0,
        },
        mismatches: mismatches.collect(),
    }
}

pub fn mismatch(world: &World, seen: &Observation) -> Option<Wait> {
    let mismatches = &seen.comparisons.mismatches;
    let odd = BTreeSet::from_iter(mismatches.values().flatten().copied());
    let (name, shards) = (world.cluster.name(), Vec::from_iter(mismatches.keys().copied()));
    let staying = world.names(world.staying().map(|it| it.id).filter(|it| odd.contains(it)));
    let help = match staying.is_empty() || mismatches.values().any(|odd| odd.len() > 1) {
        true => format!("ebb compare {name}"),
        false => format!("ebb replace {name} {}, and then ebb compare {name}", staying.join(" ")),
    };
    let wait = Wait::about(world, odd, |names| {
        format!(
            "the rows on {names} differ from the other replicas' in {} ({}), so no volume is destroyed",
            count(shards.len(), "shard"),
            list(&shards)
        )
    })?;
    Some(Wait { shards, ..wait }.helped_by(help).harming(Harm::Data))
}
