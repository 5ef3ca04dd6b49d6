//! Sends a gateway's notes to their holders, in one round at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ebb_protocol::Time;

use super::holders::Quorum;
use super::{Note, NoteMessage, NotedSlot, Notes, QUORUM_WITHIN, REPEAT_EVERY, RETRY_EVERY};
use crate::moves::letter::Caller;

/// A gateway that has left the ranking may soon be switched off, and the others hear of the change at different times.
/// So it repeats its notes this often at first.
const PASS_ON_EVERY: Duration = Duration::from_millis(250);
const PASS_ON_FOR: Duration = Duration::from_secs(5);
/// One that stays is in less of a hurry, and each of its letters takes a new connection.
const STAYERS_PASS_ON_AFTER: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(2500)];

/// The round that is spreading a gateway's notes.
pub(super) struct Spreading {
    round: u64,
    unspread: Vec<Unspread>,
    /// Those that must have its notes, if it is passing them all on. They are with the digest of their ranking.
    heirs: Option<(Vec<Quorum>, u64)>,
}

/// A caller's watches that wait for its note to be spread.
struct Unspread {
    caller: Caller,
    quorum: Quorum,
    slots: Vec<NotedSlot>,
}

impl Notes {
    pub(super) fn spreading_waits_until(&self, now: Time) -> Option<Time> {
        let Spreading { round: number, unspread, .. } = self.spreading.as_ref()?;
        let round = self.rounds.get(number)?;
        let may_answer = |it| round.asked.get(it).is_some_and(|until| !until.is_zero());
        let for_quorums = || {
            let unmet = unspread.iter().map(|it| &it.quorum).filter(|it| !round.meets(it, self.me));
            let wait =
                unmet.map(|it| if it.among.iter().any(may_answer) { QUORUM_WITHIN } else { RETRY_EVERY });
            Some(round.began + wait.max()?).filter(|until| now < *until)
        };
        self.waits_until(*number, now).or_else(for_quorums)
    }

    /// Ends a round that lacks a quorum, since the next may find one.
    pub(super) fn cut_spreading_short(&mut self, now: Time) {
        let Some(Spreading { round, unspread, .. }) = &self.spreading else { return };
        if self
            .rounds
            .get(round)
            .is_some_and(|round| unspread.iter().any(|it| !round.meets(&it.quorum, self.me)))
        {
            self.end_spreading(now);
        }
    }

    /// A note that too few holders have is sent again, perhaps to others.
    pub(super) fn end_spreading(&mut self, now: Time) {
        let Some(Spreading { round: number, unspread, heirs }) = self.spreading.take() else { return };
        let round = self.rounds.remove(&number).unwrap_or_default();
        if let Some((_, number)) = heirs.filter(|(heirs, _)| heirs.iter().all(|it| round.meets(it, self.me)))
        {
            let others = self.rankings.audience().into_iter();
            self.outbox.extend(others.map(|to| (to, NoteMessage::Keep { number, notes: Vec::new() })));
        }
        let unsaved = self.unanswered.get(&(self.me.gateway, false));
        let is_disk_silent = unsaved.is_some_and(|(since, _)| now >= *since + QUORUM_WITHIN);
        for Unspread { caller, quorum, slots } in unspread {
            let mark = |bit| slots.iter().for_each(|slot| _ = slot.0.fetch_or(bit, Relaxed));
            if round.meets(&quorum, self.me) {
                mark(NotedSlot::bit(caller));
                continue;
            }
            if is_disk_silent && self.rankings.is_private(caller.source) {
                mark(NotedSlot::DISK_IS_SILENT);
            }
            self.change(caller, now);
        }
    }

    /// Due at each repeat. Returns whether this one passes the notes on.
    fn plan_repeat(&mut self, now: Time) -> bool {
        self.repeat_at = now + REPEAT_EVERY;
        let Some(since) = self.rankings.passes_on_since() else { return false };
        if self.rankings.has_left() {
            self.repeat_at = if now < since + PASS_ON_FOR { now + PASS_ON_EVERY } else { self.repeat_at };
            return true;
        }
        let times = STAYERS_PASS_ON_AFTER.map(|wait| since + wait);
        self.repeat_at = times.into_iter().find(|at| now < *at).unwrap_or(self.repeat_at);
        (times[0]..since + PASS_ON_FOR).contains(&now)
    }

    /// Sends the notes that have changed, and now and then all.
    pub(super) fn spread(&mut self, now: Time) {
        let (repeats, author) = (now >= self.repeat_at, self.me);
        let mut letters = BTreeMap::<SocketAddr, Vec<Note>>::new();
        let (mut unspread, mut saves) = (Vec::new(), false);
        self.last_number += 1;
        self.own.retain(|&caller, own| {
            own.prune(now);
            let has_changed = std::mem::take(&mut own.has_changed);
            own.version = if has_changed { self.last_number } else { own.version };
            if has_changed || repeats {
                let note = own.note(caller, author);
                let quorum = self.rankings.to_keep(caller.source);
                own.holders.extend(&quorum.among);
                own.holders.iter().for_each(|to| letters.entry(*to).or_default().push(note.clone()));
                let open = own.watches.iter().filter_map(|watch| watch.noted.upgrade());
                let slots = Vec::from_iter(
                    open.filter(|it| it.load(Relaxed) & NotedSlot::bit(caller) == 0).map(NotedSlot),
                );
                unspread.extend((!slots.is_empty()).then_some(Unspread { caller, quorum, slots }));
                saves = true;
            }
            has_changed || !repeats || own.count() > 0
        });
        let passes_on = repeats && self.plan_repeat(now);
        if repeats {
            self.kept.retain(|caller, all| {
                all.retain(|_, kept| now < kept.until);
                all.values_mut().for_each(|kept| kept.prune(now));
                for kept in all.values().filter(|kept| kept.note.concerns(None) && !self.rankings.is_local())
                {
                    let holders = self.rankings.holders_of(caller.source);
                    holders.into_iter().for_each(|to| letters.entry(to).or_default().push(kept.at(now)));
                }
                !all.is_empty()
            });
        }
        let heirs = passes_on.then(|| {
            let sources = BTreeSet::from_iter(letters.values().flatten().map(|note| note.caller.source));
            (
                sources.into_iter().map(|source| self.rankings.to_keep(source)).collect(),
                self.rankings.digest(),
            )
        });
        saves |= letters.remove(&author.gateway).is_some() && passes_on;
        letters.extend(saves.then(|| (author.gateway, self.all(now))));
        if !letters.is_empty() || heirs.is_some() {
            let number = self.begin_round(None, now);
            letters
                .into_iter()
                .for_each(|(to, notes)| self.send(number, to, NoteMessage::Keep { number, notes }, now));
            self.spreading = Some(Spreading { round: number, unspread, heirs });
        }
    }
}
