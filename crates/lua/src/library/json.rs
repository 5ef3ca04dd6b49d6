//! `cjson`, with the output and the messages of Lua CJSON 2.1.

mod decode;
mod encode;

use std::ops::RangeInclusive;

use mlua::{Result, Value};

use crate::call::{Call, Library};

/// It also bounds the recursion.
const MOST_DEPTH: i64 = 1000;
/// Of an argument, in an error.
const QUOTED_BYTES: usize = 128;

/// On Valkey they outlast the script that changes them.
#[derive(Clone, Copy)]
pub(crate) struct Settings {
    encode_depth: i64,
    decode_depth: i64,
    precision: i64,
    /// An array is too sparse if it is longer than the last, and than so many times its entries.
    converts_sparse: bool,
    sparse_ratio: i64,
    safe_length: i64,
    encodes_invalid_numbers: bool,
    decodes_invalid_numbers: bool,
    keeps_buffer: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            encode_depth: MOST_DEPTH,
            decode_depth: MOST_DEPTH,
            precision: 14,
            converts_sparse: false,
            sparse_ratio: 2,
            safe_length: 10,
            encodes_invalid_numbers: false,
            decodes_invalid_numbers: true,
            keeps_buffer: true,
        }
    }
}

const ANY: RangeInclusive<i64> = 0..=i32::MAX as i64;

pub(super) fn fill(library: &Library) -> Result<()> {
    library.table.raw_set("null", Value::NULL)?;
    library.define("encode", |call| one_argument(call).and_then(encode::encode))?;
    library.define("decode", |call| one_argument(call).and_then(decode::decode))?;
    setting(library, "encode_max_depth", |call, it| number(call, 1, 1..=MOST_DEPTH, &mut it.encode_depth))?;
    setting(library, "decode_max_depth", |call, it| number(call, 1, 1..=MOST_DEPTH, &mut it.decode_depth))?;
    setting(library, "encode_number_precision", |call, it| number(call, 1, 1..=14, &mut it.precision))?;
    setting(library, "encode_invalid_numbers", |call, it| switch(call, &mut it.encodes_invalid_numbers))?;
    setting(library, "decode_invalid_numbers", |call, it| switch(call, &mut it.decodes_invalid_numbers))?;
    setting(library, "encode_keep_buffer", |call, it| switch(call, &mut it.keeps_buffer))?;
    setting(library, "encode_sparse_array", |call, it| {
        let converts = switch(call, &mut it.converts_sparse)?;
        Ok((
            converts,
            number(call, 2, ANY, &mut it.sparse_ratio)?,
            number(call, 3, ANY, &mut it.safe_length)?,
        ))
    })
}

fn one_argument<'a>(call: &'a Call<'a>) -> Result<&'a Call<'a>> {
    if call.count() == 1 { Ok(call) } else { Err(call.bad_argument(1, "expected 1 argument")) }
}

/// Its function changes the setting if it has an argument, and returns it.
fn setting<R: mlua::IntoLuaMulti + 'static>(
    library: &Library,
    name: &'static str,
    change: fn(&Call, &mut Settings) -> Result<R>,
) -> Result<()> {
    library.define(name, move |call| {
        let mut settings = call.state.json.get();
        change(call, &mut settings).inspect(|_| call.state.json.set(settings))
    })
}

fn number(call: &Call, place: usize, range: RangeInclusive<i64>, setting: &mut i64) -> Result<i64> {
    *setting = call.optional_integer(place)?.unwrap_or(*setting);
    let wrong = || format!("expected integer between {} and {}", range.start(), range.end());
    if range.contains(setting) { Ok(*setting) } else { Err(call.bad_argument(1, wrong())) }
}

fn switch(call: &Call, setting: &mut bool) -> Result<bool> {
    *setting = match call.get(1) {
        Value::Nil => *setting,
        Value::Boolean(is_on) => *is_on,
        _ => match &*call.string(1)?.as_bytes() {
            word @ (b"on" | b"off") => word == b"on",
            other => {
                let excerpt = String::from_utf8_lossy(&other[..other.len().min(QUOTED_BYTES)]);
                return Err(call.bad_argument(1, format_args!("invalid option '{excerpt}'")));
            }
        },
    };
    Ok(*setting)
}
