//! Which gateways hold a caller's notes, and how many of them must answer.
//!
//! Silence says nothing of a watch. So a note counts as spread only once most of its holders have it, and an inquiry counts
//! only if it has reached one of any such majority. When the holders change, those that are left pass their notes on. If
//! none is left, the new ones know nothing, so an inquiry must also reach one holder of each recent ranking. That is
//! needless once most of those have said that they have passed their notes on, as they do if they leave in good order.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::Time;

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
}

#[derive(Default)]
pub(super) struct Rankings {
    current: Ranking,
    replaced: Vec<Replaced>,
    /// The gateways that the table of clients may name.
    pub others: BTreeSet<SocketAddr>,
    /// Until then, an empty ranking doesn't show that there are no holders.
    pub has_had_a_map: bool,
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
    pub fn follow(&mut self, ranking: &Ranking, now: Time) {
        self.replaced.retain(|old| now < old.at + REPLACED_COUNT_FOR && old.ranking != *ranking);
        if *ranking != self.current {
            self.has_had_a_map |= !ranking.candidates.is_empty();
            let ranking = std::mem::replace(&mut self.current, ranking.clone());
            self.replaced.push(Replaced { ranking, at: now, passed_on: BTreeSet::new() });
        }
    }

    /// When a gateway last dropped out of the ranking, if that was lately and others have taken its place.
    pub fn left_at(&self, gateway: SocketAddr) -> Option<Time> {
        let has = |ranking: &Ranking| ranking.candidates.iter().any(|it| it.gateway == gateway);
        let has_left = !has(&self.current) && !self.current.candidates.is_empty();
        self.replaced.iter().rfind(|old| has_left && has(&old.ranking)).map(|old| old.at)
    }

    /// Where clients are likely to be.
    pub fn gateways(&self) -> BTreeSet<SocketAddr> {
        let all = self.replaced.iter().map(|old| &old.ranking).chain([&self.current]);
        let ranked = all.flat_map(|it| &it.candidates).map(|it| it.gateway);
        ranked.chain(self.current.endpoint).chain(self.others.iter().copied()).collect()
    }

    pub fn note_passed_on(&mut self, gateway: SocketAddr) {
        self.replaced.iter_mut().for_each(|old| _ = old.passed_on.insert(gateway));
    }

    /// Those that must have a note. With no holders in its map, a gateway is its own.
    pub fn to_keep(&self, client: Source, me: SocketAddr) -> Quorum {
        let mut among = holders(&self.current, client);
        among.extend((among.is_empty() && self.has_had_a_map).then_some(me));
        Quorum { size: among.len() / 2 + 1, among }
    }

    /// Those that an inquiry about the client must meet.
    pub fn to_ask(&self, client: Source) -> impl Iterator<Item = Quorum> {
        let current = holders(&self.current, client);
        let size = if self.has_had_a_map { current.len().div_ceil(2) } else { 1 };
        let former = self.replaced.iter().filter_map(move |old| {
            let among = holders(&old.ranking, client);
            let is_passed_on = among.intersection(&old.passed_on).count() >= among.len().div_ceil(2);
            (!is_passed_on).then_some(Quorum { size: 1, among })
        });
        former.chain([Quorum { among: current, size }])
    }
}
