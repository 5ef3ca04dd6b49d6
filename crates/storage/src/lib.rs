//! A member's replicas: [`DiskStore`] on a volume, and [`MemoryStore`] for tests and simulation.

mod mark;
mod memory;
mod memtable;
mod rules;

pub use mark::Mark;
pub use memory::{MemoryCopy, MemoryDisk, MemoryStore};
