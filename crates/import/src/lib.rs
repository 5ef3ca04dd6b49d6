//! Loads keys into a cluster as any client would, from an export or from a Redis or Valkey server.

mod collections;
mod file;
mod loader;
mod pipelines;
mod server;

use ebb_protocol::value::ValueType;

pub use file::{FIRST_MARK, last_mark, read_export};
pub use loader::{Loader, Mode, Report, Skipped};
pub use server::read_server;

const KEY_TOO_LONG: &str = "the key has over 16 KiB";
const VALUE_TOO_LONG: &str = "its value has over 8 MiB";
const COLLECTION_TOO_LARGE: &str = "its collection takes over 1 MiB";

/// A key as a source gives it: with its value, or with why it can't be taken.
pub type Item = (Vec<u8>, Result<Value, String>);

#[derive(Debug, PartialEq, Eq)]
pub struct Value {
    pub value_type: ValueType,
    /// What follows the key in the command that makes it, such as `SET` or `HSET`.
    pub words: Vec<Vec<u8>>,
    pub deadline: Option<Deadline>,
    /// Of those of a hash's fields that have one.
    pub field_deadlines: Vec<(Vec<u8>, Deadline)>,
}

impl Value {
    fn string(bytes: Vec<u8>, deadline: Option<Deadline>) -> Self {
        Self { value_type: ValueType::String, words: vec![bytes], deadline, field_deadlines: Vec::new() }
    }

    fn collection(
        value_type: ValueType,
        words: Vec<Vec<u8>>,
        deadline: Option<Deadline>,
    ) -> Result<Self, String> {
        let fits = ebb_resp::fits(value_type, &words);
        fits.then_some(Self { value_type, words, deadline, field_deadlines: Vec::new() })
            .ok_or_else(|| COLLECTION_TOO_LARGE.into())
    }
}

/// Neither rests on this machine's time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    UnixMillis(u64),
    Monotonic(std::time::Instant),
}
