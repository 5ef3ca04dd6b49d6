//! The vocabulary that the database's parts share: identities, the shard map, messages, and the
//! traits between replication, storage and commands. No I/O happens here.

pub mod admin;
pub mod backup;
pub mod capacity;
pub mod clients;
pub mod comparison;
pub mod control;
pub mod copy;
pub mod cost;
pub mod countdowns;
mod entry;
pub mod expiry;
pub mod format;
pub mod fragments;
pub mod guard;
pub mod guests;
pub mod hashed;
mod ids;
pub mod key_map;
pub mod launch;
pub mod lease;
pub mod lineage;
pub mod log;
pub mod map;
pub mod metrics;
pub mod neglect;
pub mod old_dedup;
pub mod operation;
mod peers;
pub mod read_back;
pub mod recovery;
mod routes;
pub mod seniority;
pub mod sharding;
pub mod slots;
pub mod store;
pub mod token;
pub mod traffic;
pub mod users;
pub mod value;
pub mod waits;

pub use ids::{BootId, ClusterId, DiskId, EpochNumber, ForgetId, MemberId, ShardId, Time};
pub use launch::{LogLevel, MemberConfig};
pub use lineage::Lineage;

/// Copies of every acknowledged write, each in its own zone.
pub const COPIES: usize = 3;

#[cfg(test)]
ebb_pins::pin! {
    postcard: control::Report, control::Order, admin::AdminRequest, admin::AdminReply, recovery::Survey,
        metrics::MemberMetrics, lease::Revoked, value::Header;
    json: launch::MemberLaunch, launch::Directory;
    "a key's rank": slots::rank_of(b"key").to_be_bytes();
}
