//! The API process: it stores specs, pods, volumes and the ledger, admits requests, and feeds watches.
//!
//! [`Core`] decides, with no I/O. The `writer` runs it and has its entries saved, in a lone `controller`'s
//! `store` or through the [`replica`] that each of several has. The `feed`
//! shows them to readers, but none that a reply promises until it is stored. The `service` adds what the
//! coordinators say right now, and the `server` speaks HTTP to `ebb`, `kubectl`, browsers and Prometheus.

mod access;
mod backups;
mod clock;
mod collector;
mod controller;
mod core;
mod exports;
mod feed;
mod identity;
mod lookup;
mod observer;
mod probe;
mod process;
mod progress;
mod recovery;
mod relay;
pub mod replica;
mod review;
mod rollouts;
mod saving;
mod server;
mod service;
mod state_events;
mod store;
mod store_file;
mod store_header;
mod traffic;
mod upgrades;
mod watchdog;
mod writer;

pub use crate::core::{
    Author, Core, Entry, Evidence, Now, Observations, Page, Settings, clusters_in_turn, clusters_to_observe,
    last_look, select,
};
pub use process::{run, start};
