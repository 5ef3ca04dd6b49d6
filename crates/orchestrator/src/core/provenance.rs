//! Which of the records and labels that a host brings are this installation's. Nothing else of them is looked at.

use ebb_api::{ClusterRecord, Join, RecordKey, RequestRecord, Subject, Volume, VolumeLabel};

use super::Transaction;

impl Transaction<'_> {
    /// Leaves in `join.records` those that can be believed, the labels' among them. Takes out, and returns, the volumes that
    /// nothing vouches for.
    pub(super) fn authenticate(&mut self, join: &mut Join) -> Vec<Volume> {
        let mut records = Vec::from_iter(join.records.iter().filter_map(|it| self.authentic(it)));
        join.records_may_be_old |= records.is_empty() || records.len() < join.records.len();
        let labelled = join.volumes.iter().flat_map(VolumeLabel::records);
        records.extend(labelled.filter_map(|it| self.authentic(&it)));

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
        record.verified(&self.core.settings.root_key)
    }
}
