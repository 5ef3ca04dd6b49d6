//! Tells the host's members where the others of their cluster listen.
//!
//! After a mass restart nobody finds anybody without this, and that is when the disk is busiest. So members read
//! a copy in the host's memory, and the one on disk, which is for after a reboot, follows at its own pace.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ebb_api::{Cluster, Objects};
use ebb_protocol::ClusterId;
use ebb_protocol::launch::Directory;
use tracing::warn;

use crate::files;
use crate::host_dir::HostDir;
use crate::memory::Memory;
use crate::saver::Saver;

pub(super) struct Directories {
    host: HostDir,
    memory: Memory,
    published: BTreeMap<ClusterId, Directory>,
    saver: Saver<Directory>,
}

impl Directories {
    pub fn start(host: HostDir, memory: Memory) -> Result<Directories> {
        files::create_private_dir(&host.clusters())?;
        Ok(Directories { host, memory, published: BTreeMap::new(), saver: Saver::start()? })
    }

    pub fn follow(&mut self, objects: &Objects, cluster: &Cluster) {
        if objects.volumes_of(cluster.name()).next().is_none() {
            return self.publish(cluster.id, None);
        }
        let mut directory = objects.directory(cluster.name());
        // An old store may not know every member yet, and a sole voter in doubt must hear from them all.
        if cluster.requests.adopted || !cluster.state.initialised {
            directory.members = self.known(cluster.id).members.into_iter().chain(directory.members).collect();
        }
        self.publish(cluster.id, Some(directory));
    }

    fn known(&self, cluster: ClusterId) -> Directory {
        let on_disk = self.host.directory(cluster);
        let left = || self.in_memory(&on_disk).into_iter().chain([on_disk.clone()]);
        let published = self.published.get(&cluster).cloned();
        published.or_else(|| left().find_map(|path| files::read_json(&path).ok())).unwrap_or_default()
    }

    fn in_memory(&self, on_disk: &Path) -> Option<PathBuf> {
        let folder = self.memory.of_host(&self.host.0).inspect_err(|error| warn!("{error:#}")).ok()?;
        Some(Directory::copy_in(&folder, on_disk))
    }

    fn publish(&mut self, cluster: ClusterId, directory: Option<Directory>) {
        if self.published.get(&cluster) == directory.as_ref() {
            return;
        }
        let on_disk = self.host.directory(cluster);
        if let Some(copy) = self.in_memory(&on_disk)
            && directory.as_ref().is_none_or(|directory| files::write_json(&copy, directory).is_err())
        {
            // An old copy would hide the file on disk.
            let _ = fs::remove_file(copy);
        }
        match &directory {
            Some(directory) => self.published.insert(cluster, directory.clone()),
            None => self.published.remove(&cluster),
        };
        self.saver.save(on_disk, directory);
    }
}
