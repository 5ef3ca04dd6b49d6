//! When a cluster's replicas are compared, and what a person is told if they differ.

use std::collections::BTreeSet;

use ebb_api::words::{count, list};
use ebb_api::{ComparisonStatus, Harm, Mismatch};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Change, Hindrance, Observation, Standing};
use jiff::Timestamp;

use crate::wait::Wait;
use crate::world::World;

const DAY_MILLIS: u64 = 24 * 3600 * 1000;

/// Also after a clock has gone back by a day, which would otherwise put it off.
pub fn due(world: &World, seen: &Observation) -> Option<Change> {
    let last = match seen.comparisons.begun {
        0 => world.cluster.metadata.creation_timestamp.as_millisecond(),
        begun => begun,
    };
    let now = world.now.as_millisecond();
    (now.abs_diff(last) >= DAY_MILLIS && !seen.comparisons.is_under_way()).then_some(Change::Compare(now))
}

/// The members against whose rows a person chooses by replacing them now. No other way of leaving is such a choice.
pub fn in_question(seen: &Observation) -> BTreeSet<MemberId> {
    let disputes = seen.blocked.iter().filter(|it| it.kind == Hindrance::Disputed).map(|it| &it.members);
    seen.comparisons.mismatches.values().chain(disputes).flatten().copied().collect()
}

/// Passes that choice on, if a shard waits for it. It goes whole, as it replaces the one before, which may be cancelled.
pub fn ruling(world: &World) -> Option<Change> {
    let is_awaited = |id: &MemberId| {
        let view = world.members.get(id).and_then(|member| member.view);
        view.is_some_and(|it| it.standing == Standing::Excluded)
            && world.reported(Hindrance::Disputed, *id).is_some()
    };
    let members = &world.cluster.requests.overruled;
    members.iter().any(is_awaited).then(|| Change::Overrule(members.clone()))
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
