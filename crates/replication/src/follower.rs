//! A replica or learner taking a primary's log.

use ebb_protocol::MemberId;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::store::Store;

use crate::checksum::Checksum;
use crate::local::{Durable, Local, Term};
use crate::message::{Ack, Answer, Append};

pub(crate) struct Follower {
    pub term: Term,
    pub primary: MemberId,
    /// How far the log is known to equal the primary's.
    matched: u64,
    /// What the latest sync asked for will make true.
    syncing: (u64, bool),
    ack: Ack,
    owes_ack: bool,
}

impl Follower {
    pub fn new(term: Term, primary: MemberId, checksum: Checksum) -> Self {
        let ack = Ack { checksum, ..Ack::default() };
        Self { term, primary, matched: 0, syncing: (0, false), ack, owes_ack: false }
    }

    pub fn checksum(&self) -> Checksum {
        self.ack.checksum
    }

    pub fn append<S: Store, R>(&mut self, local: &mut Local<S, R>, append: Append) {
        let shard = self.term.shard;
        local.note_fork(shard, append.forked_in);
        let Some(checksum) = self.ack.checksum.follow(&append.entries, append.checksum) else {
            // Its own checksum tells the sender.
            self.owes_ack = true;
            return local.note_fork(shard, self.term.epoch);
        };
        let has_no_data = local.log(shard).last() == Position::default();
        if append.may_start_log && has_no_data && append.previous != Position::default() {
            local.store.start_log(shard, append.previous);
        }
        if !local.adopt(self.term, append.previous, &append.entries) {
            return local.answer(self.primary, self.term, Answer::Gap);
        }
        self.ack.checksum = checksum;
        self.matched = self.matched.max(append.previous.index + append.entries.len() as u64);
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
