//! The leader's end of members' sessions and operators' connections.

use std::collections::BTreeMap;

use ebb_net::leader::{FromLeader, Greeting, LONGEST_SILENCE, PULSE_INTERVAL};
use ebb_net::{Channel, Endpoint, FrameReader, FrameWriter, Gate, Handshake, NetError, Stream, frame};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, timeout};

use super::events::{CallerId, Event, Events};
use super::shared::Task;
use crate::quorum::Input;

/// Pulses go out in up to this many groups, so that the leader wakes for a group and not for each.
const PULSE_GROUPS: u32 = 5;
const NEIGHBOURS_IN_A_GROUP: u32 = 100;

struct Caller {
    frames: mpsc::UnboundedSender<Vec<u8>>,
    _task: Task,
}

pub(super) struct Callers {
    endpoint: Endpoint,
    events: Events,
    open: BTreeMap<CallerId, Caller>,
    last_id: CallerId,
    first_pulse: Instant,
    /// Requests get ids of their own, which are never used twice.
    requests: BTreeMap<u64, CallerId>,
}

impl Callers {
    pub fn new(endpoint: Endpoint, events: Events) -> Self {
        Self {
            endpoint,
            events,
            open: BTreeMap::new(),
            last_id: 0,
            first_pulse: Instant::now(),
            requests: BTreeMap::new(),
        }
    }

    pub fn accept(&mut self, peer: Handshake, stream: Stream, greeting: &Greeting) {
        self.last_id += 1;
        let (id, events) = (self.last_id, self.events.clone());
        let inward = self.endpoint.gate(peer.member).reversed();
        let (reader, mut writer) = self.endpoint.framed(peer.member, stream);
        writer.push(greeting).expect("a greeting is small");
        let group = peer.member.0 / NEIGHBOURS_IN_A_GROUP % PULSE_GROUPS;
        let pulses = interval_at(self.first_pulse + PULSE_INTERVAL * group / PULSE_GROUPS, PULSE_INTERVAL);
        let (frames, outgoing) = mpsc::unbounded_channel();
        let task = Task::spawn(async move {
            tokio::select! {
                _ = receive(id, peer, reader, inward, &events) => {}
                _ = transmit(outgoing, pulses, writer) => {}
            }
            events.send(Event::HungUp(id, peer.channel));
        });
        self.open.insert(id, Caller { frames, _task: task });
    }

    pub fn is_open(&self, id: CallerId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn close(&mut self, id: CallerId) -> bool {
        self.requests.retain(|_, caller| *caller != id);
        self.open.remove(&id).is_some()
    }

    pub fn close_all(&mut self) {
        self.open.clear();
        self.requests.clear();
    }

    pub fn begin_request(&mut self, caller: CallerId) -> u64 {
        self.last_id += 1;
        self.requests.insert(self.last_id, caller);
        self.last_id
    }

    pub fn reply(&mut self, request: u64, reply: &impl Serialize) {
        if let Some(caller) = self.requests.remove(&request) {
            self.send(caller, reply);
        }
    }

    pub fn send(&self, id: CallerId, item: &impl Serialize) {
        self.send_frame(id, &FromLeader::Item(item));
    }

    pub fn tell_all(&self, message: &FromLeader<()>) {
        self.open.keys().for_each(|id| self.send_frame(*id, message));
    }

    fn send_frame(&self, id: CallerId, message: &impl Serialize) {
        let Some(caller) = self.open.get(&id) else { return };
        let mut bytes = Vec::new();
        frame::encode(message, &mut bytes).expect("a leader's messages are far below the limit");
        // If the task has ended, its `HungUp` is on the way.
        let _ = caller.frames.send(bytes);
    }
}

async fn receive(
    id: CallerId,
    peer: Handshake,
    mut reader: FrameReader<Stream>,
    inward: Gate,
    events: &Events,
) -> Result<(), NetError> {
    let mut member = peer.member;
    if peer.channel == Channel::RelayedSession {
        events.send(Event::Input(Input::Relayed(id)));
        member = reader.next().await?;
    }
    if peer.channel != Channel::Admin {
        // The director knows of a session only once it has registered.
        timeout(2 * LONGEST_SILENCE, reader.next_length()).await.map_err(|_| NetError::TimedOut)??;
    }
    loop {
        if peer.channel != Channel::Admin {
            events.send(Event::Input(Input::Report { session: id, member, report: reader.next().await? }));
        } else {
            let request = reader.next().await?;
            // Operators don't read the file of cuts, so theirs are applied here.
            inward.opened().await;
            events.send(Event::Request(id, request));
        }
    }
}

async fn transmit(
    mut frames: mpsc::UnboundedReceiver<Vec<u8>>,
    mut pulses: Interval,
    mut writer: FrameWriter<Stream>,
) -> Result<(), NetError> {
    pulses.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut batch = Vec::new();
    loop {
        writer.flush().await?;
        tokio::select! {
            1.. = frames.recv_many(&mut batch, usize::MAX) => {
                batch.drain(..).for_each(|frame| writer.push_encoded(&frame));
            }
            _ = pulses.tick() => {
                // A thousand sessions would each keep room for the whole map.
                writer.shrink();
                writer.push(&FromLeader::<()>::Pulse)?;
            }
        }
    }
}
