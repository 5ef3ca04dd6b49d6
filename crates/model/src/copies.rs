//! Copies on their way from one member to another.

use std::time::Duration;

use ebb_protocol::copy::CopyFailure;
use ebb_protocol::{MemberId, Time};
use ebb_replication::{CopyRequest, Verdict};
use ebb_storage::MemoryCopy;

use crate::member::Input;
use crate::{Hardware, World};

/// One attempt at a copy.
pub struct Stream {
    pub to: MemberId,
    pub request: CopyRequest,
    pub missing_bytes: u64,
    copy: MemoryCopy,
    unsynced_bytes: u64,
    synced_at: Time,
}

/// What a stream does in one step.
#[derive(Clone, Copy, Default)]
pub struct Flow {
    /// Any more than it lacks are ignored.
    pub bytes: u64,
    /// Its receiver is reading back what an earlier process left. That counts as work, and the copy waits for it.
    pub is_checking: bool,
}

impl<H: Hardware> World<H> {
    pub fn streams(&self) -> &[Stream] {
        &self.streams
    }

    pub(crate) fn offer(&mut self, id: MemberId, to: MemberId, request: CopyRequest, waited: Duration) {
        let (CopyRequest { shard, min_index, .. }, step) = (request, H::DELAYS.step);
        match self.process_mut(id).core.consider_sending(to, request.wanted(0), waited) {
            Verdict::Wait => self.send(id, step, Input::Wanted(to, request, waited + step)),
            Verdict::Refuse(why) => self.fail(to, request, why),
            Verdict::Send if self.members[&to].process.is_none() => {}
            Verdict::Send if self.members[&id].trimming.contains(&shard) => {
                self.store(to).note_sign_of_progress(shard);
                self.send(id, step, Input::Wanted(to, request, waited + step));
            }
            Verdict::Send => {
                let Ok(copy) = self.store(id).export(shard, min_index) else {
                    return self.fail(to, request, "it is damaged at the source");
                };
                let (missing_bytes, synced_at) = (self.store(to).receive(shard, &copy, 0), self.now);
                self.streams.push(Stream { to, request, missing_bytes, copy, unsynced_bytes: 0, synced_at });
            }
        }
    }

    fn fail(&mut self, to: MemberId, request: CopyRequest, why: &str) {
        self.send(to, H::DELAYS.latency, Input::Finished(request, Err(CopyFailure::at_source(why))));
    }

    /// What had arrived is kept, as the kernel keeps what a process has written.
    pub(crate) fn end_streams_into(&mut self, id: MemberId) {
        for stream in self.streams.extract_if(.., |stream| stream.to == id).collect::<Vec<_>>() {
            self.store(id).receive(stream.request.shard, &stream.copy, stream.unsynced_bytes);
        }
    }

    pub(crate) fn break_streams_from(&mut self, id: MemberId) {
        for stream in self.streams.extract_if(.., |stream| stream.request.from == id).collect::<Vec<_>>() {
            self.store(stream.to).receive(stream.request.shard, &stream.copy, stream.unsynced_bytes);
            self.fail(stream.to, stream.request, "the connection closed");
        }
    }

    pub(crate) fn move_bytes(&mut self) {
        let flows = H::step(self);
        assert_eq!(flows.len(), self.streams.len(), "each stream has a flow");
        for (mut stream, flow) in std::mem::take(&mut self.streams).into_iter().zip(flows) {
            let arrived = flow.bytes.min(stream.missing_bytes);
            stream.missing_bytes -= arrived;
            stream.unsynced_bytes += arrived;
            self.totals.copied_bytes += arrived;
            if stream.missing_bytes == 0 || self.now >= stream.synced_at + H::DELAYS.copy_syncs {
                let work = std::mem::take(&mut stream.unsynced_bytes).max(flow.is_checking.into());
                self.store(stream.to).receive(stream.request.shard, &stream.copy, work);
                stream.synced_at = self.now;
            }
            if stream.missing_bytes == 0 && !flow.is_checking {
                self.send(stream.to, H::DELAYS.copy_closes, Input::Finished(stream.request, Ok(stream.copy)));
            } else {
                self.streams.push(stream);
            }
        }
    }
}
