//! A reply as `ONCE` keeps it. A repeat may come on a connection of either version of the protocol.
//!
//! Most replies differ between the versions only in their nulls, and are kept in RESP2. The others, which came with
//! format 3, are kept as a mark, the length of their RESP2 as a little-endian `u32`, their RESP2 and their RESP3.

use bytes::{BufMut, Bytes, BytesMut};

use crate::parser::parse_integer;
use crate::reply::{Protocol, Reply};

/// No reply begins with it.
const BOTH: u8 = 0;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept(pub(crate) Bytes);

impl Kept {
    pub(crate) fn encode(reply: &Reply, out: &mut BytesMut) {
        if !needs_both(reply) {
            return reply.write(Protocol::Resp2, out);
        }
        let resp2 = reply.to_bytes(Protocol::Resp2);
        out.put_u8(BOTH);
        out.put_u32_le(resp2.len() as u32);
        out.put_slice(&resp2);
        reply.write(Protocol::Resp3, out);
    }

    pub(crate) fn write(&self, protocol: Protocol, out: &mut BytesMut) {
        match (self.both(), protocol) {
            (Some((resp2, _)), Protocol::Resp2) => out.put_slice(resp2),
            (Some((_, resp3)), Protocol::Resp3) => out.put_slice(resp3),
            (None, Protocol::Resp2) => out.put_slice(&self.0),
            (None, Protocol::Resp3) => write_with_resp3_nulls(&self.0, out),
        }
    }

    fn both(&self) -> Option<(&[u8], &[u8])> {
        let (length, both) = self.0.strip_prefix(&[BOTH])?.split_first_chunk()?;
        both.split_at_checked(u32::from_le_bytes(*length) as usize)
    }
}

/// Whether its RESP3 doesn't follow from its RESP2. None that the release before can give is such a one.
fn needs_both(reply: &Reply) -> bool {
    use Reply::*;
    match reply {
        Status(_) | Error(_) | Integer(_) | Bulk(_) | Null | Encoded(_) => false,
        Array(items) => items.iter().any(needs_both),
        Kept(kept) => kept.both().is_some(),
        _ => true,
    }
}

fn write_with_resp3_nulls(mut resp2: &[u8], out: &mut BytesMut) {
    while let Some(line) = resp2.split_inclusive(|&byte| byte == b'\n').next() {
        let bulk = line.strip_prefix(b"$").and_then(|length| parse_integer(length.trim_ascii_end()));
        let payload = bulk.and_then(|length| usize::try_from(length).ok()).map_or(0, |length| length + 2);
        let (part, rest) = resp2.split_at((line.len() + payload).min(resp2.len()));
        out.put_slice(if bulk == Some(-1) { b"_\r\n" } else { part });
        resp2 = rest;
    }
}

#[cfg(test)]
fn encoded(reply: Reply) -> BytesMut {
    let mut out = BytesMut::new();
    Kept::encode(&reply, &mut out);
    out
}

#[cfg(test)]
ebb_pins::pin! {
    "a reply that differs only in its null": encoded(Reply::Array(vec![Reply::Integer(1), Reply::Null]));
    "a map": encoded(Reply::Pairs(vec![Reply::bulk("a"), Reply::Null]));
}
