//! `cjson.decode`. Strings are bytes, and needn't be UTF-8.

use mlua::{Error, Result, Table, Value};

use super::Settings;
use crate::call::Call;

const TOKEN_STEPS: usize = 2;
/// So many bytes are parsed in a step.
const BYTES_IN_A_STEP: usize = 16;

pub(super) fn decode(call: &Call) -> Result<Value> {
    let text = call.string(1)?.as_bytes();
    if text.len() >= 2 && text[..2].contains(&0) {
        return Err(call.error("JSON parser does not support UTF-16 or UTF-32"));
    }
    call.state.charge(text.len() / BYTES_IN_A_STEP)?;
    let mut decoder = Decoder { call, settings: call.state.json.get(), text: &text, at: 0, start: 0 };
    let first = decoder.token()?;
    let value = decoder.value(first, 0)?;
    match decoder.token()? {
        Token::End => Ok(value),
        other => Err(decoder.expected("the end", &other)),
    }
}

enum Token {
    Mark(u8),
    Value(Value),
    End,
    Invalid(&'static str),
}

struct Decoder<'a> {
    call: &'a Call<'a>,
    settings: Settings,
    text: &'a [u8],
    at: usize,
    /// Of the latest token, or of what is wrong with it.
    start: usize,
}

impl Decoder<'_> {
    fn value(&mut self, token: Token, depth: i64) -> Result<Value> {
        let (close, rest) = match token {
            Token::Value(value) => return Ok(value),
            Token::Mark(b'[') => (b']', "comma or array end"),
            Token::Mark(b'{') => (b'}', "comma or object end"),
            other => return Err(self.expected("value", &other)),
        };
        if depth == self.settings.decode_depth {
            return Err(self.too_deep());
        }
        let (table, mut token) = (self.call.lua.create_table()?, self.token()?);
        if matches!(token, Token::Mark(mark) if mark == close) {
            return Ok(Value::Table(table));
        }
        for place in 1.. {
            let key = if close == b'}' { self.key(&mut token)? } else { Value::Integer(place) };
            put(&table, key, self.value(token, depth + 1)?)?;
            token = match self.token()? {
                Token::Mark(b',') => self.token()?,
                Token::Mark(mark) if mark == close => break,
                other => return Err(self.expected(rest, &other)),
            };
        }
        Ok(Value::Table(table))
    }

    /// Leaves the value's first token in place of the key's.
    #[inline(never)]
    fn key(&mut self, token: &mut Token) -> Result<Value> {
        let Token::Value(key @ Value::String(_)) = token else {
            return Err(self.expected("object key string", token));
        };
        let key = std::mem::take(key);
        match self.token()? {
            Token::Mark(b':') => *token = self.token()?,
            other => return Err(self.expected("colon", &other)),
        }
        Ok(key)
    }

    #[inline(never)]
    fn token(&mut self) -> Result<Token> {
        self.call.state.charge(TOKEN_STEPS)?;
        self.at += self.text[self.at..].iter().take_while(|byte| b" \t\r\n".contains(byte)).count();
        self.start = self.at;
        let rest = &self.text[self.at..];
        let begins =
            |word: &str| rest.get(..3).is_some_and(|start| start.eq_ignore_ascii_case(word.as_bytes()));
        let is_lenient = self.settings.decodes_invalid_numbers;
        let (length, token) = match rest {
            [] | [0, ..] => (0, Token::End),
            [mark @ (b'{' | b'}' | b'[' | b']' | b',' | b':'), ..] => (1, Token::Mark(*mark)),
            [b'"', ..] => return self.string(),
            [b't', b'r', b'u', b'e', ..] => (4, Token::Value(Value::Boolean(true))),
            [b'f', b'a', b'l', b's', b'e', ..] => (5, Token::Value(Value::Boolean(false))),
            [b'n', b'u', b'l', b'l', ..] => (4, Token::Value(Value::NULL)),
            [b'-' | b'0'..=b'9', ..] if is_lenient || is_strict_number(rest) => number(rest),
            [b'-' | b'0'..=b'9', ..] => (0, Token::Invalid("invalid number")),
            [first, ..] if is_lenient && (*first == b'+' || begins("inf") || begins("nan")) => number(rest),
            _ => (0, Token::Invalid("invalid token")),
        };
        self.at += length;
        Ok(token)
    }

    fn string(&mut self) -> Result<Token> {
        let (mut bytes, mut rest) = (Vec::new(), &self.text[self.at + 1..]);
        let why = loop {
            let plain = memchr::memchr3(b'"', b'\\', 0, rest).unwrap_or(rest.len());
            bytes.extend(&rest[..plain]);
            rest = &rest[plain..];
            let (character, length) = match rest {
                [b'"', ..] => {
                    self.at = self.text.len() - rest.len() + 1;
                    return self.call.make_string(&bytes).map(Token::Value);
                }
                [b'\\', b'u', ..] => match unicode_escape(rest) {
                    Some(escape) => escape,
                    None => break "invalid unicode escape code",
                },
                [b'\\', escaped @ ..] => {
                    match b"\"\\/bfnrt".iter().position(|it| escaped.first() == Some(it)) {
                        Some(place) => (b"\"\\/\x08\x0c\n\r\t"[place].into(), 2),
                        None => break "invalid escape code",
                    }
                }
                _ => break "unexpected end of string",
            };
            bytes.extend(character.encode_utf8(&mut [0; 4]).bytes());
            rest = &rest[length..];
        };
        self.start = self.text.len() - rest.len();
        Ok(Token::Invalid(why))
    }

    #[inline(never)]
    fn too_deep(&self) -> Error {
        let (depth, at) = (self.settings.decode_depth + 1, self.at);
        self.call.error(format_args!("Found too many nested data structures ({depth}) at character {at}"))
    }

    #[inline(never)]
    fn expected(&self, wanted: &str, found: &Token) -> Error {
        let found = match found {
            Token::Mark(b'{') => "T_OBJ_BEGIN",
            Token::Mark(b'}') => "T_OBJ_END",
            Token::Mark(b'[') => "T_ARR_BEGIN",
            Token::Mark(b']') => "T_ARR_END",
            Token::Mark(b',') => "T_COMMA",
            Token::Mark(_) => "T_COLON",
            Token::Value(Value::String(_)) => "T_STRING",
            Token::Value(Value::Boolean(_)) => "T_BOOLEAN",
            Token::Value(Value::Number(_)) => "T_NUMBER",
            Token::Value(_) => "T_NULL",
            Token::End => "T_END",
            Token::Invalid(why) => why,
        };
        self.call.error(format_args!("Expected {wanted} but found {found} at character {}", self.start + 1))
    }
}

/// Apart, like the other helpers, since the recursion's frames must be small.
#[inline(never)]
fn put(table: &Table, key: Value, value: Value) -> Result<()> {
    table.raw_set(key, value)
}

/// Whether it has no hexadecimal, leading zero, infinity or NaN.
fn is_strict_number(text: &[u8]) -> bool {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    !matches!(digits, [b'0', b'x' | b'X' | b'0'..=b'9', ..] | [b'i' | b'I' | b'n' | b'N', ..])
}

/// The number that `text` begins with, as `strtod` finds it, and its length. A hexadecimal one must be whole.
fn number(text: &[u8]) -> (usize, Token) {
    let skip = |at: usize, bytes: &[u8]| at + usize::from(text.get(at).is_some_and(|it| bytes.contains(it)));
    let skip_all = |at: usize, is: fn(&u8) -> bool| at + text[at..].iter().take_while(|it| is(it)).count();
    let start = skip(0, b"+-");
    if let [b'0', b'x' | b'X', digit, ..] = text[start..]
        && digit.is_ascii_hexdigit()
    {
        let end = skip_all(start + 2, u8::is_ascii_hexdigit);
        let digits = text[start + 2..end].iter().filter_map(|digit| char::from(*digit).to_digit(16));
        let size = digits.fold(0.0, |size, digit| size * 16.0 + f64::from(digit));
        return (end, Token::Value(Value::Number(if text[0] == b'-' { -size } else { size })));
    }
    let mantissa = skip_all(skip(skip_all(start, u8::is_ascii_digit), b"."), u8::is_ascii_digit);
    let exponent = skip_all(skip(skip(mantissa, b"eE"), b"+-"), u8::is_ascii_digit);
    let parse = |end: usize| Some((end, str::from_utf8(text.get(..end)?).ok()?.parse().ok()?));
    let words = [start + "infinity".len(), start + "inf".len()];
    match [exponent, mantissa].into_iter().chain(words).find_map(parse) {
        Some((length, number)) => (length, Token::Value(Value::Number(number))),
        None => (0, Token::Invalid("invalid number")),
    }
}

/// The character, and the length of its one or two escapes.
fn unicode_escape(text: &[u8]) -> Option<(char, usize)> {
    let unit = |escape: &[u8]| {
        let digits = escape.strip_prefix(b"\\u")?.get(..4)?;
        digits.iter().try_fold(0, |unit, digit| Some(unit << 4 | char::from(*digit).to_digit(16)? as u16))
    };
    let character = char::decode_utf16(text.chunks(6).map_while(unit)).next()?.ok()?;
    Some((character, 6 * character.len_utf16()))
}
