//! Shard copies: their bytes take a while to cross, and either end can fail meanwhile.

use std::time::Duration;

use ebb_protocol::copy::CopyFailure;
use ebb_protocol::{BootId, MemberId};
use ebb_replication::{CopyRequest, Verdict};
use ebb_storage::MemoryCopy;
use tracing::info;

use super::{Input, Process};
use crate::environment::{Environment, Site, millis};
use crate::faults::Moment;
use crate::world::{Event, World};

/// A copy crosses in this many pieces.
const PIECES: u32 = 4;
const POLL: Duration = millis(50);

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "copies are few")]
pub enum CopyInput {
    /// At the source: who asks, and how long that has waited.
    Wanted((MemberId, BootId), CopyRequest, Duration),
    /// At the receiver: the time for a piece from this boot of the source has passed.
    Piece(BootId, CopyRequest, MemoryCopy),
    Failed(CopyRequest, CopyFailure),
}

impl Process {
    pub fn is_receiving(&self, boot: BootId, copy: u64) -> bool {
        self.id.1 == boot && self.copies.contains(&copy)
    }

    pub(super) fn start_copy(&mut self, request: CopyRequest, env: &mut Environment) {
        self.copies.insert(request.id);
        let wanted = Input::Copy(CopyInput::Wanted(self.id, request, Duration::ZERO));
        let (stream, ends) = ((env.new_id(), true), (Site::Member(self.id.0), Site::Member(request.from)));
        env.send_in_order(ends.0, ends.1, stream, Event::Member(request.from, None, wanted));
    }
}

impl World {
    pub(super) fn take_copy_input(&mut self, id: MemberId, input: CopyInput) {
        match input {
            CopyInput::Wanted(to, request, waited) => self.offer(id, to, request, waited),
            CopyInput::Piece(boot, request, copy) => self.take_piece(id, boot, request, copy),
            CopyInput::Failed(request, failure) => self.end_copy(id, request, Err(failure)),
        }
    }

    /// No process is there to take the input.
    pub(super) fn refuse_copy(&mut self, input: CopyInput) {
        if let CopyInput::Wanted(to, request, _) = input {
            let failure = CopyFailure::at_source("connection refused");
            self.env.remind(to, millis(1), Input::Copy(CopyInput::Failed(request, failure)));
        }
    }

    fn offer(&mut self, id: MemberId, to: (MemberId, BootId), request: CopyRequest, waited: Duration) {
        let (process, env) = self.running(id);
        let CopyRequest { shard, min_index, .. } = request;
        let wanted = request.wanted(0);
        let offer = match process.node.consider_sending(to.0, wanted, waited) {
            Verdict::Send => {
                process.node.store_mut().export(shard, min_index).map_err(CopyFailure::at_source)
            }
            Verdict::Refuse(why) => Err(CopyFailure::at_source(why)),
            Verdict::Wait => {
                return env.remind(
                    process.id,
                    POLL,
                    Input::Copy(CopyInput::Wanted(to, request, waited + POLL)),
                );
            }
        };
        let answer = match offer {
            Ok(copy) => CopyInput::Piece(process.id.1, request, copy),
            Err(failure) => CopyInput::Failed(request, failure),
        };
        if env.reaches(Site::Member(id), Site::Member(to.0)) {
            let delay = env.up_to(env.conditions.copy / PIECES);
            env.remind(to, delay, Input::Copy(answer));
        }
    }

    fn take_piece(&mut self, id: MemberId, boot: BootId, request: CopyRequest, copy: MemoryCopy) {
        let source = self.process(request.from).filter(|source| source.id.1 == boot);
        let is_awake = source.map(|source| source.paused.is_none());
        let (process, _) = self.running(id);
        let receiver = process.id;
        if !process.copies.contains(&request.id) {
            return;
        }
        if let Err(shortage) = self.reserve_room(receiver, request, copy.bytes() == 0) {
            return self.end_copy(id, request, Err(CopyFailure::at_receiver(shortage)));
        }
        let (process, env) = self.running(id);
        let is_linked = env.connects(Site::Member(id), Site::Member(request.from));
        let delay = match is_awake {
            None if is_linked && env.chance(0.5) => {
                return self.end_copy(id, request, Err(CopyFailure::at_source("connection reset")));
            }
            // A machine that loses its power closes nothing.
            None => return,
            Some(true) if is_linked => {
                let piece = copy.bytes() / u64::from(PIECES) + 1;
                if process.node.store_mut().receive(request.shard, &copy, piece) == 0 {
                    return self.end_copy(id, request, Ok(copy));
                }
                env.up_to(env.conditions.copy / PIECES)
            }
            Some(_) => POLL,
        };
        env.remind(process.id, delay, Input::Copy(CopyInput::Piece(boot, request, copy)));
    }

    fn end_copy(&mut self, id: MemberId, request: CopyRequest, result: Result<MemoryCopy, CopyFailure>) {
        let (process, _) = self.running(id);
        if !process.copies.remove(&request.id) {
            return;
        }
        let failure = result.as_ref().err().cloned();
        let is_empty = result.as_ref().is_ok_and(|copy| copy.bytes() == 0);
        process.node.copy_finished(request, result);
        if failure.is_none() {
            self.note_arrival(id, request, is_empty);
            self.note_effect(|| format!("member {id} gets the files of shard {}", request.shard));
            self.notice(Moment::CopyArrived, id);
        }
        info!("{request:?} {}", failure.map_or("arrived".into(), |failure| format!("failed: {failure}")));
    }
}
