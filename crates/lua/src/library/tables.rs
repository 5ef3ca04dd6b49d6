//! Guards for Lua's functions on lists, which would loop for billions of places, overflow, or change a library.
//!
//! A table with 30 entries can have a length of a billion.

use mlua::{Function, Lua, Result, Table, Value};

use crate::Halt;
use crate::call::{Call, Library, type_name};

/// The name in Lua's registry of the table that has each read-only view as a key.
pub(crate) const VIEWS: &str = "views";
/// Lua's stack holds 8,000 values, and the call that takes these needs some more.
const MOST_RESULTS: i64 = 7900;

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
    library.define("concat", concat)?;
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
            MOST_RESULTS.. => Err(call.state.stop(Halt::Values)),
            count => call.state.charge(count.max(0) as usize / 4).map(|()| (first, last)),
        }
    })
}

/// Lua's own can't be stopped, and takes half a second to print a long list of numbers.
fn concat(call: &Call) -> Result<Value> {
    let separator = (!call.get(2).is_nil()).then(|| call.string(2)).transpose()?.map(|it| it.as_bytes());
    let list = call.table(1)?;
    let first = call.optional_integer(3)?.unwrap_or(1) as i32;
    let last = call.optional_integer(4)?.unwrap_or(list.raw_len() as i64) as i32;
    let mut out = Vec::new();
    for place in first..=last {
        let element: Value = list.raw_get(place)?;
        // A string takes no step of its own, since putting it there has taken some.
        call.state.charge(usize::from(!element.is_string()))?;
        let kind = type_name(&element);
        let invalid =
            || call.error(format_args!("invalid value ({kind}) at index {place} in table for 'concat'"));
        let text = call.lua.coerce_string(element)?.ok_or_else(invalid)?.as_bytes();
        let gap = separator.as_deref().filter(|_| place < last).unwrap_or_default();
        call.state.check_size(out.len() + text.len() + gap.len())?;
        out.extend_from_slice(&text);
        out.extend_from_slice(gap);
    }
    call.make_string(&out)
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
