//! Keeping what people ask of a host in the labels of every cluster that it serves. The host's own labels won't do,
//! since it is often away when it is retired, forgotten or put in maintenance.

use std::collections::BTreeSet;

use ebb_api::{Host, HostRequests, VolumeLabel};

use super::Transaction;

fn requests_of(host: &Host) -> HostRequests {
    let Host { retiring, forgotten, maintenance_until, ref history, .. } = *host;
    HostRequests { retiring, forgotten, maintenance_until, history: history.clone() }
}

impl Transaction<'_> {
    /// After a request about these hosts.
    pub(super) fn note_host_requests(&mut self, names: &[String]) {
        for mut cluster in Vec::from_iter(self.objects().clusters.values().cloned()) {
            let name = cluster.name().to_owned();
            let hosts = Vec::from_iter(self.hosts_of(&name));
            let (is_whole, noted) = (!cluster.requests.adopted, &mut cluster.requests.hosts);
            if is_whole {
                let in_use = BTreeSet::from_iter(hosts.iter().map(|host| host.metadata.uid));
                noted.retain(|uid, _| in_use.contains(uid));
            }
            for host in hosts.into_iter().filter(|host| names.contains(&host.metadata.name)) {
                let mut asked = requests_of(host);
                let earlier = noted.entry(host.metadata.uid).or_default();
                asked.history.merge(&earlier.history);
                *earlier = asked;
            }
            if cluster != self.objects().clusters[&name] {
                self.put_cluster(cluster);
            }
        }
    }

    /// Returns whether the store had missed a request about a host of the label's cluster.
    pub(super) fn adopt_host_requests(&mut self, label: &VolumeLabel) -> bool {
        let known = &self.objects().clusters[&label.volume.cluster];
        let mut noted = known.requests.hosts.clone();
        for (&uid, theirs) in &label.requests.hosts {
            if noted.get(&uid).is_none_or(|ours| theirs.history > ours.history) {
                noted.insert(uid, theirs.clone());
            }
        }
        // A host's history stays as it is, because it also stands for the host's place, which isn't known here.
        let corrected = |host: &Host| {
            let asked = noted.get(&host.metadata.uid).filter(|asked| asked.history > host.history)?;
            let HostRequests { retiring, forgotten, maintenance_until, .. } = *asked;
            Some(Host { retiring, forgotten, maintenance_until, ..host.clone() }).filter(|it| it != host)
        };
        let missed = Vec::from_iter(self.objects().hosts.values().filter_map(corrected));
        if noted != known.requests.hosts {
            let mut cluster = known.clone();
            cluster.requests.hosts = noted;
            self.put_cluster(cluster);
        }
        let has_missed = !missed.is_empty();
        if has_missed {
            missed.into_iter().for_each(|host| self.put_host(host));
            self.void_plans();
        }
        has_missed
    }
}
