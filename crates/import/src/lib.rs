//! Loads keys into a cluster as any client would, from an export or from a Redis or Valkey server.

mod file;
mod loader;
mod server;

pub use file::{FIRST_MARK, last_mark, read_export};
pub use loader::{Loader, Mode, Report, Skipped};
pub use server::read_server;

const KEY_TOO_LONG: &str = "the key has over 16 KiB";
const VALUE_TOO_LONG: &str = "its value has over 8 MiB";

/// A key as a source gives it: with its value, or with why it can't be taken.
pub type Item = (Vec<u8>, Result<Value, String>);

#[derive(Debug, PartialEq, Eq)]
pub struct Value {
    pub bytes: Vec<u8>,
    pub deadline: Option<Deadline>,
}

/// Neither rests on this machine's time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    UnixMillis(u64),
    Monotonic(std::time::Instant),
}
