//! Keeping what people ask of a host in the labels of every cluster that it serves. The host's own labels won't do,
//! since it is often away when it is retired, forgotten or put in maintenance. A retired host ends up with no labels
//! at all, so every cluster keeps a retirement.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Host, HostRequests, VolumeLabel};

use super::Transaction;

fn requests_of(host: &Host) -> HostRequests {
    let Host { retiring, forgotten, maintenance_until, ref history, .. } = *host;
    HostRequests {
        name: host.metadata.name.clone(),
        retiring,
        forgotten,
        maintenance_until,
        history: history.clone(),
    }
}

/// A forgotten host's name is free for another.
fn is_retired(asked: &HostRequests) -> bool {
    asked.retiring && !asked.forgotten
}

impl Transaction<'_> {
    /// After a request about these hosts.
    pub(super) fn note_host_requests(&mut self, names: &[String]) {
        for mut cluster in Vec::from_iter(self.objects().clusters.values().cloned()) {
            let name = cluster.name().to_owned();
            let hosts = &self.objects().hosts;
            let in_use = BTreeSet::from_iter(self.hosts_of(&name).map(|host| host.metadata.uid));
            let (is_whole, noted) = (!cluster.requests.adopted, &mut cluster.requests.hosts);
            if is_whole {
                let known = BTreeSet::from_iter(hosts.values().map(|host| host.metadata.uid));
                // The next request for a name must continue its history, whichever uid the host has by then.
                noted.retain(|uid, asked| {
                    known.contains(uid) || is_retired(asked) || hosts.contains_key(&asked.name)
                });
            }
            for host in names.iter().filter_map(|name| hosts.get(name)) {
                let (uid, mut asked) = (host.metadata.uid, requests_of(host));
                let earlier =
                    Vec::from_iter(noted.extract_if(.., |id, it| *id == uid || it.name == asked.name));
                earlier.iter().for_each(|(_, it)| asked.history.merge(&it.history));
                if in_use.contains(&uid) || host.retiring || !earlier.is_empty() {
                    noted.insert(uid, asked);
                }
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

    /// A lost store gives a host without volumes a new uid. It goes by the last request for its name, unless it has one of its own
    /// which that doesn't follow.
    pub(super) fn adopt_retirements_by_name(&mut self) {
        let objects = self.objects();
        let mut newest = BTreeMap::<&String, &HostRequests>::new();
        for asked in objects.clusters.values().flat_map(|cluster| cluster.requests.hosts.values()) {
            if newest.get(&asked.name).is_none_or(|other| asked.history > other.history) {
                newest.insert(&asked.name, asked);
            }
        }
        let corrected = |asked: &HostRequests| {
            let host = objects.hosts.get(&asked.name)?;
            let mut own =
                objects.clusters.values().filter_map(|it| it.requests.hosts.get(&host.metadata.uid));
            let is_known = host.history >= asked.history;
            let has_missed =
                !is_known && own.all(|own| asked.history > own.history) && host.retiring != is_retired(asked);
            (has_missed && self.volumes_on(&asked.name).next().is_none())
                .then(|| Host { retiring: is_retired(asked), ..host.clone() })
        };
        let missed = Vec::from_iter(newest.into_values().filter_map(corrected));
        if !missed.is_empty() {
            missed.into_iter().for_each(|host| self.put_host(host));
            self.void_plans();
        }
    }
}
