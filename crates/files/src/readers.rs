//! Tells a log's writer that the log may have been copied, so that it can outdate the copy before it reports another sync.
//!
//! Old bytes that are written back into a file leave no trace in it. Only a synced [stamp](crate::stamp) can expose them,
//! and that costs several times what a sync of the log does. But no copy is made without opening the file.
//!
//! Linux grants a user few inotify instances, so a process shares one with all that it starts, and nobody reads its
//! events. A watch ends at its first event instead. Asking for the watch again then gives another number.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

/// Names the descriptor that a process has inherited.
const VARIABLE: &str = "EBB_INOTIFY_FD";
const F_SETSIG: libc::c_int = 10;

#[derive(Default)]
pub struct Readers {
    /// A watch since whose start nobody else has had the file open. Earlier copies are outdated.
    quiet_watch: Option<i32>,
}

impl Readers {
    /// Call this after the log's fsync, and before acknowledging it. It calls `outdate` if the file may have been read
    /// since `outdate` last succeeded, which is every time where the kernel can't tell. Any descriptor but `log` counts
    /// as a reader's.
    pub fn outdate_copies(
        &mut self,
        (log, path): (&File, &Path),
        outdate: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        // The writer's own close ends the watch too, which would otherwise outlive its process.
        let events = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE | WatchFlags::ONESHOT;
        let watch = instance().and_then(|instance| Ok(inotify::add_watch(instance, path, events)?));
        if watch.as_ref().is_ok_and(|watch| Some(*watch) == self.quiet_watch) {
            return Ok(());
        }
        self.quiet_watch = None;
        let quiet_watch = watch.and_then(|watch| Ok((!is_open_elsewhere(log)?).then_some(watch)));
        outdate()?;
        self.quiet_watch = quiet_watch.map_err(|error| {
            io::Error::other(format!(
                "syncs are slower, since the kernel can't show the log's readers: {error}"
            ))
        })?;
        Ok(())
    }

    /// Lets the process use this one's instance. Returns the descriptor that it must inherit for that.
    pub fn share_instance_with(command: &mut Command) -> Option<RawFd> {
        let number = instance().ok()?.as_raw_fd();
        command.env(VARIABLE, number.to_string());
        Some(number)
    }
}

fn instance() -> io::Result<&'static OwnedFd> {
    static INSTANCE: Mutex<Option<&OwnedFd>> = Mutex::new(None);
    let mut known = INSTANCE.lock().expect("nothing panics with the lock");
    if let Some(instance) = *known {
        return Ok(instance);
    }
    let instance = inherited().map_or_else(|| inotify::init(CreateFlags::empty()), Ok)?;
    Ok(known.insert(Box::leak(Box::new(instance))))
}

/// Another program may have passed the variable on without the descriptor.
#[expect(unsafe_code, reason = "an inherited descriptor is known only by its number")]
fn inherited() -> Option<OwnedFd> {
    let number = std::env::var(VARIABLE).ok()?.parse().ok()?;
    let is_inotify =
        fs::read_link(format!("/proc/self/fd/{number}")).ok()? == Path::new("anon_inode:inotify");
    // SAFETY: it is open, and nothing else in this program has an instance, so nothing else owns it.
    is_inotify.then(|| unsafe { OwnedFd::from_raw_fd(number) })
}

/// The kernel grants a lease only to a file's one user, and counts a mapping as another. The lease is given back at once,
/// since it would hold up whoever opens the file.
#[expect(unsafe_code, reason = "neither std nor rustix has leases")]
fn is_open_elsewhere(file: &File) -> io::Result<bool> {
    // SAFETY: these calls take no pointers, and `file` keeps the descriptor open.
    let control =
        |command, argument: libc::c_int| match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        };
    // An open meanwhile sends a signal, and the usual one would end the process.
    control(F_SETSIG, libc::SIGURG)?;
    match control(libc::F_SETLEASE, libc::F_WRLCK) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(true),
        granted => granted.and_then(|()| control(libc::F_SETLEASE, libc::F_UNLCK)).map(|()| false),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const ONCE: [bool; 3] = [true, false, false];

    /// Whether each of the next three syncs outdates copies.
    fn next_three(readers: &mut Readers, log: (&File, &Path)) -> [bool; 3] {
        [false; 3].map(|mut was_called| {
            let _ = readers.outdate_copies(log, || {
                was_called = true;
                Ok(())
            });
            was_called
        })
    }

    #[test]
    fn copies_are_outdated_only_while_there_may_be_new_ones() {
        let (folder, readers) = (tempfile::tempdir().unwrap(), &mut Readers::default());
        let [path, next] = ["log", "next"].map(|name| folder.path().join(name));
        let mut log = (&File::create(&path).unwrap(), &*path);
        assert_eq!(next_three(readers, (log.0, &next)), [true; 3], "no watch");
        assert_eq!(next_three(readers, log), ONCE);
        log.0.write_all(b"frame").unwrap();
        assert_eq!(next_three(readers, log), [false; 3]);
        fs::copy(&path, &next).unwrap();
        assert!(readers.outdate_copies(log, || Err(io::ErrorKind::StorageFull.into())).is_err());
        assert!(next_three(readers, log)[0]);
        let _reader = File::open(&path).unwrap();
        fs::read(&path).unwrap();
        assert_eq!(next_three(readers, log), [true; 3], "it could be mapped");
        assert_eq!(next_three(&mut Readers::default(), log), [true; 3], "even from before the watch");
        fs::remove_file(&path).unwrap();
        assert_eq!(next_three(readers, (&File::create(&path).unwrap(), &path)), ONCE);
    }

    #[test]
    fn logs_outnumber_the_instances_of_a_user_and_readers_the_room_for_events() {
        let folder = tempfile::tempdir().unwrap();
        let mut logs = Vec::from_iter((0..300).map(|number| {
            let path = folder.path().join(number.to_string());
            let (file, mut readers) = (File::create(&path).unwrap(), Readers::default());
            assert_eq!(next_three(&mut readers, (&file, &path)), ONCE);
            (file, path, readers)
        }));
        for _ in 0..60 {
            for (file, path, readers) in &mut logs[1..] {
                fs::read(&path).unwrap();
                assert!(next_three(readers, (file, path))[0]);
            }
        }
        let (file, path, readers) = &mut logs[0];
        assert_eq!(next_three(readers, (file, path)), [false; 3]);
    }
}
