//! Keeps the [table of clients](ebb_protocol::clients), which places each address at a gateway by load.
//!
//! A gateway's host pays for all its clients' packets. So a new address gets the least loaded gateway among the hosts
//! that the usual shrink keeps and that aren't short of processors, while its first connection waits. After that it changes its gateway only in two ways:
//!
//! - Its gateway is away or gone, and its standby takes over. Gateways do that by themselves.
//! - It is handed on, in two steps. The first names its next gateway and its former one. The second follows once those
//!   have the first, and starts the hand-over.
//!
//! No answer rests on the table. Gateways keep a client's order through any change of its gateway.

mod coping;
mod evacuation;
mod loads;
mod relief;
mod tally;
mod unreached;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::clients::{Clients, MOST_ADDRESSES, Place};
use ebb_protocol::format::Feature;
use ebb_protocol::{MemberId, Time};

use self::evacuation::Evacuations;
pub(crate) use self::loads::GatewayLoads;
use self::relief::{Moves, relieve, use_growth};
use self::tally::{Among, CONNECTED, Served, Tally};
use self::unreached::Unreached;
use crate::command::Step;
use crate::facts::View;
use crate::proposer::Proposer;

/// Every member is sent each change. They are this far apart for each member, so that costs the same at any size.
const GAP_PER_MEMBER: Duration = Duration::from_micros(200);
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A new leader waits no longer for the last gateway's word, without which it could move a client that is being served.
const TO_HEAR_ALL: Duration = Duration::from_secs(3);
/// After this long an address has given up waiting for its entry, and gone by its hash.
const ASKED_FOR: Duration = Duration::from_millis(300);
/// For this long, a new address is taken to be as busy as the others.
const NEW_FOR: Duration = Duration::from_secs(10);
/// An entry may be dropped once it has had no connection for this long.
const UNUSED_FOR: Duration = Duration::from_mins(10);
/// A gateway with fewer requests a second than this is relieved only on request.
const BUSY: u64 = 1000;
/// A gateway with more is also relieved by hosts that the usual shrink would take.
const SWAMPED: u64 = 20_000;
const OVERLOADED_FOR: Duration = Duration::from_secs(15);
/// The time for a hand-over to end, and for the rates to follow it.
const TO_SETTLE: Duration = Duration::from_secs(20);
const BETWEEN_MOVES_OF_AN_ADDRESS: Duration = Duration::from_mins(10);
/// A move's second step waits no longer for a gateway, which may be dead.
const TO_CONFIRM: Duration = Duration::from_secs(30);

type Changes = BTreeMap<Clients, Option<Place>>;

#[derive(Default)]
pub(crate) struct ClientPlacement {
    /// The addresses that wait for an entry, each with when it last asked.
    unplaced: BTreeMap<IpAddr, Time>,
    is_in_flight: bool,
    next_change: Time,
    next_review: Time,
    /// When this leader stops waiting for gateways' reports.
    hears_until: Option<Time>,
    placed_at: BTreeMap<Clients, Time>,
    moved_at: BTreeMap<Clients, Time>,
    used_at: BTreeMap<Clients, Time>,
    is_moving: bool,
    /// The version of the table that has the first step of the moves under way, and when it was first seen.
    moving: Option<(u64, Time)>,
    settled_at: Time,
    /// Since when each gateway has been overloaded, by the host's number.
    overloaded_since: BTreeMap<usize, Time>,
    is_to_rebalance: bool,
    unreached: Unreached,
    evacuations: Evacuations,
}

impl ClientPlacement {
    pub fn note_unplaced(&mut self, clients: Vec<Clients>, now: Time) {
        let addresses = clients
            .into_iter()
            .filter_map(|it| if let Clients::At(address) = it { Some(address) } else { None });
        self.unplaced.extend(addresses.map(|address| (address, now)));
    }

    /// Every gateway reports the same request.
    pub fn note_rebalance(&mut self, now: Time) {
        self.is_to_rebalance = true;
        self.next_review = if now >= self.settled_at { now } else { self.next_review };
    }

    /// Notes a gateway's report, which may be the last that a move was waiting for, or call for one.
    pub fn note_usage(&mut self, host: usize, gateways: &GatewayLoads, now: Time) {
        gateways.of(host).inspect(|usage| self.unreached.note_usage(host, usage));
        if self.is_moving || gateways.is_behind(host) {
            self.next_review = now;
        }
    }

    pub fn note_applied(&mut self) {
        self.is_in_flight = false;
    }

    /// Sweeps are often enough for the regular reviews.
    pub fn deadline(&self, now: Time) -> Option<Time> {
        let is_wanted =
            !self.unplaced.is_empty() || self.next_review <= now && (self.is_moving || self.is_to_rebalance);
        (is_wanted && now < self.next_change).then_some(self.next_change)
    }

    pub fn review(&mut self, view: View, proposer: &mut Proposer) {
        let (now, is_due) = (view.now, view.now >= self.next_review);
        self.unplaced.retain(|address, at| {
            let Some((clients, place)) = view.map.clients.entry_for(*address) else { return true };
            if let Some(presence) = place.gateway.and_then(|it| view.roster.get(it)) {
                self.unreached.note_ask(clients, presence.host, *at);
            }
            false
        });
        if !is_due && self.unplaced.is_empty() || self.is_in_flight || now < self.next_change {
            return;
        }
        self.next_change = now + GAP_PER_MEMBER * view.roster.members.len() as u32;
        self.unplaced.retain(|_, at| now < *at + ASKED_FOR);
        if is_due && view.map.clients.is_open() {
            self.next_review = now + REVIEW_EVERY;
        }
        if !view.settings.features.has(Feature::ClientTable) || !self.has_heard_the_gateways(view) {
            return;
        }
        self.placed_at.retain(|_, at| now < *at + NEW_FOR);
        let mut tally = Tally::take(view, |clients| self.placed_at.contains_key(&clients));
        self.evacuations.count_arrivals(&mut tally, now);
        let (mut changes, mut is_spread) = (Changes::new(), !view.map.clients.is_open());
        self.add_entries(view, &mut tally, &mut changes);
        if is_due {
            self.drop_unused(view, &mut changes);
            follow_members(view, &mut tally, &mut changes);
            replace_slow_standbys(view, &mut tally, &mut changes);
            self.finish_moves(view, &mut changes);
            if !self.is_moving {
                self.evacuate(view, &mut tally, &mut changes);
            }
            if now >= self.settled_at && !self.is_moving {
                let is_asked = std::mem::take(&mut self.is_to_rebalance);
                self.begin_moves(view, tally, is_asked, &mut changes);
                is_spread |= is_asked;
            }
        }
        let newest = Some(view.map.last_member()).filter(|it| is_spread && *it != view.map.newest_gateway);
        if !changes.is_empty() || newest.is_some() {
            self.is_in_flight = true;
            proposer.push(Step::PlaceClients { places: changes.into_iter().collect(), newest });
        }
    }

    /// The table opens only once every gateway is known to follow it, and has named the addresses that it serves.
    fn has_heard_the_gateways(&mut self, view: View) -> bool {
        if view.roster.registration_deadline().is_some() && self.hears_until.is_none() {
            return false;
        }
        let (until, is_open) =
            (self.hears_until.get_or_insert(view.now + TO_HEAR_ALL), view.map.clients.is_open());
        let has_a_gateway = view.gateways.all().next().is_some() && !view.map.shards.is_empty();
        if is_open && view.now >= *until || has_a_gateway && view.gateways.are_complete(view.roster) {
            *until = view.now;
            return true;
        }
        false
    }

    /// An address that is being served stays where it is, even if it has also asked for an entry.
    fn add_entries(&mut self, view: View, tally: &mut Tally, changes: &mut Changes) {
        let table = &view.map.clients;
        let mut room = MOST_ADDRESSES.saturating_sub(table.places.range(..Clients::Group(0)).count());
        let mut new_entry = |address, changes: &Changes| {
            let (own, group) = (Clients::at(address), Clients::group_of(address));
            let has_one =
                table.entry_for(address).is_some() || [own, group].iter().any(|it| changes.contains_key(it));
            (!has_one).then(|| room.checked_sub(1).inspect(|left| room = *left).map_or(group, |_| own))
        };
        let is_unlisted = |it: &Served| !table.places.contains_key(&it.clients);
        let served = tally.served.values().flatten().any(is_unlisted).then(|| tally.serving_hosts());
        for (served, host) in served.unwrap_or_default() {
            let Clients::At(address) = served else { continue };
            let Some(clients) = new_entry(address, changes) else { continue };
            let gateway = tally.on(host).filter(|_| clients == served);
            let place = gateway.map(|it| Place {
                gateway: Some(it.member),
                standby: tally.add_standby(clients, tally.typical, it),
                former: None,
            });
            changes.insert(clients, Some(place.unwrap_or_default()));
        }
        for address in std::mem::take(&mut self.unplaced).into_keys() {
            let Some(clients) = new_entry(address, changes) else { continue };
            let gateway = tally.best_for(clients);
            let served = Served { clients, weight: tally.typical };
            changes.insert(clients, Some(gateway.map(|it| tally.place(served, it)).unwrap_or_default()));
            self.placed_at.insert(clients, view.now);
        }
    }

    /// An idle client may still have its map, so entries are kept for as long as there is plenty of room.
    fn drop_unused(&mut self, view: View, changes: &mut Changes) {
        let (places, now) = (&view.map.clients.places, view.now);
        let connected = view.gateways.all().flat_map(|(_, usage)| &usage.clients);
        self.used_at.extend(connected.map(|(clients, _)| (*clients, now)));
        self.used_at.retain(|clients, _| places.contains_key(clients));
        for clients in places.keys() {
            let is_unused = now >= *self.used_at.entry(*clients).or_insert(now) + UNUSED_FOR;
            if is_unused && places.len() > MOST_ADDRESSES / 2 {
                changes.insert(*clients, None);
            }
        }
    }

    /// Takes the second step of the moves under way.
    fn finish_moves(&mut self, view: View, changes: &mut Changes) {
        let table = &view.map.clients;
        let moving = Vec::from_iter(table.places.iter().filter(|(_, place)| place.former.is_some()));
        self.is_moving = !moving.is_empty();
        if !self.is_moving {
            self.moving = None;
            return;
        }
        let (version, since) = *self.moving.get_or_insert((table.version, view.now));
        let has_it = |member| {
            let usage = view.roster.get(member).and_then(|it| view.gateways.of(it.host));
            usage.is_some_and(|it| it.table_version >= version)
        };
        let mut concerned = moving.iter().flat_map(|(_, it)| [it.gateway, it.standby, it.former]).flatten();
        // All go together, since a gateway hands over every address that belongs elsewhere.
        if concerned.all(has_it) || view.now >= since + TO_CONFIRM {
            for (clients, place) in moving {
                changes.entry(*clients).or_insert(Some(*place)).iter_mut().for_each(|it| it.former = None);
            }
        }
        self.settled_at = view.now + TO_SETTLE;
        self.overloaded_since.clear();
    }

    /// Waits neither for earlier moves to settle, nor for members that are away: clients suffer meanwhile.
    fn evacuate(&mut self, view: View, tally: &mut Tally, changes: &mut Changes) {
        let may_move = |it| view.map.clients.places.contains_key(&it) && !changes.contains_key(&it);
        let moves = self.evacuations.moves(view, tally, may_move);
        self.note_moves(view, moves, "their gateway's host is short of processors", changes);
    }

    fn begin_moves(&mut self, view: View, mut tally: Tally, is_asked: bool, changes: &mut Changes) {
        let (now, table) = (view.now, &view.map.clients);
        self.moved_at.retain(|_, at| now < *at + BETWEEN_MOVES_OF_AN_ADDRESS);
        let earlier = std::mem::take(&mut self.overloaded_since);
        // While members are away, some clients are only at their standbys, and no load is as it will be.
        let is_calm = view.map.active_members().all(|it| view.roster.is_up(it) || view.map.members[&it].lost);
        let unreached = self.unreached.moves(view, &mut tally);
        self.note_moves(view, unreached, "they never connect to their gateway", changes);
        if is_asked {
            tally.send_strays_home(view);
        } else if !is_calm {
            return;
        }
        let may_move = |clients| {
            table.places.contains_key(&clients)
                && !changes.contains_key(&clients)
                && (is_asked || !self.moved_at.contains_key(&clients))
        };
        let (mut gateways, mut moves) = (tally.gateways.clone(), Vec::new());
        gateways.sort_by_key(|it| std::cmp::Reverse(tally.load(it.host)));
        for gateway in gateways {
            let rate: u64 = tally.served[&gateway.host].iter().map(|it| it.weight - CONNECTED).sum();
            let tries = [
                (Among::StayersOrAfter(view.map.newest_gateway), is_asked),
                (Among::Stayers, rate >= BUSY),
                (Among::All, rate >= SWAMPED),
            ];
            let mut tries = tries.into_iter().filter(|(_, applies)| *applies);
            let Some((after, more)) = tries.find_map(|(among, _)| relieve(&tally, gateway, among, may_move))
            else {
                continue;
            };
            let since = earlier.get(&gateway.host).copied().unwrap_or(now);
            self.overloaded_since.insert(gateway.host, since);
            if is_asked || now >= since + OVERLOADED_FOR {
                tally = after;
                moves.extend(more);
            }
        }
        if is_asked {
            let is_unmoved = |clients| may_move(clients) && moves.iter().all(|(moved, _)| *moved != clients);
            moves.extend(use_growth(&mut tally, view.map.newest_gateway, is_unmoved));
        }
        let why = if is_asked { "a rebalance was asked for" } else { "their gateway has too many requests" };
        self.note_moves(view, moves, why, changes);
    }

    fn note_moves(&mut self, view: View, moves: Moves, why: &str, changes: &mut Changes) {
        for (clients, place) in moves {
            let strain = place.former.and_then(|it| view.gateways.of(view.roster.get(it)?.host)?.strain);
            let strain = strain.map(|it| format!(" ({it})")).unwrap_or_default();
            tracing::info!(?clients, ?place, "handing clients on, since {why}{strain}");
            self.is_moving = true;
            self.moved_at.insert(clients, view.now);
            changes.insert(clients, Some(place));
        }
    }
}

/// Takes members that are on their way out of the entries, in such a way that no client's gateway changes.
fn follow_members(view: View, tally: &mut Tally, changes: &mut Changes) {
    let is_active = |member| view.map.standing(member) == Some(Standing::Active);
    // A shrink can be cancelled until then, and the clients belong at that gateway again.
    let is_gone = |member| !is_active(member) && view.map.standing(member) != Some(Standing::Excluded);
    let on_host_of = |tally: &Tally, member| tally.on(view.roster.get(member)?.host);
    let mut served_at = None;
    for (&clients, &place) in &view.map.clients.places {
        let Some(member) = place.gateway.filter(|_| !changes.contains_key(&clients)) else { continue };
        let standby = place.standby.filter(|it| is_active(*it) && !view.map.members[it].lost);
        if is_active(member) && standby.is_some() {
            continue;
        }
        let gateway = on_host_of(tally, member).or_else(|| {
            is_gone(member).then_some(())?;
            let served_at = served_at.get_or_insert_with(|| tally.serving_hosts());
            let at_the_standby = place.standby.and_then(|it| on_host_of(tally, it));
            at_the_standby.or_else(|| tally.on(*served_at.get(&clients)?)).or_else(|| tally.best_for(clients))
        });
        let Some(gateway) = gateway else { continue };
        let standby = standby.filter(|it| view.roster.members[it].host != gateway.host);
        let standby = standby.or_else(|| tally.add_standby(clients, tally.typical, gateway));
        let next = Place { gateway: Some(gateway.member), standby, ..place };
        changes.extend((next != place).then_some((clients, Some(next))));
    }
}

/// Gateways send clients to their standby by themselves, as in a shrink, so a slow one is replaced beforehand. That would
/// move any clients that are there already.
fn replace_slow_standbys(view: View, tally: &mut Tally, changes: &mut Changes) {
    let on_host_of = |tally: &Tally, member: Option<MemberId>| tally.on(view.roster.get(member?)?.host);
    for (&clients, &place) in &view.map.clients.places {
        let Some(old) = on_host_of(tally, place.standby).filter(|it| it.is_slow) else { continue };
        let Some(gateway) = on_host_of(tally, place.gateway) else { continue };
        let is_there = tally.served[&old.host].iter().any(|it| it.clients == clients);
        if !is_there && place.former.is_none() && !changes.contains_key(&clients) {
            let new = tally.add_standby(clients, tally.typical, gateway);
            if on_host_of(tally, new).is_some_and(|it| !it.is_slow) {
                changes.insert(clients, Some(Place { standby: new, ..place }));
            }
        }
    }
}

impl View<'_> {
    /// The requests a second that the gateway of the member's host takes for this cluster.
    pub fn gateway_rate(self, member: MemberId) -> u64 {
        self.roster.get(member).and_then(|it| self.gateways.of(it.host)).map_or(0, |it| it.rate())
    }
}
