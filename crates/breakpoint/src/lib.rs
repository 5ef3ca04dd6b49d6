//! The steps of a removal or a coordinator change are milliseconds apart, too close for a test to aim at from
//! outside. So in a debug build, a process that reaches an armed step stops there (`SIGSTOP`), and the test
//! does what it likes. A release build has no breakpoints.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::LazyLock;

use signal_hook::consts::SIGSTOP;

/// Names a folder. A file in it arms the step of that name, for the first process that reaches it.
pub const FOLDER_VARIABLE: &str = "EBB_BREAKPOINTS";

pub fn reach(step: impl Display) {
    static FOLDER: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os(FOLDER_VARIABLE).map(Into::into));
    if cfg!(debug_assertions)
        && let Some(folder) = &*FOLDER
        && std::fs::remove_file(folder.join(step.to_string())).is_ok()
    {
        // Aimed at this thread. A signal to the process would let it run on until another thread takes it.
        signal_hook::low_level::raise(SIGSTOP).expect("a thread may signal itself");
    }
}
