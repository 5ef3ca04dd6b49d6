//! A replica or learner taking a primary's log.
//!
//! A follower whose disk is short of room turns values away, as if they had been lost, and the primary sends them again.
//! A proposed epoch holds reads until its followers have them, so one that can't take them asks to be left out.

use ebb_protocol::guard::Guard;
use ebb_protocol::log::{Entry, EntryId, LogShape, Position};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::store::{SMALL_WRITE_BYTES, Store, Taker};
use ebb_protocol::{EpochNumber, MemberId, Time};

use crate::local::{Durable, Local, Term};
use crate::message::{Ack, Answer, Append};
use crate::timing;

/// The last entry that came from a primary. It outlasts the follower's role, since a primary may succeed itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct Taken {
    leads_since: EpochNumber,
    last: EntryId,
}

pub(crate) struct Follower {
    pub term: Term,
    pub primary: MemberId,
    /// How far the log is known to equal the primary's.
    matched: u64,
    /// What the latest sync asked for will make true.
    syncing: (u64, bool),
    ack: Ack,
    owes_ack: bool,
    brake: Brake,
    /// The last entries were overdue, and still didn't fit.
    pub is_out_of_room: bool,
}

#[derive(Clone, Copy, Default)]
enum Brake {
    #[default]
    Off,
    /// Entries have been turned away since then.
    On(Time),
    /// Until then it takes what was overdue.
    Yields(Time),
}

impl Follower {
    pub fn new(term: Term, primary: MemberId) -> Self {
        let (ack, brake) = Default::default();
        Self {
            term,
            primary,
            matched: 0,
            syncing: (0, false),
            ack,
            owes_ack: false,
            brake,
            is_out_of_room: false,
        }
    }

    /// Deletions queue behind what is turned away, so nothing waits for long if it fits at all.
    fn has_room<S: Store, R>(&mut self, local: &Local<S, R>, entries: &[Entry]) -> bool {
        let taker = match self.brake {
            Brake::On(since) if local.since(since) >= timing::LONGEST_BRAKE => Taker::OverdueFollower,
            Brake::Yields(until) if local.now < until => Taker::OverdueFollower,
            _ => Taker::Follower,
        };
        let is_bulk = |entry: &Entry| {
            !local.log(self.term.shard).contains(entry.position)
                && (entry.size() > SMALL_WRITE_BYTES || entry.effects().any(|effect| effect.value.is_some()))
        };
        let has_room = local.store.has_room(self.term.shard, entries.iter().map(Entry::size).sum(), taker)
            || !entries.iter().any(is_bulk);
        self.is_out_of_room = !has_room && taker == Taker::OverdueFollower;
        self.brake = match (self.brake, has_room, taker) {
            (Brake::On(_), true, Taker::OverdueFollower) => Brake::Yields(local.now + timing::RESEND),
            (Brake::Yields(_), true, Taker::OverdueFollower) | (Brake::On(_), false, _) => self.brake,
            (_, true, _) => Brake::Off,
            (_, false, _) => Brake::On(local.now),
        };
        has_room
    }

    pub fn append<S: Store, R>(&mut self, local: &mut Local<S, R>, taken: &mut Taken, mut append: Append) {
        let shard = self.term.shard;
        if taken.leads_since != append.leads_since {
            *taken = Taken { leads_since: append.leads_since, ..Taken::default() };
        }
        self.ack.taken = taken.last;
        let has_no_data = local.log(shard).last() == Position::default();
        if append.may_start_log && has_no_data && append.previous != Position::default() {
            local.store.start_log(shard, append.previous);
        }
        let checksum = append.entries.first().map_or(append.checksum, Entry::previous);
        if matches!(self.brake, Brake::On(_)) && append.previous.index > local.log(shard).last().index {
            // A gap would have the entries sent again at once. Nothing after `taken` is committed, so reads can go on.
            if taken.last.position == local.log(shard).last() && append.round > self.ack.round {
                (self.ack.round, self.owes_ack) = (append.round, true);
            }
            return;
        } else if !append.entries.is_empty() && !self.has_room(local, &append.entries) {
            (append.entries, append.checksum) = (Vec::new(), checksum);
        }
        let mut previous = EntryId { position: append.previous, checksum };
        if previous == taken.last && self.matched > 0 {
            // That saves hashing its own entry.
            previous = append.previous.into();
        }
        let senders_own = last_of_senders_own(local.log(shard), taken, &append);
        if !local.adopt_above(senders_own, self.term, previous, &append.entries) {
            if senders_own > 0 && local.log(shard).contains(append.previous) {
                // That shows the sender that it is one of two copies.
                self.owes_ack = true;
                return;
            }
            return local.answer(self.primary, self.term, Answer::Gap);
        }
        let end = append.entries.last().map_or(append.previous, |entry| entry.position);
        if end > taken.last.position {
            taken.last = EntryId { position: end, checksum: append.checksum };
        }
        (self.ack.taken, self.matched) = (taken.last, self.matched.max(end.index));
        let committed =
            if Guard::CommittedTrees.holds() { append.committed.min(self.matched) } else { self.matched };
        if committed > local.committed(shard) {
            local.store.commit(shard, committed);
        }
        self.owes_ack |= append.wants_ack || append.round > self.ack.round;
        self.ack.round = self.ack.round.max(append.round);
    }

    pub fn synced(&mut self, durable: Durable) {
        assert!(durable.index <= self.matched, "only what equals the primary's log is acknowledged");
        self.ack.durable = durable.index;
        self.ack.full = durable.full;
        self.owes_ack = true;
    }

    pub fn flush<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        let state = (self.matched, local.is_sound(self.term.shard));
        if self.matched > 0 && std::mem::replace(&mut self.syncing, state) != state {
            local.await_sync(self.term, self.matched);
        }
        if std::mem::take(&mut self.owes_ack) {
            local.answer(
                self.primary,
                self.term,
                Answer::Ack(Ack { is_slow: local.is_sidelined, ..self.ack }),
            );
        }
    }

    pub fn vouch<S: Store, R>(&self, local: &mut Local<S, R>, nonce: u64, index: u64, exclusion: Exclusion) {
        let shard = self.term.shard;
        let mut is_on_disk =
            || self.ack.full && local.is_full(shard) && local.store.is_on_disk(shard, exclusion);
        if self.ack.durable >= index && (!Guard::OnlyReplicasOnDiskVouch.holds() || is_on_disk()) {
            local.answer(self.primary, self.term, Answer::Vouched { nonce });
        }
    }
}

/// The last index at which the log has an entry from the sender. Only another copy of it would replace that.
fn last_of_senders_own(log: &LogShape, taken: &Taken, append: &Append) -> u64 {
    let has_led = |epoch: EpochNumber| {
        let mut positions = [append.previous].into_iter().chain(append.entries.iter().map(|it| it.position));
        epoch >= append.leads_since.max(append.previous.epoch) && positions.any(|it| it.epoch == epoch)
    };
    let ends = log.ends.iter().copied().filter(|end| has_led(end.epoch));
    let own = ends.chain(Some(taken.last.position).filter(|it| log.contains(*it)));
    own.map(|it| it.index).max().filter(|_| Guard::ChecksumsAgree.holds()).unwrap_or(0)
}
