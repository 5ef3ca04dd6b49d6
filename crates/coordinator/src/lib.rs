//! The coordinators' quorum, and every member's link to its leader.
//!
//! [`quorum`] decides and does no I/O, so a simulator can run it. [`ControlPlane`] gives it threads,
//! sockets and files inside a member's process.

mod process;
pub mod quorum;

pub use process::{ControlPlane, LinkEvent};
