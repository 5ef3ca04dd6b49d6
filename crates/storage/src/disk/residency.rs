//! Tells which of a file's pages the kernel has, and lets it be read from end to end without pushing others out.
#![allow(unsafe_code)]

use std::fs::File;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// A mapping of a whole file that is never read. It serves only to ask the kernel about pages.
pub struct Mapping {
    address: usize,
    bytes: usize,
}

fn page_bytes() -> u64 {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as u64 }
}

impl Mapping {
    pub fn of(file: &File, bytes: u64) -> Option<Self> {
        let (anywhere, bytes) = (std::ptr::null_mut(), bytes as usize);
        // SAFETY: the kernel chooses a place that nothing else uses.
        let start =
            unsafe { libc::mmap(anywhere, bytes, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        (start != libc::MAP_FAILED).then(|| Self { address: start as usize, bytes })
    }

    /// For each page with any of these bytes, a number that is odd if it is cached.
    pub fn pages(&self, bytes: Range<u64>) -> Option<Vec<u8>> {
        let start = bytes.start - bytes.start % page_bytes();
        let length = bytes.end.checked_sub(start).filter(|_| bytes.end <= self.bytes as u64)?;
        let (address, mut pages) =
            (self.address + start as usize, vec![0; length.div_ceil(page_bytes()) as usize]);
        // SAFETY: the range is mapped, and `pages` has a byte for each of its pages.
        (unsafe { libc::mincore(address as _, length as usize, pages.as_mut_ptr()) } == 0).then_some(pages)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: it was mapped just so, and nothing points into it.
        unsafe { libc::munmap(self.address as _, self.bytes) };
    }
}

/// Which of a file's pages were cached before it was read.
pub struct Residency<'a> {
    file: &'a File,
    page_bytes: u64,
    /// The lowest bit is set for a cached page. Empty if the kernel wouldn't say.
    pages: Vec<u8>,
    restored_pages: usize,
}

impl<'a> Residency<'a> {
    pub fn of(file: &'a File, bytes: u64) -> Self {
        let pages = Mapping::of(file, bytes).and_then(|mapping| mapping.pages(0..bytes)).unwrap_or_default();
        Self { file, page_bytes: page_bytes(), pages, restored_pages: 0 }
    }

    /// Drops the pages before `offset` that only the reading brought in.
    pub fn restore_up_to(&mut self, offset: u64) {
        let end = (offset.div_ceil(self.page_bytes) as usize).clamp(self.restored_pages, self.pages.len());
        for run in self.pages[self.restored_pages..end].chunk_by(|first, second| first & 1 == second & 1) {
            if run[0] & 1 == 0 {
                let (start, length) = (self.restored_pages as u64, run.len() as u64);
                let length = NonZeroU64::new(length * self.page_bytes);
                let _ = rustix::fs::fadvise(
                    self.file,
                    start * self.page_bytes,
                    length,
                    rustix::fs::Advice::DontNeed,
                );
            }
            self.restored_pages += run.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    use rustix::fs::{Advice, fadvise};

    use super::*;

    #[test]
    fn what_was_cached_before_a_reading_is_cached_after_it_and_little_else() {
        const BYTES: usize = 16 << 20;
        // The build folder is on a real disk. The pages of a file in memory can't be dropped.
        let mut file = tempfile::tempfile_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        file.write_all(&vec![1; BYTES]).unwrap();
        file.sync_all().unwrap();
        fadvise(&file, BYTES as u64 / 4, None, Advice::DontNeed).unwrap();
        let cached = || Residency::of(&file, BYTES as u64).pages.iter().filter(|page| *page & 1 == 1).count();
        let (before, mut residency) = (cached(), Residency::of(&file, BYTES as u64));
        file.read_exact_at(&mut vec![0; BYTES], 0).unwrap();
        residency.restore_up_to(BYTES as u64 / 2);
        residency.restore_up_to(BYTES as u64);
        assert!((before..=before * 3 / 2).contains(&cached()), "{} pages, and {before} before", cached());
    }
}
