//! Keeps a client's requests in order when it changes its gateway, whether it is handed over or moves by itself.
//!
//! The rule is that **a request waits until the gateways from which its client may have come have ended what they had
//! from that client**. Each gateway introduces the addresses that it serves and that belong elsewhere, so in a cluster
//! whose clients are all where they belong, nothing is sent and nothing waits.
//!
//! A request that is redirected could still arrive behind later ones. It needs a [ticket](tickets), and is refused if it does.
//! Where an equal call could pass for it, a [fence](fences) refuses both.

mod applications;
mod barriers;
mod fences;
mod former_places;
mod in_use;
mod letter;
mod lost_watches;
mod missed_replies;
mod notes;
mod office;
mod pilots;
mod predecessors;
mod recent_keys;
mod retries;
mod spares;
mod stopovers;
mod tickets;
mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::clients::{ClientTable, Clients, Place};
use ebb_protocol::format::Features;
use ebb_protocol::guests::TokenId;

use self::applications::Applications;
pub(crate) use self::applications::{Answer, Application, Doubted, EqualWrites, Redirect, Redirected};
pub use self::barriers::Barrier;
use self::barriers::Barriers;
pub(crate) use self::in_use::InUse;
pub use self::letter::{Caller, DELIVER_WITHIN, Letter, Message, Tie};
pub(crate) use self::lost_watches::Refusal;
pub(crate) use self::missed_replies::MOST_MISSED;
use self::missed_replies::MissedReplies;
pub use self::missed_replies::MissedWrites;
use self::notes::Notes;
pub(crate) use self::notes::{
    Author, Ending, Exchange, Inquired, Note, NoteMessage, NotedSlot, QUORUM_WITHIN, Watcher,
};
pub use self::notes::{Poller, SocketState};
pub(crate) use self::office::{ALL_GUESTS, Delivery, Mail, Office, guest_address, token_at};
use self::pilots::Pilots;
pub(crate) use self::pilots::{Match, PilotIs, PilotRun, Route, Series, TO_FOLLOW_SURELY};
pub use self::predecessors::FREEZE;
use self::predecessors::Predecessors;
pub(crate) use self::predecessors::{INTRODUCE_EVERY, Introduction};
pub(crate) use self::recent_keys::{Footprint, RecentKeys};
pub(crate) use self::retries::Attempt;
use self::retries::Retries;
use self::stopovers::Stopovers;
use self::tickets::Tickets;
pub(crate) use self::tickets::{Admission, Entrant, KEPT_FOR as TICKETS_KEPT_FOR, Loan, Way};
use self::watches::Watches;
pub(crate) use self::watches::{Cleared, OpenWatch, REMEMBERED_FOR};
use crate::ranking::{Candidate, Homes, Ranking, Source};

/// While requests wait.
const STEP: Duration = Duration::from_millis(1);
/// A caller counts as a gateway's for this long after its last request.
const SERVED_FOR: Duration = Duration::from_secs(600);
/// Today's gateways for clients, and as many of before.
const MOST_ONCE_RANKED: usize = 30;

/// One for each cluster at a gateway.
pub struct Moves {
    pub(crate) myself: SocketAddr,
    pub features: Features,
    /// Maps can name this gateway.
    is_a_hosts: bool,
    ranking: Homes,
    /// The gateways that hold notes of watches. This gateway's own verdicts take none out, or it could shrink a quorum.
    holders: Ranking,
    /// The gateways that a map of any age may name by its hash, the latest first.
    once_ranked: Vec<SocketAddr>,
    pub(crate) predecessors: Predecessors,
    pub(crate) barriers: Barriers,
    pub(crate) pilots: Pilots,
    pub(crate) applications: Applications,
    pub(crate) tickets: Tickets,
    /// For the next step.
    answers: Vec<Letter>,
    /// Each address with its successor, until the hand-over takes them.
    pub(crate) acknowledged: BTreeSet<(Source, SocketAddr)>,
    pub(crate) stopovers: Stopovers,
    pub(crate) watches: Watches,
    pub(crate) notes: Notes,
    retries: Retries,
    pub missed_replies: MissedReplies,
    /// The addresses with a connection in use, each with when it is next to be introduced.
    in_use: BTreeMap<Source, (InUse, Time)>,
    /// Those of them from which ioredis has come.
    may_stop_over: BTreeSet<Source>,
    replica_readers: BTreeMap<Source, InUse>,
    introduce_at: Option<Time>,
    /// A hand-over makes its own introductions.
    is_handing_over: bool,
    /// The table has moved some of its clients, and their next gateways know that.
    is_to_hand_on: bool,
    /// Of the latest one.
    pub(crate) hand_over_began: Time,
    is_asked_to_spread: bool,
    /// This gateway is losing its clients because it is isolated or slow.
    pub is_cut_off: bool,
    /// Another process has some of this gateway's connections, so no barrier is passed. Its asker repeats it.
    is_divided: bool,
}

/// What is to be done now. The barriers are for this gateway's connections.
pub struct Errands {
    pub letters: Vec<Letter>,
    pub barriers: Vec<Barrier>,
    /// The table has moved a client, or requests wait until one that belongs elsewhere is handed over.
    pub must_spread: bool,
}

impl Moves {
    /// `first_number` must be random.
    pub fn new(myself: SocketAddr, is_a_hosts: bool, first_number: u32, features: Features) -> Self {
        Self {
            myself,
            features: features.clone(),
            is_a_hosts,
            ranking: Homes::default(),
            holders: Ranking::default(),
            once_ranked: Vec::new(),
            predecessors: Predecessors::default(),
            barriers: Barriers::new(myself, first_number.into()),
            pilots: Pilots::new(first_number.into()),
            applications: Applications::new(u64::from(first_number) << 24),
            tickets: Tickets::default(),
            answers: Vec::new(),
            acknowledged: BTreeSet::new(),
            stopovers: Stopovers::default(),
            watches: Watches::new(myself, u64::from(first_number) << 24),
            notes: Notes::new(myself, first_number, features),
            retries: Retries::default(),
            missed_replies: MissedReplies::default(),
            in_use: BTreeMap::new(),
            may_stop_over: BTreeSet::new(),
            replica_readers: BTreeMap::new(),
            introduce_at: None,
            is_handing_over: false,
            is_to_hand_on: false,
            hand_over_began: Time::ZERO,
            is_asked_to_spread: false,
            is_cut_off: false,
            is_divided: false,
        }
    }

    /// For a gateway on an application's machine. Every client belongs there, whatever the cluster's map says.
    pub fn local(myself: SocketAddr, token: TokenId, first_number: u32, features: Features) -> Self {
        let mut moves = Self::new(myself, false, first_number, features.clone());
        moves.notes = Notes::new(guest_address(token, first_number), first_number, features);
        let only = Candidate { member: ebb_net::GATEWAY, gateway: myself, zone: None, is_leaving: false };
        moves.ranking = Ranking { candidates: vec![only], endpoint: None }.into();
        moves
    }

    /// For a local gateway. `None` says that its members are of a release that carries no letters.
    pub(crate) fn set_holders(&mut self, ranking: Option<Ranking>, now: Time) {
        let has_changed = self.notes.set_alone(ranking.is_none());
        let ranking = ranking.unwrap_or_default();
        if has_changed || self.holders != ranking {
            self.holders = ranking;
            self.notes.note_change(now);
        }
    }

    pub(crate) fn is_divided(&self) -> bool {
        self.is_divided
    }

    pub(crate) fn set_divided(&mut self, is_divided: bool) {
        self.is_divided = is_divided;
        self.notes.set_divided(is_divided);
    }

    /// For a gateway whose probes have found none unfit.
    pub fn set_ranking(&mut self, homes: impl Into<Homes>, alive: BTreeSet<SocketAddr>, now: Time) {
        let homes = homes.into();
        self.set_map(homes.gateways.hashed.clone(), homes, alive, now);
    }

    pub fn set_map(&mut self, holders: Ranking, homes: Homes, alive: BTreeSet<SocketAddr>, now: Time) {
        let Homes { gateways: old, table } = std::mem::replace(&mut self.ranking, homes);
        let new = &self.ranking.gateways;
        let ranked = BTreeSet::from_iter(new.hashed.candidates.iter().map(|it| it.gateway));
        self.once_ranked.retain(|it| !ranked.contains(it));
        self.once_ranked.splice(..0, ranked);
        self.once_ranked.truncate(MOST_ONCE_RANKED);
        if old.hashed.candidates.is_empty() || old.hashed != new.hashed || self.holders != holders {
            self.holders = holders;
            self.notes.note_change(now);
            let placed = self.ranking.table.places.values().flat_map(|it| [it.gateway, it.standby]);
            self.notes.set_placed(placed.filter_map(|member| new.of(member)).collect());
        }
        self.notes.set_others(&alive);
        // One that has just started takes it that it was away.
        let old = if old.hashed.candidates.is_empty() { new.clone().without(self.myself) } else { old };
        let has_changed = old != *new;
        self.predecessors.note_change(has_changed.then_some(old), alive, now);
        if has_changed {
            self.introduce(|_| true, now);
        }
        if !Arc::ptr_eq(&table, &self.ranking.table) {
            self.follow_table(&table, now);
        }
    }

    fn follow_table(&mut self, old: &ClientTable, now: Time) {
        let changes = self.ranking.table.changes_since(old).places;
        self.predecessors.former_places.note_changes(old, &changes, now);
        let is_from_here = |place: Option<&Place>| {
            place.is_some_and(|it| self.ranking.gateways.of(it.former) == Some(self.myself))
        };
        self.is_to_hand_on |=
            changes.iter().any(|(it, new)| is_from_here(old.places.get(it)) && !is_from_here(new.as_ref()));
        // Most changes are new addresses, which concern no other.
        if changes.iter().any(|(it, _)| old.places.contains_key(it)) {
            return self.introduce(|_| true, now);
        }
        let added = BTreeSet::from_iter(changes.into_iter().map(|(it, _)| it));
        let is_added = |it| added.contains(&Clients::at(it)) || added.contains(&Clients::group_of(it));
        if self.in_use.keys().copied().chain(self.watches.sources()).any(is_added) {
            self.introduce(is_added, now);
        }
    }

    pub fn set_handing_over(&mut self, is_handing_over: bool, now: Time) {
        if is_handing_over && !self.is_handing_over {
            self.hand_over_began = now;
        }
        self.is_handing_over = is_handing_over;
        self.notes.note_change(now);
        self.introduce(|_| true, now);
    }

    fn introduce(&mut self, is_concerned: impl Fn(Source) -> bool, now: Time) {
        self.watches.note_change(now);
        self.in_use
            .iter_mut()
            .filter(|(client, _)| is_concerned(**client))
            .for_each(|(_, (_, due))| *due = now);
        self.introduce_at = (!self.in_use.is_empty()).then_some(now);
    }

    pub(crate) fn note_use(&mut self, client: Source, stops_over: bool, now: Time) -> InUse {
        let new = || {
            self.introduce_at = Some(now);
            (InUse::default(), now)
        };
        let (in_use, due) = self.in_use.entry(client).or_insert_with(new);
        if stops_over && self.may_stop_over.insert(client) {
            (*due, self.introduce_at) = (now, Some(now));
        }
        in_use.clone()
    }

    pub(crate) fn add_replica_reader(&mut self, client: Source) -> InUse {
        self.replica_readers.retain(|_, it| it.is_kept());
        self.replica_readers.entry(client).or_default().clone()
    }

    /// Whether a client at that address would send any slot's reads to a standby.
    pub(crate) fn has_a_replica_reader(&self, client: Source) -> bool {
        self.replica_readers.get(&client).is_some_and(InUse::is_kept)
    }

    pub fn predecessors(&self, client: Source, now: Time) -> BTreeMap<SocketAddr, Tie> {
        self.predecessors.of(client, &self.ranking, now)
    }

    /// The gateways from which an ioredis at that address is moving. It would end its connections to them and to its
    /// stopover if its map lacked those. Only one that asks at the unlisted port shows that an old pilot may be its own.
    pub fn origins_of_stopovers(
        &self,
        client: Source,
        is_at_the_unlisted_port: bool,
        now: Time,
    ) -> Vec<(Caller, SocketAddr)> {
        let mut origins = Vec::from_iter(self.pilots.origins(self.myself));
        origins.extend(self.stopovers.leaving().map(|caller| (caller, self.myself)));
        if is_at_the_unlisted_port {
            origins.extend(self.pilots.overdue_origins(now).chain(self.stopovers.here()));
        }
        origins.retain(|(caller, _)| caller.source == client);
        origins
    }

    /// Whether the caller may write here. That isn't known while another process has some of the connections.
    pub(crate) fn may_have_writers(&self, caller: Caller, now: Time) -> bool {
        self.is_divided || self.tickets.recent.has_written(caller.hash(), now.saturating_sub(SERVED_FOR))
    }

    /// For a client that belongs elsewhere, and that only a hand-over can move safely.
    pub(crate) fn ask_for_a_spread(&mut self) {
        self.is_asked_to_spread = true;
    }

    pub(crate) fn home(&self, client: Source) -> Option<SocketAddr> {
        self.ranking.choose(client).gateway
    }

    /// The gateway at which the client belongs, if that is another host's.
    pub(crate) fn home_elsewhere(&self, client: Source) -> Option<SocketAddr> {
        self.home(client).filter(|home| self.is_a_hosts && *home != self.myself)
    }

    /// A scattering client's other calls may be on their way here.
    fn serves(&self, &Application { caller, may_be_scattered, .. }: &Application, now: Time) -> bool {
        self.home_elsewhere(caller.source).is_none()
            && (may_be_scattered
                || self.tickets.recent.has_served(caller.hash(), now.saturating_sub(SERVED_FOR)))
    }

    /// The gateways that may have earlier requests of the client. If a connection `is_new` and belongs elsewhere, it may
    /// have a later map than this gateway.
    pub(crate) fn sources(&self, client: Source, is_new: bool, now: Time) -> BTreeMap<SocketAddr, Tie> {
        if !self.is_a_hosts {
            return BTreeMap::new();
        }
        let mut sources = self.predecessors(client, now);
        let home = if is_new { self.ranking.choose(client).gateway } else { None };
        for gateway in self.predecessors.perhaps_frozen(client, &self.ranking, now).chain(home) {
            sources.entry(gateway).or_insert(Tie::Serving);
        }
        sources.retain(|gateway, tie| *gateway != self.myself && *tie != Tie::Done);
        sources
    }

    /// Due before letters are sent. Puts a client's watches ahead of each letter that may let its requests start elsewhere.
    pub fn prepare(&mut self, letters: impl IntoIterator<Item = Letter>, now: Time) -> Vec<Letter> {
        let mut all = Vec::new();
        for letter in letters {
            if let Message::Introduction { client, .. }
            | Message::Passed { caller: Caller { source: client, .. }, .. } = letter.message
            {
                let reports = self.watches.report(client, self.is_handing_over);
                all.extend(
                    (!reports.is_empty()).then_some(Letter { message: Message::Watches(reports), ..letter }),
                );
            }
            if let Message::Introduction { client, tie: Tie::Done, .. } = letter.message {
                self.pilots.give_up_old(client, now);
            }
            all.push(letter);
        }
        all
    }

    /// A hand-over's letters, for the other gateways that its clients may know. ioredis asks any of those for its next map,
    /// and closes its connection to this one if that lacks it.
    pub fn copies(&self, letters: &[Letter]) -> Vec<Letter> {
        let mut copies = Vec::new();
        for alike in letters.chunk_by(|one, other| one.message == other.message) {
            let mut known = BTreeSet::from_iter(self.once_ranked.iter().copied());
            if let Message::Introduction { client, .. } = alike[0].message {
                let places = self.predecessors.former_places.of(client).filter_map(|(place, _)| place);
                let members =
                    places.chain([self.ranking.place(client)]).flat_map(|it| [it.gateway, it.standby]);
                known.extend(members.filter_map(|member| self.ranking.gateways.of(member)));
            }
            let others = known.into_iter().filter(|to| alike.iter().all(|letter| letter.to != *to));
            copies.extend(others.map(|to| Letter { to, ..alike[0].clone() }));
        }
        copies
    }

    fn report_watches(&mut self, now: Time) -> impl Iterator<Item = Letter> + use<> {
        let Self { myself: from, ref ranking, is_a_hosts, is_handing_over, .. } = *self;
        let belongs_elsewhere = |client| ranking.choose(client).gateway.is_some_and(|it| it != from);
        let [own, passed_on] = self.watches.step(
            |id, is_cut| {
                let may_move =
                    if id.is_proxied { is_handing_over } else { belongs_elsewhere(id.caller.source) };
                is_a_hosts && (is_cut || may_move)
            },
            now,
        );
        let mut by_gateway = BTreeMap::<_, Vec<_>>::new();
        for (place, report) in own.iter().chain(&passed_on).enumerate() {
            let mut nodes = BTreeSet::from_iter(ranking.choose(report.id.caller.source).nodes());
            nodes.insert(from);
            if report.id.is_proxied && place < own.len() {
                nodes.extend(self.predecessors.alive());
            }
            nodes.into_iter().for_each(|to| by_gateway.entry(to).or_default().push(*report));
        }
        by_gateway.into_iter().map(move |(to, reports)| Letter {
            from,
            to,
            message: Message::Watches(reports),
        })
    }

    pub fn receive(&mut self, Letter { from, message, .. }: Letter, now: Time) {
        match message {
            Message::Introduction { client, tie, successor, makes_no_stopovers } => {
                if successor == Some(self.myself) {
                    self.answers.push(Letter {
                        from: self.myself,
                        to: from,
                        message: Message::Acknowledgement { client },
                    });
                }
                match successor {
                    _ if tie == Tie::Done => self.stopovers.note_done(client, from),
                    Some(to) => self.stopovers.note_successor(client, from, to, now),
                    None => {}
                }
                self.predecessors.note_introduction(client, from, tie, now);
                self.predecessors.note_libraries(client, from, makes_no_stopovers)
            }
            Message::Barrier { .. } if self.is_divided => {}
            Message::Barrier { caller, number, skips_waiters } => {
                // A successor may not have heard yet that the client belongs there.
                let is_its_next = self.home(caller.source) == Some(from)
                    && self.stopovers.senders(caller.source, from, now).next().is_some();
                self.barriers.raise(caller, from, number, skips_waiters && !is_its_next, now);
            }
            Message::Passed { caller, number } => self.barriers.note_passed(caller, from, number),
            Message::Pilot { caller, number, digests, is_sure, series, is_late } => {
                self.pilots.expect((from, number), (caller, series), digests, (is_sure, is_late), now)
            }
            Message::Apply { number, application } => {
                let issued = match application.requests.is_empty() && !application.counts_from_login {
                    true => vec![self.serves(&application, now)],
                    false => self.tickets.issue(from, number, application, now),
                };
                self.answer(from, number, issued);
            }
            Message::ApplyInDoubt { number, application, doubted } => {
                let issued = self.tickets.issue(from, number, Application { doubted, ..application }, now);
                self.answer(from, number, issued);
            }
            Message::HasCome { number, redirect } => {
                let has_come = self.tickets.has_come(from, redirect);
                self.answer(from, number, vec![has_come])
            }
            Message::Acknowledgement { client } => {
                self.acknowledged.extend(self.is_handing_over.then_some((client, from)))
            }
            Message::Tickets { number, issued } => self.applications.note_answer(number, issued),
            Message::PilotExpected { number } => self.pilots.note_expected(number),
            Message::PilotCame { number, has_ended } => self.pilots.note_report(number, has_ended, now),
            Message::PilotLost { caller, number, digests, series } => {
                self.pilots.note_loss((from, number), (caller, series), digests, now)
            }
            Message::Watches(reports) => self.watches.receive(reports, now),
            Message::Notes(message) => self.notes.receive(from, message, &mut self.watches, now),
        }
    }

    fn answer(&mut self, to: SocketAddr, number: u64, issued: Vec<bool>) {
        self.answers.push(Letter { from: self.myself, to, message: Message::Tickets { number, issued } });
    }

    /// Nothing listens at its address.
    pub fn note_death(&mut self, gateway: SocketAddr, now: Time) {
        self.predecessors.note_death(gateway, now);
        self.notes.note_death(gateway);
        self.ranking.gateways = std::mem::take(&mut self.ranking.gateways).without(gateway);
    }

    /// How soon the next step is due.
    pub fn next_step(&self, now: Time) -> Option<Duration> {
        let is_busy = self.barriers.is_busy()
            || self.pilots.is_busy()
            || self.applications.is_busy()
            || self.is_asked_to_spread
            || self.is_to_hand_on && self.may_begin_a_spread()
            || !self.answers.is_empty();
        is_busy.then_some(STEP).or(self
            .introduce_at
            .into_iter()
            .chain(self.watches.due)
            .chain(self.notes.due)
            .min()
            .map(|at| at.saturating_sub(now)))
    }

    pub fn step(&mut self, now: Time) -> Errands {
        let Self { myself: from, ref ranking, .. } = *self;
        let mut letters = std::mem::take(&mut self.answers);
        let send = &mut |to, message| letters.push(Letter { from, to, message });
        self.pilots.step(send, now);
        self.applications.step(send, now);
        let belongs_here = |caller: Caller| ranking.choose(caller.source).gateway == Some(from);
        self.barriers.step(
            belongs_here,
            |caller| self.is_divided || self.pilots.is_any_open(caller),
            send,
            now,
        );
        if self.introduce_at.is_some_and(|at| at <= now) {
            self.in_use.retain(|_, (in_use, _)| in_use.is_kept());
            self.may_stop_over.retain(|client| self.in_use.contains_key(client));
            // Those that are nearly due go along, so that many addresses take few steps.
            for (&client, (_, due)) in
                self.in_use.iter_mut().filter(|(_, it)| it.1 <= now + INTRODUCE_EVERY / 2)
            {
                let choice = ranking.choose(client);
                *due = now + INTRODUCE_EVERY;
                if self.is_a_hosts && !self.is_handing_over && choice.gateway.is_some_and(|it| it != from) {
                    // The client may ask the gateway that it came from for its next map.
                    let senders = self.stopovers.senders(client, from, now);
                    let nodes = BTreeSet::from_iter(choice.nodes().into_iter().chain([from]).chain(senders));
                    let makes_no_stopovers = !self.may_stop_over.contains(&client);
                    nodes.into_iter().for_each(|to| {
                        send(
                            to,
                            Message::Introduction {
                                client,
                                tie: Tie::Serving,
                                successor: None,
                                makes_no_stopovers,
                            },
                        )
                    });
                }
            }
            self.introduce_at = self.in_use.values().map(|(_, due)| *due).min();
        }
        let mut letters = self.prepare(letters, now);
        letters.extend(self.report_watches(now));
        let (from, notes) =
            (self.notes.me.gateway, self.notes.step(&self.holders, &self.watches, now).into_iter());
        letters.extend(notes.map(|(to, message)| Letter { from, to, message: Message::Notes(message) }));
        let is_asked = std::mem::take(&mut self.is_asked_to_spread) | self.barriers.has_held_one_up(now);
        let must_spread = self.may_begin_a_spread() && (std::mem::take(&mut self.is_to_hand_on) || is_asked);
        Errands { letters, barriers: std::mem::take(&mut self.barriers.fresh), must_spread }
    }

    fn may_begin_a_spread(&self) -> bool {
        !(self.is_handing_over || self.is_divided)
    }
}
