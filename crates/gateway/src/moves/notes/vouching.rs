//! How a gateway vouches for its watches, before it tells an inquiry that none of them is lost.
//!
//! A client may be back before the event loop of its old connection has seen that end. So each inquiry has a *roll call*,
//! which polls the sockets of the watches that it concerns. If one has ended, the inquiry waits until its event loop has
//! said how. A watch for which nobody has vouched in time counts as cut.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::format::Feature;

use super::{ANSWER_WITHIN, Ending, Loss, NoteMessage, Notes, QUORUM_WITHIN, REMEMBERED_FOR, Watch};
use crate::moves::letter::Caller;
use crate::moves::watches::Watches;

const POLL_EVERY: Duration = Duration::from_millis(1);
/// The rest of another gateway's patience is for the letters.
const VOUCH_WITHIN: Duration = ANSWER_WITHIN.saturating_sub(Duration::from_millis(100));

/// What the kernel knows of a client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketState {
    Open,
    /// The client has ended its stream.
    HungUp,
    Reset,
}

/// Looks at a socket, from any thread.
pub type Poller = Box<dyn Fn() -> SocketState + Send + Sync>;

/// A connection that has watched. Dropping it says that any watch that it has lost is noted as lost.
pub struct Watcher {
    poll: Poller,
    /// It shows no library, and has sent its transaction. Scripts hang up at that point, and would wait for each other.
    may_be_done_sending: AtomicBool,
}

pub(super) enum Asker {
    /// One of this gateway's connections, with its own watches.
    Connection(Weak<Watcher>),
    Gateway(SocketAddr),
}

pub(super) struct RollCall {
    asker: Asker,
    /// Of the asker's round.
    number: u64,
    subject: (Caller, Option<u16>),
    until: Time,
    /// While another process has some of the connections, it waits for this reading of that one's notes.
    reading: u64,
    /// An asker that learns of the successor's note asks there too.
    awaits_a_receipt: bool,
    /// `None` before the first poll. Later ones leave out the connections that have ended since, or it might never end.
    doubted: Option<Vec<Watch>>,
}

impl Watcher {
    pub fn new(poll: Poller) -> Arc<Self> {
        Arc::new(Self { poll, may_be_done_sending: false.into() })
    }

    pub fn set_may_be_done_sending(&self, may_be: bool) {
        self.may_be_done_sending.store(may_be, Relaxed);
    }
}

impl Watch {
    fn is_in_doubt(&self) -> bool {
        let has_ended = |watcher: Arc<Watcher>| match (watcher.poll)() {
            SocketState::Open => false,
            SocketState::HungUp => !watcher.may_be_done_sending.load(Relaxed),
            SocketState::Reset => true,
        };
        self.noted.strong_count() > 0 && self.watcher.upgrade().is_some_and(has_ended)
    }
}

impl Asker {
    fn owns(&self, watch: &Watch) -> bool {
        matches!(self, Self::Connection(own) if own.ptr_eq(&watch.watcher))
    }
}

impl Notes {
    fn watches_of(&self, (caller, slot): (Caller, Option<u16>)) -> impl Iterator<Item = &Watch> {
        let all = self.own.get(&caller).into_iter().flat_map(|own| &own.watches);
        all.filter(move |watch| slot.is_none_or(|slot| slot == watch.slot))
    }

    pub(super) fn call_roll(&mut self, asker: Asker, number: u64, subject: (Caller, Option<u16>), now: Time) {
        let until = now + if matches!(asker, Asker::Gateway(_)) { VOUCH_WITHIN } else { QUORUM_WITHIN };
        let reading = self.division.ask_for_a_reading();
        if let Asker::Connection(_) = asker {
            if self.division.has_read(reading) && self.watches_of(subject).all(|watch| asker.owns(watch)) {
                return;
            }
            self.rounds.entry(number).and_modify(|round| round.awaits_a_roll_call = true);
        }
        self.roll_calls.push(RollCall {
            asker,
            number,
            subject,
            until,
            reading,
            awaits_a_receipt: false,
            doubted: None,
        });
        self.due = Some(now);
    }

    /// Returns when to look again.
    pub(super) fn review_roll_calls(&mut self, watches: &Watches, now: Time) -> Option<Time> {
        // A crowd of inquiries about one slot shares its polls.
        let mut polled = BTreeMap::new();
        for mut call in std::mem::take(&mut self.roll_calls) {
            let poll =
                || Vec::from_iter(self.watches_of(call.subject).filter(|it| it.is_in_doubt()).cloned());
            let mut doubted = call
                .doubted
                .take()
                .unwrap_or_else(|| polled.entry(call.subject).or_insert_with(poll).clone());
            doubted.retain(|watch| !call.asker.owns(watch) && watch.is_in_doubt());
            let awaits_a_receipt = self.awaits_a_receipt(call.subject, now);
            // The answer must name the successor's note, which was saved before the receipt was given.
            if std::mem::replace(&mut call.awaits_a_receipt, awaits_a_receipt) && !awaits_a_receipt {
                call.reading = self.division.ask_for_a_reading();
            }
            let has_read = self.division.has_read(call.reading);
            // A predecessor will never have its successor's watches, and another gateway's inquiry doesn't move there.
            let may_get_them = !(self.division.is_passing_on() && matches!(call.asker, Asker::Gateway(_)));
            if now < call.until && may_get_them && self.lacks_some_watches(call.subject) {
                self.division.ask_for_a_reading();
                // The sockets that arrive meanwhile must be polled too.
                self.roll_calls.push(RollCall { doubted: None, ..call });
                continue;
            }
            if now < call.until && (awaits_a_receipt || !has_read || !doubted.is_empty()) {
                self.roll_calls.push(RollCall { doubted: Some(doubted), ..call });
                continue;
            }
            let unread = (!has_read).then(|| (self.take_number(), call.subject.1.unwrap_or(0)));
            let unvouched = doubted.iter().map(|watch| (watch.number, watch.slot)).chain(unread);
            let losses = unvouched.map(|(number, slot)| Loss { number, slot, ending: Ending::UNKNOWN });
            match call.asker {
                Asker::Gateway(to) => self.answer(to, call.number, call.subject, losses, watches, now),
                Asker::Connection(_) => {
                    let Some(round) = self.rounds.get_mut(&call.number) else { continue };
                    round.awaits_a_roll_call = false;
                    round.add(self.me.gateway, losses);
                }
            }
        }
        (!self.roll_calls.is_empty()).then_some(now + POLL_EVERY)
    }

    fn answer(
        &mut self,
        to: SocketAddr,
        number: u64,
        (caller, slot): (Caller, Option<u16>),
        unvouched: impl Iterator<Item = Loss>,
        watches: &Watches,
        now: Time,
    ) {
        let mut notes = Vec::from_iter(self.kept_for(caller).map(|kept| kept.at(now)));
        notes.retain(|note| note.age < REMEMBERED_FOR);
        let losses = Vec::from_iter(self.losses(caller, slot).into_iter().chain(unvouched));
        let keys = self.closed.of(&losses);
        if !keys.losses.is_empty() && self.features.has(Feature::LeftKeys) {
            self.outbox.push((to, NoteMessage::LeftKeys { number, keys }));
        }
        let (process, reports) = (self.me.process, watches.lost_by(caller, now));
        self.outbox.push((to, NoteMessage::Answer { number, process, notes, reports, losses }));
    }
}
