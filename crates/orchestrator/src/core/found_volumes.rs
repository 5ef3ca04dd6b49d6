//! What becomes of the folders that a joining host has, and of those that it should have.

use std::collections::BTreeSet;

use ebb_api::{
    Change, Cluster, Host, Pod, RecordKey, SetAside, Stage, Subject, Volume, VolumeLabel, member_name,
    validate_name,
};
use ebb_protocol::{MemberId, recovery::SET_ASIDE};

use super::Transaction;

/// The store has missed this member, and perhaps others.
pub(super) fn note_unknown_member(cluster: &mut Cluster, member: MemberId) {
    cluster.requests.adopted = true;
    // A record can lag, so the member may hold data even if none says that the database has run.
    cluster.state.presumed |= !std::mem::replace(&mut cluster.state.initialised, true);
    // In case the keepers were lost too, or the labels are an earlier release's.
    cluster.state.next_member = cluster.state.next_member.max(member.past_lost_ids());
}

impl Transaction<'_> {
    /// Returns the folders that can't be taken for what their labels say.
    pub(super) fn adopt_volumes(
        &mut self,
        host: &Host,
        labels: &[VolumeLabel],
        running: &[Pod],
    ) -> Vec<SetAside> {
        let (mut clusters, mut set_aside) = (BTreeSet::new(), Vec::new());
        for label in labels {
            let mut volume = label.volume.clone();
            (volume.host, volume.zone) = (host.metadata.name.clone(), host.zone.clone());
            volume.path = host.volume_root.join(volume.folder_name());
            if self.objects().tombstones.contains_key(&volume.metadata.uid) {
                continue;
            }
            let record = match self.objects().subject(&RecordKey::Cluster(volume.cluster_id)) {
                Some(Subject::Cluster(it)) => Some(it.clone()),
                _ => None,
            };
            let is_stored = self.cluster_by_id(volume.cluster_id).is_some();
            if self.has_left(&volume) || !is_stored && record.is_none() {
                self.condemn(volume);
                continue;
            }
            // Its name may have become free.
            if let Some(record) = record.filter(|_| !is_stored) {
                self.adopt_cluster(&record, &volume.host);
            }
            if let Some(why) = self.clash(&label.volume, host) {
                let namesake = (why == namesake(&volume.cluster)).then_some(volume.cluster_id);
                let folder = SetAside { cluster: volume.cluster, path: volume.path, why, namesake };
                set_aside.push(self.leave_alone(host, folder));
            } else if self.adopt_volume(volume, running) {
                clusters.insert(label.volume.cluster.clone());
            }
        }
        for cluster in clusters {
            let message =
                format!("the store was lost or old; rebuilt from the volumes on {}", host.metadata.name);
            self.warn(Some(&cluster), "Adopted", message);
        }
        set_aside
    }

    /// A person gave up the disks, so a machine that lacks them is not their return. The operator ends the hold. So does
    /// a later join that shows the folder, which is the old one, mounted late: the agent makes none meanwhile.
    pub(super) fn hold_back_emptied_members(&mut self, host: &Host, labels: &[VolumeLabel]) {
        for Volume { metadata, cluster, member, .. } in
            Vec::from_iter(self.volumes_on(&host.metadata.name).cloned())
        {
            let Some(cluster) = self.objects().clusters.get(&cluster) else { continue };
            let is_shown = labels.iter().any(|label| label.volume.metadata.uid == metadata.uid);
            let has_run = cluster.state.initialised && !cluster.state.presumed;
            let forget = cluster.state.forget_covering(member, host).filter(|_| has_run && !is_shown);
            if forget.as_ref() != cluster.state.held_back.get(&member) {
                let mut cluster = cluster.clone();
                cluster.state.held_back.remove(&member);
                if let Some(forget) = forget {
                    cluster.state.held_back.insert(member, forget);
                    self.remove_pod(&metadata.name);
                }
                self.put_cluster(cluster);
            }
        }
    }

    /// Another host may yet bring its cluster's record, and this one then joins again.
    pub(super) fn leave_stranger_alone(&mut self, host: &Host, volume: Volume) -> Option<SetAside> {
        let why =
            "nothing shows that it belongs to this installation; `ebb export --from` can read it".into();
        let (path, namesake) = (host.volume_root.join(volume.folder_name()), Some(volume.cluster_id));
        let namesake = namesake.filter(|id| !self.objects().records.contains_key(&RecordKey::Cluster(*id)));
        let is_condemned = self.objects().tombstones.contains_key(&volume.metadata.uid);
        (!is_condemned)
            .then(|| self.leave_alone(host, SetAside { cluster: volume.cluster, path, why, namesake }))
    }

    fn leave_alone(&mut self, host: &Host, folder: SetAside) -> SetAside {
        if !host.set_aside.contains(&folder) {
            let SetAside { cluster, path, why, .. } = &folder;
            let message = format!("{} on {} is left alone: {why}", path.display(), host.metadata.name);
            self.warn(Some(cluster), "StrayVolume", message);
        }
        folder
    }

    /// For a folder whose member has left, or whose cluster was destroyed.
    fn condemn(&mut self, mut volume: Volume) {
        // Nobody has asked for a destroyed cluster's folder to go since it turned up, so it may be a backup.
        let cluster = self.cluster_by_id(volume.cluster_id);
        volume.is_kept |= cluster.is_none_or(|cluster| cluster.requests.kept.contains(&volume.member));
        if cluster.is_none() {
            volume.cluster_destroyed = true;
            let Volume { metadata, cluster, host, .. } = &volume;
            let message = format!(
                "{} belongs to a {cluster} that was destroyed; any folder that it has on {host} goes to volumes/{SET_ASIDE}",
                metadata.name
            );
            self.warn(Some(cluster), "StrayVolume", message);
        }
        self.change(Change::Tombstone(volume.metadata.uid, Some(volume)));
    }

    pub(super) fn was_destroyed(&self, volume: &Volume) -> bool {
        self.is_buried(volume.cluster_id) || self.has_left(volume)
    }

    fn has_left(&self, volume: &Volume) -> bool {
        let newest = self.objects().newest_record(volume.cluster_id, volume.member);
        let archived = self.objects().long_gone.get(&volume.cluster_id);
        newest.is_some_and(|record| record.stage == Stage::Destroyed)
            || archived.is_some_and(|gone| gone.contains(&volume.member))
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
        } else if objects.clusters.get(&volume.cluster).is_none_or(|cluster| cluster.id != volume.cluster_id)
        {
            Some(namesake(&volume.cluster))
        } else {
            let is_other =
                |known: &Volume| known.metadata.uid != volume.metadata.uid || known.host != volume.host;
            objects.volumes.get(name).is_some_and(is_other).then(|| format!("another volume is named {name}"))
        }
    }

    /// Returns whether the store lacked the volume or its pod.
    fn adopt_volume(&mut self, volume: Volume, running: &[Pod]) -> bool {
        let name = volume.metadata.name.clone();
        let mut cluster = self.objects().clusters[&volume.cluster].clone();
        let known = self.objects().volumes.get(&name).cloned();
        let is_known = known.is_some();
        if let Some(known) = known.filter(|known| known.is_pending) {
            self.put_volume(Volume { is_pending: false, ..known });
        }
        if !is_known {
            self.note_adoption();
            note_unknown_member(&mut cluster, volume.member);
        }
        // The pods in an old store may have been replaced since. Going back to them would restart every member.
        let stored = self.objects().pods.get(&name).map(|pod| &pod.metadata);
        let replaces = |pod: &&Pod| {
            stored.is_none_or(|it| {
                it.uid != pod.metadata.uid && it.resource_version <= self.core.restored_version
            })
        };
        let is_old = self.core.adopted_at.is_some() && cluster.requests.adopted;
        let pod = running.iter().find(|pod| pod.metadata.name == name).filter(replaces);
        let pod = pod.filter(|_| is_old && !cluster.requests.deleted);
        if is_known && pod.is_none() {
            return false;
        }
        if let Some(pod) = pod {
            cluster.state.configs.extend(pod.config().map(|config| (volume.member, config)));
            self.put_pod(Pod { host: volume.host.clone(), ..pod.clone() });
        }
        if !is_known {
            self.put_volume(Volume {
                is_kept: volume.is_kept || cluster.requests.keeps_found_volumes,
                ..volume
            });
        }
        self.mark_kept_volumes(&cluster);
        self.put_cluster(cluster);
        true
    }

    /// Gives the store the volumes that a roster lists and no label will tell of, since their hosts have joined without
    /// them or are forgotten. It takes the newest roster, and so the keepers must have been read.
    pub(super) fn restore_listed_volumes(&mut self, only_on: Option<&str>) {
        if self.core.term.accepted().is_none() {
            return;
        }
        let (objects, mut missing) = (self.objects(), Vec::new());
        for cluster in objects.clusters.values() {
            let listed = objects.roster(cluster.id).into_iter().flat_map(|roster| &roster.volumes);
            for (&member, (name, uid)) in listed.filter(|(_, (host, _))| only_on.is_none_or(|it| it == host))
            {
                let has_joined_without = self.core.removed.get(name).is_some_and(|gone| !gone.contains(uid));
                let is_missing = !objects.volumes.contains_key(&member_name(cluster.name(), member))
                    && !objects.tombstones.contains_key(uid);
                if let Some(host) =
                    objects.hosts.get(name).filter(|it| is_missing && (has_joined_without || it.forgotten))
                {
                    let is_kept =
                        cluster.requests.keeps_found_volumes || cluster.requests.kept.contains(&member);
                    missing
                        .push(Volume { is_kept, ..Volume::new(cluster, member, host, *uid, self.now.wall) });
                }
            }
        }
        missing.retain(|volume| !self.has_left(volume));
        missing.into_iter().for_each(|volume| self.put_volume(Volume { is_pending: true, ..volume }));
    }
}

/// For a folder of a cluster that can't be shown to be earlier or later than the one that has its name.
fn namesake(name: &str) -> String {
    format!(
        "it belongs to another cluster named {name}, whose members keep running. That one is adopted if the {name} \
         that `ebb status` shows is destroyed"
    )
}
