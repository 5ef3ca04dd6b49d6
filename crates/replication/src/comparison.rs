//! A primary's part in a comparison: it logs a marker, and collects each replica's digest of its rows there.
//!
//! It may be asked to compare only a pair. If those differ, it compares all, to find which is right. If the third only stands
//! in, it reports both, and the coordinators bring a former replica back.

use std::collections::BTreeMap;

use ebb_protocol::comparison::{Digest, Marker};
use ebb_protocol::control::ShardNews;
use ebb_protocol::map::Replica;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, Time};

use crate::local::{Local, Term};
use crate::message::Ask;
use crate::timing;

pub(crate) struct Comparison {
    round: i64,
    pair: Option<[MemberId; 2]>,
    marker: Marker,
    digests: BTreeMap<MemberId, Digest>,
    started: Time,
    asked: Time,
}

impl Comparison {
    /// Must come before the marker is sent, so that no follower commits it unawares.
    pub fn begin<S: Store, R>(
        local: &mut Local<S, R>,
        (term, replicas): (Term, &[Replica]),
        (round, pair): (i64, Option<[MemberId; 2]>),
        marker: Marker,
    ) -> Self {
        let members = pair.map_or_else(|| replicas.iter().map(|it| it.member).collect(), Vec::from);
        let digests = members.into_iter().map(|member| (member, Digest::Pending)).collect();
        let mut comparison = Self { round, pair, marker, digests, started: local.now, asked: local.now };
        comparison.ask(local, term);
        comparison
    }

    /// Whether an order need begin no other.
    pub fn serves(&self, round: i64, pair: Option<[MemberId; 2]>) -> bool {
        match (self.pair, pair) {
            (None, None) => self.round == round,
            (None, Some(_)) => true,
            (Some(_), _) => self.pair == pair,
        }
    }

    /// Returns the round and the pair of a finished comparison, if it compared a pair that differs.
    pub fn differing_pair(&self) -> Option<(i64, [MemberId; 2])> {
        let digests = Vec::from_iter(self.digests.values());
        let differ = matches!(digests[..], [Digest::Done(one), Digest::Done(other)] if one != other);
        self.pair.filter(|_| differ).map(|pair| (self.round, pair))
    }

    fn ask<S: Store, R>(&mut self, local: &mut Local<S, R>, term: Term) {
        self.asked = local.now;
        for (&member, digest) in self.digests.iter_mut().filter(|(_, digest)| **digest == Digest::Pending) {
            if member == local.me {
                *digest = local.store.digest(term.shard, self.marker);
            } else {
                local.ask(member, term, Ask::Digest(self.marker));
            }
        }
    }

    pub fn hear(&mut self, member: MemberId, marker: Marker, digest: Digest) {
        if let Some(known @ Digest::Pending) = self.digests.get_mut(&member).filter(|_| marker == self.marker)
        {
            *known = digest;
        }
    }

    /// Returns whether it is over. If a replica has missed the marker, the coordinators' next order begins another.
    pub fn tick<S: Store, R>(&mut self, local: &mut Local<S, R>, term: Term) -> bool {
        if local.since(self.asked) >= (local.since(self.started) / 4).min(timing::SLOWEST_RESEND) {
            self.ask(local, term);
        }
        let count = |wanted: Digest| self.digests.values().filter(|digest| **digest == wanted).count();
        if count(Digest::Pending) + count(Digest::Missed) > 0 {
            return count(Digest::Missed) > 0;
        }
        let odd = self.digests.iter().filter(|(_, digest)| count(**digest) == 1).map(|(member, _)| *member);
        match self.pair {
            None => local.report(term, ShardNews::Compared { round: self.round, odd: odd.collect() }),
            Some(pair) if odd.count() == 0 => local.report(term, ShardNews::PairAgrees(pair)),
            Some(_) => {}
        }
        true
    }
}
