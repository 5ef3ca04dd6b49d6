//! Sends a gateway's notes to their holders, in one round at a time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;

use ebb_protocol::Time;

use super::holders::{Quorum, holders};
use super::{Note, NoteMessage, NotedSlot, Notes, REPEAT_EVERY};
use crate::moves::letter::Caller;
use crate::ranking::Ranking;

/// A caller's watches that wait for its note to be spread.
pub(super) struct Unspread {
    caller: Caller,
    quorum: Quorum,
    slots: Vec<NotedSlot>,
}

impl Notes {
    pub(super) fn spreading_waits_until(&self, now: Time) -> Option<Time> {
        let (number, unspread) = self.spreading.as_ref()?;
        let round = self.rounds.get(number)?;
        let for_quorums = || unspread.iter().find_map(|it| round.awaits(&it.quorum, self.me, now));
        self.waits_until(*number, now).or_else(for_quorums)
    }

    /// A note that too few holders have is sent again, perhaps to others.
    pub(super) fn end_spreading(&mut self, now: Time) {
        let Some((round, unspread)) = self.spreading.take() else { return };
        let round = self.rounds.remove(&round).unwrap_or_default();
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
                let quorum = Quorum::to_keep(holders(ranking, caller.source));
                own.holders.extend(&quorum.among);
                own.holders.iter().for_each(|to| letters.entry(*to).or_default().push(note.clone()));
                let open = own.slots.iter().filter_map(|(_, users)| users.upgrade());
                let slots = Vec::from_iter(
                    open.filter(|it| it.load(Relaxed) & NotedSlot::bit(caller) == 0).map(NotedSlot),
                );
                unspread.extend((!slots.is_empty()).then_some(Unspread { caller, quorum, slots }));
                saves = true;
            }
            has_changed || !repeats || own.count() > 0
        });
        if repeats {
            self.repeat_at = now + REPEAT_EVERY;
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
        letters.remove(&author.gateway);
        letters.extend(saves.then(|| (author.gateway, self.all(now))));
        if !letters.is_empty() {
            let number = self.begin_round(now);
            letters
                .into_iter()
                .for_each(|(to, notes)| self.send(number, to, NoteMessage::Keep { number, notes }, now));
            self.spreading = Some((number, unspread));
        }
    }
}
