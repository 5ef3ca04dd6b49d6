//! `math.random`, on POSIX's 48-bit generator, so that a seed gives the numbers that it gives on Valkey.

use mlua::Result;

use crate::call::{Call, Library};

pub(super) fn fill(library: &Library) -> Result<()> {
    library.define("random", random)?;
    library.define("randomseed", |call| {
        call.integer(1).map(|seed| call.state.random.set(u64::from(seed as u32) << 16 | 0x330e))
    })
}

fn random(call: &Call) -> Result<f64> {
    let next = call.state.random.get().wrapping_mul(0x5_deec_e66d).wrapping_add(11) % (1 << 48);
    call.state.random.set(next);
    let fraction = ((next >> 17) % i32::MAX as u64) as f64 / f64::from(i32::MAX);
    let bound = |place| call.integer(place).map(|bound| f64::from(bound as i32));
    let (lowest, highest) = match call.count() {
        0 => return Ok(fraction),
        1 => (1.0, bound(1)?),
        2 => (bound(1)?, bound(2)?),
        _ => return Err(call.error("wrong number of arguments")),
    };
    if lowest > highest {
        return Err(call.bad_argument(call.count(), "interval is empty"));
    }
    Ok((fraction * (highest - lowest + 1.0)).floor() + lowest)
}
