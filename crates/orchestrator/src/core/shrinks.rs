//! A change of size for several clusters, with the hosts that it frees and retires.
//!
//! It becomes one step for each cluster, whether those are taken at once or by a rollout. The hosts that it is said to
//! free are read from a rehearsal of those very steps.

use std::collections::BTreeSet;

use ebb_api::{
    Effect, Need, Outcome, Preview, Resize, Result, Retirement, Right, Selection, StepChange, Volume,
};

use super::{Transaction, select, specs::Asker};
use crate::lookup;

type Steps = Vec<(String, StepChange)>;

impl Transaction<'_> {
    pub(super) fn scale_together(
        &mut self,
        clusters: &Selection,
        resize: &Resize,
        asker: Asker,
    ) -> Result<Outcome> {
        // A request to retire hosts loosens no limits, whether or not it finds a host.
        let intent = asker.intent.or(resize.retire.is_some().then_some(ebb_plan::Intent::Other));
        let asker = Asker { intent, ..asker };
        let (steps, mut outcome) = self.plan_scale(clusters, resize, u32::MAX, asker)?;
        outcome.clusters = self.roll_through(&steps, u32::MAX, asker.of_clusters(steps.len()))?;
        Ok(Outcome { freed_hosts: self.freed_hosts(&outcome.clusters), ..outcome })
    }

    /// Chooses the hosts to free, and marks those that are to retire. Returns the steps, and what to tell the person.
    pub(super) fn plan_scale(
        &mut self,
        clusters: &Selection,
        resize: &Resize,
        at_once: u32,
        asker: Asker,
    ) -> Result<(Steps, Outcome)> {
        let names = select(self.objects(), clusters)?;
        let mut resize = Resize { hosts_to_free: resize.retired_hosts().to_vec(), ..resize.clone() };
        let is_auto = resize.retire == Some(Retirement::Auto);
        if resize.size().is_some() && (names.len() > 1 || is_auto) {
            resize.hosts_to_free = self.most_hosts_freed(&names, &resize, at_once, asker)?;
        }
        let mut outcome = Outcome::default();
        if is_auto {
            resize.retire =
                Some(resize.hosts_to_free.clone()).filter(|it| !it.is_empty()).map(Retirement::Hosts);
            outcome
                .warnings
                .extend(resize.retire.is_none().then(|| "this empties no host, so none is retired".into()));
        }
        let hosts = resize.retired_hosts();
        if !hosts.is_empty() {
            self.rehearse_scale(&names, &resize, at_once, asker)?;
            self.note_retired(hosts);
            self.notice(None, "Retiring", format!("retiring {}, by {}", hosts.join(", "), asker.by));
            outcome.messages.push(format!("This retires {}", hosts.join(", ")));
            let stopped = self
                .objects()
                .clusters
                .values()
                .filter(|it| it.requests.deleted && self.uses(it.name(), hosts));
            outcome.warnings.extend(stopped.map(|it| super::commands::stays_stopped(it.name())));
        }
        Ok((self.scale_steps(&names, &resize)?, outcome))
    }

    /// One cluster's step.
    pub(super) fn scale_and_leave(&mut self, name: &str, resize: &Resize, asker: Asker) -> Result<Preview> {
        let hosts = resize.retired_hosts();
        self.set_stays_on(name, hosts, false)?;
        let intent = asker.intent.or((!hosts.is_empty()).then_some(ebb_plan::Intent::Other));
        let preview = self.scale(name, resize, Asker { intent, ..asker })?;
        if preview.effect == Effect::Unchanged && self.uses(name, hosts) {
            return self.carry_out(name, &StepChange::Vacate(hosts.to_vec()), asker);
        }
        if self.uses(name, hosts) {
            // A change of size is let off the room that the cluster lacks anyway, which a retirement must not be.
            let (snapshot, observed) = self.view(self.objects().clusters[name].clone(), asker);
            ebb_plan::check_room(&snapshot, observed, self.now.wall)?;
        }
        Ok(preview)
    }

    /// The hosts of these leavers on which nothing stays, and to which nothing is to come.
    pub(super) fn freed_hosts(&self, previews: &[Preview]) -> Vec<String> {
        let (objects, leavers) = (self.objects(), || previews.iter().flat_map(|preview| &preview.leaving));
        let members = BTreeSet::from_iter(leavers().map(|leaver| &leaver.member));
        let stays = |volume: &&Volume| {
            let removal = objects.newest_record(volume.cluster_id, volume.member);
            !members.contains(&volume.metadata.name) && removal.is_none_or(|it| !it.stage.is_open())
        };
        let claimed = objects.clusters.values().flat_map(|it| it.requests.claims.values()).map(|it| &it.host);
        let used =
            BTreeSet::from_iter(objects.volumes.values().filter(stays).map(|it| &it.host).chain(claimed));
        let is_freed =
            |host: &&String| !used.contains(host) && objects.hosts.get(*host).is_some_and(|it| !it.forgotten);
        BTreeSet::from_iter(leavers().map(|leaver| &leaver.host).filter(is_freed))
            .into_iter()
            .cloned()
            .collect()
    }

    /// As many of the planner's choices as leave room for the data, unless the clusters' own choices free as many.
    fn most_hosts_freed(
        &mut self,
        names: &[String],
        resize: &Resize,
        at_once: u32,
        asker: Asker,
    ) -> Result<Vec<String>> {
        let mut best = self.rehearse_scale(names, resize, at_once, asker)?;
        let wished = self.rehearse(|rehearsal| {
            rehearsal.mark_retiring(resize.retired_hosts())?;
            let view = |name: &String| {
                let (snapshot, observed) = rehearsal.view(rehearsal.objects().clusters[name].clone(), asker);
                (ebb_api::Snapshot { hosts_to_free: resize.hosts_to_free.clone(), ..snapshot }, observed)
            };
            let clusters = Vec::from_iter(names.iter().map(view));
            Result::Ok(ebb_plan::hosts_to_free(rehearsal.objects(), &clusters, resize, rehearsal.now.wall))
        })?;
        let (mut fitting, mut too_many, mut count) = (0, wished.len() + 1, wished.len());
        while count > fitting {
            let hosts_to_free = [&resize.hosts_to_free, &wished[..count]].concat();
            match self.rehearse_scale(names, &Resize { hosts_to_free, ..resize.clone() }, at_once, asker) {
                Ok(freed) => (fitting, best) = (count, if freed.len() > best.len() { freed } else { best }),
                Err(_) => too_many = count,
            }
            count = fitting.midpoint(too_many);
        }
        Ok(BTreeSet::from_iter(best.into_iter().chain(resize.hosts_to_free.clone())).into_iter().collect())
    }

    /// Returns the hosts that it would free.
    fn rehearse_scale(
        &mut self,
        names: &[String],
        resize: &Resize,
        at_once: u32,
        asker: Asker,
    ) -> Result<Vec<String>> {
        self.rehearse(|rehearsal| {
            let steps = rehearsal.scale_steps(names, resize)?;
            let previews = rehearsal.roll_through(&steps, at_once, asker)?;
            for host in resize.retired_hosts() {
                rehearsal.check_zone_keeps_a_host(&rehearsal.objects().hosts[host].zone, host)?;
            }
            Ok(rehearsal.freed_hosts(&previews))
        })
    }

    /// Hosts retire at once, so that they get no new members, but each cluster stays on them until its step. Clusters
    /// that weren't named keep their size.
    fn scale_steps(&mut self, names: &[String], resize: &Resize) -> Result<Steps> {
        let hosts = resize.retired_hosts();
        let newly_retired = self.mark_retiring(hosts)?;
        let mut steps =
            Vec::from_iter(names.iter().map(|name| (name.clone(), StepChange::Scale(resize.clone()))));
        let tenants =
            self.objects().clusters.values().filter(|it| !it.requests.deleted && self.uses(it.name(), hosts));
        for name in Vec::from_iter(tenants.map(|cluster| cluster.name().to_owned())) {
            self.set_stays_on(&name, &newly_retired, true)?;
            steps.extend((!names.contains(&name)).then(|| (name, StepChange::Vacate(hosts.to_vec()))));
        }
        Ok(steps)
    }

    /// Returns those that no earlier request has retired.
    pub(super) fn mark_retiring(&mut self, hosts: &[String]) -> Result<Vec<String>> {
        let is_new = |host: &&String| self.objects().hosts.get(*host).is_some_and(|it| !it.retiring);
        let newly_retired = Vec::from_iter(hosts.iter().filter(is_new).cloned());
        if !hosts.is_empty() {
            self.edit_hosts(hosts, |host| host.retiring = true)?;
        }
        Ok(newly_retired)
    }

    /// A hold promises that a cancel keeps the leavers, so the cluster stays on their hosts. One that no other cluster is
    /// leaving is no longer retired, if the asker may decide that.
    pub(super) fn keep_hosts_of_held_leavers(&mut self, name: &str, asker: Asker) -> Result<()> {
        let cluster = lookup::running_cluster(self.objects(), name)?;
        let Some(origin) = cluster.requests.origin.as_ref().filter(|_| super::holds::may_hold(cluster))
        else {
            return Ok(());
        };
        // The members that were made for a new `hostSelector` are the ones that the cancel takes back.
        let has_lost_its_label = |host: &String| {
            self.objects()
                .hosts
                .get(host)
                .is_some_and(|it| !cluster.spec.selects(it) && !origin.spec.selects(it))
        };
        let unlabelled =
            self.objects().volumes_of(name).map(|(_, it)| it.host.clone()).filter(has_lost_its_label);
        self.set_stays_on(name, &Vec::from_iter(unlabelled), true)?;
        let is_retiring =
            |host: &String| self.objects().hosts.get(host).is_some_and(|it| it.retiring && !it.forgotten);
        let hosts =
            self.objects().volumes_of(name).map(|(_, volume)| volume.host.clone()).filter(is_retiring);
        let mut hosts = Vec::from_iter(BTreeSet::from_iter(hosts));
        self.set_stays_on(name, &hosts, true)?;
        let objects = self.objects();
        let stays = |it: &Volume| {
            objects.clusters.get(&it.cluster).is_some_and(|owner| owner.requests.stays_on.contains(&it.host))
        };
        hosts.retain(|host| self.volumes_on(host).all(stays));
        let is_awaited =
            objects.rollouts.values().any(|it| it.open_steps().any(|step| !step.change.leaves().is_empty()));
        if hosts.is_empty()
            || is_awaited
            || self.check_grant(asker.by, &Need::new(Right::Operate, "retire --undo")).is_err()
        {
            return Ok(());
        }
        self.set_retiring(&hosts, false)?;
        self.notice(
            None,
            "RetirementLifted",
            format!("no longer retiring {}, by {}", hosts.join(", "), asker.by),
        );
        Ok(())
    }

    fn set_stays_on(&mut self, name: &str, hosts: &[String], stays: bool) -> Result<()> {
        let mut cluster = lookup::running_cluster(self.objects(), name)?.clone();
        cluster.requests.stays_on.retain(|host| !hosts.contains(host));
        cluster.requests.stays_on.extend(hosts.iter().filter(|_| stays).cloned());
        if cluster != self.objects().clusters[name] {
            self.put_cluster(cluster);
        }
        Ok(())
    }

    fn uses(&self, cluster: &str, hosts: &[String]) -> bool {
        self.objects().volumes_of(cluster).any(|(_, volume)| hosts.contains(&volume.host))
    }
}
