//! `bit`: operations on signed integers of 32 bits.

use mlua::Result;

use crate::call::{Call, Library};

type Operation = fn(i32, i32) -> i32;

const FOLDS: [(&str, Operation); 3] = [("band", |a, b| a & b), ("bor", |a, b| a | b), ("bxor", |a, b| a ^ b)];
const SHIFTS: [(&str, Operation); 5] = [
    ("lshift", |bits, by| bits << by),
    ("rshift", |bits, by| (bits.cast_unsigned() >> by).cast_signed()),
    ("arshift", |bits, by| bits >> by),
    ("rol", |bits, by| bits.rotate_left(by as u32)),
    ("ror", |bits, by| bits.rotate_right(by as u32)),
];

pub(super) fn fill(library: &Library) -> Result<()> {
    for (name, fold) in FOLDS {
        library.define(name, move |call| {
            (2..=call.count()).try_fold(bits(call, 1)?, |all, place| Ok(fold(all, bits(call, place)?)))
        })?;
    }
    for (name, shift) in SHIFTS {
        library.define(name, move |call| Ok(shift(bits(call, 1)?, bits(call, 2)? & 31)))?;
    }
    library.define("tobit", |call| bits(call, 1))?;
    library.define("bnot", |call| Ok(!bits(call, 1)?))?;
    library.define("bswap", |call| Ok(bits(call, 1)?.swap_bytes()))?;
    library.define("tohex", |call| {
        let (all, digits) = (bits(call, 1)?, if call.count() < 2 { 8 } else { bits(call, 2)? });
        let hex = if digits < 0 { format!("{all:08X}") } else { format!("{all:08x}") };
        Ok(hex[8 - digits.unsigned_abs().min(8) as usize..].to_owned())
    })
}

/// Adding 2^52 + 2^51 rounds a double, and leaves its low bits at the end of the mantissa.
fn bits(call: &Call, place: usize) -> Result<i32> {
    call.number(place).map(|number| (number + 6_755_399_441_055_744.0).to_bits() as i32)
}
