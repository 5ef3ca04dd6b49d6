//! The one send of a connection that a hand-over redirects.
//!
//! A client that has read a `MOVED` sends new requests to the successor, ahead of any that are redirected after it. So
//! only one send, the *pilot*, is redirected, to make the client load a map. The successor knows it by its digests, and
//! runs it at once. The old gateway then runs the rest itself, while the successor waits at a barrier.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::Time;

use super::barriers::REPEAT_EVERY;
use super::letter::{Caller, Message};

/// A pilot is announced again and again for as long as it is awaited.
const EXPECTED_FOR: Duration = Duration::from_secs(1);
/// One that has come must not be expected anew when its gateway has stood still.
const REMEMBERED_FOR: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PilotIs {
    Awaited,
    Running,
    Ended,
    Lost,
}

/// A connection keeps it until the requests of the pilot that it has started have ended.
#[derive(Clone, Default)]
pub struct PilotRun(Arc<()>);

pub enum Match {
    None,
    /// An earlier request of the pilot is still running on another connection.
    Early,
    Next(PilotRun),
}

struct Sent {
    caller: Caller,
    digests: Vec<u64>,
    to: SocketAddr,
    state: PilotIs,
    heard_at: Time,
    announce_at: Time,
    /// It is lost once nothing has been heard of it for this long.
    patience: Duration,
}

impl Sent {
    /// Either may then be taken for the other.
    fn is_like(&self, other: &Self) -> bool {
        (self.caller, self.digests[0]) == (other.caller, other.digests[0])
    }
}

struct Expected {
    caller: Caller,
    digests: Vec<u64>,
    started: usize,
    run: PilotRun,
    heard_at: Time,
    /// What its gateway has been told since it last asked: whether it has ended.
    reported: Option<bool>,
}

pub struct Pilots {
    last_number: u64,
    sent: BTreeMap<u64, Sent>,
    expected: BTreeMap<(SocketAddr, u64), Expected>,
}

impl Pilots {
    pub fn new(first_number: u64) -> Self {
        Self { last_number: first_number, sent: BTreeMap::new(), expected: BTreeMap::new() }
    }

    /// Announces a pilot to the gateway that it was redirected to, or a longer one in the place of `shorter`.
    pub fn send(
        &mut self,
        shorter: Option<u64>,
        caller: Caller,
        digests: Vec<u64>,
        to: SocketAddr,
        patience: Duration,
        now: Time,
    ) -> u64 {
        self.last_number += 1;
        let number = shorter.unwrap_or(self.last_number);
        self.sent.insert(
            number,
            Sent { caller, digests, to, state: PilotIs::Awaited, heard_at: now, announce_at: now, patience },
        );
        number
    }

    pub fn give_up(&mut self, number: u64) {
        self.sent.entry(number).and_modify(|pilot| pilot.patience = Duration::ZERO);
    }

    pub fn state(&self, number: u64) -> PilotIs {
        let Some(pilot) = self.sent.get(&number) else { return PilotIs::Lost };
        let is_in_doubt =
            || self.sent.values().any(|other| other.state != PilotIs::Ended && other.is_like(pilot));
        if pilot.state == PilotIs::Ended && is_in_doubt() { PilotIs::Running } else { pilot.state }
    }

    pub fn is_any_open(&self, caller: Caller) -> bool {
        self.sent.values().any(|pilot| pilot.caller == caller && pilot.state != PilotIs::Ended)
    }

    pub fn note_report(&mut self, number: u64, has_ended: bool, now: Time) {
        if let Some(pilot) = self.sent.get_mut(&number).filter(|pilot| pilot.state != PilotIs::Ended) {
            (pilot.state, pilot.heard_at) = (if has_ended { PilotIs::Ended } else { PilotIs::Running }, now);
        }
    }

    pub fn expect(&mut self, from: SocketAddr, number: u64, caller: Caller, digests: Vec<u64>, now: Time) {
        let new = || Expected {
            caller,
            digests: Vec::new(),
            started: 0,
            run: PilotRun::default(),
            heard_at: now,
            reported: None,
        };
        let pilot = self.expected.entry((from, number)).or_insert_with(new);
        (pilot.heard_at, pilot.reported) = (now, None);
        if digests.len() > pilot.digests.len() {
            pilot.digests = digests;
        }
    }

    /// `running` is the pilot that the request's connection has started.
    pub fn look_up(&mut self, caller: Caller, digest: impl Fn() -> u64, running: Option<&PilotRun>) -> Match {
        let digest = std::cell::LazyCell::new(digest);
        let is_its_own = |pilot: &Expected| running.is_some_and(|run| Arc::ptr_eq(&run.0, &pilot.run.0));
        let fitting = self.expected.values_mut().filter(|pilot| {
            pilot.caller == caller && pilot.digests.get(pilot.started).is_some_and(|next| *next == *digest)
        });
        match fitting.min_by_key(|pilot| (!is_its_own(pilot), pilot.started)) {
            None => Match::None,
            Some(pilot) if !is_its_own(pilot) && Arc::strong_count(&pilot.run.0) > 1 => Match::Early,
            Some(pilot) => {
                pilot.started += 1;
                Match::Next(pilot.run.clone())
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        !(self.sent.is_empty() && self.expected.is_empty())
    }

    pub fn step(&mut self, send: &mut impl FnMut(SocketAddr, Message), now: Time) {
        for (_, old) in
            Vec::from_iter(self.sent.extract_if(.., |_, pilot| now >= pilot.heard_at + pilot.patience))
        {
            self.sent.retain(|_, other| old.state == PilotIs::Ended || !other.is_like(&old));
        }
        self.expected.retain(|_, pilot| {
            now < pilot.heard_at
                + if pilot.started == pilot.digests.len() { REMEMBERED_FOR } else { EXPECTED_FOR }
        });
        for (&number, pilot) in &mut self.sent {
            if pilot.state != PilotIs::Ended && now >= pilot.announce_at {
                pilot.announce_at = now + REPEAT_EVERY;
                let Sent { caller, ref digests, .. } = *pilot;
                send(pilot.to, Message::Pilot { caller, number, digests: digests.clone() });
            }
        }
        for (&(from, number), pilot) in self.expected.iter_mut().filter(|(_, pilot)| pilot.started > 0) {
            let is_running = Arc::strong_count(&pilot.run.0) > 1;
            let has_ended = pilot.started == pilot.digests.len() && !is_running;
            if (is_running || has_ended) && pilot.reported.replace(has_ended) != Some(has_ended) {
                send(from, Message::PilotCame { number, has_ended });
            }
        }
    }
}
