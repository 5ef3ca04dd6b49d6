//! A primary's part in a proof: a nonce is logged, and each replica that has synced it vouches for its files.

use ebb_protocol::control::ShardNews;
use ebb_protocol::guard::Guard;
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, Time};

use crate::local::{Local, Term};
use crate::message::Ask;
use crate::timing;

pub(crate) struct Proof {
    pub nonce: u64,
    /// The entry that holds the nonce.
    index: u64,
    exclusion: Exclusion,
    /// Replicas, the primary included, that haven't vouched yet.
    missing: Vec<MemberId>,
    started: Time,
    asked: Time,
    was_committed: bool,
    awaits_disk: bool,
}

impl Proof {
    pub fn new(nonce: u64, index: u64, exclusion: Exclusion, replicas: Vec<MemberId>, now: Time) -> Self {
        Self {
            nonce,
            index,
            exclusion,
            missing: replicas,
            started: now,
            asked: now,
            was_committed: false,
            awaits_disk: false,
        }
    }

    pub fn vouched(&mut self, member: MemberId) {
        self.missing.retain(|&missing| missing != member && Guard::EveryReplicaVouches.holds());
    }

    /// Returns whether there is more to do.
    pub fn advance<S: Store, R>(&mut self, local: &mut Local<S, R>, term: Term) -> bool {
        // A follower vouches only once it has synced the nonce. If that is slow to be heard of, it is asked meanwhile,
        // since a slow link leaves no time for two round trips.
        let is_committed = local.committed(term.shard) >= self.index;
        // A replica that is still reading its files says nothing, and mostly needs only a moment.
        let least_gap = if is_committed { timing::TICK / 2 } else { timing::RESEND };
        let gap = (local.since(self.started) / 4).clamp(least_gap, timing::RESEND);
        let is_due = is_committed != self.was_committed || local.since(self.asked) > gap;
        if (is_due || self.awaits_disk) && is_committed && local.is_full(term.shard) {
            if local.store.is_on_disk(term.shard, self.exclusion) {
                self.vouched(local.me);
            }
            self.awaits_disk = local.await_reads(term.shard);
        }
        if is_due {
            (self.asked, self.was_committed) = (local.now, is_committed);
            let me = local.me;
            for &member in self.missing.iter().filter(|&&member| member != me) {
                local.ask(
                    member,
                    term,
                    Ask::Vouch { nonce: self.nonce, index: self.index, exclusion: self.exclusion },
                );
            }
        }
        if self.missing.is_empty() {
            local.report(term, ShardNews::Proved { nonce: self.nonce });
        }
        !self.missing.is_empty() && local.since(self.started) < timing::PROOF
    }
}
