//! A whole installation in one thread: members, coordinators, the orchestrator and operators, running the
//! code that ships, on a simulated clock, network and disk. One seed decides everything that happens.
//!
//! A run creates a cluster under client load, then for a while injects faults and changes the spec. Then the
//! faults stop, and the cluster must converge. `checks` watches the promises after every step.

mod aftermath;
mod agent;
mod checks;
mod clients;
pub mod connections;
pub mod controllers;
pub mod creation;
mod crowd;
mod dead_machine;
mod environment;
mod faults;
mod finalize;
pub mod fleet;
pub mod guards;
mod large_replies;
mod member;
mod old_quorum;
mod operator;
mod orchestrator;
mod recovery;
mod roll_call;
mod rough;
mod salvage;
mod scenario;
mod slow;
mod snapshots;
pub mod stores;
mod story;
pub mod sweep;
pub mod trace;
mod verdict;
mod world;

pub use aftermath::aftermath;
pub use crowd::crowd;
pub use dead_machine::dead_machine;
pub use large_replies::large_replies;
pub use old_quorum::old_quorum;
pub use recovery::{both_sides, wipes};
pub use rough::rough;
pub use slow::{leader_on_a_bad_link, leader_on_a_slow_disk, slow_survivor};
pub use story::Summary;
pub use verdict::{Broken, Promise};

/// A run in which one replica turns slow for good. It, and no other member, must be taken out of every epoch.
pub fn limp(seed: u64) -> Result<Summary, Broken> {
    verdict::catch(|| world::World::new(scenario::Scenario::limp(seed)).run())
}

/// Runs one seed to its end, or to the first broken promise.
pub fn run(seed: u64) -> Result<Summary, Broken> {
    salvage::play(scenario::Scenario::random(seed))
}
