//! Every state that the old replicas can really be in, judged by what was really acknowledged.

use ebb_protocol::map::{Activation, Epoch};
use ebb_protocol::{BootId, DiskId, MemberId};

use super::*;

const START: u64 = 10;
const BACKUP: u64 = 20;
const RECORDED: u64 = 25;
const ACKNOWLEDGED: u64 = 30;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Away,
    GivenUp,
    StayedUp,
    Rebooted,
    OldCopy,
    CopyFromBeforeTheEpoch,
    Emptied,
    /// It has lost its log's end, and so taken a new disk id.
    Damaged,
}

#[derive(Debug)]
struct Case {
    fates: Vec<Fate>,
    /// Somebody knows of a commit that the old copies lack.
    is_recorded: bool,
    commits_lag: bool,
    has_learner: bool,
}

fn every_case() -> impl Iterator<Item = Case> {
    use Fate::*;
    let all = [Away, GivenUp, StayedUp, Rebooted, OldCopy, CopyFromBeforeTheEpoch, Emptied, Damaged];
    let case = move |replicas: usize, code: usize| Case {
        fates: (1..=replicas).map(|place| all[code >> (3 * place) & 7]).collect(),
        is_recorded: code & 1 > 0 && replicas == COPIES,
        commits_lag: code & 2 > 0,
        has_learner: code & 4 > 0,
    };
    (1..=COPIES).flat_map(move |replicas| (0..8 << (3 * replicas)).map(move |code| case(replicas, code)))
}

impl Case {
    fn count(&self, fates: &[Fate]) -> usize {
        self.fates.iter().filter(|fate| fates.contains(fate)).count()
    }

    fn took_writes(&self) -> bool {
        self.fates.len() == COPIES
    }

    fn verdict(&self) -> Option<u64> {
        let at = |index: u64| Position {
            epoch: if index < START { 1 } else { 2 },
            index: if self.took_writes() { index } else { index.min(START) },
        };
        let replica = |id| Replica { member: MemberId(id), boot: BootId(1), disk: DiskId(1), full: true };
        let replicas = (0..self.fates.len() as u32).map(replica).collect();
        let old = ActiveEpoch {
            epoch: Epoch { number: 2, primary: MemberId(0), replicas },
            activation: Activation { start: at(START), inherited: None },
        };
        let answer = |disk, last, unbroken| {
            Word::Answered(Witness {
                checksum: Default::default(),
                disk: DiskId(disk),
                last: at(last),
                latest_commit: at(0),
                unbroken,
            })
        };
        let word_of = |replica: &Replica| match self.fates[replica.member.0 as usize] {
            Fate::Away => Word::Awaited,
            Fate::GivenUp => Word::GivenUp,
            Fate::StayedUp => answer(1, ACKNOWLEDGED, true),
            Fate::Rebooted => answer(1, ACKNOWLEDGED, false),
            Fate::OldCopy => answer(1, BACKUP, false),
            Fate::CopyFromBeforeTheEpoch => answer(1, START - 1, false),
            Fate::Emptied => answer(2, 0, false),
            Fate::Damaged => answer(2, BACKUP, false),
        };
        let context = Context {
            best_log: at(if self.has_learner { START } else { 0 }),
            committed: self.is_recorded.then(|| at(RECORDED)),
            commits_lag: self.commits_lag,
        };
        required_position(&old, word_of, context).map(|position| position.index)
    }

    fn is_safe(&self) -> bool {
        let Some(required) = self.verdict() else { return true };
        if !self.took_writes() {
            let has_witness = self.count(&[Fate::StayedUp, Fate::Rebooted, Fate::OldCopy]) > 0;
            return required == START && (has_witness || self.count(&[Fate::Away, Fate::GivenUp]) == 0);
        }
        // Old copies pass only if a person has given up every other replica, and no recorded commit exposes them.
        required == ACKNOWLEDGED || !self.is_recorded && self.count(&[Fate::OldCopy, Fate::GivenUp]) == COPIES
    }

    fn heeds_the_leaders_doubt(&self) -> bool {
        !self.commits_lag || self.count(&[Fate::StayedUp]) > 0 || self.verdict().is_none()
    }

    fn must_go_on(&self) -> bool {
        let are_all_accounted_for = self.count(&[Fate::Rebooted, Fate::OldCopy, Fate::GivenUp]) == COPIES;
        let have_enough = self.count(&[Fate::Rebooted]) > 0 && (!self.took_writes() || are_all_accounted_for)
            || !self.took_writes() && self.has_learner && self.count(&[Fate::Away, Fate::GivenUp]) == 0;
        self.count(&[Fate::StayedUp]) > 0 || have_enough && !self.commits_lag
    }
}

#[test]
fn no_case_loses_a_write_and_none_waits_without_need() {
    for case in every_case() {
        assert!(case.is_safe() && case.heeds_the_leaders_doubt(), "{case:?}");
        assert!(case.verdict().is_some() || !case.must_go_on(), "{case:?}");
    }
}

#[test]
fn without_any_one_part_of_the_rule_some_case_is_unsafe() {
    for guard in [
        Guard::WitnessHasItsDisk,
        Guard::WitnessReachesActivation,
        Guard::WitnessesReachKnownCommit,
        Guard::LearnerAwaitsReplicas,
        Guard::MostMembersAreHeard,
        Guard::ThirdWitnessIsAwaited,
        Guard::SoleWitnessWaits,
        Guard::TwoRestartedWitnesses,
    ] {
        Guard::switch_off(Some(guard));
        assert!(!every_case().all(|case| case.is_safe() && case.heeds_the_leaders_doubt()), "{guard:?}");
    }
}
