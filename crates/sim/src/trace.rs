//! A readable account of a run. The shipped code's own log lines are part of it.

use std::cell::Cell;
use std::fmt;

use ebb_protocol::Time;
use tracing::Level;
use tracing_subscriber::fmt::format::Writer;

use crate::environment::Site;

thread_local! {
    static PRESENT: Cell<(Time, Option<Site>)> = const { Cell::new((Time::ZERO, None)) };
}

/// Stamps the lines that follow.
pub(crate) fn enter(now: Time, site: Option<Site>) {
    PRESENT.set((now, site));
}

pub(crate) fn now() -> Time {
    PRESENT.get().0
}

/// Prints the trace of every later run. `INFO` has faults and decisions, `DEBUG` adds reports and client
/// requests, and `TRACE` every message.
pub fn print(level: Level) {
    let stamp: fn(&mut Writer<'_>) -> fmt::Result = |line| {
        let (now, site) = PRESENT.get();
        write!(
            line,
            "{:10.6} {:<13}",
            now.as_secs_f64(),
            site.map(|site| site.to_string()).unwrap_or_default()
        )
    };
    let format = tracing_subscriber::fmt().with_timer(stamp).with_target(false).with_level(false);
    format.log_internal_errors(false).with_ansi(false).with_max_level(level).init();
}
