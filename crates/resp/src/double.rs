//! The scores of sorted sets, as Valkey reads and writes them.

/// Up to this, a whole number is written with all its digits.
const LARGEST_INTEGER: f64 = (i64::MAX / 2) as f64;

/// `None` too if it is so large or so small that it would become infinite or zero.
pub(crate) fn parse(word: &[u8]) -> Option<f64> {
    let has_digits =
        || word.iter().take_while(|byte| !b"eE".contains(byte)).any(|byte| b"123456789".contains(byte));
    nearest(word).filter(|number| number.is_finite() && *number != 0.0 || !has_digits())
}

/// Never NaN.
pub(crate) fn nearest(word: &[u8]) -> Option<f64> {
    str::from_utf8(word).ok()?.parse().ok().filter(|number: &f64| !number.is_nan())
}

/// With the fewest digits that [`parse`] reads back as the same number.
pub(crate) fn print(number: f64) -> String {
    if number != 0.0 && number.fract() == 0.0 && number.abs() <= LARGEST_INTEGER {
        return itoa::Buffer::new().format(number as i64).into();
    }
    let scientific = format!("{number:e}");
    let Some((mantissa, exponent)) = scientific.split_once('e') else { return scientific.to_lowercase() };
    let exponent: i32 = exponent.parse().expect("it has just been written");
    let digits = mantissa.bytes().filter(u8::is_ascii_digit).count() as i32;
    let decimals = digits - 1 - exponent;
    let is_plain = if decimals <= 0 { exponent < digits + 7 } else { decimals < 7 || exponent.abs() < 4 };
    if is_plain { number.to_string() } else { format!("{mantissa}e{exponent:+}") }
}
