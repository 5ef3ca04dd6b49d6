//! Adopting the records that a joining host has, after the store was lost or put back to an old copy. With a store that is
//! current, none of this changes anything.
//!
//! Hosts join in any order and any copy may be old. The highest serial wins whole, so the result doesn't depend on who
//! is first.

use std::collections::BTreeMap;

use ebb_api::{
    Change, Cluster, ClusterRecord, Host, HostRequests, Join, Keepers, Machine, Metadata, RecordKey,
    RequestRecord, Requests, Subject, Volume, validate_name,
};
use ebb_protocol::{ClusterId, MemberId, guard::Guard};

use super::{Transaction, graves};

impl Transaction<'_> {
    pub(super) fn adopt_records(&mut self, join: &Join) {
        let mut newest = BTreeMap::<RecordKey, RequestRecord>::new();
        for record in &join.records {
            if newest.get(&record.subject.key()).is_none_or(|other| record.serial > other.serial) {
                newest.insert(record.subject.key(), record.clone());
            }
        }
        let keepers =
            [&newest, &self.objects().records].into_iter().filter_map(|it| it.get(&RecordKey::Keepers));
        let keepers = keepers.max_by_key(|record| record.serial).cloned();
        let is_void = |record: &RequestRecord| keepers.as_ref().is_some_and(|it| graves::is_void(record, it));
        newest.retain(|_, record| !is_void(record));
        let is_news = |record: &RequestRecord| match self.objects().records.get(&record.subject.key()) {
            Some(known) if is_void(known) => true,
            Some(known) if Guard::LaterRequestWins.holds() => record.serial > known.serial,
            known => known != Some(record),
        };
        let (mut news, stale): (Vec<_>, Vec<_>) = newest.into_values().partition(is_news);
        news.iter().for_each(|record| self.note_foreign_serial(record.serial));
        let namesakes = self
            .objects()
            .clusters
            .values()
            .filter(|it| !it.predecessors.is_empty())
            .filter(|it| self.objects().records.get(&RecordKey::Cluster(it.id)).is_some_and(is_void));
        for namesake in Vec::from_iter(namesakes.cloned()) {
            self.remove_cluster(&namesake, true);
        }
        self.follow_destructions(join);
        self.drop_joins_revoked_by(&news);
        // A grave may free a name.
        news.sort_by_key(|record| !matches!(record.subject, Subject::Grave(_)));
        for record in news {
            let copy = self.copy_among(&record);
            self.adopt_record(record, &join.host);
            if let Some(cluster) = copy.and_then(|id| self.cluster_by_id(id)) {
                self.disown(cluster.clone());
            }
        }
        for record in stale {
            if let Subject::Cluster(record) = record.subject {
                self.adopt_facts(&record);
            }
        }
    }

    fn adopt_record(&mut self, mut record: RequestRecord, from: &str) {
        if let Subject::Cluster(cluster) = &mut record.subject {
            cluster.secret.encrypt(&self.core.settings.root_key);
        }
        if let Subject::Cluster(cluster) = &record.subject
            && self.is_buried(cluster.id)
        {
            if !cluster.requests.restored && !self.is_grave_numbered(cluster.id) {
                return;
            }
            // Its destruction was never saved, or was undone. Hosts that have joined must show their labels again.
            for volume in self.spare_folders(cluster.id) {
                self.core.heard.remove(&volume.host);
            }
        }
        self.put_record(record.clone());
        let changes = self.changes_made();
        match record.subject {
            Subject::Term
            | Subject::Authority(_)
            | Subject::Revocation(..)
            | Subject::Upgrade(_)
            | Subject::Token(_) => {}
            Subject::Keepers(keepers) => self.list_keepers(&keepers),
            Subject::Host(name, asked) => {
                if let Some(host) = self.objects().hosts.get(&name).cloned() {
                    self.update_host(asked.applied_to(host));
                }
            }
            Subject::Machine(name, Some(machine)) => self.adopt_machine(&name, &machine),
            Subject::Machine(name, None) => self.adopt_vacancy(&name),
            Subject::Cluster(record) => self.adopt_cluster(&record, from),
            Subject::Grave(grave) => self.adopt_grave(grave, from),
            Subject::Roster(cluster, _) => self.follow_roster(cluster),
            Subject::Rollout(..) if !Guard::RolloutsAreAdopted.holds() => {}
            Subject::Rollout(_, Some(rollout)) => self.put_rollout(*rollout),
            Subject::Rollout(name, None) => self.change(Change::Rollout(name, None)),
        }
        if self.changes_made() > changes {
            self.note_adoption();
        }
    }

    pub(super) fn note_adoption(&mut self) {
        self.core.adopted_at.get_or_insert(self.now.monotonic);
    }

    /// One that the store doesn't have, with whatever people have asked of it.
    pub(super) fn new_host(&mut self, name: &str, zone: &str) -> Host {
        let host = Host { metadata: self.new_metadata(name), ready: false, ..Host::new(name, zone) };
        match self.objects().subject(&RecordKey::Host(name.into())) {
            Some(Subject::Host(_, asked)) if !self.is_vacant(name) => asked.applied_to(host),
            _ => host,
        }
    }

    fn is_vacant(&self, name: &str) -> bool {
        matches!(self.objects().subject(&RecordKey::Machine(name.into())), Some(Subject::Machine(_, None)))
    }

    fn update_host(&mut self, host: Host) {
        if self.objects().hosts.get(&host.metadata.name) != Some(&host) {
            self.put_host(host);
        }
    }

    /// So that a person can see which hosts the store waits for, and forget them.
    fn list_keepers(&mut self, keepers: &Keepers) {
        for (name, zone) in keepers.hosts() {
            if !self.objects().hosts.contains_key(name) && !self.is_vacant(name) {
                let host = self.new_host(name, zone);
                self.put_host(host);
            }
        }
    }

    fn adopt_machine(&mut self, name: &str, machine: &Machine) {
        let known = self.objects().hosts.get(name).cloned();
        let mut host = known.unwrap_or_else(|| self.new_host(name, &machine.zone));
        // Whoever has joined under the name must claim it again.
        if host.place() != machine.place && self.core.heard.remove(name).is_some() {
            host.ready = false;
        }
        self.update_host(machine.applied_to(host));
    }

    /// The host was forgotten, and its last member left. An old store still has those members to remove.
    fn adopt_vacancy(&mut self, name: &str) {
        let Some(host) = self.objects().hosts.get(name).cloned() else { return };
        // A machine that comes back after that is a new host.
        let forgotten = !self.core.heard.contains_key(name);
        let asked = HostRequests { forgotten, ..HostRequests::default() };
        self.put_host(asked.applied_to(Host { ready: host.ready && !forgotten, ..host }));
        self.drop_emptied_hosts();
    }

    pub(super) fn cluster_by_id(&self, id: ClusterId) -> Option<&Cluster> {
        self.objects().clusters.values().find(|cluster| cluster.id == id)
    }

    /// Does nothing while another cluster has its name.
    pub(super) fn adopt_cluster(&mut self, record: &ClusterRecord, from: &str) {
        let name = &record.metadata.name;
        self.bury_predecessors(record);
        self.drop_unsaved_namesake(name, record.id, record.requests.number());
        let known = self.objects().clusters.get(name).cloned();
        if validate_name("cluster", name).is_err() || known.as_ref().is_some_and(|it| it.id != record.id) {
            return;
        }
        let draft = || Cluster::draft(record.metadata.clone(), record.id, record.spec.clone());
        let mut cluster = known.clone().unwrap_or_else(draft);
        self.add_facts(&mut cluster, record);
        let ClusterRecord { metadata, mut secret, spec, layout, requests, predecessors, .. } = record.clone();
        secret.encrypt(&self.core.settings.root_key);
        // No generation may stand for two specs, or `--if-generation` would pass on the wrong one.
        let generation =
            metadata.generation.max(cluster.metadata.generation + u64::from(spec != cluster.spec));
        let Requests { claims, adopted, kept, keeps_found_volumes, recoveries, .. } = cluster.requests;
        cluster = Cluster {
            metadata: Metadata {
                generation,
                resource_version: cluster.metadata.resource_version,
                ..metadata
            },
            requests: Requests { claims, adopted, kept, keeps_found_volumes, recoveries, ..requests },
            endpoint: cluster.endpoint.or(record.endpoint),
            spec,
            layout,
            predecessors,
            ..cluster
        };
        cluster.state.settled_config = record.settled_config.or(cluster.state.settled_config);
        cluster.state.previous_config = record.previous_config;
        cluster.state.founding = record.founding;
        // No record says which ports have saved its users.
        let stored = self.objects().secrets.get(name);
        (secret.are_users_awaited, secret.is_tls_awaited) = match stored {
            Some(it) if it.users == secret.users => (it.are_users_awaited, it.is_tls_awaited),
            _ if record.endpoint.is_none() => (false, false),
            _ => (true, secret.users.need_tls),
        };
        if known.as_ref() == Some(&cluster) && stored == Some(&secret) {
            return;
        }
        // A person may have accepted the latency since this store noted it.
        cluster.state.accept_latency();
        cluster.state.adopted_micros = record.usual_micros;
        cluster.requests.adopted |= cluster.state.initialised;
        self.change(Change::Secret(name.clone(), Some(secret)));
        if cluster.requests.deleted {
            self.remove_pods_of(name);
        }
        self.mark_kept_volumes(&cluster);
        self.put_cluster(cluster);
        self.follow_roster(record.id);
        let (generation, members) = (record.metadata.generation, record.spec.members);
        let message = format!(
            "the store was lost or old; took generation {generation}, with {members} members, from {from}"
        );
        self.warn(Some(name), "Adopted", message);
    }

    fn adopt_facts(&mut self, record: &ClusterRecord) {
        let Some(known) = self.cluster_by_id(record.id) else { return };
        let mut cluster = known.clone();
        self.add_facts(&mut cluster, record);
        if cluster != *known {
            self.mark_kept_volumes(&cluster);
            self.put_cluster(cluster);
        }
    }

    /// That the database has run, or was recovered, is no request. It stays true even if the record that tells of it loses.
    fn add_facts(&self, cluster: &mut Cluster, record: &ClusterRecord) {
        cluster.state.initialised |= record.initialised;
        cluster.state.presumed &= !record.initialised;
        cluster.state.lineage = cluster.state.lineage.max(record.lineage);
        self.learn_of_recoveries(cluster, &record.requests);
    }

    fn follow_roster(&mut self, id: ClusterId) {
        let Some((roster, cluster)) = self.objects().roster(id).zip(self.cluster_by_id(id)) else { return };
        let (last, mut cluster) = (roster.last, cluster.clone());
        // This store never had these saved, and another may have used their numbers since.
        let is_void = |(member, volume): &(MemberId, &Volume)| {
            volume.is_pending && roster.volumes.get(member).is_none_or(|(_, uid)| *uid != volume.metadata.uid)
        };
        let void = self.objects().volumes_of(cluster.name()).filter(is_void);
        for name in Vec::from_iter(void.map(|(_, volume)| volume.metadata.name.clone())) {
            self.remove_pod(&name);
            self.change(Change::Volume(name, None));
        }
        if last >= cluster.state.next_member {
            super::found_volumes::note_unknown_member(&mut cluster, last);
            self.put_cluster(cluster);
        }
    }
}
