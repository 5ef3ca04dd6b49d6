//! What a member needs of its store, beyond what replication does.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::ShardId;
use ebb_protocol::read_back::{ReadBackOrder, ReadBackReport};
use ebb_protocol::store::Store;

pub trait MemberStore: Store {
    /// Has these shards, and no others, give back garbage promptly.
    fn keep_compact(&mut self, _shards: BTreeSet<ShardId>) {}

    /// These shards, and no others, refuse writes for lack of room.
    fn note_full(&mut self, _shards: BTreeSet<ShardId>) {}

    /// How far flushes and compactions are behind, from 0 to 1.
    fn back_pressure(&self) -> f64 {
        0.0
    }

    /// Has these shards, and no others, read back ahead of their proofs.
    fn order_read_back(&mut self, order: ReadBackOrder);

    /// Has that end with the drain, in pieces that suit this pace.
    fn pace_read_back(&mut self, _drain_left: Option<Duration>, _pace: f64) {}

    fn read_back_report(&self) -> ReadBackReport {
        ReadBackReport::default()
    }

    /// Puts off the compactions that can wait.
    fn defer_compactions(&mut self, _defers: bool) {}
}
