//! A primary's part in consistent snapshots. [`ebb_protocol::backup`] says why they are right.

use ebb_protocol::Time;
use ebb_protocol::backup::{Hold, LoggedTime, ShardSnapshot, slots_of};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::EntryId;
use ebb_protocol::store::Store;

use super::Leader;
use crate::local::Local;
use crate::timing;

pub(super) struct OpenSnapshot {
    id: u64,
    shard: ShardSnapshot,
    /// `None` until it is released.
    confirming_round: Option<u64>,
    pub void_at: Time,
}

impl Leader {
    pub fn can_snapshot<S, R>(&self, local: &Local<S, R>) -> bool {
        self.serving_since.is_some() && self.epoch.takes_writes() && self.may_answer(local)
    }

    pub fn hold<S: Store, R>(&mut self, local: &Local<S, R>, hold: Hold) -> Option<ShardSnapshot> {
        if !self.can_snapshot(local) || self.is_in_snapshot(hold.snapshot) {
            return None;
        }
        let (id, log) = (self.term.shard, local.log(self.term.shard));
        // An uncommitted entry may be a write that got `UNCERTAIN`, whose client has since written to another shard.
        let (index, clock) = (log.last().index, self.overlay.clock.last_record());
        // A record may not say how far the time of day has jumped. The next heartbeat measures that.
        let is_in_doubt = self.overlay.clock.last_record().is_some_and(|it| it.jump_began().is_some());
        let jump = self.overlay.clock.jump.or((!is_in_doubt).then_some(0))?;
        let shard = ShardSnapshot {
            primary: local.me,
            shard: id,
            slots: slots_of(local.routing.sharding(), id)?,
            entry: EntryId { position: log.position_at(index)?, checksum: self.checksums.at(index)? },
            time: LoggedTime::of(clock).after_jump(jump),
        };
        let void_at = hold.ends_at(local.now);
        self.snapshots.push(OpenSnapshot {
            id: hold.snapshot,
            shard: shard.clone(),
            confirming_round: None,
            void_at,
        });
        Some(shard)
    }

    /// The last entry that may be committed.
    pub(super) fn held_at(&self) -> u64 {
        let held = self
            .snapshots
            .iter()
            .filter(|it| it.confirming_round.is_none() && Guard::CutsHoldCommits.holds());
        held.map(|it| it.shard.entry.position.index).min().unwrap_or(u64::MAX)
    }

    pub fn is_in_snapshot(&self, id: u64) -> bool {
        self.snapshots.iter().any(|it| it.id == id)
    }

    pub fn release(&mut self, now: Time, id: u64) {
        self.snapshots.retain(|snapshot| now < snapshot.void_at);
        for snapshot in self.snapshots.iter_mut().filter(|it| it.id == id && it.confirming_round.is_none()) {
            (snapshot.confirming_round, snapshot.void_at) = (Some(self.round + 1), now + timing::SILENCE);
            self.wants_round = true;
        }
    }

    pub fn take_confirmed<S: Store, R>(&mut self, local: &Local<S, R>, id: u64) -> Option<ShardSnapshot> {
        let rounds = self.voices().filter(|_| Guard::CutsAreConfirmed.holds()).map(|other| other.ack.round);
        let (confirmed, committed) = (rounds.min().unwrap_or(u64::MAX), local.committed(self.term.shard));
        let place = self.snapshots.iter().position(|it| {
            it.id == id
                && it.confirming_round.is_some_and(|round| round <= confirmed)
                && it.shard.entry.position.index <= committed
        })?;
        Some(self.snapshots.swap_remove(place).shard)
    }
}
