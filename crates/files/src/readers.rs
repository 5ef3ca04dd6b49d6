//! Tells a log's writer that the log may have been copied, so that it can outdate the copy before it reports another sync.
//!
//! Old bytes that are written back into a file leave no trace in it. Only a synced [stamp](crate::stamp) can expose them,
//! and that costs several times what a sync of the log does. But no copy is made without opening the file.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

#[derive(Default)]
pub struct Readers {
    inotify: Option<OwnedFd>,
    watched: Option<(PathBuf, i32)>,
    /// The last event was not a close.
    is_open: bool,
    may_be_copied: bool,
}

impl Readers {
    /// For between a sync of `log` and the news of it. Calls `outdate` if the file may have been read since that last
    /// succeeded, which is every time where the kernel grants no watch.
    pub fn outdate_copies(&mut self, log: &Path, outdate: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let looked = self.look(log);
        self.may_be_copied |= self.is_open || looked.is_err();
        if self.may_be_copied {
            outdate()?;
            self.may_be_copied = false;
        }
        looked.map_err(|error| {
            io::Error::other(format!(
                "syncs are slower without a watch (raise fs.inotify.max_user_instances): {error}"
            ))
        })
    }

    /// Another file is about to take the log's name.
    pub fn forget_file(&mut self) {
        if let Some((inotify, (_, watch))) = self.inotify.as_ref().zip(self.watched.take()) {
            // The watch of a deleted file has gone already.
            let _ = inotify::remove_watch(inotify, watch);
        }
    }

    fn look(&mut self, log: &Path) -> io::Result<()> {
        if self.watched.as_ref().is_some_and(|(path, _)| path != log) {
            self.forget_file();
        }
        let inotify = match &mut self.inotify {
            Some(inotify) => &*inotify,
            none => none.insert(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?),
        };
        let Some((_, watch)) = self.watched else {
            let watch =
                inotify::add_watch(inotify, log, WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE)?;
            (self.watched, self.is_open, self.may_be_copied) = (Some((log.into(), watch)), false, true);
            return Ok(());
        };
        let mut buffer = [MaybeUninit::uninit(); 512];
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        loop {
            let event = match events.next() {
                Err(Errno::AGAIN) => return Ok(()),
                event => event?,
            };
            self.may_be_copied |= event.wd() == watch || event.events().contains(ReadFlags::QUEUE_OVERFLOW);
            if event.wd() == watch {
                self.is_open = event.events().intersects(ReadFlags::OPEN | ReadFlags::ACCESS);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;

    use super::*;

    /// Whether each of the next three syncs outdates copies.
    fn next_three(readers: &mut Readers, log: &Path) -> [bool; 3] {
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
        const ONCE: [bool; 3] = [true, false, false];
        let (folder, readers) = (tempfile::tempdir().unwrap(), &mut Readers::default());
        let [log, next] = ["log", "next"].map(|name| folder.path().join(name));
        assert_eq!(next_three(readers, &log), [true; 3], "no watch");
        let mut writer = File::create(&log).unwrap();
        assert_eq!(next_three(readers, &log), ONCE);
        writer.write_all(b"frame").unwrap();
        assert_eq!(next_three(readers, &log), [false; 3]);
        fs::copy(&log, &next).unwrap();
        assert!(readers.outdate_copies(&log, || Err(io::ErrorKind::StorageFull.into())).is_err());
        assert!(next_three(readers, &log)[0]);
        let _reader = File::open(&log).unwrap();
        assert_eq!(next_three(readers, &log), [true; 3], "it could be mapped");
        assert_eq!(next_three(readers, &next), ONCE);
    }
}
