//! The witness rule: how far a new primary's log must go, so that it has every acknowledged write.
//!
//! Each such write was on every replica of the old epoch. A *witness* is one of those that has the same disk, with a log
//! that reaches the epoch's first entry. Only an old copy of a disk can make a witness fall short.
//!
//! | The old epoch | It is enough to have |
//! | --- | --- |
//! | Any | One witness whose high-water mark shows that its disk is current |
//! | Took no writes | One witness. Or any log with its first entry, once every replica is sealed or has restarted |
//! | Took writes | Every replica as a witness, but for those that a person has given up |
//!
//! A replica that is away, empty or damaged may have had what the others lack, and no length of time shows that it hadn't.
//! In every case the witnesses must reach the latest entry that anyone knows to be committed.

use ebb_protocol::COPIES;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::map::{ActiveEpoch, Replica};

use crate::message::Witness;

/// What is known of one replica of the old epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Word {
    Awaited,
    GivenUp,
    Answered(Witness),
}

/// What is known besides.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Context {
    /// The end of the best log at hand, a replica's or not.
    pub best_log: Position,
    /// The old epoch's latest entry that is known to be committed.
    pub committed: Option<Position>,
    /// See [`ebb_protocol::map::Caveat::CommitsLag`].
    pub commits_lag: bool,
}

/// `None` while there are too few witnesses.
pub(crate) fn required_position(
    old: &ActiveEpoch,
    word_of: impl Fn(&Replica) -> Word,
    context: Context,
) -> Option<Position> {
    let (replicas, start) = (&old.epoch.replicas, old.activation.start);
    assert!(replicas.len() <= COPIES && start.epoch == old.epoch.number, "the map's epochs are well formed");
    let witness = |replica: &Replica| {
        let Word::Answered(it) = word_of(replica) else { return None };
        let has_its_disk = it.disk == replica.disk || !Guard::WitnessHasItsDisk.holds();
        (has_its_disk && it.last >= start || !Guard::WitnessReachesActivation.holds()).then_some(it)
    };
    let witnesses = Vec::from_iter(replicas.iter().filter_map(witness));
    let furthest = witnesses.iter().map(|witness| witness.last).max();
    let have_all_answered = replicas.iter().all(|replica| matches!(word_of(replica), Word::Answered(_)));
    let has_high_water = witnesses.iter().any(|witness| witness.unbroken);

    let required = if has_high_water || !Guard::TwoRestartedWitnesses.holds() && furthest.is_some() {
        furthest
    } else if context.commits_lag && Guard::MostMembersAreHeard.holds() {
        None
    } else if old.epoch.takes_writes() {
        let is_accounted_for = |replica: &Replica| match word_of(replica) {
            Word::Awaited => !Guard::ThirdWitnessIsAwaited.holds(),
            Word::GivenUp => true,
            Word::Answered(_) => witness(replica).is_some() || !Guard::SoleWitnessWaits.holds(),
        };
        furthest.filter(|_| replicas.iter().all(is_accounted_for))
    } else {
        // A learner confirmed no reads, so sealing it doesn't stop the old primary.
        let is_over = have_all_answered || !Guard::LearnerAwaitsReplicas.holds();
        furthest.or((is_over && context.best_log >= start).then_some(start))
    };
    // Witnesses that all lack a committed entry are old copies, and nothing shows how much more they lack.
    required
        .filter(|required| Some(*required) >= context.committed || !Guard::WitnessesReachKnownCommit.holds())
}

#[cfg(test)]
mod tests;
