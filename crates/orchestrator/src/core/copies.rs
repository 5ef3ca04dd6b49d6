//! Keeps a copy of an installation from writing to its original's backups.
//!
//! `ebb up --from-copy` gives the store a new [`CopyId`]. A cluster that lacks the store's is *inherited*, whether the store
//! had it or a host brings it later, and its places are its original's. The one exception is a cluster with a member
//! that has run since before the store's files were copied, since no copy of a disk has a process.

use ebb_api::{
    Change, Cluster, Continuity, Copied, CopyId, Error, OperatorLease, Pod, RecordKey, Result, Uid,
};
use jiff::Timestamp;
use rand::Rng;

use super::Transaction;

fn process_of(pod: &Pod) -> Option<(Uid, u32, Timestamp)> {
    Some((pod.metadata.uid, pod.status.pid?, pod.status.started_at?))
}

impl Transaction<'_> {
    /// No host may have joined in this term, or the store would know the copy's own processes.
    pub(super) fn begin_copy(&mut self, copied: Copied) {
        let copy = CopyId(self.core.random.random_range(1..1 << 53));
        let may_be_original = |it: &&Cluster| {
            copied == Copied::Files && self.core.heard.is_empty() && !self.objects().is_inherited(it)
        };
        for mut cluster in Vec::from_iter(self.objects().clusters.values().filter(may_be_original).cloned()) {
            let processes = self.objects().pods_of(cluster.name()).filter_map(|(_, pod)| process_of(pod));
            cluster.state.continuity = Some((copy, Continuity::Awaited(processes.collect())));
            self.put_cluster(cluster);
        }
        self.change(Change::Lease(OperatorLease { copy: Some(copy), ..self.objects().lease }));
    }

    fn continuity_of<'c>(&self, cluster: &'c Cluster) -> Option<&'c Continuity> {
        let (copy, continuity) = cluster.state.continuity.as_ref()?;
        (self.objects().lease.copy == Some(*copy)).then_some(continuity)
    }

    /// One that is being created inherits nothing. Any other has a record.
    pub(super) fn mark_if_new(&self, cluster: &mut Cluster) {
        if !self.objects().records.contains_key(&RecordKey::Cluster(cluster.id)) {
            cluster.requests.backup_places.judged_in = self.objects().lease.copy;
        }
    }

    pub(super) fn note_continuity(&mut self, running: &[Pod]) {
        let is_shown = |cluster: &&Cluster| {
            matches!(self.continuity_of(cluster), Some(Continuity::Awaited(known))
                if running.iter().filter_map(process_of).any(|it| known.contains(&it)))
        };
        for mut cluster in Vec::from_iter(self.objects().clusters.values().filter(is_shown).cloned()) {
            cluster.state.continuity = self.objects().lease.copy.map(|copy| (copy, Continuity::Shown));
            self.put_cluster(cluster);
        }
    }

    pub(super) fn judge_inherited_clusters(&mut self) {
        let inherited = self.objects().clusters.values().filter(|it| self.objects().is_inherited(it));
        for mut cluster in Vec::from_iter(inherited.cloned()) {
            cluster.requests.backup_places.judged_in = self.objects().lease.copy;
            match self.continuity_of(&cluster) {
                Some(Continuity::Shown) => self.put_cluster(cluster),
                Some(Continuity::Awaited(_)) if self.check_store_is_current(cluster.name()).is_err() => {}
                _ => {
                    cluster.state.continuity = None;
                    self.disown(cluster);
                }
            }
        }
    }

    /// Before the operator opens a place.
    pub(super) fn check_is_judged(&self, cluster: &Cluster) -> Result<()> {
        match self.objects().is_inherited(cluster) {
            true => Err(Error::conflict(format!("{} may be a copy", cluster.name()))),
            false => Ok(()),
        }
    }
}
