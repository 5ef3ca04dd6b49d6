//! Sends a gateway's notes to their holders, in one round at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ebb_protocol::Time;

use super::holders::{Quorum, holders};
use super::{Note, NoteMessage, NotedSlot, Notes, REPEAT_EVERY};
use crate::moves::letter::Caller;
use crate::ranking::Ranking;

/// A gateway that has left the ranking may soon be switched off, and the others hear of the change at different times.
/// So it repeats its notes this often at first.
const PASS_ON_EVERY: Duration = Duration::from_millis(250);
const PASS_ON_FOR: Duration = Duration::from_secs(5);

/// The round that is spreading a gateway's notes.
pub(super) struct Spreading {
    round: u64,
    unspread: Vec<Unspread>,
    /// Those that must have its notes, if it has left the ranking and is passing them all on.
    heirs: Option<Vec<Quorum>>,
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
        let for_quorums = || unspread.iter().find_map(|it| self.awaits(round, &it.quorum, now));
        self.waits_until(*number, now).or_else(for_quorums)
    }

    /// A note that too few holders have is sent again, perhaps to others.
    pub(super) fn end_spreading(&mut self, now: Time) {
        let Some(Spreading { round: number, unspread, heirs }) = self.spreading.take() else { return };
        let round = self.rounds.remove(&number).unwrap_or_default();
        if heirs.is_some_and(|heirs| heirs.iter().all(|quorum| round.meets(quorum, self.me))) {
            let others = self.rankings.gateways().into_iter().filter(|it| *it != self.me.gateway);
            self.outbox.extend(others.map(|to| (to, NoteMessage::Keep { number, notes: Vec::new() })));
        }
        for Unspread { caller, quorum, slots } in unspread {
            if round.meets(&quorum, self.me) {
                slots.iter().for_each(|slot| _ = slot.0.fetch_or(NotedSlot::bit(caller), Relaxed));
            } else {
                self.change(caller, now);
            }
        }
    }

    /// Sends the notes that have changed, and now and then all.
    pub(super) fn spread(&mut self, ranking: &Ranking, now: Time) {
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
                let quorum = self.rankings.to_keep(caller.source, author.gateway);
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
        let left_at = self.rankings.left_at(author.gateway).filter(|_| repeats);
        if repeats {
            let has_just_left = left_at.is_some_and(|at| now < at + PASS_ON_FOR);
            self.repeat_at = now + if has_just_left { PASS_ON_EVERY } else { REPEAT_EVERY };
            self.kept.retain(|caller, all| {
                all.retain(|_, kept| now < kept.until);
                all.values_mut().for_each(|kept| kept.prune(now));
                for kept in all.values().filter(|kept| kept.note.concerns(None)) {
                    let holders = holders(ranking, caller.source);
                    holders.into_iter().for_each(|to| letters.entry(to).or_default().push(kept.at(now)));
                }
                !all.is_empty()
            });
        }
        let heirs = left_at.map(|_| {
            let sources = BTreeSet::from_iter(letters.values().flatten().map(|note| note.caller.source));
            sources.into_iter().map(|source| self.rankings.to_keep(source, author.gateway)).collect()
        });
        letters.remove(&author.gateway);
        letters.extend(saves.then(|| (author.gateway, self.all(now))));
        if !letters.is_empty() || heirs.is_some() {
            let number = self.begin_round(false, now);
            letters
                .into_iter()
                .for_each(|(to, notes)| self.send(number, to, NoteMessage::Keep { number, notes }, now));
            self.spreading = Some(Spreading { round: number, unspread, heirs });
        }
    }
}
