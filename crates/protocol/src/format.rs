//! Which formats this process may read, and which it must write.
//!
//! One number covers every message and file. A release reads its own format and the one before, and writes the
//! *committed* one, which rises only when a person finalizes an upgrade. Until then the release before can read all
//! that this one leaves behind. So whatever writes something new asks [`committed`] first, and marks what it writes,
//! since processes learn of the rise at different times. A new installation begins with its release's newest.

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

pub type Format = u8;

#[derive(Debug)]
pub struct Build {
    pub version: &'static str,
    /// Those that it can write. It also opens the files of any earlier one.
    pub formats: RangeInclusive<Format>,
}

pub static THIS_RELEASE: Build = Build { version: "0.5.0", formats: 1..=2 };
static DECLARED: OnceLock<Build> = OnceLock::new();
static COMMITTED: AtomicU8 = AtomicU8::new(0);

pub fn build() -> &'static Build {
    DECLARED.get().unwrap_or(&THIS_RELEASE)
}

/// For the programs that tests upgrade to. Call it before anything else.
pub fn declare(build: Build) {
    DECLARED.set(build).expect("a program is one build");
}

/// The newest, in a process that has committed none. `ebb` begins by committing the oldest, until it has read its home.
pub fn committed() -> Format {
    match COMMITTED.load(Relaxed) {
        0 => *build().formats.end(),
        format => format,
    }
}

/// Whether format 2 may be written, which release 0.4.0 can't read.
pub fn is_finalized() -> bool {
    committed() >= 2
}

pub fn commit(format: Format) {
    let formats = &build().formats;
    COMMITTED.fetch_max(format.clamp(*formats.start(), *formats.end()), Relaxed);
}
