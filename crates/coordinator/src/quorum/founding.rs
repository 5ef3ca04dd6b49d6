//! Calls that need no leader: starting a quorum, restarting a lost one, and showing what log a member has.
//!
//! Either kind of start makes this member a sole voter, so it must never happen beside a quorum that may have shards.

use std::collections::BTreeSet;

use ebb_director::{ClusterMap, RequestId};
use ebb_net::admin::{DirectCall, DirectReply, LastMap, Survivor};
use ebb_protocol::admin::{Inventory, Refusal};
use ebb_protocol::guard::Guard;
use ebb_protocol::{Lineage, Time};

use super::machine::Map;
use super::{Coordinator, Integrity, LogPosition, Output, members_of};

impl Coordinator {
    pub(super) fn take_call(&mut self, now: Time, id: RequestId, call: DirectCall, has_session: bool) {
        let refusal = |reason: &str| DirectReply::Refused(Refusal::Invalid(reason.into()));
        let founded = DirectReply::Founded(self.quorum.lineage());
        let has_leader = has_session || self.leader().is_some();
        let reply = match call {
            DirectCall::Inspect => DirectReply::Inspected(self.survivor(), self.quorum.lineage()),
            DirectCall::ReadMap => DirectReply::Map(self.last_map()),
            DirectCall::Bootstrap { seed, .. } | DirectCall::FoundAgain { seed, .. }
                if seed.id != self.member =>
            {
                refusal("only the seed itself can start the coordinators")
            }
            // The seed may have lost its log, or the call may be an old one.
            DirectCall::Bootstrap { .. } if has_session && Guard::NoBootstrapBesideLeader.holds() => founded,
            // One that has rebooted since the first call will never lead, and the operator must go on to see that.
            DirectCall::Bootstrap { .. } if self.quorum.lineage() > 0 || self.is_rejoining() => founded,
            DirectCall::Bootstrap { seed, fence } => {
                self.quorum.found(now, Map(ClusterMap::founded(seed, fence, 0)));
                return self.founders.push(id);
            }
            DirectCall::FoundAgain { lineage, .. }
                if lineage <= self.quorum.lineage() && self.quorum.is_lineage_durable() =>
            {
                founded
            }
            DirectCall::FoundAgain { seed, fence, lineage } => {
                self.quorum.found_again(now, Map(ClusterMap::founded(seed, fence, lineage)), lineage);
                return self.founders.push(id);
            }
            DirectCall::ForceQuorum(_) | DirectCall::ForceQuorumAfter(..)
                if has_leader && Guard::NoForceBesideLeader.holds() =>
            {
                refusal("the coordinators have a leader, so their quorum isn't lost")
            }
            DirectCall::ForceQuorum(inventory) => {
                return self.force_quorum(now, id, inventory, BTreeSet::new());
            }
            DirectCall::ForceQuorumAfter(inventory, earlier) => {
                return self.force_quorum(now, id, inventory, earlier);
            }
        };
        self.outputs.push(Output::Answer { id, reply });
    }

    fn force_quorum(&mut self, now: Time, id: RequestId, inventory: Inventory, earlier: BTreeSet<Lineage>) {
        tracing::warn!("restarting the coordinators from this member alone");
        let parent = self.quorum.lineage();
        self.quorum.restart_by_force(now, inventory.lineage, |Map(map), lineage| {
            map.restart(parent, Inventory { lineage, ..inventory });
            map.note_earlier_recoveries(parent, &earlier);
        });
        self.founders.push(id);
    }

    pub(super) fn answer_founders(&mut self) {
        if self.quorum.is_founded() {
            let reply = DirectReply::Founded(self.quorum.lineage());
            self.outputs
                .extend(self.founders.drain(..).map(|id| Output::Answer { id, reply: reply.clone() }));
        }
    }

    /// Its host must pass on the highest lineage that it knows of, before any other input and whenever that rises.
    pub fn hear_of(&mut self, now: Time, lineage: Lineage) {
        self.quorum.hear_of(now, lineage);
        self.notice_lost_lead();
    }

    /// For its host to keep and to tell others. `None` while a crash could still undo the restart that began it, or if
    /// it may be an earlier quorum's.
    pub fn lineage(&self) -> Option<Lineage> {
        let is_durable =
            self.founders.is_empty() && self.quorum.is_lineage_durable() || self.serving_term().is_some();
        (is_durable && !self.quorum.has_idle_lineage()).then(|| self.quorum.lineage())
    }

    pub fn last_map(&self) -> LastMap {
        let Map(map) = self.quorum.last_machine();
        LastMap { members: map.standings(), records: map.records().cloned().collect() }
    }

    /// What this member could contribute to restarting a lost quorum. `None` if it has no log.
    pub fn survivor(&self) -> Option<Survivor> {
        let LogPosition { term, index } = self.quorum.last();
        let voters = members_of(self.membership().all_voters());
        // A copied log serves a new node, and may lack whatever its member's voter went on to write.
        let is_anothers = voters.contains(&self.member)
            && self.membership().all_voters().all(|voter| *voter != self.quorum.node_id());
        self.quorum.has_log().then(|| Survivor {
            lineage: self.quorum.lineage(),
            term,
            index,
            member: self.member,
            voters,
            suspects_old_disk: self.quorum.suspects_old_disk(),
            has_lost_writes: self.integrity() == Integrity::Lost || is_anothers,
            abstention: self.quorum.abstention(),
        })
    }
}
