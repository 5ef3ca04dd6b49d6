//! The operator: it brings every cluster to its spec, and has no state of its own.
//!
//! [`keep_pods`] and [`reconcile`] each make one pass over one cluster. They reach the world only through
//! [`Orchestrator`] and [`Database`], use no timer or task, and may be abandoned at any `await`, which is how a
//! simulator crashes them. [`pacing`] says when the next pass is due, and [`run`] drives them in the operator's pod.

mod links;
mod metrics;
pub mod pacing;
mod pass;
mod service;

pub use pass::{Database, Failure, Orchestrator, Progress, keep_pods, reconcile};
pub use service::run;
