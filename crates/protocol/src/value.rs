//! A key's value, with the header that entries, memtables, tables and copies all carry beside it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::expiry::Deadline;

/// What a value's bytes mean. A build refuses a row of a type that it doesn't know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueType {
    #[default]
    String,
}

/// Part of the stored format. The default one isn't stored, so it takes no room in an entry or a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub value_type: ValueType,
    pub deadline: Option<Deadline>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    pub header: Header,
    pub bytes: Bytes,
}

/// All of a value but its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    pub header: Header,
    pub size: usize,
}

/// A part of a value, as `GETRANGE` names it. Both ends are included, and a negative one counts from the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Span {
    pub first: i64,
    pub last: i64,
}

#[derive(Clone, Debug)]
pub struct Part {
    /// Of the whole value.
    pub metadata: Metadata,
    pub bytes: Bytes,
}

impl Value {
    pub fn new(bytes: Bytes, deadline: Option<Deadline>) -> Self {
        Self { header: Header { deadline, ..Header::default() }, bytes }
    }

    /// At this millisecond of its shard's time.
    pub fn has_expired(&self, millis: u64) -> bool {
        self.header.deadline.is_some_and(|deadline| deadline.get() < millis)
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn metadata(&self) -> Metadata {
        Metadata { header: self.header, size: self.size() }
    }

    pub fn part(&self, Span { first, last }: Span) -> Part {
        let place = |index: i64| if index < 0 { (index + self.size() as i64).max(0) } else { index } as usize;
        let range = place(first)..(place(last) + 1).min(self.size());
        let is_empty = range.is_empty() || (last < first && first < 0);
        Part {
            metadata: self.metadata(),
            bytes: if is_empty { Bytes::new() } else { self.bytes.slice(range) },
        }
    }

    pub fn has_default_header(&self) -> bool {
        self.header == Header::default()
    }
}

impl<T: Into<Bytes>> From<T> for Value {
    fn from(bytes: T) -> Self {
        Self { header: Header::default(), bytes: bytes.into() }
    }
}
