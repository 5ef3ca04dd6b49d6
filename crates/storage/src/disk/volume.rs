//! The store's folder: whose it is, what its files are called, and how they are removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread::JoinHandle;

pub use ebb_files::is_full;
use ebb_files::stamp::{Origin, Stamp};
use ebb_protocol::{ClusterId, DiskId, MemberId};
use serde::{Deserialize, Serialize};

use super::identity::{self, IDENTITY_FILES, IdentityFiles};
use super::trash::Trash;
use super::{Options, block, direct};
use crate::removal::free_bytes;

/// A process exits with this code when it can no longer vouch for its disk.
pub const DISK_FAILURE_EXIT_CODE: i32 = 74;

/// Tables that are written again, to mend or upgrade them, leave this much free, for the log and for flushes.
const RESERVE_BYTES: u64 = 32 << 20;

/// Files by which the next process would trust the disk.
static REMOVED_ON_FAILURE: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub fn remove_on_failure(path: PathBuf) {
    REMOVED_ON_FAILURE.lock().expect("a panic ends the process").push(path);
}

/// After a failed sync nothing is known about what the disk holds. Only a new process, which reads it
/// again, may answer for it.
pub fn stop(what: impl Display, error: impl Display) -> ! {
    REMOVED_ON_FAILURE
        .lock()
        .expect("a panic ends the process")
        .iter()
        .for_each(|path| _ = fs::remove_file(path));
    eprintln!("storage: stopping, because {what}: {error}");
    std::process::exit(DISK_FAILURE_EXIT_CODE)
}

/// Whether the device failed, rather than a checksum or the search for a file.
pub fn is_io_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some() && error.kind() != io::ErrorKind::NotFound
}

pub fn in_context(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Segment,
    /// A second copy of the segment with its number.
    Mirror,
    /// That segment's records, but for entries and commits.
    Manifest,
    /// A segment that is no longer needed, and waits to be written over.
    Spare,
    Table,
    /// Says that the table with its number has failed a read or a checksum.
    Suspect,
    /// Holds [bad sectors](super::bad_sectors), and nothing to read.
    BadSectors,
}

impl Kind {
    /// The files that a start reads for each segment.
    pub const OF_THE_LOG: [Self; 3] = [Self::Segment, Self::Mirror, Self::Manifest];

    pub fn names(self, file: &Path) -> bool {
        file.extension() == Some(self.extension().as_ref())
    }

    fn name(self, number: u64) -> String {
        format!("{number:016x}.{}", self.extension())
    }

    fn extension(self) -> &'static str {
        match self {
            Self::Segment => "log",
            Self::Mirror => ebb_protocol::launch::MIRROR,
            Self::Manifest => "manifest",
            Self::Spare => "spare",
            Self::Table => "table",
            Self::Suspect => "suspect",
            Self::BadSectors => "bad",
        }
    }
}

/// The identity's format covers every file in the volume. It is raised before anything else is written, so that an
/// earlier release refuses the volume.
const FORMAT: u32 = 3;
const FIRST_STAMPED_FORMAT: u32 = 3;

#[derive(Serialize, Deserialize)]
struct Identity {
    cluster: ClusterId,
    member: MemberId,
    disk: DiskId,
}

/// What a store's stamp says. Data that was stamped, and has come without its stamp, is a copy too.
pub fn origin_of(dir: &Path, stamp: &Stamp) -> Origin {
    let read = |name, format| block::read_as::<Identity>(format, &mut File::open(dir.join(name))?);
    let was_stamped = |name| (FIRST_STAMPED_FORMAT..=FORMAT).any(|format| read(name, format).is_ok());
    match stamp.origin() {
        Origin::Unstamped if IDENTITY_FILES.into_iter().any(was_stamped) => Origin::Copy,
        origin => origin,
    }
}

/// Fails if a later release has written the volume. One that is merely damaged is for its member to deal with.
pub fn check_format(dir: &Path) -> io::Result<()> {
    let format_of = |name| {
        let bytes = fs::read(dir.join(name)).ok()?;
        let format = u32::from_le_bytes(*bytes.first_chunk()?);
        block::read_as::<()>(format, &mut &bytes[..]).ok().map(|()| format)
    };
    IDENTITY_FILES.into_iter().filter_map(format_of).find(|found| *found > FORMAT).map_or(Ok(()), |found| {
        Err(block::invalid(format!("it is in storage format {found}, and this build reads up to {FORMAT}")))
    })
}

/// Parts a folder's files from those that they were hard-linked to. Tables never change, so they stay shared.
pub fn unshare(dir: &Path) -> io::Result<()> {
    fs::read_dir(dir)?.try_for_each(|file| match file?.path() {
        fixed if Kind::Table.names(&fixed) || Kind::BadSectors.names(&fixed) => Ok(()),
        file => ebb_files::unshare(&file),
    })
}

pub struct Volume {
    dir: PathBuf,
    /// Where it was when it was opened. `dir` may be relative, and then follows it elsewhere.
    place: PathBuf,
    folder: File,
    /// Checkpoints hold the present id.
    pub first_disk_id: DiskId,
    identity: IdentityFiles,
    last_frames: Mutex<BTreeMap<u64, u64>>,
    pub trash: Trash,
    /// A new file has failed its reading, and the store has yet to hear of it.
    pub has_failed_a_reading: AtomicBool,
    /// What running jobs have written of their tables.
    pub unfinished_bytes: AtomicU64,
    /// See [`super::DiskStore::set_disk_size`]. Otherwise it is 0.
    pub size: AtomicU64,
}

impl Volume {
    pub fn open(options: &Options) -> io::Result<Self> {
        let (dir, place) = (options.dir.clone(), std::path::absolute(&options.dir)?);
        if !dir.exists() {
            fs::create_dir(&dir)?;
        }
        let mut volume = Self {
            folder: File::open(&dir)?,
            dir,
            place,
            first_disk_id: DiskId(0),
            identity: IdentityFiles::default(),
            last_frames: Mutex::default(),
            trash: Trash::default(),
            has_failed_a_reading: false.into(),
            unfinished_bytes: 0.into(),
            size: 0.into(),
        };
        let paths = identity::paths(&volume.dir);
        let read = |path, format| block::read_as::<Identity>(format, &mut File::open(path)?);
        let earlier = |path| (1..FORMAT).find_map(|format| read(path, format).ok());
        let others = || read(&paths[1], FORMAT).ok().or_else(|| paths.iter().find_map(earlier));
        let identity = match read(&paths[0], FORMAT).or_else(|error| others().ok_or(error)) {
            Ok(identity) => identity,
            Err(error) if error.kind() == io::ErrorKind::NotFound => volume.new_identity(options)?,
            Err(error) => {
                return Err(block::invalid(format!(
                    "can't read the identity file: {error}. Replace this member"
                )));
            }
        };
        if (identity.cluster, identity.member) != (options.cluster, options.member) {
            return Err(block::invalid(format!(
                "it belongs to member {} of cluster {}, not to member {} of cluster {}. Check the volume's path",
                identity.member, identity.cluster, options.member, options.cluster
            )));
        }
        // A log is begun only once the identity is durable. Until there is one, an earlier sync may have failed.
        let bytes = block::encode_as(FORMAT, &identity);
        let differs = |path| !fs::read(path).is_ok_and(|found| found == bytes);
        // The spare goes first, so that one of the two is always sound.
        for path in paths.iter().rev() {
            if earlier(path).is_some() {
                // In place, since a full disk has no block for a new file.
                let file = File::options().write(true).open(path)?;
                file.write_all_at(&bytes, 0)?;
                file.sync_all()?;
            } else if *path == paths[0] && (differs(path) || volume.list(Kind::Segment)?.is_empty()) {
                ebb_files::replace(path, &bytes)?;
                ebb_files::sync_folder_of(&volume.dir)?;
            } else if differs(path) {
                match ebb_files::replace(path, &bytes) {
                    Err(error) if is_full(&error) => {
                        tracing::warn!("the disk is too full for a spare identity")
                    }
                    outcome => outcome?,
                }
            }
        }
        (volume.first_disk_id, volume.identity) = (identity.disk, IdentityFiles::holding(bytes));
        Ok(volume)
    }

    /// For copies, in `scratch`, of the files in `original`.
    pub fn beside(original: &Path, scratch: &Path) -> io::Result<Self> {
        check_format(original)?;
        let read = |name, format| block::read_as::<Identity>(format, &mut File::open(original.join(name))?);
        let identity =
            IDENTITY_FILES.into_iter().find_map(|name| (1..=FORMAT).find_map(|it| read(name, it).ok()));
        let no_store = || {
            block::invalid("it has no sound `identity`; name a volume's `data` folder, or one in `set-aside`")
        };
        Ok(Self {
            dir: scratch.into(),
            place: scratch.into(),
            folder: File::open(scratch)?,
            first_disk_id: identity.ok_or_else(no_store)?.disk,
            identity: IdentityFiles::default(),
            last_frames: Mutex::default(),
            trash: Trash::default(),
            has_failed_a_reading: false.into(),
            unfinished_bytes: 0.into(),
            size: 0.into(),
        })
    }

    fn new_identity(&self, options: &Options) -> io::Result<Identity> {
        if !self.list(Kind::Segment)?.is_empty() || !self.list(Kind::Table)?.is_empty() {
            return Err(block::invalid("it holds data but no identity file. Replace this member"));
        }
        Ok(Identity { cluster: options.cluster, member: options.member, disk: DiskId(rand::random()) })
    }

    pub fn check_identity(&self) -> io::Result<()> {
        self.identity.check(&self.dir)
    }

    /// Whether the device still gives anything, which tells a file's damage from an outage.
    pub fn answers(&self) -> bool {
        let reads =
            |path: &PathBuf| direct::open_past_cache(path).is_ok_and(|file| direct::can_read(&file, 0));
        identity::paths(&self.dir).iter().any(reads)
    }

    /// The last frame that this process knows to be in each segment. A file that has lost its end doesn't show that.
    pub fn last_frames(&self) -> MutexGuard<'_, BTreeMap<u64, u64>> {
        self.last_frames.lock().expect("a panic ends the process")
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn path(&self, kind: Kind, number: u64) -> PathBuf {
        self.dir.join(kind.name(number))
    }

    /// It leads to the file only while the folder is in its place.
    pub fn absolute_path(&self, kind: Kind, number: u64) -> PathBuf {
        self.place.join(kind.name(number))
    }

    pub fn list(&self, kind: Kind) -> io::Result<BTreeSet<u64>> {
        let mut numbers = BTreeSet::new();
        for file in fs::read_dir(&self.dir)? {
            let name = file?.file_name();
            let parts = name.to_str().and_then(|name| name.split_once('.'));
            let stem = parts.filter(|(stem, extension)| stem.len() == 16 && *extension == kind.extension());
            numbers.extend(stem.and_then(|(stem, _)| u64::from_str_radix(stem, 16).ok()));
        }
        Ok(numbers)
    }

    pub fn sync_folder(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    pub fn free_bytes(&self) -> u64 {
        let size = self.size.load(Ordering::Relaxed);
        if size == 0 {
            return free_bytes(&self.folder);
        }
        let files = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        size.saturating_sub(files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum())
    }

    /// What was free before the running jobs began to write.
    pub fn free_with_unfinished(&self) -> u64 {
        self.unfinished_bytes.load(Ordering::Relaxed) + self.free_bytes()
    }

    /// What a mend or an upgrade may write.
    pub fn room(&self) -> u64 {
        self.free_bytes().saturating_sub(RESERVE_BYTES)
    }

    /// It is durable once the folder has been synced.
    pub fn note_suspicion(&self, table: u64) -> io::Result<()> {
        File::create(self.path(Kind::Suspect, table)).map(drop)
    }

    /// A note that stays behind only has the table checked once more.
    pub fn clear_suspicion(&self, table: u64) {
        let _ = fs::remove_file(self.path(Kind::Suspect, table));
    }

    pub fn remove(&self, path: PathBuf) {
        self.trash.add(path);
    }
}

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let started = std::thread::Builder::new().name(name.into()).spawn(work);
    started
        .unwrap_or_else(|error| stop("a thread can't start (check the limit on processes, ulimit -u)", error))
}

/// Sends a file's new pages to the device, and waits for them. A bulk writer that calls this after each
/// [`WRITE_BEHIND_BYTES`] never has more than that queued in front of a log sync.
#[allow(unsafe_code)]
pub fn write_behind(file: &File) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    super::governor::GOVERNOR.wait_for_turn();
    // Without the last flag these are background writes, and the kernel's throttle, while it holds one of
    // those back, holds back every log's writes behind it.
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub const WRITE_BEHIND_BYTES: u64 = 256 << 10;

#[cfg(test)]
ebb_pins::pin! {
    "an identity": block::encode_as(FORMAT, &Identity { cluster: ClusterId(1), member: MemberId(2), disk: DiskId(3) });
}
