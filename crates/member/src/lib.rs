//! The database process: sockets, clock and disk around a [`Core`](core::Core).
//!
//! One thread runs every connection as a task. Tasks feed the core and wake the pump, which runs after
//! them, so all that arrived together shares one log write and one packet to each peer.

mod allocator;
mod backup;
mod batching;
mod clients;
mod control;
mod copies;
pub mod core;
mod gateways;
mod guests;
mod hot_keys;
mod huge_pages;
mod limiter;
mod load;
mod map_feed;
mod member;
mod metrics;
mod note;
mod peers;
mod port;
pub mod revocations;
mod round_trips;
mod space;
mod start;
mod turns;
mod volume;

pub use start::run;
