//! Backups that restore to an instant.
//!
//! The operator runs a [`Writer`], which keeps nothing that isn't in the [`Archive`]. In each *step* it takes a
//! [consistent snapshot](ebb_protocol::backup), has the members upload their logs up to it, and writes one object that
//! names theirs. Only that makes them count, and it can be written only once. Now and then the members also upload
//! their tables, a *piece* for each shard, which make a *base*. A base and the snapshots until the next one are a
//! *series*.
//!
//! Tables and logs are both kept as rows, which only set or delete. So a restore replays a piece, and then the log from
//! any earlier point, and needs to know nothing of tables, epochs or the old cluster's shards.

mod archive;
mod bases;
mod catalog;
mod claim;
mod clocks;
mod dating;
mod digest;
mod draft;
mod error;
pub mod format;
mod holds;
mod members;
mod newest;
mod packer;
mod prefetch;
mod recipe;
mod retention;
pub mod rows;
mod scrub;
mod shipping;
mod store;
#[cfg(test)]
mod tests;
mod variables;
pub mod wire;
mod worker;
mod writer;

pub use archive::Archive;
pub use catalog::{Catalog, Found, Span, Verified, verify};
pub use claim::Claim;
pub use digest::Digest;
pub use draft::Draft;
pub use error::{Error, Result};
pub use members::{Connection, Members, Replicas, Snapshot};
pub use packer::Packer;
pub use prefetch::Prefetch;
pub use recipe::Recipe;
pub use worker::{serve_folder, use_workers};
pub use writer::{Observed, Schedule, Stepped, Wish, Writer};

#[cfg(test)]
ebb_pins::pin! {
    postcard: format::Head, format::Step, format::Base, format::Table, wire::Ask, wire::Answer, Error, Digest, format::Notes;
}
