//! A digest of all that one run of a request reads and writes.
//!
//! Two runs with the same footprint differ only in their time, so the reply of either is true of both.

use bytes::Bytes;
use ebb_protocol::expiry::{Deadline, Micros, Now};
use ebb_protocol::operation::Keys;
use ebb_protocol::store::{KeyPage, ReadError};
use ebb_protocol::token::Token;
use ebb_protocol::value::{Metadata, Part, Span, Value};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) struct Footprint<'a> {
    keys: &'a mut dyn Keys,
    digests: Digests,
    has_read_the_clock: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Digests {
    pub whole: u64,
    /// Only another request changes this part, or a key's end.
    pub reads: u64,
}

impl<'a> Footprint<'a> {
    pub fn of(keys: &'a mut dyn Keys) -> Self {
        Self { keys, digests: Digests::default(), has_read_the_clock: false }
    }

    /// `None` unless the run has read the clock, so that its reply may change with nothing else.
    pub fn digests_if_timed(&self) -> Option<Digests> {
        self.has_read_the_clock.then_some(self.digests)
    }

    /// The notes are summed, since a request's writes come in no fixed order.
    fn note(&mut self, access: &str, key: &[u8], found: Option<(Metadata, &[u8])>) {
        let place = xxh3_64_with_seed(key, xxh3_64(access.as_bytes()));
        let note = found.map_or(place, |(Metadata { header, size }, bytes)| {
            let shape = [header.seed(), size as u64].map(u64::to_le_bytes);
            xxh3_64_with_seed(bytes, xxh3_64_with_seed(shape.as_flattened(), place))
        });
        self.digests.whole = self.digests.whole.wrapping_add(note);
        self.digests.reads = self.digests.reads.wrapping_add(note);
    }

    fn note_write(&mut self, access: &str, key: &[u8], value: Option<&Value>) {
        let reads = self.digests.reads;
        self.note_value(access, key, value);
        self.digests.reads = reads;
    }

    fn note_value(&mut self, access: &str, key: &[u8], value: Option<&Value>) {
        self.note(access, key, value.map(|value| (value.metadata(), &value.bytes[..])));
    }

    fn note_fact(&mut self, access: &str, key: &[u8], fact: u64) {
        self.note_value(access, key, Some(&Bytes::copy_from_slice(&fact.to_le_bytes()).into()));
    }
}

impl Keys for Footprint<'_> {
    fn value(&mut self, key: &[u8]) -> Result<Option<Value>, ReadError> {
        self.keys.value(key).inspect(|value| self.note_value("value", key, value.as_ref()))
    }

    fn metadata(&mut self, key: &[u8]) -> Result<Option<Metadata>, ReadError> {
        self.keys.metadata(key).inspect(|found| self.note("metadata", key, found.map(|it| (it, &[][..]))))
    }

    fn part(&mut self, key: &[u8], span: Span) -> Result<Option<Part>, ReadError> {
        let part = self.keys.part(key, span)?;
        let access = format!("part {} {}", span.first, span.last);
        self.note(&access, key, part.as_ref().map(|part| (part.metadata, &part.bytes[..])));
        Ok(part)
    }

    fn put(&mut self, key: Bytes, value: Option<Value>) {
        self.note_write("put", &key, value.as_ref());
        self.keys.put(key, value);
    }

    fn now(&mut self) -> Result<Now, ReadError> {
        self.has_read_the_clock = true;
        self.keys.now()
    }

    fn unique_time(&mut self) -> Result<Micros, ReadError> {
        self.has_read_the_clock = true;
        self.keys.unique_time()
    }

    /// This time goes only into deadlines, and no reply shows one without [`Self::now`].
    fn start_of_life(&mut self) -> Result<Now, ReadError> {
        self.keys.start_of_life()
    }

    fn is_rehearsal(&self) -> bool {
        self.keys.is_rehearsal()
    }

    fn note_made(&mut self, bytes: usize) {
        self.keys.note_made(bytes);
    }

    fn has_passed(&mut self, deadline: Deadline) -> Result<bool, ReadError> {
        let has_passed = self.keys.has_passed(deadline)?;
        self.note_fact("deadline", &deadline.get().to_le_bytes(), has_passed.into());
        Ok(has_passed)
    }

    fn note_new_deadline(&mut self) {
        self.keys.note_new_deadline();
    }

    fn watch(&mut self, key: &[u8]) -> u64 {
        let version = self.keys.watch(key);
        self.note_fact("watch", key, version);
        version
    }

    fn token(&mut self, token: &Token) -> Result<Option<Bytes>, ReadError> {
        let kept = self.keys.token(token)?;
        self.note_value("token", &token.name, kept.clone().map(Value::from).as_ref());
        Ok(kept)
    }

    fn keep_token(&mut self, token: &Token, reply: Bytes) -> Result<(), ReadError> {
        self.note_write("kept token", &token.name, Some(&reply.clone().into()));
        self.keys.keep_token(token, reply)
    }

    /// No request that scans reads the clock.
    fn scan(&mut self, from_rank: u64, limit: usize) -> Result<KeyPage, ReadError> {
        self.keys.scan(from_rank, limit)
    }
}
