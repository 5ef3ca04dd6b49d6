//! The other gateways that a client's map names as replicas, so that it keeps its connections to them in a move.
//!
//! An ioredis keeps a spare to which it has never connected. If it later loses its gateway it still has a node, so it
//! doesn't start afresh: it scans nothing, and retries its calls in any order. So one that logs in while its maps have a
//! spare is *strandable*, and no hand-over closes its connection before it has been redirected.

use std::net::SocketAddr;

use ebb_protocol::Time;
use ebb_protocol::guard::Guard;

use super::{Moves, Tie};
use crate::ranking::Source;

impl Moves {
    /// ioredis, which `stops_over`, is shown only those that it may be using.
    pub fn spares(
        &self,
        client: Source,
        stops_over: bool,
        is_at_the_unlisted_port: bool,
        now: Time,
    ) -> Vec<SocketAddr> {
        let mut spares = self.predecessors(client, now);
        let origins = self.origins_of_stopovers(client, is_at_the_unlisted_port, now);
        if stops_over && !origins.is_empty() {
            // The client may still have calls at any gateway of a move that this one overlaps.
            let successors = self.stopovers.successors(client, now);
            let serves_one = |at, tie| {
                tie != Tie::Done
                    && (self.predecessors.has_introduced(client, at, now) || successors.contains(&at))
                    && self.predecessors.may_have_ioredis(client, at, now)
                    && Guard::MapsNameEveryOrigin.holds()
            };
            spares.retain(|it, tie| {
                origins.iter().any(|&(caller, origin)| origin == *it || self.barriers.is_open(caller, *it))
                    || serves_one(*it, *tie)
            });
        } else if stops_over {
            spares
                .retain(|at, tie| *tie != Tie::Done && self.predecessors.may_have_ioredis(client, *at, now));
        }
        Vec::from_iter(spares.into_keys())
    }

    /// The gateways whose unlisted ports ioredis may be using, even if they have since lost their rank.
    pub fn stopover_gateways(&self, client: Source, now: Time) -> Vec<SocketAddr> {
        let (mut gateways, ties) = (self.stopovers.successors(client, now), self.predecessors(client, now));
        gateways.retain(|to| {
            self.stopovers.origins(client, *to, now).next().is_some()
                || ties.get(to).is_some_and(|tie| *tie != Tie::Done) && self.home(client) != Some(*to)
        });
        Vec::from_iter(gateways)
    }

    /// Due when ioredis has made a connection for its calls. A stopover doesn't show that it uses its spares: it may
    /// have been at an unlisted port all along, or have been shown a third gateway that was slow to pass a barrier.
    pub(crate) fn may_have_a_spare(&self, client: Source, now: Time) -> bool {
        self.spares(client, true, false, now).iter().any(|it| *it != self.myself)
    }
}
