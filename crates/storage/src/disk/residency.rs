//! Lets a file be read from end to end without pushing other pages out of the kernel's cache.
#![allow(unsafe_code)]

use std::fs::File;
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;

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
        // SAFETY: the mapping is never read, and is gone on return. `pages` has a byte for each of its pages.
        let (page_bytes, pages) = unsafe {
            let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as u64;
            let (length, mut pages) = (bytes as usize, vec![0; bytes.div_ceil(page_bytes) as usize]);
            let start = libc::mmap(
                std::ptr::null_mut(),
                length,
                libc::PROT_READ,
                libc::MAP_SHARED,
                file.as_raw_fd(),
                0,
            );
            if start == libc::MAP_FAILED || libc::mincore(start, length, pages.as_mut_ptr()) != 0 {
                pages.clear();
            }
            if start != libc::MAP_FAILED {
                libc::munmap(start, length);
            }
            (page_bytes, pages)
        };
        Self { file, page_bytes, pages, restored_pages: 0 }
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
