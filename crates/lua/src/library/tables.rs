//! Guards for Lua's functions on lists, which would loop for billions of places, overflow, or change a library.
//!
//! A table with 30 entries can have a length of a billion.

use mlua::{Function, Lua, LuaString, Result, Table, Value};

use crate::call::{CALL_STEPS, Call, Library, as_number, type_name};

/// The name in Lua's registry of the table that has each read-only view as a key.
pub(crate) const VIEWS: &str = "views";
/// Lua's stack holds 8,000 values, and the call that takes these needs some more.
const MOST_RESULTS: i64 = 7900;
/// So many numbers are printed in a few milliseconds.
const SLICE: i32 = 4096;
const ELEMENTS_IN_A_STEP: usize = 8;

pub(super) fn fill(library: &Library, lua: &Lua) -> Result<()> {
    let originals: Table = lua.globals().raw_get("table")?;
    let (insert, remove): (Function, Function) = (originals.raw_get("insert")?, originals.raw_get("remove")?);
    library.define("insert", move |call| match (changeable(call)?, call.count()) {
        ((list, length), 2) => list.raw_set(length + 1, call.get(2)),
        ((list, length), 3) => {
            let place = call.integer(2)? as i32;
            call.state.charge((length - i64::from(place)).max(0) as usize)?;
            insert.call((list, place, call.get(3)))
        }
        _ => Err(call.error("wrong number of arguments to 'insert'")),
    })?;
    library.define("remove", move |call| {
        let (list, length) = changeable(call)?;
        let place = call.optional_integer(2)?.unwrap_or(length) as i32;
        call.state.charge(if place > 0 { (length - i64::from(place)).max(0) as usize } else { 0 })?;
        remove.call::<mlua::MultiValue>((list, place))
    })?;
    let original: Function = originals.raw_get("concat")?;
    library.define("concat", move |call| concat(call, &original))?;
    // These two only check the arguments, for `sandbox.lua`.
    library.define("sort", |call| match (changeable(call)?, call.get(2)) {
        (_, Value::Nil | Value::Function(_)) => Ok(()),
        _ => Err(call.expected(2, "function")),
    })?;
    library.define("unpack", |call| {
        let length = call.table(1)?.raw_len() as i64;
        let first = call.optional_integer(2)?.unwrap_or(1) as i32;
        let last = call.optional_integer(3)?.unwrap_or(length) as i32;
        match i64::from(last) - i64::from(first) {
            // Libraries find this limit with `pcall`, so it halts only a script that doesn't catch it.
            MOST_RESULTS.. => {
                call.state.has_unpack_failed.set(true);
                Err(call.error(crate::errors::TOO_MANY_RESULTS))
            }
            count => call.state.charge(count.max(0) as usize / 4).map(|()| (first, last)),
        }
    })
}

/// Lua's own can't be stopped, and takes half a second to print a long list of numbers. So it gets a slice at a time.
fn concat(call: &Call, original: &Function) -> Result<LuaString> {
    call.state.waive(CALL_STEPS + call.count() + 1);
    let separator = (!call.get(2).is_nil()).then(|| call.string(2)).transpose()?.map(|it| it.as_bytes());
    let list = call.table(1)?;
    let first = call.optional_integer(3)?.unwrap_or(1) as i32;
    let last = call.optional_integer(4)?.unwrap_or(list.raw_len() as i64) as i32;
    let join = |from: i32, to: i32| {
        let text: LuaString = original.call((list, call.get(2), from, to)).map_err(|error| {
            let mut elements = (from..=to).map(|place| (place, list.raw_get(place).unwrap_or(Value::Nil)));
            match elements.find(|(_, element)| !element.is_string() && as_number(element).is_none()) {
                Some((place, element)) => call.error(format_args!(
                    "invalid value ({}) at index {place} in table for 'concat'",
                    type_name(&element)
                )),
                None => error,
            }
        })?;
        // As with `..`, only the time limits the copying of bytes.
        call.state.charge((from..=to).count() / ELEMENTS_IN_A_STEP).map(|()| text)
    };
    if last <= first.saturating_add(SLICE - 1) {
        return join(first, last);
    }
    let mut out = Vec::new();
    for from in (first..=last).step_by(SLICE as usize) {
        let text = join(from, last.min(from.saturating_add(SLICE - 1)))?.as_bytes();
        let gap = separator.as_deref().filter(|_| from > first).unwrap_or_default();
        call.state.charge_bytes(text.len())?;
        call.state.check_size(out.len() + gap.len() + text.len())?;
        out.extend_from_slice(gap);
        out.extend_from_slice(&text);
    }
    call.lua.create_string(out)
}

/// The first argument, and its length. A view is always empty, and has a metatable.
fn changeable<'a>(call: &'a Call) -> Result<(&'a Table, i64)> {
    let (list, length) = call.table(1).map(|list| (list, list.raw_len()))?;
    if length == 0
        && list.has_metatable()
        && call.lua.named_registry_value::<Table>(VIEWS)?.contains_key(list)?
    {
        return Err(call.error("Attempt to modify a readonly table"));
    }
    Ok((list, length as i64))
}
