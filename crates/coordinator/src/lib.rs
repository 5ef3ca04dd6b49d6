//! The coordinators' quorum, and every member's link to its leader.
//!
//! [`quorum`] decides and does no I/O, so a simulator can run it. [`ControlPlane`] gives it threads,
//! sockets and files inside a member's process.
//!
//! Client requests never pass through here, so healthy shards serve while there is no leader. The leader answers the
//! operator only after a majority has confirmed its lead since the request arrived, so no answer rests on a lease.
//!
//! To find the leader, a member dials every coordinator that it has heard of and stays on the line, and each speaks
//! the moment that it leads. It also asks a few ordinary members, in case all the coordinators moved while it was
//! away. When its leader goes quiet, it keeps that session while it looks for one of a later term, so a busy leader
//! doesn't lose its members. The operator's client works in the same way.

mod process;
pub mod quorum;

pub use process::{ControlPlane, DirectoryFile, LinkEvent};
