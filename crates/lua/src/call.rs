//! A call of a library's function, whose arguments are checked as Lua's own libraries check theirs.

use std::fmt::Display;
use std::rc::Rc;

use mlua::{Error, IntoLuaMulti, Lua, LuaString, MultiValue, Result, Table, Value};

use crate::errors;
use crate::state::State;

/// Crossing into Rust takes as long as so many instructions.
pub(crate) const CALL_STEPS: usize = 4;

pub(crate) struct Call<'a> {
    pub lua: &'a Lua,
    pub state: &'a Rc<State>,
    name: &'static str,
    pub arguments: MultiValue,
}

/// A table that is being filled with functions.
pub(crate) struct Library<'a> {
    lua: &'a Lua,
    state: &'a Rc<State>,
    pub table: Table,
}

impl<'a> Library<'a> {
    pub fn new(lua: &'a Lua, state: &'a Rc<State>) -> Result<Self> {
        Ok(Self { lua, state, table: lua.create_table()? })
    }

    pub fn define<R: IntoLuaMulti>(
        &self,
        name: &'static str,
        function: impl Fn(&Call) -> Result<R> + 'static,
    ) -> Result<()> {
        let state = self.state.clone();
        let function = self.lua.create_function(move |lua, arguments: MultiValue| {
            state.charge(CALL_STEPS + arguments.len())?;
            function(&Call { lua, state: &state, name, arguments })
        })?;
        self.table.raw_set(name, function)
    }

    /// One that works even once the run is halted.
    pub fn define_free<R: IntoLuaMulti + 'static>(
        &self,
        name: &str,
        function: fn(&Lua, &State, Value) -> R,
    ) -> Result<()> {
        let state = self.state.clone();
        self.table
            .raw_set(name, self.lua.create_function(move |lua, first| Ok(function(lua, &state, first)))?)
    }
}

/// Arguments are numbered from 1.
impl Call<'_> {
    pub fn count(&self) -> usize {
        self.arguments.len()
    }

    pub fn get(&self, place: usize) -> &Value {
        self.arguments.get(place - 1).unwrap_or(&Value::Nil)
    }

    pub fn string(&self, place: usize) -> Result<LuaString> {
        self.lua.coerce_string(self.get(place).clone())?.ok_or_else(|| self.expected(place, "string"))
    }

    pub fn number(&self, place: usize) -> Result<f64> {
        self.lua.coerce_number(self.get(place).clone())?.ok_or_else(|| self.expected(place, "number"))
    }

    pub fn integer(&self, place: usize) -> Result<i64> {
        self.number(place).map(truncate)
    }

    pub fn optional_integer(&self, place: usize) -> Result<Option<i64>> {
        (!self.get(place).is_nil()).then(|| self.integer(place)).transpose()
    }

    pub fn table(&self, place: usize) -> Result<&Table> {
        self.get(place).as_table().ok_or_else(|| self.expected(place, "table"))
    }

    pub fn is_true(&self, place: usize) -> bool {
        !matches!(self.get(place), Value::Nil | Value::Boolean(false))
    }

    pub fn make_string(&self, bytes: &[u8]) -> Result<Value> {
        self.state.charge_bytes(bytes.len())?;
        self.lua.create_string(bytes).map(Value::String)
    }

    pub fn error(&self, message: impl Display) -> Error {
        errors::located(self.lua, message)
    }

    pub fn bad_argument(&self, place: usize, why: impl Display) -> Error {
        self.error(format_args!("bad argument #{place} to '{}' ({why})", self.name))
    }

    pub fn expected(&self, place: usize, kind: &str) -> Error {
        let found = self.arguments.get(place - 1).map_or("no value", type_name);
        self.bad_argument(place, format_args!("{kind} expected, got {found}"))
    }
}

/// As Lua's `type` has it.
pub(crate) fn type_name(value: &Value) -> &'static str {
    match value {
        Value::Integer(_) => "number",
        Value::LightUserData(_) => "userdata",
        other => other.type_name(),
    }
}

/// Lua 5.1 has only doubles, but `mlua` tells the whole ones apart.
pub(crate) fn as_number(value: &Value) -> Option<f64> {
    value.as_number().or(value.as_integer().map(|number| number as f64))
}

/// What C makes of a double on x86, on any processor.
pub(crate) fn truncate(number: f64) -> i64 {
    if number.abs() < -(i64::MIN as f64) { number as i64 } else { i64::MIN }
}
