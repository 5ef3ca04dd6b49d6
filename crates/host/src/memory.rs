//! This user's folder in the machine's memory. It outlives processes, but not a reboot.
//!
//! ```text
//! /dev/shm/ebb-UID/
//!     ports/PORT             a link to the folder that the port is reserved for
//!     marks/HASH/owner       a link to a host's folder
//!     marks/HASH/ID-MEMBER/  a member's marks, by its cluster's id and its own
//!     marks/HASH/controller  a controller's mark
//!     marks/HASH/copies      where the host's members share out its copy bandwidth
//!     marks/HASH/ID.json     where a cluster's members listen
//! ```
//!
//! An entry whose link leads nowhere is swept away, but for its marks: a home that is missing may come back from a
//! backup, and only they would show that. Each path has marks of its own, since a home and its copy may both run.

use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ebb_protocol::launch::COORDINATOR_MARK;
use ebb_protocol::{ClusterId, MemberId};
use ebb_storage::DISK_USAGE_FILE;

use crate::files::{create_private_dir, remove_dir};
use crate::host_dir::children;

pub const CONTROLLER_MARK: &str = "controller";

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

    /// Gives a home that was moved, or restored to another path, the mark or folder of marks that it had before. The
    /// later of two marks counts. A store's marks also stay behind, to expose a backup that is put back there: they vouch
    /// only for the processes that they name. A Raft log's would go on vouching for a copy that is getting old.
    pub fn inherit(&self, before: &Path, now: &Path) -> Result<()> {
        if before.is_dir() {
            let heir = |mark: &Path| now.join(mark.file_name().expect("it is in a folder"));
            return children(before).try_for_each(|mark| self.inherit(&mark, &heir(&mark)));
        }
        let written = |mark: &Path| fs::metadata(mark).and_then(|it| it.modified()).ok();
        let Some(time) = written(before).filter(|_| before != now && before.starts_with(&self.root)) else {
            return Ok(());
        };
        // It is copied, because a process at the old path may still have it open.
        let take = || {
            if Some(time) > written(now) {
                ebb_files::replace_unsynced(now, &fs::read(before)?)?;
            }
            let vouches = [COORDINATOR_MARK, CONTROLLER_MARK].iter().any(|name| before.ends_with(name));
            if vouches { fs::remove_file(before) } else { Ok(()) }
        };
        take().with_context(|| format!("cannot move {}", before.display()))
    }

    /// For a cluster whose data is being destroyed.
    pub fn forget_cluster(&self, host_dir: &Path, cluster: ClusterId) -> Result<()> {
        let prefix = format!("{cluster}-");
        let is_its = |marks: &PathBuf| {
            marks.file_name().is_some_and(|it| it.as_bytes().starts_with(prefix.as_bytes()))
        };
        children(&self.of_host(host_dir)?).filter(is_its).try_for_each(|marks| remove_dir(&marks))
    }

    /// For a home that is being deleted for good.
    pub fn forget(&self, home: &Path) {
        let is_its = |host: &PathBuf| fs::read_link(host.join("owner")).is_ok_and(|it| it.starts_with(home));
        let hosts = self.folder("marks").into_iter().flat_map(|marks| children(&marks));
        hosts.filter(is_its).for_each(|host| drop(remove_dir(&host)));
    }

    /// Removes what missing homes and volumes left behind, except for marks.
    pub fn sweep(&self) {
        let entries = |name| self.folder(name).into_iter().flat_map(fs::read_dir).flatten().flatten();
        let dangles = |link: &Path| fs::read_link(link).is_ok_and(|owner| is_gone(&owner));
        for link in entries("ports").map(|entry| entry.path()).filter(|link| dangles(link)) {
            let _ = fs::remove_file(link);
        }
        for host in entries("marks").map(|entry| entry.path()).filter(|host| dangles(&host.join("owner"))) {
            let is_mark = |entry: &PathBuf| entry.is_dir() || entry.ends_with(CONTROLLER_MARK);
            children(&host).filter(|entry| !is_mark(entry)).for_each(|entry| drop(fs::remove_file(entry)));
            let _ = fs::remove_dir(&host);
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
    fn marks_outlast_a_missing_home_and_go_with_one_that_is_deleted_for_good() {
        let scratch = tempfile::tempdir().unwrap();
        let memory = Memory::at(scratch.path().join("shm"));
        let [missing, deleted] = ["missing", "deleted"].map(|name| scratch.path().join(name));
        let files = [&missing, &deleted].map(|host| {
            let marks = memory.marks(host, ClusterId(1), MemberId(1)).unwrap();
            let files = [
                marks.join("storage"),
                marks.with_file_name(CONTROLLER_MARK),
                marks.with_file_name("copies"),
            ];
            files.iter().for_each(|file| fs::write(file, "x").unwrap());
            files
        });

        memory.forget(&deleted);
        memory.sweep();
        assert_eq!(files.map(|files| files.map(|file| file.exists())), [[true, true, false], [false; 3]]);
    }

    #[test]
    fn a_moved_home_has_the_later_of_each_mark() {
        let scratch = tempfile::tempdir().unwrap();
        let [before, now] = ["before", "now"].map(|name| scratch.path().join(name));
        let marks = [(&before, "a", 1), (&before, "b", 3), (&before, "c", 1), (&now, "b", 2), (&now, "c", 2)];
        for (folder, name, second) in marks {
            fs::create_dir_all(folder).unwrap();
            fs::write(folder.join(name), [second]).unwrap();
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(second.into());
            fs::File::open(folder.join(name)).unwrap().set_modified(time).unwrap();
        }
        let memory = Memory::at(scratch.path());
        memory.inherit(&before, &now).unwrap();
        memory.inherit(&now, &now).unwrap();
        assert_eq!(["a", "b", "c"].map(|name| fs::read(now.join(name)).unwrap()), [[1], [3], [2]]);
    }

    #[test]
    fn only_the_marks_that_would_vouch_for_an_old_copy_leave_with_a_moved_home() {
        let scratch = tempfile::tempdir().unwrap();
        let [before, now] = ["before", "now"].map(|name| scratch.path().join(name));
        [&before, &now].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        let names = ["storage", "commits", COORDINATOR_MARK, CONTROLLER_MARK];
        names.iter().for_each(|name| fs::write(before.join(name), "x").unwrap());
        Memory::at(scratch.path()).inherit(&before, &now).unwrap();
        assert_eq!(names.map(|name| before.join(name).exists()), [true, true, false, false]);
        assert_eq!(children(&now).count(), 4);
    }

    #[test]
    fn a_destroyed_cluster_takes_the_marks_of_its_former_members_too() {
        let scratch = tempfile::tempdir().unwrap();
        let (memory, host) = (Memory::at(scratch.path().join("shm")), scratch.path());
        let marks = [(1, 1), (1, 2), (2, 1)]
            .map(|(cluster, member)| memory.marks(host, ClusterId(cluster), MemberId(member)).unwrap());
        memory.forget_cluster(host, ClusterId(1)).unwrap();
        assert_eq!(marks.map(|folder| folder.exists()), [false, false, true]);
    }

    #[test]
    fn a_folder_that_leads_elsewhere_is_refused() {
        let scratch = tempfile::tempdir().unwrap();
        symlink(scratch.path(), scratch.path().join("shm")).unwrap();
        let refusal = Memory::at(scratch.path().join("shm")).marks(scratch.path(), ClusterId(1), MemberId(1));
        assert!(refusal.unwrap_err().to_string().contains("for this user alone"));
    }
}
