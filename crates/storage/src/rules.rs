//! How each call changes a [`ReplicaState`], whatever holds the bytes.

use ebb_protocol::ShardId;
use ebb_protocol::log::{LogShape, Position};
use ebb_protocol::store::{ReadError, ReplicaState};

/// The state of a shard that a store knows nothing about.
pub static UNKNOWN: ReplicaState = ReplicaState {
    log: LogShape { base: Position { epoch: 0, index: 0 }, ends: Vec::new() },
    committed: 0,
    log_only: false,
};

pub fn append(state: &mut ReplicaState, position: Position) {
    assert!(position.index > state.committed, "committed entries are never replaced");
    state.log.push(position);
}

pub fn commit(state: &mut ReplicaState, index: u64) {
    state.committed = state.committed.max(index.min(state.log.last().index));
}

pub fn start_log(state: &mut ReplicaState, base: Position) {
    assert_eq!(*state, UNKNOWN, "only an unknown shard becomes a stand-in");
    *state = ReplicaState { log: LogShape::starting_after(base), committed: base.index, log_only: true };
}

/// Returns whether the log meets the copy, and so keeps its entries.
pub fn install(state: &mut ReplicaState, copy: Position) -> bool {
    let meets = state.log.contains(copy);
    if meets {
        commit(state, copy.index);
    } else {
        state.log = LogShape::starting_after(copy);
        state.committed = copy.index;
    }
    state.log_only = false;
    meets
}

pub fn no_tree(shard: ShardId) -> ReadError {
    ReadError::Damaged { shard, cause: "it has only a log".into() }
}

/// The position that a copy made now would cover, or why none can be made.
pub fn export_position(state: &ReplicaState, min_index: u64) -> std::io::Result<Position> {
    if state.log_only {
        return Err(std::io::Error::other("this replica is not full"));
    }
    if state.committed < min_index {
        let committed = state.committed;
        return Err(std::io::Error::other(format!(
            "this replica is at entry {committed}, short of {min_index}"
        )));
    }
    Ok(state.log.position_at(state.committed).expect("a log holds its commit point"))
}

/// Takes at least one item, and more until their sizes reach `max_bytes`.
pub fn take_bytes<T>(items: impl Iterator<Item = T>, max_bytes: usize, size: impl Fn(&T) -> usize) -> Vec<T> {
    let mut taken = Vec::new();
    let mut bytes = 0;
    for item in items {
        bytes += size(&item);
        taken.push(item);
        if bytes >= max_bytes {
            break;
        }
    }
    taken
}
