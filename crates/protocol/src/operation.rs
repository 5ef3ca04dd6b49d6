//! What replication needs to know about a client's request.

use std::net::SocketAddr;

use bytes::Bytes;

use crate::store::{Damage, KeyPage};

/// One shard's keys as its primary sees them: pending writes and the operation's own are included.
pub trait Keys {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Damage>;
    /// `None` deletes.
    fn set(&mut self, key: Bytes, value: Option<Bytes>);
    /// See [`crate::store::Store::scan`].
    fn scan(&mut self, from_rank: u64, limit: usize) -> Result<KeyPage, Damage>;
}

/// An atomic request on the keys of one slot. It runs again if an epoch change discards its effects.
pub trait Operation {
    type Reply;

    fn slot(&self) -> u16;
    fn may_write(&self) -> bool;
    fn run(&self, keys: &mut dyn Keys) -> Result<Self::Reply, Damage>;
}

/// Only `Done` and `Uncertain` can have taken effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome<Reply> {
    Done(Reply),
    Moved {
        slot: u16,
        to: SocketAddr,
    },
    TryAgain(&'static str),
    ClusterDown(&'static str),
    Uncertain,
    /// It may add data, and a replica of its shard is full.
    NoRoom,
}
