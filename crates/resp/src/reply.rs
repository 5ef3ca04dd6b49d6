//! Replies, and their encoding in RESP2 and RESP3.

use std::borrow::Cow;
use std::net::SocketAddr;

use bytes::{BufMut, Bytes, BytesMut};
use ebb_protocol::operation::Outcome;
use serde::{Deserialize, Serialize};

use crate::kept::Kept;

/// The protocol version that a connection chose with `HELLO`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Status(&'static str),
    /// A status that a script has made. It has no line break.
    Line(Bytes),
    /// Begins with its code, such as `ERR`.
    Error(Cow<'static, str>),
    Integer(i64),
    /// As it is to be shown.
    Double(Bytes),
    /// Its digits, with no line break.
    BigNumber(Bytes),
    Boolean(bool),
    Bulk(Bytes),
    /// Three letters that name a format, a colon, and the text.
    Verbatim(Bytes),
    /// Lines for a person to read.
    Text(String),
    Null,
    /// Where an array was due.
    NullArray,
    /// To an `EXEC` whose watched keys may have changed.
    Aborted,
    Array(Vec<Reply>),
    Set(Vec<Reply>),
    Map(Vec<(&'static str, Reply)>),
    /// A map's keys and values, alternating.
    Pairs(Vec<Reply>),
    /// Elements and their values, alternating. RESP3 makes an array of each two.
    Couples(Vec<Reply>),
    Kept(Kept),
    /// Already encoded, in the connection's version or in a form that both share.
    Encoded(Bytes),
}

pub(crate) const OK: Reply = Reply::Status("OK");
pub(crate) const SYNTAX_ERROR: Reply = Reply::Error(Cow::Borrowed("ERR syntax error"));
pub(crate) const NOT_AN_INTEGER: Reply =
    Reply::Error(Cow::Borrowed("ERR value is not an integer or out of range"));
pub(crate) const WRONG_TYPE: Reply =
    Reply::Error(Cow::Borrowed("WRONGTYPE Operation against a key holding the wrong kind of value"));
pub(crate) const NO_SUCH_KEY: Reply = Reply::Error(Cow::Borrowed("ERR no such key"));
pub(crate) const CROSS_SLOT: Reply =
    Reply::Error(Cow::Borrowed("CROSSSLOT Keys in request don't hash to the same slot"));

/// Appends the reply for a request's outcome.
pub fn encode(outcome: &Outcome<Reply>, protocol: Protocol, out: &mut BytesMut) {
    let error = match outcome {
        Outcome::Done(reply) => return reply.write(protocol, out),
        Outcome::Moved { slot, to } => return Reply::moved(*slot, *to).write(protocol, out),
        Outcome::TryAgain(reason) => format!("TRYAGAIN {reason}"),
        Outcome::ClusterDown(reason) => format!("CLUSTERDOWN {reason}"),
        // Stock clients know this code from Redis's `maxmemory`, and don't retry on it.
        Outcome::NoRoom => {
            "OOM the write was refused, as a member that holds this key has reached its volumeSize \
            or filled its disk; reads and deletions still work, and `ebb status` names the member"
                .into()
        }
        Outcome::Uncertain => {
            "UNCERTAIN the write may or may not take effect; read the key before sending it again".into()
        }
    };
    Reply::error(error).write(protocol, out);
}

/// A command as a client sends it.
pub fn command<W: AsRef<[u8]>>(words: &[W]) -> Bytes {
    let mut out = BytesMut::new();
    write_number(b'*', words.len(), &mut out);
    words.iter().for_each(|word| write_blob(b'$', word.as_ref(), &mut out));
    out.freeze()
}

impl Reply {
    /// Of the values in it.
    pub fn value_bytes(&self) -> usize {
        match self {
            Self::Bulk(bytes) | Self::Encoded(bytes) | Self::Verbatim(bytes) => bytes.len(),
            Self::Line(bytes) | Self::BigNumber(bytes) | Self::Double(bytes) | Self::Kept(Kept(bytes)) => {
                bytes.len()
            }
            Self::Error(message) => message.len(),
            Self::Array(items) | Self::Set(items) | Self::Pairs(items) | Self::Couples(items) => {
                items.iter().map(Self::value_bytes).sum()
            }
            _ => 0,
        }
    }

    pub(crate) fn error(message: impl Into<Cow<'static, str>>) -> Self {
        Self::Error(message.into())
    }

    /// Clients split the address at its last colon, and don't expect brackets around IPv6.
    fn moved(slot: u16, to: SocketAddr) -> Self {
        Self::error(format!("MOVED {slot} {}:{}", to.ip(), to.port()))
    }

    pub(crate) fn wrong_arity(command: &str) -> Self {
        Self::error(format!("ERR wrong number of arguments for '{command}' command"))
    }

    pub(crate) fn bulk(text: impl Into<Bytes>) -> Self {
        Self::Bulk(text.into())
    }

    pub(crate) fn double(number: f64) -> Self {
        Self::Double(crate::double::print(number).into())
    }

    pub(crate) fn optional(value: Option<Bytes>) -> Self {
        value.map_or(Self::Null, Self::Bulk)
    }

    pub(crate) fn to_bytes(&self, protocol: Protocol) -> Bytes {
        if let Self::Encoded(bytes) = self {
            return bytes.clone();
        }
        let mut out = BytesMut::new();
        self.write(protocol, &mut out);
        out.freeze()
    }

    pub(crate) fn write(&self, protocol: Protocol, out: &mut BytesMut) {
        let resp3 = protocol == Protocol::Resp3;
        match self {
            Self::Status(status) => write_line(b'+', status.as_bytes(), out),
            Self::Line(status) => write_line(b'+', status, out),
            // An error may quote a client's bytes, which must not end the line early.
            Self::Error(message) => write_line(b'-', message.replace(['\r', '\n'], " ").as_bytes(), out),
            Self::Integer(number) => write_number(b':', *number, out),
            Self::Double(shown) if resp3 => write_line(b',', shown, out),
            Self::BigNumber(digits) if resp3 => write_line(b'(', digits, out),
            Self::Bulk(bytes) | Self::Double(bytes) | Self::BigNumber(bytes) => write_blob(b'$', bytes, out),
            Self::Boolean(truth) if resp3 => write_line(b'#', if *truth { b"t" } else { b"f" }, out),
            Self::Boolean(truth) => write_number(b':', u8::from(*truth), out),
            Self::Verbatim(text) if resp3 => write_blob(b'=', text, out),
            Self::Verbatim(text) => write_blob(b'$', &text["txt:".len()..], out),
            Self::Text(text) if resp3 => write_blob(b'=', format!("txt:{text}").as_bytes(), out),
            Self::Text(text) => write_blob(b'$', text.as_bytes(), out),
            Self::Null => out.put_slice(if resp3 { b"_\r\n" } else { b"$-1\r\n" }),
            Self::Aborted | Self::NullArray => out.put_slice(if resp3 { b"_\r\n" } else { b"*-1\r\n" }),
            Self::Couples(items) if resp3 => {
                write_number(b'*', items.len() / 2, out);
                for couple in items.chunks(2) {
                    write_number(b'*', 2, out);
                    couple.iter().for_each(|item| item.write(protocol, out));
                }
            }
            Self::Array(items) | Self::Set(items) | Self::Pairs(items) | Self::Couples(items) => {
                let (marker, length) = match self {
                    Self::Set(_) if resp3 => (b'~', items.len()),
                    Self::Pairs(_) if resp3 => (b'%', items.len() / 2),
                    _ => (b'*', items.len()),
                };
                // A buffer that grew step by step would take twice the room.
                out.reserve(self.value_bytes() + (items.len() + 1) * "$8388608\r\n\r\n".len());
                write_number(marker, length, out);
                items.iter().for_each(|item| item.write(protocol, out));
            }
            Self::Map(pairs) => {
                let (marker, length) = if resp3 { (b'%', pairs.len()) } else { (b'*', pairs.len() * 2) };
                write_number(marker, length, out);
                for (name, value) in pairs {
                    write_blob(b'$', name.as_bytes(), out);
                    value.write(protocol, out);
                }
            }
            Self::Kept(kept) => kept.write(protocol, out),
            Self::Encoded(bytes) => out.put_slice(bytes),
        }
    }
}

/// The start of a client's word, for an error message.
pub(crate) fn excerpt(word: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&word[..word.len().min(128)])
}

fn write_line(marker: u8, line: &[u8], out: &mut BytesMut) {
    out.put_u8(marker);
    out.put_slice(line);
    out.put_slice(b"\r\n");
}

fn write_number(marker: u8, number: impl itoa::Integer, out: &mut BytesMut) {
    write_line(marker, itoa::Buffer::new().format(number).as_bytes(), out);
}

fn write_blob(marker: u8, bytes: &[u8], out: &mut BytesMut) {
    // Exactly, since a buffer with room to spare costs a second allocation when it is frozen.
    out.reserve("$0\r\n\r\n".len() + bytes.len().max(1).ilog10() as usize + bytes.len());
    write_number(marker, bytes.len(), out);
    out.put_slice(bytes);
    out.put_slice(b"\r\n");
}
