//! Hashes, sets, sorted sets and lists, and the commands that move a key of any type.
//!
//! A collection is stored as one [packed] value. A request unpacks it once, however many of its commands use it, and
//! packs it again at its end. A gateway sends a command's words as they came, and the member reads them as it runs it.

mod algebra;
mod entries;
mod export;
mod field_deadlines;
mod hash;
mod list;
mod packed;
mod picks;
mod ranges;
mod rename;
mod replies;
mod scan;
mod set;
mod sorted_set;
mod verbs;
mod words;

use std::cell::Cell;

use bytes::Bytes;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::value::ValueType;
use serde::{Deserialize, Serialize};

use self::entries::Entries;
pub use self::export::{commands_for, in_unix_time, maker_of};
pub(crate) use self::list::List;
pub(crate) use self::packed::{Head, LONGEST_HEAD};
pub use self::packed::{MAX_COLLECTION_BYTES, deadline_bytes, fits};
pub(crate) use self::sorted_set::SortedSet;
pub(crate) use self::verbs::{COMMANDS, Verb};
use crate::command::{Draft, Stop};
use crate::reply::Reply;
use crate::table::Keys;

/// An element or an argument. It lasts as long as its request runs.
pub(crate) type Word<'a> = &'a [u8];
pub(crate) type Hash<'a> = Entries<'a, Field<'a>>;
pub(crate) type Set<'a> = Entries<'a, ()>;
type Outcome = Result<Reply, Stop>;

/// What a hash has under a name.
#[derive(Clone, Copy)]
pub(crate) struct Field<'a> {
    pub value: Word<'a>,
    pub deadline: Option<Deadline>,
}

impl<'a> From<Word<'a>> for Field<'a> {
    fn from(value: Word<'a>) -> Self {
        Self { value, deadline: None }
    }
}

#[derive(Clone)]
pub(crate) enum Collection<'a> {
    Hash(Hash<'a>),
    Set(Set<'a>),
    SortedSet(SortedSet<'a>),
    List(List<'a>),
}

/// Adds up a request's work on elements, as the bytes that would take as long to read.
#[derive(Clone, Copy)]
pub(crate) struct Meter<'a>(pub &'a Cell<usize>);

impl Meter<'_> {
    /// For elements that are each passed over, compared or copied.
    pub fn steps(self, elements: usize) {
        self.bytes(elements * 16);
    }

    pub fn bytes(self, bytes: usize) {
        self.0.set(self.0.get() + bytes);
    }
}

impl<'a> Collection<'a> {
    /// `None` for a string.
    pub fn empty(value_type: ValueType, meter: Meter<'a>) -> Option<Self> {
        Some(match value_type {
            ValueType::String => return None,
            ValueType::Hash => Self::Hash(Hash::of(Vec::new(), meter)),
            ValueType::Set => Self::Set(Set::of(Vec::new(), meter)),
            ValueType::SortedSet => Self::SortedSet(SortedSet::of_ordered(Vec::new(), meter)),
            ValueType::List => Self::List(List::of(Vec::new(), meter)),
        })
    }

    pub fn value_type(&self) -> ValueType {
        match self {
            Self::Hash(_) => ValueType::Hash,
            Self::Set(_) => ValueType::Set,
            Self::SortedSet(_) => ValueType::SortedSet,
            Self::List(_) => ValueType::List,
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Hash(hash) => hash.len(),
            Self::Set(set) => set.len(),
            Self::SortedSet(set) => set.len(),
            Self::List(list) => list.len(),
        }
    }

    /// Whether it has been written to since it was unpacked.
    pub fn is_changed(&self) -> bool {
        match self {
            Self::Hash(hash) => hash.is_changed(),
            Self::Set(set) => set.is_changed(),
            Self::SortedSet(set) => set.is_changed(),
            Self::List(list) => list.is_changed(),
        }
    }
}

/// A command with its arguments.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Invocation {
    pub verb: Verb,
    pub words: Vec<Bytes>,
}

impl Invocation {
    /// The number of arguments has been checked. What it returns has a key.
    pub fn parse(verb: Verb, words: Vec<Bytes>) -> Result<Self, Reply> {
        words::check_count_of_keys(verb, &words)?;
        Ok(Self { verb, words })
    }

    /// Whether [`Self::parse`] could have made it.
    pub fn is_sound(&self) -> bool {
        self.verb.spec().takes(self.words.len()) && words::check_count_of_keys(self.verb, &self.words).is_ok()
    }

    pub fn keys(&self) -> Keys<'_> {
        self.verb.spec().keys(&self.words)
    }

    pub fn run(&self, keys: &mut Draft) -> Outcome {
        let words = keys.hold(&self.words)?;
        let outcome = self.verb.run(keys, words);
        keys.count_work()?;
        outcome
    }
}
