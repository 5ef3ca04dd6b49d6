//! One command for several clusters, and the admission of a rollout.
//!
//! A rollout is admitted by rehearsing it: its changes are made one after another by the code that makes any change,
//! and then undone. So it is refused whole if any cluster would refuse, or if the disks can't hold it.

use std::collections::BTreeMap;

use ebb_api::{
    Action, Admitted, Change, Command, Effect, Error, HostPreview, Outcome, Preview, Resize, Result, Rollout,
    RolloutPace, RolloutPreview, RolloutStep, Selection, StepChange, StepStage,
};

use super::commands::{judged, said};
use super::selection::{rollout_named, select};
use super::{Transaction, specs::Asker};
use crate::lookup;

const FINISHED_ROLLOUTS_KEPT: usize = 20;
const FULLEST_HOSTS_SHOWN: usize = 5;

impl Transaction<'_> {
    pub(super) fn for_each(
        &mut self,
        clusters: &Selection,
        action: &Action,
        asker: Asker,
    ) -> Result<Outcome> {
        match action {
            Action::Undo { change } => return self.undo_changes(clusters, *change, None, asker),
            Action::Scale(resize) if *resize == Resize::default() && !asker.terms.limits.is_empty() => {
                return self.limit_each(clusters, asker);
            }
            _ => {}
        }
        let (mut outcomes, mut clusters) = (Vec::new(), clusters.clone());
        let steered = match &mut clusters {
            _ if matches!(action, Action::Scale(_) | Action::Rebalance) => Vec::new(),
            Selection::Named(given) => {
                given.extract_if(.., |name| rollout_named(self.objects(), name).is_some()).collect()
            }
            Selection::All => self.objects().rollouts.keys().cloned().collect(),
            Selection::Labelled(_) => Vec::new(),
        };
        let (names, is_all) = (select(self.objects(), &clusters)?, clusters == Selection::All);
        let in_rollouts =
            Vec::from_iter(names.iter().filter(|it| self.objects().step_of(it).is_some()).cloned());
        for name in steered {
            self.renumber_as_it_is(&ebb_api::RecordKey::Rollout(name.clone()));
            let Some(rollout) = self.objects().rollouts.get(&name).filter(|it| it.is_open()).cloned() else {
                let advice = || {
                    said(format!(
                        "{name} has ended, so there is nothing to cancel; `ebb undo {name}` reverses it"
                    ))
                };
                outcomes.extend((*action == Action::Cancel && !is_all).then(advice));
                continue;
            };
            outcomes.push(match action {
                // With `--all` the person acts on each cluster too, so those pauses aren't the rollout's.
                Action::Pause if is_all => said(self.hold_rollout(rollout, asker.by)),
                Action::Resume if is_all => {
                    Outcome { warnings: Vec::new(), ..self.resume_rollout(rollout, asker.by)? }
                }
                // Dropping an upgrade's steps one by one would let the rest of it go on.
                _ if is_all && rollout.steps.iter().all(|it| it.change != ebb_api::StepChange::Upgrade) => {
                    continue;
                }
                Action::Pause => self.pause_rollout(rollout, asker.by)?,
                Action::Resume => self.resume_rollout(rollout, asker.by)?,
                _ => self.cancel_rollout(rollout, asker)?,
            });
        }
        let mut all = match action {
            Action::Scale(resize) => self.scale_together(&clusters, resize, asker)?,
            Action::Rebalance if !names.is_empty() => {
                said("This spreads the clients, once any members have moved".into())
            }
            _ => Outcome::default(),
        };
        for name in names {
            // This very command may have closed the step of a cluster that is deleted, or was never created.
            let is_gone = lookup::running_cluster(self.objects(), &name).is_err();
            if is_gone && in_rollouts.contains(&name) && self.objects().step_of(&name).is_none() {
                continue;
            }
            outcomes.push(match action {
                Action::Cancel => self.cancel_everything(&name, asker)?,
                Action::Scale(_) | Action::Undo { .. } => break,
                Action::Rebalance => judged(vec![self.rebalance(&name, asker)?]),
                Action::Pause | Action::Resume => self.pause(&name, *action == Action::Pause, asker.by)?,
            });
        }
        for outcome in outcomes {
            all.clusters.extend(outcome.clusters);
            all.messages.extend(outcome.messages);
            all.warnings.extend(outcome.warnings);
        }
        if all == Outcome::default() {
            all.messages.push("no cluster is selected, so there is nothing to do".into());
        }
        Ok(all)
    }

    /// Gives running changes new limits, and the steps to come of any rollout that is named, or with `--all` of every one.
    fn limit_each(&mut self, clusters: &Selection, asker: Asker) -> Result<Outcome> {
        let (limits, mut messages) = (&asker.terms.limits, Vec::new());
        let is_meant = |it: &&Rollout| match clusters {
            Selection::Named(given) => given.contains(&it.metadata.name),
            other => *other == Selection::All,
        };
        for mut rollout in Vec::from_iter(
            self.objects().rollouts.values().filter(is_meant).filter(|it| it.is_open()).cloned(),
        ) {
            rollout.limits = limits.or(&rollout.limits);
            messages.push(format!("{} now has {limits}", rollout.name()));
            self.put_rollout(rollout);
        }
        for name in select(self.objects(), clusters)? {
            // Whatever runs on a cluster before its turn is somebody else's change.
            let is_waiting =
                self.objects().step_of(&name).is_some_and(|(_, it)| it.stage == StepStage::Waiting);
            let is_only_in_the_rollout =
                matches!(clusters, Selection::Named(given) if !given.contains(&name));
            if !(is_waiting && is_only_in_the_rollout) {
                messages.push(self.limit(&name, asker)?);
            }
        }
        Ok(Outcome { messages, ..Outcome::default() })
    }

    /// Makes one step's change.
    pub(super) fn carry_out(&mut self, name: &str, change: &StepChange, asker: Asker) -> Result<Preview> {
        match change {
            StepChange::Apply(manifest) => self.apply((**manifest).clone(), None, asker),
            StepChange::Scale(resize) => self.scale_and_leave(name, resize, asker),
            StepChange::Rebalance => self.rebalance(name, asker),
            StepChange::Upgrade => self.upgrade_cluster(name),
            StepChange::Undo(before) => self.return_to(name, (**before).clone(), asker),
            StepChange::Vacate(hosts) => {
                let mut cluster = lookup::running_cluster(self.objects(), name)?.clone();
                cluster.requests.stays_on.retain(|host| !hosts.contains(host));
                let (snapshot, observed) = self.view(cluster, asker);
                let judged = ebb_plan::check_hosts(&snapshot, observed, true, self.now.wall)?;
                Ok(self.begin_move(snapshot.cluster, judged, &format!("retire {}", hosts.join(", ")), asker))
            }
        }
    }

    pub(super) fn admit_rollout(
        &mut self,
        command: Command,
        pace: RolloutPace,
        asker: Asker,
    ) -> Result<Outcome> {
        if pace.at_once == 0 {
            return Err(Error::invalid("--at-once must be 1 or more"));
        }
        if let Command::Each { clusters, action: Action::Undo { change } } = &command {
            return self.undo_changes(clusters, *change, Some(pace), asker);
        }
        let mut outcome = Outcome::default();
        let (what, changes) = self.changes_of(command, pace, asker, &mut outcome)?;
        let Outcome { clusters, rollout, freed_hosts, .. } = self.admit_steps(what, changes, pace, asker)?;
        Ok(Outcome { clusters, rollout, freed_hosts, ..outcome })
    }

    pub(super) fn admit_steps(
        &mut self,
        what: String,
        changes: Vec<(String, StepChange)>,
        pace: RolloutPace,
        asker: Asker,
    ) -> Result<Outcome> {
        let asker = Asker { intent: Some(ebb_plan::Intent::Rollout), ..asker };
        let (freed_hosts, previews) = self.rehearse(|rehearsal| {
            rehearsal.roll_through(&changes, pace.at_once, asker).map(|it| (rehearsal.freed_hosts(&it), it))
        })?;
        let changes_any = previews.iter().any(|preview| preview.effect != Effect::Unchanged);
        let (mut steps, mut under_way) = (Vec::<RolloutStep>::new(), 0);
        for ((cluster, change), preview) in changes.into_iter().zip(&previews) {
            let has_its_spec = preview.effect == Effect::Unchanged;
            if has_its_spec {
                // It may still have new labels.
                self.carry_out(&cluster, &change, asker)?;
                let is_changing = self.objects().clusters[&cluster].requests.origin.is_some();
                if !(changes_any && is_changing) || self.objects().step_of(&cluster).is_some() {
                    continue;
                }
            }
            if let Some((other, _)) = self.objects().step_of(&cluster) {
                let other = other.name();
                return Err(Error::refused(format!(
                    "{cluster} is part of {other}; wait for that, or end it with `ebb cancel {other}`"
                )));
            }
            if let Ok(mut running) = lookup::running_cluster(self.objects(), &cluster).cloned() {
                self.reaffirm(&mut running);
                if running != self.objects().clusters[&cluster] {
                    self.put_cluster(running);
                }
            }
            let running = lookup::running_cluster(self.objects(), &cluster).ok();
            let last_request =
                running.filter(|_| change != StepChange::Upgrade).map(|it| it.requests.number());
            let before = running.map(|it| Admitted {
                id: it.id,
                generation: it.metadata.generation,
                spec: it.spec.clone(),
                labels: it.metadata.labels.clone(),
                annotations: it.metadata.annotations.clone(),
            });
            let hold = preview.limits.hold.map_or(0.0, |hold| hold.0.as_secs_f64());
            let (bytes, seconds) = (preview.bytes_to_move, preview.eta_seconds.unwrap_or(0.0) + hold);
            let mut step = RolloutStep {
                cluster,
                change,
                before,
                stage: StepStage::Waiting,
                is_overtaken: false,
                was_full: false,
                last_request,
                replaced_since: Default::default(),
                holds_cluster: false,
                origin: None,
                made: None,
                started_at: None,
                usual_micros: None,
                bytes,
                bytes_left: bytes,
                seconds,
                seconds_left: seconds,
            };
            if !has_its_spec {
                steps.push(step);
                continue;
            }
            // An earlier request is still taking it there, so the others wait for it. A cancel has nothing to undo.
            if under_way < pace.at_once as usize {
                (step.stage, step.started_at) = (StepStage::Changing, Some(self.now.wall));
            }
            steps.insert(under_way, step);
            under_way += 1;
        }
        let rollout =
            (!steps.is_empty()).then(|| self.create_rollout(what, pace, steps, &previews, asker).into());
        Ok(Outcome { clusters: previews, rollout, freed_hosts, ..Outcome::default() })
    }

    /// What the command asks of each cluster. Hosts are marked as retiring at once, so that they get no new members.
    fn changes_of(
        &mut self,
        command: Command,
        pace: RolloutPace,
        asker: Asker,
        outcome: &mut Outcome,
    ) -> Result<(String, Vec<(String, StepChange)>)> {
        Ok(match command {
            Command::Apply { manifests, if_generation } => {
                for manifest in &manifests {
                    self.check_generation(&manifest.metadata.name, if_generation)?;
                }
                let step =
                    |it: ebb_api::Manifest| (it.metadata.name.clone(), StepChange::Apply(Box::new(it)));
                ("apply".into(), manifests.into_iter().map(step).collect())
            }
            Command::Each { clusters, action: Action::Scale(resize) } => {
                let steps;
                (steps, *outcome) = self.plan_scale(&clusters, &resize, pace.at_once, asker)?;
                let what = resize.size().map_or("scale".into(), |size| format!("scale to {size} members"));
                (what, steps)
            }
            Command::Each { clusters, action: Action::Rebalance } => {
                let names = select(self.objects(), &clusters)?.into_iter();
                ("rebalance".into(), names.map(|name| (name, StepChange::Rebalance)).collect())
            }
            Command::Retire { hosts, undo: false } => {
                let Outcome { clusters: moving, warnings: stopped, .. } =
                    self.rehearse(|rehearsal| rehearsal.retire(&hosts, false, false, asker))?;
                outcome.warnings = stopped;
                let newly_retired = self.mark_retiring(&hosts)?;
                for preview in &moving {
                    let mut cluster = self.objects().clusters[&preview.name].clone();
                    cluster.requests.stays_on.extend(newly_retired.iter().cloned());
                    self.put_cluster(cluster);
                }
                let step = |preview: Preview| (preview.name, StepChange::Vacate(hosts.clone()));
                (format!("retire {}", hosts.join(", ")), moving.into_iter().map(step).collect())
            }
            _ => {
                return Err(Error::invalid(
                    "only `scale`, `apply`, `retire`, `rebalance` and `undo` can be rolled out",
                ));
            }
        })
    }

    /// By the time that a step starts, all but `at_once` of the earlier ones have given their leavers' space back.
    pub(super) fn roll_through(
        &mut self,
        changes: &[(String, StepChange)],
        at_once: u32,
        asker: Asker,
    ) -> Result<Vec<Preview>> {
        let mut previews = Vec::new();
        for (index, (name, change)) in changes.iter().enumerate() {
            if let Some(earlier) = index.checked_sub(at_once as usize) {
                self.suppose_done(&changes[earlier].0, asker);
            }
            previews.push(self.carry_out(name, change, asker)?);
        }
        Ok(previews)
    }

    /// For a rehearsal: has the hosts' disks report what they will once the cluster's data is where it was admitted to be.
    fn suppose_done(&mut self, name: &str, asker: Asker) {
        let cluster = self.objects().clusters[name].clone();
        // Without an answer, the claims say nothing of the size of its data.
        if cluster.requests.claims.is_empty() || !asker.observed.contains_key(name) {
            return;
        }
        let (mut hosts, mut gains) = (self.objects().hosts.clone(), BTreeMap::<u32, i64>::new());
        for (host, disk) in hosts.iter_mut().filter_map(|(name, host)| Some((name, host.disk.as_mut()?))) {
            let before: u64 = disk.held.extract_if(.., |held| held.0 == cluster.id).map(|held| held.2).sum();
            let claims = || cluster.requests.claims.iter().filter(|(_, claim)| claim.host == *host);
            disk.held.extend(claims().map(|(member, claim)| (cluster.id, *member, claim.bytes)));
            let after: u64 = claims().map(|(_, claim)| claim.bytes).sum();
            *gains.entry(disk.space.id).or_default() += after as i64 - before as i64;
        }
        for mut host in hosts.into_values() {
            if let Some(space) = host.disk.as_mut().map(|disk| &mut disk.space) {
                space.usage.data = space.usage.data.saturating_add_signed(gains[&space.id]);
                space.free = space.free.saturating_add_signed(-gains[&space.id]);
                self.put_host(host);
            }
        }
    }

    fn create_rollout(
        &mut self,
        what: String,
        pace: RolloutPace,
        steps: Vec<RolloutStep>,
        previews: &[Preview],
        asker: Asker,
    ) -> RolloutPreview {
        let (by, limits) = (asker.by, asker.terms.limits.clone());
        let mut earlier = Vec::from_iter(self.objects().rollouts.values());
        earlier.sort_by_key(|rollout| std::cmp::Reverse(rollout.number));
        let number = earlier.first().map_or(1, |newest| newest.number + 1);
        let finished = earlier.into_iter().filter(|rollout| !rollout.is_open());
        for name in Vec::from_iter(finished.skip(FINISHED_ROLLOUTS_KEPT).map(|old| old.name().to_owned())) {
            self.change(Change::Rollout(name, None));
        }
        let metadata = self.new_metadata(&format!("rollout-{number}"));
        let rollout = Rollout {
            metadata,
            number,
            what,
            by: by.into(),
            pace,
            steps,
            halt: None,
            paused: false,
            is_forced: asker.is_forced,
            limits,
        };
        let summary = rollout.summary(None);
        let (name, what, total) = (&summary.name, &summary.what, summary.total);
        let message = format!("{name}: {what} in {total} clusters, {} at a time, by {by}", pace.at_once);
        self.notice(None, "RolloutAdmitted", message);
        self.put_rollout(rollout);
        RolloutPreview { summary, fullest_hosts: fullest_hosts(previews) }
    }
}

/// Each host as it is now, and at its fullest on the way.
fn fullest_hosts(previews: &[Preview]) -> Vec<HostPreview> {
    let mut hosts: BTreeMap<&str, HostPreview> = BTreeMap::new();
    for host in previews.iter().flat_map(|preview| &preview.hosts) {
        let peak = &mut hosts.entry(&host.name).or_insert_with(|| host.clone()).fullness_after;
        *peak = peak.max(host.fullness_after);
    }
    let mut hosts = Vec::from_iter(hosts.into_values());
    hosts.sort_by(|a, b| b.fullness_after.total_cmp(&a.fullness_after));
    hosts.truncate(FULLEST_HOSTS_SHOWN);
    hosts
}
