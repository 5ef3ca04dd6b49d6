//! The first line of a status and of a diagnosis.

use ebb_api::{State, Status};

pub(super) fn title(status: &Status) -> String {
    format!("{}: {} (generation {})\n", status.name, state(status), status.generation)
}

pub(super) fn state(status: &Status) -> &'static str {
    match status.state {
        State::Deleted => "deleted, volumes kept",
        State::Creating => "being created",
        State::Down => "database down",
        State::Unreachable => "UNREACHABLE",
        State::RefusingWrites => "REFUSING WRITES",
        State::Paused => "PAUSED",
        State::RolledBack => "ROLLED BACK",
        State::Blocked => "BLOCKED",
        State::Converging => "converging",
        State::Converged => "converged",
    }
}
