//! The stored state as readers see it, with the recent changes that watches follow.

mod deltas;
mod topics;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Deref,
    sync::{Arc, RwLock, RwLockReadGuard},
};

use ebb_api::{AuditRow, Change, Cluster, Cursor, Event, Objects, Record, RecordKey, Result};
use ebb_protocol::ClusterId;
use tokio::sync::watch;

use self::deltas::Logged;
use self::deltas::{is_public, trimmed};
pub use self::topics::host_of;
use self::topics::{Topics, topics_of};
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
    pub audit: BTreeMap<String, crate::core::AuditEntry>,
    pub graves: BTreeMap<ClusterId, ebb_api::Grave>,
    /// Of all ledgers, each one's in order.
    pages: Vec<Arc<Page>>,
    salvage: BTreeMap<ClusterId, Arc<Page>>,
    boot: u64,
    clock: WallClock,
    /// The clusters as hosts are sent them.
    trimmed: BTreeMap<String, Box<Cluster>>,
    topics: Topics,
    recent: VecDeque<Logged>,
    /// How many changes came before those.
    dropped: u64,
    cluster_versions: usize,
    /// `recent` holds every change after this version.
    complete_after: u64,
}

impl Feed {
    /// `history` is the stored events, audit, pages and graves, in key order.
    pub fn new(objects: Objects, history: Vec<Entry>, boot: u64, clock: WallClock) -> Self {
        let (mut events, mut pages, mut graves) = (Vec::new(), Vec::new(), BTreeMap::new());
        let (mut audit, mut salvage) = (BTreeMap::new(), BTreeMap::new());
        for entry in history {
            match entry {
                Entry::Event(event) => events.push(event),
                Entry::Audit(entry) => drop(audit.insert(entry.key(), entry)),
                Entry::Page(page) if page.is_salvage() => drop(salvage.insert(page.cluster, page.into())),
                Entry::Page(page) => pages.push(page.into()),
                Entry::Grave(grave) => drop(graves.insert(grave.id, grave)),
                _ => {}
            }
        }
        events.sort_by_key(|event| event.sequence);
        let complete_after = objects.version;
        let view = View {
            trimmed: objects.clusters.iter().map(|(name, it)| (name.clone(), trimmed(it))).collect(),
            topics: Topics::new(&objects),
            dropped: 0,
            objects,
            events: events.into(),
            audit,
            graves,
            pages,
            salvage,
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

    /// The same, and the clock by which credentials end.
    pub fn clocks(&self) -> (jiff::Timestamp, ebb_api::CredentialClock) {
        self.clock.read()
    }

    /// The time by which credentials end. Until the keepers have been heard, it is only this controller's word.
    pub fn credential_time(&self) -> jiff::Timestamp {
        let (own, clock) = self.clocks();
        clock.time(own).unwrap_or(own)
    }

    pub fn read(&self) -> RwLockReadGuard<'_, View> {
        self.view.read().expect("a panic ends the process")
    }

    /// The same lock, for a reader that may see only the objects.
    pub fn objects(&self) -> impl Deref<Target = Objects> {
        ObjectsGuard(self.read())
    }

    pub fn publish(&self, entries: Vec<Entry>) {
        let mut view = self.view.write().expect("a panic ends the process");
        entries.into_iter().for_each(|entry| view.take(entry));
        let topics = view.topics.take_unannounced();
        drop(view);
        topics.iter().for_each(|news| news.send_replace(()));
        self.published.send_replace(());
    }

    /// Oldest first.
    pub fn audit_rows(&self, since: Option<std::time::Duration>) -> Vec<AuditRow> {
        let (view, start) = (self.read(), since.and_then(|it| self.now().checked_sub(it).ok()));
        let mut entries = Vec::from_iter(view.audit.values().filter(|it| Some(it.row.at) >= start));
        entries.sort_by_key(|entry| (entry.version, entry.row.at));
        entries.into_iter().map(|entry| entry.row.clone()).collect()
    }

    /// Every record ever written. Those that were salvaged are placed among the others by their times.
    pub fn ledger(&self, cluster: ClusterId) -> Result<Vec<Record>> {
        let (mut salvaged, mut all) = (self.salvaged(cluster)?.into_iter().peekable(), Vec::new());
        for record in self.own_ledger(cluster)? {
            all.extend(std::iter::from_fn(|| salvaged.next_if(|it| it.at < record.at)));
            all.push(record);
        }
        all.extend(salvaged);
        Ok(all)
    }

    pub fn salvaged(&self, cluster: ClusterId) -> Result<Vec<Record>> {
        let page = self.read().salvage.get(&cluster).cloned();
        page.map_or(Ok(Vec::new()), |it| it.unpack())
    }

    /// Pages are unpacked while the view is free for others.
    fn own_ledger(&self, cluster: ClusterId) -> Result<Vec<Record>> {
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

struct ObjectsGuard<'a>(RwLockReadGuard<'a, View>);

impl Deref for ObjectsGuard<'_> {
    type Target = Objects;

    fn deref(&self) -> &Objects {
        &self.0.objects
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
                self.objects.apply((*change).clone());
                if let Change::Cluster(name, cluster) = &*change {
                    self.trimmed.remove(name);
                    self.trimmed.extend(cluster.as_ref().map(|it| (name.clone(), trimmed(it))));
                }
                let (version, topics) =
                    (self.objects.version + 1, topics_of(&self.objects, &before, &change, is_public));
                if let (Change::Cluster(_, None), Change::Cluster(name, Some(_))) = (&before, &*change) {
                    self.topics.review_followers(&self.objects, name, version);
                }
                if let (Change::Host(name, before), Change::Host(_, Some(host))) = (&before, &*change)
                    && before.as_ref().is_none_or(|it| it.forgotten && !host.forgotten)
                {
                    self.topics.review_host(&self.objects, name, version);
                }
                self.topics.note_followers(&self.objects, &change, version);
                self.topics.add(&topics, version, self.dropped + self.recent.len() as u64);
                let (created, removed) = (before.is_removal(), change.is_removal().then_some(before));
                self.cluster_versions += usize::from(is_large(&change));
                self.recent.push_back(Logged {
                    version,
                    topics,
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
            Entry::Page(page) if page.is_salvage() => drop(self.salvage.insert(page.cluster, page.into())),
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
            (self.complete_after, self.dropped) = (oldest.version, self.dropped + 1);
            self.topics.drop_oldest(&oldest.topics);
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
}

fn is_large(change: &Change) -> bool {
    matches!(change, Change::Cluster(..) | Change::Request(RecordKey::Cluster(_) | RecordKey::Roster(_), _))
}
