//! Whether a transaction may start, going by all that is known of lost [watches](super::watches) and their [notes](super::notes).

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::guard::Guard;
use ebb_resp::KeyState;

use super::notes::Findings;
use super::{Attempt, Caller, Cleared, Inquired, Moves, Watcher};
use crate::forward::LONGEST_LIFETIME;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    NotRun,
    /// Its library may be sending it again, and the first try may yet take effect for this long.
    MayHaveRun(Duration),
}

impl Moves {
    /// Due before each transaction, until it returns true. One with no key has no slot.
    pub(crate) fn has_inquired(
        &mut self,
        (callers, slot): ([Caller; 2], Option<u16>),
        (inquired, watcher): (&mut [Inquired; 2], &Weak<Watcher>),
        now: Time,
    ) -> bool {
        [0, 1].map(|it| {
            self.notes.has_inquired((callers[it], slot), (&mut inquired[it], watcher), &self.holders, now)
        }) == [true; 2]
    }

    /// Due as that transaction starts. Returns the watches that it must take over.
    pub(crate) fn check_for_lost_watches(
        &mut self,
        attempt: &Attempt,
        (cleared, inquired): (&mut Cleared, &mut [Inquired; 2]),
        now: Time,
    ) -> Result<BTreeSet<KeyState>, Refusal> {
        let ([caller, _], is_first) = (attempt.callers, !inquired[1].has_asked());
        let belongs_here = || self.ranking.choose(caller.source).gateway == Some(self.myself);
        let suspects = self.watches.suspects((caller, attempt.slot), cleared, belongs_here, now);
        let mut found = Findings { suspects, ..Findings::default() };
        for (caller, inquired) in attempt.callers.into_iter().zip(inquired) {
            self.notes.end_inquiry(caller, attempt, inquired, &mut found, now);
        }
        let Findings { mut suspects, states, unanswered_since, first_failed_at } = found;
        // Only the inquiry for a connection's first transaction tells how the others ended.
        suspects.iter_mut().for_each(|it| it.may_have_run |= !is_first);
        let is_refused = self.retries.refuses(attempt, &suspects, now) || unanswered_since.is_some();
        if !Guard::LeftWatchesAreReported.holds() {
            return Ok(BTreeSet::new());
        } else if !is_refused {
            return Ok(states);
        }
        let may_be_resent = unanswered_since.is_some() || suspects.iter().any(|it| it.may_have_run);
        // No copy of a first try was sent after its connection was known to have ended.
        let unanswered = suspects.iter().filter(|it| it.may_have_run && !it.may_be_finished);
        let ended_at =
            unanswered.map(|it| self.retries.noticed_at(it, attempt.slot)).chain([unanswered_since]).max();
        // A resend's first connection had ended before it came, so its wait for members counts towards that life.
        let ended_at = ended_at.flatten().map(|at| at.min(first_failed_at.unwrap_or(at)));
        let life = ended_at.map_or(Duration::ZERO, |at| (at + LONGEST_LIFETIME).saturating_sub(now));
        Err(if may_be_resent && attempt.may_write { Refusal::MayHaveRun(life) } else { Refusal::NotRun })
    }
}
