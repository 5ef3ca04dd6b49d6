//! `ebb recover`, run by a person who accepts the loss of data. It must lose no more than the members that the person
//! gave up take with them, and the cluster must then converge.
//!
//! Faults go on meanwhile. A shard's source may fall silent before the decision, and the person then waits for it, or
//! gives it up and sees it come back. It may also pause or crash just after.

mod both_sides;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use ebb_api::{Command, Snapshot};
use ebb_coordinator::quorum::DirectCall;
use ebb_protocol::admin::{AdminRequest, Standing};
use ebb_protocol::map::ShardRecord;
use ebb_protocol::recovery::{Impasses, SETTLE_WITHIN};
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::{ReplicaState, Store};
use ebb_protocol::{MemberId, ShardId, Time};
use ebb_recovery::{Answer, Answers, GivenUp, Plan, QuorumRestart};
use tracing::info;

pub use self::both_sides::both_sides;
use crate::clients::Version;
use crate::environment::{Site, millis};
use crate::faults::{DiskFault, Fault, Reach, Repair};
use crate::member::Input;
use crate::operator::Caller;
use crate::scenario::{Plot, Scenario};
use crate::verdict::{Promise, fail, require};
use crate::world::{Event, World};
use crate::{Broken, Summary, salvage};

const LONGEST_SETBACK: Duration = Duration::from_secs(15);

/// An ordinary seed, but disks are emptied at any time while members drop out and the power fails. None is put back, so
/// whenever `status` says that a recovery loses nothing, it is held to that.
pub fn wipes(seed: u64) -> Result<Summary, Broken> {
    salvage::play(with_wipes(seed))
}

fn with_wipes(seed: u64) -> Scenario {
    let [wipe, crash] = [Fault::Disk(DiskFault::Empty), Fault::Crash(Reach::Member)];
    let faults = vec![wipe, wipe, wipe, crash, crash, Fault::PowerLoss(Reach::Everything)];
    let plot = Plot::Storm { faults, length: millis(8000), mean_gap: millis(600), during_creation: false };
    let mut scenario = Scenario { plot, ..Scenario::random(seed) };
    (scenario.conditions.client_gap, scenario.conditions.loses_disks_freely) = (millis(30), true);
    scenario
}

#[derive(Default)]
pub struct Person {
    given_up: GivenUp,
    /// The leader's latest answer, until it is acted on.
    impasses: Option<Impasses>,
    has_begun: bool,
    unsettled_since: Option<Time>,
    /// Of the shards in the latest decision.
    sources: Vec<MemberId>,
    /// The command was refused, and no decision has been sent since.
    was_refused: bool,
    /// A crash may have put the decision out of reach, or a member that was given up may bring a better copy.
    may_be_overturned: bool,
    /// The command is being run again, which only a shard at an impasse excuses.
    expects_impasse: bool,
    /// Those that were given up when stock was last taken.
    left_out: BTreeSet<MemberId>,
    has_had_setback: bool,
    /// Members that were called back from `verified` or `destroyed`.
    pub recalled: Vec<MemberId>,
    /// How often the run has stopped at keys that no copy can read.
    pub salvages: usize,
}

impl Person {
    pub fn may_decide_again(&self) -> bool {
        self.was_refused || self.may_be_overturned
    }

    pub fn has_given_up(&self, member: MemberId) -> bool {
        self.given_up.members.contains(&member)
    }
}

impl World {
    /// Whether a replica is back without its log, and the host of each that has its own has rebooted.
    pub fn has_too_few_witnesses(&self, record: &ShardRecord) -> bool {
        let Some(active) = &record.active else { return false };
        let marks = active.epoch.replicas.iter().filter_map(|replica| {
            let store = self.members.get(&replica.member)?.process.as_ref()?.node.store();
            let is_intact = store.disk_id() == replica.disk
                && store.state(self.checks.replica_with(record.id, store.sharding())).log.last()
                    >= active.activation.start;
            Some(is_intact.then(|| store.is_unbroken_since(replica.boot)))
        });
        let marks = Vec::from_iter(marks);
        active.epoch.takes_writes() && marks.contains(&None) && marks.iter().max() == Some(&Some(false))
    }

    /// Restarts the quorum, unless it has a leader. With `loses_nothing`, every key that isn't given up must stay as new
    /// as it was shown.
    pub fn recover_quorum(&mut self, loses_nothing: bool) {
        let person = &mut self.story.person;
        let is_repeat = person.may_decide_again();
        (person.expects_impasse, person.unsettled_since) = (is_repeat, None);
        (person.was_refused, person.may_be_overturned) = (false, false);
        let keys = self.clients.keys.iter().map(|(_, key)| (key.clone(), self.checks.history.latest(key).0));
        let shown = Vec::from_iter(keys);
        self.checks.waive();
        self.take_stock();
        if loses_nothing {
            self.checks.history.keep_unless_announced(&shown);
        }
        if self.find_leader(Site::Orchestrator, 0).is_some() {
            return;
        }
        require!(Convergence, !is_repeat, "the quorum was lost after `ebb recover`");
        let snapshot = self.orchestrator.snapshot().expect("the faults have stopped");
        let mut answers = self.survey(&snapshot);
        self.inspect_logs(&mut answers);
        let plan = Plan::new(&snapshot, &answers, None);
        if plan.loses_nothing() && !self.may_have_old_disks() {
            info!("`status` says that nothing is lost");
            self.checks.history.raise_floors(&shown);
        }
        let given_up =
            GivenUp { members: plan.away(&GivenUp::default()), unknown: true, are_switched_off: true };
        let QuorumRestart { founder, inventory, earlier, .. } = (plan
            .check(&given_up)
            .and(plan.quorum_restart()))
        .unwrap_or_else(|error| fail(Promise::Convergence, format!("`ebb recover` is refused: {error}")));
        let log = self.take_seat(founder).0.core.survivor();
        info!("the quorum is restarted on member {founder}, from {log:?}");
        self.call_directly(founder, Caller::NOBODY, DirectCall::force_quorum(inventory, earlier));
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

    fn may_have_old_disks(&self) -> bool {
        let Plot::Storm { faults, .. } = &self.scenario.plot else { return false };
        let puts_back = |fault: &Fault| match fault {
            Fault::Disk(DiskFault::Old | DiskFault::Copied | DiskFault::DamagedLog) => {
                !self.scenario.conditions.loses_disks_freely
            }
            Fault::Scheme(_) => true,
            _ => false,
        };
        faults.iter().any(puts_back)
    }

    /// The latest version of a key that any copy on a running or paused member can read, or that such a copy can reach
    /// through another member's log. Nothing older may be read after a recovery.
    fn best_left(&mut self, key: &Bytes) -> u64 {
        let sharding = self.checks.sharding;
        let shard_in = |store: &ebb_storage::MemoryStore| {
            sharding.with_count(store.sharding().count()).shard_of(slot_of(key)).expect("there are shards")
        };
        let (snapshot, given_up) = (self.orchestrator.snapshot(), &self.story.person.given_up.members);
        let counts = |id| snapshot.as_ref().is_some_and(|it| has_folder(it, id)) && !given_up.contains(&id);
        let running =
            self.members.iter_mut().filter(|(id, _)| counts(**id)).filter_map(|(_, it)| it.process.as_mut());
        let mut stores = Vec::from_iter(running.map(|process| process.node.store_mut()));
        let (mut count, mut reach) = (0, None);
        for store in &mut stores {
            let shard = shard_in(store);
            let Ok(value) = store.get(shard, key) else { continue };
            count = count.max(Version::decode(value).count);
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
            let versions = effects
                .filter(|effect| effect.key == key)
                .map(|effect| Version::decode(effect.value.map(|value| value.bytes)));
            count = versions.map(|version| version.count).fold(count, u64::max);
            reach = Some(committed);
        }
        count
    }

    /// Notes what the recovery must keep, before anything acts on it. That falls only when another member is given up.
    fn take_stock(&mut self) {
        self.scrub();
        let person = &mut self.story.person;
        if person.left_out != person.given_up.members {
            person.left_out = person.given_up.members.clone();
            self.checks.history.left.clear();
            self.checks.history.kept.clear();
        }
        for (_, key) in self.clients.keys.clone() {
            let count = self.best_left(&key);
            let floor = self.checks.history.left.entry(key).or_default();
            *floor = count.max(*floor);
        }
    }

    fn survey(&self, snapshot: &Snapshot) -> Answers {
        let members = self.members.iter().filter(|(id, _)| has_folder(snapshot, **id));
        let awake = members.filter_map(|(id, member)| Some((*id, member.awake()?)));
        awake
            .map(|(id, process)| (id, Answer { survey: process.node.survey(), log: None, map: None }))
            .collect()
    }

    fn inspect_logs(&mut self, answers: &mut Answers) {
        for (member, answer) in answers.iter_mut() {
            answer.log = self.take_seat(*member).0.core.survivor();
        }
        if let Some(best) = answers.values().filter_map(|it| it.log.as_ref()).max().map(|log| log.member) {
            let map = self.take_seat(best).0.core.last_map();
            answers.entry(best).and_modify(|answer| answer.map = Some(map));
        }
    }

    /// Tells those who have answered what the plan revokes. Returns whether nobody can be serving that any more.
    fn has_fenced(&mut self, plan: &Plan, answers: &Answers) -> bool {
        let Some(revoked) = plan.to_revoke(&self.story.person.given_up) else { return true };
        let tell = |id: &MemberId| {
            let member = self.members.get_mut(id).expect("it has answered");
            let process = member.process.as_mut().expect("it has answered");
            if !member.disk.revoked.covers(&revoked) {
                member.disk.revoked.add(&revoked);
                process.node.revoke(&revoked);
                process.revoked_at = self.env.now;
            }
            (*id, self.env.now - process.revoked_at)
        };
        let kept = answers.keys().map(tell).collect();
        plan.lease_left(&self.story.person.given_up, &kept) == Some(Duration::ZERO)
    }

    fn ask_leader(&mut self, request: AdminRequest) {
        self.call_leader(Caller::PERSON, request);
    }

    fn call_leader(&mut self, caller: Caller, request: AdminRequest) {
        if let Some(((leader, boot), _)) = self.find_leader(Site::Orchestrator, 0) {
            self.deliver(leader, Some(boot), Input::Admin(caller, request));
        }
    }

    /// Asked again until the leader agrees, as the orchestrator does.
    pub fn recover_shards(&mut self) {
        let Some(impasses) = self.story.person.impasses.take() else {
            return self.ask_leader(AdminRequest::Impasses);
        };
        let (now, since) = (self.env.now, &mut self.story.person.unsettled_since);
        if impasses.may_grow && now < *since.get_or_insert(now) + SETTLE_WITHIN {
            return;
        }
        since.take_if(|_| !impasses.may_grow);
        let expects_impasse = std::mem::take(&mut self.story.person.expects_impasse);
        if impasses.shards.is_empty() {
            require!(Convergence, !expects_impasse, "a shard doesn't serve, and `ebb recover` lists none");
            return self.take_recovery();
        }
        let snapshot = self.orchestrator.snapshot().expect("the faults have stopped");
        self.scrub();
        let answers = self.survey(&snapshot);
        let plan = Plan::new(&snapshot, &answers, Some(impasses));
        self.story.person.sources = plan.shards.iter().filter_map(|shard| shard.best.source).collect();
        if !std::mem::replace(&mut self.story.person.has_begun, true) && self.env.chance(0.4) {
            return self.silence_a_source();
        }
        let away = plan.away(&self.story.person.given_up).into_iter();
        let gone =
            Vec::from_iter(away.filter(|id| self.members.get(id).is_none_or(|it| it.process.is_none())));
        self.story.person.given_up.members.extend(gone);
        self.story.person.given_up.are_switched_off = true;
        if let Err(refusal) = plan.check(&self.story.person.given_up) {
            // While the member is away the leader may see no impasse, which ends this attempt with no decision.
            self.story.person.was_refused = true;
            return info!("`ebb recover` is refused: {refusal}");
        }
        let stopped = plan.stopped(&self.story.person.given_up);
        let (cluster, members) = (snapshot.cluster.name().to_owned(), &stopped | &plan.recalled());
        if !members.is_empty() {
            self.story.person.recalled.extend(&members);
            self.command(Command::Recall { cluster: cluster.clone(), members });
        }
        if !stopped.is_empty() {
            return info!("`ebb recover` waits for retired members to start");
        }
        let lost = self.unreadable();
        if !lost.is_empty() && !self.scenario.keeps_damage {
            info!("the bits flip back in {lost:?}");
            return self.flip_back(&lost);
        }
        self.command(Command::KeepVolumes {
            cluster,
            members: plan.passed_over(),
            unknown: false,
            loses_tokens: false,
        });
        self.take_stock();
        self.check_salvage(&plan);
        info!("`ebb recover` shows {:?}", plan.rows());
        self.story.person.was_refused = false;
        self.call_leader(
            Caller::NOBODY,
            AdminRequest::SwitchedOff(self.story.person.given_up.members.clone()),
        );
        self.checks.is_unfenced |= !self.story.person.given_up.members.is_empty();
        self.ask_leader(plan.request());
        self.strike_a_source();
    }

    pub fn is_served(&self, shard: ShardId) -> bool {
        self.members
            .values()
            .filter_map(|member| member.awake())
            .any(|process| process.node.is_serving(shard))
    }

    pub fn serves_every_shard(&self) -> bool {
        self.checks.records.iter().all(|record| self.is_served(record.id))
    }

    pub fn take_impasses(&mut self, impasses: Impasses) {
        self.story.person.impasses =
            Some(impasses).filter(|_| self.story.is_recovering() || self.story.is_stormy());
    }

    fn pause_source(&mut self, source: MemberId, length: Duration) {
        let now = self.env.now;
        if let Some(process) = self.process(source) {
            process.paused.get_or_insert((now, Vec::new()));
            self.env.after(length, Event::Repair(Repair::Resume(source)));
        }
    }

    fn silence_a_source(&mut self) {
        let Some(source) = self.env.pick(self.story.person.sources.clone()) else { return };
        // A sole voter would take the quorum with it.
        if self.checks.voters.contains(&source) {
            return;
        }
        let length = self.env.between(millis(3000), LONGEST_SETBACK);
        self.story.wait_longer(length);
        self.pause_source(source, length);
        if self.env.chance(0.4) {
            info!("the person gives up member {source}");
            self.story.person.given_up.members.insert(source);
            self.story.person.may_be_overturned = true;
        }
    }

    /// The decision is on its way, so this may strike before or after the new epoch opens.
    fn strike_a_source(&mut self) {
        let is_spared =
            std::mem::replace(&mut self.story.person.has_had_setback, true) || self.env.chance(0.4);
        let Some(source) = self.env.pick(self.story.person.sources.clone()).filter(|_| !is_spared) else {
            return;
        };
        let length = self.env.up_to(LONGEST_SETBACK);
        self.story.wait_longer(length);
        if self.env.chance(0.5) {
            self.pause_source(source, length);
        } else {
            self.crash_member(source, length);
            self.story.person.may_be_overturned = true;
        }
    }
}

fn has_folder(snapshot: &Snapshot, member: MemberId) -> bool {
    snapshot.volumes.contains_key(&member) || snapshot.tombstones.iter().any(|gone| gone.member == member)
}

#[cfg(test)]
mod tests {
    use ebb_protocol::guard::Guard;

    use super::*;

    /// No fault follows a recovery's last setback, so only the checks of the logs can see this.
    #[test]
    fn a_write_that_is_acknowledged_unsynced_is_noticed_after_a_recovery_too() {
        let once_recovered = |world: &mut World| {
            let is_recovered = world.checks.are_waived && !world.story.is_recovering();
            Guard::switch_off(is_recovered.then_some(Guard::SyncBeforeAck));
        };
        let broken = (0..8).find_map(|seed| salvage::play_with(with_wipes(seed), once_recovered).err());
        assert_eq!(broken.map(|it| it.promise), Some(Promise::Saved));
    }
}
