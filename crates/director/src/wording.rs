//! Pieces of the sentences in which the leader says what holds things up.

use std::collections::BTreeSet;

use ebb_protocol::admin::{Blockage, Hindrance};
use ebb_protocol::{MemberId, ShardId};

use crate::map::named;

/// How many shards or members a sentence names.
const NAMED_AT_MOST: usize = 5;

fn list<T>(items: &[T], name: impl Fn(&T) -> String) -> String {
    let names = items.iter().take(NAMED_AT_MOST).map(name).collect::<Vec<_>>().join(", ");
    match items.len().saturating_sub(NAMED_AT_MOST) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

pub(crate) fn list_shards(shards: &[ShardId]) -> String {
    format!("{} {}", if shards.len() == 1 { "shard" } else { "shards" }, list(shards, ShardId::to_string))
}

pub(crate) fn list_members(members: &[MemberId]) -> String {
    list(&Vec::from_iter(BTreeSet::from_iter(members)), |member| named(**member))
}

pub(crate) fn blockage(kind: Hindrance, text: impl Into<String>) -> Blockage {
    Blockage { kind, text: text.into(), shards: Vec::new(), members: BTreeSet::new() }
}
