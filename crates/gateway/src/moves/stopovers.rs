//! The clients that may be using a gateway's unlisted port on their way to its main one, and the hand-overs that send them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ebb_protocol::Time;

use super::Moves;
use super::in_use::InUse;
use super::letter::Caller;
use super::predecessors::LASTS;
use crate::ranking::Source;

/// A hand-over of an address, from one gateway to another.
type Leg = (SocketAddr, SocketAddr);

struct Heard {
    /// When it was last known to be under way.
    at: Time,
    is_done: bool,
}

#[derive(Default)]
pub struct Stopovers {
    /// Each with the gateway that it came from.
    here: BTreeMap<(Caller, SocketAddr), InUse>,
    /// Those that were redirected from here, and still have that connection.
    leaving: BTreeMap<Caller, InUse>,
    possible: BTreeMap<Source, BTreeMap<Leg, Heard>>,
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
            self.possible.retain(|_, known| known.values().any(|heard| now < heard.at + LASTS));
            self.swept_at = now;
        }
        self.possible.entry(client).or_default().insert((from, to), Heard { at: now, is_done: false });
    }

    pub fn note_done(&mut self, client: Source, from: SocketAddr) {
        let known = self.possible.get_mut(&client).into_iter().flatten();
        known.filter(|((old, _), _)| *old == from).for_each(|(_, heard)| heard.is_done = true);
    }

    fn recent(&self, client: Source, now: Time) -> impl Iterator<Item = (Leg, bool)> {
        let known = self.possible.get(&client).into_iter().flatten();
        known.filter(move |(_, heard)| now < heard.at + LASTS).map(|(leg, heard)| (*leg, heard.is_done))
    }

    /// The gateways to which the client is being handed over, or has just been.
    pub fn successors(&self, client: Source, now: Time) -> BTreeSet<SocketAddr> {
        self.recent(client, now).map(|((_, to), _)| to).collect()
    }

    /// The gateways that are handing the client over to that one, or have just done so.
    pub fn senders(&self, client: Source, at: SocketAddr, now: Time) -> impl Iterator<Item = SocketAddr> {
        self.recent(client, now).filter(move |((_, to), _)| *to == at).map(|((from, _), _)| from)
    }

    /// The gateways that are still handing the client over to that one.
    pub fn origins(&self, client: Source, at: SocketAddr, now: Time) -> impl Iterator<Item = SocketAddr> {
        let open = self.recent(client, now).filter(move |((_, to), is_done)| *to == at && !is_done);
        open.map(|((from, _), _)| from)
    }
}

impl Moves {
    /// Whether the client's requests at that gateway wait for those here, which must then not wait for them.
    ///
    /// A gateway that is cut off must still lose its clients, so its seal waits only for those that it has heard from.
    pub(crate) fn is_after_this_one(
        &self,
        client: Source,
        at: SocketAddr,
        is_sealing: bool,
        now: Time,
    ) -> bool {
        let is_unheard = || self.is_cut_off && !self.predecessors.has_introduced(client, at, now);
        self.stopovers.origins(client, at, now).any(|from| from == self.myself)
            || is_sealing && (self.home(client) == Some(at) || is_unheard())
    }

    /// Whether the client belongs at that gateway, and a third has sent it there. That one's barrier holds for its
    /// pilots only until it is done.
    pub(crate) fn may_have_anothers_pilot(&self, client: Source, at: SocketAddr, now: Time) -> bool {
        self.home_elsewhere(client) == Some(at)
            && !self.is_cut_off
            && self.stopovers.senders(client, at, now).any(|from| from != self.myself)
    }
}
