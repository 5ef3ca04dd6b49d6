//! `redis`, which is also called `server`.

use std::ops::RangeInclusive;

use mlua::{IntoLua, Lua, MultiValue, Result, Table, Value};

use crate::call::{Call, Library, as_number};
use crate::errors::coded;
use crate::pattern::before_nul;
use crate::reply::copy;
use crate::state::State;
use crate::{Halt, Host, Reply, sha1_hex};

/// A command on short values takes as long as so many instructions.
const COMMAND_STEPS: usize = 50;
const NUMBERS: [(&str, i32); 10] = [
    ("LOG_DEBUG", 0),
    ("LOG_VERBOSE", 1),
    ("LOG_NOTICE", 2),
    ("LOG_WARNING", 3),
    ("REPL_NONE", 0),
    ("REPL_AOF", 1),
    ("REPL_SLAVE", 2),
    ("REPL_REPLICA", 2),
    ("REPL_ALL", 3),
    ("REDIS_VERSION_NUM", 0x07_02_00),
];

/// `call` and `pcall` are added for each run.
pub(super) fn fill(library: &Library) -> Result<()> {
    NUMBERS.into_iter().try_for_each(|(name, number)| library.table.raw_set(name, number))?;
    library.table.raw_set("REDIS_VERSION", "7.2.0")?;
    library.table.raw_set("SERVER_NAME", "ebb")?;
    library.define("sha1hex", |call| {
        require(call.count() == 1, "ERR wrong number of arguments")?;
        let text = call.lua.coerce_string(call.get(1).clone())?.map(|text| text.as_bytes());
        let text = text.as_deref().unwrap_or_default();
        call.state.charge(COMMAND_STEPS + text.len() / 4).map(|()| sha1_hex(text))
    })?;
    library.define("status_reply", |call| reply(call, "ok", |status| status.into()))?;
    library.define("error_reply", |call| {
        reply(call, "err", |error| {
            let error = before_nul(error.strip_prefix(b"-").unwrap_or(error));
            [if error.contains(&b' ') { &b""[..] } else { b"ERR " }, error].concat()
        })
    })?;
    // A script may run more than once, and a guest mustn't fill a member's log. So nothing is written.
    library.define("log", |call| {
        require(call.count() >= 2, "ERR server.log() requires two arguments or more.")?;
        require(call.number(1).is_ok(), "ERR First argument must be a number (log level).")?;
        choice(call, 0..=3, "ERR Invalid log level.").map(drop)
    })?;
    library.define("setresp", |call| {
        require(call.count() == 1, "ERR server.setresp() requires one argument.")?;
        let version = choice(call, 2..=3, "ERR RESP version must be 2 or 3.")?;
        call.state.wants_resp3.set(version == 3);
        Ok(())
    })?;
    // Every write reaches all replicas, whatever a script asks for.
    library.define("set_repl", |call| {
        require(call.count() == 1, "ERR server.set_repl() requires one argument.")?;
        let wrong = "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.";
        choice(call, 0..=3, wrong).map(drop)
    })?;
    library.define("replicate_commands", |_| Ok(true))?;
    library.define("breakpoint", |_| Ok(false))?;
    library.define("debug", |_| Ok(()))
}

/// `redis.call` if it `raises` a command's error, and otherwise `redis.pcall`.
pub(crate) fn call(
    lua: &Lua,
    state: &State,
    host: &mut dyn Host,
    arguments: MultiValue,
    raises: bool,
) -> Result<Value> {
    state.charge(COMMAND_STEPS)?;
    let word = |argument: Value| match &argument {
        Value::String(text) => copy(&text.as_bytes(), state).map(|bytes| Some(Reply::Bulk(bytes))),
        other => state.charge(1).map(|()| as_number(other).map(Reply::Double)),
    };
    let reply = match arguments.into_iter().map(word).collect::<Result<Option<Vec<_>>>>()? {
        None => Reply::Error("ERR Command arguments must be strings or integers".into()),
        Some(words) if words.is_empty() => {
            Reply::Error("ERR Please specify at least one argument for this call".into())
        }
        Some(words) => {
            let called = host.call(words, state.wants_resp3.get()).ok_or_else(|| state.stop(Halt::ByHost))?;
            state.charge_bytes(called.bytes)?;
            called.reply
        }
    };
    match reply {
        Reply::Error(error) if raises => Err(coded(error)),
        reply => reply.into_lua(lua, state),
    }
}

fn require(holds: bool, error: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(coded(error)) }
}

fn choice(call: &Call, choices: RangeInclusive<i64>, error: &str) -> Result<i64> {
    let chosen = call.integer(1).unwrap_or(0);
    require(choices.contains(&chosen), error).map(|()| chosen)
}

fn reply(call: &Call, field: &str, text: fn(&[u8]) -> Vec<u8>) -> Result<Table> {
    call.lua.create_table_from([match call.get(1) {
        Value::String(given) if call.count() == 1 => (field, call.make_string(&text(&given.as_bytes()))?),
        _ => ("err", "ERR wrong number or type of arguments".into_lua(call.lua)?),
    }])
}
