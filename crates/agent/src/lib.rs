//! The decisions of a host's agent: the orchestrator's objects go in, and [`Action`]s come out. The real agent and
//! the simulator both carry them out.
//!
//! The orchestrator may be away, or its store old, and the host's disk may be a copy of another machine's. So:
//!
//! - Without the orchestrator, only pods that last ran in this very place are started. A machine that is told that
//!   another has its name stops every pod.
//! - A member is stopped only by a store that knows its cluster.
//! - A folder is deleted only for a tombstone, and by way of a [`Deletion`].
//! - While a store is being rebuilt, members are told of all whom they were told of before.
//! - No record or label is replaced by one that later stores wouldn't believe.

mod deletion;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use deletion::{Deletion, Step};
use ebb_api::{
    Cluster, Objects, Place, Pod, RecordKey, RequestRecord, Role, Touched, Uid, Volume, VolumeLabel,
};
use ebb_protocol::{ClusterId, guard::Guard, launch::Directory};

/// How long a pod found on disk, and not running, waits for the orchestrator's word.
pub const RESUME_AFTER: Duration = Duration::from_secs(1);

/// To be carried out in order.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Keep this pod's process running, once any earlier pod of its name has ended.
    Start(Pod),
    /// The same, for a pod that was [`Found`], from the files that it has.
    Resume(String),
    Stop(Pod),
    /// Put these in place of the host's copy of the record of requests, and then report them as saved.
    Save(Vec<RequestRecord>),
    /// Keep the folder in being, with this label.
    Label(Box<VolumeLabel>),
    /// Stop keeping the folder, and leave it as it is.
    Release(Uid),
    /// Tell the cluster's members where the others listen.
    Publish(ClusterId, Option<Directory>),
    /// Run a [`Deletion`], once the volume's pod has ended and its folder is released.
    Delete(Volume),
    /// Give it up at its next [`Step::Wait`].
    Spare(Volume),
}

/// A pod that an earlier agent left in the host's folder.
#[derive(Clone, Debug)]
pub struct Found {
    pub pod: Pod,
    /// `None` for the operator.
    pub cluster: Option<ClusterId>,
    /// Where it was last started, if that is known.
    pub place: Option<Place>,
    pub is_running: bool,
}

struct Kept {
    pod: Pod,
    cluster: Option<ClusterId>,
    is_started: bool,
}

pub struct Core {
    name: String,
    place: Place,
    pods: BTreeMap<String, Kept>,
    labels: BTreeMap<Uid, VolumeLabel>,
    directories: BTreeMap<ClusterId, Directory>,
    deleting: BTreeMap<Uid, Volume>,
    records: Vec<RequestRecord>,
    /// The highest of the stores that it has followed.
    term: u64,
}

impl Core {
    /// `directories` are those that the earlier agent published.
    pub fn resume(
        name: String,
        place: Place,
        found: Vec<Found>,
        directories: BTreeMap<ClusterId, Directory>,
    ) -> (Core, Vec<Action>) {
        let ran_here = |found: &Found| {
            found.place.as_ref().is_some_and(|last| last.is_same(&place)) || !Guard::ResumeOnlyInPlace.holds()
        };
        let found = found.into_iter().filter(|found| found.is_running || ran_here(found));
        let keep = |Found { pod, cluster, is_running, .. }| {
            (pod.metadata.name.clone(), Kept { pod, cluster, is_started: is_running })
        };
        let pods: BTreeMap<_, _> = found.map(keep).collect();
        let running = pods.iter().filter(|(_, kept)| kept.is_started);
        let actions = running.map(|(name, _)| Action::Resume(name.clone())).collect();
        let (labels, deleting, records, term) = Default::default();
        (Core { name, place, pods, labels, directories, deleting, records, term }, actions)
    }

    /// For [`ebb_api::Join::pods`]. Their statuses are the caller's to fill in.
    pub fn pods(&self) -> impl Iterator<Item = &Pod> {
        self.pods.values().map(|kept| &kept.pod)
    }

    /// Due [`RESUME_AFTER`] the start: the database serves without the orchestrator.
    pub fn resume_pods(&mut self) -> Vec<Action> {
        let waiting = self.pods.iter_mut().filter(|(_, kept)| !kept.is_started);
        let resume = |(name, kept): (&String, &mut Kept)| {
            kept.is_started = true;
            Action::Resume(name.clone())
        };
        waiting.map(resume).collect()
    }

    /// Another machine has this host's name.
    pub fn stand_down(&mut self) -> Vec<Action> {
        if !Guard::RefusedMachineStops.holds() {
            return Vec::new();
        }
        let pods = std::mem::take(&mut self.pods).into_values().map(|kept| Action::Stop(kept.pod));
        let folders = std::mem::take(&mut self.labels).into_keys().map(Action::Release);
        pods.chain(folders)
            .chain(std::mem::take(&mut self.deleting).into_values().map(Action::Spare))
            .collect()
    }

    /// `objects` must come from an orchestrator that this agent has joined, so that it has seen the labels.
    pub fn sync(&mut self, objects: &Objects, touched: &Touched) -> Vec<Action> {
        if objects.hosts.get(&self.name).is_some_and(|host| host.place() != self.place) {
            return self.stand_down();
        }
        let is_touched = |cluster: &str| touched.everything || touched.clusters.contains(cluster);
        let mut actions = Vec::new();
        self.stop_deleted_pods(objects, &mut actions);
        self.follow_tombstones(objects, &mut actions);
        for volume in objects.volumes.values().filter(|it| touched.records || is_touched(&it.cluster)) {
            actions.extend(self.label(objects, volume));
        }
        for cluster in objects.clusters.values().filter(|cluster| is_touched(cluster.name())) {
            actions.extend(self.publish(objects, cluster));
        }
        // Members that start before their coordinators spend the host's time looking for them.
        let mut pods = Vec::from_iter(objects.pods.values().filter(|pod| pod.host == self.name));
        pods.sort_by_key(|pod| !is_coordinator(objects, pod));
        actions.extend(pods.into_iter().filter_map(|pod| self.start(objects, pod)));
        if touched.records || touched.everything {
            actions.extend(self.keep_records(objects));
        }
        self.check_invariants();
        actions
    }

    /// Due at each join. The disk may have lost them, and the store has been shown all that is there.
    pub fn forget_records(&mut self) {
        (self.records, self.term) = Default::default();
    }

    /// Controllers that were cut off from a recovery have an older term, and must not replace what the others have saved.
    fn keep_records(&mut self, objects: &Objects) -> Option<Action> {
        let term = objects.serial(&RecordKey::Term).term;
        let must_wait = objects.hosts.get(&self.name).is_some_and(|host| host.lacks_records)
            || objects.records_for(&self.name).any(|it| it.signed.is_none());
        if must_wait || term < self.term || objects.records_for(&self.name).eq(&self.records) {
            return None;
        }
        (self.term, self.records) = (term, objects.records_for(&self.name).cloned().collect());
        Some(Action::Save(self.records.clone()))
    }

    fn stop_deleted_pods(&mut self, objects: &Objects, actions: &mut Vec<Action>) {
        let is_deleted = |name: &String, kept: &mut Kept| {
            let is_listed =
                objects.pods.get(name).is_some_and(|pod| pod.metadata.uid == kept.pod.metadata.uid);
            let is_known = |id| {
                let mut set_aside =
                    objects.hosts.get(&self.name).into_iter().flat_map(|host| &host.set_aside);
                objects.clusters.values().any(|cluster| cluster.id == id)
                    && !set_aside.any(|folder| folder.namesake == Some(id))
            };
            has_tombstone(objects, name, kept)
                || !is_listed && (kept.cluster.is_none_or(is_known) || !Guard::UnknownClustersRunOn.holds())
        };
        actions.extend(self.pods.extract_if(.., is_deleted).map(|(_, kept)| Action::Stop(kept.pod)));
    }

    /// A folder goes only for a tombstone. One whose volume is merely not listed is left as it is.
    fn follow_tombstones(&mut self, objects: &Objects, actions: &mut Vec<Action>) {
        let is_listed = |uid: &Uid, label: &VolumeLabel| {
            objects.volumes.get(&label.volume.metadata.name).is_some_and(|volume| volume.metadata.uid == *uid)
        };
        let unlisted = self.labels.extract_if(.., |uid, label| !is_listed(uid, label));
        actions.extend(unlisted.map(|(uid, _)| Action::Release(uid)));
        // One that is now to be kept starts over.
        let stands = |uid: &Uid, volume: &Volume| {
            objects.tombstones.get(uid).is_some_and(|it| it.is_kept == volume.is_kept)
        };
        let withdrawn = self.deleting.extract_if(.., |uid, volume| !stands(uid, volume));
        actions.extend(withdrawn.map(|(_, volume)| Action::Spare(volume)));
        for (&uid, gone) in &objects.tombstones {
            let is_new = gone.host == self.name && !self.deleting.contains_key(&uid);
            if is_new && is_pod_name(&gone.metadata.name) && !self.labels.contains_key(&uid) {
                self.deleting.insert(uid, gone.clone());
                actions.push(Action::Delete(gone.clone()));
            }
        }
    }

    fn label(&mut self, objects: &Objects, volume: &Volume) -> Option<Action> {
        let uid = volume.metadata.uid;
        if volume.host != self.name || !is_pod_name(&volume.metadata.name) || self.deleting.contains_key(&uid)
        {
            return None;
        }
        // At the next join, an empty folder would pass for the return of the disk that a person gave up.
        if objects
            .clusters
            .get(&volume.cluster)
            .is_some_and(|it| it.state.held_back.contains_key(&volume.member))
        {
            return self.labels.remove(&uid).map(|_| Action::Release(uid));
        }
        let label =
            VolumeLabel::new(volume, objects).filter(|it| !volume.is_pending && it.signed.is_some())?;
        (self.labels.get(&uid) != Some(&label)).then(|| {
            self.labels.insert(uid, label.clone());
            Action::Label(Box::new(label))
        })
    }

    fn publish(&mut self, objects: &Objects, cluster: &Cluster) -> Option<Action> {
        if !objects.volumes_of(cluster.name()).any(|(_, volume)| volume.host == self.name) {
            return self.directories.remove(&cluster.id).map(|_| Action::Publish(cluster.id, None));
        }
        let (mut directory, published) =
            (objects.directory(cluster.name()), self.directories.get(&cluster.id));
        // An old store may not know every member yet, and a quorum that resumes must hear from them all.
        let is_partial = cluster.requests.adopted || !cluster.state.initialised;
        let before = published.into_iter().flat_map(|published| published.members.clone());
        let unknown = before.filter(|(member, _)| is_partial || *member >= cluster.state.next_member);
        directory.members =
            unknown.filter(|_| Guard::OldMembersStayListed.holds()).chain(directory.members).collect();
        published.inspect(|published| directory.users.advance_to(&published.users));
        (published != Some(&directory)).then(|| {
            self.directories.insert(cluster.id, directory.clone());
            Action::Publish(cluster.id, Some(directory))
        })
    }

    fn start(&mut self, objects: &Objects, pod: &Pod) -> Option<Action> {
        let name = &pod.metadata.name;
        // It is this pod, or a member of an unknown namesake, which isn't made to give way.
        if let Some(kept) = self.pods.get_mut(name) {
            return (!std::mem::replace(&mut kept.is_started, true)).then(|| Action::Resume(name.clone()));
        }
        let cluster = match pod.role {
            Role::Operator => None,
            Role::Member { .. } => {
                Some(self.labels.get(&objects.volumes.get(name)?.metadata.uid)?.volume.cluster_id)
            }
        };
        is_pod_name(name).then(|| {
            self.pods.insert(name.clone(), Kept { pod: pod.clone(), cluster, is_started: true });
            Action::Start(pod.clone())
        })
    }

    fn check_invariants(&self) {
        let in_use: BTreeSet<_> = self.pods.iter().map(|(name, kept)| (name, kept.cluster)).collect();
        for (uid, gone) in &self.deleting {
            let name = &gone.metadata.name;
            assert!(!self.labels.contains_key(uid), "the folder of {name} is both kept and deleted");
            let is_reused = self.labels.values().any(|label| label.volume.metadata.name == *name);
            assert!(
                is_reused || !in_use.contains(&(name, Some(gone.cluster_id))),
                "{name} runs on a folder that is being deleted"
            );
        }
    }
}

fn has_tombstone(objects: &Objects, name: &str, kept: &Kept) -> bool {
    let is_its_own = |gone: &Volume| gone.metadata.name == name && Some(gone.cluster_id) == kept.cluster;
    objects.tombstones.values().any(is_its_own)
        && objects.volumes.get(name).is_none_or(|volume| Some(volume.cluster_id) != kept.cluster)
}

fn is_coordinator(objects: &Objects, pod: &Pod) -> bool {
    let Role::Member { cluster, member, .. } = &pod.role else { return false };
    objects.clusters.get(cluster).is_some_and(|cluster| cluster.state.coordinators.contains(member))
}

/// Names come from the network, and become paths.
pub fn is_pod_name(name: &str) -> bool {
    ebb_api::validate_name("pod", ebb_api::split_member_name(name).map_or(name, |(cluster, _)| cluster))
        .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pods_name_cannot_leave_its_folder() {
        assert!(is_pod_name("payments-12") && is_pod_name(ebb_api::OPERATOR_POD));
        assert!(!is_pod_name("../../token") && !is_pod_name("/etc/x-1") && !is_pod_name(".."));
    }
}
