//! Rebuilding clusters and volumes from the labels on agents' disks, after the store was lost or put back to an
//! old copy. With a store that is current, none of this changes anything.

use std::collections::BTreeSet;

use ebb_api::{
    Change, Cluster, Error, Host, Metadata, Pod, Result, Stage, Volume, VolumeLabel, member_name,
    validate_name,
};

use super::Transaction;

impl Transaction<'_> {
    pub(super) fn adopt(&mut self, host: &Host, labels: Vec<VolumeLabel>, running: &[Pod]) {
        let mut clusters = BTreeSet::new();
        for label in labels {
            let mut volume = label.volume.clone();
            (volume.host, volume.zone) = (host.metadata.name.clone(), host.zone.clone());
            volume.path = host.volume_root.join(volume.folder_name());
            if self.was_destroyed(&volume) {
                self.change(Change::Tombstone(volume.metadata.uid, Some(volume)));
            } else if let Some(clash) = self.clash(&volume) {
                let message = format!("{} on {} is left alone: {clash}", volume.path.display(), volume.host);
                self.warn(None, "StrayVolume", message);
            } else if self.adopt_volume(&label, volume, running) {
                clusters.insert(label.volume.cluster);
            }
        }
        for cluster in clusters {
            let message =
                format!("the store was lost or old; rebuilt from the volumes on {}", host.metadata.name);
            self.warn(Some(&cluster), "Adopted", message);
        }
    }

    /// After a start the store may be an old copy, which only the agents can reveal. So nothing is decided from it
    /// until each has joined or has been given up on.
    pub(super) fn check_all_rejoined(&self) -> Result<()> {
        let mut hosts = self.objects().hosts.iter();
        match hosts.find(|(name, host)| host.ready && !self.core.heard.contains_key(*name)) {
            Some((name, _)) => {
                Err(Error::conflict(format!("host {name} has yet to rejoin after the restart")))
            }
            None => Ok(()),
        }
    }

    fn was_destroyed(&self, volume: &Volume) -> bool {
        let mut ledger = self.objects().ledger(volume.cluster_id).iter();
        self.core.graves.contains_key(&volume.cluster_id)
            || ledger.any(|record| record.member_id == volume.member && record.stage == Stage::Destroyed)
    }

    /// Why the volume cannot be taken for what its label says.
    fn clash(&self, volume: &Volume) -> Option<String> {
        let (objects, name) = (self.objects(), &volume.metadata.name);
        let is_other =
            |known: &Volume| known.metadata.uid != volume.metadata.uid || known.host != volume.host;
        if validate_name("cluster", &volume.cluster).is_err()
            || *name != member_name(&volume.cluster, volume.member)
        {
            Some("its label is damaged".into())
        } else if objects.clusters.get(&volume.cluster).is_some_and(|cluster| cluster.id != volume.cluster_id)
        {
            Some(format!("it belongs to an earlier cluster named {}", volume.cluster))
        } else {
            objects.volumes.get(name).is_some_and(is_other).then(|| format!("another volume is named {name}"))
        }
    }

    /// Returns whether the label told the store anything new.
    fn adopt_volume(&mut self, label: &VolumeLabel, volume: Volume, running: &[Pod]) -> bool {
        let name = volume.metadata.name.clone();
        let known = self.objects().clusters.get(&volume.cluster);
        let volume_known = self.objects().volumes.contains_key(&name);
        let is_current = |cluster: &Cluster| {
            cluster.metadata.generation >= label.generation
                && (cluster.state.initialised && !cluster.state.presumed || !label.initialised)
        };
        if volume_known && known.is_some_and(is_current) {
            return false;
        }
        let mut cluster = known.cloned().unwrap_or_else(|| self.lost_cluster(label));
        if label.generation > cluster.metadata.generation {
            cluster.metadata.generation = label.generation;
            (cluster.spec, cluster.layout) = (label.spec.clone(), label.layout.clone());
            cluster.requests.deleted = label.deleted;
            cluster.requests.origin = None;
        }
        cluster.requests.adopted = true;
        // A label can lag, so a volume that the store never knew may hold data whatever its label says.
        cluster.state.presumed |= !cluster.state.initialised && !volume_known;
        cluster.state.presumed &= !label.initialised;
        cluster.state.initialised |= label.initialised || !volume_known;
        cluster.endpoint = cluster.endpoint.or(label.endpoint);
        // A host that has yet to join may hold members that the coordinators never heard of.
        cluster.state.next_member = cluster.state.next_member.max(volume.member.past_lost_ids());
        if !volume_known {
            let pod = running.iter().find(|pod| pod.metadata.name == name && !cluster.requests.deleted);
            if let Some(pod) = pod {
                cluster.state.configs.extend(pod.config().map(|config| (volume.member, config)));
                self.put_pod(pod.clone());
            }
            self.put_volume(volume);
        }
        self.put_cluster(cluster);
        true
    }

    fn lost_cluster(&mut self, label: &VolumeLabel) -> Cluster {
        let name = &label.volume.cluster;
        let metadata = Metadata {
            creation_timestamp: label.volume.metadata.creation_timestamp,
            ..self.new_metadata(name)
        };
        self.change(Change::Secret(name.clone(), Some(label.secret.clone())));
        Cluster::draft(metadata, label.volume.cluster_id, label.spec.clone())
    }
}
