//! A drain at full size, in seconds of real time.
//!
//! The shipped leader and the shipped core of each member run on a simulated clock. Replicas hold a few real keys, and
//! are padded to gigabytes that exist only as numbers. Machines differ in speed, copies share their bandwidth, and a
//! busy machine syncs more slowly. The coordinators' log is a short delay, and there is no operator: `ebb-sim` covers
//! those, and checks the promises. This measures time and bytes.

mod bandwidth;
mod job;
mod world;

pub use job::{Job, Outcome};
