//! What clients ask. Each value names its writer and counts the writes before it, so any answer can be judged at once.
//!
//! A deleted value could carry no count. So each key has a *twin* in its slot, which every write sets or deletes
//! in the same entry, and the key's value says which it did.

pub mod gateways;
pub mod locks;
pub mod pipelines;
mod scripts;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::{Buf, BufMut, Bytes};
use ebb_member::core::Command;
use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::store::ReadError;
use ebb_protocol::token::Token;
use ebb_protocol::{ShardId, slots};
use ebb_replication::Cookie;
use serde::{Deserialize, Serialize};

use crate::verdict::require;

const KEYS_PER_SHARD: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub count: u64,
    pub writer: Cookie,
    pub has_twin: bool,
}

impl Version {
    pub fn decode(value: Option<Bytes>) -> Version {
        value.map_or_else(Version::default, |mut value| Version {
            count: value.get_u64(),
            writer: value.get_u64(),
            has_twin: value.get_u8() == 1,
        })
    }

    fn encode(self, bytes: usize) -> Bytes {
        let mut value = Vec::new();
        value.put_u64(self.count);
        value.put_u64(self.writer);
        value.put_u8(self.has_twin.into());
        value.resize(bytes.max(value.len()), 0);
        value.into()
    }

    /// Reads a key, and checks its twin against it.
    pub fn read(
        key: &Bytes,
        parted: &Parted,
        mut get: impl FnMut(&Bytes) -> Result<Option<Bytes>, ReadError>,
    ) -> Result<Version, ReadError> {
        let (version, twin) = (Version::decode(get(key)?), get(&twin_of(key))?);
        let (twin, expected) =
            (twin.map(|twin| Version::decode(Some(twin))), version.has_twin.then_some(version));
        let is_right = twin == expected || parted.explains(key, version, twin);
        require!(Linearizable, is_right, "the twin of {key:?} is {twin:?}, not {expected:?}");
        Ok(version)
    }
}

/// Rows that a person gave up while the other of their pair was readable, each with the first writer since.
/// Requests share it, since some are on their way by then.
#[derive(Clone, Default)]
pub struct Parted(Arc<Mutex<BTreeMap<Bytes, Cookie>>>);

impl Parted {
    pub fn give_up(&self, row: Bytes, first_new_writer: Cookie) {
        self.0.lock().expect("no holder panics").insert(row, first_new_writer);
    }

    /// Whether just the row that was given up is absent, and the other hasn't been written since.
    fn explains(&self, key: &Bytes, version: Version, twin: Option<Version>) -> bool {
        let (absent, left) = match twin {
            None => (twin_of(key), version),
            Some(twin) if version == Version::default() => (key.clone(), twin),
            Some(_) => return false,
        };
        self.0.lock().expect("no holder panics").get(&absent).is_some_and(|first| left.writer < *first)
    }
}

impl std::fmt::Debug for Parted {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.lock().expect("no holder panics").fmt(out)
    }
}

pub fn twin_of(key: &[u8]) -> Bytes {
    [b"{", key, b"}twin"].concat().into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Kind {
    Read,
    Write,
    /// A conditional write, which fails on an odd count.
    WriteIfEven,
    /// A write that deletes the twin.
    Delete,
}

#[derive(Clone, Debug, Serialize)]
pub struct Access {
    pub cookie: Cookie,
    pub key: Bytes,
    pub kind: Kind,
    pub value_bytes: usize,
    /// It also adds one to a counter beside the key, once for each such number.
    pub token: Option<u64>,
    pub uses_lock: bool,
    pub runs_a_script: bool,
    #[serde(skip)]
    pub parted: Parted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub cookie: Cookie,
    pub found: Version,
    pub wrote: bool,
    /// The request's token, and what its first run made of the counter.
    pub counted: Option<(Token, u64)>,
    pub lock: Option<locks::Lock>,
}

impl Operation for Access {
    type Reply = Seen;

    fn slot(&self) -> u16 {
        slots::slot_of(&self.key)
    }

    fn may_write(&self) -> bool {
        self.kind != Kind::Read
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Seen, ReadError> {
        let found = Version::read(&self.key, &self.parted, |key| keys.get(key))?;
        let wrote = self.may_write() && (self.kind != Kind::WriteIfEven || found.count.is_multiple_of(2));
        if wrote {
            let has_twin = self.kind != Kind::Delete;
            let version = Version { count: found.count + 1, writer: self.cookie, has_twin };
            keys.set(self.key.clone(), Some(version.encode(self.value_bytes)));
            keys.set(twin_of(&self.key), has_twin.then(|| version.encode(0)));
        }
        let counted =
            self.token.filter(|_| wrote).map(|number| self.count_once(keys, number)).transpose()?.flatten();
        let lock = self
            .uses_lock
            .then(|| locks::try_lock(keys, &self.key, wrote.then_some(self.cookie)))
            .transpose()?;
        if self.runs_a_script {
            scripts::transfer(keys, &self.key, wrote.then_some(self.cookie), found.count + u64::from(wrote))?;
        }
        Ok(Seen { cookie: self.cookie, found, wrote, counted, lock })
    }
}

impl Access {
    /// As with `ONCE`, nothing counts while a recovery may have lost the token.
    fn count_once(&self, keys: &mut dyn Keys, number: u64) -> Result<Option<(Token, u64)>, ReadError> {
        let mut name = [0; 16];
        (&mut name[..]).put_slice(&[&number.to_be_bytes()[..], &self.key].concat());
        let token = Token { slot: self.slot(), name };
        if let Some(mut first) = keys.token(&token)? {
            return Ok((!first.is_empty()).then(|| (token, first.get_u64())));
        }
        let counter = Bytes::from([b"{", &self.key[..], b"}counter"].concat());
        let count = keys.get(&counter)?.map_or(0, |mut value| value.get_u64()) + 1;
        let value = Bytes::copy_from_slice(&count.to_be_bytes());
        keys.set(counter, Some(value.clone()));
        keys.keep_token(&token, value).map(|()| Some((token, count)))
    }
}

impl Command for Access {
    fn bytes(&self) -> usize {
        self.value_bytes
    }

    fn is_blind_write(&self) -> bool {
        self.kind == Kind::Write && self.token.is_none()
    }

    /// Large values come with large replies, whose deduplication records a gateway has dropped.
    fn encode(&self, seen: Seen) -> Bytes {
        let mut reply = postcard::to_stdvec(&seen).expect("memory takes it");
        reply.resize(reply.len() + self.value_bytes / 64, 0);
        reply.into()
    }
}

impl Seen {
    /// `None` for the answer to a request that no client made.
    pub fn decode(reply: &[u8]) -> Option<Seen> {
        postcard::from_bytes(reply).ok()
    }
}

pub fn keys_for(shards: usize) -> Vec<(ShardId, Bytes)> {
    let keys_of = |shard| {
        let names = (0..).map(|number| Bytes::from(format!("k{number}")));
        let placed = names.map(move |key| (slots::shard_of(slots::slot_of(&key), shards), key));
        placed.filter(move |(home, _)| *home == ShardId(shard)).take(KEYS_PER_SHARD)
    };
    (0..shards as u16).flat_map(keys_of).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_row_that_was_given_up_may_be_absent_and_only_until_the_next_write() {
        let key = Bytes::from_static(b"k");
        let by = |writer| Version { count: 1, writer, has_twin: true };
        let none = Version::default();
        let pairs =
            [(by(4), None), (none, Some(by(4))), (by(5), None), (none, Some(by(5))), (by(4), Some(by(3)))];
        let explained = |row| {
            let parted = Parted::default();
            parted.give_up(row, 5);
            pairs.map(|(version, twin)| parted.explains(&key, version, twin))
        };
        assert_eq!(explained(twin_of(&key)), [true, false, false, false, false]);
        assert_eq!(explained(key.clone()), [false, true, false, false, false]);
        assert_eq!(explained("another".into()), [false; 5]);
    }
}
