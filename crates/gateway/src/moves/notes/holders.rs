//! Which gateways hold a caller's notes, and how many of them must answer.
//!
//! Silence says nothing of a watch. So a note counts as spread only once most of its holders have it, and an inquiry counts
//! only if it has reached one of any such majority. When the holders change, those that are left pass their notes on. If
//! none is left, the new ones know nothing, so an inquiry must also reach one holder of each recent ranking. That is
//! needless once most of those have said that they have passed their notes on. They do so if they leave in good order, or
//! outlive another.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::Time;

use crate::moves::office::{ALL_GUESTS, token_at};
use crate::ranking::{Ranking, Source};

/// For the clients of gateways that were lost together to come back. Any longer, and a dead host would go on costing errors.
const REPLACED_COUNT_FOR: Duration = Duration::from_secs(60);

/// So many of these gateways.
pub(super) struct Quorum {
    pub among: BTreeSet<SocketAddr>,
    size: usize,
}

struct Replaced {
    ranking: Ranking,
    at: Time,
    /// The gateways that have passed their notes on since then.
    passed_on: BTreeSet<SocketAddr>,
    /// Those that have refused a connection since then. A later process there never had this ranking.
    dead: BTreeSet<SocketAddr>,
}

pub(super) struct Rankings {
    me: SocketAddr,
    current: Ranking,
    replaced: Vec<Replaced>,
    /// The gateways that the table of clients may name.
    pub others: BTreeSet<SocketAddr>,
    /// Those that it named when the ranking last changed.
    pub placed: BTreeSet<SocketAddr>,
    /// The cluster has tokens for local gateways.
    pub has_guests: bool,
    /// Until then, an empty ranking doesn't show that there are no holders.
    pub has_had_a_map: bool,
    /// It is a local gateway, and its members carry no letters.
    pub is_alone: bool,
}

/// The gateway and the standby of the client's hash, and one in a third zone if there is any. The table of clients has no
/// say, so a client's holders stay as they are when it is handed on.
pub(super) fn holders(ranking: &Ranking, client: Source) -> BTreeSet<SocketAddr> {
    let choice = ranking.choose(client);
    let mut holders = BTreeSet::from_iter([choice.gateway, choice.standby].into_iter().flatten());
    let (taken, rest): (Vec<_>, Vec<_>) =
        ranking.candidates.iter().copied().partition(|it| holders.contains(&it.gateway));
    let elsewhere =
        rest.iter().copied().filter(|it| taken.iter().all(|other| other.zone != it.zone)).collect();
    let first_of = |candidates| Ranking { candidates, endpoint: None }.choose(client).gateway;
    holders.extend(first_of(elsewhere).or_else(|| first_of(rest)));
    holders
}

impl Quorum {
    pub fn is_met(&self, has_answered: impl Fn(&SocketAddr) -> bool) -> bool {
        self.among.iter().filter(|it| has_answered(it)).count() >= self.size
    }
}

impl Rankings {
    pub fn new(me: SocketAddr) -> Self {
        let (current, replaced, others, placed) = Default::default();
        Self {
            me,
            current,
            replaced,
            others,
            placed,
            has_guests: false,
            has_had_a_map: false,
            is_alone: false,
        }
    }

    pub fn follow(&mut self, ranking: &Ranking, now: Time) {
        self.replaced.retain(|old| now < old.at + REPLACED_COUNT_FOR && old.ranking != *ranking);
        if *ranking != self.current {
            self.has_had_a_map |= !ranking.candidates.is_empty();
            let ranking = std::mem::replace(&mut self.current, ranking.clone());
            self.replaced.push(Replaced {
                ranking,
                at: now,
                passed_on: BTreeSet::new(),
                dead: BTreeSet::new(),
            });
        }
    }

    pub fn is_local(&self) -> bool {
        token_at(self.me).is_some()
    }

    /// All machines have the same loopback address, so a local gateway's clients' addresses mean nothing elsewhere.
    pub fn is_private(&self, client: Source) -> bool {
        self.is_local() && !client.is_unspecified()
    }

    pub fn has_left(&self) -> bool {
        !has(&self.current, self.me)
    }

    /// When a gateway lately dropped out of a ranking that had this one, if any is left.
    pub fn passes_on_since(&self) -> Option<Time> {
        let has_lost_one = |old: &Ranking| old.candidates.iter().any(|it| !has(&self.current, it.gateway));
        let old = self.replaced.iter().rfind(|old| has(&old.ranking, self.me) && has_lost_one(&old.ranking));
        old.filter(|_| !self.current.candidates.is_empty()).map(|old| old.at)
    }

    /// Who is told that this gateway has passed its notes on. Up to fifteen stay, so those spare the ones with no clients.
    pub fn audience(&self) -> BTreeSet<SocketAddr> {
        let former = self
            .replaced
            .iter()
            .flat_map(|old| old.ranking.candidates.iter().filter(|it| !old.dead.contains(&it.gateway)));
        let ranked = former.chain(&self.current.candidates).map(|it| it.gateway);
        let others = if self.has_left() { &self.others } else { &self.placed };
        let unranked = others.iter().copied().chain(self.current.endpoint);
        ranked
            .chain(unranked)
            .chain(self.has_guests.then_some(ALL_GUESTS))
            .filter(|it| *it != self.me)
            .collect()
    }

    pub fn note_death(&mut self, gateway: SocketAddr) {
        self.replaced.iter_mut().for_each(|old| _ = old.dead.insert(gateway));
    }

    /// Tells the present ranking from others.
    pub fn digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&self.current.candidates).expect("memory takes any"))
    }

    /// One that stays may be speaking of an earlier change.
    pub fn note_passed_on(&mut self, gateway: SocketAddr, digest: u64) {
        if !has(&self.current, gateway) || digest == self.digest() {
            self.replaced.iter_mut().for_each(|old| _ = old.passed_on.insert(gateway));
        }
    }

    /// With no holders in its map, a gateway is its own. A local one may be newer than their silence, so it waits for them.
    pub fn holders_of(&self, client: Source) -> BTreeSet<SocketAddr> {
        let needs_no_holders = if self.is_local() { self.is_alone } else { self.has_had_a_map };
        let is_its_own = self.is_private(client) || self.current.candidates.is_empty() && needs_no_holders;
        if is_its_own { [self.me].into() } else { holders(&self.current, client) }
    }

    /// Those that must have a note.
    pub fn to_keep(&self, client: Source) -> Quorum {
        let among = self.holders_of(client);
        Quorum { size: among.len() / 2 + 1, among }
    }

    /// Those that an inquiry about the client must meet.
    pub fn to_ask(&self, client: Source) -> impl Iterator<Item = Quorum> {
        let current = self.holders_of(client);
        let former = self.replaced.iter().filter(move |_| !self.is_private(client)).filter_map(move |old| {
            let among = holders(&old.ranking, client);
            let is_passed_on = among.intersection(&old.passed_on).count() >= among.len().div_ceil(2);
            (!is_passed_on).then_some(Quorum { size: 1, among })
        });
        former.chain([Quorum { size: current.len().div_ceil(2).max(1), among: current }])
    }
}

fn has(ranking: &Ranking, gateway: SocketAddr) -> bool {
    ranking.candidates.iter().any(|it| it.gateway == gateway)
}
