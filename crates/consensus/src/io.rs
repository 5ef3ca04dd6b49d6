//! A node's log, high-water mark and stamp as files, written on a thread of their own so that a slow sync
//! doesn't silence the node.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use ebb_files::stamp::{Origin, Progress, Stamp};
use ebb_files::{Readers, is_full, open_private, sync_folder_of};
use ebb_protocol::Lineage;

use crate::log::HighWaterMark;
use crate::log_file::{Contents, LogFile};
use crate::{Recovered, Write, WriteId};

const FULL_DISK_RETRY: Duration = Duration::from_millis(200);

pub struct Disk {
    /// For a node that is to outlast a full disk, which otherwise ends [`Self::serve`].
    compact_after_bytes: Option<usize>,
    checkpoint_bytes: usize,
    log_path: PathBuf,
    high_water_path: PathBuf,
    high_water: Option<File>,
    log: Option<LogFile>,
    stamp: Stamp,
    readers: Readers,
    /// The stamp may be all that shows the log to be old, until the first write has recorded that.
    is_stamp_evidence: bool,
}

impl Disk {
    /// The log gets a folder of its own, which is made with the first write. The high-water mark must be where a reboot
    /// removes it.
    pub fn open(log_path: PathBuf, high_water_path: PathBuf) -> io::Result<(Self, Recovered)> {
        let Contents { file, log: bytes, tail, is_framed, first_bytes } =
            unless_missing(Contents::read(&log_path))?;
        let stamp = Stamp::read(log_path.parent().expect("the log has a folder of its own"))?;
        let high_water =
            Some(unless_missing(fs::read(&high_water_path))?).filter(|high_water| !high_water.is_empty());
        let high_water = high_water.unwrap_or_else(|| high_water_from(stamp.origin()));
        let mut found = Recovered::read(&bytes, &high_water).map_err(io::Error::other)?;
        // Every log with frames was stamped, so one without a stamp has left it behind.
        if stamp.origin() == Origin::Copy || is_framed && stamp.origin() == Origin::Unstamped {
            // The file may be a hard link to the original, so it is replaced and not written to.
            (found.is_copy, found.unproved) = (true, None);
        }
        let is_stamp_evidence = found.is_copy || found.is_damaged;
        if found.is_damaged {
            let kept = log_path.with_extension("damaged");
            tracing::warn!(?kept, "the Raft log is old or damaged; catching up from the others");
            unless_full(ebb_files::replace_unsynced(&kept, &file))?;
        }
        let log = found.unproved.as_ref().and(tail).map(|tail| unless_full(LogFile::reopen(&log_path, tail)));
        let log = log.transpose()?.flatten();
        found.unproved.take_if(|_| log.is_none());
        Ok((
            Self {
                compact_after_bytes: None,
                checkpoint_bytes: first_bytes,
                log,
                log_path,
                high_water_path,
                high_water: None,
                stamp,
                readers: Readers::default(),
                is_stamp_evidence,
            },
            found,
        ))
    }

    /// From now on it keeps room for a node that compacts after so many bytes, and waits if the disk is full all the same.
    pub fn outlast_a_full_disk(&mut self, compact_after_bytes: usize) {
        self.compact_after_bytes = Some(compact_after_bytes);
        self.set_room_aside();
    }

    fn set_room_aside(&self) {
        if let Some((log, compact_after_bytes)) = self.log.as_ref().zip(self.compact_after_bytes) {
            let _ = log.set_room_aside(&self.log_path, self.checkpoint_bytes, compact_after_bytes);
        }
    }

    /// The logs that gave way to a later lineage.
    pub fn read_set_aside(log_path: &Path) -> io::Result<Vec<Recovered>> {
        let mut logs = Vec::new();
        let folder = log_path.parent().expect("the log has a folder of its own");
        for entry in unless_missing(fs::read_dir(folder).map(Vec::from_iter))? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it.to_string_lossy().starts_with("before-")) {
                let unreadable = |error| io::Error::other(format!("{}: {error}", path.display()));
                logs.push(Recovered::read(&Contents::read(&path)?.log, &[]).map_err(unreadable)?);
            }
        }
        Ok(logs)
    }

    /// Runs until the sender is dropped.
    pub fn serve(mut self, writes: &Receiver<Write>, mut done: impl FnMut(WriteId)) -> io::Result<()> {
        let mut queue = VecDeque::new();
        while let Some(mut batch) = queue.pop_front().or_else(|| writes.recv().ok()) {
            queue.extend(writes.try_iter());
            while let Some(mut next) = queue.pop_front_if(|next| !next.replaces_log) {
                batch.bytes.append(&mut next.bytes);
                (batch.id, batch.high_water) = (next.id, next.high_water);
            }
            let mut has_warned = false;
            while let Err(error) = self.write(&batch) {
                if !(is_full(&error) && self.compact_after_bytes.is_some()) {
                    return Err(error);
                }
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::error!("the disk is full, and the Raft log waits until space is freed");
                }
                match writes.recv_timeout(FULL_DISK_RETRY) {
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                    next => queue.extend(next),
                }
            }
            self.log.as_mut().filter(|_| !batch.replaces_log).map(LogFile::sync).transpose()?;
            self.set_high_water(&batch.high_water)?;
            self.set_stamp(&batch.high_water)?;
            done(batch.id);
        }
        Ok(())
    }

    /// After a failure the call can be repeated.
    fn write(&mut self, batch: &Write) -> io::Result<()> {
        batch.begins.map(|lineage| self.set_aside(lineage)).transpose()?;
        if !batch.replaces_log {
            return self.log.as_mut().expect("a log that isn't open is replaced first").append(&batch.bytes);
        }
        self.clear_stamp()?;
        self.log = Some(LogFile::replace(&self.log_path, &batch.bytes)?);
        self.checkpoint_bytes = batch.bytes.len();
        // At once, while the room that the old file had is still free.
        self.set_room_aside();
        Ok(())
    }

    /// Gives the log a second name, which takes no room, before it is replaced.
    fn set_aside(&self, successor: Lineage) -> io::Result<()> {
        let kept = self.log_path.with_extension(format!("before-{successor:016x}"));
        tracing::warn!(?kept, "the quorum was restarted by force, so this node's log is set aside");
        match fs::hard_link(&self.log_path, &kept) {
            // A crash came between this and the replacement.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            linked => unless_missing(linked),
        }?;
        sync_folder_of(&kept)
    }

    /// A new file won't have the record that the stamp names. A first one must not be found without a stamp.
    fn clear_stamp(&mut self) -> io::Result<()> {
        if self.is_stamp_evidence {
            return Ok(());
        }
        let folder = self.log_path.parent().expect("the log is in a folder");
        fs::create_dir(folder).or_else(|error| if folder.is_dir() { Ok(()) } else { Err(error) })?;
        self.stamp.advance(Progress::default())?;
        self.stamp.sync()
    }

    /// A stamp that lags only exposes less, so a disk that is too full for it is no error.
    fn set_stamp(&mut self, high_water: &[u8]) -> io::Result<()> {
        let checksum = HighWaterMark::decode(high_water).expect("every write has a mark").checksum;
        let advanced = self.stamp.advance(Progress { history: checksum, count: 0 });
        if std::mem::take(&mut self.is_stamp_evidence) {
            advanced.and_then(|()| self.stamp.sync())
        } else {
            let log = (self.log.as_ref().expect("it was just written").file(), &*self.log_path);
            let _ = self.readers.outdate_copies(log, || advanced.and_then(|()| self.stamp.sync()));
            Ok(())
        }
    }

    /// A missing high-water mark only costs time at the next start. A stale one could pass an old disk as current. The file
    /// stays open, so that a shortage of descriptors doesn't cost the mark.
    fn set_high_water(&mut self, high_water: &[u8]) -> io::Result<()> {
        let file = self.high_water.take().map_or_else(|| open_private(&self.high_water_path), Ok);
        self.high_water = file.and_then(|file| file.write_all_at(high_water, 0).map(|()| file)).ok();
        if self.high_water.is_some() {
            Ok(())
        } else {
            unless_missing(fs::remove_file(&self.high_water_path))
        }
    }
}

/// A stamp's history is the checksum of a record that was synced. So it exposes an older log, but vouches for none.
fn high_water_from(origin: Origin) -> Vec<u8> {
    match origin {
        Origin::Original(Progress { history: checksum @ 1.., .. }) => {
            HighWaterMark { checksum, is_in_doubt: true }.encode()
        }
        _ => Vec::new(),
    }
}

fn unless_full<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if is_full(&error) { Ok(None) } else { Err(error) })
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::mpsc;

    use ebb_files::log::{HEADER_BYTES, Salt, Scan};

    use super::*;
    use crate::log::{Checkpoint, Record, checksum_of, encode_block};
    use crate::{Integrity, Membership};

    /// Has these terms' records share one sync, and returns the file without its spare room.
    fn sync(folder: &Path, terms: Range<u64>) -> Vec<u8> {
        let (writes, unwritten) = mpsc::channel();
        for term in terms {
            let checkpoint = Checkpoint { membership: Membership::sole(1), ..Checkpoint::default() };
            let mut record = Record { checkpoint: (term == 0).then_some(checkpoint), ..Record::default() };
            record.promises.term = term;
            let bytes = encode_block(&record);
            let high_water = HighWaterMark { checksum: checksum_of(&bytes), is_in_doubt: false }.encode();
            writes
                .send(Write { id: term, replaces_log: term == 0, begins: None, bytes, high_water })
                .unwrap();
        }
        drop(writes);
        Disk::open(folder.join("log"), folder.join("mark")).unwrap().0.serve(&unwritten, drop).unwrap();
        let log = fs::read(folder.join("log")).unwrap();
        log[..=log.iter().rposition(|byte| *byte != 0).unwrap()].to_vec()
    }

    #[test]
    fn after_a_reboot_the_stamp_exposes_a_log_that_was_copied_or_put_back() {
        let scratch = tempfile::tempdir().unwrap();
        let [folder, copy] = ["a", "b"].map(|name| scratch.path().join(name));
        let open = |folder: &Path| {
            let (_, found) = Disk::open(folder.join("log"), folder.join("no mark")).unwrap();
            (found.integrity, found.is_copy)
        };
        sync(&folder, 0..2);
        assert!(
            std::process::Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success()
        );
        sync(&folder, 2..3);
        assert_eq!([open(&folder), open(&copy)], [false, true].map(|it| (Integrity::Unconfirmed, it)));
        fs::copy(copy.join("log"), folder.join("log")).unwrap();
        assert_eq!(open(&folder), (Integrity::Lost, false));
        fs::copy(copy.join("log"), scratch.path().join("log")).unwrap();
        assert_eq!(open(scratch.path()), (Integrity::Unconfirmed, true));
    }

    #[test]
    fn a_hole_in_a_batch_is_a_torn_write_until_its_sync_has_finished() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        sync(folder.path(), 0..1);
        let after = [sync(folder.path(), 1..4), vec![0; 100]].concat();
        let trailer = after.windows(8).rposition(|bytes| bytes == b"\xebBL\x02\0\0\0\0").unwrap();
        let mut during = after.clone();
        during[trailer..][..HEADER_BYTES].fill(0);
        let files = [during, after];
        for at in Scan::of(Salt(0), &files[1]).frames.pop().unwrap().bytes {
            let integrity = |mut file: Vec<u8>| {
                file[at] ^= 3;
                fs::write(&path, file).unwrap();
                Recovered::read(&Contents::read(&path).unwrap().log, &[]).unwrap().integrity
            };
            assert_eq!(files.clone().map(integrity), [Integrity::Unconfirmed, Integrity::Lost], "{at}");
        }
    }
}
