//! How commands give a key its deadline, and ask for it.

use bytes::Bytes;
use ebb_protocol::expiry::Deadline;
use serde::{Deserialize, Serialize};

use super::{Draft, Stop};
use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Reply, excerpt};
use crate::table::{Data, is};

/// How a command writes a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unit {
    Seconds,
    Millis,
    UnixSeconds,
    UnixMillis,
}

/// What a write does to its key's deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Expiry {
    Never,
    Kept,
    At(When),
}

/// A time as a client gave it. It becomes a deadline only when its request runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct When {
    millis: i64,
    is_unix: bool,
    /// The command that an error names.
    command: Data,
}

/// `NX`, `XX`, `GT` and `LT`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OnlyIf {
    has_none: bool,
    has_one: bool,
    is_later: bool,
    is_earlier: bool,
}

impl Unit {
    pub fn of_option(option: &[u8]) -> Option<Self> {
        let options = [
            ("ex", Self::Seconds),
            ("px", Self::Millis),
            ("exat", Self::UnixSeconds),
            ("pxat", Self::UnixMillis),
        ];
        options.into_iter().find_map(|(name, unit)| is(option, name).then_some(unit))
    }

    fn millis(self) -> i64 {
        if matches!(self, Self::Seconds | Self::UnixSeconds) { 1000 } else { 1 }
    }

    fn is_unix(self) -> bool {
        matches!(self, Self::UnixSeconds | Self::UnixMillis)
    }
}

impl When {
    /// Only `EXPIRE` and its like take a negative number, and only those and a field's commands take 0.
    pub fn parse(command: Data, unit: Unit, word: &[u8]) -> Result<Self, Reply> {
        let millis = parse_integer(word).ok_or(NOT_AN_INTEGER)?.checked_mul(unit.millis());
        let millis = millis.filter(|millis| match command {
            Data::Expire(_) => true,
            Data::Collection(_) => *millis >= 0,
            _ => *millis > 0,
        });
        Ok(Self { millis: millis.ok_or_else(|| invalid(command))?, is_unix: unit.is_unix(), command })
    }

    /// `None` if the time has come already.
    pub fn deadline(self, keys: &mut Draft) -> Result<Option<Deadline>, Stop> {
        let now = if self.is_unix { keys.now()? } else { keys.start_of_life()? };
        let millis = if self.is_unix {
            i128::from(self.millis) - i128::from(now.unix_offset_millis)
        } else {
            i128::from(self.millis) + i128::from(now.millis)
        };
        if millis + i128::from(now.unix_offset_millis) > i64::MAX.into() {
            return Err(invalid(self.command).into());
        }
        Ok(u64::try_from(millis).ok().filter(|millis| *millis > now.millis).and_then(Deadline::new))
    }
}

impl OnlyIf {
    pub fn parse(options: &[impl AsRef<[u8]>]) -> Result<Self, Reply> {
        let mut only_if = Self::default();
        for option in options.iter().map(AsRef::as_ref) {
            *match option {
                _ if is(option, "nx") => &mut only_if.has_none,
                _ if is(option, "xx") => &mut only_if.has_one,
                _ if is(option, "gt") => &mut only_if.is_later,
                _ if is(option, "lt") => &mut only_if.is_earlier,
                _ => return Err(Reply::error(format!("ERR Unsupported option {}", excerpt(option)))),
            } = true;
        }
        if only_if.has_none && (only_if.has_one || only_if.is_later || only_if.is_earlier) {
            Err(Reply::error("ERR NX and XX, GT or LT options at the same time are not compatible"))
        } else if only_if.is_later && only_if.is_earlier {
            Err(Reply::error("ERR GT and LT options at the same time are not compatible"))
        } else {
            Ok(only_if)
        }
    }

    /// `old` is `None` for never, and `new` for a time that has come.
    pub fn holds(self, old: Option<Deadline>, new: Option<Deadline>) -> bool {
        match old {
            None => !self.has_one && !self.is_later,
            Some(_) => !self.has_none && (!self.is_later || new > old) && (!self.is_earlier || new < old),
        }
    }
}

fn invalid(command: Data) -> Reply {
    Reply::error(format!("ERR invalid expire time in '{}' command", command.name()))
}

pub(super) fn expire(keys: &mut Draft, key: &Bytes, when: When, only_if: OnlyIf) -> Result<Reply, Stop> {
    let deadline = when.deadline(keys)?;
    if deadline.is_some() && only_if == OnlyIf::default() {
        return Ok(Reply::Integer(keys.set_deadline(key, deadline)?.into()));
    }
    let is_allowed = keys.deadline_before_a_change(key)?.is_some_and(|old| only_if.holds(old, deadline));
    match deadline {
        Some(_) if is_allowed => _ = keys.set_deadline(key, deadline)?,
        None if is_allowed => keys.delete(key),
        _ => {}
    }
    Ok(Reply::Integer(is_allowed.into()))
}

/// Returns whether the key had a deadline.
pub(super) fn persist(keys: &mut Draft, key: &Bytes) -> Result<bool, Stop> {
    Ok(keys.deadline_before_a_change(key)?.flatten().is_some() && keys.set_deadline(key, None)?)
}

pub(super) fn time_to_live(keys: &mut Draft, key: &Bytes, unit: Unit) -> Result<Reply, Stop> {
    let Some(deadline) = keys.deadline(key)? else { return Ok(Reply::Integer(-2)) };
    deadline.map_or(Ok(Reply::Integer(-1)), |deadline| shown(keys, deadline, unit))
}

pub(crate) fn shown(keys: &mut Draft, deadline: Deadline, unit: Unit) -> Result<Reply, Stop> {
    let now = keys.now()?;
    let start = if unit.is_unix() { -i128::from(now.unix_offset_millis) } else { now.millis.into() };
    let (millis, unit) = ((i128::from(deadline.get()) - start).max(0), i128::from(unit.millis()));
    Ok(Reply::Integer(i64::try_from((millis + unit / 2) / unit).unwrap_or(i64::MAX)))
}
