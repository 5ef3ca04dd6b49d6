//! A member's replicas: [`DiskStore`] on a volume, and [`MemoryStore`] for tests and simulation.
//!
//! What a sync has reported survives a crash or a loss of power. Everything has a checksum, and nothing that fails
//! it is served, or copied as if it were sound. A store that finds that it has lost something, by damage or by its
//! [`HighWaterMark`], takes a new disk id, so that replication no longer counts it as a witness. After a failed sync
//! the process exits.
//!
//! Both stores change a replica's state by the same `rules`, and a test compares them call by call. `disk` says how
//! the log and the trees fit together, and `docs/internals/storage.md` has an outline.

mod claims;
mod digest;
mod disk;
mod disk_usage;
mod high_water;
mod memory;
mod memtable;
mod passes;
mod pools;
mod removal;
mod row;
mod rules;

pub use claims::{CLAIMS_FILE, Claim, Claims};
pub use disk::recount::{Recount, Recounted};
pub use disk::{
    Admission, CopySocket, CopyTimes, DISK_FAILURE_EXIT_CODE, DiskCopy, DiskStore, Export, Import, Limits,
    Options, Stamper, Unlimited, check_format, origin_of, read_folder, set_disk_rates, take_disk_use,
    unshare,
};
pub use disk_usage::{DISK_USAGE_FILE, Owner, SpaceMeter};
pub use high_water::HighWaterMark;
pub use memory::{MemoryCopy, MemoryDisk, MemoryStore};
pub use pools::caches_reads;
pub use removal::remove_gently;
