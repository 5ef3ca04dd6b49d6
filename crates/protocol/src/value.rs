//! A key's value, with the header that entries, memtables, tables and copies all carry beside it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::expiry::Deadline;

/// What a value's bytes mean. A build refuses a row of a type that it doesn't know. All but strings are
/// [`Feature::Collections`](crate::format::Feature::Collections), and `ebb_resp` has their layouts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueType {
    #[default]
    String,
    Hash,
    Set,
    SortedSet,
    List,
}

impl ValueType {
    pub const ALL: [Self; 5] = [Self::String, Self::Hash, Self::Set, Self::SortedSet, Self::List];

    /// The type's name, as `TYPE` gives it.
    pub fn name(self) -> &'static str {
        match self {
            Self::String => "string",
            Self::Hash => "hash",
            Self::Set => "set",
            Self::SortedSet => "zset",
            Self::List => "list",
        }
    }
}

/// Part of the stored format. The default one isn't stored, so it takes no room in an entry or a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub value_type: ValueType,
    pub deadline: Option<Deadline>,
}

impl Header {
    /// What every hash of a row takes of it. Backups keep such hashes, and a string's are those of earlier releases.
    pub fn seed(self) -> u64 {
        let Self { value_type, deadline } = self;
        deadline.map_or(0, Deadline::get) ^ (value_type as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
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

impl Span {
    /// Enough for all that precedes a collection's elements.
    pub const HEAD: Self = Self { first: 0, last: 15 };
}

#[derive(Clone, Debug)]
pub struct Part {
    /// The metadata of the whole value.
    pub metadata: Metadata,
    pub bytes: Bytes,
}

impl Value {
    /// A string.
    pub fn new(bytes: Bytes, deadline: Option<Deadline>) -> Self {
        Self { header: Header { deadline, ..Header::default() }, bytes }
    }

    /// Whether the value has expired at this millisecond of its shard's time.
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
