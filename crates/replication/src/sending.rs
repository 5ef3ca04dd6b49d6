//! The sending end of a shard's copies. A source serves those that the map orders of it, and keeps its files as they
//! are meanwhile, so that a receiver that comes back finds them again.

use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::copy::{CopyFailure, FilesWanted};
use ebb_protocol::guard::Guard;
use ebb_protocol::map::{CopyOrder, ShardRecord};
use ebb_protocol::store::Store;

use crate::local::{CopyStream, Local, Output};

/// A request may overtake the order for it, or the commit that it is to cover, or have to wait for a flush.
const PATIENCE: Duration = Duration::from_secs(2);

/// What a source does about a request for files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Send,
    /// Ask again in a moment.
    Wait,
    Refuse(&'static str),
}

pub(crate) fn follow_orders<S: Store, R>(local: &mut Local<S, R>, old: &ShardRecord, new: &ShardRecord) {
    let me = local.me;
    let ended = old.copies.iter().filter(|order| order.from == me && !new.copies.contains(order));
    local.outputs.extend(ended.map(|order| Output::CancelCopy(CopyStream::Outgoing(new.id, order.to))));
    local.store.hold_files(new.id, new.copies.iter().any(|order| order.from == me));
}

pub(crate) fn consider<S: Store, R>(
    local: &mut Local<S, R>,
    record: &ShardRecord,
    to: MemberId,
    wanted: FilesWanted,
    waited: Duration,
) -> Verdict {
    let is_patient = waited < PATIENCE;
    let wait_or_refuse = |why| if is_patient { Verdict::Wait } else { Verdict::Refuse(why) };
    let state = local.store.state(wanted.shard);
    let leads = record.active.as_ref().is_some_and(|active| active.epoch.primary == local.me);
    if !record.copies.contains(&CopyOrder { to, from: local.me }) {
        wait_or_refuse("the source has no order for this copy")
    } else if local.depth(wanted.shard) != wanted.depth && Guard::CopiesAtOneDepth.holds() {
        wait_or_refuse("the shard has split")
    } else if state.log_only {
        wait_or_refuse("the source has lost its files")
    } else if local.store.has_holes(wanted.shard) && !leads {
        // Holes are passed on only for want of a sound replica, which would have been given the lead.
        wait_or_refuse("the source's files are damaged")
    } else if state.committed < wanted.min_index {
        wait_or_refuse(CopyFailure::SOURCE_IS_BEHIND)
    } else if (is_patient || local.store.is_flushing(wanted.shard)) && !local.store.flush_for_copy(wanted) {
        // Rows can't be resumed, so they are sent only if the disk takes no flush, and not if it is merely crowded.
        Verdict::Wait
    } else {
        Verdict::Send
    }
}
