//! What `ebb recover` asks of the store: that no folder goes which it needs, or whose copies it passes over.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Change, Cluster, Outcome, Record, Requests, Result, Shown, Stage, Volume, VolumeLabel};
use ebb_protocol::{Lineage, MemberId};

use super::Transaction;
use crate::lookup;

impl Transaction<'_> {
    pub(super) fn keep_volumes(
        &mut self,
        name: &str,
        members: &BTreeSet<MemberId>,
        unknown: bool,
    ) -> Result<Outcome> {
        let mut cluster = lookup::cluster(self.objects(), name)?.clone();
        cluster.requests.kept.extend(members);
        cluster.requests.recoveries += 1;
        // A recovery gives it shards.
        cluster.state.founding = None;
        let known = self.mark_kept_volumes(&cluster);
        // The coordinators may name members whose hosts have yet to join a new store.
        cluster.requests.keeps_found_volumes |= unknown || !members.is_subset(&known);
        self.put_cluster(cluster);
        Ok(Outcome::default())
    }

    /// A folder that was away during a recovery may have what that went on without, whether its member was silent,
    /// unknown to the store, or answered from an empty folder in its place.
    pub(super) fn keep_folders_that_missed_a_recovery(&mut self, labels: &[VolumeLabel]) {
        for VolumeLabel { volume, cluster: theirs, .. } in labels {
            if let Some(known) = self.cluster_by_id(volume.cluster_id)
                && theirs.requests.recoveries < known.requests.recoveries
                && !known.requests.kept.contains(&volume.member)
            {
                let mut cluster = known.clone();
                cluster.requests.kept.insert(volume.member);
                self.mark_kept_volumes(&cluster);
                self.put_cluster(cluster);
            }
        }
    }

    /// Adds what a host's record of the cluster says of recoveries.
    pub(super) fn learn_of_recoveries(&self, cluster: &mut Cluster, theirs: &Requests) {
        let ours = &mut cluster.requests;
        // The store has only now learned of it, so every label that it has seen so far had missed it.
        if theirs.recoveries > ours.recoveries {
            let folders = self.objects().volumes.values().chain(self.objects().tombstones.values());
            let was_seen =
                |it: &&Volume| it.cluster_id == cluster.id && self.core.heard.contains_key(&it.host);
            ours.kept.extend(folders.filter(was_seen).map(|it| it.member));
            ours.recoveries = theirs.recoveries;
        }
        ours.kept.extend(&theirs.kept);
        ours.keeps_found_volumes |= theirs.keeps_found_volumes;
    }

    /// Returns the kept members that have a volume or a tombstone.
    pub(super) fn mark_kept_volumes(&mut self, cluster: &Cluster) -> BTreeSet<MemberId> {
        let is_meant =
            |it: &&Volume| it.cluster_id == cluster.id && cluster.requests.kept.contains(&it.member);
        let volumes = Vec::from_iter(self.objects().volumes.values().filter(is_meant).cloned());
        let tombstones = Vec::from_iter(self.objects().tombstones.values().filter(is_meant).cloned());
        let known = volumes.iter().chain(&tombstones).map(|volume| volume.member).collect();
        let mark = |volume: Volume| (!volume.is_kept).then_some(Volume { is_kept: true, ..volume });
        volumes.into_iter().filter_map(mark).for_each(|volume| self.put_volume(volume));
        for gone in tombstones.into_iter().filter_map(mark) {
            self.change(Change::Tombstone(gone.metadata.uid, Some(gone)));
        }
        known
    }

    /// A dry run replaces what was shown before. A promise of `status` only adds to it.
    pub(super) fn note_shown(&mut self, name: String, mut shown: Option<Shown>) -> Result<()> {
        lookup::cluster(self.objects(), &name)?;
        let before = self.objects().shown.get(&name);
        if let Some((new, before)) = shown.as_mut().filter(|it| it.is_partial).zip(before) {
            let mut shards = [&before.shards[..], &new.shards].concat();
            shards.sort_by_key(|shard| (shard.position, !shard.has_holes));
            let best = BTreeMap::from_iter(shards.into_iter().map(|shard| (shard.slots, shard)));
            (new.shards, new.is_partial) = (best.into_values().collect(), before.is_partial);
        }
        if shown.as_ref() != before {
            self.change(Change::Shown(name, shown));
        }
        Ok(())
    }

    /// The operator may be able to reach only the old coordinators, so it isn't left to find this out.
    pub(super) fn raise_lineage(&mut self, name: &str, lineage: Lineage) -> Result<Outcome> {
        let mut cluster = lookup::cluster(self.objects(), name)?.clone();
        cluster.state.lineage = cluster.state.lineage.max(lineage);
        cluster.state.recovered_lineages.insert(lineage);
        self.put_cluster(cluster);
        Ok(Outcome::default())
    }

    /// The one way back from `verified` or `destroyed`. Each member gets a pod, and leaves again through every stage.
    pub(super) fn recall(&mut self, name: &str, members: &BTreeSet<MemberId>, by: &str) -> Result<Outcome> {
        let id = lookup::cluster(self.objects(), name)?.id;
        let is_meant = |gone: &&Volume| gone.cluster_id == id && members.contains(&gone.member);
        for gone in Vec::from_iter(self.objects().tombstones.values().filter(is_meant).cloned()) {
            if !self.objects().volumes.contains_key(&gone.metadata.name) {
                self.change(Change::Tombstone(gone.metadata.uid, None));
                self.put_volume(Volume { needs_proof: false, ..gone });
            }
        }
        for &member in members {
            let last = self.objects().newest_record(id, member).cloned();
            if let Some(last) = last.filter(|last| matches!(last.stage, Stage::Verified | Stage::Destroyed)) {
                let (at, reason) = (self.now.wall, "`ebb recover` needs the copies in its folder".into());
                self.append(
                    id,
                    Record { stage: Stage::Cancelled, at, by: by.into(), reason, proof: None, ..last },
                );
            }
        }
        Ok(Outcome::default())
    }
}
