//! One request's view of its keys. It holds the request to its limits, and changes nothing until the request has ended.
//!
//! Only this module and its children see a stored value. Commands get [`strings`], [`collections`], or a key of [`any`]
//! type without its bytes. So none can mistake one type for another, or write a value back without its type.

mod any;
mod collections;
mod guesses;
mod scripts;
mod strings;

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};

use bumpalo::Bump;
use bytes::Bytes;
use ebb_lua::Budget;
use ebb_protocol::expiry::Now;
use ebb_protocol::key_map::KeyMap;
use ebb_protocol::operation::Keys;
use ebb_protocol::store::ReadError;
use ebb_protocol::token::Token;
use ebb_protocol::value::{Metadata, Part, Span, Value};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::collections::Unpacked;
use self::guesses::Guesses;
pub(crate) use self::strings::{Text, lone_get};
use super::spending::{Spending, TOO_LONG};
use crate::collection::{Meter, Word};
use crate::reply::Reply;
use crate::script::Usage;

/// A short request can name a large value many times, so the values in one reply have their own cap.
pub(crate) const MAX_REPLY_BYTES: usize = 64 << 20;
pub(crate) const REPLY_TOO_LARGE: &str = "ERR reply is too large: ask for at most 64 MiB of values at once";
/// A member does nothing else while it reads, and a value is read whole even to see that it exists.
const MAX_READ_BYTES: usize = 1 << 30;
const LARGE_VALUE_BYTES: usize = 64 << 10;
/// Values are read once, however often they are named, until the request has read this much. Short ones always are.
const REMEMBERED_BYTES: usize = 32 << 20;
pub(super) const SHORT_VALUE_BYTES: usize = 64;
/// A value is read whole after this many parts of it. By the limit on reads, under 64 MiB of such values wait in memory.
const MOST_PARTS: u8 = 16;
/// The replies that one request keeps with tokens. Any one value fits.
const MAX_KEPT_BYTES: usize = 9 << 20;
/// A value is logged whole, however little of it changes. This keeps an entry about as small as a request.
pub(crate) const MAX_REWRITTEN_BYTES: usize = 32 << 20;

/// Why a request ends early.
pub(crate) enum Stop {
    Unread(ReadError),
    Limit(&'static str),
    /// This ends only the command, as its reply.
    Error(Reply),
}

impl From<Reply> for Stop {
    fn from(error: Reply) -> Self {
        Self::Error(error)
    }
}

pub(crate) struct Draft<'a> {
    keys: &'a mut dyn Keys,
    written: KeyMap<Option<Value>>,
    read: KeyMap<Option<Value>>,
    metadata: KeyMap<Option<Metadata>>,
    parts_read: KeyMap<u8>,
    collections: BTreeMap<Word<'a>, Unpacked<'a>>,
    /// Has the bytes of their elements.
    arena: &'a Bump,
    meter: Meter<'a>,
    held_bytes: usize,
    pub budget: Budget,
    pub scripts: Usage,
    guesses: Guesses,
    seed: u64,
    random: Option<SmallRng>,
    tokens: HashMap<Token, Bytes>,
    kept_bytes: usize,
    rewritten_bytes: usize,
    read_bytes: usize,
    /// The part of those that is whole values.
    whole_bytes: usize,
    reply_bytes: usize,
}

impl<'a> Draft<'a> {
    /// A request that meets a limit gets only that error. Runs with the same `seed` make the same random choices.
    pub fn run(
        keys: &mut dyn Keys,
        (seed, spending): (u64, &Cell<Spending>),
        request: impl FnOnce(&mut Draft) -> Result<Reply, Stop>,
    ) -> Result<Reply, ReadError> {
        let is_rehearsal = keys.is_rehearsal();
        let budget = match spending.get().budget(is_rehearsal) {
            Ok(budget) => budget,
            Err(error) => return Ok(Reply::error(error)),
        };
        let (arena, work) = (Bump::new(), Cell::new(0));
        let mut draft = Draft {
            keys,
            written: KeyMap::default(),
            read: KeyMap::default(),
            metadata: KeyMap::default(),
            parts_read: KeyMap::default(),
            collections: BTreeMap::new(),
            arena: &arena,
            meter: Meter(&work),
            held_bytes: 0,
            budget,
            scripts: Usage::default(),
            guesses: Guesses::after(spending.get().values_found(), spending.get().has_run()),
            seed,
            random: None,
            tokens: HashMap::new(),
            kept_bytes: 0,
            rewritten_bytes: 0,
            read_bytes: 0,
            whole_bytes: 0,
            reply_bytes: 0,
        };
        let outcome = request(&mut draft).and_then(|reply| draft.pack_all().map(|()| reply));
        spending.update(|it| it.after(is_rehearsal, draft.budget.time_used(), draft.guesses.values_found));
        match outcome {
            _ if draft.guesses.are_any_made() => Err(ReadError::Pending),
            Ok(reply) => {
                draft.tokens.into_iter().try_for_each(|(token, kept)| draft.keys.keep_token(&token, kept))?;
                draft.written.into_pairs().for_each(|(key, value)| draft.keys.put(key, value));
                Ok(reply)
            }
            Err(Stop::Limit(error)) => Ok(Reply::error(error)),
            Err(Stop::Error(error)) => Ok(error),
            Err(Stop::Unread(error)) => Err(error),
        }
    }

    /// The time to unpack a large value isn't charged, since the limit on bytes that are read bounds it.
    fn fetch<T>(
        &mut self,
        read: impl FnOnce(&mut dyn Keys) -> Result<Option<T>, ReadError>,
        size: impl FnOnce(&T) -> usize,
    ) -> Result<Option<T>, Stop> {
        let is_large = |found: &Result<Option<T>, _>| {
            found.as_ref().is_ok_and(|it| it.as_ref().is_some_and(|it| size(it) >= LARGE_VALUE_BYTES))
        };
        let found = self.budget.excuse_if(|| read(self.keys), is_large);
        self.guesses.absent_if_cold(found)
    }

    fn value(&mut self, key: &Bytes) -> Result<Option<Value>, Stop> {
        if let Some(value) = self.written.get(key).or_else(|| self.read.get(key)) {
            return Ok(value.clone());
        }
        let value = self.fetch(|keys| keys.value(key), Value::size)?;
        self.guesses.values_found += usize::from(value.is_some());
        let bytes = value.as_ref().map_or(0, Value::size);
        self.count_read(bytes)?;
        self.whole_bytes += bytes;
        if bytes <= SHORT_VALUE_BYTES || self.whole_bytes <= REMEMBERED_BYTES {
            self.read.insert(key.clone(), value.clone());
        }
        Ok(value)
    }

    fn metadata(&mut self, key: &[u8]) -> Result<Option<Metadata>, Stop> {
        if let Some(value) = self.written.get(key).or_else(|| self.read.get(key)) {
            return Ok(value.as_ref().map(Value::metadata));
        } else if let Some(metadata) = self.metadata.get(key) {
            return Ok(*metadata);
        }
        let metadata = self.fetch(|keys| keys.metadata(key), |metadata| metadata.size)?;
        self.count_read(metadata.map_or(0, |metadata| metadata.size))?;
        self.metadata.insert(Bytes::copy_from_slice(key), metadata);
        Ok(metadata)
    }

    /// All that a request reads from disk waits in memory until it runs, so it asks for no more than it needs.
    fn part(&mut self, key: &Bytes, span: Span) -> Result<Option<Part>, Stop> {
        let parts_read = self.parts_read.get(key).copied().unwrap_or(0);
        if parts_read == MOST_PARTS || self.written.get(key).or_else(|| self.read.get(key)).is_some() {
            return Ok(self.value(key)?.map(|value| value.part(span)));
        }
        let part = self.fetch(|keys| keys.part(key, span), |part| part.metadata.size)?;
        self.count_read(part.as_ref().map_or(0, |part| part.metadata.size))?;
        // A rehearsal finds every key absent, and must still ask for the whole value if a later command needs it.
        if part.as_ref().map_or(!self.is_rehearsal(), |part| part.bytes.len() == part.metadata.size) {
            let whole = part.clone().map(|part| Value { header: part.metadata.header, bytes: part.bytes });
            self.read.insert(key.clone(), whole);
        } else {
            self.parts_read.insert(key.clone(), parts_read + 1);
        }
        Ok(part)
    }

    /// `None` deletes. Returns what the request wrote there before.
    fn write(&mut self, key: Bytes, value: Option<Value>) -> Option<Value> {
        self.collections.remove(&key[..]);
        self.written.insert(key, value).flatten()
    }

    /// The same for a value that the request didn't carry, and that may be large.
    fn rewrite(&mut self, key: Bytes, value: Value) -> Result<(), Stop> {
        let bytes = value.size();
        let replaced = self.write(key, Some(value)).map_or(0, |value| value.size());
        self.count_written(bytes.saturating_sub(replaced))
    }

    /// For bytes that the request didn't carry.
    pub fn count_written(&mut self, bytes: usize) -> Result<(), Stop> {
        self.rewritten_bytes += bytes;
        if self.rewritten_bytes > MAX_REWRITTEN_BYTES {
            return Err(Stop::Limit("ERR request writes too much: change at most 32 MiB of values at once"));
        }
        Ok(())
    }

    pub fn random(&mut self) -> &mut SmallRng {
        self.random.get_or_insert_with(|| SmallRng::seed_from_u64(self.seed))
    }

    pub fn now(&mut self) -> Result<Now, Stop> {
        self.keys.now().map_err(Stop::Unread)
    }

    pub fn start_of_life(&mut self) -> Result<Now, Stop> {
        self.keys.start_of_life().map_err(Stop::Unread)
    }

    pub fn watch(&mut self, key: &[u8]) -> u64 {
        self.keys.watch(key)
    }

    pub fn token(&mut self, token: &Token) -> Result<Option<Bytes>, Stop> {
        if let Some(kept) = self.tokens.get(token) {
            return Ok(Some(kept.clone()));
        }
        let kept = self.keys.token(token).map_err(Stop::Unread)?;
        self.count_read(kept.as_ref().map_or(0, Bytes::len))?;
        Ok(kept)
    }

    pub fn keep_token(&mut self, token: Token, kept: Bytes) -> Result<(), Stop> {
        self.kept_bytes += kept.len();
        if self.kept_bytes > MAX_KEPT_BYTES {
            return Err(Stop::Limit("ERR reply is too large for ONCE to remember: it may have 9 MiB"));
        }
        self.tokens.insert(token, kept);
        Ok(())
    }

    pub fn reply_with(&mut self, value: Option<Bytes>) -> Result<Reply, Stop> {
        self.count_reply(value.as_ref().map_or(0, Bytes::len))?;
        Ok(Reply::optional(value))
    }

    pub fn count_read(&mut self, bytes: usize) -> Result<(), Stop> {
        self.read_bytes += bytes;
        if self.read_bytes > MAX_READ_BYTES {
            return Err(Stop::Limit("ERR request reads too much: name at most 1 GiB of values at once"));
        }
        self.check_time()
    }

    /// Comes between any two commands, and with each read. So work that nothing else counts has a limit too.
    pub fn check_time(&mut self) -> Result<(), Stop> {
        if self.budget.has_time() { Ok(()) } else { Err(Stop::Limit(TOO_LONG)) }
    }

    pub fn count_reply(&mut self, bytes: usize) -> Result<(), Stop> {
        self.check_reply(bytes)?;
        self.reply_bytes += bytes;
        Ok(())
    }

    pub fn check_reply(&self, more_bytes: usize) -> Result<(), Stop> {
        if more_bytes > MAX_REPLY_BYTES - self.reply_bytes {
            Err(Stop::Limit(REPLY_TOO_LARGE))
        } else {
            Ok(())
        }
    }
}
