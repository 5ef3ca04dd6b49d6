//! A rollout over several clusters: the shipped orchestrator, planner and operator, on toy databases.
//!
//! The rest of the simulator shows that one cluster's change is safe. These runs show that a rollout starts each change
//! at the right time, while the orchestrator and the operator crash and pause, every pod is deleted, and clusters fall
//! into trouble. The checks go by what the clusters are really doing, and take only the halt from the rollout itself.
//!
//! The operator's own tests tell their stories on the same [`Model`].

mod database;
pub mod limits;
mod links;
mod model;
pub mod sizes;

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{
    Action, ClusterSpec, Command, Manifest, Outcome, Period, Resize, Retirement, RolloutPace, RolloutState,
    RolloutSummary, Selection, Size,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tracing::{debug, info};

use self::database::Trouble;
pub use self::links::Crash;
pub use self::model::*;
use crate::environment::Random;
use crate::verdict::{self, require};
use crate::{Broken, Summary};

const RETIRED_HOST: &str = "a-1";
const NEW_CACHE_SIZE: Size = Size(32 << 20);
/// The limit that the docs give lies between these.
const TOO_BRIEF_TO_HALT: Duration = Duration::from_secs(25);
const HALTS_WITHIN: Duration = Duration::from_secs(35);
/// An orchestrator that was paused may count this much of the pause as time watched.
const CREDIT_FOR_A_PAUSE: Duration = Duration::from_secs(2);
const STORM: Duration = Duration::from_secs(200);
const PATIENCE: Duration = Duration::from_secs(600);

pub fn run(seed: u64) -> Result<Summary, Broken> {
    verdict::catch(|| {
        let fleet = Fleet::new(seed);
        if fleet.job == Job::Scale(3) {
            Fleet { job: Job::ShrinkAndRetire, ..Fleet::new(seed) }.run();
        }
        fleet.run()
    })
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Job {
    Scale(u32),
    Reconfigure,
    Retire,
    /// To a third of the members, retiring the hosts that this empties.
    ShrinkAndRetire,
}

/// What is so of one cluster. Its times count only while the orchestrator is looking.
#[derive(Default)]
struct Truth {
    has_started: bool,
    /// It has met the new spec, and then been well for the soak.
    has_finished: bool,
    well_for: Duration,
    troubled_for: Duration,
    /// Of that, since the orchestrator last started.
    seen_troubled_for: Duration,
    /// `None` if its trouble lasts until a person sees the halt.
    trouble_ends_after: Option<Duration>,
    was_troubled_at: Duration,
}

struct Fleet {
    random: Random,
    model: Model,
    job: Job,
    pace: RolloutPace,
    spec: ClusterSpec,
    clusters: BTreeMap<String, Truth>,
    /// Why no cluster may start.
    hold: Option<&'static str>,
    summary: Summary,
}

impl Fleet {
    fn new(seed: u64) -> Fleet {
        let mut random = Random::seed_from_u64(seed);
        let names = (1..=random.random_range(3..=6)).map(|number| format!("c{number}"));
        let soak = Period(Duration::from_secs(*[0, 1, 8].choose(&mut random).expect("there are soaks")));
        let jobs = [Job::Scale(3), Job::Scale(12), Job::Reconfigure, Job::Retire];
        Fleet {
            model: Model::with_zones("abc"),
            job: *jobs.choose(&mut random).expect("there are jobs"),
            pace: RolloutPace { at_once: random.random_range(1..=2), soak },
            spec: spec("members: 9, coordinators: 3, shards: 32"),
            clusters: names.map(|name| (name, Truth::default())).collect(),
            hold: None,
            summary: Summary::default(),
            random,
        }
    }

    fn run(mut self) -> Summary {
        info!("{:?} in {} clusters, {:?}", self.job, self.clusters.len(), self.pace);
        self.model.ask(self.apply_to_all(self.spec.clone()));
        self.model.run_until("the creation", |model| model.statuses().all(|status| status.converged));
        for name in self.clusters.keys() {
            self.model.database_of(name).serve_clients();
        }
        let freed = self.roll_out().freed_hosts;

        let chance_of_a_fault = *[0.005, 0.02, 0.05].choose(&mut self.random).expect("there are chances");
        while self.rollout().state != RolloutState::Done {
            require!(Convergence, self.model.elapsed < PATIENCE, "it never ends: {:?}", self.rollout());
            if self.model.elapsed < STORM && self.random.random_bool(chance_of_a_fault) {
                self.strike();
            }
            self.step();
            self.attend();
        }
        for name in self.clusters.keys() {
            require!(Convergence, self.meets_the_new_spec(name), "the rollout is done, but {name} isn't");
            let generation = self.model.core.objects().clusters[name].metadata.generation;
            require!(Rollouts, generation <= 2, "{name} was changed more than once");
        }
        let objects = self.model.core.objects();
        let empty = objects.hosts.keys().filter(|host| objects.volumes.values().all(|it| it.host != **host));
        require!(Rollouts, empty.eq(&freed), "it was to free {freed:?}");
        Summary { length: self.model.elapsed, ..self.summary }
    }

    fn roll_out(&mut self) -> Outcome {
        let command = match self.job {
            Job::Scale(members) => {
                each(Action::Scale(Resize { members: Some(members), ..Resize::default() }))
            }
            Job::Reconfigure => {
                let mut spec = self.spec.clone();
                spec.config.cache_size = NEW_CACHE_SIZE;
                self.apply_to_all(spec)
            }
            Job::ShrinkAndRetire => each(Action::Scale(Resize {
                members: Some(3),
                retire: Some(Retirement::Auto),
                ..Resize::default()
            })),
            Job::Retire => retire(&[RETIRED_HOST.into()], false),
        };
        self.model.ask(Command::Rollout { command: command.into(), pace: self.pace })
    }

    fn apply_to_all(&self, spec: ClusterSpec) -> Command {
        let manifests = self.clusters.keys().map(|name| Manifest::new(name, spec.clone())).collect();
        Command::Apply { manifests, if_generation: None }
    }

    fn rollout(&self) -> RolloutSummary {
        self.model.core.objects().rollout_rows().pop().expect("no fault loses the rollout").summary
    }

    fn strike(&mut self) {
        self.summary.faults += 1;
        match self.random.random_range(0..12) {
            0 | 1 => self.restart_orchestrator(self.model.saved.len()),
            2 | 3 => {
                info!("the orchestrator is paused");
                self.model.elapsed += Duration::from_secs(self.random.random_range(2..40));
                self.count_time(CREDIT_FOR_A_PAUSE);
            }
            4 | 5 => {
                let (at_effect, (after_it, everything)) = (self.model.effects, self.random.random());
                self.model.crash = Some(Crash { at_effect, after_it, everything });
            }
            6 => drop(self.model.ask(delete_all_pods())),
            7 => self.hold_by_a_pause(),
            8 => self.forget_a_cancel(),
            _ => self.cause_trouble(),
        }
    }

    /// Returns once it takes requests again.
    fn restart_orchestrator(&mut self, entries_kept: usize) {
        info!("the orchestrator restarts");
        self.model.restore_store(entries_kept);
        self.clusters.values_mut().for_each(|truth| truth.seen_troubled_for = Duration::ZERO);
        while !self.step() {}
    }

    fn hold_by_a_pause(&mut self) {
        self.model.ask(each(Action::Pause));
        self.hold_for_a_while("it is paused");
    }

    /// Only while nothing is changing, since a cancel would undo that.
    fn forget_a_cancel(&mut self) {
        let is_idle = |(name, truth): (&String, &Truth)| !truth.has_started || self.meets_the_new_spec(name);
        let is_calm = self.model.statuses().all(|it| it.converged) && self.clusters.iter().all(is_idle);
        if is_calm
            && !matches!(self.job, Job::Retire | Job::ShrinkAndRetire)
            && self.clusters.values().any(|truth| !truth.has_started)
        {
            let before = self.model.saved.len();
            self.model.ask(each(Action::Cancel));
            self.hold = Some("it was cancelled");
            self.step();
            self.restart_orchestrator(before);
            self.hold_for_a_while("it was cancelled, and the store put back");
            require!(Rollouts, self.rollout().state == RolloutState::Cancelled, "its cancel is lost");
            // The next rollout owes nothing to the soaks of this one.
            self.clusters.values_mut().for_each(|truth| truth.has_finished = truth.has_started);
            self.roll_out();
        }
    }

    fn hold_for_a_while(&mut self, why: &'static str) {
        info!("no cluster may start, since {why}");
        self.hold = Some(why);
        for _ in 0..self.random.random_range(1..120) {
            self.step();
        }
        self.hold = None;
        self.model.ask(each(Action::Resume));
        // Whoever lifts a halt accepts the latency.
        for name in self.clusters.keys() {
            self.model.database_of(name).trouble.take_if(|trouble| *trouble == Trouble::Slow);
        }
        self.clusters.values_mut().for_each(|truth| truth.seen_troubled_for = Duration::ZERO);
    }

    fn cause_trouble(&mut self) {
        let name = Vec::from_iter(self.clusters.keys()).choose(&mut self.random).copied().cloned();
        let name = name.expect("there are clusters");
        let is_changing = self.clusters[&name].has_started && !self.meets_the_new_spec(&name);
        // A restart takes copies away on purpose, and latency is judged against that before the change.
        let kinds = match (self.job, is_changing) {
            (Job::Reconfigure, _) => &Trouble::ALL[..2],
            (_, false) => &Trouble::ALL[..4],
            (_, true) => &Trouble::ALL[..],
        };
        let (truth, database) =
            (self.clusters.get_mut(&name).expect("it is one"), self.model.database_of(&name));
        if database.trouble.is_none() && truth.troubled_for.is_zero() {
            database.trouble = kinds.choose(&mut self.random).copied();
            let length = Duration::from_millis(self.random.random_range(100..15_000));
            truth.trouble_ends_after = Some(length).filter(|_| !is_changing || self.random.random());
            info!("{name} has trouble: {:?}, for {:?}", database.trouble, truth.trouble_ends_after);
        }
    }

    /// Returns whether the orchestrator looked at the rollout.
    fn step(&mut self) -> bool {
        let hold = self.hold.or(self
            .model
            .core
            .objects()
            .rollouts
            .values()
            .find_map(|it| it.halt.as_ref().map(|_| "it has halted")));
        // A cluster that is blocked before its turn is repairing meanwhile.
        for (name, _) in self.clusters.iter().filter(|(_, truth)| !truth.has_started) {
            let database = self.model.database_of(name);
            database.seen.copied_bytes += u64::from(database.trouble == Some(Trouble::Blocked));
        }
        self.model.step();
        self.summary.steps += 1;
        crate::trace::enter(self.model.elapsed, None);
        if self.model.has_looked_at_rollouts {
            self.count_time(TICK);
        }
        for name in Vec::from_iter(self.clusters.keys().cloned()) {
            if !self.clusters[&name].has_started && self.has_started(&name) {
                self.check_start(&name, hold);
            }
        }
        self.model.has_looked_at_rollouts
    }

    fn count_time(&mut self, time: Duration) {
        for name in Vec::from_iter(self.clusters.keys().cloned()) {
            let meets_the_spec = self.meets_the_new_spec(&name);
            let is_troubled = self.model.database_of(&name).trouble.is_some();
            let truth = self.clusters.get_mut(&name).expect("it is one");
            truth.well_for =
                if meets_the_spec && !is_troubled { truth.well_for + time } else { Duration::ZERO };
            // A pause may end just as the cluster meets its spec.
            let soak = self.pace.soak.0.saturating_sub(CREDIT_FOR_A_PAUSE);
            truth.has_finished |= truth.has_started && !truth.well_for.is_zero() && truth.well_for >= soak;
            if is_troubled {
                truth.was_troubled_at = self.model.elapsed;
                truth.troubled_for += time;
                truth.seen_troubled_for += time.min(TICK);
            } else if self.model.elapsed > truth.was_troubled_at + Duration::from_secs(1) && time == TICK {
                (truth.troubled_for, truth.seen_troubled_for) = Default::default();
            }
        }
    }

    fn check_start(&mut self, name: &str, hold: Option<&str>) {
        info!("{name} starts");
        self.model.statuses().for_each(|it| debug!("{} is {:?}: {:?}", it.name, it.state, it.waiting_on));
        require!(Rollouts, hold.is_none(), "{name} starts, though {}", hold.unwrap_or_default());
        let under_way = self.clusters.iter().filter(|(_, truth)| truth.has_started && !truth.has_finished);
        let under_way = Vec::from_iter(under_way.map(|(other, _)| other.clone()));
        let has_a_place = under_way.len() < self.pace.at_once as usize;
        require!(Rollouts, has_a_place, "{name} starts while {under_way:?} are under way");
        for other in under_way.iter().map(String::as_str).chain([name]) {
            let trouble = self.model.database_of(other).trouble;
            require!(Rollouts, trouble.is_none(), "{name} starts while {other} has trouble: {trouble:?}");
        }
        self.clusters.get_mut(name).expect("it is one").has_started = true;
    }

    /// Ends the troubles that have had their time, and has a person deal with a halt.
    fn attend(&mut self) {
        let halt = self.model.core.objects().rollouts.values().find_map(|rollout| rollout.halt.clone());
        for (name, truth) in &self.clusters {
            let is_overdue = truth.trouble_ends_after.is_none() && truth.seen_troubled_for > HALTS_WITHIN;
            require!(Rollouts, !is_overdue || halt.is_some(), "{name} stays in trouble, and nothing halts");
            if truth.trouble_ends_after.is_some_and(|length| truth.troubled_for >= length) {
                self.model.database_of(name).trouble = None;
            }
        }
        let Some(halt) = halt else { return };
        let has_cause = self.clusters[&halt.cluster].troubled_for >= TOO_BRIEF_TO_HALT;
        require!(Rollouts, has_cause, "it halts too soon: {halt:?}");
        self.clusters.keys().for_each(|name| self.model.database_of(name).trouble = None);
        self.hold_for_a_while("it has halted");
    }

    fn has_started(&self, name: &str) -> bool {
        let cluster = &self.model.core.objects().clusters[name];
        match self.job {
            Job::Retire => cluster.requests.stays_on.is_empty(),
            _ => cluster.metadata.generation > 1,
        }
    }

    fn meets_the_new_spec(&self, name: &str) -> bool {
        let objects = self.model.core.objects();
        let members = match self.job {
            Job::Scale(members) => members,
            Job::ShrinkAndRetire => 3,
            _ => self.spec.members,
        };
        let has_new_config = |config: &ebb_protocol::MemberConfig| config.cache_size == NEW_CACHE_SIZE.0;
        objects.volumes_of(name).count() == members as usize
            && (self.job != Job::Retire || objects.volumes_of(name).all(|(_, it)| it.host != RETIRED_HOST))
            && (self.job != Job::Reconfigure || self.model.processes_of(name).values().all(has_new_config))
    }
}

fn each(action: Action) -> Command {
    Command::Each { clusters: Selection::All, action }
}
