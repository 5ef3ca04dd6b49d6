//! A run from beginning to end: creation, trouble, calm, and the check of promise 5.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use ebb_api::Stage;
use ebb_coordinator::quorum::{Coordinator, Integrity, NodeId, member_of};
use ebb_protocol::admin::Observation;
use ebb_protocol::map::ShardRecord;
use ebb_protocol::{MemberId, ShardId, Time};
use ebb_replication::Cookie;
use tracing::info;

use crate::clients::Kind;
use crate::environment::{Zone, millis};
use crate::member::End;
use crate::operator::Caller;
use crate::recovery::Person;
use crate::scenario::{Plot, Scenario};
use crate::sweep::{Effect, Victim};
use crate::verdict::{Promise, fail};
use crate::world::{Event, World};

/// How long a cluster gets to converge, on the simulated clock.
const PATIENCE: Duration = Duration::from_secs(300);
/// One that may have lost too much is given up on sooner.
const SHORT_PATIENCE: Duration = Duration::from_secs(60);
/// As long as the orchestrator waits.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(30);
/// How long it must then stay converged.
const STEADY: Duration = millis(1500);
/// Stops a run that makes no headway on the clock.
const MOST_STEPS: u64 = 3_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Act {
    Creation,
    Storm {
        until: Time,
    },
    Calm,
    /// Too much was lost. The quorum has been restarted if need be, and the shards are next.
    Recovery,
    /// Converged: every key is written once more, and then clients are quiet.
    Epilogue,
    Over,
}

pub struct Story {
    act: Act,
    deadline: Time,
    steps: u64,
    observation: Option<(Time, Observation)>,
    pub retired_in: BTreeSet<Zone>,
    pub had_no_log: bool,
    pub person: Person,
    last_writes: BTreeMap<Bytes, Cookie>,
    steady_since: Time,
    /// `None` unless they are being counted.
    effects: Option<Vec<Effect>>,
    crash: Option<crate::sweep::Crash>,
}

/// A run that broke no promise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub steps: u64,
    pub length: Duration,
    pub faults: u32,
    pub acknowledged_writes: u64,
    /// So much was lost that Ebb waited for `ebb recover`.
    pub needed_recovery: bool,
    /// And no coordinator's log was left for it.
    pub lost_every_log: bool,
    /// Some keys were damaged on every disk.
    pub flipped_back: bool,
    pub members: BTreeSet<MemberId>,
    pub voters: BTreeSet<MemberId>,
    /// Each member in the ledger, with its stages.
    pub ledger: BTreeMap<MemberId, Vec<Stage>>,
    pub effects: Vec<Effect>,
}

impl Story {
    pub fn new(scenario: &Scenario) -> Story {
        let crash = if let Plot::Shrink { crash, .. } = scenario.plot { crash } else { None };
        let (observation, retired_in, last_writes, steady_since, effects, had_no_log) = Default::default();
        let (act, deadline) = (Act::Creation, PATIENCE);
        Story {
            act,
            deadline,
            steps: 0,
            observation,
            retired_in,
            had_no_log,
            person: Person::default(),
            last_writes,
            steady_since,
            effects,
            crash,
        }
    }

    pub fn is_over(&self) -> bool {
        self.act == Act::Over
    }

    pub fn is_creating(&self) -> bool {
        self.act == Act::Creation
    }

    pub fn is_stormy(&self) -> bool {
        matches!(self.act, Act::Storm { .. })
    }

    /// For as long as a fault keeps a recovery's source away.
    pub fn wait_longer(&mut self, setback: Duration) {
        self.deadline += setback;
    }

    pub fn is_recovering(&self) -> bool {
        self.act == Act::Recovery
    }

    pub fn has_clients(&self) -> bool {
        !matches!(self.act, Act::Epilogue | Act::Recovery)
    }

    pub fn has_retired_in(&self, zone: Zone) -> bool {
        self.retired_in.contains(&zone)
    }

    pub fn fresh_observation(&self, now: Time) -> Option<&Observation> {
        self.observation.as_ref().filter(|(at, _)| now < *at + millis(1200)).map(|(_, seen)| seen)
    }

    pub fn last_observation(&self) -> Option<&Observation> {
        self.observation.as_ref().map(|(_, seen)| seen)
    }

    pub fn quorum_was_settled_after(&self, since: Time) -> bool {
        let is_settled = |seen: &Observation| seen.quorum.target.is_none() && seen.quorum.learners.is_empty();
        self.observation.as_ref().is_some_and(|(at, seen)| *at > since && is_settled(seen))
    }
}

impl World {
    pub fn begin(&mut self) {
        Vec::from_iter(self.hosts.keys().copied()).into_iter().for_each(|host| self.run_agent(host));
        self.prepare_namesake();
        assert!(self.apply(self.scenario.spec.clone()), "every scenario's spec is possible");
        if matches!(self.scenario.plot, Plot::Storm { during_creation: true, .. }) {
            self.begin_trouble();
        }
    }

    pub fn begin_step(&mut self) {
        self.story.steps += 1;
        if self.story.steps > MOST_STEPS {
            fail(Promise::Convergence, "the run takes ever more steps".into());
        }
        let steps = self.story.steps;
        match self.story.crash.filter(|crash| crash.before_step == steps).map(|crash| crash.victim) {
            Some(Victim::Operator) => {
                let hosts = Vec::from_iter(self.operators.values().map(|operator| operator.host));
                hosts.into_iter().for_each(|host| self.crash_operator(host, "crashes"));
            }
            Some(Victim::Everything) => {
                info!("everything loses power");
                self.stop_everything(End::PowerLost, millis(300));
            }
            None => {}
        }
    }

    /// In a sweep, a crash before an effect prevents it. Otherwise a call outlives its caller.
    pub fn is_lost_with_its_sender(&self, caller: Caller) -> bool {
        self.story.crash.is_some()
            && !caller.is_orchestrator()
            && !self.operators.contains_key(&caller.operator)
    }

    pub fn note_effect(&mut self, what: impl FnOnce() -> String) {
        let step = self.story.steps;
        if let Some(effects) =
            self.story.effects.as_mut().filter(|it| it.last().is_none_or(|last| last.step < step))
        {
            effects.push(Effect { step, what: what() });
        }
    }

    pub fn take_observation(&mut self, seen: &Observation) {
        self.check_that_no_other_is_blamed(seen);
        self.story.observation = Some((self.env.now, seen.clone()));
    }

    pub fn take_recovery(&mut self) {
        if self.story.act == Act::Recovery {
            self.checks.start_history_over();
            self.story.deadline = self.env.now + PATIENCE;
            self.enter(Act::Calm);
        }
    }

    fn enter(&mut self, act: Act) {
        info!("== {act:?}");
        self.story.act = act;
    }

    fn begin_trouble(&mut self) {
        match self.scenario.plot {
            Plot::Storm { length, .. } => {
                self.enter(Act::Storm { until: self.env.now + length });
                self.env.after(millis(1), Event::NextFault);
                if self.env.chance(0.4) {
                    self.scale(self.scenario.spec.members * 2 / 3);
                }
            }
            Plot::Shrink { .. } => {
                self.story.effects = Some(Vec::new());
                self.begin_shrink();
                self.calm_down();
            }
            Plot::Limp { slowness, shrinks } => {
                self.cripple_a_replica(slowness);
                if shrinks {
                    self.scale(7);
                }
                self.calm_down();
                self.env.conditions = self.scenario.conditions;
            }
        }
    }

    fn calm_down(&mut self) {
        self.enter(Act::Calm);
        self.env.conditions.mishap = 0.0;
        self.orchestrator.clock_error = Default::default();
        self.operators.values_mut().for_each(|operator| operator.clock_error = Default::default());
        self.env.conditions.client_gap = self.env.conditions.client_gap.max(millis(40));
        let patience = if self.nemesis.losses.may_be_stuck { SHORT_PATIENCE } else { PATIENCE };
        self.story.deadline = self.env.now.max(self.nemesis.repaired_at) + patience;
    }

    pub fn advance_story(&mut self) {
        let now = self.env.now;
        match self.story.act {
            Act::Storm { until } if now >= until => self.calm_down(),
            Act::Storm { .. } | Act::Over => {}
            Act::Calm if now < self.nemesis.repaired_at => {}
            Act::Recovery if now < self.story.deadline => self.recover_shards(),
            Act::Recovery => fail(Promise::Convergence, "`ebb recover` gets no answer".into()),
            act => match self.convergence() {
                Ok(()) if act == Act::Creation => self.begin_trouble(),
                Ok(()) => self.advance_epilogue(),
                Err(_) if now < self.story.deadline => {
                    self.story.last_writes.clear();
                    self.story.act = if act == Act::Epilogue { Act::Calm } else { act };
                }
                Err(why)
                    if self.story.person.may_decide_again() && !self.serves_every_shard()
                        || self.waits_for_lost_data() && !self.checks.are_waived =>
                {
                    info!("Ebb waits, as it should: {why}");
                    self.begin_recovery(false);
                }
                Err(why) if !self.checks.are_waived && self.waits_only_for_an_unknown_host() => {
                    info!("the store doesn't know the host that is awaited: {why}");
                    self.begin_recovery(true);
                }
                Err(why)
                    if !self.scenario.keeps_damage
                        && self.story.person.salvages == 0
                        && !self.unreadable().is_empty() =>
                {
                    info!(
                        "the bits flip back, since no log reaches back to the copies that are sound: {why}"
                    );
                    self.story.person.salvages += 1;
                    self.flip_back(&self.unreadable());
                    self.story.deadline = now + SHORT_PATIENCE;
                }
                // A fault may void the first permission.
                Err(why) if self.story.person.salvages < 2 && self.needs_salvage() => {
                    info!("some keys can be read nowhere: {why}");
                    self.story.person.salvages += 1;
                    self.begin_recovery(self.serves_every_shard());
                }
                Err(why) => {
                    self.describe_damage();
                    fail(Promise::Convergence, why)
                }
            },
        }
    }

    fn begin_recovery(&mut self, loses_nothing: bool) {
        self.recover_quorum(loses_nothing);
        self.story.deadline = self.env.now + RECOVERY_PATIENCE;
        self.enter(Act::Recovery);
    }

    /// Voters that are gone for good, wiped or damaged count too, once no more than a bare majority is left: after a
    /// reboot, one of those may be an old copy. That holds for each half of a joint change. A sole voter needs to hear
    /// from every member.
    fn may_have_lost_too_much(&self) -> bool {
        let (voters, membership) = (&self.checks.voters, &self.checks.membership);
        let is_lost = |node: &&NodeId| {
            let member = member_of(**node);
            let process = self.members.get(&member).and_then(|it| it.process.as_ref());
            // Only a member with no log, or none that names it, gives up its seat.
            let is_lost = |core: &Coordinator| {
                // The others can see that a sole voter's log is old, even if it never finds out itself.
                let is_outgrown = voters.len() > 1
                    && core.membership().is_sole(**node)
                    && core.applied().index < self.checks.last_applied();
                core.node_id() != **node
                    || core.survivor().is_none()
                    || core.integrity() == Integrity::Lost
                    || is_outgrown
            };
            self.hosts[&self.env.hosts[&member]].is_destroyed
                || process.is_some_and(|it| it.seat.as_ref().is_none_or(|seat| is_lost(&seat.core)))
        };
        let is_short = |half: &BTreeSet<NodeId>| {
            let lost = half.iter().filter(is_lost).count();
            self.nemesis.losses.last_at.is_some() && lost > 0 && half.len() - lost <= half.len() / 2 + 1
        };
        let halves = [&membership.voters, &membership.outgoing];
        let is_alone = voters.len() == 1 && self.members.values().any(|member| member.process.is_none());
        self.nemesis.losses.may_be_stuck || is_alone || halves.into_iter().any(is_short)
    }

    /// After such a loss, the coordinators have no quorum, or a shard has no epoch that serves.
    fn waits_for_lost_data(&self) -> bool {
        let is_served = |shard: ShardId| {
            self.members
                .values()
                .filter_map(|member| member.awake())
                .any(|process| process.node.is_serving(shard))
        };
        let seats = || self.members.values().filter_map(|member| member.awake()?.seat.as_ref());
        let is_led = seats().any(|seat| seat.core.serving_term().is_some());
        let is_rejoining = seats().any(|seat| seat.core.is_rejoining());
        let is_disowned = |record: &ShardRecord| self.checks.has_lost_commits && record.active.is_none();
        match self.nemesis.losses.may_be_stuck {
            true => !is_led || !self.checks.records.iter().all(|it| is_served(it.id) && !is_disowned(it)),
            false if is_led => {
                self.checks.records.iter().any(|it| !is_served(it.id) && self.has_too_few_witnesses(it))
            }
            false => is_rejoining && self.may_have_lost_too_much(),
        }
    }

    /// Errs with what is missing. `status` must say that the cluster has converged, and be right.
    fn convergence(&mut self) -> Result<(), String> {
        if !self.attend() {
            return Err("the cluster is missing, paused or adopted".into());
        }
        if self.waits_for_a_crippled_member() {
            return Err("a shard still has its slow replica".into());
        }
        self.scrub();
        let snapshot = self.orchestrator.snapshot().expect("it was just attended to");
        let seen = self.story.fresh_observation(self.env.now);
        let status = ebb_plan::status(&snapshot, seen, self.orchestrator.now(&self.env).wall);
        if !status.converged {
            return Err(format!("status is waiting on: {}", status.waiting_on.join("; ")));
        }
        let is_running = snapshot.cluster.state.operation.as_ref().is_some_and(|it| it.finished_at.is_none());
        if is_running || !seen.is_some_and(|seen| seen.balanced) {
            return Err("shards are still being moved, or the operation is never finished".into());
        }
        self.check_converged(&snapshot).map_err(|what| format!("status says converged, but {what}"))
    }

    fn advance_epilogue(&mut self) {
        let now = self.env.now;
        if self.story.act != Act::Epilogue {
            self.enter(Act::Epilogue);
        }
        // A write that was left in doubt could otherwise come after the last one.
        let is_quiet = self.are_clients_quiet();
        for (shard, key) in self.clients.keys.clone() {
            if !self
                .story
                .last_writes
                .get(&key)
                .is_some_and(|cookie| self.checks.history.is_finished(*cookie))
            {
                self.story.steady_since = now;
                if let Some(primary) = self.env.pick(self.would_serve(shard)).filter(|_| is_quiet) {
                    let kind = if self.env.chance(0.5) { Kind::Write } else { Kind::Delete };
                    let cookie = self.send_request(primary, (shard, key.clone()), kind);
                    self.story.last_writes.insert(key, cookie);
                }
            }
        }
        if now >= self.story.steady_since + STEADY && (is_quiet || now > self.story.deadline) {
            self.check_final_state();
            self.enter(Act::Over);
        } else if now > self.story.deadline + 2 * STEADY {
            fail(Promise::Convergence, "status says converged, but a shard takes no writes".into());
        }
    }

    pub fn summary(self) -> Summary {
        let mut ledger = BTreeMap::<_, Vec<_>>::new();
        self.orchestrator
            .ledger()
            .for_each(|record| ledger.entry(record.member_id).or_default().push(record.stage));
        Summary {
            steps: self.story.steps,
            length: self.env.now,
            faults: self.nemesis.count,
            acknowledged_writes: self.checks.history.acknowledged,
            needed_recovery: self.checks.are_waived,
            lost_every_log: self.story.had_no_log,
            flipped_back: self.nemesis.losses.flipped_back,
            members: self.members.into_keys().collect(),
            voters: self.checks.voters,
            effects: self.story.effects.unwrap_or_default(),
            ledger,
        }
    }
}
