//! Huge pages make a busy member's replay, writes and exit cheaper, but would multiply an empty one's memory.

use std::cell::Cell;
use std::path::Path;

const WORTHWHILE_FROM_BYTES: u64 = 8 << 20;

thread_local! {
    static ALLOWED: Cell<Option<bool>> = const { Cell::new(None) };
}

/// A huge page comes whole, so a member that is short of memory does without.
pub fn adapt(data_bytes: u64, is_frugal: bool) {
    let allow = data_bytes >= WORTHWHILE_FROM_BYTES && !is_frugal;
    if ALLOWED.replace(Some(allow)) != Some(allow) {
        let _ = rustix::thread::disable_transparent_huge_pages(!allow);
    }
}

/// For before the store is open, when only its files tell how much it holds.
pub fn suit_folder(folder: &Path) {
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let mut sizes = files.filter_map(|file| file.metadata().ok()).map(|file| file.len());
    let small_total =
        sizes.try_fold(0, |sum, size| Some(sum + size).filter(|sum| *sum < WORTHWHILE_FROM_BYTES));
    adapt(small_total.unwrap_or(WORTHWHILE_FROM_BYTES), false);
}
