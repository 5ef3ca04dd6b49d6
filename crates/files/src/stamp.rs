//! A stamp lets a folder tell that its files are a copy.
//!
//! It is one empty file. Its name gives its own inode and time of birth, and its folder's, which no copy of the files
//! can keep. The name also says how far the folder's log had come, and changes as that goes on. So a backup that is
//! written over the folder brings a stamp that doesn't fit its name, and a log that is put back alone falls short.
//!
//! Having no contents, it can't be torn or rot. It can't show a snapshot of the disk's blocks.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use xxhash_rust::xxh3::xxh3_64;

use crate::open_private;

/// Ends in the format's version.
const PREFIX: &str = "stamp-1-";
const DRAFT: &str = "stamp.new";

/// How far a log was synced. The default stands for nothing yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Counts can be compared only within one history.
    pub history: u64,
    pub count: u64,
}

/// What a folder's stamp says of its files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// The folder is new, or from a release without stamps.
    #[default]
    Unstamped,
    /// The files were written in this folder, and the log came at least so far.
    Original(Progress),
    Copy,
}

impl Origin {
    /// Whether files whose log goes only so far are a copy, or were put back from one.
    pub fn is_copy_at(self, log: Progress) -> bool {
        match self {
            Origin::Unstamped => false,
            Origin::Original(stamped) if stamped == Progress::default() => false,
            Origin::Original(stamped) => log.history != stamped.history || log.count < stamped.count,
            Origin::Copy => true,
        }
    }
}

/// A folder's stamp, which must have one user at a time.
#[derive(Debug)]
pub struct Stamp {
    folder: PathBuf,
    own: Option<Name>,
    /// Left by a copy, or by a crash while a stamp was being replaced.
    others: Vec<PathBuf>,
    is_copy: bool,
}

impl Stamp {
    /// Changes nothing. A folder that is missing has no stamp.
    pub fn read(folder: &Path) -> io::Result<Stamp> {
        let mut stamp = Stamp { folder: folder.into(), own: None, others: Vec::new(), is_copy: false };
        for name in names_in(folder)? {
            // Opened for writing, so that an overlay shows the file that it will go on with.
            let file = File::options().write(true).open(name.path(folder))?;
            let fits = name.identity.matches(Identity::of(&file, folder)?);
            stamp.is_copy |= !fits;
            let other = if fits { stamp.own.replace(name) } else { Some(name) };
            stamp.others.extend(other.map(|name| name.path(folder)));
        }
        Ok(stamp)
    }

    pub fn origin(&self) -> Origin {
        match self.own {
            _ if self.is_copy => Origin::Copy,
            Some(name) => Origin::Original(name.progress),
            None => Origin::Unstamped,
        }
    }

    /// Notes that the log has been synced so far. It is one rename, which a power cut may undo until [`Self::sync`].
    ///
    /// Any other folder becomes an original, durably. So a copy must first have recorded that it is one.
    pub fn advance(&mut self, progress: Progress) -> io::Result<()> {
        match self.own {
            Some(old) if old.progress == progress => {}
            Some(old) if fs::metadata(old.path(&self.folder))?.nlink() == 1 => {
                let new = Name { progress, ..old };
                fs::rename(old.path(&self.folder), new.path(&self.folder))?;
                self.own = Some(new);
            }
            Some(old) => {
                // A backup has a hard link, which would fit its old name if it were linked back.
                let linked = File::options().write(true).open(old.path(&self.folder))?;
                self.create(progress)?;
                self.remove_others()?;
                linked.set_len(1)?;
            }
            None => self.create(progress)?,
        }
        self.remove_others()
    }

    pub fn sync(&self) -> io::Result<()> {
        File::open(&self.folder)?.sync_all()
    }

    /// Gives a copied folder the stamp that a snapshot of its blocks would have. For causing that fault.
    pub fn imitate_snapshot(folder: &Path) -> io::Result<()> {
        names_in(folder)?.last().map_or(Ok(()), |name| Stamp::read(folder)?.advance(name.progress))
    }

    fn create(&mut self, progress: Progress) -> io::Result<()> {
        let draft = self.folder.join(DRAFT);
        remove(&draft)?;
        let file = open_private(&draft)?;
        let name = Name { identity: Identity::of(&file, &self.folder)?, progress };
        file.sync_all()?;
        fs::rename(draft, name.path(&self.folder))?;
        self.others.extend(self.own.replace(name).map(|old| old.path(&self.folder)));
        self.sync()
    }

    fn remove_others(&mut self) -> io::Result<()> {
        if !self.others.is_empty() {
            self.others.iter().try_for_each(|other| remove(other))?;
            self.sync()?;
            (self.others, self.is_copy) = (Vec::new(), false);
        }
        Ok(())
    }
}

/// A number that stays with a file while its folder is renamed or mounted elsewhere, and differs in a copy of that
/// folder. The file must be empty, and is made if it is missing.
pub fn identity(file: &Path) -> io::Result<u64> {
    let opened = File::open(file).or_else(|_| open_private(file))?;
    let Identity { inodes, births } = Identity::of(&opened, file.parent().unwrap_or(file))?;
    Ok(if births == 0 { inodes } else { births })
}

/// Hashes of what tells a file in a folder from a copy of it. Device numbers change at a reboot, so they are left out.
#[derive(Clone, Copy, Debug)]
struct Identity {
    inodes: u64,
    /// 0 if the file system shows no times of birth.
    births: u64,
}

impl Identity {
    fn of(file: &File, folder: &Path) -> io::Result<Identity> {
        let (file, folder) = (file.metadata()?, fs::metadata(folder)?);
        let hash = |more: [u64; 2]| {
            xxh3_64([file.ino(), file.len(), more[0], more[1]].map(u64::to_le_bytes).as_flattened())
        };
        let birth =
            |it: &Metadata| Some(it.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64);
        let births = birth(&file).zip(birth(&folder)).map_or(0, |births| hash(births.into()));
        Ok(Identity { inodes: hash([folder.ino(), 0]), births })
    }

    /// An overlay may number its folders anew at each mount, so that number counts only where nothing else can.
    fn matches(self, other: Identity) -> bool {
        if self.births == 0 || other.births == 0 {
            self.inodes == other.inodes
        } else {
            self.births == other.births
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Name {
    identity: Identity,
    progress: Progress,
}

impl Name {
    fn path(self, folder: &Path) -> PathBuf {
        let Name { identity: Identity { inodes, births }, progress: Progress { history, count } } = self;
        folder.join(format!("{PREFIX}{inodes:016x}-{births:016x}-{history:016x}-{count:016x}"))
    }

    fn parse(name: &str) -> Option<Name> {
        let number = |text: &str| u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        let numbers: Option<Vec<_>> = name.strip_prefix(PREFIX)?.split('-').map(number).collect();
        let [inodes, births, history, count] = numbers?.try_into().ok()?;
        Some(Name { identity: Identity { inodes, births }, progress: Progress { history, count } })
    }
}

/// The furthest comes last.
fn names_in(folder: &Path) -> io::Result<Vec<Name>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let mut names = Vec::from_iter(entries.iter().filter_map(|it| Name::parse(it.file_name().to_str()?)));
    names.sort_by_key(|name| name.progress.count);
    Ok(names)
}

fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
ebb_pins::pin! {
    "a name": {
        let (identity, progress) = (Identity { inodes: 1, births: 2 }, Progress { history: 3, count: 4 });
        Name { identity, progress }.path(Path::new("")).into_os_string().into_encoded_bytes()
    };
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn at(count: u64) -> Progress {
        Progress { history: 7, count }
    }

    /// Stamps the folder `a`, runs `backup`, goes on writing, and runs `restore`. Gives the origins of `a` and `b`.
    fn origins_after(backup: &str, restore: &str) -> [Origin; 2] {
        let scratch = tempfile::tempdir().unwrap();
        let run = |script: &str| {
            assert!(
                Command::new("sh").args(["-ec", script]).current_dir(&scratch).status().unwrap().success()
            );
        };
        // Times of birth go by the kernel's tick.
        run("mkdir a; sleep 0.02");
        let mut stamp = Stamp::read(&scratch.path().join("a")).unwrap();
        assert_eq!(stamp.origin(), Origin::Unstamped);
        stamp.advance(at(1)).unwrap();
        run(&format!("sleep 0.02; {backup}"));
        stamp.advance(at(2)).unwrap();
        run(restore);
        ["a", "b"].map(|name| Stamp::read(&scratch.path().join(name)).unwrap().origin())
    }

    #[test]
    fn a_copy_knows_that_it_is_one_and_leaves_the_original_alone() {
        for copy in ["cp -a a b", "cp -al a b", "mkdir b; tar -cC a . | tar -xC b"] {
            for (backup, restore) in [(copy, ":"), (":", copy)] {
                assert_eq!(origins_after(backup, restore), [Origin::Original(at(2)), Origin::Copy], "{copy}");
            }
        }
    }

    #[test]
    fn a_backup_is_noticed_however_it_is_put_back() {
        for backup in ["cp -a a b", "cp -al a b"] {
            for restore in ["rm -r a; mv b a", "cp -a b/. a", "rm a/*; cp -a b/. a", "rm a/*; cp -al b/. a"] {
                assert_eq!(origins_after(backup, restore)[0], Origin::Copy, "{backup}; {restore}");
            }
        }
    }

    #[test]
    fn an_original_stays_one_when_it_is_renamed_or_its_attributes_change() {
        assert_eq!(origins_after(":", "mv a b; chmod -R g+r b; touch b b/*")[1], Origin::Original(at(2)));
    }

    #[test]
    fn a_log_must_reach_the_stamp_in_the_same_history() {
        let logs = [at(4), at(5), at(6), Progress { history: 8, count: 6 }];
        assert_eq!(logs.map(|log| Origin::Original(at(5)).is_copy_at(log)), [true, false, false, true]);
    }

    #[test]
    fn a_crash_between_two_stamps_raises_no_alarm() {
        let folder = tempfile::tempdir().unwrap();
        let read = || Stamp::read(folder.path()).unwrap();
        read().advance(at(1)).unwrap();
        read().create(at(2)).unwrap();
        fs::write(folder.path().join(DRAFT), "").unwrap();
        assert_eq!(read().origin(), Origin::Original(at(2)));
        read().advance(at(3)).unwrap();
        assert_eq!(names_in(folder.path()).unwrap().len(), 1);
    }
}
