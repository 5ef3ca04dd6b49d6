//! A collection's stored form. Its type is in the value's header, and numbers are little-endian.
//!
//! ```text
//! layout: u8    0, or 1 for a hash whose fields have deadlines. Others are free, as for the root of a tree of pages
//! length: u32   of the collection, and never 0
//! time          of the key's own deadline, in layout 1
//! elements      hash:       a field, its value, and in layout 1 its time, in the order in which the fields came
//!               set:        a member, in the order in which they came
//!               sorted set: a member and its score as an f64, by score and then by member
//!               list:       an element, from the left
//! ```
//!
//! A word is its size as a `u16`, and then its bytes. A size of 65,535 says that the real one follows as a `u32`.
//!
//! In layout 1 the header's deadline is the time by which the key or all its fields are gone, or a far one if that is never.
//! A time is 0 for none, or 1 and its distance from that deadline as an `i64`. So stores, backups and restores, which
//! know only headers, free the hash in time, and carry all its deadlines from one clock to another.

use std::convert::identity;

use bytes::{BufMut, Bytes};
use ebb_protocol::expiry::Deadline;
use ebb_protocol::value::{Header, Part, Value, ValueType};

use super::{Collection, Field, Hash, List, Meter, Set, SortedSet, Word};

/// Of its elements as they are packed. Each change writes them all again.
pub const MAX_COLLECTION_BYTES: usize = 1 << 20;
pub(crate) const LONGEST_HEAD: usize = 14;
const PLAIN: u8 = 0;
const WITH_TIMES: u8 = 1;
/// It leaves room for any change of clock.
const FAR: Deadline = Deadline::new(1 << 62).expect("it isn't 0");
const LONG: u16 = u16::MAX;

/// What comes before the elements.
pub(crate) struct Head {
    pub length: usize,
    pub has_field_deadlines: bool,
    /// The key's own.
    pub deadline: Option<Deadline>,
}

/// A deadline's distance from the header's.
#[derive(Clone, Copy)]
struct Time(Option<i64>);

impl Time {
    fn of(deadline: Option<Deadline>, base: Deadline) -> Self {
        let distance =
            |it: Deadline| (i128::from(it.get()) - i128::from(base.get())).min(i64::MAX.into()) as i64;
        Self(deadline.map(distance))
    }

    /// A header loses its deadline where its shard's clock is unknown. In doubt a field then lasts, as a key does.
    fn deadline(self, header: Header) -> Option<Deadline> {
        Deadline::new(header.deadline?.get().saturating_add_signed(self.0?).max(1))
    }
}

impl Head {
    /// Takes it from the start of a value. `None` if this release can't have written it.
    pub fn read(header: Header, rest: &mut Word) -> Option<Self> {
        let ([layout], length) = (take(rest)?, u32::from_le_bytes(take(rest)?) as usize);
        let deadline = match layout {
            PLAIN => header.deadline,
            WITH_TIMES if header.value_type == ValueType::Hash => Time::read(rest)?.deadline(header),
            _ => return None,
        };
        let is_sound = (1..=MAX_COLLECTION_BYTES / 2).contains(&length);
        is_sound.then_some(Self { length, has_field_deadlines: layout == WITH_TIMES, deadline })
    }
}

/// The bytes by which the key's own deadline lengthens the value that has this head. Most values keep it in their header.
pub fn deadline_bytes(head: &Part) -> usize {
    match (head.metadata.header.value_type, &head.bytes[..]) {
        (ValueType::Hash, [WITH_TIMES, _, _, _, _, 1, ..]) => size_of::<i64>(),
        _ => 0,
    }
}

/// An element, or a part of one.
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

impl Packed<'_> for Time {
    fn size(self) -> usize {
        self.0.map_or(1, |_| 9)
    }

    fn write(self, out: &mut Vec<u8>) {
        out.put_u8(self.0.is_some().into());
        self.0.into_iter().for_each(|distance| out.put_i64_le(distance));
    }

    fn read(rest: &mut Word) -> Option<Self> {
        match take(rest)? {
            [0] => Some(Self(None)),
            [1] => Some(Self(Some(i64::from_le_bytes(take(rest)?)))),
            _ => None,
        }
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
    /// With its key's deadline. `None` for a string, and for bytes that this release can't have written.
    pub fn unpack(
        header: Header,
        mut packed: Word<'a>,
        meter: Meter<'a>,
    ) -> Option<(Self, Option<Deadline>)> {
        let Head { length, has_field_deadlines, deadline } = Head::read(header, &mut packed)?;
        meter.steps(length);
        let collection = match header.value_type {
            ValueType::String => return None,
            ValueType::Hash if has_field_deadlines => {
                let field = |(name, (value, time)): (_, (_, Time))| {
                    (name, Field { value, deadline: time.deadline(header) })
                };
                Self::Hash(Hash::of(read_all(length, packed, field)?, meter))
            }
            ValueType::Hash => {
                let field = |(name, value): (_, Word<'a>)| (name, value.into());
                Self::Hash(Hash::of(read_all(length, packed, field)?, meter))
            }
            ValueType::Set => Self::Set(Set::of(read_all(length, packed, identity)?, meter)),
            ValueType::SortedSet => {
                Self::SortedSet(SortedSet::of_ordered(read_all(length, packed, identity)?, meter))
            }
            ValueType::List => Self::List(List::of(read_all(length, packed, identity)?, meter)),
        };
        Some((collection, deadline))
    }

    /// With its key's deadline. `None` if it is too large.
    pub fn pack(&mut self, deadline: Option<Deadline>) -> Option<Value> {
        let mut header = Header { value_type: self.value_type(), deadline };
        let bytes = match self {
            Self::Hash(hash) => match hash.all() {
                all if all.iter().any(|(_, field)| field.deadline.is_some()) => {
                    let last = all.iter().map(|(_, field)| field.deadline.unwrap_or(FAR)).max();
                    let base = last.into_iter().chain(deadline).fold(FAR, Deadline::min);
                    header.deadline = Some(base);
                    let fields =
                        all.iter().map(|&(name, it)| (name, (it.value, Time::of(it.deadline, base))));
                    write_all(Some(Time::of(deadline, base)), fields)
                }
                all => write_all(None, all.iter().map(|&(name, field)| (name, field.value))),
            },
            Self::Set(set) => write_all(None, set.all().iter().copied()),
            Self::SortedSet(set) => write_all(None, set.all().iter().copied()),
            Self::List(list) => write_all(None, list.all()),
        };
        Some(Value { header, bytes: bytes? })
    }
}

/// Whether a collection can take these elements, which are as [`maker_of`](super::maker_of) takes them.
pub fn fits(value_type: ValueType, words: &[Vec<u8>]) -> bool {
    let is_score = |place| value_type == ValueType::SortedSet && place % 2 == 0;
    let size = |(place, word): (usize, &Vec<u8>)| if is_score(place) { 0.0.size() } else { word[..].size() };
    words.iter().enumerate().map(size).sum::<usize>() <= MAX_COLLECTION_BYTES
}

fn take<const BYTES: usize>(rest: &mut &[u8]) -> Option<[u8; BYTES]> {
    let taken;
    (taken, *rest) = rest.split_first_chunk()?;
    Some(*taken)
}

fn read_all<'a, T: Packed<'a>, E>(
    length: usize,
    mut rest: Word<'a>,
    element: impl Fn(T) -> E,
) -> Option<Vec<E>> {
    // Most writes add one.
    let mut all = Vec::with_capacity(length.min(rest.len()) + 1);
    for _ in 0..length {
        all.push(element(T::read(&mut rest)?));
    }
    rest.is_empty().then_some(all)
}

/// `time` is that of the key's deadline, in the layout that has one.
fn write_all<'a, T: Packed<'a>>(
    time: Option<Time>,
    all: impl ExactSizeIterator<Item = T> + Clone,
) -> Option<Bytes> {
    let size = Some(all.clone().map(T::size).sum()).filter(|size: &usize| *size <= MAX_COLLECTION_BYTES)?;
    let mut out = Vec::with_capacity(5 + time.map_or(0, Time::size) + size);
    out.put_u8(time.map_or(PLAIN, |_| WITH_TIMES));
    out.put_u32_le(all.len() as u32);
    time.into_iter().for_each(|time| time.write(&mut out));
    all.for_each(|element| element.write(&mut out));
    Some(out.into())
}

#[cfg(test)]
fn packed<'a, T: Packed<'a>>(all: &[T]) -> Bytes {
    write_all(None, all.iter().copied()).unwrap()
}

#[cfg(test)]
ebb_pins::pin! {
    "a hash": packed(&[(&b"field"[..], &b"value"[..]), (b"", b"")]);
    "a hash whose fields have deadlines, after its header's seed": {
        let (work, field) = (0.into(), |deadline| Field { value: b"v", deadline: Deadline::new(deadline) });
        let mut hash = Collection::Hash(Hash::of(vec![(&b"a"[..], field(7)), (b"b", field(0))], Meter(&work)));
        let values = [9, 0].map(|deadline| hash.pack(Deadline::new(deadline)).unwrap());
        values.map(|it| [&it.header.seed().to_le_bytes()[..], &it.bytes].concat()).concat()
    };
    "a set": packed(&[(&b"b"[..], ()), (b"a", ())]);
    "a sorted set": packed(&[(&b"b"[..], f64::NEG_INFINITY), (b"a", 1.5)]);
    "a list": packed(&[&b"a"[..], b"a"]);
    "the starts of the longest short word and of a long one":
        [65_534, 65_535].map(|size| packed(&[&vec![7; size][..]]).slice(..12)).concat();
}
