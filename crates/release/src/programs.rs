//! The programs that a home keeps, and its note of which to run.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ebb_api::{Home, Release, RequestRecord, Upgrade};
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::check::{check_bytes, identify};
use crate::hash::{hash_of, hash_of_file, own, own_file};

const PROGRAM: &str = "ebb";
/// One that no upgrade names may have been sent just now, for a request that is yet to come.
const SPARED_FOR: Duration = Duration::from_secs(600);

/// ```text
/// releases/HASH/ebb
/// releases/upgrade.json    the latest upgrade whose programs are here
/// releases/first           until there is one, the hash of a program whose file was replaced while it ran
/// ```
#[derive(Clone, Debug)]
pub struct Programs(pub(crate) PathBuf);

impl Programs {
    pub fn of(home: &Home) -> Programs {
        Programs(home.root().join("releases"))
    }

    /// `None` unless it is here, and sound.
    pub fn file(&self, hash: &str) -> Option<PathBuf> {
        let file = self.0.join(hash).join(PROGRAM);
        let is_a_hash = hash.bytes().all(|digit| digit.is_ascii_hexdigit());
        (is_a_hash && hash_of_file(&file).ok()? == hash).then_some(file)
    }

    /// What to execute, which for this process's own release need not be kept here.
    pub fn executable(&self, release: &Release) -> Result<PathBuf> {
        let own = (release == own()).then(|| own_file().into());
        own.or_else(|| self.file(&release.hash)).with_context(|| format!("this machine lacks ebb {release}"))
    }

    /// Checks a program that a person has sent.
    pub async fn receive(&self, program: impl AsRef<[u8]> + Send + 'static, keep: bool) -> Result<Release> {
        let this = self.clone();
        let write = move || check_bytes(program.as_ref()).and_then(|()| this.draft(program.as_ref()));
        let (draft, hash) = spawn_blocking(write).await??;
        let release = Release { hash: hash.clone(), ..identify(&draft.path().join(PROGRAM)).await? };
        if keep {
            let this = self.clone();
            spawn_blocking(move || this.keep(draft, &hash)).await??;
        }
        Ok(release)
    }

    pub fn add(&self, release: &Release, program: &[u8]) -> Result<()> {
        let (draft, hash) = self.draft(program)?;
        ensure!(hash == release.hash, "ebb {release} arrived damaged");
        self.keep(draft, &hash)
    }

    /// A folder with the program, and its hash.
    pub(crate) fn draft(&self, program: &[u8]) -> Result<(TempDir, String)> {
        let write = || -> Result<_> {
            self.create()?;
            let draft = TempDir::with_prefix_in("draft-", &self.0)?;
            let path = draft.path().join(PROGRAM);
            let mut file = File::options().create_new(true).write(true).mode(0o700).open(&path)?;
            file.write_all(program)?;
            file.sync_all()?;
            ebb_files::sync_folder_of(&path)?;
            Ok((draft, hash_of(program)?))
        };
        write().with_context(|| format!("cannot write to {}", self.0.display()))
    }

    pub(crate) fn keep(&self, draft: TempDir, hash: &str) -> Result<()> {
        let (_turn, folder) = (self.take_turn("lock")?, self.0.join(hash));
        if self.file(hash).is_none() {
            let _ = fs::remove_dir_all(&folder);
            fs::rename(draft.path(), &folder)?;
        }
        File::open(&folder)?.set_modified(std::time::SystemTime::now())?;
        self.remove_unused();
        Ok([&folder, &self.0].into_iter().try_for_each(|path| ebb_files::sync_folder_of(path))?)
    }

    fn remove_unused(&self) {
        let (upgrade, first) = (self.upgrade(), self.first_hash());
        for entry in fs::read_dir(&self.0).into_iter().flatten().flatten() {
            let mut named = upgrade.iter().flat_map(|it| it.releases().chain([&it.from, &it.to]));
            let is_named = named.any(|it| *it.hash == entry.file_name())
                || first.as_ref().is_some_and(|it| **it == entry.file_name());
            let age = entry
                .metadata()
                .ok()
                .filter(|it| it.is_dir())
                .and_then(|it| it.modified().ok()?.elapsed().ok());
            if !is_named && age > Some(SPARED_FOR) {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
    }

    fn create(&self) -> Result<()> {
        Ok(DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?)
    }

    /// Waits for the home's other processes that have taken a turn of this name.
    pub fn take_turn(&self, name: &str) -> Result<File> {
        self.create()?;
        let lock = ebb_files::open_private(&self.0.join(name))?;
        lock.lock()?;
        Ok(lock)
    }

    pub fn note_file(&self) -> PathBuf {
        self.0.join("upgrade.json")
    }

    /// A damaged note is as good as none, and the orchestrator's word replaces it.
    pub fn noted(&self) -> Option<RequestRecord> {
        let mut note: serde_json::Value = serde_json::from_slice(&fs::read(self.note_file()).ok()?).ok()?;
        let record: RequestRecord = serde_json::from_value(note.get_mut("record")?.take()).ok()?;
        record.upgrade().is_some().then_some(record)
    }

    /// For a conversion, after which no program of the noted upgrade is to run.
    pub fn drop_note(&self) -> Result<()> {
        if self.note_file().exists() {
            fs::remove_file(self.note_file())?;
            ebb_files::sync_folder_of(&self.note_file())?;
        }
        Ok(())
    }

    pub fn upgrade(&self) -> Option<Upgrade> {
        self.noted()?.upgrade().cloned()
    }

    /// Does nothing if a later one is noted.
    pub fn note(&self, record: &RequestRecord) -> Result<()> {
        let _turn = self.take_turn("lock")?;
        if self.noted().is_none_or(|noted| {
            (noted.serial, noted.signed.is_some()) < (record.serial, record.signed.is_some())
        }) {
            let note = serde_json::json!({ "format": 1, "record": record }).to_string();
            let written = ebb_files::replace(&self.note_file(), note.as_bytes());
            written.with_context(|| format!("cannot write {}", self.note_file().display()))?;
            self.forget_first()?;
            self.remove_unused();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use ebb_api::{Serial, Subject, Uid, UpgradeStage};

    use super::*;

    #[test]
    fn the_programs_of_earlier_releases_are_kept_until_a_finalize() {
        let folder = TempDir::new().unwrap();
        let programs = Programs(folder.path().join("releases"));
        let all = [b"unused", b"first ", b"second", b"third "].map(|program| {
            let release = Release::of_this_build(hash_of(&program[..]).unwrap());
            programs.add(&release, program).unwrap();
            release
        });
        for release in &all {
            File::open(programs.0.join(&release.hash)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        let kept_at = |sequence, stage| {
            let [_, first, second, third] = all.clone();
            let upgrade = Upgrade::new(Uid(1), second, third, *first.formats.end());
            let subject = Subject::Upgrade(Upgrade { stage, earlier: vec![first], ..upgrade }.into());
            programs
                .note(&RequestRecord { serial: Serial::new(1, sequence), subject, signed: None })
                .unwrap();
            all.each_ref().map(|release| programs.file(&release.hash).is_some())
        };
        assert_eq!(kept_at(1, UpgradeStage::Sending), [false, true, true, true]);
        assert_eq!(kept_at(2, UpgradeStage::RolledBack), [false, true, true, true]);
        assert_eq!(kept_at(3, UpgradeStage::Finalized), [false, false, true, true]);
    }
}
