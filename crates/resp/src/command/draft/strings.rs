//! A draft's strings. These calls give `WRONGTYPE` for any other type, and write nothing but strings.

use bytes::Bytes;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::operation::Keys;
use ebb_protocol::store::ReadError;
use ebb_protocol::value::{Header, Span, Value, ValueType};

use super::{Draft, Stop};
use crate::reply::{Reply, WRONG_TYPE};

/// A string or a part of one, with its key's deadline.
#[derive(Default)]
pub(crate) struct Text {
    pub bytes: Bytes,
    pub deadline: Option<Deadline>,
}

impl Text {
    pub fn lasting(bytes: impl Into<Bytes>) -> Self {
        Self { bytes: bytes.into(), deadline: None }
    }

    fn of(Header { value_type, deadline }: Header, bytes: Bytes) -> Result<Self, Reply> {
        if value_type == ValueType::String { Ok(Self { bytes, deadline }) } else { Err(WRONG_TYPE) }
    }
}

/// The commonest request needs no draft: it writes nothing, and one value is within every limit.
pub(crate) fn lone_get(keys: &mut dyn Keys, key: &[u8]) -> Result<Reply, ReadError> {
    let Some(Value { header, bytes }) = keys.value(key)? else { return Ok(Reply::Null) };
    Ok(Text::of(header, bytes).map_or_else(|error| error, |text| Reply::Bulk(text.bytes)))
}

impl Draft<'_> {
    pub fn string(&mut self, key: &Bytes) -> Result<Option<Text>, Stop> {
        self.check_is_no_collection(key)?;
        Ok(self.value(key)?.map(|value| Text::of(value.header, value.bytes)).transpose()?)
    }

    pub fn substring(&mut self, key: &Bytes, span: Span) -> Result<Option<Text>, Stop> {
        self.check_is_no_collection(key)?;
        Ok(self.part(key, span)?.map(|part| Text::of(part.metadata.header, part.bytes)).transpose()?)
    }

    /// A string of up to `length` bytes whole, and one more byte than that of a longer one.
    pub fn head(&mut self, key: &Bytes, length: usize) -> Result<Option<Text>, Stop> {
        self.substring(key, Span { first: 0, last: length as i64 })
    }

    pub fn string_length(&mut self, key: &Bytes) -> Result<usize, Stop> {
        self.check_is_no_collection(key)?;
        let Some(metadata) = self.metadata(key)? else { return Ok(0) };
        Ok(Text::of(metadata.header, Bytes::new()).map(|_| metadata.size)?)
    }

    /// It replaces a value of any type.
    pub fn put_string(&mut self, key: Bytes, Text { bytes, deadline }: Text) {
        self.write(key, Some(Value::new(bytes, deadline)));
    }

    /// The same for a string that the request didn't carry, and that may be large.
    pub fn rewrite_string(&mut self, key: &Bytes, Text { bytes, deadline }: Text) -> Result<(), Stop> {
        self.rewrite(key.clone(), Value::new(bytes, deadline))
    }

    fn check_is_no_collection(&mut self, key: &[u8]) -> Result<(), Stop> {
        if self.unpacked(key).is_some() { Err(WRONG_TYPE.into()) } else { Ok(()) }
    }
}
