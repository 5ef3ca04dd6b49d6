//! The other gateways from which a client may have come.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::RangeBounds;
use std::time::Duration;

use ebb_protocol::Time;
use serde::{Deserialize, Serialize};

use super::former_places::FormerPlaces;
use super::letter::Tie;
use crate::ranking::{Gateways, Homes, Source};

/// No other gateway lets a client's requests pass those that it has here before this one has been silent for so long.
pub const FREEZE: Duration = Duration::from_secs(5);
pub const INTRODUCE_EVERY: Duration = Duration::from_secs(2);
/// An introduction is repeated while it holds, so one that is older is from a gateway that is done or dead.
pub const LASTS: Duration = Duration::from_secs(5);
/// A gateway that stood still just before its next introduction was due has had a [`FREEZE`] by then.
const HEEDED_FOR: Duration = FREEZE.saturating_add(INTRODUCE_EVERY);
/// For all gateways to hear of a change in the ranking, and to introduce the clients that it moves. One that stands
/// still is left out of the ranking after 2 s at the soonest, so it has had a [`FREEZE`] by then too.
const TO_SETTLE: Duration = Duration::from_secs(3);

/// One that a gateway has had, for the process that takes its place. The next is up to [`INTRODUCE_EVERY`] away.
#[derive(Serialize, Deserialize)]
pub struct Introduction {
    client: Source,
    from: SocketAddr,
    tie: Tie,
    age: Duration,
}

#[derive(Default)]
pub struct Predecessors {
    introduced: BTreeMap<Source, BTreeMap<SocketAddr, (Tie, Time)>>,
    /// Those of them that have no ioredis from the address.
    without_stopovers: BTreeSet<(Source, SocketAddr)>,
    swept_at: Time,
    /// Each with when it was replaced.
    earlier: VecDeque<(Gateways, Time)>,
    pub(super) former_places: FormerPlaces,
    alive: BTreeSet<SocketAddr>,
    /// Those that have refused a connection, with when.
    dead: BTreeMap<SocketAddr, Time>,
}

impl Predecessors {
    pub fn note_introduction(&mut self, client: Source, from: SocketAddr, tie: Tie, now: Time) {
        if now >= self.swept_at + LASTS {
            self.introduced.retain(|_, known| {
                known.retain(|_, (_, at)| now < *at + HEEDED_FOR);
                !known.is_empty()
            });
            self.without_stopovers.retain(|(client, _)| self.introduced.contains_key(client));
            self.swept_at = now;
        }
        self.introduced.entry(client).or_default().insert(from, (tie, now));
    }

    pub fn note_libraries(&mut self, client: Source, from: SocketAddr, makes_no_stopovers: bool) {
        match makes_no_stopovers {
            true => self.without_stopovers.insert((client, from)),
            false => self.without_stopovers.remove(&(client, from)),
        };
    }

    /// Whether that gateway has itself said that it has the client, lately enough for that to be heeded.
    pub fn has_introduced(&self, client: Source, at: SocketAddr, now: Time) -> bool {
        let heard = self.introduced.get(&client).and_then(|known| known.get(&at));
        heard.is_some_and(|(tie, at)| *tie != Tie::Done && now < *at + HEEDED_FOR)
    }

    pub fn may_have_ioredis(&self, client: Source, at: SocketAddr, now: Time) -> bool {
        let heard = self.introduced.get(&client).and_then(|known| known.get(&at));
        !(heard.is_some_and(|(_, at)| now < *at + LASTS) && self.without_stopovers.contains(&(client, at)))
    }

    pub fn introductions(&self, clients: impl RangeBounds<Source>, now: Time) -> Vec<Introduction> {
        let all = self.introduced.range(clients).flat_map(|(&client, known)| {
            known.iter().map(move |(&from, &(tie, at))| Introduction { client, from, tie, age: now - at })
        });
        all.filter(|it| it.age < LASTS).collect()
    }

    pub fn is_any_handing_over(&self, now: Time) -> bool {
        self.introductions(.., now).iter().any(|it| matches!(it.tie, Tie::Notifying | Tie::Redirecting))
    }

    pub fn inherit(&mut self, introductions: Vec<Introduction>, now: Time) {
        for Introduction { client, from, tie, age } in introductions {
            let heard = (tie, now.saturating_sub(age));
            let known = self.introduced.entry(client).or_default().entry(from).or_insert(heard);
            *known = std::cmp::max_by_key(*known, heard, |(_, at)| *at);
        }
    }

    pub fn note_change(&mut self, replaced: Option<Gateways>, alive: BTreeSet<SocketAddr>, now: Time) {
        self.earlier.retain(|(_, at)| now < *at + TO_SETTLE);
        self.earlier.extend(replaced.map(|ranking| (ranking, now)));
        self.dead.retain(|it, at| now < *at + TO_SETTLE && !alive.contains(it));
        self.alive = alive;
    }

    pub fn alive(&self) -> &BTreeSet<SocketAddr> {
        &self.alive
    }

    /// Its requests have died with it.
    pub fn note_death(&mut self, gateway: SocketAddr, now: Time) {
        self.alive.remove(&gateway);
        self.dead.insert(gateway, now);
        self.introduced.values_mut().for_each(|known| known.retain(|from, _| *from != gateway));
    }

    /// Those that have introduced it, and those that had it a moment ago and may not have heard of the change.
    pub fn of(&self, client: Source, homes: &Homes, now: Time) -> BTreeMap<SocketAddr, Tie> {
        // A new address has hardly been at the gateway of its hash, and its maps mustn't name a node that it never uses.
        let ranked = self.lately_ranked(client, homes, false, now).into_iter();
        let ranked = ranked.filter(|it| self.alive.contains(it)).map(|it| (it, Tie::Serving));
        let introduced = self.introduced.get(&client).into_iter().flatten();
        let current = introduced.filter(|(_, (_, at))| now < *at + LASTS);
        ranked.chain(current.map(|(from, (tie, _))| (*from, *tie))).collect()
    }

    /// Those that would still start its requests if they have only stood still, and woke now. No map should name them.
    pub fn perhaps_frozen(
        &self,
        client: Source,
        homes: &Homes,
        now: Time,
    ) -> impl Iterator<Item = SocketAddr> {
        let introduced = self.introduced.get(&client).into_iter().flatten();
        let lapsed = introduced.filter(move |(_, (tie, at))| *tie != Tie::Done && now < *at + HEEDED_FOR);
        self.lately_ranked(client, homes, true, now)
            .into_iter()
            .filter(|it| !self.dead.contains_key(it))
            .chain(lapsed.map(|(from, _)| *from))
    }

    /// News of gateways and of the table come apart, so another gateway may have any recent pair of them.
    fn lately_ranked(
        &self,
        client: Source,
        homes: &Homes,
        counts_no_entry: bool,
        now: Time,
    ) -> Vec<SocketAddr> {
        let (place, is_recent) = (homes.place(client), |at: Time| now < at + TO_SETTLE);
        let replaced = self
            .former_places
            .of(client)
            .filter(|(it, at)| is_recent(*at) && (counts_no_entry || it.is_some()));
        let replaced = Vec::from_iter(replaced.map(|(it, _)| it.unwrap_or_default()));
        // An entry comes with a map that is at least as new, so no gateway has had it beside an older ranking.
        let added = self.former_places.added_at(client).filter(|_| !counts_no_entry);
        let mut ranked = Vec::new();
        for (gateways, _) in self.earlier.iter().filter(|(_, at)| is_recent(*at) && Some(*at) >= added) {
            ranked.extend(
                replaced.iter().chain([&place]).filter_map(|it| gateways.choose(client, *it).gateway),
            );
        }
        let home = || homes.gateways.choose(client, place).gateway;
        let by_the_table = replaced.iter().map(|it| homes.gateways.choose(client, *it).gateway);
        let formers = replaced.iter().chain([&place]).map(|it| homes.gateways.of(it.former));
        ranked.extend(by_the_table.chain(formers).flatten().filter(|it| Some(*it) != home()));
        ranked
    }
}
