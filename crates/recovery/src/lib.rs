//! What `ebb recover` asks the members, and the [`Plan`] that their answers make.
//!
//! The orchestrator carries a plan out, and so does the simulator. Nothing here reads or writes the orchestrator's store.

mod copies;
mod plan;
mod survey;

pub use copies::are_all_copies;
pub use plan::{Answer, Answers, GivenUp, Plan, QuorumRestart, inventory};
pub use survey::{revoke, survey, survey_with_logs};
