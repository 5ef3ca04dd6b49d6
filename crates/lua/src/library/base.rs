//! What `sandbox.lua` needs for its versions of Lua's basic functions.

use mlua::{Result, Value};

use crate::call::{Library, type_name};
use crate::{errors, hook};

const SECONDS_IN_A_STEP: f64 = 1e-8;
/// What `watch_calls` adds to `setmetatable`.
const WATCH_STEPS: usize = 8;

pub(super) fn fill(library: &Library) -> Result<()> {
    library.define_free("handle", errors::handle)?;
    library.define("caught", |call| {
        errors::check_is_no_limit(call.state, call.get(1)).map(|()| call.get(1).clone())
    })?;
    library.define("caught_from_c", |call| {
        errors::caught_from_c(call.lua, call.state, call.get(1), call.get(2).clone())
    })?;
    library.define_free("waive", |_, state, steps| state.waive(steps.as_usize().unwrap_or(0)))?;
    library.define("watch_calls", |call| {
        call.state.waive(WATCH_STEPS);
        if call.state.watches_calls.get() { Ok(()) } else { hook::set(call.lua, call.state, true) }
    })?;
    // A real clock would differ between two runs of one request.
    library.define_free("clock", |_, state, _| state.budget.borrow().steps() as f64 * SECONDS_IN_A_STEP)?;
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
