//! Replies as Lua values, both ways, by Valkey's rules.

use bytes::Bytes;
use mlua::{Lua, Result, Table, Value};

use crate::Halt;
use crate::call::{as_number, truncate};
use crate::pattern::before_nul;
use crate::state::State;

/// A table may hold itself.
const MOST_DEPTH: usize = 100;
const ITEM_STEPS: usize = 4;

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Null,
    Boolean(bool),
    Integer(i64),
    Double(f64),
    Bulk(Bytes),
    /// It has no line break.
    Status(Bytes),
    Error(String),
    /// It has no line break.
    BigNumber(Bytes),
    /// Three letters that name a format, a colon, and the text.
    Verbatim(Bytes),
    Array(Vec<Reply>),
    Set(Vec<Reply>),
    /// Keys and values, alternating.
    Map(Vec<Reply>),
}

impl Reply {
    pub(crate) fn into_lua(self, lua: &Lua, state: &State) -> Result<Value> {
        state.charge(ITEM_STEPS)?;
        let string = |bytes: &[u8]| lua.create_string(bytes).map(Value::String);
        let field = |name, value| lua.create_table_from([(name, value)]).map(Value::Table);
        match self {
            Self::Null if state.wants_resp3.get() => Ok(Value::Nil),
            Self::Null => Ok(Value::Boolean(false)),
            Self::Boolean(truth) => Ok(Value::Boolean(truth)),
            Self::Integer(number) => Ok(Value::Number(number as f64)),
            Self::Double(number) => field("double", Value::Number(number)),
            Self::Bulk(bytes) | Self::BigNumber(bytes) | Self::Verbatim(bytes) => string(&bytes),
            Self::Status(status) => field("ok", string(&status)?),
            Self::Error(error) => field("err", string(error.as_bytes())?),
            Self::Array(items) => {
                let array = lua.create_table_with_capacity(items.len(), 0)?;
                for (place, item) in (1..).zip(items) {
                    array.raw_set(place, item.into_lua(lua, state)?)?;
                }
                Ok(Value::Table(array))
            }
            Self::Set(members) => {
                let set = lua.create_table()?;
                members.into_iter().try_for_each(|member| set.raw_set(member.into_lua(lua, state)?, true))?;
                field("set", Value::Table(set))
            }
            Self::Map(items) => {
                let (map, mut items) = (lua.create_table()?, items.into_iter());
                while let (Some(key), Some(value)) = (items.next(), items.next()) {
                    map.raw_set(key.into_lua(lua, state)?, value.into_lua(lua, state)?)?;
                }
                field("map", Value::Table(map))
            }
        }
    }

    /// It runs no metamethod.
    pub(crate) fn from_lua(value: &Value, state: &State, depth: usize) -> Result<Self> {
        state.charge(ITEM_STEPS)?;
        Ok(match value {
            Value::String(text) => Self::Bulk(copy(&text.as_bytes(), state)?),
            Value::Boolean(truth) if state.wants_resp3.get() => Self::Boolean(*truth),
            Value::Boolean(true) => Self::Integer(1),
            Value::Table(_) if depth == MOST_DEPTH => return Err(state.stop(Halt::Depth)),
            Value::Table(table) => Self::from_table(table, state, depth)?,
            other => as_number(other).map_or(Self::Null, |number| Self::Integer(truncate(number))),
        })
    }

    fn from_table(table: &Table, state: &State, depth: usize) -> Result<Self> {
        let text = |table: &Table, name| match table.raw_get(name)? {
            Value::String(text) => copy(&text.as_bytes(), state).map(Some),
            _ => Ok(None),
        };
        let mut items = Vec::new();
        let mut push = |item| Self::from_lua(&item, state, depth + 1).map(|item| items.push(item));
        if let Some(error) = text(table, "err")? {
            Ok(Self::Error(String::from_utf8_lossy(before_nul(&error)).trim_end_matches(['\r', '\n']).into()))
        } else if let Some(status) = text(table, "ok")? {
            Ok(Self::Status(one_line(before_nul(&status))))
        } else if let Some(number) = as_number(&table.raw_get("double")?) {
            Ok(Self::Double(number))
        } else if let Some(digits) = text(table, "big_number")? {
            Ok(Self::BigNumber(one_line(&digits)))
        } else if let Value::Table(parts) = table.raw_get("verbatim_string")?
            && let (Some(format), Some(text)) = (text(&parts, "format")?, text(&parts, "string")?)
        {
            Ok(Self::Verbatim(format.into_iter().chain(*b"   ").take(3).chain(*b":").chain(text).collect()))
        } else if let Value::Table(map) = table.raw_get("map")? {
            map.for_each(|key, value| push(key).and_then(|()| push(value)))?;
            Ok(Self::Map(items))
        } else if let Value::Table(set) = table.raw_get("set")? {
            set.for_each(|member, _: Value| push(member))?;
            Ok(Self::Set(items))
        } else {
            table.sequence_values().try_for_each(|item| push(item?))?;
            Ok(Self::Array(items))
        }
    }
}

pub(crate) fn copy(bytes: &[u8], state: &State) -> Result<Bytes> {
    state.charge_bytes(bytes.len()).map(|()| Bytes::copy_from_slice(bytes))
}

fn one_line(text: &[u8]) -> Bytes {
    text.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }).collect()
}
