//! Two people and the autoscaler ask for one cluster's size, with files that go out of date, scales, edits, rollouts,
//! cancels and undos, while the orchestrator and the operator crash, the clock jumps and the store is lost.
//!
//! The checks go by what was asked, and read nothing that the orchestrator records of earlier sizes.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::*;
use ebb_plan::AUTOSCALER;
use jiff::SignedDuration;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tracing::info;

use super::Crash;
use super::model::*;
use crate::environment::Random;
use crate::verdict::{self, require};
use crate::{Broken, Summary};

const SPEC: &str = "members: 9, coordinators: 3, shards: 32, window: any";
const SIZES: [u32; 5] = [5, 6, 7, 9, 12];
const BOUNDS: Autoscale = Autoscale { min: 6, max: 12 };
const PEOPLE: [&str; 2] = ["ana", "ben"];
const DAY: Duration = Duration::from_hours(24);
/// The day of evidence may begin with a gap this long.
const LONGEST_GAP: Duration = Duration::from_mins(6);
const IDLE: f64 = 0.1;
const ROUNDS: u32 = 14;

pub fn run(seed: u64) -> std::result::Result<Summary, Broken> {
    verdict::catch(|| Story::new(seed).run())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ask {
    /// A scale, an edit of the live object's size, or a forced file.
    Size(u32),
    File(u32),
    Cancel,
    Undo,
    Other,
}

struct Story {
    random: Random,
    model: Model,
    /// Each person's copy of the spec.
    files: [ClusterSpec; 2],
    size: u32,
    /// The size in the file that was last applied.
    applied: u32,
    /// The sizes that the cluster has had since.
    had: BTreeSet<u32>,
    /// What a cancel goes back to, as `size` and `applied` were before the running change.
    before_the_change: (u32, u32),
    /// The sizes that the autoscaler has grown it to during the running change.
    grown_to: BTreeSet<u32>,
    /// The size that a rollout is yet to ask for.
    in_a_rollout: Option<Ask>,
    /// When a person last chose the size, unless the clock has jumped since.
    chosen_at: Option<Duration>,
    /// The load is high, and has been for long enough to be measured.
    is_busy: bool,
    was_busy_at: Duration,
    summary: Summary,
}

impl Story {
    fn new(seed: u64) -> Story {
        let (mut random, mut model) = (Random::seed_from_u64(seed), Model::with_zones("abc"));
        let file = ClusterSpec { autoscale: random.random_bool(0.6).then_some(BOUNDS), ..spec(SPEC) };
        model.ask(apply_file(&file));
        model.converge();
        let mut story = Story {
            random,
            model,
            size: file.members,
            applied: file.members,
            had: BTreeSet::new(),
            before_the_change: (file.members, file.members),
            grown_to: BTreeSet::new(),
            in_a_rollout: None,
            chosen_at: None,
            is_busy: false,
            was_busy_at: Duration::ZERO,
            files: [file.clone(), file],
            summary: Summary::default(),
        };
        story.load(IDLE);
        story
    }

    fn run(mut self) -> Summary {
        for _ in 0..ROUNDS {
            if self.random.random_bool(0.3) {
                self.strike();
            } else {
                self.ask_at_random();
            }
            let steps = self.pick(&[0, 1, 3, 15, 60, 120]);
            self.run_for(steps);
        }
        self.let_it_end();
        Summary { length: self.model.elapsed, ..self.summary }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there are choices")
    }

    fn cluster(&self) -> &Cluster {
        &self.model.core.objects().clusters[NAME]
    }

    fn ask_at_random(&mut self) {
        let (person, members) = (self.random.random_range(0..PEOPLE.len()), self.pick(&SIZES));
        let (mut live, mut terms) = (self.cluster().spec.clone(), Terms::default());
        terms.limits.hold = self.random.random_bool(0.3).then_some(Period(Duration::from_hours(1)));
        let replace_after = Period(Duration::from_mins(self.random.random_range(5..60)));
        let file = &mut self.files[person];
        let (command, ask) = match self.random.random_range(0..16) {
            0 => return *file = live,
            1..4 => (
                each(Action::Scale(Resize { members: Some(members), ..Resize::default() })),
                Ask::Size(members),
            ),
            4..6 => {
                file.members = members;
                (apply_file(file), Ask::File(members))
            }
            6..10 => {
                file.replace_after = replace_after;
                (apply_file(file), Ask::File(file.members))
            }
            10 => {
                (terms.is_edit, live.replace_after) = (true, replace_after);
                (apply_file(&live), Ask::Other)
            }
            11 if members != live.members => {
                (terms.is_edit, live.members) = (true, members);
                (apply_file(&live), Ask::Size(members))
            }
            11 => (each(Action::Rebalance), Ask::Other),
            12 => (undo(NAME), Ask::Undo),
            13 => (pause(!self.cluster().requests.paused && self.random.random()), Ask::Other),
            _ => (cancel(), Ask::Cancel),
        };
        if matches!(ask, Ask::Cancel | Ask::Other) {
            terms.limits = Limits::default();
        }
        let is_rolled_out =
            matches!(ask, Ask::Size(_) | Ask::File(_)) && !terms.is_edit && self.random.random_bool(0.2);
        self.ask(PEOPLE[person], command, terms, ask, is_rolled_out);
    }

    fn ask(&mut self, by: &str, mut command: Command, terms: Terms, ask: Ask, is_rolled_out: bool) {
        info!("{by} asks for {ask:?}, in a rollout: {is_rolled_out}, with {terms:?}");
        if is_rolled_out {
            let pace = RolloutPace { at_once: 1, soak: Period(Duration::from_secs(1)) };
            command = Command::Rollout { command: command.into(), pace };
        }
        let was_changing = self.note_calm();
        let command = Command::With { command: command.into(), terms };
        let outcome = self.model.handle(Request::User { by: by.into(), dry_run: false, command });
        let size = self.cluster().spec.members;
        if let Err(refusal) = outcome {
            info!("{refusal}");
            return require!(Sizes, size == self.size, "a refused request takes it to {size} members");
        }
        match ask {
            _ if is_rolled_out && size == self.size && self.has_a_waiting_step() => {
                self.in_a_rollout = Some(ask)
            }
            Ask::Cancel if was_changing => self.check_cancel(size),
            Ask::Cancel | Ask::Other => {
                require!(Sizes, size == self.size, "{ask:?} takes it to {size} members")
            }
            Ask::Size(_) | Ask::File(_) | Ask::Undo => self.check_request(ask, size),
        }
    }

    /// Returns whether a change is running.
    fn note_calm(&mut self) -> bool {
        let is_changing = self.cluster().requests.origin.is_some();
        if !is_changing {
            self.before_the_change = (self.size, self.applied);
            self.grown_to.clear();
        }
        is_changing
    }

    fn has_a_waiting_step(&self) -> bool {
        self.model.core.objects().step_of(NAME).is_some_and(|(_, it)| it.stage == StepStage::Waiting)
    }

    /// The latest rollout gave way to a person's request or cancel, so its file was never applied.
    fn has_skipped_its_step(&self) -> bool {
        let latest = self.model.core.objects().rollouts.values().max_by_key(|it| it.number);
        let is_left_out = |step: &RolloutStep| {
            matches!(step.stage, StepStage::Skipped | StepStage::Dropped) && step.started_at.is_none()
        };
        latest.is_some_and(|it| it.steps.iter().any(is_left_out))
    }

    fn check_request(&mut self, ask: Ask, size: u32) {
        let asked = match ask {
            Ask::File(members) if members == self.applied || self.had.contains(&members) => self.size,
            Ask::File(members) | Ask::Size(members) => members,
            _ => size,
        };
        let (was, applied) = (self.size, self.applied);
        require!(Sizes, size == asked, "{ask:?} takes it from {was} to {size}, with {applied} last applied");
        if ask == Ask::File(size) {
            (self.applied, self.had) = (size, BTreeSet::new());
        } else if let Ask::File(members) = ask {
            let is_left_alone = members == applied && self.cluster().spec.autoscale.is_some();
            require!(Sizes, is_left_alone, "a file with {members} members is accepted, and ignored");
        } else if size != was {
            self.had.insert(was);
        }
        if size != was {
            (self.size, self.chosen_at, self.in_a_rollout) = (size, Some(self.model.elapsed), None);
        }
    }

    fn check_cancel(&mut self, size: u32) {
        let (before, applied) = self.before_the_change;
        require!(
            Sizes,
            size == before || self.grown_to.contains(&size),
            "a cancel takes it to {size} members, from a change that began with {before}"
        );
        // Only the file from before the change is known to be old.
        (self.size, self.applied, self.had) = (size, applied, BTreeSet::new());
    }

    /// Nobody has asked for anything since the last check.
    fn check_size(&mut self) {
        let (Cluster { spec, requests, .. }, now) = (self.cluster().clone(), self.model.elapsed);
        let (was, size) = (self.size, spec.members);
        if self.is_busy {
            self.was_busy_at = now;
        }
        if size != was && requests.latest.by == AUTOSCALER {
            info!("the autoscaler takes it to {size} members");
            let is_within = spec.autoscale.is_some_and(|it| (it.min..=it.max).contains(&size));
            require!(Sizes, is_within && !requests.paused, "it is autoscaled to {size} members: {spec:?}");
            let is_free = self.chosen_at.is_none_or(|at| now >= at + DAY);
            require!(Sizes, is_free, "it is autoscaled to {size} within a day of a person's choice of {was}");
            let has_evidence = size > was || now + LONGEST_GAP >= self.was_busy_at + DAY;
            require!(Sizes, has_evidence, "it is autoscaled to {size} within a day of high use");
            self.size = size;
            self.had.insert(was);
            self.grown_to.extend((size > was).then_some(size));
        } else if !self.has_a_waiting_step()
            && let Some(ask) = self.in_a_rollout.take()
            && !self.has_skipped_its_step()
            && (size != was || ask == Ask::File(size))
        {
            self.check_request(ask, size);
        }
        require!(Sizes, size == self.size, "it goes from {was} to {size} members, which nobody asked for");
        self.note_calm();
    }

    fn load(&mut self, busy: f64) {
        self.is_busy &= busy != IDLE;
        (self.model.busy, self.model.measured.is_reachable) = (Some(busy), true);
        self.model.database.seen.requests_per_second = (busy * 1e5) as u64;
    }

    fn strike(&mut self) {
        self.summary.faults += 1;
        match self.random.random_range(0..12) {
            0 => {
                info!("the orchestrator restarts");
                self.model.restore_store(self.model.saved.len());
            }
            1 => {
                let (at_effect, (after_it, everything)) = (self.model.effects, self.random.random());
                self.model.crash = Some(Crash { at_effect, after_it, everything });
            }
            2 => {
                self.model.clock_error = SignedDuration::from_hours(self.pick(&[-30, -2, 0, 2, 30]));
                self.chosen_at = None;
                info!("the clock is off by {:#}", self.model.clock_error);
            }
            3 | 4 => {
                self.run_for(3);
                info!("the store is lost");
                self.model.restore_store(0);
                (0..50).for_each(|_| self.model.step());
            }
            5..9 => {
                let busy = self.pick(&[IDLE, 0.95]);
                info!("each member is busy for {busy} of its time");
                self.load(busy);
                self.run_for(200);
                self.is_busy = busy != IDLE;
            }
            9 | 10 => {
                info!("two hours pass");
                self.model.skip(Duration::from_hours(2));
            }
            _ => {
                info!("a day passes");
                self.run_for(200);
                self.model.watch_for(DAY + Duration::from_hours(2));
                self.check_size();
            }
        }
        self.run_for(3);
    }

    fn let_it_end(&mut self) {
        info!("the requests and the faults stop");
        (self.model.clock_error, self.model.crash, self.chosen_at) = (SignedDuration::ZERO, None, None);
        self.load(IDLE);
        for _ in 0..20 {
            self.ask(PEOPLE[0], each(Action::Resume), Terms::default(), Ask::Other, false);
            self.run_for(60);
            let (status, members) = (self.model.status(), self.model.members().len());
            if status.converged {
                return require!(Sizes, members == self.size as usize, "it converges with {members} members");
            } else if let Some(until) = status.drain.held_until {
                self.model.skip(until.duration_since(self.model.now()).try_into().unwrap_or_default());
            }
        }
        verdict::fail(
            crate::Promise::Convergence,
            format!("it never ends: {:?}", self.model.status().waiting_on),
        )
    }

    fn run_for(&mut self, steps: u32) {
        for _ in 0..steps {
            self.model.step();
            self.summary.steps += 1;
            crate::trace::enter(self.model.elapsed, None);
            self.check_size();
        }
    }
}

fn apply_file(file: &ClusterSpec) -> Command {
    Command::Apply { manifests: vec![Manifest::new(NAME, file.clone())], if_generation: None }
}

fn each(action: Action) -> Command {
    Command::Each { clusters: Selection::Named(vec![NAME.into()]), action }
}
