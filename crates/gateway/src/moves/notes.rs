//! How a watch is known of after its gateway has died.
//!
//! Before `WATCH` is answered, its gateway puts a [`Note`] of the caller's watched slots on its own disk, and on those of three
//! [holders] that are chosen by the caller's address. Before a connection's first transaction, any gateway asks those three,
//! and then the author of each note. A note stands until its author [vouches](vouching) for the connection, or its
//! [successor](division) has taken that. If the author doesn't answer, all its watches are lost.
//!
//! A client may return from another address, so each watch is noted for [its user](Caller::anywhere) too. A local
//! gateway sends only that note to holders, by way of [members](super::office). It is the sole holder of the other.

mod closed;
mod division;
mod holders;
mod inquiry;
mod spreading;
mod vouching;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::format::Features;
use ebb_resp::KeyState;
use serde::{Deserialize, Serialize};

use self::closed::{ClosedWatches, LeftKeys};
use self::division::Division;
pub use self::division::Exchange;
use self::holders::{Quorum, Rankings};
pub(super) use self::inquiry::Findings;
pub use self::inquiry::Inquired;
use self::spreading::Spreading;
use self::vouching::{Asker, RollCall};
pub use self::vouching::{Poller, SocketState, Watcher};
use super::letter::Caller;
use super::watches::{REMEMBERED_FOR, WatchReport, Watches};
use crate::ranking::Ranking;

/// For one gateway, or the disk.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// For the holders without which a request is refused. It is within every client's patience.
pub const QUORUM_WITHIN: Duration = Duration::from_millis(1400);
/// A holder that a quorum lacks is tried again this often if its port is closed, since it may be restarting.
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// Nothing waits for a silent gateway, unless it was last tried this long ago.
const SILENCE_LASTS: Duration = Duration::from_secs(5);
/// A holder's save may have failed by then. If it is only slow, the next is queued behind it.
const SAVE_AGAIN_AFTER: Duration = Duration::from_millis(125);
pub(super) const ANSWERS_LAST: Duration = Duration::from_secs(5);
const PRUNE_EVERY: Duration = Duration::from_millis(200);
/// For gateways that have restarted, or missed a letter.
const REPEAT_EVERY: Duration = Duration::from_secs(10);
/// For a client to return, if its connection ended as a finished program's may.
const RETURNED_WITHIN: Duration = Duration::from_secs(30);
/// Of one caller.
const MOST_LOSSES: usize = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Author {
    pub gateway: SocketAddr,
    pub process: u32,
}

/// The slots on which a caller has watches at one gateway, or has lost some.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    caller: Caller,
    author: Author,
    version: u64,
    /// With how many.
    slots: BTreeMap<u16, u32>,
    /// Losses that may be no fault. They count only until the note is [`RETURNED_WITHIN`] old.
    finished: Vec<Loss>,
    /// Since its author sent it.
    pub age: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteMessage {
    /// One that a gateway sends to itself has all the notes that it knows, and is received only once it has been saved.
    /// Another's with no notes says that the ranking has lost a gateway, and that the present holders have all that the sender held.
    Keep {
        number: u64,
        notes: Vec<Note>,
    },
    Ask {
        number: u64,
        caller: Caller,
        slot: Option<u16>,
    },
    Answer {
        number: u64,
        process: u32,
        notes: Vec<Note>,
        reports: Vec<WatchReport>,
        losses: Vec<Loss>,
    },
    /// Comes ahead of the answer with those losses.
    LeftKeys {
        number: u64,
        keys: LeftKeys,
    },
}

/// How a watcher's connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Cut {
        is_behind_exec: bool,
    },
    /// In good order, by a proxy or by a program that was done.
    Closed,
    /// Just behind the reply to a transaction with this digest, which may be sent again.
    Answered(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    number: u64,
    slot: u16,
    ending: Ending,
}

/// Keeps one connection's watch of a slot in its two callers' notes. It has a bit for each that has been spread, and
/// [`Self::DISK_IS_SILENT`].
#[derive(Clone, Default)]
pub struct NotedSlot(Arc<AtomicU8>);

/// One connection's, of one slot.
#[derive(Clone)]
struct Watch {
    number: u64,
    slot: u16,
    noted: Weak<AtomicU8>,
    watcher: Weak<Watcher>,
}

#[derive(Default)]
struct Own {
    watches: Vec<Watch>,
    /// With when each is forgotten.
    lost: Vec<(Loss, Time)>,
    version: u64,
    has_changed: bool,
    /// Those that may have a version with slots.
    holders: BTreeSet<SocketAddr>,
}

struct Kept {
    note: Note,
    until: Time,
    /// When its author last answered an inquiry.
    alive_at: Time,
    /// Its author's file has had this version.
    was_loaded: bool,
}

/// Letters with one number, and their answers.
#[derive(Default)]
struct Round {
    began: Time,
    retries: u32,
    /// Until when each is waited for.
    asked: BTreeMap<SocketAddr, Time>,
    answered: BTreeSet<Author>,
    /// By their gateways and numbers, so that no gateway's answer can undo another's.
    losses: BTreeMap<(SocketAddr, u64), Loss>,
    left_keys: BTreeMap<SocketAddr, LeftKeys>,
    /// An inquiry's caller and slot.
    subject: Option<(Caller, Option<u16>)>,
    awaits_a_roll_call: bool,
}

/// A [`NoteMessage::Keep`] that waits for the disk.
struct Unacknowledged {
    from: SocketAddr,
    number: u64,
    /// Any save with a higher number has its notes.
    saved_after: u64,
    until: Time,
}

pub struct Notes {
    pub me: Author,
    features: Features,
    last_number: u64,
    ranking_number: u64,
    rankings: Rankings,
    own: BTreeMap<Caller, Own>,
    closed: ClosedWatches,
    kept: BTreeMap<Caller, BTreeMap<Author, Kept>>,
    /// The authors of the notes that came from this gateway's folder.
    forebears: BTreeSet<Author>,
    rounds: BTreeMap<u64, Round>,
    spreading: Option<Spreading>,
    /// The number under which others' notes are being saved, and when that is given up.
    saving: Option<(u64, Time)>,
    unacknowledged: Vec<Unacknowledged>,
    /// When the first and the last unanswered letter went to each gateway. Inquiries are apart, marked by `true`, since
    /// one with a full disk still answers those.
    unanswered: BTreeMap<(SocketAddr, bool), (Time, Time)>,
    roll_calls: Vec<RollCall>,
    division: Division,
    outbox: Vec<(SocketAddr, NoteMessage)>,
    repeat_at: Time,
    pub(super) due: Option<Time>,
}

impl NotedSlot {
    const DISK_IS_SILENT: u8 = 0b100;

    /// Whether most holders have each note, and all who answer.
    pub fn is_spread(&self) -> bool {
        self.0.load(Relaxed) & 0b11 == 0b11
    }

    /// Whether a local gateway's own disk has had its time, and hasn't saved the note for the watcher's address.
    pub fn has_failed_to_save(&self) -> bool {
        self.0.load(Relaxed) & (Self::DISK_IS_SILENT | 0b01) == Self::DISK_IS_SILENT
    }

    fn bit(caller: Caller) -> u8 {
        1 << u8::from(caller.is_anywhere())
    }
}

impl Round {
    /// A gateway needn't ask itself. But it holds a note only once it has saved that, as any other does.
    fn meets(&self, quorum: &Quorum, me: Author) -> bool {
        let has_answered = |gateway| self.answered.iter().any(|author| author.gateway == gateway);
        quorum.is_met(|it| self.subject.is_some() && *it == me.gateway || has_answered(*it))
    }

    fn add(&mut self, gateway: SocketAddr, losses: impl IntoIterator<Item = Loss>) {
        self.losses.extend(losses.into_iter().map(|loss| ((gateway, loss.number), loss)));
    }
}

impl NoteMessage {
    pub(super) fn number(&self) -> u64 {
        let (Self::Keep { number, .. }
        | Self::Ask { number, .. }
        | Self::Answer { number, .. }
        | Self::LeftKeys { number, .. }) = self;
        *number
    }
}

impl Note {
    /// Its author's.
    pub(super) fn gateway(&self) -> SocketAddr {
        self.author.gateway
    }

    pub(super) fn is_for_any_address(&self) -> bool {
        self.caller.is_anywhere()
    }

    /// A transaction with no key may follow a watch of any slot.
    fn concerns(&self, slot: Option<u16>) -> bool {
        slot.map_or(!self.slots.is_empty(), |slot| self.slots.contains_key(&slot))
            || self.finished_on(slot).next().is_some()
    }

    fn finished_on(&self, slot: Option<u16>) -> impl Iterator<Item = &Loss> {
        self.finished.iter().filter(move |loss| slot.is_none_or(|slot| slot == loss.slot))
    }
}

impl Kept {
    fn prune(&mut self, now: Time) {
        if self.until + RETURNED_WITHIN <= now + REMEMBERED_FOR {
            self.note.finished = Vec::new();
        }
    }

    fn at(&self, now: Time) -> Note {
        Note { age: REMEMBERED_FOR.saturating_sub(self.until.saturating_sub(now)), ..self.note.clone() }
    }
}

impl Ending {
    /// Of a watch for which nobody vouches.
    const UNKNOWN: Self = Self::Cut { is_behind_exec: true };

    fn is_cut(self) -> bool {
        matches!(self, Self::Cut { .. })
    }

    fn is_behind_exec(self) -> bool {
        matches!(self, Self::Cut { is_behind_exec: true } | Self::Answered(_))
    }
}

impl Own {
    fn count(&self) -> usize {
        self.watches.len() + self.lost.len()
    }

    fn prune(&mut self, now: Time) {
        let before = self.count();
        self.lost.retain(|(_, until)| now < *until);
        if self.lost.len() > MOST_LOSSES {
            self.lost.select_nth_unstable_by_key(MOST_LOSSES, |(_, until)| Reverse(*until));
            self.lost.truncate(MOST_LOSSES);
        }
        self.watches.retain(|watch| watch.noted.strong_count() > 0);
        self.has_changed |= self.count() < before;
    }

    fn note(&self, caller: Caller, author: Author) -> Note {
        let mut counts = BTreeMap::new();
        let (cut, finished): (Vec<Loss>, _) =
            self.lost.iter().map(|(loss, _)| *loss).partition(|it| it.ending.is_cut());
        let slots = self.watches.iter().map(|watch| watch.slot).chain(cut.iter().map(|loss| loss.slot));
        slots.for_each(|slot| *counts.entry(slot).or_default() += 1);
        Note { caller, author, version: self.version, slots: counts, finished, age: Duration::ZERO }
    }
}

impl Notes {
    pub(super) fn new(gateway: SocketAddr, process: u32, features: Features) -> Self {
        let (own, kept, rounds, unanswered, outbox) = Default::default();
        Self {
            me: Author { gateway, process },
            last_number: u64::from(process) << 24,
            features,
            ranking_number: 0,
            rankings: Rankings::new(gateway),
            own,
            closed: ClosedWatches::default(),
            kept,
            forebears: BTreeSet::new(),
            rounds,
            spreading: None,
            saving: None,
            unacknowledged: Vec::new(),
            unanswered,
            roll_calls: Vec::new(),
            division: Division::default(),
            outbox,
            repeat_at: Time::ZERO,
            due: None,
        }
    }

    fn change(&mut self, caller: Caller, now: Time) -> &mut Own {
        let own = self.own.entry(caller).or_default();
        (own.has_changed, self.due) = (true, Some(now));
        own
    }

    fn take_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn add(&mut self, callers: [Caller; 2], slot: u16, watcher: Weak<Watcher>, now: Time) -> NotedSlot {
        let noted = NotedSlot::default();
        let watch = Watch { number: self.take_number(), slot, noted: Arc::downgrade(&noted.0), watcher };
        callers.into_iter().for_each(|it| self.change(it, now).watches.push(watch.clone()));
        noted
    }

    /// Has others ask about the slot, for as long as its client may return.
    pub fn add_lost(&mut self, callers: [Caller; 2], slot: u16, ending: Ending, now: Time) {
        let (loss, is_cut) = (Loss { number: self.take_number(), slot, ending }, ending.is_cut());
        let until = now + if is_cut { REMEMBERED_FOR } else { RETURNED_WITHIN };
        for caller in callers.into_iter().filter(|it| is_cut || it.is_anywhere()) {
            self.change(caller, now).lost.push((loss, until));
        }
    }

    /// For a connection that was closed in good order, with the states of its keys unless a `WATCH` had failed.
    pub fn add_closed(&mut self, callers: [Caller; 2], slot: u16, states: Option<Vec<KeyState>>, now: Time) {
        self.add_lost(callers, slot, Ending::Closed, now);
        states.into_iter().for_each(|states| self.closed.add(self.last_number, states, now));
    }

    /// Those of one address are in [`Watches`], which knows what each connection has ruled out.
    fn losses(&self, caller: Caller, slot: Option<u16>) -> Vec<Loss> {
        let lost =
            self.own.get(&caller).filter(|_| caller.is_anywhere()).into_iter().flat_map(|own| &own.lost);
        lost.map(|(loss, _)| *loss).filter(|loss| slot.is_none_or(|slot| slot == loss.slot)).collect()
    }

    /// Takes what another process of this gateway has saved, which includes all of its own notes. One that was there
    /// before has ended. Any other may be newer than the file.
    pub fn load(&mut self, author: Author, notes: Vec<Note>, now: Time) {
        let own = notes.iter().filter(|note| note.author == author);
        let versions = BTreeMap::from_iter(own.map(|note| (note.caller, note.version)));
        self.forebears.extend(notes.iter().map(|note| note.author));
        self.keep(notes, now);
        for Kept { note, was_loaded, .. } in self.kept.values_mut().filter_map(|it| it.get_mut(&author)) {
            let version = versions.get(&note.caller);
            if std::mem::replace(was_loaded, version == Some(&note.version)) && version.is_none() {
                (note.version, note.slots, note.finished) = (note.version + 1, BTreeMap::new(), Vec::new());
            }
        }
    }

    fn keep(&mut self, notes: Vec<Note>, now: Time) {
        for note in notes.into_iter().filter(|note| note.author != self.me) {
            let (kept, until) =
                (self.kept.entry(note.caller).or_default(), now + REMEMBERED_FOR.saturating_sub(note.age));
            if kept.get(&note.author).is_none_or(|old| (old.note.version, old.until) < (note.version, until))
            {
                let old = kept.get(&note.author);
                let alive_at = old.map_or(Time::ZERO, |old| old.alive_at);
                let was_loaded = old.is_some_and(|old| old.was_loaded && old.note.version == note.version);
                kept.insert(note.author, Kept { note, until, alive_at, was_loaded });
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
        is_settled && !self.division.awaits_receipts(now)
    }

    /// The gateway has a whole map, so its ranking has all the holders that there are. A local gateway's names none.
    pub fn note_map(&mut self) {
        self.rankings.has_had_a_map |= !self.rankings.is_local();
        self.due = self.due.map(|_| Time::ZERO);
    }

    /// Due when a local gateway has heard from a member. Returns whether that is news.
    pub(super) fn set_alone(&mut self, is_alone: bool) -> bool {
        let has_changed = !self.rankings.has_had_a_map || self.rankings.is_alone != is_alone;
        if has_changed {
            self.rankings = Rankings::new(self.me.gateway);
            (self.rankings.is_alone, self.rankings.has_had_a_map) = (is_alone, true);
            if is_alone {
                // What holders once said can no longer be brought up to date, and most of those watches have ended.
                self.kept.values_mut().for_each(|it| it.retain(|author, _| self.forebears.contains(author)));
            }
        }
        has_changed
    }

    pub fn is_local(&self) -> bool {
        self.rankings.is_local()
    }

    pub(crate) fn set_has_guests(&mut self, has_guests: bool) {
        self.rankings.has_guests = has_guests;
    }

    /// With the gateways that the table of clients names.
    pub(super) fn set_placed(&mut self, gateways: BTreeSet<SocketAddr>) {
        self.rankings.placed = gateways;
    }

    pub(super) fn set_others(&mut self, gateways: &BTreeSet<SocketAddr>) {
        self.rankings.others.clone_from(gateways);
    }

    pub(super) fn note_change(&mut self, now: Time) {
        (self.ranking_number, self.repeat_at, self.due) = (self.ranking_number + 1, now, Some(now));
        self.cut_spreading_short(now);
    }

    /// Due when a local gateway has a new line. What it sent on the last may be lost, and a client would get an error for that.
    pub fn resend(&mut self, now: Time) {
        // The silence may have been the line's, and an author that isn't waited for seems to have lost its watches.
        self.unanswered.clear();
        for (&number, round) in &mut self.rounds {
            let Some((caller, slot)) = round.subject else { continue };
            for (to, until) in round.asked.iter_mut().filter(|(_, until)| !until.is_zero()) {
                *until = (now + ANSWER_WITHIN).min(round.began + QUORUM_WITHIN).max(*until);
                self.outbox.push((*to, NoteMessage::Ask { number, caller, slot }));
            }
        }
        self.cut_spreading_short(now);
        self.due = Some(now);
    }

    pub(super) fn note_death(&mut self, gateway: SocketAddr) {
        self.rankings.note_death(gateway);
        self.unanswered.retain(|(other, _), _| *other != gateway);
        self.rounds.values_mut().filter_map(|it| it.asked.get_mut(&gateway)).for_each(|it| *it = Time::ZERO);
        self.due = self.due.map(|_| Time::ZERO);
    }

    fn begin_round(&mut self, subject: Option<(Caller, Option<u16>)>, now: Time) -> u64 {
        let number = self.take_number();
        self.rounds.insert(number, Round { began: now, subject, ..Round::default() });
        self.due = Some(now);
        number
    }

    /// Does nothing if the round has had a letter for that gateway.
    fn send(&mut self, round: u64, to: SocketAddr, message: NoteMessage, now: Time) {
        let can_be_sent = !self.rankings.is_alone || to == self.me.gateway;
        let Some(round) = self.rounds.get_mut(&round).filter(|it| can_be_sent && !it.asked.contains_key(&to))
        else {
            return;
        };
        let key = (to, round.subject.is_some());
        let silent = self.unanswered.get(&key).filter(|(_, last)| now < *last + SILENCE_LASTS);
        let first = silent.map_or(now, |(first, _)| *first);
        self.unanswered.insert(key, (first, now));
        round.asked.insert(to, if now < first + ANSWER_WITHIN { now + ANSWER_WITHIN } else { now });
        self.outbox.push((to, message));
        self.due = Some(now);
    }

    fn waits_until(&self, round: u64, now: Time) -> Option<Time> {
        self.rounds.get(&round)?.asked.values().copied().max().filter(|until| now < *until)
    }

    pub(super) fn receive(
        &mut self,
        from: SocketAddr,
        message: NoteMessage,
        watches: &mut Watches,
        now: Time,
    ) {
        match message {
            NoteMessage::Keep { number, .. } if from == self.me.gateway => {
                self.saving.take_if(|(saving, _)| *saving <= number);
                let saved = Vec::from_iter(self.unacknowledged.extract_if(.., |it| it.saved_after < number));
                saved.into_iter().for_each(|it| self.acknowledge(it.from, it.number));
                self.note_answer(self.me, number);
            }
            NoteMessage::Keep { number, notes } if notes.is_empty() => {
                self.rankings.note_passed_on(from, number)
            }
            NoteMessage::Keep { number, notes } => {
                self.keep(notes, now);
                let (saved_after, until) = (self.last_number, now + QUORUM_WITHIN);
                self.unacknowledged.push(Unacknowledged { from, number, saved_after, until });
            }
            NoteMessage::Ask { number, caller, slot } => {
                self.call_roll(Asker::Gateway(from), number, (caller, slot), now)
            }
            NoteMessage::LeftKeys { number, keys } => {
                self.rounds.entry(number).and_modify(|round| _ = round.left_keys.insert(from, keys));
            }
            NoteMessage::Answer { number, process, notes, reports, losses } => {
                self.keep(notes, now);
                watches.receive(reports, now);
                self.note_answer(Author { gateway: from, process }, number);
                self.rounds.entry(number).and_modify(|round| round.add(from, losses));
            }
        }
        self.due = Some(now);
    }

    fn note_answer(&mut self, author: Author, number: u64) {
        let round = self.rounds.get_mut(&number);
        self.unanswered.remove(&(author.gateway, true));
        if round.as_ref().is_none_or(|round| round.subject.is_none()) {
            self.unanswered.remove(&(author.gateway, false));
        }
        if let Some(round) = round {
            round.asked.insert(author.gateway, Time::ZERO);
            round.answered.insert(author);
        }
    }

    pub(super) fn step(
        &mut self,
        ranking: &Ranking,
        watches: &Watches,
        now: Time,
    ) -> Vec<(SocketAddr, NoteMessage)> {
        if self.due.is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.rounds.retain(|_, round| now < round.began + ANSWERS_LAST);
        self.unanswered.retain(|_, (_, last)| now < *last + SILENCE_LASTS);
        self.rankings.follow(ranking, now);
        self.closed.prune(now);
        // One round at a time, so that busy callers share them.
        if self.spreading_waits_until(now).is_none() {
            self.end_spreading(now);
            self.spread(now);
        }
        let is_watched = self.own.values().any(|own| !own.watches.is_empty());
        let is_passing_on = self.rankings.passes_on_since().is_some();
        let is_idle = self.own.is_empty() && self.kept.is_empty() && self.rounds.is_empty() && !is_passing_on;
        self.due = match &self.spreading {
            Some(_) => self.spreading_waits_until(now).or(Some(now)),
            None if is_watched => Some(now + PRUNE_EVERY),
            None => (!is_idle).then_some(self.repeat_at),
        };
        self.due = self.due.into_iter().chain(self.review_roll_calls(watches, now)).min();
        self.save_kept(now);
        std::mem::take(&mut self.outbox)
    }

    /// To be saved. A local gateway holds nobody else's.
    fn all(&self, now: Time) -> Vec<Note> {
        let kept = self.kept.values().filter(|_| !self.rankings.is_local()).flat_map(BTreeMap::values);
        let kept = kept.map(|kept| kept.at(now));
        self.own.iter().map(|(caller, own)| own.note(*caller, self.me)).chain(kept).collect()
    }

    /// A holder that had restarted would otherwise deny a watch whose author is still down.
    fn save_kept(&mut self, now: Time) {
        self.unacknowledged.retain(|it| now < it.until);
        if self.unacknowledged.is_empty() {
            return;
        }
        if self.saving.is_none_or(|(_, until)| until <= now) {
            let number = self.take_number();
            self.saving = Some((number, now + SAVE_AGAIN_AFTER));
            self.outbox.push((self.me.gateway, NoteMessage::Keep { number, notes: self.all(now) }));
        }
        self.due = self.due.into_iter().chain(self.saving.map(|(_, until)| until)).min();
    }

    fn acknowledge(&mut self, to: SocketAddr, number: u64) {
        let (process, (notes, reports, losses)) = (self.me.process, Default::default());
        self.outbox.push((to, NoteMessage::Answer { number, process, notes, reports, losses }));
    }
}

#[cfg(test)]
mod tests;
