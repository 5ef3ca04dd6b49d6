//! What a command may do with a key of any type. It never sees the value's bytes, and can't part them from their type.

use bytes::Bytes;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::value::{Header, Metadata, Part, Span, Value, ValueType};

use super::{Draft, SHORT_VALUE_BYTES, Stop, Unpacked};
use crate::collection::{Head, LONGEST_HEAD, Word};

/// A value on its way to another key.
pub(crate) struct Sealed<'a>(Content<'a>);

enum Content<'a> {
    Packed(Value),
    /// A collection that is too large for now. Only its size at the request's end counts.
    Unpacked(Unpacked<'a>),
}

impl<'a> Draft<'a> {
    /// The key's type, or `None` if it is absent.
    pub fn presence(&mut self, key: &[u8]) -> Result<Option<ValueType>, Stop> {
        match self.unpacked(key) {
            Some(unpacked) => Ok(Some(unpacked.value_type())),
            None => Ok(self.metadata(key)?.map(|metadata| metadata.header.value_type)),
        }
    }

    /// `None` if the key is absent.
    pub fn deadline(&mut self, key: &Bytes) -> Result<Option<Option<Deadline>>, Stop> {
        if self.unpacked(key).is_none() {
            let header = self.metadata(key)?.map(|metadata| metadata.header);
            if !header.is_some_and(may_have_field_deadlines) {
                return Ok(header.map(|header| header.deadline));
            }
        }
        self.deadline_before_a_change(key)
    }

    /// The same, for a command that may go on to write the value again. A short one is then read only once.
    pub fn deadline_before_a_change(&mut self, key: &Bytes) -> Result<Option<Option<Deadline>>, Stop> {
        if let Some(unpacked) = self.unpacked(key) {
            return Ok(Some(unpacked.deadline()));
        }
        let start = self.part(key, Span { first: 0, last: SHORT_VALUE_BYTES.max(LONGEST_HEAD) as i64 })?;
        Ok(start.map(|Part { metadata: Metadata { header, .. }, bytes }| {
            head_with_field_deadlines(header, &bytes).map_or(header.deadline, |head| head.deadline)
        }))
    }

    /// Whether the key can change without a write, and a number that then changes unless the whole key goes.
    pub fn ageing(&mut self, key: &[u8]) -> Result<(bool, usize), Stop> {
        let Some(Metadata { header, .. }) = self.metadata(key)? else { return Ok((false, 0)) };
        let mut fields = 0;
        if may_have_field_deadlines(header) {
            let start =
                self.part(&Bytes::copy_from_slice(key), Span { first: 0, last: LONGEST_HEAD as i64 })?;
            if start.is_some_and(|start| head_with_field_deadlines(header, &start.bytes).is_some()) {
                let key = self.hold_one(key)?;
                fields = self.hash(key)?.len();
            }
        }
        Ok((header.deadline.is_some(), fields))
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
        if head_with_field_deadlines(value.header, &value.bytes).is_some() {
            let key = self.hold_one(key)?;
            self.hash(key)?;
            return Ok(self.unpacked(key).map(|unpacked| unpacked.set_deadline(deadline)).is_some());
        }
        value.header.deadline = deadline;
        self.rewrite(key.clone(), value).map(|()| true)
    }

    pub fn sealed(&mut self, key: &[u8]) -> Result<Option<Sealed<'a>>, Stop> {
        self.pack(key)?;
        Ok(match self.unpacked(key) {
            Some(unpacked) => Some(Sealed(Content::Unpacked(unpacked.clone()))),
            None => self.value(&Bytes::copy_from_slice(key))?.map(Content::Packed).map(Sealed),
        })
    }

    pub fn put_sealed(&mut self, key: Word<'a>, Sealed(content): Sealed<'a>) -> Result<(), Stop> {
        match content {
            Content::Packed(value) => self.rewrite(Bytes::copy_from_slice(key), value),
            Content::Unpacked(unpacked) => self.put_unpacked(key, unpacked),
        }
    }
}

fn may_have_field_deadlines(header: Header) -> bool {
    header.value_type == ValueType::Hash && header.deadline.is_some()
}

/// Such a hash's header has another deadline than its key's.
fn head_with_field_deadlines(header: Header, mut start: &[u8]) -> Option<Head> {
    may_have_field_deadlines(header)
        .then(|| Head::read(header, &mut start))?
        .filter(|head| head.has_field_deadlines)
}
