//! Calls that need no leader: starting a quorum, restarting a lost one, and showing what log a member has.
//!
//! Either kind of start makes this member a sole voter, so it must never happen beside a working quorum.

use std::collections::BTreeSet;

use ebb_director::{ClusterMap, Command, RequestId};
use ebb_net::admin::{DirectCall, DirectReply, Survivor};
use ebb_protocol::Time;
use ebb_protocol::admin::{Census, MemberSpec, Refusal};
use ebb_protocol::guard::Guard;
use rand::Rng;

use super::log::{Checkpoint, LogPosition, Promises, Record};
use super::membership::{Membership, members_of};
use super::rejoin::Rejoin;
use super::{Coordinator, Output, store};

impl Coordinator {
    pub(super) fn take_call(&mut self, now: Time, id: RequestId, call: DirectCall, has_session: bool) {
        let refusal = |reason: &str| DirectReply::Refused(Refusal::Invalid(reason.into()));
        let has_leader = has_session || self.leader().is_some();
        let reply = match call {
            DirectCall::Inspect => DirectReply::Inspected(self.survivor()),
            DirectCall::Bootstrap { seed, .. } if seed.id != self.member => {
                refusal("only the seed itself can start the coordinators")
            }
            // The seed may have lost its log, or the call may be an old one.
            DirectCall::Bootstrap { .. } if has_session && Guard::NoBootstrapBesideLeader.holds() => {
                DirectReply::Done
            }
            DirectCall::Bootstrap { seed, fence } => {
                self.bootstrap(now, seed, fence);
                return self.founders.push(id);
            }
            DirectCall::ForceQuorum(_) if has_leader && Guard::NoForceBesideLeader.holds() => {
                refusal("the coordinators have a leader, so their quorum isn't lost")
            }
            DirectCall::ForceQuorum(census) => {
                tracing::warn!("restarting the coordinators from this member alone");
                self.force_quorum(now, census);
                return self.founders.push(id);
            }
        };
        self.node.outputs.push(Output::Answer { id, reply });
    }

    /// A new quorum is durable once its leader has committed an entry after the checkpoint that began it.
    pub(super) fn answer_founders(&mut self) {
        if self.leader().is_some() && self.applied().index > 1 {
            let answers = self.founders.drain(..).map(|id| Output::Answer { id, reply: DirectReply::Done });
            self.node.outputs.extend(answers);
        }
    }

    /// What this member could contribute to restarting a lost quorum. `None` if it has no log.
    pub fn survivor(&self) -> Option<Survivor> {
        let LogPosition { term, index } = self.node.last();
        let voters = members_of(self.node.membership().all_voters());
        (index > 0).then_some(Survivor {
            lineage: self.node.lineage,
            term,
            index,
            member: self.member,
            voters,
            suspects_old_disk: self.rejoin.as_ref().is_some_and(Rejoin::suspects_old_disk),
        })
    }

    /// Does nothing if this member has a log.
    fn bootstrap(&mut self, now: Time, seed: MemberSpec, fence: u64) {
        if self.survivor().is_none() {
            let mut map = ClusterMap::default();
            map.apply(Command::bootstrap(seed, fence));
            self.found_quorum(now, map, self.node.lineage);
        }
    }

    /// Restarts the quorum from the census and this log, if any, uncommitted entries included. Coordinators of the
    /// old lineage drop their logs as they hear of it.
    fn force_quorum(&mut self, now: Time, census: Census) {
        self.advance(now);
        let mut map = self.node.map().clone();
        for entry in self.node.store().unapplied().iter().filter(|entry| !entry.changes_membership) {
            store::apply_commands(&mut map, &entry.data, |_, _| {});
        }
        map.restart(census);
        // The random half orders two lineages that were started at once.
        let lineage = ((self.node.lineage >> 32) + 1) << 32 | u64::from(self.random.random::<u32>());
        self.found_quorum(now, map, lineage);
    }

    fn found_quorum(&mut self, now: Time, mut map: ClusterMap, lineage: u64) {
        let node = self.draw_node_id();
        map.set_quorum([self.member].into(), BTreeSet::new());
        let at = LogPosition { term: self.node.term() + 1, index: 1 };
        let checkpoint =
            Checkpoint { at, membership: Membership::sole(node), map: store::encode(&map).into() };
        let promises = Promises { node, lineage, term: at.term, vote: raft::INVALID_ID, last: at };
        self.start_over(
            now,
            Record { promises, commit: at.index, checkpoint: Some(checkpoint), ..Record::default() },
        );
    }
}
