//! Programs: which release a file is, whether it is fit to run here, and those that a home keeps.

mod check;
mod conversion;
mod hash;
mod programs;

use std::path::Path;
use std::sync::LazyLock;

pub use check::{ask, describe};
pub use conversion::{check_format, is_converting};
use ebb_api::Release;
pub use hash::{HASHES_VARIABLE, hash_of_file, known_hashes};
pub use programs::Programs;

/// This process's program, even once its file has been replaced.
pub fn own_file() -> &'static Path {
    Path::new("/proc/self/exe")
}

pub fn own() -> &'static Release {
    static OWN: LazyLock<Release> =
        LazyLock::new(|| Release::of_this_build(hash_of_file(own_file()).unwrap_or("unreadable".into())));
    &OWN
}
