//! The Redis Cluster protocol and Ebb's commands, free of I/O.
//!
//! A gateway keeps one [`Session`] for each connection and feeds it the bytes that arrive. Each [`Step`] is
//! a finished reply, or a [`Request`] to run on a shard, whose outcome goes through [`encode`]. The gateway
//! sends replies in the order of the steps.

mod command;
mod discovery;
mod glob;
mod inline;
mod old_receipts;
mod once;
mod parser;
mod reply;
mod request;
mod scan;
mod session;
mod table;
mod topology;
mod transaction;

use std::sync::Arc;

pub use old_receipts::old_receipt_key;
pub use parser::Skimmer;
pub use reply::{Protocol, Reply, command, encode};
pub use request::Request;
pub use scan::Duty;
pub use session::{Session, Step};
pub use topology::{SlotRange, Topology};

/// What a session needs to know about the server that it runs in.
pub trait Server {
    fn password(&self) -> &str;
    /// Return the same value until the map changes, because it keeps its encoded replies.
    fn topology(&self) -> Arc<Topology>;
    /// What becomes of a scan that begins on this connection. `slot` is that of every key that its pattern matches.
    fn scan_duty(&self, _slot: Option<u16>) -> Duty {
        Duty::Answer
    }
    /// The server hears nothing from the coordinators, so its map may be stale.
    fn is_cut_off(&self) -> bool {
        false
    }
    /// The sections of `INFO` that the server fills in, each a name and its `field:value` lines.
    fn statistics(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }
}
