//! What people ask for: specs, hosts, pods and whole clusters.

use std::collections::BTreeSet;

use ebb_api::{
    Action, Cluster, Command, Effect, Error, Host, HostRequests, OPERATOR_POD, Objects, Outcome,
    PodSelection, Preview, Result, Selection, Subject, UpgradeCommand, Volume,
};

use ebb_protocol::admin::Hindrance;
use ebb_protocol::{ForgetId, capacity::Claims, format::Feature, guard::Guard};

use super::Transaction;
use super::observations::Observations;
use super::specs::Asker;
use crate::lookup;

/// The clusters whose fresh observations the planner would like for this command.
pub fn clusters_to_observe(objects: &Objects, command: &Command) -> BTreeSet<String> {
    match command.inner() {
        Command::Each { clusters, action: Action::Scale(resize) } => {
            let tenants = clusters_near(objects, resize.retired_hosts());
            super::select(objects, clusters).into_iter().flatten().chain(tenants).collect()
        }
        Command::Each { clusters, action: Action::Rebalance | Action::Cancel } => {
            super::select(objects, clusters).into_iter().flatten().collect()
        }
        Command::Each { clusters, action: Action::Undo { change } } => {
            let given = if let Selection::Named(given) = clusters {
                given.clone()
            } else {
                super::select(objects, clusters).unwrap_or_default()
            };
            let undone = || given.iter().flat_map(|name| objects.changes_to_undo(name, *change));
            let hosts = Vec::from_iter(undone().filter_map(|(_, it)| it).flat_map(|it| it.retired.clone()));
            undone().map(|(name, _)| name.into()).chain(clusters_on(objects, &hosts)).collect()
        }
        Command::Maintenance { hosts, duration, .. } if !duration.is_zero() => clusters_on(objects, hosts),
        Command::Apply { manifests, .. } => {
            manifests.iter().map(|manifest| manifest.metadata.name.clone()).collect()
        }
        Command::Relabel { manifest, .. } => [manifest.metadata.name.clone()].into(),
        Command::Scale { cluster, .. } | Command::Replace { cluster, .. } | Command::Cancel { cluster } => {
            [cluster.clone()].into()
        }
        Command::Retire { hosts, .. } | Command::Forget { hosts } | Command::Label { hosts, .. } => {
            clusters_near(objects, hosts)
        }
        Command::Upgrade(UpgradeCommand::Finalize) => objects.clusters.keys().cloned().collect(),
        _ => BTreeSet::new(),
    }
}

pub(super) fn clusters_on(objects: &Objects, hosts: &[String]) -> BTreeSet<String> {
    let volumes = objects.volumes.values().filter(|volume| hosts.contains(&volume.host));
    volumes.map(|volume| volume.cluster.clone()).collect()
}

/// Those with members on these hosts, and those that may need them for members that are still to be created.
fn clusters_near(objects: &Objects, hosts: &[String]) -> BTreeSet<String> {
    let zones = || hosts.iter().filter_map(|name| objects.hosts.get(name)).map(|host| &host.zone);
    let needs_them = |cluster: &&Cluster| {
        !cluster.requests.deleted
            && zones().any(|zone| cluster.layout.zones.contains_key(zone))
            && Guard::EmptyHostsAreJudged.holds()
    };
    let needing = objects.clusters.values().filter(needs_them).map(|cluster| cluster.name().to_owned());
    needing.chain(clusters_on(objects, hosts)).collect()
}

pub(super) fn judged(clusters: Vec<Preview>) -> Outcome {
    Outcome { clusters, ..Default::default() }
}

pub(super) fn stays_stopped(cluster: &str) -> String {
    format!("{cluster} is stopped; its volumes stay until it is applied again")
}

pub(super) fn said(message: String) -> Outcome {
    Outcome { messages: vec![message], ..Default::default() }
}

impl Transaction<'_> {
    pub(super) fn command(
        &mut self,
        command: Command,
        by: &str,
        dry_run: bool,
        observed: &Observations,
    ) -> Result<Outcome> {
        if !dry_run
            && !matches!(
                command,
                Command::DeletePods { .. }
                    | Command::Note { .. }
                    | Command::KeepVolumes { .. }
                    | Command::DisownBackups { .. }
                    | Command::RaiseLineage { .. }
            )
        {
            self.check_ready_for_requests()?;
        }
        let need = command.need(self.objects());
        self.check_token(by, &need)?;
        self.audit(by, &need, ebb_api::AuditOutcome::Ok);
        let outcome = self.obey(command, dry_run, Asker::new(by, observed))?;
        if !dry_run {
            // The clock may jump before the next tick.
            self.end_overlaps();
            self.end_tokens();
        }
        Ok(Outcome { dry_run, ..outcome })
    }

    fn obey(&mut self, command: Command, dry_run: bool, asker: Asker) -> Result<Outcome> {
        let by = asker.by;
        Ok(match command {
            Command::Forced(command) => self.obey(*command, dry_run, Asker { is_forced: true, ..asker })?,
            Command::With { command, terms } => {
                if !terms.limits.is_empty() {
                    terms.limits.validate()?;
                    self.check_has_feature(Feature::Planning, "`--hold`, `--window` or `--max-p99`")?;
                }
                self.obey(*command, dry_run, Asker { terms: &terms, ..asker })?
            }
            Command::Rollout { command, pace } => self.admit_rollout(*command, pace, asker)?,
            Command::Upgrade(command) => self.obey_upgrade(command, dry_run, asker)?,
            Command::User { cluster, user, change } => {
                self.change_user((&cluster, &user), change, dry_run, by)?
            }
            Command::Token(command) => self.obey_token(command, dry_run, by)?,
            Command::Each { clusters, action } => self.for_each(&clusters, &action, asker)?,
            Command::Apply { manifests, if_generation } => {
                let asker = asker.of_clusters(manifests.len());
                let applied =
                    manifests.into_iter().map(|manifest| self.apply(manifest, if_generation, asker));
                judged(applied.collect::<Result<_>>()?)
            }
            Command::Relabel { manifest, if_generation } => {
                judged(vec![self.relabel(*manifest, if_generation, asker)?])
            }
            Command::Scale { cluster, scale } => {
                self.check_generation(&cluster, scale.if_generation)?;
                judged(vec![self.scale(&cluster, &scale.into(), asker)?])
            }
            Command::Replace { cluster, members } => judged(vec![self.replace(&cluster, &members, asker)?]),
            Command::BackUp { cluster, to, take_over } => self.back_up(&cluster, to, take_over, by)?,
            Command::DisownBackups { cluster } => self.disown_backups(&cluster)?,
            Command::Restore { manifest, restore, users } => {
                self.restore(*manifest, restore, users, asker)?
            }
            Command::Cancel { cluster } => self.cancel_everything(&cluster, asker)?,
            Command::Pause { cluster, paused } => self.pause(&cluster, paused, by)?,
            Command::Retire { hosts, undo } => {
                if undo || asker.terms.is_drain {
                    self.edit_hosts(&hosts, |host| host.cordoned = false)?;
                }
                self.retire(&hosts, undo, dry_run, asker)?
            }
            Command::Maintenance { hosts, duration, run } => self.maintain(&hosts, duration, run, asker)?,
            Command::Forget { hosts } => self.forget(&hosts, dry_run, asker)?,
            Command::Label { hosts, labels } => self.label(&hosts, &labels, asker)?,
            Command::Cordon { host } => {
                self.notice(None, "Cordoned", format!("host {host}, by {by}"));
                self.edit_hosts(&[host], |host| host.cordoned = true).map(|()| Outcome::default())?
            }
            Command::SpreadClients { clusters } => self.spread_clients(&clusters, dry_run)?,
            Command::DeletePods { pods, new_addresses } => self.delete_pods(pods, new_addresses, by)?,
            Command::Note { cluster, reason, message } => {
                self.warn(Some(&cluster), &reason, format!("{message}, by {by}"));
                Outcome::default()
            }
            Command::KeepVolumes { cluster, members, unknown, .. } => {
                self.keep_volumes(&cluster, &members, unknown)?
            }
            Command::RaiseLineage { cluster, lineage } => self.raise_lineage(&cluster, lineage)?,
            Command::Recall { cluster, members } => self.recall(&cluster, &members, by)?,
            Command::DeleteCluster { cluster, destroy_data } => {
                self.delete_cluster(&cluster, destroy_data, by)?
            }
        })
    }

    pub(super) fn set_paused(&mut self, name: &str, paused: bool, by: &str) -> Result<String> {
        let mut cluster = lookup::cluster(self.objects(), name)?.clone();
        let (reason, state) = if paused { ("Paused", "paused") } else { ("Resumed", "running") };
        if std::mem::replace(&mut cluster.requests.paused, paused) == paused {
            if !paused {
                cluster.state.accept_latency();
            }
            self.reaffirm(&mut cluster);
            if self.objects().clusters[name] != cluster {
                self.put_cluster(cluster);
            }
            return Ok(format!("{name} is already {state}"));
        }
        self.notice(Some(name), reason, format!("by {by}"));
        self.put_cluster(cluster);
        Ok(format!("{name} is {state}"))
    }

    pub(super) fn edit_hosts(&mut self, names: &[String], edit: impl Fn(&mut Host)) -> Result<()> {
        if names.is_empty() {
            return Err(Error::invalid("name at least one host; `ebb get hosts` lists them"));
        }
        for name in names {
            let mut host = lookup::host(self.objects(), name)?.clone();
            edit(&mut host);
            // Even if nothing changes, to outrank an unsaved request that an earlier store took.
            self.renumber(Subject::Host(name.clone(), HostRequests::of(&host)));
            self.put_host(host);
        }
        self.void_plans();
        Ok(())
    }

    /// Moves every cluster's version, so that no plan made with the old hosts is stored.
    pub(super) fn void_plans(&mut self) {
        let clusters: Vec<Cluster> = self.objects().clusters.values().cloned().collect();
        clusters.into_iter().for_each(|cluster| self.put_cluster(cluster));
    }

    /// Has the planner judge each running cluster that uses, or may need, hosts that are now to be vacated, or no longer.
    fn replan(&mut self, hosts: &[String], what: &str, asker: Asker) -> Result<Outcome> {
        let vacating = hosts.iter().any(|name| self.objects().hosts[name].is_leaving());
        let retiring = vacating && hosts.iter().all(|name| !self.objects().hosts[name].forgotten);
        let mut outcome = Outcome::default();
        let moving = clusters_on(self.objects(), hosts);
        for name in clusters_near(self.objects(), hosts) {
            let Ok(cluster) = lookup::running_cluster(self.objects(), &name).cloned() else {
                outcome.warnings.push(stays_stopped(&name));
                continue;
            };
            let (snapshot, observed) = self.view(cluster, asker);
            let needs_room = retiring && moving.contains(&name);
            let judged = match ebb_plan::check_hosts(&snapshot, observed, needs_room, self.now.wall) {
                // Lifting a retirement only adds choices, so it is never refused.
                Err(_) if !vacating => Default::default(),
                judged => judged?,
            };
            if !moving.contains(&name) {
                continue;
            }
            outcome.clusters.push(self.begin_move(snapshot.cluster, judged, what, asker));
        }
        for name in hosts.iter().filter(|_| retiring && Guard::EmptyHostsAreJudged.holds()) {
            let host = &self.objects().hosts[name];
            // An empty host with a failed disk is no loss to its zone.
            if host.fault().is_none() || self.volumes_on(name).next().is_some() {
                self.check_zone_keeps_a_host(&host.zone, name)?;
            }
        }
        Ok(outcome)
    }

    /// Begins the operation in which a cluster follows a change of its hosts.
    pub(super) fn begin_move(
        &mut self,
        mut cluster: Cluster,
        (preview, claims): (Preview, Claims),
        what: &str,
        asker: Asker,
    ) -> Preview {
        let (name, origin) = (cluster.name().to_owned(), cluster.revision());
        let mut preview = Preview { name, generation: origin.generation, effect: Effect::Changed, ..preview };
        cluster.requests.claims = claims;
        self.begin_operation(&mut cluster, origin, Effect::Changed, what.into(), asker);
        self.record_departures(
            &mut cluster,
            super::specs::intent_of(what, false, asker),
            &mut preview,
            asker,
        );
        self.put_cluster(cluster);
        preview
    }

    /// For every cluster at once.
    pub(super) fn set_retiring(&mut self, hosts: &[String], retiring: bool) -> Result<()> {
        self.edit_hosts(hosts, |host| host.retiring = retiring)?;
        self.note_retired(hosts);
        if !retiring {
            self.note_hosts_back(hosts);
        }
        let waits = |cluster: &&Cluster| hosts.iter().any(|host| cluster.requests.stays_on.contains(host));
        for mut cluster in Vec::from_iter(self.objects().clusters.values().filter(waits).cloned()) {
            cluster.requests.stays_on.retain(|host| !hosts.contains(host));
            self.put_cluster(cluster);
        }
        Ok(())
    }

    pub(super) fn retire(
        &mut self,
        hosts: &[String],
        undo: bool,
        dry_run: bool,
        asker: Asker,
    ) -> Result<Outcome> {
        // Keeping a host that nobody was to leave is no change of its clusters, and mustn't stand in the way of an undo.
        let objects = self.objects();
        let was_to_be_left = |name: &&String| {
            objects.hosts.get(*name).is_some_and(|it| it.retiring)
                || objects.clusters.values().any(|it| it.requests.stays_on.contains(*name))
        };
        let concerned = Vec::from_iter(hosts.iter().filter(|it| !undo || was_to_be_left(it)).cloned());
        self.set_retiring(hosts, !undo)?;
        let names = hosts.join(", ");
        let (reason, message) = match (undo, dry_run) {
            (false, false) => ("Retiring", format!("retiring {names}")),
            (false, true) => ("Retiring", format!("would retire {names}")),
            (true, false) => ("RetirementLifted", format!("no longer retiring {names}")),
            (true, true) => ("RetirementLifted", format!("would stop retiring {names}")),
        };
        self.notice(None, reason, format!("{message}, by {}", asker.by));
        let outcome =
            self.replan(&concerned, &format!("{} {names}", if undo { "keep" } else { "retire" }), asker)?;
        Ok(Outcome { messages: vec![message], ..outcome })
    }

    fn forget(&mut self, hosts: &[String], dry_run: bool, asker: Asker) -> Result<Outcome> {
        if let Some(name) =
            hosts.iter().find(|name| self.objects().hosts.get(*name).is_some_and(|it| it.ready))
        {
            return Err(Error::refused(format!(
                "the agent of {name} has reported in the last {:?}, so the host is not gone; `ebb retire {name}` \
                 moves the members off a live one",
                self.core.settings.host_timeout
            )));
        }
        let name = hosts.join(", ");
        // By the clock, since a store that has gone back would count to the same number again.
        let now = self.now.wall.as_millisecond().unsigned_abs();
        self.edit_hosts(hosts, |host| {
            let id = now.max(host.forget_id.unwrap_or_default().0 + 1);
            (host.forgotten, host.forget_id) = (true, Some(ForgetId(id)));
        })?;
        hosts.iter().for_each(|host| self.end_identity(host));
        self.restore_listed_volumes(Some(&name));
        let mut outcome = self.replan(hosts, &format!("forget {name}"), asker)?;
        for host in hosts {
            outcome.warnings.extend(self.keep_needed_volumes(host, asker)?);
        }
        self.drop_emptied_hosts();
        self.warn(None, "HostForgotten", format!("host {name}, by {}", asker.by));
        let verb = if dry_run { "would forget" } else { "forgot" };
        Ok(Outcome { messages: vec![format!("{verb} {name}")], ..outcome })
    }

    /// A shard that still names a member of a forgotten host goes on without its word, so that member may be the only
    /// one with the latest writes.
    fn keep_needed_volumes(&mut self, host: &str, asker: Asker) -> Result<Vec<String>> {
        let mut warnings = Vec::new();
        for cluster in clusters_on(self.objects(), &[host.to_owned()]) {
            let members = match asker.observed.get(&cluster) {
                Some(seen) => {
                    let needed = seen.members.iter().filter(|it| it.spec.host == host && it.replicas > 0);
                    BTreeSet::from_iter(needed.map(|it| it.spec.id))
                }
                None => {
                    self.volumes_on(host).filter(|it| it.cluster == cluster).map(|it| it.member).collect()
                }
            };
            if !members.is_empty() && lookup::cluster(self.objects(), &cluster).is_ok() {
                self.keep_volumes(&cluster, &members, false)?;
                let unproved =
                    asker.observed.get(&cluster).filter(|seen| !seen.is_registering()).map(|seen| {
                        let waiting = seen.blocked.iter().filter(|it| it.kind == Hindrance::Impasse);
                        let for_these = waiting.filter(|it| !it.members.is_disjoint(&members));
                        BTreeSet::from_iter(for_these.flat_map(|it| &it.shards))
                    });
                let unproved = match unproved {
                    None => format!("no shard of {cluster} is proved current without {host}. They go on"),
                    Some(shards) if shards.is_empty() => {
                        format!(
                            "no shard of {cluster} waits for {host} now. After a reboot, any that would go on"
                        )
                    }
                    Some(shards) => format!(
                        "these shards of {cluster} are not proved current without {host}: {}. They go on",
                        ebb_api::words::list(shards.into_iter().map(ToString::to_string))
                    ),
                };
                warnings.push(format!(
                    "{unproved} from their other replicas, which loses the latest writes only if those disks were put \
                     back from snapshots; if the host returns, its volumes are set aside, not deleted"
                ));
            }
        }
        Ok(warnings)
    }

    fn delete_pods(&mut self, selection: PodSelection, new_addresses: bool, by: &str) -> Result<Outcome> {
        if selection == PodSelection::Named(vec![OPERATOR_POD.into()]) {
            self.note_operator_failure();
        }
        let objects = self.objects();
        let names: BTreeSet<String> = match selection {
            PodSelection::All => objects.pods.keys().cloned().collect(),
            PodSelection::Named(names) => {
                names.iter().try_for_each(|name| lookup::pod(objects, name).map(drop))?;
                names.into_iter().collect()
            }
        };
        let clusters: BTreeSet<_> =
            names.iter().map(|name| objects.pods[name].cluster().map(str::to_owned)).collect();
        for name in &names {
            match name.as_str() {
                OPERATOR_POD => self.remove_operator(),
                member => self.remove_pod(member),
            }
            if let Some(volume) = self.objects().volumes.get(name).filter(|_| new_addresses) {
                self.put_volume(Volume { new_address: true, ..volume.clone() });
            }
        }
        let message = match names.first() {
            Some(only) if names.len() == 1 => format!("deleted pod {only}"),
            _ => format!("deleted {} pods", names.len()),
        };
        for cluster in clusters {
            self.warn(cluster.as_deref(), "PodsDeleted", format!("{message}, by {by}"));
        }
        Ok(said(message))
    }

    fn delete_cluster(&mut self, name: &str, destroy_data: Option<String>, by: &str) -> Result<Outcome> {
        let mut cluster = lookup::cluster(self.objects(), name)?.clone();
        if cluster.spec.deletion_protection {
            return Err(Error::refused(format!(
                "{name} has deletionProtection; to delete it, first apply its spec with `deletionProtection: false`"
            )));
        }
        let message = if let Some(repeated) = destroy_data {
            format!("destroyed {name} and its {} volumes", self.destroy_cluster(&cluster, &repeated)?)
        } else {
            self.remove_pods_of(name);
            cluster.requests.deleted = true;
            self.reaffirm(&mut cluster);
            self.put_cluster(cluster);
            let kept = self.objects().volumes_of(name).count();
            format!(
                "stopped {name} and kept its {kept} volumes; applying its spec again brings the data back"
            )
        };
        self.note_deleted(name);
        self.warn(Some(name), "ClusterDeleted", format!("{message} (by {by})"));
        Ok(said(message))
    }
}
