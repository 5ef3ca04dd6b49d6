//! The program of a home that has had no upgrade.
//!
//! Such a home runs whatever file it is started with. If that file is replaced while it runs, as by a newer package, the
//! home keeps the running program, so that a restart changes no release and an upgrade has one to go back to.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{StatVfsMountFlags, statvfs};

use crate::Programs;

/// Members that share the disk need this much to go on freeing it.
const ROOM_LEFT: u64 = 256 << 20;

/// The path that a process's program had, if another file has it now. `link` is the process's `/proc/PID/exe`.
pub fn replaced_path(link: &Path) -> Option<PathBuf> {
    let path = PathBuf::from(fs::read_link(link).ok()?.to_str()?.strip_suffix(" (deleted)")?);
    path.exists().then_some(path)
}

impl Programs {
    fn first_note(&self) -> PathBuf {
        self.0.join("first")
    }

    pub(crate) fn first_hash(&self) -> Option<String> {
        fs::read_to_string(self.first_note()).ok()
    }

    /// The program to start, if the home has kept one and has had no upgrade.
    pub fn first(&self) -> Option<PathBuf> {
        self.file(&self.first_hash().filter(|_| self.noted().is_none())?)
    }

    /// Does nothing if the home already knows what to run, or if no program may run from its disk.
    pub fn keep_first(&self, program: &Path) -> Result<()> {
        let is_due = || self.noted().is_none() && self.first().is_none();
        if !is_due() {
            return Ok(());
        }
        let keep = || -> Result<()> {
            let _turn = self.take_turn("fetching")?;
            let disk = statvfs(&self.0)?;
            if is_due() && !disk.f_flag.contains(StatVfsMountFlags::NOEXEC) {
                let has_room = disk.f_bavail * disk.f_frsize >= fs::metadata(program)?.len() + ROOM_LEFT;
                ensure!(has_room, "the disk of {} is nearly full", self.0.display());
                let (draft, hash) = self.draft(&fs::read(program)?)?;
                self.keep(draft, &hash)?;
                ebb_files::replace(&self.first_note(), hash.as_bytes())?;
            }
            Ok(())
        };
        keep().context("cannot keep the running program, whose file has been replaced")
    }

    /// For an upgrade's note, which takes its place, and for `ebb down`, after which any program may start.
    pub fn forget_first(&self) -> Result<()> {
        if self.first_note().exists() {
            fs::remove_file(self.first_note())?;
            ebb_files::sync_folder_of(&self.first_note())?;
        }
        Ok(())
    }
}

#[test]
fn the_first_program_that_is_kept_stays_until_it_is_forgotten() {
    let folder = tempfile::TempDir::new().unwrap();
    let programs = Programs(folder.path().join("releases"));
    let kept_after = |program: &str| {
        fs::write(folder.path().join("ebb"), program).unwrap();
        programs.keep_first(&folder.path().join("ebb")).unwrap();
        fs::read_to_string(programs.first().unwrap()).unwrap()
    };
    assert_eq!([kept_after("old"), kept_after("new")], ["old", "old"]);
    programs.forget_first().unwrap();
    assert_eq!(programs.first(), None);
    assert_eq!(kept_after("new"), "new");
}
