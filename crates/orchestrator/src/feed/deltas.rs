//! What each watch is sent, and when.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::{Change, Cluster, Cursor, Delta, Filter, OperatorState, RecordKey, member_name};
use futures::future::select_all;
use tokio::time::{Instant, timeout, timeout_at};

use super::topics::{Topic, host_of};
use super::{Feed, View};

/// A host goes through all the addresses that it follows at each batch of them, so batches come this far apart.
const BATCH_GAP_PER_ADDRESS: Duration = Duration::from_millis(3);
const LONGEST_BATCH_GAP: Duration = Duration::from_secs(3);
/// Ports wait for the time by which credentials end, and no change tells of it. So polls are short until they have it.
const SHORT_POLL: Duration = Duration::from_millis(500);

impl Feed {
    /// Waits up to `patience` for a change.
    pub async fn next_delta(&self, filter: &Filter, mut after: Cursor, mut patience: Duration) -> Delta {
        if self.clock.known_for() < 2 * SHORT_POLL {
            patience = patience.min(SHORT_POLL);
        }
        if let Filter::Host(host) = filter {
            self.until_due(host, after, patience).await;
            return self.read().delta(filter, after);
        }
        let news = self.until(|view| {
            let delta = view.delta(filter, after);
            after = delta.cursor;
            (patience.is_zero() || delta.reset || !delta.changes.is_empty()).then_some(delta)
        });
        let news = timeout(patience, news).await;
        let (now, credential_clock) = self.clocks();
        news.unwrap_or(Delta { cursor: after, reset: false, changes: Vec::new(), now, credential_clock })
    }

    async fn until_due(&self, host: &str, after: Cursor, patience: Duration) {
        let asked = Instant::now();
        loop {
            let (mut quiet, mut wait) = (Vec::new(), patience);
            {
                let View { objects, topics, boot, .. } = &*self.read();
                for (topic, log) in topics.of(objects, host, after.version) {
                    let has_news = log.since(after.version).is_none_or(|mut it| it.next().is_some());
                    match topic {
                        _ if after.boot != *boot || patience.is_zero() => return,
                        _ if !has_news => quiet.push(log.news.subscribe()),
                        Topic::Addresses(_) => wait = LONGEST_BATCH_GAP,
                        _ => return,
                    }
                }
                if wait < patience {
                    let clusters =
                        topics.clusters_of(host).filter_map(|(name, _)| objects.clusters.get(name));
                    wait = wait.min(BATCH_GAP_PER_ADDRESS * clusters.map(|it| it.spec.members).sum());
                }
            }
            let news = select_all(quiet.iter_mut().map(|news| Box::pin(news.changed())));
            if timeout_at(asked + wait, news).await.is_err() {
                return;
            }
        }
    }
}

impl View {
    /// The changes after a cursor that may concern a watch, or `None` if they are not all kept.
    fn after(&self, filter: &Filter, Cursor { boot, version }: Cursor) -> Option<Vec<&Logged>> {
        if boot != self.boot || version > self.objects.version {
            return None;
        }
        let Filter::Host(host) = filter else { return Some(self.since(version)?.collect()) };
        let mut numbers = BTreeSet::new();
        for (_, log) in self.topics.of(&self.objects, host, version) {
            numbers.extend(log.since(version)?);
        }
        Some(numbers.into_iter().map(|number| &self.recent[(number - self.dropped) as usize]).collect())
    }

    /// The changes that build a watch's copy from nothing, but for the records.
    fn whole(&self, filter: &Filter) -> Vec<Change> {
        let objects = &self.objects;
        let pass = |change| filtered(self, filter, &change, None);
        let Filter::Host(host) = filter else { return objects.as_changes().filter_map(pass).collect() };
        let volumes = Vec::from_iter(objects.volumes.values().filter(|it| it.host == *host));
        let records = volumes.iter().filter_map(|volume| {
            let (index, record) = objects.ledgers.get(&volume.cluster_id)?.newest(volume.member)?;
            pass(Change::Record(volume.cluster_id, index, record.clone()))
        });
        let pods = objects.pods.iter().filter(|(_, it)| it.host == *host);
        let tombstones = objects.tombstones.iter().filter(|(_, it)| it.host == *host);
        (objects.hosts.get(host).map(|it| Change::Host(host.clone(), Some(it.clone()))).into_iter())
            .chain(objects.clusters.keys().map(|name| self.for_hosts(name)))
            .chain(self.topics.clusters_of(host).flat_map(|(name, _)| self.contacts_of(name)))
            .chain(volumes.iter().map(|&it| Change::Volume(it.metadata.name.clone(), Some(it.clone()))))
            .chain(pods.map(|(name, it)| Change::Pod(name.clone(), Some(it.clone()))))
            .chain(tombstones.map(|(uid, it)| Change::Tombstone(*uid, Some(it.clone()))))
            .chain(records)
            .collect()
    }

    fn for_hosts(&self, cluster: &str) -> Change {
        Change::Cluster(cluster.into(), self.trimmed.get(cluster).cloned())
    }

    /// A cluster's secret and addresses.
    fn contacts_of<'a>(&'a self, cluster: &'a str) -> impl Iterator<Item = Change> {
        let secret =
            self.objects.secrets.get(cluster).map(|it| Change::Secret(cluster.into(), Some(it.clone())));
        let addresses = self.objects.addresses.get(cluster).into_iter().flatten();
        secret
            .into_iter()
            .chain(addresses.map(move |(id, at)| Change::Address(member_name(cluster, *id), Some(*at))))
    }

    fn delta(&self, filter: &Filter, after: Cursor) -> Delta {
        let (now, credential_clock) = self.clock.read();
        let Some(recent) = self.after(filter, after) else {
            let changes = self.with_records(filter, self.whole(filter), None);
            return Delta { cursor: self.cursor(), reset: true, changes, now, credential_clock };
        };
        // Of several versions of a cluster, only the last is worth sending.
        let (mut sent, mut records) = (BTreeSet::new(), BTreeSet::new());
        let concerns = |logged: &&Logged| match filter {
            Filter::All | Filter::Host(_) => true,
            Filter::Endpoints => logged.is_public,
            Filter::Upgrade => matches!(logged.change, Change::Request(RecordKey::Upgrade, _)),
        };
        let newest = recent.into_iter().rev().filter(concerns).filter(|logged| match &logged.change {
            Change::Cluster(name, _) => sent.insert(name),
            Change::Request(key, _) => records.insert(key),
            _ => true,
        });
        let mut changes: Vec<_> = newest
            .filter_map(|logged| filtered(self, filter, &logged.change, logged.removed.as_ref()))
            .collect();
        changes.reverse();
        if let Filter::Host(host) = filter {
            for (name, _) in self.topics.clusters_of(host).filter(|(_, since)| *since > after.version) {
                changes.push(self.for_hosts(name));
                changes.extend(self.contacts_of(name));
            }
        }
        let changes = self.with_records(filter, changes, Some(records));
        Delta { cursor: self.cursor(), reset: false, changes, now, credential_clock }
    }

    /// Adds the records that a host lacks for its folder and its labels. With no list of those that have `changed`, it
    /// lacks them all.
    fn with_records(
        &self,
        filter: &Filter,
        mut changes: Vec<Change>,
        changed: Option<BTreeSet<&RecordKey>>,
    ) -> Vec<Change> {
        if let Filter::Endpoints | Filter::Upgrade = filter
            && changed.as_ref().is_none_or(|keys| keys.contains(&RecordKey::Upgrade))
            && let Some(record) = self.objects.records.get(&RecordKey::Upgrade)
        {
            changes.push(Change::Request(RecordKey::Upgrade, Some(record.clone().into())));
        }
        if *filter == Filter::All {
            let records = &self.objects.records;
            let news = match &changed {
                Some(keys) => Vec::from_iter(keys.iter().filter_map(|key| records.get(key))),
                None => records.values().collect(),
            };
            // The operator ends their holds.
            let abandoned = news
                .into_iter()
                .filter(|it| matches!(&it.subject, ebb_api::Subject::Grave(it) if it.restore.is_some()));
            changes.extend(abandoned.map(|it| Change::Request(it.subject.key(), Some(it.clone().into()))));
        }
        let (Filter::Host(host), objects) = (filter, &self.objects) else { return changes };
        let labels = |key: &RecordKey| {
            let RecordKey::Cluster(id) = key else { return false };
            objects.roster(*id).is_some_and(|roster| roster.volumes.values().any(|(on, _)| on == host))
        };
        let is_keeper = objects.is_keeper(host);
        let is_wanted = |key: &&RecordKey| match key {
            RecordKey::Host(name) | RecordKey::Machine(name) => is_keeper || name == host,
            _ => objects.keeps(host, key) || labels(key),
        };
        // It may have become a keeper just now.
        let changed = changed.filter(|keys| !(keys.contains(&RecordKey::Keepers) && is_keeper));
        let mut keys: BTreeSet<_> = match changed {
            Some(keys) => keys.into_iter().filter(is_wanted).cloned().collect(),
            None if is_keeper => objects.records.keys().cloned().collect(),
            // Every host asks at a mass join, so none goes through the others' records, which come before the keepers'.
            None => {
                let own = [RecordKey::Term, RecordKey::Host(host.clone()), RecordKey::Machine(host.clone())];
                let common = objects.records.range(RecordKey::Keepers..).map(|(key, _)| key);
                common.filter(is_wanted).cloned().chain(own).collect()
            }
        };
        for change in &changes {
            if let Change::Volume(_, Some(volume)) = change {
                keys.insert(RecordKey::Cluster(volume.cluster_id));
            }
        }
        let records = keys.iter().filter_map(|key| objects.records.get_key_value(key));
        changes.extend(records.map(|(key, it)| Change::Request(key.clone(), Some(it.clone().into()))));
        changes
    }
}

/// Any request about a host moves every cluster's version, which matters only to the operator.
pub(super) fn is_public(before: &Change, after: &Change) -> bool {
    match (before, after) {
        (Change::Cluster(_, Some(before)), Change::Cluster(_, Some(after))) => {
            let mut before = trimmed(before);
            before.metadata.resource_version = after.metadata.resource_version;
            before != trimmed(after)
        }
        (Change::Volume(_, Some(before)), Change::Volume(_, Some(after))) => before.address != after.address,
        (Change::Volume(_, None), Change::Volume(_, Some(new))) => new.address.is_some(),
        _ => true,
    }
}

fn filtered(view: &View, filter: &Filter, change: &Change, removed: Option<&Change>) -> Option<Change> {
    let wanted = match filter {
        Filter::All => !matches!(change, Change::Request(..)) && !change.is_private(),
        Filter::Host(host) => match change {
            Change::Record(_, _, record) if record.stage == ebb_api::Stage::Verified => {
                view.objects.volumes.get(&record.member).is_some_and(|volume| volume.host == *host)
            }
            _ => host_of(removed.unwrap_or(change)) == Some(host),
        },
        Filter::Endpoints => false,
        Filter::Upgrade => return None,
    };
    match change {
        _ if wanted => Some(change.clone()),
        Change::Secret(..) => Some(change.clone()),
        Change::Cluster(name, _) => Some(view.for_hosts(name)),
        Change::Volume(name, volume) => {
            Some(Change::Address(name.clone(), volume.as_ref().and_then(|volume| volume.address)))
        }
        _ => None,
    }
}

/// Hosts need no more of the operator's state than where to look for the coordinators, and whom not to wait for or start.
pub(super) fn trimmed(cluster: &Cluster) -> Box<Cluster> {
    let mut cluster = Box::new(cluster.clone());
    let OperatorState { next_member, seed, initialised, lineage, coordinators, given_up, held_back, .. } =
        cluster.state;
    cluster.state = OperatorState {
        next_member,
        seed,
        initialised,
        lineage,
        coordinators,
        given_up,
        held_back,
        ..Default::default()
    };
    cluster.requests.claims.clear();
    cluster
}

pub struct Logged {
    pub version: u64,
    pub change: Change,
    pub created: bool,
    /// It shows to the hosts that it doesn't name.
    pub(super) is_public: bool,
    pub(super) topics: Vec<Topic>,
    /// For a removal, the object that was removed, as a change that sets it.
    pub removed: Option<Change>,
}
