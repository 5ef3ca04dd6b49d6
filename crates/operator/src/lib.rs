//! The operator: it brings every cluster to its spec, and has no state of its own.
//!
//! It may be killed at any moment, or run twice. Each pass observes afresh and takes one step of [`ebb_plan`]'s, whose
//! decisions are stored before the database hears of them. Every write and order carries the number of a lease, and
//! both the orchestrator and the coordinators refuse an old one. Each cluster has loops of its own, so one that is
//! stuck delays no other.
//!
//! [`keep_pods`] and [`reconcile`] each make one pass over one cluster. They reach the world only through
//! [`Orchestrator`] and [`Database`], use no timer or task, and may be abandoned at any `await`, which is how a
//! simulator crashes them. [`pacing`] says when the next pass is due, and [`run`] drives them in the operator's pod.

mod backups;
mod catch_up;
mod links;
mod meter;
mod metrics;
pub mod pacing;
mod pass;
mod service;

pub use pass::{Database, Failure, Orchestrator, Progress, keep_pods, reconcile};
pub use service::run;
