//! `struct`: values packed as C would lay them out on a little-endian machine of 64 bits.

use mlua::{MultiValue, Result, Value};

use crate::call::{Call, Library, as_number, truncate};
use crate::pattern::before_nul;

const MOST_INTEGER_BYTES: usize = 32;

pub(super) fn fill(library: &Library) -> Result<()> {
    library.define("pack", pack)?;
    library.define("unpack", unpack)?;
    library.define("size", |call| {
        let mut size = 0;
        each_field(call, |field| match field.kind {
            Kind::Terminated => Err(call.bad_argument(1, "option 's' has no fixed size")),
            Kind::Chars if field.size == 0 => Err(call.bad_argument(1, "option 'c0' has no fixed size")),
            _ => {
                size = size.max(field.start(size) + field.size);
                Ok(())
            }
        })?;
        Ok(size)
    })
}

#[derive(Clone, Copy)]
enum Kind {
    Integer {
        is_signed: bool,
    },
    Float,
    Padding,
    /// With a size of 0, all of a string, or as much as the field before says.
    Chars,
    Terminated,
}

struct Field {
    kind: Kind,
    size: usize,
    alignment: usize,
    is_big_endian: bool,
}

impl Field {
    /// Where it begins, if the one before ends here.
    fn start(&self, end: usize) -> usize {
        let mask = if let Kind::Chars = self.kind { 0 } else { self.size.min(self.alignment).max(1) - 1 };
        end + ((mask + 1 - (end & mask)) & mask)
    }

    /// To or from little-endian.
    fn ordered(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        if self.is_big_endian {
            bytes.reverse();
        }
        bytes
    }
}

fn each_field(call: &Call, mut visit: impl FnMut(Field) -> Result<()>) -> Result<()> {
    let format = call.string(1)?.as_bytes();
    let (mut rest, mut alignment, mut is_big_endian) = (before_nul(&format), 1, false);
    while let Some(&option) = rest.split_off_first() {
        call.state.charge(4)?;
        let mut number = |usual: usize| {
            let (digits, after) = rest.split_at(rest.iter().take_while(|it| it.is_ascii_digit()).count());
            rest = after;
            let number = String::from_utf8_lossy(digits).parse::<i32>().map(|number| number as usize);
            if digits.is_empty() {
                Ok(usual)
            } else {
                number.map_err(|_| call.error("integral size overflow"))
            }
        };
        let integer = Kind::Integer { is_signed: option.is_ascii_lowercase() };
        let (kind, size) = match option {
            b'b' | b'B' => (integer, 1),
            b'h' | b'H' => (integer, 2),
            b'l' | b'L' | b'T' => (integer, 8),
            b'i' | b'I' => match number(4)? {
                size @ ..=MOST_INTEGER_BYTES => (integer, size),
                size => return Err(call.error(format!("integral size {size} is larger than limit of 32"))),
            },
            b'f' => (Kind::Float, 4),
            b'd' => (Kind::Float, 8),
            b'x' => (Kind::Padding, 1),
            b'c' => (Kind::Chars, number(1)?),
            b's' => (Kind::Terminated, 0),
            _ => {
                match option {
                    b' ' => {}
                    b'<' | b'>' => is_big_endian = option == b'>',
                    b'!' => alignment = number(8)?,
                    _ => {
                        return Err(
                            call.bad_argument(1, format!("invalid format option '{}'", option as char))
                        );
                    }
                }
                if !alignment.is_power_of_two() {
                    return Err(call.error(format!("alignment {alignment} is not a power of 2")));
                }
                continue;
            }
        };
        visit(Field { kind, size, alignment, is_big_endian })?;
    }
    Ok(())
}

fn pack(call: &Call) -> Result<Value> {
    let (mut out, mut place) = (Vec::new(), 1);
    each_field(call, |field| {
        out.resize(field.start(out.len()), 0);
        place += usize::from(!matches!(field.kind, Kind::Padding));
        match field.kind {
            Kind::Padding => out.push(0),
            Kind::Integer { .. } => {
                let number = call.number(place)?;
                let unsigned = u64::try_from(number as u128).unwrap_or(0);
                let bits = if number < 0.0 { truncate(number).cast_unsigned() } else { unsigned };
                let mut bytes = bits.to_le_bytes().to_vec();
                bytes.resize(field.size, 0);
                out.extend(field.ordered(bytes));
            }
            Kind::Float if field.size == 4 => {
                out.extend(field.ordered((call.number(place)? as f32).to_le_bytes().into()))
            }
            Kind::Float => out.extend(field.ordered(call.number(place)?.to_le_bytes().into())),
            Kind::Chars | Kind::Terminated => {
                let text = call.string(place)?.as_bytes();
                let part = text.get(..if field.size == 0 { text.len() } else { field.size });
                out.extend(part.ok_or_else(|| call.bad_argument(place + 1, "string too short"))?);
                out.extend(matches!(field.kind, Kind::Terminated).then_some(0));
            }
        }
        call.state.check_size(out.len())
    })?;
    call.make_string(&out)
}

/// The last result is the place after the last field.
fn unpack(call: &Call) -> Result<MultiValue> {
    let (_, data) = (call.string(1)?, call.string(2)?.as_bytes());
    let first = call.optional_integer(3)?.unwrap_or(1);
    if first == 0 {
        return Err(call.bad_argument(3, "offset must be 1 or greater"));
    }
    let (mut values, mut at) = (MultiValue::new(), usize::try_from(first).unwrap_or(usize::MAX / 2) - 1);
    let too_short = || call.bad_argument(2, "data string too short");
    each_field(call, |field| {
        at = field.start(at);
        let rest = data.get(at..).filter(|rest| rest.len() >= field.size).ok_or_else(too_short)?;
        let (bytes, mut size) = (|| field.ordered(rest[..field.size].into()), field.size);
        let bits = || bytes().iter().rev().fold(0, |bits, byte| bits << 8 | u64::from(*byte));
        let value = match field.kind {
            Kind::Padding => None,
            Kind::Integer { is_signed: false } => Some(Value::Number(bits() as f64)),
            Kind::Integer { is_signed: true } => {
                let unused = 64 - 8 * field.size.clamp(1, 8);
                Some(Value::Number(((bits() << unused).cast_signed() >> unused) as f64))
            }
            Kind::Float if field.size == 4 => Some(Value::Number(f32::from_bits(bits() as u32).into())),
            Kind::Float => Some(Value::Number(f64::from_bits(bits()))),
            Kind::Chars => {
                if size == 0 {
                    let length = values.pop_back().as_ref().and_then(as_number);
                    size = truncate(length.ok_or_else(|| call.error("format 'c0' needs a previous size"))?)
                        as usize;
                }
                Some(call.make_string(rest.get(..size).ok_or_else(too_short)?)?)
            }
            Kind::Terminated => {
                size = 1 + memchr::memchr(0, rest).ok_or_else(|| call.error("unfinished string in data"))?;
                Some(call.make_string(&rest[..size - 1])?)
            }
        };
        values.extend(value);
        at += size;
        Ok(())
    })?;
    values.push_back(Value::Number((at + 1) as f64));
    Ok(values)
}
