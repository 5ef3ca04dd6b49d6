//! Reads the arguments of the commands on keys.

use bytes::Bytes;
use ebb_protocol::old_dedup::is_old_dedup_record;

use super::expiry::{Expiry, OnlyIf, Unit, When};
use super::{Command, Condition};
use crate::collection::Invocation;
use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Protocol, Reply, SYNTAX_ERROR, excerpt};
use crate::script::Script;
use crate::table::{Data, is};

const OTHER_CONDITIONS: [&str; 3] = ["ifne", "ifdeq", "ifdne"];

enum Mistake {
    /// It aborts a transaction.
    Unsupported(Reply),
    /// Redis finds it only as it runs the command.
    Invalid(Reply),
}

impl From<Reply> for Mistake {
    fn from(error: Reply) -> Self {
        Self::Invalid(error)
    }
}

/// Of `SET` or `GETEX`.
struct Options {
    condition: Condition,
    returns_old: bool,
    expiry: Expiry,
}

const PLAIN: Options = Options { condition: Condition::Always, returns_old: false, expiry: Expiry::Never };

impl Command {
    /// The number of arguments has been checked. `Err` aborts a transaction, and other mistakes are `Answered`.
    pub fn parse(kind: Data, arguments: Vec<Bytes>) -> Result<Self, Reply> {
        match parse(kind, arguments) {
            // No scan, export or backup would have it.
            Ok(command) if command.may_add_data() && command.keys().any(|key| is_old_dedup_record(key)) => {
                Err(Reply::error("ERR key is reserved: Ebb's first release kept its receipts there"))
            }
            Ok(command) => Ok(command),
            Err(Mistake::Unsupported(error)) => Err(error),
            // An error is the same in both versions of the protocol.
            Err(Mistake::Invalid(error)) => Ok(Self::Answered(error.to_bytes(Protocol::Resp2))),
        }
    }

    pub fn plain_set(key: Bytes, value: Bytes) -> Self {
        set(key, value, PLAIN)
    }
}

fn parse(kind: Data, mut words: Vec<Bytes>) -> Result<Command, Mistake> {
    use std::mem::take;
    let integer = |word: &Bytes| parse_integer(word).ok_or(NOT_AN_INTEGER);
    let is_odd = words.len() % 2 == 1;
    Ok(match (kind, &mut words[..]) {
        (Data::Set, [key, value, options @ ..]) => set(take(key), take(value), parse_options(kind, options)?),
        (Data::Get, [key]) => Command::Get(take(key)),
        (Data::SetEx(unit), [key, time, value]) => set(
            take(key),
            take(value),
            Options { expiry: Expiry::At(When::parse(kind, unit, time)?), ..PLAIN },
        ),
        (Data::GetSet, [key, value]) => set(take(key), take(value), Options { returns_old: true, ..PLAIN }),
        (Data::GetEx, [key, options @ ..]) => match parse_options(kind, options)?.expiry {
            Expiry::Kept => Command::Get(take(key)),
            Expiry::Never => Command::GetEx(take(key), None),
            Expiry::At(when) => Command::GetEx(take(key), Some(when)),
        },
        (Data::GetDel, [key]) => Command::GetDel(take(key)),
        (Data::GetRange, [key, first, last]) => Command::GetRange(take(key), integer(first)?, integer(last)?),
        (Data::SetRange, [key, offset, part]) => {
            let offset = integer(offset)?.try_into().or(Err(Reply::error("ERR offset is out of range")))?;
            Command::SetRange(take(key), Some(offset), take(part))
        }
        (Data::Append, [key, part]) => Command::SetRange(take(key), None, take(part)),
        (Data::StrLen, [key]) => Command::StrLen(take(key)),
        (Data::Type, [key]) => Command::Type(take(key)),
        (Data::Del, _) => Command::Del(words),
        (Data::DelIfEq, [key, value]) => Command::DelIfEq(take(key), take(value)),
        (Data::Exists, _) => Command::Exists(words),
        (Data::MGet, _) => Command::MGet(words),
        (Data::MSet | Data::MSetNx, _) if is_odd => return Err(Reply::wrong_arity(kind.name()).into()),
        (Data::MSet, _) => Command::MSet(words),
        (Data::MSetNx | Data::SetNx, _) => Command::MSetNx(words),
        (Data::Incr, [key]) => Command::Add(take(key), 1),
        (Data::Decr, [key]) => Command::Add(take(key), -1),
        (Data::IncrBy, [key, amount]) => Command::Add(take(key), integer(amount)?),
        (Data::DecrBy, [key, amount]) => {
            let amount =
                integer(amount)?.checked_neg().ok_or(Reply::error("ERR decrement would overflow"))?;
            Command::Add(take(key), amount)
        }
        (Data::IncrByFloat, [key, amount]) => Command::AddFloat(take(key), take(amount)),
        (Data::Expire(unit), [key, time, options @ ..]) => {
            let only_if = OnlyIf::parse(options)?;
            Command::Expire(take(key), When::parse(kind, unit, time)?, only_if)
        }
        (Data::Persist, [key]) => Command::Persist(take(key)),
        (Data::Ttl(unit), [key]) => Command::Ttl(take(key), unit),
        (Data::Eval(form), _) => Command::Script(Script::parse(form, words)?.into()),
        (Data::Collection(verb), _) => Command::Collection(Invocation::parse(verb, words)?),
        _ => unreachable!("the table has the arity of {kind:?}"),
    })
}

fn set(key: Bytes, value: Bytes, Options { condition, returns_old, expiry }: Options) -> Command {
    Command::Set { key, value, condition, returns_old, expiry }
}

/// An option may be repeated, and the last time counts.
fn parse_options(kind: Data, options: &[Bytes]) -> Result<Options, Mistake> {
    let is_set = kind == Data::Set;
    let (usual, word_for_other, other) = if is_set {
        (Expiry::Never, "keepttl", Expiry::Kept)
    } else {
        (Expiry::Kept, "persist", Expiry::Never)
    };
    let (mut parsed, mut time, mut words) = (Options { expiry: usual, ..PLAIN }, None, options.iter());
    while let Some(option) = words.next() {
        let may_be = |wanted| is_set && [Condition::Always, wanted].contains(&parsed.condition);
        if let Some(unit) = Unit::of_option(option)
            && parsed.expiry == usual
            && time.is_none_or(|(earlier, _)| earlier == unit)
        {
            time = Some((unit, words.next().ok_or(SYNTAX_ERROR)?));
        } else if is(option, word_for_other) && time.is_none() {
            parsed.expiry = other;
        } else if is(option, "nx") && may_be(Condition::Absent) {
            parsed.condition = Condition::Absent;
        } else if is(option, "xx") && may_be(Condition::Present) {
            parsed.condition = Condition::Present;
        } else if is(option, "ifeq") && may_be(Condition::Always) {
            parsed.condition = Condition::Equals(words.next().ok_or(SYNTAX_ERROR)?.clone());
        } else if is(option, "get") && is_set {
            parsed.returns_old = true;
        } else if OTHER_CONDITIONS.iter().any(|name| is(option, name)) && is_set {
            return Err(Mistake::Unsupported(Reply::error(format!(
                "ERR Ebb does not support the option '{}' of SET: its conditions are NX, XX and IFEQ",
                excerpt(option)
            ))));
        } else {
            return Err(SYNTAX_ERROR.into());
        }
    }
    if let Some((unit, word)) = time {
        parsed.expiry = Expiry::At(When::parse(kind, unit, word)?);
    }
    Ok(parsed)
}
