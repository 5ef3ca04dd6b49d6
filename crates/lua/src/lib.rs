//! The sandbox in which clients' Lua 5.1 scripts run, with the libraries that Valkey gives them.
//!
//! A script reaches nothing but its [`Host`], and leaves nothing behind for the next. A gateway resends a request until
//! some primary answers, so a script that crashed or stalled one would do so to each in turn. Hence all that a script
//! does is charged to a [`Budget`], and no `pcall` catches a [`Halt`].

mod budget;
mod call;
mod compiler;
mod errors;
mod hook;
mod interpreter;
mod library;
mod pattern;
mod ration;
mod reply;
mod source;
mod state;

use bytes::Bytes;

pub use budget::Budget;
pub use interpreter::{check, run};
pub use reply::Reply;
pub use source::{MAX_SOURCE_BYTES, sha1_hex};

pub struct Script<'a> {
    pub source: &'a [u8],
    pub keys: &'a [Bytes],
    pub arguments: &'a [Bytes],
    /// Of `math.random`.
    pub seed: u64,
}

/// What runs a script's commands.
pub trait Host {
    /// Each word is a [`Reply::Bulk`] or a [`Reply::Double`], and there is at least one. `None` ends the script with
    /// [`Halt::ByHost`].
    fn call(&mut self, words: Vec<Reply>, wants_resp3: bool) -> Option<Called>;
}

pub struct Called {
    pub reply: Reply,
    /// Of the values in the reply, which the script is charged for.
    pub bytes: usize,
}

/// Why a script was cut short. Its caller must drop all that it has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    Time,
    Memory,
    Depth,
    /// Too many in one call.
    Values,
    ByHost,
}
