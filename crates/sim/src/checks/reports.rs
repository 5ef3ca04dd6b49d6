//! Checks what `status` says against the truth, twice a second and in every kind of trouble.
//!
//! The orchestrator asks the coordinators for a round of pings, as it does for a person. Whatever the answer says in
//! favour of a member or a shard must have been true at some instant between the question and the answer. No fault
//! excuses that. The few claims that rest on the agents' heartbeats may lag, but only for a fixed time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Safety, Snapshot, State, Status};
use ebb_coordinator::quorum::{Membership, NodeId, member_of};
use ebb_plan::{Hindsight, HostNeeds};
use ebb_protocol::admin::{AdminRequest, Observation};
use ebb_protocol::map::{Epoch, ShardRecord};
use ebb_protocol::neglect::Neglect;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, COPIES, MemberConfig, MemberId, ShardId, Time};

use crate::environment::{HostId, Site, Zone, millis};
use crate::member::Input;
use crate::operator::Caller;
use crate::verdict::{Promise, fail, require};
use crate::world::{Event, World};

/// Longer than it takes to miss an agent, under the worst conditions that are simulated.
const LONGEST_LAG: Duration = Duration::from_secs(8);
/// As long as the orchestrator waits for an answer.
const PATIENCE: Duration = millis(1300);

#[derive(Default)]
pub struct Reports {
    question: Option<Question>,
    last_awake: BTreeMap<MemberId, Time>,
    untrue_since: BTreeMap<&'static str, Time>,
    converged_at: Option<Time>,
    neglect: Neglect,
}

impl Reports {
    pub fn was_awake_since(&self, member: MemberId, since: Time) -> bool {
        self.last_awake.get(&member).is_some_and(|at| *at >= since)
    }

    /// When the latest question was asked whose answer was `converged`.
    pub fn converged_at(&self) -> Option<Time> {
        self.converged_at
    }
}

/// An open question, and all that has been true at some instant since it was asked.
struct Question {
    caller: Caller,
    asked_at: Time,
    /// At the question. What was true of a shard stays true of the parts that it is then split into.
    sharding: Sharding,
    memberships: Vec<Membership>,
    awake: BTreeMap<(MemberId, BootId), MemberConfig>,
    /// The active and proposed epochs that their primaries have served.
    served: BTreeMap<(ShardId, u64), Epoch>,
    /// Every epoch that the map has had since the question. A primary may serve a proposal until it hears of the next.
    named: BTreeMap<(ShardId, u64), Epoch>,
    replicas: BTreeSet<(ShardId, MemberId)>,
    full: BTreeSet<(ShardId, MemberId)>,
    primaries: BTreeSet<(ShardId, MemberId)>,
}

impl Question {
    fn takes_writes(&self, lineage: [ShardId; 2]) -> bool {
        self.served.iter().filter(|((shard, _), _)| lineage.contains(shard)).any(|(_, epoch)| {
            epoch.replicas.iter().filter(|it| self.awake.contains_key(&(it.member, it.boot))).count()
                >= COPIES
        })
    }

    fn configs(&self, member: MemberId) -> impl Iterator<Item = MemberConfig> {
        self.awake.iter().filter(move |((id, _), _)| *id == member).map(|(_, config)| *config)
    }

    fn was_awake(&self, member: MemberId) -> bool {
        self.configs(member).next().is_some()
    }
}

impl World {
    /// Gives up on a question that has had its time, and asks the next.
    pub fn check_status(&mut self) {
        let now = self.env.now;
        if self.checks.reports.question.as_ref().is_some_and(|open| now < open.asked_at + PATIENCE) {
            return;
        }
        let caller = Caller::orchestrator(self.env.new_id());
        let leader = self.find_leader(Site::Orchestrator, 0);
        if self.checks.reports.question.take().is_some() || leader.is_none() {
            self.check_lagging_claims(None);
        }
        let Some(((leader, _), _)) = leader else { return };
        let ((memberships, awake, served, named, replicas, full, primaries), sharding) =
            (Default::default(), self.checks.sharding);
        self.checks.reports.question = Some(Question {
            caller,
            asked_at: now,
            sharding,
            memberships,
            awake,
            served,
            named,
            replicas,
            full,
            primaries,
        });
        Vec::from_iter(self.members.keys().copied()).into_iter().for_each(|id| self.note_truth(id));
        let event = Event::Member(leader, None, Input::Admin(caller, AdminRequest::Ping));
        self.env.send_in_order(Site::Orchestrator, Site::Member(leader), (caller.call, true), event);
    }

    /// After each step of a member.
    pub fn note_truth(&mut self, id: MemberId) {
        let Some(process) = self.members.get(&id).and_then(|member| member.awake()) else { return };
        self.checks.reports.last_awake.insert(id, self.env.now);
        let Some(mut question) = self.checks.reports.question.take() else { return };
        question.awake.insert(process.id, process.config);
        if question.memberships.last() != Some(&self.checks.membership) {
            question.memberships.push(self.checks.membership.clone());
        }
        let store = process.node.store();
        for ShardRecord { id: shard, active, proposed, .. } in &self.checks.records {
            let own = self.checks.replica_with(*shard, store.sharding());
            let active = active.iter().map(|it| &it.epoch);
            let replicas = active.clone().flat_map(|epoch| &epoch.replicas);
            question.replicas.extend(replicas.map(|replica| (*shard, replica.member)));
            question.primaries.extend(active.clone().map(|epoch| (*shard, epoch.primary)));
            for epoch in active.clone().chain(proposed.iter().map(|it| &it.epoch)) {
                question.named.entry((*shard, epoch.number)).or_insert_with(|| epoch.clone());
            }
            // Once a later epoch is active, the primary of this one can commit nothing.
            if let Some(number) = process.node.served_epoch(own)
                && active.clone().all(|epoch| epoch.number <= number)
                && let Some(epoch) = question.named.get(&(*shard, number))
            {
                question.served.entry((*shard, number)).or_insert_with(|| epoch.clone());
            }
            if !question.full.contains(&(*shard, id)) {
                let state = store.state(own);
                question.full.extend((!state.log_only && state.log.last().index > 0).then_some((*shard, id)));
            }
        }
        self.checks.reports.question = Some(question);
    }

    pub fn check_answer(&mut self, leader: MemberId, caller: Caller, seen: &Observation) {
        self.check_coordinator(leader);
        self.note_truth(leader);
        self.orchestrator.roll_calls.take_answer(caller, seen);
        if let Some(truth) = self.checks.reports.question.take_if(|open| open.caller == caller) {
            self.check_fresh_claims(&truth, seen);
            self.check_hosts_in_maintenance(&truth, seen);
            self.check_comparisons(leader, seen);
            self.check_lagging_claims(Some(seen));
            let records = Vec::from_iter(&self.checks.records);
            if let Err(neglect) = self.checks.reports.neglect.check(self.env.now, seen, &records) {
                fail(Promise::Convergence, neglect);
            }
        }
    }

    fn check_fresh_claims(&mut self, truth: &Question, seen: &Observation) {
        let Some(snapshot) = self.orchestrator.snapshot() else { return };
        let status = self.status_from(&snapshot, Some(seen));
        let shards = || self.checks.records.iter().map(|record| record.id);
        let writable = shards().filter(|shard| truth.takes_writes(self.lineage(truth, *shard))).count();
        let with_copies =
            |copies| shards().filter(|it| self.zones_with_copies(truth, *it).len() >= copies).count();
        let is_sound = writable == shards().count() && with_copies(COPIES) == writable;
        let counts_hold = (1..=COPIES).all(|copies| {
            status.shards.by_copies[copies..].iter().sum::<u32>() as usize <= with_copies(copies)
        });
        let losses = status.survives_zone_losses;
        let claims = [
            ("it has converged", !status.converged || (is_sound && self.runs_the_spec(truth, &snapshot))),
            ("the data is safe", status.safety != Safety::Safe || is_sound),
            ("more shards take writes than do", status.shards.writable as usize <= writable),
            ("there are more copies than there are", counts_hold),
            ("a member is up", seen.members.iter().all(|it| !it.up || truth.was_awake(it.spec.id))),
            ("zones can be lost", losses == 0 || self.survives(truth, losses)),
        ];
        for (claim, holds) in claims {
            let asked_at = truth.asked_at;
            require!(TrueReports, holds, "status, asked at {asked_at:?}, wrongly says that {claim}");
        }
        if status.converged {
            self.checks.reports.converged_at = Some(truth.asked_at);
        }
    }

    /// The hosts that are safe to stop once their gateways are sealed, which the runs of connections check.
    fn spared_hosts(&self, seen: Option<&Observation>) -> BTreeSet<HostId> {
        let (Some(core), now) = (&self.orchestrator.core, self.orchestrator.now(&self.env).wall) else {
            return BTreeSet::new();
        };
        let is_asked =
            |host: &&ebb_api::Host| host.retiring || seen.is_some() && host.maintenance_until.is_some();
        let mut asked = core.objects().hosts.values().filter(is_asked).peekable();
        if asked.peek().is_none() {
            return BTreeSet::new();
        }
        let pinged = BTreeMap::from_iter(seen.map(|seen| (crate::scenario::CLUSTER.into(), seen.clone())));
        let needs = HostNeeds::new(core.objects(), &pinged, now);
        let spared =
            asked.filter(|it| it.ready && core.has_joined(&it.metadata.name) && needs.of(it).is_none());
        spared
            .filter_map(|host| self.hosts.keys().copied().find(|id| id.to_string() == host.metadata.name))
            .collect()
    }

    /// After each step. A retired host is judged by the store alone.
    pub fn check_retired_hosts(&self) {
        let spared = self.spared_hosts(None);
        for (id, member) in self.members.iter().filter(|(_, member)| spared.contains(&member.host)) {
            let is_needed =
                self.checks.voters.contains(id) || self.checks.records.iter().any(|it| it.names(*id));
            require!(
                TrueReports,
                !is_needed,
                "host {} is called safe to stop, but {id} is needed",
                member.host
            );
        }
    }

    fn check_hosts_in_maintenance(&self, truth: &Question, seen: &Observation) {
        let spared = self.spared_hosts(Some(seen));
        let stays = |member: &MemberId| !self.members.get(member).is_some_and(|it| spared.contains(&it.host));
        if self.members.keys().all(stays) {
            return;
        }
        let holders = |facts: &BTreeSet<(ShardId, MemberId)>, record: &ShardRecord| {
            let lineage = self.lineage(truth, record.id);
            Vec::from_iter(
                facts.iter().filter(|(shard, _)| lineage.contains(shard)).map(|(_, member)| *member),
            )
        };
        let shards = || self.checks.records.iter().filter(|record| record.active.is_some());
        let votes = |id: &MemberId| truth.was_awake(*id) && stays(id);
        let keeps_a_majority = |half: &BTreeSet<NodeId>| {
            half.is_empty() || 2 * half.iter().copied().map(member_of).filter(votes).count() > half.len()
        };
        let claims = [
            ("a copy of each shard", shards().all(|it| holders(&truth.full, it).iter().any(stays))),
            ("every primary", shards().all(|it| holders(&truth.primaries, it).iter().any(stays))),
            (
                "a quorum",
                truth
                    .memberships
                    .iter()
                    .any(|it| keeps_a_majority(&it.voters) && keeps_a_majority(&it.outgoing)),
            ),
            ("three zones", self.zones_of(self.members.keys().copied().filter(votes)).len() >= COPIES),
        ];
        for (claim, holds) in claims {
            require!(TrueReports, holds, "{spared:?} are called safe to stop, but the others lack {claim}");
        }
    }

    fn check_lagging_claims(&mut self, seen: Option<&Observation>) {
        let (now, untrue) = (self.env.now, self.untrue_lagging_claims(seen));
        let since = &mut self.checks.reports.untrue_since;
        since.retain(|claim, _| untrue.contains(claim));
        for claim in untrue {
            let lasted = now - *since.entry(claim).or_insert(now);
            require!(
                TrueReports,
                lasted < LONGEST_LAG,
                "for {lasted:?}, status has wrongly said that {claim}"
            );
        }
    }

    fn untrue_lagging_claims(&self, seen: Option<&Observation>) -> Vec<&'static str> {
        let Some(snapshot) = self.orchestrator.snapshot() else { return Vec::new() };
        let status = self.status_from(&snapshot, seen);
        let suggests_recovery = status.waiting_on.iter().any(|wait| wait.contains("ebb recover"))
            || status.blockers.iter().flat_map(|blocker| &blocker.help).any(|help| help.contains("recover"));
        let is_away = |host: HostId| snapshot.hosts.get(&host.to_string()).is_none_or(|host| !host.ready);
        let has_no_stray =
            self.members.iter().all(|(id, member)| snapshot.volumes.contains_key(id) || is_away(member.host));
        let claims = [
            ("no other folder is left", status.converged, has_no_stray),
            ("the database is down", status.state == State::Down, !self.is_led()),
            ("it needs `ebb recover`", suggests_recovery, self.has_lost_a_disk()),
        ];
        claims.into_iter().filter(|(_, is_made, is_true)| *is_made && !is_true).map(|claim| claim.0).collect()
    }

    pub fn status_from(&self, snapshot: &Snapshot, seen: Option<&Observation>) -> Status {
        let says_so = |id: &MemberId| {
            let member = &self.members[id];
            let knows_no_leader =
                member.awake().and_then(|it| it.seat.as_ref()).map(|it| it.core.leader().is_none());
            self.env.connects(Site::Orchestrator, Site::Member(*id))
                && knows_no_leader.unwrap_or(member.process.is_none())
        };
        let abstention = |id: MemberId| self.members[&id].awake()?.seat.as_ref()?.core.survivor()?.abstention;
        let leaderless =
            Vec::from_iter(self.members.keys().copied().filter(says_so).map(|id| (id, abstention(id))));
        let hindsight = Hindsight { leaderless: &leaderless, ..Hindsight::default() };
        ebb_plan::status_with(snapshot, seen, hindsight, self.orchestrator.now(&self.env).wall)
    }

    fn runs_the_spec(&self, truth: &Question, snapshot: &Snapshot) -> bool {
        let spec = &snapshot.cluster.spec;
        snapshot.volumes.len() == spec.members as usize
            && snapshot.volumes.keys().all(|id| truth.configs(*id).any(|config| config == spec.config.into()))
            && self.checks.voters.len() == spec.coordinators as usize
    }

    /// A leader goes on for a moment after it has lost its majority, but can decide nothing.
    fn is_led(&self) -> bool {
        let core = |id: &MemberId| Some(&self.members.get(id)?.awake()?.seat.as_ref()?.core);
        let voters = &self.checks.voters;
        self.members.keys().filter(|id| core(id).is_some_and(|it| it.serving_term().is_some())).any(
            |leader| {
                2 * voters.iter().filter_map(core).filter(|it| it.leader() == Some(*leader)).count()
                    > voters.len()
            },
        )
    }

    fn has_lost_a_disk(&self) -> bool {
        self.nemesis.losses.last_at.is_some() || self.nemesis.losses.may_be_stuck || self.checks.are_waived
    }

    fn lineage(&self, truth: &Question, shard: ShardId) -> [ShardId; 2] {
        [shard, self.checks.replica_with(shard, truth.sharding)]
    }

    /// Of the replicas whose processes ran, with all of the shard's files.
    fn zones_with_copies(&self, truth: &Question, shard: ShardId) -> BTreeSet<Zone> {
        let lineage = self.lineage(truth, shard);
        let copies = truth.replicas.intersection(&truth.full).filter(|(of, _)| lineage.contains(of));
        self.zones_of(copies.map(|(_, member)| *member))
    }

    /// Tries every choice of that many zones.
    fn survives(&self, truth: &Question, losses: u32) -> bool {
        let copies =
            Vec::from_iter(self.checks.records.iter().map(|it| self.zones_with_copies(truth, it.id)));
        let survives_without = |lost: u32| {
            let is_left = |zone: &Zone| lost & (1 << zone.0) == 0;
            let votes = |id: &MemberId| truth.was_awake(*id) && is_left(&self.env.hosts[id].zone);
            let keeps_a_majority = |half: &BTreeSet<NodeId>| {
                half.is_empty() || 2 * half.iter().copied().map(member_of).filter(votes).count() > half.len()
            };
            truth.memberships.iter().any(|it| keeps_a_majority(&it.voters) && keeps_a_majority(&it.outgoing))
                && copies.iter().all(|zones| zones.iter().any(is_left))
        };
        (0..1u32 << self.scenario.zones).filter(|lost| lost.count_ones() == losses).all(survives_without)
    }
}

#[cfg(test)]
mod tests {
    use crate::environment::millis;
    use crate::faults::{DiskFault, Fault};
    use crate::salvage;
    use crate::scenario::{Plot, Scenario};

    #[test]
    fn status_names_no_recovery_while_every_replica_fails_its_reads_for_a_while() {
        let broken = |seed| {
            let (faults, length) = (vec![Fault::Disk(DiskFault::ReadErrors)], millis(4000));
            let plot = Plot::Storm { faults, length, mean_gap: millis(1000), during_creation: false };
            let mut end = None;
            let outcome = salvage::play_with(Scenario { plot, ..Scenario::random(seed) }, move |world| {
                for until in world.nemesis.losses.reads_fail_until.values_mut() {
                    *until = *end.get_or_insert(world.env.now + 3 * super::LONGEST_LAG);
                }
            });
            outcome.err().map(|broken| format!("seed {seed}: {broken}"))
        };
        let failures = Vec::from_iter((0..20).filter_map(broken));
        assert!(failures.is_empty(), "{failures:#?}");
    }
}
