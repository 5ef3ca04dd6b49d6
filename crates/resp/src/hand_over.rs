//! What a gateway that hands a client over says to it.

use std::net::SocketAddr;

use bytes::Bytes;
use ebb_protocol::slots::SLOTS;

use crate::reply::{Protocol, Reply};

/// The RESP3 push `SMIGRATED`, for every slot.
pub fn migration_notice(number: u32, from: SocketAddr, to: SocketAddr) -> Bytes {
    let [from, to] = [from, to].map(|node| Reply::bulk(format!("{}:{}", node.ip(), node.port())));
    let migration = Reply::Array(vec![from, to, Reply::bulk(format!("0-{}", SLOTS - 1))]);
    let parts = vec![Reply::bulk("SMIGRATED"), Reply::Integer(number.into()), Reply::Array(vec![migration])];
    [b">", &Reply::Array(parts).to_bytes(Protocol::Resp3)[1..]].concat().into()
}
