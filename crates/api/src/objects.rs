//! The whole of the orchestrator's state, the changes that keep a copy of it current, and one cluster's part of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    ops::Bound::{Excluded, Included},
};

use ebb_protocol::{
    ClusterId, MemberId,
    capacity::Claims,
    launch::{Directory, LAUNCH_FORMAT},
};
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, Demand, Demands, Host, Hour, Ledger, Moved, OperatorLease, OperatorState, PastChange, Pod,
    Record, RecordKey, RequestRecord, Rollout, RolloutTurn, Secret, Shown, Stage, Uid, Volume, member_name,
    split_member_name,
};

/// Every object, by name. The orchestrator holds the original, and a [`crate::Watch`] a filtered copy.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Objects {
    /// Rises with each transaction.
    pub version: u64,
    pub hosts: BTreeMap<String, Host>,
    pub clusters: BTreeMap<String, Cluster>,
    /// By cluster name.
    pub secrets: BTreeMap<String, Secret>,
    pub volumes: BTreeMap<String, Volume>,
    pub pods: BTreeMap<String, Pod>,
    /// Destroyed volumes whose folders are still to be removed. An agent needs [`crate::Request::MayDelete`] too.
    pub tombstones: BTreeMap<Uid, Volume>,
    /// A watch's copy has only the newest record of members that have volumes, or were destroyed.
    pub ledgers: BTreeMap<ClusterId, Ledger>,
    /// The members whose `destroyed` records have been archived.
    pub long_gone: BTreeMap<ClusterId, BTreeSet<MemberId>>,
    /// The last known address of every member, by cluster name, also where the filter leaves its volume out.
    pub addresses: BTreeMap<String, BTreeMap<MemberId, SocketAddr>>,
    pub lease: OperatorLease,
    pub rollouts: BTreeMap<String, Rollout>,
    /// By cluster name. It is apart from the cluster so that it voids no plan, and no watch has it.
    pub moved: BTreeMap<String, Moved>,
    /// The most that each cluster's recovery may lose. No watch has it either.
    pub shown: BTreeMap<String, Shown>,
    /// Each cluster's latest changes, oldest first. No watch has them either.
    pub histories: BTreeMap<String, Vec<PastChange>>,
    /// The present load of each cluster that has more than a slight one. No watch has this, or the next.
    pub demands: BTreeMap<String, Demand>,
    pub hours: BTreeMap<String, Vec<Hour>>,
    /// A host's watch has those for its folder and its labels, and other watches none.
    pub records: BTreeMap<RecordKey, RequestRecord>,
}

/// Sets an object, or with `None` removes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Host(String, Option<Host>),
    Cluster(String, Option<Box<Cluster>>),
    Secret(String, Option<Secret>),
    Volume(String, Option<Volume>),
    Pod(String, Option<Pod>),
    Tombstone(Uid, Option<Volume>),
    /// Appends to a ledger, at this index.
    Record(ClusterId, usize, Record),
    /// Stands in for archived records, in the first changes of a watch.
    LongGone(ClusterId, BTreeSet<MemberId>),
    /// Stands in for a `Volume` change that a filter leaves out.
    Address(String, Option<SocketAddr>),
    Lease(OperatorLease),
    Rollout(String, Option<Box<Rollout>>),
    Moved(String, Option<Moved>),
    Request(RecordKey, Option<Box<RequestRecord>>),
    Shown(String, Option<Shown>),
    History(String, Option<Vec<PastChange>>),
    Demand(String, Option<Demand>),
    Hours(String, Option<Vec<Hour>>),
}

impl Change {
    pub fn is_removal(&self) -> bool {
        use Change::*;
        matches!(
            self,
            Host(_, None)
                | Cluster(_, None)
                | Secret(_, None)
                | Volume(_, None)
                | Pod(_, None)
                | Tombstone(_, None)
                | Rollout(_, None)
                | Moved(_, None)
                | Shown(_, None)
                | History(_, None)
                | Demand(_, None)
                | Hours(_, None)
                | Request(_, None)
        )
    }

    /// Only the orchestrator reads it, so no watch is sent it.
    pub fn is_private(&self) -> bool {
        use Change::*;
        matches!(self, Moved(..) | Shown(..) | History(..) | Demand(..) | Hours(..))
    }

    /// For one that may come from an earlier release's store or labels.
    pub fn encrypt_password(&mut self, key: &crate::RootKey) {
        match self {
            Change::Secret(_, Some(secret)) => secret.encrypt(key),
            Change::Request(_, Some(record)) => {
                if let crate::Subject::Cluster(cluster) = &mut record.subject {
                    cluster.secret.encrypt(key);
                }
            }
            _ => {}
        }
    }

    /// The name of the cluster it concerns, if it concerns just one.
    pub fn cluster(&self) -> Option<&str> {
        match self {
            Change::Cluster(name, _) | Change::Secret(name, _) => Some(name),
            Change::Volume(member, _)
            | Change::Pod(member, _)
            | Change::Address(member, _)
            | Change::Record(_, _, Record { member, .. }) => Some(split_member_name(member)?.0),
            Change::Tombstone(_, volume) => Some(&volume.as_ref()?.cluster),
            Change::Host(..)
            | Change::LongGone(..)
            | Change::Lease(_)
            | Change::Rollout(..)
            | Change::Moved(..)
            | Change::Shown(..)
            | Change::History(..)
            | Change::Demand(..)
            | Change::Hours(..)
            | Change::Request(..) => None,
        }
    }
}

impl Objects {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Host(name, host) => set(&mut self.hosts, name, host),
            Change::Cluster(name, cluster) => set(&mut self.clusters, name, cluster.map(|cluster| *cluster)),
            Change::Secret(name, secret) => set(&mut self.secrets, name, secret),
            Change::Volume(name, volume) => {
                self.set_address(&name, volume.as_ref().and_then(|volume| volume.address));
                set(&mut self.volumes, name, volume);
            }
            Change::Pod(name, pod) => set(&mut self.pods, name, pod),
            Change::Tombstone(uid, volume) => set(&mut self.tombstones, uid, volume),
            Change::Record(cluster, index, record) => {
                self.ledgers.entry(cluster).or_insert_with(|| Ledger::starting_at(index)).push(record)
            }
            Change::LongGone(cluster, members) => self.long_gone.entry(cluster).or_default().extend(members),
            Change::Address(name, address) => self.set_address(&name, address),
            Change::Lease(lease) => self.lease = lease,
            Change::Shown(name, shown) => set(&mut self.shown, name, shown),
            Change::History(name, history) => set(&mut self.histories, name, history),
            Change::Demand(name, demand) => set(&mut self.demands, name, demand),
            Change::Hours(name, hours) => set(&mut self.hours, name, hours),
            Change::Moved(name, moved) => set(&mut self.moved, name, moved),
            Change::Request(key, record) => set(&mut self.records, key, record.map(|record| *record)),
            Change::Rollout(name, rollout) => set(&mut self.rollouts, name, rollout.map(|rollout| *rollout)),
        }
    }

    /// The change that puts back what `change` is about to replace. A record stands for its own removal.
    pub fn inverse(&self, change: &Change) -> Change {
        match change {
            Change::Host(name, _) => Change::Host(name.clone(), self.hosts.get(name).cloned()),
            Change::Cluster(name, _) => {
                Change::Cluster(name.clone(), self.clusters.get(name).cloned().map(Box::new))
            }
            Change::Secret(name, _) => Change::Secret(name.clone(), self.secrets.get(name).cloned()),
            Change::Volume(name, _) | Change::Address(name, _) => {
                Change::Volume(name.clone(), self.volumes.get(name).cloned())
            }
            Change::Pod(name, _) => Change::Pod(name.clone(), self.pods.get(name).cloned()),
            Change::Tombstone(uid, _) => Change::Tombstone(*uid, self.tombstones.get(uid).cloned()),
            Change::Lease(_) => Change::Lease(self.lease),
            Change::Rollout(name, _) => {
                Change::Rollout(name.clone(), self.rollouts.get(name).cloned().map(Box::new))
            }
            Change::Shown(name, _) => Change::Shown(name.clone(), self.shown.get(name).cloned()),
            Change::History(name, _) => Change::History(name.clone(), self.histories.get(name).cloned()),
            Change::Demand(name, _) => Change::Demand(name.clone(), self.demands.get(name).copied()),
            Change::Hours(name, _) => Change::Hours(name.clone(), self.hours.get(name).cloned()),
            Change::Moved(name, _) => Change::Moved(name.clone(), self.moved.get(name).copied()),
            Change::Request(key, _) => {
                Change::Request(key.clone(), self.records.get(key).cloned().map(Box::new))
            }
            Change::Record(..) | Change::LongGone(..) => change.clone(),
        }
    }

    /// The changes that build these objects from nothing, but for the history in the ledgers and the record of requests.
    pub fn as_changes(&self) -> impl Iterator<Item = Change> {
        fn each<K: Clone, V: Clone>(
            map: &BTreeMap<K, V>,
            change: fn(K, Option<V>) -> Change,
        ) -> impl Iterator<Item = Change> {
            map.iter().map(move |(key, value)| change(key.clone(), Some(value.clone())))
        }
        let records = self.volumes.values().filter_map(|volume| {
            let (index, record) = self.ledgers.get(&volume.cluster_id)?.newest(volume.member)?;
            Some(Change::Record(volume.cluster_id, index, record.clone()))
        });
        // A quorum that is restarted from an old log brings them back, and nobody must wait for them.
        let destroyed = self.clusters.values().flat_map(|cluster| {
            let records = self.destroyed_records(cluster.id);
            records.map(|(index, record)| Change::Record(cluster.id, index, record.clone()))
        });
        each(&self.hosts, Change::Host)
            .chain(each(&self.clusters, |name, cluster| Change::Cluster(name, cluster.map(Box::new))))
            .chain(each(&self.secrets, Change::Secret))
            .chain(each(&self.volumes, Change::Volume))
            .chain(each(&self.pods, Change::Pod))
            .chain(each(&self.tombstones, Change::Tombstone))
            .chain(each(&self.rollouts, |name, rollout| Change::Rollout(name, rollout.map(Box::new))))
            .chain(records)
            .chain(destroyed)
            .chain(self.long_gone.iter().map(|(id, members)| Change::LongGone(*id, members.clone())))
            .chain([Change::Lease(self.lease)])
    }

    fn set_address(&mut self, member: &str, address: Option<SocketAddr>) {
        let Some((cluster, member)) = split_member_name(member) else { return };
        let addresses = self.addresses.entry(cluster.into()).or_default();
        set(addresses, member, address);
        if addresses.is_empty() {
            self.addresses.remove(cluster);
        }
    }

    pub fn volumes_of<'a>(&'a self, cluster: &'a str) -> impl Iterator<Item = (MemberId, &'a Volume)> {
        members_in(&self.volumes, cluster)
    }

    pub fn pods_of<'a>(&'a self, cluster: &'a str) -> impl Iterator<Item = (MemberId, &'a Pod)> {
        members_in(&self.pods, cluster)
    }

    /// The records that have not been archived.
    pub fn ledger(&self, cluster: ClusterId) -> &[Record] {
        self.ledgers.get(&cluster).map_or(&[], Ledger::records)
    }

    pub fn newest_record(&self, cluster: ClusterId, member: MemberId) -> Option<&Record> {
        Some(self.ledgers.get(&cluster)?.newest(member)?.1)
    }

    /// With their indexes. A member that was called back since has none.
    fn destroyed_records(&self, cluster: ClusterId) -> impl Iterator<Item = (usize, &Record)> {
        self.ledgers.get(&cluster).into_iter().flat_map(|ledger| {
            (ledger.first_index()..).zip(ledger.records()).filter(|(index, record)| {
                record.stage == Stage::Destroyed
                    && ledger.newest(record.member_id).is_some_and(|(newest, _)| newest == *index)
            })
        })
    }

    fn destroyed(&self, cluster: ClusterId) -> BTreeSet<MemberId> {
        let archived = self.long_gone.get(&cluster).into_iter().flatten().copied();
        let archived = archived.filter(|member| self.newest_record(cluster, *member).is_none());
        self.destroyed_records(cluster).map(|(_, record)| record.member_id).chain(archived).collect()
    }

    /// Once they have been archived, with those of the members that were `destroyed`.
    pub fn drop_records_before(&mut self, cluster: ClusterId, index: usize, destroyed: &[MemberId]) {
        self.long_gone.entry(cluster).or_default().extend(destroyed);
        let Some(ledger) = self.ledgers.get_mut(&cluster) else { return };
        ledger.drop_before(index);
        if ledger.records().is_empty() {
            self.ledgers.remove(&cluster);
        }
    }

    /// The ledger as people see it, with the folders that outlive their `destroyed` record.
    pub fn audit_trail(&self, cluster: ClusterId, archived: Vec<Record>) -> Vec<Record> {
        let gone = self.tombstones.values().filter(|gone| gone.cluster_id == cluster);
        let hosts: BTreeMap<_, _> = gone.map(|gone| (gone.member, &gone.host)).collect();
        let with_folder = |record: Record| {
            let host = hosts.get(&record.member_id).filter(|_| record.stage == Stage::Destroyed);
            Record { folder_remains_on: host.map(|host| host.to_string()), ..record }
        };
        archived.into_iter().chain(self.ledger(cluster).iter().cloned()).map(with_folder).collect()
    }

    /// Where to look for the cluster's members and coordinators.
    pub fn directory(&self, cluster: &str) -> Directory {
        let state = self.clusters.get(cluster).map(|cluster| &cluster.state);
        let first = |state: &OperatorState| match state.coordinators.as_slice() {
            [] => state.seed.into_iter().collect(),
            voters => voters.to_vec(),
        };
        let members = self.addresses.get(cluster).cloned().unwrap_or_default();
        let (coordinators, lineage) = state.map(|state| (first(state), state.lineage)).unwrap_or_default();
        // Members admit clients and local gateways by this list alone, so it is empty until a restore is whole.
        let is_whole = self.clusters.get(cluster).is_none_or(|it| it.requests.restore.is_none());
        let users =
            self.secrets.get(cluster).filter(|_| is_whole).map(|it| it.users.clone()).unwrap_or_default();
        let given_up = state.map(|state| state.given_up.clone()).unwrap_or_default();
        Directory {
            format: LAUNCH_FORMAT,
            members,
            coordinators,
            lineage,
            given_up,
            users,
            ..Directory::default()
        }
    }

    pub fn snapshot(&self, cluster: &str) -> Option<Snapshot> {
        Some(self.snapshot_with(self.clusters.get(cluster)?.clone()))
    }

    /// Goes by the name, so that a dry run and the request itself agree. It fits the numbers of any JSON reader.
    pub fn salt_for(&self, name: &str) -> u64 {
        let is_alone = self.clusters.keys().all(|other| other == name);
        if is_alone { 0 } else { xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> 11 }
    }

    /// The snapshot of a cluster that need not be stored yet.
    pub fn snapshot_with(&self, cluster: Cluster) -> Snapshot {
        let name = cluster.name();
        let mut host_load = BTreeMap::<&str, u32>::new();
        let others = || self.clusters.values().filter(|other| other.name() != name);
        for host in others().flat_map(|other| self.eventual_hosts(other)) {
            *host_load.entry(host).or_default() += 1;
        }
        let changing = others().filter(|other| !other.requests.claims.is_empty() && !other.requests.deleted);
        Snapshot {
            hosts: self.hosts.clone(),
            host_load: host_load.into_iter().map(|(host, count)| (host.into(), count)).collect(),
            claims_of_others: changing.map(|other| (other.id, other.requests.claims.clone())).collect(),
            salt: cluster.requests.salt.unwrap_or_else(|| self.salt_for(name)),
            volumes: self.volumes_of(name).map(|(id, volume)| (id, volume.clone())).collect(),
            pods: self.pods_of(name).map(|(id, pod)| (id, pod.clone())).collect(),
            tombstones: self
                .tombstones
                .values()
                .filter(|gone| gone.cluster_id == cluster.id)
                .cloned()
                .collect(),
            destroyed: self.destroyed(cluster.id),
            removals: self
                .volumes_of(name)
                .filter_map(|(id, _)| Some((id, self.newest_record(cluster.id, id)?.clone())))
                .collect(),
            turn: self.step_of(name).map(|(rollout, step)| step.turn(self.summary_of(rollout))),
            hosts_to_free: Vec::new(),
            demands: self.demands_of(name),
            saved_users: self.secrets.get(name).map(Secret::saved_users).unwrap_or_default(),
            cluster,
        }
    }

    /// Whether the pod's agent is reporting. If not, its status is only the last that was heard.
    pub fn is_attended(&self, pod: &Pod) -> bool {
        self.hosts.get(&pod.host).is_some_and(|host| host.ready)
    }
}

fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

fn members_in<'a, T>(
    map: &'a BTreeMap<String, T>,
    cluster: &'a str,
) -> impl Iterator<Item = (MemberId, &'a T)> {
    // ':' is the character after '9'.
    let numbered = map.range((Included(format!("{cluster}-0")), Excluded(format!("{cluster}-:"))));
    numbered.filter_map(move |(name, object)| {
        let (owner, member) = split_member_name(name)?;
        (owner == cluster).then_some((member, object))
    })
}

/// All that the orchestrator knows about one cluster at one version. The planner's functions take this.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub cluster: Cluster,
    /// Every host, whether or not this cluster uses it.
    pub hosts: BTreeMap<String, Host>,
    /// Other clusters' members on each host, once their accepted changes are done.
    pub host_load: BTreeMap<String, u32>,
    pub claims_of_others: Vec<(ClusterId, Claims)>,
    /// Differs from that of every other cluster, so that they break ties differently. Zero for the first.
    #[serde(default)]
    pub salt: u64,
    /// The roster.
    pub volumes: BTreeMap<MemberId, Volume>,
    pub pods: BTreeMap<MemberId, Pod>,
    /// Destroyed volumes whose agents have not yet confirmed that the folder is gone.
    pub tombstones: Vec<Volume>,
    /// The newest ledger record of every member on the roster that has one.
    pub removals: BTreeMap<MemberId, Record>,
    /// Members whose newest record says so, unless it has been archived.
    pub destroyed: BTreeSet<MemberId>,
    pub turn: Option<RolloutTurn>,
    /// While a shrink is judged: the hosts from which it takes its leavers, in this order, where it has the choice.
    pub hosts_to_free: Vec<String>,
    #[serde(skip)]
    pub demands: Demands,
    #[serde(skip)]
    pub saved_users: crate::SavedUsers,
}

impl Snapshot {
    /// The stage of the member's removal, if one is open.
    pub fn stage(&self, member: MemberId) -> Option<Stage> {
        self.removals.get(&member).map(|record| record.stage).filter(|stage| stage.is_open())
    }

    pub fn member_name(&self, member: MemberId) -> String {
        member_name(self.cluster.name(), member)
    }

    /// They may have members that the store doesn't know, if it is an old copy.
    pub fn unheard_hosts(&self) -> Vec<&str> {
        let unheard = self.hosts.iter().filter(|(_, host)| host.unheard && !host.forgotten);
        unheard.map(|(name, _)| name.as_str()).collect()
    }

    pub fn host_of(&self, member: MemberId) -> Option<&Host> {
        self.hosts.get(&self.volumes.get(&member)?.host)
    }
}
