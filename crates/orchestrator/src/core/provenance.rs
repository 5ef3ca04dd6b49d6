//! Which of the records and labels that a host brings are this installation's. Only a conversion looks at any
//! that is unsigned.

use ebb_api::{ClusterRecord, Join, RecordKey, RequestRecord, Subject, Volume, VolumeLabel};

use super::Transaction;

pub(super) const ADVICE_ON_UNSIGNED: &str =
    "if a release before 0.5.0 ran last, run `ebb down` and `ebb up --convert` on the control machine";

impl Transaction<'_> {
    /// Leaves in `join.records` those that can be believed, the labels' among them. Takes out, and returns, the volumes that
    /// nothing vouches for.
    pub(super) fn authenticate(&mut self, join: &mut Join) -> Vec<Volume> {
        self.note_unsigned(join);
        let is_read = |it: &RequestRecord| self.is_converted(it) || self.authentic(it).is_some();
        join.records_may_be_old |= join.records.is_empty() || !join.records.iter().all(is_read);
        let mut records = Vec::from_iter(join.records.iter().filter_map(|it| self.authentic(it)));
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
        record.verified(&self.core.settings.root_key).filter(|it| !self.is_left_behind(it))
    }

    /// They never count. But they may be all that is left of an earlier release's requests, so a person is told.
    fn note_unsigned(&mut self, join: &Join) {
        let is_news = |it: RequestRecord| {
            let stored = self.objects().records.get(&it.subject.key());
            it.signed.is_none()
                && !self.is_converted(&it)
                && stored.is_none_or(|known| it.serial > known.serial)
        };
        if self.core.term.number().is_some() || !records_in(join).any(is_news) {
            self.core.unsigned.remove(&join.host);
        } else if self.core.unsigned.insert(join.host.clone()) {
            let message =
                format!("{} has unsigned records, which don't count; {ADVICE_ON_UNSIGNED}", join.host);
            self.warn(None, "UnsignedRecords", message);
        }
    }
}

pub(super) fn records_in(join: &Join) -> impl Iterator<Item = RequestRecord> {
    join.records.iter().cloned().chain(join.volumes.iter().flat_map(VolumeLabel::records))
}
