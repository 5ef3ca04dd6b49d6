//! Notes while an upgrade divides a gateway's connections between two processes.
//!
//! The two have one address, so neither can ask the other. They share their folder instead. Each reads the other's notes
//! before it answers for the gateway. A watch that is passed on counts as cut, until the successor has spread a note of its
//! own and left a *receipt*. So it is still known of if the successor dies or drops it.
//!
//! Neither can vouch for the other's watches. So an inquiry waits until those have arrived, or its own connection has moved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use ebb_protocol::Time;

use super::{Author, Ending, Note, NotedSlot, Notes};
use crate::moves::letter::Caller;

/// A predecessor waits no longer before it ends.
const RECEIPT_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Division {
    is_divided: bool,
    readings_begun: u64,
    readings_ended: u64,
    is_to_read: bool,
    /// An earlier release gives none.
    expects_receipts: bool,
    /// By their receipts.
    passed: BTreeMap<u64, Passed>,
    /// Each receipt with the watches that must first be spread, and until when it is of use.
    taken: Vec<(u64, Vec<NotedSlot>, Time)>,
}

struct Passed {
    callers: [Caller; 2],
    losses: RangeInclusive<u64>,
    until: Time,
}

/// What is to be done in the gateway's folder.
#[derive(Default)]
pub struct Exchange {
    /// To be left for the predecessor.
    pub receipts: Vec<u64>,
    /// The successor's are to be read.
    pub awaits_receipts: bool,
    /// The other process's notes are to be read, under this number.
    pub reading: Option<u64>,
}

impl Division {
    pub fn ask_for_a_reading(&mut self) -> u64 {
        self.is_to_read |= self.is_divided;
        self.readings_begun + 1
    }

    pub fn has_read(&self, reading: u64) -> bool {
        !self.is_divided || self.readings_ended >= reading
    }

    pub fn is_passing_on(&self) -> bool {
        self.expects_receipts
    }

    pub fn awaits_receipts(&self, now: Time) -> bool {
        self.passed.values().any(|it| now < it.until)
    }
}

impl Notes {
    /// The other process's last notes must be loaded before a division ends.
    pub(in crate::moves) fn set_divided(&mut self, is_divided: bool) {
        self.division.is_divided = is_divided;
    }

    pub fn expect_receipts(&mut self, is_to_expect: bool) {
        self.division.expects_receipts = is_to_expect;
    }

    /// For a connection that goes to the successor. Returns the receipt that this is to give.
    pub fn pass_on(&mut self, callers: [Caller; 2], slots: BTreeSet<u16>, now: Time) -> Option<u64> {
        if !self.division.expects_receipts || slots.is_empty() {
            return None;
        }
        let first = self.last_number + 1;
        slots.into_iter().for_each(|slot| self.add_lost(callers, slot, Ending::UNKNOWN, now));
        let passed = Passed { callers, losses: first..=self.last_number, until: now + RECEIPT_WITHIN };
        self.division.passed.insert(first, passed);
        Some(first)
    }

    /// Whether any of these losses only stands for a watch that is on its way to the successor.
    pub(super) fn awaits_a_receipt(&self, (caller, slot): (Caller, Option<u16>), now: Time) -> bool {
        let is_on_its_way = |number| {
            let passed = self.division.passed.range(..=number).next_back();
            passed.is_some_and(|(_, it)| it.losses.contains(&number) && now < it.until)
        };
        self.division.awaits_receipts(now)
            && self.losses(caller, slot).iter().any(|it| is_on_its_way(it.number))
    }

    /// Whether another process at this address has noted any of these watches, and so may have them still.
    pub(super) fn lacks_some_watches(&self, (caller, slot): (Caller, Option<u16>)) -> bool {
        let mut notes = self.kept_for(caller).map(|kept| &kept.note);
        self.division.is_divided && notes.any(|it| it.author.gateway == self.me.gateway && it.concerns(slot))
    }

    /// For a connection that has come from the predecessor, with the watches that are now noted here.
    pub fn take_on(&mut self, receipt: u64, slots: Vec<NotedSlot>, now: Time) {
        self.division.taken.push((receipt, slots, now + RECEIPT_WITHIN));
    }

    pub fn begin_exchange(&mut self, now: Time) -> Exchange {
        let division = &mut self.division;
        division.taken.retain(|(.., until)| now < *until);
        let spread = division.taken.extract_if(.., |(_, slots, _)| slots.iter().all(NotedSlot::is_spread));
        let receipts = spread.map(|(receipt, ..)| receipt).collect();
        let reading = std::mem::take(&mut division.is_to_read).then(|| {
            division.readings_begun += 1;
            division.readings_begun
        });
        Exchange { receipts, awaits_receipts: !division.passed.is_empty(), reading }
    }

    pub fn end_reading(&mut self, reading: u64, saved: Vec<(Author, Vec<Note>)>, now: Time) {
        saved.into_iter().for_each(|(author, notes)| self.load(author, notes, now));
        self.division.readings_ended = reading;
    }

    pub fn note_receipts(&mut self, receipts: Vec<u64>, now: Time) {
        let mut withdrawn = BTreeMap::<Caller, BTreeSet<u64>>::new();
        for Passed { callers, losses, .. } in receipts.iter().filter_map(|it| self.division.passed.remove(it))
        {
            callers.into_iter().for_each(|it| withdrawn.entry(it).or_default().extend(losses.clone()));
        }
        for (caller, numbers) in withdrawn {
            self.change(caller, now).lost.retain(|(loss, _)| !numbers.contains(&loss.number));
        }
    }
}
