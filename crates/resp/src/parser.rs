//! Cuts a client's bytes into requests, in bounded memory.
//!
//! The parser takes bytes out of the read buffer as they arrive, and gives each argument an allocation of
//! its own. So the buffer never has to hold a whole request, and a stored key or value keeps nothing else alive.

use std::mem;

use bytes::{Buf, Bytes, BytesMut};
use ebb_protocol::slots::MAX_VALUE_BYTES;
use serde::{Deserialize, Serialize};

use crate::inline;
use crate::table::is;

/// The most that one request, or all of a transaction, may hold.
const MAX_REQUEST_BYTES: usize = 32 << 20;
/// Many more keys in one write would keep a primary busy until it is taken for dead.
const MAX_ARGUMENTS: usize = 650_000;
/// About the memory that an argument takes beyond its length.
const ARGUMENT_OVERHEAD: usize = 64;
/// A request over the cap is read and thrown away, to keep the connection usable, up to this size. See [`Sender`].
const MAX_DISCARDED_BYTES: usize = 1 << 30;
const MAX_INLINE_BYTES: usize = 64 << 10;
const MAX_HEADER_BYTES: usize = 32;
const MAX_ARGUMENTS_BEFORE_AUTH: usize = 10;
const MAX_ARGUMENT_BYTES_BEFORE_AUTH: usize = 16 << 10;

pub(crate) const REQUEST_TOO_LARGE: &str =
    "ERR request is too large: a command or transaction may hold 32 MiB, in 650,000 arguments";
const ARGUMENT_TOO_LARGE: &str = "ERR argument is too large: a value may have 8 MiB, and a key 16 KiB";

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Parsed {
    /// A command's name and its arguments.
    Request(Vec<Bytes>),
    /// Reported as soon as it is known. The rest of the request will be skipped.
    TooLarge(&'static str),
}

/// The stream makes no sense from here on.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ProtocolError(pub &'static str);

/// Decides how large a request may be before it ends the connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sender {
    Stranger,
    /// It has logged in, but names no library and has run nothing.
    Newcomer,
    /// Closing its connection could make it send its pipeline again, so a request of any size is thrown away.
    MayResend,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Parser {
    arguments: Vec<Bytes>,
    arguments_bytes: usize,
    /// Zero between requests.
    arguments_left: usize,
    /// As far as its headers have told.
    size: Size,
    discarding: bool,
    /// Bytes of the present argument still to come, once its header has been read.
    body_left: Option<usize>,
    body: Vec<u8>,
    /// How much of an unfinished inline command has been searched for its end.
    inline_searched: usize,
    /// It keeps no arguments.
    skims: bool,
    /// How many requests have ended.
    requests: u64,
    /// Of the last request that was thrown away, whose name may not have come yet.
    #[serde(skip)]
    pub may_have_skipped_a_watch: bool,
}

/// Tells where requests end, in bytes that are to be parsed later.
pub struct Skimmer {
    parser: Parser,
    rest: BytesMut,
    /// Nothing past a protocol error is a request.
    has_failed: bool,
}

impl Default for Skimmer {
    fn default() -> Self {
        Self { parser: Parser { skims: true, ..Parser::default() }, rest: BytesMut::new(), has_failed: false }
    }
}

impl Skimmer {
    pub fn feed(&mut self, bytes: &[u8]) {
        self.rest.extend_from_slice(bytes);
        while !self.has_failed {
            match self.parser.next(&mut self.rest, Sender::MayResend) {
                Ok(None) => return,
                parsed => self.has_failed = parsed.is_err(),
            }
        }
        self.rest.clear();
    }

    pub fn requests(&self) -> u64 {
        self.parser.requests
    }

    pub fn is_between_requests(&self) -> bool {
        self.has_failed || self.parser.is_between_requests() && self.rest.is_empty()
    }
}

/// Of a request or a transaction.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    arguments: usize,
    bytes: usize,
}

impl Size {
    pub fn of(arguments: &[Bytes]) -> Self {
        Self { arguments: arguments.len(), bytes: arguments.iter().map(Bytes::len).sum() }
    }

    pub fn plus(self, other: Self) -> Self {
        Self { arguments: self.arguments + other.arguments, bytes: self.bytes + other.bytes }
    }

    pub fn is_too_large(self) -> bool {
        self.arguments > MAX_ARGUMENTS || self.bytes > MAX_REQUEST_BYTES
    }

    pub fn memory(self) -> usize {
        self.bytes.saturating_add(self.arguments.saturating_mul(ARGUMENT_OVERHEAD))
    }
}

/// Reads an integer as strictly as Redis does: only the form that it would print.
pub(crate) fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}

impl Parser {
    pub fn is_between_requests(&self) -> bool {
        self.arguments_left == 0
    }

    /// What has arrived of an unfinished request.
    pub fn held_bytes(&self) -> usize {
        self.arguments_bytes + self.body.len()
    }

    /// Throws away the unfinished request, and the rest of it as that comes. Returns whether there was one.
    pub fn skip_request(&mut self) -> bool {
        let is_open = !self.is_between_requests() && !self.discarding;
        self.discarding |= is_open;
        self.may_have_skipped_a_watch = self.arguments.first().is_none_or(|name| is(name, "watch"));
        (self.arguments, self.arguments_bytes, self.body) = Default::default();
        is_open
    }

    /// `None` asks for more input.
    pub fn next(&mut self, input: &mut BytesMut, sender: Sender) -> Result<Option<Parsed>, ProtocolError> {
        while let Some(&marker) = input.first() {
            if self.body_left.is_some() {
                if !self.read_body(input)? {
                    break;
                }
                self.requests += u64::from(self.arguments_left == 0);
                if self.arguments_left == 0 && !mem::take(&mut self.discarding) {
                    self.arguments_bytes = 0;
                    return Ok(Some(Parsed::Request(mem::take(&mut self.arguments))));
                }
            } else if self.arguments_left > 0 {
                if marker != b'$' {
                    return Err(ProtocolError("expected '$'"));
                }
                let Some(length) = read_header(input, "invalid bulk length")? else { break };
                if let Some(refusal) = self.begin_argument(length, sender)? {
                    return Ok(Some(refusal));
                }
            } else if marker == b'*' {
                let Some(count) = read_header(input, "invalid multibulk length")? else { break };
                if let Some(refusal) = self.begin_request(count, sender)? {
                    return Ok(Some(refusal));
                }
            } else {
                let Some(words) = self.read_inline(input)? else { break };
                if !words.is_empty() {
                    self.requests += 1;
                    return Ok(Some(Parsed::Request(words)));
                }
            }
        }
        Ok(None)
    }

    fn begin_request(&mut self, count: i64, sender: Sender) -> Result<Option<Parsed>, ProtocolError> {
        // As in Redis, a negative count is an empty request, which gets no reply.
        let count = usize::try_from(count).unwrap_or(0);
        if sender == Sender::Stranger && count > MAX_ARGUMENTS_BEFORE_AUTH {
            return Err(ProtocolError("unauthenticated multibulk length"));
        }
        if sender == Sender::Newcomer && count > MAX_DISCARDED_BYTES / ARGUMENT_OVERHEAD {
            return Err(ProtocolError("invalid multibulk length: a request may hold 32 MiB"));
        }
        (self.arguments_left, self.discarding) = (count, self.skims && count > 0);
        self.size = Size { arguments: count, bytes: 0 };
        self.arguments = Vec::with_capacity(count.min(64));
        Ok(self.refuse_if_too_large(0))
    }

    fn begin_argument(&mut self, length: i64, sender: Sender) -> Result<Option<Parsed>, ProtocolError> {
        let length = usize::try_from(length).map_err(|_| ProtocolError("invalid bulk length"))?;
        if sender == Sender::Stranger && length > MAX_ARGUMENT_BYTES_BEFORE_AUTH {
            return Err(ProtocolError("unauthenticated bulk length"));
        }
        self.size.bytes = self.size.bytes.saturating_add(length);
        if sender == Sender::Newcomer && self.size.memory() > MAX_DISCARDED_BYTES {
            return Err(ProtocolError("invalid bulk length: a value may have 8 MiB, and a request 32 MiB"));
        }
        self.body_left = Some(length);
        let refusal = self.refuse_if_too_large(length);
        if !self.discarding {
            self.body = Vec::with_capacity(length);
        }
        Ok(refusal)
    }

    fn refuse_if_too_large(&mut self, argument_bytes: usize) -> Option<Parsed> {
        let reason = match () {
            _ if self.discarding => return None,
            _ if argument_bytes > MAX_VALUE_BYTES => ARGUMENT_TOO_LARGE,
            _ if self.size.is_too_large() => REQUEST_TOO_LARGE,
            _ => return None,
        };
        self.skip_request();
        Some(Parsed::TooLarge(reason))
    }

    /// Whether the argument is now complete.
    fn read_body(&mut self, input: &mut BytesMut) -> Result<bool, ProtocolError> {
        let left = self.body_left.unwrap_or(0);
        let arrived = left.min(input.len());
        if !self.discarding {
            self.body.extend_from_slice(&input[..arrived]);
        }
        input.advance(arrived);
        self.body_left = Some(left - arrived);
        if input.len() < 2 {
            return Ok(false);
        }
        if !input.starts_with(b"\r\n") {
            return Err(ProtocolError("an argument is longer than its bulk length"));
        }
        input.advance(2);
        self.body_left = None;
        self.arguments_left -= 1;
        if !self.discarding {
            self.arguments_bytes += self.body.len() + ARGUMENT_OVERHEAD;
            self.arguments.push(mem::take(&mut self.body).into());
        }
        Ok(true)
    }

    fn read_inline(&mut self, input: &mut BytesMut) -> Result<Option<Vec<Bytes>>, ProtocolError> {
        let visible = &input[..input.len().min(MAX_INLINE_BYTES)];
        let searched = mem::take(&mut self.inline_searched).min(visible.len());
        let Some(offset) = visible[searched..].iter().position(|&byte| byte == b'\n') else {
            if visible.len() == MAX_INLINE_BYTES {
                return Err(ProtocolError("too big inline request"));
            }
            self.inline_searched = visible.len();
            return Ok(None);
        };
        let words = inline::split(&visible[..searched + offset]);
        input.advance(searched + offset + 1);
        words.map(Some).ok_or(ProtocolError("unbalanced quotes in request"))
    }
}

/// Takes a line such as `$12\r\n`, and returns its number.
fn read_header(input: &mut BytesMut, invalid: &'static str) -> Result<Option<i64>, ProtocolError> {
    let Some(end) = input.iter().take(MAX_HEADER_BYTES).position(|&byte| byte == b'\n') else {
        return if input.len() < MAX_HEADER_BYTES { Ok(None) } else { Err(ProtocolError(invalid)) };
    };
    let number = input[1..end].strip_suffix(b"\r").and_then(parse_integer).ok_or(ProtocolError(invalid))?;
    input.advance(end + 1);
    Ok(Some(number))
}
