//! Backs one cluster up to one place, for as long as its spec or an `ebb backup create` asks for that.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::{BACKUP_IS_LATE_AFTER, BackupOutcome, BackupStatus, Cluster, Requests, Snapshot, Write};
use ebb_backup::wire::Ask;
use ebb_backup::{Claim, Error, Members, Observed, Schedule, Stepped, Wish, Writer};
use ebb_protocol::format::{Feature, Features};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::announcer::Announcer;
use super::work::{Work, event, wanted, write, write_once};
use crate::catch_up::{self, Waiter, Waiters};
use crate::links::OrchestratorLink;

/// Each step costs a request to the store for every member, and holds clients' writes for a round trip.
const STEP_EVERY: Duration = Duration::from_secs(2);
/// While somebody waits, or the last step got no consistent snapshot.
const HURRIED_STEP_EVERY: Duration = Duration::from_millis(250);
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// For `ebb backup create`, when the store keeps failing.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);

/// Snapshots go on without the orchestrator, so a step waits only so long for it.
const CONFIRM_WITHIN: Duration = Duration::from_secs(3);

struct Job {
    link: OrchestratorLink,
    members: Members,
    observed: watch::Receiver<Observed>,
    to: String,
    writer: Option<Writer>,
    status: watch::Sender<BackupStatus>,
    store_fails_since: Option<Instant>,
    fails_since: Option<Instant>,
    neglected_since: Option<Instant>,
}

pub async fn run(
    link: OrchestratorLink,
    members: Members,
    observed: watch::Receiver<Observed>,
    to: String,
    waiters: Waiters,
) {
    let (status, statuses) = watch::channel(BackupStatus { to: to.clone(), ..BackupStatus::default() });
    let mut job = Job {
        link: link.clone(),
        members: members.clone(),
        observed,
        to,
        writer: None,
        status,
        store_fails_since: None,
        fails_since: None,
        neglected_since: None,
    };
    tokio::select! {
        () = job.run(waiters) => {}
        () = report(link, members, statuses) => {}
    }
    job.members.ask_all(Ask::StopKeeping(job.to)).await;
}

fn is_disowned(cluster: &Cluster, to: &str) -> bool {
    cluster.requests.backup_places.lineages(to).is_some_and(BTreeSet::is_empty)
}

impl Job {
    async fn run(&mut self, mut arrivals: Waiters) {
        let mut waiters = Vec::new();
        loop {
            let snapshot = self.link.snapshots.borrow().clone();
            let Some(wish) = self.wish(&snapshot) else { return };
            waiters.extend((0..arrivals.len()).filter_map(|_| arrivals.try_recv().ok()));
            let (began, latest) = (Instant::now(), self.status.borrow().latest);
            let patience = if self.store_fails_since.is_some() { Duration::ZERO } else { catch_up::PATIENCE };
            let turn_away = async {
                sleep(patience).await;
                waiters.clear();
                first_waiter(&mut arrivals, true).await
            };
            // A step that began while a copy was down would otherwise take a snapshot after its recovery.
            let (mut snapshots, to) = (self.link.snapshots.clone(), self.to.clone());
            let was_disowned = is_disowned(&snapshot.cluster, &to);
            let disowned = async { snapshots.wait_for(|it| is_disowned(&it.cluster, &to)).await.map(drop) };
            let stepped = tokio::select! {
                biased;
                Ok(()) = disowned, if !was_disowned => Err(Error::Cluster("the cluster is a copy".into())),
                stepped = self.step(&snapshot.cluster, &wish) => stepped,
                _ = turn_away => unreachable!("all are turned away"),
            };
            let Stepped { is_level, failure } = stepped.unwrap_or_else(|error| {
                self.writer.take_if(|_| !matches!(error, Error::Store(_)));
                Stepped { is_level: false, failure: Some(error) }
            });
            let store_fails = failure.as_ref().is_some_and(|error| !matches!(error, Error::Cluster(_)));
            self.store_fails_since = store_fails.then(|| self.store_fails_since.unwrap_or(began));
            if is_level || store_fails {
                waiters.clear();
            }
            self.note(failure.as_ref());
            if let Some(number) = wish.request {
                self.answer(number, failure).await;
            }
            let is_late =
                latest.is_some() && self.status.borrow().latest == latest && !self.status.borrow().gap;
            let has_begun = self.writer.as_ref().is_some_and(Writer::has_begun);
            let hurries = !store_fails && (!waiters.is_empty() || is_late || !has_begun);
            let mut snapshots = self.link.snapshots.clone();
            let asked = snapshots.wait_for(|it| open_request(&it.cluster, &self.to) != wish.request);
            let uploaded = async {
                self.writer.as_mut()?.uploaded().await;
                Some(())
            };
            tokio::select! {
                () = sleep_until(began + if hurries { HURRIED_STEP_EVERY } else { STEP_EVERY }) => {}
                waiter = first_waiter(&mut arrivals, store_fails) => {
                    waiters.push(waiter);
                    sleep_until(began + HURRIED_STEP_EVERY).await;
                }
                Some(()) = uploaded => {}
                Ok(()) = async { asked.await.map(drop) } => {}
            }
        }
    }

    fn wish(&self, Snapshot { cluster, saved_users, .. }: &Snapshot) -> Option<Wish> {
        let own = cluster.spec.backup.as_ref().filter(|it| it.to.trim_end_matches('/') == self.to);
        let mut spec = serde_json::json!(cluster.spec);
        if !cluster.metadata.labels.is_empty() {
            spec["labels"] = serde_json::json!(cluster.metadata.labels);
        }
        if !saved_users.is_empty() && Features::of_process().has(Feature::UsersInBackups) {
            spec["users"] = serde_json::json!(saved_users);
        }
        wanted(cluster).contains(&Work::Backup(self.to.clone())).then(|| Wish {
            spec: spec.to_string(),
            schedule: own.map(|it| Schedule { every: it.every.0, keep: it.keep.0 }),
            request: open_request(cluster, &self.to),
        })
    }

    async fn step(&mut self, cluster: &Cluster, wish: &Wish) -> Result<Stepped, Error> {
        let Requests { backup, backup_places, .. } = &cluster.requests;
        let claim = Claim {
            cluster: cluster.id,
            name: cluster.name().into(),
            lineage: cluster.state.lineage,
            wrote_in: backup_places.lineages(&self.to).cloned(),
            is_copy: backup_places.is_copy,
            takes_over: wish.request.is_some() && backup.as_ref().is_some_and(|it| it.takes_over),
        };
        self.writer.take_if(|writer| writer.lineage != claim.lineage || is_disowned(cluster, &self.to));
        if self.writer.is_none() {
            self.writer = Some(self.open(cluster, claim, wish).await?);
        }
        let may_prune = async { confirm(&self.link, cluster, vec![Write::PruneBackup]).await.is_ok() };
        let writer = self.writer.as_mut().expect("it was just opened");
        writer.observed = self.observed.borrow().clone();
        let stepped = writer.step(wish, may_prune).await;
        for finding in writer.findings.drain(..) {
            let message = format!("{finding}; run `ebb compare {}`", cluster.name());
            let _ = confirm(&self.link, cluster, vec![event(true, "ReplicasDiffer", message)]).await;
        }
        stepped
    }

    /// It needs the lease, so an operator that has met its successor's step never writes another.
    async fn open(&self, cluster: &Cluster, claim: Claim, wish: &Wish) -> Result<Writer, Error> {
        confirm(&self.link, cluster, Vec::new()).await?;
        let writer = Writer::open(claim.connect(&self.to).await?, self.members.clone(), &claim, wish).await?;
        let found = Some(writer.found_lineage()).filter(|_| !claim.takes_over);
        let lineages = BTreeSet::from_iter(found.flatten().into_iter().chain([claim.lineage]));
        let now = self.link.snapshots.borrow().clone();
        if now.cluster.requests.backup_places != cluster.requests.backup_places {
            return Err(Error::Cluster("the cluster's places have changed".into()));
        }
        if claim.wrote_in.as_ref() != Some(&lineages) {
            let begun = Write::BeginBackup { to: self.to.clone(), lineages };
            confirm(&self.link, &now.cluster, vec![begun]).await?;
        }
        Ok(writer)
    }

    fn note(&mut self, failure: Option<&Error>) {
        let neglect = self.writer.as_ref().and_then(Writer::neglect);
        let is_neglected = has_lasted(&mut self.neglected_since, neglect.is_some());
        let keeps_failing = has_lasted(&mut self.fails_since, failure.is_some());
        self.status.send_modify(|status| {
            // A store that merely fails still has what it had.
            if self.writer.is_some()
                || !matches!(failure, Some(Error::Store(_) | Error::Taken(_) | Error::Cluster(_)))
            {
                status.latest = self.writer.as_ref().and_then(Writer::latest);
                let is_broken = self.writer.as_ref().is_some_and(Writer::is_broken);
                status.gaps += u64::from(!std::mem::replace(&mut status.gap, is_broken) && is_broken);
            }
            status.uploaded_percent = self.writer.as_ref().and_then(Writer::uploaded_percent);
            let is_news = |error: &&Error| {
                status.latest.is_some() || keeps_failing || !matches!(error, Error::Cluster(_))
            };
            status.trouble = failure.filter(is_news).map(Error::to_string);
            status.neglect = neglect.filter(|_| is_neglected);
        });
    }

    async fn answer(&mut self, number: u64, failure: Option<Error>) {
        let is_hopeless = |error: &Error| {
            matches!(error, Error::Refused(_))
                || self.store_fails_since.is_some_and(|it| it.elapsed() > GIVE_UP_AFTER)
        };
        let (outcome, event) =
            match self.writer.as_ref().filter(|it| it.has_met(number)).and_then(Writer::latest) {
                Some(at) => (
                    BackupOutcome::AsOf(at),
                    event(false, "BackedUp", format!("backed up to {} as of {at}", self.to)),
                ),
                None => {
                    let Some(error) = failure.filter(is_hopeless) else { return };
                    (BackupOutcome::Failed(error.to_string()), event(true, "BackupFailed", error.to_string()))
                }
            };
        write(&mut self.link, vec![Write::FinishBackup { number, outcome }, event]).await;
    }
}

async fn confirm(link: &OrchestratorLink, cluster: &Cluster, writes: Vec<Write>) -> Result<(), Error> {
    let answer = timeout(CONFIRM_WITHIN, write_once(&mut link.clone(), cluster, writes)).await;
    let answer = answer.map_err(|_| Error::Cluster("the orchestrator doesn't answer".into()))?;
    answer.map_err(|error| Error::Cluster(error.to_string()))
}

fn has_lasted(since: &mut Option<Instant>, goes_on: bool) -> bool {
    *since = goes_on.then(|| since.unwrap_or_else(Instant::now));
    since.is_some_and(|it| it.elapsed() >= BACKUP_IS_LATE_AFTER)
}

/// Nobody waits for a store that fails.
async fn first_waiter(arrivals: &mut Waiters, store_fails: bool) -> Waiter {
    loop {
        if let (Ok(waiter), false) = (arrivals.recv().await, store_fails) {
            return waiter;
        }
    }
}

fn open_request(cluster: &Cluster, to: &str) -> Option<u64> {
    let request = cluster.requests.backup.as_ref()?;
    (request.outcome.is_none() && request.to.trim_end_matches('/') == to).then_some(request.number)
}

/// It is apart from the steps, so that the lag grows while one of them hangs.
async fn report(mut link: OrchestratorLink, members: Members, statuses: watch::Receiver<BackupStatus>) {
    let (mut latest, mut since, mut announcer) = (None, (Instant::now(), 0.0), Announcer::default());
    loop {
        sleep(REPORT_EVERY).await;
        let (mut status, snapshot) = (statuses.borrow().clone(), link.snapshots.borrow().clone());
        if open_request(&snapshot.cluster, &status.to).is_some() {
            link.session
                .meter
                .note_backup(snapshot.cluster.name(), |it| it.requested_backup = Some(status.clone()));
        }
        if snapshot.cluster.spec.backup.as_ref().is_none_or(|it| it.to.trim_end_matches('/') != status.to) {
            continue;
        }
        if let Some(new) = status.latest.filter(|new| latest.replace(*new) != Some(*new)) {
            since = (Instant::now(), members.now().duration_since(new).as_secs_f64().max(0.0));
        }
        status.lag_seconds = since.1 + since.0.elapsed().as_secs_f64();
        link.session.meter.note_backup(snapshot.cluster.name(), |it| it.backup = Some(status.clone()));
        if let Some(event) = announcer.news(&status) {
            write(&mut link, vec![event]).await;
        }
    }
}
