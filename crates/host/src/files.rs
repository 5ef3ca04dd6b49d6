//! Small files and folders, for their owner only.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_files::open_private;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::limits::explain;

/// A log is moved to `NAME.old` once it is this long.
const LOG_BYTES: u64 = 4 << 20;
const LOG_CHECK: Duration = Duration::from_secs(5);

pub fn create_private_dir(path: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created.map_err(explain).with_context(|| format!("cannot create {}", path.display()))
}

/// A folder that is already gone is no error.
pub fn remove_dir(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Stays with a folder that is renamed, and differs for a copy of it.
pub fn identity(path: &Path) -> io::Result<String> {
    fs::metadata(path).map(|it| format!("{} {:?}", it.ino(), it.created().ok()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let parsed = fs::read(path).map_err(explain).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    parsed.with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file atomically, without a sync: for what can be written again after a power cut.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    change_json(path, value, ebb_files::replace_unsynced)
}

/// Like [`write_json`], but durably.
pub fn update_json(path: &Path, value: &impl Serialize) -> Result<()> {
    change_json(path, value, ebb_files::replace)
}

/// A file that is right already is left alone, so a full disk doesn't matter then.
fn change_json(
    path: &Path,
    value: &impl Serialize,
    replace: fn(&Path, &[u8]) -> io::Result<()>,
) -> Result<()> {
    let bytes = serde_json::to_vec(value)?;
    if fs::read(path).is_ok_and(|present| present == bytes) {
        return Ok(());
    }
    replace(path, &bytes).map_err(explain).with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces a file atomically and durably.
pub fn save_json(path: &Path, value: &impl Serialize) -> Result<()> {
    save(path, &serde_json::to_vec_pretty(value)?)
}

pub fn save(path: &Path, bytes: &[u8]) -> Result<()> {
    let saved = ebb_files::replace(path, bytes);
    saved.map_err(explain).with_context(|| format!("cannot write {}", path.display()))
}

/// A file or a folder.
pub fn sync(path: &Path) -> Result<()> {
    let synced = File::open(path).and_then(|file| file.sync_all());
    synced.with_context(|| format!("cannot sync {}", path.display()))
}

fn open_lock(path: &Path) -> Result<File> {
    open_private(path).map_err(explain).with_context(|| format!("cannot open {}", path.display()))
}

/// The lock lasts until the file is dropped or its process ends.
pub fn lock(path: &Path) -> Result<File> {
    let file = open_lock(path)?;
    file.lock().with_context(|| format!("cannot lock {}", path.display()))?;
    Ok(file)
}

/// `None` if another process holds the lock.
pub fn try_lock(path: &Path) -> Result<Option<File>> {
    let file = open_lock(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {}", path.display())),
    }
}

/// `None` if the lock stays taken for longer than a killed holder takes to end.
pub fn lock_soon(path: &Path) -> Result<Option<File>> {
    soon(|| try_lock(path))
}

/// Tries for up to a second.
pub fn soon<T>(mut attempt: impl FnMut() -> Result<Option<T>>) -> Result<Option<T>> {
    for _ in 0..200 {
        if let Some(value) = attempt()? {
            return Ok(Some(value));
        }
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    Ok(None)
}

/// Copies and truncates, because the writer keeps its descriptor and may outlive whoever rotates.
pub fn bound_log(path: &Path) -> io::Result<()> {
    let length = fs::metadata(path)?.len();
    if length > LOG_BYTES {
        let mut log = OpenOptions::new().read(true).write(true).open(path)?;
        log.seek(SeekFrom::Start(length - LOG_BYTES))?;
        let mut old = open_private(&path.with_added_extension("old"))?;
        old.set_len(0)?;
        // A full disk is no reason to let the log grow.
        let _ = io::copy(&mut (&log).take(2 * LOG_BYTES), &mut old);
        log.set_len(0)?;
    }
    Ok(())
}

/// For as long as the process lives.
pub fn keep_log_bounded(path: PathBuf) -> Result<()> {
    let tidy = move || {
        loop {
            let _ = bound_log(&path);
            std::thread::sleep(LOG_CHECK);
        }
    };
    std::thread::Builder::new().name("log".into()).spawn(tidy).map(drop).map_err(explain)
}

/// The last line of a log that says anything, safe to show on a terminal. On a full disk that may be an old line,
/// or half of one, so the disk is named too.
pub fn last_line(path: &Path) -> Option<String> {
    let line = last_written_line(path);
    match rustix::fs::statvfs(path).is_ok_and(|space| space.f_blocks > 0 && space.f_bavail == 0) {
        true => Some(format!("(the disk is full; free some space) {}", line.unwrap_or_default())),
        false => line,
    }
}

fn last_written_line(path: &Path) -> Option<String> {
    let mut log = File::open(path).ok()?;
    log.seek(SeekFrom::Start(log.metadata().ok()?.len().saturating_sub(1024))).ok()?;
    let mut tail = Vec::new();
    log.take(4096).read_to_end(&mut tail).ok()?;
    let tail = String::from_utf8_lossy(&tail);
    let line = tail.lines().rfind(|line| !line.trim().is_empty() && !line.starts_with("note: "))?;
    Some(line.chars().filter(|c| !c.is_control()).collect())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_long_log_is_cut_under_its_writer() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("log");
        let mut writer = File::options().create(true).append(true).open(&path).unwrap();
        writer.write_all(&vec![b'x'; 3 * LOG_BYTES as usize]).unwrap();

        bound_log(&path).unwrap();
        writer.write_all(b"\x1bafter\n").unwrap();
        assert_eq!(fs::metadata(scratch.path().join("log.old")).unwrap().len(), LOG_BYTES);
        assert_eq!(last_line(&path).as_deref(), Some("after"));
    }
}
