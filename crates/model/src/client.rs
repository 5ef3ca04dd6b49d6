//! Clients' requests, which only have to keep replicas at work and show latency.

use std::time::Duration;

use bytes::Bytes;
use ebb_gateway::wire::{CopyId, Forward};
use ebb_member::core::Command;
use ebb_protocol::operation::{Keys, Operation, Session, Stamp};
use ebb_protocol::store::ReadError;

use crate::member::Input;
use crate::world::Event;
use crate::{Hardware, World};

/// For the one key of a slot.
pub struct Request {
    slot: u16,
    is_write: bool,
}

impl Operation for Request {
    type Reply = ();

    fn slot(&self) -> u16 {
        self.slot
    }

    fn may_write(&self) -> bool {
        self.is_write
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<(), ReadError> {
        if self.is_write {
            keys.set(Bytes::from_static(b"key"), Some(Bytes::from_static(b"value")));
        }
        Ok(())
    }
}

impl Command for Request {
    fn bytes(&self) -> usize {
        256
    }

    fn is_blind_write(&self) -> bool {
        self.is_write
    }

    fn encode(&self, (): ()) -> Bytes {
        Bytes::new()
    }
}

impl<H: Hardware> World<H> {
    pub fn read(&mut self, slot: u16) {
        self.send_to_primary(Request { slot, is_write: false });
    }

    pub fn write_after(&mut self, slot: u16, delay: Duration) {
        self.after(delay, Event::Request(Request { slot, is_write: true }));
    }

    /// For a primary that the map doesn't name yet.
    pub fn write_at(&mut self, member: ebb_protocol::MemberId, slot: u16) {
        self.send(member, Duration::ZERO, Input::Request(Request { slot, is_write: true }));
    }

    pub fn read_after(&mut self, slot: u16, delay: Duration) {
        self.after(delay, Event::Request(Request { slot, is_write: false }));
    }

    pub(crate) fn send_to_primary(&mut self, request: Request) {
        let shard = self.map.sharding().shard_of(request.slot);
        let record = shard.and_then(|shard| self.map.records().nth(shard.0.into()));
        if let Some(primary) = record.and_then(|record| Some(record.active.as_ref()?.epoch.primary)) {
            self.send(primary, Duration::ZERO, Input::Request(request));
        }
    }
}

impl Request {
    /// Its id is the time, from which the answer's latency follows.
    pub(crate) fn forward(self, now: Duration) -> Forward<Self> {
        let stamp =
            Stamp { slot: self.slot, session: Session { generation: 0, id: 0 }, after: 0, turn: None };
        Forward {
            id: CopyId { request: now.as_nanos() as u64, copy: 0 },
            stamp,
            age_micros: 0,
            sent: None,
            operation: Some(self),
        }
    }
}
