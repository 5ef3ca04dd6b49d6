//! What a volume's folder says about itself.

use serde::{Deserialize, Serialize};

use super::{Place, Volume};
use crate::{ClusterRecord, Machine, Objects, RecordKey, RequestRecord, Serial, Signed, Subject};

/// What an agent keeps on disk with a volume: whose it is, and the records of its cluster and its host, so that the
/// volumes are enough to run a cluster again. It holds the cluster's secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeLabel {
    pub volume: Volume,
    /// Of `cluster`.
    pub serial: Serial,
    pub cluster: ClusterRecord,
    /// Of the record that those two make.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed: Option<Signed>,
    pub hosts: Vec<RequestRecord>,
}

impl VolumeLabel {
    /// Leaves out what changes at each start of a pod, since a label is synced whenever it changes.
    pub fn new(volume: &Volume, objects: &Objects) -> Option<Self> {
        let mut volume = Volume { address: None, new_address: false, is_pending: false, ..volume.clone() };
        volume.metadata.resource_version = 0;
        let RequestRecord { serial, subject, signed } =
            objects.records.get(&RecordKey::Cluster(volume.cluster_id))?;
        let Subject::Cluster(cluster) = subject.clone() else { return None };
        let keys = [RecordKey::Host(volume.host.clone()), RecordKey::Machine(volume.host.clone())];
        let hosts = keys.iter().filter_map(|key| objects.records.get(key)).cloned().collect();
        Some(VolumeLabel { volume, serial: *serial, cluster: *cluster, signed: signed.clone(), hosts })
    }

    pub fn records(&self) -> impl Iterator<Item = RequestRecord> {
        let subject = Subject::Cluster(self.cluster.clone().into());
        self.hosts.iter().cloned().chain([RequestRecord {
            serial: self.serial,
            subject,
            signed: self.signed.clone(),
        }])
    }

    /// The machine on which the label was written. The first release didn't say.
    pub fn machine(&self) -> Option<&Machine> {
        self.hosts.iter().find_map(|record| match &record.subject {
            Subject::Machine(_, machine) => machine.as_ref(),
            _ => None,
        })
    }

    pub fn was_written_in(&self, place: &Place) -> bool {
        self.machine().is_some_and(|machine| machine.place.is_same(place))
    }
}
