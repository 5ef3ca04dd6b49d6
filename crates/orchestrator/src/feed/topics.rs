//! Which hosts a change concerns. A host's watch reads, and is woken by, only the topics that it follows.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use ebb_api::{Change, Held, Objects, RecordKey, Subject};
use tokio::sync::watch;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Topic {
    /// Which clusters there are, and the records that every host keeps.
    Everyone,
    Keepers,
    Host(String),
    Cluster(String),
    /// Those of a cluster's members but its coordinators. They can wait, since the cluster's map has them too.
    Addresses(String),
}

#[derive(Default)]
pub(super) struct Log {
    /// Its kept changes, each with its version and its number among all changes.
    changes: VecDeque<(u64, u64)>,
    complete_after: u64,
    pub news: watch::Sender<()>,
}

impl Log {
    /// The numbers of its changes after `version`, or `None` if they are not all kept.
    pub fn since(&self, version: u64) -> Option<impl Iterator<Item = u64>> {
        let first = self.changes.partition_point(|(at, _)| *at <= version);
        (version >= self.complete_after).then(|| self.changes.range(first..).map(|(_, number)| *number))
    }
}

#[derive(Default)]
pub(super) struct Topics {
    logs: HashMap<Topic, Log>,
    /// The clusters that each host has had a folder or a gateway of, with the version from which.
    followed: HashMap<String, BTreeMap<String, u64>>,
    unannounced: BTreeSet<Topic>,
}

impl Topics {
    pub fn new(objects: &Objects) -> Self {
        let mut topics = Topics::default();
        topics.logs.extend([Topic::Everyone, Topic::Keepers].map(|topic| (topic, Log::default())));
        objects.as_changes().for_each(|change| topics.note_followers(objects, &change, objects.version));
        topics
    }

    /// For a cluster that is new to the store. Those who followed an earlier one of its name start their watches again.
    pub fn review_followers(&mut self, objects: &Objects, cluster: &str, version: u64) {
        for (host, followed) in &mut self.followed {
            if followed.remove(cluster).is_some() {
                self.logs.entry(Topic::Host(host.clone())).or_default().complete_after = version;
            }
        }
        let serving = objects.hosts.iter().filter(|(_, host)| host.gateway.clients_of(cluster).is_some());
        let folders = objects.volumes_of(cluster).map(|(_, it)| it).chain(objects.tombstones.values());
        (serving.map(|(name, host)| Change::Host(name.clone(), Some(host.clone()))))
            .chain(folders.map(|it| Change::Volume(it.metadata.name.clone(), Some(it.clone()))))
            .for_each(|change| self.note_followers(objects, &change, version));
    }

    /// For a host that is new to the store. It follows nothing for having an earlier one's name.
    pub fn review_host(&mut self, objects: &Objects, host: &str, version: u64) {
        let folders = || objects.volumes.values().chain(objects.tombstones.values());
        let Some(followed) = self.followed.get_mut(host) else { return };
        let is_foreign =
            |cluster: &String, _: &mut u64| !folders().any(|it| it.host == host && it.cluster == *cluster);
        if followed.extract_if(.., is_foreign).count() > 0 {
            self.logs.entry(Topic::Host(host.into())).or_default().complete_after = version;
        }
    }

    /// A follower is sent the cluster's key.
    pub fn note_followers(&mut self, objects: &Objects, change: &Change, version: u64) {
        let (host, clusters) = match change {
            Change::Volume(_, Some(volume)) | Change::Tombstone(_, Some(volume)) => {
                let is_its =
                    objects.clusters.get(&volume.cluster).is_none_or(|it| it.id == volume.cluster_id);
                (&volume.host, Vec::from_iter(is_its.then_some(&volume.cluster)))
            }
            Change::Host(name, Some(host)) => {
                let has_the_key = |cluster: &&String| {
                    let shown = host.gateway.held(cluster).zip(objects.secrets.get(*cluster));
                    shown.is_some_and(|(held, it)| held.proof == Held::proof(name, &it.peer_key))
                };
                let claimed = host.gateway.status.iter().flat_map(|status| status.clients.keys());
                (name, claimed.filter(has_the_key).collect())
            }
            _ => return,
        };
        self.logs.entry(Topic::Host(host.clone())).or_default();
        let followed = self.followed.entry(host.clone()).or_default();
        for cluster in clusters {
            followed.entry(cluster.clone()).or_insert_with(|| {
                self.logs.entry(Topic::Cluster(cluster.clone())).or_default();
                self.logs.entry(Topic::Addresses(cluster.clone())).or_default();
                version
            });
        }
    }

    pub fn add(&mut self, topics: &[Topic], version: u64, number: u64) {
        for topic in topics {
            self.logs.entry(topic.clone()).or_default().changes.push_back((version, number));
            self.unannounced.insert(topic.clone());
        }
    }

    pub fn drop_oldest(&mut self, topics: &[Topic]) {
        for topic in topics {
            let log = self.logs.get_mut(topic).expect("no log is removed");
            let (version, _) = log.changes.pop_front().expect("the change was added");
            log.complete_after = log.complete_after.max(version);
        }
    }

    pub fn take_unannounced(&mut self) -> Vec<watch::Sender<()>> {
        std::mem::take(&mut self.unannounced).iter().map(|topic| self.logs[topic].news.clone()).collect()
    }

    pub fn clusters_of(&self, host: &str) -> impl Iterator<Item = (&String, u64)> {
        self.followed.get(host).into_iter().flatten().map(|(name, since)| (name, *since))
    }

    /// Without the clusters that it has begun to follow since `version`.
    pub fn of(&self, objects: &Objects, host: &str, version: u64) -> Vec<(&Topic, &Log)> {
        let clusters = self.clusters_of(host).filter(|(_, since)| *since <= version);
        (clusters.flat_map(|(name, _)| [Topic::Cluster(name.clone()), Topic::Addresses(name.clone())]))
            .chain([Topic::Everyone, Topic::Host(host.into())])
            .chain(objects.is_keeper(host).then_some(Topic::Keepers))
            .filter_map(|topic| self.logs.get_key_value(&topic))
            .collect()
    }
}

/// `objects` have the change already. If it `is_public`, it shows to hosts that it doesn't name.
pub(super) fn topics_of(objects: &Objects, before: &Change, change: &Change, is_public: bool) -> Vec<Topic> {
    let host = host_of(change).or(host_of(before));
    let mut topics = Vec::from_iter(host.map(|host| Topic::Host(host.into())));
    match change {
        _ if !is_public => {}
        Change::Cluster(name, _) => {
            let listing = |change: &Change| match change {
                Change::Cluster(_, Some(cluster)) => Some((cluster.id, cluster.requests.deleted)),
                _ => None,
            };
            topics.push(if listing(before) == listing(change) {
                Topic::Cluster(name.clone())
            } else {
                Topic::Everyone
            });
        }
        Change::Secret(name, _) => topics.push(Topic::Cluster(name.clone())),
        Change::Volume(name, _) => {
            topics.extend(ebb_api::split_member_name(name).map(|(cluster, member)| {
                let voters = objects.clusters.get(cluster).map_or(&[][..], |it| &it.state.coordinators);
                let is_seed = objects.clusters.get(cluster).is_some_and(|it| it.state.seed == Some(member));
                if is_seed || voters.contains(&member) {
                    Topic::Cluster(cluster.into())
                } else {
                    Topic::Addresses(cluster.into())
                }
            }))
        }
        Change::Record(_, _, record) if record.stage == ebb_api::Stage::Verified => {
            topics.extend(objects.volumes.get(&record.member).map(|volume| Topic::Host(volume.host.clone())));
        }
        Change::Request(key, _) if objects.keeps("", key) => topics.push(Topic::Everyone),
        Change::Request(key, record) => {
            topics.push(Topic::Keepers);
            topics.extend(match (key, record.as_ref().map(|it| &it.subject)) {
                (RecordKey::Host(host) | RecordKey::Machine(host), _) => Some(Topic::Host(host.clone())),
                (_, Some(Subject::Cluster(cluster))) => Some(Topic::Cluster(cluster.metadata.name.clone())),
                (_, Some(Subject::Grave(grave))) => Some(Topic::Cluster(grave.name.clone())),
                _ => None,
            });
        }
        _ => {}
    }
    topics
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
