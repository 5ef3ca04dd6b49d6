//! `cjson.encode`.

use std::io::Write;

use mlua::{Error, Result, Table, Value};

use super::Settings;
use crate::call::{Call, as_number, type_name};

const VALUE_STEPS: usize = 4;
/// So many bytes are escaped in a step.
const BYTES_IN_A_STEP: usize = 8;

pub(super) fn encode(call: &Call) -> Result<Value> {
    let mut encoder = Encoder { call, settings: call.state.json.get(), out: Vec::new() };
    encoder.value(call.get(1), 0)?;
    call.make_string(&encoder.out)
}

struct Encoder<'a> {
    call: &'a Call<'a>,
    settings: Settings,
    out: Vec<u8>,
}

impl Encoder<'_> {
    fn value(&mut self, value: &Value, depth: i64) -> Result<()> {
        self.call.state.charge(VALUE_STEPS)?;
        match value {
            Value::Table(table) => return self.table(table, depth + 1),
            Value::String(text) => return self.string(&text.as_bytes()),
            Value::Nil | Value::LightUserData(_) => self.out.extend(b"null"),
            Value::Boolean(truth) => self.out.extend(if *truth { &b"true"[..] } else { b"false" }),
            other => {
                self.number(as_number(other).ok_or_else(|| self.refuse(other, "type not supported"))?)?
            }
        }
        Ok(())
    }

    fn table(&mut self, table: &Table, depth: i64) -> Result<()> {
        if depth > self.settings.encode_depth {
            return Err(self.call.error(format_args!("Cannot serialise, excessive nesting ({depth})")));
        }
        let length = self.length_as_array(table)?;
        let (open, close) = if length > 0 { (b'[', b']') } else { (b'{', b'}') };
        self.out.push(open);
        for place in 1..=length {
            self.value(&table.raw_get(place)?, depth)?;
            self.out.push(b',');
        }
        if length == 0 {
            table.for_each(|key, value| {
                self.key(&key)?;
                self.value(&value, depth).map(|()| self.out.push(b','))
            })?;
        }
        self.out.pop_if(|last| *last == b',');
        self.out.push(close);
        Ok(())
    }

    /// 0 for an object.
    fn length_as_array(&self, table: &Table) -> Result<i64> {
        let (mut length, mut entries) = (0, 0);
        for pair in table.pairs::<Value, Value>() {
            self.call.state.charge(VALUE_STEPS)?;
            let Value::Integer(place @ 1..=0x7fff_ffff) = pair?.0 else { return Ok(0) };
            (length, entries) = (length.max(place), entries + 1);
        }
        let Settings { converts_sparse, sparse_ratio: ratio, safe_length, .. } = self.settings;
        match ratio > 0 && length > safe_length.max(entries * ratio) {
            false => Ok(length),
            true if converts_sparse => Ok(0),
            true => Err(self.call.error("Cannot serialise table: excessively sparse array")),
        }
    }

    fn key(&mut self, key: &Value) -> Result<()> {
        if let Value::String(text) = key {
            self.string(&text.as_bytes())?;
        } else {
            let number =
                as_number(key).ok_or_else(|| self.refuse(key, "table key must be a number or string"));
            self.out.push(b'"');
            self.number(number?)?;
            self.out.push(b'"');
        }
        self.out.push(b':');
        Ok(())
    }

    fn string(&mut self, text: &[u8]) -> Result<()> {
        self.call.state.charge(text.len() / BYTES_IN_A_STEP)?;
        self.out.push(b'"');
        for &byte in text {
            match byte {
                b'"' | b'\\' | b'/' => self.out.extend([b'\\', byte]),
                8..=10 | 12 | 13 => self.out.extend([b'\\', b"btn.fr"[usize::from(byte - 8)]]),
                0..32 | 127 => write!(self.out, "\\u{byte:04x}")?,
                _ => self.out.push(byte),
            }
        }
        self.out.push(b'"');
        self.call.state.check_size(self.out.len())
    }

    /// As C's `%g` does.
    fn number(&mut self, number: f64) -> Result<()> {
        if !number.is_finite() {
            let (sign, name) = (number.is_sign_negative(), if number.is_nan() { "nan" } else { "inf" });
            return match self.settings.encodes_invalid_numbers {
                true => Ok(write!(self.out, "{}{name}", if sign { "-" } else { "" })?),
                false => Err(self.refuse(&Value::Number(number), "must not be NaN or Inf")),
            };
        }
        let precision = self.settings.precision;
        let scientific = format!("{number:.*e}", precision as usize - 1);
        let (digits, exponent) = scientific.split_once('e').expect("it has an exponent");
        let exponent: i64 = exponent.parse().expect("that is a number");
        if (-4..precision).contains(&exponent) {
            let plain = format!("{number:.*}", (precision - 1 - exponent) as usize);
            self.out.extend(without_trailing_zeros(&plain).bytes());
        } else {
            write!(self.out, "{}e{exponent:+03}", without_trailing_zeros(digits))?;
        }
        Ok(())
    }

    fn refuse(&self, value: &Value, why: &str) -> Error {
        self.call.error(format_args!("Cannot serialise {}: {why}", type_name(value)))
    }
}

fn without_trailing_zeros(digits: &str) -> &str {
    if digits.contains('.') { digits.trim_end_matches('0').trim_end_matches('.') } else { digits }
}
