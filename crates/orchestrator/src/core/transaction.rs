//! Changes that take effect together or not at all.

use std::collections::BTreeSet;

use ebb_api::{
    Change, Cluster, Event, Grave, Host, Ledger, Metadata, Objects, Pod, Record, Result, Rollout, Uid,
    Volume, split_member_name,
};
use ebb_protocol::ClusterId;
use rand::Rng;

use super::{Core, Entry, Now};

/// Changes the objects in place, so that later steps see earlier ones, and undoes them if dropped uncommitted.
pub(super) struct Transaction<'a> {
    pub core: &'a mut Core,
    pub now: Now,
    /// It carries out what a person has asked for.
    pub is_request: bool,
    /// Choosing them takes a look at every host and volume.
    pub concerns_keepers: bool,
    /// It is a host's word about itself. What follows for the others can wait for the next tick.
    pub is_report: bool,
    entries: Vec<Entry>,
    undo: Vec<Change>,
    events: u64,
    /// Members seen to fail, by name. They void the tickets that are out.
    failed: BTreeSet<String>,
}

#[derive(Default)]
struct Savepoint {
    entries: usize,
    undo: usize,
    events: u64,
}

impl<'a> Transaction<'a> {
    pub fn begin(core: &'a mut Core, now: Now) -> Self {
        let (is_request, concerns_keepers, entries, undo, events, failed) = Default::default();
        Transaction {
            core,
            now,
            is_request,
            concerns_keepers,
            is_report: false,
            entries,
            undo,
            events,
            failed,
        }
    }

    /// Commits, or for a dry run undoes everything.
    pub fn finish(mut self, keep: bool) -> Vec<Entry> {
        let is_heartbeat = self.is_report && !self.concerns_keepers && self.entries.is_empty();
        if !keep || is_heartbeat {
            return Vec::new();
        }
        self.record_changes_from(0, self.is_request);
        if std::mem::take(&mut self.core.must_migrate) {
            self.record_old_store();
        }
        if self.concerns_keepers {
            let recorded = self.undo.len();
            self.attend_to_keepers();
            self.judge_inherited_clusters();
            self.record_changes_from(recorded, false);
        }
        self.note_unheard_hosts();
        self.review_seals();
        self.place_operator();
        super::invariants::check(self.objects(), &self.undo);
        self.undo.clear();
        for (cluster, member) in self.failed.iter().filter_map(|name| split_member_name(name)) {
            self.core.tickets.values_mut().for_each(|ticket| ticket.note_failure(cluster, member));
        }
        let mut entries = std::mem::take(&mut self.entries);
        entries.iter_mut().for_each(|entry| self.name_its_cluster(entry));
        if !entries.is_empty() {
            entries.push(Entry::Version(self.version()));
        }
        entries.iter().for_each(|entry| self.core.absorb(entry));
        entries
    }

    /// Due at the end, since a row may be written before the cluster that it tells of.
    fn name_its_cluster(&self, entry: &mut Entry) {
        let (name, id) = match entry {
            Entry::Event(it) => (&it.cluster, &mut it.cluster_id),
            Entry::Audit(it) if it.version == self.version() => (&it.row.cluster, &mut it.row.cluster_id),
            _ => return,
        };
        *id = name.as_ref().map(|name| self.objects().clusters.get(name).map(|it| it.id).unwrap_or_default());
    }

    /// The hosts for which something may follow from this transaction.
    pub fn hosts_concerned(&self) -> Vec<&Host> {
        if !self.is_report || self.concerns_keepers {
            return self.objects().hosts.values().collect();
        }
        let changed =
            self.undo.iter().filter_map(|it| if let Change::Host(name, _) = it { Some(name) } else { None });
        BTreeSet::from_iter(changed).into_iter().filter_map(|name| self.objects().hosts.get(name)).collect()
    }

    fn record_changes_from(&mut self, first: usize, is_request: bool) {
        let changed = self.undo.split_off(first);
        self.record_changes(&changed, is_request);
        self.undo.splice(first..first, changed);
    }

    /// Runs `work`, and undoes whatever it changed if it fails.
    pub fn attempt<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let savepoint = self.savepoint();
        work(self).inspect_err(|_| self.roll_back_to(savepoint))
    }

    /// Runs `work` for its result alone.
    pub fn rehearse<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let savepoint = self.savepoint();
        let result = work(self);
        self.roll_back_to(savepoint);
        result
    }

    fn savepoint(&self) -> Savepoint {
        Savepoint { entries: self.entries.len(), undo: self.undo.len(), events: self.events }
    }

    fn roll_back_to(&mut self, savepoint: Savepoint) {
        self.entries.truncate(savepoint.entries);
        self.events = savepoint.events;
        let objects = &mut self.core.objects;
        for change in self.undo.drain(savepoint.undo..).rev() {
            match change {
                Change::Record(cluster, 0, _) => drop(objects.ledgers.remove(&cluster)),
                Change::Record(cluster, index, _) => {
                    objects.ledgers.entry(cluster).or_default().drop_from(index)
                }
                change => objects.apply(change),
            }
        }
    }

    pub fn objects(&self) -> &Objects {
        &self.core.objects
    }

    /// The version that this transaction will have.
    pub fn version(&self) -> u64 {
        self.core.objects.version + 1
    }

    pub fn changes_made(&self) -> usize {
        self.undo.len()
    }

    /// This transaction's too.
    pub fn graves(&self) -> impl Iterator<Item = &Grave> {
        let new =
            self.entries.iter().filter_map(|it| if let Entry::Grave(it) = it { Some(it) } else { None });
        self.core.graves.values().chain(new)
    }

    pub fn new_uid(&mut self) -> Uid {
        Uid(self.core.random.random())
    }

    pub fn new_metadata(&mut self, name: &str) -> Metadata {
        Metadata::new(name, self.new_uid(), self.now.wall)
    }

    pub fn change(&mut self, change: Change) {
        self.undo.push(self.objects().inverse(&change));
        self.core.objects.apply(change.clone());
        self.entries.push(Entry::Change(Box::new(change)));
    }

    pub fn save(&mut self, entry: Entry) {
        self.entries.push(entry);
    }

    pub fn put_host(&mut self, mut host: Host) {
        host.metadata.resource_version = self.version();
        self.change(Change::Host(host.metadata.name.clone(), Some(host)));
    }

    pub fn put_cluster(&mut self, mut cluster: Cluster) {
        self.tell_users_of_tls(&cluster);
        self.mark_if_new(&mut cluster);
        cluster.metadata.resource_version = self.version();
        self.change(Change::Cluster(cluster.name().into(), Some(Box::new(cluster))));
    }

    pub fn put_rollout(&mut self, mut rollout: Rollout) {
        rollout.metadata.resource_version = self.version();
        self.change(Change::Rollout(rollout.name().into(), Some(Box::new(rollout))));
    }

    pub fn put_volume(&mut self, mut volume: Volume) {
        volume.metadata.resource_version = self.version();
        self.change(Change::Volume(volume.metadata.name.clone(), Some(volume)));
    }

    pub fn put_pod(&mut self, mut pod: Pod) {
        pod.metadata.resource_version = self.version();
        self.change(Change::Pod(pod.metadata.name.clone(), Some(pod)));
    }

    pub fn remove_pod(&mut self, name: &str) {
        if self.objects().pods.contains_key(name) {
            self.note_failure(name);
            self.change(Change::Pod(name.into(), None));
        }
    }

    pub fn remove_pods_of(&mut self, cluster: &str) {
        let pods = self.objects().pods_of(cluster).map(|(_, pod)| pod.metadata.name.clone());
        Vec::from_iter(pods).iter().for_each(|pod| self.remove_pod(pod));
    }

    pub fn append(&mut self, cluster: ClusterId, record: Record) {
        let index = self.objects().ledgers.get(&cluster).map_or(0, Ledger::next_index);
        self.change(Change::Record(cluster, index, record));
    }

    pub fn note_failure(&mut self, member: &str) {
        self.failed.insert(member.into());
    }

    pub fn event(&mut self, cluster: Option<&str>, warning: bool, reason: &str, message: String) {
        self.events += 1;
        self.save(Entry::Event(Event {
            sequence: self.core.last_event + self.events,
            at: self.now.wall,
            cluster: cluster.map(Into::into),
            cluster_id: None,
            warning,
            reason: reason.into(),
            message,
        }));
    }

    pub fn notice(&mut self, cluster: Option<&str>, reason: &str, message: String) {
        self.event(cluster, false, reason, message);
    }

    pub fn warn(&mut self, cluster: Option<&str>, reason: &str, message: String) {
        self.event(cluster, true, reason, message);
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        self.roll_back_to(Savepoint::default());
    }
}
