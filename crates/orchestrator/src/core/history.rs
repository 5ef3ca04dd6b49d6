//! Keeps each cluster's history of changes, and undoes one.
//!
//! The history is only in the store, like the ledger. One that is old or lost makes an undo refuse, and never go too far.

use std::collections::BTreeSet;

use ebb_api::{
    Change, Cluster, Error, Outcome, PastChange, Preview, Result, Revision, RolloutPace, Selection,
    StepChange, StepStage,
};
use ebb_protocol::format::Feature;

use super::selection::{rollout_named, select};
use super::{Transaction, specs::Asker};
use crate::lookup;

const CHANGES_KEPT: usize = 50;
/// Of one change's requests, its first and its latest.
const REQUESTS_KEPT: usize = 8;

impl Transaction<'_> {
    /// The cluster has its latest request in it, and is yet to be stored. A rollout's step always begins a change of its own.
    pub(super) fn note_change(&mut self, cluster: &Cluster, before: Option<Revision>, asker: Asker) {
        if !self.has_feature(Feature::Planning) {
            return;
        }
        let (name, asked) = (cluster.name(), &cluster.requests.latest);
        let is_running = self.objects().clusters.get(name).is_some_and(|it| it.requests.origin.is_some());
        let rollout =
            self.objects().step_of(name).filter(|_| asker.is_rollout).map(|(it, _)| it.name().to_owned());
        let mut history = self.objects().history_of(name).to_vec();
        let is_joined = |last: &mut PastChange| {
            is_running && last.last_request + 1 == asked.number && rollout.is_none() && before.is_some()
        };
        let mut change = history.pop_if(is_joined).unwrap_or_else(|| PastChange {
            number: asked.number,
            last_request: asked.number,
            what: Vec::new(),
            by: asked.by.clone(),
            rollout,
            started_at: asked.at,
            finished_at: None,
            before,
            after: cluster.revision(),
            retired: BTreeSet::new(),
        });
        change.what.push(asked.what.clone());
        change.what.drain(1..change.what.len().saturating_sub(REQUESTS_KEPT) + 1);
        (change.last_request, change.after) = (asked.number, cluster.revision());
        let hosts = self.objects().volumes_of(name).map(|(_, volume)| &volume.host);
        change.retired.extend(hosts.cloned());
        change.retired.retain(|name| {
            let is_retired = self.objects().hosts.get(name).is_some_and(|it| it.retiring && !it.forgotten);
            is_retired && !cluster.requests.stays_on.contains(name)
        });
        history.push(change);
        history.drain(..history.len().saturating_sub(CHANGES_KEPT));
        self.change(Change::History(name.into(), Some(history)));
    }

    pub(super) fn finish_changes(&mut self, cluster: &Cluster) {
        let now = self.now.wall;
        self.edit_history(cluster.name(), |change| {
            if change.finished_at.is_none() && change.last_request == cluster.requests.latest.number {
                change.after = cluster.revision();
            }
            change.finished_at.get_or_insert(now);
        });
    }

    /// If they are retired again, that is no earlier change's doing.
    pub(super) fn note_hosts_back(&mut self, hosts: &[String]) {
        for name in Vec::from_iter(self.objects().histories.keys().cloned()) {
            self.edit_history(&name, |change| change.retired.retain(|host| !hosts.contains(host)));
        }
    }

    fn edit_history(&mut self, name: &str, edit: impl Fn(&mut PastChange)) {
        let mut history = self.objects().history_of(name).to_vec();
        history.iter_mut().for_each(edit);
        if history != self.objects().history_of(name) {
            self.change(Change::History(name.into(), Some(history)));
        }
    }

    /// A rollout is undone by another, at its own pace unless one is given.
    pub(super) fn undo_changes(
        &mut self,
        selection: &Selection,
        number: Option<u64>,
        mut pace: Option<RolloutPace>,
        asker: Asker,
    ) -> Result<Outcome> {
        self.check_has_feature(Feature::Planning, "a history of changes, which `ebb undo` needs")?;
        let selected = select(self.objects(), selection)?;
        let names = if let Selection::Named(given) = selection { given.clone() } else { selected };
        let (mut steps, mut hosts) = (Vec::new(), BTreeSet::new());
        for name in &names {
            pace = pace.or(self.pace_of_finished(name, number)?);
            for (cluster, change) in self.objects().changes_to_undo(name, number) {
                if steps.iter().all(|(other, _)| other != cluster) {
                    steps.push((cluster.to_owned(), self.step_to_undo(cluster, change)?));
                    hosts.extend(change.iter().flat_map(|it| it.retired.clone()));
                }
            }
        }
        let is_kept = |name: &String| self.objects().hosts.get(name).is_some_and(|host| !host.forgotten);
        let (hosts, forgotten): (Vec<_>, Vec<_>) = hosts.into_iter().partition(is_kept);
        let mut outcome = Outcome::default();
        if !hosts.is_empty() {
            outcome = self.retire(&hosts, true, false, asker)?;
            outcome.messages = vec![format!("This takes back {}", hosts.join(", "))];
        }
        if !forgotten.is_empty() {
            let forgotten = ebb_api::words::list(forgotten);
            if hosts.is_empty() && steps.iter().all(|(_, step)| *step == StepChange::Rebalance) {
                return Err(Error::refused(format!(
                    "that change only left {forgotten}, and no undo takes back a forgotten host"
                )));
            }
            outcome
                .warnings
                .push(format!("no undo takes back a forgotten host, so this goes on without {forgotten}"));
        }
        let undone = match pace {
            Some(pace) => {
                self.admit_steps(format!("undo {}", ebb_api::words::list(&names)), steps, pace, asker)?
            }
            None => super::commands::judged(self.roll_through(&steps, u32::MAX, asker)?),
        };
        outcome.clusters.extend(undone.clusters);
        Ok(Outcome { rollout: undone.rollout, ..outcome })
    }

    /// `None` if the name is no rollout's.
    fn pace_of_finished(&self, name: &str, number: Option<u64>) -> Result<Option<RolloutPace>> {
        let Some(rollout) = rollout_named(self.objects(), name) else { return Ok(None) };
        let why = if number.is_some() {
            return Err(Error::invalid(format!(
                "--change numbers a cluster's change, and {name} is a rollout"
            )));
        } else if rollout.is_open() {
            format!("it hasn't finished; end it first with `ebb cancel {name}`")
        } else if rollout.steps.iter().any(|step| step.change == StepChange::Upgrade) {
            "it is an upgrade; see `ebb upgrade --rollback`".into()
        } else if rollout.count(StepStage::Done) == 0 {
            "it changed no cluster".into()
        } else {
            return Ok(Some(rollout.pace));
        };
        Err(Error::refused(format!("{name} can't be undone: {why}")))
    }

    /// A change that only left hosts is undone by spreading the members over those again.
    fn step_to_undo(&self, name: &str, change: Option<&PastChange>) -> Result<StepChange> {
        let cluster = lookup::running_cluster(self.objects(), name)?;
        let change = change
            .ok_or_else(|| Error::refused(format!("`ebb history {name}` has no such change to undo")))?;
        let refusal = |why| {
            let what = change.what.join(", then ");
            Error::refused(format!("{name}: change {} ({what}) can't be undone: {why}", change.number))
        };
        let before = ebb_plan::undoing(cluster, self.objects().history_of(name), change).map_err(refusal)?;
        if let Some((rollout, _)) = self.objects().step_of(name) {
            return Err(refusal(format!("{} has yet to finish with the cluster", rollout.name())));
        }
        Ok(if before.is_like(&cluster.revision()) {
            StepChange::Rebalance
        } else {
            StepChange::Undo(before.into())
        })
    }

    /// One cluster's step.
    pub(super) fn return_to(&mut self, name: &str, before: Revision, asker: Asker) -> Result<Preview> {
        let (mut snapshot, observed) =
            self.view(lookup::running_cluster(self.objects(), name)?.clone(), asker);
        let what = format!("undo, back to generation {}", before.generation);
        let admission = ebb_plan::undo(&snapshot, observed, before, self.now.wall)?;
        self.check_load(&snapshot, &admission, asker)?;
        super::specs::note_scaled_away(&mut snapshot.cluster, &admission.spec);
        snapshot.cluster.state.rollback = None;
        Ok(self.accept(snapshot.cluster, admission, what, asker))
    }
}
