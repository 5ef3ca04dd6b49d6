//! Tells the next process which tables it needn't sync, though it [syncs what it finds](ebb_files::sync_found).
//!
//! A member has hundreds, and even a clean file's sync flushes the device. A running member has synced those that it
//! found, and syncs its own before its log names them. So it keeps a note in the host's memory of how long that has held.
//! No tool can put a file in place without giving it a later time of change.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use ebb_net::Stopwatch;
use serde::{Deserialize, Serialize};

const FILE: &str = "synced-tables";
/// A smaller step of the clock goes unnoticed, so the files of so long a time are synced anyway.
const LEAST_STEP: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub struct SyncedTables {
    folder: (u64, u64),
    /// Tables that last changed before this time, by the file system's clock, are synced.
    changed_before: Duration,
    /// When the machine booted, by the time of day. New files would look old if that were set back.
    booted_at: Duration,
}

fn changed_at(file: &Metadata) -> Option<Duration> {
    Some(Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec().try_into().ok()?))
}

/// The time of day, and what it was at the machine's boot.
fn clock() -> (Duration, Duration) {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    (now, now.saturating_sub(Stopwatch::start().started_at()))
}

impl SyncedTables {
    /// The note for the process that holds this folder of tables, once it has synced what it found.
    pub fn of(folder: &Metadata) -> Self {
        let (now, booted_at) = clock();
        let changed_before = changed_at(folder).unwrap_or_default().min(now).saturating_sub(LEAST_STEP);
        Self { folder: (folder.dev(), folder.ino()), changed_before, booted_at }
    }

    pub fn write(&self, high_water_dir: &Path) -> io::Result<()> {
        ebb_files::replace_unsynced(&high_water_dir.join(FILE), &serde_json::to_vec(self)?)
    }

    /// `None` unless it still holds for this folder.
    pub fn read(high_water_dir: &Path, folder: &Metadata) -> Option<Self> {
        let note: Self = serde_json::from_slice(&fs::read(high_water_dir.join(FILE)).ok()?).ok()?;
        let has_stepped = note.booted_at.abs_diff(clock().1) >= LEAST_STEP;
        (note.folder == (folder.dev(), folder.ino()) && !has_stepped).then_some(note)
    }

    /// `file` is in that folder.
    pub fn has(&self, file: &Path) -> bool {
        let is_old =
            |it: Metadata| it.is_file() && changed_at(&it).is_some_and(|at| at < self.changed_before);
        file.extension() == Some("table".as_ref()) && fs::symlink_metadata(file).is_ok_and(is_old)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_table_that_has_lain_untouched_in_that_folder_counts_as_synced() {
        let (data, high_water_dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (path, folder) = (|name| data.path().join(name), || fs::metadata(data.path()).unwrap());
        for name in ["1.table", "2.table", "3.log"] {
            fs::write(path(name), "rows").unwrap();
        }
        fs::write(high_water_dir.path().join("backup"), "rows").unwrap();
        std::os::unix::fs::symlink(high_water_dir.path().join("backup"), path("4.table")).unwrap();
        std::thread::sleep(2 * LEAST_STEP);
        fs::write(path("stamp"), "").unwrap();
        let note = SyncedTables::of(&folder());
        fs::write(path("2.table"), "rows").unwrap();
        fs::rename(high_water_dir.path().join("backup"), path("5.table")).unwrap();
        let names = ["1.table", "2.table", "3.log", "4.table", "5.table"];
        assert_eq!(names.map(|name| note.has(&path(name))), [true, false, false, false, false]);

        note.write(high_water_dir.path()).unwrap();
        assert!(
            SyncedTables::read(high_water_dir.path(), &fs::metadata(high_water_dir.path()).unwrap())
                .is_none()
        );
        let before_a_step = SyncedTables { booted_at: note.booted_at + Duration::from_secs(3600), ..note };
        before_a_step.write(high_water_dir.path()).unwrap();
        assert!(SyncedTables::read(high_water_dir.path(), &folder()).is_none());
    }
}
