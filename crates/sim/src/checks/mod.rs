//! The promises, checked by an observer that sees everything and trusts no process.

mod comparisons;
mod expiry;
mod history;
pub mod logs;
mod proof_ages;
mod reports;
pub mod space;
mod survival;
pub mod tokens;

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Snapshot, Stage, Volume};
use ebb_coordinator::quorum::{Coordinator, Membership};
use ebb_protocol::admin::Standing;
use ebb_protocol::map::{Epoch, Forced, ShardRecord};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::Store;
use ebb_protocol::{COPIES, MemberConfig, MemberId, ShardId, Time};
use tracing::info;

use self::history::History;
use self::logs::Logs;
pub use self::logs::Progress;
use crate::clients::Version;
use crate::environment::Zone;
use crate::faults::Moment;
use crate::member::Process;
use crate::scenario::Scenario;
use crate::verdict::require;
use crate::world::World;

pub struct Checks {
    pub history: History,
    pub first_replies: tokens::FirstReplies,
    pub expiries: expiry::Expiries,
    pub logs: Logs,
    pub reports: reports::Reports,
    /// As of the last entry that any coordinator has applied.
    pub records: Vec<ShardRecord>,
    pub sharding: Sharding,
    pub voters: BTreeSet<MemberId>,
    pub membership: Membership,
    /// The fewest zones that any accepted spec has asked the coordinators to span.
    pub coordinator_zones: u32,
    /// The term and the map's version at each index of the coordinators' log.
    applied: BTreeMap<u64, (u64, u64)>,
    leaders: BTreeMap<u64, MemberId>,
    excluded_at: BTreeMap<MemberId, Time>,
    pub proof_ages: proof_ages::ProofAges,
    pub retired: BTreeSet<MemberId>,
    destroyed: BTreeSet<MemberId>,
    /// The volume of every member that there has been, long gone or not.
    pub volumes: BTreeMap<MemberId, ebb_api::Uid>,
    /// A person has accepted the loss of data, so earlier answers bind nobody.
    pub are_waived: bool,
    /// The person has said that members are switched off, so a shard may go back to their history when they return.
    pub is_unfenced: bool,
    /// Two voters' logs went back at once, which is more than Raft can bear. Every promise to clients still binds.
    pub may_lose_commits: bool,
    /// They did lose some. Until a recovery, `records` then says nothing of who holds what.
    pub has_lost_commits: bool,
    /// The first term after the last such loss.
    least_term: u64,
    /// Of the coordinators that count.
    lineage: u64,
}

impl Checks {
    pub fn new(scenario: &Scenario) -> Checks {
        let (history, records, voters, applied, leaders, excluded_at, retired, destroyed, volumes) =
            Default::default();
        let (logs, coordinator_zones) =
            (Logs::new(scenario.shards()), scenario.spec.required_coordinator_zones());
        Checks {
            first_replies: tokens::FirstReplies::new(),
            expiries: Default::default(),
            history,
            logs,
            reports: Default::default(),
            records,
            sharding: Sharding::even(scenario.shards()),
            voters,
            membership: Membership::default(),
            coordinator_zones,
            applied,
            leaders,
            excluded_at,
            proof_ages: Default::default(),
            retired,
            destroyed,
            volumes,
            are_waived: false,
            is_unfenced: false,
            may_lose_commits: false,
            has_lost_commits: false,
            least_term: 0,
            lineage: 0,
        }
    }

    pub fn waive(&mut self) {
        (self.are_waived, self.has_lost_commits) = (true, false);
        self.start_history_over();
    }

    pub fn start_history_over(&mut self) {
        self.history.start_over(|write| self.logs.has_run(write));
    }

    pub fn follow_lineage(&mut self, lineage: u64) {
        (self.lineage, self.least_term) = (lineage, 0);
        self.applied.clear();
        self.leaders.clear();
    }

    /// A quorum has restarted unaided, perhaps from an old map, and has yet to propose an epoch from it.
    fn is_map_untried(&self) -> bool {
        let is_inherited = |record: &ShardRecord| {
            record.active.as_ref().is_some_and(|it| it.epoch.number < self.lineage)
                && record.proposed.as_ref().is_none_or(|it| it.epoch.number < self.lineage)
        };
        self.voters.len() == 1 && self.records.iter().all(is_inherited)
    }

    /// A restarted quorum has one voter, and takes no write until it has the others.
    fn is_seating_voters(&self) -> bool {
        let mut epochs = self.records.iter().flat_map(|record| &record.active).map(|active| &active.epoch);
        self.lineage > 0
            && self.voters.len() == 1
            && !epochs.any(|it| it.number > self.lineage && it.takes_writes())
    }

    /// When the operator has a member found the cluster again.
    pub fn check_founding(&self) {
        require!(Saved, self.history.acknowledged == 0, "a cluster that has taken writes is founded again");
    }

    pub fn last_applied(&self) -> u64 {
        self.applied.last_key_value().map_or(0, |(index, _)| *index)
    }

    pub fn replica_with(&self, shard: ShardId, theirs: Sharding) -> ShardId {
        logs::replica_with(self.sharding, shard, theirs)
    }

    /// A process never gives up a log that an active epoch counts on it for.
    pub fn check_replicas_of(&self, process: &Process) {
        let (member, boot) = process.id;
        for (shard, active) in
            self.records.iter().filter_map(|record| Some((record.id, record.active.as_ref()?)))
        {
            let is_replica = active.epoch.replica(member).is_some_and(|replica| replica.boot == boot);
            let store = process.node.store();
            require!(
                Saved,
                !is_replica
                    || self.has_lost_commits
                    || !self.logs.binds(shard, active.epoch.number)
                    || store.state(self.replica_with(shard, store.sharding())).log.last()
                        >= active.activation.start,
                "member {member} has dropped shard {shard}, of which it is a replica"
            );
        }
    }

    fn is_in_use(&self, member: MemberId) -> bool {
        self.voters.contains(&member) || self.records.iter().any(|record| record.names(member))
    }

    /// Returns whether this coordinator is the first to have come this far.
    fn agrees(&mut self, id: MemberId, core: &Coordinator) -> bool {
        // A person's restart is followed from its start, and an unaided one once it leads.
        if core.serving_term().is_some() && core.lineage() > Some(self.lineage) {
            info!("member {id} has restarted the quorum unaided");
            self.follow_lineage(core.lineage().unwrap_or_default());
        }
        if (self.lineage > 0 || core.lineage() != Some(0))
            && core.survivor().is_none_or(|survivor| survivor.lineage != self.lineage)
        {
            return false;
        }
        if let Some(term) = core.serving_term() {
            let first = *self.leaders.entry(term).or_insert(id);
            // Votes go back with the logs.
            require!(
                Invariant,
                first == id || self.may_lose_commits,
                "members {first} and {id} both lead in term {term}"
            );
        }
        let is_new_term = self.applied.last_key_value().is_some_and(|(_, last)| last.0 < core.applied().term);
        if self.may_lose_commits && is_new_term && core.applied().index <= self.last_applied() {
            info!("the coordinators have lost commits");
            (self.has_lost_commits, self.least_term) = (true, core.applied().term);
            self.applied.clear();
        }
        if core.applied().term < self.least_term {
            return false;
        }
        let (at, is_first) = (core.applied(), core.applied().index > self.last_applied());
        let found = (at.term, core.map().version());
        let known = *self.applied.entry(at.index).or_insert(found);
        require!(
            Invariant,
            known == found,
            "at index {}, coordinators have {known:?} and {found:?}",
            at.index
        );
        is_first
    }

    /// When a proof's nonce must have been written at the earliest, for the leaver's volume to go at `time`.
    pub fn oldest_nonce_for(&self, leaver: MemberId, time: Time) -> Time {
        self.proof_ages
            .oldest_allowed(leaver, time)
            .max(self.excluded_at.get(&leaver).copied().unwrap_or_default())
    }

    fn take_map(&mut self, core: &Coordinator, members: impl Iterator<Item = MemberId>, now: Time) {
        for member in members {
            // One that was never admitted is retired and forgotten in one step.
            let forgotten = core.map().is_forgotten(member).then_some(Standing::Retired);
            match core.map().standing(member).or(forgotten) {
                Some(Standing::Active) => drop(self.excluded_at.remove(&member)),
                Some(standing) => {
                    self.retired.extend((standing == Standing::Retired).then_some(member));
                    self.excluded_at.entry(member).or_insert(now);
                }
                None => {}
            }
        }
        self.sharding = self.sharding.with_count(core.map().records().len());
        self.logs.split(self.sharding.count());
        self.records.resize(core.map().records().len(), ShardRecord::default());
        for (known, record) in self.records.iter_mut().zip(core.map().records()) {
            if known != record {
                info!("{}", describe(record));
                known.clone_from(record);
                if let Some(proposal) = record.proposed.as_ref().filter(|it| it.decision().is_some()) {
                    require!(Saved, self.are_waived, "shard {} is recovered unasked", record.id);
                    if self.is_unfenced && matches!(proposal.forced, Forced::Back { .. }) {
                        self.history.start_over(|write| self.logs.has_run(write));
                    }
                    self.logs.note_decision(record.id, self.sharding.count(), proposal.epoch.number);
                }
                self.logs.note_record(record);
            }
        }
        self.membership.clone_from(core.membership());
        let voters = core.survivor().map(|survivor| survivor.voters).unwrap_or_default();
        if voters != self.voters {
            info!("the voters are {:?}", Vec::from_iter(voters.iter().map(|voter| voter.0)));
            self.voters = voters;
        }
    }
}

fn describe(record: &ShardRecord) -> String {
    let epoch = |epoch: &Epoch| {
        let replicas = epoch.replicas.iter().map(|replica| {
            let lead = if replica.member == epoch.primary { "*" } else { "" };
            format!("{}{lead}{}", replica.member, if replica.full { "" } else { "(log)" })
        });
        format!("{} on {}", epoch.number, Vec::from_iter(replicas).join(" "))
    };
    let active = record
        .active
        .iter()
        .map(|it| format!("epoch {} from {}", epoch(&it.epoch), it.activation.start.index));
    let proposed = record.proposed.iter().map(|it| format!("proposed {}", epoch(&it.epoch)));
    let copies = record.copies.iter().map(|copy| format!("copy {} to {}", copy.from, copy.to));
    let former = record.former.iter().map(|member| format!("former {member}"));
    format!(
        "shard {}: {}",
        record.id,
        Vec::from_iter(active.chain(proposed).chain(copies).chain(former)).join(", ")
    )
}

impl World {
    fn zones_of(&self, members: impl IntoIterator<Item = MemberId>) -> BTreeSet<Zone> {
        members.into_iter().map(|member| self.env.hosts[&member].zone).collect()
    }

    /// After each step of a coordinator.
    pub fn check_coordinator(&mut self, id: MemberId) {
        let seat = self.members[&id].process.as_ref().and_then(|process| process.seat.as_ref());
        let core = &seat.expect("it was polled").core;
        if !self.checks.agrees(id, core) {
            return;
        }
        let (index, voters_before) = (core.applied().index, self.checks.voters.clone());
        self.checks.take_map(core, self.env.hosts.keys().copied(), self.env.now);
        for (shard, key) in &mut self.clients.keys {
            *shard = self.checks.sharding.shard_of(slot_of(key)).expect("there are shards");
        }
        if self.checks.are_waived {
            // A recovery may call back a member whose folder has yet to go. It then needs a new proof.
            let recalled = self.checks.destroyed.iter().copied().filter(|id| self.checks.is_in_use(*id));
            self.checks.destroyed = &self.checks.destroyed - &recalled.collect();
            return;
        }
        let Checks { voters, records, coordinator_zones, destroyed, .. } = &self.checks;
        let zones = self.zones_of(voters.iter().copied()).len() as u32;
        require!(
            ZoneSpread,
            records.is_empty() || zones >= *coordinator_zones || self.checks.is_seating_voters(),
            "{voters:?} span {zones} zones"
        );
        for &member in destroyed {
            let is_needed = self.checks.is_in_use(member)
                && !self.checks.has_lost_commits
                && !self.checks.is_map_untried();
            require!(DestroyedOnlyOnProof, !is_needed, "member {member} is in use after it was destroyed");
        }
        let moment = if *voters == voters_before { Moment::MapChanged } else { Moment::VotersChanged };
        self.note_effect(|| format!("the coordinators commit entry {index}"));
        self.notice(moment, id);
    }

    /// When the orchestrator orders a volume removed.
    pub fn check_destruction(&mut self, volume: &Volume) {
        let (id, checks) = (volume.member, &self.checks);
        if checks.destroyed.contains(&id) {
            return;
        }
        let is_excluded = checks.excluded_at.contains_key(&id);
        require!(DestroyedOnlyOnProof, is_excluded, "member {id} is destroyed, but not excluded");
        require!(DestroyedOnlyOnProof, !checks.is_in_use(id), "member {id} is destroyed while in use");
        let since = checks.oldest_nonce_for(id, self.env.now);
        let disk = self.members.get(&id).map(|member| member.durable().data);
        for shard in checks.records.iter().map(|record| record.id) {
            let has_data = disk.as_ref().is_some_and(|disk| {
                disk.state(checks.replica_with(shard, disk.sharding())).log.last().index > 0
            });
            let counts = |holder| holder != id && !checks.destroyed.contains(&holder);
            require!(
                DestroyedOnlyOnProof,
                !has_data || checks.logs.is_proved(shard, since, counts),
                "member {id} is destroyed, and no fresh proof covers its shard {shard}"
            );
        }
        self.checks.destroyed.insert(id);
    }

    /// Whether `status` was right to say that the cluster has converged. Errs with what is not so.
    pub fn check_converged(&self, snapshot: &Snapshot) -> Result<(), String> {
        let ensure = |is_so: bool, what: &str| if is_so { Ok(()) } else { Err(what.to_owned()) };
        let (spec, layout) = (&snapshot.cluster.spec, &snapshot.cluster.layout);
        let present = self.members.iter().filter(|(_, member)| !self.hosts[&member.host].is_destroyed);
        ensure(present.map(|(id, _)| id).eq(snapshot.volumes.keys()), "the folders are not the volumes")?;
        let mut zones: BTreeMap<_, _> = layout.zones.keys().map(|zone| (zone.clone(), 0)).collect();
        for member in snapshot.volumes.keys().map(|id| &self.members[id]) {
            let config = member.process.as_ref().map(|process| process.config);
            ensure(
                config == Some(MemberConfig::from(spec.config)),
                "a member doesn't run the spec's config",
            )?;
            ensure(!snapshot.hosts[&member.host.to_string()].is_leaving(), "a member is on a retiring host")?;
            *zones.entry(member.host.zone.to_string()).or_default() += 1;
        }
        ensure(
            zones == layout.zones && zones.values().sum::<u32>() == spec.members,
            "the size is not the spec's",
        )?;
        let voters = &self.checks.voters;
        let spread = self.zones_of(voters.iter().copied()).len() as u32;
        ensure(voters.len() as u32 == spec.coordinators, "the coordinators are too many or too few")?;
        ensure(spread >= spec.required_coordinator_zones(), "the coordinators span too few zones")?;
        ensure(snapshot.removals.values().all(|record| !record.stage.is_open()), "a removal is open")?;
        ensure(spec.shards <= Some(self.checks.records.len() as u32), "the shards are too few")?;
        ensure(self.checks.records.iter().all(|record| self.is_whole(record)), "a shard is short of copies")
    }

    /// Settled, on running processes that really are full.
    pub fn is_whole(&self, record: &ShardRecord) -> bool {
        let replicas = record.active.iter().flat_map(|active| &active.epoch.replicas);
        let sound = replicas.filter(|replica| {
            let process = self.members.get(&replica.member).and_then(|member| member.process.as_ref());
            process.is_some_and(|it| {
                it.id.1 == replica.boot
                    && !it
                        .node
                        .store()
                        .state(self.checks.replica_with(record.id, it.node.store().sharding()))
                        .log_only
            })
        });
        record.is_settled() && self.zones_of(sound.map(|replica| replica.member)).len() >= COPIES
    }

    /// At the end, once clients have been quiet for a while.
    pub fn check_final_state(&mut self) {
        let unanswered = self.checks.history.unanswered();
        require!(Convergence, unanswered.is_empty(), "requests were never answered: {unanswered:?}");
        let parted = self.checks.history.parted.clone();
        for (shard, key) in self.clients.keys.clone() {
            for member in self.replicas_of(shard) {
                let store = self.process(member).expect("it has converged").node.store_mut();
                let found =
                    Version::read(&key, &parted, |key| store.get(shard, key)).map(|it| (it.count, it.writer));
                let latest = self.checks.history.latest(&key);
                require!(
                    Saved,
                    found == Ok(latest),
                    "member {member} has {key:?} at {found:?}, not {latest:?}"
                );
            }
        }
        let mut stages = BTreeMap::<MemberId, Stage>::new();
        for record in self.orchestrator.ledger() {
            let last = stages.insert(record.member_id, record.stage);
            let member = record.member_id;
            let is_recalled = (self.story.person.recalled.contains(&member)
                || last == Some(Stage::Verified) && record.reason.ends_with("that stay are down"))
                && record.stage == Stage::Cancelled;
            require!(
                DestroyedOnlyOnProof,
                record.stage.may_follow(last) || is_recalled,
                "member {member} skipped a stage"
            );
        }
    }

    pub fn replicas_of(&self, shard: ShardId) -> Vec<MemberId> {
        let active = self.checks.records.get(usize::from(shard.0)).and_then(|record| record.active.as_ref());
        active.iter().flat_map(|active| &active.epoch.replicas).map(|replica| replica.member).collect()
    }
}
