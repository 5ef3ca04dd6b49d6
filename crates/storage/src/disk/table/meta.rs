//! What a manifest says of a table, and what can be wrong with one.

use std::io;

use serde::{Deserialize, Serialize};

use crate::disk::expiry::Deadlines;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableMeta {
    /// Names the file. It is random, so that no older state of the log can mistake a later file for its own.
    pub number: u64,
    pub bytes: u64,
    /// Of the whole file.
    pub checksum: u128,
    /// Of the file's [`Tail`].
    pub tail_checksum: u64,
    /// No row is below it.
    pub first_rank: u64,
    /// These two leave deduplication records out.
    pub rows: u64,
    pub deletions: u64,
    /// Stored by the run.
    #[serde(skip)]
    pub deadlines: Option<Deadlines>,
}

/// A table failed a checksum or couldn't be read.
#[derive(Clone, Debug)]
pub struct BadTable {
    pub number: u64,
    pub cause: String,
    pub is_io_error: bool,
}

/// Why tables couldn't be written.
#[derive(Debug)]
pub enum Fault {
    Input(BadTable),
    Output(io::Error),
    CalledOff,
}

impl Fault {
    /// The cause, if a new table didn't read back as it was written.
    pub fn damaged_output(&self) -> Option<&io::Error> {
        match self {
            Self::Output(error) if error.kind() == io::ErrorKind::InvalidData => Some(error),
            _ => None,
        }
    }
}
