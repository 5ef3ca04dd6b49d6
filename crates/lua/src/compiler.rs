//! Lua's compiler, which no hook interrupts. It gets a script in pieces, so that it can be stopped between them.
//!
//! Its time has no bound otherwise: it compares each string with all in the state that Lua hashes alike.

use mlua::{Function, Lua, LuaString, Result, Table};

use crate::errors::SCRIPT;
use crate::state::State;
use crate::{Halt, source};

const PIECE_BYTES: usize = 256;
/// `load` takes what begins with this for bytecode, which can corrupt memory.
const BYTECODE_MARK: &[u8] = b"\x1b";

pub(crate) struct Compiler {
    load: Function,
    /// Lua's parser may lose a chunk's name to the collector unless something else holds it (CVE-2025-49844).
    chunk_name: LuaString,
    environment: Table,
}

impl Compiler {
    pub fn new(lua: &Lua, environment: Table) -> Result<Self> {
        let chunk_name = lua.create_string(format!("@{SCRIPT}"))?;
        Ok(Self { load: lua.globals().raw_get("load")?, chunk_name, environment })
    }

    /// The error is for the client.
    pub fn compile(
        &self,
        lua: &Lua,
        state: &State,
        source: &[u8],
        has_time: &mut dyn FnMut() -> bool,
    ) -> std::result::Result<Function, String> {
        let code = source::code(source)?;
        if code.starts_with(BYTECODE_MARK) {
            return Err(compile_error("attempt to load a binary chunk (mode is 't')"));
        }
        let mut pieces = code.chunks(PIECE_BYTES);
        let loaded = lua.scope(|scope| {
            let read = scope.create_function_mut(|lua, ()| {
                if !has_time() {
                    state.stop(Halt::Time);
                }
                let piece = pieces.next().filter(|_| state.halt.get().is_none());
                piece.map(|piece| lua.create_string(piece)).transpose()
            })?;
            self.load.call::<(Option<Function>, Option<LuaString>)>((read, &self.chunk_name))
        });
        // The part that was read may well have compiled.
        if state.halt.get().is_some() {
            return Err("ERR script took too long to compile".into());
        }
        let (function, why) = loaded.map_err(compile_error)?;
        let function =
            function.ok_or_else(|| compile_error(why.map(|it| it.to_string_lossy()).unwrap_or_default()))?;
        let is_confined = function.set_environment(self.environment.clone()).map_err(compile_error)?;
        assert!(is_confined, "only a function in C has no environment");
        Ok(function)
    }
}

pub(crate) fn compile_error(why: impl std::fmt::Display) -> String {
    format!("ERR Error compiling script (new function): {why}")
}
