//! A log's entries. Each is encoded once, by its primary, and is sent, logged and kept in that form.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::expiry::{NO_RANK, RECORD_KEY};
use crate::log::{Checksum, EntryId, Position};
use crate::slots::{MAX_KEY_BYTES, SLOTS, first_rank, rank_of};
use crate::token::{self, Token};
use crate::value::{Header, Value};

/// The most that the numbers in an entry take, and those in each of its effects.
const ENTRY_OVERHEAD: usize = 54;
const EFFECT_OVERHEAD: usize = 8;
const SOUND: &str = "an entry is sound";

/// A key's new value, or its deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effect {
    pub key: Bytes,
    pub value: Option<Value>,
}

/// What follows an effect's key in an entry.
#[derive(Serialize, Deserialize)]
enum Change<B> {
    Delete,
    Set(B),
    SetWithHeader(Header, B),
}

impl Serialize for Effect {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let change = match &self.value {
            None => Change::Delete,
            Some(value) if value.has_default_header() => Change::Set(&value.bytes),
            Some(value) => Change::SetWithHeader(value.header, &value.bytes),
        };
        (&self.key, change).serialize(serializer)
    }
}

/// A deduplication record's key begins with its slot, in two bytes.
const DEDUP_KEY_BYTES: std::ops::RangeInclusive<usize> = 3..=7;

/// Where a dedup record's row is in a tree, or `None` if no dedup record has this key. It lies among the keys of its
/// slot. Its hash is the inverse of the one in [`rank_of`], so a user's key with the same bytes is another row.
pub fn dedup_rank(key: &[u8]) -> Option<u64> {
    let first = first_rank(dedup_slot(key)?);
    Some(Token::from_key(key).map_or_else(|| first | (!rank_of(key) & (first_rank(1) - 1)), |it| it.rank()))
}

fn dedup_slot(key: &[u8]) -> Option<u16> {
    let slot = u16::from_be_bytes(*key.first_chunk()?);
    let fits = DEDUP_KEY_BYTES.contains(&key.len()) || key.len() == token::KEY_BYTES;
    (fits && usize::from(slot) < SLOTS).then_some(slot)
}

type BorrowedEffect<'a> = (&'a [u8], Change<&'a [u8]>);

/// What follows an entry's effects. Earlier releases wrote the first two.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Trailer {
    Empty,
    Nonce(u64),
    /// The checksum of the log before it. Its own is then a hash of its bytes.
    After(Checksum),
    /// The part of an entry that a split leaves has the checksum of the `whole`.
    Full {
        previous: Checksum,
        nonce: Option<u64>,
        whole: Option<Checksum>,
    },
    /// Like `After`, for the entry with which a primary succeeds itself.
    Succession(Checksum),
}

/// One atomic write. It names each key once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    /// The position, the effects, the trailer and then any rows of dedup records, in postcard. Part of the stored format.
    encoded: Bytes,
}

impl Entry {
    /// The entry that opens an epoch has no effects, and neither has a proof's.
    pub fn new(position: Position, effects: &[Effect], proof_nonce: Option<u64>) -> Self {
        Self::with_dedup_records(position, effects, proof_nonce, &[])
    }

    /// Makes an entry with no checksum, as earlier releases did.
    pub fn with_dedup_records(
        position: Position,
        effects: &[Effect],
        proof_nonce: Option<u64>,
        dedup_records: &[Effect],
    ) -> Self {
        Self::encode(position, effects, proof_nonce.map_or(Trailer::Empty, Trailer::Nonce), dedup_records)
    }

    /// The next entry of a log that has this checksum.
    pub fn after(
        previous: Checksum,
        position: Position,
        effects: &[Effect],
        proof_nonce: Option<u64>,
        dedup_records: &[Effect],
    ) -> Self {
        let trailer = match proof_nonce {
            None => Trailer::After(previous),
            nonce => Trailer::Full { previous, nonce, whole: None },
        };
        Self::encode(position, effects, trailer, dedup_records)
    }

    /// Opens an epoch for the primary of the one before, which has sealed nobody.
    pub fn succession(previous: Checksum, position: Position) -> Self {
        Self::encode(position, &[], Trailer::Succession(previous), &[])
    }

    pub fn is_succession(&self) -> bool {
        matches!(self.trailer(), Trailer::Succession(_))
    }

    fn encode(position: Position, effects: &[Effect], trailer: Trailer, dedup_records: &[Effect]) -> Self {
        let bytes = |effect: &Effect| effect.key.len() + effect.value.as_ref().map_or(0, Value::size);
        let room =
            effects.iter().chain(dedup_records).map(|effect| EFFECT_OVERHEAD + bytes(effect)).sum::<usize>();
        let mut encoded = Vec::with_capacity(ENTRY_OVERHEAD + room);
        postcard::to_io(&(position, effects, trailer), &mut encoded).expect("memory takes any entry");
        for row in dedup_records {
            assert!(dedup_slot(&row.key).is_some(), "a receipt's key names its slot");
            postcard::to_io(row, &mut encoded).expect("memory takes any entry");
        }
        Self { position, encoded: encoded.into() }
    }

    /// `None` if [`Entry::new`] can't have made these bytes.
    pub fn parse(encoded: Bytes) -> Option<Self> {
        Some(Self { position: read(&encoded)?.0, encoded })
    }

    /// Wraps bytes that are known to be sound. With any others, a later call may panic.
    pub fn of_checked(encoded: Bytes) -> Self {
        Self { position: take(&mut &encoded[..]).expect(SOUND), encoded }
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
        self.parts().map_while(|(effect, is_dedup_record)| (!is_dedup_record).then_some(effect))
    }

    pub fn dedup_records(&self) -> impl Iterator<Item = Effect> {
        self.parts().filter_map(|(effect, is_dedup_record)| is_dedup_record.then_some(effect))
    }

    /// The effects and then the dedup records, each after its rank in a tree. A record of the shard's clock has
    /// [`NO_RANK`].
    pub fn rows(&self) -> impl Iterator<Item = (u64, Effect)> {
        self.parts().map(|(effect, is_dedup_record)| match is_dedup_record {
            true if effect.key == RECORD_KEY => (NO_RANK, effect),
            true => (dedup_rank(&effect.key).expect(SOUND), effect),
            false => (rank_of(&effect.key), effect),
        })
    }

    /// The same entry, without its rows outside `ranks`.
    pub fn within(&self, ranks: &std::ops::Range<u64>) -> Self {
        if self.rows().all(|(rank, _)| ranks.contains(&rank) || rank == NO_RANK) {
            return self.clone();
        }
        let effects = self.effects().filter(|row| ranks.contains(&rank_of(&row.key)));
        let dedup_records = self
            .dedup_records()
            .filter(|row| row.key == RECORD_KEY || ranks.contains(&dedup_rank(&row.key).expect(SOUND)));
        let trailer = Trailer::Full {
            previous: self.previous(),
            nonce: self.proof_nonce(),
            whole: Some(self.checksum()),
        };
        Self::encode(self.position, &Vec::from_iter(effects), trailer, &Vec::from_iter(dedup_records))
    }

    /// The entry's rows, each with whether it is a dedup record.
    fn parts(&self) -> impl Iterator<Item = (Effect, bool)> {
        let mut rest = &self.encoded[..];
        let (_, count): (Position, u32) = take(&mut rest).expect(SOUND);
        (0..).map_while(move |part| {
            if part == count {
                take::<Trailer>(&mut rest).expect(SOUND);
            }
            let (key, change) = take_effect(&mut rest)?;
            let slice = |part| self.encoded.slice_ref(part);
            let value = match change {
                Change::Delete => None,
                Change::Set(bytes) => Some(slice(bytes).into()),
                Change::SetWithHeader(header, bytes) => Some(Value { header, bytes: slice(bytes) }),
            };
            Some((Effect { key: slice(key), value }, part >= count))
        })
    }

    pub fn proof_nonce(&self) -> Option<u64> {
        match self.trailer() {
            Trailer::Empty | Trailer::After(_) | Trailer::Succession(_) => None,
            Trailer::Nonce(nonce) => Some(nonce),
            Trailer::Full { nonce, .. } => nonce,
        }
    }

    /// The checksum of the log before it.
    pub fn previous(&self) -> Checksum {
        match self.trailer() {
            Trailer::Empty | Trailer::Nonce(_) => Checksum::default(),
            Trailer::After(previous) | Trailer::Succession(previous) | Trailer::Full { previous, .. } => {
                previous
            }
        }
    }

    /// The checksum of the log that ends with this entry.
    pub fn checksum(&self) -> Checksum {
        match self.trailer() {
            Trailer::Empty | Trailer::Nonce(_) => Checksum::default(),
            Trailer::Full { whole: Some(whole), .. } => whole,
            Trailer::After(_) | Trailer::Succession(_) | Trailer::Full { .. } => {
                Checksum(xxh3_64(&self.encoded))
            }
        }
    }

    pub fn id(&self) -> EntryId {
        EntryId { position: self.position, checksum: self.checksum() }
    }

    fn trailer(&self) -> Trailer {
        read_to_trailer(&mut &self.encoded[..]).expect(SOUND).1
    }
}

/// The position and the trailer of a sound entry.
fn read(mut encoded: &[u8]) -> Option<(Position, Trailer)> {
    let head = read_to_trailer(&mut encoded)?;
    while !encoded.is_empty() {
        take_effect(&mut encoded).filter(|(key, _)| dedup_slot(key).is_some())?;
    }
    Some(head)
}

fn read_to_trailer(encoded: &mut &[u8]) -> Option<(Position, Trailer)> {
    let (position, count): (Position, u32) = take(encoded)?;
    for _ in 0..count {
        take_effect(encoded).filter(|(key, _)| key.len() <= MAX_KEY_BYTES)?;
    }
    Some((position, take(encoded)?))
}

fn take_effect<'a>(bytes: &mut &'a [u8]) -> Option<BorrowedEffect<'a>> {
    if bytes.is_empty() { None } else { take(bytes) }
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
ebb_pins::pin! {
    postcard: Change<Bytes>, Trailer;
    "an entry": {
        let effects = [Effect { key: "\0\x01key".into(), value: Some("value".into()) }];
        Entry::after(Checksum(3), Position { epoch: 1, index: 2 }, &effects, None, &effects).encoded
    };
    "a receipt's rank": dedup_rank(b"\0\x01key").unwrap().to_be_bytes();
    "a token's rank": dedup_rank(&[1; token::KEY_BYTES]).unwrap().to_be_bytes();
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
    fn a_header_has_its_stored_form_and_an_unknown_type_is_refused() {
        let header = Header { deadline: 300.try_into().ok(), ..Header::default() };
        let effects = [Effect { key: "a".into(), value: Some(Value { header, bytes: "xy".into() }) }];
        let entry = Entry::new(POSITION, &effects, None);
        assert_eq!(entry.encoded(), &b"\x02\xac\x02\x01\x01a\x02\x00\x01\xac\x02\x02xy\x00"[..]);
        assert!(Entry::parse(entry.encoded().clone()).unwrap().effects().eq(effects));
        assert!(!Entry::is_sound(b"\x02\xac\x02\x01\x01a\x02\x05\x01\xac\x02\x02xy\x00"));
    }

    #[test]
    fn dedup_records_follow_the_older_form_and_are_no_effects() {
        let dedup_record = Effect { key: Bytes::from_static(b"\x01\x02\x00"), value: Some("r".into()) };
        let entry =
            Entry::with_dedup_records(POSITION, &effects(), None, std::slice::from_ref(&dedup_record));
        let older = Entry::new(POSITION, &effects(), None);
        assert_eq!(entry.encoded(), &[older.encoded(), &b"\x03\x01\x02\x00\x01\x01r"[..]].concat());
        assert!(Entry::is_sound(entry.encoded()) && entry.effects().eq(effects()));
        let (rank, row) = entry.rows().nth(2).unwrap();
        assert!(crate::slots::slot_of_rank(rank) == Some(0x102) && rank != rank_of(&row.key));
        assert!(entry.dedup_records().eq([dedup_record]));
    }

    #[test]
    fn a_checksum_covers_the_entries_before_and_outlasts_a_split() {
        let [one, other] = [1, 2].map(|sum| Entry::after(Checksum(sum), POSITION, &effects(), None, &[]));
        assert!(one.encoded().ends_with(b"\x01b\x00\x02\x01\0\0\0\0\0\0\0"));
        assert!(one.checksum().contradicts(other.checksum()) && one.effects().eq(effects()));
        let part = one.within(&(0..0));
        assert_eq!((part.previous(), part.id(), part.effects().count()), (Checksum(1), one.id(), 0));
        assert!(!Entry::new(POSITION, &effects(), None).checksum().contradicts(one.checksum()));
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
