//! The commands on keys: reading their arguments, and running them.

use bytes::Bytes;
use ebb_protocol::operation::Keys;
use ebb_protocol::store::Damage;
use serde::{Deserialize, Serialize};

use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, OK, Protocol, Reply, SYNTAX_ERROR, excerpt};
use crate::table::{Data, is};

/// A short request can name a large value many times, so the values in one reply have their own cap.
const MAX_REPLY_BYTES: usize = 64 << 20;
const EXPIRY_OPTIONS: [&str; 4] = ["ex", "px", "exat", "pxat"];
const OTHER_CONDITIONS: [&str; 3] = ["ifne", "ifdeq", "ifdne"];

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Get(Bytes),
    Set {
        key: Bytes,
        value: Bytes,
        condition: Condition,
        returns_old: bool,
    },
    GetDel(Bytes),
    Del(Vec<Bytes>),
    Exists(Vec<Bytes>),
    StrLen(Bytes),
    Add(Bytes, i64),
    MGet(Vec<Bytes>),
    /// Keys and values, alternating.
    MSet(Vec<Bytes>),
    MSetNx(Vec<Bytes>),
    /// Needs no data. Inside a transaction it still takes its place among the replies. Encoded.
    Answered(Bytes),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    Always,
    Absent,
    Present,
    Equals(Bytes),
}

/// Bytes of values that a reply may still take.
pub(crate) struct ReplyBudget(usize);

impl Command {
    /// The number of arguments has been checked. `Err` aborts a transaction. Mistakes that Redis finds
    /// only as it runs a command don't, and are `Answered`.
    pub fn parse(kind: Data, mut arguments: Vec<Bytes>) -> Result<Self, Reply> {
        Ok(match kind {
            Data::Set => return parse_set(arguments),
            Data::Get => Self::Get(arguments.swap_remove(0)),
            Data::GetDel => Self::GetDel(arguments.swap_remove(0)),
            Data::StrLen => Self::StrLen(arguments.swap_remove(0)),
            Data::Del => Self::Del(arguments),
            Data::Exists => Self::Exists(arguments),
            Data::MGet => Self::MGet(arguments),
            Data::MSet if arguments.len() % 2 == 1 => Self::failed(Reply::wrong_arity("mset")),
            Data::MSet => Self::MSet(arguments),
            Data::MSetNx if arguments.len() % 2 == 1 => Self::failed(Reply::wrong_arity("msetnx")),
            Data::MSetNx | Data::SetNx => Self::MSetNx(arguments),
            Data::Incr => Self::Add(arguments.swap_remove(0), 1),
            Data::Decr => Self::Add(arguments.swap_remove(0), -1),
            Data::IncrBy | Data::DecrBy => match (kind, parse_integer(&arguments[1])) {
                (_, None) => Self::failed(NOT_AN_INTEGER),
                (Data::IncrBy, Some(amount)) => Self::Add(arguments.swap_remove(0), amount),
                (_, Some(i64::MIN)) => Self::failed(Reply::error("ERR decrement would overflow")),
                (_, Some(amount)) => Self::Add(arguments.swap_remove(0), -amount),
            },
        })
    }

    /// An error is the same in both versions of the protocol.
    fn failed(error: Reply) -> Self {
        Self::Answered(error.to_bytes(Protocol::Resp2))
    }

    pub fn may_write(&self) -> bool {
        !matches!(self, Self::Get(_) | Self::Exists(_) | Self::StrLen(_) | Self::MGet(_) | Self::Answered(_))
    }

    pub fn may_add_data(&self) -> bool {
        self.may_write() && !matches!(self, Self::Del(_) | Self::GetDel(_))
    }

    /// A command that replies with an error has changed nothing.
    pub fn run(&self, keys: &mut dyn Keys, budget: &mut ReplyBudget) -> Result<Reply, Damage> {
        Ok(match self {
            Self::Get(key) => budget.reply_with(keys.get(key)?).unwrap_or_else(|error| error),
            Self::Set { key, value, condition, returns_old } => {
                // A plain SET never reads, so it never waits for the disk.
                let old = if *returns_old || *condition != Condition::Always { keys.get(key)? } else { None };
                let allowed = condition.holds(old.as_ref());
                let reply = match (returns_old, allowed) {
                    (true, _) => budget.reply_with(old),
                    (false, true) => Ok(OK),
                    (false, false) => Ok(Reply::Null),
                };
                if allowed && reply.is_ok() {
                    keys.set(key.clone(), Some(value.clone()));
                }
                reply.unwrap_or_else(|error| error)
            }
            Self::GetDel(key) => {
                let reply = budget.reply_with(keys.get(key)?);
                if let Ok(Reply::Bulk(_)) = reply {
                    keys.set(key.clone(), None);
                }
                reply.unwrap_or_else(|error| error)
            }
            Self::Del(names) => Reply::Integer(delete(keys, names)?),
            Self::Exists(names) => Reply::Integer(count_present(keys, names.iter())?),
            Self::StrLen(key) => Reply::Integer(keys.get(key)?.map_or(0, |value| value.len() as i64)),
            Self::Add(key, amount) => add(keys, key, *amount)?,
            Self::MGet(names) => get_all(keys, names, budget)?,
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
            Self::Answered(reply) => Reply::Encoded(reply.clone()),
        })
    }
}

impl Condition {
    fn holds(&self, value: Option<&Bytes>) -> bool {
        match self {
            Self::Always => true,
            Self::Absent => value.is_none(),
            Self::Present => value.is_some(),
            Self::Equals(expected) => value == Some(expected),
        }
    }
}

impl ReplyBudget {
    pub fn new() -> Self {
        Self(MAX_REPLY_BYTES)
    }

    fn reply_with(&mut self, value: Option<Bytes>) -> Result<Reply, Reply> {
        let left = self.0.checked_sub(value.as_ref().map_or(0, Bytes::len));
        self.0 =
            left.ok_or(Reply::error("ERR reply is too large: ask for at most 64 MiB of values at once"))?;
        Ok(Reply::optional(value))
    }
}

fn parse_set(arguments: Vec<Bytes>) -> Result<Command, Reply> {
    let mut words = arguments.into_iter();
    let (Some(key), Some(value)) = (words.next(), words.next()) else {
        return Err(Reply::wrong_arity("set"));
    };
    let (mut condition, mut returns_old) = (Condition::Always, false);
    while let Some(option) = words.next() {
        let unconditional = condition == Condition::Always;
        if is(&option, "nx") && (unconditional || condition == Condition::Absent) {
            condition = Condition::Absent;
        } else if is(&option, "xx") && (unconditional || condition == Condition::Present) {
            condition = Condition::Present;
        } else if is(&option, "ifeq")
            && unconditional
            && let Some(expected) = words.next()
        {
            condition = Condition::Equals(expected);
        } else if is(&option, "get") {
            returns_old = true;
        } else if EXPIRY_OPTIONS.iter().chain(&OTHER_CONDITIONS).any(|name| is(&option, name)) {
            return Err(Reply::error(format!(
                "ERR Ebb does not support the option '{}' of SET: it has NX, XX, GET and IFEQ, and no expiry",
                excerpt(&option)
            )));
        } else if !is(&option, "keepttl") {
            return Ok(Command::failed(SYNTAX_ERROR));
        }
    }
    Ok(Command::Set { key, value, condition, returns_old })
}

fn delete(keys: &mut dyn Keys, names: &[Bytes]) -> Result<i64, Damage> {
    let mut deleted = 0;
    for key in names {
        if keys.get(key)?.is_some() {
            keys.set(key.clone(), None);
            deleted += 1;
        }
    }
    Ok(deleted)
}

fn count_present<'a>(keys: &mut dyn Keys, names: impl Iterator<Item = &'a Bytes>) -> Result<i64, Damage> {
    names.map(|key| Ok(i64::from(keys.get(key)?.is_some()))).sum()
}

fn add(keys: &mut dyn Keys, key: &Bytes, amount: i64) -> Result<Reply, Damage> {
    let Some(old) = keys.get(key)?.map_or(Some(0), |value| parse_integer(&value)) else {
        return Ok(NOT_AN_INTEGER);
    };
    let Some(sum) = old.checked_add(amount) else {
        return Ok(Reply::error("ERR increment or decrement would overflow"));
    };
    keys.set(key.clone(), Some(Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes())));
    Ok(Reply::Integer(sum))
}

fn get_all(keys: &mut dyn Keys, names: &[Bytes], budget: &mut ReplyBudget) -> Result<Reply, Damage> {
    let mut values = Vec::with_capacity(names.len());
    for key in names {
        match budget.reply_with(keys.get(key)?) {
            Ok(value) => values.push(value),
            Err(error) => return Ok(error),
        }
    }
    Ok(Reply::Array(values))
}

fn set_all(keys: &mut dyn Keys, pairs: &[Bytes]) {
    for pair in pairs.chunks_exact(2) {
        keys.set(pair[0].clone(), Some(pair[1].clone()));
    }
}
