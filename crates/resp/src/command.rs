//! The commands on keys: reading their arguments, and running them.

mod draft;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::draft::{Draft, Stop};
use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, OK, Protocol, Reply, SYNTAX_ERROR, excerpt};
use crate::table::{Data, is};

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

    pub fn may_return_values(&self) -> bool {
        matches!(self, Self::Get(_) | Self::MGet(_) | Self::GetDel(_) | Self::Set { returns_old: true, .. })
    }

    pub fn may_add_data(&self) -> bool {
        self.may_write() && !matches!(self, Self::Del(_) | Self::GetDel(_))
    }

    /// A command that replies with an error has changed nothing.
    pub fn run(&self, keys: &mut Draft) -> Result<Reply, Stop> {
        Ok(match self {
            Self::Get(key) => get(keys, key)?,
            Self::Set { key, value, condition, returns_old } => {
                // A plain SET never reads, so it never waits for the disk.
                let old = if *returns_old || *condition != Condition::Always { keys.get(key)? } else { None };
                let allowed = condition.holds(old.as_ref());
                if allowed {
                    keys.set(key.clone(), Some(value.clone()));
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
                    keys.set(key.clone(), None);
                }
                reply
            }
            Self::Del(names) => Reply::Integer(delete(keys, names)?),
            Self::Exists(names) => Reply::Integer(count_present(keys, names.iter())?),
            Self::StrLen(key) => Reply::Integer(keys.get(key)?.map_or(0, |value| value.len() as i64)),
            Self::Add(key, amount) => add(keys, key, *amount)?,
            Self::MGet(names) => {
                Reply::Array(names.iter().map(|key| get(keys, key)).collect::<Result<_, _>>()?)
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

fn delete(keys: &mut Draft, names: &[Bytes]) -> Result<i64, Stop> {
    let mut deleted = 0;
    for key in names {
        if keys.get(key)?.is_some() {
            keys.set(key.clone(), None);
            deleted += 1;
        }
    }
    Ok(deleted)
}

fn count_present<'a>(keys: &mut Draft, names: impl Iterator<Item = &'a Bytes>) -> Result<i64, Stop> {
    names.map(|key| Ok(i64::from(keys.get(key)?.is_some()))).sum()
}

fn add(keys: &mut Draft, key: &Bytes, amount: i64) -> Result<Reply, Stop> {
    let Some(old) = keys.get(key)?.map_or(Some(0), |value| parse_integer(&value)) else {
        return Ok(NOT_AN_INTEGER);
    };
    let Some(sum) = old.checked_add(amount) else {
        return Ok(Reply::error("ERR increment or decrement would overflow"));
    };
    keys.set(key.clone(), Some(Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes())));
    Ok(Reply::Integer(sum))
}

fn get(keys: &mut Draft, key: &Bytes) -> Result<Reply, Stop> {
    let value = keys.get(key)?;
    keys.reply_with(value)
}

fn set_all(keys: &mut Draft, pairs: &[Bytes]) {
    for pair in pairs.chunks_exact(2) {
        keys.set(pair[0].clone(), Some(pair[1].clone()));
    }
}
