//! How a run fails. A broken promise and a failed assertion in the shipped code both unwind it.

use std::cell::RefCell;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use ebb_protocol::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Saved,
    DestroyedOnlyOnProof,
    Linearizable,
    ZoneSpread,
    Convergence,
    /// Not one of the five: `status` said what was not so.
    TrueReports,
    /// Nor this: a rollout started a change that it should have held, or halted at the wrong time.
    Rollouts,
    /// Nor this: a request that was acknowledged didn't outlive the store.
    Requests,
    /// Nor this: a leaver went during its hold, or was drained outside its window.
    Limits,
    /// Nor this: a cluster took a size that nobody had asked for, or ignored one.
    Sizes,
    /// Nor this: a backup's consistent snapshot was no instant.
    Cuts,
    /// Nor this: an assertion failed, or coordinators disagreed.
    Invariant,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broken {
    pub promise: Promise,
    pub at: Time,
    pub detail: String,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} broken at {:.6} s: {}", self.promise, self.at.as_secs_f64(), self.detail)
    }
}

/// Ends the run unless the condition holds.
macro_rules! require {
    ($promise:ident, $condition:expr, $($detail:tt)+) => {
        if !$condition {
            $crate::verdict::fail($crate::Promise::$promise, format!($($detail)+));
        }
    };
}
pub(crate) use require;

pub(crate) fn fail(promise: Promise, detail: String) -> ! {
    panic::resume_unwind(Box::new(Broken { promise, at: crate::trace::now(), detail }))
}

thread_local! {
    /// `Some` during a run: what its panic said, and where.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub(crate) fn catch<T>(run: impl FnOnce() -> T) -> Result<T, Broken> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let is_in_run = PANIC.with_borrow_mut(|said| said.as_mut().map(|said| *said = info.to_string()));
            if is_in_run.is_none() || tracing::enabled!(tracing::Level::INFO) {
                usual(info);
            }
        }));
    });
    PANIC.set(Some(String::new()));
    let outcome = panic::catch_unwind(AssertUnwindSafe(run));
    let detail = PANIC.take().unwrap_or_default().replace('\n', " ");
    outcome.map_err(|payload| match payload.downcast() {
        Ok(broken) => *broken,
        Err(_) => Broken { promise: Promise::Invariant, at: crate::trace::now(), detail },
    })
}
