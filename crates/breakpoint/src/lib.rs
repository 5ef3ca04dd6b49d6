//! The steps of a removal or a coordinator change are milliseconds apart, too close for a test to aim at from
//! outside. So in a debug build, a process that reaches an armed step stops there (`SIGSTOP`), and the test
//! does what it likes. A release build has no breakpoints.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::LazyLock;

use rustix::process::{Signal, getpid, kill_process};

/// Names a folder. A file in it arms the step of that name, for the first process that reaches it.
pub const FOLDER_VARIABLE: &str = "EBB_BREAKPOINTS";

pub fn reach(step: impl Display) {
    static FOLDER: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os(FOLDER_VARIABLE).map(Into::into));
    if cfg!(debug_assertions)
        && let Some(folder) = &*FOLDER
        && std::fs::remove_file(folder.join(step.to_string())).is_ok()
    {
        kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
    }
}
