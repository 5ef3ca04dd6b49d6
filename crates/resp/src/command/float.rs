//! `INCRBYFLOAT`'s numbers. They are x86's `long double` on every machine, so that sums come out as Valkey's usually do.

use std::borrow::Cow;

use num_bigint::BigUint;
use rustc_apfloat::ieee::X87DoubleExtended as Number;
use rustc_apfloat::{Float, Round, Status};

use crate::reply::Reply;

pub(super) const LONGEST_TEXT: usize = (5 << 10) - 1;
const DECIMALS: usize = 17;
/// What the slowest sum counts as among a request's reads.
const MOST_COST_BYTES: usize = 1 << 20;
pub(crate) const NOT_A_FLOAT: Reply = Reply::Error(Cow::Borrowed("ERR value is not a valid float"));

/// One number's share of that. Only a long one, or one with an exponent, is slow.
pub(crate) fn cost_bytes(text: &[u8]) -> usize {
    let is_plain = text.len() <= 40 && text.iter().all(|byte| b"0123456789.-".contains(byte));
    if is_plain { 16 << 10 } else { MOST_COST_BYTES / 2 }
}

pub(super) fn sum(first: &[u8], second: &[u8]) -> Result<String, Reply> {
    add(parse(first).ok_or(NOT_A_FLOAT)?, parse(second).ok_or(NOT_A_FLOAT)?)
}

pub(crate) fn is_finite(number: Number) -> bool {
    number.is_finite()
}

pub(crate) fn add(first: Number, second: Number) -> Result<String, Reply> {
    let sum = Some((first + second).value).filter(|sum| sum.is_finite());
    sum.map(print).ok_or(Reply::error("ERR increment would produce NaN or Infinity"))
}

pub(crate) fn parse(text: &[u8]) -> Option<Number> {
    let text =
        str::from_utf8(Some(text).filter(|text| text.len() <= LONGEST_TEXT)?).ok()?.to_ascii_lowercase();
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(&text);
    let parsed = match unsigned {
        "inf" | "infinity" => Status::OK.and(Number::INFINITY),
        _ if !unsigned.starts_with(|first: char| first == '.' || first.is_ascii_digit()) => return None,
        // The library takes some forms that C doesn't, such as `1e`, and wants an exponent after hexadecimal digits.
        _ if unsigned.starts_with("0x") => {
            let exponent = if unsigned.contains('p') { "" } else { "p0" };
            Number::from_str_r(&format!("{unsigned}{exponent}"), Round::NearestTiesToEven).ok()?
        }
        _ => unsigned.parse::<f64>().ok().and(Number::from_str_r(unsigned, Round::NearestTiesToEven).ok())?,
    };
    let is_out_of_range = parsed.status.contains(Status::OVERFLOW)
        || (parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero());
    (!is_out_of_range).then_some(if text.starts_with('-') { -parsed.value } else { parsed.value })
}

/// As `%.17Lf` does, without trailing zeros.
fn print(number: Number) -> String {
    let mut exponent = 0;
    let mantissa = number.abs().frexp(&mut exponent).scalbn(64).to_u128(64).value;
    let scaled = mantissa * 10u128.pow(DECIMALS as u32);
    let scaled = match 64 - exponent {
        ..=0 => BigUint::from(scaled) << (exponent - 64),
        // A tie goes to the even neighbour.
        shift @ ..128 => ((scaled + (1 << (shift - 1)) - 1 + (scaled >> shift & 1)) >> shift).into(),
        _ => BigUint::ZERO,
    };
    let sign = if number.is_negative() && scaled != BigUint::ZERO { "-" } else { "" };
    let digits = format!("{scaled:0width$}", width = DECIMALS + 1);
    let (whole, fraction) = digits.split_at(digits.len() - DECIMALS);
    format!("{sign}{whole}.{}", fraction.trim_end_matches('0')).trim_end_matches('.').into()
}
