//! Tells the host's members where the others of their cluster listen.
//!
//! After a mass restart nobody finds anybody without this, and that is when the disk is busiest. So members read
//! a copy in the host's memory, and the one on disk, which is for after a reboot, follows at its own pace.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ebb_files::checked;
use ebb_protocol::ClusterId;
use ebb_protocol::launch::Directory;
use jiff::Timestamp;
use procfs::sys::kernel::random::boot_id;
use procfs::{Current, Uptime};
use tracing::warn;

use super::shared::Agent;
use crate::files;
use crate::host_dir::{HostDir, children};
use crate::memory::Memory;
use crate::saver::Saver;

pub(super) struct Directories {
    host: HostDir,
    memory: Memory,
    saver: Saver<Directory>,
    boot: String,
    published: BTreeMap<ClusterId, Directory>,
    /// Their members refuse whatever has an end, until the agent has heard the time.
    undated: BTreeSet<ClusterId>,
}

fn cluster_of(path: &Path) -> Option<ClusterId> {
    u64::from_str_radix(path.file_name()?.to_str()?.strip_suffix(".json")?, 16).ok().map(ClusterId)
}

fn read(path: PathBuf) -> Option<(ClusterId, Directory)> {
    Some((cluster_of(&path)?, read_one(&path).or_else(|| read_one(&Directory::spare_of(&path)))?))
}

fn read_one(path: &Path) -> Option<Directory> {
    serde_json::from_slice(&fs::read(path).ok().filter(|json| !checked::is_damaged(json))?).ok()
}

fn encode(directory: &Directory) -> Vec<u8> {
    checked::with_checksum(&serde_json::to_vec_pretty(directory).expect("its keys are names and numbers"))
}

/// The spare is written first, so it is never the older of the two.
fn save(path: &Path, directory: &Directory) -> Result<()> {
    let json = encode(directory);
    [&Directory::spare_of(path), path].into_iter().try_for_each(|path| files::save(path, &json))
}

fn booted(now: Timestamp) -> Option<Duration> {
    let now = Duration::try_from(now.as_duration()).ok()?;
    now.checked_sub(Uptime::current().ok()?.uptime_duration())
}

impl Directories {
    pub fn start(agent: Arc<Agent>) -> Result<Directories> {
        let (host, memory) = (agent.dir.clone(), agent.ports.memory.clone());
        files::create_private_dir(&host.clusters())?;
        let on_disk = BTreeMap::from_iter(children(&host.clusters()).filter_map(read));
        on_disk.iter().for_each(|(id, it)| agent.reporter.saved_users(*id, Some(it.users.version)));
        let saver = Saver::start(save, move |path, saved: Option<&Directory>| {
            cluster_of(path).inspect(|id| agent.reporter.saved_users(*id, saved.map(|it| it.users.version)));
        })?;
        let (boot, published, undated) = (boot_id()?, BTreeMap::new(), BTreeSet::new());
        let mut directories = Directories { host, memory, saver, boot, published, undated };
        directories.published = directories.left();
        for (id, left) in directories.published.clone() {
            let path = directories.host.directory(id);
            let (copies, json) = ([Directory::spare_of(&path), path.clone()], encode(&left));
            if !copies.iter().all(|copy| fs::read(copy).is_ok_and(|it| it == json)) {
                directories.saver.save(path, Some(left));
            }
        }
        Ok(directories)
    }

    /// What an earlier agent published. A copy in memory may be ahead of its file, or have none yet.
    pub fn left(&self) -> BTreeMap<ClusterId, Directory> {
        let in_memory = self.memory.of_host(&self.host.0).into_iter().flat_map(|folder| children(&folder));
        children(&self.host.clusters()).chain(in_memory).filter_map(read).collect()
    }

    fn in_memory(&self, on_disk: &Path) -> Option<PathBuf> {
        let folder = self.memory.of_host(&self.host.0).inspect_err(|error| warn!("{error:#}")).ok()?;
        Some(Directory::copy_in(&folder, on_disk))
    }

    /// Begins the counts that have waited for the time.
    pub fn date(&mut self, now: Timestamp) {
        for cluster in std::mem::take(&mut self.undated) {
            self.publish(cluster, self.published.get(&cluster).cloned(), Some(now));
        }
    }

    /// `now` is the time by which credentials end.
    pub fn publish(&mut self, cluster: ClusterId, mut directory: Option<Directory>, now: Option<Timestamp>) {
        let last = self.published.remove(&cluster);
        if let Some(directory) = &mut directory {
            if !directory.count_down(last.as_ref(), &self.boot, now.and_then(booted)) {
                self.undated.insert(cluster);
            }
            self.published.insert(cluster, directory.clone());
        }
        let on_disk = self.host.directory(cluster);
        if let Some(copy) = self.in_memory(&on_disk)
            && directory.as_ref().is_none_or(|it| ebb_files::replace_unsynced(&copy, &encode(it)).is_err())
        {
            // An old copy would hide the file on disk.
            let _ = fs::remove_file(copy);
        }
        if directory.is_none() {
            self.saver.save(Directory::spare_of(&on_disk), None);
        }
        self.saver.save(on_disk, directory);
    }
}

#[test]
fn a_damaged_directory_is_replaced_by_its_spare_and_never_believed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("1.json");
    save(&path, &Directory::default()).unwrap();
    let damaged = fs::read_to_string(&path).unwrap().replace("\"lineage\": 0", "\"lineage\": 1");
    for copy in [path.clone(), Directory::spare_of(&path)] {
        assert_eq!(read(path.clone()), Some((ClusterId(1), Directory::default())));
        fs::write(copy, &damaged).unwrap();
    }
    assert_eq!(read(path), None);
}
