//! What the orchestrator does for its callers, whichever protocol they speak.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ebb_api::{
    Action, Change, Command, Cursor, Delta, Error, ErrorKind, Event, Filter, LONG_POLL, LogChunk,
    LogPosition, Objects, Outcome, PodRow, Preview, ReplicaRow, Reply, Request, Resize, Result, Serial,
    ShardRow, Size, Status, in_member_order, member_name,
};
use ebb_identity::Issuer;
use ebb_protocol::{
    admin::{AdminReply, AdminRequest, Observation, ShardView},
    sharding::Sharding,
};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::{
    Evidence, Observations, clusters_to_observe,
    collector::Collector,
    core::{Author, not_joined, select},
    feed::{Feed, host_of},
    last_look, lookup,
    observer::{Haste, Observer, unexpected_reply},
    relay::Relay,
    traffic::{Examinations, History, Inquiries},
    watchdog::OperatorProgress,
    writer::Writer,
};

/// How long a reply waits for something that an agent or the front process does within milliseconds.
const PATIENCE: Duration = Duration::from_secs(10);
const REJOIN_POLL: Duration = Duration::from_millis(50);
/// An operator that runs passes a request on to the coordinators well within this.
const OPERATOR_PATIENCE: Duration = Duration::from_millis(300);
const POLICY_PATIENCE: Duration = Duration::from_secs(3);
const POLICY_POLL: Duration = Duration::from_millis(20);
const CHOICE_PATIENCE: Duration = Duration::from_secs(5);
const CHOICE_POLL: Duration = Duration::from_millis(250);
const SILENCE_PATIENCE: Duration = Duration::from_secs(6);
/// `ebb status` and a dry run answer within a second, so the coordinators get this long. Their own followers give a
/// leader no longer.
const QUESTION_PATIENCE: Duration = Duration::from_millis(700);
/// A round of pings that takes longer is waiting for a member.
const QUICK_PING: Duration = Duration::from_millis(250);
/// An observation takes the leader through every shard, so `wait` asks for one no more often than this.
const WAIT_PER_SHARD: Duration = Duration::from_micros(40);

pub struct Service {
    pub feed: Arc<Feed>,
    pub issuer: Arc<Issuer>,
    pub relay: Relay,
    pub observer: Arc<Observer>,
    pub collector: Collector,
    pub history: History,
    pub examinations: Examinations,
    pub exports: crate::exports::Exports,
    pub inquiries: Inquiries,
    pub operator: OperatorProgress,
    pub writer: Writer,
    pub currency: crate::access::Currency,
    pub roll: std::sync::Mutex<crate::access::Roll>,
    /// Whether the store has heard of any `ebb up --from-copy`.
    pub are_copies_counted: tokio::sync::watch::Sender<bool>,
    pub programs_asked_for: crate::upgrades::AskedFor,
    /// When [`Service::check_keepers_can_save`] last heard them.
    pub keepers_answered_at: std::sync::Mutex<Option<tokio::time::Instant>>,
}

impl Service {
    pub fn new(feed: Arc<Feed>, writer: Writer, issuer: Arc<Issuer>) -> Self {
        Service {
            observer: Arc::new(Observer::new(feed.clone(), issuer.keyring.clone(), writer.started)),
            collector: Collector::new(feed.clone(), issuer.keyring.clone()),
            issuer,
            feed,
            history: History::default(),
            examinations: Examinations::default(),
            exports: Default::default(),
            inquiries: Inquiries::default(),
            relay: Relay::default(),
            programs_asked_for: Default::default(),
            keepers_answered_at: Default::default(),
            operator: OperatorProgress::new(),
            currency: crate::access::Currency::new(),
            roll: crate::access::Roll::new(std::time::Instant::now()).into(),
            are_copies_counted: Default::default(),
            writer,
        }
    }

    pub async fn request(&self, request: Request) -> Result<Reply> {
        let may_pass_for_new =
            matches!(request, Request::CheckRecords) && self.feed.read().objects.hosts.is_empty();
        if may_pass_for_new || matches!(request, Request::Join(_) | Request::Operate(_)) {
            let _ = self.are_copies_counted.subscribe().wait_for(|it| *it).await;
        }
        let users =
            if let Request::Report(report) = &request { report.users.clone() } else { Default::default() };
        let progress = match request {
            Request::User { by, dry_run, command } => {
                return self.command(command, by.into(), dry_run).await.map(Reply::Outcome);
            }
            Request::AdvanceRollouts => return self.advance_rollouts().await,
            Request::Join(ref join) => Some((join.host.clone(), Cursor::default(), Serial::default())),
            Request::Report(ref report) => Some((report.host.clone(), report.applied, report.saved)),
            _ => None,
        };
        if let Request::MayDelete { host, volume, .. } = &request {
            // Each try has a roll call of its own, since a zone may drop while the keepers are waited for.
            return self.ask_once_saved(host, *volume, || self.look_and_submit(request.clone())).await;
        }
        let (reply, _) = self.look_and_submit(request).await?;
        if let Some((host, applied, saved)) = progress.filter(|_| !matches!(reply, Reply::Contested { .. })) {
            let is_ours = applied.boot == self.feed.read().cursor().boot;
            self.relay.note_users(&host, users);
            self.relay.note_progress(host, if is_ours { applied.version } else { 0 }, saved);
        }
        Ok(reply)
    }

    /// Nothing may wait between a request's last look and its submission.
    async fn look_and_submit(&self, request: Request) -> Result<(Reply, u64)> {
        let mut observed = Observations::new();
        let look = last_look(&self.feed.read().objects, &request);
        if let Some((cluster, evidence)) = look
            && let Some(observation) = self.observer.observe_by(evidence, Haste::Patient, &cluster).await
        {
            observed.insert(cluster, Arc::unwrap_or_clone(observation));
        }
        self.writer.submit(request, observed).await
    }

    /// After a restart, a command waits here until the hosts have shown whether the store is current.
    pub async fn command(&self, command: Command, by: Author, dry_run: bool) -> Result<Outcome> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.try_command(command.clone(), by.clone(), dry_run).await {
                Err(error) if error.kind == ErrorKind::NotJoined && Instant::now() < deadline => {
                    sleep(REJOIN_POLL).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn try_command(&self, command: Command, by: Author, dry_run: bool) -> Result<Outcome> {
        let kills =
            !dry_run && matches!(command.inner(), Command::DeletePods { .. } | Command::DeleteCluster { .. });
        if let Command::Forget { hosts } = &command {
            // A host that died a moment ago still counts as ready, and would be refused.
            let deadline = Instant::now() + SILENCE_PATIENCE;
            for host in hosts {
                tokio::select! {
                    _ = timeout_at(deadline, self.until_unready(host)) => {}
                    () = self.relay.until_proved_alive(host) => break,
                }
            }
        }
        let clusters = clusters_to_observe(&self.feed.read().objects, &command);
        let pausing = clusters_to_pause(&self.feed.read().objects, &command);
        let is_rollout = command.pace().is_some();
        let volume_sizes = match command.inner() {
            Command::Apply { manifests, .. } => manifests
                .iter()
                .map(|manifest| (manifest.metadata.name.clone(), manifest.spec.volume_size))
                .collect(),
            Command::Scale { cluster, scale } => {
                scale.volume_size.map(|size| (cluster.clone(), size)).into_iter().collect()
            }
            Command::Each { action: Action::Scale(Resize { volume_size: Some(size), .. }), .. } => {
                clusters.iter().map(|cluster| (cluster.clone(), *size)).collect()
            }
            _ => BTreeMap::new(),
        };
        let deadline = Instant::now() + if dry_run && !is_rollout { QUESTION_PATIENCE } else { PATIENCE };
        let observed = self.observe_with_shards(clusters, deadline, |_| true).await;
        let answering: BTreeSet<String> = observed.keys().cloned().collect();
        let must_last = !dry_run && !matches!(command, Command::DeletePods { .. } | Command::Note { .. });
        let request = Request::User { by: by.name.clone(), dry_run, command };
        let (reply, version) = self.writer.submit_for(Some(by), request, observed).await?;
        let Reply::Outcome(mut outcome) = reply else { unreachable!("a command gets an outcome") };
        for preview in outcome.clusters.iter_mut().filter(|it| it.leaving.len() > it.joining.len()) {
            preview.warnings.extend(self.overload_warning(&preview.name));
        }
        if dry_run && !is_rollout {
            let previews = outcome.clusters.iter_mut().filter(|preview| answering.contains(&preview.name));
            join_all(previews.map(|preview| self.refine(preview, &volume_sizes, deadline))).await;
        }
        let policies = async |is_unsaved| {
            let told = answering.union(&pausing).filter(|_| !dry_run);
            join_all(told.map(|name| self.await_policy(name, is_unsaved))).await
        };
        let saving = async { if must_last { self.await_saving(outcome.serial).await.err() } else { None } };
        let (unsaved, mut unheard) = tokio::join!(saving, policies(false));
        if unsaved.is_some() {
            unheard = policies(true).await;
        }
        outcome.unsaved = unsaved;
        outcome.warnings.extend(unheard.into_iter().flatten());
        if kills {
            outcome.warnings.extend(self.await_kills(version).await);
        }
        Ok(outcome)
    }

    /// Observes these clusters, and leaves out any that doesn't answer in time.
    pub async fn observe_all(&self, clusters: BTreeSet<String>, deadline: Instant) -> Observations {
        self.observe_with_shards(clusters, deadline, |_| false).await
    }

    /// The list of shards is long, so it is fetched only where a forecast needs it, or leavers may be chosen.
    pub async fn observe_with_shards(
        &self,
        clusters: BTreeSet<String>,
        deadline: Instant,
        may_shrink: fn(&Observation) -> bool,
    ) -> Observations {
        let observe = async |name: String| {
            let observation = timeout_at(deadline, self.observer.observe(&name)).await.ok()??;
            let mut observation = Arc::unwrap_or_clone(observation);
            if (may_shrink(&observation) || ebb_plan::has_outsized_shards(&observation))
                && let Ok(Ok(AdminReply::Shards(shards))) =
                    timeout_at(deadline, self.observer.ask(&name, &AdminRequest::Shards)).await
            {
                observation.add_shards(&shards);
            }
            Some((name, observation))
        };
        join_all(clusters.into_iter().map(observe)).await.into_iter().flatten().collect()
    }

    /// Replaces the planner's estimates by what the coordinators' real placement would do, if they answer soon.
    async fn refine(
        &self,
        preview: &mut Preview,
        new_volume_sizes: &BTreeMap<String, Size>,
        deadline: Instant,
    ) {
        let moves_data = !(preview.leaving.is_empty() && preview.joining.is_empty());
        let Some(snapshot) = self.feed.read().objects.snapshot(&preview.name).filter(|_| moves_data) else {
            return;
        };
        let question = ebb_plan::placement_question(&snapshot, preview);
        if let Ok(Ok(AdminReply::Preview(placed))) =
            timeout_at(deadline, self.observer.ask(&preview.name, &question)).await
        {
            let volume_size =
                new_volume_sizes.get(&preview.name).unwrap_or(&snapshot.cluster.spec.volume_size);
            ebb_plan::refine_preview(preview, &snapshot, volume_size.0, &placed, self.feed.now());
        } else {
            preview
                .warnings
                .push("the coordinators did not answer in time, so the sizes are estimates".into());
        }
    }

    /// Sees to it that the coordinators hold what the request holds, and know of one that hosts may not
    /// keep, even if the operator hangs. Returns a warning if they may not know of a pause.
    async fn await_policy(&self, name: &str, is_unsaved: bool) -> Option<String> {
        let heard = async {
            let operators_turn = Instant::now() + OPERATOR_PATIENCE;
            loop {
                let seen = self.observer.observe(name).await?;
                let snapshot = self.feed.read().objects.snapshot(name)?;
                let note = || ebb_plan::request_note(&snapshot, &seen).filter(|_| is_unsaved);
                let Some(change) = ebb_plan::urgent_policy(&snapshot, &seen, self.feed.now()).or_else(note)
                else {
                    return Some(());
                };
                if Instant::now() >= operators_turn {
                    let _ =
                        self.observer.ask(name, &AdminRequest::Change { fence: seen.fence, change }).await;
                }
                sleep(POLICY_POLL).await;
            }
        };
        let has_heard = timeout(POLICY_PATIENCE, heard).await.is_ok_and(|heard| heard.is_some());
        let is_paused = self.feed.read().objects.clusters.get(name).is_some_and(|it| it.requests.paused);
        (is_paused && !has_heard).then(|| {
            format!("the coordinators of {name} have not confirmed the pause, so data may move until they hear of it")
        })
    }

    /// Waits for the agents whose pods the transaction deleted, and returns a warning for each that is silent.
    async fn await_kills(&self, version: u64) -> Vec<String> {
        let hosts: BTreeSet<String> = {
            let view = self.feed.read();
            let changes = view.since(version.saturating_sub(1)).into_iter().flatten();
            let removed = changes
                .filter(|logged| logged.version == version)
                .filter_map(|logged| logged.removed.as_ref());
            removed.filter_map(host_of).map(Into::into).collect()
        };
        let confirm = async |host: String| {
            tokio::select! {
                biased;
                () = self.relay.until_applied(&host, version) => None,
                _ = timeout(PATIENCE, self.until_unready(&host)) => {
                    Some(format!("the agent of {host} is not answering; it will kill its processes when it is back"))
                }
            }
        };
        join_all(hosts.into_iter().map(confirm)).await.into_iter().flatten().collect()
    }

    async fn until_unready(&self, host: &str) {
        self.feed
            .until(|view| view.objects.hosts.get(host).is_none_or(|host| !host.ready).then_some(()))
            .await;
    }

    pub async fn changes(&self, filter: &Filter, after: Cursor, wait: bool) -> Result<Delta> {
        if let Filter::Host(host) = filter
            && !self.relay.has_joined(host)
        {
            return Err(not_joined(host));
        }
        Ok(self.feed.next_delta(filter, after, if wait { LONG_POLL } else { Duration::ZERO }).await)
    }

    pub async fn status(&self, name: &str) -> Result<Status> {
        self.confirmed_status(Haste::Prompt, name).await
    }

    async fn confirmed_status(&self, haste: Haste, name: &str) -> Result<Status> {
        let observed = self.observer.observe_by(Evidence::Ping, haste, name).await;
        self.status_from(observed.as_deref(), Evidence::Ping, None, name).await
    }

    /// It asks the leader alone.
    pub async fn unconfirmed_status(&self, name: &str) -> Result<Status> {
        let observed = self.observer.observe(name).await;
        self.status_from(observed.as_deref(), Evidence::Heartbeats, None, name).await
    }

    /// For a person. It waits out a slow round of pings only if the leader shows that it is there.
    pub async fn prompt_status(&self, name: &str) -> Result<Status> {
        let deadline = Instant::now() + QUESTION_PATIENCE;
        let unanswered = async {
            sleep(QUICK_PING).await;
            if timeout_at(deadline, self.observer.observe(name)).await.is_ok_and(|seen| seen.is_some()) {
                return std::future::pending().await;
            }
            sleep_until(deadline).await;
            let (old, age) = self.observer.last_seen_if_overloaded(name).unzip();
            self.status_from(old.as_deref(), Evidence::Heartbeats, age, name).await
        };
        tokio::select! {
            biased;
            status = self.status(name) => status,
            status = unanswered => status,
        }
    }

    async fn status_from(
        &self,
        observed: Option<&Observation>,
        evidence: Evidence,
        age: Option<Duration>,
        name: &str,
    ) -> Result<Status> {
        let (mut snapshot, version) = {
            let objects = &self.feed.read().objects;
            (objects.snapshot_with(lookup::cluster(objects, name)?.clone()), objects.version)
        };
        if observed.is_none() || age.is_some() {
            self.observer.follow(name);
        }
        let leaderless = self.observer.leaderless(snapshot.cluster.id);
        let state = &mut snapshot.cluster.state;
        // A new store learns who the coordinators are from their leader, and without their logs they elect none.
        if state.coordinators.is_empty() && !state.presumed && observed.is_none() {
            state
                .coordinators
                .extend(self.observer.stranded_coordinators(snapshot.cluster.id).into_iter().flatten());
        }
        let last_seen = self.observer.last_seen(snapshot.cluster.id);
        let unseen = || snapshot.hosts.iter().filter(|(name, _)| !self.relay.has_joined(name));
        let awaited = unseen().find(|(_, host)| host.ready);
        let copied_before = snapshot.cluster.state.operation.as_ref().map_or(0, |it| it.bytes_moved_before);
        let hindsight = ebb_plan::Hindsight {
            awaited_host: awaited.map(|(name, _)| name.as_str()),
            last_seen: last_seen.as_deref(),
            last_copied: copied_before + self.stored_bytes_moved(&snapshot.cluster),
            operator_away: self.operator.away_for(),
            recovery_loses_nothing: self.observer.recovery_loses_nothing(snapshot.cluster.id),
            leaderless: &leaderless,
            is_unconfirmed: evidence == Evidence::Heartbeats,
            age,
            overlooks_retiring_hosts: false,
        };
        let mut status = ebb_plan::status_with(&snapshot, observed, hindsight, self.feed.now());
        self.store_bytes_moved(&snapshot.cluster, &mut status).await;
        status.warnings.extend(crate::upgrades::warnings(&self.feed.read().objects));
        crate::backups::add_to(
            &mut status,
            &snapshot.cluster,
            self.collector.operator_on(name),
            self.operator.away_for(),
        );
        status.warnings.extend(self.issuer.warning(self));
        self.add_ports_behind(&mut status);
        status.warnings.extend(self.collector.certificate_warning(name));
        let lacking = self.lack_of_keepers();
        if status.converged { &mut status.warnings } else { &mut status.waiting_on }.extend(lacking);
        let silent = snapshot.cluster.endpoint.filter(|it| self.collector.endpoint_is_up(*it) == Some(false));
        status.warnings.extend(silent.map(|address| {
            format!(
                "the endpoint at {address} is silent, so new clients may fail to connect; try `ebb up` there"
            )
        }));
        let closed = self.collector.endpoints(name).into_iter().filter(|(_, serves)| !serves);
        status.warnings.extend(closed.map(|(ip, _)| {
            format!("the endpoint on {ip} takes no clients: its host is in maintenance, or its port is taken")
        }));
        status.warnings.extend(self.overload_warning(name));
        Ok(Status { version, serving: self.serving(&snapshot, &status), ..status })
    }

    /// For the page's history, whether or not anyone is looking.
    pub async fn sample_drain(&self, name: &str) -> Option<()> {
        let observed = self.observer.observe(name).await?;
        let snapshot = self.feed.read().objects.snapshot(name)?;
        let status = ebb_plan::status_with(&snapshot, Some(&observed), Default::default(), self.feed.now());
        self.history.note_bytes_left(name, status.drain.bytes_left);
        Some(())
    }

    /// For `wait`, which asks again and again. It troubles the members only to confirm that all is well.
    pub async fn next_status(&self, name: &str, mut after: u64, patience: Duration) -> Result<Status> {
        let progress = self.feed.until(|view| {
            let concerns = |change: &Change| {
                matches!(change, Change::Cluster(..) | Change::Tombstone(..))
                    && change.cluster() == Some(name)
            };
            let found = view.since(after).is_none_or(|mut recent| {
                recent.any(|logged| concerns(logged.removed.as_ref().unwrap_or(&logged.change)))
            });
            after = view.objects.version;
            found.then_some(())
        });
        let shards = self.feed.read().objects.clusters.get(name).map_or(0, |it| it.state.shards as u32);
        let _ = timeout(patience.max(WAIT_PER_SHARD * shards).min(LONG_POLL), progress).await;
        let status = self.unconfirmed_status(name).await?;
        if status.converged { self.confirmed_status(Haste::Patient, name).await } else { Ok(status) }
    }

    /// A silent agent's last word stands only for members that their coordinators hear from.
    pub async fn pods(&self) -> Vec<PodRow> {
        let (mut rows, silent): (Vec<_>, BTreeSet<_>) = {
            let objects = &self.feed.read().objects;
            let silent = objects.pods.iter().filter(|(_, pod)| !objects.is_attended(pod));
            (
                in_member_order(&objects.pods).map(PodRow::from).collect(),
                silent.map(|(name, _)| name.clone()).collect(),
            )
        };
        let clusters =
            rows.iter().filter(|row| silent.contains(&row.name)).filter_map(|row| row.cluster.clone());
        let observed = self.observe_all(clusters.collect(), Instant::now() + QUESTION_PATIENCE).await;
        let mut heard = BTreeSet::new();
        for (cluster, seen) in &observed {
            heard.extend(seen.members.iter().filter(|it| it.up).map(|it| member_name(cluster, it.spec.id)));
        }
        for row in rows.iter_mut().filter(|row| silent.contains(&row.name) && !heard.contains(&row.name)) {
            row.pid = None;
        }
        rows
    }

    /// It asks only the clusters that have members in maintenance.
    pub async fn hosts(&self) -> Vec<ebb_api::HostRow> {
        let clusters = ebb_plan::clusters_in_maintenance(&self.feed.read().objects, self.feed.now());
        let ping = async |name: String| {
            let seen = self.observer.observe_by(Evidence::Ping, Haste::Prompt, &name).await?;
            Some((name, Arc::unwrap_or_clone(seen)))
        };
        let pinged = join_all(clusters.into_iter().map(ping)).await.into_iter().flatten().collect();
        let objects = &self.feed.read().objects;
        ebb_plan::HostNeeds::new(objects, &pinged, self.feed.now()).rows(|host| self.relay.has_joined(host))
    }

    pub async fn fleet(&self) -> Vec<Status> {
        let names: Vec<_> = self.feed.read().objects.clusters.keys().cloned().collect();
        join_all(names.iter().map(|name| self.prompt_status(name))).await.into_iter().flatten().collect()
    }

    /// Begins to compare every shard's replicas, and returns the time by which `status` will name that round.
    pub async fn compare(&self, name: &str) -> Result<i64> {
        self.await_choices(name).await?;
        let round = jiff::Timestamp::now().as_millisecond();
        match self.observer.ask(name, &AdminRequest::Compare(round)).await? {
            AdminReply::Done => Ok(round),
            _ => Err(unexpected_reply()),
        }
    }

    /// It gives a conflict if they take long, so that the caller can say why it waits.
    async fn await_choices(&self, name: &str) -> Result<()> {
        let deadline = Instant::now() + CHOICE_PATIENCE;
        loop {
            let requests = lookup::cluster(&self.feed.read().objects, name)?.requests.clone();
            if requests.choices.is_empty() {
                return Ok(());
            }
            let AdminReply::Observation(seen) = self.observer.ask(name, &AdminRequest::Observe).await? else {
                return Err(unexpected_reply());
            };
            let awaited = ebb_plan::awaited_choices(&requests, &seen);
            if awaited.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let members = Vec::from_iter(awaited.into_iter().map(|member| member_name(name, member)));
                return Err(Error::conflict(format!(
                    "the comparison waits until the choice against {} has taken effect; see `ebb status {name}`",
                    ebb_api::words::list(&members)
                )));
            }
            sleep(CHOICE_POLL).await;
        }
    }

    pub async fn shards(&self, name: &str) -> Result<Vec<ShardRow>> {
        let AdminReply::Shards(shards) = self.observer.ask(name, &AdminRequest::Shards).await? else {
            return Err(unexpected_reply());
        };
        let objects = &self.feed.read().objects;
        let first = lookup::cluster(objects, name)?.layout.shards as usize;
        let sharding = Sharding::even(first).with_count(shards.len());
        let row = |ShardView { record, .. }: &ShardView| {
            let epoch = record.active.as_ref().map(|active| &active.epoch);
            let replicas = epoch.iter().flat_map(|epoch| &epoch.replicas).map(|replica| {
                let member = member_name(name, replica.member);
                let zone = objects.volumes.get(&member).map(|volume| volume.zone.clone()).unwrap_or_default();
                ReplicaRow { member, zone, full: replica.full }
            });
            ShardRow {
                id: record.id.0.into(),
                slots: sharding.slots(record.id).into_inner().into(),
                epoch: epoch.map_or(0, |epoch| epoch.number),
                primary: epoch.map(|epoch| member_name(name, epoch.primary)),
                replicas: replicas.collect(),
            }
        };
        let in_slot_order = sharding.shards_from(0).filter_map(|(shard, _)| shards.get(usize::from(shard.0)));
        Ok(in_slot_order.map(row).collect())
    }

    /// Oldest first.
    pub fn past_changes(&self, cluster: Option<&str>) -> Result<Vec<ebb_api::ChangeRow>> {
        let objects = &self.feed.read().objects;
        let named = cluster.map(|name| lookup::cluster(objects, name)).transpose()?;
        let clusters = objects.clusters.values().filter(|it| named.is_none_or(|named| named.id == it.id));
        let mut rows = Vec::from_iter(clusters.flat_map(|it| ebb_plan::history_rows(objects, it)));
        rows.sort_by_key(|row| row.started_at);
        Ok(rows)
    }

    pub fn events(&self, cluster: Option<&str>, after: u64) -> Result<Vec<Event>> {
        let view = self.feed.read();
        let concerns = |event: &&Event| cluster.is_none() || event.cluster.as_deref() == cluster;
        // A destroyed cluster's events outlive it.
        if let Some(name) = cluster.filter(|_| !view.events.iter().any(|event| concerns(&event))) {
            lookup::cluster(&view.objects, name)?;
        }
        Ok(view.events.iter().filter(concerns).filter(|event| event.sequence > after).cloned().collect())
    }

    /// A member's log is on its volume's host, also while it has no pod.
    pub async fn log(&self, pod: &str, from: LogPosition) -> Result<LogChunk> {
        let host = {
            let objects = &self.feed.read().objects;
            match objects.volumes.get(pod) {
                Some(volume) => volume.host.clone(),
                None => lookup::pod(objects, pod)?.host.clone(),
            }
        };
        self.relay.ask_log(&host, pod, from).await
    }
}

/// The command's clusters that have coordinators to tell.
fn clusters_to_pause(objects: &Objects, command: &Command) -> BTreeSet<String> {
    let names = match command.inner() {
        Command::Pause { cluster, paused: true } => vec![cluster.clone()],
        Command::Each { clusters, action: Action::Pause } => select(objects, clusters).unwrap_or_default(),
        _ => Vec::new(),
    };
    let runs = |name: &String| lookup::running_cluster(objects, name).is_ok_and(|it| it.state.initialised);
    names.into_iter().filter(runs).collect()
}
