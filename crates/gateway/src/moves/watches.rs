//! How a gateway learns that a client may have left a watch at another.
//!
//! A watch belongs to its connection. A library that has one connection to each node changes it without telling its caller,
//! and the next gateway would run the transaction with no watch. So a gateway reports the watches of the clients that belong
//! elsewhere, and the others refuse the first transaction on such a slot of each connection that may be that client's.
//! The same goes for a connection that the gateway or the network has cut, since such a library replaces that unnoticed too.
//!
//! A report holds until it is withdrawn, so a lost withdrawal costs only a needless refusal.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;
use serde::{Deserialize, Serialize};

use super::letter::Caller;
use super::predecessors::INTRODUCE_EVERY;
use super::retries::Suspect;
use crate::ranking::Source;

pub const REMEMBERED_FOR: Duration = Duration::from_secs(24 * 3600);
const SOON: Duration = Duration::from_millis(50);
const MOST_REMEMBERED: usize = 100_000;
/// How often news is repeated. A closed connection's watch is kept for as long, since its client may have had a later map.
const ROUNDS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WatchId {
    pub caller: Caller,
    slot: u16,
    gateway: SocketAddr,
    number: u64,
    /// Its client has no map, and may connect anywhere.
    pub is_proxied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchReport {
    pub id: WatchId,
    /// Since its gateway last had it.
    age: Duration,
    has_ended: bool,
}

/// A connection keeps one for each slot that it watches. One that is dropped before [`Watches::end`] was left behind.
pub struct OpenWatch {
    id: WatchId,
    _count: Arc<()>,
}

/// What a connection's last transaction has ruled out.
#[derive(Default)]
pub struct Cleared {
    /// The reports up to this number.
    up_to: u64,
    /// All, while the ranking has this number, since its client belongs here and so goes nowhere.
    while_ranking: Option<u64>,
}

struct Own {
    connection: Weak<()>,
    is_reported: bool,
    is_cut: bool,
    rounds_left: u8,
}

#[derive(Default)]
struct Heard {
    /// When its gateway last had it, as far as that has said so itself.
    alive_at: Time,
    number: u64,
    until: Time,
    has_ended: bool,
    rounds_left: u8,
}

pub struct Watches {
    myself: SocketAddr,
    last_number: u64,
    ranking_number: u64,
    own: BTreeMap<WatchId, Own>,
    heard: BTreeMap<Source, BTreeMap<WatchId, Heard>>,
    pub(super) due: Option<Time>,
}

impl Watches {
    pub(super) fn new(myself: SocketAddr, first_number: u64) -> Self {
        let (own, heard) = Default::default();
        Self { myself, last_number: first_number, ranking_number: 0, own, heard, due: None }
    }

    fn next_id(&mut self, caller: Caller, slot: u16, is_proxied: bool) -> WatchId {
        self.last_number += 1;
        WatchId { caller, slot, gateway: self.myself, number: self.last_number, is_proxied }
    }

    pub fn begin(&mut self, caller: Caller, slot: u16, is_proxied: bool, now: Time) -> OpenWatch {
        let id = self.next_id(caller, slot, is_proxied);
        let count = Arc::new(());
        self.own.insert(
            id,
            Own {
                connection: Arc::downgrade(&count),
                is_reported: false,
                is_cut: false,
                rounds_left: ROUNDS,
            },
        );
        self.due.get_or_insert(now + INTRODUCE_EVERY);
        OpenWatch { id, _count: count }
    }

    /// Its gateway is being sealed, and may be off before the next round.
    pub fn hurry(&mut self, now: Time) {
        self.due = self.due.min(Some(now + SOON));
    }

    /// Its client has ended it.
    pub fn end(&mut self, OpenWatch { id, .. }: OpenWatch, now: Time) {
        if self.own.remove(&id).is_some_and(|own| own.is_reported) {
            self.hear(WatchReport { id, age: Duration::ZERO, has_ended: true }, now).rounds_left = ROUNDS;
            self.due = Some(now);
        }
    }

    /// Its connection has ended, and not by its client's choice.
    pub fn cut(&mut self, OpenWatch { id, .. }: OpenWatch, now: Time) {
        self.own.entry(id).and_modify(|own| own.is_cut = true);
        self.hear(WatchReport { id, age: Duration::ZERO, has_ended: false }, now);
        self.due = Some(now);
    }

    pub fn receive(&mut self, reports: Vec<WatchReport>, now: Time) {
        reports.into_iter().for_each(|report| _ = self.hear(report, now));
        self.due.get_or_insert(now + INTRODUCE_EVERY);
    }

    fn hear(&mut self, WatchReport { id, age, has_ended }: WatchReport, now: Time) -> &mut Heard {
        self.last_number += 1;
        let new = Heard { number: self.last_number, alive_at: now, until: now, ..Heard::default() };
        let heard = self.heard.entry(id.caller.source).or_default().entry(id).or_insert(new);
        // Its connection may still be open, so nobody has started again.
        if age.is_zero() {
            heard.alive_at = now;
        }
        if has_ended && !std::mem::replace(&mut heard.has_ended, true) {
            // A report that the withdrawal has overtaken must not bring it back.
            heard.until = now + INTRODUCE_EVERY * ROUNDS.into();
        } else if !heard.has_ended {
            heard.until = heard.until.max(now + REMEMBERED_FOR.saturating_sub(age));
        }
        heard
    }

    pub(super) fn sources(&self) -> impl Iterator<Item = Source> {
        self.own.keys().map(|id| id.caller.source).chain(self.heard.keys().copied())
    }

    /// Clients may now go to gateways that have heard nothing.
    pub(super) fn note_change(&mut self, now: Time) {
        self.ranking_number += 1;
        self.heard.values_mut().flat_map(BTreeMap::values_mut).for_each(|heard| heard.rounds_left = ROUNDS);
        self.due = (!(self.own.is_empty() && self.heard.is_empty())).then_some(now);
    }

    /// Due at each transaction. Returns the watches of the slot that its client may have had on another connection.
    pub(super) fn suspects(
        &mut self,
        (caller, slot): (Caller, Option<u16>),
        cleared: &mut Cleared,
        belongs_here: impl FnOnce() -> bool,
        now: Time,
    ) -> Vec<Suspect> {
        let up_to = std::mem::replace(&mut cleared.up_to, self.last_number);
        if cleared.while_ranking == Some(self.ranking_number) {
            return Vec::new();
        }
        cleared.while_ranking = belongs_here().then_some(self.ranking_number);
        self.left_by(caller, now)
            .filter(|(id, heard)| heard.number > up_to && slot.is_none_or(|it| it == id.slot))
            .map(|(_, heard)| Suspect {
                id: (heard.number, heard.alive_at),
                watches: 1,
                is_of_its_address: true,
                may_have_run: false,
                may_be_finished: false,
            })
            .collect()
    }

    fn left_by(&self, caller: Caller, now: Time) -> impl Iterator<Item = (&WatchId, &Heard)> {
        let is_open_here =
            |id: &WatchId| self.own.get(id).is_some_and(|own| own.connection.strong_count() > 0);
        self.heard.get(&caller.source).into_iter().flatten().filter(move |(id, heard)| {
            id.caller == caller && !heard.has_ended && now < heard.until && !is_open_here(id)
        })
    }

    /// For a gateway that asks.
    pub(super) fn lost_by(&self, caller: Caller, now: Time) -> Vec<WatchReport> {
        self.left_by(caller, now).map(|(id, heard)| heard.report(*id, now)).collect()
    }

    /// Those that others have reported, for the process that takes this one's place.
    pub fn all_heard(&self, now: Time) -> Vec<WatchReport> {
        self.heard.values().flatten().map(|(id, heard)| heard.report(*id, now)).collect()
    }

    /// Of its own connections from that address.
    pub(super) fn report(&mut self, client: Source, is_handing_over: bool) -> Vec<WatchReport> {
        let concerned = |id: &WatchId| id.caller.source == client && (is_handing_over || !id.is_proxied);
        self.own.iter_mut().filter(|(id, _)| concerned(id)).map(|(id, own)| own.report(*id)).collect()
    }

    /// The reports that are due: its own that `may_move`, given whether each is cut, and those that it passes on.
    pub(super) fn step(
        &mut self,
        may_move: impl Fn(&WatchId, bool) -> bool,
        now: Time,
    ) -> [Vec<WatchReport>; 2] {
        let [mut own_reports, mut passed_on] = [Vec::new(), Vec::new()];
        if self.due.take_if(|due| *due <= now).is_none() {
            return [own_reports, passed_on];
        }
        self.own.retain(|id, own| {
            own_reports.extend(may_move(id, own.is_cut).then(|| own.report(*id)));
            own.rounds_left -= u8::from(own.connection.strong_count() == 0);
            own.rounds_left > 0
        });
        let mut ends = Vec::from_iter(self.heard.values().flatten().map(|(_, heard)| heard.until));
        let surplus = ends.len().checked_sub(MOST_REMEMBERED + 1);
        let forgotten = surplus.map_or(now, |last| now.max(*ends.select_nth_unstable(last).1));
        self.heard.retain(|_, of_client| {
            of_client.retain(|_, heard| heard.until > forgotten);
            for (id, heard) in of_client.iter_mut().filter(|(_, heard)| heard.rounds_left > 0) {
                heard.rounds_left -= 1;
                passed_on.push(heard.report(*id, now));
            }
            !of_client.is_empty()
        });
        self.due = (!(self.own.is_empty() && passed_on.is_empty())).then_some(now + INTRODUCE_EVERY);
        [own_reports, passed_on]
    }
}

impl Own {
    fn report(&mut self, id: WatchId) -> WatchReport {
        self.is_reported = true;
        WatchReport { id, age: Duration::ZERO, has_ended: false }
    }
}

impl Heard {
    fn report(&self, id: WatchId, now: Time) -> WatchReport {
        let age = REMEMBERED_FOR.saturating_sub(self.until.saturating_sub(now));
        WatchReport { id, age, has_ended: self.has_ended }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use ebb_protocol::MemberId;

    use super::*;
    use crate::moves::Moves;
    use crate::ranking::{Candidate, Ranking};

    const CALLER: Caller = Caller { source: IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), library: 1 };

    struct Gateways([Moves; 3], Time);

    fn address(gateway: usize) -> SocketAddr {
        ([10, 0, 0, 1], gateway as u16).into()
    }

    impl Gateways {
        fn new() -> Self {
            let mut all =
                Self([0, 1, 2].map(|it| Moves::new(address(it), true, 0, Default::default())), Time::ZERO);
            all.send_clients_to(0);
            all
        }

        fn send_clients_to(&mut self, gateway: usize) {
            let only =
                Candidate { member: MemberId(1), gateway: address(gateway), zone: None, is_leaving: false };
            let ranking = Ranking { candidates: vec![only], ..Ranking::default() };
            self.0.iter_mut().for_each(|it| it.set_ranking(ranking.clone(), Default::default(), self.1));
            for _ in 0..10 {
                for letter in Vec::from_iter(self.0.iter_mut().flat_map(|it| it.step(self.1).letters)) {
                    self.0[usize::from(letter.to.port())].receive(letter, self.1);
                }
                self.1 += Duration::from_secs(1);
            }
        }

        fn refuses(&mut self, gateway: usize, slot: u16, cleared: &mut Cleared) -> bool {
            let Moves { watches, ranking, myself, .. } = &mut self.0[gateway];
            let belongs_here = || ranking.choose(CALLER.source).gateway == Some(*myself);
            !watches.suspects((CALLER, Some(slot)), cleared, belongs_here, self.1).is_empty()
        }
    }

    #[test]
    fn a_watch_that_is_left_behind_costs_each_connection_one_transaction_on_its_slot() {
        let mut all = Gateways::new();
        drop(all.0[0].watches.begin(CALLER, 7, false, all.1));
        for gateway in [1, 2, 0] {
            all.send_clients_to(gateway);
            assert!(!all.refuses(gateway, 8, &mut Cleared::default()));
            for mut connection in <[Cleared; 2]>::default() {
                assert!(all.refuses(gateway, 7, &mut connection));
                assert!(!all.refuses(gateway, 7, &mut connection));
            }
        }
    }

    #[test]
    fn a_watch_costs_nothing_once_it_has_ended_or_if_its_client_stays() {
        let mut all = Gateways::new();
        let open = all.0[0].watches.begin(CALLER, 7, false, all.1);
        drop(all.0[0].watches.begin(CALLER, 8, false, all.1));
        all.send_clients_to(0);
        all.send_clients_to(1);
        assert!(all.refuses(1, 7, &mut Cleared::default()) && !all.refuses(0, 7, &mut Cleared::default()));
        all.0[0].watches.end(open, all.1);
        all.send_clients_to(1);
        assert!([7, 8].into_iter().all(|slot| !all.refuses(1, slot, &mut Cleared::default())));
    }

    #[test]
    fn a_watch_that_is_cut_is_left_behind_at_its_own_gateway_too() {
        let mut all = Gateways::new();
        let open = all.0[0].watches.begin(CALLER, 7, false, all.1);
        all.0[0].watches.cut(open, all.1);
        assert!(all.refuses(0, 7, &mut Cleared::default()) && !all.refuses(0, 8, &mut Cleared::default()));
        all.send_clients_to(1);
        assert!(all.refuses(1, 7, &mut Cleared::default()));
    }

    #[test]
    fn a_client_that_has_settled_is_spared_the_watches_of_its_neighbour() {
        let (mut all, mut settled) = (Gateways::new(), Cleared::default());
        all.send_clients_to(1);
        assert!(!all.refuses(1, 7, &mut settled));
        let _neighbours = all.0[0].watches.begin(CALLER, 7, false, all.1);
        all.send_clients_to(1);
        assert!(!all.refuses(1, 7, &mut settled) && all.refuses(1, 7, &mut Cleared::default()));
    }
}
