//! Rebuilding clusters and volumes from the labels on agents' disks, after the store was lost or put back to an
//! old copy. With a store that is current, none of this changes anything.
//!
//! Hosts join in any order and any label may be old, so the result must not depend on who is first. Histories say
//! which of two requests is the later, and a cluster's label names the namesakes that were destroyed before it.

use std::{cmp::Ordering, collections::BTreeSet};

use ebb_api::{
    Change, Cluster, Error, ErrorKind, Host, Metadata, Pod, Result, SetAside, Stage, Volume, VolumeLabel,
    member_name, validate_name,
};
use ebb_protocol::{COPIES, ClusterId, guard::Guard, recovery::SET_ASIDE};

use super::{Entry, Grave, Transaction};

impl Transaction<'_> {
    /// Returns the folders that can't be taken for what their labels say.
    pub(super) fn adopt(&mut self, host: &Host, labels: &[VolumeLabel], running: &[Pod]) -> Vec<SetAside> {
        let (mut clusters, mut set_aside) = (BTreeSet::new(), Vec::new());
        for label in labels {
            let mut volume = label.volume.clone();
            (volume.host, volume.zone) = (host.metadata.name.clone(), host.zone.clone());
            volume.path = host.volume_root.join(volume.folder_name());
            if self.objects().tombstones.contains_key(&volume.metadata.uid) {
                continue;
            }
            let is_buried = self.is_buried(&volume);
            if self.has_left(&volume) || is_buried && !label.requests.restored {
                // Nobody has asked for this folder to go since it turned up, so it may be a backup.
                volume.is_kept |= is_buried
                    || self.objects().clusters.get(&volume.cluster).is_some_and(|it| {
                        it.id == volume.cluster_id && it.requests.kept.contains(&volume.member)
                    });
                if is_buried {
                    self.note_set_aside(&volume);
                }
                self.change(Change::Tombstone(volume.metadata.uid, Some(volume)));
                continue;
            }
            self.drop_predecessor(label);
            if let Some(why) = self.clash(&label.volume, host) {
                let namesake = (why == namesake(&volume.cluster)).then_some(volume.cluster_id);
                let folder = SetAside { cluster: volume.cluster, path: volume.path, why, namesake };
                if !host.set_aside.contains(&folder) {
                    let SetAside { cluster, path, why, .. } = &folder;
                    let message = format!("{} on {} is left alone: {why}", path.display(), volume.host);
                    self.warn(Some(cluster), "StrayVolume", message);
                }
                set_aside.push(folder);
            } else if self.adopt_volume(label, volume, running) | self.adopt_host_requests(label) {
                clusters.insert(label.volume.cluster.clone());
            }
        }
        self.adopt_retirements_by_name();
        // In this very transaction, since the labels are no news to the store after it.
        if !clusters.is_empty() && !std::mem::replace(&mut self.core.has_adopted, true) {
            self.halt_rollouts_of_old_store();
        }
        for cluster in clusters {
            let message =
                format!("the store was lost or old; rebuilt from the volumes on {}", host.metadata.name);
            self.warn(Some(&cluster), "Adopted", message);
        }
        set_aside
    }

    fn note_set_aside(&mut self, volume: &Volume) {
        let Volume { metadata, cluster, host, .. } = volume;
        let message = format!(
            "{} belongs to a {cluster} that was destroyed; any folder that it has on {host} goes to volumes/{SET_ASIDE}",
            metadata.name
        );
        self.warn(Some(cluster), "StrayVolume", message);
    }

    /// An old store would start a destroyed cluster again on empty folders, so it is stopped. If the host has its
    /// folders again, a person has restored it from a backup.
    pub(super) fn stop_destroyed(
        &mut self,
        host: &str,
        destroyed: &BTreeSet<ClusterId>,
        labels: &[VolumeLabel],
    ) {
        let is_gone = |cluster: &&Cluster| destroyed.contains(&cluster.id) && !cluster.requests.deleted;
        for mut cluster in Vec::from_iter(self.objects().clusters.values().filter(is_gone).cloned()) {
            if labels.iter().any(|label| label.volume.cluster_id == cluster.id) {
                cluster.requests.restored = true;
                self.put_cluster(cluster);
                continue;
            }
            let name = cluster.name().to_owned();
            let message = format!(
                "{host} has seen {name} destroyed, so the store is old and {name} stays stopped; \
                 `ebb delete cluster {name} --destroy-data {name}` frees its name"
            );
            self.warn(Some(&name), "ClusterDeleted", message);
            self.remove_pods_of(&name);
            // If it was once restored, it has been destroyed since, and must not keep a successor from the name.
            (cluster.requests.deleted, cluster.requests.restored) = (true, false);
            cluster.requests.spec_history.note_edit(self.core.run);
            self.put_cluster(cluster);
        }
    }

    /// It has not shown its labels since the start, or has folders whose cluster's name is no longer taken by another.
    pub(super) fn must_rejoin(&self, host: &Host) -> bool {
        let is_free = |folder: &SetAside| {
            let holder = self.objects().clusters.get(&folder.cluster);
            folder.namesake.is_some_and(|own| holder.is_none_or(|holder| holder.id == own))
        };
        !self.core.heard.contains_key(&host.metadata.name) || host.set_aside.iter().any(is_free)
    }

    /// Its labels may hold a request that the store has missed.
    fn may_know_more(&self, host: &Host) -> bool {
        let is_in_doubt = host.unheard || !self.core.is_current || self.core.has_adopted;
        is_in_doubt && !host.forgotten && self.must_rejoin(host)
    }

    /// In the store, since a leader that takes over has no other way to know what this one still waited for.
    pub(super) fn note_unheard_hosts(&mut self) {
        let has_changed = |host: &&Host| host.unheard != self.may_know_more(host);
        for host in Vec::from_iter(self.objects().hosts.values().filter(has_changed).cloned()) {
            self.put_host(Host { unheard: !host.unheard, ..host });
        }
    }

    /// After a start the store may be an old copy, which only the agents can reveal. So nothing is decided from it
    /// until each has joined or has been given up on.
    fn awaited_host(&self) -> Option<String> {
        let is_rebuilding = self.objects().clusters.values().any(|cluster| cluster.requests.adopted);
        let may_be_old = !self.core.is_current || self.core.has_adopted || is_rebuilding;
        let is_awaited = |host: &&Host| (may_be_old || host.unheard) && host.ready && self.must_rejoin(host);
        let host = self.objects().hosts.values().find(is_awaited)?;
        Some(format!("host {} has yet to rejoin after the restart", host.metadata.name))
    }

    /// A host that has been given up on may have the only label with a pause, so the coordinators are asked instead.
    pub(super) fn end_roll_call(&mut self) {
        if self.core.has_called_the_roll || self.awaited_host().is_some() {
            return;
        }
        self.core.has_called_the_roll = true;
        let is_in_doubt = |cluster: &&Cluster| {
            cluster.state.initialised
                && !cluster.requests.paused
                && self.hosts_of(cluster.name()).any(|host| self.may_know_more(host))
        };
        for mut cluster in Vec::from_iter(self.objects().clusters.values().filter(is_in_doubt).cloned()) {
            cluster.requests.pause_unchecked = true;
            self.put_cluster(cluster);
        }
    }

    /// Before a person's request. A store that has proved to be old may not know every host, so it gives those a
    /// moment too.
    pub(super) fn check_ready_for_requests(&self) -> Result<()> {
        let until = self.core.started + self.core.settings.host_timeout / 2;
        let is_early = self.core.has_adopted && self.now.monotonic < until;
        let awaited = self.awaited_host().or(is_early.then(|| "the store is being rebuilt".into()));
        awaited.map_or(Ok(()), |why| Err(Error::new(ErrorKind::NotJoined, format!("{why}; try again"))))
    }

    /// Before a decision of the operator's, which also needs some label of the cluster to have been seen.
    pub(super) fn check_store_is_current(&self, cluster: &str) -> Result<()> {
        let objects = self.objects();
        let hosts = || self.hosts_of(cluster).filter(|host| !host.forgotten);
        let is_unseen = objects.clusters.get(cluster).is_some_and(|cluster| cluster.state.initialised)
            && hosts().next().is_some()
            && hosts().all(|host| self.must_rejoin(host));
        let unseen = is_unseen.then(|| format!("no host of {cluster} has rejoined after the restart"));
        self.awaited_host()
            .or(unseen)
            .filter(|_| Guard::HostsRejoinFirst.holds())
            .map_or(Ok(()), |why| Err(Error::conflict(why)))
    }

    /// Before a step of a removal that can't be taken back. A request counts as saved once hosts in [`COPIES`] zones have
    /// it, so it can't have been missed if those that have yet to show their labels are in fewer.
    pub(super) fn check_no_request_is_missed(&self, cluster: &str) -> Result<()> {
        let unseen = self.hosts_of(cluster).filter(|host| self.may_know_more(host));
        if BTreeSet::from_iter(unseen.map(|host| &host.zone)).len() < COPIES
            || !Guard::HostsRejoinFirst.holds()
        {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "hosts of {cluster} in {COPIES} zones have yet to rejoin after the restart, and may know of a later request"
        )))
    }

    /// One for each of its volumes.
    pub(super) fn hosts_of<'s>(&'s self, cluster: &'s str) -> impl Iterator<Item = &'s Host> {
        let objects = self.objects();
        objects.volumes_of(cluster).filter_map(|(_, volume)| objects.hosts.get(&volume.host))
    }

    pub(super) fn was_destroyed(&self, volume: &Volume) -> bool {
        self.is_buried(volume) || self.has_left(volume)
    }

    /// Its whole cluster was destroyed.
    fn is_buried(&self, volume: &Volume) -> bool {
        let successor = self.objects().clusters.get(&volume.cluster);
        self.has_grave(volume.cluster_id)
            || successor.is_some_and(|cluster| cluster.predecessors.contains(&volume.cluster_id))
    }

    /// A grave doesn't count once its cluster has been restored.
    pub(super) fn has_grave(&self, cluster: ClusterId) -> bool {
        self.core.graves.contains_key(&cluster) && self.objects().clusters.values().all(|it| it.id != cluster)
    }

    fn has_left(&self, volume: &Volume) -> bool {
        let newest = self.objects().newest_record(volume.cluster_id, volume.member);
        newest.is_some_and(|record| record.stage == Stage::Destroyed)
            || self
                .objects()
                .long_gone
                .get(&volume.cluster_id)
                .is_some_and(|gone| gone.contains(&volume.member))
    }

    /// The store may hold a cluster that a person destroyed before creating the one in this label.
    fn drop_predecessor(&mut self, label: &VolumeLabel) {
        let name = &label.volume.cluster;
        let known = self.objects().clusters.get(name).filter(|_| Guard::LaterNamesakeWins.holds());
        let is_earlier =
            |known: &&Cluster| label.predecessors.contains(&known.id) && !known.requests.restored;
        if let Some(earlier) = known.filter(is_earlier).cloned() {
            self.remove_cluster(&earlier, true);
            let message = format!(
                "the store held an earlier {name}, which was destroyed; it has been dropped, and any folders that it \
                 has go to volumes/{SET_ASIDE} on their hosts"
            );
            self.warn(Some(name), "Superseded", message);
        }
    }

    /// Why the volume cannot be taken for what its label says.
    fn clash(&self, volume: &Volume, host: &Host) -> Option<String> {
        let (objects, name) = (self.objects(), &volume.metadata.name);
        if validate_name("cluster", &volume.cluster).is_err()
            || *name != member_name(&volume.cluster, volume.member)
        {
            Some("its label is damaged".into())
        } else if volume.host != host.metadata.name {
            Some(format!("it is a copy of the volume of {name} on host {}", volume.host))
        } else if objects.clusters.get(&volume.cluster).is_some_and(|cluster| cluster.id != volume.cluster_id)
        {
            Some(namesake(&volume.cluster))
        } else {
            let is_other =
                |known: &Volume| known.metadata.uid != volume.metadata.uid || known.host != volume.host;
            objects.volumes.get(name).is_some_and(is_other).then(|| format!("another volume is named {name}"))
        }
    }

    /// Returns whether the label told the store anything new.
    fn adopt_volume(&mut self, label: &VolumeLabel, volume: Volume, running: &[Pod]) -> bool {
        let name = volume.metadata.name.clone();
        let known = self.objects().clusters.get(&volume.cluster).cloned();
        let volume_known = self.objects().volumes.contains_key(&name);
        let mut cluster = known.clone().unwrap_or_else(|| self.lost_cluster(label));
        let before = cluster.revision();
        self.take_spec(&mut cluster, label);
        self.note_revised(cluster.name(), &before, &cluster.revision());
        self.take_pause(&mut cluster, label);
        // A label can lag, so a volume that the store never knew may hold data whatever its label says.
        cluster.state.presumed |= !cluster.state.initialised && !volume_known;
        cluster.state.presumed &= !label.initialised;
        cluster.state.initialised |= label.initialised || !volume_known;
        cluster.state.lineage = cluster.state.lineage.max(label.lineage);
        cluster.requests.newest_member = cluster.requests.newest_member.max(label.requests.newest_member);
        cluster.requests.restored |= label.requests.restored;
        cluster.requests.kept.extend(&label.requests.kept);
        cluster.requests.keeps_found_volumes |= label.requests.keeps_found_volumes;
        let is_news = !volume_known || known.as_ref() != Some(&cluster);
        // The pods in an old store may have been replaced since. Going back to them would restart every member.
        let is_old = is_news || (self.core.has_adopted && cluster.requests.adopted);
        let stored = self.objects().pods.get(&name).map(|pod| &pod.metadata);
        let replaces = |pod: &&Pod| {
            stored.is_none_or(|it| {
                it.uid != pod.metadata.uid && it.resource_version <= self.core.restored_version
            })
        };
        let pod = running.iter().find(|pod| pod.metadata.name == name).filter(replaces);
        let pod = pod.filter(|_| is_old && !cluster.requests.deleted);
        if !is_news && pod.is_none() {
            return false;
        }
        cluster.requests.adopted = true;
        cluster.endpoint = cluster.endpoint.or(label.endpoint);
        // A host that has yet to join may hold members that the coordinators never heard of.
        cluster.state.next_member = cluster.state.next_member.max(volume.member.past_lost_ids());
        if let Some(pod) = pod {
            cluster.state.configs.extend(pod.config().map(|config| (volume.member, config)));
            self.put_pod(Pod { host: volume.host.clone(), ..pod.clone() });
        }
        if !volume_known {
            self.put_volume(Volume {
                is_kept: volume.is_kept || cluster.requests.keeps_found_volumes,
                ..volume
            });
        }
        self.mark_kept_volumes(&cluster);
        if cluster.requests.deleted {
            self.remove_pods_of(cluster.name());
        }
        self.put_cluster(cluster);
        true
    }

    /// If neither history includes the other, a person has made a request of this store since it was put back.
    /// That is the later one, and stands.
    fn take_spec(&mut self, cluster: &mut Cluster, label: &VolumeLabel) {
        let (ours, theirs) = (&mut cluster.requests, &label.requests);
        // Without histories, as in the first release, only a higher generation undoes a deletion.
        let by_generation =
            (label.generation, label.deleted).cmp(&(cluster.metadata.generation, ours.deleted));
        let order = match theirs.spec_history.partial_cmp(&ours.spec_history) {
            Some(order) if Guard::LaterRequestWins.holds() => Some(order.then(by_generation)),
            None if Guard::LaterRequestWins.holds() => None,
            _ => Some(by_generation),
        };
        ours.spec_history.merge(&theirs.spec_history);
        // The coordinators know the highest, whichever request stands.
        let number = ours.latest.number.max(theirs.latest.number);
        if order == Some(Ordering::Greater) {
            cluster.metadata.generation = cluster.metadata.generation.max(label.generation);
            (cluster.spec, cluster.layout) = (label.spec.clone(), label.layout.clone());
            (cluster.metadata.labels, cluster.metadata.annotations) =
                (label.labels.clone(), label.annotations.clone());
            (ours.deleted, ours.replace) = (label.deleted, theirs.replace.clone());
            (ours.stays_on, ours.scaled_away) = (theirs.stays_on.clone(), theirs.scaled_away.clone());
            (ours.origin, ours.latest) = (theirs.origin.clone(), theirs.latest.clone());
            ours.called_back.clone_from(&theirs.called_back);
            ours.pause_unchecked = true;
            cluster.state.settled_config = label.settled_config.or(cluster.state.settled_config);
            cluster.state.adopted_micros = label.usual_micros;
        } else if order.is_none() || label.generation > cluster.metadata.generation {
            // No generation may stand for two specs, or `--if-generation` would pass on the wrong one.
            cluster.metadata.generation = cluster.metadata.generation.max(label.generation) + 1;
            ours.spec_history.note_edit(self.core.run);
            let message = format!(
                "the store had missed generation {}, with {} members; the request made since then stands",
                label.generation, label.spec.members
            );
            self.warn(Some(&label.volume.cluster), "Overruled", message);
        }
        ours.latest.number = number;
    }

    /// Where the order of a pause and a resumption can't be proved, the cluster is paused.
    fn take_pause(&mut self, cluster: &mut Cluster, label: &VolumeLabel) {
        let (ours, theirs) = (&mut cluster.requests, &label.requests);
        let paused = match theirs.pause_history.partial_cmp(&ours.pause_history) {
            Some(Ordering::Less | Ordering::Equal) => return,
            Some(Ordering::Greater) => theirs.paused,
            None => theirs.paused || ours.paused,
        };
        ours.pause_history.merge(&theirs.pause_history);
        if paused && !ours.paused && Guard::PauseSurvivesAdoption.holds() {
            self.hold(cluster, "its volumes say");
        } else {
            ours.paused &= paused;
        }
    }

    pub(super) fn hold(&mut self, cluster: &mut Cluster, witness: &str) {
        cluster.requests.paused = true;
        let name = cluster.name();
        let message =
            format!("{witness} that {name} was paused, so it still is; `ebb resume {name}` ends that");
        self.warn(Some(name), "Held", message);
    }

    fn lost_cluster(&mut self, label: &VolumeLabel) -> Cluster {
        let name = &label.volume.cluster;
        let metadata = Metadata {
            creation_timestamp: label.volume.metadata.creation_timestamp,
            ..self.new_metadata(name)
        };
        self.change(Change::Secret(name.clone(), Some(label.secret.clone())));
        for &id in
            label.predecessors.iter().filter(|id| !self.core.graves.contains_key(id)).collect::<Vec<_>>()
        {
            self.save(Entry::Grave(Grave { id, name: name.clone(), next_member: label.volume.member }));
        }
        let cluster = Cluster::draft(metadata, label.volume.cluster_id, label.spec.clone());
        Cluster { predecessors: label.predecessors.clone(), ..cluster }
    }
}

/// For a folder of a cluster that can't be shown to be earlier or later than the one that has its name.
fn namesake(name: &str) -> String {
    format!(
        "it belongs to another cluster named {name}, whose members keep running. That one is adopted if the {name} \
         that `ebb status` shows is destroyed"
    )
}
