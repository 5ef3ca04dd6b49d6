//! Which of the records and labels that a host brings are this installation's. Nothing else of them is looked at.
//!
//! Releases before format 2 sign nothing, and drop signatures. Once those are known to be gone, no unsigned record counts.
//! While they only seem to be, it takes two hosts to show otherwise. Whatever they acknowledged is on more than that.

use ebb_api::{ClusterRecord, Join, RecordKey, RequestRecord, Subject, Upgrade, Volume, VolumeLabel};

use super::Transaction;

impl Transaction<'_> {
    /// Leaves in `join.records` those that can be believed, the labels' among them. Takes out, and returns, the volumes that
    /// nothing vouches for.
    pub(super) fn authenticate(&mut self, join: &mut Join) -> Vec<Volume> {
        let takes_unsigned = self.takes_unsigned(Some(&join.host), &join.records);
        self.note_unsigned(join, takes_unsigned);
        let mut records =
            Vec::from_iter(join.records.iter().filter_map(|it| self.believe(it, takes_unsigned)));
        join.records_may_be_old |= records.is_empty() || records.len() < join.records.len();
        let labelled = join.volumes.iter().flat_map(VolumeLabel::records);
        records.extend(labelled.filter_map(|it| self.believe(&it, takes_unsigned)));

        // A volume gets its host the cluster's key, so its label must show that the host has it already.
        let is_vouched_for = |VolumeLabel { volume, cluster: shown, .. }: &VolumeLabel| {
            let is_its_cluster = |it: &ClusterRecord| {
                (it.id, &it.metadata.name, &it.secret.peer_key)
                    == (volume.cluster_id, &volume.cluster, &shown.secret.peer_key)
            };
            let stored = self.objects().records.get(&RecordKey::Cluster(volume.cluster_id));
            (stored.into_iter().chain(records.iter().rev()))
                .any(|record| matches!(&record.subject, Subject::Cluster(it) if is_its_cluster(it)))
        };
        let strangers = join.volumes.extract_if(.., |label| !is_vouched_for(label));
        let strangers = strangers.map(|label| label.volume).collect();
        join.records = records;
        strangers
    }

    pub(super) fn authentic(&self, record: &RequestRecord) -> Option<RequestRecord> {
        self.believe(record, self.takes_unsigned(None, &[]))
    }

    fn believe(&self, record: &RequestRecord, takes_unsigned: bool) -> Option<RequestRecord> {
        match record.signed {
            Some(_) => record.verified(&self.core.settings.root_key),
            None => takes_unsigned.then(|| record.clone()),
        }
    }

    /// A host whose unsigned records were passed over shows them again, once another bears it out.
    fn note_unsigned(&mut self, join: &Join, is_believed: bool) {
        self.core.unsigned.remove(&join.host);
        let mut signatures = join.records.iter().map(|it| &it.signed);
        if let Some(None) = signatures.next().or(join.volumes.first().map(|it| &it.signed)) {
            for (other, was_believed) in &mut self.core.unsigned {
                if is_believed && !std::mem::replace(was_believed, true) {
                    self.core.heard.remove(other);
                }
            }
            self.core.unsigned.insert(join.host.clone(), is_believed);
        }
    }

    /// An agent of this release keeps the signatures of what it saves.
    pub(super) fn note_saved_by(&mut self, host: &str) {
        let own = || self.core.settings.release.to_string();
        if self.core.unsigned.contains_key(host) && self.objects().hosts[host].version == Some(own()) {
            self.core.unsigned.remove(host);
        }
    }

    /// A rebuilt control machine may learn of an upgrade only from the records that it is `shown`.
    fn takes_unsigned(&self, from: Option<&String>, shown: &[RequestRecord]) -> bool {
        let settings = &self.core.settings;
        let shown = shown.iter().filter(|it| it.upgrade().is_some());
        let shown = Vec::from_iter(shown.filter_map(|it| it.verified(&settings.root_key)));
        let upgrades = || shown.iter().filter_map(RequestRecord::upgrade).chain(self.objects().upgrade());
        if (settings.is_finalized)() || upgrades().any(|it| it.format >= 2) {
            return false;
        }
        let others = self.core.unsigned.keys().filter(|host| Some(*host) != from).count();
        others + usize::from(from.is_some()) >= 2
            || !settings.expects_signatures && !upgrades().any(Upgrade::has_moved_every_zone)
    }
}
