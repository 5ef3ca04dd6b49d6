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
//!     marks/**/heirs/*.json  the other paths to which the marks beside this folder were passed on
//! ```
//!
//! An entry whose link leads nowhere is swept away, but for its marks: a home that is missing may come back from a
//! backup, and only they would show that. Each path has marks of its own, since a home and its copy may both run.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ebb_protocol::launch::COORDINATOR_MARK;
use ebb_protocol::{ClusterId, MemberId};
use ebb_storage::DISK_USAGE_FILE;
use serde::{Deserialize, Serialize};

use crate::files::{self, create_private_dir, remove_dir};
use crate::host_dir::children;
use crate::{FORMAT, check_format};

const CONTROLLER_MARK: &str = "controller";
const HEIRS: &str = "heirs";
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
        let host = self.folder("marks")?.join(hash(host_dir));
        create_private_dir(&host)?;
        for (target, link) in [(host_dir, OWNER), (&self.root.join(DISK_USAGE_FILE), DISK_USAGE_FILE)] {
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

    /// Brings a folder of marks up to date for a process that is about to start. Its disk last ran with the marks in
    /// `before`, and may be an old copy of one that has since run elsewhere. The latest of each mark counts.
    pub fn inherit(&self, before: &Path, now: &Path) -> Result<()> {
        let (starter, mut sources) = (owner_of(now), BTreeSet::new());
        let mut waiting = vec![before.to_owned(), now.to_owned()];
        while let Some(marks) = waiting.pop() {
            if !marks.starts_with(&self.root) || !marks.is_dir() || !sources.insert(marks.clone()) {
                continue;
            }
            for (file, heir) in heirs(&marks)? {
                if heir.is_copy_of(&starter) {
                    // The original goes on, so they are two installations from now on.
                    fs::remove_file(&file).with_context(|| format!("cannot remove {}", file.display()))?;
                } else if heir.succeeds(&marks) {
                    waiting.push(heir.marks);
                }
            }
        }
        for source in sources.iter().filter(|source| *source != now) {
            name_heir(source, now)?;
            for mark in children(source).filter(|it| it.is_file() && !it.is_symlink()) {
                take(&mark, now).with_context(|| format!("cannot move {}", mark.display()))?;
            }
        }
        remove_dir(&now.join(HEIRS))
    }

    /// For a cluster whose data is being destroyed. Its marks also go from the paths that the host has left.
    pub fn forget_cluster(&self, host_dir: &Path, cluster: ClusterId) -> Result<()> {
        let prefix = format!("{cluster}-");
        let is_its = |marks: &PathBuf| {
            marks.file_name().is_some_and(|it| it.as_bytes().starts_with(prefix.as_bytes()))
        };
        let mut moves = Vec::new();
        for host in children(&self.folder("marks")?).filter(|host| owner_of(host).is_none()) {
            for marks in children(&host).filter(is_its) {
                moves.extend(heirs(&marks)?.into_iter().map(|(_, heir)| (host.clone(), heir.marks)));
            }
        }
        let mut hosts = vec![self.of_host(host_dir)?];
        // A path that also leads elsewhere leads to another installation, whose cluster may live.
        let leads_only_to = |host: &Path, hosts: &[PathBuf]| {
            let mut heirs = moves.iter().filter(|(from, _)| from == host);
            heirs.all(|(_, to)| hosts.iter().any(|it| to.starts_with(it)))
        };
        while let Some((next, _)) =
            moves.iter().find(|(it, _)| !hosts.contains(it) && leads_only_to(it, &hosts))
        {
            hosts.push(next.clone());
        }
        hosts.iter().rev().flat_map(|it| children(it)).filter(is_its).try_for_each(|it| remove_dir(&it))
    }

    /// For a home that is being deleted for good.
    pub fn forget(&self, home: &Path) {
        let is_its = |host: &PathBuf| fs::read_link(host.join(OWNER)).is_ok_and(|it| it.starts_with(home));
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
        for host in entries("marks").map(|entry| entry.path()).filter(|host| dangles(&host.join(OWNER))) {
            let is_mark = |entry: &PathBuf| entry.is_dir() || entry.ends_with(CONTROLLER_MARK);
            let has_marks = children(&host).any(|entry| is_mark(&entry));
            let stays = |entry: &PathBuf| is_mark(entry) || has_marks && entry.ends_with(OWNER);
            children(&host).filter(|entry| !stays(entry)).for_each(|entry| drop(fs::remove_file(entry)));
            let _ = fs::remove_dir(&host);
        }
    }
}

/// Where a folder's marks went on. Without it they would stop at the move, and vouch for a backup from that moment.
#[derive(Serialize, Deserialize)]
struct Heir {
    format: u32,
    marks: PathBuf,
    /// The [`files::identity`] of the folder that stayed at the old path, if the home was copied and not moved.
    original: Option<String>,
}

impl Heir {
    fn is_copy_of(&self, owner: &Option<String>) -> bool {
        self.original.is_some() && self.original == *owner
    }

    /// A copy takes the original's place only once that is gone, so that trying one does no harm.
    fn succeeds(&self, marks: &Path) -> bool {
        !self.is_copy_of(&owner_of(marks))
    }
}

/// Each with its file.
fn heirs(marks: &Path) -> Result<Vec<(PathBuf, Heir)>> {
    let read = |file: PathBuf| {
        let heir: Heir = files::read_json(&file)?;
        check_format(heir.format, &file).map(|()| (file, heir))
    };
    children(&marks.join(HEIRS)).filter(|file| file.extension() == Some("json".as_ref())).map(read).collect()
}

fn name_heir(marks: &Path, heir: &Path) -> Result<()> {
    let file = marks.join(HEIRS).join(hash(heir)).with_extension("json");
    // What is at the old path by now may be a backup, which must not become the original.
    if file.exists() {
        return Ok(());
    }
    create_private_dir(&marks.join(HEIRS))?;
    files::write_json(&file, &Heir { format: FORMAT, marks: heir.into(), original: owner_of(marks) })
}

/// Copies a mark into a folder that has no later one. It isn't renamed, because a process may still have it open.
///
/// A store's marks stay behind too: they vouch only for the processes that they name. A Raft log's would go on vouching
/// for a copy that is getting old.
fn take(mark: &Path, folder: &Path) -> io::Result<()> {
    let written = |mark: &Path| fs::metadata(mark).and_then(|it| it.modified());
    let (time, copy) = (written(mark)?, folder.join(mark.file_name().expect("it is in a folder")));
    if Some(time) > written(&copy).ok() {
        // With the time of the copying it would pass for later than it is.
        let draft = copy.with_added_extension("new");
        fs::copy(mark, &draft)?;
        File::open(&draft)?.set_modified(time)?;
        fs::rename(draft, copy)?;
    }
    let vouches = [COORDINATOR_MARK, CONTROLLER_MARK].iter().any(|name| mark.ends_with(name));
    if vouches { fs::remove_file(mark) } else { Ok(()) }
}

/// The identity of what is now at the path that a host's or a member's marks are filed under.
fn owner_of(marks: &Path) -> Option<String> {
    marks.ancestors().take(2).find_map(|host| files::identity(&host.join(OWNER)).ok())
}

fn hash(path: &Path) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(path.as_os_str().as_bytes()))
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

    fn write_at(mark: &Path, second: u8) {
        fs::write(mark, [second]).unwrap();
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(second.into());
        File::open(mark).unwrap().set_modified(time).unwrap();
    }

    #[test]
    fn a_moved_home_has_the_later_of_each_mark() {
        let scratch = tempfile::tempdir().unwrap();
        let [before, now] = ["before", "now"].map(|name| scratch.path().join(name));
        let marks = [(&before, "a", 1), (&before, "b", 3), (&before, "c", 1), (&now, "b", 2), (&now, "c", 2)];
        for (folder, name, second) in marks {
            fs::create_dir_all(folder).unwrap();
            write_at(&folder.join(name), second);
        }
        let memory = Memory::at(scratch.path());
        memory.inherit(&before, &now).unwrap();
        memory.inherit(&now, &now).unwrap();
        assert_eq!(["a", "b", "c"].map(|name| fs::read(now.join(name)).unwrap()), [[1], [3], [2]]);
    }

    #[test]
    fn only_the_marks_that_would_vouch_for_an_old_copy_leave_with_a_moved_home() {
        for has_later_marks in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            let [before, now] = ["before", "now"].map(|name| scratch.path().join(name));
            [&before, &now].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
            let names = ["storage", "commits", COORDINATOR_MARK, CONTROLLER_MARK];
            names.iter().for_each(|name| write_at(&before.join(name), 1));
            names.iter().filter(|_| has_later_marks).for_each(|name| write_at(&now.join(name), 2));
            let memory = Memory::at(scratch.path());
            memory.inherit(&before, &now).unwrap();
            memory.inherit(&now, &now).unwrap();
            assert_eq!(names.map(|name| before.join(name).exists()), [true, true, false, false]);
            assert_eq!(children(&now).count(), 4);
            let latest = if has_later_marks { 2 } else { 1 };
            assert_eq!(names.map(|name| fs::read(now.join(name)).unwrap()), [[latest]; 4]);
        }
    }

    /// One member's host, at several paths.
    struct Paths {
        scratch: tempfile::TempDir,
        memory: Memory,
    }

    impl Paths {
        /// It has run at `a` until second 1.
        fn new() -> Paths {
            let scratch = tempfile::tempdir().unwrap();
            let paths = Paths { memory: Memory::at(scratch.path().join("shm")), scratch };
            paths.start("a", "a");
            paths.write("a", 1);
            paths
        }

        fn host(&self, name: &str) -> PathBuf {
            self.scratch.path().join(name)
        }

        fn marks(&self, name: &str) -> PathBuf {
            self.memory.marks(&self.host(name), ClusterId(1), MemberId(1)).unwrap()
        }

        /// Starts what is at `now`, or else a new copy of a disk that last ran at `before`. Returns its store's mark.
        fn start(&self, before: &str, now: &str) -> Option<u8> {
            fs::create_dir_all(self.host(now)).unwrap();
            self.memory.inherit(&self.marks(before), &self.marks(now)).unwrap();
            Some(fs::read(self.marks(now).join("storage")).ok()?[0])
        }

        fn write(&self, name: &str, second: u8) {
            let marks = self.marks(name);
            ["storage", COORDINATOR_MARK].iter().for_each(|mark| write_at(&marks.join(mark), second));
        }

        fn rename(&self, from: &str, to: &str) {
            fs::rename(self.host(from), self.host(to)).unwrap();
            self.memory.sweep();
        }

        fn move_and_run(&self, from: &str, to: &str, until: u8) {
            self.rename(from, to);
            self.start(from, to);
            self.write(to, until);
        }

        /// It is only moved away, so that no later folder has its inode.
        fn lose(&self, name: &str) {
            self.rename(name, &format!("lost-{:x}", rand::random::<u64>()));
        }
    }

    #[test]
    fn a_backup_from_before_a_move_gets_the_latest_marks_wherever_it_is_put() {
        for (place, is_lost) in [("a", true), ("a", false), ("b", true), ("c", true), ("other", true)] {
            let paths = Paths::new();
            paths.move_and_run("a", "b", 2);
            paths.move_and_run("b", "c", 3);
            if is_lost {
                paths.lose("c");
            }
            assert_eq!(paths.start("a", place), Some(3), "at {place}");
            assert_eq!(fs::read(paths.marks(place).join(COORDINATOR_MARK)).unwrap(), [3]);
        }
    }

    #[test]
    fn a_copy_succeeds_the_original_once_that_is_gone() {
        let paths = Paths::new();
        paths.start("a", "copy");
        paths.write("copy", 2);
        assert_eq!(paths.start("a", "second copy"), Some(1));
        paths.lose("a");
        assert_eq!(paths.start("a", "a"), Some(2));
    }

    #[test]
    fn trying_a_copy_does_not_make_the_original_old() {
        for place in ["a", "b"] {
            let paths = Paths::new();
            paths.start("a", "copy");
            paths.write("copy", 2);
            paths.rename("a", place);
            assert_eq!(paths.start("a", place), Some(1));
            paths.lose(place);
            assert_eq!(paths.start("a", "a"), Some(1));
        }
    }

    #[test]
    fn a_backup_that_waits_at_the_old_path_is_not_taken_for_the_original() {
        let paths = Paths::new();
        paths.move_and_run("a", "b", 2);
        fs::create_dir(paths.host("a")).unwrap();
        paths.start("a", "b");
        assert_eq!(paths.start("a", "a"), Some(2));
    }

    #[test]
    fn a_home_that_is_back_at_a_path_takes_no_more_from_where_it_was() {
        let paths = Paths::new();
        paths.move_and_run("a", "b", 2);
        paths.start("a", "a");
        paths.write("b", 3);
        assert_eq!(paths.start("a", "a"), Some(2));
    }

    #[test]
    fn a_mark_gets_no_later_by_being_copied() {
        let paths = Paths::new();
        paths.start("a", "copy");
        paths.write("a", 2);
        assert_eq!(paths.start("copy", "a"), Some(2));
    }

    #[test]
    fn a_destroyed_cluster_takes_its_marks_from_the_paths_that_it_left() {
        let paths = Paths::new();
        let mark_at_a = |cluster, member| {
            paths.memory.marks(&paths.host("a"), ClusterId(cluster), MemberId(member)).unwrap()
        };
        let (former_member, other_cluster) = (mark_at_a(1, 2), mark_at_a(2, 1));
        paths.move_and_run("a", "b", 2);
        paths.move_and_run("b", "c", 3);
        paths.memory.forget_cluster(&paths.host("c"), ClusterId(1)).unwrap();
        assert_eq!([former_member.exists(), other_cluster.exists()], [false, true]);
        assert_eq!(["a", "b", "c"].map(|name| children(&paths.marks(name)).count()), [0; 3]);
    }

    #[test]
    fn destroying_a_copy_leaves_the_originals_marks() {
        for has_gone_on in [false, true] {
            let paths = Paths::new();
            paths.start("a", "copy");
            if has_gone_on {
                paths.start("a", "a");
                paths.lose("a");
            }
            paths.memory.forget_cluster(&paths.host("copy"), ClusterId(1)).unwrap();
            assert_eq!(paths.start("a", "a"), Some(1));
        }
    }

    #[test]
    fn destroying_a_trial_leaves_the_way_to_a_moved_homes_marks() {
        let paths = Paths::new();
        paths.move_and_run("a", "b", 1);
        paths.start("a", "trial");
        paths.write("b", 2);
        paths.memory.forget_cluster(&paths.host("trial"), ClusterId(1)).unwrap();
        paths.lose("b");
        assert_eq!(paths.start("a", "a"), Some(2));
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
