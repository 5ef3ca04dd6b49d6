//! Errors as a script and its client see them.
//!
//! A function in Rust can only raise an opaque value. So wherever an error is caught, it is first turned into the string
//! or table that Valkey would have raised.

use std::fmt;

use mlua::{Error, Lua, Result, Value};

use crate::Halt;
use crate::pattern::before_nul;
use crate::state::State;

/// The names of the two chunks of Lua, as they begin an error's message.
pub(crate) const SCRIPT: &str = "user_script";
pub(crate) const SANDBOX: &str = "sandbox";
/// No function of the sandbox nests deeper.
const SANDBOX_FRAMES: usize = 8;
const CATCH_STEPS: usize = 20;
/// `mlua` makes one for each error that is raised in Rust.
const TRACEBACK_STEPS: usize = 1000;

#[derive(Debug, thiserror::Error)]
enum Raised {
    /// It begins with its code, as a reply does. Valkey raises it as a table with the field `err`.
    #[error("{0}")]
    Coded(String),
    #[error("{0}")]
    Plain(String),
}

pub(crate) fn coded(message: impl Into<String>) -> Error {
    Error::external(Raised::Coded(message.into()))
}

/// It names the line that called the running function.
pub(crate) fn located(lua: &Lua, message: impl fmt::Display) -> Error {
    Error::external(Raised::Plain(format!("{}{message}", place(lua))))
}

fn place(lua: &Lua) -> String {
    script_line(lua).map(|line| format!("{SCRIPT}:{line}: ")).unwrap_or_default()
}

pub(crate) fn script_line(lua: &Lua) -> Option<usize> {
    (1..SANDBOX_FRAMES).find_map(|level| {
        lua.inspect_stack(level, |frame| {
            frame.current_line().filter(|_| frame.source().short_src.is_some_and(|name| name == SCRIPT))
        })?
    })
}

/// Fails if the error is a halt, or Lua's word for a limit.
pub(crate) fn caught(lua: &Lua, state: &State, error: Value) -> Result<Value> {
    state.charge(if error.is_error() { TRACEBACK_STEPS } else { CATCH_STEPS })?;
    let message = match &error {
        Value::Error(error) => {
            return match cause(error).downcast_ref() {
                Some(Raised::Coded(text)) => lua.create_table_from([("err", &text[..])]).map(Value::Table),
                Some(Raised::Plain(text)) => lua.create_string(text).map(Value::String),
                None => Err(state.stop(halt_for(error))),
            };
        }
        Value::String(message) => message.as_bytes(),
        _ => return Ok(error),
    };
    if *message == *b"not enough memory" {
        return Err(state.stop(Halt::Memory));
    } else if message.ends_with(b"stack overflow") || *message == *b"error in error handling" {
        return Err(state.stop(Halt::Depth));
    }
    // A line of the sandbox's own code would mean nothing to the script's author.
    let own = message.strip_prefix(SANDBOX.as_bytes()).and_then(|rest| rest.strip_prefix(b":"));
    match own.and_then(|rest| rest.splitn(2, |byte| *byte == b' ').nth(1)) {
        Some(text) => lua.create_string([place(lua).as_bytes(), text].concat()).map(Value::String),
        None => Ok(error.clone()),
    }
}

/// For an error of `mlua` itself, which has run out of memory or of its stacks.
pub(crate) fn halt_for(error: &Error) -> Halt {
    if let Error::MemoryError(_) = cause(error) { Halt::Memory } else { Halt::Depth }
}

fn cause(error: &Error) -> &Error {
    match error {
        Error::CallbackError { cause: inner, .. } | Error::BadArgument { cause: inner, .. } => cause(inner),
        _ => error,
    }
}

/// The reply for an error that nothing caught.
pub(crate) fn describe(lua: &Lua, state: &State, error: Value) -> Result<String> {
    let text = |value| {
        Ok::<_, Error>(
            lua.coerce_string(value)?
                .map(|text| String::from_utf8_lossy(before_nul(&text.as_bytes())).into_owned()),
        )
    };
    let message = match caught(lua, state, error)? {
        Value::Table(table) => text(table.raw_get("err")?)?.unwrap_or("ERR unknown error".into()),
        Value::Boolean(truth) => format!("ERR {truth}"),
        Value::LightUserData(_) => "ERR userdata: (nil)".into(),
        other => {
            let kind = crate::call::type_name(&other);
            format!("ERR {}", text(other)?.as_deref().unwrap_or(kind))
        }
    };
    state.charge_bytes(message.len())?;
    let line = state.failed_line.get();
    Ok(line.map_or(message.clone(), |line| format!("{message} script: on @{SCRIPT}:{line}.")))
}
