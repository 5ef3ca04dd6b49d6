//! This user's folder in the machine's memory. It outlives processes, but not a reboot.
//!
//! ```text
//! /dev/shm/ebb-UID/
//!     ports/PORT             a link to the folder that the port is reserved for
//!     marks/HASH/owner       a link to a host's folder
//!     marks/HASH/ID-MEMBER/  a member's marks, by its cluster's id and its own
//!     marks/HASH/copies      where the host's members share out its copy bandwidth
//!     marks/HASH/ID.json     where a cluster's members listen
//! ```
//!
//! An entry whose link leads nowhere belongs to a home that was deleted, and is swept away.

use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ebb_protocol::{ClusterId, MemberId};
use ebb_storage::DISK_USAGE_FILE;

use crate::files::{create_private_dir, remove_dir};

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

    pub fn is_reserved_for_another(&self, port: u16, owner: &Path) -> bool {
        let holder = fs::read_link(self.root.join("ports").join(port.to_string()));
        holder.is_ok_and(|holder| holder != owner && !is_gone(&holder))
    }

    /// Keeps other homes off the port for as long as `owner` exists. The caller has the port bound.
    pub fn reserve(&self, port: u16, owner: &Path) -> Result<()> {
        let link = self.folder("ports")?.join(port.to_string());
        if !fs::read_link(&link).is_ok_and(|holder| holder == owner) {
            let _ = fs::remove_file(&link);
            symlink(owner, &link).with_context(|| format!("cannot create {}", link.display()))?;
        }
        Ok(())
    }

    pub fn release(&self, port: u16, owner: &Path) {
        let link = self.root.join("ports").join(port.to_string());
        if fs::read_link(&link).is_ok_and(|holder| holder == owner) {
            let _ = fs::remove_file(link);
        }
    }

    /// Creates a host's folder if it is missing.
    pub fn of_host(&self, host_dir: &Path) -> Result<PathBuf> {
        let hash = xxhash_rust::xxh3::xxh3_64(host_dir.as_os_str().as_bytes());
        let host = self.folder("marks")?.join(format!("{hash:016x}"));
        create_private_dir(&host)?;
        for (target, link) in [(host_dir, "owner"), (&self.root.join(DISK_USAGE_FILE), DISK_USAGE_FILE)] {
            match symlink(target, host.join(link)) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error.into()),
                _ => {}
            }
        }
        Ok(host)
    }

    /// Creates a member's folder of marks if it is missing.
    pub fn marks(&self, host_dir: &Path, cluster: ClusterId, member: MemberId) -> Result<PathBuf> {
        let marks = self.of_host(host_dir)?.join(format!("{cluster}-{member}"));
        create_private_dir(&marks)?;
        Ok(marks)
    }

    /// Removes what deleted homes and volumes left behind.
    pub fn sweep(&self) {
        let entries = |name| self.folder(name).into_iter().flat_map(fs::read_dir).flatten().flatten();
        let dangles = |link: &Path| fs::read_link(link).is_ok_and(|owner| is_gone(&owner));
        for link in entries("ports").map(|entry| entry.path()).filter(|link| dangles(link)) {
            let _ = fs::remove_file(link);
        }
        for host in entries("marks").map(|entry| entry.path()).filter(|host| dangles(&host.join("owner"))) {
            let _ = remove_dir(&host);
        }
    }
}

fn is_gone(path: &Path) -> bool {
    path.try_exists().is_ok_and(|exists| !exists)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_go_when_their_home_does() {
        let scratch = tempfile::tempdir().unwrap();
        let memory = Memory::at(scratch.path().join("shm"));
        let [kept, deleted] = ["kept", "deleted"].map(|name| scratch.path().join(name));
        let marks = [&kept, &deleted].map(|host| {
            fs::create_dir(host).unwrap();
            memory.marks(host, ClusterId(1), MemberId(1)).unwrap()
        });

        fs::remove_dir(&deleted).unwrap();
        memory.sweep();
        assert_eq!(marks.map(|folder| folder.exists()), [true, false]);
    }

    #[test]
    fn a_folder_that_leads_elsewhere_is_refused() {
        let scratch = tempfile::tempdir().unwrap();
        symlink(scratch.path(), scratch.path().join("shm")).unwrap();
        let refusal = Memory::at(scratch.path().join("shm")).marks(scratch.path(), ClusterId(1), MemberId(1));
        assert!(refusal.unwrap_err().to_string().contains("for this user alone"));
    }
}
