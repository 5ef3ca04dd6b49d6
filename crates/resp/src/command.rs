//! The commands on keys, and how they run.

mod draft;
mod edit;
mod expiry;
pub(crate) mod float;
mod parse;
mod spending;

use bytes::Bytes;
use ebb_protocol::slots::MAX_VALUE_BYTES;
use ebb_protocol::value::{Span, ValueType};
use serde::{Deserialize, Serialize};

use self::draft::Text;
pub(crate) use self::draft::{Draft, MAX_REPLY_BYTES, MAX_REWRITTEN_BYTES, REPLY_TOO_LARGE, Stop, lone_get};
use self::expiry::Expiry;
pub(crate) use self::expiry::{OnlyIf, Unit, When, shown};
pub use self::spending::Spending;
use crate::collection::Invocation;
use crate::reply::{OK, Reply};
use crate::script::Script;
use crate::table::{Keys, keys_of};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Get(Bytes),
    Set {
        key: Bytes,
        value: Bytes,
        condition: Condition,
        returns_old: bool,
        expiry: Expiry,
    },
    GetDel(Bytes),
    /// `None` takes the deadline away.
    GetEx(Bytes, Option<When>),
    GetRange(Bytes, i64, i64),
    /// `None` appends.
    SetRange(Bytes, Option<usize>, Bytes),
    Del(Vec<Bytes>),
    DelIfEq(Bytes, Bytes),
    Exists(Vec<Bytes>),
    StrLen(Bytes),
    Type(Bytes),
    Add(Bytes, i64),
    AddFloat(Bytes, Bytes),
    Expire(Bytes, When, OnlyIf),
    Persist(Bytes),
    Ttl(Bytes, Unit),
    MGet(Vec<Bytes>),
    /// Keys and values, alternating.
    MSet(Vec<Bytes>),
    MSetNx(Vec<Bytes>),
    /// Needs no data. Inside a transaction it still takes its place among the replies. Encoded.
    Answered(Bytes),
    Collection(Invocation),
    Script(Box<Script>),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    Always,
    Absent,
    Present,
    Equals(Bytes),
}

impl Command {
    pub fn first_key(&self) -> Option<&Bytes> {
        self.keys().next()
    }

    pub fn keys(&self) -> Keys<'_> {
        use Command::*;
        let one = |key| keys_of(std::slice::from_ref(key), 1);
        match self {
            Get(key) | GetDel(key) | GetEx(key, _) | GetRange(key, ..) | StrLen(key) | Type(key) => one(key),
            Set { key, .. } | SetRange(key, ..) | DelIfEq(key, _) | Add(key, _) | AddFloat(key, _) => {
                one(key)
            }
            Expire(key, ..) | Persist(key) | Ttl(key, _) => one(key),
            Del(keys) | Exists(keys) | MGet(keys) => keys_of(keys, 1),
            MSet(pairs) | MSetNx(pairs) => keys_of(pairs, 2),
            Answered(_) => keys_of(&[], 1),
            Collection(invocation) => invocation.keys(),
            Script(script) => keys_of(&script.keys, 1),
        }
    }

    pub fn may_write(&self) -> bool {
        use Command::*;
        match self {
            Get(_) | GetRange(..) | Exists(_) | StrLen(_) | Type(_) | Ttl(..) | MGet(_) | Answered(_) => {
                false
            }
            Collection(invocation) => invocation.verb.may_write(),
            Script(script) => script.may_write(),
            _ => true,
        }
    }

    pub fn may_return_values(&self) -> bool {
        use Command::*;
        match self {
            Get(_) | MGet(_) | GetDel(_) | GetEx(..) | GetRange(..) | Set { returns_old: true, .. } => true,
            Collection(invocation) => invocation.verb.may_return_values(),
            Script(_) => true,
            _ => false,
        }
    }

    /// Whether it may do more than delete keys and shorten collections.
    pub fn may_add_data(&self) -> bool {
        match self {
            Self::Del(_) | Self::GetDel(_) | Self::DelIfEq(..) => false,
            Self::Collection(invocation) => invocation.verb.may_add_data(),
            _ => self.may_write(),
        }
    }

    pub fn is_blind_write(&self) -> bool {
        matches!(self, Self::Set { condition: Condition::Always, returns_old: false, .. } | Self::MSet(_))
    }

    /// The zeros that it may write, beyond all that it carries and reads.
    pub fn padding_bytes(&self) -> usize {
        if let Self::SetRange(_, Some(offset), _) = self { MAX_VALUE_BYTES.min(*offset) } else { 0 }
    }

    /// A command that replies with an error has changed nothing.
    pub fn run(&self, keys: &mut Draft) -> Result<Reply, Stop> {
        match self.try_to_run(keys) {
            Err(Stop::Error(error)) => Ok(error),
            outcome => outcome,
        }
    }

    fn try_to_run(&self, keys: &mut Draft) -> Result<Reply, Stop> {
        Ok(match self {
            Self::Get(key) => get(keys, key)?,
            Self::Set { key, value, condition, returns_old, expiry } => {
                // Valkey finds a wrong time before a wrong type.
                let deadline = if let Expiry::At(when) = expiry { when.deadline(keys)? } else { None };
                let has_ended = matches!(expiry, Expiry::At(_)) && deadline.is_none();
                let old = match condition {
                    _ if *returns_old => keys.string(key)?,
                    Condition::Equals(expected) => keys.head(key, expected.len())?,
                    _ => None,
                };
                let old = old.map(|old| old.bytes);
                let allowed = match condition {
                    // A plain SET never reads, so it never waits for the disk.
                    Condition::Always => true,
                    Condition::Absent => keys.presence(key)?.is_none(),
                    Condition::Present => keys.presence(key)?.is_some(),
                    Condition::Equals(expected) => old.as_ref() == Some(expected),
                };
                if allowed && has_ended {
                    // If there was no key, that is no change to a watcher.
                    delete(keys, std::slice::from_ref(key))?;
                } else if allowed {
                    let deadline =
                        if *expiry == Expiry::Kept { keys.deadline(key)?.flatten() } else { deadline };
                    keys.put_string(key.clone(), Text { bytes: value.clone(), deadline });
                }
                match (returns_old, allowed) {
                    (true, _) => keys.reply_with(old)?,
                    (false, true) => OK,
                    (false, false) => Reply::Null,
                }
            }
            Self::GetDel(key) => {
                let reply = get(keys, key)?;
                if let Reply::Bulk(_) = reply {
                    keys.delete(key);
                }
                reply
            }
            Self::GetEx(key, when) => {
                let reply = get(keys, key)?;
                match when {
                    Some(when) => _ = expiry::expire(keys, key, *when, OnlyIf::default())?,
                    None => _ = expiry::persist(keys, key)?,
                }
                reply
            }
            Self::GetRange(key, first, last) => {
                let part = keys.substring(key, Span { first: *first, last: *last })?;
                keys.reply_with(Some(part.map(|part| part.bytes).unwrap_or_default()))?
            }
            Self::SetRange(key, offset, part) => edit::set_range(keys, key, *offset, part)?,
            Self::Del(names) => Reply::Integer(delete(keys, names)?),
            Self::DelIfEq(key, expected) => {
                let is_equal = keys.head(key, expected.len())?.is_some_and(|value| value.bytes == expected);
                if is_equal {
                    keys.delete(key);
                }
                Reply::Integer(is_equal.into())
            }
            Self::Exists(names) => Reply::Integer(count_present(keys, names.iter())?),
            Self::StrLen(key) => Reply::Integer(keys.string_length(key)? as i64),
            Self::Type(key) => Reply::Status(keys.presence(key)?.map_or("none", ValueType::name)),
            Self::Add(key, amount) => edit::add(keys, key, *amount)?,
            Self::AddFloat(key, amount) => edit::add_float(keys, key, amount)?,
            Self::Expire(key, when, only_if) => expiry::expire(keys, key, *when, *only_if)?,
            Self::Persist(key) => Reply::Integer(expiry::persist(keys, key)?.into()),
            Self::Ttl(key, unit) => expiry::time_to_live(keys, key, *unit)?,
            Self::MGet(names) => {
                Reply::Array(names.iter().map(|key| get_or_null(keys, key)).collect::<Result<_, _>>()?)
            }
            Self::MSet(pairs) => {
                set_all(keys, pairs);
                OK
            }
            Self::MSetNx(pairs) => {
                let all_absent = count_present(keys, pairs.iter().step_by(2))? == 0;
                if all_absent {
                    set_all(keys, pairs);
                }
                Reply::Integer(all_absent.into())
            }
            Self::Script(script) => script.run(keys)?,
            Self::Answered(reply) => Reply::Encoded(reply.clone()),
            Self::Collection(invocation) => invocation.run(keys)?,
        })
    }
}

fn delete(keys: &mut Draft, names: &[Bytes]) -> Result<i64, Stop> {
    let mut deleted = 0;
    for key in names {
        if keys.presence(key)?.is_some() {
            keys.delete(key);
            deleted += 1;
        }
    }
    Ok(deleted)
}

fn count_present<'a>(keys: &mut Draft, names: impl Iterator<Item = &'a Bytes>) -> Result<i64, Stop> {
    names.map(|key| Ok(i64::from(keys.presence(key)?.is_some()))).sum()
}

fn get(keys: &mut Draft, key: &Bytes) -> Result<Reply, Stop> {
    let value = keys.string(key)?;
    keys.reply_with(value.map(|value| value.bytes))
}

/// A key of another type counts as absent.
fn get_or_null(keys: &mut Draft, key: &Bytes) -> Result<Reply, Stop> {
    match get(keys, key) {
        Err(Stop::Error(_)) => Ok(Reply::Null),
        outcome => outcome,
    }
}

fn set_all(keys: &mut Draft, pairs: &[Bytes]) {
    for pair in pairs.chunks_exact(2) {
        keys.put_string(pair[0].clone(), Text::lasting(pair[1].clone()));
    }
}
