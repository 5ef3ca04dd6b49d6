//! The stored state as readers see it, with the recent changes that watches follow.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, RwLock, RwLockReadGuard},
};

use ebb_api::{Change, Cluster, Cursor, Delta, Event, Filter, Objects, Record, RecordKey, Result};
use ebb_protocol::ClusterId;
use tokio::sync::watch;

use crate::clock::WallClock;
use crate::{Entry, Page};

/// A watch that falls further behind starts again from a full copy.
const CHANGES_KEPT: usize = 30_000;
/// Clusters and their records are large, so only this many versions of them are kept for watches.
const CLUSTER_VERSIONS_KEPT: usize = 700;

pub struct Feed {
    view: RwLock<View>,
    published: watch::Sender<()>,
    clock: WallClock,
}

pub struct View {
    pub objects: Objects,
    pub events: VecDeque<Event>,
    /// By their keys in the store.
    pub audit: std::collections::BTreeMap<String, crate::core::AuditEntry>,
    pub graves: std::collections::BTreeMap<ClusterId, ebb_api::Grave>,
    /// Of all ledgers, each one's in order.
    pages: Vec<Arc<Page>>,
    boot: u64,
    clock: WallClock,
    recent: VecDeque<Logged>,
    cluster_versions: usize,
    /// `recent` holds every change after this version.
    complete_after: u64,
}

pub struct Logged {
    pub version: u64,
    pub change: Change,
    pub created: bool,
    /// It shows to the hosts that it doesn't name.
    is_public: bool,
    /// For a removal, the object that was removed, as a change that sets it.
    pub removed: Option<Change>,
}

impl Feed {
    /// `history` is the stored events, audit, pages and graves, in key order.
    pub fn new(objects: Objects, history: Vec<Entry>, boot: u64, clock: WallClock) -> Self {
        let (mut events, mut pages, mut graves) = (Vec::new(), Vec::new(), std::collections::BTreeMap::new());
        let mut audit = std::collections::BTreeMap::new();
        for entry in history {
            match entry {
                Entry::Event(event) => events.push(event),
                Entry::Audit(entry) => drop(audit.insert(entry.key(), entry)),
                Entry::Page(page) => pages.push(page.into()),
                Entry::Grave(grave) => drop(graves.insert(grave.id, grave)),
                _ => {}
            }
        }
        events.sort_by_key(|event| event.sequence);
        let complete_after = objects.version;
        let view = View {
            objects,
            events: events.into(),
            audit,
            graves,
            pages,
            boot,
            clock: clock.clone(),
            recent: VecDeque::new(),
            cluster_versions: 0,
            complete_after,
        };
        Feed { view: RwLock::new(view), published: watch::Sender::new(()), clock }
    }

    /// By the clock that dates the objects.
    pub fn now(&self) -> jiff::Timestamp {
        self.clock.now()
    }

    pub fn read(&self) -> RwLockReadGuard<'_, View> {
        self.view.read().expect("a panic ends the process")
    }

    pub fn publish(&self, entries: Vec<Entry>) {
        let mut view = self.view.write().expect("a panic ends the process");
        entries.into_iter().for_each(|entry| view.take(entry));
        drop(view);
        self.published.send_replace(());
    }

    /// Every record ever written. Pages are unpacked while the view is free for others.
    pub fn ledger(&self, cluster: ClusterId) -> Result<Vec<Record>> {
        let (mut archived, mut unpacked) = (Vec::new(), 0);
        loop {
            let view = self.read();
            let pages =
                Vec::from_iter(view.pages[unpacked..].iter().filter(|it| it.cluster == cluster).cloned());
            if pages.is_empty() {
                return Ok(view.objects.audit_trail(cluster, archived));
            }
            unpacked = view.pages.len();
            drop(view);
            for page in pages {
                archived.extend(page.unpack()?);
            }
        }
    }

    /// Looks again after each publication, until `look` finds something.
    pub async fn until<T>(&self, mut look: impl FnMut(&View) -> Option<T>) -> T {
        let mut published = self.published.subscribe();
        loop {
            if let Some(found) = look(&self.read()) {
                return found;
            }
            published.changed().await.expect("the feed holds the sender");
        }
    }
}

impl View {
    /// Destroyed or not. Members' numbers go on from one namesake to the next.
    pub fn last_cluster_named(&self, name: &str) -> Result<ClusterId> {
        let grave =
            self.graves.values().filter(|grave| grave.name == name).max_by_key(|grave| grave.next_member);
        crate::lookup::cluster(&self.objects, name)
            .map(|it| it.id)
            .or_else(|error| grave.map(|it| it.id).ok_or(error))
    }

    fn take(&mut self, entry: Entry) {
        match entry {
            Entry::Change(change) => {
                let before = self.objects.inverse(&change);
                let is_public = is_public(&before, &change);
                let (created, removed) = (before.is_removal(), change.is_removal().then_some(before));
                self.objects.apply((*change).clone());
                self.cluster_versions += usize::from(is_large(&change));
                self.recent.push_back(Logged {
                    version: self.objects.version + 1,
                    change: *change,
                    created,
                    is_public,
                    removed,
                });
            }
            Entry::Event(event) => {
                tracing::info!(
                    "{} {}: {}",
                    event.cluster.as_deref().unwrap_or("-"),
                    event.reason,
                    event.message
                );
                if self.events.len() as u64 == Entry::EVENTS_KEPT {
                    self.events.pop_front();
                }
                self.events.push_back(event);
            }
            Entry::Audit(entry) => {
                tracing::info!("audit: {}", serde_json::json!(entry.row));
                self.audit.insert(entry.key(), entry);
            }
            Entry::Version(version) => {
                self.objects.version = version;
                self.trim();
            }
            Entry::Page(page) => {
                self.objects.drop_records_before(page.cluster, page.end, &page.destroyed);
                self.pages.push(page.into());
            }
            Entry::Grave(grave) => drop(self.graves.insert(grave.id, grave)),
            Entry::Archived(..) | Entry::ReplacesLostStore(_) => {}
        }
    }

    fn trim(&mut self) {
        while self.recent.len() > CHANGES_KEPT || self.cluster_versions > CLUSTER_VERSIONS_KEPT {
            let Some(oldest) = self.recent.pop_front() else { return };
            self.cluster_versions -= usize::from(is_large(&oldest.change));
            self.complete_after = oldest.version;
        }
    }

    pub fn cursor(&self) -> Cursor {
        Cursor { boot: self.boot, version: self.objects.version }
    }

    /// Every change after `version`, or `None` if they are not all kept.
    pub fn since(&self, version: u64) -> Option<impl DoubleEndedIterator<Item = &Logged>> {
        let first = self.recent.partition_point(|logged| logged.version <= version);
        (self.complete_after..=self.objects.version).contains(&version).then(|| self.recent.range(first..))
    }

    pub fn delta(&self, filter: &Filter, after: Cursor) -> Delta {
        let Some(recent) = self.since(after.version).filter(|_| after.boot == self.boot) else {
            let changes =
                self.objects.as_changes().filter_map(|change| filtered(&self.objects, filter, &change, None));
            let changes = self.with_records(filter, changes.collect(), None);
            return Delta { cursor: self.cursor(), reset: true, changes, now: self.clock.now() };
        };
        // Of several versions of a cluster, only the last is worth sending.
        let (mut sent, mut records) = (BTreeSet::new(), BTreeSet::new());
        let concerns = |logged: &&Logged| match filter {
            Filter::All => true,
            Filter::Host(host) => logged.is_public || host_of(&logged.change) == Some(host),
            Filter::Endpoints => logged.is_public,
            Filter::Upgrade => matches!(logged.change, Change::Request(RecordKey::Upgrade, _)),
        };
        let newest = recent.rev().filter(concerns).filter(|logged| match &logged.change {
            Change::Cluster(name, _) => sent.insert(name),
            Change::Request(key, _) => records.insert(key),
            _ => true,
        });
        let mut changes: Vec<_> = newest
            .filter_map(|logged| filtered(&self.objects, filter, &logged.change, logged.removed.as_ref()))
            .collect();
        changes.reverse();
        let changes = self.with_records(filter, changes, Some(records));
        Delta { cursor: self.cursor(), reset: false, changes, now: self.clock.now() }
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
        let (Filter::Host(host), objects) = (filter, &self.objects) else { return changes };
        let labels = |key: &RecordKey| {
            let RecordKey::Cluster(id) = key else { return false };
            objects.roster(*id).is_some_and(|roster| roster.volumes.values().any(|(on, _)| on == host))
        };
        let is_wanted = |key: &&RecordKey| objects.keeps(host, key) || labels(key);
        // It may have become a keeper just now.
        let changed = changed.filter(|keys| !(keys.contains(&RecordKey::Keepers) && objects.is_keeper(host)));
        let mut keys: BTreeSet<_> = match changed {
            Some(keys) => keys.into_iter().filter(is_wanted).cloned().collect(),
            None => objects.records.keys().filter(is_wanted).cloned().collect(),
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
fn is_public(before: &Change, after: &Change) -> bool {
    match (before, after) {
        (Change::Cluster(_, Some(before)), Change::Cluster(_, Some(after))) => {
            let mut before = trimmed(before);
            before.metadata.resource_version = after.metadata.resource_version;
            before != trimmed(after)
        }
        (Change::Volume(_, Some(before)), Change::Volume(_, Some(after))) => before.address != after.address,
        _ => true,
    }
}

fn is_large(change: &Change) -> bool {
    matches!(change, Change::Cluster(..) | Change::Request(RecordKey::Cluster(_) | RecordKey::Roster(_), _))
}

/// The host that a change concerns.
pub fn host_of(change: &Change) -> Option<&str> {
    match change {
        Change::Host(name, _) => Some(name),
        Change::Volume(_, volume) | Change::Tombstone(_, volume) => Some(&volume.as_ref()?.host),
        Change::Pod(_, pod) => Some(&pod.as_ref()?.host),
        _ => None,
    }
}

fn filtered(objects: &Objects, filter: &Filter, change: &Change, removed: Option<&Change>) -> Option<Change> {
    let wanted = match filter {
        Filter::All => !matches!(change, Change::Request(..) | Change::Moved(..)),
        Filter::Host(host) => match change {
            Change::Record(_, _, record) if record.stage == ebb_api::Stage::Verified => {
                objects.volumes.get(&record.member).is_some_and(|volume| volume.host == *host)
            }
            _ => host_of(removed.unwrap_or(change)) == Some(host),
        },
        Filter::Endpoints => false,
        Filter::Upgrade => return None,
    };
    match change {
        _ if wanted => Some(change.clone()),
        Change::Secret(..) => Some(change.clone()),
        Change::Cluster(name, cluster) => {
            Some(Change::Cluster(name.clone(), cluster.as_deref().map(trimmed)))
        }
        Change::Volume(name, volume) => {
            Some(Change::Address(name.clone(), volume.as_ref().and_then(|volume| volume.address)))
        }
        _ => None,
    }
}

fn trimmed(cluster: &Cluster) -> Box<Cluster> {
    let mut cluster = Box::new(cluster.clone());
    cluster.state.configs.clear();
    cluster
}
