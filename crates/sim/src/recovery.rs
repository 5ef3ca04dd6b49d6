//! `ebb recover`, run once by a person who accepts the loss of data. The cluster must then converge.

use bytes::Bytes;
use ebb_coordinator::quorum::DirectCall;
use ebb_orchestrator::QuorumRestart;
use ebb_protocol::admin::{AdminRequest, Standing};
use ebb_protocol::map::ShardRecord;
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::{ReplicaState, Store};
use tracing::info;

use crate::clients::Version;
use crate::environment::Site;
use crate::member::Input;
use crate::operator::Caller;
use crate::verdict::{Promise, fail};
use crate::world::World;

impl World {
    /// Whether the disks of all but one of the active epoch's replicas are lost, and that one's host has rebooted.
    pub fn has_sole_witness(&self, record: &ShardRecord) -> bool {
        let Some(active) = &record.active else { return false };
        let intact = active.epoch.replicas.iter().filter_map(|replica| {
            let store = self.members.get(&replica.member)?.process.as_ref()?.node.store();
            let is_intact = store.disk_id() == replica.disk
                && store.state(self.checks.replica_with(record.id, store.sharding())).log.last()
                    >= active.activation.start;
            is_intact.then(|| store.is_unbroken_since(replica.boot))
        });
        active.epoch.takes_writes() && intact.eq([false])
    }

    /// Restarts the quorum, unless it has a leader.
    pub fn recover_quorum(&mut self) {
        self.checks.waive();
        self.take_stock();
        if self.find_leader(Site::Orchestrator, 0).is_some() {
            return;
        }
        let running = Vec::from_iter(self.members.values().filter_map(|member| Some(member.awake()?.id.0)));
        let answers = running.into_iter().map(|member| (member, self.take_seat(member).0.core.survivor()));
        let answers = answers.collect();
        let snapshot = self.orchestrator.snapshot().expect("the faults have stopped");
        let QuorumRestart { founder, inventory, .. } = QuorumRestart::plan(&snapshot, &answers)
            .unwrap_or_else(|error| fail(Promise::Convergence, format!("`ebb recover` is refused: {error}")));
        let log = self.take_seat(founder).0.core.survivor();
        info!("the quorum is restarted on member {founder}, from {log:?}");
        self.call_directly(founder, Caller::NOBODY, DirectCall::ForceQuorum(inventory));
        let lineage = self.take_seat(founder).0.core.survivor().map(|log| log.lineage);
        let Some(lineage) = lineage.filter(|_| lineage > log.as_ref().map(|log| log.lineage)) else {
            fail(Promise::Convergence, format!("member {founder} refuses to restart the quorum"));
        };
        self.checks.follow_lineage(lineage);
        // The restart commits the rest of the founder's log, which may retire a member that no leader lived to retire.
        let ids = Vec::from_iter(self.members.keys().copied());
        let map = self.take_seat(founder).0.core.map();
        let retired =
            Vec::from_iter(ids.into_iter().filter(|id| map.standing(*id) == Some(Standing::Retired)));
        self.checks.retired.extend(retired);
        self.take_stock();
        self.story.had_no_log = log.is_none();
    }

    /// The latest version of a key that any whole copy on a running member holds, or that such a copy can reach
    /// through another member's log. Nothing older may be read after a recovery.
    fn best_left(&mut self, key: &Bytes) -> u64 {
        let sharding = self.checks.sharding;
        let shard_in = |store: &ebb_storage::MemoryStore| {
            sharding.with_count(store.sharding().count()).shard_of(slot_of(key)).expect("there are shards")
        };
        let (members, retired) = (self.members.iter_mut(), &self.checks.retired);
        let running =
            members.filter(|(id, _)| !retired.contains(id)).filter_map(|(_, it)| it.process.as_mut());
        let mut stores = Vec::from_iter(running.map(|process| process.node.store_mut()));
        let (mut count, mut reach) = (0, None);
        for store in stores
            .iter_mut()
            .filter(|store| !store.state(shard_in(store)).log_only && !store.has_holes(shard_in(store)))
        {
            let shard = shard_in(store);
            count = count.max(Version::decode(store.get(shard, key).expect("it was scrubbed")).count);
            reach = reach.max(Some(store.state(shard).committed));
        }
        stores.sort_by_key(|store| store.state(shard_in(store)).log.base);
        for store in stores {
            let shard = shard_in(store);
            let ReplicaState { log, committed, .. } = store.state(shard).clone();
            let Some(from) = reach.filter(|reach| (log.base.index..committed).contains(reach)) else {
                continue;
            };
            let entries = store.entries(shard, from + 1, usize::MAX).expect("memory doesn't fail");
            let effects =
                entries.iter().filter(|it| it.position.index <= committed).flat_map(|it| it.effects());
            let versions =
                effects.filter(|effect| effect.key == key).map(|effect| Version::decode(effect.value));
            count = versions.map(|version| version.count).fold(count, u64::max);
            reach = Some(committed);
        }
        count
    }

    /// Notes what the recovery must keep, before anything acts on it.
    fn take_stock(&mut self) {
        self.scrub();
        for (_, key) in self.clients.keys.clone() {
            let count = self.best_left(&key);
            self.checks.history.left.insert(key, count);
        }
    }

    /// Asked again until the leader agrees, as the orchestrator does.
    pub fn recover_shards(&mut self) {
        if let Some(((leader, boot), _)) = self.find_leader(Site::Orchestrator, 0) {
            let request = AdminRequest::Recover { dry_run: false };
            self.deliver(leader, Some(boot), Input::Admin(Caller::NOBODY, request));
        }
    }
}
