//! The other gateways that a client's map names as replicas, so that it keeps its connections to them in a move.
//!
//! An ioredis that only starts then is shown them too, and never connects to them. If it later loses its gateway it still
//! has a node, so it doesn't start afresh: it scans nothing, and retries its calls in any order. Such a client is
//! *strandable*, and no hand-over closes its connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use ebb_protocol::Time;
use ebb_protocol::guard::Guard;

use super::predecessors::LASTS;
use super::{Moves, Tie};
use crate::ranking::Source;

/// The ioredis clients that came from one address while its maps had spares. Those that made a stopover are connected
/// to theirs, but nothing says which those are. So it counts how many more have logged in.
#[derive(Clone, Default)]
pub struct Cohort(Arc<AtomicI64>);

impl Cohort {
    pub fn inherited(is_strandable: bool) -> Self {
        Self(Arc::new(i64::from(is_strandable).into()))
    }

    pub fn may_be_strandable(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}

/// Each with when it was last joined.
#[derive(Default)]
pub struct Cohorts(BTreeMap<Source, (Cohort, Time)>);

impl Cohorts {
    fn add(&mut self, client: Source, count: i64, now: Time) -> Cohort {
        self.0.retain(|_, (_, at)| now < *at + LASTS);
        let (cohort, at) = self.0.entry(client).or_default();
        cohort.0.fetch_add(count, Relaxed);
        *at = now;
        cohort.clone()
    }

    pub fn note_stopover(&mut self, client: Source, now: Time) {
        self.add(client, -1, now);
    }
}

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

    /// Due when ioredis has made a connection for its calls.
    pub(crate) fn join_cohort(&mut self, client: Source, now: Time) -> Cohort {
        // A client that has moved is connected to only one of them.
        match self.spares(client, true, false, now).iter().filter(|it| **it != self.myself).count() {
            0 => Cohort::default(),
            count => self.cohorts.add(client, count as i64, now),
        }
    }
}
