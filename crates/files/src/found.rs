//! Files that a process finds may be only in memory. `cp`, `mv`, `tar` and `rsync` sync nothing, and a killed
//! predecessor may not have. Nothing cheap tells such files from the rest, so all are synced before they are relied on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use rustix::io::Errno;

use crate::unproved::drop_clean_pages;

/// How many files are synced at once. Even a clean file's sync flushes the device's cache. The kernel merges flushes
/// that wait together.
const AT_ONCE: usize = 16;

/// Makes a folder durable, with the names that lead to it and all that it holds, but for what `is_skipped`.
///
/// What can't be opened can't be relied on either, and is passed over. A failed sync doesn't stop the others.
pub fn sync_found(folder: &Path, is_skipped: impl Fn(&Path) -> bool) -> io::Result<()> {
    sync_each(&list(folder, is_skipped, usize::MAX))
}

/// Like [`sync_found`], for a folder that may be huge and remote. Past `most` files, its whole file system is synced
/// instead.
pub fn sync_found_or_disk(folder: &Path, most: usize) -> io::Result<()> {
    let found = list(folder, |_| false, most);
    if found.len() > most {
        let devices = BTreeMap::from_iter(found.iter().rev().map(|it| (it.device, &it.path)));
        let sync = |path| open(path)?.map_or(Ok(()), |file| Ok(rustix::fs::syncfs(file)?));
        return devices.into_values().map(PathBuf::as_path).try_for_each(sync);
    }
    sync_each(&found)
}

fn sync_each(found: &[Found]) -> io::Result<()> {
    // Threads cost processor time, which is short too when every pod restarts.
    let threads = found.len().isqrt().min(AT_ONCE);
    let next = AtomicUsize::new(0);
    let work = || {
        let mut outcome = Ok(());
        while let Some(it) = found.get(next.fetch_add(1, Ordering::Relaxed)) {
            outcome = outcome.and(it.sync());
        }
        outcome
    };
    thread::scope(|scope| {
        let helpers =
            Vec::from_iter((1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, work)));
        helpers.into_iter().try_fold(work()?, |(), helper| helper.join().expect("syncing doesn't panic"))
    })
}

struct Found {
    path: PathBuf,
    device: u64,
    is_folder: bool,
}

impl Found {
    fn sync(&self) -> io::Result<()> {
        let Some(file) = open(&self.path)? else { return Ok(()) };
        match if self.is_folder { file.sync_all() } else { file.sync_data() } {
            // File systems that take no writes have no sync.
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INVAL) => {
                // The next process's sync will succeed, so it must read only what the device has.
                let _ = drop_clean_pages(&file);
                Err(io::Error::new(error.kind(), format!("cannot sync {}: {error}", self.path.display())))
            }
            _ => Ok(()),
        }
    }
}

fn open(path: &Path) -> io::Result<Option<File>> {
    File::open(path).map(Some).or_else(|error| match Errno::from_io_error(&error) {
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Err(error),
        _ => Ok(None),
    })
}

/// Follows links, as the files' readers will. It stops soon after `most`.
fn list(folder: &Path, is_skipped: impl Fn(&Path) -> bool, most: usize) -> Vec<Found> {
    let (mut found, mut seen, mut above) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    let mut waiting = VecDeque::from([(folder.to_owned(), true)]);
    while let Some((path, has_own_ancestors)) = waiting.pop_front().filter(|_| found.len() <= most) {
        let Ok(it) = fs::metadata(&path) else { continue };
        if !(it.is_dir() || it.is_file()) || !seen.insert((it.dev(), it.ino())) {
            continue;
        }
        if has_own_ancestors && let Ok(real) = path.canonicalize() {
            // Another disk has none of its names, and may hang.
            let is_on_its_disk = |up: &&Path| fs::metadata(up).is_ok_and(|up| up.dev() == it.dev());
            above.extend(
                real.ancestors().skip(1).take_while(is_on_its_disk).map(|up| (up.to_owned(), it.dev())),
            );
        }
        if it.is_dir() {
            let entries = fs::read_dir(&path).into_iter().flatten().flatten();
            let children =
                entries.map(|entry| (entry.path(), entry.file_type().is_ok_and(|it| it.is_symlink())));
            waiting.extend(children.filter(|(path, _)| !is_skipped(path)));
        }
        found.push(Found { path, device: it.dev(), is_folder: it.is_dir() });
    }
    found.extend(above.into_iter().map(|(path, device)| Found { path, device, is_folder: true }));
    // A folder's sync waits for the file system's journal, so they share one commit of it.
    found.sort_by_key(|it| !it.is_folder);
    found
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn links_are_followed_once_and_the_names_above_them_count() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().canonicalize().unwrap();
        let script = "mkdir -p a/volume/skipped b/data c; touch b/data/table c/other; cd a/volume
            touch label skipped/file; mkfifo pipe; ln -s ../../b/data data; ln -s . loop; ln -s nowhere broken";
        assert!(Command::new("sh").args(["-ec", script]).current_dir(&root).status().unwrap().success());

        let found = list(&root.join("a/volume"), |path| path.ends_with("skipped"), usize::MAX);
        let names = found.iter().filter_map(|it| it.path.strip_prefix(&root).ok()?.to_str());
        let expected = ["", "a", "a/volume", "a/volume/data", "a/volume/data/table", "a/volume/label", "b"];
        assert_eq!(BTreeSet::from_iter(names), expected.into());
        sync_found(&root.join("a/volume"), |_| false).unwrap();
    }
}
