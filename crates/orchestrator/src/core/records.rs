//! Keeps the record of requests in step with the objects.
//!
//! Nothing else need think of it: whatever a transaction changes is recorded as it commits. With a term, a change gets
//! the next serial of that term. Without one the store may be old, so the change is only a draft.

use std::collections::BTreeSet;

use ebb_api::{
    Change, Cluster, ClusterRecord, HostRequests, Machine, RecordKey, RequestRecord, Roster, Serial, Subject,
    Volume,
};
use ebb_protocol::{ClusterId, guard::Guard};

use super::Transaction;

impl Transaction<'_> {
    /// Records the objects that `changes` name, as they are now.
    pub(super) fn record_changes(&mut self, changes: &[Change], is_request: bool) {
        let mut seen = BTreeSet::new();
        let mut volumes = Vec::new();
        for change in changes {
            match change {
                Change::Cluster(name, _) if seen.insert(name) => self.record_cluster(name, is_request),
                Change::Host(name, _) => self.record_host(name),
                Change::Rollout(name, _) => {
                    self.set_record(Subject::of_rollout(name, self.objects().rollouts.get(name)))
                }
                Change::Volume(name, before) => {
                    volumes.extend(self.objects().volumes.get(name).or(before.as_ref()).cloned())
                }
                _ => {}
            }
        }
        volumes.retain(|volume| !self.is_roster_right_about(volume));
        for cluster in BTreeSet::from_iter(volumes.iter().map(|volume| volume.cluster_id)) {
            self.record_volumes(cluster, volumes.iter().filter(|volume| volume.cluster_id == cluster));
        }
    }

    /// Stores the records that were made up for an earlier release's store, and adds those that it lacks.
    pub(super) fn record_old_store(&mut self) {
        self.migrate_rollouts();
        Vec::from_iter(self.objects().records.values().cloned())
            .into_iter()
            .for_each(|it| self.put_record(it));
        self.record_changes(&Vec::from_iter(self.objects().as_changes()), false);
    }

    fn record_cluster(&mut self, name: &str, is_request: bool) {
        let Some(mut cluster) = self.objects().clusters.get(name).cloned() else { return };
        let secret = self.objects().secrets[name].clone();
        let subject = |cluster: &Cluster| Subject::Cluster(ClusterRecord::of(cluster, &secret).into());
        if is_request && !self.is_recorded(&subject(&cluster)) {
            self.count_request(&mut cluster);
            self.put_cluster(cluster.clone());
            if let Some(Subject::Cluster(before)) = self.objects().subject(&RecordKey::Cluster(cluster.id))
                && let Some(rollout) = self.note_request(&cluster, before.requests.number())
            {
                self.set_record(Subject::of_rollout(&rollout, self.objects().rollouts.get(&rollout)));
            }
        }
        self.set_record(subject(&cluster));
    }

    /// Terms are far apart, so starting from one passes whatever an earlier store has told the coordinators.
    pub(super) fn count_request(&self, cluster: &mut Cluster) {
        cluster.requests.count = (cluster.requests.number() + 1).max(self.core.term.number().unwrap_or(0));
    }

    /// For a request that changes nothing. It must still outrank an unsaved one that another store took.
    pub(super) fn reaffirm(&mut self, cluster: &mut Cluster) {
        self.renumber_as_it_is(&RecordKey::Cluster(cluster.id));
        cluster.requests.count = cluster.requests.count.max(self.core.term.number().unwrap_or(0));
    }

    pub(super) fn renumber_as_it_is(&mut self, key: &RecordKey) {
        self.objects().subject(key).cloned().into_iter().for_each(|subject| self.renumber(subject));
    }

    /// However many have saved a record of an earlier term, one of a term between could still turn up and win.
    pub(super) fn renumber_in_this_term(&mut self, key: &RecordKey) {
        if self.core.term.accepted().is_some_and(|term| term != self.objects().serial(key).term) {
            self.renumber_as_it_is(key);
        }
    }

    fn record_host(&mut self, name: &str) {
        let host = self.objects().hosts.get(name);
        let (machine, asked) = (host.map(Machine::of), host.map(HostRequests::of));
        self.set_record(Subject::Machine(name.into(), machine));
        let was_asked = self.objects().records.contains_key(&RecordKey::Host(name.into()));
        if let Some(asked) = asked.filter(|asked| was_asked || *asked != HostRequests::default()) {
            self.set_record(Subject::Host(name.into(), asked));
        }
    }

    fn is_stored(&self, volume: &Volume) -> bool {
        self.objects()
            .volumes
            .get(&volume.metadata.name)
            .is_some_and(|it| it.metadata.uid == volume.metadata.uid)
    }

    fn is_roster_right_about(&self, volume: &Volume) -> bool {
        let listed = self.objects().roster(volume.cluster_id).and_then(|it| it.volumes.get(&volume.member));
        listed.is_some_and(|(_, uid)| *uid == volume.metadata.uid) == self.is_stored(volume)
    }

    /// The rest of the roster stays, since a store that is being rebuilt doesn't have every volume yet.
    fn record_volumes<'v>(&mut self, cluster: ClusterId, changed: impl Iterator<Item = &'v Volume>) {
        let mut roster: Roster = self.objects().roster(cluster).cloned().unwrap_or_default();
        for volume in changed {
            roster.last = roster.last.max(volume.member);
            match self.is_stored(volume) {
                true => roster.volumes.insert(volume.member, (volume.host.clone(), volume.metadata.uid)),
                false => roster.volumes.remove(&volume.member),
            };
        }
        self.set_record(Subject::Roster(cluster, roster));
    }

    fn is_recorded(&self, subject: &Subject) -> bool {
        self.objects().subject(&subject.key()) == Some(subject)
    }

    pub(super) fn set_record(&mut self, subject: Subject) {
        if !self.is_recorded(&subject) {
            self.renumber(subject);
        }
    }

    /// Gives it a new serial, whether or not it has changed.
    pub(super) fn renumber(&mut self, subject: Subject) {
        let mut last = self.objects().serial(&subject.key());
        // A namesake's term is judged by `graves::is_void`, so its first draft has the term that it was created in.
        if matches!(&subject, Subject::Cluster(it) if !it.predecessors.is_empty())
            && !self.objects().records.contains_key(&subject.key())
        {
            last.term = self.core.term.number().unwrap_or(0);
        }
        let serial = match self.core.term.accepted() {
            Some(term) => Serial::new(term, self.version()),
            None if !Guard::DraftsGiveWay.holds() => Serial::new(last.term, u64::MAX),
            None => Serial { draft: last.draft + 1, ..last },
        };
        self.put_record(RequestRecord::unsigned(serial, subject));
    }

    pub(super) fn put_record(&mut self, mut record: RequestRecord) {
        record.sign(&self.core.settings.root_key);
        self.change(Change::Request(record.subject.key(), Some(record.into())));
    }
}
