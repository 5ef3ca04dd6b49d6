//! What a store is opened with.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ebb_files::stamp::Origin;
use ebb_protocol::format::Features;
use ebb_protocol::{BootId, ClusterId, MemberId};

#[derive(Clone)]
pub struct Options {
    /// A folder for the store alone. It is made if its parent exists.
    pub dir: PathBuf,
    /// See [`crate::origin_of`]. The caller keeps the stamp.
    pub origin: Origin,
    /// A folder in the host's memory, outside the volume.
    pub high_water_dir: PathBuf,
    pub cluster: ClusterId,
    pub member: MemberId,
    pub boot: BootId,
    pub features: Features,
    pub cache_bytes: u64,
    /// Called, from any thread, when `maintain` should run.
    pub wake: Arc<dyn Fn() + Send + Sync>,
}

/// Sizes for the whole process. Tests shrink them, so that a few writes reach every path.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub segment_bytes: u64,
    /// A segment ends short of its length only if the disk has this much free for the next.
    pub roll_room_bytes: u64,
    /// The coordinators refuse new data once only this much is free, beside room for a compaction.
    pub reserve_bytes: u64,
    /// An entry leaves memory, and the log, before entries that take this much memory have followed it.
    /// So this bounds both memory and the replay at start-up.
    pub window_bytes: u64,
    pub table_bytes: u64,
    /// A held log may keep this much, or half the size of its tree if that is more.
    pub held_log_bytes: u64,
    /// How often a store that holds data scrubs some of it, and looks for memory to give back.
    pub tick: Duration,
    /// How long each sync waits when flushes or compactions are as far behind as they may get.
    pub longest_delay: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            segment_bytes: 8 << 20,
            roll_room_bytes: 512 << 10,
            reserve_bytes: ebb_protocol::capacity::LOG_RESERVE_BYTES,
            window_bytes: 80 << 20,
            table_bytes: 256 << 20,
            held_log_bytes: ebb_protocol::store::HELD_LOG_BYTES,
            tick: Duration::from_secs(15),
            longest_delay: Duration::from_millis(200),
        }
    }
}
