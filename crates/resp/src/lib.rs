//! The Redis Cluster protocol and Ebb's commands, free of I/O.
//!
//! A member keeps one [`Session`] for each connection and feeds it the bytes that arrive. Each [`Step`] is
//! a finished reply, or a [`Request`] to run on a shard, whose outcome goes through [`encode`]. The member
//! sends replies in the order of the steps.

mod command;
mod discovery;
mod errand;
mod frames;
mod glob;
mod inline;
mod parser;
mod receipt;
mod reply;
mod request;
mod scan;
mod session;
mod table;
mod topology;

use std::net::SocketAddr;
use std::sync::Arc;

use ebb_protocol::MemberId;

pub use errand::{Errand, proxy_password};
pub use frames::{Frames, Replies};
pub use receipt::{Fate, Receipt};
pub use reply::{Protocol, Reply, command, encode, moved_to};
pub use request::Request;
pub use session::{Session, Step, is_same_secret};
pub use topology::{Node, Topology};

/// The endpoint's question to a member. It needs no login, and tells the member that the connection is relayed.
pub const PROBE: &str = "EBB.PROBE";
/// The status with which a member answers [`PROBE`] while its map may be stale. Otherwise it answers `OK`.
pub const CUT_OFF: &str = "CUTOFF";

/// What a session needs to know about the member that it runs in.
pub trait Server {
    fn password(&self) -> &str;
    fn id(&self) -> MemberId;
    /// Called for `CLUSTER`, `SCAN` and each write with a receipt. Return the same value until the map changes,
    /// because it keeps its encoded replies.
    fn topology(&self) -> Arc<Topology>;
    /// The member that a request for this slot would be sent on to.
    fn redirect(&self, _slot: u16) -> Option<SocketAddr> {
        None
    }
    /// The member hears nothing from the coordinators, so its map may be stale.
    fn is_cut_off(&self) -> bool {
        false
    }
    /// Keys in the shards that this member leads.
    fn estimated_keys(&self) -> u64;
}
