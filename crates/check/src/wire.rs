//! The client's side of RESP2. It shares no code with the server that it checks.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

const MAX_DEPTH: usize = 16;

#[derive(Clone, PartialEq, Eq)]
pub enum Value {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Null,
    Array(Vec<Value>),
}

/// An error reply that says whether the command took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Setback {
    Moved(SocketAddr),
    Refused,
    Uncertain,
}

impl Value {
    /// A bulk string that holds a number.
    pub fn number(&self) -> Option<i64> {
        self.text()?.parse().ok()
    }

    /// A bulk string that holds text.
    pub fn text(&self) -> Option<&str> {
        let Self::Bulk(bytes) = self else { return None };
        str::from_utf8(bytes).ok()
    }

    pub(crate) fn setback(&self) -> Option<Setback> {
        let Self::Error(message) = self else { return None };
        let mut words = message.split(' ');
        match words.next()? {
            "MOVED" => {
                let (ip, port) = words.nth(1)?.rsplit_once(':')?;
                Some(Setback::Moved(SocketAddr::new(ip.parse().ok()?, port.parse().ok()?)))
            }
            "TRYAGAIN" | "CLUSTERDOWN" | "OOM" => Some(Setback::Refused),
            "UNCERTAIN" if message.starts_with("UNCERTAIN not run") => Some(Setback::Refused),
            "UNCERTAIN" => Some(Setback::Uncertain),
            _ => None,
        }
    }

    /// The first reply in `input` and its length, once all of it is there.
    pub(crate) fn parse(input: &[u8]) -> io::Result<Option<(Self, usize)>> {
        let mut rest = input;
        match parse_value(&mut rest, MAX_DEPTH) {
            Ok(value) => Ok(Some((value, input.len() - rest.len()))),
            Err(ErrorKind::UnexpectedEof) => Ok(None),
            Err(kind) => Err(io::Error::new(kind, "the reply is not RESP2")),
        }
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Status(text) => write!(f, "+{}", text.escape_debug()),
            Self::Error(text) => write!(f, "-{}", text.escape_debug()),
            Self::Integer(number) => write!(f, "{number}"),
            Self::Bulk(bytes) if bytes.len() > 64 => write!(f, "({} bytes)", bytes.len()),
            Self::Bulk(bytes) => write!(f, "\"{}\"", bytes.escape_ascii()),
            Self::Null => write!(f, "nil"),
            Self::Array(items) => items.fmt(f),
        }
    }
}

fn parse_value(rest: &mut &[u8], depth: usize) -> Result<Value, ErrorKind> {
    let end = rest.iter().position(|&byte| byte == b'\n').ok_or(ErrorKind::UnexpectedEof)?;
    let [marker, line @ .., b'\r'] = &rest[..end] else { return Err(ErrorKind::InvalidData) };
    *rest = &rest[end + 1..];
    let line = String::from_utf8_lossy(line);
    let length = || line.parse::<usize>().map_err(|_| ErrorKind::InvalidData);
    Ok(match marker {
        b'+' => Value::Status(line.into()),
        b'-' => Value::Error(line.into()),
        b':' => Value::Integer(line.parse().map_err(|_| ErrorKind::InvalidData)?),
        b'$' | b'*' if line == "-1" => Value::Null,
        b'$' => {
            let (bytes, after) = rest.split_at_checked(length()?).ok_or(ErrorKind::UnexpectedEof)?;
            *rest = after.get(2..).ok_or(ErrorKind::UnexpectedEof)?;
            Value::Bulk(bytes.to_vec())
        }
        b'*' if depth > 0 => {
            Value::Array((0..length()?).map(|_| parse_value(rest, depth - 1)).collect::<Result<_, _>>()?)
        }
        _ => return Err(ErrorKind::InvalidData),
    })
}

/// Two commands. The second has the gateway wait out a stall, since no client here resends a write when it times out.
pub(crate) fn login(password: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_command(&["AUTH", password], &mut bytes);
    write_command(&["CLIENT", "NO-TIMEOUT", "ON"], &mut bytes);
    bytes
}

pub fn write_command(words: &[impl AsRef<[u8]>], out: &mut Vec<u8>) {
    write_word_count(words.len(), out);
    words.iter().for_each(|word| write_word(word.as_ref(), out));
}

pub(crate) fn write_word_count(count: usize, out: &mut Vec<u8>) {
    write_header(b'*', count, out);
}

pub(crate) fn write_word(word: &[u8], out: &mut Vec<u8>) {
    write_header(b'$', word.len(), out);
    out.extend_from_slice(word);
    out.extend_from_slice(b"\r\n");
}

fn write_header(marker: u8, number: usize, out: &mut Vec<u8>) {
    out.push(marker);
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    out.extend_from_slice(b"\r\n");
}
