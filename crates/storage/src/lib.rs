//! A member's replicas: [`DiskStore`] on a volume, and [`MemoryStore`] for tests and simulation.
//! `docs/internals/storage.md` describes the files.

mod disk;
mod disk_usage;
mod mark;
mod memory;
mod memtable;
mod removal;
mod rules;

pub use disk::{
    Admission, DISK_FAILURE_EXIT_CODE, DiskCopy, DiskStore, Export, Import, Limits, Options, Unlimited,
    Warming,
};
pub use disk_usage::{DISK_USAGE_FILE, Owner, SpaceMeter};
pub use mark::Mark;
pub use memory::{MemoryCopy, MemoryDisk, MemoryStore};
pub use removal::remove_gently;
