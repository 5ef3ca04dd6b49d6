//! What every long-running process sets up.

use ebb_host::upgrade;
use tracing::Level;

/// In any build. A task that panics would otherwise leave a process that looks alive and does half its job.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        upgrade::note_panic(panic.payload_as_str().unwrap_or_default());
        std::process::abort();
    }));
}

pub fn start_logging(level: Level) {
    let format = tracing_subscriber::fmt().with_ansi(false).with_target(false);
    // Otherwise a line that can't be written, as on a full disk, is a panic.
    format.log_internal_errors(false).with_max_level(level).with_writer(std::io::stderr).init();
}
