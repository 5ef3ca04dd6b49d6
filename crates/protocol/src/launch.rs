//! What a member is given when it starts. Both files are JSON, readable by their owner only.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ForgetId, Lineage, MemberId};

pub const LAUNCH_FORMAT: u32 = 1;

/// A volume's folders for its shards, and for its coordinator's log.
pub const DATA: &str = "data";
pub const COORDINATOR: &str = "coordinator";
/// The extension of the log's second copies in [`DATA`], which are never synced.
pub const MIRROR: &str = "mirror";

/// While a volume has this file, its member may still be running on another machine, from the disk that this one was
/// copied from. The host makes the file, and the member removes it.
pub const TAKEN_OVER: &str = "taken-over";

/// The file in [`MemberLaunch::high_water_dir`] that says how far a coordinator's log went.
pub const COORDINATOR_HIGH_WATER: &str = "coordinator";
/// An empty file among the high-water marks. The log ended in a broken frame, and no mark showed that it was never synced.
pub const BROKEN_END: &str = "broken-end";

/// A file beside [`MemberLaunch::high_water_dir`], with the Unix second in which the machine booted by the
/// orchestrator's clock.
pub const BOOTED_AT: &str = "booted-at";

/// A member that can't run with its configuration exits with this code.
pub const BAD_CONFIG_EXIT_CODE: i32 = 78;

/// The priority of threads that work for many members, where the system allows it. On a busy host they would otherwise
/// get no more time than any one member.
pub const CONTROL_NICENESS: i32 = -15;

/// Read by `ebb internal member FILE`. The process's standard input is its listening socket, and its
/// standard error is its log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MemberLaunch {
    pub format: u32,
    pub cluster: ClusterId,
    pub member: MemberId,
    /// Where peers and clients reach the listening socket.
    pub address: SocketAddr,
    /// The member locks it, and keeps its state in the subfolders [`DATA`] and [`COORDINATOR`].
    pub volume: PathBuf,
    /// A folder for this member alone, in the host's memory: it outlives pods, but not a reboot. The folder
    /// above it is common to the members of this host.
    #[serde(rename = "marks")]
    pub high_water_dir: PathBuf,
    /// A [`Directory`] that the host keeps current, replacing it atomically. If the folder above `high_water_dir` has a
    /// [copy](Directory::copy_in), that one is newer.
    pub directory: PathBuf,
    /// The folder that has its host's identity.
    #[serde(default)]
    pub host_folder: PathBuf,
    pub config: MemberConfig,
    pub peer_key: String,
}

/// Where a cluster's members were last known to listen. Those are only hints, since peers check ids as they connect.
/// The rest is believed, so its file has a checksum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub format: u32,
    pub members: BTreeMap<MemberId, SocketAddr>,
    /// The members to ask first.
    pub coordinators: Vec<MemberId>,
    /// No leader of a lower one is followed.
    #[serde(default)]
    pub lineage: Lineage,
    /// Their hosts are forgotten, so coordinators that have no leader needn't wait for them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub given_up: BTreeMap<MemberId, ForgetId>,
    /// Who may log in at a member's own port.
    #[serde(default)]
    pub users: crate::users::Users,
    /// While a password or a token has an end: the id of this machine's boot, and when that was by the orchestrator's clock, from 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub booted: Option<(String, std::time::Duration)>,
    /// Each such end, from 1970, and the uptime of that boot at which it comes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deadlines: Vec<((crate::countdowns::Credential, std::time::Duration), crate::Time)>,
}

impl Directory {
    /// Where a host's folder in memory has its copy of this file.
    pub fn copy_in(memory: &Path, file: &Path) -> PathBuf {
        memory.join(file.file_name().unwrap_or_default())
    }

    /// The file's second copy on disk, which stands in for it if it is damaged.
    pub fn spare_of(file: &Path) -> PathBuf {
        file.with_extension("spare")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MemberConfig {
    pub log_level: LogLevel,
    /// The cache's size in bytes.
    pub cache_size: u64,
}

impl Default for MemberConfig {
    fn default() -> Self {
        Self { log_level: LogLevel::Info, cache_size: 64 << 20 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    Info,
    Debug,
    Trace,
}
