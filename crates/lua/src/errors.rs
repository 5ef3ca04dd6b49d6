//! Errors as a script and its client see them.
//!
//! A function in Rust can only raise an opaque value. So wherever an error is caught, it is first turned into the string
//! or table that Valkey would have raised.
//!
//! Lua reports its own limits as strings, which a script could raise too. So an error is judged by [`handle`] where it is
//! raised, while the stack still shows what raised it.

use std::ffi::c_void;
use std::fmt;

use mlua::{Error, Lua, LuaString, Result, Value};

use crate::Halt;
use crate::pattern::before_nul;
use crate::state::State;

/// The names of the two chunks of Lua, as they begin an error's message. No ordinary text begins like the second.
pub(crate) const SCRIPT: &str = "user_script";
pub(crate) const SANDBOX: &str = "\u{1}sandbox";
pub(crate) const TOO_MANY_RESULTS: &str = "too many results to unpack";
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

/// The message handler of every protected call. A limit halts the run, since a handler that failed would be called again.
pub(crate) fn handle(lua: &Lua, state: &State, error: Value) -> Value {
    state.is_error_handled.set(true);
    as_valkey_has_it(lua, state, error).unwrap_or_else(|error| {
        state.stop(halt_for(&error));
        Value::Nil
    })
}

/// Follows each protected call that has failed. Lua calls no handler once it is out of memory or of all its stack.
pub(crate) fn check_is_no_limit(state: &State, error: &Value) -> Result<()> {
    if state.is_error_handled.take() {
        return state.charge(0);
    }
    let lacks_memory = error.as_string().is_some_and(|message| *message == "not enough memory");
    Err(state.stop(if lacks_memory { Halt::Memory } else { Halt::Depth }))
}

/// The same for a call of one of Lua's own functions, which has no handler.
pub(crate) fn caught_from_c(lua: &Lua, state: &State, function: &Value, error: Value) -> Result<Value> {
    state.charge(CATCH_STEPS)?;
    let Value::String(message) = &error else { return Ok(error) };
    match &*message.as_bytes() {
        _ if is_raiser(lua, function.to_pointer())? => {}
        b"not enough memory" => return Err(state.stop(Halt::Memory)),
        b"C stack overflow" | b"error in error handling" => return Err(state.stop(Halt::Depth)),
        _ => {}
    }
    relocated(lua, message)
}

fn as_valkey_has_it(lua: &Lua, state: &State, error: Value) -> Result<Value> {
    state.charge(if error.is_error() { TRACEBACK_STEPS } else { CATCH_STEPS })?;
    match &error {
        Value::Error(error) => {
            state.count_raised(heap_bytes(error))?;
            match cause(error).downcast_ref() {
                Some(Raised::Coded(text)) => lua.create_table_from([("err", &text[..])]).map(Value::Table),
                Some(Raised::Plain(text)) => lua.create_string(text).map(Value::String),
                None => Err(state.stop(halt_for(error))),
            }
        }
        Value::String(message) => {
            let raiser = || lua.inspect_stack(1, |frame| frame.function().to_pointer());
            if message.as_bytes().ends_with(b"stack overflow")
                && !raiser().map_or(Ok(false), |function| is_raiser(lua, function))?
            {
                return Err(state.stop(Halt::Depth));
            }
            relocated(lua, message)
        }
        _ => Ok(error),
    }
}

/// Whether a function raises whatever its caller says.
fn is_raiser(lua: &Lua, function: *const c_void) -> Result<bool> {
    let is = |name| Ok::<_, Error>(lua.globals().raw_get::<Value>(name)?.to_pointer() == function);
    Ok(is("error")? || is("assert")?)
}

/// A line of the sandbox's own code would mean nothing to the script's author.
fn relocated(lua: &Lua, message: &LuaString) -> Result<Value> {
    let bytes = message.as_bytes();
    let own = bytes.strip_prefix(SANDBOX.as_bytes()).and_then(|rest| rest.strip_prefix(b":"));
    match own.and_then(|rest| rest.splitn(2, |byte| *byte == b' ').nth(1)) {
        Some(text) => lua.create_string([place(lua).as_bytes(), text].concat()).map(Value::String),
        None => Ok(Value::String(message.clone())),
    }
}

/// What an error holds outside Lua's heap, until Lua collects it. A traceback quotes the script's names, however long.
fn heap_bytes(error: &Error) -> usize {
    match (error, error.downcast_ref()) {
        (Error::CallbackError { traceback, cause }, _) => traceback.len() + heap_bytes(cause),
        (_, Some(Raised::Coded(text) | Raised::Plain(text))) => text.len(),
        _ => 0,
    }
}

/// For an error of `mlua` itself, which has run out of memory or of its stacks.
pub(crate) fn halt_for(error: &Error) -> Halt {
    match cause(error) {
        Error::MemoryError(_) => Halt::Memory,
        Error::StackError => Halt::Values,
        _ => Halt::Depth,
    }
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
    check_is_no_limit(state, &error)?;
    let message = match error {
        Value::Table(table) => text(table.raw_get("err")?)?.unwrap_or("ERR unknown error".into()),
        Value::Boolean(truth) => format!("ERR {truth}"),
        Value::LightUserData(_) => "ERR userdata: (nil)".into(),
        other => {
            let kind = crate::call::type_name(&other);
            format!("ERR {}", text(other)?.as_deref().unwrap_or(kind))
        }
    };
    state.charge_bytes(message.len())?;
    if state.has_unpack_failed.get() && message.contains(TOO_MANY_RESULTS) {
        return Err(state.stop(Halt::Values));
    }
    let line = state.failed_line.get();
    Ok(line.map_or(message.clone(), |line| format!("{message} script: on @{SCRIPT}:{line}.")))
}
