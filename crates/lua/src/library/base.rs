//! What `sandbox.lua` needs for its versions of Lua's basic functions.

use mlua::{Result, Value};

use crate::call::{Library, type_name};
use crate::errors;

const SECONDS_IN_A_STEP: f64 = 1e-8;

pub(super) fn fill(library: &Library) -> Result<()> {
    library.define("caught", |call| errors::caught(call.lua, call.state, call.get(1).clone()))?;
    library.define_free("has_halted", |state| state.halt.get().is_some())?;
    // A real clock would differ between two runs of one request.
    library.define_free("clock", |state| state.budget.borrow().steps() as f64 * SECONDS_IN_A_STEP)?;
    // An address would too, and would help to exploit a bug in Lua.
    library.define("hide_address", |call| {
        let (value, shown, kind) = (call.get(1), call.get(2), type_name(call.get(1)));
        let address = value.to_pointer();
        if shown.as_string().is_none_or(|shown| *shown != format!("{kind}: {address:p}")) {
            return Ok(shown.clone());
        }
        let mut names = call.state.names.borrow_mut();
        let next = names.len() + 1;
        let name = format!("{kind}: {:#010x}", names.entry(address.addr()).or_insert(next));
        call.lua.create_string(name).map(Value::String)
    })
}
