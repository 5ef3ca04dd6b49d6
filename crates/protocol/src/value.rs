//! A key's value, with the header that entries, memtables, tables and copies all carry beside it.

use std::num::NonZeroU64;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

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
    /// In milliseconds of Unix time. A store keeps it, and doesn't act on it.
    pub deadline: Option<NonZeroU64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    pub header: Header,
    pub bytes: Bytes,
}

impl Value {
    pub fn size(&self) -> usize {
        self.bytes.len()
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
