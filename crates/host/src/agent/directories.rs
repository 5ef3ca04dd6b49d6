//! Tells the host's members where the others of their cluster listen.
//!
//! After a mass restart nobody finds anybody without this, and that is when the disk is busiest. So members read
//! a copy in the host's memory, and the one on disk, which is for after a reboot, follows at its own pace.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ebb_protocol::ClusterId;
use ebb_protocol::launch::Directory;
use tracing::warn;

use crate::files;
use crate::host_dir::{HostDir, children};
use crate::memory::Memory;
use crate::saver::Saver;

pub(super) struct Directories {
    host: HostDir,
    memory: Memory,
    saver: Saver<Directory>,
}

impl Directories {
    pub fn start(host: HostDir, memory: Memory) -> Result<Directories> {
        files::create_private_dir(&host.clusters())?;
        Ok(Directories { host, memory, saver: Saver::start()? })
    }

    /// What an earlier agent published. A copy in memory may be ahead of its file, or have none yet.
    pub fn left(&self) -> BTreeMap<ClusterId, Directory> {
        let read = |path: PathBuf| {
            let id = u64::from_str_radix(path.file_name()?.to_str()?.strip_suffix(".json")?, 16).ok()?;
            Some((ClusterId(id), files::read_json(&path).ok()?))
        };
        let in_memory = self.memory.of_host(&self.host.0).into_iter().flat_map(|folder| children(&folder));
        children(&self.host.clusters()).chain(in_memory).filter_map(read).collect()
    }

    fn in_memory(&self, on_disk: &Path) -> Option<PathBuf> {
        let folder = self.memory.of_host(&self.host.0).inspect_err(|error| warn!("{error:#}")).ok()?;
        Some(Directory::copy_in(&folder, on_disk))
    }

    pub fn publish(&mut self, cluster: ClusterId, directory: Option<Directory>) {
        let on_disk = self.host.directory(cluster);
        if let Some(copy) = self.in_memory(&on_disk)
            && directory.as_ref().is_none_or(|directory| files::write_json(&copy, directory).is_err())
        {
            // An old copy would hide the file on disk.
            let _ = fs::remove_file(copy);
        }
        self.saver.save(on_disk, directory);
    }
}
