//! Enough of the Kubernetes API for an unmodified `kubectl`.
//!
//! This crate translates. Each handler reads objects from a [`Backend`], or sends it the command that `ebb` would send.
//! The orchestrator is that backend. It also says which path leads to which handler, and who may call it.

mod answer;
mod backend;
mod conditions;
pub mod discovery;
mod gateway_pod;
pub mod nodes;
mod patch;
pub mod read;
mod render;
pub mod write;

pub use answer::{failure, no_such_path};
pub use backend::Backend;
pub use render::{Event, Kind, Logged};
