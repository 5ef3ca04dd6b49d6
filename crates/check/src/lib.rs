//! Load generation, and checking of what clients saw.
//!
//! [`Bench`] sends heavy load and checks each answer as it arrives. With the `history` feature, a `Recorder`
//! sends light load and keeps all of it for a linearizability checker. Both use this crate's own cluster
//! client, because stock clients resend a write whose connection closed, and so may apply it twice.

mod bench;
mod client;
mod connection;
#[cfg(feature = "history")]
pub mod history;
mod oracle;
mod routes;
mod transport;
mod wire;

pub use bench::report::{
    Counts, Distribution, Interval, Latency, Phase, Progress, ReadBack, Report, Stage, UncertainByCause,
};
pub use bench::workload::{Mix, Pace, Workload};
pub use bench::{Bench, probe};
pub use client::{CallError, Client};
pub use connection::{Connection, Dialler, Endpoint};
pub use wire::{Value, write_command};
