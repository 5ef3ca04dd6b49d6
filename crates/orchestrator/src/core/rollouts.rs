//! Taking rollouts forward.
//!
//! A step starts in the same transaction as its cluster's change, so no crash can start one twice or lose one, and
//! never more than `at_once` are under way. None starts while one that is under way is in trouble, nor on a cluster
//! that is. Trouble that lasts halts the rollout until a person resumes it. Changes that have begun always go on,
//! since a cluster is safest once it has converged.
//!
//! How long a cluster has been well or in trouble is kept in memory, and counts only time in which it was being
//! watched. So a restart or a pause of the orchestrator neither shortens a soak nor causes a halt.

use std::{collections::BTreeSet, time::Duration};

use ebb_api::{
    Cluster, Command, Drain, Halt, Need, Objects, Result, Right, Rollout, RolloutState, RolloutStep,
    StepChange, StepStage, Terms, TokenState, UpgradeStage,
};
use ebb_plan::gate::{self, Verdict};
use ebb_protocol::{Time, guard::Guard};

use super::Transaction;
use super::observations::Observations;
use super::rebase::change_for;
use super::specs::Asker;
use crate::lookup;

/// Longer than a cluster takes to get over the deletion of every pod.
const TROUBLE_LIMIT: Duration = Duration::from_secs(30);
/// A longer time between two looks counts as this much.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// How often a step's progress is stored, for views.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

/// Follows the name of a rollout's author, so that no later token has that name.
const REVOKED: &str = " (revoked)";

/// What has been seen of a cluster since its step, or the orchestrator, last started.
#[derive(Default)]
pub(super) struct Streak {
    looked_at: Time,
    noted_at: Time,
    /// `None` unless it was converged at the last look.
    well_for: Option<Duration>,
    troubled_for: Duration,
    /// As of its last answer.
    copied_bytes: Option<u64>,
}

struct Look {
    is_converged: bool,
    is_troubled: bool,
    /// The cluster has been in trouble for too long.
    has_failed: bool,
    well_for: Duration,
    /// `None` unless it is time to store it.
    drain: Option<Drain>,
}

/// The clusters whose fresh observations [`ebb_api::Request::AdvanceRollouts`] needs.
pub fn clusters_in_turn(objects: &Objects) -> BTreeSet<String> {
    let in_turn = |rollout: &Rollout| {
        let at_once = rollout.pace.at_once as usize;
        let places = if rollout.halt.is_some() {
            0
        } else {
            at_once.saturating_sub(rollout.count(StepStage::Changing))
        };
        let next = rollout.steps.iter().filter(|step| step.stage == StepStage::Waiting).take(places);
        let active = rollout.steps.iter().filter(|step| step.stage.is_active());
        Vec::from_iter(active.chain(next).map(|step| step.cluster.clone()))
    };
    objects.rollouts.values().flat_map(in_turn).collect()
}

fn places_taken(rollout: &Rollout) -> usize {
    let is_active = |step: &&RolloutStep| step.stage.is_active() && Guard::RolloutWaitsForAPlace.holds();
    rollout.steps.iter().filter(is_active).count()
}

impl Transaction<'_> {
    pub(super) fn advance_rollouts(&mut self, observed: &Observations) -> Result<()> {
        self.check_ready_for_requests()?;
        self.check_no_request_is_missed()?;
        for stored in Vec::from_iter(self.objects().rollouts.values().filter(|it| it.is_open()).cloned()) {
            let mut rollout = stored.clone();
            if self.follow_steps(&mut rollout, observed) || !Guard::RolloutWaitsOutTrouble.holds() {
                self.start_steps(&mut rollout, observed);
            }
            if rollout != stored {
                self.save_rollout(rollout);
            }
        }
        Ok(())
    }

    /// Returns whether none of the steps under way is in trouble.
    fn follow_steps(&mut self, rollout: &mut Rollout, observed: &Observations) -> bool {
        // A soak is for the sake of the clusters that come after, or of an upgrade that is undone if it does harm.
        let needs_it =
            |step: &RolloutStep| step.stage == StepStage::Waiting || step.change == StepChange::Upgrade;
        let soak = if rollout.steps.iter().any(needs_it) { rollout.pace.soak.0 } else { Duration::ZERO };
        let mut is_well = true;
        for index in 0..rollout.steps.len() {
            if !rollout.steps[index].stage.is_active() {
                continue;
            }
            let look = self.look(rollout, index, observed);
            is_well &= !look.is_troubled;
            let step = &mut rollout.steps[index];
            if step.stage == StepStage::Undoing {
                // A person has left it out, perhaps because it is broken, so it halts nothing.
                if look.is_converged || look.has_failed {
                    self.end_undo(step);
                }
                continue;
            }
            let taken =
                step.started_at.map_or(0.0, |at| self.now.wall.duration_since(at).as_secs_f64().max(0.0));
            match (step.stage, look.drain) {
                (StepStage::Changing, _) if look.is_converged => {
                    (step.stage, step.seconds, step.bytes_left) = (StepStage::Soaking, taken, 0);
                    step.seconds_left = soak.as_secs_f64();
                }
                (StepStage::Changing, Some(drain)) => {
                    step.seconds_left = drain.eta_seconds.unwrap_or(step.seconds_left);
                    (step.bytes_left, step.seconds) = (drain.bytes_left, taken + step.seconds_left);
                }
                (_, Some(_)) => step.seconds_left = soak.saturating_sub(look.well_for).as_secs_f64(),
                (_, None) => {}
            }
            if look.is_converged && look.well_for >= soak && !rollout.paused {
                (step.stage, step.seconds_left) = (StepStage::Done, 0.0);
                self.core.streaks.remove(&step.cluster);
            }
        }
        is_well
    }

    fn start_steps(&mut self, rollout: &mut Rollout, observed: &Observations) {
        while self.objects().summary_of(rollout).state == RolloutState::Running
            && places_taken(rollout) < rollout.pace.at_once as usize
            && let Some(index) = rollout.steps.iter().position(|step| step.stage == StepStage::Waiting)
        {
            let RolloutStep { cluster, before, change, .. } = rollout.steps[index].clone();
            let has_machines_to_move = self.objects().upgrade().is_some_and(|upgrade| {
                matches!(upgrade.stage, UpgradeStage::Sending | UpgradeStage::Machines)
            });
            if change == StepChange::Upgrade && has_machines_to_move {
                return;
            }
            if self.is_overtaken(&rollout.steps[index]) {
                rollout.steps[index].stage = StepStage::Skipped;
                let message = format!("left out of {}, because a later request stands", rollout.name());
                self.warn(Some(&cluster), "RolloutSkipped", message);
                continue;
            }
            if before.is_some() && self.look(rollout, index, observed).is_troubled {
                return;
            }
            let by = format!("{} ({})", rollout.by, rollout.name());
            let terms = &Terms { limits: rollout.limits.clone(), knows_spec: true, ..Terms::default() };
            let asker =
                Asker { is_forced: rollout.is_forced, is_rollout: true, terms, ..Asker::new(&by, observed) };
            let revision = |objects: &Objects| objects.clusters.get(&cluster).map(Cluster::revision);
            let origin = revision(self.objects());
            let change = change_for(&rollout.steps[index], self.objects().clusters.get(&cluster));
            let stays = |host: &String| {
                self.objects().clusters.get(&cluster).is_some_and(|it| it.requests.stays_on.contains(host))
            };
            let left_anyway = Vec::from_iter(change.leaves().iter().filter(|it| !stays(it)).cloned());
            let right = self.check_right_to(&rollout.steps[index], &rollout.by);
            match right.and_then(|()| self.attempt(|attempt| attempt.carry_out(&cluster, &change, asker))) {
                Ok(preview) => {
                    let step = &mut rollout.steps[index];
                    step.change.forget_hosts(&left_anyway);
                    (step.stage, step.started_at) = (StepStage::Changing, Some(self.now.wall));
                    (step.bytes, step.bytes_left) = (preview.bytes_to_move, preview.bytes_to_move);
                    (step.origin, step.made) = (origin, revision(self.objects()));
                    step.usual_micros = gate::usual_micros(observed.get(&cluster));
                    step.was_full = gate::is_full(observed.get(&cluster));
                    self.core.streaks.remove(&cluster);
                }
                Err(refusal) => self.halt(rollout, &cluster, format!("its change is refused: {refusal}")),
            }
        }
    }

    /// A step takes effect in its turn, so it needs the right then. A rollout outlasts a token that only expires.
    pub(super) fn check_right_to(&self, step: &RolloutStep, by: &str) -> Result<()> {
        let need = match change_for(step, self.objects().clusters.get(&step.cluster)) {
            // It took effect when the machines were given the program, and its way back must stay open.
            StepChange::Upgrade => return Ok(()),
            StepChange::Apply(manifest) => {
                Command::Apply { manifests: vec![*manifest], if_generation: None }.need(self.objects())
            }
            _ => Need::new(Right::Operate, "rollout").on(&step.cluster),
        };
        if let Some(name) = by.strip_suffix(REVOKED) {
            return TokenState::Revoked.check(name);
        } else if self.token_state(by) == TokenState::Revoked {
            return TokenState::Revoked.check(by);
        }
        self.check_grant(by, &need)
    }

    /// At a revocation, since the name may belong to a new token by the next step's turn.
    pub(super) fn halt_rollouts_of(&mut self, by: &str) {
        for mut rollout in Vec::from_iter(self.objects().rollouts.values().filter(|it| it.by == by).cloned())
        {
            rollout.by += REVOKED;
            if let Some(next) = rollout.steps.iter().find(|it| it.stage == StepStage::Waiting).cloned()
                && let Err(refusal) = self.check_right_to(&next, &rollout.by)
            {
                self.halt(&mut rollout, &next.cluster, format!("its change is refused: {refusal}"));
                self.save_rollout(rollout);
            }
        }
    }

    /// A person has since asked for something else, and the later request stands.
    fn is_overtaken(&self, step: &RolloutStep) -> bool {
        let now = lookup::running_cluster(self.objects(), &step.cluster).ok();
        match (&step.before, now, &step.change) {
            _ if step.is_overtaken => true,
            // A store that lacked the rollout has taken a request since.
            (_, Some(now), _) if step.last_request.is_some_and(|last| last < now.requests.number()) => true,
            // A store that is old, or from an earlier release, has no note of the request.
            (None, now, _) => now.is_some(),
            (Some(_), None, _) => self.is_out_of_reach(step),
            (Some(before), Some(now), _) if before.id != now.id => true,
            (Some(before), Some(now), _) if before.generation == now.metadata.generation => false,
            (Some(before), Some(now), StepChange::Apply(_) | StepChange::Undo(_)) => before.spec != now.spec,
            (Some(before), Some(now), StepChange::Scale(resize)) if resize.size().is_some() => {
                (before.spec.members, &before.spec.zones) != (now.spec.members, &now.spec.zones)
            }
            _ => false,
        }
    }

    /// A person has destroyed its cluster, or stopped it. An upgrade can't pass a stopped one by, which may start again.
    pub(super) fn is_out_of_reach(&self, step: &RolloutStep) -> bool {
        let cluster = self.objects().clusters.get(&step.cluster);
        cluster.is_none_or(|it| it.requests.deleted && step.change != StepChange::Upgrade)
    }

    /// Passes a step's cluster through the gate, and halts the rollout if it has failed there.
    fn look(&mut self, rollout: &mut Rollout, index: usize, observed: &Observations) -> Look {
        let RolloutStep { cluster, before, usual_micros, was_full, stage, change, .. } =
            &rollout.steps[index];
        let upgrade = self.objects().upgrade().filter(|_| *change == StepChange::Upgrade);
        let is_waiting = *stage == StepStage::Waiting && Guard::RolloutSeesDataMove.holds();
        let (cluster, now) = (cluster.clone(), self.now.monotonic);
        let generation = before.as_ref().map_or(0, |before| before.generation);
        let (verdict, drain) = match self.objects().snapshot(&cluster) {
            Some(snapshot) => {
                let (seen, now) = (observed.get(&cluster), self.now.wall);
                let (verdict, drain) = gate::judge(&snapshot, seen, generation, *usual_micros, now);
                let was_full = *was_full || *stage == StepStage::Waiting;
                match upgrade {
                    Some(it) => (gate::judge_for_upgrade(verdict, &snapshot, seen, it, was_full, now), drain),
                    None => (verdict, drain),
                }
            }
            None => (Verdict::Failed("it has been destroyed".into()), Drain::default()),
        };
        let fresh = || Streak { looked_at: now, noted_at: now, ..Streak::default() };
        let streak = self.core.streaks.entry(cluster.clone()).or_insert_with(fresh);
        let gap = now.saturating_sub(std::mem::replace(&mut streak.looked_at, now));
        let gap = if Guard::RolloutCountsTimeWatched.holds() { gap.min(LONGEST_GAP) } else { gap };
        // What it had moved by the first look may have moved long ago.
        let copied = observed.get(&cluster).map(|seen| seen.copied_bytes);
        let is_moving =
            streak.copied_bytes.map_or(!Guard::RolloutSeesDataMove.holds(), |before| copied > Some(before));
        streak.copied_bytes = copied.or(streak.copied_bytes);
        let is_converged = verdict == Verdict::Converged;
        let trouble = match verdict {
            Verdict::Failed(why) => Some((why, Duration::ZERO)),
            Verdict::Troubled(why) => Some((why, TROUBLE_LIMIT)),
            // Before its turn, what moves is a repair, and no sign that the change would get on.
            Verdict::Blocked(why) if !is_moving || is_waiting => Some((why, TROUBLE_LIMIT)),
            Verdict::Blocked(_) | Verdict::Busy | Verdict::Converged => None,
        };
        streak.well_for = is_converged.then(|| streak.well_for.map_or(Duration::ZERO, |so_far| so_far + gap));
        streak.troubled_for = if trouble.is_some() { streak.troubled_for + gap } else { Duration::ZERO };
        let is_due = now >= streak.noted_at + PROGRESS_INTERVAL && trouble.is_none();
        streak.noted_at = if is_due { now } else { streak.noted_at };
        let is_troubled = trouble.is_some();
        let failure =
            trouble.filter(|(_, limit)| streak.troubled_for >= *limit && Guard::RolloutHalts.holds());
        let look = Look {
            is_converged,
            is_troubled,
            has_failed: failure.is_some(),
            well_for: streak.well_for.unwrap_or_default(),
            drain: is_due.then_some(drain),
        };
        if let Some((why, _)) = failure.filter(|_| rollout.steps[index].stage != StepStage::Undoing) {
            self.halt(rollout, &cluster, why);
        }
        look
    }

    fn halt(&mut self, rollout: &mut Rollout, cluster: &str, reason: String) {
        // A halt at a cluster that is untouched or deleted must not hide harm that the rollout has done.
        let is_harmed = |name: &str| {
            rollout.steps.iter().any(|it| it.cluster == name && it.stage != StepStage::Waiting)
                && lookup::running_cluster(self.objects(), name).is_ok()
        };
        if rollout.halt.as_ref().is_none_or(|halt| is_harmed(cluster) && !is_harmed(&halt.cluster)) {
            self.warn(Some(cluster), "RolloutHalted", format!("{} has halted: {reason}", rollout.name()));
            rollout.halt = Some(Halt { cluster: cluster.into(), reason });
        }
    }

    /// A step stays open while it has its cluster paused, or nothing would know whose pause that is.
    fn end_undo(&mut self, step: &mut RolloutStep) {
        if step.stage == StepStage::Undoing && !step.holds_cluster {
            step.stage = StepStage::Dropped;
            self.core.streaks.remove(&step.cluster);
        }
    }

    pub(super) fn save_rollout(&mut self, mut rollout: Rollout) {
        // A place is kept only from the clusters that come after.
        if rollout.count(StepStage::Waiting) == 0 {
            rollout.steps.iter_mut().for_each(|step| self.end_undo(step));
        }
        assert!(
            places_taken(&rollout) <= rollout.pace.at_once as usize,
            "{} changes too many clusters at once",
            rollout.name()
        );
        if !rollout.is_open() {
            let (name, done, total) = (rollout.name(), rollout.count(StepStage::Done), rollout.steps.len());
            self.notice(
                None,
                "RolloutEnded",
                format!("{name} has ended, with {done} of {total} clusters changed"),
            );
        }
        self.put_rollout(rollout);
    }
}
