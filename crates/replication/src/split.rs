//! A member's part in splitting shards, and why a split loses nothing.
//!
//! **Think of a shard as having always been its two halves, running in step.** Each half has the parent's epochs and
//! the parent's log, with only its own slots' rows, and every message, promise and sync counts for both. Each half is
//! then a correct run of the protocol by itself, because a write touches one slot. A split only ends the lockstep:
//!
//! 1. The coordinators commit it as one change to the map. The new shard gets a copy of the parent's record, and both
//!    get a proposal for the next epoch.
//! 2. A member that learns of it, now or after any absence, *forks* whatever it has of the parent into both halves:
//!    tree, log, promise and open requests. It does so in one step, before it acts on anything else in that map.
//!    A member that hasn't learned yet goes on acting for both halves at once, which is still the lockstep.
//! 3. Each half then changes its epoch in the usual way, with the usual witnesses.
//!
//! So a witness, a stand-in, a former holder and a replica that missed the split are for each half just what they were
//! for the parent. What remains is that nothing done for one half may be taken as done for both:
//!
//! - A message names its shard's [`Depth`], and counts only at a member that has the same. So a forked replica confirms
//!   nothing for a primary that still serves the whole range, and that primary never takes a half's entries.
//! - A copy is shipped only between members with the same depth, and a fork cancels those under way.
//! - The store orders the fork before all later changes. If a crash loses it, the member has the parent as it was.
//! - A scan is the only request that spans slots. One that is open at the fork is refused, and sent again.
//!
//! A member forks only on the map's word, so a fork on any disk shows that the split was committed. That is how
//! `ebb recover` finds the splits that a lost map had.

use std::collections::BTreeMap;

use ebb_protocol::guard::Guard;
use ebb_protocol::sharding::Depth;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, MemberId, ShardId};

use crate::message::{Ask, Body, Message};

/// How far this member has split the shard. `None` if it hasn't been split off yet.
pub(crate) fn depth(store: &impl Store, shard: ShardId) -> Option<Depth> {
    if store.sharding().has_split() { store.sharding().depth(shard) } else { Some(0) }
}

/// Keeps out messages that are about other slots than this member's shard of that id has.
#[derive(Default)]
pub(crate) struct SplitFilter {
    /// A seal often overtakes the map that tells of the split. Waiting for its resend would stall the shard.
    early_seals: BTreeMap<ShardId, (MemberId, BootId, Message)>,
}

impl SplitFilter {
    pub fn admit(
        &mut self,
        store: &impl Store,
        (from, boot): (MemberId, BootId),
        message: Message,
    ) -> Option<Message> {
        let own = depth(store, message.shard);
        let is_first = usize::from(message.shard.0) < store.sharding().first();
        if own == Some(message.depth) || (is_first && !Guard::SplitFence.holds()) {
            return Some(message);
        }
        if own < Some(message.depth) && matches!(message.body, Body::Ask(Ask::Seal { .. })) {
            self.early_seals.insert(message.shard, (from, boot, message));
        }
        None
    }

    /// Takes the seals that came early, so that they can be received again after a split.
    pub fn take_early(&mut self) -> impl Iterator<Item = (MemberId, BootId, Message)> + use<> {
        std::mem::take(&mut self.early_seals).into_values()
    }
}
