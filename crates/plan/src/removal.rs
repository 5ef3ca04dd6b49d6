//! The table of ledger stage against what the coordinators say of a leaver.
//!
//! | | not admitted | active | excluded, draining | excluded, drained | retired |
//! | --- | --- | --- | --- | --- | --- |
//! | `marked` | wait | exclude | record `excluded` | record `excluded` | record `excluded` |
//! | `excluded` | wait | exclude | wait | record `drained` | record `drained` |
//! | `drained` | wait | exclude | wait | verify | verify |
//! | `verified` | wait | exclude | wait | destroy | destroy |
//! | wanted back | wait | record `cancelled` | include | include | as above |
//!
//! The ledger grants nothing: every cell acts on what was just observed, and `verify` and `destroy` each need a
//! proof of their own. The record `verified` is the point of no return, so that a cancel is either before it or after
//! it. The coordinators retire a member only at the second proof, but a store that was lost may have missed all that.

use ebb_api::Stage;
use ebb_protocol::admin::Standing;

use crate::world::Member;

/// What the coordinators say of a leaver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    NotAdmitted,
    Active,
    Draining,
    Drained,
    Retired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    Wait,
    Exclude,
    /// Lift the exclusion. `cancelled` is recorded only once that is seen to have worked.
    Include,
    Record(Stage),
    /// Prove, then record `verified`.
    Verify,
    /// Take a ticket, prove again and retire, and delete the volume.
    Destroy,
}

/// The next thing to do for a member whose removal is open.
pub fn next(stage: Stage, seen: Seen, wanted_back: bool) -> Next {
    let wanted_back = wanted_back && stage < Stage::Verified;
    match (stage, seen) {
        (Stage::Destroyed | Stage::Cancelled, _) | (_, Seen::NotAdmitted) => Next::Wait,
        (_, Seen::Active) if wanted_back => Next::Record(Stage::Cancelled),
        (_, Seen::Draining | Seen::Drained) if wanted_back => Next::Include,
        (_, Seen::Active) => Next::Exclude,
        (Stage::Marked, _) => Next::Record(Stage::Excluded),
        (_, Seen::Draining) => Next::Wait,
        (Stage::Excluded, _) => Next::Record(Stage::Drained),
        (Stage::Drained, _) => Next::Verify,
        (Stage::Verified, _) => Next::Destroy,
    }
}

impl Next {
    /// A leaver that waits for its own window stays marked, but isn't excluded, since that would drain it.
    pub fn deferred(self, seen: Seen) -> Next {
        match (seen, self) {
            (Seen::Active, Next::Exclude) => Next::Wait,
            (Seen::Draining, _) => Next::Include,
            _ => self,
        }
    }

    /// A pause holds whatever takes a member further out, and nothing that brings one back.
    pub fn unless_paused(self, paused: bool) -> Next {
        let returning = matches!(self, Next::Include | Next::Record(Stage::Cancelled));
        if paused && !returning { Next::Wait } else { self }
    }
}

impl Seen {
    pub(crate) fn of(member: &Member) -> Seen {
        match member.standing {
            None => Seen::NotAdmitted,
            Some(Standing::Active) => Seen::Active,
            Some(Standing::Excluded) if member.view.is_some_and(|view| view.drained) => Seen::Drained,
            Some(Standing::Excluded) => Seen::Draining,
            Some(Standing::Retired) => Seen::Retired,
        }
    }
}
