//! Random members are cut off, and a person takes them for dead and runs `ebb recover --give-up`. Clients go on, on both
//! sides, before, during and after it.
//!
//! Every check of the history stays on. The one loss allowed is the one that the person accepts: at the decision, a listed
//! shard's keys may fall back to the best copy that wasn't given up.

use std::collections::BTreeSet;

use ebb_api::Command;
use ebb_coordinator::quorum::DirectCall;
use ebb_protocol::admin::AdminRequest;
use ebb_protocol::{MemberId, Time};
use ebb_recovery::{Plan, QuorumRestart};
use tracing::info;

use crate::environment::{Partition, Side, millis};
use crate::faults::Fault;
use crate::member::Input;
use crate::old_quorum::note_epochs_of_the_old_quorum;
use crate::operator::Caller;
use crate::scenario::{Plot, Scenario};
use crate::world::World;
use crate::{Broken, Summary, salvage};

const CUT_LASTS: Time = millis(58_000);
const RETRY: Time = millis(500);

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Whole,
    Recovering,
    Decided,
    Healed,
}

#[derive(Clone, Default)]
struct BothSides {
    stage: Stage,
    due: Time,
    heals_at: Time,
    far: BTreeSet<MemberId>,
    cuts: Vec<Partition>,
    has_restarted_quorum: bool,
}

pub fn both_sides(seed: u64) -> Result<Summary, Broken> {
    let (faults, length) = (vec![Fault::BreakSession], CUT_LASTS + millis(3000));
    let plot = Plot::Storm { faults, length, mean_gap: millis(5000), during_creation: false };
    let mut scenario = Scenario { plot, ..Scenario::random(seed) };
    (scenario.spec.members, scenario.conditions.client_gap) = (scenario.spec.members.max(9), millis(200));
    let mut play = BothSides::default();
    salvage::play_with(scenario, move |world| play.step(world))
}

impl BothSides {
    fn step(&mut self, world: &mut World) {
        if self.has_restarted_quorum {
            note_epochs_of_the_old_quorum(world);
        }
        let now = world.env.now;
        if !world.story.is_stormy() {
            self.due = now + millis(2000);
        }
        if now < self.due {
            return;
        }
        self.due = now + RETRY;
        match self.stage {
            Stage::Whole => self.cut(world),
            Stage::Recovering | Stage::Decided if now >= self.heals_at => {
                info!("the cut heals");
                self.cuts.drain(..).for_each(|cut| world.env.heal(cut));
                if self.stage == Stage::Recovering {
                    world.story.person.given_up.members.clear();
                }
                self.stage = Stage::Healed;
            }
            Stage::Recovering => self.recover(world),
            Stage::Decided | Stage::Healed => {}
        }
    }

    /// One member may go on hearing both sides, which keeps the far side's leases alive.
    fn cut(&mut self, world: &mut World) {
        let shard = world.env.pick(&world.checks.records).expect("there are shards").id;
        self.far.extend(world.replicas_of(shard));
        let (odds_of_voters, odds) = (world.env.pick([0.0, 0.5, 1.0]), world.env.pick([0.0, 0.0, 0.3]));
        for id in world.members.keys() {
            let odds = if world.checks.voters.contains(id) { odds_of_voters } else { odds };
            self.far.extend(world.env.chance(odds.expect("there were choices")).then_some(id));
        }
        let near = Vec::from_iter(world.members.keys().copied().filter(|id| !self.far.contains(id)));
        let others = near.into_iter().filter(|id| !world.checks.voters.contains(id));
        let bridge = world.env.pick(others).filter(|_| world.env.chance(0.3));
        info!("FAULT {:?} are cut off, but from {bridge:?}", self.far);
        let far = Vec::from_iter(self.far.iter().copied());
        let rest = bridge.map_or(Side::Everyone, |bridge| Side::all_but(&[&far[..], &[bridge]].concat()));
        self.cuts = [(Side::of(&far), rest), (rest, Side::of(&far))]
            .map(|(from, to)| Partition { from, to, holds: false })
            .into();
        self.cuts.iter().for_each(|cut| world.env.cut(*cut));
        world.story.person.given_up.members.clone_from(&self.far);
        world.story.person.given_up.unknown = true;
        let now = world.env.now;
        (self.stage, self.heals_at) = (Stage::Recovering, now + CUT_LASTS);
        self.due = now + world.env.between(millis(1000), millis(8000));
    }

    fn recover(&mut self, world: &mut World) {
        let snapshot = world.orchestrator.snapshot().expect("nothing strikes the orchestrator");
        let mut answers = world.survey(&snapshot);
        answers.retain(|member, _| !self.far.contains(member));
        let leads = |id: &MemberId| {
            let seat = world.members[id].awake().and_then(|process| process.seat.as_ref());
            seat.is_some_and(|seat| seat.core.serving_term().is_some())
        };
        let leader = answers.keys().copied().find(leads);
        let impasses = world.story.person.impasses.take().filter(|it| !it.may_grow && !it.shards.is_empty());
        let given_up = world.story.person.given_up.clone();
        let Some(leader) = leader else {
            world.inspect_logs(&mut answers);
            for (member, answer) in &mut answers {
                answer.survey.has_leader =
                    world.process(*member).is_some_and(|process| process.has_session());
            }
            let plan = Plan::new(&snapshot, &answers, None).having_heard(Some(BTreeSet::new()));
            if !self.has_restarted_quorum && !answers.is_empty() && plan.check(&given_up).is_ok() {
                self.restart_quorum(world, snapshot.cluster.name(), &plan);
            }
            return;
        };
        if impasses.is_none() {
            return world.deliver(leader, None, Input::Admin(Caller::PERSON, AdminRequest::Impasses));
        }
        let plan = Plan::new(&snapshot, &answers, impasses);
        if plan.check(&given_up).is_err() || !world.has_fenced(&plan, &answers) {
            return;
        }
        info!("`ebb recover` shows {:?}", plan.rows());
        let spared =
            world.clients.keys.iter().filter(|(shard, _)| plan.shards.iter().all(|it| it.id != *shard));
        let shown = Vec::from_iter(spared.map(|(_, key)| (key.clone(), world.checks.history.latest(key).0)));
        world.checks.waive();
        world.take_stock();
        world.checks.history.raise_floors(&shown);
        let (cluster, members) = (snapshot.cluster.name().to_owned(), plan.passed_over());
        world.command(Command::KeepVolumes { cluster, members, unknown: false, loses_tokens: false });
        world.deliver(leader, None, Input::Admin(Caller::PERSON, plan.request()));
        // The leader may refuse it, and then the story runs the command again.
        (self.stage, world.story.person.may_be_overturned) = (Stage::Decided, true);
    }

    fn restart_quorum(&mut self, world: &mut World, cluster: &str, plan: &Plan) {
        let QuorumRestart { founder, inventory, earlier, .. } =
            plan.quorum_restart().expect("members answer");
        info!("the quorum is restarted on member {founder}");
        world.call_directly(founder, Caller::NOBODY, DirectCall::force_quorum(inventory, earlier));
        let lineage = world.take_seat(founder).0.core.survivor().map_or(0, |log| log.lineage);
        if lineage > 0 {
            world.checks.follow_lineage(lineage);
            world.nemesis.losses.may_be_stuck = true;
            // It has one voter at first.
            (self.has_restarted_quorum, world.checks.coordinator_zones) = (true, 1);
            world.command(Command::RaiseLineage { cluster: cluster.into(), lineage });
        }
    }
}
