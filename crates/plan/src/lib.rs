//! Every decision about a cluster, as pure functions of what the orchestrator stores (a
//! [`Snapshot`](ebb_api::Snapshot)), what the coordinators answered, if they did (an
//! [`Observation`](ebb_protocol::admin::Observation)), and the time.
//!
//! - The orchestrator judges requests with [`apply`], [`scale`], [`replace`], [`cancel`] and [`check_hosts`],
//!   and reports with [`status_with`].
//! - The operator does what [`missing_pods`] and [`next_step`] say.
//!
//! Both go through the same choice of leavers, joiners and coordinators, so a dry run shows what will happen.

mod admission;
mod blockers;
mod capacity;
pub mod coordinators;
mod disks;
mod drain;
pub mod gate;
mod guards;
mod judgement;
mod membership;
mod names;
mod pods;
mod preview;
mod quorum;
pub mod removal;
mod rollout;
mod shards;
mod status;
mod step;
mod target;
mod waits;
mod world;
mod zones;

pub use admission::{apply, cancel, check_hosts, replace, scale};
pub use guards::{check_keeps_scale, check_maintenance};
pub use names::name_members;
pub use pods::{directory, missing_pods};
pub use preview::{placement_question, refine_preview};
pub use status::{Hindsight, status, status_with};
pub use step::{Orders, Step, next_step, record_verified};
