//! One Lua state for each thread, which keeps the scripts that it has compiled.
//!
//! Making a state takes a hundred times as long as releasing a lock. So scripts share one, in which they can change
//! nothing but the tables that they have made.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use mlua::{Function, Lua, LuaOptions, MultiValue, Result, StdLib, Table, Value};
use rustc_hash::FxHashMap;

use crate::compiler::{Compiler, compile_error};
use crate::library::{self, Environment, redis};
use crate::ration::ration;
use crate::state::{MEMORY_BYTES, State};
use crate::{Budget, Halt, Host, Reply, Script, errors, hook};

/// What it may hold between runs.
const KEPT_BYTES: usize = 8 << 20;
const COMPILED_SOURCE_BYTES: usize = 2 << 20;
const COMPILED_SCRIPTS: usize = 1000;

thread_local! {
    static INTERPRETER: RefCell<Option<Interpreter>> = const { RefCell::new(None) };
}

/// An error in the script is a reply, and the commands before it stand.
pub fn run(script: &Script, host: &mut dyn Host, budget: &mut Budget) -> std::result::Result<Reply, Halt> {
    with_interpreter(|interpreter| {
        let state = interpreter.state.clone();
        state.begin(*budget, script.seed);
        let reply = interpreter.run(script, host).map_err(|error| state.stop(errors::halt_for(&error)));
        *budget = *state.budget.borrow();
        state.halt.get().map_or_else(|| Ok(reply.expect("a failure has halted it")), Err)
    })
}

/// The error for a script that doesn't compile.
pub fn check(source: &[u8]) -> Option<String> {
    with_interpreter(|interpreter| {
        ration(source.len(), |has_time| interpreter.compile(source, has_time).err())
    })
}

fn with_interpreter<T>(work: impl FnOnce(&mut Interpreter) -> T) -> T {
    INTERPRETER.with_borrow_mut(|kept| {
        let interpreter = kept.get_or_insert_with(|| Interpreter::new().expect("the sandbox is sound"));
        let outcome = work(interpreter);
        kept.take_if(|interpreter| !interpreter.tidy());
        outcome
    })
}

struct Interpreter {
    environment: Environment,
    xpcall: Function,
    /// The handler of errors that a script doesn't catch.
    note_line: Function,
    compiler: Compiler,
    /// A `Function` would take one of the 8,000 places that `mlua` has for a call's values.
    functions: Table,
    /// Their places, by their source, since a guest could name any hash.
    compiled: FxHashMap<Box<[u8]>, usize>,
    compiled_bytes: usize,
    /// Of the errors that were raised since the last collection.
    raised_bytes: usize,
    state: Rc<State>,
    lua: Lua,
}

impl Interpreter {
    fn new() -> Result<Self> {
        let lua = Lua::new_with(StdLib::TABLE | StdLib::STRING | StdLib::MATH, LuaOptions::default())?;
        let state = Rc::new(State::default());
        let for_handler = state.clone();
        let environment = library::environment(&lua, &state)?;
        hook::set(&lua, &state, false)?;
        let note_line = lua.create_function(move |lua, error: Value| {
            for_handler.failed_line.set(errors::script_line(lua));
            Ok(errors::handle(lua, &for_handler, error))
        })?;
        Ok(Self {
            compiler: Compiler::new(&lua, environment.seen.clone())?,
            environment,
            xpcall: lua.globals().raw_get("xpcall")?,
            note_line,
            functions: lua.create_table()?,
            compiled: FxHashMap::default(),
            compiled_bytes: 0,
            raised_bytes: 0,
            state,
            lua,
        })
    }

    fn compile(
        &mut self,
        source: &[u8],
        has_time: &mut dyn FnMut() -> bool,
    ) -> std::result::Result<Function, String> {
        if let Some(place) = self.compiled.get(source) {
            return self.functions.raw_get(*place).map_err(compile_error);
        }
        let function = self.compiler.compile(&self.lua, &self.state, source, has_time)?;
        if self.compiled.len() == COMPILED_SCRIPTS || self.compiled_bytes > COMPILED_SOURCE_BYTES {
            (self.compiled, self.compiled_bytes) = Default::default();
            self.functions.clear().map_err(compile_error)?;
        }
        self.compiled_bytes += source.len();
        let place = self.compiled.len() + 1;
        self.functions.raw_set(place, &function).map_err(compile_error)?;
        self.compiled.insert(source.into(), place);
        Ok(function)
    }

    fn run(&mut self, script: &Script, host: &mut dyn Host) -> Result<Reply> {
        self.state.charge_bytes(script.source.len())?;
        let mut budget = *self.state.budget.borrow();
        let compiled = budget.beside_scripts(|budget| self.compile(script.source, &mut || budget.has_time()));
        self.state.budget.replace(budget);
        let function = match compiled {
            Ok(function) => function,
            Err(error) => return Ok(Reply::Error(error)),
        };
        let Self { lua, state, environment: Environment { globals, redis, .. }, .. } = &*self;
        globals.raw_set("KEYS", self.list(script.keys)?)?;
        globals.raw_set("ARGV", self.list(script.arguments)?)?;
        let host = RefCell::new(host);
        let (has_succeeded, value): (bool, Value) = lua.scope(|scope| {
            for (name, raises) in [("call", true), ("pcall", false)] {
                let host = &host;
                let call = move |lua: &Lua, words: MultiValue| {
                    redis::call(lua, state, *host.borrow_mut(), words, raises)
                };
                redis.raw_set(name, scope.create_function(call)?)?;
            }
            lua.set_memory_limit(lua.used_memory() + MEMORY_BYTES)?;
            let outcome = self.xpcall.call((function, &self.note_line));
            hook::reset(lua, state).and(lua.set_memory_limit(0)).and(outcome)
        })?;
        match has_succeeded {
            true => Reply::from_lua(&value, state, 0),
            false => errors::describe(lua, state, value).map(Reply::Error),
        }
    }

    fn list(&self, words: &[Bytes]) -> Result<Table> {
        let list = self.lua.create_table_with_capacity(words.len(), 0)?;
        for (place, word) in (1..).zip(words) {
            // One may take long, since Lua compares it with all that it hashes alike.
            self.state.charge(1)?;
            list.raw_set(place, self.lua.create_string(word)?)?;
        }
        Ok(list)
    }

    /// Returns whether it is fit for another run. One that has met a limit may have been stopped anywhere.
    fn tidy(&mut self) -> bool {
        self.raised_bytes += self.state.raised_bytes.take();
        matches!(self.state.halt.take(), None | Some(Halt::ByHost))
            && (self.bytes() <= KEPT_BYTES || self.collect().is_ok() && self.bytes() <= KEPT_BYTES * 3 / 4)
    }

    fn bytes(&self) -> usize {
        self.lua.used_memory() + self.raised_bytes
    }

    fn collect(&mut self) -> Result<()> {
        self.raised_bytes = 0;
        ["KEYS", "ARGV"].into_iter().try_for_each(|name| self.environment.globals.raw_set(name, false))?;
        self.lua.gc_collect()
    }
}
