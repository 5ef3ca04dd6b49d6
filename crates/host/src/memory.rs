//! This user's folder in the machine's memory. It outlives processes, but not a reboot.
//!
//! ```text
//! /dev/shm/ebb-UID/
//!     ports/PORT             a link to the folder that the port is reserved for
//!     ports/home-*           a link to a home whose ports have been reserved
//!     marks/HASH/owner       a link to a host's folder
//!     marks/HASH/ID-MEMBER/  a member's high-water marks, by its cluster's id and its own
//!     marks/HASH/controller  a controller's high-water mark
//!     marks/HASH/last-revocation
//!     marks/HASH/booted-at   by the orchestrator's clock, against which members check their own
//!     marks/HASH/copies      where the host's members share out its copy bandwidth
//!     marks/HASH/store       the agent's `AWS_*` variables, for its pods
//!     marks/HASH/ID.json     where a cluster's members listen
//! ```
//!
//! `HASH` is the [identity](ebb_files::stamp::identity) of the host's folder. So high-water marks follow a home that is
//! renamed or mounted elsewhere, and a copy of its files has marks of its own.
//!
//! An entry whose link leads nowhere is swept away, but for its marks: a disk that is missing may come back from a
//! snapshot, and only they would show that.

use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ebb_files::stamp::Origin;
use ebb_protocol::backup::own_store_variables;
use ebb_protocol::launch::DATA;
use ebb_protocol::{ClusterId, MemberId};
use ebb_storage::DISK_USAGE_FILE;

use crate::files::{create_private_dir, remove_dir};
use crate::host_dir::{HostDir, children};

const CONTROLLER_HIGH_WATER: &str = "controller";
const OWNER: &str = "owner";

#[derive(Clone, Debug)]
pub struct Memory {
    root: PathBuf,
}

impl Memory {
    pub fn of_this_user() -> Memory {
        Memory::at(format!("/dev/shm/ebb-{}", rustix::process::geteuid().as_raw()))
    }

    pub fn at(root: impl Into<PathBuf>) -> Memory {
        Memory { root: root.into() }
    }

    /// Checked at each use, since anyone can create names in `/dev/shm`, and a logout can empty it.
    fn folder(&self, name: &str) -> Result<PathBuf> {
        create_private_dir(&self.root).context("Ebb needs a writable /dev/shm")?;
        let root = fs::symlink_metadata(&self.root)?;
        ensure!(
            root.is_dir() && root.uid() == rustix::process::geteuid().as_raw() && root.mode() & 0o077 == 0,
            "{} is not a folder for this user alone; remove it",
            self.root.display()
        );
        let folder = self.root.join(name);
        create_private_dir(&folder)?;
        Ok(folder)
    }

    pub fn owner_of(&self, port: u16) -> Option<PathBuf> {
        fs::read_link(self.root.join("ports").join(port.to_string())).ok()
    }

    pub fn is_reserved_for_another(&self, port: u16, owner: &Path) -> bool {
        self.owner_of(port).is_some_and(|holder| holder != owner && !is_gone(&holder))
    }

    /// Keeps other homes off the port for as long as `owner` exists.
    pub fn reserve(&self, port: u16, owner: &Path) -> Result<()> {
        let link = self.folder("ports")?.join(port.to_string());
        if !fs::read_link(&link).is_ok_and(|holder| holder == owner) {
            let _ = fs::remove_file(&link);
            if let Err(error) = symlink(owner, &link)
                && error.kind() != io::ErrorKind::AlreadyExists
            {
                return Err(error).with_context(|| format!("cannot create {}", link.display()));
            }
        }
        Ok(())
    }

    /// Reserves the ports that a home's files list, unless that has been done since the last reboot.
    pub fn restore_reservations(
        &self,
        home: &Path,
        list: impl FnOnce() -> Vec<(u16, PathBuf)>,
    ) -> Result<()> {
        let name = format!("home-{:016x}", xxhash_rust::xxh3::xxh3_64(home.as_os_str().as_bytes()));
        let note = self.folder("ports")?.join(name);
        if !note.is_symlink() {
            let mut free =
                list().into_iter().filter(|(port, owner)| !self.is_reserved_for_another(*port, owner));
            free.try_for_each(|(port, owner)| self.reserve(port, &owner))?;
            let _ = symlink(home, note);
        }
        Ok(())
    }

    pub fn release(&self, port: u16, owner: &Path) {
        let link = self.root.join("ports").join(port.to_string());
        if fs::read_link(&link).is_ok_and(|holder| holder == owner) {
            let _ = fs::remove_file(link);
        }
    }

    /// The folder that goes with a host's or an orchestrator's own. It is created if it is missing.
    pub fn of_host(&self, host_dir: &Path) -> Result<PathBuf> {
        let identity = ebb_files::stamp::identity(&host_dir.join("lock"));
        let identity = identity.with_context(|| format!("cannot read {}", host_dir.display()))?;
        let high_water_dir = self.folder("marks")?;
        let host = high_water_dir.join(format!("{identity:016x}"));
        if !host.exists() {
            let _ = migrate(&high_water_dir, host_dir, &host);
            create_private_dir(&host)?;
        }
        if fs::read_link(host.join(OWNER)).is_ok_and(|owner| owner != host_dir) {
            let _ = fs::remove_file(host.join(OWNER));
        }
        for (target, link) in [(host_dir, OWNER), (&self.root.join(DISK_USAGE_FILE), DISK_USAGE_FILE)] {
            match symlink(target, host.join(link)) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error.into()),
                _ => {}
            }
        }
        Ok(host)
    }

    /// Creates a member's folder of high-water marks if it is missing.
    pub fn high_water_dir(&self, host_dir: &Path, cluster: ClusterId, member: MemberId) -> Result<PathBuf> {
        let high_water_dir = high_water_dir_in(&self.of_host(host_dir)?, cluster, member);
        create_private_dir(&high_water_dir)?;
        Ok(high_water_dir)
    }

    /// Passes this process's variables for backups' stores to the host's pods, running ones too. Returns the file.
    pub fn share_store_variables(&self, host_dir: &Path) -> Result<PathBuf> {
        let file = self.of_host(host_dir)?.join("store");
        crate::files::write_json(&file, &own_store_variables())?;
        Ok(file)
    }

    /// For a cluster whose data is being destroyed.
    pub fn forget_cluster(&self, host_dir: &Path, cluster: ClusterId) -> Result<()> {
        let prefix = format!("{cluster}-");
        let is_its = |high_water_dir: &PathBuf| {
            high_water_dir.file_name().is_some_and(|it| it.as_bytes().starts_with(prefix.as_bytes()))
        };
        children(&self.of_host(host_dir)?)
            .filter(is_its)
            .try_for_each(|high_water_dir| remove_dir(&high_water_dir))
    }

    /// For a home that is being deleted for good.
    pub fn forget(&self, home: &Path) {
        let is_its = |host: &PathBuf| fs::read_link(host.join(OWNER)).is_ok_and(|it| it.starts_with(home));
        let hosts = self.folder("marks").into_iter().flat_map(|high_water_dir| children(&high_water_dir));
        hosts.filter(is_its).for_each(|host| drop(remove_dir(&host)));
    }

    /// Removes what missing homes and volumes left behind, except for high-water marks.
    pub fn sweep(&self) {
        let entries = |name| self.folder(name).into_iter().flat_map(fs::read_dir).flatten().flatten();
        let dangles = |link: &Path| fs::read_link(link).is_ok_and(|owner| is_gone(&owner));
        for link in entries("ports").map(|entry| entry.path()).filter(|link| dangles(link)) {
            let _ = fs::remove_file(link);
        }
        for host in entries("marks").map(|entry| entry.path()).filter(|host| dangles(&host.join(OWNER))) {
            let is_high_water_mark =
                |entry: &PathBuf| entry.is_dir() || entry.ends_with(CONTROLLER_HIGH_WATER);
            let has_high_water = children(&host).any(|entry| is_high_water_mark(&entry));
            let stays =
                |entry: &PathBuf| is_high_water_mark(entry) || has_high_water && entry.ends_with(OWNER);
            children(&host).filter(|entry| !stays(entry)).for_each(|entry| drop(fs::remove_file(entry)));
            let _ = fs::remove_dir(&host);
        }
    }
}

pub(crate) fn high_water_dir_in(of_host: &Path, cluster: ClusterId, member: MemberId) -> PathBuf {
    of_host.join(format!("{cluster}-{member}"))
}

/// Releases without stamps filed high-water marks by the host's path. A link stays there, since only those marks can
/// expose a backup that such a release left.
fn migrate(high_water_dir: &Path, host_dir: &Path, host: &Path) -> Result<()> {
    let by_path =
        high_water_dir.join(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(host_dir.as_os_str().as_bytes())));
    let is_old =
        |(volume, origin): (PathBuf, Origin)| origin == Origin::Unstamped && volume.join(DATA).exists();
    if !by_path.is_symlink() {
        fs::rename(&by_path, host)?;
        symlink(host, by_path)?;
    } else if HostDir(host_dir.into()).origins().any(is_old) {
        for high_water in children(&by_path)
            .filter(|it| !it.is_symlink())
            .flat_map(|member| children(&member))
            .filter(|it| it.is_file())
        {
            let copy = host.join(high_water.strip_prefix(&by_path)?);
            create_private_dir(copy.parent().expect("it is in a member's folder"))?;
            fs::copy(high_water, copy)?;
        }
    }
    Ok(())
}

fn is_gone(path: &Path) -> bool {
    path.try_exists().is_ok_and(|exists| !exists)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn high_water_marks_outlast_a_missing_home_and_go_with_one_that_is_deleted_for_good() {
        let scratch = tempfile::tempdir().unwrap();
        let memory = Memory::at(scratch.path().join("shm"));
        let [missing, deleted] = ["missing", "deleted"].map(|name| scratch.path().join(name));
        let files = [&missing, &deleted].map(|host| {
            fs::create_dir(host).unwrap();
            let high_water_dir = memory.high_water_dir(host, ClusterId(1), MemberId(1)).unwrap();
            let files = [
                high_water_dir.join("storage"),
                high_water_dir.with_file_name(CONTROLLER_HIGH_WATER),
                high_water_dir.with_file_name("copies"),
            ];
            files.iter().for_each(|file| fs::write(file, "x").unwrap());
            files
        });

        fs::remove_dir_all(&missing).unwrap();
        memory.forget(&deleted);
        memory.sweep();
        assert_eq!(files.map(|files| files.map(|file| file.exists())), [[true, true, false], [false; 3]]);
    }

    #[test]
    fn high_water_marks_follow_a_renamed_folder_and_not_its_path() {
        let scratch = tempfile::tempdir().unwrap();
        let memory = Memory::at(scratch.path().join("shm"));
        let [before, now] = ["before", "now"].map(|name| scratch.path().join(name));
        fs::create_dir(&before).unwrap();
        let high_water_dir = memory.of_host(&before).unwrap();
        fs::rename(&before, &now).unwrap();
        fs::create_dir(&before).unwrap();
        assert_ne!(memory.of_host(&before).unwrap(), high_water_dir);
        assert_eq!(memory.of_host(&now).unwrap(), high_water_dir);
        assert_eq!(fs::read_link(high_water_dir.join(OWNER)).unwrap(), now);
    }

    #[test]
    fn a_destroyed_cluster_takes_the_high_water_marks_of_its_former_members_too() {
        let scratch = tempfile::tempdir().unwrap();
        let (memory, host) = (Memory::at(scratch.path().join("shm")), scratch.path());
        let high_water_dir = [(1, 1), (1, 2), (2, 1)].map(|(cluster, member)| {
            memory.high_water_dir(host, ClusterId(cluster), MemberId(member)).unwrap()
        });
        memory.forget_cluster(host, ClusterId(1)).unwrap();
        assert_eq!(high_water_dir.map(|folder| folder.exists()), [false, false, true]);
    }

    #[test]
    fn a_folder_that_leads_elsewhere_is_refused() {
        let scratch = tempfile::tempdir().unwrap();
        symlink(scratch.path(), scratch.path().join("shm")).unwrap();
        let refusal =
            Memory::at(scratch.path().join("shm")).high_water_dir(scratch.path(), ClusterId(1), MemberId(1));
        assert!(refusal.unwrap_err().to_string().contains("for this user alone"));
    }
}
