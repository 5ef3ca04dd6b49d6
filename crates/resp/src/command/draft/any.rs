//! What a command may do with a key of any type. It never sees the value's bytes, and can't part them from their type.

use bytes::Bytes;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::value::{Header, Span, Value};

use super::{Draft, SHORT_VALUE_BYTES, Stop};

/// A value on its way to another key.
pub(crate) struct Sealed(Value);

impl Draft<'_> {
    /// `None` if the key is absent.
    pub fn presence(&mut self, key: &[u8]) -> Result<Option<Header>, Stop> {
        match self.unpacked(key) {
            Some(unpacked) => Ok(Some(unpacked.header())),
            None => Ok(self.metadata(key)?.map(|metadata| metadata.header)),
        }
    }

    /// The same, for a command that may go on to write the value again. A short one is then read only once.
    pub fn presence_before_a_change(&mut self, key: &Bytes) -> Result<Option<Header>, Stop> {
        match self.unpacked(key) {
            Some(unpacked) => Ok(Some(unpacked.header())),
            None => Ok(self
                .part(key, Span { first: 0, last: SHORT_VALUE_BYTES as i64 })?
                .map(|it| it.metadata.header)),
        }
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.write(Bytes::copy_from_slice(key), None);
    }

    /// Returns whether the key is there.
    pub fn set_deadline(&mut self, key: &Bytes, deadline: Option<Deadline>) -> Result<bool, Stop> {
        if let Some(unpacked) = self.unpacked(key) {
            unpacked.set_deadline(deadline);
            return Ok(true);
        }
        let Some(mut value) = self.value(key)? else { return Ok(false) };
        value.header.deadline = deadline;
        self.rewrite(key.clone(), value).map(|()| true)
    }

    pub fn sealed(&mut self, key: &[u8]) -> Result<Option<Sealed>, Stop> {
        self.pack(key)?;
        Ok(self.value(&Bytes::copy_from_slice(key))?.map(Sealed))
    }

    pub fn put_sealed(&mut self, key: &[u8], Sealed(value): Sealed) -> Result<(), Stop> {
        self.rewrite(Bytes::copy_from_slice(key), value)
    }
}
