//! What a gateway that hands a client over says to it, and to its successor.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use bytes::Bytes;
use ebb_protocol::slots::SLOTS;

use crate::reply::{Protocol, Reply};

/// One gateway's word to another that a client is on its way. It travels as
/// `CLIENT INTRODUCE client from is_busy signature`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Introduction {
    pub client: IpAddr,
    pub from: SocketAddr,
    /// Requests of the client may still run at `from`.
    pub is_busy: bool,
}

impl Introduction {
    pub fn words(&self) -> [String; 3] {
        [self.client.to_string(), self.from.to_string(), self.is_busy.to_string()]
    }

    pub(crate) fn parse(client: &[u8], from: &[u8], is_busy: &[u8]) -> Option<Self> {
        fn word<T: FromStr>(bytes: &[u8]) -> Option<T> {
            str::from_utf8(bytes).ok()?.parse().ok()
        }
        Some(Self { client: word(client)?, from: word(from)?, is_busy: word(is_busy)? })
    }
}

/// The RESP3 push `SMIGRATED`, for every slot.
pub fn migration_notice(number: u32, from: SocketAddr, to: SocketAddr) -> Bytes {
    let [from, to] = [from, to].map(|node| Reply::bulk(format!("{}:{}", node.ip(), node.port())));
    let migration = Reply::Array(vec![from, to, Reply::bulk(format!("0-{}", SLOTS - 1))]);
    let parts = vec![Reply::bulk("SMIGRATED"), Reply::Integer(number.into()), Reply::Array(vec![migration])];
    [b">", &Reply::Array(parts).to_bytes(Protocol::Resp3)[1..]].concat().into()
}
