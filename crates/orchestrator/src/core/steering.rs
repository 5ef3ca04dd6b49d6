//! What people's requests do to a rollout that is under way.
//!
//! A rollout takes back only what it did itself. Each step knows whether the rollout paused its cluster, and which
//! generation it expects. Only requests that may leave no trace in a generation are written into the step.

use std::collections::BTreeSet;

use ebb_api::{
    Cluster, Error, Outcome, PastChange, Preview, Resize, Result, Rollout, RolloutStep, StepChange, StepStage,
};
use ebb_protocol::MemberId;

use super::{
    Transaction,
    rebase::{rebase_step, undoing_for},
    specs::Asker,
};
use crate::lookup;

impl Transaction<'_> {
    /// Holds the rollout, and the clusters that it has yet to finish with.
    pub(super) fn pause_rollout(&mut self, mut rollout: Rollout, by: &str) -> Result<Outcome> {
        let mut messages = Vec::new();
        for step in rollout.steps.iter_mut().filter(|step| step.stage.is_open()) {
            if let Ok(cluster) = lookup::running_cluster(self.objects(), &step.cluster) {
                step.holds_cluster |= !cluster.requests.paused;
                messages.push(self.set_paused(&step.cluster, true, by)?);
            }
        }
        messages.push(self.hold_rollout(rollout, by));
        Ok(Outcome { messages, ..Default::default() })
    }

    /// No step starts or ends until it is resumed.
    pub(super) fn hold_rollout(&mut self, mut rollout: Rollout, by: &str) -> String {
        let message = format!("{} is paused", rollout.name());
        if !std::mem::replace(&mut rollout.paused, true) {
            self.notice(None, "RolloutPaused", format!("{message}, by {by}"));
        }
        self.save_rollout(rollout);
        message
    }

    /// Lifts its pause, its halt, and that of a change of config which it made. A person's pause of a cluster stays.
    pub(super) fn resume_rollout(&mut self, mut rollout: Rollout, by: &str) -> Result<Outcome> {
        let (name, mut warnings) = (rollout.name().to_owned(), Vec::new());
        for RolloutStep { cluster, stage, .. } in rollout.open_steps().filter(|step| !step.holds_cluster) {
            match self.objects().clusters.get(cluster) {
                Some(it) if it.requests.paused => warnings.push(format!(
                    "{cluster} has a pause of its own, which holds {name} until `ebb resume {cluster}`"
                )),
                Some(_) if *stage == StepStage::Changing => drop(self.set_paused(cluster, false, by)?),
                _ => {}
            }
        }
        // A step that still had its cluster paused couldn't be left out.
        let mut messages = Vec::new();
        for step in &mut rollout.steps {
            messages.extend(self.release(step, by)?);
        }
        let was_still = std::mem::take(&mut rollout.paused) | self.lift_halt(&mut rollout, by);
        if was_still {
            self.notice(None, "RolloutResumed", format!("{name} is resumed, by {by}"));
        }
        self.save_rollout(rollout);
        messages
            .push(format!("{name} is {}", if was_still { "resumed" } else { "neither paused nor halted" }));
        Ok(Outcome { messages, warnings, ..Default::default() })
    }

    /// Whoever lifts a halt accepts the present latency, and takes over from an author who has lost the right. Clusters that
    /// were deleted in their turn are left out. Returns whether there was one.
    fn lift_halt(&mut self, rollout: &mut Rollout, by: &str) -> bool {
        let Some(halt) = rollout.halt.take() else { return false };
        let mut waiting = rollout.steps.iter().filter(|step| step.stage == StepStage::Waiting);
        if waiting.any(|step| self.check_right_to(step, &rollout.by).is_err()) {
            rollout.by = by.into();
        }
        let halted = rollout.steps.iter_mut().filter(|step| step.cluster == halt.cluster);
        halted.for_each(|step| step.usual_micros = None);
        for step in rollout.steps.iter_mut().filter(|step| step.stage.is_active() && !step.holds_cluster) {
            if self.is_out_of_reach(step) {
                step.stage = StepStage::Skipped;
            }
        }
        self.core.streaks.remove(&halt.cluster);
        true
    }

    /// A person's own pause of a cluster, or its end. That also lifts a halt that it has caused, of its rollout or its change of config.
    pub(super) fn pause(&mut self, name: &str, paused: bool, by: &str) -> Result<Outcome> {
        let Some((mut rollout, index)) = self.rollout_of(name) else {
            lookup::running_cluster(self.objects(), name)?;
            return Ok(Outcome { messages: vec![self.set_paused(name, paused, by)?], ..Default::default() });
        };
        let (mut outcome, rollout_name) = (Outcome::default(), rollout.name().to_owned());
        rollout.steps[index].holds_cluster = false;
        if !paused
            && rollout.halt.as_ref().is_some_and(|it| it.cluster == name)
            && self.lift_halt(&mut rollout, by)
        {
            self.notice(None, "RolloutResumed", format!("{rollout_name} is no longer halted, by {by}"));
            outcome.messages.push(format!("{rollout_name} is no longer halted"));
        }
        if !rollout.steps[index].stage.is_open() {
            outcome.messages.push(format!("{name} is deleted, so {rollout_name} skips it"));
        }
        if self.objects().clusters.contains_key(name) {
            let message = self.set_paused(name, paused, by)?;
            outcome.messages.extend(rollout.steps[index].stage.is_open().then_some(message));
        } else if paused && !rollout.paused {
            return Err(Error::refused(format!(
                "{rollout_name} has yet to create {name}; `ebb pause {rollout_name}` holds that"
            )));
        }
        if !paused && rollout.paused {
            outcome.warnings.push(format!("{rollout_name} stays paused until `ebb resume {rollout_name}`"));
        }
        self.save_rollout(rollout);
        Ok(outcome)
    }

    /// Ends the rollout, and undoes the changes that it has under way.
    pub(super) fn cancel_rollout(&mut self, mut rollout: Rollout, asker: Asker) -> Result<Outcome> {
        let upgrade = self.objects().upgrade().filter(|it| it.rollout.as_deref() == Some(rollout.name()));
        if let Some(upgrade) = upgrade.filter(|it| it.stage.is_advancing()).cloned() {
            let outcome = super::commands::said(format!("going back to {}", upgrade.from));
            return self.roll_back(upgrade, None, asker.by).map(|()| outcome);
        }
        let mut outcome = Outcome::default();
        for step in rollout.steps.iter_mut().filter(|step| step.stage.is_open()) {
            outcome.messages.extend(self.release(step, asker.by)?);
            outcome.clusters.extend(self.undo(step, asker, &mut outcome.warnings)?);
            outcome.messages.push(self.leave_out(step, false, &rollout.metadata.name));
        }
        self.save_rollout(rollout);
        Ok(outcome)
    }

    /// Takes the cluster out of its rollout, and cancels its running operation, whoever began that.
    pub(super) fn cancel_everything(&mut self, name: &str, asker: Asker) -> Result<Outcome> {
        let mut outcome = Outcome::default();
        let Some((mut rollout, index)) = self.rollout_of(name) else {
            let cancelled = self.cancel(name, asker)?;
            let idle = || {
                format!(
                    "nothing is running on {name}, so there is nothing to cancel; `ebb undo {name}` reverses a finished change"
                )
            };
            outcome.messages.extend(cancelled.is_none().then(idle));
            return Ok(Outcome { clusters: Vec::from_iter(cancelled), ..outcome });
        };
        let rollout_name = rollout.name().to_owned();
        let step = &mut rollout.steps[index];
        outcome.messages.extend(self.release(step, asker.by)?);
        if lookup::running_cluster(self.objects(), name).is_ok() {
            let stayed = self.stay_on_hosts(step, asker)?;
            outcome.clusters.extend(self.cancel(name, asker)?.or(stayed));
        }
        outcome.messages.push(self.leave_out(step, !outcome.clusters.is_empty(), &rollout_name));
        self.save_rollout(rollout);
        Ok(outcome)
    }

    fn leave_out(&mut self, step: &mut RolloutStep, keeps_its_place: bool, rollout: &str) -> String {
        if step.change == StepChange::Upgrade && step.stage.is_active() {
            self.move_cluster(&step.cluster, false);
        }
        step.stage = match step.stage {
            _ if step.change == StepChange::Upgrade => StepStage::Dropped,
            StepStage::Soaking => StepStage::Done,
            StepStage::Changing if keeps_its_place => StepStage::Undoing,
            _ => StepStage::Dropped,
        };
        self.core.streaks.remove(&step.cluster);
        if let Ok(mut cluster) = lookup::running_cluster(self.objects(), &step.cluster).cloned() {
            // If too few hosts save this, its coordinators still reveal a store that lacks it.
            self.count_request(&mut cluster);
            self.put_cluster(cluster);
        }
        format!("{} is no longer part of {rollout}", step.cluster)
    }

    /// The step's cluster, if the step's own change is running on it.
    fn changing_cluster(&self, step: &RolloutStep) -> Option<Cluster> {
        let cluster = lookup::running_cluster(self.objects(), &step.cluster).ok()?;
        (step.stage == StepStage::Changing && cluster.requests.origin.is_some()).then(|| cluster.clone())
    }

    fn undo(
        &mut self,
        step: &RolloutStep,
        asker: Asker,
        warnings: &mut Vec<String>,
    ) -> Result<Option<Preview>> {
        let stayed = self.stay_on_hosts(step, asker)?;
        if let StepChange::Vacate(_) | StepChange::Upgrade = step.change {
            return Ok(stayed);
        }
        let Some(mut cluster) = self.changing_cluster(step) else { return Ok(None) };
        if step.change == StepChange::Rebalance && cluster.requests.spreads_after.take().is_some() {
            let (present, replace) = (cluster.revision(), &cluster.requests.replace & &step.replaced_since);
            return self.go_back(cluster, present, replace, asker).map(Some);
        }
        let Some(mut origin) = undoing_for(step, &cluster) else { return Ok(stayed) };
        let own_bounds = step.before.as_ref().and_then(|it| it.spec.autoscale);
        if let Some(kept) = ebb_plan::reconcile_origin(&mut origin, &cluster, own_bounds) {
            warnings
                .push(format!("{} keeps its present {kept}, which a later request depends on", step.cluster));
        }
        let differs = (&origin.spec, &origin.layout) != (&cluster.spec, &cluster.layout);
        let replace = cluster.requests.replace.clone();
        Ok(differs.then(|| self.go_back(cluster, origin, replace, asker)).transpose()?.or(stayed))
    }

    /// Keeps the cluster on the hosts that its running step is leaving.
    fn stay_on_hosts(&mut self, step: &RolloutStep, asker: Asker) -> Result<Option<Preview>> {
        match (step.change.leaves(), self.changing_cluster(step)) {
            (hosts, Some(mut cluster)) if !hosts.is_empty() => {
                cluster.requests.stays_on.extend(hosts.iter().cloned());
                let (snapshot, observed) = self.view(cluster, asker);
                // Staying only adds choices, so it is never refused.
                let judged = ebb_plan::check_hosts(&snapshot, observed, false, self.now.wall);
                Ok(Some(self.begin_move(
                    snapshot.cluster,
                    judged.unwrap_or_default(),
                    PastChange::CANCEL,
                    asker,
                )))
            }
            _ => Ok(None),
        }
    }

    /// Resumes the step's cluster if the rollout has paused it.
    fn release(&mut self, step: &mut RolloutStep, by: &str) -> Result<Option<String>> {
        let is_held =
            std::mem::take(&mut step.holds_cluster) && self.objects().clusters.contains_key(&step.cluster);
        is_held.then(|| self.set_paused(&step.cluster, false, by)).transpose()
    }

    /// The rollout that has yet to finish with the cluster, and the index of its step, which holds even once that closes.
    fn rollout_of(&self, name: &str) -> Option<(Rollout, usize)> {
        let (rollout, step) = self.objects().step_of(name)?;
        Some((rollout.clone(), rollout.steps.iter().position(|it| std::ptr::eq(it, step))?))
    }

    /// Edits the cluster's step, if it has one at this stage. Returns its rollout's name if that changed anything.
    fn edit_step(
        &mut self,
        name: &str,
        stage: StepStage,
        edit: impl FnOnce(&mut RolloutStep),
    ) -> Option<String> {
        let (stored, _) = self.objects().step_of(name).filter(|(_, step)| step.stage == stage)?;
        let (mut rollout, index) = self.rollout_of(name)?;
        edit(&mut rollout.steps[index]);
        let edited = (rollout != *stored).then(|| rollout.name().to_owned())?;
        self.put_rollout(rollout);
        Some(edited)
    }

    /// Onto the cluster's stored generation, which a person's request is about to replace.
    pub(super) fn rebase_step_of(&mut self, name: &str) {
        let Some(stored) = self.objects().clusters.get(name).cloned() else { return };
        for stage in [StepStage::Waiting, StepStage::Changing] {
            self.edit_step(name, stage, |step| rebase_step(step, &stored));
        }
    }

    /// A person has asked for these keys of a spec, or for all of it, whether or not that changed anything. Returns a
    /// warning if a waiting change gives way.
    pub(super) fn note_asked(&mut self, name: &str, keys: Option<&Resize>, asker: Asker) -> Option<String> {
        let give_way = |step: &mut RolloutStep| match (&mut step.change, keys) {
            (StepChange::Vacate(_) | StepChange::Rebalance | StepChange::Upgrade, _) => {}
            (StepChange::Scale(planned), Some(keys)) if planned.size().is_none() || keys.size().is_none() => {
                planned.coordinator_zones.take_if(|_| keys.coordinator_zones.is_some());
                planned.drain_rate.take_if(|_| keys.drain_rate.is_some());
                planned.volume_size.take_if(|_| keys.volume_size.is_some());
                step.is_overtaken |= *planned == Resize::default();
            }
            _ => step.is_overtaken = true,
        };
        let rollout = (!asker.is_rollout).then(|| self.edit_step(name, StepStage::Waiting, give_way))??;
        Some(format!("this request takes the place of what {rollout} was to ask"))
    }

    /// A person has retired these hosts, or ended that, for every cluster at once. No rollout is to undo it.
    pub(super) fn note_retired(&mut self, hosts: &[String]) {
        for name in Vec::from_iter(self.objects().clusters.keys().cloned()) {
            self.edit_step(&name, StepStage::Changing, |step| step.change.forget_hosts(hosts));
        }
    }

    pub(super) fn note_replaced(&mut self, name: &str, members: &BTreeSet<MemberId>) {
        self.edit_step(name, StepStage::Changing, |step| step.replaced_since.extend(members));
    }

    /// The cluster's request after number `previous` has been made here. Returns the rollout that this changes.
    pub(super) fn note_request(&mut self, cluster: &Cluster, previous: u64) -> Option<String> {
        self.edit_step(cluster.name(), StepStage::Waiting, |step| {
            if step.last_request >= Some(previous) {
                step.last_request = Some(cluster.requests.number());
            }
        })
    }

    /// A person has stopped or destroyed a cluster, so a rollout that was to start it must not.
    pub(super) fn note_deleted(&mut self, name: &str) {
        self.edit_step(name, StepStage::Waiting, |step| step.is_overtaken |= step.before.is_none());
    }

    /// Earlier releases kept each step up to date with its cluster, so it expects the generation that the cluster has.
    pub(super) fn migrate_rollouts(&mut self) {
        for cluster in Vec::from_iter(self.objects().clusters.values().cloned()) {
            self.edit_step(cluster.name(), StepStage::Changing, |step| {
                step.origin = step.origin.take().or(cluster.requests.origin.clone());
                step.made.get_or_insert(cluster.revision());
            });
            self.edit_step(cluster.name(), StepStage::Waiting, |step| {
                if let Some(before) = &mut step.before {
                    before.labels.clone_from(&cluster.metadata.labels);
                    before.annotations.clone_from(&cluster.metadata.annotations);
                }
            });
        }
    }
}
