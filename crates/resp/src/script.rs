//! `EVAL`: a Lua script as one more command.
//!
//! It runs on the primary of its keys' slot, against the request's [`Draft`], and only its effects are logged. If it needs
//! the disk, the run is dropped and made again. A gateway turns `EVALSHA` into `EVAL`, so members keep no scripts.

mod cache;
mod commands;
mod flags;
mod manage;
mod replies;

use bytes::Bytes;
use ebb_lua::{Halt, MAX_SOURCE_BYTES};
use rand::Rng;
use serde::{Deserialize, Serialize};

pub use self::cache::Scripts;
use self::commands::Commands;
pub(crate) use self::commands::Usage;
pub(crate) use self::manage::manage;
use crate::Server;
use crate::command::{Draft, Stop};
use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Reply};
use crate::table::{self, Data, Kind, Spec};

const NO_SCRIPT: &str = "NOSCRIPT No matching script.";
const TOO_LARGE: &str = "ERR script is too large: it may have 256 KiB";
/// So that a member starts few long scripts at once, as it reads few large values.
const BYTES_FOR_A_STEP: usize = 16;

/// Which of the four commands runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Form {
    pub is_by_hash: bool,
    pub is_read_only: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Script {
    pub source: Bytes,
    pub keys: Vec<Bytes>,
    pub arguments: Vec<Bytes>,
    pub is_read_only: bool,
}

/// If a request runs a script, rewrites it as `EVAL` or `EVAL_RO`, and returns its new command.
///
/// A library that gets `NOSCRIPT` sends the source instead. To `ONCE` and to a hand-over, that must be the same request.
pub(crate) fn resolve(
    spec: &'static Spec,
    arguments: &mut [Bytes],
    may_write: bool,
    server: &dyn Server,
) -> Result<Option<&'static Spec>, Reply> {
    match (spec.kind, arguments) {
        (Kind::Once, [_, _, name, rest @ ..]) if let Ok(inner) = table::look_up(name, rest) => {
            let inner =
                if inner.kind == Kind::Once { None } else { resolve(inner, rest, may_write, server)? };
            Ok(inner.map(|inner| *name = inner.name.into()).map(|()| spec))
        }
        (Kind::Data(Data::Eval(form)), [script, ..]) => {
            spec.check_is_on(server.features())?;
            if form.is_by_hash {
                *script = server.scripts().get(script).ok_or(Reply::error(NO_SCRIPT))?;
            } else if script.len() <= MAX_SOURCE_BYTES {
                server.scripts().note_run(script);
            }
            Ok(table::find(if may_write && !form.is_read_only { b"eval" } else { b"eval_ro" }))
        }
        _ => Ok(None),
    }
}

impl Script {
    /// `words` are its source, the number of its keys, those keys and its arguments.
    pub fn parse(form: Form, mut words: Vec<Bytes>) -> Result<Self, Reply> {
        let count = usize::try_from(parse_integer(&words[1]).ok_or(NOT_AN_INTEGER)?);
        let count = count.or(Err(Reply::error("ERR Number of keys can't be negative")))?;
        if count > words.len() - 2 {
            return Err(Reply::error("ERR Number of keys can't be greater than number of args"));
        } else if words[0].len() > MAX_SOURCE_BYTES {
            return Err(Reply::error(TOO_LARGE));
        }
        let is_read_only = match flags::says_no_writes(&words[0])? {
            Some(false) if form.is_read_only => {
                return Err(Reply::error("ERR Can not execute a script with write flag using *_ro command."));
            }
            said => said.unwrap_or(form.is_read_only),
        };
        let (arguments, source) = (words.split_off(2 + count), std::mem::take(&mut words[0]));
        words.drain(..2);
        Ok(Self { source, keys: words, arguments, is_read_only })
    }

    /// One with no keys has no slot.
    pub fn may_write(&self) -> bool {
        !self.is_read_only && !self.keys.is_empty()
    }

    /// After an error in the script, its earlier writes stand, as in Redis. At a limit, none of the request's do.
    pub fn run(&self, draft: &mut Draft) -> Result<Reply, Stop> {
        // With every key absent, it might take any branch.
        if draft.is_rehearsal() {
            return self.keys.iter().try_for_each(|key| draft.read_ahead(key)).map(|()| Reply::Null);
        }
        draft.check_time()?;
        draft.allow_guesses();
        let Self { source, keys, arguments, .. } = self;
        let script = ebb_lua::Script { source, keys, arguments, seed: draft.random().random() };
        let mut budget = draft.budget;
        let mut commands = Commands::new(self, draft);
        let outcome = ebb_lua::run(&script, &mut commands, &mut budget);
        let stop = commands.stop;
        let steps = budget.steps() - std::mem::replace(&mut draft.budget, budget).steps();
        draft.note_made(steps * BYTES_FOR_A_STEP);
        draft.check_time()?;
        let reply = replies::from_script(outcome.map_err(|halt| match halt {
            Halt::ByHost => stop.expect("it has halted the script"),
            Halt::Time => Stop::Limit(
                "ERR script ran too long, and had no effect: a request's scripts may take 1,000,000 steps and 100 ms",
            ),
            Halt::Memory => Stop::Limit("ERR script used too much memory, and had no effect: it may take 32 MiB"),
            Halt::Depth => Stop::Limit(
                "ERR script nested too deeply, and had no effect: stack overflow in its calls, a pattern or its reply",
            ),
            Halt::Values => Stop::Limit(
                "ERR script used too many values at once, and had no effect: a call may have 7,900 arguments, and unpack as many results",
            ),
        })?);
        draft.count_reply(reply.value_bytes())?;
        draft.note_made(reply.value_bytes());
        Ok(reply)
    }
}
