//! Huge pages make a busy member's replay, writes and exit cheaper, but would multiply an empty one's memory.

use std::cell::Cell;
use std::ffi::c_int;
use std::path::Path;

use libmimalloc_sys::{mi_option_set, mi_option_t};
use procfs::ProcResult;
use procfs::process::{MMapPath, MemoryPageFlags, PageInfo, Process};

const WORTHWHILE_FROM_BYTES: u64 = 8 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `mi_option_minimal_purge_size`, in KiB, which the bindings don't name.
const LEAST_PURGE: mi_option_t = 44;
const MADV_COLLAPSE: c_int = 25;

thread_local! {
    static ALLOWED: Cell<Option<bool>> = const { Cell::new(None) };
}

/// A huge page comes whole, so a member that is short of memory does without.
pub fn adapt(data_bytes: u64, is_frugal: bool) {
    let allow = data_bytes >= WORTHWHILE_FROM_BYTES && !is_frugal;
    let before = ALLOWED.replace(Some(allow));
    if before != Some(allow) {
        let _ = rustix::thread::disable_transparent_huge_pages(!allow);
        free_only_whole_pages(allow);
    }
    if allow && before == Some(false) {
        let _ = std::thread::Builder::new().name("ebb-gather".into()).spawn(gather);
    }
}

/// A hole in a huge page is filled again with small ones.
#[allow(unsafe_code)]
fn free_only_whole_pages(is_on: bool) {
    // SAFETY: it takes no pointer. Other threads read the option as one word, and either value will do.
    unsafe { mi_option_set(LEAST_PURGE, if is_on { (HUGE_PAGE_BYTES >> 10) as _ } else { 0 }) };
}

/// Makes a huge page of each stretch of the heap that is mostly in use. The kernel would take hours to.
#[allow(unsafe_code)]
fn gather() -> ProcResult<()> {
    unsafe extern "C" {
        fn madvise(address: usize, length: usize, advice: c_int) -> c_int;
    }
    let (process, page) = (Process::myself()?, procfs::page_size() as usize);
    let mut pages = process.pagemap()?;
    let is_present =
        |it: &PageInfo| matches!(it, PageInfo::MemoryPage(it) if it.contains(MemoryPageFlags::PRESENT));
    let is_heap = |path: &MMapPath| match path {
        MMapPath::Other(name) => name == "anon:mimalloc",
        path => *path == MMapPath::Anonymous,
    };
    for (start, end) in process.maps()?.iter().filter(|it| is_heap(&it.pathname)).map(|it| it.address) {
        for number in (start as usize).div_ceil(HUGE_PAGE_BYTES)..end as usize / HUGE_PAGE_BYTES {
            let address = number * HUGE_PAGE_BYTES;
            let small = pages.get_range_info(address / page..(address + HUGE_PAGE_BYTES) / page)?;
            if 2 * small.iter().filter(|it| is_present(it)).count() > small.len() {
                // SAFETY: this advice changes no byte, whatever is mapped there by now. A kernel before 6.1 refuses it.
                unsafe { madvise(address, HUGE_PAGE_BYTES, MADV_COLLAPSE) };
            }
        }
    }
    Ok(())
}

/// Chooses the pages before the store is open, when only its files tell how much it holds.
pub fn suit_folder(folder: &Path) {
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let mut sizes = files.filter_map(|file| file.metadata().ok()).map(|file| file.len());
    let small_total =
        sizes.try_fold(0, |sum, size| Some(sum + size).filter(|sum| *sum < WORTHWHILE_FROM_BYTES));
    adapt(small_total.unwrap_or(WORTHWHILE_FROM_BYTES), false);
}
