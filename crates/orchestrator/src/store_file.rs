//! The store's file, written past the kernel's cache.
//!
//! On a crowded disk the kernel throttles a sync of cached pages, and each page that is apart from the others waits
//! its own turn. A transaction on thousands of pods has hundreds. Direct writes aren't throttled.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Bound,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{Mutex, MutexGuard},
};

use redb::{BackendError, StorageBackend, backends::FileBackend};
use rustix::fs::OFlags;

use crate::store_header::SpareHeaders;

const PAGE: usize = 4096;
/// A direct write waits for the device, so several threads share a transaction's.
const MOST_WRITERS: usize = 16;

/// By offset.
type Pages = BTreeMap<u64, Vec<u8>>;

#[derive(Debug)]
pub struct StoreFile {
    cached: FileBackend,
    /// `None` where the file system has no direct I/O.
    direct: Option<File>,
    unwritten: Mutex<Pages>,
    spare_headers: Mutex<SpareHeaders>,
}

impl StoreFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        // After a failed sync, the cache could show a transaction that the device lacks.
        ebb_files::read_from_device(&file)?;
        Ok(Self {
            cached: FileBackend::new(file),
            direct: File::options().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path).ok(),
            unwritten: Mutex::default(),
            spare_headers: SpareHeaders::open(path)?.into(),
        })
    }

    fn unwritten(&self) -> MutexGuard<'_, Pages> {
        self.unwritten.lock().expect("a panic ends the process")
    }

    /// The file, with every write so far in it.
    fn current(&self) -> Result<&FileBackend, BackendError> {
        let mut unwritten = self.unwritten();
        let pages = Vec::from_iter(std::mem::take(&mut *unwritten));
        let runs = Vec::from_iter(pages.chunk_by(|(before, _), (offset, _)| before + PAGE as u64 == *offset));
        std::thread::scope(|scope| {
            let start = |share| {
                let write = move || self.write_runs(share);
                std::thread::Builder::new().spawn_scoped(scope, write).map_err(|_| write())
            };
            let writers = Vec::from_iter(runs.chunks(runs.len().div_ceil(MOST_WRITERS).max(1)).map(start));
            writers.into_iter().try_for_each(|writer| match writer {
                Ok(thread) => thread.join().expect("a panic ends the process"),
                Err(written_here) => written_here,
            })
        })?;
        Ok(&self.cached)
    }

    fn write_runs(&self, runs: &[&[(u64, Vec<u8>)]]) -> Result<(), BackendError> {
        for run in runs {
            let mut buffer = vec![0; (run.len() + 1) * PAGE];
            let start = buffer.as_ptr().align_offset(PAGE);
            let bytes = &mut buffer[start..][..run.len() * PAGE];
            bytes.chunks_mut(PAGE).zip(*run).for_each(|(place, (_, page))| place.copy_from_slice(page));
            match self.direct.as_ref().map(|file| file.write_all_at(bytes, run[0].0)) {
                Some(Ok(())) => {}
                // The other kind means that this device wants larger blocks.
                Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => return Err(error.into()),
                _ => self.cached.write(run[0].0, bytes)?,
            }
        }
        Ok(())
    }
}

impl StorageBackend for StoreFile {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if !(offset.is_multiple_of(PAGE as u64) && data.len().is_multiple_of(PAGE)) {
            return self.current()?.write(offset, data);
        }
        self.unwritten().extend((offset..).step_by(PAGE).zip(data.chunks(PAGE).map(Vec::from)));
        Ok(())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.current()?.read(offset, out)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.current()?.len()
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.current()?.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let file = self.current()?;
        let save = || self.spare_headers.lock().expect("a panic ends the process").save();
        // Side by side, so that a commit waits for the device only once.
        std::thread::scope(|scope| {
            let saving = std::thread::Builder::new().spawn_scoped(scope, save);
            file.sync_data()?;
            Ok(saving.map_or_else(|_| save(), |thread| thread.join().expect("a panic ends the process"))?)
        })
    }

    fn close(&self) -> Result<(), BackendError> {
        self.current().map(drop).and(self.cached.close())
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        match (start, end) {
            (Bound::Unbounded | Bound::Included(0), Bound::Unbounded) => {
                let is_locked = self.cached.try_lock_range(start, end)?;
                // The store may have been replaced since the spares were written.
                if is_locked {
                    self.spare_headers.lock().expect("a panic ends the process").save()?;
                }
                Ok(is_locked)
            }
            _ => Err(BackendError::Unsupported),
        }
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.cached.unlock_range(start, end)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn overlapping_writes_of_any_alignment_take_effect_in_order() {
        for has_direct_io in [true, false] {
            let folder = tempfile::tempdir().unwrap();
            let scratch = tempfile::NamedTempFile::new_in(&folder).unwrap();
            let mut file = StoreFile::open(scratch.path()).unwrap();
            file.direct.take_if(|_| !has_direct_io);
            let (mut random, mut model) = (StdRng::seed_from_u64(1), vec![0; 256 * PAGE]);
            file.set_len(model.len() as u64).unwrap();
            for step in 1..=1000 {
                let unit = if random.random_ratio(1, 80) { 100 } else { PAGE };
                let (start, length) = (unit * random.random_range(0..252), unit * random.random_range(1..4));
                if random.random_ratio(1, 80) {
                    let mut found = vec![0; length];
                    file.read(start as u64, &mut found).unwrap();
                    assert!(found == model[start..][..length], "step {step}");
                }
                model[start..][..length].fill(step as u8);
                file.write(start as u64, &model[start..][..length]).unwrap();
            }
            file.sync_data().unwrap();
            assert!(std::fs::read(scratch.path()).unwrap() == model);
        }
    }

    #[test]
    fn a_store_that_is_open_cannot_be_opened_again() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = tempfile::NamedTempFile::new_in(&folder).unwrap();
        let open = || redb::Database::builder().create_with_backend(StoreFile::open(scratch.path()).unwrap());
        let first = open().unwrap();
        assert!(open().is_err());
        drop(first);
        open().unwrap();
    }
}
