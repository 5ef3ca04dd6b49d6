//! Two people ask one cluster for changes with holds and windows, and cancel, undo and roll them out, while the
//! orchestrator and the operator crash, the clock jumps and the store is lost.
//!
//! The checks go by what each reply promised and by true time, and read nothing that the orchestrator records of limits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::*;
use ebb_protocol::MemberId;
use ebb_protocol::admin::Standing;
use jiff::SignedDuration;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tracing::info;

use super::Crash;
use super::model::*;
use crate::environment::Random;
use crate::verdict::{self, require};
use crate::{Broken, Summary};

const SPEC: &str = "members: 9, coordinators: 3, shards: 64, replaceAfter: 10s, hostSelector: {pool: gold}";
const REPLACE_AFTER_MILLIS: u64 = 10_000;
const HOLDS: [&str; 4] = ["0s", "8s", "1h", "24h"];
/// The last shares no hour with the others.
const WINDOWS: [&str; 4] = ["any", "02:00-08:00", "05:00-11:00", "14:00-20:00"];
/// The operator's turns in which it must notice that copies are to stop.
const TURNS_TO_STOP: u32 = 20;
const ROUNDS: u32 = 14;

pub fn run(seed: u64) -> std::result::Result<Summary, Broken> {
    verdict::catch(|| Story::new(seed).run())
}

/// The least that a leaver was promised.
#[derive(Debug, Default)]
struct Promised {
    limits: Limits,
    is_drained: bool,
    /// When the last leaver was drained, since this one was.
    held_since: Option<Duration>,
    has_died: bool,
    /// For how many of the operator's turns none of its data should have moved.
    turns_closed: u32,
}

/// What a request means for the promises.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Change,
    /// Its own leavers go at once.
    TakeBack,
    OnlyLimits,
    Rollout,
}

struct Story {
    random: Random,
    model: Model,
    promised: BTreeMap<MemberId, Promised>,
    replaced: BTreeSet<MemberId>,
    /// Since when the database has shown each member as drained. A lost store's ledger doesn't know that.
    drained_since: BTreeMap<MemberId, Duration>,
    /// The running change has had a flag, which may stand in for the spec's limit.
    has_had_flags: bool,
    /// How much of the store's history has been checked.
    entries_seen: usize,
    summary: Summary,
}

impl Story {
    fn new(seed: u64) -> Story {
        let mut story = Story {
            random: Random::seed_from_u64(seed),
            model: Model::with_zones("abc"),
            promised: BTreeMap::new(),
            replaced: BTreeSet::new(),
            drained_since: BTreeMap::new(),
            has_had_flags: false,
            entries_seen: 0,
            summary: Summary::default(),
        };
        story.model.ask(label(story.hosts(), true));
        let Limits { hold, window, .. } = story.draw_limits(0.25);
        let manifest = Manifest::new(NAME, ClusterSpec { hold, window, ..spec(SPEC) });
        story.model.ask(Command::Apply { manifests: vec![manifest], if_generation: None });
        story.model.converge();
        story
    }

    fn run(mut self) -> Summary {
        for _ in 0..ROUNDS {
            if self.random.random_bool(0.35) {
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

    fn hosts(&self) -> Vec<String> {
        self.model.core.objects().hosts.keys().cloned().collect()
    }

    fn draw_limits(&mut self, chance: f64) -> Limits {
        let (hold, window) = (self.pick(&HOLDS).parse().ok(), self.pick(&WINDOWS).parse().ok());
        Limits {
            hold: hold.filter(|_| self.random.random_bool(chance)),
            window: window.filter(|_| self.random.random_bool(chance * 0.7)),
            max_p99: None,
        }
    }

    fn ask_at_random(&mut self) {
        let Snapshot { cluster, volumes, .. } = self.model.snapshot();
        let (member, volume) = volumes.into_iter().choose(&mut self.random).expect("there are members");
        let (mut flags, mut spec) = (self.draw_limits(0.6), cluster.spec);
        let members = Some(self.pick(&[3, 5, 6, 7, 8, 9, 12]));
        let retire_too = self.random.random_bool(0.2).then_some(Retirement::Auto);
        let is_a_change = members != Some(spec.members) || retire_too.is_some();
        let resize = each(Action::Scale(Resize { members, retire: retire_too, ..Resize::default() }));
        let rollouts = self.model.core.objects().rollouts.values();
        let rollout = rollouts.filter(|it| it.is_open()).map(|it| it.name().to_owned()).next();
        let apply = |spec| Command::Apply { manifests: vec![Manifest::new(NAME, spec)], if_generation: None };
        let (command, kind) = match self.random.random_range(0..19) {
            0..4 if !is_a_change => (resize, Kind::OnlyLimits),
            0..4 => (resize, Kind::Change),
            4 | 5 => (retire(&[volume.host], false), Kind::Change),
            6 => (label(vec![volume.host], false), Kind::Change),
            7 => (each(Action::Rebalance), Kind::Change),
            8 => (undo(NAME), Kind::Change),
            9 => {
                flags.window = None;
                (replace([member]), Kind::Change)
            }
            10 => (each(Action::Scale(Resize::default())), Kind::OnlyLimits),
            11 => {
                Limits { hold: spec.hold, window: spec.window, .. } = self.draw_limits(0.5);
                (apply(spec), Kind::OnlyLimits)
            }
            12 | 13 => {
                spec.hold = self.draw_limits(0.5).hold;
                spec.volume_size.0 += 1 << 20;
                (apply(spec), if self.random.random() { Kind::Rollout } else { Kind::Change })
            }
            14 => (resize, Kind::Rollout),
            15 => (
                if self.random.random() { retire(&[volume.host], true) } else { label(self.hosts(), true) },
                Kind::TakeBack,
            ),
            16 => (cancel(), Kind::TakeBack),
            _ => match rollout {
                Some(name) => (
                    Command::Each { clusters: Selection::Named(vec![name]), action: Action::Cancel },
                    Kind::TakeBack,
                ),
                None => (pause(!cluster.requests.paused && self.random.random()), Kind::TakeBack),
            },
        };
        self.ask(command, kind, if kind == Kind::TakeBack { Limits::default() } else { flags });
    }

    fn ask(&mut self, command: Command, kind: Kind, flags: Limits) {
        let (by, before) = (self.pick(&["ana", "ben"]), self.model.snapshot().cluster);
        let replaced =
            if let Command::Replace { members, .. } = &command { members.clone() } else { Vec::new() };
        info!("{by} asks for {command:?}, with {flags:?}, as {kind:?}");
        let pace = RolloutPace { at_once: 1, soak: Period(Duration::from_secs(5)) };
        let command =
            if kind == Kind::Rollout { Command::Rollout { command: command.into(), pace } } else { command };
        let was_leaving = self.leavers();
        let terms = Terms { limits: flags.clone(), knows_spec: true, ..Terms::default() };
        let request = Request::User {
            by: by.into(),
            dry_run: false,
            command: Command::With { command: command.into(), terms },
        };
        let outcome = match self.model.handle(request) {
            Ok(Reply::Outcome(outcome)) => outcome,
            refusal => return info!("{refusal:?}"),
        };
        self.replaced.extend(replaced.iter().filter_map(|name| Some(split_member_name(name)?.1)));
        // A rollout's flags reach the cluster only in its turn.
        let awaits_a_turn =
            self.model.core.objects().step_of(NAME).is_some_and(|(it, _)| !it.limits.is_empty());
        let had_flags = self.has_had_flags && (before.requests.origin.is_some() || awaits_a_turn);
        self.has_had_flags = had_flags || !flags.is_empty();
        let after = self.model.snapshot().cluster;
        if kind == Kind::OnlyLimits {
            self.loosen(&flags, &before.spec, &after.spec);
        }
        for preview in outcome.clusters {
            let leavers = BTreeSet::from_iter(
                preview.leaving.iter().filter_map(|it| Some(split_member_name(&it.member)?.1)),
            );
            info!("{leavers:?} are leaving, with {:?}", preview.limits);
            let known = self.model.members();
            self.promised.retain(|member, _| leavers.contains(member) || !known.contains(member));
            // A rollout's step may find another cluster in its turn, and a request without flags may be taking one back.
            let is_promised =
                kind == Kind::Change && (!flags.clone().binding().is_empty() || preview.staying.is_empty());
            let defaults = if had_flags { Limits::default() } else { after.spec.limits() };
            for member in leavers.into_iter().filter(|it| is_promised && !was_leaving.contains(it)) {
                let limits = flags.or(&defaults).binding();
                let held_since = self.drained_since.get(&member).copied();
                let promised =
                    Promised { limits, is_drained: held_since.is_some(), held_since, ..Promised::default() };
                self.promised.insert(member, promised);
            }
        }
    }

    /// Those that are marked, and those that a request which changes nothing would name.
    fn leavers(&self) -> BTreeSet<MemberId> {
        let (mut snapshot, seen) = (self.model.snapshot(), self.model.database.observe());
        snapshot.cluster.requests.adopted = false;
        let judged = ebb_plan::replace(&snapshot, seen.as_ref(), &BTreeSet::new(), self.model.now());
        let Ok(Admission { preview, .. }) = judged else { return self.model.members() };
        let marked = snapshot.volumes.keys().copied().filter(|it| snapshot.stage(*it).is_some());
        marked.chain(preview.leaving.iter().filter_map(|it| Some(split_member_name(&it.member)?.1))).collect()
    }

    fn loosen(&mut self, flags: &Limits, before: &ClusterSpec, after: &ClusterSpec) {
        for Promised { limits, .. } in self.promised.values_mut() {
            if before.hold != after.hold {
                limits.hold = limits.hold.min(after.hold);
            }
            limits.window.take_if(|_| before.window != after.window);
            *limits = flags.or(limits).binding();
        }
    }

    fn strike(&mut self) {
        self.summary.faults += 1;
        let leavers = self.promised.keys().filter(|it| self.model.members().contains(it));
        let leaver = leavers.copied().choose(&mut self.random).map(|it| (it, self.model.host_of(it)));
        match (self.random.random_range(0..9), leaver) {
            (0, _) => {
                info!("the orchestrator restarts");
                self.restore_store(self.model.saved.len());
            }
            (1, _) => {
                let (at_effect, (after_it, everything)) = (self.model.effects, self.random.random());
                self.model.crash = Some(Crash { at_effect, after_it, everything });
            }
            (2, _) => {
                self.model.clock_error = SignedDuration::from_hours(self.pick(&[-30, -2, 0, 2, 30]));
                info!("the clock is off by {:#}", self.model.clock_error);
            }
            (3 | 4, leaver) => {
                self.run_for(3);
                let late = leaver.map(|(_, host)| host).filter(|_| self.random.random());
                info!("the store is lost, and {late:?} rejoins late");
                self.model.dark.extend(late.clone());
                self.model.running_in_the_dark.extend(late.filter(|_| self.random.random()));
                self.restore_store(0);
                self.run_for(50);
                (self.model.dark, self.model.running_in_the_dark) = Default::default();
            }
            (5, Some((member, _))) => {
                info!("{member} is down for longer than replaceAfter");
                self.model.frozen.insert(member);
                self.run_for(130);
                self.model.frozen.clear();
            }
            (6, Some((_, host))) => self.maintain(host),
            _ => {
                let time = Duration::from_mins(self.pick(&[30, 61, 200, 700]));
                info!("{time:?} pass");
                self.model.skip(time);
            }
        }
        self.run_for(3);
    }

    fn maintain(&mut self, host: String) {
        let maintenance = |hours| Command::Maintenance {
            hosts: vec![host.clone()],
            duration: Duration::from_hours(hours),
            run: None,
        };
        if self.model.command(maintenance(1), false).is_ok() {
            info!("{host} is off for a maintenance");
            self.run_for(5);
            self.model.dark.insert(host.clone());
            self.run_for(130);
            self.model.dark.clear();
            self.run_for(10);
            self.model.ask(maintenance(0));
        }
    }

    fn restore_store(&mut self, entries_kept: usize) {
        self.model.restore_store(entries_kept);
        self.entries_seen = entries_kept;
    }

    /// Nobody lifts a limit, so each hold must run out, and each window must get its turn.
    fn let_it_end(&mut self) {
        info!("the requests and the faults stop");
        (self.model.clock_error, self.model.crash) = (SignedDuration::ZERO, None);
        self.run_for(60);
        for _ in 0..40 {
            let is_stranded = !self.model.snapshot().cluster.requests.stays_on.is_empty();
            if is_stranded || !self.model.status().blockers.is_empty() {
                self.ask(each(Action::Resume), Kind::TakeBack, Limits::default());
                self.ask(retire(&self.hosts(), true), Kind::TakeBack, Limits::default());
                self.ask(label(self.hosts(), true), Kind::TakeBack, Limits::default());
            }
            self.run_for(60);
            let status = self.model.status();
            if status.converged {
                return;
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
            let (before, started_at) = (self.model.database.seen.members.clone(), self.model.now());
            self.model.step();
            self.summary.steps += 1;
            crate::trace::enter(self.model.elapsed, None);
            self.note_deaths();
            self.note_drains();
            self.check_windows(&before, started_at);
            self.check_holds();
        }
    }

    fn note_drains(&mut self) {
        let drained = self.model.database.seen.members.iter().filter(|it| it.drained).map(|it| it.spec.id);
        let since = |id| (id, self.drained_since.get(&id).copied().unwrap_or(self.model.elapsed));
        self.drained_since = drained.map(since).collect();
    }

    fn note_deaths(&mut self) {
        let (hosts, now) = (&self.model.core.objects().hosts, self.model.now());
        for (member, promised) in &mut self.promised {
            promised.has_died |= self.model.database.member(*member).is_some_and(|view| {
                let is_resting = hosts.get(&view.spec.host).is_some_and(|it| it.in_maintenance(now));
                !view.up && view.steady_millis > REPLACE_AFTER_MILLIS && !is_resting
            });
        }
    }

    fn check_windows(&mut self, before: &[ebb_protocol::admin::MemberView], now: jiff::Timestamp) {
        let draining =
            || before.iter().filter(|it| it.standing == Standing::Excluded && it.up && it.replicas > 0);
        let cannot_wait = |id| !self.promised.contains_key(&id) || self.replaced.contains(&id);
        let is_lifted = draining().any(|it| cannot_wait(it.spec.id));
        let has_had_a_turn = self.model.has_looked_at_rollouts;
        for (member, promised) in &mut self.promised {
            let is_closed = promised.limits.window.as_ref().is_some_and(|it| it.opens_after(now).is_some());
            promised.turns_closed =
                if is_closed && !is_lifted { promised.turns_closed + u32::from(has_had_a_turn) } else { 0 };
            let had = draining().find(|it| it.spec.id == *member).map(|it| it.replicas);
            let has = self.model.database.member(*member).filter(|it| it.up).map(|it| it.replicas);
            let has_moved = had.zip(has).is_some_and(|(had, has)| has < had);
            require!(
                Limits,
                !has_moved || promised.turns_closed < TURNS_TO_STOP,
                "member {member} is drained outside its window: {promised:?}"
            );
        }
    }

    fn check_holds(&mut self) {
        let (now, mut gone) = (self.model.elapsed, BTreeSet::new());
        for entry in &self.model.saved[self.entries_seen..] {
            let ebb_orchestrator::Entry::Change(change) = entry else { continue };
            let Change::Record(_, _, Record { member_id: member, stage, .. }) = **change else { continue };
            info!("{member} is {stage}");
            match (stage, self.promised.get_mut(&member)) {
                (Stage::Drained, Some(promised)) if !promised.is_drained => {
                    promised.is_drained = true;
                    let drained = self.promised.values_mut().filter(|it| it.is_drained);
                    drained.for_each(|it| it.held_since = Some(now));
                }
                (Stage::Verified, _) => drop(gone.insert(member)),
                (Stage::Cancelled, _) => drop(self.promised.remove(&member)),
                _ => {}
            }
        }
        self.entries_seen = self.model.saved.len();
        // A stray is retired with no record.
        gone.extend(
            self.model
                .database
                .seen
                .members
                .iter()
                .filter(|it| it.standing == Standing::Retired)
                .map(|it| it.spec.id),
        );
        for (member, promised) in self.promised.extract_if(.., |member, _| gone.contains(member)) {
            let is_over = |hold: Period| promised.held_since.is_some_and(|since| now >= since + hold.0);
            require!(
                Limits,
                promised.has_died || promised.limits.hold.is_none_or(is_over),
                "member {member} goes during its hold: {promised:?}"
            );
        }
    }
}

fn each(action: Action) -> Command {
    Command::Each { clusters: Selection::Named(vec![NAME.into()]), action }
}

fn label(hosts: Vec<String>, is_selected: bool) -> Command {
    Command::Label { hosts, labels: [("pool".into(), is_selected.then(|| "gold".into()))].into() }
}
