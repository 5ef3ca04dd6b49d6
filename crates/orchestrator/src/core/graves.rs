//! A destroyed cluster stays destroyed, though the store is put back to before that.
//!
//! The one way back is for a person to restore the volumes together with the store. A host that has deleted a cluster's
//! folders, and has them again, shows that.

use ebb_api::{Change, Cluster, ClusterRecord, Grave, Join, RecordKey, RequestRecord, Subject, Volume};
use ebb_protocol::{ClusterId, guard::Guard, recovery::SET_ASIDE};

use super::{Entry, Transaction, keepers::StoreTerm};

impl Transaction<'_> {
    pub(super) fn is_buried(&self, id: ClusterId) -> bool {
        self.has_grave(id) || self.has_successor(id) && !self.is_recorded_as_live(id)
    }

    fn has_successor(&self, id: ClusterId) -> bool {
        self.objects().clusters.values().any(|cluster| cluster.predecessors.contains(&id))
    }

    /// A grave doesn't count once its cluster is back.
    pub(super) fn has_grave(&self, id: ClusterId) -> bool {
        self.graves().any(|grave| grave.id == id)
            && self.cluster_by_id(id).is_none()
            && !self.is_recorded_as_live(id)
    }

    fn is_recorded_as_live(&self, id: ClusterId) -> bool {
        matches!(self.objects().subject(&RecordKey::Cluster(id)), Some(Subject::Cluster(_)))
    }

    /// Whether a higher serial shows that the cluster went on. It doesn't if the store has only inferred the destruction.
    pub(super) fn is_grave_numbered(&self, id: ClusterId) -> bool {
        let serial = self.objects().serial(&RecordKey::Cluster(id));
        serial.term > 0 && (serial.draft == 0 || !self.has_successor(id))
    }

    /// Takes back the tombstones of a destroyed cluster, and returns their volumes.
    pub(super) fn spare_folders(&mut self, id: ClusterId) -> Vec<Volume> {
        let buried =
            self.objects().tombstones.values().filter(|it| it.cluster_id == id && it.cluster_destroyed);
        let spared = Vec::from_iter(buried.map(|it| Volume { cluster_destroyed: false, ..it.clone() }));
        spared.iter().for_each(|volume| self.change(Change::Tombstone(volume.metadata.uid, None)));
        spared
    }

    /// Goes by the clusters whose folders the host has deleted.
    pub(super) fn follow_destructions(&mut self, join: &Join) {
        for &id in &join.destroyed {
            if join.volumes.iter().any(|label| label.volume.cluster_id == id) {
                self.note_restored(id);
            } else {
                self.hold_folders(id, &join.host);
            }
        }
    }

    /// The destruction may never have been saved, and later requests may stand. Only the keepers can tell.
    fn hold_folders(&mut self, id: ClusterId, host: &str) {
        let held =
            self.volumes_on(host).filter(|it| it.cluster_id == id && self.core.term == StoreTerm::Reading);
        for volume in Vec::from_iter(held.cloned()) {
            self.put_volume(Volume { is_pending: true, ..volume });
        }
    }

    pub(super) fn adopt_grave(&mut self, grave: Grave, from: &str) {
        self.bury(grave.id, from);
        if let Some(cluster) = self.cluster_by_id(grave.id) {
            // Its record takes the grave's place.
            self.put_cluster(restored(cluster.clone()));
        }
        self.save(Entry::Grave(grave));
    }

    fn bury(&mut self, id: ClusterId, witness: &str) {
        // Once the keepers are read, the cluster is in use again, and no destruction that they lack was acknowledged.
        let stands = self.core.term != StoreTerm::Reading || self.core.restored.contains(&id);
        let is_due = !stands && Guard::LaterNamesakeWins.holds();
        let Some(cluster) = self.cluster_by_id(id).filter(|_| is_due).cloned() else { return };
        let name = cluster.name().to_owned();
        self.core.buried.insert(id, (cluster.clone(), self.objects().secrets[&name].clone()));
        self.remove_cluster(&cluster, true);
        self.note_adoption();
        let message = format!(
            "{witness} has seen {name} destroyed, so the store is old and {name} is dropped; any folders that it has go \
             to volumes/{SET_ASIDE} on their hosts"
        );
        self.warn(Some(&name), "ClusterDeleted", message);
    }

    /// Another host may have had it buried a moment ago. No folder goes until the keepers are read.
    fn note_restored(&mut self, id: ClusterId) {
        if let Some((cluster, secret)) = self.core.buried.remove(&id)
            && self.core.term == StoreTerm::Reading
            && !self.objects().clusters.contains_key(cluster.name())
        {
            self.change(Change::Secret(cluster.name().into(), Some(secret)));
            self.put_cluster(cluster);
            self.spare_folders(id).into_iter().for_each(|volume| self.put_volume(volume));
        }
        if let Some(cluster) = self.cluster_by_id(id) {
            self.put_cluster(restored(cluster.clone()));
            self.core.restored.insert(id);
        }
    }

    /// The store may hold a cluster that a person destroyed before creating this one. Its labels tell of that even if no
    /// keeper is left.
    pub(super) fn bury_predecessors(&mut self, record: &ClusterRecord) {
        let name = &record.metadata.name;
        let known = self.objects().clusters.get(name).filter(|_| Guard::LaterNamesakeWins.holds());
        let is_earlier =
            |known: &&Cluster| record.predecessors.contains(&known.id) && !known.requests.restored;
        if let Some(earlier) = known.filter(is_earlier).cloned() {
            self.remove_cluster(&earlier, true);
            let message = format!(
                "the store held an earlier {name}, which was destroyed; it has been dropped, and any folders that it \
                 has go to volumes/{SET_ASIDE} on their hosts"
            );
            self.warn(Some(name), "Superseded", message);
        }
        for &id in &record.predecessors {
            if self.graves().all(|grave| grave.id != id) {
                self.save(Entry::Grave(Grave {
                    id,
                    name: name.clone(),
                    next_member: Default::default(),
                    last_request: 0,
                    restore: None,
                    users: None,
                }));
            }
        }
    }

    /// A creation that was never saved may turn up beside a later one of the same name. It got no folder, and the later
    /// request stands, whichever of the two the store has met first.
    pub(super) fn drop_unsaved_namesake(&mut self, name: &str, id: ClusterId, last_request: u64) {
        let is_unrelated = |it: &&Cluster| it.id != id && !it.predecessors.contains(&id);
        let Some(holder) = self.objects().clusters.get(name).filter(is_unrelated).cloned() else { return };
        let has_run = holder.state.initialised && !holder.state.presumed;
        let has_folders = self.objects().volumes_of(name).any(|(_, volume)| !volume.is_pending);
        if !has_run && !has_folders && last_request > holder.requests.number() {
            self.remove_cluster(&holder, true);
        }
    }

    /// The later one may have been destroyed since.
    pub(super) fn drop_unsaved_namesakes_of_graves(&mut self) {
        for Grave { id, name, last_request, .. } in Vec::from_iter(self.graves().cloned()) {
            self.drop_unsaved_namesake(&name, id, last_request);
        }
    }
}

/// Whether it tells of a destruction that a later term began without, and that was therefore never saved: it is the
/// grave, or a namesake that never ran.
pub(super) fn is_void(record: &RequestRecord, keepers: &RequestRecord) -> bool {
    let Subject::Keepers(later) = &keepers.subject else { return false };
    let stands = |id| later.standing.contains(id);
    record.serial.term < keepers.serial.term
        && match &record.subject {
            Subject::Grave(grave) => stands(&grave.id),
            Subject::Cluster(it) => !it.initialised && it.predecessors.iter().any(stands),
            _ => false,
        }
}

fn restored(mut cluster: Cluster) -> Cluster {
    cluster.requests.restored = true;
    cluster
}
