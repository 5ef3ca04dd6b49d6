//! The clients that may be using a gateway's unlisted port, on their way to its main one.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ebb_protocol::Time;

use super::in_use::InUse;
use super::letter::Caller;
use super::predecessors::LASTS;
use crate::ranking::Source;

#[derive(Default)]
pub struct Stopovers {
    /// Each with the gateway that it came from.
    here: BTreeMap<(Caller, SocketAddr), InUse>,
    /// Those that were redirected from here, and still have that connection.
    leaving: BTreeMap<Caller, InUse>,
    /// When each hand-over, from one gateway to another, was last heard of.
    possible: BTreeMap<Source, BTreeMap<(SocketAddr, SocketAddr), Time>>,
    swept_at: Time,
}

impl Stopovers {
    pub fn begin(&mut self, caller: Caller, from: SocketAddr) -> InUse {
        self.here.retain(|_, it| it.is_kept());
        self.here.entry((caller, from)).or_default().clone()
    }

    pub fn is_any_here(&self, caller: Caller) -> bool {
        self.here().any(|(it, _)| it == caller)
    }

    pub fn here(&self) -> impl Iterator<Item = (Caller, SocketAddr)> {
        self.here.iter().filter(|(_, it)| it.is_kept()).map(|(it, _)| *it)
    }

    pub fn leave(&mut self, caller: Caller) -> InUse {
        self.leaving.retain(|_, it| it.is_kept());
        self.leaving.entry(caller).or_default().clone()
    }

    pub fn leaving(&self) -> impl Iterator<Item = Caller> {
        self.leaving.iter().filter(|(_, it)| it.is_kept()).map(|(it, _)| *it)
    }

    pub fn note_successor(&mut self, client: Source, from: SocketAddr, to: SocketAddr, now: Time) {
        if now >= self.swept_at + LASTS {
            self.possible.retain(|_, known| known.values().any(|at| now < *at + LASTS));
            self.swept_at = now;
        }
        self.possible.entry(client).or_default().insert((from, to), now);
    }

    pub fn note_done(&mut self, client: Source, from: SocketAddr) {
        self.possible.entry(client).and_modify(|known| known.retain(|(old, _), _| *old != from));
    }

    /// The gateways to which the client is being handed over, even if they have since lost their rank.
    pub fn gateways(&self, client: Source, now: Time) -> Vec<SocketAddr> {
        let known = self.possible.get(&client).into_iter().flatten();
        known.filter(|(_, at)| now < **at + LASTS).map(|((_, to), _)| *to).collect()
    }
}
