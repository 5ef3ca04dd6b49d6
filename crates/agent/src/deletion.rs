//! Deleting one tombstone's folder.
//!
//! A process can be paused between any check and the act that it permits. So the act is one that can be undone,
//! and the check is made again after it: only a folder that was moved aside between two consents is discarded.

use std::time::Duration;

use ebb_protocol::guard::Guard;

/// Between two attempts, while the operator makes a new proof.
const RETRY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send [`ebb_api::Request::MayDelete`]. It succeeds only on a yes.
    Ask {
        is_reversible: bool,
    },
    /// Rename the folder, within its file system. An agent that starts moves every such folder back.
    MoveAside,
    MoveBack,
    /// The folder is in its place, so the deletion may be abandoned here.
    Wait(Duration),
    /// Put the folder in the trash, and report that it is gone. This is the last step.
    Discard,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Deletion(State);

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Asking,
    Allowed,
    Aside,
    Confirmed,
    Refused,
    Waiting,
}

impl Deletion {
    pub fn step(self) -> Step {
        match self.0 {
            State::Asking => Step::Ask { is_reversible: Guard::DeletionIsConfirmed.holds() },
            State::Aside => Step::Ask { is_reversible: false },
            State::Allowed => Step::MoveAside,
            State::Confirmed => Step::Discard,
            State::Refused => Step::MoveBack,
            State::Waiting => Step::Wait(RETRY),
        }
    }

    /// Takes the outcome of [`Deletion::step`].
    pub fn advance(&mut self, succeeded: bool) {
        self.0 = match (self.0, succeeded) {
            (State::Asking, true) => State::Allowed,
            (State::Allowed, true) if !Guard::DeletionIsConfirmed.holds() => State::Confirmed,
            (State::Allowed, true) => State::Aside,
            (State::Aside, true) | (State::Confirmed, _) => State::Confirmed,
            (State::Aside | State::Refused, false) => State::Refused,
            (State::Asking | State::Allowed, false) | (State::Refused, true) => State::Waiting,
            (State::Waiting, _) => State::Asking,
        };
    }
}
