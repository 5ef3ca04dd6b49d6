//! Has the allocator trade speed for memory while a member is near its budget.

use std::time::Duration;

use ebb_protocol::Time;
use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

use crate::huge_pages;

/// A member with less data doesn't spend time on looking at its memory.
const NOTABLE_DATA_BYTES: u64 = 8 << 20;
/// A member may use 256 MiB beside its cache. From this much, it gives freed memory back at once.
const FRUGAL_FROM_BYTES: u64 = 160 << 20;
const FRUGAL_FOR: Duration = Duration::from_secs(30);
/// `mi_option_purge_delay`, which the bindings don't name, and its default. At full load, a second's worth of
/// freed memory is over 100 MiB.
const PURGE_DELAY: mi_option_t = 15;
const USUAL_PURGE_MILLISECONDS: u16 = 1000;

pub struct Allocator {
    cache_bytes: u64,
    frugal_until: Option<Time>,
}

impl Allocator {
    pub fn new(cache_bytes: u64) -> Self {
        Self { cache_bytes, frugal_until: None }
    }

    pub fn adapt(&mut self, now: Time, data_bytes: u64, is_overloaded: bool) {
        let has_data = data_bytes >= NOTABLE_DATA_BYTES;
        if is_overloaded || has_data && resident_bytes() >= Some(self.cache_bytes + FRUGAL_FROM_BYTES) {
            huge_pages::adapt(data_bytes, true);
            if self.frugal_until.replace(now + FRUGAL_FOR).is_none() {
                set_purge_delay(0);
            }
        } else if self.frugal_until.take_if(|until| now >= *until).is_some() {
            set_purge_delay(USUAL_PURGE_MILLISECONDS);
        }
        huge_pages::adapt(data_bytes, self.frugal_until.is_some());
    }
}

/// The process's resident memory, without the pages of files, the program's own among them.
fn resident_bytes() -> Option<u64> {
    let pages = procfs::process::Process::myself().and_then(|process| process.statm()).ok()?;
    Some(pages.resident.saturating_sub(pages.shared) * procfs::page_size())
}

#[allow(unsafe_code)]
fn set_purge_delay(milliseconds: u16) {
    // SAFETY: neither call takes a pointer. Other threads read the option as one word, and either value will do.
    unsafe {
        mi_collect(true);
        mi_option_set(PURGE_DELAY, milliseconds.into());
    }
}
