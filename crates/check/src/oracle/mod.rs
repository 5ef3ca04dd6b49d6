//! What each key may hold, given every request sent and every answer received so far.
//!
//! One thread sends all the requests on a key, so the order in which it sends and receives is a clock that
//! cannot drift. The rules never reject a linearizable history. They allow any order among requests that
//! overlap, and they allow an uncertain write to take effect at any later time, or never.

mod counter;
mod register;

pub(crate) use counter::Counter;
pub(crate) use register::{ABSENT, Register, Version};

/// Counts a thread's sends and answers.
pub(crate) type Tick = u64;

/// Why an answer is wrong.
pub(crate) type Verdict = Result<(), String>;

/// How one attempt at a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Applied,
    Refused,
    Uncertain,
}
