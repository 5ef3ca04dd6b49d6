//! A log's entries. Each is encoded once, by its primary, and is sent, logged and kept in that form.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::log::Position;
use crate::slots::MAX_KEY_BYTES;

/// The most that the numbers in an entry take, and those in each of its effects.
const ENTRY_OVERHEAD: usize = 36;
const EFFECT_OVERHEAD: usize = 8;

/// A key's new value, or its deletion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Effect {
    pub key: Bytes,
    pub value: Option<Bytes>,
}

type BorrowedEffect<'a> = (&'a [u8], Option<&'a [u8]>);

/// One atomic write. It names each key once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    /// The position, the effects and the nonce, in postcard. Part of the stored format.
    encoded: Bytes,
}

impl Entry {
    /// The entry that opens an epoch has no effects, and neither has a proof's.
    pub fn new(position: Position, effects: &[Effect], proof_nonce: Option<u64>) -> Self {
        let bytes = |effect: &Effect| effect.key.len() + effect.value.as_ref().map_or(0, Bytes::len);
        let room = effects.iter().map(|effect| EFFECT_OVERHEAD + bytes(effect)).sum::<usize>();
        let mut encoded = Vec::with_capacity(ENTRY_OVERHEAD + room);
        postcard::to_io(&(position, effects, proof_nonce), &mut encoded).expect("memory takes any entry");
        Self { position, encoded: encoded.into() }
    }

    /// `None` if [`Entry::new`] can't have made these bytes.
    pub fn parse(encoded: Bytes) -> Option<Self> {
        Some(Self { position: read(&encoded)?.0, encoded })
    }

    pub fn is_sound(encoded: &[u8]) -> bool {
        read(encoded).is_some()
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    pub fn size(&self) -> usize {
        self.encoded.len()
    }

    /// Keys and values are slices of the entry, not copies.
    pub fn effects(&self) -> impl Iterator<Item = Effect> {
        let mut rest = &self.encoded[..];
        let count = take(&mut rest).map_or(0, |(_, count): (Position, u32)| count);
        (0..count).map(move |_| {
            let (key, value): BorrowedEffect = take(&mut rest).expect("an entry is sound");
            let slice = |part| self.encoded.slice_ref(part);
            Effect { key: slice(key), value: value.map(slice) }
        })
    }

    pub fn proof_nonce(&self) -> Option<u64> {
        read(&self.encoded)?.1
    }
}

/// The position and the nonce of a sound entry.
fn read(mut encoded: &[u8]) -> Option<(Position, Option<u64>)> {
    let (position, count): (Position, u32) = take(&mut encoded)?;
    for _ in 0..count {
        take(&mut encoded).filter(|(key, _): &BorrowedEffect| key.len() <= MAX_KEY_BYTES)?;
    }
    let proof_nonce = take(&mut encoded)?;
    encoded.is_empty().then_some((position, proof_nonce))
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encoded)
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(Bytes::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("a malformed entry"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSITION: Position = Position { epoch: 2, index: 300 };

    fn effects() -> [Effect; 2] {
        [Effect { key: "a".into(), value: Some("xy".into()) }, Effect { key: "b".into(), value: None }]
    }

    #[test]
    fn an_entry_has_the_stored_form_and_gives_back_its_parts() {
        let entry = Entry::new(POSITION, &effects(), Some(7));
        assert_eq!(entry.encoded(), &b"\x02\xac\x02\x02\x01a\x01\x02xy\x01b\x00\x01\x07"[..]);
        let sent: Entry = postcard::from_bytes(&postcard::to_stdvec(&entry).unwrap()).unwrap();
        assert_eq!((sent.position, sent.proof_nonce()), (POSITION, Some(7)));
        assert_eq!(sent.effects().collect::<Vec<_>>(), effects());
    }

    #[test]
    fn an_entry_that_is_cut_short_or_too_long_is_refused() {
        let entry = Entry::new(POSITION, &effects(), Some(7));
        let longer = Bytes::from([entry.encoded(), &b"\0"[..]].concat());
        for length in 0..=longer.len() {
            let sent = postcard::to_stdvec(&longer.slice(..length)).unwrap();
            assert_eq!(postcard::from_bytes::<Entry>(&sent).is_ok(), length == entry.size());
        }
    }
}
