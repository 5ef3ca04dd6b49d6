//! Where the threads of a process's copies spend their time, which tells what holds a drain back.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

#[derive(Clone, Copy)]
pub(super) enum Step {
    /// A receiver waits for the source's offer.
    Offer,
    /// A receiver takes the rows that were in the source's memory.
    Rows,
    /// A receiver syncs what an earlier attempt left.
    Resume,
    WriteTurn,
    Receive,
    Write,
    Sync,
    /// A receiver has every byte, and waits for the last to be read back.
    ReadBack,
    ReadTurn,
    /// A source reads a piece and writes it to the socket.
    Send,
    /// A source waits for the receiver's answer to a table.
    Answer,
}

const NAMES: [&str; Step::Answer as usize + 1] = [
    "offer",
    "rows",
    "resume",
    "write_turn",
    "receive",
    "write",
    "sync",
    "read_back",
    "read_turn",
    "send",
    "answer",
];

static MICROS: [AtomicU64; NAMES.len()] = [const { AtomicU64::new(0) }; NAMES.len()];

impl Step {
    pub fn time<T>(self, work: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), work());
        MICROS[self as usize].fetch_add(began.elapsed().as_micros() as u64, Relaxed);
        result
    }
}

/// The milliseconds of each step, summed over all copies. A step counts when it ends.
pub struct CopyTimes([u64; NAMES.len()]);

impl CopyTimes {
    /// Since the last call.
    pub fn take() -> Self {
        Self(MICROS.each_ref().map(|micros| micros.swap(0, Relaxed) / 1000))
    }
}

impl fmt::Display for CopyTimes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut steps = NAMES.iter().zip(self.0).filter(|(_, millis)| *millis > 0);
        steps.try_for_each(|(name, millis)| write!(f, " {name}={millis}"))
    }
}
