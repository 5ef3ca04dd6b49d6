//! A draft's collections. Each is unpacked when it is first used, and packed when the request ends.
//!
//! An empty collection and an absent key are the same thing, so no command has to create or delete one.

use bytes::Bytes;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::value::{Header, Part, Span, Value, ValueType};

use super::{Draft, Stop};
use crate::collection::{Collection, Hash, Head, List, Meter, Set, SortedSet, Word};
use crate::reply::{Reply, WRONG_TYPE};

/// The memory for one request's unpacked collections and their commands' words.
const MAX_HELD_BYTES: usize = 96 << 20;
/// About what an element takes beyond its bytes.
const ELEMENT_BYTES: usize = 48;
/// A length is read from so much of a value. A short one is then whole, and needn't be read again for a change.
const START_BYTES: i64 = 4 << 10;
const HOLDS_TOO_MUCH: &str = "ERR request uses too many collections: they may take 96 MiB of memory at once";
const TOO_LARGE: &str = "ERR collection is too large: a hash, set, sorted set or list may take 1 MiB";
const UNREADABLE: &str = "ERR this key's value is in no layout that this release of Ebb can read";

#[derive(Clone)]
pub(super) struct Unpacked<'a> {
    collection: Collection<'a>,
    deadline: Option<Deadline>,
    /// Even if no element has changed.
    must_be_written: bool,
}

impl Unpacked<'_> {
    pub fn value_type(&self) -> ValueType {
        self.collection.value_type()
    }

    pub fn deadline(&self) -> Option<Deadline> {
        self.deadline
    }

    pub fn set_deadline(&mut self, deadline: Option<Deadline>) {
        (self.deadline, self.must_be_written) = (deadline, true);
    }

    fn is_changed(&self) -> bool {
        self.must_be_written || self.collection.is_changed()
    }
}

macro_rules! openers {
    ($($name:ident $kind:ident),*) => {$(
        pub fn $name(&mut self, key: Word<'a>) -> Result<&mut $kind<'a>, Stop> {
            match self.open(key, ValueType::$kind)? {
                Collection::$kind(collection) => Ok(collection),
                _ => Err(WRONG_TYPE.into()),
            }
        }
    )*};
}

impl<'a> Draft<'a> {
    openers!(hash Hash, set Set, sorted_set SortedSet, list List);

    /// The number of a collection's elements, which needn't be unpacked for that.
    pub fn length(&mut self, key: Word<'a>, wanted: ValueType) -> Result<usize, Stop> {
        if let Some(Unpacked { collection, .. }) = self.unpacked(key) {
            return if collection.value_type() == wanted {
                Ok(collection.len())
            } else {
                Err(WRONG_TYPE.into())
            };
        }
        let start = self.part(&Bytes::copy_from_slice(key), Span { first: 0, last: START_BYTES })?;
        let Some(Part { metadata, bytes }) = start else { return Ok(0) };
        match head_of(metadata.header, &bytes, wanted)? {
            head if head.has_field_deadlines => Ok(self.hash(key)?.len()),
            head => Ok(head.length),
        }
    }

    /// It replaces a value of any type, with its deadline. Returns its length.
    pub fn store(&mut self, key: Word<'a>, collection: Collection<'a>) -> Result<usize, Stop> {
        let length = collection.len();
        self.count_held(length * ELEMENT_BYTES)?;
        if length > 0 || self.presence(key)?.is_some() {
            self.collections.insert(key, Unpacked { collection, deadline: None, must_be_written: true });
        }
        Ok(length)
    }

    /// Copies words to where they last as long as the request, so that collections can take them.
    pub fn hold(&mut self, words: &[Bytes]) -> Result<&'a [Word<'a>], Stop> {
        self.count_held(words.iter().map(|word| word.len() + ELEMENT_BYTES).sum())?;
        let arena = self.arena;
        Ok(arena.alloc_slice_fill_iter(words.iter().map(|word| &*arena.alloc_slice_copy(word))))
    }

    pub fn hold_one(&mut self, word: &[u8]) -> Result<Word<'a>, Stop> {
        self.count_held(word.len())?;
        Ok(self.arena.alloc_slice_copy(word))
    }

    /// For a deadline that is given to a field, and so may not show in any header.
    pub fn note_new_deadline(&mut self) {
        self.keys.note_new_deadline();
    }

    pub fn meter(&self) -> Meter<'a> {
        self.meter
    }

    /// Holds what the meter shows to the limit on reads. The member paces its requests by it too.
    pub fn count_work(&mut self) -> Result<(), Stop> {
        let work = self.meter.0.take();
        self.note_made(work);
        self.count_read(work)
    }

    /// Of a reply, which may be far larger than the collection that was read for it.
    pub fn count_element(&mut self, bytes: usize) -> Result<(), Stop> {
        self.note_made(bytes);
        self.count_reply(bytes)
    }

    /// `None` unless the key has a collection that is unpacked. Only then are the draft's other maps out of date.
    pub(super) fn unpacked(&mut self, key: &[u8]) -> Option<&mut Unpacked<'a>> {
        if self.collections.get(key)?.collection.len() == 0 && self.collections.remove(key)?.is_changed() {
            self.delete(key);
        }
        self.collections.get_mut(key)
    }

    pub(super) fn pack_all(&mut self) -> Result<(), Stop> {
        while let Some((&key, _)) = self.collections.first_key_value() {
            self.pack(key)?;
            if self.collections.contains_key(key) {
                return Err(Stop::Limit(TOO_LARGE));
            }
        }
        Ok(())
    }

    /// The only way from a collection to a value, so none is ever stored empty or too large. One that is too large stays
    /// unpacked, since the request may yet shrink it.
    pub(super) fn pack(&mut self, key: &[u8]) -> Result<(), Stop> {
        self.unpacked(key);
        let Some((key, mut unpacked)) = self.collections.remove_entry(key).filter(|(_, it)| it.is_changed())
        else {
            return Ok(());
        };
        self.meter.steps(unpacked.collection.len());
        let Some(value) = unpacked.collection.pack(unpacked.deadline) else {
            self.collections.insert(key, unpacked);
            return self.count_work();
        };
        self.meter.bytes(value.size());
        self.count_work()?;
        self.rewrite(Bytes::copy_from_slice(key), value)
    }

    /// It replaces a value of any type.
    pub(super) fn put_unpacked(&mut self, key: Word<'a>, unpacked: Unpacked<'a>) -> Result<(), Stop> {
        self.count_held(unpacked.collection.len() * ELEMENT_BYTES)?;
        self.collections.insert(key, Unpacked { must_be_written: true, ..unpacked });
        Ok(())
    }

    /// What it gives has another type only if it was unpacked before.
    fn open(&mut self, key: Word<'a>, wanted: ValueType) -> Result<&mut Collection<'a>, Stop> {
        self.count_work()?;
        if self.unpacked(key).is_none() {
            let (collection, deadline) = match self.packed(key, wanted)? {
                Some((head, value)) => {
                    self.count_held(head.length * ELEMENT_BYTES)?;
                    let unpacked = Collection::unpack(value.header, self.hold_one(&value.bytes)?, self.meter);
                    let (mut collection, deadline) = unpacked.ok_or(Reply::error(UNREADABLE))?;
                    if let (Collection::Hash(hash), true) = (&mut collection, head.has_field_deadlines) {
                        self.forget_expired_fields(hash)?;
                    }
                    (collection, deadline)
                }
                None => (Collection::empty(wanted, self.meter).ok_or(WRONG_TYPE)?, None),
            };
            self.collections.insert(key, Unpacked { collection, deadline, must_be_written: false });
        }
        Ok(&mut self.collections.get_mut(key).expect("it is unpacked").collection)
    }

    fn packed(&mut self, key: &[u8], wanted: ValueType) -> Result<Option<(Head, Value)>, Stop> {
        let Some(value) = self.value(&Bytes::copy_from_slice(key))? else { return Ok(None) };
        Ok(Some((head_of(value.header, &value.bytes, wanted)?, value)))
    }

    fn forget_expired_fields(&mut self, hash: &mut Hash) -> Result<(), Stop> {
        self.meter.steps(2 * hash.len());
        // All that are earlier than one that has passed have passed too, and the reverse.
        let (mut gone, mut lasting) = (None, Deadline::MAX);
        for deadline in hash.all().iter().filter_map(|(_, field)| field.deadline) {
            if Some(deadline) > gone && deadline < lasting {
                match self.keys.has_passed(deadline).map_err(Stop::Unread)? {
                    true => gone = Some(deadline),
                    false => lasting = deadline,
                }
            }
        }
        hash.forget(|field| field.deadline.is_some() && field.deadline <= gone);
        Ok(())
    }

    fn count_held(&mut self, bytes: usize) -> Result<(), Stop> {
        self.held_bytes += bytes;
        if self.held_bytes > MAX_HELD_BYTES { Err(Stop::Limit(HOLDS_TOO_MUCH)) } else { Ok(()) }
    }
}

fn head_of(header: Header, mut start: &[u8], wanted: ValueType) -> Result<Head, Reply> {
    if header.value_type != wanted {
        return Err(WRONG_TYPE);
    }
    Head::read(header, &mut start).ok_or(Reply::error(UNREADABLE))
}
