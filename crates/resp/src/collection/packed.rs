//! A collection's stored form. Its type is in the value's header, and numbers are little-endian.
//!
//! ```text
//! layout: u8    0, which says that the elements follow. Others are free, as for the root of a tree of pages
//! length: u32   of the collection, and never 0
//! elements      hash:       a field and its value, in the order in which the fields came
//!               set:        a member, in the order in which they came
//!               sorted set: a member and its score as an f64, by score and then by member
//!               list:       an element, from the left
//! ```
//!
//! A word is its size as a `u16`, and then its bytes. A size of 65,535 says that the real one follows as a `u32`.

use bytes::{BufMut, Bytes};
use ebb_protocol::value::ValueType;

use super::{Collection, Hash, List, Meter, Set, SortedSet, Word};

/// Of its elements as they are packed. Each change writes them all again.
pub const MAX_COLLECTION_BYTES: usize = 1 << 20;
const INLINE: u8 = 0;
const HEAD_BYTES: usize = 5;
const LONG: u16 = u16::MAX;

/// A field's value, a score, or nothing.
trait Packed<'a>: Copy {
    fn size(self) -> usize;
    fn write(self, out: &mut Vec<u8>);
    fn read(rest: &mut Word<'a>) -> Option<Self>;
}

impl<'a> Packed<'a> for Word<'a> {
    fn size(self) -> usize {
        self.len() + if self.len() < LONG.into() { 2 } else { 6 }
    }

    fn write(self, out: &mut Vec<u8>) {
        if self.len() < LONG.into() {
            out.extend_from_slice(&(self.len() as u16).to_le_bytes());
        } else {
            out.put_u16_le(LONG);
            out.put_u32_le(self.len() as u32);
        }
        out.extend_from_slice(self);
    }

    fn read(rest: &mut Word<'a>) -> Option<Self> {
        let size = match u16::from_le_bytes(take(rest)?) {
            LONG => u32::from_le_bytes(take(rest)?) as usize,
            short => short.into(),
        };
        rest.split_off(..size)
    }
}

impl Packed<'_> for f64 {
    fn size(self) -> usize {
        8
    }

    fn write(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.to_le_bytes());
    }

    fn read(rest: &mut Word) -> Option<Self> {
        Some(f64::from_le_bytes(take(rest)?)).filter(|score| !score.is_nan())
    }
}

impl Packed<'_> for () {
    fn size(self) -> usize {
        0
    }

    fn write(self, _: &mut Vec<u8>) {}

    fn read(_: &mut Word) -> Option<Self> {
        Some(())
    }
}

impl<'a, V: Packed<'a>> Packed<'a> for (Word<'a>, V) {
    fn size(self) -> usize {
        self.0.size() + self.1.size()
    }

    fn write(self, out: &mut Vec<u8>) {
        self.0.write(out);
        self.1.write(out);
    }

    fn read(rest: &mut Word<'a>) -> Option<Self> {
        Some((Packed::read(rest)?, V::read(rest)?))
    }
}

impl<'a> Collection<'a> {
    /// `None` for a string, and for bytes that this release can't have written.
    pub fn unpack(value_type: ValueType, packed: Word<'a>, meter: Meter<'a>) -> Option<Self> {
        meter.steps(length_of(packed)?);
        Some(match value_type {
            ValueType::String => return None,
            ValueType::Hash => Self::Hash(Hash::of(read_all(packed)?, meter)),
            ValueType::Set => Self::Set(Set::of(read_all(packed)?, meter)),
            ValueType::SortedSet => Self::SortedSet(SortedSet::of_ordered(read_all(packed)?, meter)),
            ValueType::List => Self::List(List::of(read_all(packed)?, meter)),
        })
    }

    /// `None` if it is too large.
    pub fn pack(&mut self) -> Option<Bytes> {
        match self {
            Self::Hash(hash) => write_all(hash.all().iter().copied()),
            Self::Set(set) => write_all(set.all().iter().copied()),
            Self::SortedSet(set) => write_all(set.all().iter().copied()),
            Self::List(list) => write_all(list.all()),
        }
    }
}

/// Whether a collection can take these elements, which are as [`maker_of`](super::maker_of) takes them.
pub fn fits(value_type: ValueType, words: &[Vec<u8>]) -> bool {
    let is_score = |place| value_type == ValueType::SortedSet && place % 2 == 0;
    let size = |(place, word): (usize, &Vec<u8>)| if is_score(place) { 0.0.size() } else { word[..].size() };
    words.iter().enumerate().map(size).sum::<usize>() <= MAX_COLLECTION_BYTES
}

/// The number of elements, without unpacking them.
pub(crate) fn length_of(mut packed: &[u8]) -> Option<usize> {
    let ([layout], length) = (take(&mut packed)?, u32::from_le_bytes(take(&mut packed)?) as usize);
    (layout == INLINE && (1..=packed.len() / 2).contains(&length)).then_some(length)
}

fn take<const BYTES: usize>(rest: &mut &[u8]) -> Option<[u8; BYTES]> {
    let taken;
    (taken, *rest) = rest.split_first_chunk()?;
    Some(*taken)
}

fn read_all<'a, T: Packed<'a>>(packed: Word<'a>) -> Option<Vec<T>> {
    let (length, mut rest) = (length_of(packed)?, &packed[HEAD_BYTES..]);
    // Most writes add one.
    let mut all = Vec::with_capacity(length + 1);
    for _ in 0..length {
        all.push(T::read(&mut rest)?);
    }
    rest.is_empty().then_some(all)
}

fn write_all<'a, T: Packed<'a>>(all: impl ExactSizeIterator<Item = T> + Clone) -> Option<Bytes> {
    let size = Some(all.clone().map(T::size).sum()).filter(|size: &usize| *size <= MAX_COLLECTION_BYTES)?;
    let mut out = Vec::with_capacity(HEAD_BYTES + size);
    out.put_u8(INLINE);
    out.put_u32_le(all.len() as u32);
    all.for_each(|element| element.write(&mut out));
    Some(out.into())
}

#[cfg(test)]
fn packed<'a, T: Packed<'a>>(all: &[T]) -> Bytes {
    write_all(all.iter().copied()).unwrap()
}

#[cfg(test)]
ebb_pins::pin! {
    "a hash": packed(&[(&b"field"[..], &b"value"[..]), (b"", b"")]);
    "a set": packed(&[(&b"b"[..], ()), (b"a", ())]);
    "a sorted set": packed(&[(&b"b"[..], f64::NEG_INFINITY), (b"a", 1.5)]);
    "a list": packed(&[&b"a"[..], b"a"]);
    "the starts of the longest short word and of a long one":
        [65_534, 65_535].map(|size| packed(&[&vec![7; size][..]]).slice(..12)).concat();
}
