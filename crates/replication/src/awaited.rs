//! The reads from the disk that shards need for their own work. A request holds its own.

use std::collections::VecDeque;
use std::sync::Arc;

use ebb_protocol::store::PendingRead;
use ebb_protocol::{ShardId, Time};

/// A sweep comes back for its result with a later heartbeat.
const KEPT_FOR: Time = Time::from_secs(1);

#[derive(Default)]
pub(crate) struct Awaited {
    running: Vec<(Option<ShardId>, PendingRead)>,
    done: VecDeque<(Time, PendingRead)>,
}

impl Awaited {
    pub fn add(&mut self, shard: Option<ShardId>, read: PendingRead, now: Time) {
        if !self.running.iter().any(|(of, known)| *of == shard && Arc::ptr_eq(known, &read)) {
            read.clone().start(now);
            self.running.push((shard, read));
        }
    }

    /// Returns the shards that can go on.
    pub fn take_done(&mut self, now: Time) -> Vec<ShardId> {
        // Some work needs several results at once, and asks for them in turn.
        let kept_for = if self.running.is_empty() { KEPT_FOR } else { 10 * KEPT_FOR };
        while self.done.pop_front_if(|(since, _)| *since + kept_for < now).is_some() {}
        let mut shards = Vec::new();
        for (shard, read) in self.running.extract_if(.., |(_, read)| read.is_done()) {
            shards.extend(shard);
            self.done.push_back((now, read));
        }
        shards
    }
}
