//! How tokens and their sweep are stored. All of it is part of the stored format.

use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::log::Effect;
use ebb_protocol::token::Token;
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;
/// Follows the slot in the key of a sweep's row. No key of a deduplication record has this byte there.
const SWEEP: u8 = 0xfe;

/// One for each shard, in its first slot.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// The shard's serving time when the row was written.
    pub served: Duration,
    /// The rank to go on from.
    pub cursor: u64,
    pub pass: Pass,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pass {
    /// The shard has no tokens.
    Unneeded,
    /// No token has been written or left in place since this pass began.
    EmptySoFar,
    HasTokens,
    /// As `EmptySoFar`, in a shard that has no row yet but may have been split off with tokens.
    Searching,
}

impl Sweep {
    pub fn key(first_slot: u16) -> Bytes {
        [&first_slot.to_be_bytes()[..], &[SWEEP]].concat().into()
    }

    pub fn row(self, first_slot: u16) -> Effect {
        Effect { key: Self::key(first_slot), value: Some(encode(self, &[]).into()) }
    }

    pub fn decode(value: &Bytes) -> Option<Self> {
        Some(decode(value)?.0)
    }
}

pub struct Kept {
    /// The shard's serving time when the token was written, or a later one.
    pub written: Duration,
    pub reply: Bytes,
}

impl Kept {
    pub fn row(&self, token: &Token) -> Effect {
        let millis = self.written.as_nanos().div_ceil(1_000_000) as u64;
        Effect { key: token.key(), value: Some(encode(millis, &self.reply).into()) }
    }

    pub fn decode(value: &Bytes) -> Option<Self> {
        decode(value).map(|(millis, reply)| Self { written: Duration::from_millis(millis), reply })
    }
}

fn encode(head: impl Serialize, rest: &[u8]) -> Bytes {
    let mut room = [0; 32];
    [postcard::to_slice(&(VERSION, head), &mut room).expect("it fits any head"), rest].concat().into()
}

fn decode<'a, T: Deserialize<'a>>(value: &'a Bytes) -> Option<(T, Bytes)> {
    let ((version, head), rest) = postcard::take_from_bytes::<(u8, T)>(value).ok()?;
    (version == VERSION).then(|| (head, value.slice_ref(rest)))
}

#[cfg(test)]
ebb_pins::pin! { postcard: Sweep; }

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_have_the_stored_form() {
        let kept = Kept { written: Duration::from_micros(299_001), reply: "r".into() };
        let token = Token { slot: 0x102, name: *b"0123456789abcdef" };
        let row = kept.row(&token);
        assert_eq!([row.key, row.value.unwrap().bytes], [&b"\x01\x020123456789abcdef"[..], b"\x01\xac\x02r"]);
        assert!(Token::ranks(0x102).contains(&token.rank()));
        let row = Sweep { served: Duration::new(3, 4), cursor: 5, pass: Pass::HasTokens }.row(0x102);
        assert_eq!([row.key, row.value.unwrap().bytes], [&b"\x01\x02\xfe"[..], b"\x01\x03\x04\x05\x02"]);
    }
}
