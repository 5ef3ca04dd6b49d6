//! A member's hold on its volume: it syncs what it finds there, finds out whether that is a copy, keeps the [`Stamp`]
//! in step with the log, and stops if another folder takes the volume's place, as when a disk is mounted over it.

mod synced;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
use ebb_files::Readers;
use ebb_files::stamp::{Origin, Progress, Stamp};
use ebb_protocol::launch::{DATA, MIRROR};
use ebb_storage::{DISK_FAILURE_EXIT_CODE, DiskStore, Stamper};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing::{error, warn};

use self::synced::SyncedTables;

/// A mount is noticed at once, and a rename within this time.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// With the wait for the next look, a stamp lags by a second at most.
const STAMP_EVERY: Duration = Duration::from_millis(950);
/// A stamp that has rested this long changes before the next write is acknowledged, for backups that are made from a
/// snapshot, which [`Readers`] can't see. A busy member's never rests so long.
const QUIET: Duration = Duration::from_millis(1500);

struct TimedStamp {
    stamp: Stamp,
    advanced: Instant,
}

impl TimedStamp {
    fn advance(&mut self, progress: Progress) -> io::Result<Progress> {
        self.advanced = Instant::now();
        self.stamp.advance(progress).map(|()| progress)
    }
}

pub struct Volume {
    _lock: File,
    /// Where it is expected.
    pub data: PathBuf,
    opened: File,
    high_water_dir: PathBuf,
    stamp: Mutex<TimedStamp>,
    pub origin: Origin,
    /// The thread that syncs the files that were found. It runs while the log is read.
    syncing: Option<JoinHandle<io::Result<()>>>,
}

impl Volume {
    /// Locks the volume, and makes it the working directory. Files are opened from there, so none is on a disk that is
    /// mounted over it.
    pub fn lock(path: &Path, high_water_dir: &Path) -> anyhow::Result<Volume> {
        let lock = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        lock.lock().context("cannot lock the volume")?;
        Self::read(lock, path, high_water_dir)
            .with_context(|| format!("cannot open the data in {}", path.display()))
    }

    fn read(lock: File, path: &Path, high_water_dir: &Path) -> io::Result<Volume> {
        rustix::process::fchdir(&lock)?;
        let data = Path::new(DATA);
        if !data.try_exists()? {
            fs::create_dir(data)?;
        }
        let (opened, mut stamp) = (File::open(data)?, Stamp::read(data)?);
        let origin = ebb_storage::origin_of(data, &stamp);
        match origin {
            // The stamp comes before the data that expects one.
            Origin::Unstamped => stamp.advance(Progress::default())?,
            Origin::Original(_) => {}
            Origin::Copy => [Path::new("."), data].into_iter().try_for_each(ebb_storage::unshare)?,
        }
        let stamp = Mutex::new(TimedStamp { stamp, advanced: Instant::now() });
        let synced = SyncedTables::read(high_water_dir, &opened.metadata()?);
        let sync = move || sync_found(synced.filter(|_| matches!(origin, Origin::Original(_))));
        let syncing = Some(std::thread::Builder::new().name("ebb-sync".into()).spawn(sync)?);
        Ok(Volume {
            _lock: lock,
            data: path.join(DATA),
            opened,
            high_water_dir: high_water_dir.into(),
            stamp,
            origin,
            syncing,
        })
    }

    /// Goes on for as long as the process lives. The store is open, so a copy has its new disk id. The member and its
    /// coordinator may say nothing before this returns.
    pub fn keep(mut self, store: &DiskStore) -> io::Result<()> {
        self.syncing.take().map_or(Ok(()), |thread| thread.join().expect("syncing doesn't panic"))?;
        let progress = store.progress();
        let mounts = File::open("/proc/self/mountinfo")?;
        self.stop_if_replaced();
        // Only a new disk id must be synced before the member answers, or its next start would take yet another.
        if self.origin.is_copy_at(progress()) {
            // A damaged log takes back tables that it had never named.
            sync_found(None)?;
            self.note(&progress)?;
        }
        let volume = Arc::new(self);
        store.set_stamper(LogStamper {
            volume: volume.clone(),
            progress: store.progress(),
            has_warned: false.into(),
        });
        std::thread::Builder::new()
            .name("ebb-volume".into())
            .spawn(move || volume.watch(&mounts, progress))
            .map(drop)
    }

    fn watch(&self, mounts: &File, progress: impl Fn() -> Progress) {
        let (mut stamped, mut due, has_warned) = (None, Instant::now(), false.into());
        loop {
            let _ = poll(&mut [PollFd::new(mounts, PollFlags::PRI)], Some(&LOOK_EVERY));
            self.stop_if_replaced();
            if stamped != Some(progress()) && Instant::now() >= due {
                due = Instant::now() + STAMP_EVERY;
                self.warn_once(self.note(&progress).map(|noted| stamped = Some(noted)), &has_warned);
                // Without it, the next start only takes longer.
                let _ = self
                    .opened
                    .metadata()
                    .and_then(|folder| SyncedTables::of(&folder).write(&self.high_water_dir));
            }
        }
    }

    /// A full disk may refuse a rename, and must still take the deletions that make room.
    fn warn_once(&self, outcome: io::Result<()>, has_warned: &AtomicBool) {
        if let (false, Err(error)) = (has_warned.swap(outcome.is_err(), Ordering::Relaxed), outcome) {
            warn!("cannot keep the stamp of {}: {error}", self.data.display());
        }
    }

    fn stamp(&self) -> MutexGuard<'_, TimedStamp> {
        self.stamp.lock().expect("advancing a stamp doesn't panic")
    }

    fn note(&self, progress: impl Fn() -> Progress) -> io::Result<Progress> {
        let noted = self.stamp().advance(progress())?;
        self.opened.sync_all().map(|()| noted)
    }

    fn stop_if_replaced(&self) {
        let is_replaced = match (fs::metadata(&self.data), self.opened.metadata()) {
            (Ok(now), Ok(own)) => (now.dev(), now.ino()) != (own.dev(), own.ino()),
            (now, _) => now.is_err_and(|error| error.kind() == ErrorKind::NotFound),
        };
        if is_replaced {
            error!("stopping, because {} was removed, replaced or mounted over", self.data.display());
            std::process::exit(DISK_FAILURE_EXIT_CODE);
        }
    }
}

/// Syncs the files in the working directory. A mirror is synced if it is used.
fn sync_found(synced: Option<SyncedTables>) -> io::Result<()> {
    let data = Path::new(".").join(DATA);
    ebb_files::sync_found(Path::new("."), |file| {
        file.extension() == Some(MIRROR.as_ref())
            || file.parent() == Some(&data) && synced.as_ref().is_some_and(|it| it.has(file))
    })
}

/// Outdates every copy of the log that lacks its latest sync.
struct LogStamper<P> {
    volume: Arc<Volume>,
    progress: P,
    has_warned: AtomicBool,
}

impl<P: Fn() -> Progress + Send + Sync> Stamper for LogStamper<P> {
    /// A copy that listed the folder earlier lacks the segment, and has the stamp's old name. If the stamp can't change
    /// now, the segment's first sync sees to that.
    fn segment_named(&self, readers: &mut Readers, segment: (&File, &Path)) {
        let _ = readers.outdate_copies(segment, || {
            let before = self.volume.stamp().stamp.origin();
            let has_changed = Origin::Original(self.volume.note(&self.progress)?) != before;
            if has_changed { Ok(()) } else { Err(ErrorKind::AlreadyExists.into()) }
        });
    }

    fn segment_synced(&self, readers: &mut Readers, segment: (&File, &Path)) {
        let outcome = readers.outdate_copies(segment, || self.volume.note(&self.progress).map(drop));
        self.volume.warn_once(outcome, &self.has_warned);
        // Whoever holds the lock is advancing it. The other thread syncs it, and reports a failure.
        if let Ok(mut stamp) = self.volume.stamp.try_lock()
            && stamp.advanced.elapsed() >= QUIET
        {
            let _ = stamp.advance((self.progress)());
        }
    }
}
