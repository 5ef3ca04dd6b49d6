//! How a watch is known of after its gateway has died.
//!
//! Before `WATCH` is answered, its gateway puts a [`Note`] of the caller's watched slots on its own disk, and at the three
//! gateways that rank first for the caller's address. Before a connection's first transaction, any gateway asks those three,
//! and then the author of each note. A living author reports the watches that it has lost. If it doesn't answer, all are lost.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;
use serde::{Deserialize, Serialize};

use super::letter::Caller;
use super::watches::{FirstRefusal, REMEMBERED_FOR, WatchReport, Watches};
use crate::ranking::{Ranking, Source};

/// For one gateway, or the disk. Twice this is within every client's patience.
pub const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// Nothing waits for a silent gateway, unless it was last tried this long ago.
const SILENCE_LASTS: Duration = Duration::from_secs(5);
const ANSWERS_LAST: Duration = Duration::from_secs(5);
const PRUNE_EVERY: Duration = Duration::from_millis(200);
/// For gateways that have restarted, or missed a letter.
const REPEAT_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Author {
    gateway: SocketAddr,
    pub process: u32,
}

/// The slots on which a caller has watches at one gateway, or has lost some.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    caller: Caller,
    author: Author,
    version: u64,
    slots: BTreeSet<u16>,
    /// Since its author sent it.
    pub age: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteMessage {
    /// One that a gateway sends to itself has all its notes, and is to be saved before it is received.
    Keep {
        number: u64,
        notes: Vec<Note>,
    },
    Ask {
        number: u64,
        caller: Caller,
    },
    Answer {
        number: u64,
        process: u32,
        notes: Vec<Note>,
        reports: Vec<WatchReport>,
    },
}

/// Keeps a slot in its caller's note.
#[derive(Clone, Default)]
pub struct NotedSlot(Arc<AtomicBool>);

/// What a connection has found out.
#[derive(Default)]
pub struct Inquired {
    round: Option<u64>,
    /// The number of the ranking under which it last asked.
    ranking: Option<u64>,
    /// The notes of silent authors that a transaction has since made void.
    void: BTreeSet<(Author, u64)>,
}

#[derive(Default)]
struct Own {
    slots: BTreeMap<u16, Weak<AtomicBool>>,
    lost: BTreeMap<u16, (NotedSlot, Time)>,
    version: u64,
    has_changed: bool,
    /// Those that may have a version with slots.
    holders: BTreeSet<SocketAddr>,
}

struct Kept {
    note: Note,
    until: Time,
    first_refusals: BTreeMap<Option<u16>, FirstRefusal>,
}

/// Letters with one number, and their answers.
#[derive(Default)]
struct Round {
    began: Time,
    /// Until when each is waited for.
    asked: BTreeMap<SocketAddr, Time>,
    answered: BTreeSet<Author>,
}

pub struct Notes {
    pub me: Author,
    last_number: u64,
    ranking_number: u64,
    own: BTreeMap<Caller, Own>,
    kept: BTreeMap<Caller, BTreeMap<Author, Kept>>,
    rounds: BTreeMap<u64, Round>,
    /// The round that is spreading its own notes, and the slots in them.
    spreading: Option<(u64, Vec<NotedSlot>)>,
    /// When the first and the last unanswered letter went to each gateway.
    unanswered: BTreeMap<SocketAddr, (Time, Time)>,
    outbox: Vec<(SocketAddr, NoteMessage)>,
    repeat_at: Time,
    pub(super) due: Option<Time>,
}

impl NotedSlot {
    /// Whether all who answer have the note.
    pub fn is_spread(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Note {
    /// A transaction with no key may follow a watch of any slot.
    fn concerns(&self, slot: Option<u16>) -> bool {
        slot.map_or(!self.slots.is_empty(), |slot| self.slots.contains(&slot))
    }
}

impl Kept {
    fn at(&self, now: Time) -> Note {
        Note { age: REMEMBERED_FOR.saturating_sub(self.until.saturating_sub(now)), ..self.note.clone() }
    }
}

impl Own {
    fn prune(&mut self, now: Time) {
        let before = self.slots.len();
        self.lost.retain(|_, (_, until)| now < *until);
        self.slots.retain(|_, users| users.strong_count() > 0);
        self.has_changed |= self.slots.len() < before;
    }
}

fn holders(ranking: &Ranking, client: Source) -> BTreeSet<SocketAddr> {
    let choice = ranking.choose(client);
    let first = [choice.gateway, choice.standby].into_iter().flatten();
    let rest = first.clone().fold(ranking.clone(), Ranking::without);
    first.chain(rest.choose(client).gateway).collect()
}

impl Notes {
    pub(super) fn new(gateway: SocketAddr, process: u32) -> Self {
        let (own, kept, rounds, unanswered, outbox) = Default::default();
        Self {
            me: Author { gateway, process },
            last_number: u64::from(process) << 24,
            ranking_number: 0,
            own,
            kept,
            rounds,
            spreading: None,
            unanswered,
            outbox,
            repeat_at: Time::ZERO,
            due: None,
        }
    }

    pub fn add(&mut self, caller: Caller, slot: u16, now: Time) -> NotedSlot {
        let own = self.own.entry(caller).or_default();
        own.slots.get(&slot).and_then(Weak::upgrade).map(NotedSlot).unwrap_or_else(|| {
            let noted = NotedSlot::default();
            own.slots.insert(slot, Arc::downgrade(&noted.0));
            (own.has_changed, self.due) = (true, Some(now));
            noted
        })
    }

    /// Has others ask about the slot, for as long as a lost watch is remembered.
    pub fn add_lost(&mut self, caller: Caller, slot: u16, remembered_for: Duration, now: Time) {
        let noted = self.add(caller, slot, now);
        let (_, until) = self.own.entry(caller).or_default().lost.entry(slot).or_insert((noted, now));
        *until = (now + remembered_for).max(*until);
    }

    /// Takes what another process of this gateway has saved, which is all of its notes.
    pub fn load(&mut self, author: Author, notes: Vec<Note>, now: Time) {
        let callers = BTreeSet::from_iter(notes.iter().map(|note| note.caller));
        let ended = self.kept.iter_mut().filter(|(caller, _)| !callers.contains(caller));
        for Kept { note, .. } in ended.filter_map(|(_, kept)| kept.get_mut(&author)) {
            (note.version, note.slots) = (note.version + 1, BTreeSet::new());
        }
        self.keep(notes, now);
    }

    fn keep(&mut self, notes: Vec<Note>, now: Time) {
        for note in notes.into_iter().filter(|note| note.author != self.me) {
            let (kept, until) =
                (self.kept.entry(note.caller).or_default(), now + REMEMBERED_FOR.saturating_sub(note.age));
            if kept.get(&note.author).is_none_or(|old| (old.note.version, old.until) < (note.version, until))
            {
                let same = kept.remove(&note.author).filter(|old| old.note.version == note.version);
                let first_refusals = same.map(|old| old.first_refusals).unwrap_or_default();
                kept.insert(note.author, Kept { note, until, first_refusals });
            }
            self.due.get_or_insert(now + REPEAT_EVERY);
        }
    }

    fn kept_for(&self, caller: Caller) -> impl Iterator<Item = &Kept> {
        self.kept.get(&caller).into_iter().flat_map(BTreeMap::values)
    }

    /// Whether a process that ends now leaves no note of a watch that has ended.
    pub fn is_settled(&mut self, now: Time) -> bool {
        self.own.values_mut().for_each(|own| own.prune(now));
        let is_settled = self.spreading.is_none() && self.own.values().all(|own| !own.has_changed);
        self.due = if is_settled { self.due } else { Some(now) };
        is_settled
    }

    pub(super) fn note_change(&mut self, now: Time) {
        (self.ranking_number, self.repeat_at, self.due) = (self.ranking_number + 1, now, Some(now));
    }

    pub(super) fn note_death(&mut self, gateway: SocketAddr) {
        self.unanswered.remove(&gateway);
        self.rounds.values_mut().filter_map(|it| it.asked.get_mut(&gateway)).for_each(|it| *it = Time::ZERO);
        self.due = self.due.map(|_| Time::ZERO);
    }

    fn begin_round(&mut self, now: Time) -> u64 {
        self.last_number += 1;
        self.rounds.insert(self.last_number, Round { began: now, ..Round::default() });
        self.due = Some(now);
        self.last_number
    }

    /// Does nothing if the round has had a letter for that gateway.
    fn send(&mut self, round: u64, to: SocketAddr, message: NoteMessage, now: Time) {
        let Some(round) = self.rounds.get_mut(&round).filter(|it| !it.asked.contains_key(&to)) else {
            return;
        };
        let silent = self.unanswered.get(&to).filter(|(_, last)| now < *last + SILENCE_LASTS);
        let first = silent.map_or(now, |(first, _)| *first);
        self.unanswered.insert(to, (first, now));
        round.asked.insert(to, if now < first + ANSWER_WITHIN { now + ANSWER_WITHIN } else { now });
        self.outbox.push((to, message));
        self.due = Some(now);
    }

    fn waits_until(&self, round: u64, now: Time) -> Option<Time> {
        self.rounds.get(&round)?.asked.values().copied().max().filter(|until| now < *until)
    }

    /// Due before each transaction, until it returns true.
    pub(super) fn has_inquired(
        &mut self,
        (caller, slot): (Caller, Option<u16>),
        inquired: &mut Inquired,
        ranking: &Ranking,
        now: Time,
    ) -> bool {
        let notes = self.kept_for(caller).map(|kept| &kept.note);
        let notes = Vec::from_iter(notes.filter(|it| !inquired.void.contains(&(it.author, it.version))));
        let round = inquired.round.filter(|it| self.rounds.contains_key(it));
        let is_due =
            inquired.ranking != Some(self.ranking_number) || notes.iter().any(|it| it.concerns(slot));
        if inquired.round.is_none() && !is_due {
            return true;
        }
        let mut gateways = holders(ranking, caller.source);
        gateways.extend(notes.iter().filter(|it| it.concerns(None)).map(|it| it.author.gateway));
        gateways.remove(&self.me.gateway);
        let number = *inquired.round.insert(round.unwrap_or_else(|| self.begin_round(now)));
        gateways.into_iter().for_each(|to| self.send(number, to, NoteMessage::Ask { number, caller }, now));
        self.waits_until(number, now).is_none()
    }

    /// Due as that transaction starts. Returns whether its watch may have been at a gateway that no longer answers.
    pub(super) fn may_be_lost(
        &mut self,
        (caller, slot): (Caller, Option<u16>),
        inquired: &mut Inquired,
        watching_since: Option<Time>,
        now: Time,
    ) -> bool {
        let Some(round) = inquired.round.take() else { return false };
        inquired.ranking = Some(self.ranking_number);
        let answered = self.rounds.remove(&round).unwrap_or_default().answered;
        let mut refuses = false;
        for Kept { note, first_refusals, .. } in
            self.kept.get_mut(&caller).into_iter().flat_map(BTreeMap::values_mut)
        {
            if answered.contains(&note.author) {
                first_refusals.clear();
            } else if note.concerns(None)
                && inquired.void.insert((note.author, note.version))
                && note.concerns(slot)
            {
                refuses |= first_refusals.entry(slot).or_default().refuses(watching_since, now);
            }
        }
        refuses
    }

    pub(super) fn receive(
        &mut self,
        from: SocketAddr,
        message: NoteMessage,
        watches: &mut Watches,
        now: Time,
    ) {
        let (number, notes, reports) = match message {
            NoteMessage::Keep { number, notes } => {
                self.keep(notes, now);
                (number, Vec::new(), Vec::new())
            }
            NoteMessage::Ask { number, caller } => {
                let mut notes = Vec::from_iter(self.kept_for(caller).map(|kept| kept.at(now)));
                notes.retain(|note| note.age < REMEMBERED_FOR);
                (number, notes, watches.lost_by(caller, now))
            }
            NoteMessage::Answer { number, process, notes, reports } => {
                self.keep(notes, now);
                watches.receive(reports, now);
                self.unanswered.remove(&from);
                if let Some(round) = self.rounds.get_mut(&number) {
                    round.asked.insert(from, Time::ZERO);
                    round.answered.insert(Author { gateway: from, process });
                }
                self.due = Some(now);
                return;
            }
        };
        self.outbox.push((from, NoteMessage::Answer { number, process: self.me.process, notes, reports }));
        self.due = Some(now);
    }

    pub(super) fn step(&mut self, ranking: &Ranking, now: Time) -> Vec<(SocketAddr, NoteMessage)> {
        if self.due.is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.rounds.retain(|_, round| now < round.began + ANSWERS_LAST);
        self.unanswered.retain(|_, (_, last)| now < *last + SILENCE_LASTS);
        // One round at a time, so that busy callers share them.
        if self.spreading.as_ref().is_none_or(|(round, _)| self.waits_until(*round, now).is_none()) {
            if let Some((round, slots)) = self.spreading.take() {
                self.rounds.remove(&round);
                slots.into_iter().for_each(|slot| slot.0.store(true, Relaxed));
            }
            self.spread(ranking, now);
        }
        let is_watched = self.own.values().any(|own| own.slots.len() > own.lost.len());
        let is_idle = self.own.is_empty() && self.kept.is_empty() && self.rounds.is_empty();
        self.due = match &self.spreading {
            Some((round, _)) => self.waits_until(*round, now).or(Some(now)),
            None if is_watched => Some(now + PRUNE_EVERY),
            None => (!is_idle).then_some(self.repeat_at),
        };
        std::mem::take(&mut self.outbox)
    }

    /// Sends the notes that have changed, and now and then all.
    fn spread(&mut self, ranking: &Ranking, now: Time) {
        let (repeats, author) = (now >= self.repeat_at, self.me);
        let mut letters = BTreeMap::<SocketAddr, Vec<Note>>::new();
        let (mut saved, mut slots, mut saves) = (Vec::new(), Vec::new(), false);
        self.last_number += 1;
        self.own.retain(|&caller, own| {
            own.prune(now);
            let has_changed = std::mem::take(&mut own.has_changed);
            own.version = if has_changed { self.last_number } else { own.version };
            let (version, age) = (own.version, Duration::ZERO);
            let note = Note { caller, author, version, slots: own.slots.keys().copied().collect(), age };
            if has_changed || repeats {
                own.holders.extend(holders(ranking, caller.source));
                own.holders.iter().for_each(|to| letters.entry(*to).or_default().push(note.clone()));
                slots.extend(own.slots.values().filter_map(Weak::upgrade).map(NotedSlot));
                saves = true;
            }
            saved.push(note);
            has_changed || !repeats || !own.slots.is_empty()
        });
        if repeats {
            self.repeat_at = now + REPEAT_EVERY;
            self.kept.retain(|caller, all| {
                all.retain(|_, kept| now < kept.until);
                for kept in all.values().filter(|kept| kept.note.concerns(None)) {
                    let holders = holders(ranking, caller.source);
                    holders.into_iter().for_each(|to| letters.entry(to).or_default().push(kept.at(now)));
                }
                !all.is_empty()
            });
        }
        letters.remove(&author.gateway);
        letters.extend(saves.then_some((author.gateway, saved)));
        if !letters.is_empty() {
            let number = self.begin_round(now);
            letters
                .into_iter()
                .for_each(|(to, notes)| self.send(number, to, NoteMessage::Keep { number, notes }, now));
            self.spreading = Some((number, slots));
        }
    }
}

#[cfg(test)]
mod tests;
