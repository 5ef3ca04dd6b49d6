//! A primary's part in a proof: a nonce is logged, then each replica vouches for its files.

use ebb_protocol::control::ShardNews;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, Time};

use crate::local::{Local, Term};
use crate::message::Ask;
use crate::timing;

pub(crate) struct Proof {
    pub nonce: u64,
    /// The entry that holds the nonce.
    index: u64,
    /// Replicas, the primary included, that haven't vouched yet.
    missing: Vec<MemberId>,
    started: Time,
    asked: Option<Time>,
}

impl Proof {
    pub fn new(nonce: u64, index: u64, replicas: Vec<MemberId>, now: Time) -> Self {
        Self { nonce, index, missing: replicas, started: now, asked: None }
    }

    pub fn vouched(&mut self, member: MemberId) {
        self.missing.retain(|&missing| missing != member);
    }

    /// Returns whether there is more to do.
    pub fn advance<S: Store, R>(&mut self, local: &mut Local<S, R>, term: Term) -> bool {
        let is_due = self.asked.is_none_or(|asked| local.since(asked) > timing::RESEND);
        if is_due && local.committed(term.shard) >= self.index {
            self.asked = Some(local.now);
            if local.is_full(term.shard) && local.store.is_on_disk(term.shard) {
                self.vouched(local.me);
            }
            let me = local.me;
            for &member in self.missing.iter().filter(|&&member| member != me) {
                local.ask(member, term, Ask::Vouch { nonce: self.nonce, index: self.index });
            }
        }
        if self.missing.is_empty() {
            local.report(term, ShardNews::Proved { nonce: self.nonce });
        }
        !self.missing.is_empty() && local.since(self.started) < timing::PROOF
    }
}
