//! `cmsgpack`: MessagePack, without its binary and extension types.

use mlua::{MultiValue, Result, Table, Value};

use crate::Halt;
use crate::call::{Call, Library};

/// A table that lies deeper is packed as nil, since it may hold itself.
const PACKED_DEPTH: usize = 16;
const UNPACKED_DEPTH: usize = 200;
const VALUE_STEPS: usize = 4;

pub(super) fn fill(library: &Library) -> Result<()> {
    library.define("pack", |call| {
        if call.count() == 0 {
            return Err(call.bad_argument(0, "MessagePack pack needs input."));
        }
        let mut out = Vec::new();
        call.arguments.iter().try_for_each(|value| pack(call, value, 0, &mut out))?;
        call.make_string(&out)
    })?;
    library.define("unpack", |call| unpack_some(call, 0, 0))?;
    library.define("unpack_one", |call| unpack_some(call, 1, call.optional_integer(2)?.unwrap_or(0)))?;
    library.define("unpack_limit", |call| {
        unpack_some(call, call.integer(2)?, call.optional_integer(3)?.unwrap_or(0))
    })
}

fn pack(call: &Call, value: &Value, depth: usize, out: &mut Vec<u8>) -> Result<()> {
    call.state.charge(VALUE_STEPS)?;
    match *value {
        Value::Boolean(truth) => out.push(0xc2 + u8::from(truth)),
        // `mlua` takes 2^63 for the largest integer, and -0 for no integer.
        Value::Integer(i64::MAX) => pack_double(i64::MAX as f64, out),
        Value::Integer(number) => pack_integer(number, out),
        Value::Number(0.0) => out.push(0),
        Value::Number(number) => pack_double(number, out),
        Value::String(ref text) => {
            let text = text.as_bytes();
            call.state.check_size(out.len() + text.len())?;
            match text.len() {
                short @ ..32 => out.push(0xa0 | short as u8),
                length => pack_size(length as u64, 0xd9, 0, out),
            }
            out.extend(&*text);
        }
        Value::Table(ref table) if depth < PACKED_DEPTH => pack_table(call, table, depth + 1, out)?,
        _ => out.push(0xc0),
    }
    Ok(())
}

fn pack_table(call: &Call, table: &Table, depth: usize, out: &mut Vec<u8>) -> Result<()> {
    let (mut entries, mut last) = (0, 0);
    table.for_each(|key, _: Value| {
        entries += 1;
        last = last.max(if let Value::Integer(place @ 1..) = key { place } else { i64::MAX });
        call.state.charge(VALUE_STEPS)
    })?;
    let is_array = last == entries;
    match entries {
        ..16 => out.push(if is_array { 0x90 } else { 0x80 } | entries as u8),
        _ => pack_size(entries as u64, if is_array { 0xdc } else { 0xde }, 1, out),
    }
    match is_array {
        true => (1..=entries).try_for_each(|place| pack(call, &table.raw_get(place)?, depth, out)),
        false => {
            table.for_each(|key, value| pack(call, &key, depth, out).and(pack(call, &value, depth, out)))
        }
    }
}

fn pack_integer(number: i64, out: &mut Vec<u8>) {
    match number {
        -32..128 => out.push(number as u8),
        128.. => pack_size(number as u64, 0xcc, 0, out),
        _ => {
            let power = (0..3).find(|power| number >= -1 << ((8 << power) - 1)).unwrap_or(3);
            out.push(0xd0 + power);
            out.extend(&number.to_be_bytes()[8 - (1 << power)..]);
        }
    }
}

/// `marker` is that of the form with 2^`least_power` bytes, and each next one has twice as many.
fn pack_size(size: u64, marker: u8, least_power: u8, out: &mut Vec<u8>) {
    let power = (least_power..3).find(|power| size >> (8 << power) == 0).unwrap_or(3);
    out.push(marker + power - least_power);
    out.extend(&size.to_be_bytes()[8 - (1 << power)..]);
}

fn pack_double(number: f64, out: &mut Vec<u8>) {
    match f64::from(number as f32) == number {
        true => out.extend([0xca].into_iter().chain((number as f32).to_be_bytes())),
        false => out.extend([0xcb].into_iter().chain(number.to_be_bytes())),
    }
}

/// Unless it is to unpack all, the first result is the next offset, or -1 at the end.
fn unpack_some(call: &Call, most: i64, offset: i64) -> Result<MultiValue> {
    let text = call.string(1)?.as_bytes();
    if most < 0 || offset < 0 {
        let why = format!("Invalid request to unpack with offset of {offset} and limit of {}.", text.len());
        return Err(call.error(why));
    }
    let too_far = || call.error(format!("Start offset {offset} greater than input length {}.", text.len()));
    let mut reader = Reader { call, rest: text.get(offset as usize..).ok_or_else(too_far)? };
    let (mut values, wants_all) = (MultiValue::new(), (most, offset) == (0, 0));
    while !reader.rest.is_empty() && (wants_all || values.len() < most as usize) {
        values.push_back(reader.value(0)?);
    }
    if !wants_all {
        let next = if reader.rest.is_empty() { -1 } else { (text.len() - reader.rest.len()) as i64 };
        values.push_front(Value::Integer(next));
    }
    Ok(values)
}

struct Reader<'a> {
    call: &'a Call<'a>,
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    fn value(&mut self, depth: usize) -> Result<Value> {
        self.call.state.charge(VALUE_STEPS)?;
        if depth > UNPACKED_DEPTH {
            return Err(self.call.state.stop(Halt::Depth));
        }
        let marker = self.take(1)?[0];
        let size = match marker {
            0x80..=0x9f => u64::from(marker & 0x0f),
            0xa0..=0xbf => u64::from(marker & 0x1f),
            0xca | 0xcb => self.unsigned(marker - 0xca + 2)?,
            0xcc..=0xd3 => self.unsigned(marker % 4)?,
            0xd9..=0xdb => self.unsigned(marker - 0xd9)?,
            0xdc..=0xdf => self.unsigned(1 + marker % 2)?,
            _ => 0,
        };
        Ok(match marker {
            0x00..=0x7f | 0xe0.. => Value::Number(marker.cast_signed().into()),
            0x80..=0x8f | 0xde | 0xdf => self.table(size, true, depth + 1)?,
            0x90..=0x9f | 0xdc | 0xdd => self.table(size, false, depth + 1)?,
            0xa0..=0xbf | 0xd9..=0xdb => self.call.make_string(self.take(size as usize)?)?,
            0xc0 => Value::Nil,
            0xc2 | 0xc3 => Value::Boolean(marker == 0xc3),
            0xca => Value::Number(f32::from_bits(size as u32).into()),
            0xcb => Value::Number(f64::from_bits(size)),
            0xcc..=0xcf => Value::Number(size.cast_signed() as f64),
            0xd0..=0xd3 => {
                let unused = 64 - (8 << (marker % 4));
                Value::Number(((size << unused).cast_signed() >> unused) as f64)
            }
            _ => return Err(self.call.error("Bad data format in input.")),
        })
    }

    fn table(&mut self, entries: u64, has_keys: bool, depth: usize) -> Result<Value> {
        let table = self.call.lua.create_table()?;
        for place in 1..=entries {
            let key = if has_keys { self.value(depth)? } else { Value::Number(place as f64) };
            match (key, self.value(depth)?) {
                (Value::Nil, _) => return Err(self.call.error("table index is nil")),
                (Value::Number(key), _) if key.is_nan() => return Err(self.call.error("table index is NaN")),
                (key, value) => table.raw_set(key, value)?,
            }
        }
        Ok(Value::Table(table))
    }

    /// It has 2^`power` bytes.
    fn unsigned(&mut self, power: u8) -> Result<u64> {
        Ok(self.take(1 << power)?.iter().fold(0, |number, byte| number << 8 | u64::from(*byte)))
    }

    fn take(&mut self, bytes: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..bytes).ok_or_else(|| self.call.error("Missing bytes in input."))
    }
}
