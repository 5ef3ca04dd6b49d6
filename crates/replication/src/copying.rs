//! The receiving end of a shard copy: when to start one, and whether it is still of use when it ends.

use ebb_protocol::ShardId;
use ebb_protocol::log::Position;
use ebb_protocol::store::Store;

use crate::local::{CopyRequest, Local, Output};
use crate::message::CopyCall;

pub(crate) enum Copying {
    Idle,
    Fetching {
        request: CopyRequest,
        replacing: Option<Position>,
    },
    /// The files are in place, and the store is applying the log that follows them.
    Installing,
}

impl Copying {
    /// The primary repeats its call until it sees the result.
    pub fn call<S: Store, R>(&mut self, local: &mut Local<S, R>, shard: ShardId, call: CopyCall) {
        let state = local.store.state(shard);
        let is_needed = call.replacing.map_or(state.log_only, |last| last == state.log.last());
        let is_under_way = match self {
            Self::Idle => false,
            Self::Fetching { request, .. } => request.from == call.from,
            Self::Installing => true,
        };
        if !is_needed || is_under_way {
            return;
        }
        self.cancel(local);
        local.copies_started += 1;
        let request =
            CopyRequest { id: local.copies_started, shard, from: call.from, min_index: call.min_index };
        local.outputs.push(Output::StartCopy(request));
        *self = Self::Fetching { request, replacing: call.replacing };
    }

    pub fn cancel<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        if let Self::Fetching { request, .. } = self {
            local.outputs.push(Output::CancelCopy(request.id));
            *self = Self::Idle;
        }
    }

    pub fn finish<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        finished: CopyRequest,
        copy: Option<S::Copy>,
    ) {
        let replacing = match *self {
            Self::Fetching { request, replacing } if request == finished => replacing,
            _ => return,
        };
        *self = Self::Idle;
        let Some(copy) = copy else { return };
        let state = local.store.state(finished.shard);
        // A log that grew meanwhile may hold acknowledged writes. Then only files that meet it will do.
        let supersedes_log = replacing == Some(state.log.last());
        let meets_log = state.log_only && S::copy_position(&copy).index >= state.log.base.index;
        if supersedes_log || meets_log {
            local.store.install(finished.shard, copy);
            *self = Self::Installing;
        }
    }
}
