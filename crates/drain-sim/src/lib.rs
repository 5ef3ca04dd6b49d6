//! A drain at full size, in seconds of real time.
//!
//! It runs the model world (`ebb-model`) on machines that differ in speed. Copies, comparisons and reading back share
//! their bandwidth, and a busy machine syncs more slowly. This measures time and bytes.

mod bandwidth;
mod gauges;
mod job;
mod machines;
mod outcome;
mod reading;
mod resources;
mod slowing;
mod timeline;

pub use job::Job;
pub use outcome::Outcome;
pub use slowing::{Part, Slowing};

/// It is here so that the tests get it too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
