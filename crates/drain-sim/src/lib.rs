//! A drain at full size, in seconds of real time.
//!
//! It runs the model world (`ebb-model`) on machines that differ in speed. Copies share their bandwidth, and a busy
//! machine syncs more slowly. This measures time and bytes.

mod bandwidth;
mod gauges;
mod job;
mod machines;

pub use job::{Job, Outcome};
