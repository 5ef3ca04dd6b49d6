//! The Redis Cluster protocol and Ebb's commands, free of I/O.
//!
//! A gateway keeps one [`Session`] for each connection and feeds it the bytes that arrive. Each [`Step`] is
//! a finished reply, or a [`Request`] to run on a shard, whose outcome goes through [`encode`]. The gateway
//! sends replies in the order of the steps.

mod collection;
mod command;
mod discovery;
mod double;
mod glob;
mod hand_over;
mod inline;
mod inspection;
mod join;
mod kept;
mod login;
mod once;
mod parser;
mod readiness;
mod reply;
mod request;
mod scan;
mod script;
mod session;
mod table;
mod topology;
mod transaction;
mod vetting;
mod watch;

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use ebb_protocol::format::Features;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::users::Users;

pub use collection::{MAX_COLLECTION_BYTES, commands_for, deadline_bytes, fits, in_unix_time, maker_of};
pub use command::Spending;
pub use ebb_protocol::old_dedup::is_old_dedup_record;
pub use glob::matches;
pub use hand_over::migration_notice;
pub use inspection::Inspection;
pub use join::Join;
pub use login::Login;
pub use parser::Skimmer;
pub use readiness::Readiness;
pub use reply::{Protocol, Reply, command, encode};
pub use request::Request;
pub use script::Scripts;
pub use session::{Role, Session, Step};
pub use topology::{SPARE_SLOT, SlotRange, Topology};
pub use watch::KeyState;

/// What a session needs to know about the server that it runs in.
pub trait Server {
    fn users(&self) -> &Users;
    /// What the cluster's other gateways log in with, to deliver letters.
    fn gateways_password(&self) -> Option<&str> {
        None
    }
    fn features(&self) -> &Features {
        Features::of_process()
    }
    /// A process that serves several clusters must keep theirs apart.
    fn scripts(&self) -> &Scripts {
        static OF_PROCESS: LazyLock<Scripts> = LazyLock::new(Scripts::default);
        &OF_PROCESS
    }
    /// Has the other gateways get what [`Scripts::take_loaded`] gives.
    fn share_scripts(&self) {}
    fn topology(&self) -> Topology;
    /// `None` for all.
    fn scanned_slots(&self) -> Option<RangeInclusive<u16>> {
        None
    }
    /// Empty until the server has a map.
    fn sharding(&self) -> Sharding;
    /// All from which a client can start.
    fn gateways(&self) -> Vec<SocketAddr> {
        Vec::new()
    }
    fn readiness(&self) -> Readiness {
        Readiness::Ready
    }
    /// For `CLIENT LETTER`, by which gateways talk. Returns whether one of the cluster has signed it.
    fn take_letter(&self, _text: &[u8], _signature: &[u8]) -> bool {
        false
    }
    /// Has a later call of [`Self::statistics`] give fresher counts.
    fn refresh_statistics(&self) {}
    /// The sections of `INFO` that the server fills in, each a name and its `field:value` lines.
    fn statistics(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }
}
