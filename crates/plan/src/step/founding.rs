//! A new cluster's coordinators, until they are seated.
//!
//! The seed is at first their only voter. After a reboot it can't tell its log from an old copy, so it never leads
//! again. The keepers can tell, since a cluster gets no shards until they have saved that it is [`Founding::Seated`].
//! Until then nothing can be lost, and coordinators that can't go on are founded again, in a higher lineage.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Founding, OperatorState, Snapshot, Write, version_numbers};
use ebb_protocol::admin::{Inspection, Observation};
use ebb_protocol::format::{self, Feature, Features};
use ebb_protocol::{Lineage, MemberId, lineage};
use jiff::Timestamp;

use crate::coordinators;
use crate::draft::{Draft, Step};
use crate::world::{Member, World};

type Answers = BTreeMap<MemberId, Inspection>;

pub(crate) fn is_unseated(state: &OperatorState) -> bool {
    state.founding.is_some_and(|founding| founding != Founding::Seated)
}

/// What the record becomes, now that the coordinators have a leader.
pub(crate) fn advance(world: &World, seen: &Observation, can_hold_data: bool) -> Option<Founding> {
    match world.state.founding? {
        _ if seen.shards.total > 0 => None,
        Founding::Unseated if can_hold_data && seen.quorum.lineage >= world.state.lineage => {
            Some(Founding::Seated)
        }
        founding => Some(founding),
    }
}

impl Step {
    /// What follows a [`Step::Inspect`].
    pub fn after_inspection(
        snapshot: &Snapshot,
        answers: &Answers,
        features: &Features,
        now: Timestamp,
    ) -> Step {
        let world = World::new(snapshot, None, now);
        let mut draft = Draft { state: world.state.clone(), writes: Vec::new() };
        let heard = answers.values().map(|answer| answer.lineage).fold(world.state.lineage, Lineage::max);
        // The keepers have gone back, or an earlier release finished the creation.
        if answers.values().any(|answer| answer.has_shards) || !lineage::is_founding(heard) {
            draft.state.founding = None;
            return Step::Write(draft.finish(&world));
        }
        if !features.has(Feature::SeatedCoordinators) && world.members().any(runs_an_earlier_release) {
            return Step::Wait;
        }
        let last = match world.state.founding {
            Some(Founding::Again { seed, lineage }) => match world.members.get(&seed) {
                Some(seed) if answers.contains_key(&seed.id) => return found(&world, draft, seed, lineage),
                _ => lineage.max(heard),
            },
            _ if may_go_on(&world, answers, heard) => return Step::Wait,
            _ => heard,
        };
        // A member that is starting may yet show shards. One zone's could not have had them alone.
        let silent = world.members().filter(|it| it.host_is_ready() && !answers.contains_key(&it.id));
        if BTreeSet::from_iter(silent.map(Member::zone)).len() > 1 {
            return Step::Wait;
        }
        let fit = world.staying().filter(|it| it.host_is_ready() && answers.contains_key(&it.id));
        let Some(seed) = fit.map(|it| it.id).min_by_key(|id| coordinators::rank(*id, snapshot.salt)) else {
            return Step::Wait;
        };
        draft.state.founding = Some(Founding::Again { seed, lineage: last + 1 });
        Step::Write(draft.finish(&world))
    }
}

fn found(world: &World, mut draft: Draft, seed: &Member, lineage: Lineage) -> Step {
    let state = &mut draft.state;
    (state.founding, state.presumed) = (Some(Founding::Unseated), false);
    (state.lineage, state.coordinators) = (lineage, vec![seed.id]);
    let message = format!(
        "the creation was cut short before any write, so the coordinators have started again on {}",
        world.name(seed.id)
    );
    draft.writes.push(Write::Event { warning: false, reason: "FoundedAgain".into(), message });
    Step::FoundAgain { seed: seed.spec(), lineage, then: draft.finish(world) }
}

/// Whether there is a leader, or every voter can vote for one or may just be restarting.
fn may_go_on(world: &World, answers: &Answers, lineage: Lineage) -> bool {
    let current = || answers.values().filter(move |answer| answer.lineage == lineage);
    let mut voters = world.voters();
    voters.extend(current().flat_map(|answer| &answer.voters));
    let may_vote = |voter: &MemberId| match answers.get(voter) {
        Some(answer) => answer.lineage == lineage && !answer.voters.is_empty() && !answer.abstains,
        None => world.members.get(voter).is_some_and(Member::host_is_ready),
    };
    current().any(|answer| answer.has_leader) || !voters.is_empty() && voters.iter().all(may_vote)
}

/// Such a member can't be asked to found a cluster again. As a seed it has a rule of its own for going on.
fn runs_an_earlier_release(member: &Member) -> bool {
    let version = member.pod.and_then(|pod| pod.status.version.as_deref());
    version.is_some_and(|version| version_numbers(version) < version_numbers(format::build().version))
}
